//! What the disk has done since the store was opened, as Linux counts it in `/proc/diskstats`.

use std::ops::{Add, Sub};
use std::time::Duration;

/// Totals for reads or for writes. The difference of two readings describes the time between them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct IoStats {
    /// The operations that have ended.
    pub operations: u64,
    /// Their length.
    pub bytes: u64,
    /// The time for which at least one was in flight.
    pub busy: Duration,
    /// The time in flight of all of them, added up.
    pub waited: Duration,
}

/// The disk's totals. They count every operation, also those for the journal and the index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DiskStats {
    /// Its reads.
    pub reads: IoStats,
    /// Its writes and syncs.
    pub writes: IoStats,
}

impl IoStats {
    /// The mean time of an operation, with its wait in the disk's queue.
    pub fn latency(&self) -> Duration {
        self.waited.div_f64(self.operations.max(1) as f64)
    }

    pub(crate) fn note_ended(&mut self, bytes: u64) {
        self.operations += 1;
        self.bytes += bytes;
    }

    pub(crate) fn note_time(&mut self, elapsed: Duration, in_flight: u32) {
        if in_flight > 0 {
            self.busy += elapsed;
            self.waited += elapsed * in_flight;
        }
    }
}

impl Add for IoStats {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            operations: self.operations + other.operations,
            bytes: self.bytes + other.bytes,
            busy: self.busy + other.busy,
            waited: self.waited + other.waited,
        }
    }
}

impl Sub for IoStats {
    type Output = Self;

    fn sub(self, earlier: Self) -> Self {
        Self {
            operations: self.operations - earlier.operations,
            bytes: self.bytes - earlier.bytes,
            busy: self.busy - earlier.busy,
            waited: self.waited - earlier.waited,
        }
    }
}
