//! Keeps long trims from filling the journal of a full store.
//!
//! A long trim asks for no room, since it must be able to free some (C11). But it adds a change to each of the
//! two leaves that it covers in part, whether or not it frees anything there. Above a snapshot it also adds one
//! for each leaf that the snapshot has in its range, and for those it pays when it is accepted.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use parvol_io::Disk;
use parvol_types::limits::RESERVED_ENTRIES;
use parvol_types::{ChunkId, Range};

use crate::checkpoint::{reserve_blocks_for, trim_floor_blocks};
use crate::index::{CHANGE_BYTES, LEAF_SECTORS, LayerId, Leaf, LeafKey, LeafPage};
use crate::layout::{BLOCK_BYTES, Extent, Span, byte_range, sectors};
use crate::state::HIDDEN_LEAF_BYTES;
use crate::{Store, View};

const PAGES_READ_AT_ONCE: usize = 64;

impl<D: Disk> Store<D> {
    /// Whether a long trim may be taken on. While a third of the journal's reserve is gone, only one that adds no
    /// change may, or one that frees more than it adds. A refusal starts to read the leaves that would show that.
    /// A trim that may be taken on has also been through [`Store::reserve_for_hiding`].
    pub fn has_room_for_trim(&mut self, chunk: ChunkId, range: Range) -> bool {
        let parts = || partial_leaves(sectors(range));
        let has_room_for_ends = self.may_grow_state(0)
            || parts().all(|part| !self.may_hold_data(chunk, byte_range(part)))
            || parts().map(|part| self.bytes_freed_by_trim(chunk, part)).sum::<u64>() >= least_freed_bytes();
        has_room_for_ends
            && (!self.may_hold_data(chunk, range) || self.reserve_for_hiding(chunk.into(), range))
    }

    /// Keeps room for the zero extents with which a trim will hide what snapshots hold, or says that there is none.
    /// Trims of the same leaves share it. It is kept until the first is applied, or the chunk releases its last entry.
    pub fn reserve_for_hiding(&mut self, view: View, range: Range) -> bool {
        let mut leaves = self.leaves_to_hide(self.layer_of(view), &sectors(range), false);
        leaves.retain(|first| !self.state.existing(view.chunk).promised_leaves.contains(first));
        let fits = leaves.is_empty() || self.may_grow_state(leaves.len() as u64 * HIDDEN_LEAF_BYTES);
        if fits {
            self.state.edit_promised(view.chunk, |promised| promised.extend(leaves));
        }
        fits
    }

    /// The leaves in which `layer` needs a new zero extent over `span`, because the highest layer that has the leaf has
    /// none. Those that no lower layer has are listed only `with_own`.
    pub(crate) fn leaves_to_hide(&self, layer: LayerId, span: &Span, with_own: bool) -> BTreeSet<u32> {
        let (index, mut is_hidden, mut leaves) = (&self.state.index, BTreeMap::new(), BTreeSet::new());
        for holder in index.chain(layer) {
            for (first, _) in index.layer(holder).overlapping(span) {
                let hides = || index.hides(LeafKey { layer: holder, first }, span);
                if !*is_hidden.entry(first).or_insert_with(hides) && (with_own || holder != layer) {
                    leaves.insert(first);
                }
            }
        }
        leaves
    }

    /// A trim pays nothing for a leaf that is known to be hidden, and may be applied only after a restart. So a store that
    /// opens without room to hide such leaves again reads their pages.
    pub(crate) fn recall_hidden_leaves(&mut self) -> io::Result<()> {
        let may_hide_all = |page: &LeafPage| page.extents == 1 && page.occupancy.data_bytes == 0;
        let keys = self.state.index.leaves_with_page(may_hide_all);
        if self.room_blocks() > reserve_blocks_for(keys.len() as u64 * HIDDEN_LEAF_BYTES) {
            return Ok(());
        }
        keys.chunks(PAGES_READ_AT_ONCE).try_for_each(|keys| {
            for &key in keys {
                if self.state.index.leaf(key).is_some_and(|leaf| !leaf.is_loaded()) {
                    self.load(key);
                }
            }
            self.settle()
        })
    }

    fn may_grow_state(&self, bytes: u64) -> bool {
        let blocks = reserve_blocks_for(bytes);
        self.room_bytes() > blocks * BLOCK_BYTES
            || self.free_blocks() >= trim_floor_blocks(self.reserve_blocks() + blocks)
    }

    /// At least how much a trim within one leaf would free. What a snapshot holds is in another layer.
    fn bytes_freed_by_trim(&mut self, chunk: ChunkId, part: Span) -> u64 {
        let key = leaf_of(self.state.layer_of(chunk), &part);
        self.load_and_keep(key);
        // Changes release nothing until the leaf's page can be read again.
        if self.state.index.leaf(key).is_some_and(Leaf::has_stand_in) {
            return 0;
        }
        let Some(leaf) = self.settle_leaf(key) else { return 0 };
        let is_freed = |extent: &Extent| {
            let piece_end = extent.origin() + u32::from(extent.piece.sectors);
            extent.piece.is_stored() && part.start <= extent.origin() && piece_end <= part.end
        };
        leaf.within(part.clone()).filter(is_freed).map(Extent::share_bytes).sum()
    }

    /// If the store is full, has the leaves that a trim has just changed written again without that change.
    pub(crate) fn condense_after_trim(&mut self, layer: LayerId, span: Span) {
        if self.has_room_to_spend(0) {
            return;
        }
        for part in partial_leaves(span) {
            let key = leaf_of(layer, &part);
            if self.state.index.leaf(key).is_some() {
                self.state.index.edit(key, |leaf| (leaf.should_condense, leaf.is_due) = (true, true));
            }
        }
    }
}

/// The reserve that the changes of all of a replica's trims in flight can need. They may all count the same blocks.
fn least_freed_bytes() -> u64 {
    reserve_blocks_for(RESERVED_ENTRIES * 2 * CHANGE_BYTES) * BLOCK_BYTES
}

fn leaf_of(layer: LayerId, part: &Span) -> LeafKey {
    LeafKey { layer, first: part.start - part.start % LEAF_SECTORS }
}

/// The parts of a span that lie in leaves which it does not wholly cover.
fn partial_leaves(span: Span) -> impl Iterator<Item = Span> {
    let head_end = span.start.next_multiple_of(LEAF_SECTORS).min(span.end);
    let tail_start = (span.end - span.end % LEAF_SECTORS).max(head_end);
    [span.start..head_end, tail_start..span.end].into_iter().filter(|part| !part.is_empty())
}
