//! Compares all that is kept up as things change with a walk over every record and report.

use std::collections::BTreeSet;

use parvol_types::Time;

use super::Cluster;
use super::chunk_index::ChunkIndex;
use super::health::Assessment;

impl Cluster {
    /// Panics if an index is out of date, or would hide a chunk from a view. It is slow, and meant for tests.
    pub fn check_invariants(&self, now: Time) {
        let mut index = ChunkIndex::default();
        self.nodes.keys().for_each(|&id| index.add_node(id));
        let assessment = Assessment::new(self, now);
        for &volume in self.volumes.keys() {
            let doubtful = BTreeSet::from_iter(assessment.doubtful_chunks(volume));
            let unled = BTreeSet::from_iter(self.unled_chunks(now, volume));
            for (chunk, record) in self.chunks_of(volume) {
                index.put(chunk, self.entry(chunk, record));
                let (serving, fault) = assessment.chunk(chunk, record);
                let is_copying = serving.is_some_and(|it| it.report.copy_bytes_left > 0);
                let is_notable = fault.is_some() || is_copying || !record.leaving.is_empty();
                assert!(!is_notable || doubtful.contains(&chunk), "{chunk:?} passes for sound: {fault:?}");
                assert!(
                    !self.seems_leaderless(now, chunk) || unled.contains(&chunk),
                    "{chunk:?} passes for led"
                );
                assert_eq!(self.leader(now, chunk), serving.map(|it| it.leader), "the leader of {chunk:?}");
            }
        }
        assert_eq!(self.index, index);
        self.check_nodes(now);
    }

    fn check_nodes(&self, now: Time) {
        let (absent, leaders) = (BTreeSet::from_iter(self.presence.absent(now)), self.leader_counts(now));
        assert!(self.nodes.keys().is_sorted() && self.volumes.keys().is_sorted());
        assert_eq!(self.cells.ids().flat_map(|cell| self.cells.nodes(cell)).count(), self.nodes.len());
        for (&id, node) in &self.nodes {
            assert!(self.cells.nodes(node.record.cell).any(|it| it == id), "the cell of node {id}");
            assert_eq!(
                absent.contains(&id),
                node.live(now).is_none() && !node.chunks.is_empty(),
                "node {id}"
            );
            assert_eq!(leaders[&id], self.leader_count(now, id), "the leaders on node {id}");
            let Some(heard) = &node.heard else { continue };
            let reports = || heard.replicas.values();
            assert_eq!(heard.replicas.leading(), reports().filter(|it| it.is_leading).count());
            assert_eq!(heard.replicas.untrusted(), reports().filter(|it| it.untrusted).count());
            for &(chunk, replica) in heard.replicas.keys().filter(|key| !heard.doomed.contains(key)) {
                let record = self.find_chunk(chunk);
                let is_finished =
                    record.map_or(self.deleted.contains_key(&chunk.volume), |it| it.has_retired(replica));
                let is_member = record.is_some_and(|it| it.members().any(|it| it.replica == replica));
                assert!(
                    !is_finished
                        || self.is_unexamined(id, (chunk, replica))
                        || record.is_some() && heard.replicas[&(chunk, replica)].marks.has_lost_writes,
                    "{replica:?} of {chunk:?} is never destroyed"
                );
                assert!(
                    is_member || self.strays.contains(&(chunk, id)),
                    "{replica:?} of {chunk:?} is overlooked"
                );
            }
        }
        for (chunk, id) in &self.strays {
            let heard = self.nodes[id].heard.as_ref();
            assert!(
                heard.is_some_and(|it| it.replicas.of(*chunk).next().is_some()),
                "node {id} has no {chunk:?}"
            );
        }
    }
}
