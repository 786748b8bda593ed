//! Entries that a leader has sent to a follower that has since fallen behind its log.
//!
//! The leader no longer reserves room for that follower's entries, and may not even hold them. But those
//! that it has sent still arrive. Their room must stay claimed until then, or it is promised to other writes.

use parvol_types::Index;

use crate::IndexSet;

/// The entries that may still reach one follower, and the room that each needs there.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct InTransit {
    entries: Vec<(Index, u64)>,
    /// How many timeouts have found nothing queued for the follower's node since an entry was last added.
    timeouts: u8,
}

impl InTransit {
    pub fn is_empty(&self) -> bool {
        self.entries.is_empty()
    }

    pub fn bytes(&self) -> u64 {
        self.entries.iter().map(|&(_, bytes)| bytes).sum()
    }

    /// Takes entries in slot order. One that is not after all that it has was added before.
    pub fn extend(&mut self, entries: Vec<(Index, u64)>) {
        let last = self.entries.last().map_or(Index(0), |&(index, _)| index);
        for entry in entries.into_iter().filter(|&(index, _)| index > last) {
            self.entries.push(entry);
            self.timeouts = 0;
        }
    }

    pub fn remove_stored(&mut self, stored: &IndexSet<Index>) {
        self.entries.retain(|&(index, _)| !stored.contains(index));
        if self.is_empty() {
            *self = Self::default();
        }
    }

    /// Counts a timeout at which nothing is queued. After more than `timeout`, the entries are taken to be lost.
    pub fn count_timeout(&mut self, timeout: u8) {
        if self.is_empty() || self.timeouts >= timeout {
            *self = Self::default();
        } else {
            self.timeouts += 1;
        }
    }
}
