//! Which process is at the other end of a Unix socket.
#![allow(unsafe_code)]

use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use crate::PeerIdentity;

/// The place of `starttime` in `/proc/PID/stat`, counted from the field after the program's name.
const START_FIELD: usize = 19;

/// The file system of process descriptors since Linux 6.9, in which each process has an inode of its own.
const PIDFS_MAGIC: rustix::fs::FsWord = 0x5049_4446;

/// The process that connected. `None` over TCP, or if an older kernel hides it from this one.
pub fn process(socket: &OwnedFd) -> Option<PeerIdentity> {
    // The id comes first in `ucred`. rustix's type for that cannot hold the 0 of a process in another namespace.
    let pid = option(socket, libc::SO_PEERCRED)?;
    Some(PeerIdentity::Process { pid, instance: inode(socket).or_else(|| start_ticks(pid))? })
}

fn inode(socket: &OwnedFd) -> Option<u64> {
    // SAFETY: the kernel has just made this descriptor, and nothing else owns it.
    let process = unsafe { OwnedFd::from_raw_fd(option(socket, libc::SO_PEERPIDFD)?) };
    let is_unique = rustix::fs::fstatfs(&process).ok()?.f_type == PIDFS_MAGIC;
    is_unique.then_some(rustix::fs::fstat(&process).ok()?.st_ino)
}

fn start_ticks(pid: i32) -> Option<u64> {
    let stat = std::fs::read(format!("/proc/{pid}/stat")).ok()?;
    let fields = std::str::from_utf8(stat.rsplit(|&byte| byte == b')').next()?).ok()?;
    fields.split_whitespace().nth(START_FIELD)?.parse().ok()
}

/// The first integer of a socket's option.
fn option(socket: &OwnedFd, name: i32) -> Option<i32> {
    let (mut value, mut len) = (0_i32, size_of::<i32>() as libc::socklen_t);
    let (fd, pointer) = (socket.as_raw_fd(), (&raw mut value).cast());
    // SAFETY: the pointer and length describe `value`, which the kernel only writes during the call.
    let result = unsafe { libc::getsockopt(fd, libc::SOL_SOCKET, name, pointer, &raw mut len) };
    (result == 0).then_some(value)
}
