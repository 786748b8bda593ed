//! The cluster in motion: rates, the progress of repair, and what has happened lately.

use std::time::Duration;

use parvol_types::Epoch;
use parvol_types::meters::VolumeMeters;
use parvol_types::version::Program;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::{NodeView, Obstacle, Status, VolumeSummary};

/// What a gateway says of itself each second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GatewayReport {
    /// Its epoch. Only the latest owner's reports count.
    pub epoch: Epoch,
    /// Its process, on its own host.
    pub pid: Option<u32>,
    /// What it runs. Absent if a manager reports in its name.
    pub program: Option<Program>,
    /// How long it has been attached.
    pub uptime: Duration,
    /// Whether it fails every request because a node refused one of its commands as invalid.
    pub broken: bool,
    /// What it has measured.
    pub meters: VolumeMeters,
}

/// The nodes to which an owner's round trips are clearly shorter than to the rest. It needs level 3.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NearNodes {
    /// The owner's. Only the latest owner's word counts.
    pub epoch: Epoch,
    /// Of those that hold its volume.
    pub nodes: Vec<parvol_types::NodeId>,
}

/// All that the dashboard and `parvol top` show.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Overview {
    /// The cluster on one screen.
    pub status: Status,
    /// Every node.
    pub nodes: Vec<NodeRow>,
    /// Every volume.
    pub volumes: Vec<VolumeRow>,
    /// All volumes together, each second for the last few minutes, the latest last.
    pub history: Vec<Sample>,
    /// What this manager has seen happen, the latest first.
    pub events: Vec<Event>,
}

/// Requests over about the last second.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Rate {
    /// How many succeeded in a second.
    pub per_second: u64,
    /// Their data.
    pub bytes_per_second: u64,
    /// How long the median took, if there were any.
    pub p50_micros: Option<u64>,
    /// What 99% of them stayed under.
    pub p99_micros: Option<u64>,
}

/// A node and its traffic.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeRow {
    /// The node.
    pub node: NodeView,
    /// The writes that it leads.
    pub writes: Rate,
    /// The reads that it serves.
    pub reads: Rate,
    /// The synced writes to its disk, for itself and for other leaders.
    pub disk: Rate,
    /// What it sends to replicas that are being rebuilt or moved.
    pub copy_bytes_per_second: u64,
}

/// A volume and its traffic, as its gateway sees it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VolumeRow {
    /// The volume.
    pub volume: VolumeSummary,
    /// Its writes, trims and zeroings.
    pub writes: Rate,
    /// Those of the writes that are urgent, as a database's log appends are.
    pub urgent_writes: Rate,
    /// Its reads.
    pub reads: Rate,
    /// How many requests are in progress. Absent unless a gateway reports.
    pub in_flight: Option<u64>,
    /// How long the oldest of them has waited.
    pub oldest_wait_micros: u64,
}

/// One second of the whole cluster.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct Sample {
    /// When, in milliseconds since 1970.
    pub unix_millis: u64,
    /// All gateways' writes.
    pub writes: Rate,
    /// Those of them that are urgent.
    pub urgent_writes: Rate,
    /// All gateways' reads.
    pub reads: Rate,
    /// All nodes' copies.
    pub copy_bytes_per_second: u64,
}

/// Replicas that are being rebuilt, moved or caught up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Repair {
    /// How many have been placed anew since there was last nothing to do.
    pub replicas_done: usize,
    /// How many have yet to be. When evening out the nodes this is an estimate.
    pub replicas_left: usize,
    /// About how much has been copied.
    pub bytes_done: u64,
    /// What is left to copy. A replica that is still waiting is taken to be of average size.
    pub bytes_left: u64,
    /// How fast copies have gone lately.
    pub bytes_per_second: u64,
    /// How long the rest will take at that pace. Absent while it is blocked or has only just begun.
    pub seconds_left: Option<u64>,
    /// Why it cannot finish, if it cannot.
    pub blocked: Option<Obstacle>,
}

/// Something that happened.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Event {
    /// When the manager noticed, in milliseconds since 1970.
    pub unix_millis: u64,
    /// What kind of news it is.
    pub tone: Tone,
    /// One sentence.
    pub text: String,
}

/// What kind of news an event is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Tone {
    /// Something has gone wrong.
    Bad,
    /// Something has changed.
    Plain,
    /// Something has come right.
    Good,
}
