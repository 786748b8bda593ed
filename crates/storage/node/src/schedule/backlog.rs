//! Which payloads a node takes from its sockets while its disk is behind.
//!
//! Each of the store's queues may always hold a little, so that no kind of work can shut out another. Beyond
//! that, all share a limit. It is what the disk writes in a fraction of a second, because an election's saves
//! wait for every payload that was taken before them.

use std::time::Duration;

use parvol_store::WriteQueue;
use parvol_types::Time;
use parvol_types::limits::{DISK_BACKLOG_BYTES, KIB, QUEUE_SHARE_BYTES};

use crate::context::Store;

/// The limit is what the disk writes in this time.
const PERIOD: Duration = Duration::from_millis(400);
/// A disk that has had this much waiting for a whole period has shown its speed.
const SATURATED_BYTES: u64 = 256 * KIB;

pub(crate) struct Backlog {
    limit_bytes: u64,
    /// What is allowed on top after the limit has fallen. It shrinks by half of what is written, so writes
    /// slow down and do not stop while the excess drains.
    excess_bytes: u64,
    /// What the store had written at the last step.
    written_bytes: u64,
    period: Period,
}

#[derive(Default)]
struct Period {
    began: Time,
    /// What the store had written at that time.
    written_bytes: u64,
    has_dipped: bool,
}

impl Backlog {
    pub fn new(now: Time) -> Self {
        let period = Period { began: now, ..Period::default() };
        Self { limit_bytes: DISK_BACKLOG_BYTES, excess_bytes: 0, written_bytes: 0, period }
    }

    /// Called at the end of each step.
    pub fn measure(&mut self, store: &Store, now: Time) {
        let period = &mut self.period;
        let (elapsed, written_bytes) = (now - period.began, store.written_bytes() - period.written_bytes);
        let limit_bytes = if elapsed < PERIOD {
            // After a hiccup, a fast disk gets its limit back as soon as it has written that much.
            self.limit_bytes.max(written_bytes)
        } else {
            let at_its_speed = (written_bytes as f64 * PERIOD.div_duration_f64(elapsed)) as u64;
            let is_saturated = !period.has_dipped;
            *period = Period { began: now, written_bytes: store.written_bytes(), ..Period::default() };
            if is_saturated { at_its_speed } else { 2 * self.limit_bytes }
        };
        let limit_bytes = limit_bytes.clamp(QUEUE_SHARE_BYTES, DISK_BACKLOG_BYTES);
        let fall_bytes = std::mem::replace(&mut self.limit_bytes, limit_bytes).saturating_sub(limit_bytes);
        let drained_bytes =
            store.written_bytes() - std::mem::replace(&mut self.written_bytes, store.written_bytes());
        self.excess_bytes = self.excess_bytes.saturating_sub(drained_bytes / 2);
        if fall_bytes > 0 {
            self.excess_bytes =
                (self.excess_bytes + 2 * fall_bytes).min(store.backlog_bytes().saturating_sub(limit_bytes));
        }
        let payload_bytes = store.backlog_bytes() - store.metadata_backlog_bytes();
        period.has_dipped |= payload_bytes < SATURATED_BYTES;
    }

    /// Whether one more payload may join a queue.
    pub fn admits(&self, store: &Store, queue: WriteQueue) -> bool {
        let limit_bytes = match queue {
            WriteQueue::Urgent => (2 * self.limit_bytes + self.excess_bytes).min(2 * DISK_BACKLOG_BYTES),
            WriteQueue::Pages | WriteQueue::Large => {
                (self.limit_bytes + self.excess_bytes).min(DISK_BACKLOG_BYTES)
            }
            WriteQueue::Background => self.limit_bytes / 4,
        };
        let (coming_bytes, coming_to_queue_bytes) = store.set_aside_bytes(queue);
        store.backlog_bytes() + coming_bytes < limit_bytes
            || store.queued_bytes(queue) + coming_to_queue_bytes < QUEUE_SHARE_BYTES
                && store.metadata_backlog_bytes() < DISK_BACKLOG_BYTES
    }
}
