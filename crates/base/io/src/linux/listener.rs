//! Listening on a TCP port or a Unix socket.

use std::fs;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::os::fd::OwnedFd;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};

use rustix::io::Errno;

use super::tcp::{self, Peer};

/// A Unix socket's buffer does not grow as TCP's does, and by default a reply of 1 MiB waits five times for its reader.
const UNIX_SEND_BYTES: usize = 1 << 20;

pub struct Listener {
    pub socket: OwnedFd,
    /// A Unix socket's file and its inode, to remove it unless it has become someone else's.
    file: Option<(PathBuf, u64)>,
    /// Whether connections may be waiting.
    pub ready: bool,
    starved: bool,
    peer: Peer,
}

impl Listener {
    pub fn tcp(address: SocketAddr, peer: Peer) -> io::Result<(Self, SocketAddr)> {
        let socket = tcp::socket(address)?;
        rustix::net::bind(&socket, &address)?;
        rustix::net::listen(&socket, i32::MAX)?;
        let bound = rustix::net::getsockname(&socket)?.try_into()?;
        Ok((Self { socket, file: None, ready: false, starved: false, peer }, bound))
    }

    pub fn unix(path: &Path) -> io::Result<Self> {
        let is_socket = path.symlink_metadata().is_ok_and(|found| found.file_type().is_socket());
        if is_socket && UnixStream::connect(path).is_err_and(|it| it.kind() == ErrorKind::ConnectionRefused) {
            fs::remove_file(path)?;
        }
        let socket = UnixListener::bind(path)?;
        socket.set_nonblocking(true)?;
        let file = Some((path.to_owned(), path.metadata()?.ino()));
        Ok(Self { socket: socket.into(), file, ready: false, starved: false, peer: Peer::Client })
    }

    pub fn has_work(&self) -> bool {
        self.ready && !self.starved
    }

    fn tune(&self, socket: &OwnedFd) -> io::Result<()> {
        match self.file {
            Some(_) => Ok(rustix::net::sockopt::set_socket_send_buffer_size(socket, UNIX_SEND_BYTES)?),
            None => tcp::tune(socket, self.peer),
        }
    }

    pub fn accept(&mut self) -> Option<OwnedFd> {
        while self.ready {
            match rustix::net::accept_with(&self.socket, tcp::FLAGS) {
                Ok(socket) if self.tune(&socket).is_ok() => {
                    self.starved = false;
                    return Some(socket);
                }
                Ok(_) | Err(Errno::CONNABORTED | Errno::INTR) => {}
                Err(Errno::AGAIN) => (self.ready, self.starved) = (false, false),
                // Still ready, so it is tried again on later turns, when a descriptor may be free.
                Err(errno) => {
                    if !std::mem::replace(&mut self.starved, true) {
                        tracing::warn!("cannot accept connections: {errno}; check `ulimit -n`");
                    }
                    break;
                }
            }
        }
        None
    }
}

impl Drop for Listener {
    fn drop(&mut self) {
        if let Some((path, inode)) = &self.file
            && path.metadata().is_ok_and(|found| found.ino() == *inode)
        {
            let _ = fs::remove_file(path);
        }
    }
}
