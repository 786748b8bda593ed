//! The kernel's NBD driver, set up through netlink. nbd-client disconnects it, also after this process has gone.

use std::fs::File;
use std::ops::Range;
use std::os::fd::{AsRawFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use parvol_gateway::kernel::{Connection, fail_requests};
use parvol_io::mailbox;
use parvol_nbd::kernel::{Session, TRANSMISSION_FLAGS};
use rustix::net::sockopt::set_socket_send_buffer_size_force;
use tracing::warn;

use crate::guard::Reservation;
use crate::netlink::{self, Attributes};
use crate::tool::{MODPROBE, NBD_CLIENT, run};
use crate::{Device, DeviceNode};

pub const PATH_PREFIX: &str = "/dev/nbd";
/// The most that Linux allows, so that the driver's sends never wait. It may send in a writer's own context, where a signal
/// would interrupt it within a request. Only the 128 requests in flight take memory.
const SEND_BUFFER_BYTES: usize = i32::MAX as usize / 2;

// From `linux/nbd-netlink.h`.
const FAMILY: &str = "nbd";
const CMD_CONNECT: u8 = 1;
const CMD_RECONFIGURE: u8 = 3;
const ATTR_INDEX: u16 = 1;
const ATTR_SIZE_BYTES: u16 = 2;
const ATTR_BLOCK_SIZE_BYTES: u16 = 3;
const ATTR_TIMEOUT: u16 = 4;
const ATTR_SERVER_FLAGS: u16 = 5;
const ATTR_SOCKETS: u16 = 7;
const ATTR_BACKEND_IDENTIFIER: u16 = 10;
const SOCK_ITEM: u16 = 1;
const SOCK_FD: u16 = 1;

/// Older kernels offer the driver only in the first network namespace.
pub fn is_usable() -> bool {
    is_present() && netlink::look_up(FAMILY).is_ok()
}

fn is_present() -> bool {
    Path::new("/sys/module/nbd").exists() || MODPROBE.command().and_then(|mut it| run(it.arg("nbd"))).is_ok()
}

pub fn check() -> Result<()> {
    ensure!(is_present(), "this kernel has no NBD driver; use --driver fuse");
    ensure!(is_usable(), "this network namespace cannot reach the kernel's NBD driver; use --driver fuse");
    NBD_CLIENT.find().map(drop)
}

/// From Linux 6.9 on this waits for the requests in flight, so a child process does it.
pub fn resize(device: &DeviceNode, size_bytes: u64) -> Result<()> {
    let mut child = Command::new("/proc/self/exe");
    parvol_io::block_stop_signals(&mut child);
    device
        .run(child.arg0("parvol").arg("mount-resize").arg(device.path()).arg(size_bytes.to_string()))
        .map(drop)
}

/// `parvol mount-resize`.
pub fn resize_nbd(device: &Path, size_bytes: u64) -> Result<()> {
    let index: u32 = device.to_string_lossy().trim_start_matches(PATH_PREFIX).parse()?;
    // The driver demands the label that the device was connected with.
    let label = std::fs::read_to_string(crate::queue::sysfs(device).join("backend")).unwrap_or_default();
    let request = Attributes::default()
        .with(ATTR_BACKEND_IDENTIFIER, format!("{}\0", label.trim()))
        .with(ATTR_INDEX, index.to_ne_bytes())
        .with(ATTR_SIZE_BYTES, size_bytes.to_ne_bytes());
    netlink::call(FAMILY, CMD_RECONFIGURE, request).context("the NBD driver refused the new size")?;
    // The next to open it waits while the kernel looks for partitions.
    Ok(File::open(device).map(drop)?)
}

pub struct Nbd {
    /// It also disconnects the device if this process is killed, since the requests in progress would otherwise wait
    /// for ever.
    reservation: Reservation,
    requests: File,
    is_connected: bool,
}

impl Nbd {
    pub fn connect(socket: OwnedFd, requests: File, size_bytes: u64, label: u64) -> Result<Self> {
        let never_blocks = set_socket_send_buffer_size_force(&socket, SEND_BUFFER_BYTES);
        // Only with one connection and no timeout does the driver wait for a late answer. With a second
        // connection it gives up after 30 s, whatever timeout was asked for.
        let item = Attributes::default().with(SOCK_FD, socket.as_raw_fd().to_ne_bytes());
        let request = Attributes::default()
            .with_nested(ATTR_SOCKETS, Attributes::default().with_nested(SOCK_ITEM, item))
            .with(ATTR_BACKEND_IDENTIFIER, format!("{label}\0"))
            .with(ATTR_TIMEOUT, 0_u64.to_ne_bytes())
            .with(ATTR_SIZE_BYTES, size_bytes.to_ne_bytes())
            .with(ATTR_BLOCK_SIZE_BYTES, 512_u64.to_ne_bytes())
            .with(ATTR_SERVER_FLAGS, u64::from(TRANSMISSION_FLAGS).to_ne_bytes());
        let index = netlink::call(FAMILY, CMD_CONNECT, request).and_then(|reply| reply.get(ATTR_INDEX));
        let index =
            index.context("the NBD driver gave no device (`dmesg` may say why; --driver fuse needs none)")?;
        let path = PathBuf::from(format!("{PATH_PREFIX}{}", u32::from_ne_bytes(index)));
        if let Err(error) = never_blocks {
            warn!(
                "cannot enlarge the send buffer of {}: {error}; grant CAP_NET_ADMIN, or make sure that the device's I/O \
                 scheduler is and stays `none`, since on Linux 6.12 a signal to a writer can otherwise break the device",
                path.display()
            );
        }
        let disconnect = disconnect_command(&path)?;
        Ok(Self { reservation: Reservation::new(path, disconnect)?, requests, is_connected: true })
    }
}

impl Device for Nbd {
    fn node(&self) -> &DeviceNode {
        self.reservation.node()
    }

    fn check(&mut self) -> Result<()> {
        self.reservation.check()
    }

    fn lifeline(&self) -> Option<std::os::fd::BorrowedFd<'_>> {
        self.reservation.lifeline()
    }

    fn backlog(&self) -> Range<u64> {
        parvol_nbd::kernel::backlog(&self.requests).unwrap_or_default()
    }

    fn disconnect(&mut self) {
        if std::mem::take(&mut self.is_connected) {
            disconnect(self.node());
        }
    }
}

/// Keeps the connection of an NBD device open, in order to end it.
pub struct Disconnector(pub Connection);

impl Disconnector {
    /// Like [`Device::disconnect`], from any thread or process. The connection's last gateway must have ended.
    ///
    /// A resize that waits for requests holds the driver's locks, so then only answers to those let the disconnect in.
    pub fn disconnect(self, device: &DeviceNode) {
        let socket = self.0.device.try_clone();
        if let Err(error) = mailbox::spawn("fail requests", move || _ = fail_requests::<Session>(self.0)) {
            warn!("cannot fail the requests of {}: {error}", device.path().display());
        }
        disconnect(device);
        // This ends the thread, whatever became of the device.
        socket.map(|socket| rustix::net::shutdown(socket, rustix::net::Shutdown::Both)).ok();
    }
}

/// The driver keeps the requests of a closed connection waiting until this.
fn disconnect(device: &DeviceNode) {
    if let Err(error) = disconnect_command(device.path()).and_then(|mut command| device.run(&mut command))
        && !device.is_reassigned()
    {
        warn!("{error}; free the device with `nbd-client -d {}`", device.path().display());
    }
}

fn disconnect_command(device: &Path) -> Result<Command> {
    let mut command = NBD_CLIENT.command()?;
    command.arg("-d").arg(device);
    Ok(command)
}
