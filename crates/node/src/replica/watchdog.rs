//! Notices that a leader gets no work done, although its peers answer pings.
//!
//! The remedies come in the order of their cost. A follower that stores nothing has its path checked, which
//! finds most causes and marks the link as down on both sides. Then its connections are replaced. If nothing
//! commits even so, or the leader does not get to serve, it resigns. Only the check is made while a follower is
//! busy, and none of this concerns one that is full: a successor would wait just as long.

use std::time::Duration;

use parvol_types::{Index, NodeId, ReplicaId, Time};

use super::Replica;
use crate::DiskLoad;
use crate::context::{NodeContext, Turn};

const PERIOD: Duration = Duration::from_secs(1);
const RECONNECT_AFTER_PERIODS: u32 = 4;
const RESIGN_AFTER_PERIODS: u32 = 7;

#[derive(Default)]
pub(super) struct Watchdog {
    next_look: Time,
    awaited: Vec<Awaited>,
    applied: Index,
    periods_without_commit: u32,
}

/// A follower that lacked entries at the last look.
struct Awaited {
    node: NodeId,
    stored: Index,
    idle_periods: u32,
}

impl Replica {
    pub(super) fn advance_watchdog(&mut self, turn: &mut Turn) {
        if turn.host.now < self.watchdog.next_look {
            return;
        }
        self.watchdog.next_look = turn.host.now + PERIOD;
        self.hand_over_if_overloaded(turn);
        self.check_paths_of_copies(turn);
        let is_any_storing = self.watch_followers(turn);

        let applied = self.group.applied().prefix();
        let is_stuck = std::mem::replace(&mut self.watchdog.applied, applied) == applied
            && !is_any_storing
            && self.holds_up_sound_voters(turn)
            && !self.has_reason_to_wait(turn.host);
        let periods = &mut self.watchdog.periods_without_commit;
        *periods = if is_stuck { *periods + 1 } else { 0 };
        if *periods >= RESIGN_AFTER_PERIODS {
            *periods = 0;
            tracing::warn!(chunk = %self.chunk, "giving up the lead, since nothing commits");
            self.group.resign();
            turn.host.health.note_resignation(turn.host.now);
        }
    }

    /// The group's own timer does not run for a voter that is down, or that is being copied.
    pub(super) fn watchdog_deadline(&self, turn: &mut Turn) -> Option<Time> {
        (self.watchdog.periods_without_commit > 0 || self.holds_up_sound_voters(turn))
            .then_some(self.watchdog.next_look)
    }

    fn holds_up_sound_voters(&self, turn: &mut Turn) -> bool {
        let links = turn.links(self.chunk);
        // A voter that is not up may be at fault itself, or cut off from this node alone. The leader finds out only
        // by resigning, so it must have no slow start to repeat, and for a silent voter no reads that it serves.
        let (host, is_serving) = (&*links.host, self.group.is_serving());
        let may_try = self.group.is_suspect() || !host.is_behind();
        let may_take_part = |node| {
            host.is_up_for(self.chunk, node) || may_try && (!is_serving || host.peers.is_reachable(node))
        };
        self.group.holds_up_sound_voters(may_take_part, &links)
    }

    /// Whether a successor would wait just as long: for a voter's copy, for room, or for a busy peer.
    fn has_reason_to_wait(&self, host: &NodeContext) -> bool {
        let peers = &host.peers;
        let has_path = |node| peers.is_reachable(node) && !peers.is_path_down(node);
        let mut copied = self.copies.iter().map(|copy| copy.to);
        let is_copy_slow = |to: ReplicaId| {
            self.group.latest_members().has_voter(to)
                && (self.is_catching_up(host, to) || has_path(to.node) && peers.is_full(to.node))
        };
        // A suspect that lacks a path to a voter would not serve however fast the others were.
        let could_serve = !self.group.is_suspect() || self.group.has_quorum(has_path);
        let is_busy = |peer: ReplicaId| peers.is_reachable(peer.node) && peers.is_busy(peer.node);
        copied.any(is_copy_slow) || could_serve && self.group.peers().any(is_busy)
    }

    /// A leader takes writes no faster than its own disk does, although they commit without it. The followers
    /// store the same writes, so if they are mostly idle, their disks are several times as fast.
    fn hand_over_if_overloaded(&mut self, turn: &mut Turn) {
        if turn.host.scheduler.disk_load() == DiskLoad::Overloaded {
            let mut successors: Vec<ReplicaId> =
                self.group.report(&turn.links(self.chunk)).map_or(Vec::new(), |report| report.in_sync);
            successors.retain(|&voter| voter != self.id());
            let is_light = |peer: &ReplicaId| turn.host.peers.disk_load(peer.node) == Some(DiskLoad::Light);
            if successors.len() >= 2 && successors.iter().all(is_light) {
                self.group.transfer(successors[self.chunk.index as usize % successors.len()]);
            }
        }
    }

    /// A path that is down may be this node's fault. A follower that is being copied cannot be handed the lead,
    /// and helps to elect another only once its own path is down too.
    fn check_paths_of_copies(&self, turn: &mut Turn) {
        let peers = &mut turn.host.peers;
        if !self.copies.is_empty() && self.group.peers().any(|peer| peers.is_path_down(peer.node)) {
            self.copies.iter().for_each(|copy| peers.check_path(copy.to.node, turn.host.now));
        }
    }

    /// Returns whether an awaited follower has got further since the last look.
    fn watch_followers(&mut self, turn: &mut Turn) -> bool {
        let (before, peers) = (std::mem::take(&mut self.watchdog.awaited), &mut turn.host.peers);
        let mut is_any_storing = false;
        for (node, stored) in self.group.awaited_followers().collect::<Vec<_>>() {
            let mut idle_periods = 0;
            match before.iter().find(|earlier| earlier.node == node) {
                Some(earlier) if earlier.stored == stored => {
                    peers.check_path(node, turn.host.now);
                    // A quiet link's pongs are too rare to say whether the peer is busy.
                    peers.ping_now(node, turn.host.now);
                    idle_periods = if peers.is_busy(node) { 0 } else { earlier.idle_periods + 1 };
                }
                earlier => is_any_storing |= earlier.is_some(),
            }
            if idle_periods > 0 && idle_periods % RECONNECT_AFTER_PERIODS == 0 && peers.is_up(node) {
                // The group then asks the follower where it stands, and one that is mute is no longer in sync.
                peers.reconnect(turn.net, turn.host.now, node);
            }
            self.watchdog.awaited.push(Awaited { node, stored, idle_periods });
        }
        is_any_storing
    }
}
