//! A disk that appears at a new address, although its node was not seen to stop, may be a copy of one that is cut off (C6).
//!
//! One such copy is harmless, since the chunk's other voters readmit it only if they are current. Two could serve
//! beside their originals, which are a majority too. So the second waits until the first votes again, or for the operator.

use parvol_api::Heartbeat;
use parvol_types::{ChunkId, NodeId, Time, TrustId};

use super::nodes::{DOWN_AFTER, Node};
use super::records::Member;
use super::status::name_some_nodes;
use super::{Cluster, NodeRecord};

#[derive(Debug, Default)]
pub(super) struct UnprovedMove {
    /// Whether the node has moved so, and has had an untrusted replica ever since.
    is_accepted: bool,
    /// The trust id of a process that must wait, and when it last asked.
    waiting: Option<(TrustId, Time)>,
}

impl Node {
    /// Follows each change of its record.
    pub(super) fn note_move_from(&mut self, old: &NodeRecord) {
        let new = &self.record;
        self.unproved_move.is_accepted |= old.disk == new.disk
            && old.trust != new.trust
            && old.location.address != new.location.address
            && !old.location.address.ip().is_unspecified()
            && !self.was_seen_to_stop();
    }

    /// Follows each heartbeat that is accepted.
    pub(super) fn settle_move(&mut self) {
        self.unproved_move.waiting = None;
        self.unproved_move.is_accepted &= self.heard.as_ref().is_some_and(|it| it.replicas.untrusted() > 0);
    }

    /// The trust id of a process that waits for the operator's word.
    pub(super) fn waiting_trust(&self, now: Time) -> Option<TrustId> {
        let waiting = self.unproved_move.waiting.filter(|&(_, asked)| now < asked + DOWN_AFTER);
        waiting.filter(|_| self.live(now).is_none()).map(|(trust, _)| trust)
    }

    fn was_seen_to_stop(&self) -> bool {
        self.heard.as_ref().is_some_and(|heard| heard.stopped)
    }
}

impl Cluster {
    /// Whether a process at a new address would be the second such among some chunk's members.
    pub(super) fn is_second_unproved_move(&self, beat: &Heartbeat) -> bool {
        let (report, node) = (&beat.report, &self.nodes[&beat.report.node]);
        let is_unproved = |chunk: ChunkId, member: &Member| {
            let other = &self.nodes[&member.replica.node];
            let word = || other.heard.as_ref().and_then(|heard| heard.replicas.get(&(chunk, member.replica)));
            member.replica.node != report.node
                && other.unproved_move.is_accepted
                && word().is_none_or(|word| word.untrusted)
        };
        report.disk == node.record.disk
            && node.record.trusted != Some(report.trust)
            && !node.was_seen_to_stop()
            && node.chunks.keys().any(|&chunk| self.chunk(chunk).members().any(|it| is_unproved(chunk, it)))
    }

    /// Follows each heartbeat that is told to wait.
    pub(super) fn note_waiting_move(&mut self, now: Time, beat: &Heartbeat) {
        let waiting = self.is_second_unproved_move(beat).then_some((beat.report.trust, now));
        self.nodes[&beat.report.node].unproved_move.waiting = waiting;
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
