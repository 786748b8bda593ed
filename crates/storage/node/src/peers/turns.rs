//! Shares a connection whose queue is long between the groups that wait for it.

use std::collections::BTreeSet;
use std::ops::Bound::{Excluded, Unbounded};

use parvol_types::limits::PEER_BACKLOG_BYTES;
use parvol_types::timing::POLL;
use parvol_types::{ChunkId, Time};

/// The first half of the queue is open to all. Room in the second goes round the groups that were refused.
#[derive(Default)]
pub(super) struct Turns {
    waiting: BTreeSet<ChunkId>,
    last_served: ChunkId,
    /// Since when there has been room for the group whose turn it is.
    offered: Option<Time>,
}

impl Turns {
    /// Whether a group may add one entry to a queue of this length.
    pub fn admit(&mut self, chunk: ChunkId, backlog_bytes: u64, now: Time) -> bool {
        if backlog_bytes < PEER_BACKLOG_BYTES / 2 {
            self.waiting.remove(&chunk);
            return true;
        }
        self.waiting.insert(chunk);
        if backlog_bytes >= PEER_BACKLOG_BYTES {
            return false;
        }
        let later = self.waiting.range((Excluded(self.last_served), Unbounded)).next();
        let next = later.or(self.waiting.first()).copied().unwrap_or(chunk);
        // A group that waits asks again every millisecond, so one that misses its turn has given up.
        if next == chunk || now - *self.offered.get_or_insert(now) >= POLL {
            self.waiting.remove(&next);
            (self.last_served, self.offered) = (next, None);
        }
        next == chunk
    }
}
