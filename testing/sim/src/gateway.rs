//! One attachment of a volume, with the client that uses it.

mod server;
mod snapshot;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use parvol_api::Attachment;
use parvol_client::{Failure, Options, Reply, Request, RequestId, RollbackStage, State, Volume};
use parvol_io::virt::{Host, Inputs, Recorded};
use parvol_manager::cluster::PendingRollback;
use parvol_types::control::Layout;
use parvol_types::limits::SECTOR_BYTES;
use parvol_types::ownership::{OwnerQuery, OwnerReply};
use parvol_types::{ChunkId, Epoch, Range, SnapshotId, Time, VolumeId};
use rand::{Rng as _, SeedableRng};

use self::server::Server;
use self::snapshot::Snapshot;
use crate::process::Process;
use crate::recorder::{act_as, count};
use crate::workload::cost;
use crate::{History, Mode, Plan, Rng, Turn, Violation, Workload, fill};

/// How long a gateway that has stopped waits for the answers to its requests.
const DRAIN: Duration = Duration::from_secs(5);

pub(crate) struct Gateway {
    pub id: VolumeId,
    pub epoch: Epoch,
    pub host: Host,
    pub process: Process,
    /// How much more the client wants to do, in units of [`cost`].
    pub appetite: u64,
    /// Requests that go before any drawn from the workload.
    pub script: VecDeque<Request>,
    /// Writes that go after the script. Their data names them, so it is made when they are issued.
    pub writes: VecDeque<Range>,
    pub has_io_timeout: bool,
    /// Cut off from the manager.
    pub is_isolated: bool,
    /// How many of its chunks have answered since its session with the manager last broke, as far as the
    /// simulator is sure. It must be able to vouch for their replicas (C9).
    pub vouches_for_chunks: usize,
    /// When it began, took over or was resumed. Absent while its machine is off.
    pub running_since: Option<Time>,
    /// Whether its takeover was still under way after its last step.
    pub is_taking_over: bool,
    volume: Recorded<Volume>,
    attached_with: (Attachment, Options),
    server: Option<Server>,
    mode: Mode,
    /// Whether that has lost power.
    is_off: bool,
    snapshot: Option<Snapshot>,
    /// Present while its machine is off, to go on from the snapshot.
    resume_at: Option<Time>,
    is_restored: bool,
    /// When it noticed that.
    noticed_restore_at: Option<Time>,
    /// Whether it has since answered what it could, so that its process has ended.
    pub has_exited: bool,
    rng: Rng,
    workload: Workload,
    /// Whether the manager tells it of later owners. If not, only nodes do.
    hears_of_owners: bool,
    is_short_of_space: bool,
    /// What it takes a snapshot for in its next step.
    wanted_snapshot: Option<SnapshotId>,
    last_cut: Option<(SnapshotId, RequestId)>,
    /// The outcome of a query of the manager, on its way.
    late_reply: Option<Option<OwnerReply>>,
    in_flight: BTreeMap<RequestId, InFlight>,
    /// How many of those are stalled for lack of space, and so do not count towards the workload's depth.
    stalled: usize,
    /// The least depth until the appetite is spent.
    flood_depth: usize,
    submitted: u64,
    /// The trims that have timed out and go on, since the volume was last idle.
    overdue_trims: Vec<Range>,
    /// The chunks that have had part of a cross-chunk write or trim since then, or in which a takeover may abort one.
    crossed_chunks: BTreeSet<u32>,
}

#[derive(Clone)]
struct InFlight {
    turn: Turn,
    /// Its second turn, if it came back with the gateway's memory.
    repeat: Option<Turn>,
    range: Range,
    is_write: bool,
    is_read: bool,
}

impl Gateway {
    pub fn attach(
        attachment: Attachment,
        io_timeout: Option<Duration>,
        host: Host,
        plan: &Plan,
        rng: &mut Rng,
    ) -> Self {
        let (id, epoch) = (attachment.layout.volume, attachment.epoch);
        let attached_with = (attachment, Options { io_timeout });
        let volume = Recorded::new(
            snapshot::attach(&attached_with),
            host.start(),
            Inputs::new(plan.restores_gateways()),
        );
        #[cfg(feature = "planted-faults")]
        let volume = plan.owner_mistake.into_iter().fold(volume, |mut volume, fault| {
            volume.call(move |volume, _| volume.plant(fault));
            volume
        });
        Self {
            id,
            epoch,
            process: Process::start(plan, rng),
            appetite: 0,
            script: VecDeque::new(),
            writes: VecDeque::new(),
            submitted: 0,
            overdue_trims: Vec::new(),
            crossed_chunks: BTreeSet::new(),
            has_io_timeout: io_timeout.is_some(),
            is_short_of_space: plan.is_short_of_space(),
            is_isolated: false,
            vouches_for_chunks: 0,
            running_since: None,
            is_taking_over: true,
            volume,
            attached_with,
            server: None,
            mode: plan.mode,
            is_off: false,
            snapshot: None,
            resume_at: None,
            is_restored: false,
            noticed_restore_at: None,
            has_exited: false,
            host,
            rng: Rng::from_rng(rng),
            workload: plan.workload,
            hears_of_owners: rng.random_ratio(1, 4),
            wanted_snapshot: None,
            last_cut: None,
            late_reply: None,
            in_flight: BTreeMap::new(),
            stalled: 0,
            flood_depth: 0,
        }
    }

    pub fn follow(&mut self, attachment: Attachment) {
        let Attachment { epoch, layout, snapshot, .. } = attachment;
        if snapshot.is_some() && epoch == self.epoch {
            self.wanted_snapshot = snapshot;
            self.process.wake();
        }
        if layout != *self.volume.layout() {
            self.volume.call(|volume, _| volume.set_layout(layout)).expect("a volume only grows");
            self.process.wake();
        }
        if self.hears_of_owners && epoch > self.epoch {
            self.volume.call(move |volume, _| volume.set_owner(epoch));
            self.process.wake();
        }
    }

    pub fn is_running(&self) -> bool {
        !self.process.is_paused && self.has_power()
    }

    /// Nobody waits for its answers, at least until its server is resumed.
    fn is_gone(&self) -> bool {
        self.has_exited || self.is_off
    }

    fn has_power(&self) -> bool {
        !self.is_off && self.resume_at.is_none()
    }

    /// Whether C9 counts on its word for a chunk's replicas. It cannot excuse itself by failing to arm the chunk.
    pub fn must_vouch_for(&self, chunk: ChunkId) -> bool {
        (chunk.index as usize) < self.vouches_for_chunks
            || self.has_power() && self.volume.can_vouch_for(chunk.index)
    }

    pub fn is_attaching(&self) -> bool {
        self.volume.state() == State::Attaching
    }

    /// Cuts it off from the nodes and the manager, or ends that.
    pub fn isolate(&mut self, is_isolated: bool) {
        self.host.isolate(is_isolated);
        self.is_isolated = is_isolated;
    }

    /// Has the manager answer the volume's query, if one is due. The reply may arrive only at the next call.
    pub fn query_manager(&mut self, now: Time, answer: impl FnOnce(&OwnerQuery) -> Option<OwnerReply>) {
        self.act();
        let clock = self.process.clock(now);
        if let Some(query) = self.volume.call(move |volume, _| volume.poll_manager_query(clock)) {
            let reply = if self.is_isolated { None } else { answer(&query) };
            if let Some(snapshot) = &mut self.snapshot {
                snapshot.is_token_used |= reply.is_some();
            }
            let may_hear = self.hears_of_owners || self.volume.state() == State::Attaching;
            self.late_reply = Some(reply.filter(|reply| may_hear || reply.epoch <= self.epoch));
            if self.rng.random_ratio(1, 4) {
                return;
            }
        }
        let Some(reply) = self.late_reply.take() else { return };
        if !reply.as_ref().is_some_and(|reply| reply.is_continued) {
            self.vouches_for_chunks = 0;
        }
        self.volume.call(move |volume, _| volume.handle_manager_reply(clock, reply));
        self.process.wake();
    }

    /// Must come before any request that follows the cut.
    fn note_cut(&mut self, history: &mut History) {
        if let Some(cut) = self.volume.placed_cut().filter(|&it| Some(it) != self.last_cut) {
            count("snapshots that a restored gateway took", self.is_restored.into());
            // An image may still hold the earlier placement.
            let is_only_life = self.snapshot.is_none() && !self.is_restored;
            history.cut(self.epoch, cut.0, is_only_life);
            self.last_cut = Some(cut);
        }
    }

    /// Takes the next step of a rollback, which this gateway makes as a manager would.
    pub fn roll_back(&mut self, rollback: PendingRollback, may_revert: bool) -> RollbackStage {
        self.process.wake();
        self.volume
            .call(move |volume, _| volume.roll_back(rollback.snapshot, rollback.size_bytes, may_revert))
    }

    pub fn awaits_admission(&self) -> bool {
        self.volume.awaits_admission()
    }

    /// Changes how many requests it keeps in flight.
    pub fn set_depth(&mut self, depth: usize) {
        self.workload.depth = depth;
    }

    /// Has it send about so many requests at once, whatever the workload's depth.
    pub fn flood(&mut self, requests: usize) {
        (self.flood_depth, self.appetite) = (requests, self.appetite.max(requests as u64));
    }

    pub fn size_bytes(&self) -> u64 {
        self.volume.layout().size_bytes
    }

    pub fn layout(&self) -> &Layout {
        self.volume.layout()
    }

    /// How many requests have ended, including those that their client gave up.
    pub fn requests_ended(&self) -> u64 {
        self.submitted - self.volume.meters(self.process.clock(Time::default())).in_flight
    }

    /// The ranges of the requests in flight.
    pub fn waiting(&self) -> impl Iterator<Item = Range> {
        self.in_flight.values().map(|request| request.range)
    }

    pub fn waiting_writes(&self) -> impl Iterator<Item = Range> {
        self.in_flight.values().filter(|request| request.is_write).map(|request| request.range)
    }

    pub fn waiting_trims(&self) -> impl Iterator<Item = Range> {
        let trims = self.in_flight.values().filter(|it| !it.is_write && !it.is_read);
        trims.map(|request| request.range).chain(self.overdue_trims.iter().copied())
    }

    /// The first thing that it waits for although it neither is a write to a chunk that `may_stall`,
    /// nor has to wait behind one.
    pub fn first_unexcused(&self, may_stall: impl Fn(ChunkId) -> bool) -> Option<String> {
        if self.is_gone() {
            return None;
        }
        if !self.has_power() {
            return Some("its machine to be resumed".into());
        }
        if self.volume.state() == State::Attaching {
            return Some("its takeover".into());
        }
        if self.in_flight.is_empty() && !self.volume.is_idle() {
            return Some("the cancellation of writes that nobody waits for".into());
        }
        let first = self.unexcused(may_stall).next()?;
        Some(format!("{}, a {}", first.turn, if first.is_write { "write" } else { "read or trim" }))
    }

    /// Whether something that it waits for without an excuse needs this chunk. A takeover and a
    /// cancellation may need any. A request may wait for the decision on a write into the next chunk.
    pub fn is_owed_by(&self, chunk: ChunkId, may_stall: impl Fn(ChunkId) -> bool) -> bool {
        let needs_any =
            self.volume.state() == State::Attaching || self.in_flight.is_empty() && !self.volume.is_idle();
        let needs_it = |&InFlight { range, .. }: &InFlight| {
            (self.chunk_at(range.offset).index..=self.chunk_at(range.end() - 1).index + 1)
                .contains(&chunk.index)
        };
        chunk.volume == self.id && (needs_any || self.unexcused(may_stall).any(needs_it))
    }

    fn unexcused(&self, may_stall: impl Fn(ChunkId) -> bool) -> impl Iterator<Item = &InFlight> {
        let may_stall = move |offset| may_stall(self.chunk_at(offset));
        let unexcused = self.in_flight.iter().filter(move |&(id, request)| {
            let InFlight { range, is_write, is_read, .. } = *request;
            let mut earlier = self.in_flight.range(..id).map(|(_, earlier)| earlier);
            !(is_write && (may_stall(range.offset) || may_stall(range.end() - 1))
                || earlier.any(|earlier| earlier.range.overlaps(range) && !(earlier.is_read && is_read)))
        });
        unexcused.map(|(_, request)| request)
    }

    fn chunk_at(&self, offset: u64) -> ChunkId {
        ChunkId { volume: self.id, index: (offset / self.workload.chunk_bytes) as u32 }
    }

    /// Leaves the requests in flight to stall, and drops the writes that it had yet to issue.
    pub fn leave_stalled(&mut self) {
        (self.stalled, self.appetite) = (self.in_flight.len(), 0);
        self.writes.clear();
    }

    /// Reads the first, the middle and the last sector of every chunk.
    pub fn read_every_chunk(&mut self) {
        for start in (0..self.size_bytes()).step_by(self.workload.chunk_bytes as usize) {
            let offsets = [0, self.workload.chunk_bytes / 2, self.workload.chunk_bytes - SECTOR_BYTES];
            self.script.extend(offsets.map(|offset| Request::Read(Range::new(start + offset, SECTOR_BYTES))));
        }
    }

    /// Whether it waits for nothing and wants nothing.
    pub fn is_idle(&self) -> bool {
        self.is_gone()
            || self.has_power()
                && self.volume.is_idle()
                && self.volume.state() != State::Attaching
                && !self.is_hungry()
    }

    /// Its client goes away without its answers, and another takes its place.
    pub fn disconnect(&mut self) {
        std::mem::take(&mut self.in_flight)
            .into_keys()
            .for_each(|id| self.volume.call(move |volume, _| volume.abandon(id)));
        self.stalled = 0;
        self.process.wake();
    }

    pub fn is_fenced(&self) -> bool {
        matches!(self.volume.state(), State::Fenced { .. })
    }

    pub fn stalled_chunks(&self, now: Time) -> Vec<ChunkId> {
        let stalled = self.volume.stalled_chunks(self.process.clock(now), Duration::from_secs(1));
        let chunks = stalled.into_iter().map(|index| ChunkId { volume: self.id, index });
        chunks.filter(|_| !self.is_idle()).collect()
    }

    pub fn describe(&self, now: Time) -> String {
        let (volume, epoch, state) = (self.id, self.epoch, self.volume.state());
        let stalled = self.volume.stalled_chunks(self.process.clock(now), Duration::from_secs(1));
        let (requests, chunks) = (self.in_flight.len(), &self.volume.layout().chunks);
        format!(
            "gateway {volume}@{epoch}: {state:?}, {requests} requests, stalled chunks {stalled:?} of {chunks:?}"
        )
    }

    pub fn next_step(&mut self) -> Option<Time> {
        if self.is_off {
            return None;
        }
        self.resume_at.or(self.process.next_step(self.volume.net().has_news() || self.may_submit()))
    }

    pub fn step(&mut self, now: Time, history: &mut History) -> Result<(), Violation> {
        self.act();
        if self.resume_at.take().is_some() {
            self.resume(now, history);
        }
        self.running_since.get_or_insert(now);
        if self.is_attaching() {
            self.crossed_chunks.extend(0..self.layout().chunks.len() as u32);
        }
        let clock = self.process.clock(now);
        self.note_cut(history);
        while self.may_submit() {
            let planned = self.script.pop_front().or_else(|| {
                let range = self.writes.pop_front()?;
                Some(Request::Write {
                    offset: range.offset,
                    data: fill(self.id, history.next_write(), range),
                })
            });
            let request = planned.unwrap_or_else(|| {
                let request = self.workload.request(
                    &mut self.rng,
                    self.id,
                    self.volume.layout().size_bytes,
                    history.next_write(),
                );
                self.appetite = self.appetite.saturating_sub(cost(&request));
                if self.appetite == 0 {
                    self.flood_depth = 0;
                }
                request
            });
            let turn = history.issue(self.epoch, &request);
            tracing::trace!(%turn, kind = kind(&request), "issued");
            let in_flight = InFlight {
                turn,
                repeat: None,
                range: request.range(),
                is_write: matches!(request, Request::Write { .. }),
                is_read: matches!(request, Request::Read(_) | Request::Extents(_)),
            };
            let ends = [in_flight.range.offset, in_flight.range.end() - 1].map(|it| self.chunk_at(it).index);
            if matches!(request, Request::Write { .. } | Request::Zero(_)) && ends[0] != ends[1] {
                self.crossed_chunks.extend(ends);
            }
            self.submitted += 1;
            match self.volume.call(move |volume, _| volume.submit(clock, request)) {
                Ok(id) => drop(self.in_flight.insert(id, in_flight)),
                Err(failure) => self.record(history, turn, None, &Err(failure))?,
            }
        }
        if let Some(snapshot) = self.wanted_snapshot.take() {
            self.volume.call(move |volume, _| volume.ask_for_snapshot(clock, snapshot));
            self.note_cut(history);
        }
        self.volume.call(move |volume, net| volume.step(clock, net));
        if !self.is_attaching() && std::mem::take(&mut self.is_taking_over) {
            self.running_since = Some(now);
        }
        match self.volume.state() {
            State::Ready => history.owned(self.epoch),
            State::Restored { .. } if self.is_restored => _ = self.noticed_restore_at.get_or_insert(now),
            // A decision that reuses the number of a forgotten command is invalid.
            State::Broken { chunk } if self.is_restored && self.crossed_chunks.contains(&chunk) => {
                _ = self.noticed_restore_at.get_or_insert(now)
            }
            State::Broken { .. } if self.noticed_restore_at.is_some() => {}
            State::Restored { chunk } => panic!("chunk {chunk} has commands that its owner did not send"),
            State::Broken { chunk } => panic!("a node refused a command for chunk {chunk} as invalid"),
            State::Attaching | State::Fenced { .. } | State::SnapshotDeleted => {}
        }
        while let Some(completion) = self.volume.call(|volume, _| volume.poll()) {
            let InFlight { turn, repeat, range, is_write, is_read } =
                self.in_flight.remove(&completion.id).expect("a request ends once");
            if !is_write && !is_read && completion.result == Err(Failure::TimedOut { certain: false }) {
                self.overdue_trims.push(range);
            }
            self.stalled = self.stalled.min(self.in_flight.len());
            tracing::trace!(%turn, outcome = outcome(&completion.result), "answered");
            count(outcome(&completion.result), 1);
            self.record(history, turn, repeat, &completion.result)?;
        }
        if self.volume.is_idle() {
            self.overdue_trims.clear();
            self.crossed_chunks.clear();
        }
        self.has_exited |=
            self.noticed_restore_at.is_some_and(|at| self.volume.is_idle() || now - at >= DRAIN);
        self.process.stepped(now, self.volume.deadline());
        if self.process.is_spinning() { Err(Violation::Spinning(self.describe(now))) } else { Ok(()) }
    }

    /// A gateway that has noticed its restore fails every request, and promises nothing about any of them.
    fn record(
        &self,
        history: &mut History,
        turn: Turn,
        repeat: Option<Turn>,
        answer: &Result<Reply, Failure>,
    ) -> Result<(), Violation> {
        match answer {
            Err(Failure::Refused) if self.is_restored && self.volume.standing_failure().is_some() => Ok(()),
            Err(Failure::Blocked { .. }) if !self.is_short_of_space => Err(Violation::Refused(turn)),
            // The volume has grown since the snapshot.
            Err(Failure::BeyondEnd) if self.is_restored && turn.range().end() > self.size_bytes() => {
                history.answer(turn, &Err(Failure::TimedOut { certain: true }))
            }
            _ => match repeat {
                Some(repeat) => {
                    count("restored requests that succeeded", answer.is_ok().into());
                    history.answer_again(turn, repeat, answer)
                }
                None => history.answer(turn, answer),
            },
        }
    }

    pub fn is_hungry(&self) -> bool {
        !self.is_off && (self.appetite > 0 || !self.script.is_empty() || !self.writes.is_empty())
    }

    fn act(&self) {
        act_as("gateway", self.id.0 * 1000 + self.epoch.number);
    }

    fn may_submit(&self) -> bool {
        self.is_hungry() && self.in_flight.len() < self.workload.depth.max(self.flood_depth) + self.stalled
    }
}

fn kind(request: &Request) -> &'static str {
    match request {
        Request::Read(_) => "read",
        Request::Write { .. } => "write",
        Request::Zero(_) => "trim",
        Request::Extents(_) | Request::Changes { .. } => "block status",
    }
}

fn outcome(result: &Result<Reply, Failure>) -> &'static str {
    match result {
        Ok(Reply::Done) => "changes acknowledged",
        Ok(Reply::Data(_)) => "reads checked",
        Ok(Reply::Extents { .. }) => "block status checked",
        Err(Failure::Fenced { .. }) => "requests fenced",
        Err(Failure::TimedOut { .. }) => "requests timed out",
        Err(Failure::Blocked { .. }) => "requests blocked",
        Err(_) => "requests refused",
    }
}
