//! The command line. Its comments are the help text.

use std::path::PathBuf;

use clap::Parser;
use clap::builder::ArgPredicate::IsPresent;

use crate::target::{PARVOL, TLS, numbered};
use crate::workload::Workload;

/// Runs database workloads through fio on a local file, the floor and a three-node volume, in turn
///
/// The floor makes three synced copies over TCP and does nothing else. The defaults are the headline run.
#[derive(Clone, Debug, Parser)]
pub struct Options {
    /// Which workloads
    #[arg(default_values = ["steady", "pages"])]
    pub workloads: Vec<Workload>,
    /// A directory on the disk to measure; what is put there is removed afterwards
    #[arg(long, default_value = "target")]
    pub dir: PathBuf,
    /// How often each workload runs on each target
    #[arg(long, default_value_t = 5, default_value_if("is_wanted", "true", "3"), default_value_if("trouble", IsPresent, "3"), value_parser = clap::value_parser!(u32).range(1..))]
    pub rounds: u32,
    /// How long each run lasts
    #[arg(long, default_value_t = 10, default_value_if("is_wanted", "true", "5"), value_parser = clap::value_parser!(u64).range(1..))]
    pub seconds: u64,
    /// Seconds of unmeasured load on each target just before each run that overwrites pages
    #[arg(long, default_value_t = 15, value_name = "SECONDS")]
    pub ramp: u64,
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
    /// As if each replica had a disk to itself: one follower is on the disk, and every write waits for it
    #[arg(long, conflicts_with_all = ["devices", "ceph", "is_wanted"])]
    pub own_disks: bool,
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
    #[arg(long, default_value = "4G", default_value_if("is_wanted", "true", "512M"), default_value_if("trouble", IsPresent, "1G"), value_parser = size)]
    pub size: u64,
    /// The volume's chunk size: 10G puts all the load on one group, 64M spreads it over many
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
    /// Also measure a second cluster of each binary, with mutual TLS
    #[arg(long)]
    pub tls: bool,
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

/// One way to run parvol.
pub struct Build {
    pub name: String,
    pub binary: PathBuf,
    pub tls: bool,
}

impl Options {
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
        let mut builds = Vec::new();
        for (name, binary) in numbered(PARVOL, self.binaries()) {
            let with_tls =
                self.tls.then(|| Build { name: format!("{name}{TLS}"), binary: binary.clone(), tls: true });
            builds.extend([Build { name, binary, tls: false }].into_iter().chain(with_tls));
        }
        builds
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
        let mut text = format!("{rounds} rounds of {seconds} s on {} MiB, {cores} cores", size >> 20);
        if !self.binaries().is_empty() {
            let (chunk, capacity) = (chunk_size >> 20, self.node_capacity() >> 20);
            text += &format!("; chunks of {chunk} MiB, nodes of {capacity} MiB, {ordering} ordering");
        }
        if self.devices {
            text += ", on loop devices";
        }
        if self.own_disks {
            text += ", as if on a disk each";
        }
        if !self.blocking.is_wanted && !self.trouble.is_wanted() && !self.trouble.snapshots {
            text += &format!("; {} pages in flight when flat out", self.depth);
            text +=
                &format!("; aged with {} MiB of {}, ramp {} s", self.age() >> 20, self.ageing(), self.ramp);
        }
        text
    }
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
