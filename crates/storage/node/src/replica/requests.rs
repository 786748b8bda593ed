//! What gateways ask of a replica: commands, fences and reads.

use std::collections::BTreeSet;

use bytes::Bytes;
use parvol_consensus::{Action, Admission, Asked, ChunkState, Expected, Round, planted};
use parvol_store::ReadId;
use parvol_types::access::Principal;
use parvol_types::freshness::Freshness;
use parvol_types::limits::{
    MAX_REQUEST_BYTES, READER_HELD_BYTES, READER_REQUESTS, REPLICA_REQUESTS, REPLICAS,
};
use parvol_types::request::{Command, Outcome, RequestError};
use parvol_types::timing::{Backoff, HANG_UP, OVERDUE, RETRANSMIT, SILENCE, STUCK};
use parvol_types::vouch::{Identity, era};
use parvol_types::{DequeMap, Epoch, Incarnation, IndexSet, NodeId, Seq, Time};
use parvol_wire::{Payload, RequestBody, ResponseBody};

use super::Replica;
use super::client::{Client, Request};
use super::parked::ParkedRequests;
use super::reads::ClientReads;
use super::recent::RecentAccesses;
use crate::context::{NodeContext, Turn};
use crate::layers;
use crate::peers::Channel;
use crate::schedule::{Scheduler, Tenant};
use crate::space::allowance;

/// A replica leaves an interval between its requests to lead, so that the group has a leader to fence in between.
/// That interval doubles with every so many terms that the saved state recalls, as it does while a member is away.
/// So the elections that an owner asks for cannot make the state outgrow its share of the journal's reserve.
const TERMS_PER_DOUBLING: usize = 64;

#[derive(Default)]
pub(super) struct Requests {
    /// The last incarnation of this replica that an owner vouched for, and the era of that vouch.
    vouched_as: Option<(Incarnation, u64)>,
    parked: ParkedRequests,
    /// Who waits for each entry, and whether an earlier request may have done its work.
    admitted: DequeMap<Asked, (Client, bool)>,
    reads: ClientReads,
    recent: RecentAccesses,
    /// The epoch of the last new fence that was asked for, and until when it has priority if it has no slot yet.
    waiting_fence: (Epoch, Time),
    may_request_lead_at: Time,
    /// The answered commands that an owner last named in a request which this replica could not serve. A reader
    /// knows of none, and must not be served without them either (C22).
    acked_to_owner: Option<Box<(Epoch, IndexSet<Seq>)>>,
}

impl Replica {
    pub fn on_request(
        &mut self,
        turn: &mut Turn,
        client: Client,
        ask: RequestBody,
        expected: Expected,
        freshness: Option<Freshness>,
        payload: Payload,
    ) {
        turn.context.request_tags = turn.context.request_tags.wrapping_add(client.tag);
        self.note_objection(turn.context, &ask, &expected);
        match &ask {
            RequestBody::Echo(echo) => return self.on_owner_echo(turn, echo, &expected, freshness.as_ref()),
            // An owner looks for its leader with these.
            RequestBody::Fence(_) | RequestBody::Check(_) | RequestBody::Extents { .. } => {
                self.group.repeat_announcement()
            }
            _ => {}
        }
        turn.context.scheduler.background.note_foreground(turn.context.now);
        let volume = self.chunk.volume;
        let tenant = if ask.epoch().is_some() { Tenant::Owner(volume) } else { Tenant::Readers(volume) };
        self.serve(turn, Request { client, tenant, ask, expected, freshness, payload, full_round: None });
    }

    /// Tries the parked requests again. Returns whether any got further.
    pub(super) fn retry_parked(&mut self, turn: &mut Turn) -> bool {
        let parked = self.requests.parked.count();
        for _ in 0..parked {
            let request = self.requests.parked.pop(&mut turn.context.scheduler).expect("they were counted");
            self.serve(turn, request);
        }
        self.requests.parked.count() < parked
    }

    /// Answers a request, starts on it, or parks it.
    fn serve(&mut self, turn: &mut Turn, mut request: Request) {
        (request.client.term, request.client.is_untrusted) = (self.group.term(), self.group.is_untrusted());
        request.client.ticks =
            self.group.is_serving().then(|| self.requests.recent.tick_in(self.group.term()).count);
        if self.is_outdated(&mut request) && !planted!(turn.context.config.group, AdmitOutdated) {
            return request.client.answer(turn, Err(RequestError::Outdated));
        }
        let needs_full_round = self.is_beside_a_voter(turn.context, request.freshness.as_ref());
        if needs_full_round && self.awaits_full_round(&mut request) {
            return self.requests.parked.hold_or_refuse(turn, request);
        }
        if let Some(answer) = self.check_disks(turn.context, &mut request) {
            return request.client.answer(turn, answer);
        }
        let awaits_witnesses = self.awaits_witnesses(turn.context, &mut request);
        let Request { client, ref ask, ref expected, ref payload, .. } = request;
        if matches!(ask, RequestBody::Command(command) if self.resync_sender.throttle().hold_back(turn.context.now, command.op, payload))
        {
            return self.requests.parked.hold_or_refuse(turn, request);
        }
        if let Err(refusal) = self.check_caller(turn.context, client, ask, expected) {
            return client.answer(turn, Err(refusal));
        }
        if awaits_witnesses {
            return self.requests.parked.hold_or_refuse(turn, request);
        }
        turn.context.space.has_deferred_write = false;
        let mut overlay = None;
        let users_read = request.users_read();
        let owner = ask.epoch().filter(|_| !matches!(ask, RequestBody::Vouch(_)));
        let may_serve = owner.map_or(Ok(()), |epoch| self.group.check_owner(epoch, expected));
        let info = self.info();
        let started = may_serve.and_then(|()| match *ask {
            _ if users_read.is_some_and(|(epoch, range)| self.group.is_undecided(epoch, range)) => {
                Err(RequestError::Busy)
            }
            RequestBody::Command(ref command) => self.submit(turn, client, command, payload).map(|()| None),
            RequestBody::Fence(epoch) => self.fence(turn, client, epoch).map(|()| None),
            RequestBody::Read { epoch, range } => self
                .requests
                .reads
                .start_read(turn.context, &info, &mut self.group, &self.repair, (epoch, expected), range)
                .map(Some),
            RequestBody::Extents { epoch, range } => self
                .requests
                .reads
                .start_extents(turn.context, &info, &mut self.group, epoch, range)
                .map(Some),
            RequestBody::Digest { range } => self
                .requests
                .reads
                .start_digest(turn.context, &info, &self.group, &self.repair, layers::TOP, range)
                .map(Some),
            RequestBody::Snapshot(id, query) => self
                .requests
                .reads
                .start_snapshot_query(turn.context, &info, &mut self.group, &self.repair, (id, query))
                .and_then(|(round, answer, blocks)| match answer {
                    ResponseBody::NoSuchSnapshot => Ok(Some((self.readers_round(&request)?, answer, blocks))),
                    _ => Ok(Some((round, answer, blocks))),
                }),
            RequestBody::Live(query) => {
                let reads = &self.requests.reads;
                let mut started;
                (started, overlay) =
                    reads.start_live_query(turn.context, &info, &mut self.group, &self.repair, query)?;
                started.0 = self.readers_round(&request)?;
                Ok(Some(started))
            }
            RequestBody::Salvage(_)
            | RequestBody::SalvageOf(..)
            | RequestBody::WithWatermark(..)
            | RequestBody::UnconfirmedRead(..)
            | RequestBody::Pledged(_)
            | RequestBody::Handover(_)
            | RequestBody::Echo(_) => unreachable!("the node sees to it"),
            RequestBody::Check(epoch) => {
                self.requests.reads.start_check(turn.context, &info, &mut self.group, epoch).map(Some)
            }
            RequestBody::Ping | RequestBody::Lead | RequestBody::Identify | RequestBody::Vouch(_) => {
                let answer = self.answer_in_any_role(turn, client, ask);
                client.answer(turn, answer);
                Ok(None)
            }
        });
        match started {
            Ok(None) => {}
            Ok(Some(mut started)) => {
                if needs_full_round {
                    started.0 = self.group.start_full_round().unwrap_or(started.0);
                }
                if let Some((_, range)) = users_read {
                    request.client.ticks =
                        Some(self.requests.recent.note_read(turn.context.now, range).count);
                }
                let applied = request.applied(self.group.chunk_state());
                self.requests.reads.push(turn, request, started, applied, overlay);
            }
            Err(refusal) => self.park_or_refuse(turn, request, refusal),
        }
    }

    fn park_or_refuse(&mut self, turn: &mut Turn, request: Request, refusal: RequestError) {
        match refusal {
            RequestError::NotLeader { leader } => self.refuse_as_follower(turn, request, leader),
            // It may follow a write that is held. After a refusal, the gateway would delay the log as well.
            RequestError::Busy | RequestError::Full
                if matches!(request.ask, RequestBody::Command(_))
                    && self.resync_sender.throttle().is_holding() =>
            {
                self.requests.parked.hold_or_refuse(turn, request)
            }
            RequestError::Busy | RequestError::Full if is_room_coming(turn.context, &request) => {
                self.requests.parked.hold_or_refuse(turn, request)
            }
            RequestError::Busy | RequestError::Full => {
                self.requests.parked.park_or_refuse(turn, request, refusal)
            }
            _ => request.client.answer(turn, Err(refusal)),
        }
    }

    fn refuse_as_follower(&mut self, turn: &mut Turn, request: Request, leader: Option<NodeId>) {
        let refusal = RequestError::NotLeader { leader };
        if let Some(epoch) = request.ask.epoch().filter(|&epoch| epoch == self.group.chunk_state().epoch) {
            self.requests.acked_to_owner = Some(Box::new((epoch, request.expected.acked.clone())));
        }
        // A gateway comes to a follower when it has lost the leader. So may the group have. But a resync
        // shows that the leader lives, and would be given up if its answer took a long round trip.
        if !self.leader_choice.has_head_start(turn.context, &self.group) && !self.group.is_receiving_resync()
        {
            self.group.wake();
        }
        // Waiting is of use only if an election can be held here.
        if leader.is_none() && self.group.timer(&turn.links(self.chunk)).is_some() {
            self.requests.parked.park_or_refuse(turn, request, refusal);
        } else {
            request.client.answer(turn, Err(refusal));
        }
    }

    /// Whether the gateway could have been restored together with some of the voters, and not with all (C8).
    pub(super) fn is_beside_a_voter(&self, context: &NodeContext, freshness: Option<&Freshness>) -> bool {
        let Some(machine) = freshness.and_then(|it| it.machine) else { return false };
        let boot = |node| {
            if node == context.config.id { context.config.boot } else { context.peers.table.boot(node) }
        };
        let voters = self.group.counted_voters();
        let beside = match machine {
            parvol_types::BootId::ANY => 1,
            _ => voters.iter().filter(|voter| boot(voter.node) == Some(machine)).count(),
        };
        (1..voters.len()).contains(&beside)
            && !context.waives_wait(&self.group)
            && !planted!(context.config.group, ServeWithoutFullRound)
    }

    /// At level 2 a new command waits before it takes a slot, where it could be the rival of a forgotten one with its number.
    fn awaits_full_round(&mut self, request: &mut Request) -> bool {
        if self.group.uses_witnesses()
            || !matches!(&request.ask, RequestBody::Command(command) if self.group.is_new(command))
        {
            return false;
        }
        let term = self.group.term();
        if request.full_round.is_none_or(|(started_in, _)| started_in != term) {
            request.full_round = self.group.start_full_round().ok().map(|round| (term, round));
        }
        request.full_round.is_some_and(|(_, round)| !self.group.has_confirmed(round))
    }

    fn check_caller(
        &mut self,
        context: &NodeContext,
        client: Client,
        ask: &RequestBody,
        expected: &Expected,
    ) -> Result<(), RequestError> {
        // Such a reader attached below level 4, and so before any fence (C26).
        if client.ignores_readers_fence
            && matches!(ask, RequestBody::Live(_))
            && let Some(by) = self.group.chunk_state().readers_fenced_by
        {
            return Err(RequestError::Fenced { by, certain: true });
        }
        self.check_watermark(context, ask, expected)?;
        if ask.is_readers() { self.check_reader(context, ask, expected) } else { Ok(()) }
    }

    /// A reader's read takes its blocks only once witnesses have agreed to a round, unless that wait is waived.
    fn awaits_witnesses(&mut self, context: &NodeContext, request: &mut Request) -> bool {
        if !self.needs_latest_state(&request.ask) || !self.group.is_serving() {
            return false;
        }
        let term = self.group.term();
        if request.full_round.is_none_or(|(started_in, _)| started_in != term) {
            let must_wait = self.group.uses_witnesses() && !context.waives_wait(&self.group);
            request.full_round =
                must_wait.then(|| self.group.watch_round().ok()).flatten().map(|round| (term, round));
        }
        request.full_round.is_some_and(|(_, round)| !self.requests.reads.is_agreed(round))
    }

    /// The round that a reader's answer waits for, which witnesses must agree to.
    fn readers_round(&mut self, request: &Request) -> Result<Round, RequestError> {
        match request.full_round {
            Some((term, round)) if term == self.group.term() => Ok(round),
            _ => self.group.watch_round(),
        }
    }

    /// A reader never takes a place or memory that the owner needs, and never forces an election (C22).
    fn check_reader(
        &self,
        context: &NodeContext,
        ask: &RequestBody,
        expected: &Expected,
    ) -> Result<(), RequestError> {
        let bytes = ask.data_range().map_or(0, |range| range.len.min(MAX_REQUEST_BYTES));
        let state = self.group.chunk_state();
        let acked = self.requests.acked_to_owner.as_deref();
        let lacks_a_write = acked.is_some_and(|(epoch, acked)| {
            *epoch == state.epoch && !state.done.includes(acked) && !self.objection.is_given_up(*epoch, acked)
        });
        if self.requests.reads.count() + self.requests.parked.count() >= READER_REQUESTS
            || !context
                .scheduler
                .memory
                .has_room(Tenant::Readers(self.chunk.volume), READER_HELD_BYTES - bytes)
        {
            Err(RequestError::Busy)
        } else if self.group.is_serving() && (self.group.term() < expected.floor || lacks_a_write) {
            Err(RequestError::NotLeader { leader: None })
        } else {
            Ok(())
        }
    }

    /// Whether it is a command that a gateway may have sent before it was restored, and that must not land any more.
    fn is_outdated(&mut self, request: &mut Request) -> bool {
        let (RequestBody::Command(command), Some(freshness)) = (&request.ask, &mut request.freshness) else {
            return false;
        };
        self.group.is_new(command)
            && self.group.is_well_formed(command)
            && !self.requests.recent.check(command, freshness)
    }

    /// Whether an owner has vouched for the group's present incarnation, in its present era.
    pub fn is_vouched_for(&self) -> bool {
        self.requests.vouched_as == Some((self.group.identity().incarnation, era(self.group.term())))
    }

    /// These requests need no leader, and never wait.
    fn answer_in_any_role(
        &mut self,
        turn: &mut Turn,
        client: Client,
        ask: &RequestBody,
    ) -> Result<ResponseBody, RequestError> {
        match ask {
            RequestBody::Lead => Err(self.on_lead(turn, client)),
            // It says nothing of itself, so the owner vouches as if it were down.
            RequestBody::Identify | RequestBody::Vouch(_) if turn.context.is_known_to_be_old(&self.group) => {
                Err(RequestError::Busy)
            }
            RequestBody::Vouch(vouch) => {
                self.group.vouch((**vouch).clone())?;
                let me = self.group.identity();
                let vouched_as = (me.incarnation, era(vouch.term));
                if vouch.replicas.contains(&(me.replica, me.incarnation))
                    && self.requests.vouched_as.replace(vouched_as) != Some(vouched_as)
                {
                    self.timer.forget_candidacies();
                }
                // The pre-votes that failed for want of this have backed off to seconds.
                self.timer.forget_failures();
                Ok(self.identify(turn.context))
            }
            RequestBody::Identify if self.is_hung_during_a_move(turn.context) => Err(RequestError::Busy),
            RequestBody::Identify => Ok(self.identify(turn.context)),
            _ => Ok(ResponseBody::Pong),
        }
    }

    fn identify(&self, context: &NodeContext) -> ResponseBody {
        let members = self.metadata().members.iter().copied().chain(self.group.peers());
        let nodes = BTreeSet::from_iter(members.map(|member| member.node));
        // Being known only to a voter that may be leaving would keep this replica out of a vouch too.
        let knows = |&node: &NodeId| {
            context.peers.table.has_stored_trust_id(node)
                || planted!(context.config.group, VouchOutsideTarget)
        };
        let known_to = nodes.into_iter().filter(knows).collect();
        ResponseBody::Identity(
            Box::new(Identity { known_to, ..self.group.identity() }),
            Box::new(context.peers.cookies.testimony(context.now)),
        )
    }

    /// A vouch that names all four members of a move would make the others wait for this one.
    fn is_hung_during_a_move(&self, context: &NodeContext) -> bool {
        self.metadata().members.len() > REPLICAS
            && context.store.disk_wait(context.now) >= STUCK + 2 * context.store.usual_disk_wait()
    }

    /// Asks for the leadership on behalf of an owner that has not been fenced.
    fn on_lead(&mut self, turn: &mut Turn, client: Client) -> RequestError {
        let owner = self.group.chunk_state().epoch;
        if matches!(turn.net.principal(client.conn), Principal::Owner(_, granted) if granted < owner) {
            return RequestError::Fenced { by: owner, certain: true };
        }
        if turn.context.now >= self.requests.may_request_lead_at {
            let doublings = (self.group.recalled_terms() / TERMS_PER_DOUBLING) as u32;
            self.requests.may_request_lead_at =
                turn.context.now + Backoff::doubling(SILENCE + RETRANSMIT, 20).after(doublings);
            self.leader_choice.request_lead(turn.context, &mut self.group);
        }
        RequestError::Busy
    }

    fn submit(
        &mut self,
        turn: &mut Turn,
        mut client: Client,
        command: &Command,
        payload: &Payload,
    ) -> Result<(), RequestError> {
        let bytes = command.op.payload_bytes();
        if bytes != payload.len() as u64 {
            return Err(RequestError::Invalid);
        }
        // Otherwise an owner could keep the window so full that its successor's fence never got a slot.
        let (fence, until) = self.requests.waiting_fence;
        if turn.context.now < until
            && self.group.is_serving()
            && command.epoch < fence
            && self.group.latest_epoch() < fence
        {
            return Err(RequestError::Busy);
        }
        self.assignment.check_within_volume(turn, &self.spec, &self.group, command)?;
        allowance::check_next_entry(
            turn,
            &self.info(),
            &mut self.group,
            &Action::Command(command.seq, command.op, command.fingerprint),
        )?;
        self.group.borrow_buffer(&mut turn.context.effects);
        let admission = self.group.submit(command, &mut turn.links(self.chunk))?;
        self.note_debts(turn.context);
        if let Admission::Appended(id) = admission {
            client.ticks = Some(self.requests.recent.note_command(turn.context.now, command).count);
            self.resync_sender.note_admitted(turn.context.now, id.index, command.op, payload);
        }
        if admission == Admission::Pending && Channel::for_payload(payload) == Channel::Urgent {
            self.repeat(turn, command);
        }
        let asked = Asked::Command(command.epoch, command.seq);
        self.admit(turn, client, asked, admission, payload);
        // Another copy of the owner may have taken the same step under another number.
        if command.op.decides().is_some()
            && let Some((_, may_repeat)) = self.requests.admitted.get_mut(&asked)
        {
            *may_repeat = true;
        }
        Ok(())
    }

    fn fence(&mut self, turn: &mut Turn, client: Client, epoch: Epoch) -> Result<(), RequestError> {
        if self.group.is_serving() && epoch > self.group.latest_epoch() {
            self.requests.waiting_fence = (epoch, turn.context.now + OVERDUE);
            allowance::check_next_entry(turn, &self.info(), &mut self.group, &Action::Fence(epoch))?;
            self.leader_choice.stay_for_a_while(turn.context.now);
        }
        let admission = self.group.fence(epoch, &mut turn.links(self.chunk))?;
        if let Admission::Appended(_) = admission {
            self.requests.recent.note_fence();
            self.assignment.refresh_size(turn, &self.spec, &self.group);
        }
        self.admit(turn, client, Asked::Fence(epoch), admission, &Payload::EMPTY);
        Ok(())
    }

    /// A gateway repeats a log append that is late, which makes it the timer for this hop as well.
    fn repeat(&mut self, turn: &mut Turn, command: &Command) {
        let (peers, now) = (&mut turn.context.peers, turn.context.now);
        for peer in self.group.peers() {
            peers.divert_entries(peer.node, now);
            if self.group.awaits_echo_of(peer) {
                peers.divert_acks(peer.node, now);
            }
        }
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
                let known = (self.group.chunk_state(), self.assignment.volume_bytes(&self.spec));
                return client.acknowledge(turn, known, asked, outcome, true);
            }
            Admission::Pending => {}
            Admission::Appended(id) => {
                turn.context.meters.counters.write_bytes += payload.len() as u64;
                assert!(self.fresh.last().is_none_or(|(last, _)| *last < id), "entries are made in order");
                self.fresh.push((id, payload.clone()));
                self.store_own_payload(turn, payload);
            }
        }
        self.requests.admitted.insert(asked, (client, admission == Admission::Pending));
    }
}

/// Whether a write only waits for room that is on its way. After a refusal, its gateway would take the chunk for full.
fn is_room_coming(context: &NodeContext, request: &Request) -> bool {
    context.space.has_deferred_write
        && context.space.has_standby_room(&context.store)
        && !request.payload.is_empty()
        && context.now < request.client.asked_at + HANG_UP
}

impl Requests {
    pub fn on_answer(&mut self, turn: &mut Turn, known: (&ChunkState, u64), asked: Asked, outcome: Outcome) {
        if let Some((client, is_repeat)) = self.admitted.remove(&asked) {
            turn.context.meters.record_write(turn.context.now - client.asked_at);
            client.acknowledge(turn, known, asked, outcome, is_repeat);
        }
    }

    pub fn on_confirmed(&mut self, turn: &mut Turn, round: Round) {
        self.reads.on_confirmed(turn, round);
    }

    pub fn on_agreed(&mut self, turn: &mut Turn, round: Round, by_all: Round) {
        self.reads.on_agreed(turn, round, by_all);
    }

    /// After damage the read starts again, round and all: repaired blocks may be newer than its round.
    pub fn on_read(&mut self, turn: &mut Turn, id: ReadId, bytes: Option<Bytes>, crc: Option<u32>) {
        if let Some(request) = self.reads.on_read(turn, id, bytes, crc) {
            self.parked.park_or_refuse(turn, request, RequestError::Busy);
        }
    }

    pub fn on_deposed(&mut self, turn: &mut Turn, leader: Option<NodeId>) {
        for (_, (client, _)) in std::mem::take(&mut self.admitted) {
            client.answer(turn, Err(RequestError::NotLeader { leader }));
        }
        // Rounds are numbered within a term, so none may outlive it.
        let mut reads = std::mem::take(&mut self.reads);
        while let Some(request) = reads.cancel_oldest(&mut turn.context.scheduler) {
            self.parked.park_or_refuse(turn, request, RequestError::Busy);
        }
    }

    pub fn deadline(&self, now: Time) -> Option<Time> {
        self.parked.deadline(now).into_iter().chain(self.recent.deadline()).min()
    }

    pub fn shrink_if_idle(&mut self, now: Time) {
        self.recent.shrink_if_idle(now);
    }

    pub fn abandon(mut self, context: &mut NodeContext, abandoned: &mut Vec<Client>) {
        abandoned.extend(self.admitted.into_iter().map(|(_, (client, _))| client));
        let scheduler = &mut context.scheduler;
        while let Some(request) = self.parked.pop(scheduler).or_else(|| self.reads.cancel_oldest(scheduler)) {
            abandoned.push(request.client);
        }
    }

    /// Gives back the memory of a busy time.
    pub fn shrink(&mut self) {
        self.parked.shrink();
        self.reads.shrink();
    }

    pub fn held_bytes(&self) -> u64 {
        self.parked.held_bytes() + self.reads.held_bytes()
    }

    pub fn open_commands(&self) -> usize {
        self.admitted.len()
    }

    /// Whether any request waits for a commit or for a round.
    pub fn awaits_group(&self) -> bool {
        !self.admitted.is_empty() || self.reads.awaits_round()
    }

    pub fn check_invariants(&self, scheduler: &Scheduler) {
        assert!(self.parked.count() <= REPLICA_REQUESTS, "too many requests are parked");
        self.reads.check_invariants(scheduler);
    }
}
