//! Making every process wait that opens a file of one file system.
#![allow(unsafe_code)]

use std::ffi::CString;
use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

/// A fanotify group whose requests for permission are never answered. The kernel grants them all once it is dropped.
#[derive(Debug)]
pub struct AccessGate(OwnedFd);

impl AccessGate {
    /// It holds nothing up yet.
    pub fn new() -> io::Result<Self> {
        let flags = libc::FAN_CLASS_CONTENT | libc::FAN_CLOEXEC | libc::FAN_UNLIMITED_QUEUE;
        // SAFETY: it takes no pointer.
        match unsafe { libc::fanotify_init(flags, libc::O_RDONLY as u32) } {
            -1 => Err(io::Error::last_os_error()),
            // SAFETY: the descriptor is new.
            group => Ok(Self(unsafe { OwnedFd::from_raw_fd(group) })),
        }
    }

    /// Holds up the opening of each regular file on the file system of `path`, through any of its mounts.
    pub fn close_on(&self, path: &Path) -> io::Result<()> {
        let (group, path) = (self.0.as_raw_fd(), CString::new(path.as_os_str().as_bytes())?);
        let flags = libc::FAN_MARK_ADD | libc::FAN_MARK_FILESYSTEM;
        // SAFETY: the path ends with a zero, and outlives the call.
        match unsafe { libc::fanotify_mark(group, flags, libc::FAN_OPEN_PERM, libc::AT_FDCWD, path.as_ptr()) }
        {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }
}
