//! Keeps a peer from holding most of this node's room without using it (C15).
//!
//! Nobody can check how much room a peer needs, but a leader that has reserved room sends entries for it.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_types::timing::MEMORY;
use parvol_types::{NodeId, Time};

use super::FAILOVER;

/// A peer uses its promise if its entries come to this fraction of the limit. A trickle must not keep a whole disk.
const USED_DIVISOR: u64 = 16;

/// The peers that have been promised more than the limit, and have not used it.
#[derive(Default)]
pub(super) struct UnusedPromises {
    peers: BTreeMap<NodeId, Unused>,
    reviewed_at: Time,
}

#[derive(Default)]
struct Unused {
    /// In all, since a peer could otherwise give its promise back for a moment.
    held_for: Duration,
    last_held: Time,
    sent_bytes: u64,
}

impl UnusedPromises {
    pub fn note_entry(&mut self, from: NodeId, bytes: u64) {
        self.peers.entry(from).and_modify(|it| it.sent_bytes += bytes);
    }

    /// Whether the peer is held to the limit. That ends after a while, since its entries may be waiting for more.
    pub fn has_lapsed(&self, peer: NodeId) -> bool {
        self.peers.get(&peer).is_some_and(|it| it.held_for >= FAILOVER)
    }

    /// `holders` are promised more than the limit now. Returns those whose promises lapse at this moment.
    pub fn review(
        &mut self,
        holders: impl Iterator<Item = NodeId>,
        limit_bytes: u64,
        now: Time,
    ) -> Vec<NodeId> {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        self.peers.retain(|_, it| it.sent_bytes <= limit_bytes / USED_DIVISOR && now < it.last_held + MEMORY);
        let mut holders = Vec::from_iter(holders.filter(|&peer| !self.has_lapsed(peer)));
        for &peer in &holders {
            self.peers.entry(peer).and_modify(|it| it.held_for += elapsed).or_default().last_held = now;
        }
        holders.retain(|&peer| self.has_lapsed(peer));
        holders
    }
}

#[cfg(test)]
mod tests {
    use parvol_types::timing::OVERDUE;

    use super::*;

    const PEER: NodeId = NodeId(1);

    /// Plays these seconds, in each of which the peer holds a promise or not, and sends some bytes.
    fn has_lapsed_after(seconds: impl IntoIterator<Item = (bool, u64)>) -> bool {
        let (mut unused, mut now) = (UnusedPromises::default(), Time::default());
        for (holds, sent_bytes) in seconds {
            now = now + OVERDUE;
            unused.note_entry(PEER, sent_bytes);
            unused.review(holds.then_some(PEER).into_iter(), 1600, now);
        }
        unused.has_lapsed(PEER)
    }

    #[test]
    fn only_real_use_keeps_a_large_promise() {
        assert!(!has_lapsed_after([(true, 0); 3]));
        assert!(has_lapsed_after([(true, 0); 4]));
        assert!(has_lapsed_after([(true, 1); 4]), "a trickle");
        assert!(has_lapsed_after([(true, 0), (false, 0)].repeat(4)), "with breaks");
        assert!(!has_lapsed_after([(true, 60); 100]));
    }

    #[test]
    fn a_lapse_ends_with_use_or_after_a_minute_whatever_the_peer_holds() {
        let lapsed_and = |rest: &[_]| has_lapsed_after([&[(true, 0); 4], rest].concat());
        assert!(!lapsed_and(&[(false, 101)]));
        for holds in [false, true] {
            assert!(lapsed_and(&[(holds, 0); 59]) && !lapsed_and(&[(holds, 0); 60]));
        }
    }
}
