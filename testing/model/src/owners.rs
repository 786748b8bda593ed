//! The volume's owners, past and present. They keep the rules of [`parvol_types::request`].
//!
//! No request is ever in the network. Any that was once made may be put to any replica at any
//! time, which covers retries, delays and duplicates alike.

use std::collections::BTreeMap;

use parvol_consensus::Asked;
use parvol_types::limits::MAX_PREDECESSORS;
use parvol_types::request::{Command, CrossChunkId, Decision, Op, Outcome, RequestError};
use parvol_types::{Epoch, Fingerprint, Range, Seq, TimelineId};

use crate::oracle::{Oracle, WriteId};
use crate::{Promise, Sight, Sights, Violation};

/// The one border is between these chunks.
const LOWER: usize = 0;
const UPPER: usize = 1;

/// What an owner wants. The range is in the volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Job {
    /// It may cross the border.
    Write(Range),
    /// It must not.
    Zero(Range),
}

/// Numbers the requests of all owners, from 0.
pub type RequestId = usize;

/// A command, or else a fence.
#[derive(Clone, Debug, Hash)]
pub struct Request {
    pub epoch: Epoch,
    pub chunk: usize,
    pub command: Option<Command>,
    /// The write that it is part of.
    pub write: WriteId,
}

#[derive(Clone, Debug, Hash)]
struct Owner {
    numbered: [Seq; 2],
    /// That of all its commands. It changes only when it is about to use a number again.
    fingerprint: Fingerprint,
    /// The chunks that have yet to answer its fence.
    unfenced: usize,
    /// What an earlier owner left prepared, until this one has resolved it.
    inherited: Option<CrossChunkId>,
    crossing: Option<Crossing>,
}

/// A cross-chunk write under way. A write that overlaps a half waits until there is a command to name.
#[derive(Clone, Copy, Debug, Hash)]
struct Crossing {
    halves: [Range; 2],
    unnamed: [bool; 2],
}

#[derive(Clone, Debug, Hash)]
pub struct Owners {
    chunks: usize,
    chunk_bytes: u64,
    owners: BTreeMap<Epoch, Owner>,
    pub requests: Vec<Request>,
    /// The unanswered requests, each with what it touches in its chunk.
    open: Vec<(RequestId, Range)>,
}

impl Request {
    pub fn asked(&self) -> Asked {
        self.command.as_ref().map_or(Asked::Fence(self.epoch), |it| Asked::Command(it.epoch, it.seq))
    }
}

impl Owner {
    fn new(unfenced: usize) -> Self {
        Self { numbered: [Seq(0); 2], fingerprint: Fingerprint(0), unfenced, inherited: None, crossing: None }
    }
}

impl Owners {
    pub fn new(chunks: usize, chunk_bytes: u64) -> Self {
        Self {
            chunks,
            chunk_bytes,
            owners: [(Epoch::new(1), Owner::new(0))].into(),
            requests: Vec::new(),
            open: Vec::new(),
        }
    }

    pub fn latest(&self) -> Epoch {
        self.epochs().next_back().expect("there is a first owner")
    }

    /// Every owner's, in order.
    pub fn epochs(&self) -> impl DoubleEndedIterator<Item = Epoch> {
        self.owners.keys().copied()
    }

    pub fn unanswered(&self) -> impl ExactSizeIterator<Item = RequestId> {
        self.open.iter().map(|&(id, _)| id)
    }

    /// Whether the owner that made this write still waits for an answer about it.
    pub fn awaits(&self, epoch: Epoch, write: WriteId) -> bool {
        self.unanswered().map(|id| &self.requests[id]).any(|it| (it.epoch, it.write) == (epoch, write))
    }

    /// Whether its takeover has returned.
    pub fn is_attached(&self, epoch: Epoch) -> bool {
        self.owners.get(&epoch).is_some_and(|owner| owner.unfenced == 0 && owner.inherited.is_none())
    }

    /// A new owner gets its epoch from metadata that has forgotten this many attachments.
    pub fn take_over(&mut self, forgotten: u64) -> Epoch {
        let mut epoch = self.latest().next();
        if forgotten > 0 {
            let number = epoch.number.saturating_sub(forgotten).max(1);
            epoch = Epoch { number, timeline: TimelineId(self.owners.len() as u64) };
        }
        self.owners.insert(epoch, Owner::new(self.chunks));
        for chunk in 0..self.chunks {
            self.open.push((self.requests.len(), Range::default()));
            self.requests.push(Request { epoch, chunk, command: None, write: WriteId::default() });
        }
        epoch
    }

    /// The latest owner goes back to before its first command, and so uses its numbers again.
    pub fn resume(&mut self) {
        let owner = self.owner(self.latest());
        (owner.numbered, owner.fingerprint) = ([Seq(0); 2], owner.fingerprint.plus(Fingerprint(1)));
    }

    /// Makes the first request of a job, unless the owner has to wait.
    pub fn issue(&mut self, epoch: Epoch, job: Job, oracle: &mut Oracle) -> Option<RequestId> {
        let (Job::Write(range) | Job::Zero(range)) = job;
        let border = self.chunk_bytes;
        let halves = [
            Range::new(range.offset, range.end().min(border).saturating_sub(range.offset)),
            Range::new(
                range.offset.saturating_sub(border),
                range.end().saturating_sub(range.offset.max(border)),
            ),
        ];
        let crosses = halves.iter().all(|half| half.len > 0);
        let earlier = [LOWER, UPPER].map(|chunk| self.predecessors(epoch, chunk, halves[chunk]));
        let held = self.owner(epoch).crossing.is_some_and(|it| {
            crosses || (0..2).any(|chunk| it.unnamed[chunk] && it.halves[chunk].overlaps(halves[chunk]))
        });
        if held || !self.is_attached(epoch) || earlier.iter().any(|named| named.len() > MAX_PREDECESSORS) {
            return None;
        }
        let write = oracle.issue(epoch, range, earlier.iter().flatten().map(|it| it.1).collect());
        let chunk = usize::from(halves[LOWER].len == 0);
        let op = match job {
            Job::Write(_) if crosses => {
                let owner = self.owner(epoch);
                owner.crossing = Some(Crossing { halves, unnamed: [true; 2] });
                Op::Prepare(CrossChunkId { epoch, seq: owner.numbered[LOWER].next() }, halves[LOWER])
            }
            Job::Write(_) => Op::Write(halves[chunk]),
            Job::Zero(_) => Op::Zero(halves[chunk]),
        };
        Some(self.command(epoch, chunk, op, halves[chunk], write))
    }

    /// Replaces an unanswered write with its cancellation. Either may still be put to a replica.
    pub fn cancel(&mut self, id: RequestId, oracle: &mut Oracle) {
        let Some(at) = self.open.iter().position(|open| open.0 == id) else { return };
        let mut request = self.requests[id].clone();
        let Some(command) = &mut request.command else { return };
        // A short trim is cancelled just as a write is, so the model leaves that out.
        let Some(cancelled) = command.op.cancelled().filter(|_| command.op.payload_bytes() > 0) else {
            return;
        };
        if let Op::Decide(..) = command.op {
            let later =
                self.requests[id..].iter().filter(|it| (it.epoch, it.chunk) == (request.epoch, UPPER));
            if later.filter_map(|it| it.command.as_ref()).any(|it| it.after.contains(&command.seq)) {
                return;
            }
            self.owner(request.epoch).crossing.as_mut().expect("it is under way").unnamed[UPPER] = true;
        }
        oracle.cancel(request.write, !matches!(command.op, Op::Write(_)));
        command.op = cancelled;
        self.open[at].0 = self.requests.len();
        self.requests.push(request);
    }

    /// Takes an answer. One that comes twice is checked twice, and acted on once.
    pub fn answer(
        &mut self,
        chunk: usize,
        asked: Asked,
        answer: Result<Outcome, RequestError>,
        oracle: &mut Oracle,
        sights: &mut Sights,
    ) -> Result<(), Violation> {
        let id = self.requests.iter().rposition(|it| it.chunk == chunk && it.asked() == asked);
        let id = id.expect("a host answers only what it was asked");
        let Request { epoch, write, ref command, .. } = self.requests[id];
        let op = command.as_ref().map(|command| command.op);
        let open = self.open.iter().position(|open| open.0 == id);
        match (op, answer) {
            (Some(Op::Write(_) | Op::Zero(_)), Ok(Outcome::Done))
            | (Some(Op::Decide(..) | Op::Abort(_)), Ok(Outcome::Decided(Decision::Commit))) => {
                oracle.present(write, Promise::Fresh)?;
            }
            (Some(Op::Decide(..) | Op::Abort(_)), Ok(Outcome::Decided(Decision::Abort))) => {
                oracle.absent(write, Promise::Atomic)?;
            }
            (Some(Op::Prepare(..) | Op::Resolve(..)), Ok(Outcome::Done)) => {}
            (Some(Op::Cancel(_)), Ok(Outcome::Done)) => {
                sights.note(Sight::Cancelled, true);
                oracle.done(write, Promise::Fresh)?;
            }
            (None, Ok(Outcome::Owned { .. })) => oracle.fenced(chunk, epoch),
            (_, Err(RequestError::Fenced { by, certain })) if by > epoch => {
                if certain && op.is_some_and(|op| op.range().is_some()) {
                    sights.note(Sight::Refused, true);
                    oracle.absent(write, Promise::OneWriter)?;
                }
            }
            // A chunk forgets a decision once the next cross-chunk write is decided.
            (Some(Op::Decide(..) | Op::Abort(_)), Err(RequestError::Invalid)) if open.is_none() => {}
            (_, Err(RequestError::Busy | RequestError::Full | RequestError::NotLeader { .. })) => {
                return Ok(());
            }
            _ => Promise::Invariant.require(false, || format!("{op:?} of {epoch} got {answer:?}"))?,
        }
        if let Some(at) = open {
            self.open.remove(at);
            if let Ok(outcome) = answer {
                self.proceed(epoch, op, outcome, write, sights);
            }
        }
        Ok(())
    }

    /// Takes the next step of a cross-chunk write or a takeover.
    fn proceed(
        &mut self,
        epoch: Epoch,
        op: Option<Op>,
        outcome: Outcome,
        write: WriteId,
        sights: &mut Sights,
    ) {
        let was_attached = self.is_attached(epoch);
        let owner = self.owner(epoch);
        match (op, outcome) {
            (Some(Op::Prepare(border, _)), _) => {
                let half = owner.name_half(UPPER);
                self.command(epoch, UPPER, Op::Decide(border, half), half, write);
            }
            (Some(Op::Cancel(_)), _) => {
                let first =
                    self.requests.iter().find(|it| it.write == write).and_then(|it| it.command.as_ref());
                if let Some(Op::Prepare(border, _)) = first.map(|command| command.op) {
                    let half = self.owner(epoch).name_half(LOWER);
                    self.command(epoch, LOWER, Op::Resolve(border, Decision::Abort), half, write);
                }
            }
            (Some(Op::Decide(border, _) | Op::Abort(border)), Outcome::Decided(decision)) => {
                let committed = decision == Decision::Commit;
                sights.note(
                    if committed { Sight::CrossChunkCommitted } else { Sight::CrossChunkAborted },
                    !was_attached,
                );
                let half = owner.name_half(LOWER);
                self.command(epoch, LOWER, Op::Resolve(border, decision), half, write);
            }
            (Some(Op::Resolve(..)), _) => (owner.crossing, owner.inherited) = (None, None),
            (None, Outcome::Owned { intent }) => {
                (owner.unfenced, owner.inherited) = (owner.unfenced - 1, owner.inherited.or(intent));
                if let Some(border) = owner.inherited.filter(|_| owner.unfenced == 0) {
                    let prepared = Asked::Command(border.epoch, border.seq);
                    let prepare = self.requests.iter().find(|it| it.chunk == LOWER && it.asked() == prepared);
                    let write = prepare.map(|prepare| prepare.write).unwrap_or_default();
                    self.command(epoch, UPPER, Op::Abort(border), Range::default(), write);
                }
            }
            _ => {}
        }
        sights.note(Sight::TakenOver, !was_attached && self.is_attached(epoch));
    }

    fn command(&mut self, epoch: Epoch, chunk: usize, op: Op, touches: Range, write: WriteId) -> RequestId {
        let after = self.predecessors(epoch, chunk, touches).iter().map(|earlier| earlier.0).collect();
        let Owner { numbered, fingerprint, .. } = self.owner(epoch);
        numbered[chunk] = numbered[chunk].next();
        let command = Some(Command { epoch, seq: numbered[chunk], after, op, fingerprint: *fingerprint });
        self.open.push((self.requests.len(), touches));
        self.requests.push(Request { epoch, chunk, command, write });
        self.requests.len() - 1
    }

    /// The unanswered commands that overlap a range, but for those that another of them follows.
    fn predecessors(&self, epoch: Epoch, chunk: usize, range: Range) -> Vec<(Seq, WriteId)> {
        let overlapping = self.open.iter().filter(|open| open.1.overlaps(range));
        let overlapping: Vec<_> = overlapping
            .map(|&(id, touches)| (&self.requests[id], touches))
            .filter(|(request, _)| (request.epoch, request.chunk) == (epoch, chunk))
            .collect();
        let is_followed = |at: usize| overlapping[at + 1..].iter().any(|it| it.1.overlaps(overlapping[at].1));
        let last = (0..overlapping.len()).filter(|&at| !is_followed(at)).map(|at| overlapping[at].0);
        last.filter_map(|request| Some((request.command.as_ref()?.seq, request.write))).collect()
    }

    fn owner(&mut self, epoch: Epoch) -> &mut Owner {
        self.owners.get_mut(&epoch).expect("it was issued")
    }
}

impl Owner {
    fn name_half(&mut self, chunk: usize) -> Range {
        let Some(crossing) = &mut self.crossing else { return Range::default() };
        crossing.unnamed[chunk] = false;
        crossing.halves[chunk]
    }
}
