//! What goes wrong, and what log appends may suffer from it.

use std::fmt;

use clap::ValueEnum;
use serde::Serialize;

use crate::workload::{Job, Stream};

/// In the order that needs the fewest restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Condition {
    /// Nothing, which shows how much two runs differ by chance
    Healthy,
    /// Another volume is read flat out: 1 MiB each, 32 in flight
    LargeReads,
    /// Another volume is written flat out: 1 MiB each, 32 in flight
    LargeWrites,
    /// The same with 4 KiB each, 64 in flight
    SmallWrites,
    /// The same with 8 KiB each, 1,024 in flight
    DeepWrites,
    /// The volume has 20 snapshots
    Snapshots,
    /// Those are deleted, one after another
    SnapshotDeletion,
    /// A snapshot is backed up at 100 MB/s, to a directory in memory
    Backup,
    /// The log's leader is stopped for 20 ms in every 40; measured from 1 s on
    StutteringLeader,
    /// All that the log's leader sends arrives 100 ms late; measured from 1 s on
    DelayedLeader,
    /// 0.1% of the packets are lost on every link
    Loss,
    /// A follower of the log is stopped
    PausedFollower,
    /// Its disk takes 10 ms longer over each read and write
    SlowFollower,
    /// That, and 1% of the packets are lost on every link
    LossAndSlowFollower,
    /// The disk of the log's leader takes 10 ms longer over each read and write
    SlowLeader,
    /// A follower of the log is drained; measured until that is done
    Drain,
    /// It has lost its disk, and is removed; measured until its replicas are rebuilt
    Rebuild,
}

/// A node's part in the log's chunk.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    Leader,
    Follower,
}

/// A bound on the wait of a log append, or on what the competing work gets.
#[derive(Clone, Copy)]
pub enum Goal {
    /// As a multiple of the healthy cluster's.
    P99Within(f64),
    P99UnderMs(f64),
    P999UnderMs(f64),
    /// As a share of what it gets alone.
    RivalKeeps(f64),
    RivalMbPerSecond(f64),
}

impl Condition {
    /// What the other volume does.
    pub fn neighbour(self) -> Option<Job> {
        let (stream, kib, depth) = match self {
            Self::LargeReads => (Stream::Reads, 1024, 32),
            Self::LargeWrites => (Stream::Pages, 1024, 32),
            Self::SmallWrites => (Stream::Pages, 4, 64),
            Self::DeepWrites => (Stream::Pages, 8, 1024),
            _ => return None,
        };
        Some(Job { stream, depth, per_second: None, is_even: false, kib: (kib, kib) })
    }

    /// Whether it is work that goes as fast as it is let, and so is also measured alone.
    pub fn is_greedy(self) -> bool {
        self.neighbour().is_some() || matches!(self, Self::Drain | Self::Rebuild)
    }

    pub fn lost_per_thousand(self) -> u32 {
        match self {
            Self::Loss => 1,
            Self::LossAndSlowFollower => 10,
            _ => 0,
        }
    }

    /// The node that it befalls.
    pub fn role(self) -> Option<Role> {
        match self {
            Self::StutteringLeader | Self::DelayedLeader | Self::SlowLeader => Some(Role::Leader),
            Self::PausedFollower
            | Self::SlowFollower
            | Self::LossAndSlowFollower
            | Self::Drain
            | Self::Rebuild => Some(Role::Follower),
            _ => None,
        }
    }

    pub fn has_slow_disk(self) -> bool {
        matches!(self, Self::SlowFollower | Self::LossAndSlowFollower | Self::SlowLeader)
    }

    pub fn goals(self) -> &'static [Goal] {
        match self {
            Self::Healthy => &[],
            Self::LargeReads | Self::LargeWrites | Self::SmallWrites | Self::DeepWrites => {
                &[Goal::P99Within(2.0), Goal::RivalKeeps(1.0 / 3.0)]
            }
            Self::Drain | Self::Rebuild => &[Goal::P99Within(2.0), Goal::RivalMbPerSecond(150.0)],
            Self::SnapshotDeletion | Self::Backup => &[Goal::P99Within(2.0)],
            Self::StutteringLeader | Self::DelayedLeader | Self::SlowLeader => &[Goal::P99Within(1.5)],
            Self::Loss => &[Goal::P99Within(1.5), Goal::P999UnderMs(10.0)],
            Self::Snapshots | Self::PausedFollower | Self::SlowFollower => &[Goal::P99Within(1.25)],
            Self::LossAndSlowFollower => &[Goal::P99UnderMs(10.0)],
        }
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.to_possible_value().expect("no condition is hidden").get_name())
    }
}
