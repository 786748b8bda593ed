//! The follower's side of a streamed copy.

use parvol_consensus::Checkpoint;
use parvol_types::limits::MAX_COUNTER;
use parvol_types::{Index, NodeId, Range, ReplicaId, Term, Time};
use parvol_wire::Payload;

use super::Replica;
use super::copy_out::STALLED_AFTER;
use crate::host::{Host, Turn};
use crate::peers::Lane;
use crate::{CopyMessage, Piece, Talk};

/// The pass that this replica last agreed to.
#[derive(Clone, Copy)]
pub(super) struct Incoming {
    from: ReplicaId,
    id: u64,
    expires: Time,
}

impl Replica {
    pub(super) fn on_copy_begin(
        &mut self,
        turn: &mut Turn,
        from: ReplicaId,
        id: u64,
        term: Term,
        through: Index,
    ) {
        let since = self.group.applied().prefix();
        if !self.group.begin_copy(from, term, since, through) {
            return self.reply_to_copy(turn, from, id, CopyMessage::Refused);
        }
        self.incoming = Some(Incoming { from, id, expires: turn.host.now + STALLED_AFTER });
        self.reply_to_copy(turn, from, id, CopyMessage::Ready(since));
    }

    pub(super) fn on_piece(
        &mut self,
        turn: &mut Turn,
        from: ReplicaId,
        id: u64,
        piece: &Piece,
        payload: &Payload,
    ) {
        // Effects of earlier events come first, as they would have on any other disk.
        self.store_payload(turn, &Payload::EMPTY);
        let taken = self.expects(turn.host, from, id)
            && self.is_well_formed(piece, payload)
            && self.install(turn.host, piece, payload);
        let reply = if taken { CopyMessage::Got(payload.len() as u64) } else { CopyMessage::Refused };
        self.reply_to_copy(turn, from, id, reply);
    }

    pub(super) fn on_copy_end(
        &mut self,
        turn: &mut Turn,
        from: ReplicaId,
        id: u64,
        checkpoint: Checkpoint,
        intent: &Payload,
    ) {
        let bytes = intent.len() as u64;
        let taken = self.expects(turn.host, from, id)
            && checkpoint.ledger.intent.map_or(0, |intent| intent.range.len) == bytes
            && turn.host.has_room(bytes, 0)
            && self.group.finish_copy(checkpoint);
        self.store_payload(turn, intent);
        self.reply_to_copy(turn, from, id, if taken { CopyMessage::Done } else { CopyMessage::Refused });
    }

    fn expects(&mut self, host: &Host, from: ReplicaId, id: u64) -> bool {
        let incoming = self.incoming.as_mut().filter(|incoming| (incoming.from, incoming.id) == (from, id));
        incoming.map(|incoming| incoming.expires = host.now + STALLED_AFTER).is_some()
            && self.group.is_receiving_copy()
    }

    fn is_well_formed(&self, piece: &Piece, payload: &Payload) -> bool {
        let fits = |part: &Range| part.is_sectors_within(self.chunk_bytes) && piece.range.covers(*part);
        piece.range.is_sectors_within(self.chunk_bytes)
            && piece.stamp.0 <= MAX_COUNTER
            && piece.written.iter().all(fits)
            && piece.written.is_sorted_by(|a, b| a.end() <= b.offset)
            && piece.written.iter().map(|part| part.len).sum::<u64>() == payload.len() as u64
    }

    /// Each sector changes once, straight to the leader's value. Zeroing the whole range first would
    /// let a crash leave zeroes where no entry will ever put the data back.
    fn install(&mut self, host: &mut Host, piece: &Piece, payload: &Payload) -> bool {
        self.note_change(piece.range);
        let (mut offset, mut rest) = (piece.range.offset, payload.bytes().clone());
        for part in piece.written.iter().chain([&Range::new(piece.range.end(), 0)]) {
            if offset < part.offset {
                host.store.zero(self.chunk, Range::new(offset, part.offset - offset), piece.stamp);
            }
            if !host.has_room(part.len, 0) {
                return false;
            }
            if part.len > 0 {
                host.store.install(self.chunk, part.offset, rest.split_to(part.len as usize), piece.stamp);
            }
            offset = part.end();
        }
        true
    }

    /// Anything but progress ends the pass that it is about.
    fn reply_to_copy(&mut self, turn: &mut Turn, to: ReplicaId, id: u64, reply: CopyMessage) {
        let is_over = matches!(reply, CopyMessage::Done | CopyMessage::Refused);
        if self.incoming.take_if(|incoming| is_over && incoming.id == id).is_some() {
            self.group.abandon_copy();
        }
        self.send(turn, to, Lane::Control, Talk::Copy(id, reply), &Payload::EMPTY);
    }

    /// Replies to a node are dropped while it is silent, and its leader would wait long for them.
    pub(super) fn fail_copy_from(&mut self, host: &Host, node: NodeId) {
        if let Some(incoming) = &mut self.incoming
            && incoming.from.node == node
            && host.peers.is_up(node)
        {
            incoming.expires = host.now;
        }
    }

    /// Returns whether a pass was given up, so that the group applies again.
    pub(super) fn expire_incoming(&mut self, turn: &mut Turn) -> bool {
        let Some(Incoming { from, id, .. }) =
            self.incoming.filter(|incoming| incoming.expires <= turn.host.now)
        else {
            return false;
        };
        self.reply_to_copy(turn, from, id, CopyMessage::Refused);
        true
    }

    pub(super) fn incoming_deadline(&self) -> Option<Time> {
        self.incoming.as_ref().map(|incoming| incoming.expires)
    }
}
