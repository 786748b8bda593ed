//! Checks a node's whole state between two steps.
//!
//! Each component checks its own state. What is here compares one with another: every count equals what it
//! counts, and every set names only what exists. Nothing that a peer or a client sends may break any of it.

use crate::Node;
use crate::replica::Replica;
use crate::schedule::ReadPurpose;

impl Node {
    /// Panics if the node's state contradicts itself. It walks all of that state, so it is meant for tests, which
    /// call it after each step that succeeds.
    pub fn check_invariants(&self) {
        let (host, replicas) = (&self.host, &self.replicas);
        assert!(host.effects.is_empty(), "an effect was not carried out");
        assert!(
            self.deferred.keys().all(|&chunk| replicas.get(chunk).is_none()),
            "a deferred replica exists"
        );

        host.health.check_invariants(|chunk| replicas.get(chunk).is_some());
        host.scheduler.check_invariants(replicas.iter().map(Replica::request_bytes).sum());
        host.space.check_invariants();
        host.reservations.check_invariants(|chunk| replicas.get(chunk).is_some());
        let active_passes: usize = replicas.iter().map(Replica::active_passes).sum();
        assert_eq!(host.resync_pacer.active_passes(), active_passes, "the pacer's count of passes");
        host.peers.check_invariants(|node| {
            host.scheduler
                .read_bytes(|read| matches!(read.purpose, ReadPurpose::Entry { to, .. } if to.node == node))
        });
        self.inbound.check_invariants();
        self.scrub.check_invariants(&host.scheduler);
        replicas.check_invariants(host);
    }
}
