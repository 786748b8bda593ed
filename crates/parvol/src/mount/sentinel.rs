//! `parvol mount-sentinel`: a child process that stops a file system's users when its mount cannot.
//!
//! If the mount is killed, it keeps the device from failing until it has shut the file system down, for the reason that
//! [`Fence`] gives, and ends the writers.

use std::ffi::OsString;
use std::io::{self, stdin};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::{Arc, Mutex, MutexGuard};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use parvol_gateway::kernel::Connection;
use parvol_io::mailbox;
use parvol_mount::{Device, DeviceNode, Driver, Fence, FileSystemId, Freezer};
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};
use tracing::warn;

use super::control;

/// How often the mount looks whether its sentinel runs.
const POLL: Duration = Duration::from_millis(100);

/// From the mount. Each comes with descriptors.
#[derive(Serialize, Deserialize)]
enum Message {
    /// The kernel's connection and the freezer's lifeline, to keep open.
    Connection(Driver),
    /// With the device's lifeline, to keep open.
    Mounted(Target),
}

#[derive(Serialize, Deserialize)]
struct Target {
    point: OsString,
    device: DeviceNode,
    number: u64,
    kills_writers: bool,
}

/// The mount's side. It keeps a sentinel running until the fence ends that.
#[derive(Clone)]
pub struct Sentinel(Arc<Mutex<Option<Running>>>);

struct Running {
    child: Child,
    /// The other end is its standard input.
    socket: OwnedFd,
    /// For its successor.
    sent: Vec<(Message, Vec<OwnedFd>)>,
}

impl Sentinel {
    pub fn start(driver: Driver, connection: &Connection, fence: &Fence) -> Result<Self> {
        let (child, socket) = spawn().context("cannot start the mount's sentinel")?;
        let sentinel = Self(Arc::new(Mutex::new(Some(Running { child, socket, sent: Vec::new() }))));
        let (ended, kept) = (sentinel.clone(), sentinel.clone());
        fence.set_sentinel(move || *ended.running() = None);
        let held = [connection.device.as_fd(), connection.requests.as_fd(), fence.freezer().lifeline()];
        sentinel.send(Message::Connection(driver), &held)?;
        mailbox::spawn("keep sentinel", move || {
            while kept.running().as_mut().map(Running::revive).is_some() {
                thread::sleep(POLL);
            }
        })?;
        Ok(sentinel)
    }

    pub fn watch(&self, target: &FileSystemId, device: &dyn Device, kills_writers: bool) -> io::Result<()> {
        let (point, number) = (target.point.clone().into(), target.number);
        let target = Target { point, device: device.node().clone(), number, kills_writers };
        self.send(Message::Mounted(target), device.lifeline().as_slice())
    }

    fn send(&self, message: Message, descriptors: &[BorrowedFd]) -> io::Result<()> {
        if let Some(running) = self.running().as_mut() {
            control::send(&running.socket, &message, descriptors);
            let copies = descriptors.iter().map(BorrowedFd::try_clone_to_owned);
            running.sent.push((message, copies.collect::<io::Result<_>>()?));
        }
        Ok(())
    }

    fn running(&self) -> MutexGuard<'_, Option<Running>> {
        self.0.lock().expect("a panic ends the process")
    }
}

impl Running {
    /// Continues the process if it has been stopped, and replaces it if it has ended.
    fn revive(&mut self) {
        let Ok(Some(status)) = self.child.try_wait() else {
            kill_process(Pid::from_child(&self.child), Signal::CONT).ok();
            return;
        };
        if let Ok(successor) = spawn() {
            (self.child, self.socket) = successor;
            for (message, descriptors) in &self.sent {
                control::send(&self.socket, message, &Vec::from_iter(descriptors.iter().map(AsFd::as_fd)));
            }
            warn!("the sentinel ended with {status}, and process {} replaces it", self.child.id());
        }
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).ok();
    }
}

fn spawn() -> io::Result<(Child, OwnedFd)> {
    let (socket, theirs) = control::pair()?;
    let mut command = Command::new("/proc/self/exe");
    // In the mount's process group, a terminal's Ctrl-Z would stop it too.
    command.arg0("parvol").arg("mount-sentinel").stdin(theirs).stdout(Stdio::null()).process_group(0);
    parvol_io::block_stop_signals(&mut command);
    Ok((command.spawn()?, socket))
}

pub fn run() -> Result<()> {
    rustix::thread::set_name(c"parvol-sentinel")?;
    let (mut target, mut disconnector, mut held) = (None, None, Vec::new());
    while let Some((message, descriptors)) = control::receive(stdin()) {
        match (message, &descriptors[..]) {
            (Message::Connection(driver), [device, requests, ..]) => {
                let (device, requests) = (device.try_clone()?, requests.try_clone()?);
                disconnector = driver.disconnector(&Connection { device, requests })?;
            }
            (Message::Connection(_), _) => {}
            (Message::Mounted(mounted), _) => target = Some(mounted),
        }
        held.extend(descriptors);
    }
    let Some(Target { point, device, number, kills_writers }) = target else { return Ok(()) };
    // So that its number does not become another file system's meanwhile.
    let _reserved = device.reserve()?;
    warn!("the mount of {} has died; shutting the file system down", point.display());
    let (fence, target) =
        (Fence::new(Freezer::new(None)?), FileSystemId::new(point.as_ref(), device.path(), number)?);
    fence.set_target(Some(&target));
    fence.shut_down(kills_writers);
    // The kernel has killed the gateway together with the mount.
    disconnector.into_iter().for_each(|it| it.disconnect(&device));
    // The device's last close waits for I/O, which only this fails.
    drop(held);
    Ok(())
}
