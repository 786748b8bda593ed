//! A leader that is set back with its memory goes on admitting until its host notices. It may give a slot a second
//! entry with the same name as the first. No follower hears of that one, since the connections are broken, but it is
//! on the leader's own disk, where it would pass for the first.
//!
//! An entry is *witnessed* once a follower has acknowledged it or a later one. No other entry is committed, so the
//! replica that made them may drop them.

use parvol_types::Index;

use super::Group;
use super::leadership::Leader;

impl Leader {
    /// The last witnessed slot, unless that is the last of all.
    pub(super) fn unwitnessed_after(&self) -> Option<Index> {
        let acknowledged = self.followers.iter().map(|peer| peer.stored.last());
        Some(acknowledged.fold(self.committed.last(), Index::max)).filter(|&slot| slot < self.last)
    }
}

impl Group {
    /// The host has lost its last proof that it was not set back. The replica stops leading, and drops the entries
    /// that it may have made since. The host calls this at once, and carries out the effects before it reopens
    /// the replica.
    pub fn drop_unwitnessed_entries(&mut self) {
        if self.is_leader() {
            self.step_down();
        }
        if let Some(witnessed) = self.unwitnessed_after.take()
            && !planted!(self.settings, KeepUnwitnessedEntries)
        {
            let kept =
                witnessed.max(self.log.accepted.term_history.sealed()).max(self.maybe_applied().last());
            self.log.drop_accepted_after(kept, &mut self.effects);
            self.retract_acks();
        }
    }
}
