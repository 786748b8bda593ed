//! The layout of a node's state and of a replica's, in versions 3 to 5. That of a group's own part is with [`V3`],
//! [`V4`] and [`V5`].
//!
//! It is frozen: see [`parvol_types::format`].

use std::collections::BTreeMap;
use std::net::SocketAddr;

use parvol_consensus::{HardState, V3, V4, V5};
use parvol_types::access::CredentialId;
use parvol_types::control::NodeAddress;
use parvol_types::format::Codec;
use parvol_types::lineage::{DiskPosition, Lineage};
use parvol_types::trust::LossMarks;
use parvol_types::{ChunkId, ClusterId, DiskId, MetadataVersion, NodeId, ReplicaId, TrustId, layout};

use super::{MetadataCopy, SavedNode, SavedReplica};
use crate::disk_history::DiskHistory;
use crate::older_copy::Positions;
use crate::schedule::ScrubProgress;

layout!([V3] {
    struct SavedNode {
        id: NodeId,
        cluster: ClusterId,
        peers: Vec<NodeAddress>,
        version: MetadataVersion,
        record: Vec<u8>,
        disks: DiskHistory,
        registered_as: (Option<SocketAddr>, TrustId),
    } without { scrub: ScrubProgress::default(), revoked: Vec::new(), positions: Positions::default(), marks: LossMarks::default() };
});

layout!([V4] {
    struct SavedNode {
        id: NodeId,
        cluster: ClusterId,
        peers: Vec<NodeAddress>,
        version: MetadataVersion,
        record: Vec<u8>,
        disks: DiskHistory,
        registered_as: (Option<SocketAddr>, TrustId),
        scrub: ScrubProgress,
        revoked: Vec<CredentialId>,
        marks: LossMarks,
    } without { positions: Positions::default() };
});

layout!([V5] {
    struct SavedNode {
        id: NodeId,
        cluster: ClusterId,
        peers: Vec<NodeAddress>,
        version: MetadataVersion,
        record: Vec<u8>,
        disks: DiskHistory,
        registered_as: (Option<SocketAddr>, TrustId),
        scrub: ScrubProgress,
        revoked: Vec<CredentialId>,
        positions: Positions,
        marks: LossMarks,
    };
    struct Positions { own: Lineage, peers: Vec<(NodeId, (DiskId, DiskPosition))> };
});

layout!([V4, V5] {
    enum ScrubProgress { 0 => Pausing { seconds: u64 }, 1 => Reading { chunk: ChunkId, offset: u64 } };
});

layout!([V3, V4, V5] {
    struct DiskHistory { 0: BTreeMap<NodeId, Vec<(DiskId, TrustId)>> };

    struct MetadataCopy { volume_bytes: u64, record: Vec<u8>, members: Vec<ReplicaId> };
});

/// The state's marks come last, which no table can say.
impl<F> Codec<F> for SavedReplica
where
    ReplicaId: Codec<F>,
    TrustId: Codec<F>,
    HardState: Codec<F>,
    MetadataCopy: Codec<F>,
{
    fn encode(&self, bytes: &mut Vec<u8>) {
        let Self { id, chunk_bytes, trust, state, metadata } = self;
        Codec::<F>::encode(id, bytes);
        Codec::<F>::encode(chunk_bytes, bytes);
        Codec::<F>::encode(trust, bytes);
        Codec::<F>::encode(state, bytes);
        Codec::<F>::encode(metadata, bytes);
        Codec::<F>::encode(&state.marks, bytes);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        let mut saved = Self {
            id: Codec::<F>::decode(bytes)?,
            chunk_bytes: Codec::<F>::decode(bytes)?,
            trust: Codec::<F>::decode(bytes)?,
            state: Codec::<F>::decode(bytes)?,
            metadata: Codec::<F>::decode(bytes)?,
        };
        saved.state.marks = Codec::<F>::decode(bytes)?;
        Some(saved)
    }
}

#[cfg(test)]
mod tests;
