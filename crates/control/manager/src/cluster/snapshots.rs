//! Taking and deleting snapshots (C21).
//!
//! The volume's owner takes a snapshot, since only it knows the order of the writes. It is told with the layout, and
//! reports in its session. A volume without an owner is given a new epoch, in which the manager does that work.
//! A deletion goes to the nodes, whose leaders carry it out. Its record stays until every chunk is rid of it.

use parvol_api::{CreateSnapshot, GatewayState, Rejection, SnapshotState, SnapshotView, check_snapshot_name};
use parvol_types::control::LeaderReport;
use parvol_types::limits::{
    MAX_CHUNK_SNAPSHOTS, MAX_NAME_BYTES, MAX_SNAPSHOTS, REPLICAS, TRANSACTION_BYTES, TRANSACTION_OPS,
};
use parvol_types::ownership::SnapshotFailure;
use parvol_types::text::printable;
use parvol_types::{ChunkId, Epoch, NodeId, SnapshotId, Time, VolumeId};

use super::{Change, Cluster, Topic, format};

/// A volume's snapshots. The replicas of its first chunk keep a copy, for a recovery.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct SnapshotList {
    /// The metadata's revision at its last change.
    pub(super) revision: u64,
    /// Oldest first.
    pub(super) records: Vec<SnapshotRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct SnapshotRecord {
    pub id: SnapshotId,
    pub name: String,
    /// Of the request that made it.
    pub token: u64,
    pub unix_seconds: u64,
    pub size_bytes: u64,
    pub stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Stage {
    /// Only in this epoch can it be taken. Writes of a later one would be on either side of it.
    Creating {
        epoch: Epoch,
        is_by_manager: bool,
    },
    Ready,
    Deleting(Option<SnapshotFailure>),
}

impl SnapshotRecord {
    pub fn is_deleting(&self) -> bool {
        matches!(self.stage, Stage::Deleting(_))
    }

    pub fn is_held_by(&self, leader: &LeaderReport) -> bool {
        leader.snapshots.iter().any(|held| held.0 == self.id)
    }
}

impl SnapshotList {
    pub(super) fn ready_count(&self) -> usize {
        self.records.iter().filter(|record| record.stage == Stage::Ready).count()
    }

    /// The one that the owner of this epoch is to take.
    pub(super) fn wanted_in(&self, epoch: Epoch) -> Option<SnapshotId> {
        let is_wanted =
            |it: &&SnapshotRecord| matches!(it.stage, Stage::Creating { epoch: of, .. } if of == epoch);
        self.records.iter().find(is_wanted).map(|record| record.id)
    }

    pub(super) fn deleted(&self) -> Vec<SnapshotId> {
        self.records.iter().filter(|record| record.is_deleting()).map(|record| record.id).collect()
    }

    pub(super) fn named(&self, name: &str) -> Option<&SnapshotRecord> {
        self.records.iter().find(|record| record.name == name && !record.is_deleting())
    }
}

impl Cluster {
    /// Begins a snapshot, unless this request has already. If the volume is given a new epoch, the caller must take
    /// the snapshot in it.
    pub fn create_snapshot(
        &self,
        now: Time,
        name: &str,
        request: &CreateSnapshot,
        unix_seconds: u64,
    ) -> Result<Vec<Change>, Rejection> {
        let volume = self.lookup(name)?;
        check_snapshot_name(&request.name)?;
        let list = &self.volumes[&volume].snapshots;
        if let Some(made) = list.records.iter().find(|record| record.token == request.token) {
            return if made.name == request.name { Ok(Vec::new()) } else { Err(Rejection::TokenReused) };
        }
        self.check_confirmed(volume)?;
        self.volumes[&volume].record.check_filled(None)?;
        if let Some(other) =
            list.records.iter().find(|it| self.snapshot_state(volume, it) == SnapshotState::Creating)
        {
            return Err(Rejection::SnapshotUnderWay(format!("{name}@{}", other.name)));
        } else if list.named(&request.name).is_some() {
            return Err(Rejection::SnapshotNameTaken(format!("{name}@{}", request.name)));
        } else if list.ready_count() >= MAX_SNAPSHOTS {
            return Err(Rejection::TooManySnapshots(name.into()));
        } else if list.records.len() >= MAX_CHUNK_SNAPSHOTS {
            return Err(Rejection::SnapshotsBeingDeleted(name.into()));
        } else if let Some(chunk) = self.chunk_without_room(now, volume) {
            return Err(Rejection::NoRoomForSnapshot(chunk.index));
        }

        let (record, mut changes) = (self.with_reported_owner(volume), Vec::new());
        let stage = match &record.owner {
            Some(_) if self.is_owner_not_yet_heard(now, volume) => return Err(Rejection::OwnerNotYetHeard),
            Some(owner) if !self.can_take_snapshots(now, volume) => {
                return Err(Rejection::SnapshotOwnerSilent {
                    volume: name.into(),
                    owner: owner.name.clone(),
                });
            }
            Some(_) => {
                // The layout asks for the snapshot only if it names the owner's epoch.
                if record != self.volumes[&volume].record {
                    changes.push(Change::Volume(volume, record.clone()));
                }
                Stage::Creating { epoch: record.epoch, is_by_manager: false }
            }
            // The last owner's writes may still be on their way. No owner is recorded, so an attach need not wait.
            None => {
                let (epoch, taken) = self.take_unowned_epoch(volume, record.clone());
                changes.extend(taken);
                Stage::Creating { epoch, is_by_manager: true }
            }
        };
        // Old metadata can repeat a revision in another timeline, and a manager that is resumed from an image in the same.
        let salt = (self.timelines.current().0 ^ request.token) & 0xffff;
        let id = SnapshotId((self.revision + 1).saturating_mul(1 << 16) | salt);
        let (name, token, size_bytes) = (request.name.clone(), request.token, record.size_bytes);
        let new = SnapshotRecord { id, name, token, unix_seconds, size_bytes, stage };
        changes.extend(self.edit_snapshots(volume, |records| records.push(new)));
        Ok(changes)
    }

    /// What has come of that request.
    pub fn created_snapshot(&self, name: &str, request: &CreateSnapshot) -> Result<SnapshotView, Rejection> {
        let volume = self.lookup(name)?;
        let list = &self.volumes[&volume].snapshots;
        let found = list.records.iter().find(|record| record.token == request.token);
        let record = found.ok_or(Rejection::SnapshotWithdrawn)?;
        match record.stage {
            Stage::Ready if self.snapshot_state(volume, record) == SnapshotState::Ready => {
                Ok(self.snapshot_view(volume, record))
            }
            Stage::Ready | Stage::Creating { .. } => {
                Err(Rejection::SnapshotUnderWay(format!("{name}@{}", record.name)))
            }
            Stage::Deleting(failure) => {
                Err(failure.map_or(Rejection::SnapshotWithdrawn, Rejection::SnapshotFailed))
            }
        }
    }

    /// The snapshot that is to be taken in this epoch.
    pub fn wanted_snapshot(&self, volume: VolumeId, epoch: Epoch) -> Option<SnapshotId> {
        self.volumes.get(&volume)?.snapshots.wanted_in(epoch)
    }

    /// Deletes a snapshot, also one that is being taken. With `id` it does nothing if that one is gone.
    pub fn delete_snapshot(
        &self,
        name: &str,
        snapshot: &str,
        id: Option<SnapshotId>,
    ) -> Result<Vec<Change>, Rejection> {
        let volume = self.lookup(name)?;
        let record = self.with_reported_owner(volume);
        if record.rollback_target() == Some(snapshot) {
            record.check_no_rollback()?;
        }
        match self.volumes[&volume].snapshots.named(snapshot).filter(|it| id.is_none_or(|id| id == it.id)) {
            // The list may be old, and an edit would make it pass for the latest.
            Some(_) if self.staleness.unconfirmed.contains_key(&volume) => Err(Rejection::Unconfirmed),
            Some(found) if matches!(found.stage, Stage::Creating { .. }) => {
                Ok(self.give_up_group(found.id, None))
            }
            Some(found) => {
                let mut changes = self.edit_snapshot(volume, found.id, |it| it.stage = Stage::Deleting(None));
                changes.extend(self.forget_rollback(volume, found.id));
                Ok(changes)
            }
            None if id.is_some() => Ok(Vec::new()),
            None => Err(no_such_snapshot(name, snapshot)),
        }
    }

    /// A volume's snapshots, oldest first.
    pub fn snapshots_of(&self, name: &str) -> Result<Vec<SnapshotView>, Rejection> {
        let volume = self.lookup(name)?;
        Ok(self.snapshot_views(volume).collect())
    }

    /// Those of every volume, by its name.
    pub fn all_snapshots(&self) -> Vec<SnapshotView> {
        self.names.values().flat_map(|&id| self.snapshot_views(id)).collect()
    }

    /// One snapshot, unless it is being deleted.
    pub fn snapshot(&self, name: &str, snapshot: &str) -> Result<SnapshotView, Rejection> {
        let volume = self.lookup(name)?;
        let record = self.volumes[&volume]
            .snapshots
            .named(snapshot)
            .ok_or_else(|| no_such_snapshot(name, snapshot))?;
        Ok(self.snapshot_view(volume, record))
    }

    /// Gives up each snapshot whose owner has gone, and forgets the deletions that are over.
    pub(super) fn settle_snapshots(&self, now: Time) -> Vec<Change> {
        // Until a volume is confirmed, its snapshots may have come further than this metadata says.
        let confirmed =
            self.unsettled_snapshots.iter().filter(|&&volume| self.check_confirmed(volume).is_ok());
        let settle = |&volume: &VolumeId| {
            let leaders =
                || self.chunks_of(volume).map(move |(id, chunk)| Some(self.serving(now, id, chunk)?.report));
            self.edit_snapshots(volume, |records| {
                records.retain(|record| {
                    let is_rid =
                        |it: &LeaderReport| it.last_deleted_snapshot >= record.id && !record.is_held_by(it);
                    !record.is_deleting() || !leaders().all(|leader| leader.is_some_and(is_rid))
                });
                let is_lost = |it: &SnapshotRecord| {
                    self.has_lost_its_owner(now, volume, it) || self.has_lost_its_group(it)
                };
                for record in records.iter_mut().filter(|record| is_lost(record)) {
                    // Even if every chunk has it. A restored owner may have frozen some of them in each of its lives.
                    record.stage = Stage::Deleting(Some(SnapshotFailure::OwnerLost));
                }
            })
        };
        // Each change holds a volume's whole list. Half a transaction leaves room for the keys and the head.
        let mut bytes = 0;
        let fits = |change: &Change| {
            bytes += format::encode(&[], change).len();
            bytes <= TRANSACTION_BYTES / 2
        };
        confirmed.flat_map(settle).take(TRANSACTION_OPS).take_while(fits).collect()
    }

    pub(super) fn put_snapshots(&mut self, id: VolumeId, list: SnapshotList) {
        let volume = self.volumes.get_mut(&id).expect("a snapshot has a volume");
        let chunks = if list.deleted() == volume.snapshots.deleted() { 1 } else { volume.chunks.len() };
        for (index, chunk) in (0..).zip(&volume.chunks).take(chunks) {
            for node in chunk.members().map(|member| member.replica.node) {
                self.nodes[&node].note_chunk(ChunkId { volume: id, index }, self.revision);
                self.news.insert(Topic::NodeSpec(node));
            }
        }
        self.unsettled_snapshots.remove(&id);
        self.unsettled_snapshots.extend((list.ready_count() < list.records.len()).then_some(id));
        // No snapshot begins until the last is stored, so of a list that has been loaded only the last is in doubt.
        let is_new =
            |it: &&SnapshotRecord| it.stage == Stage::Ready && !volume.snapshots.records.contains(it);
        if let Some(last) = list.records.last().filter(is_new) {
            // A node may have a later version without a rebuilt list, which is withheld until its chunk is verified.
            let is_rebuilt = self.timelines.recovered_at().is_some_and(|first| list.revision < first);
            self.unstored_snapshots
                .insert(id, (last.id, if is_rebuilt { self.revision } else { list.revision }));
        }
        self.snapshot_groups.replace(id, &volume.snapshots, &list);
        volume.snapshots = list;
        self.news.insert(Topic::Layout(id));
    }

    /// Follows each report of the node.
    pub(super) fn note_stored_snapshots(&mut self, now: Time, node: NodeId) {
        let is_stored = |volume: &VolumeId| {
            self.unstored_snapshots
                .get(volume)
                .is_some_and(|it| self.check_stored(now, *volume, it.1).is_ok())
        };
        for volume in Vec::from_iter(self.index.on(node).first.iter().map(|it| it.volume).filter(is_stored)) {
            self.unstored_snapshots.remove(&volume);
        }
    }

    fn has_lost_its_owner(&self, now: Time, volume: VolumeId, record: &SnapshotRecord) -> bool {
        let Stage::Creating { epoch, is_by_manager } = record.stage else { return false };
        let is_running = if is_by_manager {
            epoch.timeline == self.timelines.current()
        } else {
            self.can_take_snapshots(now, volume) || self.is_owner_not_yet_heard(now, volume)
        };
        !is_running || self.latest_epoch(volume) != Some(epoch)
    }

    fn can_take_snapshots(&self, now: Time, volume: VolumeId) -> bool {
        self.gateway(now, volume)
            .is_some_and(|(state, _)| !matches!(state, GatewayState::Silent | GatewayState::Broken))
    }

    /// A chunk most of whose nodes turn writes away.
    fn chunk_without_room(&self, now: Time, volume: VolumeId) -> Option<ChunkId> {
        let is_full = |node| self.nodes[&node].live(now).is_some_and(|heard| heard.report.full);
        let mut chunks = self.chunks_of(volume);
        chunks
            .find(|(_, it)| it.target.iter().filter(|it| is_full(it.replica.node)).count() > REPLICAS / 2)
            .map(|it| it.0)
    }

    pub(super) fn edit_snapshot(
        &self,
        volume: VolumeId,
        id: SnapshotId,
        edit: impl FnOnce(&mut SnapshotRecord),
    ) -> Vec<Change> {
        self.edit_snapshots(volume, |records| {
            edit(records.iter_mut().find(|it| it.id == id).expect("it was just seen"))
        })
    }

    pub(super) fn edit_snapshots(
        &self,
        volume: VolumeId,
        edit: impl FnOnce(&mut Vec<SnapshotRecord>),
    ) -> Vec<Change> {
        let old = &self.volumes[&volume].snapshots.records;
        let mut records = old.clone();
        edit(&mut records);
        let list = (records != *old).then_some(SnapshotList { revision: self.revision + 1, records });
        list.map(|list| Change::Snapshots(volume, list)).into_iter().collect()
    }

    fn snapshot_views(&self, volume: VolumeId) -> impl Iterator<Item = SnapshotView> {
        self.volumes[&volume].snapshots.records.iter().map(move |record| self.snapshot_view(volume, record))
    }

    /// Nobody is told that a snapshot is ready until the nodes would bring it back after a loss of the metadata, and
    /// would stop older metadata that gives it up (C16).
    pub(super) fn snapshot_state(&self, volume: VolumeId, record: &SnapshotRecord) -> SnapshotState {
        let is_stored = self.unstored_snapshots.get(&volume).is_none_or(|it| it.0 != record.id);
        match record.stage {
            Stage::Ready if is_stored => SnapshotState::Ready,
            Stage::Ready | Stage::Creating { .. } => SnapshotState::Creating,
            Stage::Deleting(_) => SnapshotState::Deleting,
        }
    }

    fn snapshot_view(&self, volume: VolumeId, record: &SnapshotRecord) -> SnapshotView {
        SnapshotView {
            volume: self.volumes[&volume].record.name.clone(),
            volume_id: volume,
            name: record.name.clone(),
            id: record.id,
            state: self.snapshot_state(volume, record),
            created: record.unix_seconds,
            size: record.size_bytes,
            used_bytes: self.volumes[&volume].usage.bytes_of(record.id),
            group: self.taken_with(volume, record.id),
        }
    }
}

pub(super) fn no_such_snapshot(volume: &str, snapshot: &str) -> Rejection {
    Rejection::NoSuchSnapshot(format!("{volume}@{}", printable(snapshot, MAX_NAME_BYTES)))
}
