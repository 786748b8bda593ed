//! What a manager remembers. The metadata store holds exactly the latest [`Change`] to each thing.

use parvol_types::control::{Founding, Target};
use parvol_types::limits::{EARLIER_TRUST_IDS, REPLICAS};
use parvol_types::{ChunkId, DiskId, Epoch, NodeId, ReplicaId, TrustId, VolumeId};
use serde::{Deserialize, Serialize};

use crate::api::{Duty, Farewell, Location, Owner};

/// One step of a decision. A decision's changes are stored together or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// A node is new or different.
    Node(NodeId, NodeRecord),
    /// A volume is new or different.
    Volume(VolumeId, VolumeRecord),
    /// A volume gains a run of chunks, from the one named.
    Founded(ChunkId, Vec<ChunkRecord>),
    /// A chunk is no longer as it was founded.
    Chunk(ChunkId, ChunkRecord),
    /// A volume is gone. This is kept for ever: it is the proof that lets a node destroy replicas,
    /// however late it returns, and it keeps the volume's number from being used again.
    Deleted(VolumeId),
}

/// A node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeRecord {
    pub(super) location: Location,
    pub(super) cell: u32,
    pub(super) duty: Duty,
    pub(super) capacity_bytes: u64,
    pub(super) disk: DiskId,
    pub(super) trust: TrustId,
    /// What the operator last vouched for.
    pub(super) trusted: Option<TrustId>,
    pub(super) farewell: Option<Farewell>,
    /// The disks and trust ids that it reported before the present ones, oldest first.
    pub(super) earlier: Vec<(DiskId, TrustId)>,
}

impl NodeRecord {
    /// Whether this disk was reported under this trust id and later under another. A store never returns
    /// to a trust id, so the later one was a different copy of the disk.
    pub(super) fn has_superseded(&self, disk: DiskId, trust: TrustId) -> bool {
        let history = self.earlier.iter().copied().chain([(self.disk, self.trust)]);
        self.earlier.contains(&(disk, trust))
            && history.rev().find(|seen| seen.0 == disk) != Some((disk, trust))
    }

    /// What [`Self::earlier`] becomes when the node reports this disk and trust id.
    pub(super) fn earlier_than(&self, disk: DiskId, trust: TrustId) -> Vec<(DiskId, TrustId)> {
        let history = self.earlier.iter().copied().chain([(self.disk, self.trust)]);
        let mut earlier: Vec<_> = history.filter(|&seen| seen != (disk, trust)).collect();
        earlier.split_off(earlier.len().saturating_sub(EARLIER_TRUST_IDS))
    }
}

/// A volume, without its chunks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeRecord {
    pub(super) name: String,
    pub(super) size_bytes: u64,
    pub(super) chunk_bytes: u64,
    /// The latest owner's, or zero before the first.
    pub(super) epoch: Epoch,
    pub(super) owner: Option<Owner>,
    /// Of the request that made it.
    pub(super) token: u64,
}

/// A replica, and the disk that it was given to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Member {
    pub replica: ReplicaId,
    /// On any other disk this member would have forgotten its promises, so no other is told of it.
    pub disk: DiskId,
    pub trust: TrustId,
}

/// A chunk.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChunkRecord {
    pub(super) founding: Founding,
    pub(super) generation: u64,
    /// The voters that the group should have, the newest last.
    pub(super) target: Vec<Member>,
    /// Members left out of the target, which the group may still need in order to reach it.
    pub(super) leaving: Vec<Member>,
    pub(super) preferred_leader: ReplicaId,
}

impl ChunkRecord {
    pub(super) fn members(&self) -> impl Iterator<Item = &Member> {
        self.target.iter().chain(&self.leaving)
    }

    /// The nodes of the members that are not on this one's.
    pub(super) fn peers_of(&self, member: &Member) -> impl Iterator<Item = NodeId> {
        self.members().map(|other| other.replica.node).filter(|&node| node != member.replica.node)
    }

    /// No member has ever had a higher serial: each generation adds one at most.
    pub(super) fn last_serial(&self) -> u32 {
        REPLICAS as u32 + self.generation as u32
    }

    /// The member that was last put in the target.
    pub(super) fn newest(&self) -> &Member {
        self.target.last().expect("a target is never empty")
    }

    /// Whether this was a member once and is none now. A replica that the record never knew is not:
    /// it would show a gap in the metadata, which must not destroy data.
    pub(super) fn has_retired(&self, replica: ReplicaId) -> bool {
        replica.serial <= self.last_serial()
            && self.members().all(|member| member.replica.serial != replica.serial)
    }

    pub(super) fn target(&self) -> Target {
        Target { generation: self.generation, voters: self.target.iter().map(|m| m.replica).collect() }
    }
}
