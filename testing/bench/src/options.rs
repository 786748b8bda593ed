//! The command line. Its comments are the help text.

use std::path::{Path, PathBuf};
use std::time::Duration;

use clap::builder::ArgPredicate::IsPresent;
use clap::{Parser, ValueEnum};
use parvol_testbed::{DiskLayout, Machines};

use crate::target::{ENCRYPTED, MOUNT, PARVOL, TLS, VM, numbered};
use crate::workload::Workload;

/// Runs database workloads through fio on a local file, the floor and a three-node volume, in turn
///
/// The floor makes three synced copies over TCP and does nothing else. The defaults are the headline run.
#[derive(Clone, Debug, Parser)]
pub struct Options {
    /// Which workloads
    #[arg(default_values = ["commit", "steady", "pages"])]
    pub workloads: Vec<Workload>,
    /// Where the copies lie [default: each; one with --devices, --trouble, --blocking or --snapshots]
    #[arg(long)]
    disks: Option<DiskLayout>,
    /// How the load reaches a volume. Each way has clusters of its own [default: nbd,mount]
    #[arg(long, value_delimiter = ',', conflicts_with_all = ["trouble", "is_wanted", "snapshots"])]
    through: Vec<Through>,
    /// What the nodes take their machines for. Each kind has clusters of its own [default: metal,vm; one with --trouble,
    /// --blocking or --snapshots]
    #[arg(long, value_delimiter = ',')]
    machines: Vec<Machines>,
    /// A directory on the disk to measure with --disks one; what is put there is removed afterwards
    #[arg(long, default_value = "target")]
    pub dir: PathBuf,
    /// How often each workload runs on each target
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    pub rounds: u32,
    /// How long it is measured each time, in all its turns together
    #[arg(long, default_value_t = 4, default_value_if("is_wanted", "true", "5"), default_value_if("trouble", IsPresent, "10"), default_value_if("snapshots", "true", "10"), value_parser = clap::value_parser!(u64).range(1..))]
    pub seconds: u64,
    /// How long each turn is measured
    #[arg(long, default_value = "0.5", value_name = "SECONDS", value_parser = seconds)]
    turn: Duration,
    /// How long the load runs before that, unmeasured
    #[arg(long, default_value = "0.05", value_name = "SECONDS", value_parser = seconds)]
    pub ramp: Duration,
    /// A run of twice this many seconds or more also reports the log's p99 in its worst and median window
    #[arg(long, default_value_t = 10, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(1..))]
    pub window: u64,
    /// How much of a volume is overwritten before the first round, or 0: by uniform if that is among the
    /// workloads, and otherwise by pages [default: three times --size]
    #[arg(long, value_parser = size_or_zero, value_name = "SIZE")]
    age: Option<u64>,
    /// Also run each workload on a new volume on new nodes, in each round, and compare with the aged one
    #[arg(long)]
    pub new: bool,
    /// Put each node on a raw block device: a loop device with direct I/O in --dir. Takes root or sudo
    #[arg(long)]
    pub devices: bool,
    /// How many page writes are in flight in the workloads that run flat out
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..=1024))]
    pub depth: u32,
    /// How many of fio's threads share that depth, each with its own connection and part of the pages. One thread
    /// makes at most about 60,000 pages a second
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=8))]
    pub writers: u32,
    /// Leave out the local file and the floor
    #[arg(long)]
    pub volume_only: bool,
    /// The size of the volume and of the file: three quarters for pages, the rest for the log
    #[arg(long, default_value = "1G", default_value_if("is_wanted", "true", "512M"), default_value_if("snapshots", "true", "4G"), value_parser = size)]
    pub size: u64,
    /// The chunk size of a volume that is reached through nbd: 10G puts all the load on one group, 64M spreads it over many
    #[arg(long, default_value = "10G", default_value_if("trouble", IsPresent, "64M"), value_parser = size, value_name = "SIZE")]
    pub chunk_size: u64,
    /// The most that each node may store [default: twice the size of the volumes]
    #[arg(long, value_parser = size, value_name = "SIZE")]
    node_capacity: Option<u64>,
    /// Whether replicas acknowledge out of order
    #[arg(long, default_value = "parallel", value_parser = ["parallel", "strict"])]
    pub ordering: String,
    /// The binary to measure; give several to compare them [default: the one beside this program]
    #[arg(long, value_name = "PATH")]
    parvol: Vec<PathBuf>,
    /// Also measure a second cluster, with mutual TLS, beside each that is reached through nbd
    #[arg(long)]
    pub tls: bool,
    /// Also measure a cluster whose volume is encrypted beside each
    #[arg(long, conflicts_with_all = ["trouble", "is_wanted", "snapshots"])]
    encrypted: bool,
    /// Measure this NBD export, OVERWRITING its first --size bytes; starts no cluster without --parvol
    #[arg(long)]
    pub uri: Vec<String>,
    /// Also measure Ceph RBD, with three OSDs of --size plus 4 GiB each
    #[arg(long, conflicts_with = "is_wanted")]
    pub ceph: bool,
    /// Make the volume 80% of each node's capacity, instead of half
    #[arg(long, conflicts_with_all = ["node_capacity", "is_wanted"])]
    pub full: bool,
    /// Print a line for each workload and target; its range is that of the figure that --draw shows
    #[arg(long, conflicts_with = "json")]
    pub brief: bool,
    /// Also write every run's figures to this file as JSON
    #[arg(long, value_name = "FILE", conflicts_with = "is_wanted")]
    pub save: Option<PathBuf>,
    /// Measure nothing: plot a file from --save, --json, --brief or --blocking, as the same name with .svg
    #[arg(long, value_name = "FILE", exclusive = true)]
    pub draw: Option<PathBuf>,
    /// Measure nothing: serve the floor at this socket until killed, with its files in --dir
    #[arg(long, value_name = "SOCKET", hide = true)]
    pub serve_floor: Option<PathBuf>,
    /// Print every run's figures as JSON
    #[arg(long)]
    pub json: bool,
    #[command(flatten)]
    pub trouble: crate::trouble::Settings,
    #[command(flatten)]
    pub blocking: crate::blocking::Settings,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Through {
    /// A Unix socket of `parvol attach`, without TLS, like the floor
    Nbd,
    /// A file on `parvol mount` that lies in 200 chunks, with TLS, as users run it
    Mount,
}

/// One way to run parvol.
#[derive(Clone)]
pub struct Build {
    pub name: String,
    pub binary: PathBuf,
    pub tls: bool,
    pub is_encrypted: bool,
    pub through: Through,
    pub machines: Machines,
}

impl Options {
    /// Whether it is one of the runs that disturb a cluster, and compare no targets in turns.
    pub fn is_special(&self) -> bool {
        self.blocking.is_wanted
            || self.trouble.is_wanted()
            || self.trouble.snapshots
            || self.trouble.volumes.is_some()
    }

    pub fn disks(&self) -> DiskLayout {
        self.disks.unwrap_or(if self.devices || self.is_special() {
            DiskLayout::One
        } else {
            DiskLayout::Each
        })
    }

    /// Where the copies take room.
    pub fn place(&self) -> &Path {
        if self.disks() == DiskLayout::Each { Path::new("/dev/shm") } else { &self.dir }
    }

    pub fn needs_one_disk(&self) -> bool {
        self.devices || self.is_special() && !self.trouble.is_wanted()
    }

    /// How many turns a target has in a round, and how long each is measured.
    pub fn turns(&self) -> (u32, Duration) {
        let total = Duration::from_secs(self.seconds);
        let count = (total.div_duration_f64(self.turn.max(Duration::from_millis(10))).round() as u32).max(1);
        (count, total / count)
    }

    pub fn node_capacity(&self) -> u64 {
        let stored = if self.trouble.is_wanted() || self.trouble.snapshots { 2 } else { 1 } * self.size;
        self.node_capacity.unwrap_or(if self.full { stored / 4 * 5 } else { 2 * stored })
    }

    /// A rebuild needs a fourth.
    pub fn nodes(&self) -> u32 {
        if self.trouble.is_wanted() { 4 } else { 3 }
    }

    pub fn age(&self) -> u64 {
        self.age.unwrap_or(3 * self.size)
    }

    /// What scatters a node's free space before the rounds.
    pub fn ageing(&self) -> Workload {
        if self.workloads.contains(&Workload::Uniform) { Workload::Uniform } else { Workload::Pages }
    }

    pub fn builds(&self) -> Vec<Build> {
        let (ways, kinds): (&[_], &[_]) = match self.is_special() {
            true => (&[Through::Nbd], &[Machines::One]),
            false => (&[Through::Nbd, Through::Mount], &[Machines::Metal, Machines::Vm]),
        };
        let ways = if self.through.is_empty() { ways } else { &self.through };
        let kinds = if self.machines.is_empty() { kinds } else { &self.machines };
        let mut builds = Vec::new();
        for (&through, &machines) in ways.iter().flat_map(|way| kinds.iter().map(move |kind| (way, kind))) {
            let is_mount = through == Through::Mount;
            let kind = match machines {
                Machines::Vm => VM,
                Machines::One if kinds.len() > 1 => "-one",
                _ => "",
            };
            for (name, binary) in numbered(PARVOL, self.binaries()) {
                let name = format!("{name}{}{kind}", if is_mount { MOUNT } else { "" });
                let tls = is_mount || self.trouble.volumes.is_some();
                let build = Build { name, binary, tls, is_encrypted: false, through, machines };
                let with_tls = Build { name: format!("{}{TLS}", build.name), tls: true, ..build.clone() };
                builds.extend([build].into_iter().chain((self.tls && !is_mount).then_some(with_tls)));
            }
        }
        let with_twin = |build: Build| {
            let twin =
                Build { name: format!("{}{ENCRYPTED}", build.name), is_encrypted: true, ..build.clone() };
            [build].into_iter().chain(self.encrypted.then_some(twin))
        };
        builds.into_iter().flat_map(with_twin).collect()
    }

    pub fn binaries(&self) -> Vec<PathBuf> {
        if self.parvol.is_empty() && self.uri.is_empty() {
            return vec![std::env::current_exe().unwrap_or_default().with_file_name("parvol")];
        }
        self.parvol.clone()
    }

    pub fn describe(&self) -> String {
        let Self { rounds, seconds, size, chunk_size, ordering, .. } = self;
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let load = self.trouble.volumes.map_or(format!("{} MiB", size >> 20), |it| format!("{it} volumes"));
        let mut text = format!("{rounds} rounds of {seconds} s on {load}, {cores} cores, {}", self.disks());
        if !self.binaries().is_empty() {
            let (chunk, capacity) = (chunk_size >> 20, self.node_capacity() >> 20);
            text += &format!("; chunks of {chunk} MiB, nodes of {capacity} MiB, {ordering} ordering");
        }
        if self.devices {
            text += ", on loop devices";
        }
        if !self.is_special() {
            let ((count, length), age) = (self.turns(), self.age() >> 20);
            text += &format!("; {count} turns of {length:?} after a ramp of {:?}", self.ramp);
            text += &format!(
                "; {} pages in flight when flat out; aged with {age} MiB of {}",
                self.depth,
                self.ageing()
            );
        }
        text
    }
}

fn seconds(text: &str) -> Result<Duration, &'static str> {
    text.parse()
        .ok()
        .and_then(|it| Duration::try_from_secs_f64(it).ok())
        .ok_or("write seconds like 0.5 or 10")
}

fn size_or_zero(text: &str) -> Result<u64, &'static str> {
    if text == "0" { Ok(0) } else { size(text) }
}

fn size(text: &str) -> Result<u64, &'static str> {
    let in_units =
        |suffix, shift| text.strip_suffix(suffix)?.parse().ok().map(|count: u32| u64::from(count) << shift);
    let bytes = in_units('M', 20).or_else(|| in_units('G', 30));
    bytes.filter(|&bytes| bytes > 0).ok_or("write a size like 64M or 4G")
}
