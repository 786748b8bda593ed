//! Repeats each call until its chunk's leader has given a final answer.
//!
//! Calls go only to a node that is believed to lead. When that belief is lost, the calls stay here
//! and the chunk's `Route` finds the leader with small probes; then they are sent again, oldest
//! first. So however long a failover takes, a payload is sent once to each leader.
//!
//! The usual call is one send and one answer. All else happens in `sweep`, which looks at every
//! call afresh whenever something is due, so there are no timers to cancel.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use parvol_io::{Conn, NetEvent};
use parvol_types::client_note::ClientNotes;
use parvol_types::control::Layout;
use parvol_types::freshness::Freshness;
use parvol_types::limits::{HEALTH_CHECKS, SECTOR_BYTES};
use parvol_types::ownership::OwnerReply;
use parvol_types::reader::LiveQuery;
use parvol_types::request::RequestError;
use parvol_types::timing::{BEAT, MEMORY, OVERDUE, STUCK};
use parvol_types::vouch::Vouch;
use parvol_types::witness::Announcement;
use parvol_types::{ChunkId, Epoch, NodeId, Range, SnapshotId, Term, Time, VolumeId};
use parvol_wire::{Frame, Payload, Request, RequestBody, Response, ResponseBody, SnapshotQuery, Transport};
use tracing::warn;

use self::call::Call;
use self::copy_budget::CopyBudget;
pub(crate) use self::disks::KnownDisks;
use self::held_reads::{HeldRead, HeldReads};
use self::relays::{RELAY_TAG, Relays};
use self::route::Route;
use self::shared_reads::SharedReads;
pub(crate) use self::watermarks::CarriedWatermarks;
use crate::RequestId;
use crate::command_record::CommandRecord;
use crate::issued::{Issued, Origin};
use crate::links::{Channel, IGNORED_TAG, Links};
use crate::manager_session::Continuity;
use crate::nonce::Nonces;
use crate::own_machine::OwnMachine;
use crate::vouching::Vouching;

mod call;
mod copy_budget;
mod disks;
mod held_reads;
mod relays;
mod route;
mod shared_reads;
mod tags;
mod watermarks;

/// Marks the tag of a probe. The other bits are its chunk.
const PROBE_TAG: u64 = 1 << 63;
/// The same for a request that a replica identify itself.
const IDENTIFY_TAG: u64 = 1 << 62;

/// Names a call. Every copy of it has the same [tag](tags), so an answer to any of them will do.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct CallId(u64);

/// A call's final answer, which is known to be of the right kind and shape.
#[derive(Debug)]
pub(crate) struct Answered {
    pub request: Option<RequestId>,
    pub chunk: usize,
    pub ask: RequestBody,
    /// A refusal is `Fenced` or `Invalid`.
    pub result: Result<ResponseBody, RequestError>,
    /// Whether the chunk has applied commands of another copy of this gateway. The result is then `Invalid`.
    pub shows_restore: bool,
    /// Whether an earlier copy of the command took effect, and was not a cancelled one.
    pub landed_earlier: bool,
    pub payload: Payload,
}

/// What an attachment reads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum View {
    /// The volume, as its owner.
    Owned,
    /// The volume, beside whoever owns it.
    Live,
    Snapshot(SnapshotId),
}

#[derive(Debug)]
pub(crate) struct Router {
    pub vouching: Vouching,
    pub held_reads: HeldReads,
    pub relays: Relays,
    pub record: Option<CommandRecord>,
    pub machine: OwnMachine,
    /// What came with the answers to the fences.
    pub found_notes: ClientNotes,
    /// The greatest size of the volume that has come with the answer to a fence.
    pub found_bytes: u64,
    /// For a reader: the volume's epoch when it attached.
    pub opened_in: Epoch,
    /// When the latest call that has succeeded was made.
    pub confirmed_at: Time,
    #[cfg(feature = "planted-faults")]
    pub planted: Option<crate::Fault>,
    /// What leaves with the next `advance`: for which chunk, and to whom.
    vouches: Vec<(usize, NodeId, Vouch)>,
    volume: VolumeId,
    epoch: Epoch,
    pub view: View,
    links: Links,
    copy_budget: CopyBudget,
    routes: Vec<Route>,
    issued: Vec<Issued>,
    /// Boxed, since a tree moves its values at each insertion and removal.
    calls: BTreeMap<CallId, Box<Call>>,
    next_call: CallId,
    /// This call and all later ones have not yet been through `advance`.
    first_new: CallId,
    sweep_at: Option<Time>,
    answers: VecDeque<Answered>,
    /// The stalled writes that have been refused again since the last `poll_stalled`.
    stalled: BTreeSet<CallId>,
    /// The chunks whose leader we have asked to be replaced, and that leader.
    replaced: BTreeMap<usize, NodeId>,
    renew_at: Time,
    shared_reads: SharedReads,
}

impl Router {
    pub fn new(layout: &Layout, epoch: Epoch) -> Self {
        let first = CallId(IGNORED_TAG + 1);
        let mut router = Self {
            vouching: Vouching::new(epoch),
            held_reads: HeldReads::default(),
            relays: Relays::default(),
            record: None,
            machine: OwnMachine::default(),
            found_notes: ClientNotes::default(),
            found_bytes: 0,
            opened_in: Epoch::default(),
            confirmed_at: Time::default(),
            #[cfg(feature = "planted-faults")]
            planted: None,
            vouches: Vec::new(),
            volume: layout.volume,
            epoch,
            view: View::Owned,
            links: Links::new(layout),
            copy_budget: CopyBudget::default(),
            routes: Vec::new(),
            issued: Vec::new(),
            calls: BTreeMap::new(),
            next_call: first,
            first_new: first,
            sweep_at: None,
            answers: VecDeque::new(),
            stalled: BTreeSet::new(),
            replaced: BTreeMap::new(),
            renew_at: Time::default(),
            shared_reads: SharedReads::default(),
        };
        router.set_layout(layout);
        router
    }

    pub fn for_reader(layout: &Layout, view: View) -> Self {
        let mut router = Self { view, ..Self::new(layout, Epoch::default()) };
        router.links.call_as_reader();
        router
    }

    pub fn is_read_only(&self) -> bool {
        self.view != View::Owned
    }

    pub fn chunks(&self) -> usize {
        self.routes.len()
    }

    pub fn ask_data(&self, range: Range) -> RequestBody {
        match self.view {
            View::Snapshot(snapshot) => RequestBody::Snapshot(snapshot, SnapshotQuery::Read(range)),
            View::Owned => RequestBody::Read { epoch: self.epoch, range },
            View::Live => unreachable!("such a read makes its own requests"),
        }
    }

    /// For the parts of a range that are written, or that have changed since a snapshot.
    pub fn ask_extents(&self, since: Option<SnapshotId>, range: Range) -> RequestBody {
        match (self.view, since) {
            (View::Snapshot(snapshot), Some(since)) => {
                RequestBody::Snapshot(snapshot, SnapshotQuery::Changes(since, range))
            }
            (View::Snapshot(snapshot), None) => {
                RequestBody::Snapshot(snapshot, SnapshotQuery::Extents(range))
            }
            (View::Live, _) => RequestBody::Live(LiveQuery::Extents(range)),
            (View::Owned, _) => RequestBody::Extents { epoch: self.epoch, range },
        }
    }

    pub fn set_layout(&mut self, layout: &Layout) {
        self.links.set_layout(layout);
        self.vouching.disks.set_layout(layout);
        self.machine.level = Some(layout.level);
        let floors = BTreeMap::from_iter(layout.floors.iter().copied());
        for (chunk, replicas) in layout.chunks.iter().enumerate() {
            match self.routes.get_mut(chunk) {
                Some(route) => route.set_replicas(replicas),
                None => {
                    self.routes.push(Route::new(replicas));
                    self.issued.push(Issued::default());
                    self.vouching.add_chunk(floors.get(&(chunk as u32)).copied().unwrap_or_default());
                }
            }
        }
        if let Some(watermarks) = &layout.watermarks {
            self.vouching.watermarks.set(0..layout.chunks.len(), watermarks);
        }
        if self.is_read_only() {
            floors.iter().for_each(|(&chunk, &floor)| self.vouching.raise_floor(chunk as usize, floor));
        }
        self.replaced.retain(|&chunk, node| layout.chunks.get(chunk).is_some_and(|it| it.contains(node)));
        self.sweep_by(Time::default());
    }

    /// Takes on a call. It leaves with the next `advance`.
    pub fn call(
        &mut self,
        request: Option<RequestId>,
        chunk: usize,
        ask: RequestBody,
        payload: Payload,
    ) -> CallId {
        let id = self.next_call;
        self.next_call.0 += 1;
        let mut freshness = request.map(|_| Freshness::default());
        if let RequestBody::Command(command) = &ask {
            freshness.get_or_insert_default().predecessors.extend(self.issued[chunk].predecessors(command));
            self.issued[chunk].add(command);
            self.record.iter_mut().for_each(|record| record.add(chunk, command));
        }
        freshness.iter_mut().for_each(|freshness| freshness.machine = self.machine.name_in(id, chunk));
        let message = Request { freshness, ..Request::new(id.0, self.chunk_id(chunk), ask) };
        self.calls.insert(id, Box::new(Call::new(request, message, payload)));
        id
    }

    /// Forgets a call that changes nothing.
    pub fn forget(&mut self, id: CallId) {
        self.calls.remove(&id);
        self.held_reads.forget(id);
        self.shared_reads.forget(id);
    }

    pub fn has_payload(&self, id: CallId) -> bool {
        self.calls.get(&id).is_some_and(|call| !call.payload.is_empty())
    }

    /// Replaces a stalled write's command with the cancelled one, which leaves with the next `advance`.
    pub fn cancel_write(&mut self, id: CallId) {
        self.calls.get_mut(&id).expect("a stalled write is unanswered").cancel_write();
        self.sweep_by(Time::default());
    }

    /// See [`Payload::detach`].
    pub fn detach(&mut self, id: CallId) {
        if let Some(call) = self.calls.get_mut(&id) {
            call.payload.detach();
        }
    }

    pub fn poll(&mut self) -> Option<Answered> {
        self.answers.pop_front()
    }

    /// An unanswered write or short trim, the chunk that keeps refusing it, and for how long that has been full. It is
    /// returned again after each refusal.
    pub fn poll_stalled(&mut self) -> Option<(RequestId, usize, Duration)> {
        std::iter::from_fn(|| self.stalled.pop_first()).find_map(|id| {
            self.calls.get(&id).and_then(|call| Some((call.request?, call.chunk(), call.full_for())))
        })
    }

    pub fn deadline(&self) -> Option<Time> {
        if self.first_new < self.next_call || !self.vouches.is_empty() {
            Some(Time::default())
        } else {
            self.sweep_at
                .filter(|_| !self.calls.is_empty())
                .into_iter()
                .chain(self.shared_reads.deadline())
                .min()
        }
    }

    pub fn stalled_chunks(&self, now: Time, timeout: Duration) -> Vec<u32> {
        let stalled = self.calls.range(..self.first_new).filter(|(_, call)| now - call.made >= timeout);
        stalled.map(|(_, call)| call.chunk() as u32).collect::<BTreeSet<_>>().into_iter().collect()
    }

    /// How long the oldest call has gone unanswered.
    pub fn oldest_wait(&self, now: Time) -> Duration {
        self.calls.range(..self.first_new).next().map_or(Duration::ZERO, |(_, call)| now - call.made)
    }

    /// Asks whether a chunk's first sector is written, which only a leader with a majority answers.
    pub fn ask_probe(&self) -> RequestBody {
        self.ask_extents(None, Range::new(0, SECTOR_BYTES))
    }

    pub fn check_health(&mut self, chunk: usize) {
        let ask = self.ask_probe();
        let checks = self.calls.iter().filter(|(_, call)| call.request.is_none() && call.message.ask == ask);
        // Chunks that do not answer must not keep the others from being checked, so the newest check makes room.
        if let Some((&newest, _)) = checks.clone().nth(HEALTH_CHECKS - 1) {
            if checks.clone().any(|(_, call)| call.chunk() == chunk) {
                return;
            }
            self.forget(newest);
        }
        self.call(None, chunk, ask, Payload::EMPTY);
    }

    /// Takes the manager's reply, which is absent if the call failed or the session has ended.
    pub fn manager_answered(&mut self, continuity: Continuity, reply: Option<&OwnerReply>) {
        match continuity {
            _ if planted!(self, VouchUnarmed) && self.vouching.is_armed(0) => {}
            Continuity::Ended => self.vouching.end_session(),
            Continuity::Begun => self.vouching.begin_session(),
            Continuity::Continued | Continuity::Unknown => {}
        }
        self.vouches.extend(self.vouching.end_confirmation(reply));
        reply
            .iter()
            .flat_map(|reply| &reply.leaderless)
            .for_each(|&chunk| self.vouching.check(chunk as usize));
        self.make_checks();
    }

    /// Takes the manager's reply to a reader. A read that was answered from below a floor, or carried another watermark, is
    /// made again. So is one that got no floor, since the lost voter may return before a manager does.
    pub fn floors_confirmed(&mut self, reply: Option<OwnerReply>) {
        self.vouching.disks.end_query(reply.as_ref().map(|it| &it.positions[..]));
        let OwnerReply { floors, watermarks, .. } = reply.unwrap_or_default();
        let floors = BTreeMap::from_iter(floors);
        if let Some(watermarks) = &watermarks {
            self.vouching.watermarks.set(floors.keys().map(|&chunk| chunk as usize), watermarks);
        }
        floors.iter().for_each(|(&chunk, &floor)| self.vouching.raise_floor(chunk as usize, floor));
        for (id, HeldRead { mut call, term, watermark_version, answer }) in self.held_reads.end_query() {
            if floors.get(&(call.chunk() as u32)).is_some_and(|&floor| term >= floor)
                && watermark_version == self.vouching.watermarks.version(call.chunk())
            {
                self.answers.push_back(answer);
            } else {
                call.recall();
                self.calls.insert(id, call);
                self.sweep_by(Time::default());
            }
        }
    }

    pub fn handle(&mut self, now: Time, net: &mut impl Transport, event: NetEvent) {
        match event {
            _ if self.links.node_of(event.conn()).is_none() => {
                self.links.handle_path_check(now, net, event);
                self.replaced.retain(|_, node| !self.links.has_passed_path_check(now, *node));
            }
            NetEvent::Received(conn) => {
                while let Some((node, mut frame)) = self.links.receive(now, net, conn) {
                    if let Ok(ResponseBody::Owned(outcome, notes, volume_bytes)) = &frame.header.answer {
                        self.found_bytes = self.found_bytes.max(*volume_bytes);
                        notes.0.iter().for_each(|&(epoch, note)| self.found_notes.add(epoch, note));
                        frame.header.answer = Ok(ResponseBody::Outcome(*outcome));
                    }
                    match &frame.header.answer {
                        Ok(ResponseBody::Announcement(maker, chunk, it)) => {
                            self.echo(now, net, (*maker, conn), *chunk as usize, frame.header.term, it)
                        }
                        _ => self.response(now, net, node, frame),
                    }
                }
            }
            NetEvent::Closed(conn) => {
                self.links.on_closed(now, net, conn);
                self.sweep_by(now);
            }
            NetEvent::Accepted(_) | NetEvent::Drained(_) => {}
        }
    }

    pub fn advance(&mut self, now: Time, net: &mut impl Transport, nonces: &mut Nonces) {
        self.send_vouches(now, net);
        // Older calls go first, since the new ones may name them.
        if self.sweep_at.is_some_and(|due| due <= now) {
            self.sweep(now, net);
        }
        if !self.replaced.is_empty() && self.renew_at <= now && self.first_new < self.next_call {
            self.renew_leads(now, net);
        }
        self.share_rounds(now);
        let mut due = None;
        for (id, call) in self.calls.range_mut(self.first_new..) {
            (call.made, call.message.tag) = (now, id.tag(nonces.seed()));
            let route = &self.routes[call.chunk()];
            let again = match route.leader(now, &self.links) {
                Some(leader) => call
                    .send(now, net, (&mut self.links, &self.copy_budget), leader, route, &self.vouching)
                    .min(now + BEAT),
                None => now,
            };
            due = Some(due.map_or(again, |due: Time| due.min(again)));
        }
        self.first_new = self.next_call;
        match due {
            Some(due) if due <= now => self.sweep(now, net),
            Some(due) => self.sweep_by(due),
            None => {}
        }
    }

    fn response(&mut self, now: Time, net: &mut impl Transport, node: NodeId, frame: Frame<Response>) {
        let tick = frame.header.tick();
        let Frame { header: Response { tag, term, is_untrusted, applied, answer, .. }, payload } = frame;
        if tag & PROBE_TAG != 0 {
            let chunk = (tag & !PROBE_TAG) as usize;
            self.vouching.note_untrusted(chunk, is_untrusted);
            self.routes.get_mut(chunk).into_iter().for_each(|route| route.hear(tick));
            return self.probe_answered(now, net, node, chunk, &answer);
        }
        if tag & IDENTIFY_TAG != 0 {
            return self.identified((tag & !IDENTIFY_TAG) as usize, node, answer);
        }
        if tag & RELAY_TAG != 0 {
            return self.relay_answered(now, net, (node, tag), &answer);
        }
        let (tag, watermark_version) = CarriedWatermarks::split_tag(tag);
        let Some(id) = self.call_tagged(tag) else { return };
        let call = self.calls.get_mut(&id).expect("it was just found");
        let route = &mut self.routes[call.chunk()];
        route.hear(tick);
        self.vouching.note_untrusted(call.chunk(), is_untrusted);
        let issued = &self.issued[call.chunk()];
        let applied_epoch = applied.as_ref().map(|it| it.epoch);
        let applied =
            applied.filter(|it| !planted!(self, IgnoreFingerprints) || issued.is_outnumbered_by(it));
        let applied = applied.filter(|_| !planted!(self, IgnoreForeignCommands));
        let landed_earlier = applied.as_ref().is_some_and(|it| !it.is_cancelled);
        let origin = match (applied, &self.record) {
            (Some(applied), _) if applied.epoch == self.epoch => issued.origin(&applied, call.command()),
            (Some(earlier), Some(record)) if !record.explains(call.chunk(), &earlier) => Origin::Foreign,
            _ => Origin::Ours,
        };
        let answer = match answer {
            _ if origin == Origin::Foreign => Err(RequestError::Invalid),
            // The volume has been rolled back since this reader attached (C26).
            Ok(_) if self.view == View::Live && applied_epoch > Some(self.opened_in) => {
                Err(RequestError::Fenced { by: applied_epoch.unwrap_or_default(), certain: true })
            }
            // That node has yet to learn of level 3, and may have no manager to tell it (C12).
            Err(RequestError::Invalid) if call.is_note() => return self.cancel_write(id),
            // That refuses another copy of the note. Its cancellation is valid at every level.
            Err(RequestError::Invalid) if call.is_cancelled_note() => return,
            Ok(ResponseBody::NewRuns(runs)) => {
                self.vouching.disks.note_runs(now, call.chunk(), &runs);
                Err(RequestError::Busy)
            }
            // A read is right whoever wrote its data, and asking again could starve it.
            Ok(_) if origin == Origin::Unknown && call.command().is_some() => Err(RequestError::Busy),
            // We have vouched for a later term, whose leader may drop whatever this one says.
            Ok(_) if !self.vouching.accepts(call.chunk(), term) && !planted!(self, VouchWithoutFloor) => {
                Err(RequestError::Busy)
            }
            Err(RequestError::Fenced { by, certain }) => Err(RequestError::Fenced {
                by,
                certain: certain && self.vouching.accepts(call.chunk(), term),
            }),
            answer => answer,
        };
        match answer {
            // A refusal of an earlier copy, by a node that is no longer asked, says nothing new.
            Err(
                RequestError::NotLeader { .. }
                | RequestError::Busy
                | RequestError::Full
                | RequestError::Outdated,
            ) if call.node() != Some(node) => {}
            Err(RequestError::Outdated) => {
                call.recall();
                route.outdated(tick);
                self.sweep_by(now);
            }
            Err(RequestError::NotLeader { leader }) => {
                call.recall();
                route.disowned(node, leader);
                self.sweep_by(now);
            }
            Err(refusal @ (RequestError::Busy | RequestError::Full)) => self.refused(now, id, refusal),
            Ok(answer) if !call.accepts(&answer, &payload) => {
                warn!(%node, "hanging up: a node's answer does not fit the request");
                self.links.hang_up(now, net, node);
            }
            result => {
                let call = self.calls.remove(&id).expect("it was just found");
                self.time_answer(now, node, &call);
                let (request, chunk) = (call.request, call.chunk());
                self.vouching.answered(chunk, &call.message.ask, result.as_ref().ok());
                if result.is_ok() && call.message.freshness.is_some() {
                    self.machine.on_served(id, chunk);
                }
                // A reader knows of no acknowledged write, but never goes back to an earlier leader.
                if self.view == View::Live && result.is_ok() {
                    self.vouching.raise_floor(chunk, term);
                }
                self.make_checks();
                if result.is_ok() {
                    self.note_done(&call, applied_epoch);
                }
                let (ask, shows_restore) = (call.message.ask.clone(), origin == Origin::Foreign);
                let answer = Answered { request, chunk, ask, result, shows_restore, landed_earlier, payload };
                if is_untrusted && self.may_be_outdated(&answer) && !planted!(self, ReaderAsksNoManager) {
                    self.held_reads.hold(id, HeldRead { call, term, watermark_version, answer });
                } else {
                    self.deliver(now, (id, &call), answer);
                }
            }
        }
    }

    /// What a call has taken sets the timeouts of the next ones.
    fn time_answer(&mut self, now: Time, node: NodeId, call: &Call) {
        let wait = call.wait_at(now, node);
        self.routes[call.chunk()].answered(now, wait.filter(|_| call.is_small()));
        if let Some(wait) = wait {
            self.links.note_wait(now, node, wait);
            self.copy_budget.earn(wait);
        }
    }

    /// Records that a command or a fence has taken effect.
    fn note_done(&mut self, call: &Call, applied_epoch: Option<Epoch>) {
        let (chunk, level) = (call.chunk(), self.machine.level);
        if let Some(command) = call.command() {
            self.issued[chunk].answered(command);
            self.record.iter_mut().for_each(|record| record.answered(chunk, command.seq, level));
        } else if let RequestBody::Fence(_) = call.message.ask {
            self.record.iter_mut().for_each(|record| record.fenced(chunk, applied_epoch));
        }
    }

    fn identified(&mut self, chunk: usize, node: NodeId, answer: Result<ResponseBody, RequestError>) {
        let identity = match answer {
            Ok(ResponseBody::Identity(identity, _)) if planted!(self, VouchWithoutTestimony) => {
                Some((*identity, Default::default()))
            }
            Ok(ResponseBody::Identity(identity, testimony)) => Some((*identity, *testimony)),
            _ => None,
        };
        self.vouching.identified(chunk, node, identity);
    }

    /// Whether a reader's answer would be wrong if a later leader had been vouched for.
    fn may_be_outdated(&self, Answered { request, result, .. }: &Answered) -> bool {
        self.view == View::Live && request.is_some() && result.is_ok()
            || *result == Ok(ResponseBody::NoSuchSnapshot)
    }

    /// Acts as a witness (C8). The echo must not wait behind a write, which the node may be holding back until it has it.
    fn echo(
        &mut self,
        now: Time,
        net: &mut impl Transport,
        (node, conn): (NodeId, Conn),
        chunk: usize,
        term: Term,
        announcement: &Announcement,
    ) {
        let Some(echo) = self.vouching.echo(chunk, term, announcement).filter(|_| !self.is_read_only())
        else {
            return;
        };
        let is_passed_on = self.links.node_of(conn) != Some(node);
        if is_passed_on && !self.links.is_reachable(now, node) && !self.links.may_redial(now, node) {
            return;
        }
        let request = Request {
            expected: self.vouching.expected(chunk),
            freshness: Some(Freshness {
                machine: self.machine.name_in(self.next_call, chunk),
                ..Freshness::default()
            }),
            ..Request::new(IGNORED_TAG, self.chunk_id(chunk), RequestBody::Echo(Box::new(echo)))
        };
        let sent_on =
            self.links.send_unanswered(now, net, (node, Channel::Control), &request, &Payload::EMPTY);
        // It is asked again, so that connection may wait for a lost packet.
        if self.routes[chunk].last_echo.replace(echo) == Some(echo) && sent_on != conn && !is_passed_on {
            parvol_wire::send(net, conn, &request.packed().unwrap_or(request));
        }
    }

    /// The leader has put a call off.
    fn refused(&mut self, now: Time, id: CallId, refusal: RequestError) {
        let mut latest_first = self.calls.range_mut(..=id).rev().map(|(_, call)| call);
        let call = latest_first.next().expect("a refused call is unanswered");
        let resume_at = self.routes[call.chunk()].busy(now, now - call.made, call.payload.len());
        if refusal == RequestError::Full {
            call.note_full(now);
        }
        if call.refused(now, latest_first.map(|earlier| &**earlier)) {
            self.stalled.insert(id);
        }
        self.sweep_by(resume_at);
    }

    fn probe_answered(
        &mut self,
        now: Time,
        net: &mut impl Transport,
        node: NodeId,
        chunk: usize,
        answer: &Result<ResponseBody, RequestError>,
    ) {
        let Some(route) = self.routes.get_mut(chunk) else { return };
        route.note_probe_answered(node);
        match *answer {
            Err(RequestError::Busy) => {}
            Err(RequestError::NotLeader { leader }) => {
                if route.hinted(now, node, leader, &self.links) && self.view == View::Owned {
                    self.replaced.extend(leader.map(|leader| (chunk, leader)));
                    self.ask_to_lead(now, net, node, chunk);
                }
            }
            // Even a node that says that we are fenced is the one to tell each call's fate.
            _ => {
                route.found(node);
                self.sweep_by(now);
            }
        }
    }

    fn make_checks(&mut self) {
        while let Some(chunk) = self.vouching.poll_check() {
            self.call(None, chunk, RequestBody::Check(self.epoch), Payload::EMPTY);
        }
    }

    /// One that is lost is made up for by the chunk's next attempt.
    fn send_vouches(&mut self, now: Time, net: &mut impl Transport) {
        for (chunk, node, vouch) in std::mem::take(&mut self.vouches) {
            if self.links.is_reachable(now, node) {
                let request =
                    Request::new(IGNORED_TAG, self.chunk_id(chunk), RequestBody::Vouch(Box::new(vouch)));
                self.links.send(now, net, (node, Channel::Control), &request, &Payload::EMPTY);
            }
        }
    }

    fn identify_replicas(&mut self, now: Time, net: &mut impl Transport, stalled: &BTreeSet<usize>) {
        self.vouching.retain_stalled(|chunk| stalled.contains(&chunk));
        for &chunk in stalled {
            let request =
                Request::new(IDENTIFY_TAG | chunk as u64, self.chunk_id(chunk), RequestBody::Identify);
            // No follower is probed while the leader answers, so none would say that it is untrusted.
            self.vouching.note_untrusted(chunk, self.routes[chunk].silence(now, Time::default()) < OVERDUE);
            for node in self.vouching.stalled(now, chunk, self.routes[chunk].reachable(now, &self.links)) {
                self.links.send(now, net, (node, Channel::Control), &request, &Payload::EMPTY);
            }
        }
    }

    fn ask_to_lead(&mut self, now: Time, net: &mut impl Transport, node: NodeId, chunk: usize) {
        let lead = Request::new(IGNORED_TAG, self.chunk_id(chunk), RequestBody::Lead);
        self.links.send(now, net, (node, Channel::Control), &lead, &Payload::EMPTY);
    }

    /// Keeps each replaced leader from being handed its chunk back until its path has passed the check that it failed.
    /// The present leader hands back once it has not been asked for as long as a fault is remembered.
    fn renew_leads(&mut self, now: Time, net: &mut impl Transport) {
        self.renew_at = now + MEMORY / 6;
        for (chunk, replaced) in self.replaced.clone() {
            self.links.check_path_like(now, net, replaced, replaced);
            if let Some(leader) = self.routes[chunk].leader(now, &self.links).filter(|&it| it != replaced) {
                self.ask_to_lead(now, net, leader, chunk);
            }
        }
    }

    fn sweep(&mut self, now: Time, net: &mut impl Transport) {
        self.links.watch(now, net);
        self.vouching.disks.advance(now);
        let mut next = now + BEAT;
        let (mut oldest, mut overdue) = (BTreeMap::new(), BTreeSet::new());
        for (&id, call) in self.calls.range_mut(..self.first_new) {
            let fencing = matches!(call.message.ask, RequestBody::Fence(_));
            oldest.entry(call.chunk()).or_insert((id, call.made, fencing));
            let due = call.retry_if_due(
                now,
                net,
                (&mut self.links, &mut self.copy_budget),
                &self.routes[call.chunk()],
                &self.vouching,
            );
            next = due.map_or(next, |due| next.min(due));
            overdue.extend(call.is_overdue(now, &self.links).then(|| call.chunk()));
        }
        self.sweep_at = (!oldest.is_empty()).then_some(next);

        let mut stalled = BTreeSet::new();
        for (&chunk, &(id, made, _)) in &oldest {
            let route = &mut self.routes[chunk];
            let waited = route.wait_as_oldest(now, id, made);
            let stretch = |timeout| self.links.call_timeout(now, route.leader(now, &self.links), timeout);
            // A leader that can commit nothing may still answer reads.
            if waited >= stretch(STUCK) || route.silence(now, made) >= stretch(OVERDUE) {
                stalled.insert(chunk);
            }
        }
        self.identify_replicas(now, net, &stalled);
        for (chunk, (_, made, fencing)) in oldest {
            // Only a leader that a majority confirms answers this, so a deposed one is never chosen.
            let ask = if fencing { RequestBody::Fence(self.epoch) } else { self.ask_probe() };
            let expected = self.vouching.expected(chunk);
            let probe =
                Request { expected, ..Request::new(PROBE_TAG | chunk as u64, self.chunk_id(chunk), ask) };
            let route = &mut self.routes[chunk];
            route.note_overdue(overdue.contains(&chunk), &self.links);
            if let Some(due) = route.search(now, net, &mut self.links, now - made, &probe) {
                self.sweep_by(due);
            }
        }
    }

    fn sweep_by(&mut self, due: Time) {
        self.sweep_at = Some(self.sweep_at.map_or(due, |planned| planned.min(due)));
    }

    fn chunk_id(&self, chunk: usize) -> ChunkId {
        ChunkId { volume: self.volume, index: chunk as u32 }
    }
}
