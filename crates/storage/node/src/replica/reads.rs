//! Clients' reads. One is answered when the disk has returned its blocks and its round has confirmed the leader.

use std::collections::VecDeque;

use bytes::Bytes;
use parvol_consensus::{Expected, Group, Round};
use parvol_store::{LayerName, ReadId, Walk};
use parvol_types::limits::{
    CLIENT_UNSENT_BYTES, MAX_EXTENTS, MAX_REQUEST_BYTES, NODE_HELD_BYTES, REPLICA_REQUESTS, SECTOR_BYTES,
};
use parvol_types::reader::LiveQuery;
use parvol_types::request::{Applied, RequestError};
use parvol_types::{Epoch, Index, Range, SnapshotId};
use parvol_wire::{Payload, RequestBody, Response, ResponseBody, SnapshotQuery};

use super::ReplicaInfo;
use super::block_repair::BlockRepair;
use super::client::Request;
use super::live_reads::{self, Overlay};
use crate::context::{NodeContext, Turn};
use crate::layers::{self, TOP};
use crate::schedule::{ReadPurpose, Scheduler, Tenant};

/// A read whose blocks are chosen, and that waits for them or for its round.
pub(super) struct Read {
    request: Request,
    round: Round,
    answer: ResponseBody,
    applied: Option<Applied>,
    /// Absent once the blocks are here, as the request's payload.
    blocks: Option<ReadId>,
    overlay: Option<Box<Overlay>>,
}

impl Read {
    /// The store's reads that it waits for.
    fn awaited(&self) -> impl Iterator<Item = ReadId> {
        self.blocks.into_iter().chain(self.overlay.as_ref().and_then(|overlay| overlay.reading))
    }

    fn held_bytes(&self) -> u64 {
        let answer_bytes = match &self.answer {
            ResponseBody::Extents { written, .. } => written.capacity() * size_of::<Range>(),
            ResponseBody::Checked(status) => status.done.heap_bytes(),
            _ => self.overlay.as_ref().map_or(0, |overlay| overlay.bytes.len()),
        };
        self.request.held_bytes()
            + (answer_bytes + self.applied.as_ref().map_or(0, |it| it.done.heap_bytes())) as u64
    }
}

/// A read's round, its answer but for the blocks, and the store's read of those.
pub(super) type Started = (Round, ResponseBody, Option<ReadId>);

#[derive(Default)]
pub(super) struct ClientReads {
    reads: VecDeque<Read>,
    confirmed: Round,
    agreed: Round,
    agreed_by_all: Round,
}

impl ClientReads {
    pub fn start_read(
        &self,
        context: &mut NodeContext,
        replica: &ReplicaInfo,
        group: &mut Group,
        repair: &BlockRepair,
        (epoch, expected): (Epoch, &Expected),
        range: Range,
    ) -> Result<Started, RequestError> {
        // A fenced owner must not be left waiting for damaged blocks, which may never be repaired.
        self.may_read(context, replica, repair, TOP, range)
            .map_err(|refusal| group.fenced_read(epoch).unwrap_or(refusal))?;
        let round = match expected.is_confirmed_elsewhere {
            true => group.read_unconfirmed(epoch, range).map(|()| Round::default())?,
            false => group.read(epoch, range)?,
        };
        context.scheduler.note_awaited(context.now);
        Ok((round, ResponseBody::Data, Some(replica.read_blocks(context, TOP, range, ReadPurpose::Owner))))
    }

    /// Starts the round of a read that fetches no blocks.
    fn start_round(
        &self,
        context: &NodeContext,
        replica: &ReplicaInfo,
        group: &mut Group,
        epoch: Epoch,
        range: Range,
    ) -> Result<Round, RequestError> {
        self.may_wait_for_round(context, replica)?;
        group.read_without_blocks(epoch, range)
    }

    /// A reader has passed a stricter check before.
    fn is_crowded(&self, context: &NodeContext, replica: &ReplicaInfo, limit_bytes: u64) -> bool {
        self.reads.len() >= REPLICA_REQUESTS
            || !context.scheduler.memory.has_room(Tenant::Owner(replica.chunk.volume), limit_bytes)
    }

    fn may_wait_for_round(&self, context: &NodeContext, replica: &ReplicaInfo) -> Result<(), RequestError> {
        if self.is_crowded(context, replica, NODE_HELD_BYTES / 2) { Err(RequestError::Busy) } else { Ok(()) }
    }

    pub fn start_check(
        &self,
        context: &NodeContext,
        replica: &ReplicaInfo,
        group: &mut Group,
        epoch: Epoch,
    ) -> Result<Started, RequestError> {
        let round = self.start_round(context, replica, group, epoch, Range::new(0, SECTOR_BYTES))?;
        Ok((round, ResponseBody::Checked(Box::new(group.status())), None))
    }

    pub fn start_extents(
        &self,
        context: &mut NodeContext,
        replica: &ReplicaInfo,
        group: &mut Group,
        epoch: Epoch,
        range: Range,
    ) -> Result<Started, RequestError> {
        let round = self.start_round(context, replica, group, epoch, range)?;
        Ok((round, live_reads::extents(context, replica, group, range)?, None))
    }

    pub fn start_live_query(
        &self,
        context: &mut NodeContext,
        replica: &ReplicaInfo,
        group: &mut Group,
        repair: &BlockRepair,
        query: LiveQuery,
    ) -> Result<(Started, Option<Overlay>), RequestError> {
        if let LiveQuery::Read { range, .. } = query {
            self.may_read(context, replica, repair, TOP, range)?;
        }
        live_reads::start(context, replica, group, query)
    }

    pub fn count(&self) -> usize {
        self.reads.len()
    }

    pub fn start_snapshot_query(
        &self,
        context: &mut NodeContext,
        replica: &ReplicaInfo,
        group: &mut Group,
        repair: &BlockRepair,
        (id, query): (SnapshotId, SnapshotQuery),
    ) -> Result<Started, RequestError> {
        let range = match query {
            SnapshotQuery::Digest(range) => {
                let layer = group.chunk_state().snapshots.slot_of(id).ok_or(RequestError::Busy)?;
                return self.start_digest(context, replica, group, repair, layer, range);
            }
            SnapshotQuery::Read(range) => {
                let layer = group.chunk_state().snapshots.slot_of(id).unwrap_or(TOP);
                self.may_read(context, replica, repair, layer, range).map(|()| range)?
            }
            SnapshotQuery::Extents(range) | SnapshotQuery::Changes(_, range) => {
                self.may_wait_for_round(context, replica)?;
                Some(range)
                    .filter(|it| it.is_sectors_within(replica.chunk_bytes))
                    .ok_or(RequestError::Invalid)?
            }
        };
        let (round, layer) = group.read_snapshot(id)?;
        let is_stored = |&slot: &Index| layers::end_of(replica.view(&context.store, slot)) == slot;
        let Some(layer) = layer.filter(is_stored) else {
            return Ok((round, ResponseBody::NoSuchSnapshot, None));
        };
        let view = replica.view(&context.store, layer);
        let walk = match query {
            SnapshotQuery::Extents(_) => context.store.extents(view, range),
            SnapshotQuery::Changes(earlier, _) => {
                match group
                    .chunk_state()
                    .snapshots
                    .slot_of(earlier)
                    .filter(|it| *it <= layer && is_stored(it))
                {
                    Some(Index(earlier)) => context.store.differences(view, LayerName(earlier), range),
                    None => Walk { found: vec![range], resume: None },
                }
            }
            SnapshotQuery::Read(_) | SnapshotQuery::Digest(_) => {
                let blocks = replica.read_blocks(context, layer, range, ReadPurpose::Reader);
                return Ok((round, ResponseBody::Data, Some(blocks)));
            }
        };
        Ok((round, extents_answer(range, walk)?, None))
    }

    /// A digest is this replica's own word, so it waits for no round.
    pub fn start_digest(
        &self,
        context: &mut NodeContext,
        replica: &ReplicaInfo,
        group: &Group,
        repair: &BlockRepair,
        layer: Index,
        range: Range,
    ) -> Result<Started, RequestError> {
        self.may_read(context, replica, repair, layer, range)?;
        let (view, rest) =
            (replica.view(&context.store, layer), Range::new(range.end(), replica.chunk_bytes - range.end()));
        // What a snapshot shares with the one before it is compared with that one.
        let next_written = if layer == TOP {
            let after = context.store.extents(view, rest);
            after.found.first().map(|written| written.offset).or(after.resume)
        } else {
            let after = context.store.layer_extents(view, rest);
            after.found.first().map(|mapped| mapped.range.offset).or(after.resume)
        };
        let answer = ResponseBody::Digest {
            replica: replica.id,
            digest: 0,
            applied: group.blocks_through(),
            // A log-only replica has the layer before it has that layer's blocks.
            stamp: if layer == TOP { context.store.max_stamp(view, range) } else { layer },
            next_written,
        };
        Ok((Round::default(), answer, Some(replica.read_blocks(context, layer, range, ReadPurpose::Digest))))
    }

    fn may_read(
        &self,
        context: &NodeContext,
        replica: &ReplicaInfo,
        repair: &BlockRepair,
        layer: Index,
        range: Range,
    ) -> Result<(), RequestError> {
        if range.len > MAX_REQUEST_BYTES || !range.is_sectors_within(replica.chunk_bytes) {
            return Err(RequestError::Invalid);
        }
        let crowded = self.is_crowded(context, replica, NODE_HELD_BYTES);
        if crowded || repair.overlaps(&context.store, layer, range) {
            Err(RequestError::Busy)
        } else {
            Ok(())
        }
    }

    /// Keeps a request that one of the `start_` methods has accepted.
    pub fn push(
        &mut self,
        turn: &mut Turn,
        request: Request,
        (round, answer, blocks): Started,
        applied: Option<Applied>,
        overlay: Option<Overlay>,
    ) {
        let (request, overlay) = (Request { payload: Payload::EMPTY, ..request }, overlay.map(Box::new));
        let read = Read { request, round, answer, applied, blocks, overlay };
        turn.context.scheduler.memory.hold(read.request.tenant, read.held_bytes());
        self.reads.push_back(read);
        // A reader's round may be over already.
        self.finish_read(turn, self.reads.len() - 1);
    }

    pub fn on_confirmed(&mut self, turn: &mut Turn, round: Round) {
        assert!(round >= self.confirmed, "a term's rounds are confirmed in order");
        self.confirmed = round;
        self.finish_reads(turn);
    }

    pub fn on_agreed(&mut self, turn: &mut Turn, round: Round, by_all: Round) {
        (self.agreed, self.agreed_by_all) = (round, by_all);
        self.finish_reads(turn);
    }

    pub fn is_agreed(&self, round: Round) -> bool {
        round <= self.agreed
    }

    fn lacks_round(&self, read: &Read) -> bool {
        read.round > self.confirmed
            || needs_witnesses(&read.request.ask, &read.answer) && read.round > self.agreed
    }

    fn finish_reads(&mut self, turn: &mut Turn) {
        let mut at = 0;
        while at < self.reads.len() {
            at += usize::from(!self.finish_read(turn, at));
        }
    }

    /// Without `bytes` the blocks were damaged, and the request is returned.
    pub fn on_read(
        &mut self,
        turn: &mut Turn,
        id: ReadId,
        bytes: Option<Bytes>,
        crc: Option<u32>,
    ) -> Option<Request> {
        let at = self.reads.iter().position(|read| read.awaited().any(|awaited| awaited == id))?;
        let Some(bytes) = bytes else {
            let read = self.reads.remove(at).expect("it was just seen");
            turn.context.scheduler.memory.release(read.request.tenant, read.held_bytes());
            return Some(read.request);
        };
        let read = &mut self.reads[at];
        read.blocks.take_if(|blocks| *blocks == id);
        if let Some(overlay) = read.overlay.as_mut().filter(|overlay| overlay.reading == Some(id)) {
            overlay.on_read(&bytes);
            turn.context.scheduler.memory.hold(read.request.tenant, overlay.bytes.len() as u64);
        } else if let ResponseBody::Digest { digest, .. } = &mut read.answer {
            *digest = u128::from_le_bytes(bytes[..].try_into().expect("the store gives a digest"));
        } else {
            turn.context.scheduler.memory.hold(read.request.tenant, bytes.len() as u64);
            read.request.payload = Payload::with_checksum(bytes, crc);
        }
        self.finish_read(turn, at);
        None
    }

    fn finish_read(&mut self, turn: &mut Turn, at: usize) -> bool {
        if self.reads[at].awaited().next().is_some() || self.lacks_round(&self.reads[at]) {
            return false;
        }
        turn.context.scheduler.memory.release(self.reads[at].request.tenant, self.reads[at].held_bytes());
        let Read {
            request: Request { mut client, payload, ask, .. }, round, answer, applied, overlay, ..
        } = self.reads.remove(at).expect("it was just seen");
        if needs_witnesses(&ask, &answer) {
            client.is_untrusted = round > self.agreed_by_all;
        }
        let payload = match overlay {
            Some(overlay) => Payload::new(overlay.lay_over(payload.bytes())),
            None => payload,
        };
        // Closing the inbox is not enough: a few bytes that were taken before can ask for gigabytes.
        if turn.net.unsent_bytes(client.conn) as u64 > CLIENT_UNSENT_BYTES {
            client.answer(turn, Err(RequestError::Busy));
            return true;
        }
        if matches!(answer, ResponseBody::Data | ResponseBody::LiveData(_)) {
            turn.context.meters.record_read(turn.context.now - client.asked_at);
        }
        turn.context.meters.counters.read_bytes += payload.len() as u64;
        parvol_wire::send_with(
            turn.net,
            client.conn,
            &Response { applied, ..client.response(Ok(answer)) },
            &payload,
        );
        true
    }

    pub fn cancel_oldest(&mut self, scheduler: &mut Scheduler) -> Option<Request> {
        let read = self.reads.pop_front()?;
        scheduler.memory.release(read.request.tenant, read.held_bytes());
        Some(Request { payload: Payload::EMPTY, ..read.request })
    }

    pub fn shrink(&mut self) {
        self.reads.shrink_to(1);
    }

    pub fn held_bytes(&self) -> u64 {
        self.reads.iter().map(Read::held_bytes).sum()
    }

    pub fn awaits_round(&self) -> bool {
        self.reads.iter().any(|read| self.lacks_round(read))
    }

    pub fn check_invariants(&self, scheduler: &Scheduler) {
        assert!(self.reads.len() <= REPLICA_REQUESTS, "too many reads wait");
        for read in &self.reads {
            let is_waiting =
                read.awaited().next().map_or(self.lacks_round(read), |id| scheduler.is_reading(id));
            assert!(is_waiting, "a read waits neither for the disk nor for its round");
        }
    }
}

/// A reader knows of no acknowledged write, and so of no freeze either (C8).
fn needs_witnesses(ask: &RequestBody, answer: &ResponseBody) -> bool {
    matches!(ask, RequestBody::Live(_)) || *answer == ResponseBody::NoSuchSnapshot
}

/// The answer that one step of a walk over `range` gives. There is none while the store reads its index.
pub(crate) fn extents_answer(range: Range, walk: Walk<Range>) -> Result<ResponseBody, RequestError> {
    if walk.resume == Some(range.offset) {
        return Err(RequestError::Busy);
    }
    let mut written = walk.found;
    let through = written.get(MAX_EXTENTS).map_or(walk.resume.unwrap_or(range.end()), |cut| cut.offset);
    written.truncate(MAX_EXTENTS);
    Ok(ResponseBody::Extents { written, through })
}
