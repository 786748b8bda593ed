//! Chooses the leaf that is read or written next in the background.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::num::NonZeroU64;

use super::queue::Queue;
use super::{BlockIndex, Leaf, LeafChange, LeafKey};
use crate::layout::CHUNK_SECTORS;

/// The leaves that wait for background work, by the reason.
#[derive(Default)]
pub struct Work {
    /// Those to settle, and perhaps write, soon.
    pub(super) due: Queue<LeafKey>,
    /// For each layer whose chunk has been removed, the next leaf to release.
    pub(super) orphans: VecDeque<LeafKey>,
    /// Those that have changes, by [`Leaf::listed_as`], and so in the order of their oldest change.
    changed: BTreeMap<NonZeroU64, LeafKey>,
    listings: u64,
    /// Those with unsettled blocks. They are served in turn, from `next_unsettled` on.
    unsettled: BTreeSet<LeafKey>,
    next_unsettled: LeafKey,
    /// Those that are [deferred](Leaf::is_deferred).
    deferred: BTreeSet<LeafKey>,
    /// Those that have been read and should be written. They go first, before they are evicted.
    writable: VecDeque<LeafKey>,
    /// Which of the other queues was served last. They take turns, so that none starves.
    last_queue: usize,
}

/// Which of the work that can wait should be done now.
#[derive(Clone, Copy)]
pub struct Wanted {
    /// To write the leaves that changed first, which saves memory and shortens replay.
    pub fewer_changes: bool,
    /// To settle leaves, which releases space and takes none.
    pub settling: bool,
    /// To write the leaves whose pages found no room.
    pub deferred_pages: bool,
}

impl Work {
    /// Puts a leaf at the end of those with changes, or takes it out, unless it is where it belongs.
    pub(super) fn relist(&mut self, key: LeafKey, leaf: &mut Leaf) {
        if leaf.saved.changes.is_empty() || leaf.is_deferred {
            self.unlist(leaf);
        } else if leaf.listed_as.is_none() {
            let place = NonZeroU64::MIN.saturating_add(self.listings);
            (self.listings, leaf.listed_as) = (self.listings + 1, Some(place));
            self.changed.insert(place, key);
        }
    }

    pub(super) fn unlist(&mut self, leaf: &mut Leaf) {
        leaf.listed_as.take().inspect(|place| _ = self.changed.remove(place));
    }

    pub(super) fn set_unsettled(&mut self, key: LeafKey, is_unsettled: bool) {
        _ = if is_unsettled { self.unsettled.insert(key) } else { self.unsettled.remove(&key) };
    }

    pub(super) fn set_deferred(&mut self, key: LeafKey, is_deferred: bool) {
        _ = if is_deferred { self.deferred.insert(key) } else { self.deferred.remove(&key) };
    }
}

impl BlockIndex {
    /// The leaves that have changes, oldest first.
    pub fn changed(&self) -> impl Iterator<Item = LeafKey> {
        self.work.changed.values().copied()
    }

    /// A leaf's page has been read, or has been given up.
    pub fn note_loaded(&mut self, key: LeafKey) {
        // Only a second use shows that it is worth keeping.
        self.edit(key, |leaf| leaf.cached.iter_mut().for_each(|cached| cached.was_used = false));
        if self.leaf(key).is_some_and(|leaf| leaf.should_be_written()) {
            self.work.writable.push_back(key);
        }
    }

    /// Whether [`Self::next_writable`] has any leaf to look at.
    pub fn has_writable(&self) -> bool {
        !self.work.writable.is_empty()
    }

    /// A leaf that has been read and should be written, if the next such is still in memory. One that is
    /// not waits with the leaves that need a read, so that it cannot hold up those that are.
    pub fn next_writable(&mut self) -> Option<LeafKey> {
        let key = self.work.writable.pop_front()?;
        let is_loaded = self.leaf(key)?.is_loaded();
        self.edit(key, |leaf| leaf.is_due |= !is_loaded);
        is_loaded.then_some(key)
    }

    /// Whether [`Self::next_work`] has any to give.
    pub fn has_work(&self, wanted: Wanted) -> bool {
        self.waiting(wanted).contains(&true)
    }

    /// A leaf to settle and, if it [should be](Leaf::should_be_written), to write. It may give none
    /// although there is more work.
    pub fn next_work(&mut self, wanted: Wanted) -> Option<LeafKey> {
        let takers = [
            Self::next_due,
            Self::next_changed,
            Self::next_of_orphan,
            Self::next_unsettled,
            Self::next_deferred,
        ];
        let waiting = self.waiting(wanted);
        let mut turns = (1..=takers.len()).map(|step| (self.work.last_queue + step) % takers.len());
        self.work.last_queue = turns.find(|&queue| waiting[queue])?;
        takers[self.work.last_queue](self)
    }

    fn waiting(&self, wanted: Wanted) -> [bool; 5] {
        let work = &self.work;
        [
            !work.due.is_empty(),
            wanted.fewer_changes && !work.changed.is_empty(),
            !work.orphans.is_empty(),
            wanted.settling && !work.unsettled.is_empty(),
            wanted.deferred_pages && !work.deferred.is_empty(),
        ]
    }

    fn next_due(&mut self) -> Option<LeafKey> {
        let key = self.work.due.pop_front()?;
        self.leaf(key)?;
        self.edit(key, |leaf| leaf.is_due = false);
        Some(key)
    }

    fn next_changed(&mut self) -> Option<LeafKey> {
        let (_, key) = self.work.changed.pop_first()?;
        // Not through `edit`, which would list it again.
        let leaf = self.layers.get_mut(&key.layer)?.leaves.get_mut(&key.first)?;
        (leaf.listed_as, leaf.must_write) = (None, true);
        Some(key)
    }

    fn next_of_orphan(&mut self) -> Option<LeafKey> {
        let from = self.work.orphans.pop_front()?;
        let (first, _) = self.layer(from.layer).overlapping(&(from.first..CHUNK_SECTORS)).next()?;
        let key = LeafKey { first, ..from };
        self.work.orphans.push_front(LeafKey { first: key.span().end, ..from });
        self.edit(key, |leaf| leaf.push(LeafChange::Zero(key.span())));
        Some(key)
    }

    fn next_unsettled(&mut self) -> Option<LeafKey> {
        let Work { unsettled, next_unsettled, .. } = &mut self.work;
        *next_unsettled = *unsettled.range(*next_unsettled..).next().or(unsettled.first())?;
        unsettled.take(next_unsettled)
    }

    fn next_deferred(&mut self) -> Option<LeafKey> {
        let key = *self.work.deferred.first()?;
        self.edit(key, |leaf| leaf.is_deferred = false);
        Some(key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_leaf_whose_changes_are_gone_stays_marked_for_a_damaged_copy() {
        let (mut index, key) = (BlockIndex::default(), LeafKey::default());
        index.edit(key, |leaf| leaf.push(LeafChange::Zero(0..1)));
        index.edit(key, |leaf| leaf.saved.changes.clear());
        index.edit(key, |leaf| leaf.must_write = true);
        index.next_work(Wanted { fewer_changes: true, settling: true, deferred_pages: true });
        assert!(index.leaf(key).is_some_and(Leaf::should_be_written));
    }
}
