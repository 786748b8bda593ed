//! The words in which health is reported (C18).

use std::fmt;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// A chunk, a volume or the cluster in one word, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Health {
    /// I/O is served, with three replicas in sync on nodes that report and have room.
    Ok,
    /// I/O is served, but a replica is missing or full, or requests are slow or time out.
    Degraded,
    /// The manager cannot tell whether some I/O is served: a gateway or a leader does not report.
    Unknown,
    /// Some I/O is not served.
    Unavailable,
}

impl Health {
    /// Its number in metrics and as an exit code, which is the one that monitoring plugins use.
    pub fn level(self) -> u8 {
        match self {
            Self::Ok => 0,
            Self::Degraded => 1,
            Self::Unavailable => 2,
            Self::Unknown => 3,
        }
    }
}

/// What the reports of a volume's owner show.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum GatewayState {
    /// Its requests are answered.
    Serving,
    /// They are answered, but take seconds, or some have just timed out.
    Slow,
    /// They keep failing or timing out, and no write succeeds.
    Failing,
    /// It does not report: it has died, or cannot reach the manager.
    Silent,
    /// Its oldest request makes no progress.
    Stalled,
    /// A node refused one of its commands as invalid, so it fails every request.
    Broken,
}

impl GatewayState {
    /// The best that the volume's health can be.
    pub fn health(self) -> Health {
        match self {
            Self::Serving => Health::Ok,
            Self::Slow => Health::Degraded,
            Self::Silent => Health::Unknown,
            Self::Failing | Self::Stalled | Self::Broken => Health::Unavailable,
        }
    }
}

/// Why a repair cannot finish as things stand.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Obstacle {
    /// A chunk that needs a new replica has no leader that the manager knows of.
    NoMajority,
    /// Every node that is up holds the chunk already, shares a host with a replica, or is draining.
    NoEligibleNode,
    /// The nodes that should receive the copies lack the space.
    NoRoom,
    /// Each node that could take a replica has as many as it may.
    ReplicaLimit,
    /// The copies have stopped, or keep starting again.
    NoProgress,
}

/// A clause that gives the cause and the remedy.
impl fmt::Display for Obstacle {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::NoMajority => "some chunks have no majority to copy from; bring their nodes back",
            Self::NoEligibleNode => "no other node can take the replicas; start or add a node",
            Self::ReplicaLimit => {
                "the other nodes hold as many replicas as they may; add a node or delete a volume"
            }
            Self::NoRoom => "there is no room for the replicas; free some space or add a node",
            Self::NoProgress => "the copies make no progress; look at the nodes' logs",
        })
    }
}
