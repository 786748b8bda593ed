//! Keeps one process from running, and lets it go on unharmed.

use std::sync::Arc;

use parvol_io::Suspension;
use rustix::process::Signal;
use tracing::warn;

use crate::processes::Process;

/// A process that this thread suspends.
pub struct Suspended {
    process: Arc<Process>,
    suspension: Suspension,
    may_kill: bool,
    was_refused: bool,
}

impl Suspended {
    /// If `may_kill` is set, the end of this thread kills the process while that is held.
    pub fn new(process: Arc<Process>, may_kill: bool) -> Self {
        Self { process, suspension: Suspension::new(may_kill), may_kill, was_refused: false }
    }

    pub fn id(&self) -> u32 {
        self.process.id()
    }

    /// Call it often. Gives `false` if the process has ended.
    pub fn hold(&mut self) -> bool {
        let threads = self.process.threads();
        for &thread in &threads {
            let Some(error) = self.suspension.add(thread).err().filter(|_| self.process.runs(thread)) else {
                continue;
            };
            // A debugger or another mount may be tracing it. SIGSTOP outlasts this process, so it is only for
            // those that a loss of the volume kills.
            if self.may_kill {
                self.process.signal(Signal::STOP);
            } else if !self.was_refused {
                warn!("process {} cannot be suspended: {error}", self.id());
            }
            self.was_refused = true;
        }
        self.suspension.poll();
        !threads.is_empty()
    }

    /// Call it until it gives `true`.
    pub fn release(&mut self) -> bool {
        let is_released = self.suspension.resume();
        if is_released && self.may_kill && self.was_refused {
            self.process.signal(Signal::CONT);
        }
        is_released
    }
}
