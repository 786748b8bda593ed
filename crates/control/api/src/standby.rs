//! Hosts that wait to take a volume over, and planned moves between them (C25).
//!
//! A standby reports each second and is told what the manager knows of the owner. That is only advice. It attaches with a
//! [`Claim`], which the manager checks in the decision that gives out the epoch, so one that was paused or has lost a race
//! takes nothing.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{OwnerProcess, VolumeIdentity};

/// A standby's sign of life. It goes on reporting while it has the volume.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StandbyReport {
    /// Its host's name.
    pub host: String,
    /// Its process.
    pub process: OwnerProcess,
    /// For how long the owner must have been silent.
    pub after_millis: u64,
    /// What it is doing.
    pub state: StandbyState,
    /// The process on its host that mounts this volume for it, if one does.
    pub mount_pid: Option<u32>,
    /// Why it will take nothing. A manager of 0.4.0 refuses a report with this, and so misses the standby.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub obstacle: Option<String>,
}

/// What a standby is doing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum StandbyState {
    /// It could take over.
    Waiting,
    /// It is taking over, or has its volumes and no command that runs well.
    Starting,
    /// It has mounted its volumes, and its command has run for a few seconds.
    Serving,
    /// It has been stopped, and is not to be missed.
    Leaving,
}

/// Answers a [`StandbyReport`].
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StandbyAdvice {
    /// The volume's name.
    pub name: String,
    /// The number of its latest epoch.
    pub epoch: u64,
    /// The number of the last that may have had an owner. A snapshot of a free volume takes an epoch too.
    pub last_owned_epoch: u64,
    /// Its owner.
    pub owner: Option<String>,
    /// What that means for this standby.
    pub verdict: Verdict,
}

/// A volume, as one standby is to see it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Its owner runs, or may be running out of the manager's sight.
    Owned,
    /// Its owner is no mount with a cgroup, so no wait would show that its users have stopped.
    Unsupported,
    /// Its owner has fallen silent, or is making way for this standby. Ask again soon.
    Pending,
    /// Its owner has been silent for long enough.
    Gone,
    /// It has no owner.
    Free,
    /// It has none, and is being moved to this standby.
    Offered,
    /// This standby has it.
    Yours,
    /// This standby has it, and is to stop its command and release it.
    GiveWay,
}

/// What a standby attaches with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Claim {
    /// It is refused if the volume has had another epoch since.
    pub seen: VolumeIdentity,
    /// Whether the volume had an owner then. If not, it is refused if it has one.
    pub is_takeover: bool,
    /// For how long that owner must still have been silent.
    pub after: Duration,
    /// See [`Managers::first`](crate::remote::Managers::first). The one before it may have died with the owner.
    pub first_manager: usize,
}

/// Makes an attachment a standby's.
#[derive(Clone, Copy, Debug, Default, Deserialize, IntoParams)]
pub struct IfGone {
    /// Refuse if the volume has an owner, unless that is a mount with a cgroup and has been silent for this many milliseconds.
    pub gone_for: Option<u64>,
}

/// Asks for a planned move. Repeat it within two seconds, or it lapses.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Move {
    /// A standby's host, or its whole name. Without this, the manager chooses.
    #[serde(default)]
    pub to: Option<String>,
}

/// Answers a [`Move`].
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct MoveProgress {
    /// The standby's whole name. Give it in each repeat.
    pub to: String,
    /// What that is doing. The move is done when it is serving.
    pub state: StandbyState,
}
