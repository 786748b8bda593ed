//! A disk that appears at a new address may be a copy of one that is cut off (C6). That the manager saw the node stop
//! proves nothing, since a node starts at its old address without a manager (C12).
//!
//! One such copy is harmless, since the chunk's other voters readmit it only if they are current. Two could serve
//! beside their originals, which are a majority too. So the second waits until the first votes again, or for the operator.

use parvol_api::Heartbeat;
use parvol_types::version::Level;
use parvol_types::{ChunkId, NodeId, Time, TrustId};

use super::nodes::{DOWN_AFTER, Hearing, Node};
use super::records::Member;
use super::status::name_some_nodes;
use super::{Cluster, NodeRecord};

/// Whether the node has changed its address, and has had an untrusted replica ever since. It needs level 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct UnprovedMove(pub bool);

impl Node {
    /// For its next record, which has the same disk.
    pub(super) fn unproved_move(&self, new: &NodeRecord, level: Level) -> UnprovedMove {
        let old = &self.record;
        let moves = old.trust != new.trust
            && old.location.address != new.location.address
            && !old.location.address.ip().is_unspecified();
        let votes_again = self.heard_as_recorded().is_some_and(|it| it.replicas.untrusted() == 0);
        UnprovedMove(moves && level >= Level::SECOND || old.unproved_move.0 && !votes_again)
    }

    /// The trust id of a process that waits for the operator's word.
    pub(super) fn waiting_trust(&self, now: Time) -> Option<TrustId> {
        let waiting = self.waiting_move.filter(|&(_, asked)| now < asked + DOWN_AFTER);
        waiting.filter(|_| self.live(now).is_none()).map(|(trust, _)| trust)
    }

    /// What it last said, unless that was under an earlier trust id. A process is admitted before its first complete
    /// report, and until then the last report is still the original's.
    fn heard_as_recorded(&self) -> Option<&Hearing> {
        self.heard.as_ref().filter(|heard| heard.report.trust == self.record.trust)
    }
}

impl Cluster {
    /// Whether a process at a new address would be the second such among some chunk's members.
    pub(super) fn is_second_unproved_move(&self, beat: &Heartbeat) -> bool {
        let (report, node) = (&beat.report, &self.nodes[&beat.report.node]);
        let is_unproved = |chunk: ChunkId, member: &Member| {
            let other = &self.nodes[&member.replica.node];
            let word =
                || other.heard_as_recorded().and_then(|heard| heard.replicas.get(&(chunk, member.replica)));
            member.replica.node != report.node
                && other.record.unproved_move.0
                && word().is_none_or(|word| word.untrusted)
        };
        report.disk == node.record.disk
            && !node.record.trusted.trusts(report.trust)
            && node.chunks.keys().any(|&chunk| self.chunk(chunk).members().any(|it| is_unproved(chunk, it)))
    }

    /// Follows each heartbeat that is told to wait.
    pub(super) fn note_waiting_move(&mut self, now: Time, beat: &Heartbeat) {
        let waiting = self.is_second_unproved_move(beat).then_some((beat.report.trust, now));
        self.nodes[&beat.report.node].waiting_move = waiting;
    }

    pub(super) fn explain_waiting_moves(&self, now: Time) -> Option<String> {
        let waiting = self.nodes.iter().filter(|(_, node)| node.waiting_trust(now).is_some());
        let waiting = std::collections::BTreeSet::from_iter(waiting.map(|(&id, _)| id));
        let ids = Vec::from_iter(waiting.iter().map(NodeId::to_string)).join(" ");
        (!waiting.is_empty()).then(|| {
            format!(
                "The disk of {} waits at a new address, and may be a copy of one that is cut off; run \
                 `parvol node trust {ids}` if nothing runs at the old address and the disk is not an older copy.",
                name_some_nodes(&waiting)
            )
        })
    }
}
