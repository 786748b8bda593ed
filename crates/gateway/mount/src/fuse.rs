//! A loop device with direct I/O, on the one file of a FUSE connection.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use parvol_gateway::kernel::Connection;
use parvol_io::mailbox;
use rustix::mount::UnmountFlags;
use tracing::{info, warn};

use crate::filesystem::read_command;
use crate::guard::Reservation;
use crate::queue;
use crate::tool::{LOSETUP, run};
use crate::{Device, DeviceNode};

/// How long a device that may be abandoned has to fail a read. One that takes longer is left for the next mount.
const READ_WAIT: Duration = Duration::from_secs(2);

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
    parvol_fuse::mount(file).context("cannot mount a file through /dev/fuse")
}

/// Gives a loop device the size of its file.
pub fn resize(device: &DeviceNode) -> Result<()> {
    device.run(LOSETUP.command()?.arg("--set-capacity").arg(device.path())).map(drop)
}

pub struct Loop(Reservation);

impl Loop {
    pub fn connect(file: &Path, label: u64) -> Result<Self> {
        free_abandoned_devices();
        let mut detach = LOSETUP.command()?;
        let options = ["--find", "--show", "--direct-io=on", &format!("--sizelimit={label}")];
        let path = PathBuf::from(run(LOSETUP.command()?.args(options).arg(file))?);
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

/// Frees the loop devices of mounts that were killed together with their guards.
fn free_abandoned_devices() {
    let names = fs::read_dir("/sys/block").into_iter().flatten().flatten().map(|entry| entry.file_name());
    for path in names.map(|name| Path::new("/dev").join(name)) {
        // Most are in use, or are no loop devices.
        if free_if_abandoned(&path).is_ok() {
            info!("freed {}, which a killed mount had left", path.display());
        }
    }
}

fn free_if_abandoned(path: &Path) -> Result<()> {
    let sysfs = queue::sysfs(path);
    let read = |file| fs::read_to_string(sysfs.join(file)).unwrap_or_default().trim().to_owned();
    let is_write_through = || read("queue/write_cache") == "write through";
    let (device, file) = (DeviceNode::new(path), read("loop/backing_file"));
    // A mounted file is named `/` once it has been detached.
    ensure!(read("loop/autoclear") == "0" && (is_write_through() || file == "/"));
    // A dead device fails requests at once. A stalled one cannot even be opened while a `sync` waits for it.
    ensure!(read("inflight").split_whitespace().all(|count| count == "0"));
    let inode = device.run(LOSETUP.command()?.args(["--noheadings", "--output", "BACK-INO"]).arg(path))?;
    ensure!(inode.parse() == Ok(parvol_fuse::INODE) && device.open()?.try_lock().is_ok());
    // A missing lock proves nothing: the guard may be about to start, or may have locked another container's node.
    ensure!(fails_reads(&device)?);
    let _reserved = device.open()?;
    if is_write_through() {
        fs::write(sysfs.join("queue/write_cache"), "write back")?;
    }
    device.run(LOSETUP.command()?.arg("--detach").arg(path)).map(drop)
}

/// The device of a running mount answers a read, or lets it wait.
fn fails_reads(device: &DeviceNode) -> Result<bool> {
    let (reader, (sender, output)) = (device.spawn(&mut read_command(device)?)?, mpsc::channel());
    mailbox::spawn("probe", move || _ = sender.send(reader.wait_with_output()))?;
    Ok(String::from_utf8_lossy(&output.recv_timeout(READ_WAIT)??.stderr).contains("Input/output error"))
}

impl Device for Loop {
    fn node(&self) -> &DeviceNode {
        self.0.node()
    }

    fn check(&mut self) -> Result<()> {
        self.0.check()
    }

    fn lifeline(&self) -> Option<std::os::fd::BorrowedFd<'_>> {
        self.0.lifeline()
    }

    /// Closing the connection has done that.
    fn disconnect(&mut self) {}
}
