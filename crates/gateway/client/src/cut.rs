//! The instant that a snapshot shows (C21).
//!
//! The cut has a place among the requests. In each chunk its freeze waits for the changes before it to end, and the
//! changes after it wait for the freeze. So every write is wholly on one side, also across a border, and no chunk
//! waits for another. A chunk is frozen as soon as a later change needs it. The rest follow a few at a time, so that
//! the log's chunk does not queue behind hundreds of idle ones.
//!
//! Requests that wait for the volume's limit come after the cut, although they were made before it.
//!
//! From level 3 on, a manager says when to place the cut, and no chunk is frozen until it has
//! [admitted](parvol_types::ownership::Rendezvous) that.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parvol_types::limits::BACKGROUND_FREEZES;
use parvol_types::ownership::{CUT_HOLD, CutOrder, CutStage, SnapshotFailure};
use parvol_types::request::Op;
use parvol_types::timing::{BEAT, OVERDUE, TICK};
use parvol_types::{Range, SnapshotId, Time};
use parvol_wire::Payload;

use crate::RequestId;
use crate::overlap::{Access, Predecessors};
use crate::session::Sessions;

/// A snapshot is given up if no chunk has been frozen for this long. It outlasts a failover.
const STALLED_AFTER: Duration = Duration::from_secs(10);

#[derive(Debug)]
struct Cut {
    snapshot: SnapshotId,
    id: RequestId,
    size_bytes: u64,
    /// The chunks in which it has yet to make its claim.
    unclaimed: BTreeSet<usize>,
    /// Those in which it has one, and whether the freeze has been issued.
    claimed: BTreeMap<usize, bool>,
    /// When it is given up. Absent before its first step, and after each freeze.
    expires: Option<Time>,
}

/// The dealings with the manager about one snapshot.
#[derive(Debug)]
struct Admission {
    snapshot: SnapshotId,
    stage: CutStage,
    /// The stage that the unanswered query names.
    reported: Option<CutStage>,
    asked_at: Time,
    /// When the stage began. A wait that follows a placement begins only after a rest.
    since: Time,
    query_at: Time,
}

#[derive(Debug, Default)]
pub(crate) struct Cuts {
    admission: Option<Admission>,
    /// The chunks whose freezes wait only for that.
    clear: Vec<usize>,
    current: Option<Cut>,
    /// The claim of each unanswered freeze. A command cannot be taken back, so it outlives a cut that is given up.
    issued: BTreeMap<(usize, SnapshotId), RequestId>,
    outcome: Option<(SnapshotId, Result<u64, SnapshotFailure>)>,
    is_outcome_new: bool,
}

impl Cuts {
    /// Whether a snapshot is being taken, or was the last to end. It must never be cut at a second instant.
    pub fn has_begun(&self, snapshot: SnapshotId) -> bool {
        let asked_for = self.admission.as_ref().map(|it| it.snapshot);
        self.current.as_ref().map(|cut| cut.snapshot).or(self.outcome.map(|it| it.0)).max(asked_for)
            >= Some(snapshot)
    }

    /// Gives up any earlier cut, and begins to ask the manager about this one.
    pub fn await_manager(&mut self, now: Time, snapshot: SnapshotId, sessions: &mut Sessions) {
        self.withdraw(sessions);
        let stage = CutStage::Waiting;
        self.admission =
            Some(Admission { snapshot, stage, reported: None, asked_at: now, since: now, query_at: now });
    }

    /// The admission that has yet to be given.
    fn awaited(&self) -> Option<&Admission> {
        let is_over = |it: &Admission| self.outcome.is_some_and(|outcome| outcome.0 == it.snapshot);
        self.admission.as_ref().filter(|it| !matches!(it.stage, CutStage::Admitted(_)) && !is_over(it))
    }

    /// When to ask the manager about it.
    pub fn query_at(&self) -> Option<Time> {
        self.awaited().map(|it| it.query_at)
    }

    /// What a query says of it.
    pub fn report_stage(&mut self, now: Time) -> Option<(SnapshotId, CutStage)> {
        let admission = self.admission.as_mut().filter(|it| it.since <= now)?;
        Some((admission.snapshot, *admission.reported.insert(admission.stage)))
    }

    /// Takes the answer to that. Gives the snapshot if the caller is to [begin](Self::begin) its cut now.
    pub fn obey(
        &mut self,
        now: Time,
        order: Option<CutOrder>,
        sessions: &mut Sessions,
    ) -> Option<SnapshotId> {
        self.awaited()?;
        let admission = self.admission.as_mut()?;
        let stage = admission.reported.take().filter(|&it| it == admission.stage)?;
        admission.query_at = now + ((now - admission.since) / 8).clamp(TICK, BEAT);
        match (stage, order?) {
            (CutStage::Waiting, CutOrder::Place) => {
                admission.stage = CutStage::Placed(sessions.nonces.draw(now));
                (admission.since, admission.query_at) = (now, now);
                return Some(admission.snapshot);
            }
            (CutStage::Placed(_), CutOrder::Freeze(number)) => {
                admission.stage = CutStage::Admitted(number);
                let cut = self.current.as_mut()?;
                cut.expires = None;
                let id = cut.id;
                std::mem::take(&mut self.clear)
                    .into_iter()
                    .for_each(|chunk| _ = self.start(chunk, id, sessions));
            }
            _ => {}
        }
        None
    }

    /// The cut that is being made, and its place among the requests.
    pub fn placed(&self) -> Option<(SnapshotId, RequestId)> {
        self.current.as_ref().map(|cut| (cut.snapshot, cut.id))
    }

    /// When the cut is taken away, or the snapshot given up, unless the manager admits it first.
    fn admission_deadline(&self) -> Option<Time> {
        let admission = self.awaited()?;
        let is_waiting = admission.stage == CutStage::Waiting;
        Some(if is_waiting { admission.asked_at + STALLED_AFTER } else { admission.since + CUT_HOLD })
    }

    fn expire_admission(&mut self, now: Time, sessions: &mut Sessions) {
        let is_due = self.admission_deadline().is_some_and(|due| due <= now);
        let Some(admission) = self.admission.as_mut().filter(|_| is_due) else { return };
        if admission.stage == CutStage::Waiting {
            self.outcome = Some((admission.snapshot, Err(SnapshotFailure::NotAdmitted)));
            self.is_outcome_new = true;
        }
        (admission.stage, admission.since, admission.query_at) =
            (CutStage::Waiting, now + OVERDUE, now + OVERDUE);
        self.withdraw(sessions);
    }

    /// Gives up any earlier cut. `id` is later than that of every request so far.
    pub fn begin(
        &mut self,
        snapshot: SnapshotId,
        id: RequestId,
        (chunks, size_bytes): (usize, u64),
        sessions: &mut Sessions,
    ) {
        self.withdraw(sessions);
        let (unclaimed, claimed) = ((0..chunks).collect(), BTreeMap::new());
        self.current = Some(Cut { snapshot, id, size_bytes, unclaimed, claimed, expires: None });
    }

    /// The volume has grown. Until the cut is admitted, the other cuts of its group may be still to come, so it must hold
    /// back the changes to the new chunks too.
    pub fn extend(&mut self, added: std::ops::Range<usize>, size_bytes: u64) {
        if self.awaited().is_some()
            && let Some(cut) = &mut self.current
        {
            cut.unclaimed.extend(added);
            cut.size_bytes = size_bytes;
        }
    }

    /// Must come before a later request claims any of these chunks.
    pub fn claim(&mut self, chunks: impl Iterator<Item = usize>, sessions: &mut Sessions) {
        if let Some(cut) = &mut self.current {
            chunks.for_each(|chunk| cut.claim(chunk, sessions));
        }
    }

    pub fn advance(&mut self, now: Time, sessions: &mut Sessions) {
        self.expire_admission(now, sessions);
        let Some(cut) = &mut self.current else { return };
        while cut.claimed.len() < BACKGROUND_FREEZES
            && let Some(&chunk) = cut.unclaimed.first()
        {
            cut.claim(chunk, sessions);
        }
        if *cut.expires.get_or_insert(now + STALLED_AFTER) <= now {
            let chunk = *cut.claimed.keys().next().expect("a cut ends with its last freeze");
            self.end(Err(SnapshotFailure::Unanswered(chunk as u32)), sessions);
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        let expires = self.current.as_ref().map(|cut| cut.expires.unwrap_or_default());
        expires.into_iter().chain(self.admission_deadline()).min()
    }

    /// Issues the freeze if the claim that has become clear is the cut's. Returns whether it was.
    pub fn start(&mut self, chunk: usize, id: RequestId, sessions: &mut Sessions) -> bool {
        let is_admitted = self.awaited().is_none();
        let Some(cut) = self.current.as_mut().filter(|cut| cut.id == id) else { return false };
        if !is_admitted {
            self.clear.push(chunk);
            return true;
        }
        cut.claimed.insert(chunk, true);
        self.issued.insert((chunk, cut.snapshot), id);
        sessions.command(chunk, None, Op::Freeze(cut.snapshot), Predecessors::new(), Payload::EMPTY);
        if planted!(sessions.router, WritePassesFreeze) {
            self.issued.remove(&(chunk, cut.snapshot));
            sessions.release(chunk, id);
        }
        true
    }

    pub fn answered(&mut self, chunk: usize, snapshot: SnapshotId, is_frozen: bool, sessions: &mut Sessions) {
        if let Some(id) = self.issued.remove(&(chunk, snapshot)) {
            sessions.release(chunk, id);
        }
        let Some(cut) = self.current.as_mut().filter(|cut| cut.snapshot == snapshot) else { return };
        cut.claimed.remove(&chunk);
        cut.expires = None;
        if !is_frozen {
            self.end(Err(SnapshotFailure::Refused(chunk as u32)), sessions);
        } else if cut.claimed.is_empty() && cut.unclaimed.is_empty() {
            let size_bytes = cut.size_bytes;
            self.end(Ok(size_bytes), sessions);
        }
    }

    /// The trims that would make room for a stalled write must not wait behind a freeze that waits for it (C11).
    pub fn note_stalled(&mut self, write: RequestId, chunk: usize, sessions: &mut Sessions) {
        if self.current.as_ref().is_some_and(|cut| write < cut.id) {
            self.end(Err(SnapshotFailure::WriteStalled(chunk as u32)), sessions);
        }
    }

    /// Gives up the cut with no outcome.
    pub fn withdraw(&mut self, sessions: &mut Sessions) {
        self.clear.clear();
        if let Some(cut) = self.current.take() {
            let waiting = cut.claimed.into_iter().filter(|&(_, is_issued)| !is_issued);
            waiting.for_each(|(chunk, _)| sessions.release(chunk, cut.id));
        }
    }

    /// The volume has stopped.
    pub fn abandon(&mut self, sessions: &mut Sessions) {
        self.admission = None;
        self.withdraw(sessions);
    }

    /// Whether the manager should be told at once.
    pub fn has_news(&self) -> bool {
        self.is_outcome_new
    }

    /// Every query repeats it, so a manager that has missed it hears of it again.
    pub fn report(&mut self) -> Option<(SnapshotId, Result<u64, SnapshotFailure>)> {
        self.is_outcome_new = false;
        self.outcome
    }

    fn end(&mut self, result: Result<u64, SnapshotFailure>, sessions: &mut Sessions) {
        (self.outcome, self.is_outcome_new) = (self.current.as_ref().map(|cut| (cut.snapshot, result)), true);
        self.withdraw(sessions);
    }
}

impl Cut {
    fn claim(&mut self, chunk: usize, sessions: &mut Sessions) {
        if self.unclaimed.remove(&chunk) {
            self.claimed.insert(chunk, false);
            sessions.claim(chunk, self.id, Range::ALL, Access::Freeze);
        }
    }
}
