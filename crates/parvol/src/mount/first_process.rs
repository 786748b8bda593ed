//! Keeps a mount from being the first process of a PID namespace, as it would be in a container that has no init.
//!
//! Linux drops the SIGKILL that a late mount's [deadline](parvol_io::Deadline) sends to such a process. Its death would also
//! kill its guard and its sentinel before they could act.

use std::os::unix::process::CommandExt;
use std::process::{self, Command};
use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result};
use rustix::process::{
    Pid, Resource, Rlimit, Signal, WaitOptions, WaitStatus, getrlimit, kill_process, setrlimit, wait,
};
use signal_hook::consts::SIGCHLD;
use signal_hook::iterator::Signals;

use super::signals;

/// How long the children of a mount that was killed have to stop its users and to free its device.
const CLEAN_UP: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(20);

/// If this is such a process, runs the same command as its child, and exits as that does.
pub fn step_aside() -> Result<()> {
    if process::id() != 1 {
        return Ok(());
    }
    let signals = signals::catch()?;
    signals.add_signal(SIGCHLD)?;
    // The mount passes these on to its command.
    let (umask, files) = crate::process::inherited();
    rustix::process::umask(umask);
    setrlimit(Resource::Nofile, Rlimit { current: files, ..getrlimit(Resource::Nofile) }).ok();
    let mut mount = Command::new(env::current_exe()?);
    let mount =
        mount.arg0("parvol").args(env::args_os().skip(1)).spawn().context("cannot start the mount")?;
    let status = forward(signals, Pid::from_child(&mount));
    let deadline = Instant::now() + CLEAN_UP;
    while status.signaled() && wait(WaitOptions::NOHANG).is_ok() && Instant::now() < deadline {
        thread::sleep(POLL);
    }
    process::exit(super::command::exit_code(status.exit_status(), status.terminating_signal()))
}

/// Passes signals on and reaps orphans, until the mount ends.
fn forward(mut signals: Signals, mount: Pid) -> WaitStatus {
    loop {
        let others = signals.wait().filter(|&signal| signal != SIGCHLD);
        others.filter_map(Signal::from_named_raw).for_each(|signal| _ = kill_process(mount, signal));
        while let Ok(Some((ended, status))) = wait(WaitOptions::NOHANG) {
            if ended == mount {
                return status;
            }
        }
    }
}
