//! The entries that a replica holds, and which slots they fill.

use std::collections::{BTreeMap, BTreeSet};

use parvol_types::limits::MAX_INDEX_SET_SPAN;
use parvol_types::{DequeMap, EntryId, Index, Prefetch, Term};

use crate::{Effect, Entry, IndexSet, Recovered, SharedEntries, TermHistory};

/// How an entry stands on this replica's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Health {
    Writing,
    /// Synced, or ordered before an urgent save, for which every ack waits.
    Stored,
    Damaged,
}

/// How well a replica knows that it has applied an entry.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Certainty {
    Sure,
    /// The entry was stored below level 3, with no mark.
    InDoubt,
}

/// The log as one term history sees it. Applied slots and no-ops count as filled.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct View {
    pub term_history: TermHistory,
    /// Slots whose entry is here, in whatever health.
    pub known: IndexSet<Index>,
    /// Slots whose entry is synced and sound.
    pub stored: IndexSet<Index>,
}

impl View {
    fn mark(&mut self, id: EntryId, health: Health) {
        if !self.term_history.keeps(id) {
            return;
        }
        Self::fill(&mut self.known, &self.term_history, id.index);
        if health == Health::Stored {
            Self::fill(&mut self.stored, &self.term_history, id.index);
        }
    }

    /// No-ops are marked only as the prefix reaches them: they may lie far ahead of a laggard.
    fn fill(index_set: &mut IndexSet<Index>, term_history: &TermHistory, index: Index) {
        if index_set.reaches(index, MAX_INDEX_SET_SPAN) {
            index_set.insert(index);
        }
        while term_history.skips(index_set.prefix().next()) {
            index_set.insert(index_set.prefix().next());
        }
    }
}

/// The entries that a replica holds.
///
/// Nothing is ever truncated to make room. While a replica joins a new leader it holds the entries
/// of both term histories, and it drops the orphans only after it has accepted the new one.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Log {
    entries: DequeMap<EntryId, (Entry, Health)>,
    damaged: BTreeSet<EntryId>,
    payload_bytes: u64,
    /// How many of the entries are not commands. Nearly always there is none, which saves looking for them.
    other_entries: usize,
    /// Entries through this slot are released, but for an intent's.
    pub base: Index,
    pub applied: IndexSet<Index>,
    /// The entries that it applied before a restart or a [rewind](Self::rewind), and those that it may have.
    pub once_applied: BTreeMap<EntryId, Certainty>,
    /// The term history that the replica answers for in elections.
    pub accepted: View,
    /// The present leader's term history, until it is accepted.
    pub offered: Option<Box<View>>,
}

impl Log {
    pub fn open(term_history: TermHistory, base: Index, applied: Index, found: Vec<Recovered>) -> Self {
        let mut log = Self {
            entries: DequeMap::default(),
            damaged: BTreeSet::new(),
            payload_bytes: 0,
            other_entries: 0,
            base,
            applied: IndexSet::through(applied),
            once_applied: BTreeMap::new(),
            accepted: View { term_history, known: IndexSet::default(), stored: IndexSet::default() },
            offered: None,
        };
        for Recovered { entry, damaged, is_applied } in found {
            let certainty = is_applied.map_or(Some(Certainty::InDoubt), |it| it.then_some(Certainty::Sure));
            log.once_applied.extend(certainty.filter(|_| entry.id.index > applied).map(|it| (entry.id, it)));
            log.put(entry, if damaged { Health::Damaged } else { Health::Stored });
        }
        log.review();
        log
    }

    /// The entry in a slot of the accepted term history, sound or not.
    pub fn at(&self, index: Index) -> Option<&Entry> {
        self.entries.get(&self.accepted.term_history.entry_at(index)?).map(|(entry, _)| entry)
    }

    /// The entry, if it is here and can be sent.
    pub fn sound(&self, id: EntryId) -> Option<&Entry> {
        self.entries.get(&id).filter(|(_, health)| *health != Health::Damaged).map(|(entry, _)| entry)
    }

    /// Whether no entry is a fence, a deletion or a change of members, in any term history and applied or not.
    pub fn has_only_commands(&self) -> bool {
        self.other_entries == 0
    }

    /// The entries of the accepted term history after a slot, in order.
    pub fn after(&self, index: Index) -> impl Iterator<Item = &Entry> {
        let from = EntryId { index: index.next(), ..EntryId::default() };
        self.entries
            .iter_from(from)
            .map(|(_, (entry, _))| entry)
            .filter(|entry| self.accepted.term_history.keeps(entry.id))
    }

    /// The checksum of one term's entries in those of these slots that come after `after`.
    pub fn checksum(&self, term: Term, slots: &IndexSet<Index>, after: Index) -> u64 {
        let from = EntryId { index: Index(after.0.saturating_add(1)), ..EntryId::default() };
        let held = self.entries.iter_from(from).take_while(|(id, _)| id.index <= slots.last());
        let wanted = held.filter(|(id, _)| id.term == term && slots.contains(id.index));
        SharedEntries::sum_of(wanted.map(|(_, (entry, _))| entry))
    }

    /// The slot of the last entry through `slot`, sound or not, that the leader's term history does not rule out.
    /// Slot 0 if there is none.
    pub fn last_entry_through(&self, slot: Index) -> Index {
        let term_history = &self.offered.as_deref().unwrap_or(&self.accepted).term_history;
        let mut held = self.entries.keys().filter(|id| self.base < id.index && id.index <= slot);
        held.rfind(|&&id| id.index <= term_history.base() || term_history.keeps(id))
            .map_or(Index(0), |id| id.index)
    }

    /// The damaged entries after one, in order.
    pub fn damaged_after(&self, id: EntryId) -> impl Iterator<Item = &Entry> {
        let later = self.damaged.range(id..).filter(move |&&other| other != id);
        later.filter_map(|id| self.entries.get(id)).map(|(entry, _)| entry)
    }

    /// The damaged entries of a term history that have yet to be applied.
    pub fn damaged_in<'a>(&'a self, term_history: &'a TermHistory) -> impl Iterator<Item = EntryId> + 'a {
        self.damaged.iter().copied().filter(|id| term_history.keeps(*id) && !self.applied.contains(id.index))
    }

    /// Whether every entry that a view's term history seals is applied, or here and sound.
    pub fn holds_all_sealed_by(&self, view: &View) -> bool {
        let sealed = view.term_history.sealed();
        view.known.prefix() >= sealed && self.damaged_in(&view.term_history).all(|id| id.index > sealed)
    }

    /// The slot after which it can send every applied entry.
    pub fn sendable_after(&self) -> Index {
        let damaged = self.damaged.iter().map(|id| id.index);
        damaged.filter(|&index| index <= self.applied.prefix()).fold(self.base, Index::max)
    }

    pub fn is_damaged(&self, id: EntryId) -> bool {
        self.damaged.contains(&id)
    }

    /// Starts to write an entry, unless a sound copy is here.
    pub fn append(&mut self, entry: Entry, effects: &mut Vec<Effect>) {
        if self.sound(entry.id).is_none() {
            self.mark(entry.id, Health::Writing);
            self.put(entry.clone(), Health::Writing);
            effects.push(Effect::Append(entry));
        }
    }

    /// Notes a finished write. It may be of an entry that was dropped meanwhile.
    pub fn appended(&mut self, id: EntryId) {
        if let Some((_, health @ Health::Writing)) = self.entries.get_mut(&id) {
            *health = Health::Stored;
            self.mark(id, Health::Stored);
        } else if id.index <= self.base {
            // It was applied and released first, and the term history may have forgotten its term since.
            let View { term_history, stored, .. } = &mut self.accepted;
            if id.index <= term_history.base() || term_history.keeps(id) {
                View::fill(stored, term_history, id.index);
            }
        }
    }

    /// Notes that an entry's payload is bad. Returns whether that is news, which the views
    /// show after a [review](Self::review).
    pub fn damage(&mut self, id: EntryId) -> bool {
        let Some((_, health @ Health::Stored)) = self.entries.get_mut(&id) else { return false };
        *health = Health::Damaged;
        self.damaged.insert(id);
        true
    }

    /// Notes that a damaged entry's payload has been read after all. Returns whether it was damaged.
    pub fn clear_damage(&mut self, id: EntryId) -> bool {
        let Some((_, health @ Health::Damaged)) = self.entries.get_mut(&id) else { return false };
        *health = Health::Stored;
        self.damaged.remove(&id);
        self.mark(id, Health::Stored);
        true
    }

    /// An applied entry counts as stored even if it is damaged, since its blocks can be repaired.
    pub fn note_applied(&mut self, id: EntryId) {
        if self.is_damaged(id) {
            self.mark(id, Health::Stored);
        }
    }

    /// How far, up to `most`, it has stored slots that the offered term history fills as the accepted one does.
    pub fn shared_prefix(&self, most: Index) -> Index {
        let mut prefix = self.applied.prefix();
        while let Some(offered) = &self.offered
            && (offered.term_history.base()..most.min(self.accepted.stored.prefix())).contains(&prefix)
            && offered.term_history.entry_at(prefix.next())
                == self.accepted.term_history.entry_at(prefix.next())
        {
            prefix = prefix.next();
        }
        prefix
    }

    /// Those of [`once_applied`](Self::once_applied) that the accepted term history keeps and that it has yet to apply again.
    pub fn awaiting_replay(&self) -> impl Iterator<Item = (EntryId, Certainty)> {
        let is_due = |id: EntryId| self.accepted.term_history.keeps(id) && !self.applied.contains(id.index);
        self.once_applied.iter().map(|(&id, &certainty)| (id, certainty)).filter(move |&(id, _)| is_due(id))
    }

    /// Its blocks have been replaced, and show no entry past the applied prefix.
    pub fn forget_applied(&mut self, effects: &mut Vec<Effect>) {
        effects.extend(
            std::mem::take(&mut self.once_applied).into_keys().map(|id| Effect::MarkApplied(id, false)),
        );
    }

    /// Has the entries that were applied past a hole applied again.
    pub fn rewind(&mut self) {
        // A new view counts applied entries as stored, and a save follows it. They stay so when they are no longer applied.
        let is_counted =
            |id: &EntryId| self.applied.contains(id.index) && self.accepted.stored.contains(id.index);
        let counted: Vec<_> =
            self.after(self.applied.prefix()).map(|entry| entry.id).filter(is_counted).collect();
        counted.into_iter().for_each(|id| self.appended(id));
        let ahead = self.after(self.applied.prefix()).filter(|it| self.applied.contains(it.id.index));
        let ahead: Vec<_> = ahead.map(|entry| (entry.id, Certainty::Sure)).collect();
        self.once_applied.extend(ahead);
        self.applied = IndexSet::through(self.applied.prefix());
        // An offer counts the slots that were applied when it came, even if their entries are not synced.
        self.review_offer();
    }

    pub fn offer(&mut self, term_history: TermHistory) {
        self.offered = Some(Box::new(self.view(term_history)));
    }

    /// The caller saves the new state, and only then [sweeps](Self::sweep).
    pub fn accept(&mut self, term_history: TermHistory) {
        self.base = self.base.max(term_history.base());
        self.accepted = self.view(term_history);
        self.offered = None;
    }

    /// Works out both views again, after a change that did more than add to them.
    pub fn review(&mut self) {
        self.accepted = self.view(self.accepted.term_history.clone());
        self.review_offer();
    }

    fn review_offer(&mut self) {
        if let Some(offered) = self.offered.take() {
            self.offer(offered.term_history);
        }
    }

    /// The least base that leaves at most this many applied entries and this much payload.
    pub fn base_within(&self, entries: u64, payload_bytes: u64) -> Index {
        let mut excess = self.payload_bytes.saturating_sub(payload_bytes);
        let mut base = self.base;
        for (id, (entry, _)) in self.entries.iter() {
            if excess == 0 {
                break;
            }
            excess = excess.saturating_sub(entry.payload_bytes());
            base = base.max(id.index);
        }
        base.max(Index(self.applied.prefix().0.saturating_sub(entries)))
    }

    /// Releases the entries through the base, but for `intent`.
    pub fn release(&mut self, intent: Option<EntryId>, effects: &mut Vec<Effect>) {
        let passed = self.entries.keys().copied().take_while(|id| id.index <= self.base);
        self.remove(passed.filter(|&id| Some(id) != intent).collect(), effects);
    }

    /// Releases the entries after the base that the accepted view has no place for.
    pub fn sweep(&mut self, effects: &mut Vec<Effect>) {
        let View { term_history, known, .. } = &self.accepted;
        let orphan =
            |id: &EntryId| id.index > self.base && !(term_history.keeps(*id) && known.contains(id.index));
        self.remove(self.entries.keys().copied().filter(orphan).collect(), effects);
    }

    /// Releases an entry of another branch of a fork, which would pass for this one because it has the same id.
    pub fn release_rival_of(&mut self, entry: &Entry, effects: &mut Vec<Effect>) {
        if self.entries.get(&entry.id).is_some_and(|(held, _)| held.action != entry.action) {
            self.remove(vec![entry.id], effects);
        }
    }

    /// Releases a leader's entries after a slot. They must never have been sent.
    pub fn drop_after(&mut self, last: Index, effects: &mut Vec<Effect>) {
        self.remove(self.after(last).map(|entry| entry.id).collect(), effects);
        let mut known = IndexSet::through(self.accepted.known.prefix().min(last));
        known.extend(&self.applied);
        let mut stored = IndexSet::through(self.accepted.stored.prefix().min(last));
        let later = (stored.prefix().0 + 1..=last.0).map(Index);
        later.filter(|&slot| self.accepted.stored.contains(slot)).for_each(|slot| stored.insert(slot));
        (self.accepted.known, self.accepted.stored) = (known, stored);
    }

    /// Releases every entry.
    pub fn discard(self, effects: &mut Vec<Effect>) {
        effects.extend(self.entries.keys().copied().map(Effect::Release));
    }

    pub fn prefetch(&self, cache: impl Prefetch) {
        self.entries.prefetch_end(cache);
        cache.prefetch_some(self.accepted.term_history.terms.last());
    }

    pub fn payload_bytes(&self) -> u64 {
        self.payload_bytes
    }

    pub fn check_invariants(&self) {
        assert_eq!(
            self.payload_bytes,
            self.entries.values().map(|(entry, _)| entry.payload_bytes()).sum::<u64>()
        );
        let damaged = self.entries.iter().filter(|(_, (_, health))| *health == Health::Damaged);
        assert!(damaged.map(|(id, _)| id).eq(&self.damaged));
        for View { term_history, known, stored } in
            self.offered.as_deref().into_iter().chain([&self.accepted])
        {
            assert!(term_history.is_well_formed());
            assert!(known.includes(stored) && known.includes(&self.applied));
            let unapplied = |&after: &Index| known.next_not_in(&self.applied, after);
            for index in
                std::iter::successors(unapplied(&Index(0)), unapplied).filter(|&it| !term_history.skips(it))
            {
                let held = term_history.entry_at(index).and_then(|id| self.entries.get(&id));
                let (_, health) = held.expect("a known slot has its entry until it is applied");
                assert!(
                    !stored.contains(index) || *health == Health::Stored,
                    "only a synced entry is acknowledged, but {index:?} is {health:?}"
                );
            }
        }
    }

    fn remove(&mut self, ids: Vec<EntryId>, effects: &mut Vec<Effect>) {
        for id in ids {
            if let Some((entry, _)) = self.entries.remove(&id) {
                self.discount(&entry);
            }
            self.damaged.remove(&id);
            self.once_applied.remove(&id);
            effects.push(Effect::Release(id));
        }
    }

    fn discount(&mut self, entry: &Entry) {
        self.payload_bytes -= entry.payload_bytes();
        self.other_entries -= usize::from(entry.seq().is_none());
    }

    fn put(&mut self, entry: Entry, health: Health) {
        let id = entry.id;
        self.payload_bytes += entry.payload_bytes();
        self.other_entries += usize::from(entry.seq().is_none());
        if let Some((old, _)) = self.entries.insert(id, (entry, health)) {
            self.discount(&old);
        }
        if health == Health::Damaged {
            self.damaged.insert(id);
        } else {
            self.damaged.remove(&id);
        }
    }

    fn mark(&mut self, id: EntryId, health: Health) {
        self.accepted.mark(id, health);
        if let Some(offered) = &mut self.offered {
            offered.mark(id, health);
        }
    }

    fn view(&self, term_history: TermHistory) -> View {
        let mut filled = self.applied.clone();
        View::fill(&mut filled, &term_history, Index(0));
        let mut view = View { term_history, known: filled.clone(), stored: filled };
        let from = EntryId { index: self.applied.prefix().next(), ..EntryId::default() };
        for (&id, &(_, health)) in self.entries.iter_from(from) {
            view.mark(id, health);
        }
        view
    }
}
