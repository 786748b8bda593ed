//! Whether a peer that has not answered a roll call is *lost* (C8).
//!
//! Silence on the old connections does not show that: it is just what a node meets that was restored with its memory.
//! So the peer is also *probed*, with an echo on a new connection. If that is answered, the old ones are replaced within
//! seconds, and the roll call waits.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_consensus::{Occasion, RollCall};
use parvol_io::Conn;
use parvol_types::timing::{HICCUP, IDLE_PING, OVERDUE};
use parvol_types::{NodeId, Time};
use parvol_wire::Transport;

use super::pings::hang_up_after;
use crate::health::PeerHealth;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Awaited(Conn),
    Answered,
    Refused,
    Unanswered,
}

#[derive(Default)]
struct PeerProbes {
    /// The latest, and when it began.
    last: Option<(Time, Outcome)>,
    due: Option<Time>,
    last_pong: Option<Time>,
    /// Whether a roll call has done without it since it last answered anything.
    was_lost: bool,
    /// Whether a roll call has waited for it in vain, and no check of the path to it has passed since. Pongs and probes
    /// are small, and pass where its other answers do not. A check that is cut short by a hang-up never fails.
    is_mute: bool,
}

pub(super) struct Probes {
    peer_timeout: Duration,
    /// By then a peer has closed the connections of a node that it does not hear.
    lease: Duration,
    peers: BTreeMap<NodeId, PeerProbes>,
}

impl Probes {
    pub fn new(peer_timeout: Duration, lease: Duration) -> Self {
        Self { peer_timeout, lease, peers: BTreeMap::new() }
    }

    /// A late pong starts a probe, so that an election for want of this peer has no second timeout to wait for.
    pub fn on_ping_sent(&mut self, node: NodeId, is_reachable: bool, now: Time) {
        let late = now + self.peer_timeout / 4;
        let peer = self.peers.entry(node).or_default();
        if is_reachable && peer.last.is_none_or(|(began, _)| began + OVERDUE <= late) {
            peer.due.get_or_insert(late);
        }
    }

    /// Whether it counts as lost until a check of the path to it passes.
    pub fn is_mute(&self, node: NodeId) -> bool {
        self.peers.get(&node).is_some_and(|peer| peer.is_mute)
    }

    /// Follows each pong and each echo of a path check.
    pub fn note_path(&mut self, node: NodeId, health: &PeerHealth, now: Time) {
        self.peers.entry(node).or_default().is_mute &= !health.has_working_path(now);
    }

    pub fn on_pong(&mut self, node: NodeId, now: Time) {
        let peer = self.peers.entry(node).or_default();
        (peer.due, peer.last_pong, peer.was_lost) = (None, Some(now), false);
    }

    /// It asks for a probe if it has none that is recent enough, and the peer is silent.
    pub fn is_lost(&mut self, node: NodeId, call: RollCall, health: &PeerHealth, now: Time) -> bool {
        let is_suspected = !health.is_reachable();
        let (called, lease, election_wait) =
            (Time { nanos: call.began }, self.lease, self.peer_timeout * 3 / 4);
        let is_for_fence = call.occasion == Occasion::Fence;
        // By the shorter time both sides have pinged, hung up and dialled again. The peer takes no part all the same.
        let has_waited =
            now >= called + if is_for_fence { lease } else { IDLE_PING + hang_up_after(self.peer_timeout) };
        let peer = self.peers.entry(node).or_default();
        peer.is_mute |= has_waited && !health.has_working_path(now);
        if has_waited || call.occasion == Occasion::Request && (peer.was_lost || peer.is_mute) {
            return true;
        }
        let allowed_age = if is_for_fence { Duration::ZERO } else { OVERDUE };
        let recent =
            peer.last.filter(|&(began, _)| began + allowed_age >= called && Some(began) >= peer.last_pong);
        let is_lost = match recent {
            Some((_, Outcome::Refused)) => true,
            // Until its lease has ended, the peer could help a restored leader to serve the owner that is being fenced.
            Some((_, Outcome::Unanswered)) => {
                !is_for_fence || peer.last_pong.is_none_or(|pong| now >= pong + lease)
            }
            Some((began, Outcome::Awaited(_))) => !is_for_fence && now >= began + election_wait,
            // It may have died since, so it is soon probed again.
            Some((began, Outcome::Answered)) if now < began + HICCUP => false,
            Some((_, Outcome::Answered)) | None => {
                peer.due = is_suspected.then_some(now).or(peer.due);
                false
            }
        };
        peer.was_lost |= is_lost;
        is_lost
    }

    pub fn conns(&self) -> impl Iterator<Item = Conn> {
        self.peers.values().filter_map(PeerProbes::conn)
    }

    /// Something has arrived on a connection, or it has closed.
    pub fn end(&mut self, net: &mut dyn Transport, conn: Conn, is_answered: bool) {
        if let Some(peer) = self.peers.values_mut().find(|peer| peer.conn() == Some(conn)) {
            peer.was_lost &= !is_answered;
            peer.end(net, if is_answered { Outcome::Answered } else { Outcome::Refused });
        }
    }

    /// `dial` sends the echo, unless the node is no longer a peer.
    pub fn advance(
        &mut self,
        net: &mut dyn Transport,
        now: Time,
        mut dial: impl FnMut(&mut dyn Transport, NodeId) -> Option<Conn>,
    ) {
        for (&node, peer) in &mut self.peers {
            if peer.expiry().is_some_and(|expiry| expiry <= now) {
                peer.end(net, Outcome::Unanswered);
            }
            if peer.due.take_if(|due| *due <= now).is_some() {
                peer.end(net, Outcome::Unanswered);
                peer.last = dial(net, node).map(|conn| (now, Outcome::Awaited(conn)));
            }
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.peers.values().flat_map(|peer| peer.due.into_iter().chain(peer.expiry())).min()
    }
}

impl PeerProbes {
    fn conn(&self) -> Option<Conn> {
        if let (_, Outcome::Awaited(conn)) = self.last? { Some(conn) } else { None }
    }

    fn expiry(&self) -> Option<Time> {
        self.last.filter(|it| matches!(it.1, Outcome::Awaited(_))).map(|(began, _)| began + OVERDUE)
    }

    fn end(&mut self, net: &mut dyn Transport, how: Outcome) {
        if let Some((_, outcome)) = &mut self.last
            && let Outcome::Awaited(conn) = *outcome
        {
            net.close(conn);
            *outcome = how;
        }
    }
}

#[cfg(test)]
mod tests {
    use parvol_types::limits::ECHO_BYTES;
    use parvol_wire::Payload;

    use super::*;
    use crate::Condition;

    /// Bugs 859 and 1271. Its path checks never end, since each hang-up cancels them.
    #[test]
    fn a_peer_that_answers_only_pings_is_waited_for_once_until_its_path_works() {
        let (node, at) = (NodeId(1), |seconds| Time::default() + OVERDUE * seconds);
        let mut net = parvol_io::virt::World::new(1).host([10, 0, 0, 1]).start();
        for has_failed_path_check in [true, false] {
            let (mut probes, mut health) = (Probes::new(HICCUP, 5 * OVERDUE), PeerHealth::new(node));
            for (began, now, does_path_work, is_lost) in [
                (0, 1, false, false),
                (0, 4, false, true),
                (5, 5, false, true),
                (6, 6, true, false),
                (7, 7, false, false),
            ] {
                if does_path_work {
                    health.path_check.request(at(now));
                    health.path_check.on_echo(at(now), &mut net, &Payload::new(vec![0; ECHO_BYTES].into()));
                }
                let condition = Condition {
                    has_failed_path_check: has_failed_path_check && !does_path_work,
                    ..Condition::default()
                };
                health.on_pong(condition, false, Duration::ZERO, at(now));
                probes.on_pong(node, at(now));
                probes.note_path(node, &health, at(now));
                let call = RollCall { began: at(began).nanos, occasion: Occasion::Request };
                assert_eq!(probes.is_lost(node, call, &health, at(now)), is_lost, "after {now} s");
            }
        }
    }
}
