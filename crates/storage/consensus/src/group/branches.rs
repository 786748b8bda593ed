//! Two voters may hold entries from different branches of a fork and share no slot, so that no comparison shows it.
//! A merge therefore keeps an entry only if it fits behind those that it has kept so far.
//!
//! | The entry | Its fate |
//! |---|---|
//! | waits for a command or a fence that is not there | It was never applied, and is skipped. |
//! | waits for all before it, and those are not what it was made for | The same. |
//! | repeats a write or a trim that nothing has overlapped since | It changes nothing, and is kept. |
//! | repeats any other command, follows a later fence, or overlaps an entry that it does not wait for | Both may have been answered. The election waits, and a candidate that holds both is set aside. |

use parvol_types::Index;

use super::Group;
use super::merge::Fate;
use crate::{Action, Commands, Entry};

/// What a candidate's chunk state would be after the entries that it has kept so far.
pub(super) struct Kept {
    commands: Commands,
    members: Index,
}

impl Kept {
    pub fn push(&mut self, entry: &Entry) {
        self.commands.push(entry);
        if let Action::Members(members) = &entry.action {
            self.members = members.index;
        }
    }
}

impl Group {
    /// The state after this slot, through which the log has no hole.
    pub(super) fn kept_through(&self, slot: Index) -> Kept {
        let commands = Commands::of(&self.chunk_state, std::iter::empty());
        let mut kept = Kept { commands, members: self.chunk_state.members.index };
        let unapplied = self.log.after(self.log.applied.prefix());
        unapplied.take_while(|entry| entry.id.index <= slot).for_each(|entry| kept.push(entry));
        kept
    }

    /// The fate of an entry that a merge has no other reason to skip.
    pub(super) fn fate_behind(&self, kept: &Kept, entry: &Entry, skipped: &[Index]) -> Fate {
        let is_checked = !planted!(self.settings, MergeAnyBranches);
        let Some(needs) = entry.preconditions.as_ref().filter(|_| is_checked) else { return Fate::Keep };
        let Commands { epoch, numbers, .. } = &kept.commands;
        let lacks_predecessor = needs.epoch > epoch.number
            || needs.epoch == epoch.number && !needs.commands.iter().all(|&seq| numbers.contains(seq));
        let is_repeat = self.is_repeat(entry, &kept.commands);
        let twin = is_repeat.then(|| self.harmless_twin(entry, skipped)).flatten();
        let conflicts = is_repeat && twin.is_none()
            || needs.epoch < epoch.number
            || needs.members.is_some_and(|members| members != kept.members)
            || self.overlaps_unawaited_entry(entry, |slot| Some(slot) == twin || skipped.contains(&slot));
        let was_never_applied = lacks_predecessor || conflicts && !entry.action.may_pass_holes();
        match (was_never_applied, conflicts) {
            (true, _) if !self.log.applied.contains(entry.id.index) => Fate::Skip,
            (false, false) => Fate::Keep,
            _ => Fate::Unknown,
        }
    }

    /// Whether a merge of just the entries that it holds would have to wait.
    pub(super) fn has_conflicting_entries(&self) -> bool {
        let settled = self.log.accepted.term_history.sealed().max(self.log.applied.prefix());
        let (mut kept, mut skipped) = (self.kept_through(settled), Vec::new());
        for slot in (settled.0 + 1..=self.log.accepted.known.last().0).map(Index) {
            let is_ready = |it: &&Entry| !skipped.iter().any(|&hole| it.look_behind.waits_for(slot, hole));
            match self.log.at(slot).filter(is_ready).map(|it| (self.fate_behind(&kept, it, &skipped), it)) {
                Some((Fate::Keep, entry)) => kept.push(entry),
                Some((Fate::Unknown, _)) => return true,
                _ => skipped.push(slot),
            }
        }
        false
    }

    /// Whether the entry's command is among these, and not because this very entry was applied past a hole.
    pub(super) fn is_repeat(&self, entry: &Entry, commands: &Commands) -> bool {
        let is_ahead = |seq| self.chunk_state.ahead.contains(entry.id.index, seq);
        entry.seq().is_some_and(|seq| commands.numbers.contains(seq) && !is_ahead(seq))
    }

    /// The slot of a kept entry with the very same command, if the two may be applied in either order. They need not
    /// wait for each other, so no third entry may overlap them from the earlier one on.
    fn harmless_twin(&self, entry: &Entry, skipped: &[Index]) -> Option<Index> {
        let slot = entry.id.index;
        let others =
            |after| self.log.after(after).filter(|it| it.id.index != slot && !skipped.contains(&it.id.index));
        let is_kept = |other: Index| other < slot || self.log.applied.contains(other);
        let twin =
            others(self.log.base).find(|it| it.action == entry.action && is_kept(it.id.index))?.id.index;
        let overlaps =
            |it: &Entry| it.id.index != twin && it.action.footprint().overlaps(entry.action.footprint());
        (entry.action.may_pass_holes() && !others(twin.min(slot)).any(overlaps)).then_some(twin)
    }

    /// Its leader has named every such entry, back to the first that covers it.
    fn overlaps_unawaited_entry(&self, entry: &Entry, is_exempt: impl Fn(Index) -> bool) -> bool {
        let (Entry { id, look_behind, .. }, range) = (entry, entry.action.footprint());
        let covers = |&slot: &Index| self.log.at(slot).is_some_and(|it| it.action.footprint().covers(range));
        let seen_after = look_behind.overlaps(id.index).find(covers).unwrap_or(look_behind.horizon(id.index));
        let seen = self.log.after(seen_after.max(self.log.base)).take_while(|it| it.id.index < id.index);
        seen.filter(|it| it.action.footprint().overlaps(range))
            .any(|it| !look_behind.waits_for(id.index, it.id.index) && !is_exempt(it.id.index))
    }
}
