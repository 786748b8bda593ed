//! How much resyncs may have waiting for this node's disk.
//!
//! It is what the disk has lately read and written for anyone in a fraction of a second. So a resync starts small,
//! grows while the disk keeps up, and keeps its share of a fast disk whose queue others have made long.
//! A disk with a high latency is measured over a longer period, since a short queue would not make it answer sooner.

use std::time::Duration;

use parvol_types::Time;
use parvol_types::limits::KIB;

/// It is well under the wait after which a disk counts as stalled.
const PERIOD: Duration = Duration::from_millis(400);
/// An operation may wait for the one before it, and the queue can grow only if the period is longer than both.
const PERIOD_LATENCIES: u32 = 3;
const LEAST_BYTES: u64 = 32 * KIB;

#[derive(Default)]
pub(crate) struct DiskSpeed {
    read_bytes: u64,
    /// When this period began, and all that had been read and written by then.
    period: (Time, u64),
    last_period_bytes: u64,
    this_period_bytes: u64,
}

impl DiskSpeed {
    pub fn note_read(&mut self, bytes: u64) {
        self.read_bytes += bytes;
    }

    /// Called in each step, with all that the store has written, its disk's latency, and whether that disk has work.
    pub fn measure(&mut self, now: Time, written_bytes: u64, latency: Duration, is_busy: bool) {
        let period = PERIOD.max(PERIOD_LATENCIES * latency);
        let (elapsed, total_bytes) = (now - self.period.0, self.read_bytes + written_bytes);
        self.this_period_bytes = total_bytes - self.period.1;
        if elapsed >= period {
            let bytes = std::mem::take(&mut self.this_period_bytes);
            self.last_period_bytes = (bytes as f64 * period.div_duration_f64(elapsed)) as u64;
            // A long write must not count as the work of the one period in which it ends.
            if bytes > 0 || !is_busy {
                self.period = (now, total_bytes);
            }
        }
    }

    pub fn resync_queue_bytes(&self) -> u64 {
        self.last_period_bytes.max(self.this_period_bytes).max(LEAST_BYTES)
    }
}
