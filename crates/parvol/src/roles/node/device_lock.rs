//! Keeps two processes or threads on one machine from using one disk under two device names.
//!
//! The kernel's exclusive open does not know when two names are one disk, as with multipath. So the lock is
//! named after the store. It is an abstract Unix socket, which needs no directory. The disk keeps it open, so it
//! outlasts a process whose writes are still queued in a hung path.

use std::os::fd::OwnedFd;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parvol_io::DirectDisk;
use parvol_store::Label;
use rustix::io::Errno;
use rustix::net::{self, AddressFamily, SocketAddrUnix, SocketFlags, SocketType};
use rustix::process::geteuid;

/// The kernel frees a killed process's lock in the background.
const TIMEOUT: Duration = Duration::from_secs(5);
const RETRY: Duration = Duration::from_millis(10);

/// Locks the store with this label for as long as anything may be written to `disk`.
pub fn hold(label: &Label, disk: &mut DirectDisk) -> Result<()> {
    let name = format!("parvol-node-{}-{:016x}", label.node, label.disk.0);
    let address = SocketAddrUnix::new_abstract_name(name.as_bytes())?;
    let (lock, start) = (socket()?, Instant::now());
    loop {
        match net::bind(&lock, &address) {
            Err(Errno::ADDRINUSE) if is_held_by_another_user(&address) => return Ok(()),
            Err(Errno::ADDRINUSE) => ensure!(
                start.elapsed() < TIMEOUT,
                "node {} uses the same disk under another name on this machine, or a copy of it; stop that node, and \
                 if its path hangs, wait until the writes queued there have ended or failed, or reboot",
                label.node
            ),
            bound => break bound.context("cannot lock it")?,
        }
        std::thread::sleep(RETRY);
    }
    // Version 0.2.0 respects only a holder that it can connect to. Nothing is accepted, so the queue is long.
    net::listen(&lock, i32::MAX)?;
    disk.keep_open(lock).context("cannot lock it")
}

/// Any user could take the name, so a holder is ignored if it is known to be neither this user nor root.
/// Root respects every holder, since the node whose disk it formats runs as another user.
fn is_held_by_another_user(address: &SocketAddrUnix) -> bool {
    let holder = socket().and_then(|probe| {
        net::connect(&probe, address)?;
        net::sockopt::socket_peercred(&probe)
    });
    !geteuid().is_root() && holder.is_ok_and(|it| it.uid != geteuid() && !it.uid.is_root())
}

fn socket() -> rustix::io::Result<OwnedFd> {
    net::socket_with(
        AddressFamily::UNIX,
        SocketType::STREAM,
        SocketFlags::CLOEXEC | SocketFlags::NONBLOCK,
        None,
    )
}
