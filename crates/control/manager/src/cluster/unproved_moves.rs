//! A disk that appears at a new address may be a copy of one that is cut off (C6). That the manager saw the node stop
//! proves nothing, since a node starts at its old address without a manager (C12).
//!
//! One such copy is harmless, since the chunk's other voters readmit it only if they are current. Two could serve
//! beside their originals, which are a majority too. So the second waits until the first votes again, or for the operator.
//!
//! Any change of address is a move, whichever disk makes it. Only votes prove one: those of all the node's members.

use std::collections::BTreeSet;

use parvol_api::Heartbeat;
use parvol_types::{ChunkId, NodeId, Time, TrustId};

use super::nodes::{DOWN_AFTER, Hearing, Node};
use super::records::Member;
use super::recovery::NO_TRUST;
use super::status::name_some_nodes;
use super::{Cluster, NodeRecord};

/// Whether the node has changed its address, and has had a member that does not vote ever since.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct UnprovedMove(pub bool);

impl UnprovedMove {
    /// A recovery cannot know which nodes have moved, so each counts as one until it is heard to vote.
    pub const AFTER_RECOVERY: Self = Self(true);
}

/// A process that must wait at a new address.
#[derive(Clone, Copy, Debug)]
pub(super) struct WaitingMove {
    pub trust: TrustId,
    /// See [`Node::has_gone_back`].
    pub has_gone_back: bool,
    asked: Time,
}

impl Node {
    /// Whether this is the start of a disk at an address where it has not been seen to vote.
    fn may_be_copy(&self, beat: &Heartbeat) -> bool {
        let (record, start) = (&self.record, (beat.report.disk, beat.report.trust));
        let is_admitted = (record.disk, record.trust) == start || record.earlier.contains(&start);
        let is_elsewhere = record.location.address != beat.location.address
            || self.registration_elsewhere(beat).is_some()
            || record.unproved_move.0 && record.disk != beat.report.disk;
        is_elsewhere && !is_admitted
    }

    /// The process that waits for the operator's word.
    pub(super) fn waiting_move(&self, now: Time) -> Option<WaitingMove> {
        self.waiting_move.filter(|it| now < it.asked + DOWN_AFTER && self.live(now).is_none())
    }

    /// One that has not run since a recovery is merely down.
    fn has_unproved_move(&self) -> bool {
        self.record.unproved_move.0 && self.record.trust != NO_TRUST
    }

    /// What it last said, unless that was under an earlier trust id. A process is admitted before its first complete
    /// report, and until then the last report is still the original's.
    fn heard_as_recorded(&self) -> Option<&Hearing> {
        self.heard.as_ref().filter(|heard| heard.report.trust == self.record.trust)
    }
}

impl Cluster {
    /// For a node's next record.
    pub(super) fn unproved_move(&self, id: NodeId, new: &NodeRecord) -> UnprovedMove {
        let node = &self.nodes[&id];
        let old = &node.record;
        let moves = old.trust != new.trust && old.location.address != new.location.address;
        let is_proved = |&chunk: &ChunkId| {
            self.chunk(chunk).members().all(|it| it.replica.node != id || self.is_heard_to_vote(chunk, it))
        };
        UnprovedMove(moves || old.unproved_move.0 && !node.chunks.keys().all(is_proved))
    }

    /// Whether a disk that may be a copy would be the second such among some chunk's members.
    pub(super) fn is_second_unproved_move(&self, beat: &Heartbeat) -> bool {
        let (report, node) = (&beat.report, &self.nodes[&beat.report.node]);
        let is_second = |&chunk: &ChunkId| {
            // A recovery may not know a member's disk, so the node's present one counts too.
            let is_held = |it: &Member| {
                it.replica.node == report.node && [it.disk, node.record.disk].contains(&report.disk)
            };
            let is_first = |it: &Member| {
                it.replica.node != report.node
                    && self.nodes[&it.replica.node].record.unproved_move.0
                    && !self.is_heard_to_vote(chunk, it)
            };
            self.chunk(chunk).members().any(is_held) && self.chunk(chunk).members().any(is_first)
        };
        // Nothing is known of the other members of a volume that a recovery did not find.
        let may_be_second = node.registration_elsewhere(beat).is_some_and(|it| it.holds_unknown_volume);
        node.may_be_copy(beat)
            && !node.record.trusted.trusts(report.trust)
            && (may_be_second || node.chunks.keys().any(is_second))
    }

    /// Whether an owner may vouch for the chunk. If it named a copy whose original is cut off, only the stored floor
    /// would keep that from serving, and old metadata lacks it.
    pub(super) fn may_be_vouched_for(&self, chunk: ChunkId) -> bool {
        self.chunk(chunk).members().all(|it| {
            !self.nodes[&it.replica.node].has_unproved_move()
                || self.is_lost(it)
                || self.is_heard_to_vote(chunk, it)
        })
    }

    /// For those of these nodes, which wait for a trust, that have moved.
    pub(super) fn explain_unvouched_moves(&self, nodes: impl Iterator<Item = NodeId>) -> Option<String> {
        let moved = BTreeSet::from_iter(nodes.filter(|id| self.nodes[id].has_unproved_move()));
        (!moved.is_empty()).then(|| {
            format!(
                "The disk of {} may have moved, so no owner vouches for it. Make sure that it runs nowhere else before \
                 you trust it.",
                name_some_nodes(&moved)
            )
        })
    }

    pub(super) fn is_heard_to_vote(&self, chunk: ChunkId, member: &Member) -> bool {
        let heard = self.nodes[&member.replica.node].heard_as_recorded();
        heard.and_then(|it| it.replicas.get(&(chunk, member.replica))).is_some_and(|it| !it.untrusted)
    }

    /// Follows each heartbeat that is told to wait.
    pub(super) fn note_waiting_move(&mut self, now: Time, beat: &Heartbeat) {
        let waiting = self.is_second_unproved_move(beat).then(|| WaitingMove {
            trust: beat.report.trust,
            has_gone_back: self.nodes[&beat.report.node].has_gone_back(beat),
            asked: now,
        });
        self.nodes[&beat.report.node].waiting_move = waiting;
    }

    pub(super) fn explain_waiting_moves(&self, now: Time) -> Option<String> {
        let waiting = self.nodes.iter().filter(|(_, node)| node.waiting_move(now).is_some());
        let waiting = BTreeSet::from_iter(waiting.map(|(&id, _)| id));
        let ids = Vec::from_iter(waiting.iter().map(NodeId::to_string)).join(" ");
        let is_older = |id: &NodeId| self.nodes[id].waiting_move.is_some_and(|it| it.has_gone_back);
        let (flag, condition) =
            match waiting.iter().any(|id| is_older(id) || self.nodes[id].record.older_copy.0) {
                true => (" --accept-loss", "you accept the loss of the writes that an older copy lacks"),
                false => ("", "the disk is not an older copy"),
            };
        (!waiting.is_empty()).then(|| {
            format!(
                "The disk of {} waits, since it has moved or replaces another, and may be a copy of one that is cut off; \
                 run `parvol node trust {ids}{flag}` if nothing runs at the old address, should it have one, and {condition}.",
                name_some_nodes(&waiting)
            )
        })
    }
}
