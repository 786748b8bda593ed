//! Keeps a file system that has lost its volume from serving old data, now that another host may be changing it.
//!
//! Old data is in two caches. Shutting the file system down disables the kernel's. A database's own goes only with its
//! processes.
//!
//! A file is never recognised by its path, which can name another file system in another mount namespace.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::os::fd::AsRawFd;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread;
use std::time::{Duration, Instant};

use rustix::fs::{AtFlags, CWD, Dev, Mode, OFlags, StatxFlags, makedev};
use tracing::warn;

use crate::processes::{Descriptor, Process};
use crate::table::{self, Entry};

/// How long one process may hold up the examination of the next.
const TASK_WAIT: Duration = Duration::from_millis(20);
/// How long a round then waits for the tasks that were slower.
const ROUND_WAIT: Duration = Duration::from_secs(1);

/// What tells a file system from all others, for as long as it exists.
#[derive(Clone)]
pub struct FileSystemId {
    pub block_device: Dev,
    /// The mount that this process made.
    pub mount: Entry,
}

/// The mounts of all mount namespaces, at about one moment.
struct Mounts {
    target: FileSystemId,
    /// The target's mounts by their ids, each with a path that leads to it from this process.
    of_target: BTreeMap<u64, PathBuf>,
    of_others: BTreeSet<u64>,
}

impl Mounts {
    fn read(target: &FileSystemId) -> Self {
        let (mut of_target, mut of_others, mut views) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
        let others = Process::all().map(|process| process.directory().to_owned());
        for process in std::iter::once(PathBuf::from("/proc/self")).chain(others) {
            if !views.insert(["ns/mnt", "root"].map(|link| fs::read_link(process.join(link)).ok())) {
                continue;
            }
            for Entry { id, file_system, point, source } in table::of(&process) {
                // A number that is not the block device's may go to any other file system as soon as this one has gone.
                let has_source = file_system == target.block_device || source == target.mount.source;
                if file_system == target.mount.file_system && has_source {
                    let path = process.join("root").join(point.strip_prefix("/").unwrap_or(&point));
                    of_target.entry(id).or_insert(path);
                } else {
                    of_others.insert(id);
                }
            }
        }
        Self { target: target.clone(), of_target, of_others }
    }

    /// Whether this holds by the present tables too. An id may have gone to another mount since these were read.
    fn confirm(&self, condition: impl Fn(&Self) -> bool) -> bool {
        condition(self) && condition(&Self::read(&self.target))
    }

    fn holds_file(&self, file: &Descriptor) -> bool {
        // After `umount --lazy` a mount is in no table.
        self.of_target.contains_key(&file.mount)
            || !self.of_others.contains(&file.mount) && self.is_on_block_device(&file.link)
    }

    fn holds_mapping(&self, file_system: Dev) -> bool {
        file_system == self.target.block_device
            || file_system == self.target.mount.file_system && !self.of_target.is_empty()
    }

    fn is_on_block_device(&self, path: &Path) -> bool {
        rustix::fs::statx(CWD, path, AtFlags::STATX_DONT_SYNC, StatxFlags::empty())
            .is_ok_and(|it| makedev(it.stx_dev_major, it.stx_dev_minor) == self.target.block_device)
    }

    /// Does nothing unless the directory, once it is open, proves to be the target's.
    fn shut_down_through(&self, directory: &Path) -> Option<()> {
        let flags = OFlags::RDONLY | OFlags::DIRECTORY | OFlags::CLOEXEC;
        let directory = File::from(rustix::fs::open(directory, flags, Mode::empty()).ok()?);
        let opened = Descriptor::read(format!("/proc/self/fdinfo/{}", directory.as_raw_fd()).as_ref())?;
        let is_target = self.confirm(|mounts| mounts.holds_file(&opened));
        is_target.then(|| parvol_io::shut_down_file_system(&directory).ok())?
    }

    fn is_writer(&self, process: &Process) -> bool {
        process.writable_files().any(|file| self.confirm(|mounts| mounts.holds_file(&file)))
            || process.writable_mappings().iter().any(|&it| self.confirm(|mounts| mounts.holds_mapping(it)))
    }
}

/// Each task runs on a thread of its own, since it may meet some other file system that hangs.
#[derive(Default)]
pub struct Eviction {
    /// The tasks of earlier rounds that may still be running, by the path that each examines. A task's end closes its channel.
    tasks: BTreeMap<PathBuf, Receiver<()>>,
}

impl Eviction {
    /// Shuts the file system down, and kills its writers if asked to. Repeat it while the file system is in use,
    /// because a writer may have forked meanwhile.
    ///
    /// The device must be [disconnected](crate::Device::disconnect), so that this never waits for its I/O,
    /// and its number must still be the target's.
    pub fn run_round(&mut self, target: &FileSystemId, kills_writers: bool) {
        self.tasks.retain(|_, task| task.try_recv() == Err(TryRecvError::Empty));
        let (mounts, mut started) = (Arc::new(Mounts::read(target)), BTreeMap::new());
        let mut start = |path: PathBuf, work: Box<Task>| {
            if !self.tasks.contains_key(&path) {
                started.insert(path, start_task(mounts.clone(), work));
            }
        };
        for root in mounts.of_target.clone().into_values() {
            start(root.clone(), Box::new(move |mounts| _ = mounts.shut_down_through(&root)));
        }
        for process in Process::all() {
            let path = process.directory().to_owned();
            start(path, Box::new(move |mounts| examine(&process, mounts, kills_writers)));
        }
        let deadline = Instant::now() + ROUND_WAIT;
        for task in started.values() {
            task.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok();
        }
        self.tasks.append(&mut started);
    }
}

type Task = dyn FnOnce(&Mounts) + Send;

fn start_task(mounts: Arc<Mounts>, work: Box<Task>) -> Receiver<()> {
    let (running, task) = mpsc::channel();
    let run = move || {
        work(&mounts);
        drop(running);
    };
    // If no thread can be had, the next round tries again.
    thread::Builder::new().name("eviction".into()).spawn(run).ok();
    task.recv_timeout(TASK_WAIT).ok();
    task
}

fn examine(process: &Process, mounts: &Mounts, kills_writers: bool) {
    // After `umount --lazy`, only a working directory still leads into the file system.
    let directory = process.directory().join("cwd");
    if mounts.of_target.is_empty() && mounts.is_on_block_device(&directory) {
        mounts.shut_down_through(&directory);
    }
    // Not SIGTERM, after which a database goes on answering its sessions while it tries to write.
    if kills_writers
        && mounts.is_writer(process)
        && let Some(killed) = process.kill()
    {
        warn!(
            "killed {killed}, which had a file in {} open for writing",
            mounts.target.mount.point.display()
        );
    }
}
