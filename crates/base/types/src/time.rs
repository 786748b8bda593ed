//! Time as an argument, so that the simulator can supply it.

use std::ops::{Add, Sub};
use std::time::Duration;

/// A reading of one process's monotonic clock. It decides when to retry, never what is true.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Time {
    /// Nanoseconds since an arbitrary start.
    pub nanos: u64,
}

impl Time {
    /// The first of some deadlines.
    #[inline]
    pub fn earliest<const N: usize>(deadlines: [Option<Self>; N]) -> Option<Self> {
        deadlines.iter().fold(None, |first, &due| match (first, due) {
            (Some(first), Some(due)) => Some(due.min(first)),
            _ => first.or(due),
        })
    }
}

impl Add<Duration> for Time {
    type Output = Self;

    fn add(self, later: Duration) -> Self {
        Self { nanos: self.nanos.saturating_add(u64::try_from(later.as_nanos()).unwrap_or(u64::MAX)) }
    }
}

impl Sub for Time {
    type Output = Duration;

    /// Zero if `earlier` is not earlier.
    fn sub(self, earlier: Self) -> Duration {
        Duration::from_nanos(self.nanos.saturating_sub(earlier.nanos))
    }
}
