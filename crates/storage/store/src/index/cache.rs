//! Chooses which leaves keep their extents in memory, by the clock algorithm.

use std::time::Duration;

use parvol_types::Time;

use super::leaf::Cached;
use super::queue::Queue;
use super::{BlockIndex, Leaf, LeafExtents, LeafKey};

/// A leaf stays cached at least this long. A walk that waited for it is retried sooner, so it
/// advances even with the smallest cache.
const LEAST_STAY: Duration = Duration::from_millis(20);
/// How many leaves the clock looks at in a turn, and how many more for each that has just arrived.
const VISITS_PER_TURN: usize = 8;
const VISITS_PER_ARRIVAL: usize = 2;

#[derive(Default)]
pub struct Cache {
    most_bytes: u64,
    /// Each cached leaf, and some that no longer exist, with the earliest time at which it may go.
    queue: Queue<(LeafKey, Time)>,
    /// The leaves cached since the last call of `evict`, which adds them to the queue.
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
    /// Lets a leaf stay for another [`LEAST_STAY`], if it is cached. Work on several layers calls this each
    /// time that it waits, so it has all their leaves at once in the end, even with the smallest cache.
    pub fn keep_cached(&mut self, key: LeafKey) {
        self.cached_mut(key).into_iter().for_each(|cached| cached.is_awaited = true);
    }

    /// A leaf's extents, if they can be used as they are. This is much quicker than to settle it.
    pub fn use_cached(&mut self, key: LeafKey) -> Option<&LeafExtents> {
        let leaf = self.layers.get_mut(&key.layer)?.leaves.get_mut(&key.first)?;
        leaf.cached.as_mut().filter(|cached| !cached.is_stand_in)?.was_used = true;
        leaf.current()
    }

    fn enqueue(&mut self, key: LeafKey, stays_until: Time) {
        let Some(cached) = self.cached_mut(key) else { return };
        cached.stays_until = Some(stays_until);
        self.cache.queue.push_back((key, stays_until));
    }

    fn cached_mut(&mut self, key: LeafKey) -> Option<&mut Cached> {
        self.layers.get_mut(&key.layer)?.leaves.get_mut(&key.first)?.cached.as_deref_mut()
    }

    /// Drops some extents from memory if they take more than `most_bytes`.
    pub fn evict(&mut self, most_bytes: u64, now: Time) {
        let visits = VISITS_PER_TURN + VISITS_PER_ARRIVAL * self.cache.arrived.len();
        for key in std::mem::take(&mut self.cache.arrived) {
            self.enqueue(key, now + LEAST_STAY);
        }
        self.cache.most_bytes = most_bytes;
        for _ in 0..visits {
            let is_too_large =
                self.totals.cached_bytes > most_bytes || self.is_mostly_stale(self.cache.queue.len());
            let Some(&(key, stays)) =
                self.cache.queue.front().filter(|(_, stays)| is_too_large && *stays <= now)
            else {
                return;
            };
            self.cache.queue.pop_front();
            // If all have been used, the cache must not go on growing for a whole round of the clock.
            let may_spare = self.totals.cached_bytes <= most_bytes + most_bytes / 64;
            let Some(cached) = self.cached_mut(key).filter(|it| it.stays_until == Some(stays)) else {
                continue;
            };
            if std::mem::take(&mut cached.is_awaited) {
                self.enqueue(key, now + LEAST_STAY);
            } else if may_spare && std::mem::take(&mut cached.was_used) {
                self.enqueue(key, now);
            } else {
                self.edit(key, Leaf::evict);
            }
        }
    }

    /// Whether a queue of this length must name many leaves that are gone, or name them twice.
    fn is_mostly_stale(&self, queue_len: usize) -> bool {
        queue_len as u64 > 2 * self.totals.leaves + 1024
    }
}
