//! Which replica a component works for.

use parvol_store::{ReadId, View};
use parvol_types::{ChunkId, EntryId, Index, Range, ReplicaId};
use parvol_wire::Payload;

use crate::context::{NodeContext, Store, Turn};
use crate::peers::Channel;
use crate::schedule::{PendingRead, ReadPurpose};
use crate::{GroupMessage, PeerMessage, layers};

/// What never changes about a replica. It is enough to send messages and start reads in its name.
#[derive(Clone, Copy)]
pub(crate) struct ReplicaInfo {
    pub id: ReplicaId,
    pub chunk: ChunkId,
    pub chunk_bytes: u64,
}

impl ReplicaInfo {
    pub fn send(
        &self,
        turn: &mut Turn,
        to: ReplicaId,
        channel: Channel,
        group_message: GroupMessage,
        payload: &Payload,
    ) {
        let message = PeerMessage::Group { chunk: self.chunk, from: self.id.serial, to, group_message };
        turn.context.peers.send(turn.net, turn.context.now, to.node, channel, &message, payload);
    }

    /// The chunk as the layer of a slot shows it.
    pub fn view(&self, store: &Store, layer: Index) -> View {
        layers::view(store, self.chunk, layer)
    }

    /// Starts to read blocks as that layer shows them. The result comes to [`Replica::on_read`](super::Replica::on_read).
    pub fn read_blocks(
        &self,
        context: &mut NodeContext,
        layer: Index,
        range: Range,
        purpose: ReadPurpose,
    ) -> ReadId {
        let view = self.view(&context.store, layer);
        let read = match purpose {
            ReadPurpose::Digest => context.store.digest(view, range),
            _ => context.store.read(view, range),
        };
        self.track_read(context, read, (layer, range.len), purpose);
        read
    }

    /// The same for the payload of an entry that the group holds.
    pub fn read_entry(
        &self,
        context: &mut NodeContext,
        entry: EntryId,
        bytes: u64,
        purpose: ReadPurpose,
    ) -> ReadId {
        let read =
            context.store.read_entry(self.chunk, entry).expect("the store has each entry that is held");
        self.track_read(context, read, (layers::TOP, bytes), purpose);
        read
    }

    fn track_read(
        &self,
        context: &mut NodeContext,
        read: ReadId,
        (layer, bytes): (Index, u64),
        purpose: ReadPurpose,
    ) {
        let pending = PendingRead { chunk: self.chunk, replica: self.id, bytes, layer, purpose };
        context.scheduler.track_read(read, pending, context.now);
    }

    /// The part of a range that lies in the chunk.
    pub fn clip(&self, range: Range) -> Range {
        let offset = range.offset.min(self.chunk_bytes);
        Range::new(offset, range.end().min(self.chunk_bytes) - offset)
    }
}
