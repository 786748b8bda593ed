//! A follower whose doubt lies past its applied prefix is *mended* by a resync, and gives up nothing.
//!
//! It takes the offered term history, and says both `Joining` and `Diverged`. It applies nothing and does not join
//! until a resync has replaced all that it changed after that prefix. Meanwhile it keeps its blocks, its entries
//! and its accepted term history, so it is still a copy of everything that it has acknowledged.
//! The mend is called off if its stamps or the offered log remove the doubt.
//! One that finds no room may be cut short (see `redundancy`).

use parvol_types::limits::{MAX_INDEX_SET_SPAN, REPLICAS};
use parvol_types::request::Op;
use parvol_types::{Index, Range};

use super::leadership::Progress;
use super::{Group, Role};
use crate::{Action, Entry, IndexSet, Provenance, Stage, TermHistory};

impl Progress {
    /// Whether it has diverged, and has taken the offer all the same.
    pub(super) fn is_mending(&self) -> bool {
        self.stage == Stage::Joining
            && self.diverged.is_some_and(|(it, _)| Some(it.incarnation) == self.incarnation)
    }
}

impl Group {
    /// Whether it cannot join until a resync has replaced the blocks that it changed after
    /// [`resync_since`](Self::resync_since).
    pub fn is_mending(&self) -> bool {
        self.mended_through.is_some() && self.log.offered.is_some()
    }

    /// Whether a resync may go on from an earlier one. A mend must know of every block that it has been sent.
    pub fn may_resume_resync(&self) -> bool {
        !self.is_mending() || self.mended_through > Some(Index(0))
    }

    /// Whether `offered` keeps all of its applied prefix.
    pub(super) fn can_be_mended(&self, offered: &TermHistory) -> bool {
        let (prefix, accepted) = (self.log.applied.prefix(), &self.log.accepted.term_history);
        match self.foreign.filter(|&foreign| !accepted.continues(foreign)) {
            _ if planted!(self.settings, ResetAnyDiverged) => false,
            // The prefix may have come with a resync. Two term histories that share a term agree on all before it.
            Some(foreign) if foreign.last.index >= prefix => {
                offered.continues(foreign.through(prefix))
                    || offered.start_of(foreign.last.term) >= Some(prefix)
            }
            Some(foreign) if offered.may_drop(foreign) => false,
            _ => {
                !offered.may_drop(accepted.provenance(prefix))
                    || offered.agrees_on(&IndexSet::through(prefix), accepted)
            }
        }
    }

    /// Calls a mend off if each dropped write or trim is not in the blocks, or will be overwritten by the log. Only this
    /// ends the doubt under a log-only leader, which has no blocks to send.
    ///
    /// `highest_stamp_in` gives at least the highest stamp in a range. It may leave out trims unless its flag is set and
    /// the range may still show one.
    pub fn check_stamps(&mut self, mut highest_stamp_in: impl FnMut(Range, bool) -> Index) {
        let is_waiting = self.mended_through == Some(Index(0)) && !self.is_receiving_resync();
        let Some(offered) = self.log.offered.as_ref().filter(|_| is_waiting).map(|it| &it.term_history)
        else {
            return;
        };
        let mut overwritten_by = None;
        let mut is_harmless = |entry: &Entry| {
            let Action::Command(seq, op, _) = entry.action else { return false };
            if self.chunk_state.done.contains(seq) || !entry.action.may_pass_holes() {
                return false;
            }
            // A trim that followed a dropped write has waited for it, so it is dropped too, and judged by itself.
            if highest_stamp_in(entry.action.footprint(), matches!(op, Op::Zero(_))) < entry.id.index {
                return true;
            }
            let slot = self.slot_that_overwrites(entry);
            overwritten_by = overwritten_by.max(slot);
            slot.is_some()
        };
        let (mut shown, maybe_applied) = (self.log.applied.clone(), self.maybe_applied());
        if !shown.reaches(maybe_applied.last(), MAX_INDEX_SET_SPAN) {
            return;
        }
        for slot in (shown.prefix().0 + 1..=maybe_applied.last().0).map(Index) {
            let dropped = self.log.at(slot).filter(|entry| !offered.keeps(entry.id));
            if maybe_applied.contains(slot) && !dropped.is_some_and(&mut is_harmless) {
                shown.insert(slot);
            }
        }
        if !self.diverges_after(Index(0), shown, offered)
            && let Role::Follower(follower) = &mut self.role
        {
            (self.mended_through, follower.has_diverged, follower.owes_ack) = (None, false, true);
            if let Some(slot) = overwritten_by {
                // Its blocks suit only a term history that keeps that entry. One save says so, and joins.
                self.foreign =
                    self.leaders_provenance(self.foreign.map_or(slot, |it| it.last.index.max(slot)));
                self.join();
            }
        }
    }

    /// The slot of an offered entry that replaces all of a dropped one, in the same layer, as the owner's retry does.
    /// It must be final, so this replica must be able to join at once, and make a majority with its leader.
    fn slot_that_overwrites(&self, dropped: &Entry) -> Option<Index> {
        let members = &self.chunk_state.members;
        let seals =
            members.voters.len() == REPLICAS && members.has_voter(self.me) && !self.log.has_member_changes();
        let offered =
            &self.log.offered.as_ref().filter(|it| seals && self.log.holds_all_sealed_by(it))?.term_history;
        let slots = (self.log.applied.prefix().0 + 1..=offered.sealed().0).map(Index);
        for entry in slots.filter_map(|slot| self.log.sound(offered.entry_at(slot)?)) {
            match entry.action {
                Action::Command(_, Op::Freeze(_), _) => break,
                Action::Command(_, Op::Write(range) | Op::Zero(range), _)
                    if entry.id.index >= dropped.id.index && range.covers(dropped.action.footprint()) =>
                {
                    return Some(entry.id.index);
                }
                _ => {}
            }
        }
        None
    }

    /// Whether every entry that the offered term history keeps through this slot is one of the accepted term history's.
    fn is_offer_within_accepted(&self, slot: Index) -> bool {
        let accepted = &self.log.accepted.term_history;
        self.foreign.is_none_or(|foreign| accepted.continues(foreign))
            && self.log.offered.as_ref().is_some_and(|offered| offered.term_history.is_within(accepted, slot))
    }

    /// A mend is about to bring something of this slot. If it is abandoned, the blocks may be of two term histories.
    pub(super) fn note_mended(&mut self, stamp: Index) {
        self.mended_through = self.mended_through.max(Some(stamp));
        if stamp <= self.log.applied.prefix() && self.foreign.is_none()
            || self.is_offer_within_accepted(stamp)
        {
            // The blocks still show only its own log, which it would apply again. So it can still be elected.
            self.note_foreign(self.log.accepted.term_history.provenance(stamp));
        } else if !self.foreign.is_some_and(Provenance::is_mixed) {
            self.foreign =
                Some(self.leaders_provenance(self.log.applied.prefix()).unwrap_or_default().mixed());
            self.save(false);
        }
    }

    /// The blocks now show only what the leader's did. The caller takes the checkpoint, and saves.
    pub(super) fn finish_mending(&mut self, checkpoint: Index) {
        if self.is_mending()
            && let Some(stamp) = self.mended_through.take()
        {
            (self.foreign, self.log.once_applied) =
                (self.leaders_provenance(stamp.max(checkpoint)), Index(0));
            if let Role::Follower(follower) = &mut self.role {
                follower.has_diverged = false;
            }
        }
    }
}
