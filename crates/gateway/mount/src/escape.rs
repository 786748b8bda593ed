//! Takes the tasks that enforce a lease out of the cgroups by which a container is paused or killed.

use std::fs::{self, File};
use std::io::Write;
use std::path::Path;
use std::sync::mpsc;

use anyhow::{Context, Result, bail};
use parvol_io::{Deadline, mailbox};
use rustix::process::{Pid, Signal, getpid, kill_process};

use crate::cgroup::Cgroup;
use crate::tasks;

/// The hierarchies of version 1 by which container runtimes and systemd find the processes to pause or kill.
const VERSION_1: [&str; 3] = [FREEZER, "/sys/fs/cgroup/devices", "/sys/fs/cgroup/systemd"];
const FREEZER: &str = "/sys/fs/cgroup/freezer";
/// For a top that takes no processes, as that of a system in a container may be.
const GUARDS: &str = "parvol-guards";

/// Moves a guard to where it outlives whatever kills or freezes the mount's own cgroup.
pub(crate) fn move_guard(guard: Pid) -> Result<()> {
    for hierarchy in VERSION_1 {
        fs::write(format!("{hierarchy}/cgroup.procs"), guard.as_raw_pid().to_string()).ok();
    }
    let top = Cgroup::at(Path::new("/"))?;
    let moved = top.take(guard).or_else(|_| {
        let guards = top.child(GUARDS);
        fs::create_dir_all(guards.path()).and_then(|()| guards.take(guard))
    });
    moved.context(
        "cannot move a process out of the mount's cgroup; give its container the host's cgroup namespace",
    )
}

/// Fails if this process is in a freezer of version 1, and could not [die there](die_when_paused).
pub(crate) fn check_version_1_freezer() -> Result<()> {
    version_1_freezer().map_or(Ok(()), |_| spawn_outside_freezer(|| {}))
}

/// A process that version 1 has frozen does not die until it is thawed. So one thread stays outside that freezer. When the
/// deadline is missed, it takes the others out too, and kills the process.
pub(crate) fn die_when_paused(deadline: &Deadline) -> Result<()> {
    if version_1_freezer().is_none() {
        return Ok(());
    }
    let await_notice = deadline.notice()?;
    let mut top = File::options().write(true).open(format!("{FREEZER}/cgroup.procs"))?;
    // A frozen thread may hold any lock, also the allocator's.
    spawn_outside_freezer(move || {
        tasks::raise_priority();
        await_notice();
        top.write_all(b"0").ok();
        kill_process(getpid(), Signal::KILL).ok();
    })
}

fn spawn_outside_freezer(work: impl FnOnce() + Send + 'static) -> Result<()> {
    let (sender, stayed_in) = mpsc::channel();
    mailbox::spawn("outside freezer", move || {
        fs::write(format!("{FREEZER}/tasks"), "0").ok();
        let freezer = version_1_freezer();
        let has_left = freezer.is_none();
        sender.send(freezer).ok();
        has_left.then(work);
    })?;
    let Some(freezer) = stayed_in.recv()? else { return Ok(()) };
    bail!(
        "no thread can leave {freezer}, a freezer of cgroups version 1, where a pause would keep the mount from \
         stopping the database; give its container the host's /sys/fs/cgroup"
    )
}

/// This thread's cgroup there, unless it is the top.
fn version_1_freezer() -> Option<String> {
    let own = fs::read_to_string("/proc/thread-self/cgroup").ok()?;
    own.lines()
        .find_map(|line| Some(line.split_once(":freezer:")?.1))
        .filter(|it| *it != "/")
        .map(String::from)
}
