//! Why a request is turned down, in words for the operator.

use parvol_types::NodeId;
use parvol_types::limits::{
    CAPACITY_PER_REPLICA_BYTES, GIB, KIB, MAX_CHUNK_BYTES, MAX_GROUP_VOLUMES, MAX_NAME_BYTES,
    MAX_REVOCATIONS, MAX_SNAPSHOT_NAME_BYTES, MAX_SNAPSHOTS, MAX_VOLUME_CHUNKS, MIB, MIN_BANDWIDTH_LIMIT,
    MIN_CHUNK_BYTES, NODE_REPLICAS,
};
use parvol_types::ownership::SnapshotFailure;
use parvol_types::version::{Level, Program};

use crate::ErrorCode;

/// A request that cannot be granted. Repeating it unchanged will not help, unless it is answered with 425.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message says it")]
pub enum Rejection {
    #[error("this credential does not allow that; use one that names this volume or node, or an admin's")]
    Forbidden,
    #[error("this credential opens only the volumes of host {0}; have an admin run `parvol volume assign`")]
    NotAssigned(String),
    #[error("volume {volume} is assigned to host {host}; run `parvol volume unassign {volume} {host}` first")]
    Assigned { volume: String, host: String },
    #[error("a host's name has 1 to 253 letters, digits, dots, dashes and underscores; give another")]
    BadHost,
    #[error("there is no volume named {0}; `parvol volume list` shows those that exist")]
    NoSuchVolume(String),
    #[error("the volume has been deleted")]
    VolumeGone,
    #[error("the metadata has no record of that volume; check that it was not restored from an old backup")]
    VolumeUnknown,
    #[error(
        "the metadata is older than what node {0} has seen, as after a restore from a backup; attached volumes \
         go on working; stop every manager and run `parvol manager recover`"
    )]
    Outdated(NodeId),
    #[error(
        "the metadata is empty, but node {0} belongs to an existing cluster; if the metadata was lost, stop every \
         manager and run `parvol manager recover`, and otherwise stop that node"
    )]
    EmptyMetadata(NodeId),
    #[error(
        "the manager has not yet heard from two of the replicas of the volume's chunk 0, so it cannot tell whether \
         its record of the volume is current; `parvol status` names the nodes that are down"
    )]
    Unconfirmed,
    #[error(
        "this manager has not heard from node {0}, so it cannot tell whether the name is still that volume's, and \
         nothing was deleted; start that node, on an empty disk if its own is lost, or run `parvol node remove {0}`"
    )]
    NameUnconfirmed(NodeId),
    #[error(
        "the change is recorded and will take effect, but two of the replicas of the volume's chunk 0 have yet to store \
         it, so a loss of the metadata would undo it; `parvol status` names the nodes that are down or full"
    )]
    NotYetStored,
    #[error("a takeover that began after this one is waiting too, and goes first")]
    LaterTakeoverWaits,
    #[error(
        "a takeover by {0} began after this one, and has got the volume; repeat this one to replace that owner"
    )]
    LaterTakeoverWon(String),
    #[error(
        "the metadata is older than what node {0} says that it has seen, and no other server says so; stop every \
         manager and run `parvol manager recover`, or if that node's key may be stolen, revoke it instead"
    )]
    Disputed(NodeId),
    #[error(
        "node {0} has not reported just now, so it may have gone back to the old version; start it or let it reach the \
         manager, or run `parvol node remove {0}`"
    )]
    VersionUnknown(NodeId),
    #[error(
        "the last recovery found no replica of the volume's chunk {0}; start the nodes that hold it, or if no node \
         does, delete the volume or run `parvol manager recover --no-other-nodes`, which makes it again, empty"
    )]
    ChunkUnknown(u32),
    #[error("a volume named {0} exists already; choose another name")]
    NameTaken(String),
    #[error(
        "volume {volume} is not yet filled from {origin}; let that command finish, repeat it if it was interrupted, \
         or delete the volume"
    )]
    Unfilled { volume: String, origin: String },
    #[error("another command has taken over filling volume {0}")]
    FillTakenOver(String),
    #[error(
        "volume {0} has had an owner that the metadata lacks, so it is unknown whether it was ever filled; delete \
         it, or first copy it with `parvol volume salvage`"
    )]
    FillUnknown(String),
    #[error("a request with this token made a volume that has since been deleted; send a new token")]
    TokenUsed,
    #[error("this token was used by a request with other contents, so nothing was changed; send a new token")]
    TokenReused,
    #[error(
        "the volume was attached again while this request was on its way; `parvol volume list` names its owner"
    )]
    EpochChanged,
    #[error(
        "the volume's limits changed while this request was on its way; check `parvol volume show`, and try again"
    )]
    LimitsChanged,
    #[error(
        "another command changed the volume's key while this one was under way; find out which key it has now"
    )]
    KeyChanged,
    #[error("a wrapped key has an id of 32 hex digits, and 96 characters of base64")]
    BadWrappedKey,
    #[error("volume {0} is not encrypted with that data key, so nothing was changed")]
    OtherDataKey(String),
    #[error(
        "volume {0} was begun with another data key, or has been given a later key than this; delete it first"
    )]
    FilledWithOtherKey(String),
    #[error("a limit on bandwidth must be at least {}K a second; give a size such as 100M, or 0 for no limit", MIN_BANDWIDTH_LIMIT / KIB)]
    BadBandwidth,
    #[error(
        "a name must be 1 to {MAX_NAME_BYTES} letters, digits, dots, dashes and underscores, and start with \
         a letter or a digit"
    )]
    BadName,
    #[error("an owner's name may have {} bytes once its control characters are escaped; shorten it", 2 * MAX_NAME_BYTES)]
    BadOwner,
    #[error("a volume's size must be a positive multiple of 512 bytes")]
    BadSize,
    #[error("a chunk's size must be a whole number of MiB from {}M to {}G", MIN_CHUNK_BYTES / MIB, MAX_CHUNK_BYTES / GIB)]
    BadChunkSize,
    #[error(
        "that needs {0} chunks and a volume may have {MAX_VOLUME_CHUNKS}; choose a smaller size, or larger \
         chunks for a new volume"
    )]
    TooManyChunks(u64),
    #[error(
        "that needs {wanted} more chunks and the nodes can take {placed}, since a node holds one replica for each \
         {}K of its capacity and at most {NODE_REPLICAS}; choose a smaller size or a larger --chunk-size, delete a \
         volume, or start or add nodes",
        CAPACITY_PER_REPLICA_BYTES / KIB
    )]
    ReplicaLimit { wanted: u64, placed: u64 },
    #[error("a volume can only grow; give a size of at least its present {0} bytes")]
    Shrinks(u64),
    #[error("volume {volume} is attached by {owner}; stop that attachment, or pass --force to override it")]
    Owned { volume: String, owner: String },
    #[error("the owner of {volume} ({owner}) is running; stop it, or pass --force to fence it")]
    OwnerRuns { volume: String, owner: String },
    #[error("the owner does not report, and is watched for {} s before it is fenced", crate::GATEWAY_SILENCE.as_secs())]
    OwnerWatched,
    #[error(
        "the owner of {volume} ({owner}) does not reach the managers, but it is running, and node {node} hears it; stop \
         it, or pass --force to fence it"
    )]
    OwnerReachesNodes { volume: String, owner: String, node: NodeId },
    #[error(
        "the owner does not report, but neither does node {0}, which may be running and serving it; repair that, or pass \
         --force to fence the owner"
    )]
    OwnerHidden(NodeId),
    #[error(
        "the owner is fenced, and was a mount, whose lease is given {} s to run out",
        crate::lease::LEASE_WAIT.as_secs()
    )]
    LeaseRuns,
    #[error("a standby may not replace {0}, which is not known to be gone")]
    OwnerNotGone(String),
    #[error(
        "{volume} has no standby{} that waits; {}",
        .to.as_ref().map(|to| format!(" on {to}")).unwrap_or_default(),
        if .waiting.is_empty() { "start `parvol mount --standby` on another host".into() } else { format!("it has {}", .waiting.join(", ")) }
    )]
    NoStandby { volume: String, to: Option<String>, waiting: Vec<String> },
    #[error("{0} does not answer as a mount that was started with --standby; stop it, and repeat the move")]
    CannotGiveWay(String),
    #[error("the volume is being moved to another standby; wait until that has ended")]
    OtherMove,
    #[error("a chunk of the volume has no majority, so a move could not finish; see `parvol status`")]
    MoveWithoutMajority,
    #[error("maintenance may last up to 7 days; drain a node that will be away for longer")]
    BadMaintenance,
    #[error("maintenance needs level 3; run `parvol cluster upgrade` first")]
    MaintenanceNeedsUpgrade,
    #[error("no manager at {0} is known; `parvol status` gives the address of each that is down")]
    NoSuchManager(String),
    #[error("the manager at {0} is not known to be down; stop it first")]
    ManagerRuns(String),
    #[error(
        "the users of {0} are not known to have stopped; stop that mount, or use parvol 0.4.0 or later, which asks it to \
         release the volume"
    )]
    UsersMayRun(String),
    #[error(
        "some chunks have yet to shut the owner out, and the manager keeps asking them; `parvol volume show {0}` names \
         those that do not serve, and otherwise check that the manager reaches the nodes' ports"
    )]
    StillFencing(String),
    #[error("a chunk needs three nodes on distinct hosts, two of them up; start or add nodes and try again")]
    TooFewNodes,
    #[error(
        "the nodes have fewer than three host names, so one machine's loss could lose data; add a machine, give \
         each machine's nodes their own `host`, or set `allow_shared_hosts = true` for the managers"
    )]
    TooFewHosts,
    #[error("this cluster runs without TLS, so it has no credentials to revoke")]
    NoCredentials,
    #[error("that is the credential of this very request; issue another admin's, and revoke it with that")]
    RevokesItself,
    #[error(
        "the active manager uses that credential; issue it a new one, and revoke this once that is in use"
    )]
    RevokesManager,
    #[error(
        "{MAX_REVOCATIONS} credentials are revoked and have not expired, which is the most; replace the authority"
    )]
    TooManyRevocations,
    #[error("there is no snapshot named {0}; `parvol snapshot list` shows those that exist")]
    NoSuchSnapshot(String),
    #[error("a snapshot named {0} exists; choose another name, or delete it first")]
    SnapshotNameTaken(String),
    #[error(
        "a snapshot's name is 1 to {MAX_SNAPSHOT_NAME_BYTES} letters, digits, dots, dashes and underscores, and starts \
         with a letter or a digit"
    )]
    BadSnapshotName,
    #[error("{0} has {MAX_SNAPSHOTS} snapshots, which is the most that a volume can have; delete one first")]
    TooManySnapshots(String),
    #[error(
        "too many snapshots of {0} are still being deleted; try again when `parvol snapshot list` shows fewer"
    )]
    SnapshotsBeingDeleted(String),
    #[error(
        "the nodes of chunk {0} are full, and beside a snapshot every overwrite would need new space; delete data or \
         snapshots, or add nodes"
    )]
    NoRoomForSnapshot(u32),
    #[error(
        "only its owner can take a snapshot of {volume}, and {owner} does not answer; if it is dead, run `parvol volume detach {volume}`"
    )]
    SnapshotOwnerSilent { volume: String, owner: String },
    #[error("this manager has just started, and has yet to hear from the volume's owner; try again shortly")]
    OwnerNotYetHeard,
    #[error("{0} is still being taken; try again shortly, and see `parvol status` if that lasts")]
    SnapshotUnderWay(String),
    #[error("the snapshot was not taken, because {0}; check `parvol status`, and try again")]
    SnapshotFailed(SnapshotFailure),
    #[error(
        "{volume} is in use by {user}; stop that first, or run `parvol volume detach {volume}` if it is a dead owner"
    )]
    Attached { volume: String, user: String },
    #[error("{volume} is still listed as read by {reader}; stop that first")]
    HasReader { volume: String, reader: String },
    #[error("this manager has just started, and has yet to hear who reads the volume; try again shortly")]
    ReadersNotYetHeard,
    #[error(
        "{0} and {1} were not taken together, so a database on both would be damaged; add --different-instants if \
         the volumes are unrelated"
    )]
    DifferentInstants(String, String),
    #[error(
        "{snapshot} is followed by {later}, which a rollback would destroy; add --delete-later-snapshots"
    )]
    HasLaterSnapshots { snapshot: String, later: String },
    #[error(
        "chunk {1} of {0} does not serve, or has yet to report the snapshots that it should have; see `parvol status`"
    )]
    CannotRollBack(String, u32),
    #[error(
        "{volume} is being rolled back, and cannot be used until that has ended; if it was interrupted, repeat \
         `parvol volume rollback {volume}@{snapshot}`"
    )]
    BeingRolledBack { volume: String, snapshot: String },
    #[error("the rollback has begun, and waits for some chunk; see `parvol status` if that lasts")]
    RollbackUnderWay,
    #[error(
        "the rollback has stopped, because {0}; its volumes cannot be used until it is repeated and succeeds"
    )]
    RollbackStopped(String),
    #[error("name 1 to {MAX_GROUP_VOLUMES} snapshots, each of another volume")]
    BadGroup,
    #[error("{0} needs level {1}; run `parvol cluster upgrade` first")]
    NeedsLevel(&'static str, Level),
    #[error("the snapshot was deleted while it was being taken")]
    SnapshotWithdrawn,
    #[error("{0} has snapshots, which would be lost with it; delete them first, or add --force")]
    HasSnapshots(String),
    #[error("this manager has just started, and has yet to hear who runs which version; try again shortly")]
    MembersNotYetHeard,
    #[error(
        "not everything can work at level {level}: {members}; upgrade those (`parvol cluster versions` lists all), or if \
         they are gone for good, use `parvol node remove` or `parvol volume detach`"
    )]
    MembersBehind { level: Level, members: String },
    #[error(
        "the cluster is at level {level}, and this is {program}; nothing was changed, so install {}, which the manager runs",
        Program::OWN.version
    )]
    OtherLevel { level: Level, program: Program },
    #[error(
        "the cluster is at level 1, at which the manager's parvol {} does not work; run 0.3.0 on the managers again, \
         raise the level with `parvol cluster upgrade`, and upgrade after that, or else stop everything and start this \
         version on the nodes too",
        Program::OWN.version
    )]
    FirstLevel,
    #[error("there is no node {0}; `parvol node list` shows those that exist")]
    NoSuchNode(NodeId),
    #[error("node {0} is not reporting; start it and try again")]
    NodeDown(NodeId),
    #[error("node {0} reaches none of its peers; start one of them or repair the network, and try again")]
    NodeIsolated(NodeId),
    #[error(
        "this disk of node {node} has a replica of chunk {volume}/{chunk} that was written off, and trusting it could \
         lose writes; start the chunk's other nodes, or this node's newer disk, and try again once the chunk serves"
    )]
    WrittenOff { node: NodeId, volume: String, chunk: u32 },
    #[error("node {0} changed while this request was on its way; check `parvol node list`, and try again")]
    NodeChanged(NodeId),
    #[error(
        "the other nodes could not hold three copies on distinct hosts without node {0}; start or add a node first"
    )]
    Indispensable(NodeId),
    #[error(
        "node {node} has the last copy of lost writes to {chunks}; copy its disk if you want to keep them, and run \
         `parvol node discard-lost-writes {node}` first"
    )]
    KeepsLostWrites { node: NodeId, chunks: String },
    #[error(
        "node {node} has a replaced replica of {chunks}, which may have writes that a trust has lost; copy its disk if \
         you want to keep them, and run `parvol node discard-lost-writes {node}` first"
    )]
    KeepsUnexamined { node: NodeId, chunks: String },
    #[error(
        "node {0}'s disk lacks what it has reported before, so it is an older copy or is damaged; start the absent \
         nodes, or run `parvol node trust {0} --accept-loss`, which may lose acknowledged writes"
    )]
    OlderCopy(NodeId),
    #[error(
        "chunk {volume}/{chunk} was being moved, and its new members are out of node {node}'s reach and may be serving; \
         bring one back, or make sure that both have stopped and run `parvol node trust {node} --accept-loss`"
    )]
    MoveMayHaveEnded { node: NodeId, volume: String, chunk: u32 },
    #[error(
        "{nodes} were started on older copies of their disks, and may have been the only holders of some writes; \
         start them on the latest disks if you can, {remedy}"
    )]
    RolledBack { nodes: String, remedy: String },
    #[error("node {0}'s disk belongs to another cluster; point it at that cluster's managers, or empty it")]
    ForeignDisk(NodeId),
    #[error("a node needs a capacity, and names of 1 to {MAX_NAME_BYTES} bytes for its host and rack")]
    BadNode,
    #[error("node {0} reports more than a node can have: too many replicas, peers or members of a group")]
    OversizedReport(NodeId),
}

impl Rejection {
    /// Its kind, which also decides the answer's status.
    pub fn code(&self) -> ErrorCode {
        use Rejection::*;
        match self {
            BadWrappedKey | BadGroup | BadHost | BadBandwidth | BadMaintenance | BadName | BadOwner
            | BadSize | BadChunkSize | BadSnapshotName | BadNode | TooManyChunks(_) | Shrinks(_)
            | TokenUsed | TokenReused => ErrorCode::Invalid,
            Forbidden | NotAssigned(_) => ErrorCode::Forbidden,
            NoSuchVolume(_) | NoSuchSnapshot(_) | NoSuchNode(_) | NoSuchManager(_) | VolumeGone => {
                ErrorCode::NotFound
            }
            NameTaken(_) | SnapshotNameTaken(_) => ErrorCode::Exists,
            Owned { .. }
            | Assigned { .. }
            | OwnerRuns { .. }
            | OwnerReachesNodes { .. }
            | LaterTakeoverWon(_)
            | OwnerNotGone(_)
            | Attached { .. }
            | HasLaterSnapshots { .. }
            | BeingRolledBack { .. }
            | HasSnapshots(_) => ErrorCode::InUse,
            ReplicaLimit { .. } | NoRoomForSnapshot(_) | TooManySnapshots(_) | TooManyRevocations => {
                ErrorCode::NoRoom
            }
            EpochChanged | KeyChanged | LimitsChanged | NodeChanged(_) => ErrorCode::Changed,
            Unconfirmed
            | NotYetStored
            | NodeIsolated(_)
            | LaterTakeoverWaits
            | OwnerWatched
            | OwnerHidden(_)
            | LeaseRuns
            | UsersMayRun(_)
            | OwnerNotYetHeard
            | MembersNotYetHeard
            | VersionUnknown(_)
            | SnapshotUnderWay(_)
            | StillFencing(_)
            | HasReader { .. }
            | ReadersNotYetHeard
            | CannotRollBack(..)
            | RollbackUnderWay => ErrorCode::NotYet,
            TooFewNodes
            | NameUnconfirmed(_)
            | MoveWithoutMajority
            | NodeDown(_)
            | SnapshotFailed(_)
            | SnapshotsBeingDeleted(_) => ErrorCode::Unhealthy,
            _ => ErrorCode::Refused,
        }
    }
}
