//! The layout of the manager's records, in the metadata and in the copies that nodes keep for a recovery.
//!
//! It is frozen: see [`parvol_types::format`]. The versions differ in the records of volumes, nodes and chunks.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use parvol_api::{
    AdminState, AuditEvent, CredentialState, CredentialView, LastRollback, Location, Owner, OwnerProcess,
    Reserve,
};
use parvol_types::access::CredentialId;
use parvol_types::control::{InitialConfig, IoLimits};
use parvol_types::format::{Codec, decode_all, encode_after};
use parvol_types::lineage::DiskPosition;
use parvol_types::ownership::SnapshotFailure;
use parvol_types::trust::OperatorsWord;
use parvol_types::version::{Level, Program};
use parvol_types::{
    ChunkId, ClusterId, DiskId, Epoch, Incarnation, IndexSet, MetadataVersion, NodeId, ReplicaId, Seq,
    SnapshotId, Term, TimelineId, TrustId, VolumeId, layout,
};

use super::epoch_notes::{DisposableIn, FilledWith, RolledBack};
use super::fills::Fill;
use super::keys::Encryption;
use super::older_disks::OlderCopy;
use super::periods::{LastTrust, TrustRevision};
use super::records::{ChunkCopy, Member, NodeCopy, RenamedAt};
use super::snapshots::{SnapshotList, SnapshotRecord, Stage};
use super::unproved_moves::UnprovedMove;
use super::{
    Change, ChunkRecord, ClientLists, EpochNotes, NodeRecord, RevocationList, Timeline, VolumeRecord,
    WatermarkRecord,
};
use crate::metadata::schema::{Head, Holder};

/// The oldest version that is read.
pub const OLDEST: u8 = 3;
/// The version that is written.
pub const CURRENT: u8 = 4;

/// Written by 0.1.0.
pub struct V3;
/// Written by 0.2.0.
pub struct V4;

/// What has a layout in every version that is read.
pub trait Record: Codec<V3> + Codec<V4> {}

impl<T: Codec<V3> + Codec<V4>> Record for T {}

/// `prefix`, and then the record in the [`CURRENT`] version.
pub fn encode(prefix: &[u8], record: &impl Record) -> Vec<u8> {
    encode_after::<V4, _>(prefix, record)
}

/// `None` if the version is unknown, or if the bytes are not one whole record.
pub fn decode<T: Record>(version: u8, bytes: &[u8]) -> Option<T> {
    match version {
        3 => decode_all::<V3, T>(bytes),
        4 => decode_all::<V4, T>(bytes),
        _ => None,
    }
}

layout!([V3] {
    struct Owner { name: String, token: u64 } without { process: None };
    struct VolumeRecord {
        name: String,
        size_bytes: u64,
        chunk_bytes: u64,
        assigned_chunks: u32,
        epoch: Epoch,
        owner: Option<Owner>,
        token: u64,
        created: u64,
    } without {
        renamed_at: RenamedAt(None),
        filled_with: FilledWith(None),
        grown_from_bytes: None,
        limits: IoLimits::default(),
        limits_revision: 0,
        encryption: Encryption(None),
        fill: None,
        last_backup: None
    };
    struct NodeRecord {
        location: Location,
        cell: u32,
        admin_state: AdminState,
        reserve: Reserve,
        capacity_bytes: u64,
        disk: DiskId,
        trust: TrustId,
        trusted: OperatorsWord; unused (Option<ShutdownMark>, (Vec<Incarnation>, Option<ShutdownMark>)),
        revision: u64,
        earlier: Vec<(DiskId, TrustId)>,
    } without {
        trusted_at: 0,
        program: None,
        unproved_move: UnprovedMove(false),
        older_copy: OlderCopy(false),
        trust_revision: TrustRevision(0)
    };
    struct ChunkRecord {
        initial_config: InitialConfig,
        generation: u64,
        target: Vec<Member>,
        leaving: Vec<Member>,
        preferred_leader: ReplicaId,
        vouched_successor: Option<ReplicaId>,
        unverified: bool,
    } without { floor: Term(0), last_trust: LastTrust::default() };
    struct ChunkCopy { volume: VolumeRecord, chunk: ChunkRecord } without { snapshots: SnapshotList::default() };
});

layout!([V4] {
    struct Owner { name: String, token: u64, process: Option<OwnerProcess> };
    struct OwnerProcess { host: u64, pid: u32, start: u64 };
    struct VolumeRecord {
        name: String,
        size_bytes: u64,
        chunk_bytes: u64,
        assigned_chunks: u32,
        epoch: Epoch,
        owner: Option<Owner>,
        token: u64,
        created: u64,
        grown_from_bytes: Option<u64>,
        limits: IoLimits,
        limits_revision: u64,
        renamed_at: RenamedAt,
        filled_with: FilledWith<4>,
        encryption: Encryption,
        fill: Option<Fill>,
        last_backup: Option<u64>,
    };
    struct Fill { source: String, contents: u64, token: u64, epoch: Epoch, filled_bytes: u64 };
    struct IoLimits { iops: u64, bandwidth: u64 };
    struct NodeRecord {
        location: Location,
        cell: u32,
        admin_state: AdminState,
        reserve: Reserve,
        capacity_bytes: u64,
        disk: DiskId,
        trust: TrustId,
        trusted: OperatorsWord,
        revision: u64,
        earlier: Vec<(DiskId, TrustId)>,
        trusted_at: u64,
        program: Option<Program>,
        unproved_move: UnprovedMove,
        older_copy: OlderCopy,
        trust_revision: TrustRevision,
    };
    struct ChunkRecord {
        initial_config: InitialConfig,
        generation: u64,
        target: Vec<Member>,
        leaving: Vec<Member>,
        preferred_leader: ReplicaId,
        vouched_successor: Option<ReplicaId>,
        last_trust: LastTrust,
        unverified: bool,
        floor: Term,
    };
    struct ChunkCopy { volume: VolumeRecord, chunk: ChunkRecord, snapshots: SnapshotList };
});

/// This, [`OlderCopy`] and [`TrustRevision`] end a node's record, which without them has the bytes of level 1.
impl Codec<V4> for UnprovedMove {
    fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.0.then_some(1));
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self(take_flag(bytes, 1)))
    }
}

impl Codec<V4> for OlderCopy {
    fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.0.then_some(2));
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self(take_flag(bytes, 2)))
    }
}

impl Codec<V4> for TrustRevision {
    fn encode(&self, bytes: &mut Vec<u8>) {
        if self.0 > 0 {
            bytes.push(3);
            Codec::<V4>::encode(&self.0, bytes);
        }
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        Some(Self(if take_flag(bytes, 3) { Codec::<V4>::decode(bytes)? } else { 0 }))
    }
}

/// It precedes a `bool`, which is never 2. Without it a chunk's record has the bytes of level 1.
impl Codec<V4> for LastTrust {
    fn encode(&self, bytes: &mut Vec<u8>) {
        if *self != Self::default() {
            bytes.push(2);
            Codec::<V4>::encode(&(self.period, self.revision), bytes);
        }
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let (period, revision) = if take_flag(bytes, 2) { Codec::<V4>::decode(bytes)? } else { (Term(0), 0) };
        Some(Self { period, revision })
    }
}

/// What follows it never begins with 3. Without it a volume's record has the bytes of level 3.
impl Codec<V4> for RenamedAt {
    fn encode(&self, bytes: &mut Vec<u8>) {
        encode_flagged_with::<V4>(3, &self.0, bytes);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        decode_flagged_with::<V4, _>(3, bytes).map(Self)
    }
}

/// It precedes an `Option`, which never begins with 2. Without it a volume's record has the bytes of level 1.
impl Codec<V4> for Encryption {
    fn encode(&self, bytes: &mut Vec<u8>) {
        encode_flagged::<V4>(&self.0, bytes);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        decode_flagged::<V4, _>(bytes).map(Self)
    }
}

/// The same for a volume's notes and its record.
impl<F, const FLAG: u8> Codec<F> for FilledWith<FLAG> {
    fn encode(&self, bytes: &mut Vec<u8>) {
        encode_flagged_with::<F>(FLAG, &self.0, bytes);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        decode_flagged_with::<F, _>(FLAG, bytes).map(Self)
    }
}

impl<F> Codec<F> for DisposableIn {
    fn encode(&self, bytes: &mut Vec<u8>) {
        encode_flagged_with::<F>(3, &self.0, bytes);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        decode_flagged_with::<F, _>(3, bytes).map(Self)
    }
}

impl<F> Codec<F> for RolledBack {
    fn encode(&self, bytes: &mut Vec<u8>) {
        encode_flagged_with::<F>(4, &self.0.map(|it| (it.epoch, (it.snapshot.0, it.size))), bytes);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let rollback = |(epoch, (id, size))| LastRollback { epoch, snapshot: SnapshotId(id), size };
        Some(Self(decode_flagged_with::<F, _>(4, bytes)?.map(rollback)))
    }
}

fn encode_flagged<F>(value: &Option<impl Codec<F>>, bytes: &mut Vec<u8>) {
    encode_flagged_with(2, value, bytes);
}

fn encode_flagged_with<F>(flag: u8, value: &Option<impl Codec<F>>, bytes: &mut Vec<u8>) {
    if let Some(value) = value {
        bytes.push(flag);
        value.encode(bytes);
    }
}

fn decode_flagged<F, T: Codec<F>>(bytes: &mut &[u8]) -> Option<Option<T>> {
    decode_flagged_with(2, bytes)
}

fn decode_flagged_with<F, T: Codec<F>>(flag: u8, bytes: &mut &[u8]) -> Option<Option<T>> {
    if take_flag(bytes, flag) { T::decode(bytes).map(Some) } else { Some(None) }
}

fn take_flag(bytes: &mut &[u8], flag: u8) -> bool {
    bytes.strip_prefix(&[flag]).inspect(|&rest| *bytes = rest).is_some()
}

/// What a node of 0.1.0 left at a clean shutdown. It is skipped.
type ShutdownMark = (DiskId, (Incarnation, Vec<u64>));

layout!([V3, V4] {
    struct Holder { cluster: ClusterId, address: String, timeline: TimelineId };
    struct Head { cluster: ClusterId, revision: u64, digest: u64 };

    enum Change {
        0 => Node(id: NodeId, record: NodeRecord),
        1 => Volume(id: VolumeId, record: VolumeRecord),
        2 => Founded(first: ChunkId, records: Vec<ChunkRecord>),
        3 => Chunk(id: ChunkId, record: ChunkRecord),
        4 => Deleted(id: VolumeId, token: u64),
        5 => Timeline(timeline: Timeline),
        6 => Outdated(node: NodeId),
        7 => Audited(ordinal: u64, event: AuditEvent),
        8 => Revoked(list: RevocationList),
        9 => Snapshots(id: VolumeId, list: SnapshotList),
        10 => Level(level: Level),
        11 => Compared(node: NodeId, disk: DiskId, version: MetadataVersion),
        12 => EpochNotes(id: VolumeId, notes: EpochNotes),
        13 => Watermarks(id: VolumeId, record: WatermarkRecord),
        14 => Position(node: NodeId, disk: DiskId, position: DiskPosition),
        15 => Positions(number: u32, positions: Vec<(NodeId, (DiskId, DiskPosition))>),
        20 => Maintenance(node: NodeId, until: Option<u64>),
        21 => Managers(addresses: Vec<String>),
        22 => Clients(id: VolumeId, clients: ClientLists),
        30 => Host(id: VolumeId, host: Option<String>),
    };
    struct ClientLists { version: (u64, u64), lists: Vec<(u32, String)> };
    struct AuditEvent {
        id: u64,
        unix_millis: u64,
        by: String,
        credential: Option<CredentialId>,
        kind: String,
        subject: String,
        detail: String,
    };
    struct RevocationList { revision: u64, credentials: Vec<CredentialView> };
    struct CredentialView {
        id: CredentialId,
        holder: Option<String>,
        expires_unix_seconds: Option<u64>,
    } without { state: CredentialState::Revoked };
    struct Timeline { id: TimelineId, first_revision: u64, is_recovery: bool };

    struct Location { address: SocketAddr, host: String, rack: Option<String> };
    enum AdminState { 0 => Serve, 1 => Drain, 2 => Leave };
    enum OperatorsWord {
        0 => None,
        1 => Trust(trust: TrustId),
        2 => AcceptLoss(trust: TrustId),
        3 => DiscardLostWrites(trust: TrustId),
    };
    enum Reserve { 0 => Held, 1 => Released };

    struct InitialConfig { voters: Vec<ReplicaId>, epoch: Epoch };
    struct Member { replica: ReplicaId, disk: DiskId, trust: TrustId };

    struct NodeCopy { cell: u32, admin_state: AdminState };

    struct EpochNotes { snapshot: Option<(Epoch, Epoch)>, filled_with: FilledWith, disposable_in: DisposableIn, rolled_back: RolledBack, filled_in: Option<Epoch>, takeovers: Vec<u64> };

    struct WatermarkRecord { acked: BTreeMap<u32, (Epoch, IndexSet<Seq>)>, given_up: BTreeMap<u32, (Epoch, u32)> };

    struct SnapshotList { revision: u64, records: Vec<SnapshotRecord> };
    struct SnapshotRecord { id: SnapshotId, name: String, token: u64, unix_seconds: u64, size_bytes: u64, stage: Stage };
    enum Stage {
        0 => Creating { epoch: Epoch, is_by_manager: bool },
        1 => Ready,
        2 => Deleting(failure: Option<SnapshotFailure>),
    };
    enum SnapshotFailure {
        0 => WriteStalled(chunk: u32),
        1 => Unanswered(chunk: u32),
        2 => Refused(chunk: u32),
        3 => OwnerLost,
        4 => NotAdmitted,
    };
});

#[cfg(test)]
mod tests;
