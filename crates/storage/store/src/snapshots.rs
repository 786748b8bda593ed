//! What the owner of a store may ask about the frozen layers of a chunk.

use std::sync::Arc;

use parvol_io::Disk;
use parvol_types::{ChunkId, Index, Range};

use crate::index::{LEAF_SECTORS, LayerId, Parent, Releases};
use crate::layout::{Extent, byte_range, push_joined, sectors};
use crate::record::Record;
use crate::{LayerExtent, LayerName, Snapshot, Store, View, Walk};

impl<D: Disk> Store<D> {
    /// Keeps a chunk's blocks as they are now under each name that it has no snapshot of yet. Ordered, and a crash
    /// keeps all or none. It copies nothing, and takes the same time for any amount of data.
    pub fn freeze(&mut self, chunk: ChunkId, names: &[LayerName]) {
        let mut top = self.state.existing(chunk).layer;
        for &name in names {
            if self.frozen_layer(chunk, name).is_none() {
                // If only these records survive, no chunk has the new layers, and recovery drops them.
                let parent = Some(Parent { layer: top, snapshot: Some(name) });
                top = LayerId(self.journal.next_position().0);
                self.issue(Record::Parent { layer: top, parent });
            }
        }
        self.set_top(chunk, top);
    }

    /// Drops a chunk's blocks, their stamps and its snapshots, and frees their space in the background. It keeps its
    /// state and its entries. Ordered.
    pub fn erase(&mut self, chunk: ChunkId) {
        let layers: Vec<_> = self.layers(chunk.into()).collect();
        self.set_top(chunk, LayerId(self.journal.next_position().0));
        layers.into_iter().for_each(|layer| self.state.index.orphan(layer));
    }

    /// Makes a view read as an earlier snapshot does, or as zeroes, by emptying the layers in between. Each that had anything
    /// gets this stamp all over. Their space is freed in the background. Ordered, and a crash may keep only a part.
    pub fn revert(&mut self, view: View, to: Option<LayerName>, stamp: Index) {
        let base = to.map(|name| self.layer_of(View { snapshot: Some(name), ..view }));
        let layers = self.layers(view).take_while(|&layer| Some(layer) != base);
        let span = sectors(Range::ALL);
        for layer in Vec::from_iter(layers.filter(|&layer| !self.state.index.layer(layer).leaves.is_empty()))
        {
            let stamp = stamp.max(self.state.index.layer(layer).max_written_stamp(span.clone()));
            self.merge.note_trim(layer);
            self.issue(Record::Zero { layer, span: span.clone(), stamp });
        }
    }

    /// Raises the stamp of a range, and changes no byte. It needs no room. Ordered.
    pub fn stamp(&mut self, view: View, range: Range, stamp: Index) {
        let layer = self.layer_to_change(view);
        self.merge.note_trim(layer);
        self.issue(Record::Zeroed { layer, span: sectors(range), stamp });
    }

    fn set_top(&mut self, chunk: ChunkId, top: LayerId) {
        let found = self.state.existing(chunk);
        if found.layer != top {
            self.issue(Record::Save { chunk: Some((chunk, top)), state: found.state.clone() });
        }
    }

    /// Forgets a snapshot, if it exists. The space that only it used is freed in the background. Ordered.
    pub fn delete_snapshot(&mut self, chunk: ChunkId, snapshot: LayerName) {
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
    pub fn snapshots(&self, chunk: ChunkId) -> Arc<[Snapshot]> {
        self.state.index.frozen_sizes(self.state.layer_of(chunk)).snapshots
    }

    /// The names of a chunk's snapshots, newest first.
    pub fn layer_names(&self, chunk: ChunkId) -> impl Iterator<Item = LayerName> {
        self.parents(chunk).filter_map(|(_, parent)| parent.snapshot)
    }

    /// The first parts of `range` in which a view may differ from an earlier snapshot.
    pub fn differences(&mut self, view: View, earlier: LayerName, range: Range) -> Walk<Range> {
        let base = self.layer_of(View { snapshot: Some(earlier), ..view });
        let layers: Vec<_> = self.layers(view).take_while(|&layer| layer != base).collect();
        let mut found = Vec::new();
        let resume = self.walk_extents(&layers, sectors(range), |extent| {
            push_joined(&mut found, byte_range(extent.span()))
        });
        Walk { found, resume }
    }

    /// Ranges in no order, which may overlap, and cover all that an operation with a stamp above `since` has written or
    /// zeroed in a view's layers after a snapshot, or in all of them. It reads nothing.
    pub fn all_changes(&mut self, view: View, after: Option<LayerName>, since: Index) -> Vec<Range> {
        let base = after.and_then(|name| self.frozen_layer(view.chunk, name));
        let layers: Vec<_> = self.layers(view).take_while(|&layer| Some(layer) != base).collect();
        let releases = &mut Releases { space: &mut self.space, position: self.journal.issued() };
        self.state.index.all_changes(&layers, since, releases).into_iter().map(byte_range).collect()
    }

    /// Like [`Store::zero`] for a range above a snapshot that is known to read as zeroes already, but it stores only the
    /// stamp, and so needs no room. Returns whether the range is such.
    pub fn stamp_hole(&mut self, view: View, range: Range, stamp: Index) -> bool {
        let (layers, mut has_data) = (Vec::from_iter(self.layers(view)), false);
        let is_hole = layers.len() > 1
            && self.walk_extents(&layers, sectors(range), |extent| has_data |= !extent.is_zero()).is_none()
            && !has_data;
        if is_hole {
            self.merge.note_trim(layers[0]);
            self.issue(Record::Hide {
                layer: layers[0],
                span: sectors(range),
                stamp,
                leaves: Default::default(),
            });
        }
        is_hole
    }

    /// The first parts of `range` that a view's own layer maps. Only there can it differ from the snapshot before it,
    /// or from zeroes if it has none.
    pub fn layer_extents(&mut self, view: View, range: Range) -> Walk<LayerExtent> {
        let layer = self.layer_of(view);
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
        Walk { found, resume }
    }

    /// A step of a walk over a chunk's leaves, by offset and then from the oldest layer up. Gives the range and the view of
    /// the first that is no earlier than the one of `from` at `offset`.
    pub fn next_leaf(&self, from: View, offset: u64) -> Option<(Range, View)> {
        let here = sectors(Range::new(offset, 0)).start / LEAF_SECTORS * LEAF_SECTORS;
        let top = Parent { layer: self.state.layer_of(from.chunk), snapshot: None };
        let (mut view, mut start, mut found) = (View::from(from.chunk), here, None);
        for Parent { layer, snapshot } in std::iter::once(top).chain(self.parents(from.chunk).map(|it| it.1))
        {
            // A deleted layer belongs to the view above it.
            if snapshot.is_some() && std::mem::replace(&mut view.snapshot, snapshot) == from.snapshot {
                start += LEAF_SECTORS;
            }
            if let Some((&first, _)) = self.state.index.layer(layer).leaves.range(start..).next()
                && found.is_none_or(|(least, _)| first <= least)
            {
                found = Some((first, view));
            }
        }
        found.map(|(first, view)| (byte_range(first..first + LEAF_SECTORS), view))
    }

    /// A view's own layer, and then those below it.
    pub(crate) fn layers(&self, view: View) -> impl Iterator<Item = LayerId> {
        self.state.index.chain(self.layer_of(view))
    }

    pub(crate) fn layer_of(&self, View { chunk, snapshot }: View) -> LayerId {
        match snapshot {
            Some(name) => self.frozen_layer(chunk, name).expect("a view is of a snapshot that exists"),
            None => self.state.layer_of(chunk),
        }
    }

    pub(crate) fn layer_to_change(&self, view: View) -> LayerId {
        view.snapshot.map_or_else(|| self.state.existing(view.chunk).layer, |_| self.layer_of(view))
    }

    /// Each layer of a chunk that has a parent, from the top down, and that parent.
    fn parents(&self, chunk: ChunkId) -> impl Iterator<Item = (LayerId, Parent)> {
        let index = &self.state.index;
        index.chain(self.state.layer_of(chunk)).filter_map(|layer| Some((layer, index.parent(layer)?)))
    }

    fn frozen_layer(&self, chunk: ChunkId, snapshot: LayerName) -> Option<LayerId> {
        self.parents(chunk)
            .find(|(_, parent)| parent.snapshot == Some(snapshot))
            .map(|(_, parent)| parent.layer)
    }
}
