//! Ports that stay a test's own while nothing listens on them.
//!
//! A port is held by a socket that is bound, allows reuse and does not listen. A server can listen there,
//! because servers allow reuse too. A search for a free port, here or in `parvol dev`, does not, and is refused.

use std::mem;
use std::net::{Ipv4Addr, SocketAddr};
use std::ops::Range;
use std::os::fd::OwnedFd;

use rustix::net::sockopt::set_socket_reuseaddr;
use rustix::net::{self, AddressFamily, SocketFlags, SocketType};

/// Below the ports that the kernel hands out and those of `parvol dev`, and above those that Chromium refuses.
const PORTS: Range<u16> = 8_000..10_000;

/// A port that is held until this process ends.
pub fn free_port() -> u16 {
    let mut ports = PORTS.map(|_| rand::random_range(PORTS));
    let (port, socket) = ports.find_map(|port| Some((port, claim(port)?))).expect("no port is free");
    mem::forget(socket);
    port
}

/// Holds a port that nobody else has.
pub fn claim(port: u16) -> Option<OwnedFd> {
    let socket = socket();
    net::bind(&socket, &SocketAddr::from((Ipv4Addr::UNSPECIFIED, port))).ok()?;
    set_socket_reuseaddr(&socket, true).unwrap();
    Some(socket)
}

/// Holds the address of a server that has ended, and whose connections may linger.
pub fn keep(address: SocketAddr) -> Option<OwnedFd> {
    let socket = socket();
    set_socket_reuseaddr(&socket, true).unwrap();
    net::bind(&socket, &address).ok().map(|()| socket)
}

fn socket() -> OwnedFd {
    net::socket_with(AddressFamily::INET, SocketType::STREAM, SocketFlags::CLOEXEC, None).unwrap()
}
