//! The space that each volume's data takes. It is kept up as reports change, so that no list walks the chunks for it.

use std::collections::BTreeMap;

use parvol_types::control::ReplicaReport;
use parvol_types::{NodeId, SnapshotId, Term};

use super::Cluster;

/// One volume's.
#[derive(Debug, Default)]
pub(super) struct Usage {
    chunks: Vec<ChunkUsage>,
    total_bytes: u128,
    /// The part of that which lies in each snapshot, unless it is nothing.
    snapshots: BTreeMap<SnapshotId, u128>,
}

#[derive(Clone, Debug, Default)]
struct ChunkUsage {
    bytes: u64,
    /// Of the leader that reported it, if one has.
    term: Option<Term>,
    snapshots: Box<[(SnapshotId, u64)]>,
}

impl Usage {
    pub fn bytes(&self) -> u64 {
        saturate(self.total_bytes)
    }

    pub fn snapshot_bytes(&self) -> u64 {
        saturate(self.snapshots.values().sum())
    }

    pub fn chunk_bytes(&self, index: u32) -> u64 {
        self.chunks.get(index as usize).map_or(0, |chunk| chunk.bytes)
    }

    pub fn bytes_of(&self, snapshot: SnapshotId) -> u64 {
        self.snapshots.get(&snapshot).copied().map_or(0, saturate)
    }

    /// The latest leader is believed. Until one has reported, the largest replica is.
    fn note(&mut self, report: &ReplicaReport, chunks: usize) {
        self.chunks.resize(chunks, ChunkUsage::default());
        let chunk = &mut self.chunks[report.chunk.index as usize];
        let term = report.leading.as_ref().map(|_| report.term);
        if term < chunk.term || term.is_none() && report.data_bytes <= chunk.bytes {
            return;
        }
        self.total_bytes = self.total_bytes - u128::from(chunk.bytes) + u128::from(report.data_bytes);
        for &(id, bytes) in &chunk.snapshots {
            let left = self.snapshots.remove(&id).expect("it was added") - u128::from(bytes);
            self.snapshots.extend((left > 0).then_some((id, left)));
        }
        let snapshots = report.leading.iter().flat_map(|it| &it.snapshots).filter(|it| it.1 > 0);
        *chunk = ChunkUsage { bytes: report.data_bytes, term, snapshots: snapshots.copied().collect() };
        for &(id, bytes) in &chunk.snapshots {
            *self.snapshots.entry(id).or_default() += u128::from(bytes);
        }
    }
}

fn saturate(bytes: u128) -> u64 {
    bytes.try_into().unwrap_or(u64::MAX)
}

impl Cluster {
    /// Takes in the replicas that a node reports as changed. It is believed only about its own chunks.
    pub(super) fn note_usage(&mut self, node: NodeId, replicas: &[ReplicaReport]) {
        let held = &self.nodes[&node].chunks;
        for report in replicas.iter().filter(|report| held.contains_key(&report.chunk)) {
            let volume = &mut self.volumes[&report.chunk.volume];
            volume.usage.note(report, volume.chunks.len());
        }
    }
}
