//! Snapshots of several volumes that are one instant (C21).
//!
//! They are begun in one transaction, and so have one id. All become ready in another, or none does. A single snapshot is a
//! group of one.

use std::collections::{BTreeMap, BTreeSet};

use parvol_api::{CreateSnapshot, CreateSnapshots, Rejection, SnapshotName, SnapshotView};
use parvol_types::limits::{MAX_GROUP_VOLUMES, SECTOR_BYTES};
use parvol_types::ownership::{CutOrder, OwnerQuery, Rendezvous, SnapshotFailure};
use parvol_types::version::Level;
use parvol_types::{SnapshotId, Time, VolumeId};

use super::snapshots::{SnapshotRecord, Stage};
use super::{Change, Cluster, SnapshotList};

#[derive(Debug, Default)]
pub(super) struct SnapshotGroups {
    /// Every snapshot that is listed.
    members: BTreeSet<(SnapshotId, VolumeId)>,
    /// For those that are being taken.
    rendezvous: BTreeMap<SnapshotId, Rendezvous>,
}

impl SnapshotGroups {
    pub fn replace(&mut self, volume: VolumeId, old: &SnapshotList, new: &SnapshotList) {
        for record in &old.records {
            self.members.remove(&(record.id, volume));
            if matches!(record.stage, Stage::Creating { .. }) && !new.records.contains(record) {
                self.rendezvous.remove(&record.id);
            }
        }
        self.members.extend(new.records.iter().map(|record| (record.id, volume)));
    }

    fn of(&self, id: SnapshotId) -> Vec<VolumeId> {
        self.members.range((id, VolumeId(0))..=(id, VolumeId(u64::MAX))).map(|member| member.1).collect()
    }
}

impl Cluster {
    /// Begins the snapshots of a group, unless this request has already.
    pub fn create_snapshots(
        &self,
        now: Time,
        request: &CreateSnapshots,
        unix_seconds: u64,
    ) -> Result<Vec<Change>, Rejection> {
        self.check_group(&request.snapshots)?;
        if request.snapshots.len() > 1 && self.level < Level::THIRD {
            return Err(Rejection::NeedsLevel("a snapshot of several volumes", Level::THIRD));
        }
        let create =
            |it: &SnapshotName| self.create_snapshot(now, &it.volume, &single(request, it), unix_seconds);
        let changes = request.snapshots.iter().map(create).collect::<Result<Vec<_>, _>>()?;
        if changes.iter().any(|it| it.is_empty() != changes[0].is_empty()) {
            return Err(Rejection::TokenReused);
        }
        Ok(changes.concat())
    }

    /// Fails unless these are of different volumes, which are those that the sender saw.
    pub(super) fn check_group(&self, snapshots: &[SnapshotName]) -> Result<(), Rejection> {
        let volumes = BTreeSet::from_iter(snapshots.iter().map(|it| &it.volume));
        if volumes.len() < snapshots.len() || !(1..=MAX_GROUP_VOLUMES).contains(&volumes.len()) {
            return Err(Rejection::BadGroup);
        }
        snapshots.iter().try_for_each(|it| self.check_same_volume(&it.volume, it.seen()))
    }

    /// What has come of that request. A failure counts before a wait.
    pub fn created_snapshots(&self, request: &CreateSnapshots) -> Result<Vec<SnapshotView>, Rejection> {
        let outcomes =
            request.snapshots.iter().map(|it| self.created_snapshot(&it.volume, &single(request, it)));
        let failure =
            outcomes.clone().filter_map(Result::err).find(|it| !matches!(it, Rejection::SnapshotUnderWay(_)));
        let views: Vec<_> = failure.map_or_else(|| outcomes.collect(), Err)?;
        if views.iter().all(|it| it.id == views[0].id) { Ok(views) } else { Err(Rejection::TokenReused) }
    }

    /// Takes what an owner says of the snapshot that it is to take, and tells it what to do.
    pub fn hear_cut(&mut self, now: Time, volume: VolumeId, query: &OwnerQuery) -> Option<CutOrder> {
        let id = self.wanted_snapshot(volume, query.epoch)?;
        let group = self.snapshot_groups.of(id);
        let rendezvous = self.snapshot_groups.rendezvous.entry(id).or_default();
        rendezvous.hear(now, id, volume, query);
        rendezvous.order(now, &group, volume).filter(|_| query.cut.is_some_and(|cut| cut.0 == id))
    }

    /// Stores the outcome of a group, if this query of one of its owners decides that.
    pub fn finish_snapshot(&self, volume: VolumeId, query: &OwnerQuery) -> Vec<Change> {
        let Some(id) = self.wanted_snapshot(volume, query.epoch) else { return Vec::new() };
        let mut rendezvous = self.snapshot_groups.rendezvous.get(&id).cloned().unwrap_or_default();
        rendezvous.hear(Time::default(), id, volume, query);
        let group = self.snapshot_groups.of(id);
        let sizes = match rendezvous.verdict(&group) {
            None => return Vec::new(),
            Some(Err(failure)) => return self.give_up_group(id, Some(failure)),
            Some(Ok(sizes)) => sizes,
        };
        // A volume may have grown before its owner was told.
        let fits = |((volume, record), size_bytes): ((VolumeId, &SnapshotRecord), &u64)| {
            (record.size_bytes..=self.volumes[&volume].record.size_bytes).contains(size_bytes)
                && size_bytes.is_multiple_of(SECTOR_BYTES)
                && !record.is_deleting()
        };
        if !self.group_records(id).zip(&sizes).all(fits) {
            return self.give_up_group(id, Some(SnapshotFailure::OwnerLost));
        }
        let finish = |(volume, size_bytes)| {
            self.edit_snapshot(volume, id, |it| (it.size_bytes, it.stage) = (size_bytes, Stage::Ready))
        };
        group.into_iter().zip(sizes).flat_map(finish).collect()
    }

    pub(super) fn give_up_group(&self, id: SnapshotId, failure: Option<SnapshotFailure>) -> Vec<Change> {
        let creating = self.group_records(id).filter(|it| matches!(it.1.stage, Stage::Creating { .. }));
        creating
            .flat_map(|it| self.edit_snapshot(it.0, id, |it| it.stage = Stage::Deleting(failure)))
            .collect()
    }

    /// Gives up the groups of a volume that is being deleted, if they are still being taken.
    pub(super) fn give_up_groups_of(&self, volume: VolumeId) -> Vec<Change> {
        let last = self.volumes[&volume].snapshots.records.last();
        let changes =
            last.into_iter().flat_map(|it| self.give_up_group(it.id, Some(SnapshotFailure::OwnerLost)));
        changes.filter(|change| !matches!(change, Change::Snapshots(of, _) if *of == volume)).collect()
    }

    /// Whether it is being taken, and another of its group has been given up.
    pub(super) fn has_lost_its_group(&self, record: &SnapshotRecord) -> bool {
        matches!(record.stage, Stage::Creating { .. })
            && self.group_records(record.id).any(|it| it.1.is_deleting())
    }

    /// The names of the other snapshots of its group.
    pub(super) fn taken_with(&self, volume: VolumeId, id: SnapshotId) -> Vec<String> {
        let others = self.snapshot_groups.of(id).into_iter().filter(|&other| other != volume);
        let others = others.map(|other| (other, self.record_of(other, id))).filter(|it| !it.1.is_deleting());
        others
            .map(|(other, record)| format!("{}@{}", self.volumes[&other].record.name, record.name))
            .collect()
    }

    fn group_records(&self, id: SnapshotId) -> impl Iterator<Item = (VolumeId, &SnapshotRecord)> {
        self.snapshot_groups.of(id).into_iter().map(move |volume| (volume, self.record_of(volume, id)))
    }

    fn record_of(&self, volume: VolumeId, id: SnapshotId) -> &SnapshotRecord {
        self.volumes[&volume].snapshots.records.iter().rfind(|it| it.id == id).expect("a member is listed")
    }
}

fn single(request: &CreateSnapshots, snapshot: &SnapshotName) -> CreateSnapshot {
    CreateSnapshot { name: snapshot.name.clone(), token: request.token }
}
