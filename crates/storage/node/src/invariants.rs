//! Checks a node's whole state between two steps.
//!
//! Each component checks its own state. What is here compares one with another: every count equals what it
//! counts, and every set names only what exists. Nothing that a peer or a client sends may break any of it.

use crate::Node;
use crate::replica::Replica;
use crate::schedule::ReadPurpose;
use crate::space::records::SHORT_RECORD_BYTES;

impl Node {
    /// Panics if the node's state contradicts itself. It walks all of that state, so it is meant for tests, which
    /// call it after each step that succeeds.
    pub fn check_invariants(&self) {
        let (context, replicas) = (&self.context, &self.replicas);
        assert!(context.effects.is_empty(), "an effect was not carried out");
        for (&chunk, deferred) in &self.deferred {
            let stored = replicas.get(chunk).map(|replica| replica.metadata().record.len());
            let bytes = deferred.record.len();
            let needs_room = stored.is_none_or(|stored| bytes > stored.max(SHORT_RECORD_BYTES as usize));
            assert!(needs_room, "an assignment that needs no room is deferred");
        }

        context.health.check_invariants(|chunk| replicas.get(chunk).is_some());
        context.scheduler.check_invariants(replicas.iter().map(Replica::request_bytes).sum());
        context.space.check_invariants();
        context.reservations.check_invariants(|chunk| replicas.get(chunk).is_some());
        let active_passes: usize = replicas.iter().map(Replica::active_passes).sum();
        assert_eq!(context.resync_slots.active_passes(), active_passes, "the slots's count of passes");
        context.peers.check_invariants(|node| {
            context
                .scheduler
                .read_bytes(|read| matches!(read.purpose, ReadPurpose::Entry { to, .. } if to.node == node))
        });
        self.inbound.check_invariants();
        self.scrub.check_invariants(&context.scheduler);
        replicas.check_invariants(context);
    }
}
