//! A process that no signal ends, and that runs no more.
#![allow(unsafe_code)]

use std::io;
use std::process::{Command, Stdio};

use rustix::io::retry_on_intr;
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

/// Starts a program that exits at the end of its input, and holds it at that exit for as long as the calling thread lives.
///
/// It is stopped there as a debugger would stop it. Linux 6.0 and later drop all signals to a process that is exiting, and
/// this fails on a kernel that does not.
pub fn spawn_unkillable(command: &mut Command) -> io::Result<Pid> {
    let mut child = command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    let pid = Pid::from_child(&child);
    let set_exit_stop = |request| {
        let options = libc::c_long::from(libc::PTRACE_O_TRACEEXIT);
        // SAFETY: neither request that is made here reads or writes memory.
        let result = unsafe { libc::ptrace(request, pid.as_raw_pid(), 0usize, options) };
        if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
    };
    if let Err(error) = set_exit_stop(libc::PTRACE_SEIZE) {
        child.wait()?;
        return Err(error);
    }
    drop(child.stdin.take());
    retry_on_intr(|| waitpid(Some(pid), WaitOptions::empty()))?;
    kill_process(pid, Signal::KILL)?;
    // This request works only on a process that is stopped, and has no SIGKILL pending.
    match set_exit_stop(libc::PTRACE_SETOPTIONS) {
        Ok(()) => Ok(pid),
        Err(_) => Err(io::Error::other("a process that is stopped at its exit can be killed")),
    }
}

/// Lets a process from [`spawn_unkillable`] end, and waits for it. Only the thread that started it can.
pub fn end_unkillable(pid: Pid) -> io::Result<()> {
    // SAFETY: this request reads and writes no memory.
    if unsafe { libc::ptrace(libc::PTRACE_DETACH, pid.as_raw_pid(), 0usize, 0usize) } != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(retry_on_intr(|| waitpid(Some(pid), WaitOptions::empty())).map(drop)?)
}
