//! Keeps a file system that has lost its volume from serving old data, now that another host may be changing it.
//!
//! Old data is in two caches. Shutting the file system down disables the kernel's. A database's own goes only with its
//! processes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::sync::{Arc, OnceLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::fs::{Mode, OFlags};
use rustix::thread::CapabilitySet;
use tracing::warn;

use crate::identity::{FileSystemId, Mounts};
use crate::processes::{Descriptor, Process};

/// How long one process may hold up the examination of the next.
const TASK_WAIT: Duration = Duration::from_millis(20);
/// How long a round then waits for the tasks that were slower.
const ROUND_WAIT: Duration = Duration::from_secs(1);
/// How many of one process's files are tried for a shutdown. All fail if the file system has no such call.
const WAYS_IN: usize = 4;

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

/// Each task runs on a thread of its own, since it may meet some other file system that hangs.
#[derive(Default)]
pub struct Eviction {
    /// The tasks of earlier rounds that may still be running, by the path that each examines. A task's end closes its channel.
    tasks: BTreeMap<PathBuf, Receiver<()>>,
    /// The processes that could not be examined, and have been logged.
    unexamined: BTreeSet<u32>,
}

impl Eviction {
    /// Shuts the file system down, and kills its writers if asked to. Repeat it while the file system is in use,
    /// because a writer may have forked meanwhile.
    ///
    /// A task may wait for the device's I/O, so the process that keeps the kernel's connection must have
    /// [disconnected](crate::Device::disconnect) it. The device's number must still be the target's.
    pub fn run_round(&mut self, target: &FileSystemId, kills_writers: bool) {
        self.tasks.retain(|_, task| task.try_recv() == Err(TryRecvError::Empty));
        let (mounts, mut started) = (Arc::new(Mounts::read(target)), BTreeMap::new());
        let mut start = |path: PathBuf, work: Arc<Task>| {
            if !self.tasks.contains_key(&path) {
                started.insert(path, start_task(mounts.clone(), work));
            }
        };
        let shutdown = Arc::new(OnceLock::new());
        for root in mounts.of_target.clone().into_values() {
            let shutdown = shutdown.clone();
            start(
                root.clone(),
                Arc::new(move |mounts| _ = shut_down_through(&root, mounts).map(|()| shutdown.set(()))),
            );
        }
        for process in Process::all() {
            match process {
                Ok(process) => {
                    let (path, process) = (process.directory().to_owned(), Arc::new(process));
                    if shutdown.get().is_none() {
                        let user = process.clone();
                        start(
                            path.join("cwd"),
                            Arc::new(move |mounts| _ = shut_down_through_user(&user, mounts)),
                        );
                    }
                    start(path, Arc::new(move |mounts| examine(&process, mounts, kills_writers)));
                }
                Err(id) if kills_writers && self.unexamined.insert(id) => warn!(
                    "process {id} may not be examined; stop it yourself if it uses {}",
                    target.point.display()
                ),
                Err(_) => {}
            }
        }
        let deadline = Instant::now() + ROUND_WAIT;
        for task in started.values() {
            task.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok();
        }
        self.tasks.append(&mut started);
    }
}

type Task = dyn Fn(&Mounts) + Send + Sync;

fn start_task(mounts: Arc<Mounts>, work: Arc<Task>) -> Receiver<()> {
    let (running, task) = mpsc::channel();
    let run = move || {
        work(&mounts);
        drop(running);
    };
    // At the limit of tasks, the risk of waiting for another file system is better than sparing every writer.
    if thread::Builder::new().name("eviction".into()).spawn(run.clone()).is_ok() {
        drop(run);
    } else {
        run();
    }
    task.recv_timeout(TASK_WAIT).ok();
    task
}

/// Does nothing unless the file, once it is held, proves to be the target's.
fn shut_down_through(path: &Path, mounts: &Mounts) -> Option<()> {
    let held = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
    let file = Descriptor::read(format!("/proc/self/fdinfo/{}", held.as_raw_fd()).as_ref())?;
    // Opening a device or a pipe could have effects of its own.
    let is_plain = || fs::metadata(&file.link).is_ok_and(|it| it.is_file() || it.is_dir());
    (mounts.confirm(|mounts| mounts.holds_file(&file)) && is_plain()).then_some(())?;
    parvol_io::shut_down_file_system(&File::open(&file.link).ok()?).ok()
}

fn examine(process: &Process, mounts: &Mounts, kills_writers: bool) {
    // Not SIGTERM, after which a database goes on answering its sessions while it tries to write.
    if kills_writers
        && mounts.is_writer(process)
        && let Some(killed) = process.kill()
    {
        warn!("killed {killed}, which had a file in {} open for writing", mounts.target.point.display());
    }
}

/// After `umount --lazy`, or under another mount, only a working directory or an open file still leads into the file system.
fn shut_down_through_user(process: &Process, mounts: &Mounts) -> Option<()> {
    let directory = Some(process.directory().join("cwd")).filter(|it| mounts.holds_link(it));
    let files = process.files().filter(|file| mounts.holds_file(file)).map(|file| file.link);
    directory.into_iter().chain(files).take(WAYS_IN).find_map(|path| shut_down_through(&path, mounts))
}
