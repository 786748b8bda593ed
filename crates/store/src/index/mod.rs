//! The block maps of all chunks, with a bounded part of them in memory.
//!
//! Each map is a [`Layer`] of leaves. The journal holds every leaf's place and recent changes, so
//! opening a store reads no leaf. It also holds how often the leaves' pages refer to each block, from
//! which free space follows. This module does no I/O: `paging` reads and writes the pages.

mod cache;
mod extents;
mod layer;
mod leaf;
mod steps;
mod walks;

use std::collections::{BTreeMap, VecDeque};

use parvol_types::Index;
use serde::{Deserialize, Serialize};

use self::cache::Cache;
pub use self::extents::{LEAF_SECTORS, LeafExtents};
pub use self::layer::Layer;
use self::layer::leaf_start;
pub use self::leaf::{Leaf, LeafChange, LeafPage, SavedLeaf};
use crate::layout::{CHUNK_SECTORS, Extent, Run, Span};
use crate::record::Position;
use crate::space::{Counts, Space};

/// Generous guesses at the size of encodings, from which the journal's reserve is worked out.
const CHANGE_BYTES: u64 = 24;
const LEAF_BYTES: u64 = 24;
const PIECE_BYTES: u64 = 10;
const STEP_BYTES: u64 = 32;
/// A trim of more leaves than this is settled in the background.
const LEAVES_SETTLED_AT_ONCE: usize = 2;

/// Names a block map by the position of the record that made it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LayerId(pub u64);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LeafKey {
    pub layer: LayerId,
    pub first: u32,
}

impl LeafKey {
    pub fn span(self) -> Span {
        self.first..self.first + LEAF_SECTORS
    }
}

/// Where the pieces go that settling releases.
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
    pub page_pieces: u64,
    pub unsettled_blocks: u64,
    pub waste_sectors: u64,
    pub cached_bytes: u64,
}

impl Totals {
    fn of(leaf: &Leaf) -> Self {
        Self {
            leaves: 1,
            changes: leaf.saved.changes.len() as u64,
            page_pieces: leaf.saved.page.as_ref().map_or(0, |page| page.pieces.len() as u64),
            unsettled_blocks: leaf.unsettled_blocks.into(),
            waste_sectors: leaf.occupancy.waste_sectors.into(),
            cached_bytes: leaf.cached.as_ref().map_or(0, |cached| cached.extents.memory_bytes() as u64),
        }
    }

    fn replace(&mut self, old: Self, new: Self) {
        self.leaves = self.leaves + new.leaves - old.leaves;
        self.changes = self.changes + new.changes - old.changes;
        self.page_pieces = self.page_pieces + new.page_pieces - old.page_pieces;
        self.unsettled_blocks = self.unsettled_blocks + new.unsettled_blocks - old.unsettled_blocks;
        self.waste_sectors = self.waste_sectors + new.waste_sectors - old.waste_sectors;
        self.cached_bytes = self.cached_bytes + new.cached_bytes - old.cached_bytes;
    }
}

#[derive(Default)]
pub struct BlockIndex {
    layers: BTreeMap<LayerId, Layer>,
    /// How many references the leaves' pages have to each block.
    pub page_references: Counts,
    totals: Totals,
    steps: u64,
    cache: Cache,
    /// The leaves that have changes, in the order of their first.
    changed: VecDeque<LeafKey>,
    /// The leaves to settle, and perhaps write, soon.
    due: VecDeque<LeafKey>,
    /// For each orphan, where its removal goes on.
    orphans: VecDeque<LeafKey>,
}

impl BlockIndex {
    pub fn totals(&self) -> &Totals {
        &self.totals
    }

    /// About how long its part of a checkpoint would be.
    pub fn checkpoint_bytes(&self) -> u64 {
        let (Totals { leaves, changes, page_pieces, .. }, (words, shared)) =
            (self.totals, self.page_references.size());
        leaves * LEAF_BYTES
            + changes * CHANGE_BYTES
            + page_pieces * PIECE_BYTES
            + self.steps * STEP_BYTES
            + (words + shared) * 8
    }

    /// A layer, which is empty if it does not exist.
    pub fn layer(&self, id: LayerId) -> &Layer {
        static EMPTY: Layer =
            Layer { leaves: BTreeMap::new(), zeroed: steps::Steps::new(), data_bytes: 0, is_orphan: false };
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

    /// Changes a leaf, making it if need be, and keeps the totals and the queues in step.
    pub fn edit<T>(&mut self, key: LeafKey, change: impl FnOnce(&mut Leaf) -> T) -> T {
        let layer = self.layers.entry(key.layer).or_default();
        let mut old = Totals::default();
        let leaf = layer.leaves.entry(key.first).and_modify(|leaf| old = Totals::of(leaf)).or_default();
        let (old_bytes, was_due) = (leaf.occupancy.data_bytes, leaf.is_due);
        let result = change(leaf);
        let new = Totals::of(leaf);
        self.totals.replace(old, new);
        layer.data_bytes = layer.data_bytes + u64::from(leaf.occupancy.data_bytes) - u64::from(old_bytes);
        if old.cached_bytes == 0 && new.cached_bytes > 0 {
            self.cache.admit(key);
        }
        self.due.extend((leaf.is_due && !was_due).then_some(key));
        if new.changes > 0 && !std::mem::replace(&mut leaf.is_listed, true) {
            self.changed.push_back(key);
        }
        result
    }

    /// Maps an extent. Without `releases`, as in replay, nothing is pinned or settled.
    pub fn put(&mut self, layer: LayerId, extent: Extent, mut releases: Option<&mut Releases>) {
        let has_spare_memory = self.cache.has_room(self.totals.cached_bytes);
        for first in (leaf_start(extent.start)..extent.end()).step_by(LEAF_SECTORS as usize) {
            let key = LeafKey { layer, first };
            self.edit(key, |leaf| {
                leaf.push(LeafChange::Put(extent.clip(key.span()).expect("the leaf was chosen to overlap")));
                let Some(releases) = &mut releases else { return };
                releases.space.pin(extent.piece.run());
                if leaf.is_loaded() {
                    settle(key, leaf, releases);
                }
                leaf.is_due |= leaf.should_be_written() || has_spare_memory && !leaf.is_loaded();
            });
        }
    }

    /// Unmaps a span. Its space is wanted back, so the leaves are settled soon.
    pub fn zero(&mut self, layer: LayerId, span: Span, stamp: Index, mut releases: Option<&mut Releases>) {
        let firsts: Vec<u32> = self.layer(layer).overlapping(&span).map(|(first, _)| first).collect();
        for &first in &firsts {
            let key = LeafKey { layer, first };
            self.edit(key, |leaf| {
                leaf.push(LeafChange::Zero(span.start.max(first)..span.end.min(key.span().end)));
                match &mut releases {
                    Some(releases) if leaf.is_loaded() && firsts.len() <= LEAVES_SETTLED_AT_ONCE => {
                        settle(key, leaf, releases);
                        leaf.is_due |= leaf.should_be_written();
                    }
                    Some(_) => leaf.is_due = true,
                    None => {}
                }
            });
        }
        self.edit_zeroed(layer, |layer| {
            layer.zeroed.raise(span, stamp);
            layer.bound_zeroed();
        });
    }

    pub fn edit_zeroed(&mut self, id: LayerId, change: impl FnOnce(&mut Layer)) {
        let layer = self.layers.entry(id).or_default();
        self.steps -= layer.zeroed.len() as u64;
        change(layer);
        self.steps += layer.zeroed.len() as u64;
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
        self.edit(key, |leaf| leaf.is_listed = std::mem::replace(leaf, Leaf::new(saved)).is_listed);
        if is_empty {
            self.remove_leaf(key);
        }
    }

    /// Forgets a leaf that maps nothing.
    pub fn remove_leaf(&mut self, key: LeafKey) {
        let layer = self.layers.get_mut(&key.layer).expect("the leaf exists");
        let leaf = layer.leaves.remove(&key.first).expect("the leaf exists");
        self.totals.replace(Totals::of(&leaf), Totals::default());
        self.drop_if_finished(key.layer);
    }

    /// A layer's chunk is gone. Its leaves are released in the background.
    pub fn orphan(&mut self, id: LayerId) {
        self.edit_zeroed(id, |layer| (layer.is_orphan, layer.zeroed) = (true, Default::default()));
        self.orphans.push_back(LeafKey { layer: id, first: 0 });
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
        let mut pins = self.page_references.clone();
        for (&id, layer) in &mut self.layers {
            for (&first, leaf) in &mut layer.leaves {
                leaf.saved.runs().for_each(|run| pins.add(run));
                let has_trim = leaf.saved.changes.iter().any(|change| matches!(change, LeafChange::Zero(_)));
                leaf.is_due = has_trim || leaf.should_be_written();
                self.due.extend(leaf.is_due.then_some(LeafKey { layer: id, first }));
            }
        }
        let orphans: Vec<_> = self.layers.keys().copied().filter(|&id| !is_in_use(id)).collect();
        orphans.into_iter().for_each(|id| self.orphan(id));
        pins
    }

    /// The leaves that have changes, oldest first, and some that no longer have.
    pub fn changed(&self) -> &VecDeque<LeafKey> {
        &self.changed
    }

    /// Whether [`Self::next_work`] has any to give.
    pub fn has_work(&self, is_over_budget: bool) -> bool {
        !self.due.is_empty() || !self.orphans.is_empty() || is_over_budget && !self.changed.is_empty()
    }

    /// A leaf to settle and, if it [should be](Leaf::should_be_written), to write. It may give none
    /// although there is more work.
    pub fn next_work(&mut self, is_over_budget: bool) -> Option<LeafKey> {
        if let Some(key) = self.due.pop_front() {
            self.leaf(key)?;
            self.edit(key, |leaf| leaf.is_due = false);
            Some(key)
        } else if is_over_budget && let Some(key) = self.changed.pop_front() {
            // Not through `edit`, which would list it again.
            let leaf = self.layers.get_mut(&key.layer)?.leaves.get_mut(&key.first)?;
            (leaf.is_listed, leaf.must_write) = (false, !leaf.saved.changes.is_empty());
            leaf.must_write.then_some(key)
        } else {
            let from = self.orphans.pop_front()?;
            let (first, _) = self.layer(from.layer).overlapping(&(from.first..CHUNK_SECTORS)).next()?;
            let key = LeafKey { first, ..from };
            self.orphans.push_front(LeafKey { first: key.span().end, ..from });
            self.edit(key, |leaf| leaf.push(LeafChange::Zero(key.span())));
            Some(key)
        }
    }
}

fn settle(key: LeafKey, leaf: &mut Leaf, releases: &mut Releases) {
    let release = |run: Run| releases.space.release(run, releases.position);
    leaf.settle(key.first, leaf.saved.changes.len(), release);
}
