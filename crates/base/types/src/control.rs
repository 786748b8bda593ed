//! What managers, nodes and gateways tell each other. None of it is on the data path.

mod packed_replica;
mod store_report;

use std::net::SocketAddr;

use serde::{Deserialize, Serialize};

pub use self::store_report::{FadingOwner, JournalSpan, OWNER_FADES_FOR, StoreReport};
use crate::access::CredentialId;
use crate::lineage::DiskPosition;
use crate::meters::NodeMeters;
use crate::set_back::Testimony;
use crate::trust::{LossMarks, ScopedWord};
use crate::version::{Level, Program};
use crate::watermark::Watermarks;
use crate::{
    ChunkId, ClusterId, DiskId, Epoch, Index, MetadataVersion, NodeId, ReplicaId, ServerId, SnapshotId, Term,
    TrustId, VolumeId,
};

/// Where a node listens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct NodeAddress {
    /// The node.
    pub node: NodeId,
    /// Its data port, for peers and gateways alike.
    #[cfg_attr(feature = "schema", schema(value_type = String))]
    pub address: SocketAddr,
}

/// All that a gateway needs to use a volume, with or without a manager.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Layout {
    /// The cluster, which nodes check when a gateway connects.
    pub cluster: ClusterId,
    /// Its level. The gateway sends nothing of a higher one.
    pub level: Level,
    /// The volume.
    pub volume: VolumeId,
    /// Its size. The last chunk may be partly outside it.
    pub size_bytes: u64,
    /// The size of each chunk.
    pub chunk_bytes: u64,
    /// For each chunk, the nodes that may hold a replica, the likeliest leader first.
    pub chunks: Vec<Vec<NodeId>>,
    /// Every node named above.
    pub nodes: Vec<NodeAddress>,
    /// Each chunk that an owner has vouched for, and the term of the last vouch. No answer from a lower term counts.
    #[cfg_attr(feature = "schema", schema(value_type = Vec<Vec<u64>>))]
    pub floors: Vec<(u32, Term)>,
    /// What earlier owners have handed on, for all chunks. It is absent below level 3, and if the receiver has it already.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[cfg_attr(feature = "schema", schema(value_type = Option<Object>))]
    pub watermarks: Option<Watermarks>,
    /// How far those nodes' disks had got. A disk that lacks that is asked nothing. It is empty below level 3.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    #[cfg_attr(feature = "schema", schema(value_type = Vec<Vec<Value>>))]
    pub positions: Vec<(NodeId, DiskId, DiskPosition)>,
}

/// The most that a volume's gateway sends in a second, reads and writes together. Zero is no limit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct IoLimits {
    /// Requests, of any size.
    pub iops: u64,
    /// Bytes read or written.
    pub bandwidth: u64,
}

/// What the manager wants of one node. Obeying the same orders twice changes nothing.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeSpec {
    /// The cluster. A disk belongs for ever to the first one whose orders it obeys.
    pub cluster: ClusterId,
    /// Its level, which the node stores. A lower one than it has stored changes nothing.
    pub level: Level,
    /// The disk that these orders are for. Any other ignores them.
    pub disk: DiskId,
    /// The metadata that they come from.
    pub version: MetadataVersion,
    /// A version in an earlier timeline that this metadata includes. A node obeys only if the last
    /// orders that it obeyed are within this version or within `version`.
    pub ancestor: MetadataVersion,
    /// A copy of the manager's record of this node. See [`Inventory`].
    pub record: Vec<u8>,
    /// Replicas that the node should hold: all of them in its first orders, and from then on at least
    /// those that have changed. Leaving one out says nothing about it.
    pub assignments: Vec<Assignment>,
    /// Replicas to destroy. They are named, so that no gap in the metadata can destroy data.
    pub removals: Vec<(ChunkId, ReplicaId)>,
    /// Every node that shares a group with this one.
    pub peers: Vec<NodeAddress>,
    /// Whether the node also keeps the peers that it has, because it may hold a volume that the metadata lacks.
    pub keep_peers: bool,
    /// Whether the disk had no replica to hold a moment ago. A node that holds none then has forgotten none.
    pub is_first: bool,
    /// The [contact](Newness::Contact) that the node last reported. If `is_first` holds, it has reported no other.
    pub contact: Option<u64>,
    /// What the operator last said of the disk.
    pub trusted: ScopedWord,
    /// The revision at which the operator did so. A replica takes each such word once.
    pub trusted_at: u64,
    /// Whether clients' writes may use the reserve: the part of the capacity that the node otherwise
    /// keeps from them, so that an operator can end a stall in a full cluster.
    pub reserve_released: bool,
    /// Every credential that has been revoked.
    pub revoked: Vec<CredentialId>,
}

/// One replica that a node should hold.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Assignment {
    /// The chunk.
    pub chunk: ChunkId,
    /// The chunk's size.
    pub chunk_bytes: u64,
    /// The member that this node is.
    pub replica: ReplicaId,
    /// The disk's trust when the replica was assigned. Under any other, a disk that lacks the
    /// replica may have forgotten it, and so makes it as untrusted.
    pub trust: TrustId,
    /// How the group began. Every replica is told, also one that joins later.
    pub initial_config: InitialConfig,
    /// The three voters that the group should have. Its leader gets there one step at a time.
    pub target: Target,
    /// The term of the last vouch of any owner. No leader of a lower term may act on `target`.
    pub floor: Term,
    /// Members that the target leaves out and that are not yet retired. The group may need their votes.
    pub leaving: Vec<ReplicaId>,
    /// The voter that should lead when it can.
    pub preferred_leader: Option<ReplicaId>,
    /// A new voter that, on the operator's word, counts without the one that it replaces on the same node.
    pub vouched_successor: Option<ReplicaId>,
    /// Snapshots that the chunk must drop, and never make. They are named, like [`NodeSpec::removals`].
    pub deleted_snapshots: Vec<SnapshotId>,
    /// The size of the whole volume.
    pub volume_bytes: u64,
    /// A copy of the manager's records of the volume and the chunk. See [`Inventory`].
    pub record: Vec<u8>,
}

/// A group's state before its first entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct InitialConfig {
    /// The first voters. Of two equally good candidates, the earlier one wins.
    pub voters: Vec<ReplicaId>,
    /// The volume's epoch when the chunk was made.
    pub epoch: Epoch,
}

/// The voters that a group should have.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Target {
    /// Rises with each new target of a chunk, from 0 for the founders. A group never goes back.
    pub generation: u64,
    /// Three replicas. One that an earlier target left out counts only if it is still a voter.
    pub voters: Vec<ReplicaId>,
}

/// What a node says of itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeReport {
    /// The node.
    pub node: NodeId,
    /// The process that runs it, if other nodes may share that.
    pub server: Option<ServerId>,
    /// The cluster that its disk belongs to, once it has obeyed orders.
    pub cluster: Option<ClusterId>,
    /// What it runs.
    pub program: Program,
    /// The cluster's level, as its store has it.
    pub level: Level,
    /// Its disk. If this changes, every replica that the node had is lost.
    pub disk: DiskId,
    /// Its disk's present trust.
    pub trust: TrustId,
    /// The version of the last orders that it has obeyed and stored durably.
    pub version: MetadataVersion,
    /// Whether it has obeyed orders of a later version, which a crash would still make it forget.
    pub is_saving_node_spec: bool,
    /// Whether its store is durable, and how far.
    pub store: StoreReport,
    /// The most that its store may grow to.
    pub capacity_bytes: u64,
    /// How much of that cannot be reused.
    pub used_bytes: u64,
    /// How much more clients' writes may add before it or its file system is full. This leaves out the
    /// reserve, unless that is released.
    pub room_bytes: u64,
    /// How much of the reserve it still keeps from clients' writes. Zero while the reserve is released.
    pub reserve_bytes: u64,
    /// Whether it is turning writes away for lack of space.
    pub full: bool,
    /// Why it avoids leading, if it does.
    pub slowness: Option<Slowness>,
    /// Its replicas.
    pub replicas: Vec<ReplicaReport>,
    /// The peers that answer its pings. They tell a node that is down from one that only the manager misses.
    pub reachable_peers: Vec<NodeId>,
    /// The attachments that it has just heard from. They tell a dead owner from one that only the manager misses.
    pub running_owners: Vec<(VolumeId, Epoch)>,
    /// Whether its replicas are stopped until it reaches a peer. It will then draw another trust id.
    pub is_isolated: bool,
    /// Whether its first replicas have yet to take part in their groups.
    pub newness: Newness,
    /// Its own, and while it is new those of the peers that have answered it.
    pub testimonies: Vec<Testimony>,
    /// What it has done since it started.
    pub counters: NodeCounters,
    /// How that went.
    pub meters: NodeMeters,
}

/// How far a node has got with proving that it has not been restored to the moment of its first replicas.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Newness {
    /// It has no such replicas.
    #[default]
    None,
    /// No peer has answered yet.
    Calling,
    /// It drew this random number when a peer answered, and waits for a manager to echo it.
    Contact(u64),
}

impl Newness {
    /// The number that waits for its echo.
    pub fn contact(self) -> Option<u64> {
        if let Self::Contact(number) = self { Some(number) } else { None }
    }
}

/// What a node says of one replica. Only its size changes while the group is healthy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "packed_replica::PackedReplica", into = "packed_replica::PackedReplica")]
pub struct ReplicaReport {
    /// The chunk.
    pub chunk: ChunkId,
    /// The member.
    pub replica: ReplicaId,
    /// Its term. Of two that claim to lead, the one with the higher term does.
    pub term: Term,
    /// Whether it may not vote until it is shown to have forgotten nothing.
    pub untrusted: bool,
    /// What it knows of lost writes.
    pub marks: LossMarks,
    /// About how much space its blocks take, which is what a new replica would need.
    pub data_bytes: u64,
    /// Present if it leads and serves.
    pub leading: Option<LeaderReport>,
    /// The latest decisions that it knows of.
    pub newest: Newest,
}

/// The highest values that a replica has seen of what the manager counts. The manager compares them
/// with its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Newest {
    /// The volume's epoch.
    pub epoch: Epoch,
    /// The generation of the chunk's target.
    pub generation: u64,
    /// The size of the volume.
    pub volume_bytes: u64,
    /// The serial of a voter.
    pub voter_serial: u32,
    /// Whether the voter that this one replaces is still a voter too.
    pub is_replacing: bool,
}

/// What a node holds of the metadata, from which `parvol manager recover` rebuilds it. The node
/// stores the copies of the manager's records without interpreting them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Inventory {
    /// Its report, with every replica.
    pub report: NodeReport,
    /// The last [`NodeSpec::record`].
    pub record: Vec<u8>,
    /// The last [`NodeSpec::peers`], and the node itself at the address where it applied them. 0.2.0 leaves that out.
    pub peers: Vec<NodeAddress>,
    /// The last [`NodeSpec::revoked`].
    pub revoked: Vec<CredentialId>,
    /// One for each replica in the report, in the same order.
    pub replicas: Vec<ReplicaInventory>,
}

/// What one replica holds of the metadata.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaInventory {
    /// The last [`Assignment::record`].
    pub record: Vec<u8>,
    /// The generation of the latest members in its log.
    pub generation: u64,
    /// Those members, the voters first.
    pub members: Vec<ReplicaId>,
}

/// A group, as its leader sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaderReport {
    /// The entry that made these the members for good. Later members have a higher one.
    pub members_index: Index,
    /// The generation of the target that those members were a step towards. Once it is the
    /// manager's own and `voters` are the target's, every other replica may be destroyed.
    pub generation: u64,
    /// The voters.
    pub voters: Vec<ReplicaId>,
    /// The members that are catching up to become voters.
    pub learners: Vec<ReplicaId>,
    /// The voters that are reachable, cleared and following the log, the leader included.
    pub in_sync: Vec<ReplicaId>,
    /// The members that do not follow the log and are not being caught up, for a reason other than space.
    pub stuck: Vec<ReplicaId>,
    /// What streamed copies from this leader have left to send, roughly.
    pub copy_bytes_left: u64,
    /// The chunk's snapshots, oldest first, each with about how much was written between the one before and it.
    pub snapshots: Vec<(SnapshotId, u64)>,
    /// The chunk will make no further snapshot with an id up to this one.
    pub last_deleted_snapshot: SnapshotId,
}

/// What a node has done since it started.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct NodeCounters {
    /// Commands answered as leader.
    pub writes: u64,
    /// Their payload.
    pub write_bytes: u64,
    /// Reads answered.
    pub reads: u64,
    /// Their payload.
    pub read_bytes: u64,
    /// Elections won.
    pub elections: u64,
    /// Those whose merge met a hole.
    pub elections_with_holes: u64,
    /// Holes that a merge filled with a voter's entry.
    pub holes_filled: u64,
    /// Slots that a merge made no-ops.
    pub holes_skipped: u64,
    /// Entries that became durable here while an earlier one was not.
    pub entries_past_holes: u64,
    /// Entries read back from the log for another replica.
    pub entries_resent: u64,
    /// Passes of streamed copies finished as the source.
    pub copies: u64,
    /// Their payload.
    pub copy_bytes: u64,
    /// Damaged ranges and entries found.
    pub damage_found: u64,
    /// Damaged ranges rewritten from another replica.
    #[serde(rename = "damage_mended")]
    pub damage_repaired: u64,
}

/// How a node does worse than its peers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Slowness {
    /// Its pongs are late.
    Answers,
    /// Its disk is slow.
    Disk,
    /// One of its leaders has lately resigned.
    Commits,
}

impl std::fmt::Display for Slowness {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(match self {
            Self::Answers => "it answers much later than its peers; check its network and its processor",
            Self::Disk => "its disk is much slower than its peers'; check the disk",
            Self::Commits => "a chunk that it led committed nothing for seconds; check its network",
        })
    }
}
