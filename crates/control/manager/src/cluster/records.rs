//! What a manager remembers. The metadata store holds exactly the latest [`Change`] to each thing.

use parvol_api::lease::UNRECORDED_OWNER;
use parvol_api::{AdminState, AuditEvent, Location, Owner, Reserve};
use parvol_types::control::{InitialConfig, IoLimits, NodeReport, Target};
use parvol_types::limits::{EARLIER_TRUST_IDS, MAX_CHUNK_BYTES, MAX_COUNTER, MIN_CHUNK_BYTES, REPLICAS};
use parvol_types::lineage::DiskPosition;
use parvol_types::text::escape;
use parvol_types::trust::OperatorsWord;
use parvol_types::version::{Level, Program};
use parvol_types::{
    ChunkId, DiskId, Epoch, MetadataVersion, NodeId, ReplicaId, Term, TrustId, VolumeId, WrappedKey,
};

use super::epoch_notes::FilledWith;
use super::fills::Fill;
use super::keys::Encryption;
use super::older_disks::OlderCopy;
use super::periods::{LastTrust, TrustRevision};
use super::snapshots::SnapshotList;
use super::timelines::Timeline;
use super::unproved_moves::UnprovedMove;
use super::{EpochNotes, RevocationList, WatermarkRecord, format};

/// One step of a decision. A decision's changes are stored together or not at all.
#[derive(Clone, Debug, PartialEq, Eq)]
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
    /// however late it returns, and it keeps the volume's number from being used again. With it goes the
    /// token of the request that made the volume.
    Deleted(VolumeId, u64),
    /// A volume's snapshots are different.
    Snapshots(VolumeId, SnapshotList),
    /// The notes on a volume's epochs are different.
    EpochNotes(VolumeId, EpochNotes),
    /// Since level 3: what a volume's owners have handed on is different.
    Watermarks(VolumeId, WatermarkRecord),
    /// Since level 3: the lists of a volume's NBD clients are different.
    Clients(VolumeId, super::ClientLists),
    /// Since level 3: a volume is assigned to this host, or no longer to any.
    Host(VolumeId, Option<String>),
    /// Since level 3: a node is in maintenance until this many seconds after 1970, or no longer.
    Maintenance(NodeId, Option<u64>),
    /// Since level 3: these managers are missed when they are down.
    Managers(Vec<String>),
    /// A manager has loaded the metadata.
    Timeline(Timeline),
    /// This node has seen a decision that the metadata lacks. No decision follows this one.
    Outdated(NodeId),
    /// A node's disk had this version from before the recovery, and nothing that the metadata lacks.
    Compared(NodeId, DiskId, MetadataVersion),
    /// At level 3: a node's present disk has got this far.
    Position(NodeId, DiskId, DiskPosition),
    /// Since level 4: the same for every disk of the nodes that share the record of this number.
    Positions(u32, Vec<(NodeId, (DiskId, DiskPosition))>),
    /// Who asked for this decision, and how many events of that kind came before.
    Audited(u64, AuditEvent),
    /// These credentials are revoked.
    Revoked(RevocationList),
    /// The operator has raised the cluster's level to this.
    Level(Level),
}

impl Change {
    /// Whether it raises the metadata's revision, which every node then stores. Positions change all the time, and are only
    /// what the nodes have said.
    pub fn is_decision(&self) -> bool {
        !matches!(self, Self::Position(..) | Self::Positions(..))
    }
}

/// A node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NodeRecord {
    pub(super) location: Location,
    pub(super) cell: u32,
    pub(super) admin_state: AdminState,
    pub(super) reserve: Reserve,
    pub(super) capacity_bytes: u64,
    pub(super) disk: DiskId,
    pub(super) trust: TrustId,
    /// What the operator last said of its disk.
    pub(super) trusted: OperatorsWord,
    /// The metadata's revision then.
    pub(super) trusted_at: u64,
    /// The metadata's revision at the last command to it, or the last change of its disk or trust id.
    pub(super) revision: u64,
    /// The disks and trust ids that it reported before the present ones, oldest first.
    pub(super) earlier: Vec<(DiskId, TrustId)>,
    /// What it last ran, if that is known.
    pub(super) program: Option<Program>,
    pub(super) unproved_move: UnprovedMove,
    pub(super) older_copy: OlderCopy,
    pub(super) trust_revision: TrustRevision,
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

    /// The record of a node of which nothing is known but what it says itself.
    pub(super) fn new(location: &Location, report: &NodeReport) -> Self {
        Self {
            location: location.clone(),
            cell: 0,
            admin_state: AdminState::Serve,
            reserve: Reserve::Held,
            capacity_bytes: report.capacity_bytes,
            disk: report.disk,
            trust: report.trust,
            trusted: OperatorsWord::None,
            trusted_at: 0,
            revision: 0,
            earlier: Vec::new(),
            program: Some(report.program),
            unproved_move: UnprovedMove(false),
            older_copy: OlderCopy(false),
            trust_revision: TrustRevision(0),
        }
    }
}

/// A volume, without its chunks.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VolumeRecord {
    pub(super) name: String,
    pub(super) size_bytes: u64,
    pub(super) chunk_bytes: u64,
    /// How many of its chunks the nodes may make. Growth raises it only once the volume is confirmed, so
    /// that old metadata cannot found a chunk a second time.
    pub(super) assigned_chunks: u32,
    /// The latest owner's, or zero before the first.
    pub(super) epoch: Epoch,
    pub(super) owner: Option<Owner>,
    /// Of the request that made it.
    pub(super) token: u64,
    /// The metadata's revision when it was made.
    pub(super) created: u64,
    pub(super) renamed_at: RenamedAt,
    /// The size that it was made with, if it has grown. A repeat of the request that made it is compared with this.
    pub(super) grown_from_bytes: Option<u64>,
    pub(super) limits: IoLimits,
    /// How often they have been set.
    pub(super) limits_revision: u64,
    pub(super) encryption: Encryption,
    /// Present until the command that fills it has finished.
    pub(super) fill: Option<Fill>,
    pub(super) filled_with: FilledWith<4>,
    /// When the latest snapshot that has been backed up was taken.
    pub(super) last_backup: Option<u64>,
}

/// Since level 4: the metadata's revision when a volume was last renamed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct RenamedAt(pub Option<u64>);

impl VolumeRecord {
    /// The metadata's revision when it got its name. Of two volumes with one name, the one that got it later has it.
    pub(super) fn named_at(&self) -> u64 {
        self.renamed_at.0.unwrap_or(self.created)
    }

    /// The size that it was made with.
    pub(super) fn first_size_bytes(&self) -> u64 {
        self.grown_from_bytes.unwrap_or(self.size_bytes)
    }

    /// The later of each part of two copies of the record. Every part only ever moves one way.
    pub(super) fn merged_with(&self, other: &Self) -> Self {
        let ownership = |it: &Self| {
            (it.epoch, it.owner.is_none(), it.owner.as_ref().is_some_and(|it| it.name != UNRECORDED_OWNER))
        };
        let owned = if ownership(other) > ownership(self) { other } else { self };
        // Below level 4 only the epoch orders names. That is less exact, since a log can give an old copy a later epoch.
        let naming = |it: &Self| (it.named_at(), ownership(it));
        let named = if naming(other) > naming(self) { other } else { self };
        let limited = if other.limits_revision > self.limits_revision { other } else { self };
        let larger = if other.size_bytes > self.size_bytes { other } else { self };
        // Each field is named, so that a new one cannot be left out of a recovery.
        Self {
            name: named.name.clone(),
            renamed_at: named.renamed_at,
            chunk_bytes: self.chunk_bytes,
            token: self.token,
            created: self.created,
            size_bytes: larger.size_bytes,
            grown_from_bytes: larger.grown_from_bytes,
            assigned_chunks: self.assigned_chunks.max(other.assigned_chunks),
            epoch: owned.epoch,
            owner: owned.owner.clone(),
            limits: limited.limits,
            limits_revision: limited.limits_revision,
            encryption: self.encryption.merged_with(&other.encryption),
            // A fill that has ended never begins again.
            fill: owned.fill.clone().filter(|_| self.fill.is_some() && other.fill.is_some()),
            filled_with: FilledWith(self.filled_with.0.or(other.filled_with.0)),
            last_backup: self.last_backup.max(other.last_backup),
        }
    }

    /// Forgets its owner if that has the number of this epoch, and another timeline. Two managers have then each issued
    /// one without knowing of the other, and the order of their timelines says nothing about which was later (C16).
    pub(super) fn without_rival_of(self, epoch: Epoch) -> Self {
        let is_rival = self.epoch.number == epoch.number && self.epoch != epoch;
        if is_rival { Self { epoch: Epoch::default(), owner: None, ..self } } else { self }
    }

    /// Takes on the latest of these epochs that replicas have seen, if it is later than the record's.
    pub(super) fn with_epochs(self, epochs: impl Iterator<Item = Epoch>) -> Self {
        let Some(epoch) = epochs.filter(|it| *it > self.epoch && it.number <= MAX_COUNTER).max() else {
            return self;
        };
        let owner = Owner { name: UNRECORDED_OWNER.into(), token: 0, process: None };
        Self { epoch, owner: Some(owner), ..self }
    }
}

/// A replica, and the disk that it was given to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Member {
    pub replica: ReplicaId,
    /// On any other disk this member would have forgotten its promises, so no other is told of it.
    pub disk: DiskId,
    pub trust: TrustId,
}

/// A chunk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChunkRecord {
    pub(super) initial_config: InitialConfig,
    pub(super) generation: u64,
    /// The voters that the group should have, the newest last.
    pub(super) target: Vec<Member>,
    /// Members left out of the target, which the group may still need in order to reach it.
    pub(super) leaving: Vec<Member>,
    pub(super) preferred_leader: ReplicaId,
    /// See [`Assignment::vouched_successor`](parvol_types::control::Assignment::vouched_successor).
    pub(super) vouched_successor: Option<ReplicaId>,
    /// Whether it was rebuilt from the nodes and no leader has agreed with it yet. It may be old, so no
    /// replica is made, steered or destroyed because of it.
    pub(super) unverified: bool,
    /// The term of the last vouch of any owner.
    pub(super) floor: Term,
    pub(super) last_trust: LastTrust,
}

/// What a node stores of its own record, for a recovery.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct NodeCopy {
    pub cell: u32,
    pub admin_state: AdminState,
}

/// What a node stores with each replica, for a recovery.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct ChunkCopy {
    pub volume: VolumeRecord,
    pub chunk: ChunkRecord,
    /// Empty but in the first chunk.
    pub snapshots: SnapshotList,
}

/// Begins each copy on a node: a zero, and the version.
const COPY_PREFIX: [u8; 2] = [0, format::CURRENT];

/// The version of a copy on a node, and the bytes after it. Version 3 has no prefix, and cannot be mistaken for
/// one: a [`ChunkCopy`] begins with the length of a name, and a [`NodeCopy`] that begins with 0 goes on with 0 to 2.
pub(super) fn split_copy(bytes: &[u8]) -> (u8, &[u8]) {
    match *bytes {
        [0, version @ 4..=u8::MAX, ref body @ ..] => (version, body),
        _ => (3, bytes),
    }
}

fn decode_copy<T: format::Record>(bytes: &[u8]) -> Option<T> {
    let (version, body) = split_copy(bytes);
    format::decode(version, body)
}

impl NodeCopy {
    pub fn encode(&NodeRecord { cell, admin_state, .. }: &NodeRecord) -> Vec<u8> {
        format::encode(&COPY_PREFIX, &Self { cell, admin_state })
    }

    pub fn decode(bytes: &[u8]) -> Option<Self> {
        decode_copy(bytes)
    }
}

impl ChunkCopy {
    pub fn encode(volume: &VolumeRecord, chunk: &ChunkRecord, snapshots: SnapshotList) -> Vec<u8> {
        format::encode(&COPY_PREFIX, &Self { volume: volume.clone(), chunk: chunk.clone(), snapshots })
    }

    /// The bytes come from a node, so they are checked, and the names in them are escaped.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        let Self { mut volume, chunk, mut snapshots } = decode_copy(bytes)?;
        volume.name = escape(&volume.name);
        volume.fill.iter_mut().for_each(|fill| fill.source = escape(&fill.source));
        volume.owner.iter_mut().for_each(|owner| owner.name = escape(&owner.name));
        snapshots.records.iter_mut().for_each(|record| record.name = escape(&record.name));
        let is_valid = (MIN_CHUNK_BYTES..=MAX_CHUNK_BYTES).contains(&volume.chunk_bytes)
            && volume.size_bytes > 0
            && volume.encryption.0.as_ref().is_none_or(WrappedKey::is_well_formed)
            && chunk.target.len() == REPLICAS;
        is_valid.then_some(Self { volume, chunk, snapshots })
    }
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
        !self.unverified && self.has_dropped(replica)
    }

    /// Whether the operator has written this member off, for its successor on the node's next disk.
    pub(super) fn has_waived(&self, replica: ReplicaId) -> bool {
        self.vouched_successor.is_some_and(|next| next.node == replica.node && next.serial > replica.serial)
    }

    /// [`Self::has_retired`], if the record is current.
    pub(super) fn has_dropped(&self, replica: ReplicaId) -> bool {
        // Old metadata can give one serial to two nodes. Only a finished move shows which one joined.
        let is_settled = self.leaving.is_empty() && replica.serial > REPLICAS as u32;
        let may_be = |member: &Member| {
            member.replica == replica || member.replica.serial == replica.serial && !is_settled
        };
        replica.serial <= self.last_serial() && !self.members().any(may_be)
    }

    /// Whether a group with these members, on its way to a target of this generation, has had no target
    /// that the record lacks.
    pub(super) fn explains<'a>(
        &self,
        generation: u64,
        members: impl IntoIterator<Item = &'a ReplicaId>,
    ) -> bool {
        let members: Vec<ReplicaId> = members.into_iter().copied().collect();
        let is_known = |replica: &ReplicaId| self.members().any(|member| member.replica == *replica);
        // Old metadata can give a generation a second target, which keeps a member that the first removed.
        let mut staying = self.target.iter().filter(|&member| member != self.newest());
        generation < self.generation
            || generation == self.generation
                && members.iter().all(is_known)
                && staying.all(|member| members.contains(&member.replica))
    }

    /// Whether it only stands for a chunk of which a recovery found no replica.
    pub(super) fn is_unknown(&self) -> bool {
        self.initial_config.voters.is_empty()
    }

    pub(super) fn target(&self) -> Target {
        Target { generation: self.generation, voters: self.target.iter().map(|m| m.replica).collect() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_target_does_not_explain_a_group_that_has_removed_a_member_which_it_keeps() {
        let replica = |serial| ReplicaId { node: NodeId(serial), serial };
        let member = |serial| Member { replica: replica(serial), disk: DiskId(1), trust: TrustId(1) };
        let record = ChunkRecord {
            initial_config: InitialConfig { voters: [1, 2, 3].map(replica).into(), epoch: Epoch::new(0) },
            generation: 1,
            target: [2, 3, 4].map(member).into(),
            leaving: vec![member(1)],
            preferred_leader: replica(2),
            vouched_successor: None,
            unverified: true,
            floor: Term(0),
            last_trust: LastTrust::default(),
        };
        assert!(
            record.explains(1, &[1, 2, 3, 4].map(replica)) && record.explains(1, &[2, 3, 4].map(replica))
        );
        assert!(!record.explains(1, &[1, 2, 4].map(replica)));
    }
}
