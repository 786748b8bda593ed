//! How long things took. One thread owns each histogram, so recording is an index and two additions.

use std::time::Duration;

use serde::{Deserialize, Deserializer, Serialize, de};

use crate::limits::HISTOGRAM_BUCKETS;

/// Each doubling is cut into this many buckets of equal width.
const STEPS: u64 = 4;
/// The width of the narrowest buckets.
const GRAIN_NANOS: u64 = 4_000;

/// Counts of durations, in buckets that are at most a quarter wider than their start from 16 µs up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Histogram {
    /// It ends at the slowest bucket used, so an idle process has little to report.
    #[serde(deserialize_with = "bounded")]
    counts: Vec<u64>,
    sum_nanos: u64,
}

impl Histogram {
    /// Counts one duration.
    pub fn record(&mut self, took: Duration) {
        let nanos = u64::try_from(took.as_nanos()).unwrap_or(u64::MAX);
        let grains = nanos / GRAIN_NANOS;
        let doublings = (grains / STEPS).max(1).ilog2();
        let bucket = (u64::from(doublings) * STEPS + (grains >> doublings)) as usize;
        let bucket = bucket.min(HISTOGRAM_BUCKETS - 1);
        if bucket >= self.counts.len() {
            self.counts.resize(bucket + 1, 0);
        }
        self.counts[bucket] += 1;
        self.sum_nanos = self.sum_nanos.wrapping_add(nanos);
    }

    /// How many durations it has.
    pub fn count(&self) -> u64 {
        self.counts.iter().copied().fold(0, u64::saturating_add)
    }

    /// Their sum.
    pub fn sum(&self) -> Duration {
        Duration::from_nanos(self.sum_nanos)
    }

    /// What has been recorded since it was `earlier`.
    #[must_use]
    pub fn since(&self, earlier: &Self) -> Self {
        let before = earlier.counts.iter().chain(std::iter::repeat(&0));
        let counts = self.counts.iter().zip(before).map(|(now, before)| now.saturating_sub(*before));
        Self { counts: counts.collect(), sum_nanos: self.sum_nanos.wrapping_sub(earlier.sum_nanos) }
    }

    /// Takes in all that another has.
    pub fn add(&mut self, other: &Self) {
        self.counts.resize(self.counts.len().max(other.counts.len()), 0);
        for (count, more) in self.counts.iter_mut().zip(&other.counts) {
            *count = count.saturating_add(*more);
        }
        self.sum_nanos = self.sum_nanos.wrapping_add(other.sum_nanos);
    }

    /// The duration that this share of them stayed under, if there are any.
    pub fn quantile(&self, share: f64) -> Option<Duration> {
        let mut rank = share.clamp(0.0, 1.0) * self.count() as f64;
        for (bucket, &count) in self.counts.iter().enumerate().filter(|(_, count)| **count > 0) {
            if rank <= count as f64 {
                return Some(
                    start(bucket) + (start(bucket + 1) - start(bucket)).mul_f64(rank / count as f64),
                );
            }
            rank -= count as f64;
        }
        None
    }

    /// One count for each doubling, with the duration that it ends at. The last has no end.
    pub fn by_doubling(&self) -> impl Iterator<Item = (Option<Duration>, u64)> {
        let steps = STEPS as usize;
        (0..HISTOGRAM_BUCKETS).step_by(steps).map(move |first| {
            let count = self.counts.iter().skip(first).take(steps).copied().fold(0, u64::saturating_add);
            ((first + steps < HISTOGRAM_BUCKETS).then(|| start(first + steps)), count)
        })
    }
}

fn start(bucket: usize) -> Duration {
    let doublings = (bucket as u64 / STEPS).saturating_sub(1);
    Duration::from_nanos(((bucket as u64 - doublings * STEPS) << doublings) * GRAIN_NANOS)
}

fn bounded<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<u64>, D::Error> {
    let counts = Vec::deserialize(from)?;
    if counts.len() > HISTOGRAM_BUCKETS {
        return Err(de::Error::invalid_length(counts.len(), &"no more than a histogram's buckets"));
    }
    Ok(counts)
}
