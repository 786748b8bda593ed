//! One block map: where each written sector of a chunk is, and when each part last changed.

use std::collections::BTreeMap;

use parvol_types::Index;

use super::extents::LEAF_SECTORS;
use super::leaf::Leaf;
use super::steps::Steps;
use crate::layout::Span;

/// The stamps of zeroed space take room in proportion to the data beside them, and this many steps
/// more. Otherwise trims alone could fill a store.
const FREE_STEPS: usize = 256;
const STEPS_PER_LEAF: usize = 4;

/// What it says without a read is an upper bound wherever a leaf is not in memory.
#[derive(Default)]
pub struct Layer {
    /// By first sector.
    pub leaves: BTreeMap<u32, Leaf>,
    pub zeroed: Steps,
    /// The data that its settled changes map.
    pub data_bytes: u64,
    /// Whether its chunk has been removed. It goes when its last leaf has.
    pub is_orphan: bool,
}

pub fn leaf_start(sector: u32) -> u32 {
    sector - sector % LEAF_SECTORS
}

impl Layer {
    /// The leaves that overlap `span`, each with its first sector.
    pub fn overlapping(&self, span: &Span) -> impl Iterator<Item = (u32, &Leaf)> + use<'_> {
        let start = if span.is_empty() { span.end } else { leaf_start(span.start) };
        self.leaves.range(start..span.end).map(|(&first, leaf)| (first, leaf))
    }

    pub fn may_hold_data(&self, span: Span) -> bool {
        self.overlapping(&span)
            .any(|(_, leaf)| leaf.current().is_none_or(|it| it.within(span.clone()).next().is_some()))
    }

    pub fn max_written_stamp(&self, span: Span) -> Index {
        let stamps = self.overlapping(&span).filter_map(|(first, leaf)| {
            let is_whole = span.start <= first && first + LEAF_SECTORS <= span.end;
            match leaf.current().filter(|_| !is_whole) {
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

    pub fn bound_zeroed(&mut self) {
        self.zeroed.coarsen(FREE_STEPS + STEPS_PER_LEAF * self.leaves.len());
    }
}
