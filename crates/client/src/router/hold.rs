//! Keeps bulk writes in the gateway while an urgent write is on its way.
//!
//! A node holds pages back from its disk, but must still receive them and pass them on, on the thread
//! that the urgent write needs. Pages that wait here cost no thread anything, and then leave as one batch.

use std::time::Duration;

use parvol_types::Time;

use super::CallId;

/// An urgent write that takes longer than this is waiting for something other than bulk writes.
static LONGEST_HOLD: std::sync::LazyLock<Duration> = std::sync::LazyLock::new(|| {
    Duration::from_micros(std::env::var("PARVOL_TRIAL_HOLD_MICROS").map_or(0, |it| it.parse().unwrap()))
});

#[derive(Debug, Default)]
pub(super) struct Hold {
    /// The urgent write that began the hold, and when the hold ends at the latest. Later urgent writes do
    /// not extend it, so they cannot starve the bulk writes.
    awaited: Option<(CallId, Time)>,
    held: Vec<CallId>,
}

impl Hold {
    pub fn note_urgent(&mut self, call: CallId, now: Time) {
        self.awaited.get_or_insert((call, now + *LONGEST_HOLD));
    }

    /// Takes a new bulk write if it has to wait.
    pub fn keeps(&mut self, call: CallId) -> bool {
        self.held.extend(self.awaited.map(|_| call));
        self.awaited.is_some()
    }

    /// When the held writes may leave, if there are any.
    pub fn deadline(&self, is_unanswered: impl Fn(CallId) -> bool) -> Option<Time> {
        let (call, until) = self.awaited.filter(|_| !self.held.is_empty())?;
        Some(if is_unanswered(call) { until } else { Time::default() })
    }

    /// Ends the hold if it is over, and gives the writes that it kept.
    pub fn release(&mut self, now: Time, is_unanswered: impl Fn(CallId) -> bool) -> Vec<CallId> {
        let ended = self.awaited.take_if(|(call, until)| *until <= now || !is_unanswered(*call));
        ended.map(|_| std::mem::take(&mut self.held)).unwrap_or_default()
    }
}
