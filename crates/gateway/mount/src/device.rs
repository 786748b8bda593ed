//! A block device that is backed by a gateway.

use std::fs::File;
use std::ops::Range;
use std::os::fd::{BorrowedFd, OwnedFd};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use parvol_gateway::kernel::Connection;
use parvol_gateway::{device_label, is_claimed, this_process};
use serde::{Deserialize, Serialize};

use crate::kernel::Disconnector;
use crate::tool::{BLKID, DD, MOUNT, SH, UMOUNT};
use crate::{DeviceNode, fuse, kernel};

/// How the kernel reaches the gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Driver {
    /// Its own NBD driver.
    Nbd,
    /// A loop device with direct I/O, on a file that the gateway serves through FUSE.
    Fuse,
}

impl Driver {
    /// The better one of those that this process can use.
    pub fn best() -> Self {
        if kernel::is_usable() { Self::Nbd } else { Self::Fuse }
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

    /// Makes a connection for a gateway to serve, and its other end. That may be a file, which is put at `path`.
    pub fn open(self, path: &Path) -> Result<(Connection, Export)> {
        Ok(match self {
            Self::Nbd => {
                let (ours, theirs) = parvol_nbd::kernel::socket_pair()?;
                let requests = ours.requests.try_clone()?.into();
                (ours, Export::Nbd(theirs, requests))
            }
            Self::Fuse => (fuse::mount_fuse_file(path)?, Export::Fuse(path.to_owned())),
        })
    }

    /// For whoever is left with the connection when its last gateway has gone. FUSE needs only that it be closed.
    pub fn disconnector(self, connection: &Connection) -> Result<Option<Disconnector>> {
        Ok((self == Self::Nbd).then(|| connection.try_clone().map(Disconnector)).transpose()?)
    }

    /// Whoever keeps the connection calls this before it sends [`Message::Grown`](crate::Message::Grown). It never waits.
    pub fn grow_export(self, connection: &Connection, size_bytes: u64) {
        if self == Self::Fuse {
            // The kernel may refuse before it has asked for a size at all. Any other failure shows in the device's size.
            parvol_fuse::grow(connection, size_bytes).ok();
        }
    }
}

/// The kernel's end of a connection, before it is a device.
pub enum Export {
    /// A socket, and the connection's [requests](Connection::requests).
    Nbd(OwnedFd, File),
    /// A mounted file.
    Fuse(PathBuf),
}

impl Export {
    /// It may wait for the connection's server. Afterwards no path is needed.
    pub fn connect(self, size_bytes: u64) -> Result<Box<dyn Device>> {
        let label = device_label(this_process().context("a mount needs /proc")?);
        Ok(match self {
            Self::Nbd(socket, requests) => {
                Box::new(kernel::Nbd::connect(socket, requests, size_bytes, label)?)
            }
            Self::Fuse(file) => Box::new(fuse::Loop::connect(&file, label)?),
        })
    }
}

/// Its requests wait for as long as the gateway takes to answer (C7). Dropping it gives it back.
pub trait Device {
    /// Its name in `/dev`.
    fn node(&self) -> &DeviceNode;

    /// That name as a path.
    fn path(&self) -> &Path {
        self.node().path()
    }

    /// Whether the file system has let go. It can outlive its mount, in a container for example.
    fn is_unused(&self) -> bool {
        !is_claimed(self.path()) || self.node().is_reassigned()
    }

    /// Fails unless its number is still reserved. It is until it is dropped, unless somebody kills the process that
    /// holds it.
    fn check(&mut self) -> Result<()>;

    /// While another process has this open, the device is not given back, even if this process dies.
    fn lifeline(&self) -> Option<BorrowedFd<'_>>;

    /// The [requests](parvol_nbd::kernel::backlog) that a change of its size would wait for while it blocks the driver.
    fn backlog(&self) -> Range<u64> {
        0..0
    }

    /// Fails all its requests, also those in progress, once the gateway has closed its connection.
    fn disconnect(&mut self);
}
