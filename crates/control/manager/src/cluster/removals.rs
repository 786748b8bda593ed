//! Which of the replicas that nodes report may be destroyed (C16).
//!
//! A replica is *doomed* once the records prove that it is finished with. One that is neither that nor a member
//! is a *stray*. It is left alone, and looked at again whenever its chunk's record changes.

use std::ops::RangeInclusive;

use parvol_types::{ChunkId, NodeId};

use super::nodes::Hearing;
use super::{Cluster, Topic};

impl Cluster {
    /// Follows each change of the chunk's record, and of what the node reports of the chunk.
    pub(super) fn review(&mut self, id: NodeId, chunk: ChunkId) {
        self.strays.remove(&(chunk, id));
        let held = self.nodes[&id].heard.iter().flat_map(|heard| heard.replicas.of(chunk));
        let unexamined = Vec::from_iter(held.filter(|&replica| self.is_unexamined(id, (chunk, replica))));
        let Some(heard) = &mut self.nodes[&id].heard else { return };
        let record = self.volumes.get(&chunk.volume).and_then(|it| it.chunks.get(chunk.index as usize));
        for replica in heard.replicas.of(chunk) {
            if record.is_some_and(|record| record.members().any(|member| member.replica == replica)) {
                continue;
            }
            let is_kept = heard.replicas.with_lost_writes().contains(&(chunk, replica))
                || unexamined.contains(&replica);
            if !record
                .map_or(self.deleted.contains_key(&chunk.volume), |it| it.has_retired(replica) && !is_kept)
            {
                self.strays.insert((chunk, id));
                if is_kept {
                    heard.doomed.remove(&(chunk, replica));
                }
            } else if heard.doomed.insert((chunk, replica)) {
                self.news.insert(Topic::NodeSpec(id));
            }
        }
    }

    pub(super) fn review_strays(&mut self, chunks: RangeInclusive<ChunkId>) {
        let strays = self.strays.range((*chunks.start(), NodeId(0))..=(*chunks.end(), NodeId(u32::MAX)));
        for (chunk, node) in Vec::from_iter(strays.copied()) {
            self.review(node, chunk);
        }
    }

    /// Follows each word of the operator about the node.
    pub(super) fn review_strays_on(&mut self, id: NodeId) {
        for (chunk, _) in Vec::from_iter(self.strays.iter().copied().filter(|it| it.1 == id)) {
            self.review(id, chunk);
        }
    }

    /// Each node once for each replica that it holds of a volume without any record.
    pub(super) fn holders_of_unknown_volumes(&self) -> impl Iterator<Item = NodeId> {
        self.strays.iter().filter(|(chunk, _)| self.is_unknown(chunk.volume)).map(|&(_, node)| node)
    }

    pub(super) fn holds_unknown_volume(&self, heard: &Hearing) -> bool {
        self.holders_of_unknown_volumes().any(|node| node == heard.report.node)
    }
}
