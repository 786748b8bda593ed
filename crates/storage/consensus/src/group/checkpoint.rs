//! Saving state, and letting go of entries that nobody needs.

use parvol_types::{EntryId, Index, Range, ReplicaId};

use super::leadership::Progress;
use super::{Group, Role};
use crate::{Body, Checkpoint, Demand, Effect, Entry, HardState, Links, Stage, Unforked};

impl Group {
    /// The state at the applied prefix. Blocks that are read after this call go with it.
    pub fn checkpoint(&self) -> Checkpoint {
        Checkpoint { index: self.log.applied.prefix(), chunk_state: self.chunk_state.clone() }
    }

    /// The ranges of the entries that are applied although they come after the checkpoint.
    pub fn applied_past_prefix(&self) -> impl Iterator<Item = Range> {
        // Only a planted fault applies any other kind so early, and a fence's range is too long to list.
        let later = self.log.after(self.log.applied.prefix()).filter(|entry| entry.action.may_pass_holes());
        later.filter(|entry| self.log.applied.contains(entry.id.index)).map(|entry| entry.action.footprint())
    }

    /// The entries that it holds after a slot, in order.
    pub fn entries_after(&self, slot: Index) -> impl Iterator<Item = &Entry> {
        self.log.after(slot)
    }

    /// The payload of the entries that it holds.
    pub fn retained_bytes(&self) -> u64 {
        self.log.payload_bytes()
    }

    /// The slots from the first that it has not released to the last that it has filled.
    pub fn held_slots(&self) -> std::ops::Range<Index> {
        self.log.base.next()..self.log.accepted.known.last().next()
    }

    /// Whether it is a follower that can apply and release each entry once that is committed.
    pub fn releases_as_it_applies(&self) -> bool {
        matches!(&self.role, Role::Follower(follower) if follower.resync.is_none())
            && self.stage() == Stage::Joined
            && !self.is_log_only()
    }

    /// The room that a replica needs to store the entries that this one has yet to apply.
    pub fn unapplied_bytes(&self) -> u64 {
        let demands = self.log.after(self.log.applied.prefix()).filter_map(|entry| entry.action.demand());
        demands.map(Demand::bytes).sum()
    }

    /// Says whether the host bounds the writes that a follower has yet to store. The log then keeps all that the follower has
    /// been sent, even beyond its own bounds.
    pub fn set_paced(&mut self, follower: ReplicaId, is_paced: bool) {
        if let Role::Leader(leader) = &mut self.role
            && let Some(peer) = leader.follower(follower)
        {
            peer.is_paced = is_paced;
        }
    }

    /// Releases every applied entry, for a host that is short of memory. A follower that needed one
    /// gets a copy instead.
    pub fn compact(&mut self) {
        if self.can_compact() {
            self.checkpoint_and_release(self.log.applied.prefix());
        }
    }

    /// Releases the entries that no member needs, without waiting for a checkpoint to be due.
    pub fn release_unneeded(&mut self) {
        if self.log.base < self.releasable() {
            self.checkpoint_now();
        }
    }

    /// Whether it holds any entry that [`compact`](Self::compact) would release.
    pub fn can_compact(&self) -> bool {
        self.log.base < self.log.applied.prefix() && !self.is_log_only()
    }

    /// Whether [`make_room`](Self::make_room) could do anything.
    pub fn can_make_room(&self) -> bool {
        self.can_compact() || self.leader_to_ask_for_commits().is_some() || self.may_be_removed()
    }

    /// An idle leader tells of its last commits only after a long wait, and until then a follower keeps
    /// both those entries and the blocks that they replace.
    fn leader_to_ask_for_commits(&self) -> Option<ReplicaId> {
        let Role::Follower(follower) = &self.role else { return None };
        let could_apply =
            follower.resync.is_none() && self.log.applied.prefix() < self.log.accepted.stored.prefix();
        follower.leader.filter(|_| could_apply && self.stage() == Stage::Joined)
    }

    /// Like [`compact`](Self::compact), for a host that is short of space. It keeps the entries that
    /// are on their way to a follower.
    pub fn make_room(&mut self, links: &impl Links) {
        self.ask_if_removed(links);
        if let Some(leader) = self.leader_to_ask_for_commits() {
            self.send(leader, Body::PreVote(self.log_position().0));
        }
        let followers = if let Role::Leader(leader) = &self.role { &leader.followers[..] } else { &[] };
        let served =
            followers.iter().filter(|peer| peer.is_within_log(self.log.base, links) && !peer.resyncing);
        let through = served.map(|peer| peer.stored.prefix()).fold(self.log.applied.prefix(), Index::min);
        if self.can_compact() && self.log.base < through {
            self.checkpoint_and_release(through);
        }
    }

    pub(super) fn checkpoint_if_due(&mut self) {
        let entries = self.log.applied.prefix().0 - self.saved_index.0;
        if entries >= self.settings.checkpoint_entries || self.unsaved_bytes >= self.settings.checkpoint_bytes
        {
            self.checkpoint_now();
        }
    }

    pub(super) fn checkpoint_now(&mut self) {
        if self.can_checkpoint() {
            self.checkpoint_and_release(self.releasable());
        }
    }

    pub(super) fn can_checkpoint(&self) -> bool {
        self.saved_index < self.log.applied.prefix()
            || self.log.base < self.releasable()
            || self.has_unsaved_copies
    }

    /// Entries are kept until every member has them, within bounds: a laggard must not pin the log.
    fn releasable(&self) -> Index {
        let unneeded = match &self.role {
            // It cannot send a copy, so only its log could bring an absent voter up to date.
            Role::Follower(follower) if self.is_log_only() => follower.stored_by_others,
            _ if self.is_log_only() => Index(0),
            Role::Leader(leader) => {
                // The checksums in acks that are still to come may cover whatever their sender has not applied.
                let awaits_acks = leader.committed.prefix() < leader.last;
                let needed_after = |peer: &Progress| match awaits_acks {
                    true => peer.stored.prefix().min(peer.applied),
                    false => peer.stored.prefix(),
                };
                let everywhere = leader.followers.iter().map(needed_after).min();
                let bound = self.log.base_within(self.settings.retain_entries, self.settings.retain_bytes);
                let bound = bound.min(self.log.applied.prefix());
                // A resync would only repeat what is on its way, and flow control bounds that.
                let is_served =
                    |peer: &&Progress| peer.is_paced && peer.sent >= bound && !peer.is_short_of_room();
                let served = leader.followers.iter().filter(is_served).map(|peer| peer.stored.prefix());
                everywhere.unwrap_or_default().max(served.fold(bound, Index::min))
            }
            Role::Follower(follower) => follower.leader_base,
            Role::Candidate(_) => Index(0),
        };
        unneeded.min(self.log.applied.prefix())
    }

    pub(super) fn checkpoint_and_release(&mut self, through: Index) {
        if let Role::Leader(leader) = &mut self.role {
            leader.followers.iter_mut().for_each(|peer| peer.keep_room_for_sent(&self.log, through));
            leader.chain.iter_mut().for_each(|chain| chain.release(through));
        }
        self.keep_hashes_through(through);
        self.log.base = self.log.base.max(through);
        self.forget_old_terms();
        self.save(false);
        self.release();
    }

    /// An entry can be released before it is synced, and then arrive again. An idle group would keep that copy.
    pub(super) fn release_if_late(&mut self, id: EntryId) {
        if id.index <= self.log.base
            && self.log.sound(id).is_some()
            && self.chunk_state.intent.is_none_or(|intent| intent.entry != id)
        {
            self.save(false);
            self.release();
        }
    }

    /// Call this only after saving a checkpoint that covers the base and the present intent.
    pub(super) fn release(&mut self) {
        assert!(self.log.base <= self.saved_index, "entries are released only behind a saved checkpoint");
        self.log.release(self.chunk_state.intent.map(|intent| intent.entry), &mut self.effects);
    }

    pub(super) fn state(&self) -> HardState {
        HardState {
            term: self.term,
            untrusted: self.untrusted,
            term_history: self.log.accepted.term_history.clone(),
            base: self.log.base,
            checkpoint: self.checkpoint(),
            log_only_after: self.log_only_after,
            peer_copies: self.peer_copies.clone(),
            foreign: self.foreign.clone(),
            marks: self.marks,
            unforked: Unforked::new(self.unforked_through, self.log.base, &self.released_hashes),
        }
    }

    pub(super) fn save(&mut self, urgent: bool) {
        self.absorb_foreign();
        let members = &self.chunk_state.members;
        self.peer_copies.retain(|id| members.all().any(|member| member == id));
        self.check_applied_is_committed();
        let state = self.state();
        (self.saved_index, self.unsaved_bytes, self.has_unsaved_copies) = (state.checkpoint.index, 0, false);
        if urgent {
            (self.unsaved, self.synced) = (self.unsaved + 1, state.checkpoint.index);
        }
        self.effects.push(Effect::Save { state: Box::new(state), urgent });
    }
}
