//! What a volume's past epochs were for, and who waits for its next one.
//!
//! A request that outlasts a change of manager needs these notes to get the same answer. Losing them at worst makes it
//! fail, keeps a volume that could have been deleted, or leaves a salvage with older data, so nodes keep no copy.

use parvol_api::{LastRollback, Rejection};
use parvol_types::version::Level;
use parvol_types::{Epoch, VolumeId};

use super::{Change, Cluster, VolumeRecord};

/// One volume's notes.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct EpochNotes {
    /// The latest epoch that was taken only for a snapshot or a new name, and the last before it that may have had an owner.
    pub(super) snapshot: Option<(Epoch, Epoch)>,
    /// The epoch in which its fill or its last rollback ended.
    pub(super) filled_in: Option<Epoch>,
    /// The token of each [takeover](super::takeovers) that has been told to wait, in the order of their coming.
    pub(super) takeovers: Vec<u64>,
    pub(super) filled_with: FilledWith,
    pub(super) disposable_in: DisposableIn,
    pub(super) rolled_back: RolledBack,
}

/// Since level 4: the last rollback that has ended. It is for a salvage from a replica that missed it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct RolledBack(pub Option<LastRollback>);

/// Since level 4: the epoch of the rename that has marked it as [disposable](parvol_api::VolumeSummary::is_disposable).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct DisposableIn(pub Option<Epoch>);

/// The epoch in which its fill ended, and the [contents](parvol_api::BeginFill::contents) of that. At level 3 it is a note.
/// From level 4 it is in the volume's record, so that it outlasts a recovery. `FLAG` precedes it where it is stored.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) struct FilledWith<const FLAG: u8 = 2>(pub Option<(Epoch, u64)>);

impl EpochNotes {
    /// The last epoch up to this one that may have had an owner.
    pub(super) fn last_owned(&self, epoch: Epoch) -> Epoch {
        self.snapshot.filter(|&(it, _)| it == epoch).map_or(epoch, |(_, owned)| owned)
    }
}

impl Cluster {
    /// The last epoch of a known volume that may have had an owner.
    pub(super) fn last_owned_epoch(&self, id: VolumeId) -> Epoch {
        self.volumes[&id].notes.last_owned(self.latest_epoch(id).expect("it is known"))
    }

    /// What the volume was filled with, if nothing can have changed it since.
    pub(super) fn untouched_contents(&self, id: VolumeId) -> Option<u64> {
        let volume = &self.volumes[&id];
        let (epoch, contents) = volume.record.filled_with.0.or(volume.notes.filled_with.0)?;
        (self.last_owned_epoch(id) == epoch).then_some(contents)
    }

    /// Adds the mark to the changes of a rename.
    pub fn mark_disposable(&self, renaming: &mut [Change]) -> Result<(), Rejection> {
        if self.level < Level::FOURTH {
            return Err(Rejection::NeedsLevel("a disposable volume", Level::FOURTH));
        }
        if let [Change::Volume(_, record), Change::EpochNotes(_, notes)] = renaming {
            notes.disposable_in = DisposableIn(Some(record.epoch));
        }
        Ok(())
    }

    /// Every use takes an epoch, and so does the end of an assignment. So a mark that has lapsed never holds again.
    pub(super) fn is_disposable(&self, id: VolumeId) -> bool {
        let volume = &self.volumes[&id];
        volume.notes.disposable_in.0 == self.latest_epoch(id) && volume.host.is_none()
    }

    /// Stores the record of a volume that has no owner, with its next epoch. Its last owner can still resume.
    pub(super) fn take_unowned_epoch(&self, id: VolumeId, record: VolumeRecord) -> (Epoch, [Change; 2]) {
        let epoch = Epoch { timeline: self.timelines.current(), ..record.epoch.next() };
        let notes =
            self.edit_epoch_notes(id, |notes| notes.snapshot = Some((epoch, notes.last_owned(record.epoch))));
        (epoch, [Change::Volume(id, VolumeRecord { epoch, ..record }), notes])
    }

    pub(super) fn edit_epoch_notes(&self, id: VolumeId, edit: impl FnOnce(&mut EpochNotes)) -> Change {
        let mut notes = self.volumes[&id].notes.clone();
        edit(&mut notes);
        Change::EpochNotes(id, notes)
    }
}
