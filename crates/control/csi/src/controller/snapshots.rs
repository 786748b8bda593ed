//! A snapshot's id is `VOLUME@NAME`, also once that volume has become a [remnant](super::remnants).

use anyhow::Result;
use bpfman_csi::v1::list_snapshots_response::Entry;
use bpfman_csi::v1::*;
use parvol_api::{SnapshotState, SnapshotView, split_snapshot_name};

use super::remnants::{descends, original};
use super::{Controller, settings};
use crate::grpc::{Code, require};

/// Begins the name of the snapshot that a volume has while it is cloned.
pub const CLONE_PREFIX: &str = "for.";

/// `asked` is the volume that the caller has named, if any. That may be a remnant which is back at work.
fn describe(snapshot: &SnapshotView, asked: &str) -> Snapshot {
    let volume = if descends(&snapshot.volume, asked) { asked } else { original(&snapshot.volume) };
    let mut described = Snapshot {
        snapshot_id: format!("{volume}@{}", snapshot.name),
        source_volume_id: volume.into(),
        size_bytes: snapshot.size as i64,
        ready_to_use: true,
        ..Default::default()
    };
    described.creation_time.insert(Default::default()).seconds = snapshot.created as i64;
    described
}

impl Controller {
    pub(super) fn create_snapshot(&self, request: &CreateSnapshotRequest) -> Result<CreateSnapshotResponse> {
        let (volume, name) = (&request.source_volume_id, &settings::name(&request.name));
        require(&[("name", &request.name), ("source volume", volume)])?;
        let _lock = self.locks.take(volume)?;
        let snapshot = match self.ready_snapshots()?.into_iter().find(|it| it.name == *name) {
            Some(taken) => describe(&taken, volume),
            None => describe(&self.take_snapshot(volume, name)?, volume),
        };
        if snapshot.source_volume_id != *volume {
            return Err(Code::AlreadyExists
                .because(format!("{} has that name; choose another", snapshot.snapshot_id)));
        }
        Ok(CreateSnapshotResponse { snapshot: Some(snapshot) })
    }

    pub(super) fn delete_snapshot(&self, request: &DeleteSnapshotRequest) -> Result<DeleteSnapshotResponse> {
        require(&[("snapshot id", &request.snapshot_id)])?;
        self.remove_snapshot(&request.snapshot_id).map(|()| DeleteSnapshotResponse {})
    }

    /// A page's token is the place of its first entry.
    pub(super) fn list_snapshots(&self, request: &ListSnapshotsRequest) -> Result<ListSnapshotsResponse> {
        let ListSnapshotsRequest { snapshot_id, source_volume_id, starting_token, max_entries, .. } = request;
        let matches = |wanted: &String, value: &String| wanted.is_empty() || wanted == value;
        let asked = split_snapshot_name(snapshot_id).map_or(source_volume_id.as_str(), |it| it.0);
        let shown = self.ready_snapshots()?.into_iter().filter(|it| !it.name.starts_with(CLONE_PREFIX));
        let mut all = Vec::from_iter(shown.map(|it| describe(&it, asked)));
        all.retain(|it| {
            matches(snapshot_id, &it.snapshot_id) && matches(source_volume_id, &it.source_volume_id)
        });
        let first = if starting_token.is_empty() { Some(0) } else { starting_token.parse().ok() };
        let first = first
            .filter(|&it| it <= all.len())
            .ok_or_else(|| Code::Aborted.because("list them again from the start"))?;
        let end = if *max_entries > 0 { all.len().min(first + *max_entries as usize) } else { all.len() };
        Ok(ListSnapshotsResponse {
            next_token: if end < all.len() { end.to_string() } else { String::new() },
            entries: all.drain(first..end).map(|it| Entry { snapshot: Some(it) }).collect(),
        })
    }

    fn ready_snapshots(&self) -> Result<Vec<SnapshotView>> {
        Ok(self
            .cluster
            .managers
            .snapshots(None)?
            .into_iter()
            .filter(|it| it.state == SnapshotState::Ready)
            .collect())
    }

    pub(super) fn find_snapshot(&self, id: &str) -> Result<Option<SnapshotView>> {
        let Some((volume, name)) = split_snapshot_name(id) else { return Ok(None) };
        let mut all = self.cluster.managers.snapshots(None)?;
        all.retain(|it| {
            it.name == name && it.state != SnapshotState::Deleting && descends(&it.volume, volume)
        });
        match all.into_iter().min_by_key(|it| it.volume.len()) {
            Some(found) if found.state != SnapshotState::Ready => {
                Err(Code::Aborted.because(format!("{id} is still being taken")))
            }
            found => Ok(found),
        }
    }

    /// Or finds it.
    pub(super) fn take_snapshot(&self, volume: &str, name: &str) -> Result<SnapshotView> {
        let id = format!("{volume}@{name}");
        if let Some(taken) = self.find_snapshot(&id)? {
            return Ok(taken);
        }
        self.cluster.volume(volume)?;
        self.cluster.run(&["snapshot", "create", &id])?;
        Ok(self.cluster.managers.snapshot(volume, name)?)
    }

    pub(super) fn remove_snapshot(&self, id: &str) -> Result<()> {
        let Some((volume, _)) = split_snapshot_name(id) else { return Ok(()) };
        let _lock = self.locks.take(volume)?;
        self.find_snapshot(id)?.iter().try_for_each(|it| self.cluster.managers.delete_snapshot(it))?;
        self.collect_remnant(volume)
    }
}
