//! The block maps of all chunks, with a bounded part of them in memory.
//!
//! Each map is a chain of [`Layer`]s of leaves. The journal holds every leaf's place and recent changes, so
//! replay reads no leaf. It also holds how often the leaves' pages refer to each block, from which
//! free space follows. This module does no I/O: `paging` reads and writes the pages.

mod cache;
mod extents;
mod inline;
mod layer;
mod leaf;
mod parents;
mod queue;
mod sizes;
mod walks;
mod work;
mod zeroed_ranges;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use parvol_types::Index;

use self::cache::Cache;
pub use self::extents::{LEAF_SECTORS, LOST_PAGES, LeafExtents, Occupancy};
pub use self::inline::MOST_INLINE_CHANGES;
pub use self::layer::Layer;
use self::layer::leaf_start;
pub use self::leaf::{Leaf, LeafChange, LeafPage, SavedLeaf};
pub use self::parents::{Parent, overlay};
pub use self::work::Wanted;
use self::work::Work;
use crate::layout::{Extent, Run, Span};
use crate::record::Position;
use crate::space::{Counts, Space};

/// Generous guesses at the size of encodings, from which the journal's reserve is worked out.
pub const CHANGE_BYTES: u64 = 28;
pub const LEAF_BYTES: u64 = 24;
const PIECE_BYTES: u64 = 14;
const STEP_BYTES: u64 = 32;
pub const PARENT_BYTES: u64 = 32;
/// A trim of more leaves than this is settled in the background.
const LEAVES_SETTLED_AT_ONCE: usize = 2;

/// Names a layer by the position of the record that made it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LayerId(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct LeafKey {
    pub layer: LayerId,
    /// The leaf's first sector in the chunk.
    pub first: u32,
}

impl LeafKey {
    pub fn span(self) -> Span {
        self.first..self.first + LEAF_SECTORS
    }
}

/// Receives the pieces that are released when changes are settled (see [`leaf`]).
pub struct Releases<'a> {
    pub space: &'a mut Space,
    /// No change that is being settled is later than this.
    pub position: Position,
}

/// Sums over leaves.
#[derive(Clone, Copy, Default)]
pub struct Totals {
    pub leaves: u64,
    pub changes: u64,
    /// Those of `changes` that are in leaves whose pages cannot be read.
    pub blocked_changes: u64,
    /// Those of the other `changes` that are in [deferred](Leaf::is_deferred) leaves.
    pub deferred_changes: u64,
    pub page_pieces: u64,
    /// Without those of leaves whose pages cannot be read, which no work on the index would release.
    pub unsettled_blocks: u64,
    /// Likewise, since compaction can do nothing about theirs.
    pub waste_sectors: u64,
    pub cached_bytes: u64,
}

impl Totals {
    fn of(leaf: &Leaf) -> Self {
        let (changes, is_blocked) = (leaf.saved.changes.len() as u64, leaf.failed_reads > 0);
        Self {
            leaves: 1,
            changes,
            blocked_changes: if is_blocked { changes } else { 0 },
            deferred_changes: if leaf.is_deferred && !is_blocked { changes } else { 0 },
            page_pieces: leaf.saved.page.as_ref().map_or(0, |page| page.pieces.len() as u64),
            unsettled_blocks: if is_blocked { 0 } else { leaf.unsettled_blocks.into() },
            waste_sectors: if is_blocked { 0 } else { leaf.occupancy.waste_sectors.into() },
            cached_bytes: leaf.cached.as_ref().map_or(0, |cached| cached.extents.memory_bytes() as u64),
        }
    }

    fn replace(&mut self, old: Self, new: Self) {
        self.leaves = self.leaves + new.leaves - old.leaves;
        self.changes = self.changes + new.changes - old.changes;
        self.blocked_changes = self.blocked_changes + new.blocked_changes - old.blocked_changes;
        self.deferred_changes = self.deferred_changes + new.deferred_changes - old.deferred_changes;
        self.page_pieces = self.page_pieces + new.page_pieces - old.page_pieces;
        self.unsettled_blocks = self.unsettled_blocks + new.unsettled_blocks - old.unsettled_blocks;
        self.waste_sectors = self.waste_sectors + new.waste_sectors - old.waste_sectors;
        self.cached_bytes = self.cached_bytes + new.cached_bytes - old.cached_bytes;
    }
}

#[derive(Default)]
pub struct BlockIndex {
    layers: BTreeMap<LayerId, Layer>,
    parents: BTreeMap<LayerId, Parent>,
    /// The same links, as pairs of parent and child.
    children: BTreeSet<(LayerId, LayerId)>,
    /// The layers whose parents have been deleted.
    merging: BTreeSet<LayerId>,
    /// How many references the leaves' pages have to each block.
    pub page_references: Counts,
    totals: Totals,
    sizes: sizes::SizeCache,
    zeroed_ranges: u64,
    cache: Cache,
    work: Work,
    /// How much waste leaves have gained in all, whatever they have lost.
    waste_sectors_made: u64,
}

impl BlockIndex {
    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    pub fn waste_sectors_made(&self) -> u64 {
        self.waste_sectors_made
    }

    /// About how long its part of a checkpoint would be.
    pub fn checkpoint_bytes(&self) -> u64 {
        let (Totals { leaves, changes, page_pieces, .. }, (words, shared)) =
            (self.totals, self.page_references.size());
        leaves * LEAF_BYTES
            + changes * CHANGE_BYTES
            + page_pieces * PIECE_BYTES
            + self.zeroed_ranges * STEP_BYTES
            + self.parents.len() as u64 * PARENT_BYTES
            + (words + shared) * 8
    }

    /// A layer, which is empty if it does not exist.
    pub fn layer(&self, id: LayerId) -> &Layer {
        static EMPTY: Layer = Layer {
            top_stamp: Index(0),
            leaves: BTreeMap::new(),
            zeroed: zeroed_ranges::ZeroedRanges::new(),
            data_bytes: 0,
            is_orphan: false,
        };
        self.layers.get(&id).unwrap_or(&EMPTY)
    }

    pub fn layer_from(&self, id: LayerId) -> Option<LayerId> {
        self.layers.range(id..).next().map(|(&id, _)| id)
    }

    pub fn leaf(&self, key: LeafKey) -> Option<&Leaf> {
        self.layers.get(&key.layer)?.leaves.get(&key.first)
    }

    /// The first leaf from `key` on, in any layer.
    pub fn leaf_from(&self, key: LeafKey) -> Option<(LeafKey, &Leaf)> {
        self.layers.range(key.layer..).find_map(|(&id, layer)| {
            let (&first, leaf) = layer.leaves.range(if id == key.layer { key.first } else { 0 }..).next()?;
            Some((LeafKey { layer: id, first }, leaf))
        })
    }

    /// The leaves of all layers that have a wanted page.
    pub fn leaves_with_page(&self, is_wanted: impl Fn(&LeafPage) -> bool) -> Vec<LeafKey> {
        let next = |(key, _): &(LeafKey, _)| self.leaf_from(LeafKey { first: key.span().end, ..*key });
        let leaves = std::iter::successors(self.leaf_from(LeafKey::default()), next);
        leaves
            .filter(|(_, leaf)| leaf.saved.page.as_ref().is_some_and(&is_wanted))
            .map(|(key, _)| key)
            .collect()
    }

    /// Changes a leaf, making it if need be, and keeps the totals and the queues in step.
    pub fn edit<T>(&mut self, key: LeafKey, change: impl FnOnce(&mut Leaf) -> T) -> T {
        let layer = self.layers.entry(key.layer).or_default();
        let mut old = Totals::default();
        let leaf = layer.leaves.entry(key.first).and_modify(|leaf| old = Totals::of(leaf)).or_default();
        let (old_bytes, was_due, was_deferred) = (leaf.occupancy.data_bytes, leaf.is_due, leaf.is_deferred);
        leaf.expand_trim(key.span());
        let result = change(leaf);
        layer.top_stamp = layer.top_stamp.max(leaf.saved.top_stamp);
        let new = Totals::of(leaf);
        self.totals.replace(old, new);
        self.waste_sectors_made += new.waste_sectors.saturating_sub(old.waste_sectors);
        layer.data_bytes = layer.data_bytes + u64::from(leaf.occupancy.data_bytes) - u64::from(old_bytes);
        let is_resized = leaf.occupancy.data_bytes != old_bytes;
        if old.cached_bytes == 0 && new.cached_bytes > 0 {
            self.cache.admit(key);
        }
        self.work.due.extend((leaf.is_due && !was_due).then_some(key));
        self.work.relist(key, leaf);
        if new.unsettled_blocks != old.unsettled_blocks {
            self.work.set_unsettled(key, new.unsettled_blocks > 0);
        }
        if leaf.is_deferred != was_deferred {
            self.work.set_deferred(key, leaf.is_deferred);
        }
        if is_resized && self.child(key.layer).is_some() {
            self.forget_sizes(key.layer);
        }
        result
    }

    /// Maps an extent. Without `releases`, as in replay, nothing is pinned or settled.
    pub fn put(&mut self, layer: LayerId, extent: Extent, mut releases: Option<&mut Releases>) {
        // The space that a trim replaces is wanted back.
        let is_settled_soon = self.cache.has_room(self.totals.cached_bytes) || extent.is_zero();
        for first in (leaf_start(extent.start)..extent.end()).step_by(LEAF_SECTORS as usize) {
            let key = LeafKey { layer, first };
            self.edit(key, |leaf| {
                leaf.push(LeafChange::Put(extent.clip(key.span()).expect("the leaf was chosen to overlap")));
                let Some(releases) = &mut releases else { return };
                releases.space.pin(extent.piece.run());
                if leaf.is_loaded() {
                    settle(key, leaf, releases);
                }
                leaf.is_due |= leaf.should_be_written() || is_settled_soon && !leaf.is_loaded();
            });
        }
    }

    /// Unmaps a span. Its space is wanted back, so the leaves are settled soon.
    pub fn zero(&mut self, layer: LayerId, span: Span, stamp: Index, mut releases: Option<&mut Releases>) {
        let is_short = self.layer(layer).overlapping(&span).nth(LEAVES_SETTLED_AT_ONCE).is_none();
        let mut edited = Vec::new();
        for (first, leaf) in self.layers.entry(layer).or_default().overlapping_mut(&span) {
            let key = LeafKey { layer, first };
            if is_short || releases.is_none() || first < span.start || span.end < key.span().end {
                edited.push(key);
            } else {
                leaf.is_trimmed = true;
                self.work.due.extend((!std::mem::replace(&mut leaf.is_due, true)).then_some(key));
            }
        }
        for key in edited {
            self.edit(key, |leaf| {
                leaf.push(LeafChange::Zero(span.start.max(key.first)..span.end.min(key.span().end)));
                match &mut releases {
                    Some(releases) if is_short && leaf.is_loaded() => {
                        settle(key, leaf, releases);
                        leaf.is_due |= leaf.should_be_written();
                    }
                    Some(_) => leaf.is_due = true,
                    None => {}
                }
            });
        }
        self.note_zeroed(layer, span, stamp);
    }

    /// Covers a span with zero extents in the leaves that start at these sectors.
    pub fn hide(
        &mut self,
        layer: LayerId,
        span: Span,
        stamp: Index,
        leaves: &[u32],
        mut releases: Option<&mut Releases>,
    ) {
        for &first in leaves {
            let part = span.start.max(first)..span.end.min(first + LEAF_SECTORS);
            // Version 0.2.0 also lists the leaves in which a trim only repeats an earlier one.
            if !self.hides(LeafKey { layer, first }, &span) {
                self.put(layer, Extent::zero(part, stamp), releases.as_deref_mut());
            }
        }
        self.note_zeroed(layer, span, stamp);
    }

    /// Whether a leaf has a zero extent over all of its part of `span`.
    pub fn hides(&self, key: LeafKey, span: &Span) -> bool {
        self.leaf(key)
            .is_some_and(|leaf| leaf.hides(&(span.start.max(key.first)..span.end.min(key.span().end))))
    }

    fn note_zeroed(&mut self, layer: LayerId, span: Span, stamp: Index) {
        self.edit_zeroed(layer, |layer| {
            layer.note_zeroed(span, stamp);
            layer.bound_zeroed();
        });
    }

    pub fn edit_zeroed(&mut self, id: LayerId, change: impl FnOnce(&mut Layer)) {
        let layer = self.layers.entry(id).or_default();
        self.zeroed_ranges -= layer.zeroed.len() as u64;
        change(layer);
        self.zeroed_ranges += layer.zeroed.len() as u64;
    }

    /// Settles a leaf and gives its extents, unless it does not exist or must be read first.
    pub fn settle(&mut self, key: LeafKey, releases: &mut Releases) -> Option<&LeafExtents> {
        self.leaf(key).filter(|leaf| leaf.is_loaded())?;
        self.edit(key, |leaf| settle(key, leaf, releases));
        self.leaf(key)?.current()
    }

    /// Replaces all that is known of a leaf, as replay does.
    pub fn restore(&mut self, key: LeafKey, saved: SavedLeaf) {
        let is_empty = saved.page.is_none() && saved.changes.is_empty();
        self.edit(key, |leaf| leaf.listed_as = std::mem::replace(leaf, Leaf::new(saved)).listed_as);
        if is_empty {
            self.remove_leaf(key);
        }
    }

    /// Forgets a leaf that maps nothing.
    pub fn remove_leaf(&mut self, key: LeafKey) {
        let layer = self.layers.get_mut(&key.layer).expect("the leaf exists");
        let mut leaf = layer.leaves.remove(&key.first).expect("the leaf exists");
        self.work.unlist(&mut leaf);
        self.work.set_deferred(key, false);
        self.totals.replace(Totals::of(&leaf), Totals::default());
        self.drop_if_finished(key.layer);
    }

    /// No chunk has a layer any more. Its leaves are released in the background.
    pub fn orphan(&mut self, id: LayerId) {
        self.set_parent(id, None);
        self.edit_zeroed(id, |layer| (layer.is_orphan, layer.zeroed) = (true, Default::default()));
        self.work.orphans.push_back(LeafKey { layer: id, first: 0 });
        self.drop_if_finished(id);
    }

    fn drop_if_finished(&mut self, id: LayerId) {
        if self.layer(id).is_orphan && self.layer(id).leaves.is_empty() {
            self.layers.remove(&id);
        }
    }

    /// Ends replay. `is_in_use` says which layers have a chunk. Gives a count of everything that the
    /// index refers to.
    pub fn resume(&mut self, is_in_use: impl Fn(LayerId) -> bool) -> Counts {
        let (mut pins, mut changed) = (self.page_references.clone(), Vec::new());
        for (&id, layer) in &mut self.layers {
            for (&first, leaf) in &mut layer.leaves {
                leaf.saved.runs().for_each(|run| pins.add(run));
                let has_trim = leaf
                    .saved
                    .changes
                    .iter()
                    .any(|change| !matches!(change, LeafChange::Put(extent) if !extent.is_zero()));
                leaf.is_due = has_trim || leaf.should_be_written();
                self.work.unlist(leaf);
                let key = LeafKey { layer: id, first };
                self.work.due.extend(leaf.is_due.then_some(key));
                changed.extend((!leaf.saved.changes.is_empty()).then_some((leaf.saved.changes.len(), key)));
            }
        }
        // The journal does not say which leaves changed first. Those with the most changes probably did.
        changed.sort_by_key(|&(changes, _)| Reverse(changes));
        changed.into_iter().for_each(|(_, key)| self.edit(key, |_| {}));
        let layers = self.layers.keys().chain(self.parents.keys()).copied();
        let orphans: BTreeSet<_> = layers.filter(|&id| !is_in_use(id)).collect();
        orphans.into_iter().for_each(|id| self.orphan(id));
        pins
    }
}

fn settle(key: LeafKey, leaf: &mut Leaf, releases: &mut Releases) {
    let release = |run: Run| releases.space.release(run, releases.position);
    leaf.settle(key.first, leaf.saved.changes.len(), release);
}
