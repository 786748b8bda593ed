//! How long a group waits for each thing.

use std::time::Duration;

use parvol_consensus::Timer;
use parvol_types::{Term, Time};

use crate::host::Host;

const LEAD: Duration = Duration::from_millis(50);
const REST: Duration = Duration::from_millis(500);
const POLL: Duration = Duration::from_millis(40);
const DOUBT: Duration = Duration::from_millis(200);
const MERGE: Duration = Duration::from_millis(300);
const LONGEST: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct GroupTimer {
    running: Option<(Timer, Term, Time)>,
    /// Timeouts since the group last had a working leader. Each doubles the next wait, so that an
    /// election succeeds however slow the disks are.
    failures: u32,
}

impl GroupTimer {
    pub fn has_run_out(&mut self, now: Time) -> bool {
        let ran_out = self.running.take_if(|(_, _, due)| *due <= now).is_some();
        self.failures = self.failures.saturating_add(ran_out.into());
        ran_out
    }

    /// Keeps the timer running if it is for the same thing, and returns when it runs out.
    pub fn set(&mut self, host: &mut Host, wanted: Option<Timer>, term: Term) -> Option<Time> {
        if matches!(wanted, None | Some(Timer::Lead | Timer::Rest)) {
            self.failures = 0;
        }
        if self.running.map(|(timer, term, _)| (timer, term)) != wanted.map(|timer| (timer, term)) {
            self.running = wanted.map(|timer| {
                let first = match timer {
                    Timer::Lead => LEAD,
                    Timer::Rest => REST,
                    Timer::Poll => POLL,
                    Timer::Doubt => DOUBT,
                    Timer::Merge => MERGE,
                };
                (timer, term, host.jittered((first * (1 << self.failures.min(8))).min(LONGEST)))
            });
        }
        self.running.map(|(_, _, due)| due)
    }

    /// What made the last attempts fail may have changed.
    pub fn forget_failures(&mut self) {
        if self.running.take_if(|(timer, ..)| *timer == Timer::Poll).is_some() {
            self.failures = 0;
        }
    }

    pub fn is_set(&self) -> bool {
        self.running.is_some()
    }
}
