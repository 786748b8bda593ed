//! Rates, from totals that only rise. They go by the reporter's own clock, so a late report bends none.

use std::time::Duration;

use parvol_api::Rate;
use parvol_types::Histogram;

/// Reports that come sooner than this after the last would give too few requests for a p99.
const LEAST_WINDOW: Duration = Duration::from_millis(500);

/// Requests of one kind.
#[derive(Clone, Default)]
pub(super) struct Flow {
    times: Histogram,
    bytes: u64,
}

impl Flow {
    pub fn new(times: &Histogram, bytes: u64) -> Self {
        Self { times: times.clone(), bytes }
    }
}

/// One reporter's flows.
#[derive(Default)]
pub(super) struct Gauge<const N: usize> {
    /// Its uptime and its totals at the end of the window.
    totals: Option<(Duration, [Flow; N])>,
    /// The window's length, and what passed in it.
    window: Option<(Duration, [Flow; N])>,
}

impl<const N: usize> Gauge<N> {
    pub fn read(&mut self, uptime: Duration, totals: [Flow; N]) {
        if let Some((earlier, before)) = &self.totals {
            // It has restarted if its uptime has fallen.
            let length = uptime.checked_sub(*earlier);
            if length.is_some_and(|length| length < LEAST_WINDOW) {
                return;
            }
            let passed = |at: usize| Flow {
                times: totals[at].times.since(&before[at].times),
                bytes: totals[at].bytes.saturating_sub(before[at].bytes),
            };
            self.window = length.map(|length| (length, std::array::from_fn(passed)));
        }
        self.totals = Some((uptime, totals));
    }
}

/// The rates of several reporters together. A quantile is of all their requests, not a mean of theirs.
pub(super) fn total<'a, const N: usize>(gauges: impl IntoIterator<Item = &'a Gauge<N>>) -> [Rate; N] {
    let mut sums: [(Histogram, f64, f64); N] = std::array::from_fn(|_| Default::default());
    for (length, flows) in gauges.into_iter().filter_map(|gauge| gauge.window.as_ref()) {
        for ((times, requests, bytes), flow) in sums.iter_mut().zip(flows) {
            times.add(&flow.times);
            *requests += flow.times.count() as f64 / length.as_secs_f64();
            *bytes += flow.bytes as f64 / length.as_secs_f64();
        }
    }
    sums.map(|(times, requests, bytes)| {
        let micros = |share| times.quantile(share).map(|took| took.as_micros() as u64);
        Rate {
            per_second: requests.round() as u64,
            bytes_per_second: bytes.round() as u64,
            p50_micros: micros(0.5),
            p99_micros: micros(0.99),
        }
    })
}
