//! The last few periods of a disk's or a link's measurements.
//!
//! A node judges itself by the best period of a full window, so no single hiccup makes it slow. It compares that with
//! its peers' recent periods, which lie within the same time, so a cause that all share makes nobody slow.

use std::time::Duration;

use parvol_types::Time;
use parvol_types::timing::{HICCUP, IDLE_PING};

const PERIODS: usize = 4;

#[derive(Default)]
pub(super) struct Window<T> {
    /// Each with its end. The latest comes last.
    periods: [Option<(Time, T)>; PERIODS],
    opened: Time,
}

impl<T: Copy> Window<T> {
    /// One whose first period begins now.
    pub fn new(now: Time) -> Self {
        Self { periods: [None; PERIODS], opened: now }
    }

    /// Ends the open period with this measurement, if it is long enough. Returns whether it was.
    pub fn close_if_due(&mut self, measured: T, now: Time) -> bool {
        let is_due = now - self.opened >= HICCUP;
        if is_due {
            self.periods.rotate_left(1);
            (self.periods[PERIODS - 1], self.opened) = (Some((now, measured)), now);
        }
        is_due
    }

    /// All periods, unless some are missing or the last is old.
    pub fn full(&self, now: Time) -> Option<impl Iterator<Item = T> + Clone> {
        (self.periods[0].is_some() && now - self.opened < IDLE_PING).then(|| self.within(Duration::MAX, now))
    }

    /// The periods that ended within the shortest full window.
    pub fn recent(&self, now: Time) -> impl Iterator<Item = T> + Clone {
        self.within(HICCUP * PERIODS as u32, now)
    }

    pub fn latest(&self) -> Option<T> {
        self.periods[PERIODS - 1].map(|(_, it)| it)
    }

    fn within(&self, age: Duration, now: Time) -> impl Iterator<Item = T> + Clone {
        self.periods.iter().flatten().filter(move |(ended, _)| now - *ended <= age).map(|&(_, it)| it)
    }
}
