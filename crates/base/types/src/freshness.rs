//! What lets a leader tell a live gateway's command from one that was sent before its machine was restored.

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{BootId, Fingerprint, Term};

/// A reading of a serving leader's logical clock. The default is no leader's.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Tick {
    /// The leader's term.
    pub term: Term,
    /// How many of its owners' reads and changes it has taken in that term.
    pub count: u64,
}

impl BootId {
    /// Named by a gateway that knows that it was resumed, as any voter may have been at the same time. From level 3.
    pub const ANY: Self = Self(u64::MAX);
}

/// What a gateway knew of the leader's work when it sent a copy of a request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Freshness {
    /// The latest tick that a response had brought.
    pub heard: Tick,
    /// The fingerprints of the commands that a command [names](crate::request::Command::after).
    pub predecessors: SmallVec<[Fingerprint; 2]>,
    /// The gateway's. A voter there may have been restored with it, and have forgotten the same.
    pub machine: Option<BootId>,
}
