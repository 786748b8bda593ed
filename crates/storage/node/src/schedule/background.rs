//! How fast a node sends resyncs, receives them and scrubs.
//!
//! All three follow one rate. It starts at the least, rises while no log on this disk suffers, and falls when one
//! does. Without a log there is no such limit, and without any client no `copy_rate` either. A receiver paces its senders
//! by leaving their pieces unread. `journal/pacing-resyncs.md` has the alternatives and the measurements.

use std::time::Duration;

use parvol_types::Time;
use parvol_types::limits::{EXTENT_BYTES, LEAST_BACKGROUND_BYTES_PER_SECOND};
use parvol_types::timing::{BEAT, SILENCE, TICK};

use super::log::Company;

/// A step may come late, and this much lost time is made up for.
const BURST: Duration = TICK.saturating_mul(2);

#[derive(Clone, Copy)]
pub(crate) enum BackgroundWork {
    Send,
    Receive,
    Scrub,
}

#[derive(Default)]
pub(crate) struct BackgroundPace {
    copy_bytes_per_second: u64,
    /// Absent while no log is written.
    bytes_per_second: Option<u64>,
    serves_clients_until: Time,
    receives_freely_until: Time,
    paid_until: [Time; 3],
    /// What has started in this period.
    started_bytes: [u64; 3],
}

impl BackgroundPace {
    pub(super) fn new(copy_bytes_per_second: u64) -> Self {
        Self { copy_bytes_per_second: copy_bytes_per_second.max(1), ..Self::default() }
    }

    /// The node has taken a client's request or a leader's entry.
    pub fn note_foreground(&mut self, now: Time) {
        self.serves_clients_until = now + SILENCE;
    }

    /// A piece has come that repeats recent writes. Holding it back, or those ahead of it on its connection, would
    /// have the leader slow those writes.
    pub fn note_catching_up(&mut self, now: Time) {
        self.receives_freely_until = now + BEAT;
    }

    /// When more of this work may start.
    pub fn due(&self, work: BackgroundWork) -> Time {
        self.paid_until[work as usize].min(self.serves_clients_until)
    }

    pub fn pay(&mut self, work: BackgroundWork, bytes: u64, now: Time) {
        self.started_bytes[work as usize] += bytes;
        if let Some(rate) = self.limit(work, now) {
            let earliest = Time { nanos: now.nanos.saturating_sub(BURST.as_nanos() as u64) };
            let paid_until = &mut self.paid_until[work as usize];
            *paid_until = earliest.max(*paid_until) + Duration::from_nanos(bytes * 1_000_000_000 / rate);
        }
    }

    /// An append waits for a whole piece, so beside a log a piece is only what the rate allows in a tick.
    pub fn piece_bytes(&self) -> u64 {
        let in_a_tick = |rate| ((rate as f64 * TICK.as_secs_f64()) as u64).next_multiple_of(EXTENT_BYTES);
        self.bytes_per_second.map_or(u64::MAX, in_a_tick)
    }

    fn limit(&self, work: BackgroundWork, now: Time) -> Option<u64> {
        match work {
            _ if now >= self.serves_clients_until => None,
            BackgroundWork::Send => {
                Some(self.bytes_per_second.unwrap_or(u64::MAX).min(self.copy_bytes_per_second))
            }
            BackgroundWork::Receive if now < self.receives_freely_until => None,
            BackgroundWork::Receive | BackgroundWork::Scrub => self.bytes_per_second,
        }
    }

    /// What this period's background work has been to a log.
    pub(super) fn company(&self) -> Company {
        match self.bytes_per_second {
            _ if self.started_bytes == [0; 3] => Company::Quiet,
            Some(LEAST_BACKGROUND_BYTES_PER_SECOND) => Company::AtFloor,
            _ => Company::Busy,
        }
    }

    /// `pressure` is the latency of the log that suffers most, as a multiple of its target.
    pub(super) fn end_period(&mut self, pressure: Option<f64>, elapsed: Duration) {
        let most_bytes = std::mem::take(&mut self.started_bytes).into_iter().fold(0, u64::max);
        self.bytes_per_second = pressure.map(|pressure| {
            // A log's latency says nothing about a rate that has not been reached.
            let rate =
                (self.bytes_per_second.unwrap_or(0) as f64).min(most_bytes as f64 / elapsed.as_secs_f64());
            ((rate / pressure) as u64).max(LEAST_BACKGROUND_BYTES_PER_SECOND)
        });
    }
}

#[cfg(test)]
mod tests {
    use parvol_types::limits::{KIB, MIB};

    use super::super::PERIOD;
    use super::BackgroundWork::{Receive, Send};
    use super::*;

    const DISK_MIB_PER_SECOND: u64 = 1000;

    /// Does all the work that is allowed for two seconds, and gives the rate of the second.
    fn mib_per_second(
        pace: &mut BackgroundPace,
        now: &mut Time,
        work: BackgroundWork,
        has_clients: bool,
        pressure: Option<f64>,
    ) -> u64 {
        let mut bytes = 0;
        for period in 0..40 {
            for _ in 0..800 {
                *now = *now + PERIOD / 800;
                if has_clients {
                    pace.note_foreground(*now);
                }
                if pace.due(work) <= *now {
                    pace.pay(work, 64 * KIB, *now);
                    bytes += if period < 20 { 0 } else { 64 * KIB };
                }
            }
            pace.end_period(pressure, PERIOD);
        }
        (bytes + MIB / 2) / MIB
    }

    #[test]
    fn the_rate_follows_the_log_between_the_least_and_the_configured_one() {
        let (mut pace, mut now) = (BackgroundPace::new(300 * MIB), Time::default());
        let least = LEAST_BACKGROUND_BYTES_PER_SECOND / MIB;
        for (work, has_clients, pressure, expected) in [
            (Send, true, None, 300),
            (Send, true, Some(1.5), least),
            (Send, true, Some(0.8), 300),
            (Send, false, None, DISK_MIB_PER_SECOND),
            (Receive, true, Some(1.5), least),
            (Receive, true, Some(0.8), DISK_MIB_PER_SECOND),
            (Receive, true, Some(3.0), least),
            (Receive, true, None, DISK_MIB_PER_SECOND),
        ] {
            assert_eq!(mib_per_second(&mut pace, &mut now, work, has_clients, pressure), expected);
        }
    }
}
