//! Snapshots, as operators see them (C21).

use parvol_types::limits::MAX_SNAPSHOT_NAME_BYTES;
use parvol_types::{Epoch, SnapshotId, VolumeId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Rejection, VolumeSeen, check_name};

/// Splits `VOLUME@SNAPSHOT`. No volume's name has an `@`.
pub fn split_snapshot_name(name: &str) -> Option<(&str, &str)> {
    name.split_once('@')
}

/// What a volume last went back to.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct LastRollback {
    /// The rollback's own epoch. It undid what earlier ones wrote after the snapshot.
    pub epoch: Epoch,
    /// The snapshot, which may have been deleted since.
    pub snapshot: SnapshotId,
    /// The size of that, in bytes.
    pub size: u64,
}

/// The name of a volume's owner while that is being rolled back. The snapshot's name follows.
pub const ROLLBACK_OWNER: &str = "a rollback to @";

/// The snapshot that this owner rolls its volume back to, if it does.
pub fn rollback_target(owner: &str) -> Option<&str> {
    owner.strip_prefix(ROLLBACK_OWNER)
}

/// Checks the part after the `@`.
pub fn check_snapshot_name(name: &str) -> Result<(), Rejection> {
    let is_valid = name.len() <= MAX_SNAPSHOT_NAME_BYTES && check_name(name).is_ok();
    if is_valid { Ok(()) } else { Err(Rejection::BadSnapshotName) }
}

/// Takes a snapshot.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateSnapshot {
    /// Its name among the volume's snapshots.
    pub name: String,
    /// A random number. A request that is repeated with it takes no second snapshot.
    pub token: u64,
}

/// Takes snapshots of several volumes, as one instant of them all.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CreateSnapshots {
    /// One for each volume.
    pub snapshots: Vec<SnapshotName>,
    /// A random number. A request that is repeated with it takes no further snapshots.
    pub token: u64,
}

/// Sets volumes back to snapshots, in place.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Rollback {
    /// One for each volume.
    pub targets: Vec<RollbackTarget>,
    /// Without this, a volume that has a later snapshot is refused.
    #[serde(default)]
    pub delete_later_snapshots: bool,
    /// Without this, snapshots that were not taken together are refused.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub different_instants: bool,
    /// A random number, which tells a repeat of this request from a new one.
    pub token: u64,
}

/// One volume of a rollback.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct RollbackTarget {
    /// What it goes back to.
    pub snapshot: SnapshotName,
    /// Refuse if that name is another snapshot's.
    pub snapshot_id: Option<u64>,
    /// The number of the volume's epoch, so that a request that arrives late undoes no later writes.
    pub epoch: u64,
}

/// One snapshot of a request that is about several.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct SnapshotName {
    /// Its volume's name.
    pub volume: String,
    /// Its name among that volume's snapshots.
    pub name: String,
    /// Refuse if the volume's name is another volume's.
    pub volume_id: Option<u64>,
}

impl SnapshotName {
    /// What it says of the volume.
    pub fn seen(&self) -> VolumeSeen {
        VolumeSeen { id: self.volume_id, epoch: None }
    }
}

impl std::fmt::Display for SnapshotName {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{}@{}", self.volume, self.name)
    }
}

/// Which snapshot a deletion is about, in case its name has been used again.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SnapshotSeen {
    /// Its `id`. With this, a later snapshot of that name is left alone, and deleting one that is already gone succeeds.
    pub snapshot_id: Option<u64>,
}

/// How far a snapshot has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum SnapshotState {
    /// It is being taken.
    Creating,
    /// It can be read.
    Ready,
    /// It was deleted or given up, and some chunk has yet to drop it. Its name is free.
    Deleting,
}

/// One snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SnapshotView {
    /// Its volume's name.
    pub volume: String,
    /// That volume's id.
    pub volume_id: VolumeId,
    /// Its name among the volume's snapshots.
    pub name: String,
    /// Later snapshots of a volume have greater ids, and none is used twice.
    pub id: SnapshotId,
    /// How far it has come.
    pub state: SnapshotState,
    /// When it was asked for, in seconds since 1970.
    pub created: u64,
    /// The volume's size then.
    pub size: u64,
    /// About how much space one copy takes of what was written between the snapshot before it and this one.
    pub used_bytes: u64,
    /// The snapshots of other volumes that are the same instant, as `VOLUME@SNAPSHOT`. They have the same `id`.
    #[serde(default)]
    pub group: Vec<String>,
}
