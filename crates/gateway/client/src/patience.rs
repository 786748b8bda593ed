//! How long to wait for a node before doing something about it.
//!
//! A queue is not a loss. Each remedy for a loss costs messages or connections, and under overload those alone keep every
//! answer late. So the timeouts follow two measurements. `journal/starved-gateways.md` and `journal/overload.md` have the figures.
//!
//! | Measurement | Stretches | Because |
//! |---|---|---|
//! | The delay that most nodes' pongs share ([`Patience`]) | every timeout | The gateway is short of a processor or a network. |
//! | What the latest calls have taken ([`RecentWaits`]) | the wait before a call is taken for stuck | The nodes work, and have a queue. |

use std::collections::VecDeque;
use std::time::Duration;

use parvol_types::Time;
use parvol_types::timing::{BEAT, GIVE_UP, IDLE_PING, SILENCE};

/// Fewer nodes than this may all be late for reasons of their own, and cost little to chase.
const LEAST_NODES: usize = 8;
/// A real failure must still be noticed.
const MOST_STRETCH: u32 = 8;
/// At one for each beat, these span the longest delay that matters.
const MOST_TIMED_PINGS: usize = 2 * MOST_STRETCH as usize;

/// How many answers make up the usual wait. A few slow ones among quick ones do not count.
const RECENT_ANSWERS: usize = 5;
/// A call may take this many usual waits.
const USUAL_WAITS: u32 = 4;

/// What the latest calls have taken, of one node or of all.
#[derive(Debug, Default)]
pub(crate) struct RecentWaits {
    waits: [Duration; RECENT_ANSWERS],
    median: Duration,
    last_answer: Time,
}

impl RecentWaits {
    pub fn note(&mut self, now: Time, wait: Duration) {
        self.waits.rotate_right(1);
        (self.waits[0], self.last_answer) = (wait, now);
        self.median = *{ self.waits }.select_nth_unstable(RECENT_ANSWERS / 2).1;
    }

    /// A queue that has stopped moving explains nothing.
    pub fn usual(&self, now: Time) -> Duration {
        let is_moving = now - self.last_answer < self.median.clamp(IDLE_PING, GIVE_UP);
        if is_moving { self.median } else { Duration::ZERO }
    }
}

/// How late one node's pongs are. A slow disk adds nothing to that.
#[derive(Debug, Default)]
pub(crate) struct Lateness {
    /// When each unanswered ping was sent. A late node that owes many answers is never silent for long.
    pings: VecDeque<Time>,
    /// How late it was when it was last heard, and when that was.
    last: Option<(Duration, Time)>,
}

impl Lateness {
    pub fn note_ping(&mut self, now: Time) {
        if self.pings.len() < MOST_TIMED_PINGS {
            self.pings.push_back(now);
        }
    }

    /// They may have been lost with a connection.
    pub fn forget_pings(&mut self) {
        self.pings.clear();
    }

    /// The node has sent something.
    pub fn note_heard(&mut self, now: Time, is_pong: bool) {
        self.last = Some((self.pings.front().map_or(Duration::ZERO, |&sent| now - sent), now));
        if is_pong {
            self.pings.pop_front();
        }
    }
}

#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Patience {
    /// The median of the nodes' recent delays.
    usual_beats: u32,
}

impl Patience {
    pub fn new<'a>(now: Time, nodes: impl Iterator<Item = &'a Lateness>) -> Self {
        let recent = nodes.filter_map(|node| node.last).filter(|&(_, heard)| now - heard < IDLE_PING);
        let mut recent = Vec::from_iter(recent.map(|(delay, _)| delay.div_duration_f32(BEAT) as u32));
        let count = recent.len();
        Self {
            usual_beats: if count < LEAST_NODES { 0 } else { *recent.select_nth_unstable((count - 1) / 2).1 },
        }
    }

    pub fn stretch(self, timeout: Duration) -> Duration {
        timeout * self.usual_beats.clamp(1, MOST_STRETCH)
    }

    /// The same for a call to a node that is in reach, where calls take this long as a rule.
    pub fn stretch_for_call(self, timeout: Duration, usual_wait: Duration) -> Duration {
        self.stretch(timeout).max(timeout.saturating_sub(SILENCE) + (USUAL_WAITS * usual_wait).min(GIVE_UP))
    }
}
