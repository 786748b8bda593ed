//! The leader deletes the snapshots that a manager has named, and serves reads of the others.

use parvol_types::request::RequestError;
use parvol_types::{Index, SnapshotId};

use super::Group;
use crate::{Action, Round};

impl Group {
    /// Says which snapshots the chunk should be rid of. It is not saved, and matters only on the leader.
    pub fn set_deleted_snapshots(&mut self, deleted: Vec<SnapshotId>) {
        self.deleted_snapshots = deleted.into();
    }

    /// What was last set.
    pub fn deleted_snapshots(&self) -> &[SnapshotId] {
        &self.deleted_snapshots
    }

    /// Takes a read of a snapshot, and gives its slot if it is held. That too is known only once the round is
    /// confirmed.
    pub fn read_snapshot(&mut self, id: SnapshotId) -> Result<(Round, Option<Index>), RequestError> {
        Ok((self.start_round()?, self.chunk_state.snapshots.slot_of(id)))
    }

    /// One deletion is in flight at a time, since each needs no room and a full disk allows for few such entries.
    pub(super) fn advance_deletions(&mut self) {
        let snapshots = &self.chunk_state.snapshots;
        let Some(&id) = self.deleted_snapshots.iter().find(|&&id| !snapshots.is_rid_of(id)) else { return };
        let is_deleting = |log: &crate::log::Log| {
            log.after(log.applied.prefix()).any(|entry| matches!(entry.action, Action::DeleteSnapshot(_)))
        };
        if self.is_serving() && !is_deleting(&self.log) {
            // With the window full, the next poll tries again.
            let _ = self.propose(Action::DeleteSnapshot(id));
        }
    }
}
