//! Keeps one process from running, and lets it go on unharmed.

use std::sync::Arc;

use parvol_io::Suspension;
use rustix::process::Signal;
use tracing::warn;

use crate::guard::Guard;
use crate::processes::Process;

/// How many calls it takes to undo SIGSTOP, since an ancestor may be about to stop itself.
const AFTERCARE: u32 = 10;

/// A process that this thread suspends.
pub struct Suspended {
    process: Arc<Process>,
    suspension: Suspension,
    may_kill: bool,
    was_refused: bool,
    /// Those that ran when it first got SIGSTOP. `runuser` and `sudo` stop themselves when their child stops.
    ancestors: Vec<Process>,
    /// What is left of [`AFTERCARE`].
    aftercare: u32,
    /// Undoes SIGSTOP if this process ends first.
    guard: Option<Guard>,
}

impl Suspended {
    /// If `may_kill` is set, the end of this thread kills the process while that is held.
    pub fn new(process: Arc<Process>, may_kill: bool) -> Self {
        Self {
            process,
            suspension: Suspension::new(may_kill),
            may_kill,
            was_refused: false,
            ancestors: Vec::new(),
            aftercare: 0,
            guard: None,
        }
    }

    pub fn id(&self) -> u32 {
        self.process.id()
    }

    /// Call it often. Gives `false` if the process has ended.
    pub fn hold(&mut self) -> bool {
        let threads = self.process.threads();
        let mut is_traced = true;
        for &thread in &threads {
            let Some(error) = self.suspension.add(thread).err().filter(|_| self.process.runs(thread)) else {
                continue;
            };
            // A debugger or another mount may be tracing it. SIGSTOP outlasts this process, so one that a loss of
            // the volume does not kill needs a guard.
            if !self.may_kill && self.guard.is_none() {
                self.guard = Guard::continuing(self.id()).ok();
            }
            if self.may_kill || self.guard.is_some() {
                self.stop();
            } else if !self.was_refused {
                warn!("process {} cannot be suspended: {error}", self.id());
            }
            (self.was_refused, is_traced) = (true, false);
        }
        // SIGCONT cannot make it run now. At the release it would undo the SIGSTOP of another mount's sentinel.
        if is_traced && self.aftercare > 0 {
            self.undo_stop();
        }
        self.suspension.poll();
        !threads.is_empty()
    }

    fn stop(&mut self) {
        if self.aftercare == 0 {
            let ancestors = std::iter::successors(self.process.parent(), Process::parent);
            self.ancestors = ancestors.take_while(|it| !it.is_stopped()).collect();
        }
        self.aftercare = AFTERCARE;
        self.process.signal(Signal::STOP);
    }

    /// Call it until it gives `true`.
    pub fn release(&mut self) -> bool {
        self.suspension.resume() && (self.aftercare == 0 || self.undo_stop())
    }

    /// Gives whether that is complete.
    fn undo_stop(&mut self) -> bool {
        if self.aftercare == AFTERCARE {
            self.guard = None;
            self.process.signal(Signal::CONT);
        }
        self.ancestors.iter().filter(|it| it.is_stopped()).for_each(|it| it.signal(Signal::CONT));
        self.aftercare = self.aftercare.saturating_sub(1);
        self.aftercare == 0
    }
}
