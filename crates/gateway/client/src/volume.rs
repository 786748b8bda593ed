//! One attachment: requests in, completions out.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use parvol_encryption::{DataKey, SectorCipher};
use parvol_io::{Digest, NetEvent, SharedMemory};
use parvol_types::client_note::{ClientNote, ClientNotes};
use parvol_types::control::{IoLimits, Layout};
use parvol_types::limits::{GATEWAY_DATA_BYTES, GATEWAY_REQUESTS, GATEWAY_WRITES, MAX_REQUEST_BYTES};
use parvol_types::meters::VolumeMeters;
use parvol_types::ownership::{OwnerQuery, OwnerReply};
use parvol_types::request::{Command, Op, Outcome, RequestError};
use parvol_types::resumes::{ResumeWatch, Waiver};
use parvol_types::version::Level;
use parvol_types::watermark::{HAND_ON_AFTER, Handover};
use parvol_types::{BootId, Epoch, Range, SnapshotId, Time, TrafficClass};
use parvol_wire::{RequestBody, ResponseBody, Transport};
use smallvec::{SmallVec, smallvec};
use tracing::debug;

use crate::classifier::Classifier;
use crate::command_record::CommandRecord;
use crate::cover::Covers;
use crate::cut::Cuts;
use crate::job::Job;
use crate::manager_session::{Continuity, ManagerSession};
use crate::router::{Answered, Router, View};
use crate::session::Sessions;
use crate::takeover::Takeover;
use crate::throttle::Throttle;
use crate::{Completion, Failure, LayoutError, Reply, Request, RequestId, RollbackStage, layout};

/// A request this old is copied out of the buffer that it arrived in, which it would keep alive.
const DETACH_AFTER: Duration = Duration::from_millis(200);

/// How many times the gateway's limits may be overdue before it economises. Further writes that time out are then
/// cancelled, which frees their data, and each chunk is sent few commands at a time. Chunks that answer go on (C7).
const OVERDUE_LOADS: usize = 2;

/// How long a write is refused for a full disk before the trims behind it fail. Space that is being freed gets time to return.
const LASTING_STALL: Duration = Duration::from_secs(20);

/// The choices that an attachment has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Options {
    /// How long a request may take before it fails. `None` waits for ever (C7).
    pub io_timeout: Option<Duration>,
}

/// Where an attachment stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum State {
    /// Some chunk is not yet ours, or the manager has yet to confirm the epoch. Requests are accepted, and wait.
    Attaching,
    /// Every earlier owner is shut out, and what they left undecided is decided.
    Ready,
    /// The volume has a later owner, or has been rolled back under a reader. Requests in flight get their true answers, and new ones fail.
    Fenced {
        /// That owner's epoch.
        by: Epoch,
    },
    /// A node refused a fence or a command as invalid, so the order of later ones cannot be kept.
    Broken {
        /// The chunk that it was for.
        chunk: u32,
    },
    /// A chunk has applied commands of this epoch that this attachment does not know. So its machine was restored
    /// from a snapshot, or cloned, and nothing that its clients remember of the volume can be relied on.
    Restored {
        /// That chunk.
        chunk: u32,
    },
    /// It was [opened on a snapshot](Volume::open_snapshot), which has since been deleted.
    SnapshotDeleted,
}

/// What a set of requests holds.
#[derive(Debug, Default)]
struct Load {
    requests: usize,
    writes: usize,
    data_bytes: u64,
}

/// A volume, as its one owner uses it.
///
/// [`submit`](Self::submit) requests, call [`step`](Self::step), and take what has finished from
/// [`poll`](Self::poll). Call `step` again when the network has news or the
/// [`deadline`](Self::deadline) has come. A front end whose own connections share the network calls
/// [`handle`](Self::handle) and [`advance`](Self::advance) instead.
///
/// The caller also carries each [query](Self::poll_manager_query) to the manager and its reply back. The takeover
/// needs that, and so does vouching for replicas. Reads and writes do not (C12). A reader's query asks only for
/// the floors of its chunks and the positions of their disks. Its reads wait for that while a voter is lost.
#[derive(Debug)]
pub struct Volume {
    layout: Layout,
    options: Options,
    takeover: Takeover,
    manager: ManagerSession,
    /// Whether the reply to the unanswered query can complete the takeover.
    is_confirming_takeover: bool,
    /// Any state after `Ready`, which is for ever.
    stopped: Option<State>,
    sessions: Sessions,
    jobs: BTreeMap<RequestId, Box<Job>>,
    covers: Covers,
    cuts: Cuts,
    rollback: RollbackStage,
    classifier: Classifier,
    throttle: Throttle,
    /// With one, only encrypted sectors get past `submit`, so neither plain text nor a hash of it reaches a node (C27).
    cipher: Option<SectorCipher>,
    next_id: RequestId,
    /// Jobs age in order, so each of these is a cursor: no earlier job needs the treatment.
    next_to_detach: RequestId,
    next_to_time_out: RequestId,
    /// Whether a request has been abandoned since a write last stalled.
    has_abandoned: bool,
    /// Whether a stalled write has been refused since `take_stall` was last called.
    has_stalled: bool,
    /// The jobs that have not timed out, and those that have.
    awaited: Load,
    overdue: Load,
    completions: VecDeque<Completion>,
    meters: VolumeMeters,
}

impl Volume {
    /// Begins to take the volume over. The manager hands out the layout and the epoch, and an epoch
    /// must never be used for two attachments.
    pub fn attach(layout: Layout, epoch: Epoch, options: Options) -> Result<Self, LayoutError> {
        layout::check(&layout)?;
        let mut sessions = Sessions::new(Router::new(&layout, epoch), epoch);
        let mut takeover = Takeover::default();
        takeover.extend_to(layout.chunks.len(), &mut sessions);
        Ok(Self::new(layout, options, sessions, takeover))
    }

    /// Opens a snapshot to read it, given the volume's layout and the snapshot's size. It is ready at once, and fences
    /// nobody. It asks the manager only before it believes that a chunk lacks the snapshot.
    pub fn open_snapshot(
        layout: Layout,
        snapshot: SnapshotId,
        size_bytes: u64,
        options: Options,
    ) -> Result<Self, LayoutError> {
        Self::open(layout::truncate(layout, size_bytes), View::Snapshot(snapshot), options)
    }

    /// The same for the volume itself, whoever owns it meanwhile (C22). It follows the volume's growth.
    pub fn open_read_only(layout: Layout, options: Options) -> Result<Self, LayoutError> {
        Self::open(layout, View::Live, options)
    }

    fn open(layout: Layout, view: View, options: Options) -> Result<Self, LayoutError> {
        layout::check(&layout)?;
        let mut sessions = Sessions::new(Router::for_reader(&layout, view), Epoch::default());
        let takeover = Takeover::needless(layout.chunks.len(), &mut sessions);
        Ok(Self::new(layout, options, sessions, takeover))
    }

    fn new(layout: Layout, options: Options, sessions: Sessions, takeover: Takeover) -> Self {
        let epoch = sessions.epoch();
        Self {
            layout,
            options,
            takeover,
            manager: ManagerSession::new(epoch),
            is_confirming_takeover: false,
            stopped: None,
            sessions,
            jobs: BTreeMap::new(),
            covers: Covers::default(),
            cuts: Cuts::default(),
            rollback: RollbackStage::Idle,
            classifier: Classifier::new(),
            throttle: Throttle::default(),
            cipher: None,
            next_id: RequestId(0),
            next_to_detach: RequestId(0),
            next_to_time_out: RequestId(0),
            has_abandoned: false,
            has_stalled: false,
            awaited: Load::default(),
            overdue: Load::default(),
            completions: VecDeque::new(),
            meters: VolumeMeters::default(),
        }
    }

    /// Tells a reader of the volume itself which epoch that had at a time when it was not being rolled back. Any later
    /// rollback leaves it [fenced](State::Fenced), and without this call every rollback does (C26).
    pub fn set_opened_in(&mut self, epoch: Epoch) {
        self.sessions.router.opened_in = epoch;
    }

    /// Encrypts what is written, and decrypts what is read. Call this before the first request.
    pub fn set_key(&mut self, key: &DataKey) {
        self.cipher = Some(SectorCipher::new(key));
    }

    /// Whether it refuses every change.
    pub fn is_read_only(&self) -> bool {
        self.sessions.router.is_read_only()
    }

    /// Takes a snapshot that a manager has asked for, unless it has been asked for before. From level 3 on, the replies to
    /// the next [queries](Self::poll_manager_query) say when. The outcome goes to the manager too. The volume then needs a step.
    pub fn ask_for_snapshot(&mut self, now: Time, snapshot: SnapshotId) {
        if self.layout.level < Level::THIRD {
            self.take_snapshot(snapshot);
        } else if self.may_begin(snapshot) {
            self.cuts.await_manager(now, snapshot, &mut self.sessions);
        }
    }

    /// The same at once. It holds every request so far, except those that wait for the limit.
    pub fn take_snapshot(&mut self, snapshot: SnapshotId) {
        if self.may_begin(snapshot) {
            self.place_cut(snapshot);
        }
    }

    /// The snapshot that is being cut, and the id that the cut has among the requests.
    pub fn placed_cut(&self) -> Option<(SnapshotId, RequestId)> {
        self.cuts.placed()
    }

    /// Whether a snapshot waits for the manager.
    pub fn awaits_admission(&self) -> bool {
        self.cuts.query_at().is_some()
    }

    fn may_begin(&self, snapshot: SnapshotId) -> bool {
        self.stopped.is_none() && !self.is_read_only() && !self.cuts.has_begun(snapshot)
    }

    fn place_cut(&mut self, snapshot: SnapshotId) {
        let shape = (self.layout.chunks.len(), self.layout.size_bytes);
        self.cuts.begin(snapshot, self.next_id, shape, &mut self.sessions);
        self.defer_throttled(self.next_id);
        self.next_id.0 += 1;
    }

    /// Puts the requests that wait for the limit after a cut, so that neither it nor the log behind it waits for them.
    fn defer_throttled(&mut self, cut: RequestId) {
        let now = self.sessions.now;
        for (&id, job) in self.jobs.iter().rev() {
            if self.throttle.deadline().is_none() {
                break;
            }
            if self.throttle.holds(id) && !self.covers.is_awaited(id) {
                job.chunks().for_each(|chunk| self.sessions.yield_to(chunk, id, cut));
                self.cuts.claim(job.chunks(), &mut self.sessions);
                continue;
            }
            // It stays before the cut, and so does all that it waits for.
            let claims = job.chunks().map(|chunk| self.sessions.overlaps(chunk)).filter(|it| it.holds(id));
            let needed: Vec<_> = claims.flat_map(|it| it.obstacles(id)).map(|it| it.0).chain([id]).collect();
            needed.into_iter().for_each(|id| self.throttle.release_early(now, id, &mut self.sessions));
        }
    }

    /// Takes the next step of a rollback to a snapshot of this size, and says how far that has come. No chunk changes until
    /// it `may_revert`. The attachment must make no requests meanwhile. It then needs a step.
    pub fn roll_back(&mut self, snapshot: SnapshotId, size_bytes: u64, may_revert: bool) -> RollbackStage {
        let chunks = size_bytes.div_ceil(self.layout.chunk_bytes) as usize;
        match self.rollback {
            _ if self.state() != State::Ready || self.is_read_only() => {}
            RollbackStage::Idle => self.rollback.mark(self.layout.level, &mut self.sessions),
            RollbackStage::Marked if may_revert => self.rollback.revert(snapshot, chunks, &mut self.sessions),
            _ => {}
        }
        self.rollback
    }

    /// Has some chunk store this for later owners, as soon as the nodes are at level 4. From then on, no write or trim
    /// leaves before that. The volume then needs a step.
    pub fn leave_note(&mut self, note: ClientNote) {
        if !self.is_read_only() {
            self.sessions.leave_note(note);
        }
    }

    /// The notes of earlier owners. All have been found once it is ready.
    pub fn found_notes(&self) -> &ClientNotes {
        &self.sessions.router.found_notes
    }

    /// The epoch that it was attached with.
    pub fn epoch(&self) -> Epoch {
        self.sessions.epoch()
    }

    /// Makes a mistake from now on.
    #[cfg(feature = "planted-faults")]
    pub fn plant(&mut self, fault: crate::Fault) {
        self.sessions.router.planted = Some(fault);
    }

    /// Whether the chunk has answered in the present session with the manager, as vouching requires (C9).
    pub fn can_vouch_for(&self, chunk: u32) -> bool {
        self.stopped.is_none()
            && !self.manager.has_failed()
            && (chunk as usize) < self.layout.chunks.len()
            && self.sessions.router.vouching.is_armed(chunk as usize)
    }

    /// For attachments that serve the same clients one after another, and pass this memory on. The takeover ends in
    /// [`State::Restored`] if the volume has been changed, since the first of them, by commands that none has recorded.
    /// The memory starts as zeroes. Call this before the first step.
    pub fn record_commands(&mut self, memory: SharedMemory) {
        self.sessions.router.record = Some(CommandRecord::open(memory, self.sessions.epoch()));
    }

    /// Names the machine that it runs on. If a node there learns of a set-back, this attachment vouches for no chunk
    /// until that chunk has answered it again. And a chunk with a voter there asks all its voters before it serves (C8).
    pub fn set_machine(&mut self, machine: Option<BootId>) {
        (self.manager.machine, self.sessions.router.machine.boot) = (machine, machine);
    }

    /// Gives it that machine's signals. After each resume that they show, each chunk asks all its voters before it serves,
    /// and is not vouched for until it has answered. With a `waiver`, a voter on its machine costs no wait otherwise (C8).
    pub fn watch_resumes(&mut self, watch: ResumeWatch, waiver: Option<Waiver>) {
        self.sessions.router.machine.watch(watch.clone(), waiver.is_some());
        (self.manager.resumes, self.manager.has_waiver) = (watch, waiver.is_some());
    }

    /// Call it once news has arrived, and before that is used.
    fn check_for_resume(&mut self) {
        if self.manager.end_if_resumed() {
            tracing::warn!(
                "this machine has been resumed from an image of its memory, migrated or suspended"
            );
            self.sessions.router.vouching.end_session();
        }
    }

    /// Gives it a source of numbers that differ each time its machine is resumed from one snapshot. Without that, only
    /// the clock tells its commands from those that it has forgotten, and nothing tells their answers apart (C6, C8).
    pub fn set_fresh_seeds(&mut self, fresh_seed: impl Fn() -> u64 + Send + 'static) {
        self.sessions.nonces.source = Some(Box::new(fresh_seed));
    }

    /// Where the attachment stands.
    pub fn state(&self) -> State {
        self.stopped.unwrap_or(if self.takeover.is_complete() { State::Ready } else { State::Attaching })
    }

    /// The chunks that the takeover, or the use of new space, still waits for. A takeover that waits for none
    /// waits for the manager.
    pub fn awaited_chunks(&self) -> Vec<u32> {
        let unchecked = self.sessions.router.vouching.unchecked().filter(|_| !self.takeover.is_complete());
        BTreeSet::from_iter(unchecked.chain(self.takeover.awaited())).into_iter().collect()
    }

    /// The chunks that have left a request unanswered for `timeout` or longer.
    pub fn stalled_chunks(&self, now: Time, timeout: Duration) -> Vec<u32> {
        self.sessions.router.stalled_chunks(now, timeout)
    }

    /// What the attachment has measured of its requests.
    pub fn meters(&self, now: Time) -> VolumeMeters {
        // Waiting for a limit is no stall, so a request under one counts only once it is sent.
        let oldest_job = self.jobs.range(self.throttle.first_unlimited()..).next();
        let oldest_job = oldest_job.map_or(Duration::ZERO, |(_, job)| now - job.submitted);
        let oldest_wait = oldest_job.max(self.sessions.router.oldest_wait(now));
        VolumeMeters { in_flight: self.jobs.len() as u64, oldest_wait, ..self.meters.clone() }
    }

    /// Sends the chunk a request that moves no data and has no [`Completion`]. If the chunk does not
    /// answer, the [meters](Self::meters) show a stall although no client is waiting.
    pub fn check_health(&mut self, chunk: u32) {
        if self.state() == State::Ready && (chunk as usize) < self.layout.chunks.len() {
            self.sessions.router.check_health(chunk as usize);
        }
    }

    /// The latest time at which some chunk is known not to have had a later owner.
    pub fn confirmed_at(&self) -> Time {
        self.sessions.router.confirmed_at
    }

    /// The layout in use.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Follows moved replicas, new addresses and growth. New chunks are fenced before they are used.
    pub fn set_layout(&mut self, layout: Layout) -> Result<(), LayoutError> {
        let layout =
            if self.is_snapshot() { layout::truncate(layout, self.layout.size_bytes) } else { layout };
        layout::check_successor(&self.layout, &layout)?;
        if layout != self.layout {
            // After a stop too, since the requests in flight must still find the nodes that can answer them.
            self.sessions.router.set_layout(&layout);
            if self.stopped.is_none() {
                self.takeover.extend_to(layout.chunks.len(), &mut self.sessions);
                self.cuts.extend(self.layout.chunks.len()..layout.chunks.len(), layout.size_bytes);
            }
            self.layout = layout;
        }
        Ok(())
    }

    /// Applies to new requests, and to those that wait for the old limits. The volume then needs a step.
    pub fn set_limits(&mut self, limits: IoLimits) {
        self.throttle.set_limits(limits);
    }

    /// The manager says who the owner is, which is how an idle attachment learns that it is fenced.
    pub fn set_owner(&mut self, epoch: Epoch) {
        if epoch > self.sessions.epoch() && !self.is_read_only() {
            self.stop(State::Fenced { by: epoch });
        }
    }

    /// What to tell the manager before a release, and once the volume has been lost, unless there is nothing to tell.
    /// Requests in progress may add to it.
    pub fn handover(&self, is_last: bool) -> Option<Handover> {
        let (epoch, acked) = (self.sessions.epoch(), self.sessions.router.vouching.acked());
        (self.layout.level >= Level::THIRD && !self.is_read_only()).then_some(Handover {
            epoch,
            acked,
            is_last,
            ..Handover::default()
        })
    }

    /// The same for those of these chunks that have stalled, if there are any. It names those that have been out of reach
    /// for as long as `timeout`.
    pub fn handover_of_stalled(&self, now: Time, chunks: &[u32], timeout: Duration) -> Option<Handover> {
        let stalled_for = |time| {
            let stalled = BTreeSet::from_iter(self.stalled_chunks(now, time));
            BTreeSet::from_iter(chunks.iter().copied().filter(|chunk| stalled.contains(chunk)))
        };
        let stalled = Some(stalled_for(HAND_ON_AFTER)).filter(|it| !it.is_empty())?;
        let is_unreached = |&chunk: &u32| !self.sessions.router.reaches_majority(now, chunk);
        let mut handover = self.handover(false)?;
        handover.acked.retain(|(chunk, _)| stalled.contains(chunk));
        handover.unreached = stalled_for(timeout).into_iter().filter(is_unreached).collect();
        Some(handover).filter(|it| !it.is_probe())
    }

    /// Asks some nodes to take a [handover](Self::handover) to the manager. They tell of any later owner in return.
    /// The volume then needs a step.
    pub fn relay(&mut self, now: Time, net: &mut impl Transport, handover: Handover) {
        self.sessions.router.relay(now, net, handover);
    }

    /// Whether those nodes have all taken it.
    pub fn has_relayed(&self) -> bool {
        self.sessions.router.relays.awaited == 0
    }

    /// Whether one has taken the last handover to a manager.
    pub fn has_delivered_last_handover(&self) -> bool {
        self.sessions.router.relays.has_delivered_last
    }

    /// What to ask the manager, if that is due. Each query needs one call of
    /// [`handle_manager_reply`](Self::handle_manager_reply) before there is another. Call this at least once a second,
    /// or the attachment takes itself to have been paused.
    pub fn poll_manager_query(&mut self, now: Time) -> Option<OwnerQuery> {
        self.manager.note_running(now);
        self.manager_deadline().filter(|&due| due <= now)?;
        let wants_confirmation = self.wants_confirmation();
        self.is_confirming_takeover = self.takeover_awaits_manager();
        let mut query = self.manager.query(now, self.sessions.nonces.draw(now), wants_confirmation);
        query.chunks = self.sessions.router.held_reads.begin_query();
        self.sessions.router.vouching.disks.begin_query();
        self.sessions.router.vouching.begin_confirmation(&mut query);
        Some(OwnerQuery { snapshot: self.cuts.report(), cut: self.cuts.report_stage(now), ..query })
    }

    /// Takes the reply to the last query, or `None` if the call failed. The volume then needs a step.
    pub fn handle_manager_reply(&mut self, now: Time, reply: Option<OwnerReply>) {
        self.check_for_resume();
        let continuity = self.manager.answered(now, reply.as_ref());
        if self.is_read_only() {
            self.sessions.router.floors_confirmed(reply);
            while let Some(answered) = self.sessions.router.poll() {
                self.answered(now, answered);
            }
            return;
        }
        self.sessions
            .router
            .manager_answered(continuity, reply.as_ref().filter(|_| continuity != Continuity::Ended));
        self.sessions.now = now;
        if let Some(snapshot) = self.cuts.obey(now, reply.as_ref().and_then(|it| it.cut), &mut self.sessions)
        {
            self.place_cut(snapshot);
        }
        if let Some(reply) = reply.filter(|_| self.state() == State::Attaching) {
            self.set_owner(reply.epoch);
            if self.is_confirming_takeover && continuity != Continuity::Ended {
                self.takeover.confirm(&mut self.sessions);
            }
        }
    }

    /// When the next query of the manager is due. It is not part of the [`deadline`](Self::deadline).
    pub fn manager_deadline(&self) -> Option<Time> {
        let is_urgent = self.wants_confirmation() || self.cuts.has_news();
        let for_cut = self.cuts.query_at().and_then(|due| Some(due.max(self.manager.deadline(true)?)));
        // The other reads of a deleted snapshot may still wait for the manager's word.
        let may_ask = matches!(self.stopped, None | Some(State::SnapshotDeleted));
        self.manager
            .deadline(is_urgent)
            .map(|due| for_cut.map_or(due, |it| it.min(due)))
            .filter(|_| may_ask && (is_urgent || !self.is_read_only()))
    }

    /// Whether there is room for a request with this much data to write. A front end that submits
    /// only then keeps the volume's memory bounded. A read takes none until it is answered.
    pub fn has_room(&self, data_bytes: u64) -> bool {
        self.awaited.has_room(data_bytes)
    }

    /// Whether no request is in progress, not even one that has timed out.
    pub fn is_idle(&self) -> bool {
        self.jobs.is_empty() && self.completions.is_empty()
    }

    /// Why every new request fails, if it does.
    pub fn standing_failure(&self) -> Option<Failure> {
        self.stopped.map(|state| match state {
            State::Fenced { .. } => Failure::Fenced { certain: true },
            State::SnapshotDeleted => Failure::SnapshotDeleted,
            _ => Failure::Refused,
        })
    }

    /// Accepts a request, which then has exactly one [`Completion`]. It leaves with the next step.
    pub fn submit(&mut self, now: Time, request: Request) -> Result<RequestId, Failure> {
        self.submit_digested(now, request, Digest::new())
    }

    /// Like [`Self::submit`]. `digest` is the [`write_digest`](crate::write_digest) of a write's data, or empty.
    pub fn submit_digested(
        &mut self,
        now: Time,
        request: Request,
        digest: Digest,
    ) -> Result<RequestId, Failure> {
        self.meters.failures += u64::from(self.stopped.is_some());
        self.check(&request)?;
        let (request, digest) = match (&mut self.cipher, request) {
            (Some(cipher), Request::Write { offset, data }) => {
                (Request::Write { offset, data: cipher.encrypt(offset, &data) }, Digest::new())
            }
            (_, request) => (request, digest),
        };
        let id = self.next_id;
        self.next_id.0 += 1;
        let class = match &request {
            Request::Write { .. } => self
                .classifier
                .classify(now, id, request.range(), |earlier| !self.jobs.contains_key(&earlier)),
            _ => TrafficClass::Urgent,
        };
        let chunks = layout::split(request.range(), self.layout.chunk_bytes).map(|(chunk, _)| chunk);
        self.cuts.claim(chunks, &mut self.sessions);
        self.throttle.add(id, &request, class);
        let job = Job::new(id, request, digest, class, &self.layout, now, &mut self.sessions);
        self.awaited.add(&job);
        self.jobs.insert(id, Box::new(job));
        Ok(id)
    }

    /// Whether a write of this range would be taken for an append to a log.
    pub fn is_append(&self, range: Range) -> bool {
        self.classifier.is_append(range)
    }

    /// Whether a request in progress is a write that no client is thought to wait for.
    pub fn is_bulk(&self, id: RequestId) -> bool {
        self.jobs.get(&id).is_some_and(|job| job.class != TrafficClass::Urgent)
    }

    /// Gives up a request whose caller has gone. It has no [`Completion`] after all. A change keeps its
    /// place in the order and goes on, but a write is cancelled if its chunk keeps refusing it. One that
    /// has yet to be sent is dropped as soon as any write stalls.
    pub fn abandon(&mut self, id: RequestId) {
        self.completions.retain(|completion| completion.id != id);
        if let Some(job) = self.jobs.get_mut(&id) {
            job.abandon(&mut self.sessions);
            self.has_abandoned = true;
            self.retire_if_ended(id);
        }
    }

    /// Whether a stalled write has been refused again since the last call. Requests whose callers may have
    /// gone should then be [abandoned](Self::abandon).
    pub fn take_stall(&mut self) -> bool {
        std::mem::take(&mut self.has_stalled)
    }

    /// The next request that has ended.
    pub fn poll(&mut self) -> Option<Completion> {
        self.completions.pop_front()
    }

    /// Takes all the news of a network that the volume has to itself, and acts on it.
    pub fn step(&mut self, now: Time, net: &mut impl Transport) {
        while let Some(event) = net.poll() {
            self.handle(now, net, event);
        }
        self.advance(now, net);
        net.flush();
    }

    /// Takes one piece of news. News of connections that are not the volume's is ignored.
    pub fn handle(&mut self, now: Time, net: &mut impl Transport, event: NetEvent) {
        self.sessions.now = now;
        self.check_for_resume();
        self.sessions.router.handle(now, net, event);
        while let Some(answered) = self.sessions.router.poll() {
            self.answered(now, answered);
        }
        if let Some(epoch) = self.sessions.router.relays.later_owner.take() {
            self.set_owner(epoch);
        }
        while let Some((id, chunk, full_for)) = self.sessions.router.poll_stalled() {
            self.has_stalled = true;
            self.cuts.note_stalled(id, chunk, &mut self.sessions);
            self.cancel_if_unneeded(id, chunk, full_for);
            self.drop_abandoned_writes();
        }
    }

    /// Does all that is due, and queues what there is to send. The caller flushes.
    pub fn advance(&mut self, now: Time, net: &mut impl Transport) {
        self.sessions.now = now;
        self.age_jobs(now);
        self.sessions.set_short_windows(self.overdue.requests >= OVERDUE_LOADS * GATEWAY_REQUESTS);
        self.throttle.release(now, &mut self.sessions);
        self.cuts.advance(now, &mut self.sessions);
        if self.stopped.is_none() {
            self.sessions.advance_note();
        }
        while let Some((chunk, id, after)) = self.sessions.next_clear() {
            if !self.cuts.start(chunk, id, &mut self.sessions) && self.throttle.admit(chunk, id) {
                self.jobs.get_mut(&id).expect("a claim has a job").start(chunk, after, &mut self.sessions);
            }
        }
        self.sessions.router.advance(now, net, &mut self.sessions.nonces);
        self.sessions.nonces.end_step();
    }

    /// When the volume next needs a step, if there is no news before then. `None` while it is idle.
    pub fn deadline(&self) -> Option<Time> {
        if self.sessions.is_marked_ready() {
            return Some(Time::default());
        }
        let timeout = self.options.io_timeout.and_then(|timeout| {
            self.jobs.range(self.next_to_time_out..).next().map(|(_, job)| job.submitted + timeout)
        });
        let note = self.sessions.note_deadline().filter(|_| self.stopped.is_none());
        [timeout, note, self.sessions.router.deadline(), self.throttle.deadline(), self.cuts.deadline()]
            .into_iter()
            .flatten()
            .min()
    }

    fn is_snapshot(&self) -> bool {
        matches!(self.sessions.router.view, View::Snapshot(_))
    }

    fn wants_confirmation(&self) -> bool {
        let Router { vouching, held_reads, .. } = &self.sessions.router;
        self.takeover_awaits_manager()
            || vouching.wants_confirmation()
            || vouching.disks.wants_manager()
            || !held_reads.is_empty()
    }

    /// The chunks are armed first, so that a volume can vouch from the moment that it is ready. And the layout must have the
    /// size that the nodes know, since one from old metadata may lack chunks that an earlier owner still has (C16).
    fn takeover_awaits_manager(&self) -> bool {
        let Router { vouching, found_bytes, .. } = &self.sessions.router;
        self.takeover.awaits_confirmation()
            && vouching.is_all_armed()
            && *found_bytes <= self.layout.size_bytes
    }

    /// Why [`submit`](Self::submit) would refuse the request, if it would.
    pub fn check(&self, request: &Request) -> Result<(), Failure> {
        if let Some(failure) = self.standing_failure() {
            return Err(failure);
        }
        let range = request.range();
        let longest = match request {
            Request::Read(_) | Request::Write { .. } => MAX_REQUEST_BYTES,
            Request::Zero(_) | Request::Extents(_) | Request::Changes { .. } => u64::MAX,
        };
        let lacks_snapshot = matches!(request, Request::Changes { .. }) && !self.is_snapshot();
        if range.len > longest || !range.is_sectors_within(u64::MAX) || lacks_snapshot {
            Err(Failure::Malformed)
        } else if self.is_read_only() && matches!(request, Request::Write { .. } | Request::Zero(_)) {
            Err(Failure::ReadOnly)
        } else if range.end() > self.layout.size_bytes {
            Err(Failure::BeyondEnd)
        } else {
            Ok(())
        }
    }

    fn answered(&mut self, now: Time, answered: Answered) {
        let (chunk, id) = (answered.chunk, answered.request);
        if let RequestBody::Command(command) = &answered.ask {
            self.sessions.answered(chunk, command.seq);
        }
        // Stopping comes first: a request that waits for a refused command must never be issued.
        match (&answered.result, &answered.ask) {
            _ if answered.shows_restore => self.stop(State::Restored { chunk: chunk as u32 }),
            (Err(RequestError::Fenced { by, .. }), _) => self.stop(State::Fenced { by: *by }),
            (Ok(ResponseBody::NoSuchSnapshot), _) => self.stop(State::SnapshotDeleted),
            (Err(_), RequestBody::Fence(_) | RequestBody::Command(_)) => {
                self.stop(State::Broken { chunk: chunk as u32 })
            }
            _ => {}
        }
        if let Some(id) = id {
            let job = self.jobs.get_mut(&id).expect("a call has a job");
            job.answered(answered, &mut self.sessions);
            job.record_success(now, &mut self.meters);
            self.retire_if_ended(id);
        } else if let RequestBody::Command(Command {
            op: Op::Freeze(SnapshotId::ROLLBACK) | Op::FenceReaders | Op::Rollback(_),
            ..
        }) = answered.ask
        {
            self.rollback.answered(chunk, answered.result == Ok(ResponseBody::Outcome(Outcome::Done)));
        } else if let RequestBody::Command(Command { op: Op::Freeze(snapshot), .. }) = answered.ask {
            let is_frozen = answered.result == Ok(ResponseBody::Outcome(Outcome::Done));
            self.cuts.answered(chunk, snapshot, is_frozen, &mut self.sessions);
        } else if let RequestBody::Command(Command { op: op @ (Op::Note(_) | Op::Cancel(_)), .. }) =
            answered.ask
        {
            if self.stopped.is_none() {
                self.sessions.note_answered(chunk, matches!(op, Op::Note(_)));
            }
        } else if let (Ok(ResponseBody::Outcome(outcome)), None) = (answered.result, self.stopped) {
            self.takeover.answered(chunk, &answered.ask, outcome, &mut self.sessions);
        }
    }

    /// A stalled write holds up all that overlaps it, so it is cancelled if its data is not needed (C11).
    fn cancel_if_unneeded(&mut self, id: RequestId, chunk: usize, full_for: Duration) {
        if !self.is_needed(id) {
            debug!("cancelling a stalled write that nobody waits for");
        } else if let Some(covers) = self.covers.choose(id, chunk, &self.jobs, &self.sessions) {
            debug!("cancelling a stalled write that a trim covers");
            for cover in covers {
                self.jobs.get_mut(&id).expect("it was just seen").await_cover();
                self.covers.add(cover);
            }
        } else {
            return self.refuse_trims_behind(id, full_for);
        }
        self.jobs.get_mut(&id).expect("it was just seen").cancel(chunk, &mut self.sessions);
    }

    /// A stalled write that stays may need the very room that a trim behind it would make in other chunks (C11).
    /// That trim can neither pass it (C3) nor land in part (C4). So it fails, which lets other trims of its range go on.
    fn refuse_trims_behind(&mut self, stalled: RequestId, full_for: Duration) {
        if full_for < LASTING_STALL {
            return;
        }
        let trims = self.jobs.range(stalled..).filter(|(_, job)| job.has_two_phases());
        // The next trim would take a refused one's place in these chunks, and withhold the same space.
        let mut unblocked = BTreeSet::new();
        // In order, since one may wait for the write only by way of another.
        for id in trims.map(|(&id, _)| id).collect::<Vec<_>>() {
            let withheld = self.jobs[&id].withheld_chunks(&unblocked);
            if !withheld.is_empty() && self.waits_for(id, stalled) {
                unblocked.extend(withheld);
                debug!("refusing a trim that overlaps a stalled write");
                let trim = self.jobs.get_mut(&id).expect("only earlier jobs have ended");
                trim.fail_unissued(Failure::Blocked { certain: true }, &mut self.sessions);
                self.retire_if_ended(id);
            }
        }
    }

    /// Whether a request may have to wait for an earlier one, also by way of changes that cross into other chunks.
    fn waits_for(&self, id: RequestId, earlier: RequestId) -> bool {
        let mut unvisited = BTreeSet::from([id]);
        // The latest comes first, so each is visited once.
        while let Some(id) = unvisited.pop_last() {
            let claims = self.jobs[&id].chunks().map(|chunk| self.sessions.overlaps(chunk));
            for (obstacle, _) in claims.filter(|it| it.holds(id)).flat_map(|it| it.obstacles(id)) {
                if obstacle == earlier {
                    return true;
                }
                if obstacle > earlier && self.jobs.get(&obstacle).is_some_and(|job| job.has_two_phases()) {
                    unvisited.insert(obstacle);
                }
            }
        }
        false
    }

    /// Drops the abandoned writes and short trims that have yet to be issued. Each would otherwise stall, and be
    /// cancelled, only after the one before it.
    fn drop_abandoned_writes(&mut self) {
        if !std::mem::take(&mut self.has_abandoned) {
            return;
        }
        let unneeded = self.jobs.iter().filter(|&(&id, job)| job.needs_space() && !self.is_needed(id));
        for id in unneeded.map(|(&id, _)| id).collect::<Vec<_>>() {
            let Some(job) = self.jobs.get_mut(&id) else { continue };
            job.fail_unissued(Failure::TimedOut { certain: true }, &mut self.sessions);
            self.retire_if_ended(id);
        }
    }

    fn is_needed(&self, id: RequestId) -> bool {
        self.covers.is_needed(id, &self.jobs)
    }

    fn stop(&mut self, state: State) {
        if self.stopped.is_some() {
            return;
        }
        self.stopped = Some(state);
        self.cuts.abandon(&mut self.sessions);
        let failure = self.standing_failure().expect("it has just stopped");
        for id in self.jobs.keys().copied().collect::<Vec<_>>() {
            self.jobs.get_mut(&id).expect("it was just listed").fail_unissued(failure, &mut self.sessions);
            self.retire_if_ended(id);
        }
    }

    fn age_jobs(&mut self, now: Time) {
        for (id, job) in self.jobs.range_mut(self.next_to_detach..) {
            if now - job.submitted < DETACH_AFTER {
                break;
            }
            job.detach(&mut self.sessions);
            self.next_to_detach = RequestId(id.0 + 1);
        }
        while let Some(timeout) = self.options.io_timeout
            && let Some((&id, job)) = self.jobs.range_mut(self.next_to_time_out..).next()
            && now >= job.submitted + timeout
        {
            let has_caller = job.has_caller();
            let failure = job.time_out(&mut self.sessions);
            if has_caller {
                self.completions.push_back(Completion { id, result: Err(failure) });
                self.meters.failures += 1;
            }
            self.awaited.remove(job);
            if self.overdue.data_bytes + job.data_bytes > OVERDUE_LOADS as u64 * GATEWAY_DATA_BYTES {
                job.drop_data(&mut self.sessions);
            }
            self.overdue.add(job);
            self.next_to_time_out = RequestId(id.0 + 1);
            self.retire_if_ended(id);
        }
    }

    /// Follows every change to a job. If it is a trim, the writes that it covers may end with it.
    fn retire_if_ended(&mut self, id: RequestId) {
        // Trims that cover one another can form a chain of thousands, which is too deep for recursion.
        let mut changed: SmallVec<[RequestId; 1]> = smallvec![id];
        while let Some(id) = changed.pop() {
            for (write, outcome) in self.covers.take_decided(id, |chunk| self.jobs[&id].outcome_in(chunk)) {
                self.jobs.get_mut(&write).expect("a write outlives its covers").cover_ended(outcome);
                changed.push(write);
            }
            self.complete_if_ended(id);
        }
    }

    fn complete_if_ended(&mut self, id: RequestId) {
        let Entry::Occupied(entry) = self.jobs.entry(id) else { return };
        if !entry.get().has_ended() {
            return;
        }
        let job = entry.remove();
        self.throttle.remove(id);
        let load = if job.is_overdue() { &mut self.overdue } else { &mut self.awaited };
        load.remove(&job);
        if job.has_caller() {
            let result = match (&mut self.cipher, job.offset(), job.into_result()) {
                (Some(cipher), offset, Ok(Reply::Data(data))) => {
                    Ok(Reply::Data(cipher.decrypt(offset, &data)))
                }
                (.., result) => result,
            };
            self.meters.failures += u64::from(result.is_err());
            self.completions.push_back(Completion { id, result });
        }
    }
}

impl Load {
    /// The last write may overshoot, so that small ones cannot starve a large one.
    fn has_room(&self, data_bytes: u64) -> bool {
        let takes_writes = self.writes < GATEWAY_WRITES && self.data_bytes < GATEWAY_DATA_BYTES;
        self.requests < GATEWAY_REQUESTS && (data_bytes == 0 || takes_writes)
    }

    fn add(&mut self, job: &Job) {
        self.requests += 1;
        self.writes += usize::from(job.data_bytes > 0);
        self.data_bytes += job.data_bytes;
    }

    fn remove(&mut self, job: &Job) {
        self.requests -= 1;
        self.writes -= usize::from(job.data_bytes > 0);
        self.data_bytes -= job.data_bytes;
    }
}
