//! Keeps a file system that has lost its volume from serving old data, now that another host may be changing it.
//!
//! Old data is in two caches. Shutting the file system down disables the kernel's. A database's own goes only with its
//! processes.

use std::collections::BTreeSet;
use std::ffi::CStr;
use std::fs::File;
use std::path::Path;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use rustix::thread::CapabilitySet;
use tracing::warn;

use crate::identity::{FileSystemId, Mounts};
use crate::processes::Process;
use crate::tasks::Tasks;

/// How long a round waits for its slow tasks.
const ROUND_WAIT: Duration = Duration::from_secs(1);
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

#[derive(Default)]
pub struct Eviction {
    tasks: Tasks,
    /// The processes that could not be examined, and have been logged.
    unexamined: BTreeSet<u32>,
    /// Any process but the evictor would be taken for a writer if it copied a writer's descriptor.
    may_borrow: bool,
}

impl Eviction {
    /// Marks this process as [the evictor](is_evictor). Call it on the main thread.
    pub fn as_evictor() -> Self {
        Self { may_borrow: rustix::thread::set_name(EVICTOR).is_ok(), ..Self::default() }
    }

    /// Shuts the file system down, and kills its writers if asked to. Repeat it while the file system is in use,
    /// because a writer may have forked meanwhile.
    ///
    /// A task may wait for the device's I/O, so the process that keeps the kernel's connection must have
    /// [disconnected](crate::Device::disconnect) it. The device's number must still be the target's.
    pub fn run_round(&mut self, target: &FileSystemId, kills_writers: bool) {
        let (mounts, shutdown) = (Arc::new(Mounts::read(target)), Arc::new(OnceLock::new()));
        for root in mounts.of_target.values() {
            let (root, mounts, shutdown) = (root.clone(), mounts.clone(), shutdown.clone());
            self.tasks
                .start(root.clone(), move || _ = mounts.enter(&root, shut_down).map(|()| shutdown.set(())));
        }
        for process in Process::all() {
            match process {
                Ok(process) => {
                    let (path, process, mounts) =
                        (process.directory().to_owned(), Arc::new(process), mounts.clone());
                    if shutdown.get().is_none() {
                        let (user, mounts, may_borrow) = (process.clone(), mounts.clone(), self.may_borrow);
                        self.tasks.start(path.join("cwd"), move || shut_down_as(&user, &mounts, may_borrow));
                    }
                    self.tasks.start(path, move || examine(&process, &mounts, kills_writers));
                }
                Err(id) if kills_writers && self.unexamined.insert(id) => warn!(
                    "process {id} may not be examined; stop it yourself if it uses {}",
                    target.point.display()
                ),
                Err(_) => {}
            }
        }
        self.tasks.end_round(ROUND_WAIT);
    }

    /// Gives the tasks that are still running more time.
    pub fn finish(mut self) {
        self.tasks.await_unfinished(10 * ROUND_WAIT);
    }
}

fn shut_down(file: &Path) -> Option<()> {
    parvol_io::shut_down_file_system(&File::open(file).ok()?).ok()
}

fn shut_down_as(user: &Process, mounts: &Mounts, may_borrow: bool) {
    if !may_borrow || mounts.borrow_from(user, |file| parvol_io::shut_down_file_system(file).ok()).is_none() {
        mounts.enter_as(user, shut_down);
    }
}

fn examine(process: &Process, mounts: &Mounts, kills_writers: bool) {
    // Not SIGTERM, after which a database goes on answering its sessions while it tries to write.
    if kills_writers
        && mounts.is_writer(process)
        && !is_evictor(process)
        && let Some(killed) = process.kill()
    {
        warn!("killed {killed}, which had a file in {} open for writing", mounts.target.point.display());
    }
}
