//! A replica *diverges* when a term history drops an entry that its blocks or its chunk state show.
//!
//! The entry was committed with the help of a disk that was then restored. An owner has vouched for that disk because the
//! answer never counted, or the operator has trusted it by mistake. Both start a [period], so only entries of an earlier one
//! than the term history's can be in doubt. An entry that is surely dropped within its period means a fork (see `rivals`). A replica that cannot rule it out does not join.
//! It is mended if it can be (see `mending`). Otherwise it is *reset*, once `redundancy` allows that: it drops all that it has,
//! takes the leader's checkpoint as a log-only untrusted replica, and is sent every block.

use parvol_types::version::Level;
use parvol_types::{Incarnation, Index, ReplicaId, Term};

use super::leadership::Progress;
use super::{Group, Role};
use crate::log::Log;
use crate::vouch::period;
use crate::{Body, Effect, Foreign, Holding, IndexSet, Links, PeerCopies, Reset, Stage, TermHistory, Voter};

impl Group {
    /// Whether `term_history` may drop something that this replica shows. It is known to agree with the accepted
    /// term history through `agreed`.
    fn diverges_after(&self, mut agreed: Index, term_history: &TermHistory) -> bool {
        if period(term_history.term()) == Term(0) || planted!(self.settings, JoinDespiteDivergence) {
            return false;
        }
        let (prefix, accepted) = (self.log.applied.prefix(), &self.log.accepted.term_history);
        // The prefix may have come with a copy. Any other slot was applied on the word of a leader that it had joined.
        let keeps_the_rest = accepted
            .term_at(prefix.next())
            .is_some_and(|oldest| term_history.has_election_after(accepted.term(), oldest));
        let mut shown = if keeps_the_rest { IndexSet::through(prefix) } else { self.own_slots() };
        match &self.foreign {
            Some(foreign) if self.may_ignore_holes_in(foreign, term_history) => {}
            Some(foreign) if accepted.keeps_all(foreign) => {
                shown.extend(foreign.slots.as_ref().unwrap_or(&IndexSet::through(foreign.last())))
            }
            Some(foreign) if term_history.may_drop_any(foreign) => return true,
            Some(foreign) => agreed = agreed.max(foreign.prefix()),
            None => {}
        }
        shown.last() > agreed
            && term_history.may_drop(accepted.provenance(shown.last()))
            && !term_history.agrees_on(&shown, agreed, accepted)
    }

    /// Whether it is log-only, and `term_history` drops at most some writes and trims of `foreign` that the chunk state
    /// does not show. Nothing reads its blocks until a resync has replaced all that changed in them.
    fn may_ignore_holes_in(&self, foreign: &Foreign, term_history: &TermHistory) -> bool {
        let accepted = &self.log.accepted.term_history;
        let is_kept = |slot| accepted.entry_at(slot).is_some_and(|id| term_history.keeps(id));
        self.is_log_only()
            && accepted.keeps_all(foreign)
            && self.chunk_state.ahead.slots().chain([foreign.last()]).all(is_kept)
    }

    pub(super) fn diverges_from(&self, offered: &TermHistory) -> bool {
        self.diverges_after(Index(0), offered)
    }

    /// The same for a candidate's own term history, which succeeds the accepted one.
    pub(super) fn has_merged_away_its_own(&self, merged: &TermHistory) -> bool {
        self.diverges_after(self.log.accepted.term_history.sealed(), merged)
    }

    /// Whether it needs the leader's term history before it takes any of the leader's blocks. From level 3 on it must
    /// know whose entries those show.
    pub(super) fn must_see_offer_first(&self) -> bool {
        self.settings.level >= Level::THIRD || period(self.provenance().last.term) < period(self.term)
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
        let is_prefix_own = self.unaccepted_foreign().is_none();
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
        let is_aside = self.is_set_aside();
        let Some(follower) = self.hear_leader(from).filter(|it| (it.has_diverged || is_aside) && is_meant)
        else {
            return;
        };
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
            Log::open(TermHistory::initial_config(), index, index, Vec::new()),
        );
        (self.chunk_state, self.foreign) = (reset.checkpoint.chunk_state, Some(reset.source.into()));
        (self.incarnation, self.peer_copies) = (successor(self.incarnation), PeerCopies::default());
        self.released_hashes = Default::default();
        self.save(true);
        old.discard(&mut self.effects);
    }
}

/// The incarnation that a running replica takes to make its leader start afresh.
pub(super) fn successor(incarnation: Incarnation) -> Incarnation {
    Incarnation(incarnation.0.wrapping_add(1))
}
