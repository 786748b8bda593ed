//! The space that each volume's data takes. It is kept up as reports change, so that no list walks the chunks for it.

use parvol_types::control::ReplicaReport;
use parvol_types::{NodeId, Term};

use super::Cluster;

/// One volume's.
#[derive(Debug, Default)]
pub(super) struct Usage {
    /// Each chunk's size, and the term of the leader that reported it, if one has.
    chunks: Vec<(u64, Option<Term>)>,
    total_bytes: u128,
    /// The part of each chunk's size that lies in snapshots, and the sum of those.
    in_snapshots: Vec<u64>,
    snapshot_bytes: u128,
}

impl Usage {
    pub fn bytes(&self) -> u64 {
        self.total_bytes.try_into().unwrap_or(u64::MAX)
    }

    pub fn snapshot_bytes(&self) -> u64 {
        self.snapshot_bytes.try_into().unwrap_or(u64::MAX)
    }

    /// The latest leader is believed. Until one has reported, the largest replica is.
    fn note(&mut self, report: &ReplicaReport) {
        let index = report.chunk.index as usize;
        self.chunks.resize(self.chunks.len().max(index + 1), (0, None));
        let (bytes, term) = &mut self.chunks[index];
        let leads_in = report.leading.as_ref().map(|_| report.term);
        if leads_in >= *term && (leads_in.is_some() || report.data_bytes > *bytes) {
            self.total_bytes = self.total_bytes - u128::from(*bytes) + u128::from(report.data_bytes);
            (*bytes, *term) = (report.data_bytes, leads_in);
            let snapshots = report.leading.iter().flat_map(|leading| &leading.snapshots);
            let new = snapshots.map(|snapshot| snapshot.1).fold(0, u64::saturating_add);
            self.in_snapshots.resize(self.chunks.len(), 0);
            let old = std::mem::replace(&mut self.in_snapshots[index], new);
            self.snapshot_bytes = self.snapshot_bytes - u128::from(old) + u128::from(new);
        }
    }
}

impl Cluster {
    /// Takes in the replicas that a node reports as changed. It is believed only about its own chunks.
    pub(super) fn note_usage(&mut self, node: NodeId, replicas: &[ReplicaReport]) {
        let held = &self.nodes[&node].chunks;
        for report in replicas.iter().filter(|report| held.contains_key(&report.chunk)) {
            self.volumes.get_mut(&report.chunk.volume).expect("a chunk has a volume").usage.note(report);
        }
    }
}
