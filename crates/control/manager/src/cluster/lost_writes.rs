//! The replicas that know of lost writes, and the two words by which the operator gives writes up (C9).

use std::collections::BTreeSet;

use parvol_api::Rejection;
use parvol_types::trust::OperatorsWord;
use parvol_types::vouch::is_operators_period;
use parvol_types::{ChunkId, NodeId, Term, Time};

use super::nodes::Node;
use super::replicas::ReplicaKey;
use super::{Change, Cluster};

impl Node {
    fn is_gone(&self, now: Time) -> bool {
        self.is_removed() && self.live(now).is_none()
    }
}

impl Cluster {
    /// [`Self::trust`], also for the replicas that have dropped something which they may have acknowledged.
    pub fn accept_loss(&self, now: Time, id: NodeId) -> Result<Vec<Change>, Rejection> {
        self.record_word(now, id, OperatorsWord::AcceptLoss)
    }

    /// Lets a node's replicas give up the writes that their chunks have lost.
    pub fn discard_lost_writes(&self, now: Time, id: NodeId) -> Result<Vec<Change>, Rejection> {
        self.record_word(now, id, OperatorsWord::DiscardLostWrites)
    }

    /// Each node that last reported such writes, unless it is removed and down, with the words that name their chunks.
    pub(super) fn holders_of_lost_writes(&self, now: Time) -> impl Iterator<Item = (NodeId, String)> {
        self.nodes
            .iter()
            .filter(move |(_, node)| !node.is_gone(now))
            .filter_map(|(&id, node)| Some((id, self.name_lost_writes(node)?)))
    }

    /// The same for the nodes that have dropped writes which a trust had left out.
    pub(super) fn droppers_of_writes(&self, now: Time) -> impl Iterator<Item = (NodeId, String)> {
        self.nodes.iter().filter(move |(_, node)| !node.is_gone(now)).filter_map(|(&id, node)| {
            let keys = node.heard.as_ref()?.replicas.with_dropped_writes();
            Some((id, self.name_chunks(keys.iter().map(|it| it.0))?))
        })
    }

    /// A node that is down cannot discard them, and may be gone for good. So it can be removed.
    pub(super) fn check_no_lost_writes(&self, now: Time, id: NodeId) -> Result<(), Rejection> {
        let node = self.node(id)?;
        match self.name_lost_writes(node) {
            _ if node.live(now).is_none() => Ok(()),
            Some(chunks) => Err(Rejection::KeepsLostWrites { node: id, chunks }),
            None => self.check_no_unexamined(id),
        }
    }

    pub(super) fn may_keep_lost_writes(&self, id: NodeId) -> bool {
        self.name_lost_writes(&self.nodes[&id]).is_some() || self.name_unexamined(id).is_some()
    }

    fn name_lost_writes(&self, node: &Node) -> Option<String> {
        self.name_chunks(node.heard.as_ref()?.replicas.with_lost_writes().iter().map(|it| it.0))
    }

    /// Whether a replica was replaced before it had heard of the chunk's last trust, and has not been given up. No leader
    /// offers it a term history any more, so it cannot find out whether that trust lost its writes.
    pub(super) fn is_unexamined(&self, id: NodeId, key: ReplicaKey) -> bool {
        let node = &self.nodes[&id];
        let report = node.heard.as_ref().and_then(|heard| heard.replicas.get(&key));
        let Some((record, report)) = self.find_chunk(key.0).zip(report) else { return false };
        // A floor that was stored at level 1 comes without a last trust.
        let floor = Some(record.floor).filter(|&it| is_operators_period(it));
        let trusted_in = record.last_trust.period.max(floor.unwrap_or_default());
        let has_missed_it = (Term(1)..trusted_in).contains(&report.term)
            || report.marks.has_older_history && trusted_in > Term(0);
        // The operator cannot have meant a loss that had yet to happen.
        let is_given_up = node.record.trusted == OperatorsWord::DiscardLostWrites(node.record.trust)
            && node.record.trusted_at > record.last_trust.revision;
        has_missed_it && record.has_retired(key.1) && !is_given_up
    }

    /// Whether the node keeps a replaced replica of the chunk until the operator's word, and so can take no other.
    pub(super) fn keeps_replaced(&self, id: NodeId, chunk: ChunkId) -> bool {
        let held = || self.nodes[&id].heard.iter().flat_map(|heard| heard.replicas.of(chunk));
        self.strays.contains(&(chunk, id))
            && self.find_chunk(chunk).is_some_and(|record| held().any(|replica| record.has_retired(replica)))
    }

    /// Each node that has unexamined replicas, unless it is removed and down, with the words that name their chunks.
    pub fn holders_of_unexamined(&self, now: Time) -> impl Iterator<Item = (NodeId, String)> {
        let holders = BTreeSet::from_iter(self.strays.iter().map(|it| it.1));
        let present = holders.into_iter().filter(move |id| !self.nodes[id].is_gone(now));
        present.filter_map(|id| Some((id, self.name_unexamined(id)?)))
    }

    pub(super) fn check_no_unexamined(&self, id: NodeId) -> Result<(), Rejection> {
        self.name_unexamined(id).map_or(Ok(()), |chunks| Err(Rejection::KeepsUnexamined { node: id, chunks }))
    }

    fn name_unexamined(&self, id: NodeId) -> Option<String> {
        self.name_chunks(self.unexamined_on(id))
    }

    pub(super) fn unexamined_on(&self, id: NodeId) -> impl Iterator<Item = ChunkId> {
        let replicas = self.nodes[&id].heard.iter().flat_map(|heard| heard.replicas.keys());
        replicas.filter(move |&&key| self.is_unexamined(id, key)).map(|key| key.0)
    }

    fn name_chunks(&self, chunks: impl Iterator<Item = ChunkId>) -> Option<String> {
        let mut chunks = chunks.filter_map(|chunk| Some((self.volumes.get(&chunk.volume)?, chunk.index)));
        let (volume, index) = chunks.next()?;
        Some(match chunks.count() {
            0 => format!("chunk {}/{index}", volume.record.name),
            more => format!("chunk {}/{index} and {more} more", volume.record.name),
        })
    }
}

pub(super) fn explain((id, chunks): (NodeId, String)) -> String {
    format!(
        "Writes to {chunks} were lost, because `parvol node trust` covered a disk that lacked them, or a machine was \
         resumed from an image of its memory. Node {id} still has them, and does not take part in those chunks. After a \
         resume, takeovers and elections there may wait. Check or restore the database, and then run `parvol node \
         discard-lost-writes {id}`, which destroys their last copy."
    )
}

pub(super) fn explain_dropped((id, chunks): (NodeId, String)) -> String {
    format!(
        "Node {id} returned with writes to {chunks} that a trust had left out, and has dropped them; its log has their \
         places. A crash leaves such writes unanswered, and then nothing is lost. If a trusted disk was damaged or \
         restored, they may have been acknowledged, so check the database. This is shown until node {id} restarts."
    )
}

pub(super) fn explain_unexamined((id, chunks): (NodeId, String)) -> String {
    format!(
        "Node {id} keeps a replica of {chunks} that was replaced after other nodes had been trusted without it. If a \
         trusted disk was an older copy, it has the writes that were lost. Once you are sure that none was, or have \
         checked the database, run `parvol node discard-lost-writes {id}` to free it. Until then that chunk cannot \
         be rebuilt on this node."
    )
}
