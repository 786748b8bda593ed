//! Over TCP, a connection's first command waits while an older connection could still change the volume.
//!
//! A close travels behind whatever is left in the client's send buffer. So a client can have died, and its
//! successor can have connected, while the gateway still takes the old connection for open. Nothing on this side
//! shows whether that buffer is empty, and silence proves nothing. So the wait is never cut short on a guess: it
//! lasts until the older connections have ended or lost the right to write, or for the whole second that
//! `docs/nbd.md` promises.

use std::time::Duration;

use parvol_io::Conn;
use parvol_types::Time;

/// The wait is counted in ticks, so that a pause of the gateway uses up only one.
const TICK: Duration = Duration::from_millis(50);
const TICKS: u32 = 20;

#[derive(Debug)]
pub(crate) struct Predecessors {
    behind: Vec<Conn>,
    ticks_left: u32,
    next_tick: Time,
}

impl Predecessors {
    pub fn new(now: Time, older: Vec<Conn>) -> Self {
        Self { behind: older, ticks_left: TICKS, next_tick: now + TICK }
    }

    /// Gives up on them all after the last tick.
    pub fn tick(&mut self, now: Time) {
        if self.deadline().is_some_and(|tick| tick <= now) {
            (self.ticks_left, self.next_tick) = (self.ticks_left - 1, now + TICK);
            self.behind.retain(|_| self.ticks_left > 0);
        }
    }

    /// Forgets each connection that can change nothing any more. Returns whether any is awaited.
    pub fn update(&mut self, mut may_change: impl FnMut(Conn) -> bool) -> bool {
        self.behind.retain(|&conn| may_change(conn));
        !self.behind.is_empty()
    }

    pub fn deadline(&self) -> Option<Time> {
        (!self.behind.is_empty()).then_some(self.next_tick)
    }
}
