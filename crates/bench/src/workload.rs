//! What a database does to its disk.

use std::fmt;

use clap::ValueEnum;
use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize, ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum Workload {
    /// 4 KiB appends, one at a time
    Commit,
    /// 1,000 appends a second beside 12,000 skewed 16 KiB page writes
    Steady,
    /// 2,000 appends a second beside 38,000 page writes, 64 in flight
    Busy,
    /// Skewed page writes, 64 in flight, flat out; many overlap
    Pages,
    /// The same with uniform offsets
    Uniform,
    /// Every page once, in random order, 64 in flight, on a new cluster and a new file in each round
    First,
    /// Page reads, one at a time
    Read,
}

/// One of a workload's kinds of request. Each is an fio job with its own connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Deserialize, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Stream {
    Log,
    Pages,
    Uniform,
    First,
    Reads,
}

#[derive(Clone, Copy, Debug)]
pub struct Job {
    pub stream: Stream,
    pub depth: u32,
    /// `None` is flat out.
    pub per_second: Option<u32>,
}

impl Stream {
    pub fn request_bytes(self) -> u64 {
        if self == Self::Log { 4 << 10 } else { 16 << 10 }
    }
}

impl Workload {
    /// Whether it overwrites pages, and so is faster while a store has space that it freed when idle.
    pub fn has_ramp(self) -> bool {
        matches!(self, Self::Steady | Self::Busy | Self::Pages | Self::Uniform)
    }

    pub fn jobs(self) -> Vec<Job> {
        let job = |stream, depth, per_second| Job { stream, depth, per_second };
        let paced =
            |appends, pages| vec![job(Stream::Log, 1, Some(appends)), job(Stream::Pages, 63, Some(pages))];
        match self {
            Self::Commit => vec![job(Stream::Log, 1, None)],
            Self::Steady => paced(1_000, 12_000),
            Self::Busy => paced(2_000, 38_000),
            Self::Pages => vec![job(Stream::Pages, 64, None)],
            Self::Uniform => vec![job(Stream::Uniform, 64, None)],
            Self::First => vec![job(Stream::First, 64, None)],
            Self::Read => vec![job(Stream::Reads, 1, None)],
        }
    }
}

impl fmt::Display for Workload {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}

impl fmt::Display for Stream {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(&format!("{self:?}").to_lowercase())
    }
}
