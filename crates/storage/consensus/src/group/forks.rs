//! Two logs have *forked* if they fill one slot of one term history differently.
//!
//! Only a leader that is restored with its memory can cause that, by filling its slots again with the help of a follower
//! that has noticed nothing. Both branches hold real commands, and either may have been answered. This file finds
//! forks, and `rivals` sets the odd replica aside.

use parvol_types::limits::{MAX_COUNTER, MAX_INDEX_SET_SPAN};
use parvol_types::{Epoch, Fingerprint, Index, Seq};

use super::{Group, Role};
use crate::chain::Chain;
use crate::{Action, Commands, Entry, IndexSet, LogSummary, SharedEntries};

impl Group {
    pub(super) fn summary(&self) -> LogSummary {
        let (log, term_history) = (&self.log, &self.log.accepted.term_history);
        let unapplied = log.applied.prefix();
        let answerable = self.answerable();
        // A leader's entries that lack witnesses are on no branch.
        let witnessed = self.last_witnessed();
        let is_witnessed = |entry: &&Entry| entry.id.index <= witnessed;
        let known = &log.accepted.known;
        LogSummary {
            incarnation: self.incarnation,
            position: self.log_position().0,
            is_comparable: self.unaccepted_foreign().is_none(),
            has_led: self.roll.has_led(term_history.term()),
            has_withdrawn: self.withdrawn > 0,
            base: log.base,
            known: if witnessed < known.last() { IndexSet::through(witnessed) } else { known.clone() },
            answerable_term: term_history.term_at(answerable.last()).unwrap_or_default(),
            answerable,
            applied: term_history.provenance(unapplied).last,
            held: Commands::of(&self.chunk_state, log.after(unapplied).take_while(is_witnessed)),
            kept: Commands::of(
                &self.chunk_state,
                self.entries_before_any_hole(unapplied).take_while(is_witnessed),
            ),
        }
    }

    /// The slots that an owner may have been answered for. A leader answers only for what it has applied, but an
    /// earlier leader may have answered for any slot that it has inherited.
    pub(super) fn answerable(&self) -> IndexSet<Index> {
        let view = &self.log.accepted;
        if !self.roll.has_led(view.term_history.term()) {
            return view.known.clone();
        }
        let mut slots = IndexSet::through(self.roll.inherited.min(view.known.prefix()));
        slots.extend(&self.log.applied);
        slots
    }

    pub(super) fn entries_before_any_hole(&self, after: Index) -> impl Iterator<Item = &Entry> {
        let prefix = self.log.accepted.known.prefix();
        self.log.after(after).take_while(move |entry| entry.id.index <= prefix)
    }

    /// The retained entries that hold commands of this owner, which must be its latest or the last before a hole.
    pub(super) fn commands_of(&self, owner: Epoch) -> impl Iterator<Item = (Seq, &Entry)> {
        let fence = self.log.after(self.log.base).find(|it| it.action == Action::Fence(owner));
        self.log
            .after(fence.map_or(self.log.base, |fence| fence.id.index))
            .take_while(|it| !matches!(it.action, Action::Fence(_)))
            .filter(move |it| it.may_be_of(owner))
            .filter_map(|entry| Some((entry.seq()?, entry)))
    }

    /// Whether the two logs have forked, and each has a command that the other lacks.
    pub fn is_on_a_rival_branch_to(&self, other: &Self) -> bool {
        let (mine, theirs) = (self.summary(), other.summary());
        self.has_forked_from(&mine, &theirs, Some(&other.shared_entries(mine.base, &mine.known)))
            && !self.has_all_of(&mine.kept, &theirs.held)
            && !other.has_all_of(&theirs.kept, &mine.held)
    }

    /// Starts a new leader's hash chain.
    pub(super) fn begin_chain(&mut self) {
        let is_wanted = self.roll.has_led(self.term) && !planted!(self.settings, ChainNoEntries);
        if let Role::Leader(leader) = &mut self.role {
            leader.chain = is_wanted.then(|| Chain::after(leader.last));
        }
    }

    /// Whether this side can see a fork. The side with the longer log usually is the one that can.
    pub(super) fn has_forked_from(
        &self,
        mine: &LogSummary,
        theirs: &LogSummary,
        shared: Option<&SharedEntries>,
    ) -> bool {
        mine.is_comparable_with(theirs)
            && !planted!(self.settings, IgnoreForks)
            && (shared.is_some_and(|shared| self.differs_in(shared))
                || self.fills_their_slots_otherwise(mine, theirs)
                || self.has_commands_in_other_slots(mine, theirs)
                || self.lacks_their_commands(mine, theirs)
                || self.has_released_what_they_lack(theirs)
                || self.has_other_commands(mine, theirs))
    }

    /// Its entries in those of these slots that come after `base` and its own base.
    pub(super) fn shared_entries(&self, base: Index, wanted: &IndexSet<Index>) -> SharedEntries {
        let base = base.max(self.log.base).min(Index(MAX_COUNTER));
        let mut slots = IndexSet::through(base);
        let near = self.log.after(base).take_while(|entry| entry.id.index.0 - base.0 <= MAX_INDEX_SET_SPAN);
        let shared = near.filter(|entry| wanted.contains(entry.id.index));
        let sum = SharedEntries::sum_of(shared.inspect(|entry| slots.insert(entry.id.index)));
        SharedEntries { base, slots, sum }
    }

    fn differs_in(&self, theirs: &SharedEntries) -> bool {
        let mine = self.shared_entries(theirs.base, &theirs.slots);
        (mine.base, &mine.slots) == (theirs.base, &theirs.slots) && mine.sum != theirs.sum
    }

    /// Whether it has a command or a fence in a slot that they have too, and they lack it.
    fn fills_their_slots_otherwise(&self, mine: &LogSummary, theirs: &LogSummary) -> bool {
        if theirs.known.prefix() < self.log.base {
            return false;
        }
        let mut is_any_missing = false;
        for entry in self.entries_before_any_hole(self.log.base) {
            let is_shared = theirs.known.contains(entry.id.index);
            match entry.action {
                Action::Fence(epoch) if epoch > theirs.held.epoch => {
                    return is_any_missing || is_shared;
                }
                Action::Fence(_) => is_any_missing = false,
                Action::Command(seq, ..) => is_any_missing |= is_shared && !theirs.held.numbers.contains(seq),
                Action::Members(_) | Action::DeleteSnapshot(_) => {}
            }
        }
        mine.kept.epoch > theirs.held.epoch && self.log.base > Index(0)
            || mine.kept.epoch == theirs.held.epoch && is_any_missing
    }

    /// Whether they lack one of its commands although their log has passed that slot, even one after a hole here. Or whether
    /// they have one without its slot, which no resync can have brought before this leader has applied it.
    fn has_commands_in_other_slots(&self, mine: &LogSummary, theirs: &LogSummary) -> bool {
        let differs = |(seq, Entry { id, .. }): (Seq, &Entry)| match theirs.held.numbers.contains(seq) {
            false => id.index <= theirs.known.prefix(),
            true => {
                self.is_serving() && !self.log.applied.contains(id.index) && !theirs.known.contains(id.index)
            }
        };
        mine.held.epoch == theirs.held.epoch
            && theirs.held.epoch == theirs.kept.epoch
            && self.commands_of(mine.held.epoch).any(differs)
    }

    /// Whether it has all their slots, and not all their commands. After a resync, a chunk state may show commands from
    /// up to a window further on, which only a serving leader is sure to have.
    fn lacks_their_commands(&self, mine: &LogSummary, theirs: &LogSummary) -> bool {
        let margin = if self.is_serving() { 0 } else { self.settings.window };
        theirs.known.last().0 + margin <= mine.known.prefix().0
            && mine.kept.epoch == theirs.held.epoch
            && !mine.kept.includes(&theirs.held)
    }

    /// Whether they have all the slots that it has released, and not all the commands.
    pub(super) fn has_released_what_they_lack(&self, theirs: &LogSummary) -> bool {
        let done = Commands::of(&self.chunk_state, std::iter::empty());
        if theirs.known.prefix() < self.log.base || done.epoch != theirs.kept.epoch {
            return false;
        }
        let mut completed = self.complete(&theirs.kept, &done);
        self.chunk_state.ahead.commands().for_each(|seq| completed.add(seq, Fingerprint::default()));
        !completed.includes(&done)
    }

    /// Adds its own later commands to theirs. The result must be all of its own, with the same contents.
    fn has_other_commands(&self, mine: &LogSummary, theirs: &LogSummary) -> bool {
        if !mine.kept.includes(&theirs.kept) || theirs.known.prefix() < self.log.base {
            return false;
        }
        let completed = self.complete(&theirs.kept, &mine.kept);
        if completed.numbers == mine.kept.numbers {
            completed.sum != mine.kept.sum
        } else {
            self.is_serving()
        }
    }

    /// Adds to their commands those of `mine` whose entries it retains.
    fn complete(&self, theirs: &Commands, mine: &Commands) -> Commands {
        let mut completed = theirs.clone();
        for entry in self.commands_of(mine.epoch).map(|it| it.1) {
            if let Action::Command(seq, _, fingerprint) = entry.action
                && mine.numbers.contains(seq)
            {
                completed.add(seq, fingerprint);
            }
        }
        completed
    }

    /// Whether `mine` are of a later owner, or include all of `theirs`. An owner that was restored too uses numbers again,
    /// so the fingerprints must agree, unless it has released an entry that it would need to tell.
    fn has_all_of(&self, mine: &Commands, theirs: &Commands) -> bool {
        let completed = self.complete(theirs, mine);
        mine.epoch > theirs.epoch
            || mine.includes(theirs) && (completed.numbers != mine.numbers || completed.sum == mine.sum)
    }

    /// The commands that it would keep even after a power cut.
    fn synced_commands(&self) -> Commands {
        let synced = self.log.accepted.stored.prefix();
        let unapplied = self.log.after(self.log.applied.prefix());
        Commands::of(&self.chunk_state, unapplied.take_while(|entry| entry.id.index <= synced))
    }

    /// Whether nothing would be lost with their branch.
    pub(super) fn covers(&self, theirs: &LogSummary) -> bool {
        self.has_all_of(&self.synced_commands(), &theirs.held)
    }
}
