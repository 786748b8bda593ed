//! The room on peers that the leaders on this node count on.

use std::collections::{BTreeMap, BTreeSet};

use parvol_consensus::Group;
use parvol_types::{ChunkId, NodeId};

#[derive(Default)]
pub(crate) struct Reservations {
    /// Groups that may have room reserved on a peer.
    reserving: BTreeSet<ChunkId>,
    /// The groups that have any [`standby_bytes`](Group::standby_bytes).
    standby_bytes: BTreeMap<ChunkId, u64>,
}

impl Reservations {
    /// A group has reserved room on a peer.
    pub fn note_reserved(&mut self, chunk: ChunkId) {
        self.reserving.insert(chunk);
    }

    /// The room that is reserved on each peer. Groups that no longer have any are forgotten.
    pub fn totals<'a>(&mut self, group_of: impl Fn(ChunkId) -> Option<&'a Group>) -> BTreeMap<NodeId, u64> {
        let mut totals = BTreeMap::new();
        self.reserving.retain(|&chunk| {
            let reserved = group_of(chunk).into_iter().flat_map(Group::reservations);
            let mut has_any = false;
            for (node, bytes) in reserved.filter(|&(_, bytes)| bytes > 0) {
                *totals.entry(node).or_default() += bytes;
                has_any = true;
            }
            has_any
        });
        totals
    }

    pub fn set_standby_bytes(&mut self, chunk: ChunkId, bytes: u64) {
        match bytes {
            0 => self.standby_bytes.remove(&chunk),
            bytes => self.standby_bytes.insert(chunk, bytes),
        };
    }

    /// The standby bytes of all groups but one.
    pub fn standby_bytes_except(&self, chunk: ChunkId) -> u64 {
        self.standby_bytes.iter().filter(|(other, _)| **other != chunk).map(|(_, bytes)| bytes).sum()
    }

    pub fn check_invariants(&self, has_replica: impl Fn(ChunkId) -> bool) {
        assert!(self.standby_bytes.keys().copied().all(has_replica), "a destroyed replica has standby bytes");
    }

    /// Checks what is recorded about a group that has been advanced since its last event.
    pub fn check_group(&self, chunk: ChunkId, group: &Group) {
        let standby_bytes = self.standby_bytes.get(&chunk).copied().unwrap_or(0);
        assert_eq!(standby_bytes, group.standby_bytes(), "{chunk}: standby bytes");
        assert!(
            self.reserving.contains(&chunk) || group.reservations().all(|(_, bytes)| bytes == 0),
            "{chunk} counts on room that no ping claims"
        );
    }
}
