//! Which entry belongs in each slot.

use parvol_types::limits::{MAX_COUNTER, TERM_HISTORY_TERMS};
use parvol_types::{EntryId, Index, Term};

use crate::trusts::Descent;
use crate::vouch::period;
use crate::{Foreign, IndexSet, Provenance, Trusts};

mod wire;

/// One leader's account of the log: where each recent term began, and which slots are no-ops.
///
/// Since an entry is named by its slot and term, this settles the contents of every slot from
/// [`base`](Self::base) on, and any other entry is an orphan. A majority that accepts a term history has
/// sealed every term before its last.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct TermHistory {
    /// Each term, with the slot before its first. Never empty; both columns rise.
    pub(crate) terms: Vec<(Term, Index)>,
    /// Rising, and all in sealed terms.
    pub(crate) skipped: Vec<Index>,
    pub(crate) trusts: Trusts,
}

impl TermHistory {
    pub(crate) fn initial_config() -> Self {
        Self { terms: vec![(Term(0), Index(0))], skipped: Vec::new(), trusts: Trusts::default() }
    }

    /// The term of the leader whose account this is.
    pub fn term(&self) -> Term {
        self.open_term().0
    }

    /// The last slot of the terms that it seals.
    pub fn sealed(&self) -> Index {
        self.open_term().1
    }

    /// It says nothing of this slot and those before it.
    pub fn base(&self) -> Index {
        self.terms[0].1
    }

    /// Whether the slot is a no-op.
    pub fn skips(&self, index: Index) -> bool {
        self.skipped.binary_search(&index).is_ok()
    }

    /// The entry that belongs in the slot.
    pub fn entry_at(&self, index: Index) -> Option<EntryId> {
        let term = self.term_at(index)?;
        (!self.skips(index)).then_some(EntryId { index, term })
    }

    /// Whether the entry belongs in its slot.
    pub fn keeps(&self, id: EntryId) -> bool {
        self.entry_at(id.index) == Some(id)
    }

    /// The term that the slot belongs to, if it is recalled.
    pub(crate) fn term_at(&self, index: Index) -> Option<Term> {
        self.terms.iter().rev().find(|&&(_, before)| before < index).map(|&(term, _)| term)
    }

    /// The slot before a term's first, if it recalls that term.
    pub(crate) fn start_of(&self, term: Term) -> Option<Index> {
        self.terms.iter().find(|&&(other, _)| other == term).map(|&(_, before)| before)
    }

    /// The first term that it recalls of any later period.
    pub(crate) fn first_term_after(&self, earlier_period: Term) -> Option<Term> {
        self.terms.iter().map(|&(term, _)| term).find(|&term| period(term) > earlier_period)
    }

    /// The last slot of this term or an earlier one, unless the open term is among those.
    pub(crate) fn end_of(&self, term: Term) -> Option<Index> {
        self.terms.iter().find(|&&(later, _)| later > term).map(|&(_, before)| before)
    }

    /// Names this term history's slots through `index`.
    pub(crate) fn provenance(&self, index: Index) -> Provenance {
        self.provenance_of(index, |_| true)
    }

    /// Names these of its slots, or all through `last` if there is no set.
    pub(crate) fn foreign(&self, last: Index, slots: Option<IndexSet<Index>>) -> Foreign {
        let provenance = self.provenance_of(last, |slot| slots.as_ref().is_none_or(|it| it.contains(slot)));
        Foreign { provenance, slots }
    }

    fn provenance_of(&self, index: Index, is_shown: impl Fn(Index) -> bool) -> Provenance {
        let own = self.terms.partition_point(|&(_, before)| before < index).saturating_sub(1);
        // A later term's leader made the no-ops.
        let at = if self.is_unchanged_since(own, index, is_shown) { own } else { own + 1 };
        let last = EntryId { index, term: self.term_at(index).unwrap_or_default() };
        Provenance { last, term_history: self.terms[at].0 }
    }

    /// Whether it is known to fill the slots of `source` as their own term history does.
    pub(crate) fn continues(&self, source: Provenance) -> bool {
        self.keeps_all(&source.into())
    }

    /// The same for those of the slots that may be shown.
    pub(crate) fn keeps_all(&self, foreign: &Foreign) -> bool {
        let source = foreign.provenance;
        let found = self.terms.binary_search_by_key(&source.term_history, |&(term, _)| term);
        let is_unchanged = |at| self.is_unchanged_since(at, source.last.index, |slot| foreign.may_show(slot));
        source.last.index == Index(0) || !source.is_mixed() && found.is_ok_and(is_unchanged)
    }

    /// Whether it may drop one of those entries although that was applied. No election in the entry's own period can.
    pub(crate) fn may_drop(&self, source: Provenance) -> bool {
        self.may_drop_any(&source.into())
    }

    /// The same for those of the slots that may be shown.
    pub(crate) fn may_drop_any(&self, foreign: &Foreign) -> bool {
        period(foreign.provenance.last.term) < period(self.term()) && !self.keeps_all(foreign)
    }

    /// Whether it comes from an election after `term` and in the period of `entry_term`. That election has kept
    /// every entry of this period that had been committed.
    pub(crate) fn has_election_after(&self, term: Term, entry_term: Term) -> bool {
        self.terms.iter().any(|&(later, _)| later > term && period(later) == period(entry_term))
    }

    /// Whether both term histories are known to fill these slots alike, given that they do through `agreed`. Two that
    /// share a term agree on all before it.
    pub(crate) fn agrees_on(&self, slots: &IndexSet<Index>, agreed: Index, other: &Self) -> bool {
        let last = slots.last();
        let from = self.terms.partition_point(|&(_, before)| before < last);
        let differs = |&slot: &Index| {
            slot > self.base().max(other.base()).max(agreed)
                && slots.contains(slot)
                && self.skips(slot) != other.skips(slot)
        };
        self.terms[from..].iter().any(|later| other.terms.binary_search(later).is_ok())
            || self.term_at(last).is_some_and(|term| other.term_at(last) == Some(term))
                && !self.skipped.iter().chain(&other.skipped).any(differs)
    }

    /// Whether the two differ at most in how many old terms they recall.
    pub fn is_same_as(&self, other: &Self) -> bool {
        let base = self.base().max(other.base());
        let recent = |it: &Self| {
            let terms = it.terms.iter().copied().filter(|&(_, before)| before >= base);
            (Vec::from_iter(terms), Vec::from_iter(it.skipped.iter().copied().filter(|&slot| slot > base)))
        };
        recent(self) == recent(other)
    }

    /// Whether `other` is known to keep every entry that this one keeps through a slot.
    pub(crate) fn is_within(&self, other: &Self, slot: Index) -> bool {
        self.term_at(slot).is_some_and(|term| other.term_at(slot) == Some(term))
            && other
                .skipped
                .iter()
                .take_while(|&&it| it <= slot)
                .all(|&it| it <= self.base() || self.skips(it))
    }

    /// Whether the shown slots through `index` are as the leader of the `at`th term had them.
    fn is_unchanged_since(&self, at: usize, index: Index, is_shown: impl Fn(Index) -> bool) -> bool {
        let later = &self.skipped[self.skipped.partition_point(|&slot| slot <= self.terms[at].1)..];
        self.terms.get(at + 1).is_none_or(|&(_, end)| index <= end)
            && !later.iter().take_while(|&&slot| slot <= index).any(|&slot| is_shown(slot))
    }

    /// For a replica that knows the slot `filled` to have been filled under this term history.
    pub(crate) fn descent(&self, filled: Index) -> Descent<'_> {
        Descent { trusts: &self.trusts, term: self.term(), filled }
    }

    /// The account of `term`'s leader, who ends the open term at `end` and makes no-ops of `skipped`. If it is the
    /// first after a [trust](Trusts), that gets `trust_id`.
    pub(crate) fn succeeded(&self, term: Term, end: Index, skipped: &[Index], trust_id: Option<u64>) -> Self {
        assert!(term > self.term() && end >= self.sealed());
        let mut next = self.clone();
        next.terms.retain(|&(_, before)| before < end);
        next.terms.push((term, end));
        next.trusts = self.trusts.succeeded(term, end, trust_id);
        next.skipped.extend(skipped.iter().filter(|&&index| index < end));
        next
    }

    /// The term history that this one succeeded, if it is recalled.
    pub(crate) fn predecessor(&self) -> Option<Self> {
        let terms = self.terms[..self.terms.len() - 1].to_vec();
        let &(_, sealed) = terms.last()?;
        let skipped = self.skipped.iter().copied().filter(|&slot| slot < sealed).collect();
        Some(Self { terms, skipped, trusts: self.trusts.clone() })
    }

    /// Forgets old terms. Nobody needs those through `unneeded`, but they outlive that by `margin` slots,
    /// so that a follower whose disk was rolled back can still check what it holds.
    pub(crate) fn trim(&mut self, unneeded: Index, margin: u64) {
        let surplus_end = self.terms[self.terms.len().saturating_sub(TERM_HISTORY_TERMS)].1;
        let beyond_margin = Index(unneeded.0.saturating_sub(margin).saturating_sub(1));
        self.forget_through(surplus_end.min(unneeded).max(beyond_margin));
    }

    /// Forgets the terms that end at this slot or before it. After the first period, the slot's own term stays:
    /// a replica that has applied just that far needs it to tell that it has not diverged.
    pub(crate) fn forget_through(&mut self, slot: Index) {
        let slot = Index(slot.0.saturating_sub(period(self.term()).0.min(1)));
        let ended = self.terms[1..].partition_point(|&(_, end)| end <= slot);
        self.terms.drain(..ended);
        let base = self.base();
        self.skipped.drain(..self.skipped.partition_point(|&index| index <= base));
    }

    /// How many terms it recalls.
    pub(crate) fn terms(&self) -> usize {
        self.terms.len()
    }

    /// How many terms and no-ops it recalls.
    pub(crate) fn items(&self) -> usize {
        self.terms.len() + self.skipped.len()
    }

    pub(crate) fn is_well_formed(&self) -> bool {
        !self.terms.is_empty()
            && self.terms.is_sorted_by(|a, b| a.0 < b.0 && a.1 < b.1)
            && self.sealed().0 <= MAX_COUNTER
            && self.trusts.is_well_formed()
            && self.skipped.is_sorted_by(|a, b| a < b)
            && self.skipped.iter().all(|&index| self.base() < index && index < self.sealed())
    }

    fn open_term(&self) -> (Term, Index) {
        self.terms[self.terms.len() - 1]
    }
}

#[cfg(test)]
mod tests;
