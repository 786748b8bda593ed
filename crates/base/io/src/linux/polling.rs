//! Whether to poll for the next event or to sleep.
//!
//! Waking a thread costs more than a hop over loopback, so a busy loop polls. It offers its core to
//! others between looks, which lets any number of polling loops share one. A thread that computes
//! takes the offer for milliseconds, and when that keeps happening the loop sleeps instead, since
//! the scheduler favours a thread that wakes. `journal/polling.md` has the measurements.

use std::time::Duration;

use parvol_types::Time;

/// How long a busy loop polls before it sleeps: longer than a replicated write takes.
const WINDOW: Duration = Duration::from_micros(500);
/// How long it polls after urgent input: longer than a busy database takes from one write of its log to the next.
const URGENT_WINDOW: Duration = Duration::from_millis(3);

/// Each event warms the loop by this much, and time cools it: heat builds above 1,000 events a second.
const EVENT_HEAT: Duration = Duration::from_millis(1);
/// More than a round of heartbeats brings.
const HOT: Duration = Duration::from_millis(100);
const HOTTEST: Duration = Duration::from_millis(150);

/// Being without the core for longer than this is a stall.
const STALL: Duration = Duration::from_millis(1);
/// A stall counts for no more than a scheduler's slice: a longer one was a pause of the process.
const LONGEST_STALL: Duration = Duration::from_millis(4);
/// A stall runs up a debt of this many times its length, so stalls take at most 0.5% of the time.
const DEBT_FACTOR: u32 = 200;
/// Polling goes on under this much debt, so that a stray stall on a quiet machine changes nothing.
const CREDIT: Duration = Duration::from_secs(2);

/// Under a smaller CPU quota, polling could use it up and have the whole container throttled.
const LEAST_QUOTA_CORES: usize = 8;

/// When an event loop polls instead of sleeping.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Polling {
    /// Briefly, while it is busy and no other thread needs its core for long.
    #[default]
    Adaptive,
    /// For this long after every event. For a thread that has a core to itself.
    Fixed(Duration),
    /// Never.
    Never,
}

#[derive(Default)]
pub struct Poller {
    pub policy: Polling,
    budgeted: bool,
    /// When the heat will have gone.
    cold_at: Time,
    /// When the debt will have gone.
    repaid_at: Time,
    /// The end of the last `URGENT_WINDOW`.
    urgent_until: Time,
}

impl Poller {
    pub fn new() -> Self {
        // The first figure takes a cgroup's quota into account, and the second does not.
        let usable = std::thread::available_parallelism().map_or(1, usize::from);
        let allowed = rustix::thread::sched_getaffinity(None).map_or(usable, |cores| cores.count() as usize);
        Self { budgeted: usable < allowed.min(LEAST_QUOTA_CORES), ..Self::default() }
    }

    pub fn note_event(&mut self, now: Time) {
        self.cold_at = (self.cold_at.max(now) + EVENT_HEAT).min(now + HOTTEST);
    }

    pub fn note_urgent_input(&mut self, now: Time) {
        self.urgent_until = now + URGENT_WINDOW;
    }

    /// Notes how long the loop was away after it offered its core.
    pub fn note_yield(&mut self, before: Time, after: Time) {
        if after - before > STALL {
            self.repaid_at = self.repaid_at.max(before) + (after - before).min(LONGEST_STALL) * DEBT_FACTOR;
        }
    }

    /// How long to poll from now.
    pub fn window(&self, now: Time) -> Duration {
        let busy = self.cold_at - now >= HOT;
        let crowded = self.budgeted || self.repaid_at - now >= CREDIT;
        match self.policy {
            Polling::Adaptive if busy && !crowded => WINDOW.max(self.urgent_until - now),
            Polling::Fixed(window) => window,
            Polling::Adaptive | Polling::Never => Duration::ZERO,
        }
    }
}

#[cfg(test)]
#[path = "polling_tests.rs"]
mod tests;
