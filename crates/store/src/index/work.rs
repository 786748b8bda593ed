//! Chooses the leaf that is read or written next in the background.

use super::queue::Queue;
use super::{BlockIndex, LeafChange, LeafKey};
use crate::layout::CHUNK_SECTORS;

impl BlockIndex {
    /// The leaves that have changes, oldest first, and some that no longer have.
    pub fn changed(&self) -> &Queue<LeafKey> {
        &self.changed
    }

    /// A leaf's page has been read, or has been given up.
    pub fn note_loaded(&mut self, key: LeafKey) {
        // Only a second use shows that it is worth keeping.
        self.edit(key, |leaf| leaf.cached.iter_mut().for_each(|cached| cached.was_used = false));
        if self.leaf(key).is_some_and(|leaf| leaf.should_be_written()) {
            self.writable.push_back(key);
        }
    }

    /// Whether [`Self::next_work`] has any to give.
    pub fn has_work(&self, is_over_budget: bool) -> bool {
        !self.writable.is_empty() || self.waiting(is_over_budget).contains(&true)
    }

    /// A leaf to settle and, if it [should be](super::Leaf::should_be_written), to write. It may give
    /// none although there is more work.
    pub fn next_work(&mut self, is_over_budget: bool) -> Option<LeafKey> {
        if let Some(key) = self.writable.pop_front() {
            return self.leaf(key).map(|_| key);
        }
        let waiting = self.waiting(is_over_budget);
        self.last_queue = (1..=3).map(|step| (self.last_queue + step) % 3).find(|&queue| waiting[queue])?;
        [Self::next_due, Self::next_changed, Self::next_of_orphan][self.last_queue](self)
    }

    fn waiting(&self, is_over_budget: bool) -> [bool; 3] {
        [!self.due.is_empty(), is_over_budget && !self.changed.is_empty(), !self.orphans.is_empty()]
    }

    fn next_due(&mut self) -> Option<LeafKey> {
        let key = self.due.pop_front()?;
        self.leaf(key)?;
        self.edit(key, |leaf| leaf.is_due = false);
        Some(key)
    }

    fn next_changed(&mut self) -> Option<LeafKey> {
        let key = self.changed.pop_front()?;
        // Not through `edit`, which would list it again.
        let leaf = self.layers.get_mut(&key.layer)?.leaves.get_mut(&key.first)?;
        (leaf.is_listed, leaf.must_write) = (false, !leaf.saved.changes.is_empty());
        leaf.must_write.then_some(key)
    }

    fn next_of_orphan(&mut self) -> Option<LeafKey> {
        let from = self.orphans.pop_front()?;
        let (first, _) = self.layer(from.layer).overlapping(&(from.first..CHUNK_SECTORS)).next()?;
        let key = LeafKey { first, ..from };
        self.orphans.push_front(LeafKey { first: key.span().end, ..from });
        self.edit(key, |leaf| leaf.push(LeafChange::Zero(key.span())));
        Some(key)
    }
}
