//! The hand-over to a streamed copy, for a follower that the log cannot catch up.
//!
//! The host moves the blocks. They show only entries that are applied on the leader, and so final.
//! A half-received copy therefore leaves the follower's old checkpoint valid, and it stays a voter.

use parvol_types::limits::MAX_COUNTER;
use parvol_types::version::Level;
use parvol_types::{EntryId, Index, ReplicaId, Term};

use super::echoes::chain_after;
use super::{Group, Role};
use crate::entry_hashes::HASHED_WINDOWS;
use crate::{Checkpoint, CommitInfo, Entry, EntryHashes, IndexSet, Reset, Stage};

impl Group {
    /// The slot after which a resync must bring this replica every change. Entries that some voter lacks may be on
    /// a branch of a fork that no [comparison](Self::compare_before_resync) has shown.
    pub fn resync_since(&self) -> Index {
        if planted!(self.settings, ResyncAfterApplied) {
            return self.blocks_through();
        }
        // An earlier leader may have been on another branch.
        let resynced = if self.last_resync.term == self.term { self.last_resync.index } else { Index(0) };
        self.blocks_through().min(self.unforked_through.max(resynced))
    }

    /// Whether a resync must also replace the blocks that *it* has changed after that slot. The leader's branch may
    /// never have touched them. False only for planted faults.
    pub fn resyncs_own_changes(&self) -> bool {
        self.is_mending() || self.is_log_only() || !planted!(self.settings, ResyncOnlyLeadersChanges)
    }

    /// Keeps what the replica knew of that before it was reopened.
    pub fn recall_unforked_prefix(&mut self, earlier: &Self) {
        (self.unforked_through, self.last_resync) = (earlier.unforked_through, earlier.last_resync);
    }

    /// A leader's word holds only for a follower whose log it can compare with its own.
    pub(super) fn note_unforked_prefix(&mut self, commit_info: &CommitInfo) {
        if self.log.accepted.known.prefix() >= commit_info.base {
            self.has_unsaved_copies |= self.unforked_through < self.log.base.min(commit_info.stored_by_all);
            self.unforked_through = self.unforked_through.max(commit_info.stored_by_all);
        }
    }

    /// Call this before it releases the entries through a slot.
    pub(super) fn keep_hashes_through(&mut self, slot: Index) {
        let kept = std::mem::take(&mut self.released_hashes);
        self.released_hashes = self.add_hashes(kept, slot);
    }

    /// Adds those of the first entries that some voter may lack, as far as the log has them, and no further than `last`.
    fn add_hashes(&self, mut hashes: EntryHashes, last: Index) -> EntryHashes {
        // A leader can name any slot.
        let after = self.unforked_through.min(Index(MAX_COUNTER));
        let last = last.min(Index(after.0 + HASHED_WINDOWS * self.settings.window));
        let is_covered = |entry: &&Entry| entry.id.index <= last && self.settings.level >= Level::FOURTH;
        let entries = self.log.after(self.log.base.max(after)).take_while(is_covered);
        hashes.advance(after, entries.map(|entry| (entry.id.index, chain_after(0, entry))));
        hashes
    }

    /// What a leader shows a follower at the start of a resync. It has applied those entries, so a majority has held them.
    /// It leaves out the slots that the follower has not reached, which are nearly all, and would clog a slow link.
    pub fn hashes_for_resync(&self, to: ReplicaId) -> EntryHashes {
        let peer = if let Role::Leader(leader) = &self.role { leader.progress(to) } else { None };
        // Until a follower has answered again, nothing is known of what it holds.
        let last = peer.filter(|it| it.heard).map_or(Index(u64::MAX), |it| it.last_acked);
        self.add_hashes(self.released_hashes.clone(), self.log.applied.prefix()).through(last)
    }

    /// Takes those hashes, just before [`begin_resync`](Self::begin_resync). If this replica has another entry under one of
    /// their names, its branch is the odd one. It is then set aside, and refuses the resync.
    pub fn compare_before_resync(&mut self, term: Term, theirs: &EntryHashes) {
        if term != self.term || self.stage() == Stage::Unaware || self.is_leader() || self.is_set_aside() {
            return;
        }
        let mine = self.add_hashes(self.released_hashes.clone(), Index(u64::MAX));
        let own_name = |slot| self.log.accepted.term_history.entry_at(slot);
        let is_rival = |slot| own_name(slot).is_some_and(|id| self.leaders_term_history().keeps(id));
        if mine.differences(theirs).any(is_rival) && !planted!(self.settings, ResyncUnseen) {
            self.set_aside();
        }
    }

    /// Agrees to take the blocks that changed after `since` from a leader whose checkpoint is at
    /// `through`. It replaces any copy under way, and nothing is applied until it ends.
    pub fn begin_resync(&mut self, from: ReplicaId, term: Term, since: Index, through: Index) -> bool {
        let applied = self.log.applied.prefix();
        let is_news = applied < through || applied == through && (self.is_log_only() || self.is_mending());
        let is_unchecked =
            self.stage() == Stage::Unaware && self.must_see_offer_first() || self.is_set_aside();
        if term != self.term || since > self.blocks_through() || !is_news || is_unchecked {
            return false;
        }
        let Some(follower) = self.hear_leader(from) else { return false };
        follower.resync = Some(through);
        // The blocks may be older than an entry that was applied past a hole. Apply it again.
        self.log.rewind();
        true
    }

    /// The copy that it has just agreed to will set blocks back to the snapshot of this slot, and renew them only later.
    /// If it has applied more than that, it is log-only until a copy has ended. The host carries out the effects
    /// before it changes any block.
    pub fn expect_blocks_of(&mut self, freeze: Index) {
        if freeze < self.blocks_through()
            && let Role::Follower(follower) = &mut self.role
        {
            follower.owes_ack = true;
            self.log_only_after = Some(Index(freeze.0.saturating_sub(1)));
            self.save(true);
        }
    }

    /// Whether the blocks of the last copy that it agreed to may still be installed.
    pub fn is_receiving_resync(&self) -> bool {
        matches!(&self.role, Role::Follower(follower) if follower.resync.is_some())
    }

    /// Gives up on a copy.
    pub fn abandon_resync(&mut self) {
        if let Role::Follower(follower) = &mut self.role {
            follower.resync = None;
        }
    }

    /// A leader may give a copy up without a word, and then sends the log if that can serve.
    pub(super) fn abandon_needless_resync(&mut self) {
        if self.stage() == Stage::Joined
            && !self.is_log_only()
            && let Role::Follower(follower) = &mut self.role
        {
            follower.resync.take_if(|through| *through <= self.log.accepted.stored.prefix());
        }
    }

    /// Whether it holds an entry with an undamaged payload, which a copy therefore need not find room for.
    pub fn holds_sound(&self, id: EntryId) -> bool {
        self.log.sound(id).is_some()
    }

    /// All blocks are installed, as ordered disk effects. If the checkpoint has an intent, its
    /// payload comes with this call. Returns whether the checkpoint was taken.
    pub fn finish_resync(&mut self, checkpoint: Checkpoint) -> bool {
        self.take_checkpoint(checkpoint, None)
    }

    pub(super) fn take_checkpoint(&mut self, checkpoint: Checkpoint, log_only_after: Option<Index>) -> bool {
        let Role::Follower(follower) = &mut self.role else { return false };
        if follower.resync.take() != Some(checkpoint.index)
            || !checkpoint.is_well_formed(self.settings.chunk_bytes)
        {
            return false;
        }
        follower.owes_ack = true;
        follower.edges.drop_before(checkpoint.index.next());
        if self.chunk_state.snapshots.contradicts(&checkpoint.chunk_state.snapshots) {
            // Its layers ended elsewhere, so a snapshot may now hold later writes, which no piece has replaced (C21).
            if let Some(source) = self.leaders_provenance(checkpoint.index) {
                self.start_again_from(Reset { incarnation: self.incarnation, checkpoint, source });
            }
            return false;
        }
        self.finish_mending(checkpoint.index);
        self.note_checkpoint(&checkpoint);
        (self.chunk_state, self.log_only_after) = (checkpoint.chunk_state, log_only_after);
        (self.log.applied, self.log.base) = (IndexSet::through(checkpoint.index), checkpoint.index);
        self.log.review();
        // They may be of a branch that the resync has replaced.
        self.released_hashes = EntryHashes::default();
        if log_only_after.is_none() {
            self.last_resync = EntryId { index: checkpoint.index, term: self.term };
        }
        if let Some(intent) = self.chunk_state.intent.filter(|_| log_only_after.is_none()) {
            self.log.release_rival_of(&intent.to_entry(), &mut self.effects);
            self.append(intent.to_entry());
        }
        self.save(true);
        self.release();
        true
    }

    /// An [`Effect::Copy`](crate::Effect::Copy) of this term is over, well or badly.
    pub fn handle_resync_ended(&mut self, to: ReplicaId) {
        if let Role::Leader(leader) = &mut self.role
            && let Some(peer) = leader.follower(to)
        {
            peer.resyncing = false;
            peer.has_tried_mend |= peer.diverged.take().is_some();
            peer.start_over();
        }
    }
}
