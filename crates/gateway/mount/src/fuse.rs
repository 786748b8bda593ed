//! A loop device with direct I/O, on the one file of a FUSE connection.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use parvol_fuse::Connection;
use rustix::mount::UnmountFlags;
use tracing::warn;

use crate::Device;
use crate::guard::Reservation;
use crate::queue;
use crate::tool::{LOSETUP, run};

pub fn check() -> Result<()> {
    for device in ["/dev/fuse", "/dev/loop-control"] {
        ensure!(
            Path::new(device).exists(),
            "there is no {device}; load the kernel module nbd, or both fuse and loop"
        );
    }
    for sysctl in ["max_request_timeout", "default_request_timeout"] {
        let limit = fs::read_to_string(format!("/proc/sys/fs/fuse/{sysctl}")).unwrap_or_default();
        if limit.trim().parse().is_ok_and(|seconds: u32| seconds > 0) {
            warn!("a long stall will fail the file system; set the sysctl fs.fuse.{sysctl} to 0");
        }
    }
    LOSETUP.find().map(drop)
}

/// Makes a file for [`Driver::Fuse`](crate::Driver::Fuse) to connect to. Opening it waits for the connection's server.
pub fn mount_fuse_file(file: &Path) -> Result<Connection> {
    File::create(file)?;
    Connection::mount(file).context("cannot mount a file through /dev/fuse")
}

pub struct Loop(Reservation);

impl Loop {
    pub fn connect(file: &Path) -> Result<Self> {
        let mut detach = LOSETUP.command()?;
        let path =
            PathBuf::from(run(LOSETUP.command()?.args(["--find", "--show", "--direct-io=on"]).arg(file))?);
        detach.arg("--detach").arg(&path);
        let device = Self(Reservation::new(path, detach)?);
        // From now on only the device keeps the file.
        rustix::mount::unmount(file, UnmountFlags::DETACH)?;
        fs::remove_file(file)?;
        // Otherwise the device would answer writes from a page cache, and cut them up on their way out.
        ensure!(
            fs::read_to_string(queue::sysfs(device.path()).join("loop/dio"))?.trim() == "1",
            "this kernel's loop devices cannot do direct I/O on FUSE; load the kernel module nbd"
        );
        Ok(device)
    }
}

impl Device for Loop {
    fn path(&self) -> &Path {
        self.0.path()
    }

    fn check(&mut self) -> Result<()> {
        self.0.check()
    }

    /// Closing the connection has done that.
    fn disconnect(&mut self) {}
}
