//! Entries whose payload has gone bad. One that has reached the blocks is the host's to repair.

use parvol_types::{EntryId, ReplicaId};

use super::divergence::successor;
use super::{Group, Role, send};
use crate::{Body, Entry};

impl Group {
    /// Whether an entry's payload is known to be bad.
    pub fn is_damaged(&self, id: EntryId) -> bool {
        self.log.is_damaged(id)
    }

    /// An entry's payload could not be read back.
    pub fn handle_damaged(&mut self, id: EntryId) {
        // Past the prefix no copy can stand in for it, so it needs replacing even if it is applied.
        if self.log.damage(id) && id.index > self.log.applied.prefix() {
            self.log.rewind();
            self.retract_acks();
        }
        if self.wants(id) {
            let others = self.chunk_state.members.all().filter(|&member| member != self.me);
            self.effects.extend(others.map(|to| send(self.term, to, Body::Fetch(id))));
        }
    }

    /// The first damaged entry after `id` that can hold the group up, because the blocks do not show it.
    pub fn next_needed_damage(&self, id: EntryId) -> Option<&Entry> {
        self.log.damaged_after(id).find(|it| !self.log.applied.contains(it.id.index) || self.wants(it.id))
    }

    /// The payload of an entry that was taken for damaged has been read back, and matches its checksum.
    pub fn handle_readable(&mut self, id: EntryId) {
        if self.log.clear_damage(id)
            && let Role::Follower(follower) = &mut self.role
        {
            follower.owes_ack = true;
            if self.next_needed_damage(EntryId::default()).is_none() {
                // It may be the only one that can win.
                self.withdrawn = 0;
            }
        }
    }

    /// Acks only ever add to what a leader believes. A new incarnation makes it start afresh.
    pub(super) fn retract_acks(&mut self) {
        self.log.review();
        // The review takes applied entries for stored, though some may still be on their way to disk.
        self.save(true);
        self.incarnation = successor(self.incarnation);
        match &mut self.role {
            Role::Follower(follower) => follower.owes_ack = true,
            // The next merge finds a sound copy, or proves that the entry can be dropped.
            Role::Candidate(_) => self.step_down(),
            // It has the latest term history and would win again at once, although its disk may read nothing.
            Role::Leader(_) => self.withdraw(),
        }
    }

    /// An intent is applied and yet in no block, and no copy can be sent without it.
    pub(super) fn wants(&self, id: EntryId) -> bool {
        self.chunk_state.intent.is_some_and(|intent| intent.entry == id) && self.log.is_damaged(id)
    }

    pub(super) fn on_fetch(&mut self, from: ReplicaId, id: EntryId) {
        if let Some(entry) = self.log.sound(id) {
            self.send(from, Body::FetchReply(entry.clone()));
        }
    }
}
