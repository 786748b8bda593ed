//! A tree of processes that the kernel ends together with the thread that started it.
#![allow(unsafe_code)]

use std::io;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};

use rustix::process::{Signal, set_parent_process_death_signal};
use rustix::thread::{UnshareFlags, unshare_unsafe};

/// Starts the first process of a new PID namespace. The calling thread can start no other task afterwards, and its end
/// kills all that run in the namespace.
pub fn spawn_in_pid_namespace(command: &mut Command) -> io::Result<Child> {
    // SAFETY: this flag leaves the table of descriptors shared. The closure makes only one system call.
    unsafe {
        unshare_unsafe(UnshareFlags::NEWPID)?;
        command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?));
    }
    command.spawn()
}

/// Gives this thread a mount namespace of its own.
pub fn unshare_mounts() -> io::Result<()> {
    // SAFETY: this flag leaves the table of descriptors shared.
    Ok(unsafe { unshare_unsafe(UnshareFlags::NEWNS) }?)
}
