//! The floor: what three synced copies over TCP cost on this machine, without consensus, checksums,
//! an index or reuse of space. Replicas on one machine share a disk, and the floor separates that cost
//! from parvol's own.
//!
//! It is an NBD export that only takes writes. A gateway passes each write to a leader, which passes it
//! to two followers, and the client is answered once two of the three have synced it. Each connection
//! has four threads of its own, which never sleep, so pages never delay a log append before the disk.
//!
//! It shares only the submission of disk writes with parvol, so that it does not change when parvol does.

mod gateway;
mod link;
mod log;
mod node;

use std::os::unix::net::{UnixListener, UnixStream};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::atomic::AtomicUsize;
use std::sync::{Barrier, mpsc};
use std::{fs, thread};

use anyhow::Result;
use parvol_testbed::Process;

use self::link::Link;
use self::log::Log;
use crate::workload::log_offset;

const NODES: usize = 3;
/// One for a database's log and one for its pages. Another client waits until one of them has left.
const CONNECTIONS: usize = 2;

/// A running floor, in a process of its own. Dropping it stops it.
pub struct Floor {
    pub uri: String,
    process: Process,
}

impl Floor {
    pub fn disk_bytes(size_bytes: u64) -> u64 {
        (CONNECTIONS * NODES) as u64 * file_bytes(size_bytes)
    }

    pub fn start(size_bytes: u64, data: &Path, scratch: &Path) -> Result<Self> {
        let socket = scratch.join("floor.sock");
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("--serve-floor").arg(&socket).arg("--dir").arg(data);
        command.arg(format!("--size={}M", size_bytes >> 20));
        let mut process = Process::start(&mut command, &scratch.join("floor.log"))?;
        process.await_that("the floor listens", |_| socket.exists())?;
        Ok(Self { uri: format!("nbd+unix:///?socket={}", socket.display()), process })
    }

    pub fn ensure_running(&mut self) -> Result<()> {
        self.process.ensure_running()
    }
}

/// Each node has one file for each connection, which it writes in a circle.
fn file_bytes(size_bytes: u64) -> u64 {
    (size_bytes / 4).next_multiple_of(log::BUFFER_BYTES as u64)
}

/// Serves until the process is killed. Any failure ends the process, since two copies would be faster.
pub fn serve(socket: &Path, dir: &Path, size_bytes: u64) -> Result<()> {
    static APPENDS: [AtomicUsize; NODES] = [const { AtomicUsize::new(0) }; NODES];

    fs::create_dir_all(dir)?;
    let (release, unused) = mpsc::channel();
    for connection in 0..CONNECTIONS {
        let files = std::array::from_fn(|node| dir.join(format!("floor-{connection}-{node}")));
        files.iter().try_for_each(|file| crate::direct::write_file(file, file_bytes(size_bytes)))?;
        release.send(files)?;
    }
    for client in UnixListener::bind(socket)?.incoming() {
        let (client, files, release) = (client?, unused.recv()?, release.clone());
        thread::spawn(move || {
            exit_on_failure(serve_client(client, &files, &APPENDS, size_bytes));
            release.send(files).ok();
        });
    }
    Ok(())
}

fn serve_client(
    client: UnixStream,
    files: &[PathBuf; NODES],
    appends: &[AtomicUsize; NODES],
    size_bytes: u64,
) -> Result<()> {
    let (to_leader, from_gateway) = Link::tcp_pair()?;
    let ((to_first, first), (to_second, second)) = (Link::tcp_pair()?, Link::tcp_pair()?);
    let links = [(from_gateway, vec![to_first, to_second]), (first, Vec::new()), (second, Vec::new())];
    let opened = &Barrier::new(NODES + 1);
    thread::scope(|scope| {
        for (at, (upstream, followers)) in links.into_iter().enumerate() {
            scope.spawn(move || {
                exit_on_failure(Log::open(&files[at], &appends[at], log_offset(size_bytes)).and_then(
                    |log| {
                        opened.wait();
                        node::run(upstream, followers, log)
                    },
                ));
            });
        }
        opened.wait();
        gateway::run(client, to_leader, size_bytes)
    })
}

fn exit_on_failure(result: Result<()>) {
    // A client that leaves closes the gateway's link to the leader, and that closes the others.
    if let Some(error) = result.err().filter(|error| !error.is::<link::Closed>()) {
        eprintln!("the floor failed: {error:#}");
        std::process::exit(1);
    }
}

#[cfg(test)]
mod tests;
