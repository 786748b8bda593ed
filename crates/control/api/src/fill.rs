//! A new volume that a command fills from a source. Until it is full, only that command can attach it.

use parvol_types::{Epoch, VolumeId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{Create, escaped};

/// Makes a volume that is to be filled, or resumes filling one.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct BeginFill {
    /// The volume. From now on, only an owner with its `token` can attach it.
    pub volume: Create,
    /// What it is filled from, for people. Only a fill from the same source resumes.
    #[serde(deserialize_with = "escaped")]
    pub source: String,
    /// Names the source's contents. If they have changed, the fill starts again from the beginning.
    pub contents: u64,
    /// The volume that the sender saw under this name, if there was one.
    pub resumes: Option<VolumeId>,
}

/// Says how far a fill has come. Reaching the volume's size ends the fill, and releases the volume.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FillProgress {
    /// Of the request that began or resumed it.
    pub token: u64,
    /// Of the sender's attachment.
    pub epoch: Epoch,
    /// Everything before this offset is in place.
    pub filled_bytes: u64,
}

/// A fill that is running, or was interrupted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FillView {
    /// What the volume is filled from.
    pub source: String,
    /// What [`BeginFill::contents`] was. Unlike `source`, it stays true when the source is renamed.
    #[serde(default)]
    pub contents: Option<u64>,
    /// Everything before this offset is in place.
    pub filled_bytes: u64,
}
