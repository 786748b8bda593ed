//! Real managers on a real etcd, with TLS, under simulated nodes and gateways. `docs/scale.md` has the targets.
//!
//! | Module | What it does |
//! |---|---|
//! | `control` | runs the managers and etcd, and issues credentials |
//! | `world` | what the disks hold, and what their groups do with their orders |
//! | `servers`, `gateways` | call the managers as real ones do, through the client that ships |
//! | `calls` | counts those calls |
//! | `trial` | fills the cluster, breaks it, and prints how long things took |
//! | `placement`, `risk` | place the chunks without processes, and count how likely simultaneous failures are to stall or lose a chunk |

mod calls;
mod control;
mod gateways;
mod placement;
mod risk;
mod servers;
mod trial;
mod world;

use std::path::PathBuf;
use std::sync::{Mutex, MutexGuard};
use std::thread::{self, Thread};
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Parser, value_parser};
use parvol_types::limits::REPLICAS;
use parvol_types::{Histogram, NodeId};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

/// Measures real managers on a real etcd, under simulated nodes and gateways. The defaults are the target.
#[derive(Parser)]
struct Options {
    /// Storage servers
    #[arg(long, default_value_t = 600, value_parser = value_parser!(u32).range(8..=5000))]
    servers: u32,
    /// Disks in each, of 8 TiB
    #[arg(long, default_value_t = 8, value_parser = value_parser!(u32).range(1..=24))]
    disks: u32,
    /// Racks, over which the servers are dealt
    #[arg(long, default_value_t = 30, value_parser = value_parser!(u32).range(4..))]
    racks: u32,
    /// Attached volumes [default: as many as put 500 replicas on each disk]
    #[arg(long)]
    volumes: Option<u32>,
    /// Chunks of 10 GiB in each
    #[arg(long, default_value_t = 200, value_parser = value_parser!(u32).range(1..=6000))]
    chunks: u32,
    /// How long a replica takes to copy
    #[arg(long, default_value = "20ms", value_parser = humantime::parse_duration)]
    copy: Duration,
    /// How long the idle manager is watched
    #[arg(long, default_value = "5s", value_parser = humantime::parse_duration)]
    idle: Duration,
    /// How long any one step may take before the run fails
    #[arg(long, default_value = "5m", value_parser = humantime::parse_duration)]
    patience: Duration,
    /// Only place the chunks, and print what simultaneous failures would do
    #[arg(long)]
    placement: bool,
    /// The program under test [default: the one beside this]
    #[arg(long)]
    parvol: Option<PathBuf>,
}

const REPLICAS_PER_DISK: u32 = 500;

impl Options {
    fn volumes(&self) -> u32 {
        let replicas = self.servers * self.disks * REPLICAS_PER_DISK;
        self.volumes.unwrap_or(replicas / (REPLICAS as u32 * self.chunks))
    }

    fn disks_of(&self, server: u32) -> impl Iterator<Item = NodeId> + use<> {
        (server * self.disks + 1..=(server + 1) * self.disks).map(NodeId)
    }

    fn server_of(&self, disk: NodeId) -> u32 {
        (disk.0 - 1) / self.disks
    }

    fn rack_of(&self, server: u32) -> u32 {
        server % self.racks
    }
}

fn main() -> Result<()> {
    let options = Options::parse();
    if options.placement {
        return placement::run(&options);
    }
    parvol_testbed::catch_signals()?;
    let files = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: files.maximum, ..files })?;
    trial::run(&options)
}

/// Starts a thread that lasts as long as the run. There are thousands, so its stack is small.
fn spawn(work: impl FnOnce() + Send + 'static) -> Result<Thread> {
    let spawned = thread::Builder::new().stack_size(256 << 10).spawn(work);
    Ok(spawned.context("this machine allows too few threads for so many servers")?.thread().clone())
}

/// A histogram as long as that of a process that has served I/O for a while.
fn latencies() -> Histogram {
    let mut histogram = Histogram::default();
    (1..1000).for_each(|step| histogram.record(Duration::from_millis(50) / step));
    histogram
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("no thread panics")
}
