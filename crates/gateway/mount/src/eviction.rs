//! Keeps a file system that has lost its volume from serving old data, now that another host may be changing it.
//!
//! Old data is in two caches. Shutting the file system down disables the kernel's. A database's own goes only with its
//! processes.

use std::collections::BTreeSet;
use std::ffi::CStr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use parvol_io::AccessGate;
use rustix::thread::CapabilitySet;
use tracing::warn;

use crate::identity::{Access, FileSystemId, Mounts};
use crate::processes::Process;
use crate::shutdown::Shutdown;
use crate::tasks::{self, Tasks};
use crate::users::Users;

/// How long a round waits for its slow tasks.
const ROUND_WAIT: Duration = Duration::from_secs(1);
/// How many such waits they get after the last round.
const FINAL_WAITS: usize = 10;
const EVICTOR: &CStr = c"parvol-evict";

/// Whether it is `parvol mount-evict`, which holds users' files but must be neither suspended nor killed.
pub fn is_evictor(process: &Process) -> bool {
    process.name() == EVICTOR.to_bytes()
}

/// Fails if this process could not find or kill the writers of other users.
pub fn check_privileges() -> Result<()> {
    let held = rustix::thread::capabilities(None)?.effective;
    for (name, any_of) in [
        ("CAP_SYS_PTRACE", CapabilitySet::SYS_PTRACE),
        ("CAP_KILL", CapabilitySet::KILL),
        ("CAP_DAC_READ_SEARCH", CapabilitySet::DAC_READ_SEARCH | CapabilitySet::DAC_OVERRIDE),
    ] {
        ensure!(
            held.intersects(any_of),
            "without {name} this mount could not stop a database that has lost its volume; grant that capability, or \
             add --on-fence wait and stop the database yourself at a takeover"
        );
    }
    Ok(())
}

/// A task may wait for the device's I/O, so the process that keeps the kernel's connection may use this only once it has
/// [disconnected](crate::Device::disconnect) the device. The device's number must still be the target's.
pub struct Eviction<'a> {
    target: &'a FileSystemId,
    kills_writers: bool,
    is_evictor: bool,
    users: Users,
    shutdowns: Tasks,
    searches: Tasks,
    /// The processes that could not be examined, and have been logged.
    unexamined: BTreeSet<u32>,
}

impl<'a> Eviction<'a> {
    pub fn new(target: &'a FileSystemId, kills_writers: bool) -> Self {
        let (users, shutdowns, searches, unexamined) = Default::default();
        Self { target, kills_writers, is_evictor: false, users, shutdowns, searches, unexamined }
    }

    /// Marks this process as [the evictor](is_evictor). Call it on the main thread.
    pub fn become_evictor(&mut self) {
        tasks::raise_priority();
        self.is_evictor = rustix::thread::set_name(EVICTOR).is_ok();
    }

    /// Shuts the file system down, and kills its writers if asked to. Repeat it while the file system is in use,
    /// because a writer may have forked meanwhile.
    pub fn run_round(&mut self, gate: Option<AccessGate>, on_progress: &dyn Fn()) {
        let mounts = Arc::new(Mounts::read(self.target));
        Shutdown::new(gate).start(&mounts, &mut self.shutdowns, self.is_evictor, on_progress);
        if self.kills_writers {
            let is_wanted = |_: &Process| {
                on_progress();
                true
            };
            let refused = self.users.search(&mounts, &mut self.searches, is_wanted);
            // Nobody is killed sooner, since a session is known by a writer and a parent that are alive.
            self.searches.end_round(ROUND_WAIT);
            self.kill_writers();
            for id in refused.into_iter().filter(|&id| self.unexamined.insert(id)) {
                let point = self.target.point.display();
                warn!("process {id} may not be examined; stop it yourself if it uses {point}");
            }
        }
        self.shutdowns.end_round(ROUND_WAIT);
    }

    /// Fails the opens that wait at the gate, and shuts the file system down if there are any.
    pub fn refuse_opens(&mut self, gate: AccessGate) {
        Shutdown::new(Some(gate)).refuse_opens(&mut self.shutdowns);
        self.shutdowns.end_round(ROUND_WAIT);
    }

    /// Gives the tasks that are still running more time.
    pub fn finish(mut self) {
        for _ in 0..FINAL_WAITS {
            let is_done =
                self.searches.await_unfinished(ROUND_WAIT) && self.shutdowns.await_unfinished(ROUND_WAIT);
            self.kill_writers();
            if is_done {
                break;
            }
        }
    }

    fn kill_writers(&self) {
        let writers = self.users.found().into_iter().filter(|(_, access)| *access == Access::Write);
        // Not SIGTERM, after which a database goes on answering its sessions while it tries to write.
        let kill = |(process, _): (Arc<Process>, _)| {
            self.users.forget(&process);
            process.kill()
        };
        // The log comes second, since it may block.
        for killed in Vec::from_iter(writers.filter_map(kill)) {
            warn!(
                "killed {killed}, which had a file in {} open for writing, or a writer's memory",
                self.target.point.display()
            );
        }
    }
}
