//! What gateways ask of a replica: commands, fences and reads.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use parvol_consensus::{Action, Admission, Asked, Expected, Ledger, Round};
use parvol_io::Conn;
use parvol_store::ReadId;
use parvol_types::access::Standing;
use parvol_types::limits::{
    CLIENT_UNSENT_BYTES, MAX_EXTENTS, MAX_REQUEST_BYTES, NODE_HELD_BYTES, REPLICA_REQUESTS, SECTOR_BYTES,
};
use parvol_types::request::{Applied, Command, Outcome, Refusal};
use parvol_types::{Epoch, Incarnation, NodeId, Range, Term, Time};
use parvol_wire::{Answer, Ask, Payload, Response};

use super::Replica;
use super::digest::digest_of;
use crate::context::{NodeContext, Turn};
use crate::peers::Lane;
use crate::schedule::{ReadPurpose, Scheduler};
use crate::space::allowance;

/// How long a request waits for an election, a predecessor, room or a mend before it is refused.
const PARK: Duration = Duration::from_millis(200);
/// How often it is tried meanwhile, for the causes that do not touch the group.
const PARK_RETRY: Duration = Duration::from_millis(5);

/// How long after a fence was turned away the commands of earlier owners yield to it. It is repeated sooner.
const FENCE_PRIORITY: Duration = Duration::from_secs(1);
/// A replica asks for the leadership at most this often, so that the group has a leader to fence in between.
const VOLUNTEER_EVERY: Duration = Duration::from_millis(250);
/// That interval doubles with every so many terms that the saved state recalls, as it does while a member is away.
/// So the elections that an owner asks for cannot make the state outgrow its share of the journal's reserve.
const TERMS_PER_DOUBLING: usize = 64;

/// Where an answer goes.
#[derive(Clone, Copy)]
pub(crate) struct Client {
    pub conn: Conn,
    pub tag: u64,
    pub asked_at: Time,
    /// The term in which the request was last tried. No request that has started outlives its term.
    pub term: Term,
    /// Whether the replica was a suspect then.
    pub is_suspect: bool,
}

impl Client {
    pub fn answer(self, turn: &mut Turn, answer: Result<Answer, Refusal>) {
        parvol_wire::send(turn.net, self.conn, &self.response(answer));
    }

    pub fn response(self, answer: Result<Answer, Refusal>) -> Response {
        Response { tag: self.tag, term: self.term, is_suspect: self.is_suspect, applied: None, answer }
    }

    /// The entry of a repeated command may have come from another copy of the owner, which only the owner can tell.
    fn acknowledge(self, turn: &mut Turn, ledger: &Ledger, asked: Asked, outcome: Outcome, is_repeat: bool) {
        let mut response = self.response(Ok(Answer::Outcome(outcome)));
        if let (Asked::Command(epoch, seq), true) = (asked, is_repeat) {
            response.applied = ledger.applied(epoch, Some(seq));
            if response.applied.is_none() {
                response.answer = Err(Refusal::Fenced { by: ledger.epoch, certain: false });
            }
        }
        parvol_wire::send(turn.net, self.conn, &response);
    }
}

struct Request {
    client: Client,
    ask: Ask,
    expected: Expected,
    payload: Payload,
}

impl Request {
    /// The memory that it takes while it waits.
    fn held_bytes(&self) -> u64 {
        (size_of::<Read>() + self.expected.acked.heap_bytes() + self.payload.len()) as u64
    }
}

/// A read whose blocks are chosen, and that waits for them or for its round.
struct Read {
    request: Request,
    round: Round,
    answer: Answer,
    applied: Option<Applied>,
    /// Absent once the blocks are here, as the request's payload.
    blocks: Option<ReadId>,
}

impl Read {
    fn held_bytes(&self) -> u64 {
        let answer_bytes = match &self.answer {
            Answer::Extents { written, .. } => written.capacity() * size_of::<Range>(),
            Answer::Checked(status) => status.done.heap_bytes(),
            _ => 0,
        };
        self.request.held_bytes()
            + (answer_bytes + self.applied.as_ref().map_or(0, |it| it.done.heap_bytes())) as u64
    }
}

#[derive(Default)]
pub(super) struct Requests {
    /// The last incarnation of this replica that an owner vouched for.
    vouched_as: Option<Incarnation>,
    parked: VecDeque<Request>,
    /// Who waits for each entry, and whether an earlier request made it.
    admitted: BTreeMap<Asked, (Client, bool)>,
    reads: VecDeque<Read>,
    confirmed: Round,
    /// The epoch of the last new fence that was asked for, and until when it has priority if it has no slot yet.
    waiting_fence: (Epoch, Time),
    may_volunteer_at: Time,
}

impl Replica {
    pub fn on_request(
        &mut self,
        turn: &mut Turn,
        client: Client,
        ask: Ask,
        expected: Expected,
        payload: Payload,
    ) {
        turn.host.resync_pacer.note_foreground(turn.host.now);
        self.serve(turn, Request { client, ask, expected, payload });
    }

    /// Tries the parked requests again. Returns whether any got further.
    pub(super) fn retry_parked(&mut self, turn: &mut Turn) -> bool {
        let parked = self.requests.parked.len();
        for _ in 0..parked {
            let request = self.requests.parked.pop_front().expect("they were counted");
            turn.host.scheduler.release(request.held_bytes());
            self.serve(turn, request);
        }
        self.requests.parked.len() < parked
    }

    /// Answers a request, starts on it, or parks it.
    fn serve(&mut self, turn: &mut Turn, mut request: Request) {
        (request.client.term, request.client.is_suspect) = (self.group.term(), self.group.is_suspect());
        let Request { client, ref ask, ref expected, ref payload } = request;
        if matches!(ask, Ask::Command(command) if self.resync_sender.throttle().hold_back(turn.host.now, command.op, payload))
        {
            return self.requests.hold_or_refuse(turn, request);
        }
        let may_serve = match ask {
            Ask::Vouch(_) => Ok(()),
            _ => ask.epoch().map_or(Ok(()), |epoch| self.group.check_owner(epoch, expected)),
        };
        let started = may_serve.and_then(|()| match *ask {
            Ask::Command(ref command) => self.submit(turn, client, command, payload).map(|()| None),
            Ask::Fence(epoch) => self.fence(turn, client, epoch).map(|()| None),
            Ask::Read { epoch, range } => self.start_read(turn.host, epoch, range).map(Some),
            Ask::Extents { epoch, range } => self.start_extents(turn.host, epoch, range).map(Some),
            Ask::Digest { range } => self.start_digest(turn.host, range).map(Some),
            Ask::Check(epoch) => self.start_check(turn.host, epoch).map(Some),
            Ask::Ping | Ask::Lead | Ask::Identify | Ask::Vouch(_) => {
                let answer = self.answer_in_any_role(turn, client, ask);
                client.answer(turn, answer);
                Ok(None)
            }
        });
        match started {
            Ok(None) => {}
            Ok(Some((round, answer, blocks))) => {
                let request = Request { payload: Payload::EMPTY, ..request };
                let applied = request.ask.epoch().and_then(|epoch| self.group.ledger().applied(epoch, None));
                let read = Read { request, round, answer, applied, blocks };
                turn.host.scheduler.hold(read.held_bytes());
                self.requests.reads.push_back(read);
            }
            Err(refusal @ Refusal::NotLeader { leader }) => {
                // A gateway comes to a follower when it has lost the leader. So may the group have.
                if !self.preferred_leader.has_head_start(turn.host, &self.group) {
                    self.group.wake();
                }
                // Waiting is of use only if an election can be held here.
                if leader.is_none() && self.group.timer(&turn.links(self.chunk)).is_some() {
                    self.requests.park_or_refuse(turn, request, refusal);
                } else {
                    client.answer(turn, Err(refusal));
                }
            }
            // It may follow a write that is held. After a refusal, the gateway would delay the log as well.
            Err(Refusal::Busy)
                if matches!(ask, Ask::Command(_)) && self.resync_sender.throttle().is_holding() =>
            {
                self.requests.hold_or_refuse(turn, request)
            }
            Err(Refusal::Busy) => self.requests.park_or_refuse(turn, request, Refusal::Busy),
            Err(refusal) => client.answer(turn, Err(refusal)),
        }
    }

    /// Whether an owner has vouched for the group's present incarnation.
    pub fn is_vouched_for(&self) -> bool {
        self.requests.vouched_as == Some(self.group.identity().incarnation)
    }

    /// These requests need no leader, and never wait.
    fn answer_in_any_role(&mut self, turn: &mut Turn, client: Client, ask: &Ask) -> Result<Answer, Refusal> {
        match ask {
            Ask::Lead => Err(self.on_lead(turn, client)),
            Ask::Vouch(vouch) => {
                self.group.vouch((**vouch).clone())?;
                let me = self.group.identity();
                if vouch.replicas.contains(&(me.replica, me.incarnation)) {
                    self.requests.vouched_as = Some(me.incarnation);
                }
                // The pre-votes that failed for want of this have backed off to seconds.
                self.timer.forget_failures();
                Ok(Answer::Identity(self.group.identity()))
            }
            Ask::Identify => Ok(Answer::Identity(self.group.identity())),
            _ => Ok(Answer::Pong),
        }
    }

    /// Asks for the leadership on behalf of an owner that has not been fenced.
    fn on_lead(&mut self, turn: &mut Turn, client: Client) -> Refusal {
        let owner = self.group.ledger().epoch;
        if matches!(turn.net.standing(client.conn), Standing::Owner(_, granted) if granted < owner) {
            return Refusal::Fenced { by: owner, certain: true };
        }
        if turn.host.now >= self.requests.may_volunteer_at {
            let doublings = (self.group.recalled_terms() / TERMS_PER_DOUBLING).min(20);
            self.requests.may_volunteer_at = turn.host.now + VOLUNTEER_EVERY * (1 << doublings);
            self.preferred_leader.volunteer(turn.host, &mut self.group);
        }
        Refusal::Busy
    }

    fn submit(
        &mut self,
        turn: &mut Turn,
        client: Client,
        command: &Command,
        payload: &Payload,
    ) -> Result<(), Refusal> {
        let bytes = command.op.payload_bytes();
        if bytes != payload.len() as u64 {
            return Err(Refusal::Invalid);
        }
        // Otherwise an owner could keep the window so full that its successor's fence never got a slot.
        let (fence, until) = self.requests.waiting_fence;
        if turn.host.now < until
            && self.group.is_serving()
            && command.epoch < fence
            && self.group.latest_epoch() < fence
        {
            return Err(Refusal::Busy);
        }
        self.assignment.check_within_volume(turn, &self.spec, &self.group, command)?;
        allowance::check_next_entry(
            turn,
            &self.info(),
            &mut self.group,
            &Action::Command(command.seq, command.op, command.fingerprint),
        )?;
        let admission = self.group.submit(command, &mut turn.links(self.chunk))?;
        self.note_standby_bytes(turn.host);
        if let Admission::Appended(id) = admission {
            self.resync_sender.throttle().note_admitted(turn.host.now, id.index, command.op, payload);
        }
        if admission == Admission::Pending && Lane::for_payload(payload) == Lane::Urgent {
            self.repeat(turn, command);
        }
        self.admit(turn, client, Asked::Command(command.epoch, command.seq), admission, payload);
        Ok(())
    }

    fn fence(&mut self, turn: &mut Turn, client: Client, epoch: Epoch) -> Result<(), Refusal> {
        if self.group.is_serving() && epoch > self.group.latest_epoch() {
            self.requests.waiting_fence = (epoch, turn.host.now + FENCE_PRIORITY);
            allowance::check_next_entry(turn, &self.info(), &mut self.group, &Action::Fence(epoch))?;
        }
        let admission = self.group.fence(epoch)?;
        self.admit(turn, client, Asked::Fence(epoch), admission, &Payload::EMPTY);
        Ok(())
    }

    /// A gateway repeats a log append that is late, which makes it the timer for this hop as well.
    fn repeat(&mut self, turn: &mut Turn, command: &Command) {
        let (peers, now) = (&mut turn.host.peers, turn.host.now);
        self.group.peers().for_each(|peer| peers.divert_entries(peer.node, now));
        self.group.repeat(command, &mut turn.links(self.chunk));
        // The entry that is read must not be released by an effect that comes before.
        self.store_payload(turn, &Payload::EMPTY);
    }

    fn admit(
        &mut self,
        turn: &mut Turn,
        client: Client,
        asked: Asked,
        admission: Admission,
        payload: &Payload,
    ) {
        match admission {
            Admission::Answered(outcome) => {
                return client.acknowledge(turn, self.group.ledger(), asked, outcome, true);
            }
            Admission::Pending => {}
            Admission::Appended(id) => {
                turn.host.meters.counters.write_bytes += payload.len() as u64;
                assert!(self.fresh.last().is_none_or(|(last, _)| *last < id), "entries are made in order");
                self.fresh.push((id, payload.clone()));
                self.store_payload(turn, payload);
            }
        }
        self.requests.admitted.insert(asked, (client, admission == Admission::Pending));
    }

    fn start_read(&mut self, host: &mut NodeContext, epoch: Epoch, range: Range) -> Result<Started, Refusal> {
        // A fenced owner must not be left waiting for damaged blocks, which may never be repaired.
        self.may_read(host, range).map_err(|refusal| self.group.fenced_read(epoch).unwrap_or(refusal))?;
        let round = self.group.read(epoch, range)?;
        host.scheduler.note_awaited(host.now);
        Ok((round, Answer::Data, Some(self.read_blocks(host, range))))
    }

    /// Starts the round of a read that fetches no blocks.
    fn start_round(&mut self, host: &NodeContext, epoch: Epoch, range: Range) -> Result<Round, Refusal> {
        if self.requests.reads.len() >= REPLICA_REQUESTS || host.scheduler.held_bytes() >= NODE_HELD_BYTES / 2
        {
            return Err(Refusal::Busy);
        }
        self.group.read(epoch, range)
    }

    fn start_check(&mut self, host: &NodeContext, epoch: Epoch) -> Result<Started, Refusal> {
        let round = self.start_round(host, epoch, Range::new(0, SECTOR_BYTES))?;
        Ok((round, Answer::Checked(Box::new(self.group.status())), None))
    }

    fn start_extents(
        &mut self,
        host: &mut NodeContext,
        epoch: Epoch,
        range: Range,
    ) -> Result<Started, Refusal> {
        let round = self.start_round(host, epoch, range)?;
        let walk = host.store.extents(self.chunk, range);
        if walk.resume == Some(range.offset) {
            return Err(Refusal::Busy);
        }
        let mut written = walk.found;
        let through = written.get(MAX_EXTENTS).map_or(walk.resume.unwrap_or(range.end()), |cut| cut.offset);
        written.truncate(MAX_EXTENTS);
        Ok((round, Answer::Extents { written, through }, None))
    }

    /// A digest is this replica's own word, so it waits for no round.
    fn start_digest(&mut self, host: &mut NodeContext, range: Range) -> Result<Started, Refusal> {
        self.may_read(host, range)?;
        let after = host.store.extents(self.chunk, Range::new(range.end(), self.chunk_bytes - range.end()));
        let answer = Answer::Digest {
            replica: self.id(),
            digest: 0,
            applied: self.group.blocks_through(),
            stamp: host.store.max_stamp(self.chunk, range),
            next_written: after.found.first().map(|written| written.offset).or(after.resume),
        };
        Ok((Round::default(), answer, Some(self.read_blocks(host, range))))
    }

    fn may_read(&self, host: &NodeContext, range: Range) -> Result<(), Refusal> {
        if range.len > MAX_REQUEST_BYTES || !range.is_sectors_within(self.chunk_bytes) {
            return Err(Refusal::Invalid);
        }
        let crowded =
            self.requests.reads.len() >= REPLICA_REQUESTS || host.scheduler.held_bytes() >= NODE_HELD_BYTES;
        if crowded || self.repair.overlaps(range) { Err(Refusal::Busy) } else { Ok(()) }
    }

    fn read_blocks(&self, host: &mut NodeContext, range: Range) -> ReadId {
        self.info().read_blocks(host, range, ReadPurpose::Client)
    }
}

/// A read's round, its answer but for the blocks, and the store's read of those.
type Started = (Round, Answer, Option<ReadId>);

impl Requests {
    fn park_or_refuse(&mut self, turn: &mut Turn, request: Request, refusal: Refusal) {
        let host = &mut *turn.host;
        if host.now < request.client.asked_at + PARK
            && self.parked.len() < REPLICA_REQUESTS
            // What waits must leave memory for reads, and writes that wait for disk space must leave some for trims.
            && host.scheduler.held_bytes() < NODE_HELD_BYTES / 4 * if request.payload.is_empty() { 3 } else { 2 }
        {
            host.scheduler.hold(request.held_bytes());
            self.parked.push_back(request);
        } else {
            request.client.answer(turn, Err(refusal));
        }
    }

    /// Parks a write for as long as it is throttled, since a refusal would cost it its turn. Such writes leave
    /// places and memory for every other request.
    fn hold_or_refuse(&mut self, turn: &mut Turn, request: Request) {
        let host = &mut *turn.host;
        let has_place = self.parked.len() < REPLICA_REQUESTS / 4 * 3
            && host.scheduler.held_bytes() < NODE_HELD_BYTES / 8 * 3;
        if has_place || request.client.asked_at < host.now {
            host.scheduler.hold(request.held_bytes());
            self.parked.push_back(request);
        } else {
            request.client.answer(turn, Err(Refusal::Busy));
        }
    }

    pub fn on_answer(&mut self, turn: &mut Turn, ledger: &Ledger, asked: Asked, outcome: Outcome) {
        if let Some((client, is_repeat)) = self.admitted.remove(&asked) {
            turn.host.meters.record_write(turn.host.now - client.asked_at);
            client.acknowledge(turn, ledger, asked, outcome, is_repeat);
        }
    }

    pub fn on_confirmed(&mut self, turn: &mut Turn, round: Round) {
        assert!(round >= self.confirmed, "a term's rounds are confirmed in order");
        self.confirmed = round;
        let mut at = 0;
        while at < self.reads.len() {
            at += usize::from(!self.finish_read(turn, at));
        }
    }

    /// After damage the read starts again, round and all: mended blocks may be newer than its round.
    pub fn on_read(&mut self, turn: &mut Turn, id: ReadId, bytes: Option<Bytes>) {
        let Some(at) = self.reads.iter().position(|read| read.blocks == Some(id)) else { return };
        let Some(bytes) = bytes else {
            let read = self.reads.remove(at).expect("it was just seen");
            turn.host.scheduler.release(read.held_bytes());
            return self.park_or_refuse(turn, read.request, Refusal::Busy);
        };
        let read = &mut self.reads[at];
        read.blocks = None;
        if let Answer::Digest { digest, .. } = &mut read.answer {
            *digest = digest_of(&bytes);
        } else {
            turn.host.scheduler.hold(bytes.len() as u64);
            read.request.payload = Payload::new(bytes);
        }
        self.finish_read(turn, at);
    }

    fn finish_read(&mut self, turn: &mut Turn, at: usize) -> bool {
        if self.reads[at].blocks.is_some() || self.reads[at].round > self.confirmed {
            return false;
        }
        turn.host.scheduler.release(self.reads[at].held_bytes());
        let Read { request: Request { client, payload, .. }, answer, applied, .. } =
            self.reads.remove(at).expect("it was just seen");
        // Closing the inbox is not enough: a few bytes that were taken before can ask for gigabytes.
        if turn.net.unsent_bytes(client.conn) as u64 > CLIENT_UNSENT_BYTES {
            client.answer(turn, Err(Refusal::Busy));
            return true;
        }
        if answer == Answer::Data {
            turn.host.meters.record_read(turn.host.now - client.asked_at);
        }
        turn.host.meters.counters.read_bytes += payload.len() as u64;
        parvol_wire::send_with(
            turn.net,
            client.conn,
            &Response { applied, ..client.response(Ok(answer)) },
            &payload,
        );
        true
    }

    /// Rounds are numbered within a term, so none may outlive it.
    pub fn on_deposed(&mut self, turn: &mut Turn, leader: Option<NodeId>) {
        self.confirmed = Round::default();
        for (client, _) in std::mem::take(&mut self.admitted).into_values() {
            client.answer(turn, Err(Refusal::NotLeader { leader }));
        }
        for read in std::mem::take(&mut self.reads) {
            turn.host.scheduler.release(read.held_bytes());
            self.park_or_refuse(turn, Request { payload: Payload::EMPTY, ..read.request }, Refusal::Busy);
        }
    }

    pub fn deadline(&self, now: Time) -> Option<Time> {
        (!self.parked.is_empty()).then(|| now + PARK_RETRY)
    }

    pub fn abandon(self, host: &mut NodeContext, abandoned: &mut Vec<Client>) {
        abandoned.extend(self.admitted.into_values().map(|(client, _)| client));
        let parked = self.parked.iter().map(|request| (request.client, request.held_bytes()));
        for (client, bytes) in
            parked.chain(self.reads.iter().map(|read| (read.request.client, read.held_bytes())))
        {
            host.scheduler.release(bytes);
            abandoned.push(client);
        }
    }

    /// Gives back the memory of a busy time.
    pub fn shrink(&mut self) {
        self.parked.shrink_to(1);
        self.reads.shrink_to(1);
    }

    pub fn held_bytes(&self) -> u64 {
        self.parked.iter().map(Request::held_bytes).chain(self.reads.iter().map(Read::held_bytes)).sum()
    }

    /// Whether any request waits for a commit or for a round.
    pub fn awaits_group(&self) -> bool {
        !self.admitted.is_empty() || self.reads.iter().any(|read| read.round > self.confirmed)
    }

    pub fn check_invariants(&self, scheduler: &Scheduler) {
        assert!(
            self.parked.len() <= REPLICA_REQUESTS && self.reads.len() <= REPLICA_REQUESTS,
            "too many requests wait"
        );
        for read in &self.reads {
            let is_waiting = read.blocks.map_or(read.round > self.confirmed, |id| scheduler.is_reading(id));
            assert!(is_waiting, "a read waits neither for the disk nor for its round");
        }
    }
}
