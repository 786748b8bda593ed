//! The map of 4 MiB of a chunk: a page on the disk, and the changes made since it was written.
//!
//! A change needs no read. It is *settled* once it has been applied to the page's extents in memory,
//! which is when the pieces that it replaces are released. The extents in memory are only a cache,
//! and can be dropped at any time.

use std::num::NonZeroU64;

use parvol_types::{Index, Time};

use super::extents::{LEAF_SECTORS, LeafExtents, Occupancy};
use crate::layout::{Extent, Piece, Pieces, Run, Span};

/// A leaf with this many changes is written, which keeps the journal short.
const MOST_CHANGES: usize = 256;
/// How many of the latest changes are searched for one that a trim repeats.
const SEARCHED_CHANGES: usize = 32;

#[derive(Clone, Debug)]
pub enum LeafChange {
    Put(Extent),
    Zero(Span),
}

/// Where a leaf's page is, and what is needed to read it.
#[derive(Clone, Debug)]
pub struct LeafPage {
    /// Those of both copies, one copy after the other.
    pub pieces: Pieces,
    /// How many of them are the first copy's.
    pub split: u8,
    /// How many extents it holds.
    pub extents: u16,
    /// The page's stamps are offsets from this.
    pub base_stamp: u64,
    pub occupancy: Occupancy,
}

impl LeafPage {
    pub fn copy(&self, copy: usize) -> &[Piece] {
        let (first, second) = self.pieces.split_at(self.split.into());
        [first, second][copy]
    }
}

/// All that the journal says of a leaf.
#[derive(Clone, Debug, Default)]
pub struct SavedLeaf {
    pub page: Option<LeafPage>,
    pub changes: Vec<LeafChange>,
    /// The highest stamp that it has had.
    pub top_stamp: Index,
}

impl SavedLeaf {
    /// The pieces of its page, and those that its changes put.
    pub fn runs(&self) -> impl Iterator<Item = Run> {
        let pages = self.page.iter().flat_map(|page| &page.pieces).map(|piece| piece.run());
        pages.chain(self.changes.iter().filter_map(|change| change.run()))
    }

    pub fn is_within(&self, first: u32, blocks: u32) -> bool {
        let fits =
            |span: Span| first <= span.start && span.start <= span.end && span.end - first <= LEAF_SECTORS;
        let page_fits = |page: &LeafPage| {
            (1..page.pieces.len()).contains(&page.split.into())
                && page.pieces.iter().all(|piece| piece.is_within(blocks))
        };
        self.page.as_ref().is_none_or(page_fits)
            && self.changes.iter().all(|change| match change {
                LeafChange::Put(extent) => extent.is_within(blocks) && fits(extent.span()),
                LeafChange::Zero(span) => fits(span.clone()),
            })
    }
}

impl LeafChange {
    fn span(&self) -> Span {
        match self {
            Self::Put(extent) => extent.span(),
            Self::Zero(span) => span.clone(),
        }
    }

    /// `release` is given each piece that the extents then no longer refer to.
    pub fn apply_to(&self, extents: &mut LeafExtents, release: impl FnMut(Run)) {
        extents.replace(
            self.span(),
            if let Self::Put(extent) = self { Some(*extent) } else { None },
            release,
        );
    }

    fn run(&self) -> Option<Run> {
        if let Self::Put(extent) = self { Some(extent.piece.run()) } else { None }
    }
}

pub struct Cached {
    pub extents: LeafExtents,
    /// How many of the changes they show.
    applied: usize,
    /// Whether they mark the leaf as damaged only until its page can be read again. Changes applied to
    /// them release nothing.
    pub is_stand_in: bool,
    /// The reference bit of the clock algorithm.
    pub was_used: bool,
    /// Whether something needs them together with a leaf that is still being read.
    pub is_awaited: bool,
    /// The time in their entry in the cache's queue. Other entries of this leaf are left from earlier loads.
    pub stays_until: Option<Time>,
}

#[derive(Default)]
pub struct Leaf {
    pub saved: SavedLeaf,
    /// Stands for one more change, which zeroes the whole leaf, until the leaf is next edited. A trim of
    /// a chunk has thousands of leaves, and to allocate a change for each would make its turn too long.
    pub is_trimmed: bool,
    pub cached: Option<Box<Cached>>,
    /// As of the settled changes.
    pub occupancy: Occupancy,
    /// How many of the changes are settled.
    settled: u32,
    /// The blocks that the unsettled changes put, and so about how many they will release.
    pub unsettled_blocks: u32,
    /// Its place among the leaves with changes.
    pub listed_as: Option<NonZeroU64>,
    /// Whether it is in the queue of leaves with work due.
    pub is_due: bool,
    /// Whether its page found no room. Its changes then stay in the journal, outside the budget of changes.
    pub is_deferred: bool,
    /// Whether to write it although it has few changes.
    pub must_write: bool,
    /// Whether to write it if that takes no more space than it frees.
    pub should_condense: bool,
    /// Whether its page is known to be one zero extent over all of it. It is learnt when the page is written or read.
    pub page_hides_all: bool,
    /// Zero unless the last read of its page failed. It then counts the retries at which the disk read other blocks.
    pub failed_reads: u16,
    /// Whether background work leaves it alone until it is time to read its page again.
    pub awaits_retry: bool,
    /// The pieces of its page that had been released when it was last evicted. If the page is lost, they
    /// must not be released again with the rest.
    pub released: Box<[Run]>,
}

impl Leaf {
    pub fn new(saved: SavedLeaf) -> Self {
        let occupancy = saved.page.as_ref().map_or_else(Occupancy::default, |page| page.occupancy);
        let unsettled_blocks = saved.changes.iter().filter_map(LeafChange::run).map(|run| run.len).sum();
        Self { saved, occupancy, unsettled_blocks, ..Self::default() }
    }

    pub fn push(&mut self, change: LeafChange) {
        if let LeafChange::Put(extent) = &change {
            self.saved.top_stamp = self.saved.top_stamp.max(extent.stamp);
            self.unsettled_blocks += extent.piece.run().len;
        }
        let changes = &mut self.saved.changes;
        if changes.len() == changes.capacity() {
            // Most leaves of a large store have one or two.
            changes.reserve_exact(1 + changes.len() / 2);
        }
        changes.push(change);
    }

    /// Whether one zero extent is known to cover all of `span`, so that another would add nothing.
    pub fn hides(&self, span: &Span) -> bool {
        let covers =
            |extent: Extent| extent.is_zero() && extent.start <= span.start && span.end <= extent.end();
        if let Some(extents) = self.current() {
            return extents.within(span.clone()).next().is_some_and(covers);
        }
        let overlaps =
            |change: &&LeafChange| change.span().start < span.end && span.start < change.span().end;
        let last = self.saved.changes.iter().rev().take(SEARCHED_CHANGES).find(overlaps);
        let is_hidden = match last {
            Some(change) => matches!(change, &LeafChange::Put(extent) if covers(extent)),
            None => self.page_hides_all && self.saved.changes.is_empty(),
        };
        is_hidden && !self.is_trimmed
    }

    /// Turns `is_trimmed` into a change. `span` is the leaf's.
    pub fn expand_trim(&mut self, span: Span) {
        if std::mem::take(&mut self.is_trimmed) {
            self.push(LeafChange::Zero(span));
        }
    }

    pub fn change_count(&self) -> usize {
        self.saved.changes.len() + usize::from(self.is_trimmed)
    }

    /// What the journal should say of it. `span` is the leaf's.
    pub fn to_saved(&self, span: Span) -> SavedLeaf {
        let mut saved = self.saved.clone();
        saved.changes.extend(self.is_trimmed.then_some(LeafChange::Zero(span)));
        saved
    }

    /// Whether its extents can be had without a read.
    pub fn is_loaded(&self) -> bool {
        self.cached.is_some() || self.saved.page.is_none()
    }

    /// Its extents, if they are in memory and show every change.
    pub fn current(&self) -> Option<&LeafExtents> {
        self.cached
            .as_ref()
            .filter(|cached| cached.applied == self.change_count())
            .map(|cached| &cached.extents)
    }

    pub fn has_stand_in(&self) -> bool {
        self.cached.as_ref().is_some_and(|cached| cached.is_stand_in)
    }

    pub fn should_be_written(&self) -> bool {
        self.should_condense || self.needs_writing()
    }

    /// Whether it should be written even if that takes space.
    pub fn needs_writing(&self) -> bool {
        self.must_write
            || self.saved.changes.len() >= MOST_CHANGES
            || self.current().is_some_and(|it| it.len() == 0)
    }

    /// Takes the extents of its page.
    pub fn load(&mut self, extents: LeafExtents, is_stand_in: bool) {
        self.page_hides_all |= extents.hides_all();
        self.cached = Some(Box::new(Cached {
            extents,
            applied: 0,
            is_stand_in,
            was_used: false,
            is_awaited: false,
            stays_until: None,
        }));
    }

    pub fn evict(&mut self) {
        if let Some(cached) = self.cached.take() {
            self.released = cached.extents.into_dropped().into();
        }
    }

    /// Applies the first `count` changes to a leaf that is loaded and starts at sector `first`.
    pub fn settle(&mut self, first: u32, count: usize, mut release: impl FnMut(Run)) -> &LeafExtents {
        if self.cached.is_none() {
            assert!(self.saved.page.is_none(), "only a leaf that is loaded can be settled");
            self.load(LeafExtents::empty(first), false);
        }
        let cached = self.cached.as_mut().expect("it is loaded");
        for (place, change) in self.saved.changes.iter().enumerate().take(count).skip(cached.applied) {
            let is_first_time = place >= self.settled as usize && !cached.is_stand_in;
            let release = |run| {
                if is_first_time {
                    release(run)
                }
            };
            change.apply_to(&mut cached.extents, release);
            if is_first_time {
                self.settled += 1;
                self.unsettled_blocks -= change.run().map_or(0, |run| run.len);
                self.occupancy = cached.extents.occupancy();
            }
        }
        (cached.applied, cached.was_used) = (cached.applied.max(count), true);
        &cached.extents
    }

    /// Alters its current extents in a way that no change describes. It must then be restated at once.
    pub fn rewrite(&mut self, alter: impl FnOnce(&mut LeafExtents)) {
        let extents = &mut self.cached.as_mut().expect("it is current").extents;
        alter(extents);
        self.occupancy = extents.occupancy();
    }

    /// Describes its current extents by another page or other changes, and gives the old page.
    pub fn restate(&mut self, page: Option<LeafPage>, changes: Vec<LeafChange>) -> Option<LeafPage> {
        let cached = self.cached.as_mut().expect("it is current");
        (cached.applied, self.released, self.failed_reads) = (changes.len(), Box::default(), 0);
        (self.is_deferred, self.should_condense) = (false, false);
        (self.settled, self.must_write, self.saved.changes) = (changes.len() as u32, false, changes);
        std::mem::replace(&mut self.saved.page, page)
    }
}
