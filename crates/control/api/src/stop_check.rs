//! Stopping machines: maintenance, and whether it is safe now.

use std::time::Duration;

use parvol_types::NodeId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What stopping some nodes together would do. It reserves nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StopCheck {
    /// Whether every chunk that they hold would go on reading and writing, and the managers would go on working.
    pub ok: bool,
    /// How many chunks would not, or do not now.
    pub chunks: usize,
    /// Those chunks' volumes.
    pub volumes: Vec<String>,
    /// How many of those chunks have two replicas on these nodes, so that waiting will not help.
    pub shared_chunks: usize,
    /// The other nodes whose replicas of those chunks do not count: down, untrusted, behind or full.
    pub unready: Vec<NodeId>,
    /// Why no manager would work without the hosts whose nodes are all among these, if none would.
    #[serde(default)]
    pub control_plane: Option<String>,
}

/// A manager, or a member of etcd.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ControlMember {
    /// Where it is reached.
    pub address: String,
    /// Whether it works.
    pub up: bool,
}

/// Stops missing a manager that has been retired.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ForgetManager {
    /// As the status gives it.
    pub address: String,
}

/// A node's chunks have only two copies while it is down, so longer work calls for a drain.
pub const LONGEST_MAINTENANCE: Duration = Duration::from_secs(7 * 24 * 3600);

/// Begins, prolongs or ends a node's maintenance.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Maintenance {
    /// How long it lasts from now, up to a week. Zero ends it.
    pub seconds: u64,
}
