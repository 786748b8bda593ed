//! Which snapshots a chunk holds (C21).

use parvol_types::limits::MAX_CHUNK_SNAPSHOTS;
use parvol_types::{Index, SnapshotId};
use serde::{Deserialize, Serialize};

/// Part of the chunk state. A snapshot is the blocks as they were at the slot of its freeze.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Snapshots {
    /// Each with its slot, oldest first.
    pub(crate) held: Vec<(SnapshotId, Index)>,
    /// The greatest id that has been deleted. A freeze can arrive after its snapshot has been given up, and would
    /// otherwise stay for ever.
    pub(crate) last_deleted: SnapshotId,
}

impl Snapshots {
    /// The slot at which a snapshot was frozen, if it is held.
    pub fn slot_of(&self, id: SnapshotId) -> Option<Index> {
        self.held.iter().find(|held| held.0 == id).map(|held| held.1)
    }

    /// The slots of all, in order.
    pub fn slots(&self) -> impl Iterator<Item = Index> {
        self.held.iter().map(|held| held.1)
    }

    /// Whether the two have one snapshot in different slots, as only two branches of a fork can.
    pub(crate) fn contradicts(&self, other: &Self) -> bool {
        self.held.iter().any(|&(id, slot)| other.slot_of(id).is_some_and(|theirs| theirs != slot))
    }

    /// Returns whether there was a place for it.
    pub(crate) fn freeze(&mut self, id: SnapshotId, slot: Index) -> bool {
        let is_taken =
            id > self.last_deleted && self.slot_of(id).is_none() && self.held.len() < MAX_CHUNK_SNAPSHOTS;
        if is_taken {
            self.held.push((id, slot));
        }
        is_taken
    }

    /// Whether this is the newest, or there is none.
    pub(crate) fn is_newest(&self, id: Option<SnapshotId>) -> bool {
        self.held.last().map(|held| held.0) == id
    }

    /// Gives the slot to go back to, unless a later snapshot would be lost. Only a manager's word deletes one.
    pub(crate) fn roll_back(&mut self, id: Option<SnapshotId>) -> Option<Index> {
        let newest = self.held.iter().copied().rfind(|held| held.0 != SnapshotId::ROLLBACK);
        (newest.map(|held| held.0) == id).then(|| {
            self.held.retain(|held| held.0 != SnapshotId::ROLLBACK);
            newest.map_or(Index(0), |held| held.1)
        })
    }

    pub(crate) fn delete(&mut self, id: SnapshotId) {
        self.held.retain(|held| held.0 != id);
        self.last_deleted = self.last_deleted.max(id);
    }

    /// Whether the chunk neither holds a snapshot nor can come to.
    pub(crate) fn is_rid_of(&self, id: SnapshotId) -> bool {
        id <= self.last_deleted && self.slot_of(id).is_none()
    }

    pub(crate) fn is_well_formed(&self, through: Index) -> bool {
        self.held.len() <= MAX_CHUNK_SNAPSHOTS
            && self.held.is_sorted_by(|earlier, later| earlier.1 < later.1)
            && self.slots().all(|slot| slot <= through)
    }
}
