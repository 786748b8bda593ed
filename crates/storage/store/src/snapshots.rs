//! What the owner of a store may ask about the frozen layers of a chunk.

use bytes::Bytes;
use parvol_io::Disk;
use parvol_types::{ChunkId, Index, Range};

use crate::index::{LayerId, Parent};
use crate::layout::{Extent, byte_range, sectors};
use crate::record::Record;
use crate::{LayerExtent, ReadId, Snapshot, SnapshotId, Store, Ticket, Walk};

impl<D: Disk> Store<D> {
    /// Keeps a chunk's blocks as they are now under a name, unless it has a snapshot of that name. Then it
    /// is an urgent [`Store::save`] of `state`, and a crash keeps both or neither. It copies nothing, and
    /// takes the same time for any amount of data. An entry that is applied later is not in the snapshot.
    pub fn freeze(&mut self, chunk: ChunkId, snapshot: SnapshotId, state: Bytes) -> Ticket {
        let mut top = self.state.existing(chunk).layer;
        if self.frozen_layer(chunk, snapshot).is_none() {
            // If only this record survives, no chunk has the new layer, and recovery drops it.
            let parent = Some(Parent { layer: top, snapshot: Some(snapshot) });
            top = LayerId(self.journal.next_position().0);
            self.issue(Record::Parent { layer: top, parent });
        }
        self.save_state(Some((chunk, top)), state, true)
    }

    /// Forgets a snapshot, if it exists. The space that only it used is freed in the background. Ordered.
    pub fn delete_snapshot(&mut self, chunk: ChunkId, snapshot: SnapshotId) {
        let found = self.parents(chunk).find(|(_, parent)| parent.snapshot == Some(snapshot));
        if let Some((layer, parent)) = found {
            self.issue(Record::Parent { layer, parent: Some(Parent { snapshot: None, ..parent }) });
        }
    }

    /// Whether a deleted snapshot of a chunk has yet to be merged into the layer above it.
    pub fn is_merging(&self, chunk: ChunkId) -> bool {
        self.parents(chunk).any(|(_, parent)| parent.snapshot.is_none())
    }

    /// A chunk's snapshots, newest first.
    pub fn snapshots(&self, chunk: ChunkId) -> Vec<Snapshot> {
        let index = &self.state.index;
        let snapshots = self.parents(chunk).filter_map(|(_, parent)| {
            let data_bytes =
                index.with_deleted(parent.layer).map(|layer| index.layer(layer).data_bytes).sum();
            Some(Snapshot { id: parent.snapshot?, data_bytes })
        });
        snapshots.collect()
    }

    /// Like [`Store::read`], of a snapshot. Gives `None` if there is no such snapshot.
    pub fn read_snapshot(&mut self, chunk: ChunkId, snapshot: SnapshotId, range: Range) -> Option<ReadId> {
        Some(self.read_layer(self.frozen_layer(chunk, snapshot)?, range))
    }

    /// The first parts of `range` in which a snapshot, or with `None` the chunk as it is now, may differ from
    /// the snapshot before it, or from zeroes if it has none. Gives `None` if there is no such snapshot.
    pub fn layer_extents(
        &mut self,
        chunk: ChunkId,
        snapshot: Option<SnapshotId>,
        range: Range,
    ) -> Option<Walk<LayerExtent>> {
        let layer = snapshot.map_or(Some(self.state.layer_of(chunk)), |id| self.frozen_layer(chunk, id))?;
        let layers: Vec<_> = self.state.index.with_deleted(layer).collect();
        let mut found: Vec<LayerExtent> = Vec::new();
        let resume = self.walk_extents(&layers, sectors(range), |extent: Extent| {
            let (range, is_zero) = (byte_range(extent.span()), extent.is_zero());
            match found.last_mut() {
                Some(last) if last.is_zero == is_zero && last.range.end() == range.offset => {
                    last.range.len += range.len;
                }
                _ => found.push(LayerExtent { range, is_zero }),
            }
        });
        Some(Walk { found, resume })
    }

    /// Replaces damaged blocks of a snapshot, if it exists, with what they should hold. Later layers see
    /// the repair and earlier ones do not, so repair the oldest first. Otherwise like [`Store::install`].
    pub fn repair_snapshot(&mut self, chunk: ChunkId, snapshot: SnapshotId, offset: u64, payload: Bytes) {
        if let Some(layer) = self.frozen_layer(chunk, snapshot) {
            self.put_in_background(layer, offset, &payload, Index(0));
        }
    }

    /// Like [`Store::repair_snapshot`], for blocks that should read as zeroes. It needs no room.
    pub fn repair_snapshot_zeroes(&mut self, chunk: ChunkId, snapshot: SnapshotId, range: Range) {
        if let Some(layer) = self.frozen_layer(chunk, snapshot) {
            self.zero_layer(layer, sectors(range), Index(0));
        }
    }

    /// Each layer of a chunk that has a parent, from the top down, and that parent.
    fn parents(&self, chunk: ChunkId) -> impl Iterator<Item = (LayerId, Parent)> {
        let index = &self.state.index;
        index.chain(self.state.layer_of(chunk)).filter_map(|layer| Some((layer, index.parent(layer)?)))
    }

    fn frozen_layer(&self, chunk: ChunkId, snapshot: SnapshotId) -> Option<LayerId> {
        self.parents(chunk)
            .find(|(_, parent)| parent.snapshot == Some(snapshot))
            .map(|(_, parent)| parent.layer)
    }
}
