//! Keeps a file system that has lost its volume from serving old data, now that another host may be changing it.
//!
//! Old data is in two caches. Shutting the file system down disables the kernel's. A database's own goes only with its
//! processes.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::thread::CapabilitySet;
use tracing::warn;

use crate::identity::{FileSystemId, Mounts};
use crate::processes::Process;
use crate::shutdown;
use crate::tasks::Tasks;
use crate::writers::Writers;

/// How long a round waits for its slow tasks.
const ROUND_WAIT: Duration = Duration::from_secs(1);
/// How many such waits they get after the last round.
const FINAL_WAITS: usize = 10;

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
    writers: Writers,
    shutdowns: Tasks,
    searches: Tasks,
    /// The processes that could not be examined, and have been logged.
    unexamined: BTreeSet<u32>,
    /// Those that have been sent SIGKILL, and logged. The first of this PID namespace survives it.
    signalled: BTreeSet<u32>,
}

impl<'a> Eviction<'a> {
    pub fn new(target: &'a FileSystemId, kills_writers: bool) -> Self {
        let (writers, shutdowns, searches, unexamined, signalled) = Default::default();
        Self { target, kills_writers, writers, shutdowns, searches, unexamined, signalled }
    }

    /// Shuts the file system down, and kills its writers if asked to. Repeat it while the file system is in use,
    /// because a writer may have forked meanwhile.
    pub fn run_round(&mut self, on_progress: &dyn Fn()) {
        let mounts = Arc::new(Mounts::read(self.target));
        shutdown::start(&mounts, &mut self.shutdowns, on_progress);
        if self.kills_writers {
            let refused = self.writers.search(&mounts, &mut self.searches, on_progress);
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

    fn kill_writers(&mut self) {
        // Not SIGTERM, after which a database goes on answering its sessions while it tries to write.
        let kill = |process: Arc<Process>| {
            self.writers.forget(&process);
            process.kill().filter(|_| self.signalled.insert(process.id()))
        };
        // The log comes second, since it may block.
        for killed in Vec::from_iter(self.writers.found().into_iter().filter_map(kill)) {
            warn!(
                "sent SIGKILL to {killed}, which had a file in {} open for writing, or a writer's memory",
                self.target.point.display()
            );
        }
    }
}
