//! How much bulk a loop moves before it looks for short messages again.
//!
//! One thread copies pages and answers log appends, so an append waits at every hop for whatever
//! the loop is doing. Short transfers therefore go first and at once, and long ones take turns in
//! small portions. `journal/hot-path.md` has the measurements.

use parvol_types::limits::{BULK_TURN_BYTES, LONG_BULK_TURN_BYTES, SHORT_TRANSFER_BYTES};

/// Bulk is put off for this many turns in a row at most: enough to send the last to two followers
/// and write it.
const MOST_PUT_OFF: u8 = 4;

/// Whether a transfer of this length is rationed.
pub fn is_bulk(bytes: usize) -> bool {
    bytes > SHORT_TRANSFER_BYTES
}

#[derive(Default)]
pub struct IoBudget {
    /// See [`Reactor::set_long_turns`](super::Reactor::set_long_turns).
    pub is_long: bool,
    /// Saves [`Sockets::take_streaming`](super::Sockets::take_streaming) a look at every connection.
    pub has_moved_bulk: bool,
    /// Whether an urgent connection has received anything in this turn.
    pub has_urgent_input: bool,
    spent_bytes: usize,
    /// What was let through at once in this turn. Bulk gets as much again, so that a crowd of
    /// short messages cannot starve it.
    short_bytes: usize,
    receiving: Timeout,
    writing: Timeout,
}

impl IoBudget {
    pub fn begin_turn(&mut self) {
        (self.spent_bytes, self.short_bytes, self.has_urgent_input) = (0, 0, false);
    }

    /// Counts a transfer, which was either rationed or let through at once.
    pub fn note(&mut self, bytes: usize, budgeted: bool) {
        self.has_moved_bulk |= is_bulk(bytes);
        *(if budgeted { &mut self.spent_bytes } else { &mut self.short_bytes }) += bytes;
    }

    pub fn turn_bytes(&self) -> usize {
        if self.is_long { LONG_BULK_TURN_BYTES } else { BULK_TURN_BYTES }
    }

    pub fn has_more(&self) -> bool {
        self.spent_bytes < self.turn_bytes() + self.short_bytes
    }

    /// Whether to take in the bulk that is waiting. It would delay the short messages of this turn,
    /// and add to what is still to be passed on.
    pub fn may_receive(&mut self, is_passing_on: bool) -> bool {
        self.receiving.goes_ahead(self.short_bytes > 0 || is_passing_on)
    }

    /// Whether to start the long writes that are waiting.
    pub fn may_write(&mut self) -> bool {
        self.writing.goes_ahead(!self.has_more())
    }
}

/// How often in a row something has been put off.
#[derive(Default)]
struct Timeout(u8);

impl Timeout {
    fn goes_ahead(&mut self, should_wait: bool) -> bool {
        self.0 = if should_wait && self.0 < MOST_PUT_OFF { self.0 + 1 } else { 0 };
        self.0 == 0
    }
}

#[cfg(test)]
#[path = "io_budget_tests.rs"]
mod tests;
