//! Chooses which leaves keep their extents in memory, by the clock algorithm.

use std::collections::VecDeque;
use std::time::Duration;

use parvol_types::Time;

use super::{BlockIndex, LeafKey};

/// Whoever waited for a leaf comes back for it sooner than this, so even the smallest cache lets
/// every walk advance.
const LEAST_STAY: Duration = Duration::from_millis(20);
const EVICTIONS_PER_TURN: usize = 64;

#[derive(Default)]
pub struct Cache {
    most_bytes: u64,
    /// Each cached leaf, and some that no longer exist, with the earliest time at which it may go.
    queue: VecDeque<(LeafKey, Time)>,
    /// Those that have come since the cache was last told the time.
    arrived: Vec<LeafKey>,
}

impl Cache {
    pub fn admit(&mut self, key: LeafKey) {
        self.arrived.push(key);
    }

    /// Whether a leaf can be read without another having to go.
    pub fn has_room(&self, cached_bytes: u64) -> bool {
        cached_bytes < self.most_bytes / 8 * 7
    }
}

impl BlockIndex {
    /// Drops some extents from memory if they take more than `most_bytes`.
    pub fn evict(&mut self, most_bytes: u64, now: Time) {
        let Cache { queue, arrived, .. } = &mut self.cache;
        queue.extend(arrived.drain(..).map(|key| (key, now + LEAST_STAY)));
        self.cache.most_bytes = most_bytes;
        for _ in 0..EVICTIONS_PER_TURN {
            let is_too_large =
                self.totals.cached_bytes > most_bytes || self.is_mostly_stale(self.cache.queue.len());
            let Some((key, _)) = self.cache.queue.pop_front_if(|(_, stays)| is_too_large && *stays <= now)
            else {
                return;
            };
            let Some(cached) = self.leaf(key).and_then(|leaf| leaf.cached.as_ref()) else { continue };
            if cached.was_used {
                self.edit(key, |leaf| leaf.cached.as_mut().expect("it was just seen").was_used = false);
                self.cache.queue.push_back((key, now));
            } else {
                self.edit(key, |leaf| leaf.cached = None);
            }
        }
    }

    /// Whether a queue of this length must name many leaves that are gone, or name them twice.
    pub fn is_mostly_stale(&self, queue_len: usize) -> bool {
        queue_len as u64 > 2 * self.totals.leaves + 1024
    }
}
