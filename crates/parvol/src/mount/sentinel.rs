//! `parvol mount-sentinel`: a child process that stops a file system whose mount has been killed.
//!
//! It keeps the device from failing until it has shut the file system down, for the reason that [`Fence`] gives. It also
//! ends the writers, since nobody is left to notice a takeover.

use std::ffi::OsString;
use std::io::stdin;
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
use parvol_gateway::kernel::Connection;
use parvol_mount::{Device, DeviceNode, Fence, FileSystemId};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::control;

/// The mount sends each with descriptors to keep open, and none before it has mounted.
#[derive(Serialize, Deserialize)]
struct Target {
    point: OsString,
    device: DeviceNode,
    number: u64,
    kills_writers: bool,
}

/// The mount's end of the sentinel's standard input.
pub struct Sentinel(OwnedFd);

impl Sentinel {
    /// `fence` ends it.
    pub fn start(connection: &Connection, fence: &Fence) -> Result<Self> {
        let (socket, theirs) = control::pair()?;
        let mut command = Command::new("/proc/self/exe");
        command.arg0("parvol").arg("mount-sentinel").stdin(theirs).stdout(Stdio::null());
        parvol_io::block_stop_signals(&mut command);
        fence.set_sentinel(command.spawn().context("cannot start the mount's sentinel")?);
        control::send(&socket, &None::<Target>, &[connection.device.as_fd(), connection.requests.as_fd()]);
        Ok(Self(socket))
    }

    pub fn watch(&self, target: &FileSystemId, device: &dyn Device, kills_writers: bool) {
        let (point, number) = (target.point.clone().into(), target.number);
        let target = Target { point, device: device.node().clone(), number, kills_writers };
        control::send(&self.0, &Some(target), Vec::from_iter(device.lifeline()).as_slice());
    }
}

pub fn run() -> Result<()> {
    rustix::thread::set_name(c"parvol-sentinel")?;
    let (mut target, mut held) = (None, Vec::new());
    while let Some((latest, descriptors)) = control::receive(stdin()) {
        target = latest;
        held.extend(descriptors);
    }
    let Some(Target { point, device, number, kills_writers }) = target else { return Ok(()) };
    // So that its number does not become another file system's meanwhile.
    let _reserved = device.open()?;
    warn!("the mount of {} has died; shutting the file system down", point.display());
    let (fence, target) = (Fence::default(), FileSystemId::new(point.as_ref(), device.path(), number)?);
    fence.set_target(Some(&target));
    fence.shut_down(kills_writers);
    // The device's last close waits for I/O, which only this fails.
    drop(held);
    // So may the shutdown have waited, before it could thaw a frozen file system.
    parvol_mount::evict(&target, kills_writers)
}
