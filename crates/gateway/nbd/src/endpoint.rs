//! Where NBD clients connect.

use std::net::SocketAddr;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::FileTypeExt;
use std::os::unix::net::UnixStream;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io, thread};

use parvol_io::Sockets;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use rustix::net::{AddressFamily, SocketType};

use crate::client_file::with_suffix;
use crate::clients::printed_name;

/// How often, and how many times, an address that is in use is looked at again.
const RETRY: Duration = Duration::from_millis(50);
const RETRIES: usize = 20;

/// Where a [`Server`](crate::Server) listens.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Endpoint {
    /// A Unix socket. It is private to its owner, so it needs no TLS.
    Unix(PathBuf),
    /// A port, which anyone on the machine can reach even if it is on loopback.
    Tcp {
        /// Port 0 picks a free one.
        address: SocketAddr,
        /// Whether clients must show a credential that names the volume.
        tls: bool,
    },
}

impl Endpoint {
    /// Whether listening would work. Nothing listens yet. A gateway that was just killed is given a moment to go.
    pub(crate) fn check(&self) -> io::Result<()> {
        let check = || match self {
            Self::Unix(path) => check_socket(path),
            Self::Tcp { address, .. } => check_port(*address),
        };
        for _ in 0..RETRIES {
            match check() {
                Err(error) if error.kind() == io::ErrorKind::AddrInUse => thread::sleep(RETRY),
                _ => break,
            }
        }
        check().map_err(cannot_listen)
    }

    /// Gives the URI of the export `name`. That of a port has a new client name, and the port is known from now on.
    pub(crate) fn listen(&mut self, net: &mut Sockets, name: &str) -> io::Result<String> {
        let uri = match self {
            Self::Unix(path) => net.listen_unix(path).map(|()| socket_uri(name, path)),
            Self::Tcp { address, tls } => {
                let scheme = if *tls { "nbds" } else { "nbd" };
                net.listen_tcp_for_clients(*address).map(|bound| {
                    *address = bound;
                    // That introduces the zone of an IPv6 address.
                    format!("{scheme}://{}/{name}/{}", bound.to_string().replace('%', "%25"), printed_name())
                })
            }
        };
        uri.map_err(cannot_listen)
    }

    pub(crate) fn port(&self) -> Option<u16> {
        if let Self::Tcp { address, .. } = self { Some(address.port()) } else { None }
    }

    /// Where the gateways that serve the volume `name` here, one after another, keep what they know of its clients.
    pub(crate) fn client_file(&self, name: &str, state_directory: Option<&Path>) -> Option<PathBuf> {
        let place = match self {
            Self::Unix(path) if state_directory.is_none() => return Some(with_suffix(path, ".clients")),
            Self::Unix(path) => path.file_name()?.display().to_string(),
            Self::Tcp { address, .. } => address.port().to_string(),
        };
        Some(state_directory?.join(format!("{name}.{place}.clients")))
    }
}

/// The URI of the export `name` on a Unix socket. A volume's name needs no escaping.
pub fn socket_uri(name: &str, socket: &Path) -> String {
    const ESCAPED: &AsciiSet =
        &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'.').remove(b'_').remove(b'~');
    format!("nbd+unix:///{name}?socket={}", percent_encode(socket.as_os_str().as_bytes(), ESCAPED))
}

fn check_socket(path: &Path) -> io::Result<()> {
    match fs::symlink_metadata(path) {
        Ok(found) if !found.file_type().is_socket() => Err(io::ErrorKind::AlreadyExists.into()),
        Ok(_) => UnixStream::connect(path).map_or(Ok(()), |_| Err(io::ErrorKind::AddrInUse.into())),
        Err(_) => {
            std::os::unix::net::SocketAddr::from_pathname(path)?;
            let directory = path.parent().filter(|parent| *parent != Path::new("")).unwrap_or(Path::new("."));
            Ok(rustix::fs::access(directory, rustix::fs::Access::WRITE_OK)?)
        }
    }
}

fn check_port(address: SocketAddr) -> io::Result<()> {
    let family = if address.is_ipv4() { AddressFamily::INET } else { AddressFamily::INET6 };
    let socket = rustix::net::socket(family, SocketType::STREAM, None)?;
    rustix::net::sockopt::set_socket_reuseaddr(&socket, true)?;
    Ok(rustix::net::bind(&socket, &address)?)
}

fn cannot_listen(error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot listen there ({error}); choose another socket or address"))
}
