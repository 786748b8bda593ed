//! A block device that is backed by an NBD socket.

use std::path::Path;

use anyhow::{Error, Result, ensure};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use crate::tool::{BLKID, MOUNT, SH, SYNC, UMOUNT};
use crate::{fuse, kernel};

/// How the kernel reaches the socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Driver {
    /// Its own NBD driver.
    Nbd,
    /// A loop device with direct I/O, on a file that nbdfuse serves.
    Fuse,
}

impl Driver {
    /// The better one of those that this kernel has.
    pub fn best() -> Self {
        if kernel::is_present() { Self::Nbd } else { Self::Fuse }
    }

    /// Says what is missing for a mount through this driver.
    pub fn check(self) -> Result<()> {
        ensure!(rustix::process::geteuid().is_root(), "only root may mount; run this with sudo");
        [BLKID, MOUNT, SH, SYNC, UMOUNT].iter().try_for_each(|tool| tool.find().map(drop))?;
        match self {
            Self::Nbd => kernel::check(),
            Self::Fuse => fuse::check(),
        }
    }

    /// Makes a device of the socket's default export. Afterwards the socket's name is not needed.
    pub fn connect(self, socket: &Path) -> Result<Box<dyn Device>> {
        Ok(match self {
            Self::Nbd => Box::new(kernel::Nbd::connect(socket)?),
            Self::Fuse => Box::new(fuse::Loop::connect(socket)?),
        })
    }
}

/// Its requests wait for as long as the socket takes to answer (C7). Dropping it gives it back.
pub trait Device {
    /// Its name in `/dev`.
    fn path(&self) -> &Path;

    /// Whether the file system has let go. It can outlive its mount, in a container for example.
    fn is_unused(&self) -> bool {
        let flags = OFlags::RDONLY | OFlags::EXCL | OFlags::CLOEXEC;
        rustix::fs::open(self.path(), flags, Mode::empty()).err() != Some(Errno::BUSY)
    }

    /// Fails if it is known to have stopped working, which is for good. It does not wait for I/O.
    fn check(&mut self) -> Result<()>;

    /// Says why it has closed its connection. Only the socket's server can tell that it has.
    fn explain_disconnection(&mut self) -> Error;

    /// Fails all its requests, also those in progress.
    fn disconnect(&mut self);

    /// Whether its number is still reserved. It is until it is dropped, unless somebody kills the process that holds it.
    fn is_held(&mut self) -> bool;
}
