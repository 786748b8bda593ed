//! Keeps long trims from filling the journal of a full store.
//!
//! A long trim asks for no room, since it must be able to free some (C11). But it adds a change to each of the
//! two leaves that it covers in part, whether or not it frees anything there.

use parvol_io::{Disk, Witness};
use parvol_types::{ChunkId, Range};

use crate::Store;
use crate::index::{LEAF_SECTORS, LayerId, LeafKey};
use crate::layout::{Span, byte_range, sectors};

impl<D: Disk, W: Witness> Store<D, W> {
    /// Whether a long trim may be taken on. While a third of the journal's reserve is gone, only one that adds no
    /// change may. That ends as the leaves are condensed, or else when something has been freed.
    pub fn has_room_for_trim(&self, chunk: ChunkId, range: Range) -> bool {
        self.room_bytes() > 0
            || self.free_blocks() >= self.reserve_blocks() / 3 * 2
            || partial_leaves(sectors(range)).all(|part| !self.may_hold_data(chunk, byte_range(part)))
    }

    /// If the store is full, has the leaves that a trim has just changed written again without that change.
    pub(crate) fn condense_after_trim(&mut self, layer: LayerId, span: Span) {
        if self.has_room_to_spend(0) {
            return;
        }
        for part in partial_leaves(span) {
            let key = LeafKey { layer, first: part.start - part.start % LEAF_SECTORS };
            if self.state.index.leaf(key).is_some() {
                self.state.index.edit(key, |leaf| (leaf.should_condense, leaf.is_due) = (true, true));
            }
        }
    }
}

/// The parts of a span that lie in leaves which it does not wholly cover.
fn partial_leaves(span: Span) -> impl Iterator<Item = Span> {
    let head_end = span.start.next_multiple_of(LEAF_SECTORS).min(span.end);
    let tail_start = (span.end - span.end % LEAF_SECTORS).max(head_end);
    [span.start..head_end, tail_start..span.end].into_iter().filter(|part| !part.is_empty())
}
