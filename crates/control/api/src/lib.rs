//! What a manager is asked and what it answers. Nodes speak postcard, and everyone else JSON.
//!
//! Nodes, gateways and the command line call the managers through [`remote`]. Nothing here depends on the server.

mod appended;
mod audit;
mod batcher;
pub mod checksum;
mod credentials;
mod failure;
mod fill;
mod health;
mod hosts;
pub mod https;
pub mod layout_follower;
pub mod lease;
pub mod names;
pub mod nbd_clients;
mod overview;
mod preconditions;
mod rejection;
pub mod remote;
pub mod reporter;
pub mod server_link;
mod snapshots;
pub mod standby;
mod stop_check;
mod versions;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use parvol_tls::Grant;
use parvol_types::access::CredentialId;
use parvol_types::control::{IoLimits, Layout, NodeCounters, NodeReport};
use parvol_types::limits::{DEFAULT_CHUNK_BYTES, MAX_NAME_BYTES};
use parvol_types::set_back::Cookie;
use parvol_types::text::escape;
use parvol_types::version::{Level, Program};
use parvol_types::{ChunkId, ClusterId, Epoch, Incarnation, NodeId, ReplicaId, Term, VolumeId, WrappedKey};
use serde::{Deserialize, Deserializer, Serialize};
use utoipa::{IntoParams, ToSchema};

pub use self::appended::Appended;
pub use self::audit::{AuditEvent, AuditQuery};
pub use self::credentials::{CredentialState, CredentialView, Revoke, Revoked};
pub use self::failure::{ErrorCode, Failure};
pub use self::fill::{BeginFill, FillProgress, FillView};
pub use self::health::{GatewayState, Health, Obstacle};
pub use self::hosts::{Host, check_host_name};
pub use self::overview::{
    Event, GatewayReport, NearNodes, NodeRow, Overview, Rate, Repair, Sample, Tone, VolumeRow,
};
pub use self::preconditions::{NodeSeen, Purpose, VolumeIdentity, VolumeSeen};
pub use self::rejection::Rejection;
pub use self::snapshots::{
    CreateSnapshot, CreateSnapshots, LastRollback, ROLLBACK_OWNER, Rollback, RollbackTarget, SnapshotName,
    SnapshotSeen, SnapshotState, SnapshotView, check_snapshot_name, rollback_target, split_snapshot_name,
};
pub use self::stop_check::{ControlMember, ForgetManager, LONGEST_MAINTENANCE, Maintenance, StopCheck};
pub use self::versions::{
    ClusterMember, MemberRole, Ping, ProgramCount, Upgrade, Versions, header as version_header,
};

/// How often a node reports when nothing changes.
pub const HEARTBEAT: Duration = Duration::from_secs(1);
/// A gateway that has not reported for this long is silent.
pub const GATEWAY_SILENCE: Duration = HEARTBEAT.saturating_mul(4);
/// How long a manager holds a long poll that has no news.
pub const LONG_POLL: Duration = Duration::from_secs(5);

/// A response header: the manager cannot use its metadata, so it may have been deposed without knowing.
/// The caller should try the other managers first next time.
pub const CUT_OFF: &str = "parvol-cut-off";

/// Where a node is.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Location {
    /// Its data port.
    #[schema(value_type = String)]
    pub address: SocketAddr,
    /// Its machine.
    #[serde(deserialize_with = "escaped")]
    pub host: String,
    /// Its rack. A host with none is a rack by itself.
    #[serde(default, deserialize_with = "escaped_if_any")]
    pub rack: Option<String>,
}

/// A name that a node or a gateway chose is escaped as it is decoded, so no view, log or error can show
/// it raw. The decision that stores it then refuses one that is too long.
fn escaped<'de, D: Deserializer<'de>>(decoder: D) -> Result<String, D::Error> {
    String::deserialize(decoder).map(|name| escape(&name))
}

fn escaped_if_any<'de, D: Deserializer<'de>>(decoder: D) -> Result<Option<String>, D::Error> {
    Ok(Option::<String>::deserialize(decoder)?.map(|name| escape(&name)))
}

/// A node's sign of life. The first one registers it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Heartbeat {
    /// Where the node is.
    pub location: Location,
    /// This run of its process.
    pub incarnation: Incarnation,
    /// Changes whenever its replicas' reports do.
    pub version: u64,
    /// An earlier version, if `report.replicas` holds only those that are new or different since.
    pub since: Option<u64>,
    /// The replicas that it has destroyed since that version.
    pub gone: Vec<(ChunkId, ReplicaId)>,
    /// Whether the process is shutting down. The node then counts as down at once.
    pub is_last: bool,
    /// What it says of itself.
    pub report: NodeReport,
}

/// Answers a [`Heartbeat`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HeartbeatReply {
    /// The manager knows this version of the replicas. The node keeps the cookie.
    Current(Option<Cookie>),
    /// It does not know the version that the changes are from: send a complete report.
    Resend,
    /// Another copy of this disk has run as the node since, so this one may lack acknowledged writes. It
    /// must be opened under a new trust id before it serves.
    Superseded,
    /// The node is running at that address, on another disk or another copy of this one. This one must
    /// never serve, unless the operator says so.
    Duplicate(SocketAddr),
    /// The node may still be running at that address. This one must not serve yet, and should keep asking.
    Wait(SocketAddr),
    /// The metadata is being rebuilt: send an inventory.
    SendInventory,
    /// It would change the node's record or get another process refused, and may be a late one from a run that has
    /// ended. Send it again with this as [`NodeSeen::revision`].
    Repeat(u64),
}

/// Names one edition of something that is long-polled.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoParams)]
pub struct WatchCursor {
    /// The timeline of the manager that issued it. Zero before the first answer.
    #[serde(default)]
    #[serde(rename = "tenure")]
    pub manager_term: u64,
    /// Counts changes within that tenure.
    #[serde(default)]
    pub edition: u64,
    /// The revision of the orders that it came with.
    #[serde(default)]
    pub revision: u64,
}

/// A volume's name goes into URLs and NBD export names unescaped.
pub fn check_name(name: &str) -> Result<(), Rejection> {
    let valid = name.len() <= MAX_NAME_BYTES
        && name.starts_with(|c: char| c.is_ascii_alphanumeric())
        && name.chars().all(|c| c.is_ascii_alphanumeric() || "._-".contains(c));
    if valid { Ok(()) } else { Err(Rejection::BadName) }
}

/// Makes a volume.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Create {
    /// Its name.
    pub name: String,
    /// Its size in bytes.
    pub size: u64,
    /// The size of its chunks in bytes. The default is 10 GiB.
    #[serde(default = "default_chunk_size")]
    pub chunk_size: u64,
    /// Drawn at random, so that a repeat of this request is recognised. It is refused with any other contents.
    /// Without one, a repeat is told that the name is taken.
    #[serde(default = "rand::random")]
    pub token: u64,
    /// With this it is encrypted. It needs level 3.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wrapped_key: Option<WrappedKey>,
}

fn default_chunk_size() -> u64 {
    DEFAULT_CHUNK_BYTES
}

/// Grows a volume.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Resize {
    /// Its new size in bytes.
    pub size: u64,
}

/// Changes a volume's limits. One that is left out stays, and zero lifts it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SetLimits {
    /// Requests a second.
    pub iops: Option<u64>,
    /// Bytes a second.
    pub bandwidth: Option<u64>,
    /// The volume's `limits_revision` as the sender saw it. The request is refused if the limits have been set since.
    pub limits_revision: Option<u64>,
}

/// Deletes a volume.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
pub struct Delete {
    /// Even if it has an owner.
    #[serde(default)]
    pub force: bool,
}

/// Fences a volume's owner, and leaves the volume with none.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
pub struct Detach {
    /// Even if the owner is running.
    #[serde(default)]
    pub force: bool,
    /// After this many seconds, 60 by default, an unfinished detach is answered with 425.
    pub wait: Option<u16>,
}

/// Makes a gateway the owner of a volume.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Attach {
    /// The gateway.
    pub owner: Owner,
    /// Even if the volume has an owner.
    pub force: bool,
}

/// A gateway.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Owner {
    /// How an operator would find it. Control characters in it are replaced with their escapes.
    #[serde(deserialize_with = "escaped")]
    pub name: String,
    /// Drawn at random, so that a repeat of its request is recognised. While it owns a volume, it is refused
    /// with any other name or volume.
    pub token: u64,
    /// Without this, its host cannot resume the attachment.
    #[serde(default)]
    pub process: Option<OwnerProcess>,
}

/// The process that holds an attachment. The managers only store it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct OwnerProcess {
    /// A digest of what identifies its host across reboots.
    pub host: u64,
    /// Its id there.
    pub pid: u32,
    /// A digest of the host's boot and the process's start time, which no later process with this id has.
    pub start: u64,
}

/// A volume's layout and its latest epoch, read at one moment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Attachment {
    /// The epoch.
    pub epoch: Epoch,
    /// Who holds it, unless it was released.
    pub owner: Option<String>,
    /// The layout.
    pub layout: Layout,
    /// What the owner must keep to.
    pub limits: IoLimits,
    /// The smallest reserve of the volume's nodes: how much more it can be sent once they are full.
    pub reserve_bytes: u64,
    /// The snapshot that the owner of this epoch is to take.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub snapshot: Option<parvol_types::SnapshotId>,
    /// Present if the volume is encrypted.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub wrapped_key: Option<WrappedKey>,
    /// What nodes ask for under TLS. Only the owner is sent it, when it attaches.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub grant: Option<Grant>,
    /// The credential that the manager signs grants with now. An owner asks for a new grant when this changes.
    #[schema(value_type = Option<String>)]
    pub signer: Option<CredentialId>,
    /// Every credential that has been revoked.
    #[schema(value_type = Vec<String>)]
    pub revoked: Vec<CredentialId>,
}

/// A volume's layout, and the tag to wait for the next one with.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Edition {
    /// The tag.
    pub tag: WatchCursor,
    /// The layout and the epoch.
    pub attachment: Attachment,
    /// If present, the layout's `chunks`, `nodes` and `floors`, and `reserve_bytes`, are only of these chunks. The
    /// others are as the caller knows them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub changed: Option<Vec<u32>>,
}

/// What a caller has kept of the layout that came with its cursor.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
pub struct LayoutSeen {
    /// Its `size_bytes`. With this, the answer may describe only the chunks that have changed.
    pub size: Option<u64>,
}

/// A sign of life from someone who reads a volume without owning it.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ReaderReport {
    /// How an operator would find it.
    pub name: String,
    /// Drawn at random when it starts.
    pub token: u64,
    /// What it runs.
    pub program: Program,
}

/// Gives up a volume. It does nothing if the volume has had a later owner.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Release {
    /// The owner's epoch.
    pub epoch: Epoch,
}

/// What becomes of the space that a node keeps for ending a stall in a full cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum Reserve {
    /// Clients' writes leave it free.
    Held,
    /// They may use it.
    Released,
}

/// What the operator wants of a node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum AdminState {
    /// Hold a share of the replicas.
    Serve,
    /// Hand them all to other nodes.
    Drain,
    /// The same, and leave the cluster.
    Leave,
}

/// The cluster on one screen.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Status {
    /// In one word.
    pub health: Health,
    /// The dashboard's URL.
    pub dashboard: String,
    /// The cluster's identity.
    pub cluster: ClusterId,
    /// It uses only the messages and stored formats of this level.
    pub level: Level,
    /// What its members run, the oldest first. There are several during an upgrade.
    pub programs: Vec<ProgramCount>,
    /// Its chunks.
    pub chunks: ChunkCounts,
    /// Its nodes.
    pub nodes: NodeCounts,
    /// How many volumes it has.
    pub volumes: usize,
    /// How many snapshots they have.
    pub snapshots: usize,
    /// The capacity of the nodes that are up.
    pub capacity_bytes: u64,
    /// How much of that is in use.
    pub used_bytes: u64,
    /// What the volumes would take if they were written in full: three times their sizes.
    pub promised_bytes: u64,
    /// What the copies under way have left to send.
    pub copy_bytes_left: u64,
    /// Present while replicas are being rebuilt, moved or caught up.
    pub repair: Option<Repair>,
    /// What is wrong and what is being done about it, a sentence each, the worst first.
    pub problems: Vec<String>,
    /// What needs attention soon and does not affect `health` yet, a sentence each.
    pub warnings: Vec<String>,
    /// The nodes that chunks wait for, because their other replicas cannot prove that they are current.
    pub waiting: Vec<AwaitedNode>,
    /// The standby hosts that wait, for each volume that has some.
    #[serde(default)]
    pub standbys: BTreeMap<String, Vec<String>>,
    /// The active manager, and every other that has run beside one.
    #[serde(default)]
    pub managers: Vec<ControlMember>,
    /// The members of etcd that the active manager knows of, if there are several.
    #[serde(default)]
    pub etcd: Vec<ControlMember>,
}

/// A node without which some chunks serve only after `parvol node trust` (C9).
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AwaitedNode {
    /// The node. It is down, reaches no peer, is full, or runs on another disk now.
    pub node: NodeId,
    /// How many chunks wait for it.
    pub chunks: usize,
    /// The nodes that must be trusted for those chunks to serve without it, in ascending order.
    pub untrusted: Vec<NodeId>,
}

/// How many chunks are in each condition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ChunkCounts {
    /// All of them.
    pub total: usize,
    /// Those that no leader with a majority serves.
    pub leaderless: usize,
    /// Those whose leader, if they have one, does not reach the manager or is too new to have reported.
    pub unknown: usize,
    /// Those that serve with fewer than three replicas in sync.
    pub degraded: usize,
    /// Those that are having a replica replaced.
    pub moving: usize,
}

/// How many nodes are in each condition.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeCounts {
    /// All that have not been removed.
    pub total: usize,
    /// Those that report.
    pub up: usize,
    /// Those that have stopped, or that their peers cannot reach either.
    pub down: usize,
    /// Those that do not report, and may be running.
    pub unknown: usize,
}

/// A node in one word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum NodeState {
    /// It reports, and takes replicas.
    Up,
    /// It has shut down, or neither the manager nor its peers can reach it.
    Down,
    /// It does not report, and may be running: a peer reaches it, or no peer reports either.
    Unknown,
    /// It reports, but its replicas stay out of sync, as with a hung disk or a blocked data port.
    Failing,
    /// Its replicas are moving to other nodes.
    Draining,
    /// It holds nothing and takes nothing.
    Drained,
    /// It leaves the cluster once its replicas have been rebuilt elsewhere.
    Removing,
    /// It has left.
    Removed,
}

/// One node.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NodeView {
    /// Its number.
    pub id: NodeId,
    /// In one word.
    pub state: NodeState,
    /// Where it is.
    #[serde(flatten)]
    pub location: Location,
    /// The cell whose chunks it shares.
    pub cell: u32,
    /// How many groups count it as a member.
    pub replicas: usize,
    /// How many of them it leads.
    pub leaders: usize,
    /// How many of its replicas may not vote yet.
    #[serde(rename = "suspects")]
    pub untrusted_replicas: usize,
    /// The most that its store may grow to.
    pub capacity_bytes: u64,
    /// How much of that is in use.
    pub used_bytes: u64,
    /// Whether writes may use its reserve.
    pub reserve: Reserve,
    /// Whether it has no room for new writes.
    pub full: bool,
    /// Whether it has used enough of its space for a warning.
    pub nearly_full: bool,
    /// How much more clients may write to it. Null unless it reports.
    #[serde(default)]
    pub room_bytes: Option<u64>,
    /// Whether it is so much slower than its peers that it avoids leading.
    pub slow: bool,
    /// Whether it last reported that its store is in memory, and so not durable.
    pub volatile: bool,
    /// Why it last reported the waived mode. Absent in the safe mode.
    #[serde(default)]
    pub waiver: Option<parvol_types::resumes::Waiver>,
    /// For how many more seconds it is in maintenance, if it is.
    #[serde(default)]
    pub maintenance_seconds: Option<u64>,
    /// What it has done since it started.
    pub counters: NodeCounters,
    /// Changes with every command to it, and with its disk or its trust id. See [`NodeSeen`].
    pub revision: u64,
}

/// One volume, without its chunks.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VolumeSummary {
    /// Its name.
    pub name: String,
    /// Its number.
    pub id: VolumeId,
    /// Its size in bytes.
    pub size: u64,
    /// The size of its chunks in bytes.
    pub chunk_size: u64,
    /// About how much space one copy of its data takes. The nodes hold three.
    pub used_bytes: u64,
    /// How many snapshots it has.
    pub snapshots: usize,
    /// The part of `used_bytes` that was written before the last of them.
    pub snapshot_bytes: u64,
    /// Its limits.
    pub limits: IoLimits,
    /// Changes whenever they are set. See [`SetLimits`].
    pub limits_revision: u64,
    /// Present if it is encrypted.
    #[serde(default)]
    pub wrapped_key: Option<WrappedKey>,
    /// The epoch of its latest owner.
    pub epoch: Epoch,
    /// Its owner, if it is attached.
    pub owner: Option<String>,
    /// The host whose credential may attach it.
    #[serde(default)]
    pub host: Option<String>,
    /// Whether its last rename has marked it to be deleted with its last snapshot, which is up to whoever asked for that.
    /// Any later owner, assignment, snapshot, rollback or rename ends this.
    #[serde(default)]
    pub is_disposable: bool,
    /// Present until the command that fills it has finished. Nothing else can attach it meanwhile.
    pub fill: Option<FillView>,
    /// Who reads it or its snapshots without owning it: read-only attachments, backups and clones.
    pub readers: Vec<String>,
    /// The standby hosts that wait to take it over.
    #[serde(default)]
    pub standbys: Vec<String>,
    /// Whether it has standby hosts, and no host has run its database for half a minute.
    #[serde(default)]
    pub is_unserved: bool,
    /// When the latest snapshot that has been backed up was taken, in seconds since 1970.
    pub last_backup: Option<u64>,
    /// What its owner says of its I/O, if it is attached.
    pub gateway: Option<GatewayState>,
    /// The worst of its chunks' health and its gateway's.
    pub health: Health,
    /// Why that is not ok, a sentence each, the worst first.
    pub problems: Vec<String>,
}

/// One volume.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct VolumeView {
    /// All but its chunks.
    #[serde(flatten)]
    pub summary: VolumeSummary,
    /// The process that carries its I/O, on the owner's host, once that has reported.
    pub gateway_pid: Option<u32>,
    /// The latest epoch that may have had an owner. Any later one was taken only for a snapshot.
    #[serde(default)]
    pub last_owned_epoch: Option<Epoch>,
    /// Whether the nodes are not known to have stored its last change, so that a loss of the metadata could undo that.
    #[serde(default)]
    pub has_unstored_change: bool,
    /// The `contents` that it was filled with, until it is first attached or rolled back. It needs level 3.
    #[serde(default)]
    pub filled_with: Option<u64>,
    /// Its last rollback that has ended. It needs level 4.
    #[serde(default)]
    pub last_rollback: Option<LastRollback>,
    /// What its owner said of itself when it attached.
    pub owner_process: Option<OwnerProcess>,
    /// For how many seconds this manager has not heard from its owner, if no node hears from it either.
    pub owner_silent_seconds: Option<u64>,
    /// Whether it has an owner, and the manager and all its nodes that may be running have listened for that in vain.
    #[serde(default)]
    pub is_owner_gone: bool,
    /// Whether its owner has told this manager that it serves, and so has outlasted the lease of any mount before it.
    #[serde(default)]
    pub has_owner_served: bool,
    /// Its chunks.
    pub chunks: Vec<ChunkView>,
}

/// One chunk.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ChunkView {
    /// Its position in the volume.
    pub index: u32,
    /// In one word.
    pub health: Health,
    /// The node that serves it.
    pub leader: Option<NodeId>,
    /// The three nodes that should hold it, in ascending order.
    pub replicas: Vec<NodeId>,
    /// The nodes whose replicas follow the log.
    pub in_sync: Vec<NodeId>,
    /// The nodes whose replicas are being replaced.
    pub leaving: Vec<NodeId>,
    /// The replicas that vote. While one is being replaced and no leader reports, all that may.
    pub voters: Vec<ReplicaId>,
    /// The term of the last vouch of any owner. No answer from a lower term counts.
    #[schema(value_type = u64)]
    pub floor: Term,
}

/// Gives a volume another name.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rename {
    /// The new one.
    pub name: String,
    /// Marks the volume as one that is kept only for its snapshots. See [`VolumeSummary::is_disposable`]. It needs level 4.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_disposable: bool,
}
