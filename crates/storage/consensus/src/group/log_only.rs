//! An *log-only* replica has a current log and chunk state, but blocks that are out of date.
//!
//! A follower that is behind and full cannot finish its copy. While the other two are well, the copy
//! just waits. If one of them fails, the group needs that follower to seal a term and to commit the
//! fences, trims and changes of members that would bring room back. So the follower takes the copy's
//! checkpoint without the remaining blocks, as if they had been copied and then damaged.
//!
//! Its blocks are never read, and no write is admitted on the strength of its room. If it is elected
//! it only seals the term and hands over. It releases only entries that every other voter holds, since
//! nothing else could bring an absent voter up to date should the leader be lost.
//! A finished copy makes it complete again.

use parvol_types::limits::space_for_entry;
use parvol_types::{Index, ReplicaId};

use super::leadership::{Leader, Progress};
use super::{Group, Role};
use crate::log::Log;
use crate::{Checkpoint, Demand, IndexSet, Links, Room, Stage};

/// A log-only replica keeps this many entries even without room, so that some trims can free it.
const LEAST_KEPT_ENTRIES: u64 = 64;
/// The most that it keeps, which bounds its memory.
const MOST_KEPT_ENTRIES: u64 = 1 << 16;

impl Leader {
    /// Whether a majority that can hold the whole log needs this follower.
    fn depends_on(&self, id: ReplicaId, is_untrusted: bool, log: &Log, links: &impl Links) -> bool {
        let can_finish =
            |other| self.progress(other).map_or(!is_untrusted, |peer| peer.can_finish(log, links));
        self.members.has_voter(id) && !self.members.majority(|other| other != id && can_finish(other))
    }

    /// Whether every other voter is in touch and complete, and has every applied entry.
    fn are_others_current(&self, peer: &Progress, log: &Log) -> bool {
        self.voters().filter(|other| other.id != peer.id).all(|other| {
            other.heard
                && other.counts()
                && other.log_only_after.is_none()
                && other.stored.prefix() >= log.applied.prefix()
        })
    }

    /// Whether a seal, an entry, a read or another voter's return to voting waits for this follower's log.
    fn waits_for(&self, peer: &Progress, log: &Log) -> bool {
        let holds_members = peer.stage == Stage::Joined && peer.stored.prefix() >= self.members.index;
        !self.serving
            || log.applied.prefix() < self.last
            || !holds_members && self.voters().any(|other| other.id != peer.id && other.untrusted)
            || self.has_read_that_awaits(peer)
    }

    /// A voter that was vouched for confirms no read until it has joined.
    fn has_read_that_awaits(&self, peer: &Progress) -> bool {
        let confirms = |id| self.progress(id).is_none_or(|other| other.heard && !other.untrusted);
        peer.untrusted
            && !peer.awaits_all_voters()
            && peer.stage != Stage::Joined
            && self.rounds.is_any_unconfirmed()
            && !self.members.majority(confirms)
    }
}

impl Group {
    /// The slot through which this replica's blocks show every entry.
    pub fn blocks_through(&self) -> Index {
        self.log_only_after.unwrap_or(self.log.applied.prefix())
    }

    /// Whether its blocks are out of date although its log is not.
    pub fn is_log_only(&self) -> bool {
        self.log_only_after.is_some()
    }

    /// Whether a slot's entry is in its log, or in blocks that are not out of date for it.
    pub fn holds(&self, index: Index) -> bool {
        index <= self.blocks_through() || index > self.log.base && self.log.accepted.known.contains(index)
    }

    /// Whether the group can get no further until the copy to this follower has ended.
    pub fn waits_for_resync(&self, to: ReplicaId, links: &impl Links) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        leader.progress(to).is_some_and(|peer| {
            let is_beyond_log = peer.is_full || peer.stored.prefix() < self.log.base;
            (is_beyond_log && peer.stored.prefix() < self.log.applied.prefix() || peer.is_mending())
                && leader.waits_for(peer, &self.log)
                && leader.depends_on(to, self.untrusted, &self.log, links)
        })
    }

    /// Whether the copy to a follower should send its trims and hold back its data, which would take the room
    /// that the follower needs for the entries of the seal.
    pub fn resync_must_only_trim(&self, to: ReplicaId) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        let lacks_only_the_seal = |peer: &Progress| {
            peer.log_only_after.is_some() && peer.stored.prefix() >= self.log.applied.prefix()
        };
        !leader.serving
            && !leader.has_diverged_follower()
            && leader.progress(to).is_some_and(lacks_only_the_seal)
    }

    /// Whether the copy to a follower should end without its remaining blocks, by
    /// [`cut_resync_short`](Self::cut_copy_short). `lacks_room` says that the follower has no room for them.
    pub fn must_cut_resync_short(&self, to: ReplicaId, lacks_room: bool, links: &impl Links) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        let Some(peer) = leader.progress(to) else { return false };
        let is_awaited = || (lacks_room || peer.log_only_after.is_some()) && self.waits_for_resync(to, links);
        (is_awaited() || lacks_room && self.checkpoint_would_free_room(leader, peer))
            && self.may_skip_blocks(leader, peer)
            && (!peer.is_mending() || self.may_cut_mend_short(leader, peer, links))
    }

    /// Whether a follower could take a checkpoint at the applied prefix without the blocks that go with it,
    /// and has no better way to catch up. `redundancy` decides whether that is safe.
    pub(super) fn may_skip_blocks(&self, leader: &Leader, peer: &Progress) -> bool {
        let sealed =
            if peer.stage == Stage::Joined { self.log.accepted.term_history.sealed() } else { Index(0) };
        let holds_every_write =
            peer.log_only_after.is_none() && peer.stored.prefix().max(sealed) >= self.chunk_state.last_write;
        // A voter that is absent may be lost for good, and this one is then the only other complete replica.
        let is_worth_keeping = holds_every_write && !leader.are_others_current(peer, &self.log);
        // One that missed only trims can finish its copy in its headroom.
        !is_worth_keeping && !self.has_missed_only_trims(peer) && self.expects_consent(peer)
    }

    /// Whether the rest of a copy, which is at most `bytes_left`, may use the follower's headroom. It may if
    /// it adds no data, or if the group needs it and it is likely to fit: a part would unblock nothing.
    pub fn resync_may_use_headroom(&self, to: ReplicaId, bytes_left: u64, links: &mut impl Links) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        let Some(peer) = leader.progress(to) else { return false };
        // The new blocks are then only those of the entries that it has yet to apply.
        let holds_every_write =
            peer.log_only_after.is_none() && peer.stored.prefix() >= self.chunk_state.last_write;
        // The log-only voter keeps its log for this one, and trims wait once it can keep no more.
        let is_second_behind = peer.log_only_after.is_none()
            && leader.members.has_voter(to)
            && leader.voters().any(|other| other.log_only_after.is_some());
        self.has_missed_only_trims(peer)
            || (is_second_behind || self.waits_for_resync(to, links))
                && (holds_every_write || links.has_spare_room(to.node, bytes_left))
    }

    /// Whether a copy would add no data to a follower's blocks.
    fn has_missed_only_trims(&self, peer: &Progress) -> bool {
        peer.log_only_after.is_none()
            && peer.applied >= self.chunk_state.last_write
            && !self.keeps_resolved_intent(peer)
    }

    fn keeps_resolved_intent(&self, peer: &Progress) -> bool {
        peer.intent
            .is_some_and(|slot| self.chunk_state.intent.is_none_or(|intent| intent.entry.index != slot))
    }

    /// The slot of the intent whose payload this replica keeps.
    pub(super) fn held_intent(&self) -> Option<Index> {
        self.chunk_state.intent.and_then(|intent| self.log.sound(intent.entry)).map(|entry| entry.id.index)
    }

    /// Whether a checkpoint would release something that a follower keeps, or that another keeps for it.
    /// A follower applies and releases nothing during a copy, and the copy may be waiting for that room.
    fn checkpoint_would_free_room(&self, leader: &Leader, peer: &Progress) -> bool {
        let applied = self.log.applied.prefix();
        let keeps_through = if peer.log_only_after.is_some() { peer.base } else { peer.applied };
        // With four voters, one may have all that it keeps while another still needs it.
        let is_pinned = peer.log_only_after.is_some()
            && peer.applied >= applied
            && leader.stored_by_others(peer, &self.log, &self.peer_copies) <= peer.base;
        let keeps_payloads = self.keeps_resolved_intent(peer)
            || !is_pinned
                && peer
                    .stored
                    .next_not_in(&IndexSet::default(), keeps_through)
                    .is_some_and(|slot| slot <= applied);
        let mut others = leader.voters().filter(|other| other.id != peer.id);
        if peer.log_only_after.is_some() {
            let keeps_log_for_it = |other: &Progress| {
                other.log_only_after.is_some() && other.stored.prefix() > peer.stored.prefix()
            };
            return keeps_payloads || leader.was_short && others.any(keeps_log_for_it);
        }
        // Room alone is not worth a voter's blocks while another voter is behind.
        keeps_payloads && (!leader.members.has_voter(peer.id) || leader.are_others_current(peer, &self.log))
    }

    /// Like [`finish_resync`](Self::finish_copy), although blocks are missing, and so is any intent's payload.
    /// The slot is the leader's [`held_twice_through`](Self::held_twice_through). A refusal ends the copy.
    pub fn cut_resync_short(&mut self, checkpoint: Checkpoint, held_twice_through: Index) -> bool {
        let holds_the_log =
            self.stage() == Stage::Joined && self.log.accepted.stored.prefix() >= checkpoint.index;
        if holds_the_log {
            // Taking the checkpoint would release entries that the absent voter may come to need.
            self.abandon_resync();
            return true;
        }
        if !self.consent_to_skip_blocks(&checkpoint, held_twice_through) {
            self.abandon_resync();
            return false;
        }
        let log_only_after = (!planted!(self.settings, LogOnlyServes)).then(|| self.blocks_through());
        self.take_checkpoint(checkpoint, log_only_after)
    }

    /// Whether the group depends on a log-only voter that cannot keep another trim in its log.
    pub(super) fn has_outrun_log_only_voter(&self, links: &mut impl Links) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        leader.voters().filter(|peer| peer.log_only_after.is_some()).any(|peer| {
            let kept = peer.stored.last().0.saturating_sub(peer.base.0);
            kept > LEAST_KEPT_ENTRIES
                && peer.is_within_log(self.log.base, links)
                && leader.depends_on(peer.id, self.untrusted, &self.log, links)
                && (kept > MOST_KEPT_ENTRIES
                    || links.room(peer.id.node, Demand::Headroom(space_for_entry(0))) != Room::Yes)
        })
    }

    pub(super) fn hand_over_if_log_only(&mut self, links: &impl Links) {
        let (Role::Leader(leader), true) = (&self.role, self.is_log_only()) else { return };
        let base = self.log.sendable_after();
        let successors = leader.voters().filter(|peer| peer.is_in_sync(links, base)).map(|peer| peer.id);
        self.transfer_to_any(&successors.collect::<Vec<_>>());
    }

    /// Whether this leader is log-only, and its log alone cannot both seal its term and give it a successor.
    pub(super) fn lacks_a_successor(&self, links: &impl Links) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        let base = self.log.sendable_after();
        let is_behind = |peer: &Progress| {
            peer.diverged.is_some() || peer.heard && (peer.stored.prefix() < base || peer.is_full)
        };
        // An untrusted replica is readmitted only when every other voter has joined, which may take a copy.
        let is_any_behind = leader.voters().any(is_behind);
        let awaits_readmission =
            |peer: &Progress| peer.heard && (peer.awaits_all_voters() || self.untrusted) && is_any_behind;
        let can_count =
            |peer: &Progress| links.is_up(peer.id.node) && !is_behind(peer) && !awaits_readmission(peer);
        let is_hopeless = |peer: &Progress| !can_count(peer) || peer.heard && peer.log_only_after.is_some();
        let can_seal =
            leader.serving || leader.members.majority(|id| leader.progress(id).is_none_or(can_count));
        self.is_log_only() && (!can_seal || leader.voters().all(is_hopeless))
    }
}
