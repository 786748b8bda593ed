//! A replica gives up data only if a majority without it has synced that data.
//!
//! A reset (see `divergence`) removes all that a follower holds, and the leader decides that alone.
//!
//! Cutting a copy short (see `log_only`) removes one copy of whatever the follower held. The decision has
//! two halves, and each is made by the replica that has the facts. The leader names a slot through which the
//! others hold everything. The follower refuses if it would give up anything after that slot.
//!
//! | The leader counts a voter that is | as holding everything through |
//! |---|---|
//! | the follower in question | nothing |
//! | the leader itself | its synced prefix |
//! | log-only, if the follower is complete | nothing |
//! | silent in this term, if the follower is untrusted | nothing |
//! | joined | the prefix that it has acknowledged |
//! | absent, or still joining | the last durable prefix that it reported, in any term |
//!
//! | A follower that is | would give up, through the copy's checkpoint, |
//! |---|---|
//! | complete | its blocks and its entries, damaged or not |
//! | log-only | its entries, damaged or not |
//! | an untrusted replica | every slot, since it may have held any |
//!
//! Two followers cannot each rely on the other, however old the leader's knowledge is. The first lacks
//! a committed entry, or it would need no copy. So the second has that entry, and refuses, unless its disk was
//! rolled back. It is then an untrusted replica, which is of no use until every voter answers anyway.
//! One that an owner has vouched for counts as trusted here, or a full one could never join. But if it holds less
//! than it once reported, a silent voter counts only if it is known to have lacked nothing.

use parvol_types::{Index, ReplicaId};

use super::leadership::{Leader, Progress};
use super::{Group, Role};
use crate::log::Log;
use crate::{Checkpoint, CommitInfo, IndexSet, Links, PeerCopies, Stage};

impl Progress {
    /// The slot through which it is known to have synced everything. An untrusted replica's acks are good for this,
    /// since they tell what is on its disk now.
    fn held_through(&self, copies: &PeerCopies) -> Index {
        let acknowledged = if self.stage == Stage::Joined { self.stored.prefix() } else { Index(0) };
        acknowledged.max(copies.through(self.id))
    }

    /// Whether its acks show that it would refuse to skip the blocks of this checkpoint. They may be late
    /// or leave entries out, so the answer only saves asking in vain.
    fn would_refuse(&self, checkpoint: Index, held_twice_through: Index) -> bool {
        let released = if self.log_only_after.is_some() { self.base } else { Index(0) };
        let next_held = self.stored.next_not_in(&IndexSet::default(), released.max(held_twice_through));
        self.stage == Stage::Unaware
            || self.awaits_all_voters() && checkpoint > held_twice_through
            || self.refused_for > held_twice_through
            || next_held.is_some_and(|slot| slot <= checkpoint)
    }
}

impl Leader {
    /// The committed slot through which the leader itself has synced every entry. Followers may commit
    /// an entry first, and the leader then applies it before its own write has finished.
    pub(super) fn stored_here(&self, log: &Log) -> Index {
        log.accepted.stored.prefix().min(self.committed.prefix())
    }

    /// A voter other than `to` that holds more than the leader has synced. If the leader comes back behind
    /// and full while that voter is away, `to` leads, and has no other way to know what that voter holds.
    pub(super) fn voter_ahead(
        &self,
        to: ReplicaId,
        log: &Log,
        copies: &PeerCopies,
    ) -> Option<(ReplicaId, Index)> {
        let others = self.voters().filter(|other| other.id != to);
        others
            .map(|other| (other.id, copies.through(other.id)))
            .find(|&(_, through)| through > self.stored_here(log))
    }

    /// Whether a majority is complete without a follower that has diverged. Only a rollback makes a replica diverge for
    /// good, and the earlier reports of a voter that was rolled back are void. So a voter that can be asked must have joined.
    fn has_complete_majority_without(&self, follower: &Progress, links: &impl Links) -> bool {
        let is_complete = |other: &Progress| {
            let is_absent = other.incarnation.is_none() && !links.is_up(other.id.node);
            other.id != follower.id
                && other.log_only_after.is_none()
                && other.diverged.map_or(other.stage == Stage::Joined || is_absent, |(it, _)| !it.is_log_only)
        };
        self.members.majority(|id| self.progress(id).is_none_or(is_complete))
    }

    /// The slot through which a log-only follower may release its entries.
    pub(super) fn stored_by_others(&self, peer: &Progress, log: &Log, copies: &PeerCopies) -> Index {
        if peer.log_only_after.is_none() {
            return Index(0);
        }
        let others = self.voters().filter(|other| other.id != peer.id);
        others.map(|other| other.held_through(copies)).fold(self.stored_here(log), Index::min)
    }
}

impl Group {
    /// The leader's half: the slot through which a majority without `to` is known to have synced everything.
    /// Among four voters, that leaves two copies whichever of them is removed next.
    pub fn held_twice_through(&self, to: ReplicaId) -> Index {
        let Role::Leader(leader) = &self.role else { return Index(0) };
        let Some(follower) = leader.progress(to) else { return Index(0) };
        // No entry is committed with the help of a learner.
        if !leader.members.has_voter(to) {
            return leader.last;
        }
        leader.members.majority(|id| match leader.progress(id) {
            _ if id == to => Index(0),
            None if planted!(self.settings, CutShortBeforeOwnSync) => leader.last,
            Some(_) if planted!(self.settings, CutShortWithoutOtherVoter) => leader.last,
            None => self.log.accepted.stored.prefix(),
            Some(other) if other.log_only_after.is_some() && follower.log_only_after.is_none() => Index(0),
            // Otherwise each of two that have diverged would wait for the other.
            Some(Progress { diverged: Some((_, other)), .. }) if follower.diverged.is_some() => {
                other.all_through
            }
            Some(other) if self.may_have_relied_on(other, follower) => Index(0),
            Some(other) => other.held_through(&self.peer_copies),
        })
    }

    /// Whether a voter that is silent in this term may have given up its blocks because `follower` held an entry
    /// that it has since forgotten.
    fn may_have_relied_on(&self, voter: &Progress, follower: &Progress) -> bool {
        let has_forgotten = follower.untrusted
            && follower.stage != Stage::Unaware
            && follower.stored.prefix() < self.peer_copies.through(follower.id);
        let was_behind = self.peer_copies.through(voter.id) < self.log.applied.prefix();
        voter.incarnation.is_none() && (follower.awaits_all_voters() || has_forgotten && was_behind)
    }

    /// Whether a follower has diverged, and a majority of complete replicas without it has synced all that it may hold
    /// of this term history.
    pub(super) fn may_erase(&self, follower: &Progress, links: &impl Links) -> bool {
        let (Role::Leader(leader), Some((_, holding))) = (&self.role, follower.diverged) else {
            return false;
        };
        self.held_twice_through(follower.id)
            >= holding.none_after.min(self.log.accepted.term_history.sealed())
            && leader.has_complete_majority_without(follower, links)
            || planted!(self.settings, ResetAnyDiverged)
    }

    /// Whether a follower's mend may be cut short like any other resync.
    pub(super) fn may_cut_mend_short(
        &self,
        leader: &Leader,
        follower: &Progress,
        links: &impl Links,
    ) -> bool {
        // A mend may lack no entry, so nothing else keeps two followers from relying on each other.
        let is_alone =
            leader.voters().all(|it| it.id == follower.id || it.diverged.is_none() && !it.resyncing);
        let blocks_through = follower.log_only_after.unwrap_or(follower.applied);
        // A leader trusts blocks that reach its last checkpoint, so a later resync would not replace those.
        blocks_through < self.log.applied.prefix()
            && (follower.log_only_after.is_some()
                || is_alone && leader.has_complete_majority_without(follower, links))
    }

    /// Whether the host may erase this replica's blocks, because they are no copy of anything: it was reset, or its log
    /// still has every entry.
    pub fn may_erase_blocks(&self) -> bool {
        self.blocks_through() == Index(0)
    }

    /// Whether a follower is likely to agree to skip the blocks of a checkpoint at the applied prefix.
    pub(super) fn expects_consent(&self, peer: &Progress) -> bool {
        !peer.would_refuse(self.log.applied.prefix(), self.held_twice_through(peer.id))
    }

    /// The follower's half: whether it agrees to take a checkpoint without the blocks that go with it.
    /// If not, its acks say why, and the leader goes on with a whole copy.
    pub(super) fn consent_to_skip_blocks(
        &mut self,
        checkpoint: &Checkpoint,
        held_twice_through: Index,
    ) -> bool {
        let checkpoint = checkpoint.index;
        // The leader may not have heard yet that this is a mend.
        if self.is_mending() && self.blocks_through() >= checkpoint {
            return false;
        }
        let in_blocks = if self.is_log_only() { Index(0) } else { self.log.applied.prefix() };
        let last_held = in_blocks.max(self.log.last_entry_through(checkpoint));
        // It cannot tell which of its entries matter before it has seen the leader's term history.
        let is_unaware = self.stage() == Stage::Unaware;
        let is_in_doubt = self.untrusted && self.vouch.as_ref().is_none_or(|vouch| self.term < vouch.term);
        let Role::Follower(follower) = &mut self.role else { return false };
        follower.owes_ack = true;
        if last_held > held_twice_through && !is_unaware {
            follower.refused_for = follower.refused_for.max(last_held);
        }
        (if is_in_doubt || is_unaware { checkpoint } else { last_held }) <= held_twice_through
    }

    pub(super) fn note_follower_copies(&mut self) {
        let Role::Leader(leader) = &self.role else { return };
        for peer in &leader.followers {
            // A restart would drop the entries of a term history that it has yet to accept.
            let stored = if peer.stage == Stage::Joined { peer.stored.prefix() } else { peer.synced };
            let through = stored.min(leader.committed.prefix());
            let is_news = self.peer_copies.note(peer.id, peer.log_only_after.is_none().then_some(through));
            self.has_unsaved_copies |= is_news && self.chunk_state.members.has_voter(peer.id);
        }
    }

    pub(super) fn note_copies_in(&mut self, leader: ReplicaId, commit_info: &CommitInfo) {
        self.note_unforked_prefix(commit_info);
        let voter = commit_info.stored_by_voter.map(|(id, through)| (id, Some(through)));
        let voter = voter.filter(|&(id, _)| id != self.me && self.chunk_state.members.has_voter(id));
        for (id, through) in voter.into_iter().chain([(leader, commit_info.stored_by_leader)]) {
            self.has_unsaved_copies |=
                self.peer_copies.note(id, through) && self.chunk_state.members.has_voter(id);
        }
    }
}
