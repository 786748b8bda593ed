//! A replica that has applied writes which its chunk has lost keeps them, until the operator gives them up (C9).
//!
//! An applied entry was on a majority. An election on an owner's vouch drops one only if it was never answered. One on
//! the operator's trust drops one only if that trust was a mistake, and this replica may then have the last copy of
//! acknowledged writes. So it is neither mended nor reset, and does not join.
//!
//! A write that it has only stored was on a majority only if a trusted disk has lost it unnoticed. Nearly always it was
//! in flight at a crash. So the replica drops that and joins, but names it.

use parvol_types::request::Op;
use parvol_types::trust::LossMarks;
use parvol_types::version::Level;
use parvol_types::{EntryId, Index, Term};

use super::Group;
use crate::log::Certainty;
use crate::vouch::{is_operators_period, period};
use crate::{Action, Effect, IndexSet, TermHistory};

impl Group {
    /// What it knows of lost writes.
    pub fn marks(&self) -> LossMarks {
        let rival = self.rivals().min();
        let has_older_history = self.settings.level >= Level::THIRD
            && (Term(1)..period(self.term)).contains(&self.log.accepted.term_history.term());
        let has_dropped_writes = self.settings.level >= Level::FOURTH && self.last_dropped.is_some();
        LossMarks {
            forked_from: rival.map(|rival| rival.node),
            has_older_history,
            has_dropped_writes,
            ..self.marks
        }
    }

    /// The operator gives up the writes that it keeps, if any.
    pub fn discard_lost_writes(&mut self) {
        if std::mem::take(&mut self.marks.has_lost_writes) {
            self.may_discard = true;
            self.save(true);
        }
    }

    /// Follows the offer of a term history from which it has diverged.
    pub(super) fn look_for_lost_writes(&mut self, offered: &TermHistory) {
        if !self.marks.has_lost_writes
            && !self.may_discard
            && self.applied_and_dropped(offered).any(|id| is_ended_by_trust(id.term, offered))
        {
            self.marks.has_lost_writes = true;
            self.save(true);
        }
    }

    /// Follows the offer of a term history that it does not refuse.
    pub(super) fn name_dropped_writes(&mut self, offered: &TermHistory) {
        let is_left_out = |id: EntryId| match id.index > offered.base() {
            true => !offered.keeps(id) && is_ended_by_trust(id.term, offered),
            // The trusts are recalled for longer than the terms.
            false => offered.trusts.has_ended_before(id),
        };
        let is_new =
            |id: EntryId| self.last_dropped.is_none_or(|it| (it.term, it.index) < (id.term, id.index));
        let (ids, ranges): (Vec<_>, Vec<_>) = self
            .log
            .after(self.log.applied.prefix())
            .filter(|entry| !self.may_discard && is_new(entry.id) && is_left_out(entry.id))
            .filter_map(|entry| match entry.action {
                Action::Command(_, op, _) if !matches!(op, Op::Cancel(_)) => Some((entry.id, op.range()?)),
                _ => None,
            })
            .unzip();
        if let Some(&last) = ids.last() {
            self.last_dropped = Some(last);
            self.effects.push(Effect::DroppedWrites(ranges));
        }
    }

    /// Whether an ordinary election has dropped an entry that was surely applied. Its voters must have forgotten it, by a
    /// resume that nothing noticed.
    pub(super) fn is_dropped_within_its_period(&self, offered: &TermHistory) -> bool {
        // A stamp says only that no later slot has touched a block.
        let guessed = self.foreign.as_ref().filter(|it| it.slots.is_none()).map(|it| it.provenance.last);
        // Below level 3, a resync may have brought the released slots without naming their terms.
        let sure_after = if self.settings.level >= Level::THIRD { Index(0) } else { self.log.base };
        let is_dropped = |id: EntryId| {
            period(id.term) == period(offered.term())
                && id.term < offered.term()
                && Some(id) != guessed
                && id.index > sure_after
        };
        self.applied_and_dropped(offered).any(is_dropped) && !planted!(self.settings, TrustOrdinaryElections)
    }

    /// It accepts a term history, so it shows nothing that the chunk lacks.
    pub(super) fn forget_lost_writes(&mut self) {
        (self.marks.has_lost_writes, self.may_discard) = (false, false);
    }

    /// Some entries that were surely applied, and that `offered` surely drops. Doubt alone may follow a plain crash below level 3.
    fn applied_and_dropped(&self, offered: &TermHistory) -> impl Iterator<Item = EntryId> {
        let (applied, accepted) = (&self.log.applied, &self.log.accepted.term_history);
        let copied = self.unaccepted_foreign();
        let exact = self.foreign.as_ref().filter(|_| copied.is_none()).and_then(|it| it.slots.as_ref());
        let is_shown =
            move |&slot: &Index| applied.contains(slot) || exact.is_some_and(|it| it.contains(slot));
        let slots = offered.skipped.iter().copied().filter(is_shown).chain(exact.map(IndexSet::last));
        let own = slots.chain([applied.last()]).filter_map(|slot| accepted.entry_at(slot));
        let marked = self.log.awaiting_replay().filter(|it| it.1 == Certainty::Sure).map(|it| it.0);
        let own = own.filter(move |_| copied.is_none()).chain(marked);
        let copied = copied.map(|it| it.provenance.last).filter(|id| id.term > Term(0));
        own.filter(|&id| !offered.keeps(id))
            .chain(copied.filter(|id| offered.term_at(id.index) != Some(id.term)))
            .filter(|id| id.index > offered.base())
    }
}

/// Whether the next period after this term's is an operator's.
fn is_ended_by_trust(term: Term, offered: &TermHistory) -> bool {
    offered.first_term_after(period(term)).is_some_and(is_operators_period)
}
