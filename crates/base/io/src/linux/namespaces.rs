//! Namespaces of processes and of mounts.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command};

use rustix::fs::CWD;
use rustix::mount::{MoveMountFlags, OpenTreeFlags, move_mount, open_tree};
use rustix::process::{Signal, set_parent_process_death_signal};
use rustix::thread::{LinkNameSpaceType, UnshareFlags, move_into_link_name_space, unshare_unsafe};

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

/// Moves this thread into that mount namespace.
pub fn enter_mounts(namespace: BorrowedFd<'_>) -> io::Result<()> {
    // SAFETY: this flag leaves the table of descriptors shared.
    unsafe { unshare_unsafe(UnshareFlags::FS) }?;
    Ok(move_into_link_name_space(namespace, Some(LinkNameSpaceType::Mount))?)
}

/// Mounts a file on itself, read-only. Unlike a remount, that also reaches the namespaces to which the mount propagates.
pub fn bind_read_only(path: &Path) -> io::Result<()> {
    let copy = open_tree(CWD, path, OpenTreeFlags::OPEN_TREE_CLONE | OpenTreeFlags::OPEN_TREE_CLOEXEC)?;
    // As a peer of its source, it would have each further mount on it copied beneath it too.
    let change = libc::mount_attr {
        attr_set: libc::MOUNT_ATTR_RDONLY,
        attr_clr: 0,
        propagation: libc::MS_PRIVATE,
        userns_fd: 0,
    };
    let (fd, size) = (copy.as_raw_fd(), size_of_val(&change));
    // SAFETY: both pointers are valid for the call, and the size is that of the second's target.
    let result = unsafe {
        libc::syscall(libc::SYS_mount_setattr, fd, c"".as_ptr(), libc::AT_EMPTY_PATH, &raw const change, size)
    };
    if result != 0 {
        return Err(io::Error::last_os_error());
    }
    Ok(move_mount(&copy, "", CWD, path, MoveMountFlags::MOVE_MOUNT_F_EMPTY_PATH)?)
}
