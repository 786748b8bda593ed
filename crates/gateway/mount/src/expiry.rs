//! Keeps a file system's users from answering while the mount's [`Lease`] has expired, without harming them (C6, C7).
//!
//! Those that have a file open or mapped are suspended, and any other waits when it opens one. PostgreSQL needs both:
//! its postmaster has no file open, and starts a process for each session. A session may have none open either, and is
//! then known by the memory that it shares with a writer.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::thread;
use std::time::Duration;

use parvol_gateway::Lease;
use parvol_io::{AccessGate, Suspension};
use rustix::fs::Dev;
use rustix::process::Signal;
use tracing::{info, warn};

use crate::eviction::is_evictor;
use crate::identity::{FileSystemId, Mounts};
use crate::processes::Process;
use crate::tasks::Tasks;

const POLL: Duration = Duration::from_millis(100);

/// Never returns. The end of this process frees the users, but kills the suspended writers if `kills_writers` is set.
pub fn enforce_lease(target: &FileSystemId, lease: Lease, kills_writers: bool) -> ! {
    let users =
        Arc::new(Users { lease, kills_writers, suspended: Mutex::default(), memory: Mutex::default() });
    let (point, mut tasks) = (target.point.display(), Tasks::default());
    loop {
        while !users.lease.has_expired() {
            thread::sleep(POLL);
        }
        let gate = Arc::new(Gate::default());
        users.memory().clear();
        // The log comes second, since it may block.
        run_round(target, &users, &gate, &mut tasks);
        warn!(
            "nobody confirms that {point} still owns its volume, so its users are suspended until somebody does"
        );
        while users.lease.has_expired() {
            // A user may have forked, or have been waiting in an open that began before the gate closed.
            run_round(target, &users, &gate, &mut tasks);
            thread::sleep(POLL);
        }
        drop(gate);
        info!("{point} still owns its volume, and its users go on");
    }
}

fn run_round(target: &FileSystemId, users: &Arc<Users>, gate: &Arc<Gate>, tasks: &mut Tasks) {
    let mounts = Arc::new(Mounts::read(target));
    for root in mounts.of_target.values().filter(|_| gate.is_open()) {
        let (root, mounts, gate) = (root.clone(), mounts.clone(), Arc::downgrade(gate));
        tasks.start(root.clone(), move || _ = mounts.enter(&root, |file| Gate::close(&gate, file)));
    }
    for process in Process::all().flatten().filter(|it| !users.suspended().contains(&it.id())) {
        let (path, process) = (process.directory().to_owned(), Arc::new(process));
        if gate.is_open() {
            let (mounts, gate, user) = (mounts.clone(), Arc::downgrade(gate), process.clone());
            tasks
                .start(path.join("cwd"), move || _ = mounts.enter_as(&user, |file| Gate::close(&gate, file)));
        }
        let (mounts, users) = (mounts.clone(), users.clone());
        tasks.start(path, move || users.examine(&process, &mounts));
    }
    tasks.end_round(Duration::ZERO);
}

/// Holds up opens once it has been closed. Tasks refer to it weakly, so that one which hangs does not keep it closed.
#[derive(Default)]
struct Gate(OnceLock<Option<AccessGate>>);

impl Gate {
    fn is_open(&self) -> bool {
        self.0.get().is_none()
    }

    fn close(gate: &Weak<Self>, file: &Path) -> Option<()> {
        gate.upgrade()?.0.get_or_init(|| {
            let closed = AccessGate::new().and_then(|gate| gate.close_on(file).map(|()| gate));
            closed
                .inspect_err(|error| {
                    warn!("cached files can still be opened, since fanotify failed: {error}")
                })
                .ok()
        });
        Some(())
    }
}

struct Users {
    lease: Lease,
    kills_writers: bool,
    /// The ids of those that a thread is keeping suspended.
    suspended: Mutex<BTreeSet<u32>>,
    /// The writers' [`shared_memory`].
    memory: Mutex<BTreeSet<(Dev, u64)>>,
}

/// The device and inode of each piece of anonymous memory that it shares and can write to.
fn shared_memory(process: &Process) -> BTreeSet<(Dev, u64)> {
    let shared = process.mappings().into_iter().filter(|it| it.is_writable && it.is_anonymous);
    shared.map(|it| (it.file_system, it.inode)).collect()
}

impl Users {
    fn examine(self: &Arc<Self>, process: &Arc<Process>, mounts: &Mounts) {
        match mounts.uses_of(process).max() {
            Some(_) if is_evictor(process) => {}
            Some(true) => {
                self.suspend(process, true);
                let shared = shared_memory(process);
                self.memory().extend(shared);
            }
            _ if self.has_inherited_memory(process) => self.suspend(process, true),
            Some(false) => self.suspend(process, false),
            None => {}
        }
    }

    /// Whether it has a writer's memory from its parent. The process that made that memory, such as a postmaster, has not.
    fn has_inherited_memory(&self, process: &Process) -> bool {
        if self.memory().is_empty() {
            return false;
        }
        let mut shared = shared_memory(process);
        shared.retain(|it| self.memory().contains(it));
        !shared.is_empty() && process.parent().is_some_and(|it| !shared_memory(&it).is_disjoint(&shared))
    }

    fn suspend(self: &Arc<Self>, process: &Arc<Process>, is_writer: bool) {
        let (users, user, may_kill) = (self.clone(), process.clone(), is_writer && self.kills_writers);
        let keep = move || {
            users.keep_suspended(&user, may_kill);
            users.suspended().remove(&user.id());
        };
        let is_new = self.suspended().insert(process.id());
        if is_new && let Err(error) = thread::Builder::new().name("suspend".into()).spawn(keep) {
            self.suspended().remove(&process.id());
            if may_kill && let Some(killed) = process.kill() {
                warn!("killed {killed}, since it could not be suspended: {error}");
            }
        }
    }

    /// Returns when the process runs again, or has ended.
    fn keep_suspended(&self, process: &Process, may_kill: bool) {
        let (mut suspension, mut was_refused) = (Suspension::new(may_kill), false);
        loop {
            let threads = if self.lease.has_expired() { process.threads() } else { Vec::new() };
            if threads.is_empty() && suspension.resume() {
                break;
            }
            for thread in threads {
                let Some(error) = suspension.add(thread).err().filter(|_| process.runs(thread)) else {
                    continue;
                };
                // A debugger or another mount may be tracing it. SIGSTOP outlasts this process, so it is only for
                // those that a loss of the volume kills.
                if may_kill {
                    process.signal(Signal::STOP);
                } else if !was_refused {
                    warn!("process {} cannot be suspended: {error}", process.id());
                }
                was_refused = true;
            }
            suspension.poll();
            thread::sleep(POLL);
        }
        if may_kill && was_refused {
            process.signal(Signal::CONT);
        }
    }

    fn memory(&self) -> MutexGuard<'_, BTreeSet<(Dev, u64)>> {
        self.memory.lock().expect("a panic ends the process")
    }

    fn suspended(&self) -> MutexGuard<'_, BTreeSet<u32>> {
        self.suspended.lock().expect("a panic ends the process")
    }
}
