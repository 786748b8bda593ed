//! The floor: what three synced copies over TCP cost on this machine, without consensus, checksums,
//! an index or reuse of space. Replicas on one machine share a disk, and the floor separates that cost
//! from parvol's own.
//!
//! It is an NBD export that only takes writes. A gateway passes each write to a leader, which passes it
//! to two followers, and the client is answered once two of the three have synced it. Each connection
//! has four threads of its own, which never sleep, so pages never delay a log append before the disk.
//!
//! It shares only the submission of disk writes with parvol, so that it does not change when parvol does.

mod files;
mod gateway;
mod link;
mod log;
mod node;

use std::os::unix::net::{UnixListener, UnixStream};
use std::path::Path;
use std::process::Command;
use std::sync::Barrier;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use parvol_testbed::{Process, wait_within};

use self::files::NodeFiles;
use self::link::Link;
use self::log::Log;
use crate::cluster::NODE_DIRS;
use crate::options::Options;
use crate::workload::log_offset;

const NODES: usize = 3;
/// It writes all its files first.
const START_LIMIT: Duration = Duration::from_secs(1800);

/// A running floor, in a process of its own. Dropping it stops it.
pub struct Floor {
    pub uri: String,
    process: Process,
}

impl Floor {
    pub fn start(options: &Options, data: &Path, scratch: &Path) -> Result<Self> {
        let socket = scratch.join("floor.sock");
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("--serve-floor").arg(&socket).arg("--dir").arg(data);
        command.arg(format!("--size={}M", options.size >> 20));
        command.arg(format!("--node-capacity={}M", options.node_capacity() >> 20));
        let mut process = Process::start(&mut command, &scratch.join("floor.log"))?;
        wait_within(START_LIMIT, "the floor listens", || process.ensure_running().map(|()| socket.exists()))?;
        Ok(Self { uri: format!("nbd+unix:///?socket={}", socket.display()), process })
    }

    pub fn ensure_running(&mut self) -> Result<()> {
        self.process.ensure_running()
    }
}

/// Serves until the process is killed. Any failure ends the process, since two copies would be faster.
///
/// A node's files are as large as a store may be, since some disks are slower the more of them is written.
pub fn serve(socket: &Path, options: &Options) -> Result<()> {
    let create = |node| NodeFiles::create(&options.dir.join(node).join("floor"), options.node_capacity());
    let files = &NODE_DIRS.into_iter().map(create).collect::<Result<Vec<_>>>()?;
    let listener = UnixListener::bind(socket)?;
    thread::scope(|scope| {
        loop {
            let (client, _) = listener.accept()?;
            scope.spawn(move || exit_on_failure(serve_client(client, files, options)));
        }
    })
}

fn serve_client(client: UnixStream, files: &[NodeFiles], options: &Options) -> Result<()> {
    let quorum = NODES / 2 + 1;
    let (to_leader, from_gateway) = Link::tcp_pair()?;
    let ((to_first, first), (to_second, second)) = (Link::tcp_pair()?, Link::tcp_pair()?);
    let links = [(from_gateway, vec![to_first, to_second]), (first, Vec::new()), (second, Vec::new())];
    let opened = &Barrier::new(NODES + 1);
    thread::scope(|scope| {
        for (at, (upstream, followers)) in links.into_iter().enumerate() {
            scope.spawn(move || {
                exit_on_failure(Log::open(&files[at], log_offset(options.size)).and_then(|log| {
                    opened.wait();
                    node::run(upstream, followers, log, quorum)
                }));
            });
        }
        opened.wait();
        gateway::run(client, to_leader, options.size)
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
