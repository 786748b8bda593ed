//! What the other end of a connection has proved, and so may do (C14).

use serde::{Deserialize, Serialize};

use crate::{ClusterId, Epoch, NodeId, VolumeId};

/// One volume, for ever: a later volume of the same name, or of another cluster, has another key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeKey {
    /// Its cluster.
    pub cluster: ClusterId,
    /// Its number there.
    pub volume: VolumeId,
}

/// What a caller has proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Principal {
    /// Nothing is asked of it: whoever can reach this listener is trusted.
    Unchecked,
    /// Nothing yet.
    Unauthenticated,
    /// It is this node.
    Node(NodeId),
    /// A manager made it the owner of this volume in this epoch.
    Owner(VolumeKey, Epoch),
    /// It may compare the replicas of any volume.
    Admin,
    /// It may use the volume that this gateway serves.
    Guest,
}
