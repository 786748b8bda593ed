//! Keeps a file system's users from answering while the mount's [`Lease`] has expired, without harming them (C6, C7).
//!
//! Those that have a file open or mapped are suspended, and any other waits when it opens one. PostgreSQL needs both:
//! its postmaster has no file open, and starts a process for each session.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};
use std::thread;
use std::time::Duration;

use parvol_gateway::Lease;
use parvol_io::{AccessGate, Suspension};
use rustix::process::Signal;
use tracing::{info, warn};

use crate::identity::{FileSystemId, Mounts};
use crate::processes::Process;
use crate::tasks::Tasks;

const POLL: Duration = Duration::from_millis(100);

/// Never returns. The end of this process frees the users, but kills the suspended writers if `kills_writers` is set.
pub fn enforce_lease(target: &FileSystemId, lease: Lease, kills_writers: bool) -> ! {
    let users = Arc::new(Users { lease, kills_writers, suspended: Mutex::default() });
    let (point, mut tasks) = (target.point.display(), Tasks::default());
    loop {
        while !users.lease.has_expired() {
            thread::sleep(POLL);
        }
        let gate = Arc::new(Gate::default());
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
}

impl Users {
    fn examine(self: &Arc<Self>, process: &Arc<Process>, mounts: &Mounts) {
        let Some(is_writer) = mounts.uses_of(process).max() else { return };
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

    fn suspended(&self) -> MutexGuard<'_, BTreeSet<u32>> {
        self.suspended.lock().expect("a panic ends the process")
    }
}
