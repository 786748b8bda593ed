//! Keeps the resyncs that a node sends few, and slow while it serves clients.

use std::time::Duration;

use parvol_types::Time;
use parvol_types::limits::NODE_COPIES;

/// How long after a client's request or a leader's entry the node counts as serving clients.
const FOREGROUND_LINGERS: Duration = Duration::from_millis(250);
/// The most idle time that is made up for by sending faster.
const BURST: Duration = Duration::from_millis(2);

#[derive(Default)]
pub(crate) struct ResyncPacer {
    bytes_per_second: u64,
    /// The passes that are under way and not paused.
    active_passes: usize,
    progressing_until: Time,
    foreground_until: Time,
    paid_until: Time,
}

impl ResyncPacer {
    pub fn new(bytes_per_second: u64) -> Self {
        Self { bytes_per_second: bytes_per_second.max(1), ..Self::default() }
    }

    pub fn note_foreground(&mut self, now: Time) {
        self.foreground_until = now + FOREGROUND_LINGERS;
    }

    pub fn has_vacancy(&self) -> bool {
        self.active_passes < NODE_COPIES
    }

    pub fn active_passes(&self) -> usize {
        self.active_passes
    }

    /// A pass has begun, ended, paused or gone on.
    pub fn note_activity(&mut self, was_active: bool, is_active: bool) {
        self.active_passes = self.active_passes + usize::from(is_active) - usize::from(was_active);
    }

    /// Until then, some resync from this node counts as making progress.
    pub fn progressing_until(&self) -> Time {
        self.progressing_until
    }

    pub fn note_progress(&mut self, until: Time) {
        self.progressing_until = until;
    }

    /// When the next piece may go.
    pub fn next_piece(&self) -> Time {
        self.paid_until.min(self.foreground_until)
    }

    /// Charges a piece against the rate.
    pub fn pay(&mut self, now: Time, bytes: u64) {
        let credit = (now - self.paid_until).min(BURST);
        let cost = Duration::from_nanos(bytes * 1_000_000_000 / self.bytes_per_second);
        self.paid_until = Time { nanos: now.nanos - credit.as_nanos() as u64 } + cost;
    }
}
