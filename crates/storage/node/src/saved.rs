//! What the node keeps in the store beside payloads: a version byte, then the layout in [`v3`].

mod v3;

use std::net::SocketAddr;

use bytes::Bytes;
use parvol_consensus::{Entry, HardState, Recovered, V3, V4, V5};
use parvol_store::RecoveredChunk;
use parvol_types::access::CredentialId;
use parvol_types::control::NodeAddress;
use parvol_types::format::{Codec, decode_all, encode_after};
use parvol_types::limits::MAX_CHUNK_BYTES;
use parvol_types::trust::LossMarks;
use parvol_types::version::Level;
use parvol_types::{ClusterId, MetadataVersion, NodeId, ReplicaId, TrustId};

use crate::disk_history::DiskHistory;
use crate::older_copy::Positions;
use crate::schedule::ScrubProgress;

/// A new one needs a new level, at which the store is refused. This one is read only after the clean mark is used up and the disk is written.
const VERSION: u8 = 5;
/// Goes before the node's state, or stands alone, on a disk that a manager has refused as a duplicate.
pub(crate) const REFUSED: &[u8] = &[u8::MAX];

/// All that a node needs to start without a manager.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct SavedNode {
    pub id: NodeId,
    pub cluster: ClusterId,
    pub peers: Vec<NodeAddress>,
    /// Of the last orders that it obeyed.
    pub version: MetadataVersion,
    pub record: Vec<u8>,
    pub disks: DiskHistory,
    /// The address and the trust id under which it obeyed those orders.
    pub registered_as: (Option<SocketAddr>, TrustId),
    pub scrub: ScrubProgress,
    pub revoked: Vec<CredentialId>,
    /// Empty below level 3.
    pub positions: Positions,
    /// Set for good if damage has cut the store's journal, which may have lost whole replicas.
    pub marks: LossMarks,
}

/// What a replica keeps of its last assignment, to serve without a manager and so that the metadata can be
/// checked and rebuilt.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct MetadataCopy {
    pub volume_bytes: u64,
    pub record: Vec<u8>,
    /// The target's voters and the leaving members. The replica hears them even if its log lacks them.
    pub members: Vec<ReplicaId>,
}

#[derive(Debug)]
pub(crate) struct SavedReplica {
    pub id: ReplicaId,
    pub chunk_bytes: u64,
    /// The disk's trust when this was saved. Under any other the replica is untrusted, so one write
    /// by the store makes untrusted replicas of them all, durably.
    pub trust: TrustId,
    pub state: HardState,
    pub metadata: MetadataCopy,
}

/// Uses the newest version that a store of this level may hold.
pub(crate) fn encode<T: Codec<V4> + Codec<V5>>(value: &T, level: Level) -> Bytes {
    let bytes = match level >= Level::THIRD {
        true => encode_after::<V5, T>(&[VERSION], value),
        false => encode_after::<V4, T>(&[4], value),
    };
    // `Bytes` would need a second allocation to remember spare capacity, and shrinking leaves a splinter in the heap.
    Bytes::copy_from_slice(&bytes)
}

pub(crate) fn decode<T: Codec<V3> + Codec<V4> + Codec<V5>>(bytes: &[u8]) -> Option<T> {
    match bytes.split_first()? {
        (3, rest) => decode_all::<V3, T>(rest),
        (4, rest) => decode_all::<V4, T>(rest),
        (&VERSION, rest) => decode_all::<V5, T>(rest),
        _ => None,
    }
}

/// Whether a later release wrote these bytes.
pub(crate) fn is_later(bytes: &[u8]) -> bool {
    bytes.first().is_some_and(|&version| version > VERSION)
}

/// Panics if the state would not open again. The node then starts from the one before it.
pub(crate) fn encode_replica(saved: &SavedReplica, level: Level) -> Bytes {
    let bytes = encode(saved, level);
    assert!(decode_state(&bytes).is_some(), "a save would not open again");
    bytes
}

fn decode_state(bytes: &[u8]) -> Option<SavedReplica> {
    decode(bytes).filter(|it: &SavedReplica| {
        it.chunk_bytes <= MAX_CHUNK_BYTES && it.state.is_well_formed(it.chunk_bytes)
    })
}

/// The state and the entries of a replica that the store has recovered, unless they make no sense.
pub(crate) fn decode_replica(found: &RecoveredChunk) -> Option<(SavedReplica, Vec<Recovered>)> {
    let saved = decode_state(&found.state)?;
    let entries = found.entries.iter().map(|held| {
        let entry: Entry = decode(&held.header)?;
        let is_sound = (entry.id, entry.payload_bytes()) == (held.id, held.payload_bytes)
            && entry.is_well_formed(saved.chunk_bytes);
        is_sound.then_some(Recovered { entry, damaged: held.damaged, is_applied: held.is_applied })
    });
    let entries = entries.collect::<Option<_>>()?;
    Some((saved, entries))
}

/// What a node would open a replica's group from, for looking into a store without running it.
pub fn inspect(found: &RecoveredChunk) -> Option<(HardState, Vec<Recovered>)> {
    decode_replica(found).map(|(saved, entries)| (saved.state, entries))
}
