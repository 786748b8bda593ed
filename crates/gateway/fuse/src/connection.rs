//! The kernel's end of a mounted file.

use std::ffi::CString;
use std::io;
use std::os::fd::{AsRawFd, OwnedFd};
use std::path::Path;

use parvol_types::limits::FUSE_REQUEST_BYTES;
use rustix::fs::{MemfdFlags, Mode, OFlags};
use rustix::mount::MountFlags;

use crate::slots;

/// The file's requests wait while any process has a copy of `device`, and fail for good once none has.
///
/// Only one process at a time may serve it.
#[derive(Debug)]
pub struct Connection {
    /// An open `/dev/fuse`, which does not block.
    pub device: OwnedFd,
    /// A file in memory with the requests that have been read from `device` and not answered.
    pub requests: OwnedFd,
}

impl Connection {
    /// Mounts a file that only this user can open, on top of an existing one. It does not wait for a server.
    pub fn mount(file: &Path) -> io::Result<Self> {
        let requests = rustix::fs::memfd_create("parvol-requests", MemfdFlags::CLOEXEC)?;
        rustix::fs::ftruncate(&requests, slots::MEMORY_BYTES as u64)?;
        let device =
            rustix::fs::open("/dev/fuse", OFlags::RDWR | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())?;
        // Checking permissions makes the kernel fetch the size too. The loop driver of Linux 6.1 would take it as zero.
        let options = CString::new(format!(
            "fd={},rootmode=100000,default_permissions,user_id={},group_id={},max_read={FUSE_REQUEST_BYTES}",
            device.as_raw_fd(),
            rustix::process::geteuid().as_raw(),
            rustix::process::getegid().as_raw(),
        ))?;
        rustix::mount::mount("parvol", file, "fuse", MountFlags::NOSUID | MountFlags::NODEV, &*options)?;
        Ok(Self { device, requests })
    }
}
