//! A follower whose doubt lies past its applied prefix is *mended* by a resync, and gives up nothing.
//!
//! It takes the offered term history, and says both `Joining` and `Diverged`. It applies nothing and does not join
//! until a resync has replaced all that it changed after that prefix. Meanwhile it keeps its blocks, its entries
//! and its accepted term history, so it is still a copy of everything that it has acknowledged.
//! One that finds no room may be cut short (see `redundancy`).

use parvol_types::Index;

use super::leadership::Progress;
use super::{Group, Role};
use crate::{Foreign, IndexSet, Stage, TermHistory};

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
        match self.unaccepted_foreign() {
            _ if planted!(self.settings, ResetAnyDiverged) => false,
            // The prefix may have come with a resync. Two term histories that share a term agree on all before it.
            Some(Foreign { provenance, .. }) if provenance.last.index >= prefix => {
                offered.continues(provenance.through(prefix))
                    || offered.start_of(provenance.last.term) >= Some(prefix)
            }
            Some(foreign) if offered.may_drop_any(foreign) => false,
            _ => {
                !offered.may_drop(accepted.provenance(prefix))
                    || offered.agrees_on(&IndexSet::through(prefix), Index(0), accepted)
            }
        }
    }

    /// Whether every entry that the offered term history keeps through this slot is one of the accepted term history's.
    fn is_offer_within_accepted(&self, slot: Index) -> bool {
        let accepted = &self.log.accepted.term_history;
        self.unaccepted_foreign().is_none()
            && self.log.offered.as_ref().is_some_and(|offered| offered.term_history.is_within(accepted, slot))
    }

    /// A mend is about to bring something of this slot. If it is abandoned, the blocks may be of two term histories.
    pub(super) fn note_mended(&mut self, stamp: Index) {
        self.mended_through = self.mended_through.max(Some(stamp));
        if stamp <= self.log.applied.prefix() && self.foreign.is_none()
            || self.is_offer_within_accepted(stamp)
        {
            // The blocks still show only its own log, which it would apply again. So it can still be elected.
            self.note_foreign(self.log.accepted.term_history.provenance(stamp).into());
        } else if !self.has_mixed_blocks() {
            self.foreign =
                Some(self.leaders_provenance(self.log.applied.prefix()).unwrap_or_default().mixed().into());
            self.save(false);
        }
    }

    /// The blocks now show only what the leader's did. The caller takes the checkpoint, and saves.
    pub(super) fn finish_mending(&mut self, checkpoint: Index) {
        if self.is_mending()
            && let Some(stamp) = self.mended_through.take()
        {
            self.foreign = self.leaders_provenance(stamp.max(checkpoint)).map(Foreign::from);
            self.log.forget_applied(&mut self.effects);
            if let Role::Follower(follower) = &mut self.role {
                follower.has_diverged = false;
            }
        }
    }
}
