//! Making every process wait that opens a file of one file system.
#![allow(unsafe_code)]

use std::ffi::CString;
use std::fs::File;
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, FromRawFd, OwnedFd};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

/// A fanotify group whose requests for permission are left waiting. The kernel grants them all at its last close.
#[derive(Debug)]
pub struct AccessGate(OwnedFd);

impl AccessGate {
    /// It holds nothing up yet.
    pub fn new() -> io::Result<Self> {
        let flags =
            libc::FAN_CLASS_CONTENT | libc::FAN_CLOEXEC | libc::FAN_NONBLOCK | libc::FAN_UNLIMITED_QUEUE;
        // SAFETY: it takes no pointer.
        match unsafe { libc::fanotify_init(flags, libc::O_RDONLY as u32) } {
            -1 => Err(io::Error::last_os_error()),
            // SAFETY: the descriptor is new.
            group => Ok(Self(unsafe { OwnedFd::from_raw_fd(group) })),
        }
    }

    /// Holds up the opening of each file and directory on the file system of `path`, through any of its mounts.
    pub fn close_on(&self, path: &Path) -> io::Result<()> {
        let (group, path) = (self.0.as_raw_fd(), CString::new(path.as_os_str().as_bytes())?);
        let flags = libc::FAN_MARK_ADD | libc::FAN_MARK_FILESYSTEM;
        let events = libc::FAN_OPEN_PERM | libc::FAN_ONDIR;
        // SAFETY: the path ends with a zero, and outlives the call.
        match unsafe { libc::fanotify_mark(group, flags, events, libc::AT_FDCWD, path.as_ptr()) } {
            -1 => Err(io::Error::last_os_error()),
            _ => Ok(()),
        }
    }

    /// Fails each open that is waiting, and gives one of their files.
    pub fn refuse_waiting(&self) -> Option<File> {
        let (group, mut last) = (self.0.as_raw_fd(), None);
        loop {
            let mut event = MaybeUninit::<libc::fanotify_event_metadata>::zeroed();
            // SAFETY: the buffer has this size, which is that of one event.
            if unsafe { libc::read(group, event.as_mut_ptr().cast(), size_of_val(&event)) } <= 0 {
                // If the kernel could not open an event's file, it has refused that request itself.
                match rustix::io::ioctl_fionread(&self.0) {
                    Ok(1..) => continue,
                    _ => return last,
                }
            }
            // SAFETY: all of its fields are integers.
            let event = unsafe { event.assume_init() };
            let response = libc::fanotify_response { fd: event.fd, response: libc::FAN_DENY };
            // SAFETY: the response has this size.
            unsafe { libc::write(group, (&raw const response).cast(), size_of_val(&response)) };
            // SAFETY: the descriptor is new. Only an overflow has none, and this queue has no limit.
            last = Some(unsafe { File::from_raw_fd(response.fd) });
        }
    }
}

impl AsFd for AccessGate {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.0.as_fd()
    }
}

/// For a gate's descriptor that another process has sent.
impl From<OwnedFd> for AccessGate {
    fn from(group: OwnedFd) -> Self {
        Self(group)
    }
}
