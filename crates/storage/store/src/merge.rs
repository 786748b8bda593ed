//! Makes one layer of each deleted layer and its child, in the background.
//!
//! A step moves one leaf from one of them, the *source*, to the other: the *target*'s leaf is written with what is
//! visible of both, and then the source's is removed. The child reads the same before, between and after these two
//! records, and to repeat a step changes nothing, so a crash needs no cursor. When the source has no leaf left, the
//! target takes over its stamps and its place in the chain. No payload is read or moved.
//!
//! The source is the layer with fewer leaves, so deleting the oldest snapshot costs only as much as changed after
//! it. A top layer is never the source, since it keeps gaining leaves.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_io::Disk;
use parvol_types::{Index, Time};

use crate::Store;
use crate::checkpoint::RESERVE_FACTOR;
use crate::index::{CHANGE_BYTES, LayerId, LeafChange, LeafExtents, LeafKey, Parent};
use crate::layout::{BLOCK_BYTES, CHUNK_SECTORS, Extent, Run, blocks_for};
use crate::paging::LARGEST_PAGES_BLOCKS;
use crate::record::Record;

/// How many stamps of zeroed space one step copies.
const STAMPS_PER_STEP: usize = 64;
/// The pause after a leaf. A full one takes a few hundred microseconds, which clients' writes wait for.
const PAUSE: Duration = Duration::from_millis(1);

#[derive(Default)]
pub struct Merge {
    /// The pair whose stamps are being copied, and the sector at which that goes on.
    stamps_from: Option<(Pair, u32)>,
    /// By child, the merges that have left out leaves for lack of room.
    passes: BTreeMap<LayerId, Pass>,
    /// The room that the last step wanted and did not find.
    wanted_blocks: u64,
    pauses_until: Time,
}

/// A walk of a full store over a source's leaves, which moves only those that free as much as they take.
#[derive(Default)]
struct Pass {
    next_sector: u32,
    /// Whether there has been a trim since it began, which calls for another.
    is_stale: bool,
}

impl Merge {
    /// A trim has raised stamps in a layer, and may have hidden more of its parent.
    pub fn note_trim(&mut self, layer: LayerId) {
        self.stamps_from.take_if(|(pair, _)| pair.source == layer);
        self.passes.entry(layer).and_modify(|pass| pass.is_stale = true);
    }
}

/// A deleted layer and its child, in either order.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Pair {
    source: LayerId,
    target: LayerId,
}

impl Pair {
    fn child(self) -> LayerId {
        self.source.max(self.target)
    }

    /// The source's leaf and the target's.
    fn keys(self, first: u32) -> [LeafKey; 2] {
        [self.source, self.target].map(|layer| LeafKey { layer, first })
    }
}

#[derive(Clone, Copy)]
enum Step {
    Leaf(u32),
    PassAgain,
    Finish,
}

/// A target's leaf as a step leaves it.
struct Merged {
    extents: LeafExtents,
    /// The pieces that it takes over from the source.
    moved: Vec<Run>,
    /// Those of its own that it no longer refers to.
    released: Vec<Run>,
}

fn total_bytes(runs: impl IntoIterator<Item = Run>) -> u64 {
    runs.into_iter().map(|run| run.len_bytes() as u64).sum()
}

impl<D: Disk> Store<D> {
    /// When the next step can be taken, unless it waits for the disk or for room.
    pub(crate) fn merge_deadline(&self) -> Option<Time> {
        let is_ready = match self.next_merge_step()? {
            (pair, Step::Leaf(first)) => !pair.keys(first).into_iter().any(|key| self.paging.is_loading(key)),
            _ => true,
        };
        let can_go_on = is_ready
            && self.write_queues.may_start_bulk()
            && self.is_index_output_short()
            && self.has_room_to_gain(self.merge.wanted_blocks);
        can_go_on.then_some(self.merge.pauses_until)
    }

    pub(crate) fn advance_merge(&mut self) {
        let Some((pair, step)) = self.next_merge_step() else { return };
        if let Step::Leaf(first) = step {
            pair.keys(first).into_iter().for_each(|key| self.state.index.keep_cached(key));
        }
        match step {
            _ if self.merge_deadline().is_none_or(|due| self.now < due) => {}
            Step::Leaf(first) => self.merge_leaf(pair, first),
            Step::PassAgain => _ = self.merge.passes.remove(&pair.child()),
            Step::Finish => self.finish_merge(pair),
        }
    }

    /// Passes over leaves whose pages cannot be read for now.
    fn next_merge_step(&self) -> Option<(Pair, Step)> {
        let index = &self.state.index;
        let is_blocked = |key: LeafKey| index.leaf(key).is_some_and(|leaf| leaf.awaits_retry);
        let leaves = |layer| &index.layer(layer).leaves;
        index.merges().find_map(|(child, parent)| {
            let pair = if index.child(child).is_some() && leaves(child).len() < leaves(parent).len() {
                Pair { source: child, target: parent }
            } else {
                Pair { source: parent, target: child }
            };
            if leaves(pair.source).is_empty() {
                return Some((pair, Step::Finish));
            }
            let pass =
                self.merge.passes.get(&child).filter(|_| !self.has_room_to_spend(LARGEST_PAGES_BLOCKS));
            let mut left = leaves(pair.source).range(pass.map_or(0, |pass| pass.next_sector)..);
            match left.find(|&(&first, _)| !pair.keys(first).into_iter().any(is_blocked)) {
                Some((&first, _)) => Some((pair, Step::Leaf(first))),
                None => pass?.is_stale.then_some((pair, Step::PassAgain)),
            }
        })
    }

    fn merge_leaf(&mut self, pair: Pair, first: u32) {
        let [source, target] = pair.keys(first);
        let [Some(given), Some(_)] = [source, target].map(|key| self.extents_to_merge(key)) else { return };
        let merged = self.merged(pair, target, &given);
        let changes = merged.extents.as_changes().map(|changes| changes.len() as u64);
        let blocks = if changes.is_some() { 0 } else { 2 * blocks_for(merged.extents.page_bytes() as u64) };
        let taken_bytes = blocks * BLOCK_BYTES + changes.unwrap_or(0) * CHANGE_BYTES * RESERVE_FACTOR;
        (self.merge.wanted_blocks, self.merge.pauses_until) = (0, self.now + PAUSE);
        if !self.has_room_to_spend(blocks)
            && taken_bytes > self.bytes_freed_by([source, target], &given, &merged)
        {
            self.merge.passes.entry(pair.child()).or_default().next_sector = source.span().end;
            return;
        } else if !self.has_room_to_gain(blocks) {
            self.merge.wanted_blocks = blocks;
            return;
        }

        let Merged { extents, moved, released } = merged;
        let top_stamp = self.state.index.leaf(source).expect("it was just settled").saved.top_stamp;
        self.state.index.edit(target, |leaf| leaf.saved.top_stamp = leaf.saved.top_stamp.max(top_stamp));
        self.settle_leaf(target);
        released.into_iter().for_each(|run| self.space.release(run, self.journal.next_position()));
        if planted!(MergeRemovesParentFirst) {
            self.empty_leaf(source, moved);
            return self.rewrite_leaf(target, |it| *it = extents);
        }
        self.rewrite_leaf(target, |it| *it = extents);
        self.empty_leaf(source, moved);

        // Zero extents can go only now: until the last record, a crash would have uncovered the parent's data.
        let extents = self.state.index.leaf(target).and_then(|leaf| leaf.current());
        if extents.is_some_and(|it| it.within(target.span()).any(Extent::is_zero))
            && !self.state.index.has_leaf_below(target)
            && self.has_room_to_gain(blocks)
        {
            self.rewrite_leaf(target, LeafExtents::drop_zero_extents);
        }
    }

    /// Works out a step, for leaves that have just been settled. `given` are the source's extents.
    fn merged(&self, pair: Pair, target: LeafKey, given: &[Extent]) -> Merged {
        let own = self.state.index.leaf(target).map(|leaf| leaf.current().expect("it was just settled"));
        let mut extents = own.cloned().unwrap_or_else(|| LeafExtents::empty(target.first));
        let (mut moved, mut released) = (Vec::new(), Vec::new());
        if pair.target == pair.child() {
            extents.inherit(given, |run| moved.push(run));
        } else {
            extents.cover_with(given, |run| released.push(run), |run| moved.push(run));
        }
        Merged { extents, moved, released }
    }

    /// What a step gives back: the pages of both leaves, the reserve for their changes, and the hidden pieces.
    fn bytes_freed_by(&self, keys: [LeafKey; 2], given: &[Extent], merged: &Merged) -> u64 {
        let leaves = keys.into_iter().filter_map(|key| self.state.index.leaf(key)).map(|leaf| {
            let page = leaf.saved.page.iter().flat_map(|page| &page.pieces).map(|piece| piece.run());
            total_bytes(page) + leaf.change_count() as u64 * CHANGE_BYTES * RESERVE_FACTOR
        });
        let pieces: BTreeMap<_, _> =
            given.iter().map(|it| ((it.origin(), it.piece), it.piece.run())).collect();
        leaves.sum::<u64>() + total_bytes(pieces.into_values().chain(merged.released.iter().copied()))
            - total_bytes(merged.moved.iter().copied())
    }

    /// Alters a leaf that is settled, and writes it in the form that takes least space.
    pub(crate) fn rewrite_leaf(&mut self, key: LeafKey, alter: impl FnOnce(&mut LeafExtents)) {
        self.state.index.edit(key, |leaf| {
            leaf.rewrite(alter);
            leaf.should_condense = true;
        });
        self.replace_page(key);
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
    /// have passed to the other layer.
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
        assert!(moved.next().is_none(), "a leaf gives only what it refers to");
        self.replace_page(key);
    }

    fn finish_merge(&mut self, pair @ Pair { source, target }: Pair) {
        let resumed = self.merge.stamps_from.take().filter(|&(other, _)| other == pair);
        let span = resumed.map_or(0, |(_, from)| from)..CHUNK_SECTORS;
        let stamps =
            self.state.index.layer(source).zeroed.within(span).filter(|&(_, stamp)| stamp > Index(0));
        let stamps: Vec<_> = stamps.take(STAMPS_PER_STEP).collect();
        let Some((last, _)) = stamps.last() else { return self.unlink_source(pair) };
        self.merge.stamps_from = Some((pair, last.end));
        stamps
            .into_iter()
            .for_each(|(span, stamp)| self.issue(Record::Zeroed { layer: target, span, stamp }));
    }

    fn unlink_source(&mut self, Pair { source, target }: Pair) {
        let index = &self.state.index;
        let above = index.child(source).expect("a top layer is never the source");
        let parent = if above == target {
            index.parent(source)
        } else {
            index.parent(above).map(|parent| Parent { layer: target, ..parent })
        };
        self.issue(Record::Parent { layer: above, parent });
        self.state.index.orphan(source);
        // The merges next to this one now have other leaves to look at.
        let index = &self.state.index;
        self.merge.passes.retain(|&child, _| {
            child != target && index.deleted_parent(child).is_some_and(|it| it != target)
        });
    }
}
