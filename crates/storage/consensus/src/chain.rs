//! A hash chain over the entries of one term, which keeps a follower from joining those of two lives of its leader.
//!
//! The chain has a value at the *edge* after each slot. An entry comes with the value before it, which gives the one
//! after it. So two entries in neighbouring slots show whether they have the same past, in whichever order they come.
//! It is only in memory, because a follower that restarts is compared before it is sent any entry.

use std::collections::VecDeque;

use parvol_types::{Index, Prefetch};

use crate::{Entry, IndexSet, SharedEntries};

/// The leader's values, one for each slot from `first` on.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Chain {
    first: Index,
    values: VecDeque<u64>,
}

impl Chain {
    /// For a term whose entries come after this slot.
    pub fn after(sealed: Index) -> Self {
        Self { first: sealed, values: [0].into() }
    }

    pub fn push(&mut self, entry: &Entry) {
        let before = *self.values.back().expect("the last value is never released");
        self.values.push_back(SharedEntries::add(before, entry));
    }

    /// The value that goes with the entry of a slot.
    pub fn before(&self, index: Index) -> Option<u64> {
        self.at(Index(index.0.checked_sub(1)?))
    }

    /// Whether any of a follower's edges is of another life.
    pub fn contradicts(&self, edges: &[(Index, u64)]) -> bool {
        edges.iter().any(|&(slot, theirs)| self.at(slot).is_some_and(|mine| mine != theirs))
    }

    /// Drops the values before that of the log's base.
    pub fn release(&mut self, base: Index) {
        let released = (base.0.saturating_sub(self.first.0) as usize).min(self.values.len() - 1);
        self.values.drain(..released);
        self.first.0 += released as u64;
        if self.values.len() == 1 {
            self.values.shrink_to_fit();
        }
    }

    pub fn prefetch(&self, cache: impl Prefetch) {
        cache.prefetch_some(self.values.back());
    }

    fn at(&self, slot: Index) -> Option<u64> {
        self.values.get(usize::try_from(slot.0.checked_sub(self.first.0)?).ok()?).copied()
    }
}

/// A follower's values, in order: those between a slot that it has and one that it lacks.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(crate) struct Edges(Vec<(Index, u64)>);

impl Edges {
    /// Whether an entry that came with this value agrees with its neighbours.
    pub fn fit(&self, entry: &Entry, before: u64) -> bool {
        let agrees = |&(slot, value): &(Index, u64)| !self.find(slot).is_ok_and(|at| self.0[at].1 != value);
        Self::around(entry, before).iter().all(agrees)
    }

    /// Notes an entry that fits, and that is about to be added to the `known` slots.
    pub fn add(&mut self, entry: &Entry, before: u64, known: &IndexSet<Index>) {
        let [lower, upper] = Self::around(entry, before);
        for (edge, neighbour) in [(lower, lower.0), (upper, upper.0.next())] {
            match (self.find(edge.0), known.contains(neighbour) || neighbour == Index(0)) {
                (Ok(at), true) => drop(self.0.remove(at)),
                (Err(at), false) => self.0.insert(at, edge),
                _ => {}
            }
        }
        self.drop_before(known.prefix());
    }

    pub fn drop_before(&mut self, slot: Index) {
        self.0.drain(..self.0.partition_point(|edge| edge.0 < slot));
    }

    /// Those around its first hole. One of them is of another life if no entry of the leader's can fill that.
    pub fn first(&self) -> Vec<(Index, u64)> {
        self.0.iter().take(2).copied().collect()
    }

    pub fn prefetch(&self, cache: impl Prefetch) {
        cache.prefetch_some(self.0.last());
    }

    fn around(entry: &Entry, before: u64) -> [(Index, u64); 2] {
        let index = entry.id.index;
        [(Index(index.0.saturating_sub(1)), before), (index, SharedEntries::add(before, entry))]
    }

    fn find(&self, slot: Index) -> Result<usize, usize> {
        self.0.binary_search_by_key(&slot, |edge| edge.0)
    }
}
