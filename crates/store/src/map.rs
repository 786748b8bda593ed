//! One chunk's block map: where each written sector is, and when each part last changed.

use std::collections::BTreeMap;

use parvol_types::{Index, Range};

use crate::layout::{CHUNK_SECTORS, Extent, Span, byte_range, push_joined};
use crate::leaf::{LEAF_SECTORS, Leaf, Move};
use crate::steps::Steps;
use crate::{Change, Walk};

/// Changes are reported in grains of 64 KiB.
const GRAIN_SECTORS: u32 = 128;
/// Bounds one step of a walk, in extents looked at.
const WALK_EXTENTS: usize = 4096;
/// The stamps of zeroed space take room in proportion to the data beside them, and this many steps
/// more. Otherwise trims alone could fill a store.
const FREE_STEPS: usize = 256;
const STEPS_PER_LEAF: usize = 4;

#[derive(Default)]
pub struct BlockMap {
    /// By first sector. None is empty.
    leaves: BTreeMap<u32, Leaf>,
    pub zeroed: Steps,
    /// The sum of its extents' [`Extent::share_bytes`].
    pub data_bytes: u64,
}

fn leaf_start(sector: u32) -> u32 {
    sector - sector % LEAF_SECTORS
}

fn offset(sector: u32) -> u64 {
    byte_range(sector..sector).offset
}

/// Keeps `data_bytes` in step with the extents that `tell` is told of.
fn counting(data_bytes: &mut u64, mut tell: impl FnMut(Move, Extent)) -> impl FnMut(Move, Extent) {
    move |way, extent| {
        match way {
            Move::Came => *data_bytes += extent.share_bytes(),
            Move::Gone => *data_bytes -= extent.share_bytes(),
        }
        tell(way, extent);
    }
}

impl BlockMap {
    pub const fn new() -> Self {
        Self { leaves: BTreeMap::new(), zeroed: Steps::new(), data_bytes: 0 }
    }

    pub fn put(&mut self, extent: Extent, tell: impl FnMut(Move, Extent)) {
        let mut tell = counting(&mut self.data_bytes, tell);
        for first in (leaf_start(extent.start)..extent.end()).step_by(LEAF_SECTORS as usize) {
            let leaf = self.leaves.entry(first).or_insert_with(|| Leaf::new(first));
            let part = extent.clip(leaf.span()).expect("the leaf was chosen to overlap");
            leaf.replace(part.span(), Some(part), &mut tell);
        }
    }

    pub fn zero(&mut self, span: Span, stamp: Index, tell: impl FnMut(Move, Extent)) {
        let mut tell = counting(&mut self.data_bytes, tell);
        let mut emptied = Vec::new();
        for (&first, leaf) in self.leaves.range_mut(leaf_start(span.start)..span.end) {
            leaf.replace(span.clone(), None, &mut tell);
            emptied.extend((leaf.len() == 0).then_some(first));
        }
        for first in emptied {
            self.leaves.remove(&first);
        }
        self.zeroed.raise(span, stamp);
        self.zeroed.coarsen(FREE_STEPS + STEPS_PER_LEAF * self.leaves.len());
    }

    /// The extents within `span`, cut to it.
    pub fn extents(&self, span: Span) -> impl Iterator<Item = Extent> {
        let within = span.clone();
        let uncut = self.leaves(&span).flat_map(move |leaf| leaf.overlapping(&span));
        uncut.filter_map(move |extent| extent.clip(within.clone()))
    }

    pub fn written(&self, span: Span) -> Walk<Range> {
        let mut extents = self.extents(span);
        let mut found = Vec::new();
        for extent in extents.by_ref().take(WALK_EXTENTS) {
            push_joined(&mut found, byte_range(extent.span()));
        }
        Walk { found, resume: extents.next().map(|extent| offset(extent.start)) }
    }

    pub fn max_written_stamp(&self, span: Span) -> Index {
        let stamps = self.leaves(&span).filter_map(|leaf| {
            if span.start <= leaf.span().start && leaf.span().end <= span.end {
                return Some(leaf.top_stamp());
            }
            leaf.overlapping(&span).map(|extent| extent.stamp).max()
        });
        stamps.max().unwrap_or_default()
    }

    pub fn max_stamp(&self, span: Span) -> Index {
        let written = self.max_written_stamp(span.clone());
        self.zeroed.within(span).map(|(_, stamp)| stamp).fold(written, Index::max)
    }

    pub fn changed_since(&self, since: Index, mut from: u32) -> Walk<Change> {
        let mut found: Vec<Change> = Vec::new();
        let mut note = |span: Span, stamp: Index| match (found.last_mut(), byte_range(span)) {
            _ if stamp <= since => {}
            (Some(last), range) if last.stamp == stamp && last.range.end() == range.offset => {
                last.range.len += range.len;
            }
            (_, range) => found.push(Change { range, stamp }),
        };
        let mut work = 0;
        while from < CHUNK_SECTORS && work < WALK_EXTENTS {
            match self.leaves(&(from..CHUNK_SECTORS)).next() {
                Some(leaf) if leaf.span().start <= from && leaf.top_stamp() > since => {
                    while from < leaf.span().end {
                        let grain = from..(from + 1).next_multiple_of(GRAIN_SECTORS);
                        from = grain.end;
                        note(grain.clone(), self.max_stamp(grain));
                    }
                    work += leaf.len() + (LEAF_SECTORS / GRAIN_SECTORS) as usize * 4;
                }
                leaf => {
                    let border = |span: Span| if span.start <= from { span.end } else { span.start };
                    let end = leaf.map_or(CHUNK_SECTORS, |leaf| border(leaf.span()));
                    let (step, stamp) = self.zeroed.within(from..end).next().expect("the span is not empty");
                    from = step.end;
                    note(step, stamp);
                    work += 4;
                }
            }
        }
        Walk { found, resume: (from < CHUNK_SECTORS).then(|| offset(from)) }
    }

    fn leaves(&self, span: &Span) -> impl Iterator<Item = &Leaf> + use<'_> {
        self.leaves.range(leaf_start(span.start)..span.end).map(|(_, leaf)| leaf)
    }
}
