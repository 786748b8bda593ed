//! A replica *diverges* when a term history drops an entry that its blocks or its chunk state show.
//!
//! The entry was committed with the help of a disk that was then restored. An owner has vouched for that disk because the
//! answer never counted, or the operator has trusted it by mistake. Both start a [period], so only entries of an earlier one
//! than the term history's are in question. A replica that cannot rule it out does not join.
//! It is mended if it can be (see `mending`). Otherwise it is *reset*, once `redundancy` allows that: it drops all that it has,
//! takes the leader's checkpoint as a log-only untrusted replica, and is sent every block.
//!
//! | A replica may show | It knows them by |
//! |---|---|
//! | entries that it has applied | `log.applied` |
//! | entries that it applied before a restart or a rewind | `log.once_applied`, and the entries that it holds |
//! | entries that another replica applied, after a copy or a repair | `foreign`, which is saved before the blocks |

use parvol_types::limits::MAX_INDEX_SET_SPAN;
use parvol_types::{Incarnation, Index, ReplicaId, Term};

use super::apply::is_unblocked;
use super::leadership::Progress;
use super::{Group, Role};
use crate::log::Log;
use crate::vouch::period;
use crate::{
    Action, Body, Effect, Entry, Holding, IndexSet, Links, PeerCopies, Provenance, Reset, Stage, TermHistory,
    Voter,
};

impl Group {
    /// Says, just after [`open`](Self::open), that no block has a higher stamp than this. Until then the group
    /// assumes that it may have applied any entry that it holds.
    pub fn note_highest_stamp(&mut self, stamp: Index) {
        self.last_stamped = self.log.at(stamp).map(|entry| entry.id).filter(|_| self.foreign.is_none());
        // Not every command leaves a stamp.
        let is_done = |entry: &&Entry| matches!(entry.action, Action::Command(seq, _, _) if self.chunk_state.done.contains(seq));
        let last_done = self.log.after(self.log.applied.prefix()).filter(is_done).last();
        let highest = last_done.map_or(stamp, |entry| entry.id.index.max(stamp));
        self.log.once_applied = self.log.once_applied.min(highest);
    }

    /// What this replica's blocks and chunk state may show, for another replica that is to take some of them.
    pub fn provenance(&self) -> Provenance {
        let own = self.log.accepted.term_history.provenance(self.maybe_applied().last());
        self.foreign.filter(|foreign| foreign.last.index >= own.last.index).unwrap_or(own)
    }

    /// The same for the applied prefix alone.
    pub(super) fn applied_provenance(&self) -> Provenance {
        let (index, accepted) = (self.log.applied.prefix(), &self.log.accepted.term_history);
        match self.foreign.filter(|&foreign| !accepted.continues(foreign) && period(self.term) > Term(0)) {
            // The prefix may have come with a copy, from a term history that it has not accepted.
            Some(foreign) if foreign.last.index == index => foreign,
            Some(_) => Provenance::default(),
            None => accepted.provenance(index),
        }
    }

    /// Returns whether blocks from a replica of this [provenance](Self::provenance) may repair this one's.
    /// If so, the host carries out the effects so far before it installs them.
    pub fn admit_repair(&mut self, source: Provenance) -> bool {
        let is_of_this_period = |it: Provenance| period(it.last.term) == period(self.term);
        let agrees = self.log.accepted.term_history.continues(source)
            || is_of_this_period(source) && is_of_this_period(self.provenance());
        let is_admitted = source.is_well_formed() && agrees && !self.is_mending();
        if is_admitted {
            self.note_foreign(source);
        }
        is_admitted
    }

    /// The copy under way is about to bring something of this slot. The host carries out the effects so far
    /// before it installs that.
    pub fn note_copied(&mut self, stamp: Index) {
        if self.is_mending() && !planted!(self.settings, ForgetUnfinishedMend) {
            self.note_mended(stamp);
        } else if let Some(source) = self.leaders_provenance(stamp)
            && !planted!(self.settings, ForgetCopiedBlocks)
        {
            self.note_foreign(source);
        }
    }

    pub(super) fn leaders_provenance(&self, slot: Index) -> Option<Provenance> {
        let source = self.log.offered.as_deref().unwrap_or(&self.log.accepted).term_history.provenance(slot);
        source.is_well_formed().then_some(source)
    }

    pub(super) fn note_foreign(&mut self, source: Provenance) {
        let noted = self.foreign.map_or(Index(0), |foreign| foreign.last.index);
        if source.last.index > noted.max(self.log.applied.prefix()) {
            self.foreign = Some(source);
            self.save(false);
        }
    }

    /// Drops the note of foreign blocks once the applied prefix and the accepted term history say as much.
    pub(super) fn absorb_foreign(&mut self) {
        let Log { applied, accepted, .. } = &self.log;
        self.foreign.take_if(|it| it.last.index <= applied.prefix() && accepted.term_history.continues(*it));
    }

    /// Restates what it knows in the terms of a term history that it is about to accept.
    pub(super) fn carry_over_to(&mut self, term_history: &TermHistory) {
        // It has won an election in the middle of a mend, so its blocks are the chunk's.
        if self.foreign.is_some_and(Provenance::is_mixed) {
            self.foreign = Some(term_history.provenance(term_history.sealed()));
        } else if let Some(foreign) = &mut self.foreign
            && foreign.term_history <= term_history.term()
            && term_history
                .term_at(foreign.last.index)
                .is_none_or(|term| [term, Term(0)].contains(&foreign.last.term))
        {
            *foreign = term_history.provenance(foreign.last.index);
        }
        let Log { applied, accepted, .. } = &self.log;
        self.peer_copies.lower(applied.prefix(), |through| {
            term_history.may_drop(accepted.term_history.provenance(through))
        });
    }

    /// The slots that it has applied, or could have before a restart or a rewind.
    pub(super) fn maybe_applied(&self) -> IndexSet<Index> {
        let (mut slots, term_history) = (self.log.applied.clone(), &self.log.accepted.term_history);
        for entry in
            self.log.after(slots.prefix()).take_while(|entry| entry.id.index <= self.log.once_applied)
        {
            while term_history.skips(slots.prefix().next()) {
                slots.insert(slots.prefix().next());
            }
            if is_unblocked(entry, &slots) && slots.reaches(entry.id.index, MAX_INDEX_SET_SPAN) {
                slots.insert(entry.id.index);
            }
        }
        slots
    }

    /// Whether `term_history` may drop something that this replica shows. It is known to agree with the accepted
    /// term history through `agreed`.
    pub(super) fn diverges_after(
        &self,
        mut agreed: Index,
        maybe_applied: IndexSet<Index>,
        term_history: &TermHistory,
    ) -> bool {
        if period(term_history.term()) == Term(0) || planted!(self.settings, JoinDespiteDivergence) {
            return false;
        }
        let (prefix, accepted) = (self.log.applied.prefix(), &self.log.accepted.term_history);
        // The prefix may have come with a copy. Any other slot was applied on the word of a leader that it had joined.
        let keeps_the_rest = accepted
            .term_at(prefix.next())
            .is_some_and(|oldest| term_history.has_election_after(accepted.term(), oldest));
        let mut shown = if keeps_the_rest { IndexSet::through(prefix) } else { maybe_applied };
        match self.foreign {
            Some(foreign) if self.may_ignore_holes_in(foreign, term_history) => {}
            Some(foreign) if accepted.continues(foreign) => {
                shown.extend(&IndexSet::through(foreign.last.index))
            }
            Some(foreign) if term_history.may_drop(foreign) => return true,
            Some(foreign) => agreed = agreed.max(foreign.last.index),
            None => {}
        }
        shown.last() > agreed
            && term_history.may_drop(accepted.provenance(shown.last()))
            && !term_history.agrees_on(&shown, accepted)
    }

    /// Whether it is log-only, and `term_history` drops at most some writes and trims of `foreign` that the chunk state
    /// does not show. Nothing reads its blocks until a resync has replaced all that changed in them.
    fn may_ignore_holes_in(&self, foreign: Provenance, term_history: &TermHistory) -> bool {
        let accepted = &self.log.accepted.term_history;
        let is_kept = |slot| accepted.entry_at(slot).is_some_and(|id| term_history.keeps(id));
        self.is_log_only()
            && accepted.continues(foreign)
            && self.chunk_state.ahead.slots().chain([foreign.last.index]).all(is_kept)
    }

    /// It takes the leader's checkpoint at this slot. A note of later blocks must not suggest that this prefix is of the
    /// accepted term history, if the leader's has made no-ops in it.
    pub(super) fn note_checkpoint(&mut self, index: Index) {
        self.note_copied(index);
        let accepted = &self.log.accepted.term_history;
        if let Some(foreign) = self.foreign.filter(|&it| it.last.index >= index && accepted.continues(it))
            && self.leaders_provenance(index).is_some_and(|prefix| !accepted.continues(prefix))
            && self.log.offered.as_ref().is_some_and(|it| it.term_history.keeps(foreign.last))
        {
            self.foreign = self.leaders_provenance(foreign.last.index);
        }
    }

    pub(super) fn diverges_from(&self, offered: &TermHistory) -> bool {
        self.diverges_after(Index(0), self.maybe_applied(), offered)
    }

    /// The same for a candidate's own term history, which succeeds the accepted one.
    pub(super) fn has_merged_away_its_own(&self, merged: &TermHistory) -> bool {
        self.diverges_after(self.log.accepted.term_history.sealed(), self.maybe_applied(), merged)
    }

    /// Whether it must compare its past with the leader's term history before it takes any of the leader's blocks.
    pub(super) fn could_diverge(&self) -> bool {
        period(self.provenance().last.term) < period(self.term)
    }

    /// Whether it has refused its leader's term history, and cannot be mended.
    pub fn awaits_reset(&self) -> bool {
        matches!(&self.role, Role::Follower(follower) if follower.has_diverged) && !self.is_mending()
    }

    /// Says that it has diverged.
    pub(super) fn refusal_of(&self, offered: &TermHistory) -> Body {
        Body::DivergedHolding(self.as_voter(), self.holding_of(offered))
    }

    fn holding_of(&self, offered: &TermHistory) -> Holding {
        let (prefix, accepted) = (self.log.applied.prefix(), &self.log.accepted.term_history);
        let prefix_within = |term| offered.end_of(term).map_or(prefix, |end| end.min(prefix));
        // A resync may have brought some of the prefix, from a later term history.
        let is_prefix_own = self.foreign.is_none_or(|foreign| accepted.continues(foreign));
        let mut all_through = prefix_within(accepted.term());
        let in_blocks = self.blocks_through().min(if is_prefix_own { all_through } else { prefix });
        let is_synced = |slot| {
            self.log.accepted.stored.contains(slot)
                && accepted.entry_at(slot).is_some_and(|id| offered.keeps(id))
        };
        all_through = all_through.min(self.log.accepted.stored.prefix());
        while offered.skips(all_through.next()) || is_synced(all_through.next()) {
            all_through = all_through.next();
        }
        let ids = self.log.after(self.blocks_through()).map(|entry| entry.id);
        let last = ids.filter(|&id| id.index <= offered.base() || offered.keeps(id)).last();
        Holding { all_through, none_after: last.map_or(in_blocks, |id| id.index) }
    }

    pub(super) fn on_diverged(&mut self, from: ReplicaId, voter: Voter, holding: Holding) {
        if let Role::Leader(leader) = &mut self.role
            && let Some(peer) = leader.follower(from)
            && (peer.incarnation, peer.stage) != (Some(voter.incarnation), Stage::Joined)
        {
            peer.diverged = Some((voter, holding));
            self.has_unsaved_copies |= self.peer_copies.note(from, None);
        }
    }

    /// A reset removes a copy of the chunk, and a term history that is not sealed may yet lose to one that keeps what
    /// the follower shows. So the leader waits for the seal, unless that needs the follower.
    pub(super) fn reset_diverged_followers(&mut self, links: &impl Links) {
        while let Role::Leader(leader) = &self.role
            && self.unsaved == 0
            && self.log_only_after.is_none()
        {
            let can_seal = |peer: &Progress| {
                peer.diverged.is_none()
                    && links.is_up(peer.id.node)
                    && !peer.is_full
                    && peer.log_only_after.is_none()
            };
            let is_due = |peer: &&Progress| {
                let may_be_mended = peer.is_mending()
                    && !peer.has_tried_mend
                    && !peer.is_full
                    && !links.is_full(peer.id.node);
                !may_be_mended && self.may_erase(peer, links)
            };
            let Some(&Progress { id: to, diverged: Some((voter, _)), .. }) =
                leader.followers.iter().find(is_due)
            else {
                return;
            };
            let counts = |id| {
                leader
                    .progress(id)
                    .map_or(!self.untrusted, |peer| can_seal(peer) && !peer.awaits_all_voters())
            };
            if !leader.serving && leader.members.majority(counts) {
                return;
            }
            let Role::Leader(leader) = &mut self.role else { return };
            let Some(peer) = leader.follower(to) else { return };
            peer.diverged = None;
            // It keeps its term, so it will have forgotten only what joining this term history makes up for.
            if !voter.untrusted || peer.readmitted_on_joining == Some(voter.incarnation) {
                peer.readmitted_on_joining = Some(successor(voter.incarnation));
            }
            let reset = Reset {
                incarnation: voter.incarnation,
                checkpoint: self.checkpoint(),
                source: self.provenance(),
            };
            self.send(to, Body::Reset(Box::new(reset)));
        }
    }

    pub(super) fn on_reset(&mut self, from: ReplicaId, reset: Reset) {
        let is_meant = reset.incarnation == self.incarnation && !self.marks.has_lost_writes;
        let Some(follower) = self.hear_leader(from).filter(|it| it.has_diverged && is_meant) else { return };
        (follower.has_diverged, follower.owes_ack, follower.resync) = (false, true, None);
        self.start_again_from(reset);
    }

    /// Drops all that a follower has.
    pub(super) fn start_again_from(&mut self, reset: Reset) {
        // After a crash between these steps nothing reads its blocks, and it still knows that it has diverged.
        (self.untrusted, self.log_only_after) = (true, Some(Index(0)));
        self.marks.may_have_forgotten = true;
        self.save(false);
        self.effects.push(Effect::Erase);

        let index = reset.checkpoint.index;
        let old = std::mem::replace(
            &mut self.log,
            Log::open(TermHistory::initial_config(), index, index, std::iter::empty()),
        );
        (self.chunk_state, self.foreign) = (reset.checkpoint.chunk_state, Some(reset.source));
        (self.incarnation, self.peer_copies) = (successor(self.incarnation), PeerCopies::default());
        self.save(true);
        old.discard(&mut self.effects);
    }
}

/// The incarnation that a running replica takes to make its leader start afresh.
pub(super) fn successor(incarnation: Incarnation) -> Incarnation {
    Incarnation(incarnation.0.wrapping_add(1))
}
