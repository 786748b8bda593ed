//! What a request says of the thing that its sender means.
//!
//! A caller repeats a request that gets no answer, and the first copy may arrive at any later time. By
//! then a name may be another volume's, or a node may have another disk. So `parvol` reads before it
//! asks for a change, and sends what it read. A script that leaves this out changes whatever is there.

use parvol_types::{DiskId, Incarnation, VolumeId};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// Which volume has a name now.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
pub struct VolumeIdentity {
    /// Its number, which no other volume ever has.
    pub id: VolumeId,
    /// The number of its latest epoch.
    pub epoch: u64,
}

/// The [`VolumeIdentity`] that the sender read.
#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
pub struct VolumeSeen {
    /// Refuse if the name is another volume's.
    pub id: Option<u64>,
    /// Refuse if the volume has another epoch.
    pub epoch: Option<u64>,
}

/// What the sender read of a node.
#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
pub struct NodeSeen {
    /// Refuse if the node has another revision.
    pub revision: Option<u64>,
}

/// Who asks for a node's clean-shutdown mark.
#[derive(Clone, Copy, Debug, Deserialize, IntoParams)]
pub struct MarkRequest {
    /// The disk that it runs on.
    #[param(value_type = u64)]
    pub disk: DiskId,
    /// The run of its process.
    #[param(value_type = u64)]
    pub incarnation: Incarnation,
    /// Whether it is about to leave a mark. The request then fails if that would not be kept.
    pub is_stopping: bool,
}
