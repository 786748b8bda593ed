//! How much bulk a loop moves before it looks for short messages again.
//!
//! One thread copies pages and answers log appends, so an append waits at every hop for whatever
//! the loop is doing. Short transfers therefore go first and at once, and long ones take turns in
//! small portions. `journal/hot-path.md` has the measurements.

use parvol_types::limits::{BULK_TURN_BYTES, SHORT_TRANSFER_BYTES};

/// Taking in bulk is put off for this many turns in a row at most.
const MOST_PUT_OFF: u8 = 2;

/// Whether a transfer of this length is rationed.
pub fn is_bulk(bytes: usize) -> bool {
    bytes > SHORT_TRANSFER_BYTES
}

#[derive(Default)]
pub struct Ration {
    spent_bytes: usize,
    /// What was let through at once in this turn. Bulk gets as much again, so that a crowd of
    /// short messages cannot starve it.
    short_bytes: usize,
    put_off: u8,
}

impl Ration {
    pub fn begin_turn(&mut self) {
        (self.spent_bytes, self.short_bytes) = (0, 0);
    }

    /// Counts a transfer, which was either rationed or let through at once.
    pub fn note(&mut self, bytes: usize, rationed: bool) {
        *(if rationed { &mut self.spent_bytes } else { &mut self.short_bytes }) += bytes;
    }

    pub fn has_more(&self) -> bool {
        self.spent_bytes < BULK_TURN_BYTES + self.short_bytes
    }

    /// Whether to take in the bulk that is waiting. It would delay the short messages of this turn,
    /// and add to what is still to be sent.
    pub fn admits_bulk(&mut self, is_sending: bool) -> bool {
        let puts_off = (self.short_bytes > 0 || is_sending) && self.put_off < MOST_PUT_OFF;
        self.put_off = if puts_off { self.put_off + 1 } else { 0 };
        !puts_off
    }
}

#[cfg(test)]
#[path = "ration_tests.rs"]
mod tests;
