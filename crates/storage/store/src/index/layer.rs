//! One block map: where each written sector of a chunk is, and when each part last changed.

use std::collections::BTreeMap;

use parvol_types::Index;

use super::extents::LEAF_SECTORS;
use super::leaf::Leaf;
use super::zeroed_ranges::ZeroedRanges;
use crate::layout::{Extent, Span};

/// The stamps of zeroed space take room in proportion to the data beside them, and this many steps
/// more. Otherwise trims alone could fill a store.
const FREE_STEPS: usize = 256;
const STEPS_PER_LEAF: usize = 4;

/// One layer of the block map of a chunk. Its queries read no page, so they give an upper bound wherever a leaf
/// is not in memory.
#[derive(Default)]
pub struct Layer {
    /// By first sector.
    pub leaves: BTreeMap<u32, Leaf>,
    pub zeroed: ZeroedRanges,
    /// At least the highest stamp of its leaves and its zeroed space, so that a search can skip all of it.
    pub top_stamp: Index,
    /// The data that its settled changes map.
    pub data_bytes: u64,
    /// Whether no chunk has it any more. It goes when its last leaf has.
    pub is_orphan: bool,
}

pub fn leaf_start(sector: u32) -> u32 {
    sector - sector % LEAF_SECTORS
}

/// Where the leaves that overlap `span` may start.
fn leaf_starts(span: &Span) -> Span {
    (if span.is_empty() { span.end } else { leaf_start(span.start) })..span.end
}

impl Layer {
    /// The leaves that overlap `span`, each with its first sector.
    pub fn overlapping(&self, span: &Span) -> impl Iterator<Item = (u32, &Leaf)> + use<'_> {
        self.leaves.range(leaf_starts(span)).map(|(&first, leaf)| (first, leaf))
    }

    pub fn overlapping_mut(&mut self, span: &Span) -> impl Iterator<Item = (u32, &mut Leaf)> + use<'_> {
        self.leaves.range_mut(leaf_starts(span)).map(|(&first, leaf)| (first, leaf))
    }

    pub fn may_hold_data(&self, span: Span) -> bool {
        self.overlapping(&span)
            .any(|(_, leaf)| leaf.current().is_none_or(|it| !it.within(span.clone()).all(Extent::is_zero)))
    }

    pub fn max_written_stamp(&self, span: Span) -> Index {
        let stamps = self.overlapping(&span).filter_map(|(first, leaf)| {
            let is_whole = span.start <= first && first + LEAF_SECTORS <= span.end;
            match if is_whole { None } else { leaf.current() } {
                Some(extents) => extents.within(span.clone()).map(|extent| extent.stamp).max(),
                None => Some(leaf.saved.top_stamp),
            }
        });
        stamps.max().unwrap_or_default()
    }

    pub fn max_stamp(&self, span: Span) -> Index {
        let written = self.max_written_stamp(span.clone());
        self.zeroed.within(span).map(|(_, stamp)| stamp).fold(written, Index::max)
    }

    pub fn note_zeroed(&mut self, span: Span, stamp: Index) {
        self.zeroed.raise(span, stamp);
        self.top_stamp = self.top_stamp.max(stamp);
    }

    pub fn bound_zeroed(&mut self) {
        self.zeroed.coarsen(FREE_STEPS + STEPS_PER_LEAF * self.leaves.len());
    }
}
