//! Which entries a replica's blocks and chunk state show. `divergence` checks each offered term history against them.
//!
//! | It may show | It knows them by |
//! |---|---|
//! | entries that it has applied | `log.applied` |
//! | entries that it applied before a restart or a rewind | `log.once_applied`, from the marks that are stored with them |
//! | entries that another replica applied, after a resync or a repair | `foreign`, which is saved before the blocks |
//!
//! All of that is exact from level 3 on. What was stored or sent below it has only a last slot, and all before is in doubt.

use parvol_types::limits::MAX_INDEX_SET_SPAN;
use parvol_types::version::Level;
use parvol_types::{Index, Term};

use super::Group;
use crate::log::{Certainty, Log};
use crate::vouch::period;
use crate::{Checkpoint, Entry, Foreign, IndexSet, Provenance, TermHistory};

impl Group {
    /// Says, just after [`open`](Self::open), that no block has a higher stamp than this. That narrows the doubt about
    /// the entries that were stored below level 3.
    pub fn note_highest_stamp(&mut self, stamp: Index) {
        // Not every command leaves a stamp.
        let is_done = |entry: &&Entry| entry.seq().is_some_and(|seq| self.chunk_state.done.contains(seq));
        let last_done = self.log.after(self.log.applied.prefix()).filter(is_done).last();
        let highest = last_done.map_or(stamp, |entry| entry.id.index.max(stamp));
        self.log.once_applied.retain(|id, certainty| {
            if id.index == stamp && self.foreign.is_none() {
                *certainty = Certainty::Sure;
            }
            *certainty == Certainty::Sure || id.index <= highest
        });
    }

    /// The slots of the accepted term history that it has applied, or may have, now or earlier.
    pub(super) fn own_slots(&self) -> IndexSet<Index> {
        let mut slots = self.log.applied.clone();
        self.log.awaiting_replay().for_each(|(id, _)| slots.insert(id.index));
        slots
    }

    /// Exactly the slots that its blocks show, for another replica that is to take some of them. Absent if it is not sure,
    /// and below level 3.
    pub fn shown_slots(&self) -> Option<IndexSet<Index>> {
        let is_sure = self.settings.level >= Level::THIRD
            && self.log.awaiting_replay().all(|(_, certainty)| certainty == Certainty::Sure)
            && self.unaccepted_foreign().is_none();
        let mut slots = is_sure.then(|| self.own_slots())?;
        if let Some(foreign) = self.foreign.as_ref().filter(|it| it.last() > slots.prefix()) {
            slots.extend(foreign.slots.as_ref()?);
        }
        slots.reaches(slots.last(), MAX_INDEX_SET_SPAN).then_some(slots)
    }

    /// The last slot that it may show, and the term history of those before.
    pub fn provenance(&self) -> Provenance {
        let own = self.log.accepted.term_history.provenance(self.own_slots().last());
        match &self.foreign {
            Some(foreign) if foreign.last() < own.last.index => own,
            // The note names a term history only for its own slots.
            Some(foreign) if foreign.slots.is_some() && self.unaccepted_foreign().is_none() => {
                self.log.accepted.term_history.provenance(foreign.last())
            }
            Some(foreign) => foreign.provenance,
            None => own,
        }
    }

    /// The same for the applied prefix alone.
    pub(super) fn applied_provenance(&self) -> Provenance {
        let index = self.log.applied.prefix();
        match self.unaccepted_foreign().filter(|_| period(self.term) > Term(0)) {
            // The prefix may have come with a copy, from a term history that it has not accepted.
            Some(foreign) if foreign.last() == index => foreign.provenance,
            Some(_) => Provenance::default(),
            None => self.log.accepted.term_history.provenance(index),
        }
    }

    /// The note of foreign entries, unless the accepted term history is known to keep them.
    pub(super) fn unaccepted_foreign(&self) -> Option<&Foreign> {
        self.foreign.as_ref().filter(|it| !self.log.accepted.term_history.keeps_all(it))
    }

    pub(super) fn has_mixed_blocks(&self) -> bool {
        self.foreign.as_ref().is_some_and(|it| it.provenance.is_mixed())
    }

    /// Returns whether blocks from a replica of this [provenance](Self::provenance) and these
    /// [slots](Self::shown_slots) may repair this one's. If so, the host carries out the effects so far before it installs them.
    pub fn admit_repair(&mut self, source: Foreign) -> bool {
        let is_of_this_period = |it: Provenance| period(it.last.term) == period(self.term);
        let agrees = self.log.accepted.term_history.keeps_all(&source)
            || is_of_this_period(source.provenance) && is_of_this_period(self.provenance());
        let is_admitted = source.is_well_formed()
            && agrees
            && !self.is_mending()
            && !self.is_set_aside()
            && !source.provenance.is_mixed();
        if is_admitted {
            self.note_foreign(source);
        }
        is_admitted
    }

    /// The copy under way is about to bring blocks with no higher stamp than this, from a leader that has said which
    /// [slots](Self::shown_slots) it shows, or has not. The host carries out the effects so far before it installs them.
    pub fn note_copied(&mut self, stamp: Index, shown: Option<&IndexSet<Index>>) {
        if self.is_mending() && !planted!(self.settings, ForgetUnfinishedMend) {
            return self.note_mended(stamp);
        }
        let slots = shown.map(|slots| slots.up_to(stamp));
        let source = self.leaders_term_history().foreign(slots.as_ref().map_or(stamp, IndexSet::last), slots);
        if source.is_well_formed() && !planted!(self.settings, ForgetCopiedBlocks) {
            self.note_foreign(source);
        }
    }

    /// It is about to take the leader's checkpoint.
    pub(super) fn note_checkpoint(&mut self, checkpoint: &Checkpoint) {
        let mut slots = IndexSet::through(checkpoint.index);
        checkpoint.chunk_state.ahead.slots().for_each(|slot| slots.insert(slot));
        self.note_copied(slots.last(), Some(&slots));
    }

    pub(super) fn leaders_term_history(&self) -> &TermHistory {
        &self.log.offered.as_deref().unwrap_or(&self.log.accepted).term_history
    }

    pub(super) fn leaders_provenance(&self, slot: Index) -> Option<Provenance> {
        Some(self.leaders_term_history().provenance(slot)).filter(|source| source.is_well_formed())
    }

    pub(super) fn note_foreign(&mut self, mut source: Foreign) {
        if source.last() <= self.log.applied.prefix() || self.has_mixed_blocks() {
            return;
        }
        source.slots.take_if(|_| self.settings.level < Level::THIRD);
        let all = self.foreign.as_ref().map_or_else(|| source.clone(), |noted| noted.with(&source));
        if self.foreign.as_ref() != Some(&all) {
            self.foreign = Some(all);
            self.save(false);
        }
    }

    /// Drops the note of foreign blocks once the applied prefix and the accepted term history say as much.
    pub(super) fn absorb_foreign(&mut self) {
        let Log { applied, accepted, .. } = &self.log;
        self.foreign.take_if(|it| it.last() <= applied.prefix() && accepted.term_history.keeps_all(it));
    }

    /// Restates what it knows in the terms of a term history that it is about to accept.
    pub(super) fn carry_over_to(&mut self, term_history: &TermHistory) {
        // It has won an election in the middle of a mend, so its blocks are the chunk's.
        if self.has_mixed_blocks() {
            self.foreign = Some(term_history.foreign(term_history.sealed(), None));
        } else if let Some(foreign) = &mut self.foreign
            && let Provenance { last, term_history: named } = foreign.provenance
            && named <= term_history.term()
            && term_history.term_at(last.index).is_none_or(|term| [term, Term(0)].contains(&last.term))
        {
            *foreign = term_history.foreign(last.index, foreign.slots.take());
        }
        let Log { applied, accepted, .. } = &self.log;
        self.peer_copies.lower(applied.prefix(), |through| {
            term_history.may_drop(accepted.term_history.provenance(through))
        });
    }
}
