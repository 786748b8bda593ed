//! Committed entries are applied as soon as their look-behind allows.

use parvol_types::Index;

use super::{Group, Role};
use crate::{Action, Effect, Entry, IndexSet, Stage};

impl Group {
    /// An entry waits only for earlier slots, so one pass in slot order applies all that can be.
    pub(super) fn apply(&mut self) {
        if self.is_set_aside() {
            return;
        }
        let shared;
        let (committed, leading) = match &self.role {
            Role::Leader(leader) => (&leader.committed, true),
            // A notice speaks of its own term's term history. And a copy must not be overwritten.
            Role::Follower(follower) if self.stage() == Stage::Joined && follower.resync.is_none() => {
                (&follower.committed, false)
            }
            // The leader may be on another branch, with other entries in these slots.
            Role::Follower(_) if !self.rivals.is_empty() => return,
            // Entries that it could not apply until it had joined might take the room that it needs to join.
            Role::Follower(follower) if follower.resync.is_none() && !self.is_mending() => {
                shared = IndexSet::through(self.log.shared_prefix(follower.committed.prefix()));
                (&shared, false)
            }
            Role::Follower(_) | Role::Candidate(_) => return,
        };
        let log = &mut self.log;
        let (mut index, last) = (log.applied.prefix(), log.accepted.known.last());
        let mut has_deleted = false;
        let mut resolved = None;
        while let Some(next) = committed.next_not_in(&log.applied, index).filter(|&next| next <= last) {
            index = next;
            // No leader looks further behind. This bounds the chunk state whatever an entry claims.
            if !log.applied.reaches(index, self.settings.window) {
                break;
            }
            if let Some(entry) = log.at(index) {
                // A follower is sent a sound copy. A leader holds a damaged entry only if it is
                // already applied elsewhere, from where its blocks are then repaired.
                let ready = is_unblocked(entry, &log.applied) || planted!(self.settings, IgnoreLookBehind);
                if !ready && holds_up_the_rest(entry, &log.applied) {
                    break;
                }
                if !ready || !leading && log.is_damaged(entry.id) {
                    continue;
                }
                // The copy that completes a replica brings all written blocks. Trims free room for it.
                let is_needless =
                    |effect: &Effect| self.log_only_after.is_some() && matches!(effect, Effect::Store { .. });
                let intent = self.chunk_state.intent.as_ref().map(|intent| intent.border);
                if let Some(change) = self.chunk_state.apply(entry).filter(|effect| !is_needless(effect)) {
                    if !planted!(self.settings, MarkNothingApplied) {
                        self.effects.push(Effect::MarkApplied(entry.id, true));
                    }
                    if matches!(change, Effect::Rollback { .. }) {
                        has_deleted = true;
                        // A replica that is past this entry may have had it merge the snapshot's layer, or has put later
                        // blocks into that. A resync brings all that the rollback has changed.
                        if self
                            .foreign
                            .as_ref()
                            .is_some_and(|it| it.last() >= index || it.provenance.is_mixed())
                        {
                            self.log_only_after.get_or_insert(Index(index.0 - 1));
                        }
                    }
                    self.effects.push(change);
                }
                if let Action::Command(seq, ..) = entry.action
                    && index > log.applied.prefix().next()
                {
                    self.chunk_state.ahead.insert(index, seq);
                }
                resolved = intent.filter(|_| self.chunk_state.intent.is_none()).or(resolved);
                if leading {
                    self.effects.extend(self.chunk_state.answer(&entry.action));
                }
                self.unsaved_bytes += entry.payload_bytes();
                has_deleted |= matches!(entry.action, Action::DeleteSnapshot(_));
                log.note_applied(entry.id);
            } else if !log.accepted.term_history.skips(index) || log.applied.prefix().next() != index {
                continue;
            }
            log.applied.insert(index);
        }
        self.chunk_state.ahead.drop_through(log.applied.prefix());
        if let (Role::Leader(leader), Some(_)) = (&mut self.role, resolved) {
            leader.last_resolved = resolved;
        }
        // The host drops a layer only behind a save, so no state that survives a crash names one that is gone.
        if has_deleted {
            if let (Role::Follower(follower), Some(_)) = (&mut self.role, self.log_only_after) {
                follower.owes_ack = true;
            }
            self.save(false);
        }
    }
}

fn is_unblocked(entry: &Entry, applied: &IndexSet<Index>) -> bool {
    let index = entry.id.index;
    entry.look_behind.horizon(index) <= applied.prefix()
        && entry.look_behind.overlaps(index).all(|earlier| applied.contains(earlier))
}

/// Horizons follow the leader's applied prefix, which only rises. So once one is out of reach, all
/// later ones are, and a follower with an old hole need not go through its window at every poll.
fn holds_up_the_rest(entry: &Entry, applied: &IndexSet<Index>) -> bool {
    entry.action.may_pass_holes()
        && !entry.look_behind.is_full()
        && entry.look_behind.horizon(entry.id.index) > applied.prefix()
}
