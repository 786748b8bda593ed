//! Keeps two processes or threads on one machine from using one disk under two device names.
//!
//! The kernel's exclusive open does not know when two names are one disk, as with multipath. So the lock is
//! named after the store. It is an abstract Unix socket, which needs no directory and ends with its process.

use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::thread::{self, JoinHandle};

use anyhow::{Result, ensure};
use parvol_store::Label;
use rustix::net::{self, AddressFamily, Shutdown, SocketAddrUnix, SocketFlags, SocketType};
use rustix::process::geteuid;

const BACKLOG: i32 = 64;

/// Dropping it frees the name.
pub struct DeviceLock(Option<(Arc<OwnedFd>, JoinHandle<()>)>);

impl Drop for DeviceLock {
    fn drop(&mut self) {
        if let Some((socket, acceptor)) = self.0.take()
            && net::shutdown(&socket, Shutdown::Both).is_ok()
        {
            acceptor.join().ok();
        }
    }
}

/// Any user could take the name, so only a holder that runs as this user or as root is respected.
pub fn hold(label: &Label) -> Result<DeviceLock> {
    let name = format!("parvol-node-{}-{:016x}", label.node, label.disk.0);
    let address = SocketAddrUnix::new_abstract_name(name.as_bytes())?;
    let socket =
        |flags| net::socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC | flags, None);
    let lock = socket(SocketFlags::empty())?;
    if net::bind(&lock, &address).is_ok() {
        net::listen(&lock, BACKLOG)?;
        let lock = Arc::new(lock);
        let listener = lock.clone();
        let accept = move || while net::accept_with(&listener, SocketFlags::CLOEXEC).is_ok() {};
        let acceptor = thread::Builder::new().name("device lock".into()).spawn(accept)?;
        return Ok(DeviceLock(Some((lock, acceptor))));
    }
    let probe = socket(SocketFlags::NONBLOCK)?;
    let holder = net::connect(&probe, &address).and_then(|()| net::sockopt::socket_peercred(&probe));
    ensure!(
        !holder.is_ok_and(|it| it.uid == geteuid() || it.uid.is_root()),
        "node {} is running on this machine with the same disk under another name, or with a copy of it; stop that \
         process first, or if its disk hangs, wait until it has stopped",
        label.node
    );
    Ok(DeviceLock(None))
}
