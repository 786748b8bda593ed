//! How much of a disk's time a request takes, judged by the most that the disk has been seen to do.
//!
//! That is the most that the whole node has done, so it covers the processor and the network as well.

use std::time::Duration;

use parvol_types::limits::{KIB, MIB};

/// What a disk is taken to do until it has shown otherwise. Without this, any load would fill a disk that has had no more.
const ASSUMED: Rates = Rates { bytes: (256 * MIB) as f64, requests: 16_000.0 };
/// A disk that hangs is not taken to be slower than this.
const SLOWEST: Rates = Rates { bytes: (256 * KIB) as f64, requests: 16.0 };
/// What is left of the peaks after a period in which the disk was saturated below them.
const DECAY: f64 = 0.875;

/// For each second.
#[derive(Clone, Copy)]
struct Rates {
    bytes: f64,
    requests: f64,
}

pub(super) struct CostModel {
    peak: Rates,
    /// What has ended in this period.
    bytes: u64,
    requests: u64,
    /// The least that was outstanding in it.
    least_outstanding_bytes: u64,
}

impl Default for CostModel {
    fn default() -> Self {
        Self { peak: ASSUMED, bytes: 0, requests: 0, least_outstanding_bytes: 0 }
    }
}

impl CostModel {
    pub fn time(&self, bytes: u64) -> Duration {
        Duration::from_nanos((1e9 * (bytes as f64 / self.peak.bytes).max(1.0 / self.peak.requests)) as u64)
    }

    pub fn note_ended(&mut self, bytes: u64, requests: u64) {
        self.bytes += bytes;
        self.requests += requests;
    }

    pub fn note_outstanding(&mut self, bytes: u64) {
        self.least_outstanding_bytes = self.least_outstanding_bytes.min(bytes);
    }

    pub fn was_never_idle(&self) -> bool {
        self.least_outstanding_bytes > 0
    }

    pub fn end_period(&mut self, elapsed: Duration) {
        let kept = if self.least_outstanding_bytes > self.bytes { DECAY } else { 1.0 };
        let peak = |old: f64, count: u64, slowest: f64| {
            (kept * old).max(count as f64 / elapsed.as_secs_f64()).max(slowest)
        };
        let mut peak = Rates {
            bytes: peak(self.peak.bytes, self.bytes, SLOWEST.bytes),
            requests: peak(self.peak.requests, self.requests, SLOWEST.requests),
        };
        // A disk that has recovered could not show it while its tenants are paced by what it did before.
        if !self.was_never_idle() {
            peak.bytes = peak.bytes.max(ASSUMED.bytes.min(peak.bytes / DECAY));
            peak.requests = peak.requests.max(ASSUMED.requests.min(peak.requests / DECAY));
        }
        *self = Self { peak, bytes: 0, requests: 0, least_outstanding_bytes: u64::MAX };
    }
}
