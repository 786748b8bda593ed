//! A replica that holds the commands of all branches of a fork applies them, and takes a checkpoint far past them all.
//!
//! A leader refuses an owner that has been answered for a command which it lacks, and admits none before its
//! predecessors. So whatever a branch has applied, it has applied all that must come first, and the rest can follow
//! in the order of their numbers.
//!
//! Some of those commands may not be committed. Nothing is answered from them until a leader has sealed the term,
//! which takes a second replica that has them.

use std::collections::BTreeSet;

use parvol_types::Index;
use parvol_types::limits::{MAX_COUNTER, WINDOW_ENTRIES};
use parvol_types::request::Op;

use super::Group;
use crate::{Action, Commands, Effect, Entry, IndexSet, LogSummary};

/// The repair of a fork leaves at least this many slots empty, which is more than any branch can still be sent.
pub const FORK_GAP_SLOTS: u64 = 1 << 20;

impl Group {
    /// Returns whether it could, which takes all the commands of these logs, or a later owner.
    pub(super) fn overtake<'a>(&mut self, logs: impl Iterator<Item = &'a LogSummary> + Clone) -> bool {
        let (mine, commands) = (self.summary(), self.commands_with_adopted());
        let is_covered = |theirs: &LogSummary| {
            theirs.position.term_history < mine.position.term_history
                || mine.is_comparable_with(theirs) && self.has_all_of(&commands, &theirs.held)
                || planted!(self.settings, OvertakeAnyFork)
        };
        // Two replicas that overtake at once end far apart, so that one is resynced too. That is the newer member, which
        // the other's branch may not have as a voter.
        let rank = u64::from(self.me.serial) * WINDOW_ENTRIES % FORK_GAP_SLOTS;
        let last = logs.clone().map(|theirs| theirs.known.last()).fold(mine.known.last(), Index::max);
        let gap = (last.0 / FORK_GAP_SLOTS + 1) * FORK_GAP_SLOTS;
        let end = Index(gap + 2 * FORK_GAP_SLOTS - rank);
        // A resync that broke off may have brought blocks whose entries it lacks.
        let has_own_blocks =
            self.foreign.as_ref().is_none_or(|foreign| foreign.last() <= mine.known.prefix());
        if !has_own_blocks || self.is_log_only() || end.0 > MAX_COUNTER || !logs.clone().all(is_covered) {
            return false;
        }
        let Some(entries) = self.unapplied_in_issue_order() else { return false };
        if self.has_applied_a_mixture(&entries) {
            return false;
        }
        let freezes: Vec<_> = entries.iter().filter(|it| is_freeze(it)).map(|it| it.id.index).collect();
        for entry in &entries {
            let mut effect = self.chunk_state.apply(entry);
            // The others may be sure of this slot, and leave it out of their resyncs. So the change gets a slot in the
            // gap, or else the last one of its snapshot.
            if let Some(Effect::Store { stamp, .. } | Effect::Zero { stamp, .. }) = &mut effect {
                let in_gap = Index(gap + stamp.0 % FORK_GAP_SLOTS);
                *stamp = freezes.iter().copied().find(|freeze| freeze > stamp).unwrap_or(in_gap);
            }
            self.effects.extend(effect);
        }
        (self.log.applied, self.log.base) = (IndexSet::through(end), end);
        self.chunk_state.ahead.drop_through(end);
        self.log.review();
        self.save(true);
        self.release();
        self.effects.push(Effect::Overtook);
        true
    }

    /// A follower is sent entries while it joins a term, before it can be compared. So it may have applied a command twice,
    /// or one before its predecessor. Another replica must then overtake.
    fn has_applied_a_mixture(&self, unapplied: &[Entry]) -> bool {
        let retained = self.commands_of(self.chunk_state.epoch);
        let applied: Vec<_> = retained.filter(|it| self.log.applied.contains(it.1.id.index)).collect();
        let must_precede = |first: &Entry, second: &Entry| match (&first.action, &second.action) {
            (Action::Command(_, Op::Zero(_), _), Action::Command(_, Op::Zero(_), _)) => false,
            (Action::Command(seq, op, _), Action::Command(later, other, _)) => {
                let intent = self.chunk_state.intent.filter(|_| matches!(op, Op::Resolve(..)));
                let range = op.range().or(intent.map(|intent| intent.range));
                seq < later && range.zip(other.range()).is_some_and(|(one, other)| one.overlaps(other))
            }
            _ => false,
        };
        let done = Commands::of(&self.chunk_state, std::iter::empty());
        let of_this_owner = unapplied.iter().take_while(|it| !matches!(it.action, Action::Fence(_)));
        let mut new = of_this_owner.filter(|it| it.seq().is_some_and(|seq| !done.numbers.contains(seq)));
        BTreeSet::from_iter(applied.iter().map(|it| it.0)).len() < applied.len()
            || !applied.iter().all(|it| has_predecessors(it.1, &done))
            || new.any(|entry| applied.iter().any(|it| must_precede(entry, it.1)))
    }

    /// What it has yet to apply. That leaves out a command's second copy, and one whose predecessor no branch has,
    /// which was never applied or answered.
    fn unapplied_in_issue_order(&self) -> Option<Vec<Entry>> {
        let (prefix, owner) = (self.log.accepted.known.prefix(), self.latest_epoch());
        let mut entries: Vec<_> = self.log.after(self.log.applied.prefix()).collect();
        let fence = entries.iter().rposition(|entry| matches!(entry.action, Action::Fence(_)));
        // A fence after a hole does not say which of the previous owner's commands came before it.
        if fence.is_some_and(|at| entries[at].id.index > prefix) {
            return None;
        }
        entries.retain(|entry| entry.id.index <= prefix || entry.seq().is_some());
        entries.extend(self.adopted_from(owner).filter(|_| !planted!(self.settings, OvertakeAnyFork)));
        entries[fence.map_or(0, |at| at + 1)..].sort_by_key(|entry| entry.seq());

        let mut done = Commands::of(&self.chunk_state, std::iter::empty());
        entries.retain(|entry| {
            let is_kept = !self.is_repeat(entry, &done) && has_predecessors(entry, &done);
            is_kept.then(|| done.push(entry)).is_some()
        });
        let is_usable = |(at, entry): (usize, &&Entry)| {
            !self.log.is_damaged(entry.id)
                && (!is_freeze(entry) || entry.id.index <= prefix && divides(&entries, at))
        };
        entries.iter().enumerate().all(is_usable).then(|| entries.into_iter().cloned().collect())
    }
}

/// A barrier also names commands that its owner issued later, and is named by earlier ones. That order does not matter.
fn has_predecessors(entry: &Entry, done: &Commands) -> bool {
    let named = entry.preconditions.iter().flat_map(|needs| &needs.commands);
    let mut earlier = named.filter(|&&seq| Some(seq) < entry.seq());
    entry.seq().is_none() || entry.may_be_of(done.epoch) && earlier.all(|&seq| done.numbers.contains(seq))
}

fn is_freeze(entry: &Entry) -> bool {
    matches!(entry.action, Action::Command(_, Op::Freeze(_), _))
}

/// Whether just the entries before this one have earlier slots. A change goes to the snapshot that its slot belongs to.
fn divides(entries: &[&Entry], at: usize) -> bool {
    entries.iter().enumerate().all(|(other, it)| (other < at) == (it.id.index < entries[at].id.index))
}
