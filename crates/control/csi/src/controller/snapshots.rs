//! A snapshot's id is `VOLUME@NAME`.
//!
//! CSI's snapshots outlive their volume, and parvol's do not. So a volume that is deleted while it has some is only renamed,
//! and that *remnant* goes with the last of them.

use anyhow::Result;
use bpfman_csi::v1::list_snapshots_response::Entry;
use bpfman_csi::v1::*;
use parvol_api::{SnapshotState, SnapshotView, check_name, split_snapshot_name};

use super::{Controller, settings};
use crate::cluster::unless_missing;
use crate::grpc::{Code, require};

/// Begins the name of the snapshot that a volume has while it is cloned.
pub const CLONE_PREFIX: &str = "for.";
const REMNANT_SUFFIX: &str = ".deleted";

pub fn remnant(volume: &str) -> String {
    format!("{volume}{REMNANT_SUFFIX}")
}

fn describe(snapshot: &SnapshotView) -> Snapshot {
    let volume = snapshot.volume.strip_suffix(REMNANT_SUFFIX).unwrap_or(&snapshot.volume);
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
            Some(taken) => describe(&taken),
            None => describe(&self.take_snapshot(volume, name)?),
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
        let mut all = Vec::from_iter(
            self.ready_snapshots()?.iter().filter(|it| !it.name.starts_with(CLONE_PREFIX)).map(describe),
        );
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
        // In this order, a renaming cannot hide it.
        for holder in [volume.into(), remnant(volume)].iter().filter(|it| check_name(it).is_ok()) {
            let all = unless_missing(self.cluster.managers.snapshots(Some(holder)))?.unwrap_or_default();
            match all.into_iter().find(|it| it.name == name && it.state != SnapshotState::Deleting) {
                Some(found) if found.state == SnapshotState::Ready => return Ok(Some(found)),
                Some(_) => return Err(Code::Aborted.because(format!("{id} is still being taken"))),
                None => {}
            }
        }
        Ok(None)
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

    /// Deletes the volume's remnant, if it has one with no snapshots.
    pub(super) fn collect_remnant(&self, volume: &str) -> Result<()> {
        let empty = self.cluster.find(&remnant(volume))?.filter(|it| it.snapshots == 0);
        Ok(empty.map_or(Ok(()), |it| self.cluster.managers.delete_exactly(&it.name, it.id, false))?)
    }
}
