//! A short stretch of load on one target, and the pooling of many such into one set of figures.

use std::time::Duration;

use anyhow::Result;

use crate::report::Figures;
use crate::windows::Windows;
use crate::workload::Stream;

#[derive(Clone, Copy)]
pub struct Turn {
    /// Among the target's turns in this round.
    pub number: u32,
    /// The load runs for this long before it is measured, since a target that was idle has threads to wake.
    pub ramp: Duration,
    pub length: Duration,
}

impl Turn {
    pub fn end(self) -> Duration {
        self.ramp + self.length
    }
}

#[derive(Clone, Copy)]
pub struct Timed {
    /// When it was answered, from the start of its turn.
    pub at: Duration,
    pub waited: Duration,
    pub bytes: u64,
}

/// What one stream did in some turns.
pub struct Sample {
    pub stream: Stream,
    /// As if the measured parts of the turns had followed each other.
    measured: Vec<Timed>,
    /// How many of those were answered before their turn ended.
    delivered: usize,
    length: Duration,
    /// How many requests were due meanwhile, unless it ran flat out.
    offered: Option<f64>,
    /// With those of the ramps, which cost processor time and disk writes too.
    pub all_requests: u64,
    pub all_bytes: u64,
}

impl Sample {
    /// The wait of a request that is answered after the turn's end counts too, or a stall at its end would go unseen.
    pub fn new(stream: Stream, turn: Turn, requests: &[Timed], offered: Option<f64>) -> Self {
        let last = turn.length - Duration::from_nanos(1);
        let measured = |it: &Timed| Some(Timed { at: it.at.checked_sub(turn.ramp)?.min(last), ..*it });
        Self {
            stream,
            measured: requests.iter().filter_map(measured).collect(),
            delivered: requests.iter().filter(|it| (turn.ramp..turn.end()).contains(&it.at)).count(),
            length: turn.length,
            offered,
            all_requests: requests.len() as u64,
            all_bytes: requests.iter().map(|it| it.bytes).sum(),
        }
    }

    pub fn append(&mut self, later: Self) {
        self.measured.extend(later.measured.iter().map(|&it| Timed { at: it.at + self.length, ..it }));
        self.delivered += later.delivered;
        self.length += later.length;
        self.offered = self.offered.zip(later.offered).map(|(ours, theirs)| ours + theirs);
        self.all_requests += later.all_requests;
        self.all_bytes += later.all_bytes;
    }

    /// A log that fills two windows or more is also reported by window.
    pub fn figures(&self, window_seconds: u64) -> Result<Figures> {
        let waits = self.measured.iter().map(|it| it.waited).collect();
        let bytes = self.measured.iter().map(|it| it.bytes).sum();
        let offered = self.offered.map(|count| count.round() as usize);
        let mut figures = Figures::of_waits(self.stream, waits, bytes, offered, self.length)?;
        figures.per_second = self.delivered as f64 / self.length.as_secs_f64();
        let count = self.length.as_secs() / window_seconds;
        if self.stream == Stream::Log && count >= 2 {
            let entry = |it: &Timed| (it.at.as_millis() as u64, it.waited.as_nanos() as u64);
            let appends: Vec<_> = self.measured.iter().map(entry).collect();
            figures.windows = Some(Windows::new(&appends, window_seconds, count)?);
        }
        Ok(figures)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TURN: Turn = Turn { number: 0, ramp: Duration::from_millis(100), length: Duration::from_secs(1) };

    fn sample(requests: impl Iterator<Item = (u64, u64)>) -> Sample {
        let timed = |(at, waited)| Timed {
            at: Duration::from_millis(at),
            waited: Duration::from_micros(waited),
            bytes: 4096,
        };
        Sample::new(Stream::Log, TURN, &Vec::from_iter(requests.map(timed)), Some(100.0))
    }

    #[test]
    fn the_waits_of_all_turns_are_pooled_without_their_ramps() {
        let mut pooled = sample((1..=100).map(|n| (99 + n, n)).chain([(99, 9_999)]));
        pooled.append(sample((1..=50).map(|n| (99 + n, 100 + n))));
        let figures = pooled.figures(1).unwrap();
        assert_eq!((figures.p50_us.round(), figures.max_us.round()), (75.0, 150.0));
        assert_eq!((figures.per_second, figures.offered_per_second), (75.0, Some(100)));
        assert_eq!((figures.windows.unwrap().least_per_second, pooled.all_requests), (50.0, 151));
    }

    #[test]
    fn a_stall_that_outlasts_the_turn_is_seen() {
        let figures = sample([(200, 1), (3_200, 3_000_000)].into_iter()).figures(1).unwrap();
        assert_eq!((figures.max_us, figures.per_second), (3e6, 1.0));
    }
}
