//! Keeps a file system's users from answering while the mount's [`Lease`] has expired, without harming them (C6, C7).
//!
//! Its [`Users`] are suspended, and any other process waits when it opens a file. PostgreSQL needs both: its postmaster has
//! no file open, and starts a process for each session.
//!
//! The search for users takes longer the more processes there are. So it begins before the lease ends, and neither the
//! gate nor the suspension of those that it has found waits for it.

use std::collections::BTreeSet;
use std::io;
use std::path::Path;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::thread;
use std::time::Duration;

use parvol_gateway::Lease;
use parvol_io::{AccessGate, mailbox};
use tracing::{info, warn};

use crate::gate::{SharedGate, closed_gate};
use crate::identity::{Access, FileSystemId, Mounts};
use crate::processes::Process;
use crate::suspended::Suspended;
use crate::tasks::{self, Tasks};
use crate::users::Users;

const POLL: Duration = Duration::from_millis(100);

/// Starts threads that never end. The end of this process frees the suspended users, but kills the writers among them if
/// `kills_writers` is set.
pub fn enforce_lease(
    target: FileSystemId,
    lease: Lease,
    gate: SharedGate,
    kills_writers: bool,
) -> io::Result<()> {
    tasks::raise_priority();
    let (users, suspended) = Default::default();
    let expiry = Arc::new(Expiry { target, lease, gate, kills_writers, users, suspended });
    let (for_gate, for_search) = (expiry.clone(), expiry.clone());
    mailbox::spawn("gate", move || for_gate.hold_up_opens())?;
    mailbox::spawn("search", move || for_search.find_users())?;
    mailbox::spawn("lease", move || expiry.suspend_users())?;
    Ok(())
}

struct Expiry {
    target: FileSystemId,
    lease: Lease,
    gate: SharedGate,
    kills_writers: bool,
    /// Those of the present outage.
    users: Mutex<Users>,
    /// The ids of those that a thread is keeping suspended.
    suspended: Mutex<BTreeSet<u32>>,
}

impl Expiry {
    fn hold_up_opens(self: &Arc<Self>) {
        let (point, mut tasks) = (self.target.point.display(), Tasks::default());
        loop {
            while !self.lease.has_expired() {
                // An earlier sentinel or a slow task may have closed it.
                self.gate.open();
                thread::sleep(POLL);
            }
            let attempt = Arc::new(OnceLock::new());
            // The log comes second, since it may block.
            self.close_gate(&attempt, &mut tasks);
            warn!(
                "nobody confirms that {point} still owns its volume, so its users are suspended until somebody does"
            );
            while self.lease.has_expired() {
                self.close_gate(&attempt, &mut tasks);
                thread::sleep(POLL);
            }
            self.gate.open();
            info!("{point} still owns its volume, and its users go on");
        }
    }

    /// Looks for a way into the file system, until one has led to an `attempt`.
    fn close_gate(self: &Arc<Self>, attempt: &Arc<OnceLock<()>>, tasks: &mut Tasks) {
        let is_open = || attempt.get().is_none() && closed_gate(self.gate.receiver()).is_none();
        if !is_open() {
            return;
        }
        let (mounts, expiry, once) = (Arc::new(Mounts::read(&self.target)), self.clone(), attempt.clone());
        let close = move |file: &Path| {
            once.get_or_init(|| expiry.close_gate_on(file));
            Some(())
        };
        for root in mounts.of_target.values() {
            let (root, mounts, close) = (root.clone(), mounts.clone(), close.clone());
            tasks.start(root.clone(), move || _ = mounts.enter(&root, &close));
        }
        tasks.await_recent(0);
        for process in Process::all().flatten().take_while(|_| is_open()) {
            let (mounts, close) = (mounts.clone(), close.clone());
            tasks.start(process.directory().to_owned(), move || _ = mounts.enter_as(&process, &close));
        }
        tasks.end_round(Duration::ZERO);
    }

    fn close_gate_on(&self, file: &Path) {
        let closed =
            AccessGate::new().and_then(|gate| gate.close_on(file).and_then(|()| self.gate.keep(&gate)));
        if let Err(error) = closed {
            warn!("cached files can still be opened, since fanotify failed: {error}");
        }
    }

    fn find_users(&self) {
        let mut tasks = Tasks::default();
        loop {
            // It is repeated, since a user may have forked, or have begun an open before the gate closed.
            if self.lease.may_expire_soon() {
                let (users, mounts) = (self.users().clone(), Arc::new(Mounts::read(&self.target)));
                users.search(&mounts, &mut tasks, |it| !self.suspended().contains(&it.id()));
                tasks.end_round(Duration::ZERO);
            } else {
                *self.users() = Users::default();
            }
            thread::sleep(POLL);
        }
    }

    /// Each user gets a thread, since suspending one waits while that is in `execve`. At the limit of tasks it gets this one.
    fn suspend_users(self: &Arc<Self>) {
        let mut without_thread = Vec::new();
        loop {
            let found = if self.lease.has_expired() { self.users().found() } else { Vec::new() };
            for (process, access) in found.into_iter().filter(|(it, _)| self.suspended().insert(it.id())) {
                let may_kill = access == Access::Write && self.kills_writers;
                let (expiry, user) = (self.clone(), process.clone());
                let keep = move || {
                    let mut user = Suspended::new(user, may_kill);
                    while expiry.keep(&mut user) {
                        thread::sleep(POLL);
                    }
                };
                if thread::Builder::new().name("suspend".into()).spawn(keep).is_err() {
                    without_thread.push(Suspended::new(process, may_kill));
                }
            }
            without_thread.retain_mut(|user| self.keep(user));
            thread::sleep(POLL);
        }
    }

    /// Gives `false` once the user runs again, or has ended.
    fn keep(&self, user: &mut Suspended) -> bool {
        let is_kept = self.lease.has_expired() && user.hold() || !user.release();
        if !is_kept {
            self.suspended().remove(&user.id());
        }
        is_kept
    }

    fn users(&self) -> MutexGuard<'_, Users> {
        self.users.lock().expect("a panic ends the process")
    }

    fn suspended(&self) -> MutexGuard<'_, BTreeSet<u32>> {
        self.suspended.lock().expect("a panic ends the process")
    }
}
