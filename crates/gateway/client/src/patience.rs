//! How long to wait for a node, given how long most nodes take.
//!
//! A gateway that is short of a processor or a network finds every node late. Each of its remedies for one late node
//! costs messages or connections, and among hundreds of nodes those alone keep it late. So a delay that most nodes share
//! stretches the timeouts for all. `journal/starved-gateways.md` has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use parvol_types::Time;
use parvol_types::timing::{BEAT, IDLE_PING};

/// Fewer nodes than this may all be late for reasons of their own, and cost little to chase.
const LEAST_NODES: usize = 8;
/// A real failure must still be noticed.
const MOST_STRETCH: u32 = 8;
/// At one for each beat, these span the longest delay that matters.
const MOST_TIMED_PINGS: usize = 2 * MOST_STRETCH as usize;

/// One node's lateness. A quiet node is pinged, so a slow disk adds at most a beat to it.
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

    /// The node has sent something. It had been silent since `quiet_since`, if it owed an answer.
    pub fn note_heard(&mut self, now: Time, quiet_since: Option<Time>, is_pong: bool) {
        if let Some(since) = self.pings.front().copied().into_iter().chain(quiet_since).min() {
            self.last = Some((now - since, now));
        }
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
}
