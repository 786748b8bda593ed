//! A block device that is backed by a gateway.

use std::path::Path;

use anyhow::{Result, ensure};
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

use crate::tool::{BLKID, DD, MOUNT, SH, UMOUNT};
use crate::{fuse, kernel};

/// How the kernel reaches the gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Driver {
    /// Its own NBD driver.
    Nbd,
    /// A loop device with direct I/O, on a file that the gateway serves through FUSE.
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
        [BLKID, DD, MOUNT, SH, UMOUNT].iter().try_for_each(|tool| tool.find().map(drop))?;
        match self {
            Self::Nbd => kernel::check(),
            Self::Fuse => fuse::check(),
        }
    }

    /// Makes a device of an NBD socket's default export, or of a [FUSE file](crate::mount_fuse_file). Afterwards
    /// the path is not needed.
    pub fn connect(self, export: &Path) -> Result<Box<dyn Device>> {
        Ok(match self {
            Self::Nbd => Box::new(kernel::Nbd::connect(export)?),
            Self::Fuse => Box::new(fuse::Loop::connect(export)?),
        })
    }
}

/// Its requests wait for as long as the gateway takes to answer (C7). Dropping it gives it back.
pub trait Device {
    /// Its name in `/dev`.
    fn path(&self) -> &Path;

    /// Whether the file system has let go. It can outlive its mount, in a container for example.
    fn is_unused(&self) -> bool {
        let flags = OFlags::RDONLY | OFlags::EXCL | OFlags::CLOEXEC;
        rustix::fs::open(self.path(), flags, Mode::empty()).err() != Some(Errno::BUSY)
    }

    /// Fails unless its number is still reserved. It is until it is dropped, unless somebody kills the process that
    /// holds it.
    fn check(&mut self) -> Result<()>;

    /// Fails all its requests, also those in progress, once the gateway has closed its connection.
    fn disconnect(&mut self);
}
