//! Telling a node that has moved from a second process with its id (C9).
//!
//! Both report from a new address, with a new disk or trust id. Accepting a duplicate would stop the real
//! node, and duplicates of a chunk's three nodes would serve old data. That the manager has not heard the
//! node lately proves nothing, since the manager may have been down, paused or cut off. So the newcomer
//! waits while the manager watches for the node, and is refused if there is any sign of it.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_api::{Heartbeat, HeartbeatReply};
use parvol_types::{Incarnation, Time};

use super::Cluster;
use super::nodes::Node;
use super::recovery::NO_TRUST;

/// How long the manager watches for the node. It covers a running node's search for a new manager, and the
/// time for which peers go on reporting that they reach a dead one.
const WATCH: Duration = Duration::from_secs(5);
/// A newcomer asks five times a second. After a gap this long the manager may have been deaf, so it starts again.
const GAP: Duration = Duration::from_millis(1500);
const CLAIMS_PER_NODE: usize = 8;

/// The newcomers that wait for one node's id, by their runs.
pub(super) type Claims = BTreeMap<Incarnation, Claim>;

#[derive(Clone, Copy, Debug)]
pub(super) struct Claim {
    first_asked: Time,
    last_asked: Time,
    /// Since when a peer has reached the node at its recorded address.
    reached_since: Option<Time>,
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
            return None;
        }
        let (claim, is_reached) = (claim_of(node, now, beat), self.is_reached(now, beat));
        let running = node.heard.as_ref().filter(|heard| !heard.stopped);
        let has_watched_since = |since: Time| claim.last_asked >= since + WATCH;
        if running.is_some_and(|heard| heard.at > claim.first_asked)
            || is_reached && claim.reached_since.is_some_and(has_watched_since)
        {
            return Some(HeartbeatReply::Duplicate(record.location.address));
        }
        let has_stopped = node.heard.is_some() && running.is_none();
        let is_gone = !is_reached && (has_stopped || has_watched_since(claim.first_asked));
        (!is_gone).then_some(HeartbeatReply::Wait(record.location.address))
    }

    /// Notes that a newcomer was refused.
    pub(super) fn note_claim(&mut self, now: Time, beat: &Heartbeat) {
        let is_reached = self.is_reached(now, beat);
        let Some(node) = self.nodes.get_mut(&beat.report.node) else { return };
        let claim = claim_of(node, now, beat);
        let reached_since = is_reached.then(|| claim.reached_since.unwrap_or(now));
        node.claims.retain(|&run, claim| run != beat.incarnation && now - claim.last_asked < GAP);
        if node.claims.len() < CLAIMS_PER_NODE {
            node.claims.insert(beat.incarnation, Claim { last_asked: now, reached_since, ..claim });
        }
    }

    /// Whether a peer reaches the node at its recorded address. If the record is outdated, or was guessed by
    /// a recovery, the peers may know a later address, and be reaching the sender of this heartbeat.
    fn is_reached(&self, now: Time, beat: &Heartbeat) -> bool {
        let (id, node) = (beat.report.node, &self.nodes[&beat.report.node]);
        let mut peers = node.peers.keys().filter_map(|peer| self.nodes[peer].live(now));
        self.staleness.outdated.is_none()
            && node.record.trust != NO_TRUST
            && peers.any(|peer| peer.report.reachable_peers.contains(&id))
    }
}

fn claim_of(node: &Node, now: Time, beat: &Heartbeat) -> Claim {
    let unbroken = node.claims.get(&beat.incarnation).filter(|claim| now - claim.last_asked < GAP);
    unbroken.copied().unwrap_or(Claim { first_asked: now, last_asked: now, reached_since: None })
}
