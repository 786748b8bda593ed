//! What goes wrong, and what log appends may suffer from it.

use std::fmt;

use clap::ValueEnum;
use serde::Serialize;

/// In the order that needs the fewest restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Condition {
    /// Nothing
    Healthy,
    /// 0.1% of the packets are lost on every link
    Loss,
    /// A follower's process is stopped during the run
    PausedFollower,
    /// A follower's disk takes 10 ms longer over each read and write
    SlowFollower,
    /// That, and 1% of the packets are lost on every link
    LossAndSlowFollower,
    /// The leader's disk takes 10 ms longer over each read and write
    SlowLeader,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seat {
    Leader,
    Follower,
}

/// A bound on the wait of a log append.
#[derive(Clone, Copy)]
pub enum Goal {
    /// As a multiple of the healthy cluster's.
    P99Within(f64),
    P99UnderMs(f64),
    P999UnderMs(f64),
}

impl Condition {
    /// Those that were chosen, or all. The healthy run is what the others are compared with.
    pub fn among(chosen: &[Self]) -> impl Iterator<Item = Self> {
        let is_wanted = |it: &Self| chosen.is_empty() || chosen.contains(it) || *it == Self::Healthy;
        Self::value_variants().iter().copied().filter(is_wanted)
    }

    pub fn lost_per_thousand(self) -> u32 {
        match self {
            Self::Loss => 1,
            Self::LossAndSlowFollower => 10,
            _ => 0,
        }
    }

    pub fn slow_disk(self) -> Option<Seat> {
        match self {
            Self::SlowFollower | Self::LossAndSlowFollower => Some(Seat::Follower),
            Self::SlowLeader => Some(Seat::Leader),
            _ => None,
        }
    }

    pub fn goals(self) -> &'static [Goal] {
        match self {
            Self::Healthy => &[],
            Self::Loss => &[Goal::P99Within(1.5), Goal::P999UnderMs(10.0)],
            Self::PausedFollower | Self::SlowFollower => &[Goal::P99Within(1.25)],
            Self::LossAndSlowFollower => &[Goal::P99UnderMs(10.0)],
            Self::SlowLeader => &[Goal::P99Within(1.5)],
        }
    }
}

impl fmt::Display for Condition {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(match self {
            Self::Healthy => "healthy",
            Self::Loss => "0.1% loss",
            Self::PausedFollower => "paused follower",
            Self::SlowFollower => "slow follower",
            Self::LossAndSlowFollower => "1% loss, slow follower",
            Self::SlowLeader => "slow leader's disk",
        })
    }
}
