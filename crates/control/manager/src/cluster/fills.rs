//! New volumes that a command fills from a source: a backup, a snapshot, or what is left of another volume.

use parvol_api::{BeginFill, FillProgress, FillView, Owner, Rejection};
use parvol_types::limits::MAX_NAME_BYTES;
use parvol_types::version::Level;
use parvol_types::{Epoch, Time, VolumeId};

use super::epoch_notes::FilledWith;
use super::{Change, Cluster, VolumeRecord};

/// What a volume's record holds until it is full.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct Fill {
    pub source: String,
    pub contents: u64,
    /// Of the only owner that may attach the volume.
    pub token: u64,
    /// The last epoch that was given to a command that fills it.
    pub epoch: Epoch,
    pub filled_bytes: u64,
}

impl VolumeRecord {
    /// Fails while the volume is being rolled back, or filled by another owner than this.
    pub(super) fn check_filled(&self, caller: Option<&Owner>) -> Result<(), Rejection> {
        self.check_no_rollback()?;
        let Some(fill) = &self.fill else { return Ok(()) };
        let (volume, source) = (self.name.clone(), fill.source.clone());
        if self.epoch != fill.epoch {
            // It may have been finished and used since, and resuming would then overwrite its data (C16).
            Err(Rejection::FillUnknown(volume))
        } else if caller.is_some_and(|caller| caller.token == fill.token) {
            Ok(())
        } else {
            Err(Rejection::Unfilled { volume, origin: source })
        }
    }

    /// Whether it is as the end of a fill leaves it. A release leaves it the same.
    pub(super) fn may_have_just_been_filled(&self) -> bool {
        self.fill.is_none() && self.owner.is_none() && self.epoch != Epoch::default()
    }

    pub(super) fn fill_view(&self) -> Option<FillView> {
        let Fill { source, contents, filled_bytes, .. } = self.fill.clone()?;
        Some(FillView { source, contents: Some(contents), filled_bytes })
    }

    /// Whether it differs from an earlier record only in how far its fill has come, which nodes need not store.
    pub(super) fn is_progress_of(&self, earlier: &Self) -> bool {
        let (Some(fill), Some(before)) = (&self.fill, &earlier.fill) else { return false };
        let fill = Fill { filled_bytes: before.filled_bytes, ..fill.clone() };
        Self { fill: Some(fill), ..self.clone() } == *earlier
    }
}

impl Cluster {
    /// Makes a volume that only the sender can attach, or hands an unfinished one over to the sender.
    pub fn begin_fill(&self, now: Time, request: &BeginFill) -> Result<Vec<Change>, Rejection> {
        let BeginFill { volume, source, contents, resumes } = request;
        if source.len() > 3 * MAX_NAME_BYTES {
            return Err(Rejection::BadName);
        }
        let (token, epoch) = (volume.token, Epoch::default());
        let fresh = Fill { source: source.clone(), contents: *contents, token, epoch, filled_bytes: 0 };
        volume.wrapped_key.iter().try_for_each(|key| self.check_new_key(key))?;
        let Some(id) = *resumes else { return self.create_with(now, volume, Some(fresh)) };
        let record = &self.volumes.get(&id).ok_or(Rejection::VolumeGone)?.record;
        let shape = (&volume.name, volume.size, volume.chunk_size);
        let fill = record.fill.as_ref().ok_or_else(|| Rejection::NameTaken(record.name.clone()))?;
        if fill.source != *source || shape != (&record.name, record.size_bytes, record.chunk_bytes) {
            return Err(Rejection::Unfilled { volume: record.name.clone(), origin: fill.source.clone() });
        }
        let encryption = record.encryption.resumed_with(&volume.wrapped_key);
        let encryption = encryption.ok_or_else(|| Rejection::FilledWithOtherKey(record.name.clone()))?;
        let filled_bytes = if fill.contents == *contents { fill.filled_bytes } else { 0 };
        let fill = Some(Fill { epoch: fill.epoch, filled_bytes, ..fresh });
        let resumed = VolumeRecord { fill, encryption, ..record.clone() };
        Ok(Vec::from_iter((resumed != *record).then_some(Change::Volume(id, resumed))))
    }

    /// Notes how far the latest command that fills the volume has come.
    pub fn note_fill(&self, id: VolumeId, request: FillProgress) -> Result<Vec<Change>, Rejection> {
        let record = &self.volumes.get(&id).ok_or(Rejection::VolumeGone)?.record;
        let is_latest = self.latest_epoch(id) == Some(request.epoch) && request.epoch != Epoch::default();
        match &record.fill {
            None if is_latest || self.volumes[&id].notes.filled_in == Some(request.epoch) => Ok(Vec::new()),
            Some(fill) if is_latest && fill.token == request.token => {
                if request.filled_bytes >= record.size_bytes {
                    let contents = (self.level >= Level::THIRD).then_some((request.epoch, fill.contents));
                    let filled_with = FilledWith(contents.filter(|_| self.level >= Level::FOURTH));
                    let contents = contents.filter(|_| self.level < Level::FOURTH);
                    return Ok(vec![
                        Change::Volume(
                            id,
                            VolumeRecord { fill: None, filled_with, owner: None, ..record.clone() },
                        ),
                        self.edit_epoch_notes(id, |notes| {
                            (notes.filled_in, notes.filled_with) = (Some(request.epoch), FilledWith(contents))
                        }),
                    ]);
                }
                let filled_bytes = fill.filled_bytes.max(request.filled_bytes);
                let fill = Some(Fill { filled_bytes, ..fill.clone() });
                Ok(vec![Change::Volume(id, VolumeRecord { fill, ..record.clone() })])
            }
            _ => Err(Rejection::FillTakenOver(record.name.clone())),
        }
    }

    /// A sentence for each fill that is running, or for each that is not.
    pub(super) fn explain_fills(&self, now: Time, running: bool) -> impl Iterator<Item = String> {
        self.volumes_by_name().filter_map(move |(id, volume)| {
            let VolumeRecord { name, size_bytes, fill, .. } = &volume.record;
            let Fill { source, filled_bytes, .. } = fill.as_ref()?;
            if let Err(unknown @ Rejection::FillUnknown(_)) = self.with_reported_owner(id).check_filled(None) {
                return (!running).then(|| format!("It may hold acknowledged writes, but {unknown}."));
            }
            let percent = filled_bytes.saturating_mul(100) / size_bytes;
            (self.gateway(now, id).is_some() == running).then(|| match running {
                true => format!("Filling volume {name} from {source}: {percent}% is in place."),
                false => format!(
                    "Volume {name} is only {percent}% filled from {source}; repeat that command, or delete the volume."
                ),
            })
        })
    }
}
