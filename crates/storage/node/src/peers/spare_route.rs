//! A way round a connection that waits for a lost packet.
//!
//! Nothing follows a log append or its ack to show TCP that a packet was lost, so the connection
//! stands still until a timeout of some 20 ms. Meanwhile a spare one carries its traffic.

use parvol_types::Time;
use parvol_types::timing::{HICCUP, TICK};

#[derive(Clone, Copy, Default)]
pub(crate) struct SpareRoute {
    /// TCP has recovered by then. It must end, since no ping shows whether the spare still works.
    ends: Time,
    /// All that waited behind one packet is found to be late at about the same time, and counts once.
    settled: Time,
}

impl SpareRoute {
    pub fn is_taken(self, now: Time) -> bool {
        now < self.ends
    }

    /// Whichever connection is in use is suspected, so the other takes over.
    pub fn switch(&mut self, now: Time) {
        if self.settled <= now {
            *self = Self { ends: if self.is_taken(now) { now } else { now + HICCUP }, settled: now + TICK };
        }
    }
}
