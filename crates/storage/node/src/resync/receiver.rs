//! The follower's side of a resync.

use std::ops::RangeInclusive;

use parvol_consensus::{Checkpoint, Group, IndexSet};
use parvol_types::limits::{MAX_CHUNK_SNAPSHOTS, MAX_COUNTER, MAX_PAYLOAD_BYTES, REPAIR_PIECE_BYTES};
use parvol_types::{Index, NodeId, Range, ReplicaId, Term, Time};
use parvol_wire::Payload;

use super::resume::ReceivedRecord;
use super::{STALLED_AFTER, own_changes, sink};
use crate::context::{NodeContext, Turn};
use crate::peers::Channel;
use crate::replica::ReplicaInfo;
use crate::schedule::ReadPurpose;
use crate::{GroupMessage, Piece, ResumePoint, ResyncMessage, layers};

/// The pass that a leader's message is about.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct IncomingPass {
    pub from: ReplicaId,
    pub id: u64,
}

/// Each `on_` method for a message returns the answer. The caller carries out the group's effects, and then
/// gives the answer to [`Self::reply`].
pub(crate) struct ResyncReceiver {
    replica: ReplicaInfo,
    /// The pass that this replica last agreed to, and when it gives up on it.
    current: Option<(IncomingPass, Time)>,
    record: Option<ReceivedRecord>,
    /// The parts of an intent's payload that have come in the current pass.
    intent: Vec<u8>,
}

impl ResyncReceiver {
    pub fn new(replica: ReplicaInfo) -> Self {
        Self { replica, current: None, record: None, intent: Vec::new() }
    }

    /// The receiver of the same replica once that is reopened. The store has kept its blocks, so a pass can be resumed.
    pub fn reopened(self) -> Self {
        Self { current: None, intent: Vec::new(), ..self }
    }

    pub fn is_active(&self) -> bool {
        self.current.is_some()
    }

    /// If it agrees, the caller then makes the layers up to `through` match `snapshots`.
    pub fn on_begin(
        &mut self,
        context: &mut NodeContext,
        group: &mut Group,
        pass: IncomingPass,
        (term, through): (Term, Index),
        snapshots: &[Index],
        resumes: Option<ResumePoint>,
    ) -> ResyncMessage {
        let (chunk, since) = (self.replica.chunk, group.resync_since());
        // A leader leaves out the changes of a follower that has applied nothing since its last pass.
        let applied = group.applied().last().max(if group.is_mending() { since.next() } else { since });
        let is_well_formed = snapshots.len() <= MAX_CHUNK_SNAPSHOTS
            && snapshots.is_sorted_by(|earlier, later| earlier < later)
            && snapshots.iter().all(|&slot| slot <= through && through.0 <= MAX_COUNTER);
        // A mend must reach every layer.
        let misses_a_layer = group.is_mending()
            && (layers::newest(&context.store, chunk) > through
                || layers::has_skipped(&context.store, chunk, snapshots));
        if !is_well_formed || misses_a_layer || !group.begin_resync(pass.from, term, since, through) {
            return ResyncMessage::Refused;
        }
        // An earlier leader may have had it merge a layer whose deletion this one has yet to apply.
        let is_merged = |slot: &Index| snapshots.contains(slot) && !layers::has(&context.store, chunk, *slot);
        let oldest_merged = group.chunk_state().snapshots.slots().find(is_merged);
        if let Some(freeze) = oldest_merged {
            group.expect_blocks_of(freeze);
        }
        let since = group.resync_since();
        if group.is_mending() {
            tracing::info!(%chunk, %since, "mending a replica that may show a write which an election has dropped");
        }
        self.record.take_if(|_| !group.may_resume_resync());
        // A replica that was reset has no blocks worth keeping, and has frozen only the layers that came later.
        if group.may_erase_blocks() && layers::has_skipped(&context.store, chunk, snapshots) {
            context.store.erase(chunk);
            self.record = None;
        }
        if !layers::are(&context.store, chunk, snapshots, through) {
            group.note_copied(through, Some(&IndexSet::through(through)));
        }
        (self.current, self.intent) = (Some((pass, context.now + STALLED_AFTER)), Vec::new());
        // A record that is resumed stays, since this answer may be lost.
        let overwritten = self.record.as_mut().and_then(|record| record.resume(pass.from, resumes?, pass.id));
        if overwritten.is_none() {
            self.record = Some(ReceivedRecord::new(pass.from, pass.id));
        }
        // What it was sent counts among its changes.
        let sent_layer = self.record.as_ref().map_or(Index(0), |record| record.layer);
        let changed = match group.resyncs_own_changes() {
            true => own_changes::list(&mut context.store, &self.replica, since, sent_layer, layers::TOP),
            false => Vec::new(),
        };
        ResyncMessage::Ready { since, changed, applied, overwritten }
    }

    /// Lists what has changed after `since` in the layers of these slots.
    pub fn on_list_changes(
        &mut self,
        context: &mut NodeContext,
        group: &Group,
        pass: IncomingPass,
        since: Index,
        slots: RangeInclusive<Index>,
    ) -> ResyncMessage {
        if !self.expects(group, pass, context.now) {
            return ResyncMessage::Refused;
        }
        let after = layers::end_before(&context.store, self.replica.chunk, *slots.start());
        ResyncMessage::Changes(own_changes::list(
            &mut context.store,
            &self.replica,
            since,
            after,
            *slots.end(),
        ))
    }

    /// Tells the group how far the leader's blocks in a message reach. It must save that before any is written.
    pub fn note_stamps(
        &mut self,
        context: &NodeContext,
        group: &mut Group,
        pass: IncomingPass,
        message: &ResyncMessage,
        shown: Option<&IndexSet<Index>>,
    ) {
        let (layer, stamp) = match message {
            ResyncMessage::Trim(layer, ranges) => (*layer, ranges.iter().map(|&(_, stamp)| stamp).max()),
            ResyncMessage::Piece(piece) => (piece.layer, Some(piece.stamp)),
            _ => return,
        };
        // The leader may have merged this layer for a replica that is past a rollback, to which it is then of no use here either.
        let reach = shown.map_or(Index(0), IndexSet::last);
        let stamp = stamp.map(|stamp| if stamp > layer { stamp.max(reach) } else { stamp });
        if let Some(stamp) = stamp.filter(|stamp| stamp.0 <= MAX_COUNTER)
            && self.expects(group, pass, context.now)
        {
            group.note_copied(stamp, shown);
        }
    }

    /// Calls `on_change` with each range whose blocks it changes.
    pub fn on_trim(
        &mut self,
        context: &mut NodeContext,
        group: &Group,
        pass: IncomingPass,
        layer: Index,
        ranges: &[(Range, Index)],
        mut on_change: impl FnMut(Index, Range),
    ) -> ResyncMessage {
        let fits = |(range, stamp): &(Range, Index)| {
            range.is_sectors_within(self.replica.chunk_bytes) && stamp.0 <= MAX_COUNTER
        };
        if !ranges.iter().all(fits) || !self.expects(group, pass, context.now) {
            return ResyncMessage::Refused;
        }
        let view = self.replica.view(&context.store, layer);
        for &(range, stamp) in ranges {
            if sink::trim(context, view, range, stamp) {
                on_change(layer, range);
            }
        }
        ResyncMessage::Got(Range::default(), 0, 0)
    }

    /// Without an answer here, [`Self::on_compared`] gives it.
    pub fn on_probe(
        &mut self,
        context: &mut NodeContext,
        group: &Group,
        pass: IncomingPass,
        piece: Piece,
        hash: Option<[u8; 32]>,
    ) -> Option<ResyncMessage> {
        let (view, chunk_bytes) = (self.replica.view(&context.store, piece.layer), self.replica.chunk_bytes);
        if !sink::is_well_formed(&piece, chunk_bytes) || !self.expects(group, pass, context.now) {
            Some(ResyncMessage::Refused)
        } else if sink::has_room_for(context, view, &piece) {
            Some(ResyncMessage::Got(Range::default(), 0, 0))
        } else if sink::may_fit_soon(&mut context.store, view, &piece) {
            Some(ResyncMessage::NoRoom(piece.range, 0))
        } else if let Some(hash) = hash.filter(|_| piece.range.len <= REPAIR_PIECE_BYTES) {
            self.replica.read_blocks(
                context,
                piece.layer,
                piece.range,
                ReadPurpose::Comparison { pass, piece, hash },
            );
            None
        } else {
            Some(ResyncMessage::NoRoom(Range::default(), 0))
        }
    }

    /// Stamps are coarse, so a follower is also sent data that lies near a trim and has not changed. If it has no
    /// room for that, it keeps its own equal bytes.
    pub fn on_compared(
        &mut self,
        turn: &mut Turn,
        group: &mut Group,
        pass: IncomingPass,
        piece: &Piece,
        is_equal: bool,
    ) {
        let reply = if !self.expects(group, pass, turn.context.now) {
            ResyncMessage::Refused
        } else if is_equal {
            let view = self.replica.view(&turn.context.store, piece.layer);
            sink::stamp_zeroes(&mut turn.context.store, view, piece);
            self.acknowledge(piece, 0)
        } else {
            ResyncMessage::NoRoom(Range::default(), 0)
        };
        self.reply(turn, group, pass, reply);
    }

    fn acknowledge(&mut self, piece: &Piece, bytes: u64) -> ResyncMessage {
        // Without its record it cannot count, and no earlier state of that record may resume.
        ResyncMessage::Got(
            piece.range,
            bytes,
            self.record.as_mut().map_or(u64::MAX, |record| record.note_installed(piece.layer)),
        )
    }

    /// Calls `on_change` with the piece's range before it changes any block.
    pub fn on_piece(
        &mut self,
        context: &mut NodeContext,
        group: &Group,
        pass: IncomingPass,
        piece: &Piece,
        payload: &Payload,
        on_change: impl FnOnce(Index, Range),
    ) -> ResyncMessage {
        let (view, chunk_bytes) = (self.replica.view(&context.store, piece.layer), self.replica.chunk_bytes);
        let bytes = payload.len() as u64;
        if !self.expects(group, pass, context.now)
            || !sink::is_well_formed(piece, chunk_bytes)
            || piece.written_bytes() != bytes
        {
            return ResyncMessage::Refused;
        }
        if piece.is_catching_up {
            context.scheduler.background.note_catching_up(context.now);
        }
        let is_shadowed = sink::is_shadowed(&mut context.store, view, piece);
        if is_shadowed == Some(true) {
            return ResyncMessage::Shadowed(piece.range, bytes);
        }
        if is_shadowed.is_some() && sink::has_room_for(context, view, piece) {
            on_change(piece.layer, piece.range);
            if sink::install(&mut context.store, view, piece, payload) {
                return self.acknowledge(piece, bytes);
            }
        }
        ResyncMessage::NoRoom(piece.range, bytes)
    }

    pub fn on_intent_part(
        &mut self,
        group: &Group,
        pass: IncomingPass,
        offset: u64,
        part: &Payload,
        now: Time,
    ) -> ResyncMessage {
        let bytes = part.len() as u64;
        if !self.expects(group, pass, now)
            || offset != self.intent.len() as u64
            || offset + bytes > MAX_PAYLOAD_BYTES
        {
            return ResyncMessage::Refused;
        }
        self.intent.extend_from_slice(part.bytes());
        ResyncMessage::GotIntentPart(bytes)
    }

    /// The whole payload of the intent.
    pub fn take_intent(&mut self, last_part: &Payload) -> Payload {
        self.intent.extend_from_slice(last_part.bytes());
        Payload::new(std::mem::take(&mut self.intent).into())
    }

    /// After `Done`, the group's effects need [the intent's payload](Self::take_intent).
    pub fn on_end(
        &mut self,
        context: &NodeContext,
        group: &mut Group,
        pass: IncomingPass,
        checkpoint: Checkpoint,
        last_part: &Payload,
    ) -> ResyncMessage {
        let intent_bytes = (self.intent.len() + last_part.len()) as u64;
        let intent = checkpoint.chunk_state.intent;
        if !self.expects(group, pass, context.now)
            || intent.map_or(0, |intent| intent.payload_bytes()) != intent_bytes
        {
            return ResyncMessage::Refused;
        }
        let is_held = intent.is_some_and(|intent| group.holds_sound(intent.entry));
        if !is_held && !context.store.has_room(intent_bytes) {
            ResyncMessage::NoRoom(Range::default(), intent_bytes)
        } else if group.finish_resync(checkpoint) {
            ResyncMessage::Done
        } else {
            ResyncMessage::Refused
        }
    }

    pub fn on_cut_short(
        &mut self,
        group: &mut Group,
        pass: IncomingPass,
        checkpoint: Checkpoint,
        held_twice_through: Index,
        now: Time,
    ) -> ResyncMessage {
        if !self.expects(group, pass, now) {
            return ResyncMessage::Refused;
        }
        let is_taken = group.cut_resync_short(checkpoint, held_twice_through);
        if is_taken { ResyncMessage::Done } else { ResyncMessage::Refused }
    }

    /// Whether the pass may go on. Hearing of it puts off its timeout, and so does hearing of the same leader's
    /// earlier passes, behind which it may be queued.
    fn expects(&mut self, group: &Group, pass: IncomingPass, now: Time) -> bool {
        let Some((current, expires)) = self.current.as_mut().filter(|(it, _)| it.from == pass.from) else {
            return false;
        };
        *expires = now + STALLED_AFTER;
        *current == pass && group.is_receiving_resync()
    }

    /// Sends an answer. `Done` and `Refused` end the pass.
    pub fn reply(&mut self, turn: &mut Turn, group: &mut Group, pass: IncomingPass, reply: ResyncMessage) {
        self.record.take_if(|_| reply == ResyncMessage::Done);
        let is_over = matches!(reply, ResyncMessage::Done | ResyncMessage::Refused);
        if self.current.take_if(|(current, _)| is_over && current.id == pass.id).is_some() {
            self.intent = Vec::new();
            group.abandon_resync();
        }
        self.replica.send(
            turn,
            pass.from,
            Channel::Control,
            GroupMessage::Resync(pass.id, reply),
            &Payload::EMPTY,
        );
    }

    /// An entry or a block repair has changed the layer that ends at a slot. A resumed pass would not go back to a frozen one.
    pub fn note_own_change(&mut self, layer: Index, range: Range) {
        self.record
            .take_if(|record| layer != layers::TOP || !record.note_overwritten(self.replica.clip(range)));
    }

    /// Messages to a node may have been lost. If its leader sends the pass, it would wait long for those answers.
    pub fn on_peer_disrupted(&mut self, context: &NodeContext, node: NodeId) {
        if let Some((pass, expires)) = &mut self.current
            && pass.from.node == node
            && context.is_up_for(self.replica.chunk, node)
        {
            *expires = context.now;
        }
    }

    /// Gives up a pass whose time has run out. Returns whether it did, since the group then applies again.
    pub fn expire(&mut self, turn: &mut Turn, group: &mut Group) -> bool {
        let Some((pass, _)) = self.current.filter(|&(_, expires)| expires <= turn.context.now) else {
            return false;
        };
        self.reply(turn, group, pass, ResyncMessage::Refused);
        true
    }

    pub fn deadline(&self) -> Option<Time> {
        self.current.map(|(_, expires)| expires)
    }
}
