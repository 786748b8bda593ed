//! What a request says of the thing that its sender means.
//!
//! A caller repeats a request that gets no answer, and the first copy may arrive at any later time. By
//! then a name may be another volume's, or a node may have another disk. So `parvol` reads before it
//! asks for a change, and sends what it read. A script that leaves this out changes whatever is there.

use parvol_types::VolumeId;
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

/// Why a [`VolumeIdentity`] is asked for.
#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
pub struct Purpose {
    /// Refuse if no attachment could be recorded now.
    pub to_attach: Option<bool>,
}

/// What the sender read of a node.
#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
pub struct NodeSeen {
    /// Refuse if the node has another revision.
    pub revision: Option<u64>,
}
