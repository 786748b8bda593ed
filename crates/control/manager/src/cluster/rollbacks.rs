//! Setting volumes back to snapshots, in place (C26).
//!
//! A rollback is the volume's owner, under a name that says to which snapshot it goes. So the nodes keep a copy of that
//! fact, and a recovery finds it. Nothing takes the volume from that owner but another rollback. All the volumes of a request
//! are taken in one transaction, and released in another.

use parvol_api::{
    LastRollback, Owner, ROLLBACK_OWNER, Rejection, Rollback, RollbackTarget, SnapshotState, rollback_target,
};
use parvol_types::version::Level;
use parvol_types::{Epoch, SnapshotId, Time, VolumeId};

use super::epoch_notes::RolledBack;
use super::snapshots::{SnapshotRecord, Stage, no_such_snapshot};
use super::{Change, Cluster, VolumeRecord};

/// What the owner of a volume that is being rolled back must do.
#[derive(Clone, Copy, Debug)]
pub struct PendingRollback {
    /// The volume.
    pub volume: VolumeId,
    /// That owner's.
    pub epoch: Epoch,
    /// What it goes back to.
    pub snapshot: SnapshotId,
    /// The size of that.
    pub size_bytes: u64,
    revision: u64,
}

impl VolumeRecord {
    pub(super) fn rollback_target(&self) -> Option<&str> {
        rollback_target(&self.owner.as_ref()?.name)
    }

    pub(super) fn check_no_rollback(&self) -> Result<(), Rejection> {
        let Some(snapshot) = self.rollback_target() else { return Ok(()) };
        Err(Rejection::BeingRolledBack { volume: self.name.clone(), snapshot: snapshot.into() })
    }
}

impl Cluster {
    /// Gives each volume a new epoch, in which the caller must roll it back. There is no change if all are as their
    /// snapshots are, and have not been attached since their last rollbacks.
    pub fn begin_rollback(&self, now: Time, request: &Rollback) -> Result<Vec<Change>, Rejection> {
        self.check_group(&Vec::from_iter(request.targets.iter().map(|it| it.snapshot.clone())))?;
        if self.level < Level::THIRD {
            return Err(Rejection::NeedsLevel("a rollback", Level::THIRD));
        }
        let found: Vec<_> =
            request.targets.iter().map(|it| self.find_target(it)).collect::<Result<_, _>>()?;
        if found.iter().all(|&(volume, snapshot)| self.has_just_gone_back_to(volume, snapshot.id)) {
            return Ok(Vec::new());
        }
        // What has begun must be able to end.
        let has_begun = |&(volume, snapshot): &(VolumeId, &SnapshotRecord)| {
            self.with_reported_owner(volume).rollback_target() == Some(&snapshot.name)
        };
        if let Some(other) = found.iter().position(|it| it.1.id != found[0].1.id)
            && !request.different_instants
            && !found.iter().all(has_begun)
        {
            let name = |at: usize| request.targets[at].snapshot.to_string();
            return Err(Rejection::DifferentInstants(name(0), name(other)));
        }
        let mut changes = Vec::new();
        for (target, (volume, snapshot)) in request.targets.iter().zip(found) {
            let record = self.with_reported_owner(volume);
            let owner = Owner {
                name: format!("{ROLLBACK_OWNER}{}", snapshot.name),
                token: request.token,
                process: None,
            };
            self.check_confirmed(volume)?;
            self.check_not_rolled_back(volume)?;
            if record.rollback_target().is_none() {
                self.check_unused(now, volume)?;
            }
            if record.owner.as_ref() != Some(&owner) && record.epoch.number != target.epoch {
                return Err(Rejection::EpochChanged);
            }
            let later =
                Vec::from_iter(self.later_snapshots(volume, snapshot.id).filter(|it| !it.is_deleting()));
            if let Some(next) = later.first().filter(|_| !request.delete_later_snapshots) {
                let more =
                    if later.len() > 1 { format!(" and {} more", later.len() - 1) } else { String::new() };
                let later = format!("{}@{}{more}", record.name, next.name);
                return Err(Rejection::HasLaterSnapshots { snapshot: target.snapshot.to_string(), later });
            }
            if record.rollback_target() != Some(&snapshot.name) {
                self.check_chunks(now, volume, snapshot)?;
            }
            let epoch = Epoch { timeline: self.stamped_timeline(), ..record.epoch.next() };
            changes.push(Change::Volume(volume, VolumeRecord { epoch, owner: Some(owner), ..record }));
            changes.extend(self.edit_snapshots(volume, |records| {
                let later = records.iter_mut().filter(|it| it.id > snapshot.id && !it.is_deleting());
                later.for_each(|it| it.stage = Stage::Deleting(None));
            }));
        }
        Ok(changes)
    }

    /// The rollback that has begun on this volume, if one has.
    pub fn pending_rollback(&self, name: &str) -> Option<PendingRollback> {
        let volume = self.lookup(name).ok()?;
        let record = self.with_reported_owner(volume);
        let &SnapshotRecord { id, size_bytes, .. } =
            self.volumes[&volume].snapshots.named(record.rollback_target()?)?;
        let revision = self.revision_to_store(volume);
        Some(PendingRollback { volume, epoch: record.epoch, snapshot: id, size_bytes, revision })
    }

    /// Whether its owner may start. By then no loss of the metadata would forget it, and the later snapshots are gone.
    pub fn may_roll_back(&self, now: Time, rollback: &PendingRollback) -> Result<bool, Rejection> {
        self.check_still_owned(rollback)?;
        Ok(self.check_stored(now, rollback.volume, rollback.revision).is_ok()
            && self.later_snapshots(rollback.volume, rollback.snapshot).next().is_none())
    }

    /// Releases the volumes, once every chunk of each has gone back.
    pub fn finish_rollbacks(&self, rollbacks: &[PendingRollback]) -> Result<Vec<Change>, Rejection> {
        let mut changes = Vec::new();
        for rollback @ &PendingRollback { volume, epoch, snapshot, size_bytes: size, .. } in rollbacks {
            self.check_still_owned(rollback)?;
            changes.push(Change::Volume(
                volume,
                VolumeRecord { owner: None, ..self.with_reported_owner(volume) },
            ));
            let last = (self.level >= Level::FOURTH).then_some(LastRollback { epoch, snapshot, size });
            changes.push(self.edit_epoch_notes(volume, |notes| {
                (notes.filled_in, notes.rolled_back) = (Some(epoch), RolledBack(last))
            }));
        }
        Ok(changes)
    }

    /// Fails if anything has the volume attached, or fills it.
    pub(super) fn check_unused(&self, now: Time, id: VolumeId) -> Result<(), Rejection> {
        let record = self.with_reported_owner(id);
        record.check_filled(None)?;
        match record.owner {
            Some(owner) => Err(Rejection::Attached { volume: record.name, user: owner.name }),
            None => self.check_no_live_reader(now, id),
        }
    }

    pub(super) fn explain_rollbacks(&self) -> impl Iterator<Item = String> {
        self.volumes_by_name()
            .filter_map(|(_, it)| Some(format!("Volume {}.", it.record.check_no_rollback().err()?)))
    }

    fn check_still_owned(&self, rollback: &PendingRollback) -> Result<(), Rejection> {
        let epoch = self.latest_epoch(rollback.volume).ok_or(Rejection::VolumeGone)?;
        if epoch == rollback.epoch { Ok(()) } else { Err(Rejection::EpochChanged) }
    }

    fn find_target(&self, target: &RollbackTarget) -> Result<(VolumeId, &SnapshotRecord), Rejection> {
        let RollbackTarget { snapshot: name, snapshot_id, .. } = target;
        let volume = self.lookup(&name.volume)?;
        let found = self.volumes[&volume].snapshots.named(&name.name);
        let found = found.filter(|it| snapshot_id.is_none_or(|id| id == it.id.0));
        let snapshot = found.ok_or_else(|| no_such_snapshot(&name.volume, &name.name))?;
        match self.snapshot_state(volume, snapshot) {
            SnapshotState::Ready => Ok((volume, snapshot)),
            _ => Err(Rejection::SnapshotUnderWay(name.to_string())),
        }
    }

    fn later_snapshots(&self, volume: VolumeId, id: SnapshotId) -> impl Iterator<Item = &SnapshotRecord> {
        self.volumes[&volume].snapshots.records.iter().filter(move |it| it.id > id)
    }

    /// A rollback goes to what is then the newest snapshot, and no other is taken without a later epoch.
    fn has_just_gone_back_to(&self, volume: VolumeId, snapshot: SnapshotId) -> bool {
        let rolled_back = self.volumes[&volume].notes.filled_in;
        self.check_confirmed(volume).is_ok()
            && rolled_back == self.latest_epoch(volume)
            && self.later_snapshots(volume, snapshot).next().is_none()
    }

    /// Goes with the deletion of a snapshot, after which an earlier one may be the newest.
    pub(super) fn forget_rollback(&self, volume: VolumeId, snapshot: SnapshotId) -> Option<Change> {
        let is_its_target = self.volumes[&volume].notes.filled_in == self.latest_epoch(volume)
            && self.later_snapshots(volume, snapshot).next().is_none();
        is_its_target.then(|| self.edit_epoch_notes(volume, |notes| notes.filled_in = None))
    }

    /// A rollback cannot be called off, so it begins only if every chunk could go back now.
    fn check_chunks(&self, now: Time, volume: VolumeId, snapshot: &SnapshotRecord) -> Result<(), Rejection> {
        let record = &self.volumes[&volume].record;
        let will_go = |id| {
            id == SnapshotId::ROLLBACK || self.later_snapshots(volume, snapshot.id).any(|it| it.id == id)
        };
        for (id, chunk) in self.chunks_of(volume) {
            let wanted =
                (u64::from(id.index) * record.chunk_bytes < snapshot.size_bytes).then_some(snapshot.id);
            let newest = self.serving(now, id, chunk).map(|leader| {
                leader.report.snapshots.iter().map(|held| held.0).rfind(|&held| !will_go(held))
            });
            if newest != Some(wanted) {
                return Err(Rejection::CannotRollBack(record.name.clone(), id.index));
            }
        }
        Ok(())
    }
}
