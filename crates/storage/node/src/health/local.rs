//! What this node says of its own ability to work, and which of its groups must use stalled peers.

use std::collections::BTreeSet;
use std::time::Duration;

use parvol_types::{ChunkId, NodeId, Time};

use crate::context::Store;
use crate::peers::Peers;
use crate::{Condition, DiskLoad};

/// A disk that takes this long over an operation is slow.
const SLOW_DISK: Duration = Duration::from_millis(100);
/// How long the node counts as behind after a frame has had to wait for the disk.
const BEHIND_LINGERS: Duration = Duration::from_secs(1);
/// How long the node declines to lead after one of its leaders has resigned. It doubles each time.
const FIRST_DECLINE: Duration = Duration::from_secs(60);
const LONGEST_DECLINE: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub(crate) struct NodeHealth {
    /// A disk that keeps an operation waiting this long is stalled.
    disk_timeout: Duration,
    behind_until: Time,
    declines_lead_until: Time,
    declines_lead_for: Duration,
    /// Groups whose peers that are up make no majority that may vote, or have long elected nobody.
    without_quorum: BTreeSet<ChunkId>,
}

impl NodeHealth {
    pub fn new(disk_timeout: Duration) -> Self {
        Self { disk_timeout, ..Self::default() }
    }

    /// What a pong says. `has_failed_path_check` is about the path to the peer that gets it.
    pub fn condition(
        &self,
        store: &Store,
        load: DiskLoad,
        has_failed_path_check: bool,
        now: Time,
    ) -> Condition {
        Condition {
            stalled_for: Some(store.disk_wait(now)).filter(|&wait| wait >= self.disk_timeout),
            is_behind: self.is_behind(store, now),
            declines_lead: load == DiskLoad::Overloaded || now < self.declines_lead_until,
            load,
            has_failed_path_check,
        }
    }

    /// Whether the disk is reason enough for an answer to be late.
    pub fn is_behind(&self, store: &Store, now: Time) -> bool {
        now < self.behind_until || is_disk_slow(store, now)
    }

    /// A frame has had to wait for the disk.
    pub fn note_behind(&mut self, now: Time) {
        self.behind_until = now + BEHIND_LINGERS;
    }

    /// A leader here has resigned for a reason that no check finds, so no check can show that it has gone.
    pub fn note_resignation(&mut self, now: Time) {
        if self.declines_lead_until <= now {
            self.declines_lead_for = (2 * self.declines_lead_for).clamp(FIRST_DECLINE, LONGEST_DECLINE);
            self.declines_lead_until = now + self.declines_lead_for;
        }
    }

    /// Whether a group may rely on a peer. A stalled one is better than no majority.
    pub fn is_up_for(&self, peers: &Peers, chunk: ChunkId, peer: NodeId) -> bool {
        peers.is_up(peer) || peers.is_stalled(peer) && self.without_quorum.contains(&chunk)
    }

    pub fn set_needs_stalled_peers(&mut self, chunk: ChunkId, needs_them: bool) {
        if needs_them {
            self.without_quorum.insert(chunk);
        } else {
            self.without_quorum.remove(&chunk);
        }
    }

    pub fn check_invariants(&self, has_replica: impl Fn(ChunkId) -> bool) {
        assert!(self.without_quorum.iter().copied().all(has_replica), "a destroyed replica lacks a quorum");
    }
}

/// How long the disk keeps an operation waiting, now or as a rule.
pub(crate) fn disk_wait(store: &Store, now: Time) -> Duration {
    store.disk_wait(now).max(store.usual_disk_wait())
}

pub(crate) fn is_disk_slow(store: &Store, now: Time) -> bool {
    disk_wait(store, now) >= SLOW_DISK
}
