//! Whether a peer that answers pings can also do work.

use std::time::Duration;

use parvol_io::{Conn, Net};
use parvol_types::{NodeId, Time};

use super::{Health, Lane, Peer, PeerChange, Peers};
use crate::{Condition, DiskLoad, PeerMessage};

/// How long a peer that was stalled must be up before it is handed a leadership. It doubles with each
/// relapse, so that a disk that hangs now and then does not stall its chunks each time.
const FIRST_PROBATION: Duration = Duration::from_secs(2);
const LONGEST_PROBATION: Duration = Duration::from_secs(32);
const RELAPSE_WITHIN: Duration = Duration::from_secs(120);
/// The same wait for a peer that has declined to lead.
const DECLINED_PROBATION: Duration = Duration::from_secs(10);
const RECONNECT_EVERY: Duration = Duration::from_secs(3);
/// A socket on a slow link takes bytes in bursts, which may be much further apart than two pongs.
const DRAINING_LINGERS: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct Probation {
    length: Duration,
    ends: Time,
}

impl Probation {
    /// A stall has ended.
    pub fn start(&mut self, now: Time) {
        let doubled = if now - self.ends < RELAPSE_WITHIN { self.length * 2 } else { Duration::ZERO };
        self.length = doubled.clamp(FIRST_PROBATION, LONGEST_PROBATION);
        self.ends = now + self.length;
    }
}

impl Peers {
    /// Whether a peer answers pings although its disk, or the path to it, does not work.
    pub fn is_stalled(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.health == Health::Stalled)
    }

    /// Whether a peer's disk or the link to it was working through a queue at its last pong.
    pub fn is_busy(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.condition.is_behind || peer.is_draining)
    }

    pub fn is_any_busy(&self) -> bool {
        self.peers.keys().any(|&node| self.is_up(node) && self.is_busy(node))
    }

    /// As of its last pong.
    pub fn disk_load(&self, node: NodeId) -> Option<DiskLoad> {
        self.peers.get(&node).map(|peer| peer.condition.load)
    }

    pub fn has_failed_path_check(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.path.has_failed())
    }

    /// Whether the last check of the path has failed, on either side.
    pub fn is_path_down(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.is_path_down)
    }

    /// Starts to check the path to a peer, unless that has just been done.
    pub fn check_path(&mut self, node: NodeId, now: Time) {
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| peer.health != Health::Silent) {
            peer.path.request(now);
            self.next_due = self.next_due.into_iter().chain(peer.path.deadline()).min();
        }
    }

    /// When a peer's probation ends, which may be past.
    pub fn probation_ends(&self, node: NodeId) -> Time {
        self.peers.get(&node).map_or(Time::default(), |peer| peer.probation.ends)
    }

    pub fn has_passed_path_check(&self, node: NodeId, now: Time) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.path.has_passed(now))
    }

    /// Replaces the connections to a peer, in case one of them is dead. Many groups may ask for that at once.
    pub fn reconnect(&mut self, net: &mut dyn Net, now: Time, node: NodeId) {
        if let Some(peer) = self.peers.get_mut(&node).filter(|peer| peer.may_reconnect_at <= now) {
            peer.may_reconnect_at = now + RECONNECT_EVERY;
            tracing::info!(peer = %node, "replacing the connections to a peer that stores nothing");
            self.close_data_lanes(net, node);
        }
    }

    pub fn close_all_data_lanes(&mut self, net: &mut dyn Net) {
        for node in Vec::from_iter(self.peers.keys().copied()) {
            self.close_data_lanes(net, node);
        }
    }

    /// Closes all connections to a peer but the one for pings. They are dialled again on demand.
    fn close_data_lanes(&mut self, net: &mut dyn Net, node: NodeId) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        for conn in Vec::from_iter(peer.lanes[Lane::Urgent as usize..].iter_mut().filter_map(Option::take)) {
            self.close(net, conn);
        }
        self.changed.push((node, PeerChange::Disrupted));
    }

    /// Sets a peer's health from its pong. `own_wait` is how long this node's disk keeps it waiting.
    pub(super) fn judge(
        &mut self,
        net: &mut dyn Net,
        now: Time,
        node: NodeId,
        condition: Condition,
        own_wait: Duration,
    ) {
        let Some(peer) = self.peers.get_mut(&node) else { return };
        peer.condition = condition;
        peer.note_draining(net, now);
        if condition.declines_lead {
            peer.probation.ends = peer.probation.ends.max(now + DECLINED_PROBATION);
        }
        // A disk that is about as slow as this node's is no reason for an election: they may share the cause.
        let is_disk_stalled = condition.stalled_for.is_some_and(|wait| wait / 2 > own_wait);
        let is_path_down = peer.path.has_failed() || condition.has_failed_path_check;
        if peer.path.has_failed() {
            peer.path.request(now);
        }
        // TCP may have backed off for minutes on the connections that the fault held up.
        if std::mem::replace(&mut peer.is_path_down, is_path_down) && !is_path_down {
            self.close_data_lanes(net, node);
        }
        self.set_health(
            now,
            node,
            if is_disk_stalled || is_path_down { Health::Stalled } else { Health::Up },
        );
    }

    pub(super) fn advance_path_checks(&mut self, net: &mut dyn Net, now: Time) {
        let Some(hello) = &self.hello else { return };
        for (&node, peer) in &mut self.peers {
            if peer.health == Health::Silent {
                // The check would fail for that reason alone, and hold up the peer's return.
                peer.path.cancel(net);
            }
            let had_failed = peer.path.has_failed();
            peer.path.advance(now, net, |net, payload| {
                let conn = net.connect_node(node, peer.address);
                parvol_wire::send(net, conn, hello);
                parvol_wire::send_with(net, conn, &PeerMessage::Echo, payload);
                conn
            });
            if peer.path.has_failed() && !had_failed {
                tracing::warn!(peer = %node, "a peer answers pings, but no large message on a new connection");
                peer.next_ping = now;
            }
        }
    }

    /// The peer whose path check uses a connection.
    pub(super) fn checked_on(&mut self, conn: Conn) -> Option<&mut Peer> {
        self.peers.values_mut().find(|peer| peer.path.conn() == Some(conn))
    }
}

impl Peer {
    fn note_draining(&mut self, net: &dyn Net, now: Time) {
        for (lane, conn) in self.lanes.iter().enumerate() {
            let unsent_bytes = conn.map_or(0, |conn| net.unsent_bytes(conn) as u64);
            let sent_bytes = self.queued_bytes[lane].saturating_sub(unsent_bytes);
            // A socket takes the first bytes whether or not any get through, so it must have been full before.
            let after = conn.filter(|_| unsent_bytes > 0).map(|conn| (conn, sent_bytes));
            let before = std::mem::replace(&mut self.backed_up[lane], after);
            if before.zip(after).is_some_and(|(before, after)| before.0 == after.0 && before.1 < after.1) {
                self.draining_until = now + DRAINING_LINGERS;
            }
        }
        self.is_draining = now < self.draining_until;
    }
}
