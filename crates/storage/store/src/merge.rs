//! Merges each deleted layer into its child, in the background.
//!
//! A step moves one leaf: the child takes over the extents that it does not cover, and its leaf is
//! written; then the parent's leaf is removed. The child reads the same before, between and after these
//! two records, and to repeat a step changes nothing, so a crash needs no cursor. When the parent has no
//! leaf left, the child takes over its stamps and its parent. No payload is read or moved.

use std::time::Duration;

use parvol_io::Disk;
use parvol_types::{Index, Time};

use crate::Store;
use crate::index::{LayerId, LeafChange, LeafExtents, LeafKey};
use crate::layout::{CHUNK_SECTORS, Extent, Run, blocks_for};
use crate::record::Record;

/// How many stamps of zeroed space one step copies.
const STAMPS_PER_STEP: usize = 64;
/// The pause after a leaf. A full one takes a few hundred microseconds, which clients' writes wait for.
const PAUSE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Merge {
    /// The child and the parent whose stamps are being copied, and the sector at which that goes on.
    stamps_from: Option<((LayerId, LayerId), u32)>,
    /// The room that the last step wanted and did not find.
    wanted_blocks: u64,
    pauses_until: Time,
}

enum Step {
    Leaf { child: LeafKey, parent: LeafKey },
    Finish { child: LayerId, parent: LayerId },
}

impl<D: Disk> Store<D> {
    /// When the next step can be taken, unless it waits for the disk or for room.
    pub(crate) fn merge_deadline(&self) -> Option<Time> {
        let is_loading = |step: Step| match step {
            Step::Leaf { child, parent } => self.paging.is_loading(child) || self.paging.is_loading(parent),
            Step::Finish { .. } => false,
        };
        let can_go_on = self.next_merge_step().is_some_and(|step| !is_loading(step))
            && self.write_queues.may_start_bulk()
            && self.is_index_output_short()
            && self.has_room_to_gain(self.merge.wanted_blocks);
        can_go_on.then_some(self.merge.pauses_until)
    }

    pub(crate) fn advance_merge(&mut self) {
        let Some(step) = self.next_merge_step() else { return };
        if let Step::Leaf { child, parent } = step {
            [child, parent].into_iter().for_each(|key| self.state.index.keep_cached(key));
        }
        match step {
            _ if self.merge_deadline().is_none_or(|due| self.now < due) => {}
            Step::Leaf { child, parent } => self.merge_leaf(child, parent),
            Step::Finish { child, parent } => self.finish_merge(child, parent),
        }
    }

    /// Passes over leaves whose pages cannot be read for now.
    fn next_merge_step(&self) -> Option<Step> {
        let index = &self.state.index;
        let is_blocked = |key: &LeafKey| index.leaf(*key).is_some_and(|leaf| leaf.awaits_retry);
        index.merges().find_map(|(child, parent)| {
            let leaves = &index.layer(parent).leaves;
            if leaves.is_empty() {
                return Some(Step::Finish { child, parent });
            }
            let mut pairs = leaves.keys().map(|&first| [child, parent].map(|layer| LeafKey { layer, first }));
            let [child, parent] = pairs.find(|pair| !pair.iter().any(is_blocked))?;
            Some(Step::Leaf { child, parent })
        })
    }

    fn merge_leaf(&mut self, child: LeafKey, parent: LeafKey) {
        let extents = [child, parent].map(|key| self.extents_to_merge(key));
        let [Some(own), Some(inherited)] = extents else { return };
        // Each of the child's extents can cut one of the parent's in two.
        let blocks = 2 * blocks_for(LeafExtents::page_bytes_for(inherited.len() + 2 * own.len()) as u64);
        if !self.has_room_to_gain(blocks) {
            self.merge.wanted_blocks = blocks;
            return;
        }
        (self.merge.wanted_blocks, self.merge.pauses_until) = (0, self.now + PAUSE);

        let top_stamp = self.state.index.leaf(parent).expect("it was just settled").saved.top_stamp;
        self.state.index.edit(child, |leaf| leaf.saved.top_stamp = leaf.saved.top_stamp.max(top_stamp));
        self.settle_leaf(child);
        let mut moved = Vec::new();
        self.state.index.edit(child, |leaf| leaf.rewrite(|it| it.inherit(&inherited, |run| moved.push(run))));
        if planted!(MergeRemovesParentFirst) {
            self.empty_leaf(parent, moved);
            return self.replace_page(child);
        }
        self.replace_page(child);
        self.empty_leaf(parent, moved);

        // Zero extents can go only now: until the last record, a crash would have uncovered the parent's data.
        let extents = self.state.index.leaf(child).and_then(|leaf| leaf.current());
        if extents.is_some_and(|it| it.within(child.span()).any(Extent::is_zero))
            && !self.state.index.has_leaf_below(child)
            && self.has_room_to_gain(blocks)
        {
            self.state.index.edit(child, |leaf| leaf.rewrite(LeafExtents::drop_zero_extents));
            self.replace_page(child);
        }
    }

    /// A leaf's extents, or `None` if it must be read first, which this starts.
    fn extents_to_merge(&mut self, key: LeafKey) -> Option<Vec<Extent>> {
        if self.state.index.leaf(key).is_none() {
            return Some(Vec::new());
        }
        self.drop_stand_in(key);
        let extents = self.settle_leaf(key).map(|extents| extents.within(key.span()).collect());
        if extents.is_none() {
            self.load(key);
        }
        extents
    }

    /// Removes a leaf that is settled. It releases all that it refers to but the `moved` pieces, whose pins
    /// have passed to its child.
    fn empty_leaf(&mut self, key: LeafKey, mut moved: Vec<Run>) {
        let mut runs = Vec::new();
        self.state.index.edit(key, |leaf| {
            leaf.push(LeafChange::Zero(key.span()));
            leaf.settle(key.first, leaf.change_count(), |run| runs.push(run));
        });
        runs.sort_unstable();
        moved.sort_unstable();
        let mut moved = moved.into_iter().peekable();
        for run in runs.into_iter().filter(|run| moved.next_if_eq(run).is_none()) {
            self.space.release(run, self.journal.next_position());
        }
        assert!(moved.next().is_none(), "a child inherits only what its parent refers to");
        self.replace_page(key);
    }

    fn finish_merge(&mut self, child: LayerId, parent: LayerId) {
        let resumed = self.merge.stamps_from.take().filter(|&(pair, _)| pair == (child, parent));
        let span = resumed.map_or(0, |(_, from)| from)..CHUNK_SECTORS;
        let stamps =
            self.state.index.layer(parent).zeroed.within(span).filter(|&(_, stamp)| stamp > Index(0));
        let stamps: Vec<_> = stamps.take(STAMPS_PER_STEP).collect();
        let Some((last, _)) = stamps.last() else {
            self.issue(Record::Parent { layer: child, parent: self.state.index.parent(parent) });
            return self.state.index.orphan(parent);
        };
        self.merge.stamps_from = Some(((child, parent), last.end));
        stamps.into_iter().for_each(|(span, stamp)| self.issue(Record::Zeroed { layer: child, span, stamp }));
    }
}
