//! Telling when a change to a volume would outlast a loss of the metadata (C16).
//!
//! A recovery reads a volume's record and snapshots from its replicas, and the volume is not used until a majority of
//! chunk 0 has been compared with the result. So a change is safe once every such majority has a node that has stored it.

use parvol_api::Rejection;
use parvol_types::control::NodeReport;
use parvol_types::limits::REPLICAS;
use parvol_types::{ChunkId, ReplicaId, Time, VolumeId};

use super::Cluster;
use super::records::Member;
use super::replicas::ReportedReplica;

impl Cluster {
    /// A revision that includes the last change to the volume's record and snapshots, and that its nodes are sent at once.
    pub fn revision_to_store(&self, volume: VolumeId) -> u64 {
        let first = ChunkId { volume, index: 0 };
        let members = self.find_chunk(first).into_iter().flat_map(|record| record.members());
        members.map(|it| self.nodes[&it.replica.node].chunks[&first]).max().unwrap_or(self.revision)
    }

    /// Fails until the nodes have stored the volume's record and snapshots as of this revision.
    pub fn check_stored(&self, now: Time, volume: VolumeId, revision: u64) -> Result<(), Rejection> {
        let first = ChunkId { volume, index: 0 };
        self.find_chunk(first).ok_or(Rejection::VolumeGone)?;
        let has_stored = |node: &NodeReport, replica: &ReportedReplica| {
            node.version.revision >= revision && !replica.marks.may_lack_record
        };
        let is_stored =
            self.every_majority(now, first, |voters| self.is_true_of_most(first, voters, has_stored));
        is_stored.then_some(()).ok_or(Rejection::NotYetStored)
    }

    /// Whether `holds` is true of each set of voters from which the chunk can come to draw a majority.
    pub(super) fn every_majority(
        &self,
        now: Time,
        chunk: ChunkId,
        holds: impl Fn(&[ReplicaId]) -> bool,
    ) -> bool {
        let record = self.chunk(chunk);
        if record.leaving.is_empty() {
            return holds(&record.target().voters);
        }
        // A group ends a move without a manager, so both the voters and the target count. Until it has
        // committed the present generation, it could also end up at an earlier target.
        let leader = self.serving(now, chunk, record).filter(|it| it.report.generation == record.generation);
        leader.and_then(|it| it.report.voters.get(..REPLICAS)).is_some_and(&holds)
            && holds(&record.target().voters)
    }

    /// Whether the last reports of a majority of these replicas pass `has_stored`.
    ///
    /// A node's version speaks for a chunk only if it holds the replica, and if the chunk is not withheld from its node specs.
    pub(super) fn is_true_of_most(
        &self,
        chunk: ChunkId,
        replicas: &[ReplicaId],
        has_stored: impl Fn(&NodeReport, &ReportedReplica) -> bool,
    ) -> bool {
        let passes = |member: &&Member| {
            let Some(heard) = &self.nodes[&member.replica.node].heard else { return false };
            !self.stamps.doubts(member.replica.node, heard.report.disk)
                && heard
                    .replicas
                    .get(&(chunk, member.replica))
                    .is_some_and(|it| has_stored(&heard.report, it))
        };
        let members =
            self.chunk(chunk).members().filter(|it| replicas.contains(&it.replica) && !self.is_lost(it));
        !self.chunk(chunk).unverified && members.filter(passes).count() > REPLICAS / 2
    }
}
