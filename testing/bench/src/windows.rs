//! A long run, cut into windows of equal length. One percentile of the whole run would hide a bad stretch.

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};

use crate::report::Spread;

#[derive(Debug, Deserialize, PartialEq, Serialize)]
pub struct Windows {
    /// Of the windows' p99.
    pub median_p99_us: f64,
    pub worst_p99_us: f64,
    /// The lowest rate of any window. A stall delays only one append, and shows here.
    pub least_per_second: f64,
}

impl Windows {
    /// From the millisecond in which each append completed, and the nanoseconds that it waited. Only the first `count`
    /// windows are whole.
    pub fn new(appends: &[(u64, u64)], window_seconds: u64, count: u64) -> Result<Self> {
        let mut windows = vec![Vec::new(); count as usize];
        for &(millis, nanos) in appends {
            if let Some(window) = windows.get_mut((millis / 1000 / window_seconds) as usize) {
                window.push(nanos);
            }
        }
        let least = windows.iter().map(Vec::len).min().unwrap_or(0);
        let p99_us = |waits: &mut Vec<u64>| {
            waits.sort_unstable();
            match (waits.len() * 99).div_ceil(100) {
                // A write waited through all of this window.
                0 => window_seconds as f64 * 1e6,
                rank => waits[rank - 1] as f64 / 1e3,
            }
        };
        let Spread { median, most, .. } = Spread::of(windows.iter_mut().map(p99_us)).context("no window")?;
        let least_per_second = least as f64 / window_seconds as f64;
        Ok(Self { median_p99_us: median, worst_p99_us: most, least_per_second })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Three seconds of 100 appends each, which wait 1 to 100 µs times that second's factor.
    fn windows(factors: [Option<u64>; 3]) -> Windows {
        let mut appends = vec![(3000, 999_999_999)];
        for (second, factor) in (0..).zip(factors) {
            for (append, factor) in (1..=100).filter_map(|append| Some((append, factor?))) {
                appends.push((second * 1000 + append, append * factor * 1000));
            }
        }
        Windows::new(&appends, 1, 3).unwrap()
    }

    #[test]
    fn the_worst_window_is_found_and_a_partial_one_is_ignored() {
        let expected = Windows { median_p99_us: 198.0, worst_p99_us: 495.0, least_per_second: 100.0 };
        assert_eq!(windows([Some(1), Some(5), Some(2)]), expected);
    }

    #[test]
    fn a_window_without_a_completion_is_the_worst() {
        let expected = Windows { median_p99_us: 99.0, worst_p99_us: 1e6, least_per_second: 0.0 };
        assert_eq!(windows([Some(1), None, Some(1)]), expected);
    }
}
