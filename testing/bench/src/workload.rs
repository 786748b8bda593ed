//! What a database does to its disk.

use std::fmt;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Workload {
    /// 4 KiB appends, one at a time
    Commit,
    /// 1,000 appends a second beside 12,000 skewed 16 KiB page writes
    Steady,
    /// Like steady, with 16,000 page writes of 8 KiB
    SmallPages,
    /// Like steady, with appends of 4 to 64 KiB
    LargeAppends,
    /// 4,000 appends of 4 to 60 KiB a second, up to 32 in flight, beside 200 reads of 1 MiB
    DeepLog,
    /// Like steady, with a second log that is as busy
    TwoLogs,
    /// Like steady, with each append 256 KiB after the last
    StripedLog,
    /// Like steady, with the appends at random times
    PoissonLog,
    /// Like steady, with each append straight after the last
    EagerLog,
    /// The recorded writes of PostgreSQL under pgbench
    Postgresql,
    /// The recorded writes of MariaDB under sysbench
    Mariadb,
    /// 2,000 appends a second beside 38,000 page writes, 64 in flight
    Busy,
    /// Skewed page writes, 64 in flight, flat out; many overlap
    Pages,
    /// The same with uniform offsets
    Uniform,
    /// Every page once, in random order, 64 in flight, on a new cluster and a new file in each round
    First,
    /// Writes of 1 MiB, 16 in flight, flat out
    LargeWrites,
    /// Page reads, one at a time
    Read,
    /// Reads of 1 MiB, 16 in flight, flat out
    LargeReads,
}

/// One of a workload's kinds of request. Each has its own connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Stream {
    Log,
    SecondLog,
    StripedLog,
    Pages,
    Uniform,
    First,
    Reads,
}

impl Stream {
    pub fn is_log(self) -> bool {
        matches!(self, Self::Log | Self::SecondLog | Self::StripedLog)
    }

    pub fn is_read(self) -> bool {
        self == Self::Reads
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Job {
    pub stream: Stream,
    pub depth: u32,
    /// `None` is flat out.
    pub per_second: Option<u32>,
    /// Whether that rate is kept by equal intervals, and not by random ones.
    pub is_even: bool,
    /// The least and the most in one request. Every multiple of the least in that range is equally likely.
    pub kib: (u32, u32),
}

impl Job {
    fn new(stream: Stream, depth: u32, per_second: Option<u32>) -> Self {
        let kib = if stream.is_log() { 4 } else { 16 };
        Self { stream, depth, per_second, is_even: stream.is_log(), kib: (kib, kib) }
    }
}

/// A target's last quarter is for two logs, and the rest for pages.
pub fn log_offset(size_bytes: u64) -> u64 {
    size_bytes / 4 * 3
}

impl Workload {
    pub fn has_reads(self) -> bool {
        self.streams().into_iter().any(Stream::is_read)
    }

    /// Its jobs, with so many writes in flight if it writes pages flat out.
    pub fn jobs_at_depth(self, depth: u32) -> Vec<Job> {
        if self.writes_pages_flat_out() { vec![Job { depth, ..self.jobs()[0] }] } else { self.jobs() }
    }

    pub fn writes_pages_flat_out(self) -> bool {
        matches!(self, Self::Pages | Self::Uniform | Self::First)
    }

    /// The recording that it replays, if it is not made by fio.
    pub fn trace(self) -> Option<&'static str> {
        match self {
            Self::Postgresql => Some(include_str!("../traces/postgresql.writes")),
            Self::Mariadb => Some(include_str!("../traces/mariadb.writes")),
            _ => None,
        }
    }

    pub fn streams(self) -> Vec<Stream> {
        match self.trace() {
            Some(_) => vec![Stream::Log, Stream::Pages],
            None => self.jobs().iter().map(|job| job.stream).collect(),
        }
    }

    /// Whether it offers a rate, which a target may fail to deliver.
    pub fn is_paced(self) -> bool {
        self.trace().is_some() || self.jobs().iter().any(|job| job.per_second.is_some())
    }

    /// What fio runs, which is nothing for a trace.
    pub fn jobs(self) -> Vec<Job> {
        let job = Job::new;
        let (log, pages) =
            (|rate| job(Stream::Log, 1, Some(rate)), |rate| job(Stream::Pages, 63, Some(rate)));
        let large = |stream, per_second| Job { kib: (1024, 1024), ..job(stream, 16, per_second) };
        match self {
            Self::Commit => vec![job(Stream::Log, 1, None)],
            Self::Steady => vec![log(1_000), pages(12_000)],
            Self::SmallPages => vec![log(1_000), Job { kib: (8, 8), ..pages(16_000) }],
            Self::LargeAppends => vec![Job { kib: (4, 64), ..log(1_000) }, pages(12_000)],
            Self::DeepLog => {
                vec![Job { kib: (4, 60), depth: 32, ..log(4_000) }, large(Stream::Reads, Some(200))]
            }
            Self::TwoLogs => vec![log(1_000), job(Stream::SecondLog, 1, Some(1_000)), pages(12_000)],
            Self::StripedLog => vec![job(Stream::StripedLog, 1, Some(1_000)), pages(12_000)],
            Self::PoissonLog => vec![Job { is_even: false, ..log(1_000) }, pages(12_000)],
            Self::EagerLog => vec![job(Stream::Log, 1, None), pages(12_000)],
            Self::Postgresql | Self::Mariadb => Vec::new(),
            Self::Busy => vec![log(2_000), pages(38_000)],
            Self::Pages => vec![job(Stream::Pages, 64, None)],
            Self::Uniform => vec![job(Stream::Uniform, 64, None)],
            Self::First => vec![job(Stream::First, 64, None)],
            Self::LargeWrites => vec![large(Stream::Uniform, None)],
            Self::Read => vec![job(Stream::Reads, 1, None)],
            Self::LargeReads => vec![large(Stream::Reads, None)],
        }
    }
}

impl fmt::Display for Workload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no workload is hidden").get_name())
    }
}

impl fmt::Display for Stream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}
