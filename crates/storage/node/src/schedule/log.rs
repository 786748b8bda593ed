//! A volume's urgent writes on one disk: whether they are few enough to be a log, and whether that log suffers.

use std::time::Duration;

use parvol_types::Time;
use parvol_types::limits::{KIB, URGENT_BYTES_PER_SECOND};
use parvol_types::timing::SILENCE;

/// A shorter write takes this much of the budget, since each is synced by itself.
const LEAST_CHARGE_BYTES: u64 = 64 * KIB;
/// How much longer than on a quiet disk its writes may take on average. The tail grows several times as fast.
const TOLERANCE: f64 = 1.25;
/// The same, compared with a disk on which all others are slowed as far as they may be.
const TOLERANCE_AT_FLOOR: f64 = 1.05;
/// The latency is the mean of about this many writes.
const SAMPLES: u32 = 32;
/// A write counts for at most this many times that mean, so that one hiccup slows nobody for long.
const OUTLIER: f64 = 8.0;
/// The target follows a quiet disk within about this many periods.
const QUIET_PERIODS: u32 = 8;
/// It rises this slowly beside others. That lets go of those who are not the cause.
const FLOOR_PERIODS: u32 = 1024;

/// What else the disk has done in a period.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Company {
    Quiet,
    /// Nothing that could be slowed any further.
    AtFloor,
    Busy,
}

#[derive(Default)]
pub(super) struct Log {
    /// What has been marked as urgent in this period.
    claimed_bytes: u64,
    /// The same for each second, smoothed, so that catching up after a hiccup is within the budget.
    claimed_bytes_per_second: f64,
    /// In seconds, from admission until durable here.
    latency: f64,
    samples: u32,
    sampled_at: Time,
    target: f64,
    /// How many periods the target has been learnt from.
    periods: u32,
}

impl Log {
    pub fn note_claim(&mut self, bytes: u64) {
        self.claimed_bytes += bytes.max(LEAST_CHARGE_BYTES);
    }

    pub fn note_written(&mut self, took: Duration, now: Time) {
        let most =
            if self.samples < SAMPLES || self.latency == 0.0 { f64::MAX } else { OUTLIER * self.latency };
        (self.samples, self.sampled_at) = (SAMPLES.min(self.samples + 1), now);
        self.latency += (took.as_secs_f64().min(most) - self.latency) / f64::from(self.samples);
    }

    pub fn is_over_budget(&self) -> bool {
        self.claimed_bytes_per_second > URGENT_BYTES_PER_SECOND as f64
    }

    pub fn end_period(&mut self, elapsed: Duration, company: Company, now: Time) {
        let claimed = std::mem::take(&mut self.claimed_bytes) as f64 / elapsed.as_secs_f64();
        self.claimed_bytes_per_second +=
            (claimed - self.claimed_bytes_per_second) * elapsed.div_duration_f64(SILENCE).min(1.0);
        if self.samples == 0 || now - self.sampled_at > elapsed {
            return;
        }
        self.periods = self.periods.saturating_add(u32::from(company != Company::Busy));
        let (tolerated, at_floor) = (TOLERANCE * self.latency, TOLERANCE_AT_FLOOR * self.latency);
        let (goal, periods) = match company {
            Company::Quiet => (tolerated, QUIET_PERIODS),
            _ if tolerated < self.target => (tolerated, QUIET_PERIODS),
            Company::AtFloor if self.target < at_floor => (at_floor, FLOOR_PERIODS),
            Company::AtFloor | Company::Busy => return,
        };
        self.target += (goal - self.target) / f64::from(periods.min(self.periods).max(1));
        if company == Company::Quiet && self.periods >= QUIET_PERIODS {
            self.periods = FLOOR_PERIODS;
        }
    }

    /// The latency as a multiple of the target, if this is a log that is being written. One that began on a busy disk has
    /// no target yet. It counts as suffering, which slows the others until it has one.
    pub fn pressure(&self, now: Time) -> Option<f64> {
        let lingers = SILENCE + Duration::from_secs_f64(2.0 * self.latency);
        (self.samples > 0 && now - self.sampled_at < lingers && !self.is_over_budget())
            .then(|| self.latency / self.target.max(f64::MIN_POSITIVE))
    }
}
