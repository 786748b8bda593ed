//! What a group is told about other nodes and about disk space.

use parvol_consensus::{Demand, Links, RollCall, Room};
use parvol_types::limits::{EXTENT_BYTES, QUEUE_SHARE_BYTES, space_for_entry};
use parvol_types::{ChunkId, NodeId, Time};
use parvol_wire::Transport;

use crate::context::NodeContext;
use crate::continuity::resumes;
use crate::health::is_disk_slow;
use crate::resync::CatchUp;
use crate::{OldCopies, ViewOfCopies};

/// Each chunk may have one write of this size in flight without a loan. The headroom allows for those.
const SHORT_WRITE_BYTES: u64 = space_for_entry(EXTENT_BYTES);

/// The node as one group sees it.
pub(crate) struct GroupLinks<'a> {
    pub context: &'a mut NodeContext,
    pub net: &'a dyn Transport,
    pub chunk: ChunkId,
    /// Present where the group may send entries to a learner.
    pub catch_up: Option<&'a mut CatchUp>,
    /// The payload of the group's newest entries, which can be sent without a read.
    pub fresh_bytes: u64,
    /// Present if only pages wait for witnesses. The followers' echoes are late from then on.
    pub echoes_due: Option<Time>,
}

impl GroupLinks<'_> {
    /// Whether a peer has given the wanted view of these copies. If not, it is asked, and the group is polled again soon.
    fn has_said(&mut self, peer: NodeId, copies: OldCopies, is_wanted: fn(ViewOfCopies) -> bool) -> bool {
        let NodeContext { peers, scheduler, now, .. } = &mut *self.context;
        let has_said = peers.table.view_of(peer, copies).is_some_and(is_wanted);
        if !has_said && peers.table.is_reachable(peer) {
            peers.table.ask_about(peer, self.chunk, copies, *now);
            scheduler.block(self.chunk);
        }
        has_said
    }
}

impl Links for GroupLinks<'_> {
    fn note_decision(&mut self) -> u64 {
        self.context.peers.continuity.decisions.note(self.chunk, self.context.now)
    }

    fn is_confirmed(&self, decision: u64) -> bool {
        self.context.peers.continuity.is_confirmed(decision)
    }

    fn is_wait_waived(&self, peers: impl Iterator<Item = NodeId>) -> bool {
        resumes::waives_wait(self.context, peers)
    }

    fn can_await_echo(&mut self, node: NodeId) -> bool {
        let Some(due) = self.echoes_due else { return false };
        if due <= self.context.now {
            self.context.peers.table.note_echo(node, true);
        }
        self.context.peers.table.echoes_in_time(node) && self.is_up(node)
    }

    fn clock(&self) -> Option<u64> {
        Some(self.context.now.nanos)
    }

    fn nonce(&self) -> u64 {
        // The product's upper bits depend on all of the factor's.
        (self.context.request_tags ^ self.context.now.nanos).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 48
    }

    fn is_lost(&mut self, node: NodeId, call: RollCall) -> bool {
        let is_lost = self.context.peers.is_lost(node, call, self.context.now);
        if !is_lost {
            self.context.scheduler.block(self.chunk);
        }
        is_lost
    }

    fn is_up(&self, node: NodeId) -> bool {
        self.context.is_up_for(self.chunk, node)
    }

    fn is_stalled(&self, node: NodeId) -> bool {
        self.context.peers.table.is_stalled(node)
    }

    fn refuses_old_copies(&mut self, learner: NodeId, voter: NodeId) -> bool {
        // The learner has heard this node's own hello.
        let copies = self.context.stale_disk_detector.history.old_copies(voter);
        let copies = copies.filter(|it| it.identity.earlier[0].is_some() && voter != self.context.config.id);
        copies.is_none_or(|it| self.has_said(learner, it, |view| view.refuses_old))
    }

    fn agrees_on_copies(&mut self, peer: NodeId, third: NodeId) -> bool {
        let copies = self.context.stale_disk_detector.history.old_copies(third);
        copies.is_none_or(|it| self.has_said(peer, it, |view| view.has_latest))
    }

    fn is_drained(&self, node: NodeId) -> bool {
        self.context.peers.is_drained(self.net, node)
    }

    fn reserve(&mut self, node: NodeId, payload_bytes: u64) -> bool {
        let NodeContext { scheduler, now, .. } = &mut *self.context;
        if self
            .catch_up
            .as_mut()
            .is_some_and(|it| !it.admit_entry(&mut scheduler.background, node, payload_bytes, *now))
        {
            scheduler.block(self.chunk);
            return false;
        }
        // The entries that are not yet queued may be reads of the log, which an election's saves wait behind.
        let has_share = self.context.peers.reserved_bytes(node, payload_bytes) < QUEUE_SHARE_BYTES;
        // A follower that returns lacks entries of every group. Read in one step, they would hold up the clients at both ends.
        let is_paced = self.context.peers.newly_reserved_bytes(node, self.context.now)
            < QUEUE_SHARE_BYTES + self.fresh_bytes;
        let fits = (is_paced || payload_bytes == 0)
            && (has_share || !is_disk_slow(&self.context.store, self.context.now))
            && self.context.peers.reserve(self.net, self.context.now, node, self.chunk, payload_bytes);
        if !fits {
            self.context.scheduler.block(self.chunk);
        }
        fits
    }

    fn room(&mut self, node: NodeId, demand: Demand) -> Room {
        let NodeContext { config, now, store, space, peers, scheduler, .. } = &mut *self.context;
        let room = if node == config.id {
            space.room(store, demand, *now)
        } else {
            peers.table.use_credit(node, *now, |credit, _| credit.room(demand)).unwrap_or(Room::No)
        };
        if room == Room::Pending {
            space.has_deferred_write = true;
            scheduler.block(self.chunk);
        }
        room
    }

    fn has_standby_room(&mut self, node: NodeId, debt_bytes: u64, write_bytes: u64) -> bool {
        let (chunk, is_up) = (self.chunk, self.is_up(node));
        let NodeContext { now, peers, reservations, scheduler, space, .. } = &mut *self.context;
        reservations.forget_stalled_debts(*now);
        let all_bytes = debt_bytes + reservations.debt_bytes_except(node, chunk);
        let fits = peers.table.use_credit(node, *now, |credit, standby| {
            if standby.fits_share(all_bytes + write_bytes)
                || !is_up && standby.had_room_for(all_bytes + write_bytes)
                || debt_bytes == 0 && write_bytes <= SHORT_WRITE_BYTES
            {
                true
            } else if is_up && standby.could_lend(credit.spare_bytes(), write_bytes, *now) {
                standby.borrow(chunk, all_bytes, write_bytes, *now) && write_bytes <= credit.spare_bytes()
            } else if !is_up && write_bytes <= standby.kept_bytes() {
                standby.borrow_unasked(chunk, all_bytes, write_bytes, *now)
            } else {
                // No wait would bring the room, and writes go on while two replicas have some (C11).
                debt_bytes == 0
            }
        });
        if fits == Some(false) {
            space.has_deferred_write = true;
            scheduler.block(chunk);
        }
        fits != Some(false)
    }

    fn is_standby_room_scarce(&self, node: NodeId) -> bool {
        // This group's debt may be of the longest write, and so may the next write.
        let bytes = self.context.reservations.debt_bytes_except(node, self.chunk)
            + 2 * self.context.config.standby_bytes;
        self.is_full(node) || !self.context.peers.table.fits_standby_share(node, bytes)
    }

    fn has_spare_room(&mut self, node: NodeId, bytes: u64) -> bool {
        let NodeContext { now, peers, .. } = &mut *self.context;
        peers.table.use_credit(node, *now, |credit, standby| {
            bytes <= credit.spare_bytes().saturating_sub(standby.kept_bytes())
        }) == Some(true)
    }

    fn is_full(&self, node: NodeId) -> bool {
        self.context.peers.table.is_full(node)
    }

    fn headroom_bytes(&self, node: NodeId) -> u64 {
        self.context.peers.table.headroom_bytes(node)
    }

    fn take_room(&mut self, node: NodeId, demand: Demand) {
        self.context.peers.table.use_credit(node, self.context.now, |credit, _| credit.spend(demand));
        self.context.reservations.note_reserved(self.chunk);
    }
}
