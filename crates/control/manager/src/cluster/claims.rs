//! Telling a node that has moved from a second process with its id (C9).
//!
//! Both report from a new address, with a new disk or trust id. Accepting a duplicate would stop the real
//! node, and duplicates of a chunk's three nodes would serve old data. That the manager has not heard the
//! node lately proves nothing, since the manager may have been down, paused or cut off. So the newcomer
//! waits for as long as there is any sign of the node.
//!
//! A refusal is stored on the newcomer's disk, so it needs more than a sign, which may be a dead process's last. Either
//! the node echoes a number that the manager chose after the newcomer first asked, or one run of one peer goes on
//! reaching it.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_api::{Heartbeat, HeartbeatReply, NodeSeen};
use parvol_types::{Incarnation, NodeId, Time};

use super::Cluster;
use super::nodes::{Hearing, Node};
use super::recovery::NO_TRUST;

/// How long the manager watches for the node. It covers a running node's search for a new manager, and the
/// time for which peers go on reporting that they reach a dead one.
const WATCH: Duration = Duration::from_secs(5);
/// How long a peer must go on reaching the node to disprove a claim. A report names a peer for 4 s after its last
/// answer, whatever `peer_timeout` is, and may be 3 s late.
pub(super) const SIGHTING: Duration = Duration::from_secs(8);
/// A newcomer asks five times a second. After a gap this long the manager may have been deaf, so it starts again.
const GAP: Duration = Duration::from_millis(1500);
const CLAIMS_PER_NODE: usize = 8;

/// The newcomers that wait for one node's id, by their runs.
pub(super) type Claims = BTreeMap<Incarnation, Claim>;

#[derive(Clone, Copy, Debug)]
pub(super) struct Claim {
    first_asked: Time,
    last_asked: Time,
    /// Whether the node has echoed [`Self::challenge`], and so ran at the same time as the newcomer.
    is_disproved: bool,
    sighting: Option<Sighting>,
}

impl Claim {
    fn challenge(&self) -> u64 {
        self.first_asked.nanos
    }
}

/// One run of a peer that has reached the node at its recorded address, whenever the newcomer has asked.
#[derive(Clone, Copy, Debug)]
struct Sighting {
    peer: NodeId,
    run: Incarnation,
    since: Time,
}

impl Sighting {
    fn is_by(&self, heard: &Hearing) -> bool {
        (heard.report.node, heard.run()) == (self.peer, self.run)
    }
}

impl Cluster {
    /// The answer to a heartbeat from a process that must not serve as the node, or not yet.
    pub(super) fn refusal(&self, now: Time, beat: &Heartbeat) -> Option<HeartbeatReply> {
        let node = self.nodes.get(&beat.report.node)?;
        let (record, report) = (&node.record, &beat.report);
        if record.has_superseded(report.disk, report.trust) {
            return Some(HeartbeatReply::Superseded);
        }
        // Outdated metadata does not follow a node that moves, which would then pass for its own duplicate.
        let is_known = (record.disk, record.trust) == (report.disk, report.trust)
            || record.location.address == beat.location.address
            || node.heard.as_ref().is_some_and(|heard| heard.run() == beat.incarnation);
        // A recovery may have found no address at which to watch for it.
        if is_known || record.location.address.ip().is_unspecified() {
            return self
                .is_second_unproved_move(beat)
                .then_some(HeartbeatReply::Wait(record.location.address));
        }
        let claim = claim_of(node, now, beat);
        let running = node.heard.as_ref().filter(|heard| !heard.stopped);
        let has_stopped = node.heard.is_some() && running.is_none();
        let has_lasted = |it: Sighting| {
            self.peers_reaching(now, report.node).any(|peer| it.is_by(peer) && peer.at >= it.since + SIGHTING)
        };
        if claim.is_disproved || !has_stopped && claim.sighting.is_some_and(has_lasted) {
            return Some(HeartbeatReply::Duplicate(record.location.address));
        }
        let silent_since = running.map_or(claim.first_asked, |heard| heard.at.max(claim.first_asked));
        let is_gone = self.peers_reaching(now, report.node).next().is_none()
            && (has_stopped || claim.last_asked >= silent_since + WATCH);
        (!is_gone || self.is_second_unproved_move(beat))
            .then_some(HeartbeatReply::Wait(record.location.address))
    }

    /// The number that a node must echo with this heartbeat, because a newcomer claims its id. If `seen` is that echo,
    /// the newcomer is a duplicate.
    pub fn challenge_claimed_node(&mut self, now: Time, beat: &Heartbeat, seen: NodeSeen) -> Option<u64> {
        if beat.is_last || self.refusal(now, beat).is_some() {
            return None;
        }
        let claims = self.nodes.get_mut(&beat.report.node)?.claims.iter_mut();
        let others = claims.filter(|(run, _)| **run != beat.incarnation).map(|(_, claim)| claim);
        let open = others.filter(|claim| !claim.is_disproved && now - claim.last_asked < GAP);
        let claim = open.min_by_key(|claim| claim.first_asked)?;
        claim.is_disproved = seen.revision == Some(claim.challenge());
        (!claim.is_disproved).then(|| claim.challenge())
    }

    /// Notes that a newcomer was refused.
    pub(super) fn note_claim(&mut self, now: Time, beat: &Heartbeat) {
        let id = beat.report.node;
        let claim = claim_of(&self.nodes[&id], now, beat);
        let peers = || self.peers_reaching(now, id);
        let sighting = claim.sighting.filter(|it| peers().any(|peer| it.is_by(peer))).or_else(|| {
            peers().next().map(|peer| Sighting { peer: peer.report.node, run: peer.run(), since: now })
        });
        let node = &mut self.nodes[&id];
        node.claims.retain(|&run, claim| run != beat.incarnation && now - claim.last_asked < GAP);
        if node.claims.len() < CLAIMS_PER_NODE {
            node.claims.insert(beat.incarnation, Claim { last_asked: now, sighting, ..claim });
        }
    }

    /// The peers that reach the node at its recorded address. If the record is outdated, or was guessed by
    /// a recovery, the peers may know a later address, and be reaching the newcomer.
    fn peers_reaching(&self, now: Time, id: NodeId) -> impl Iterator<Item = &Hearing> {
        let node = &self.nodes[&id];
        let is_current = self.staleness.outdated.is_none() && node.record.trust != NO_TRUST;
        let peers = node.peers.keys().filter_map(move |peer| self.nodes[peer].live(now));
        peers.filter(move |peer| is_current && peer.report.reachable_peers.contains(&id))
    }
}

fn claim_of(node: &Node, now: Time, beat: &Heartbeat) -> Claim {
    let unbroken = node.claims.get(&beat.incarnation).filter(|claim| now - claim.last_asked < GAP);
    unbroken.copied().unwrap_or(Claim {
        first_asked: now,
        last_asked: now,
        is_disproved: false,
        sighting: None,
    })
}
