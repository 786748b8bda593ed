//! Decides whether a volume's owner is a dead attachment of this host, which may be replaced without `--force`.
//!
//! A wrong guess cannot harm the data, since the owner is fenced as in any takeover (C6).

use std::time::Duration;

use parvol_api::{GATEWAY_SILENCE, HEARTBEAT, OwnerProcess, VolumeIdentity, VolumeView};
use parvol_types::{Epoch, Time, VolumeId};

use crate::identity;

/// A manager that has never heard from the owner may be new, and the owner may still be looking for it. The nodes
/// would hear such an owner, so this is needed only until all of them have said that they do not.
const SILENCE_AT_A_NEW_MANAGER: Duration = HEARTBEAT.saturating_mul(10);

/// Why `--resume` leaves a volume's owner alone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ResumeError {
    /// Or the owner did not say where it runs.
    #[error("which is not an attachment of this host")]
    OtherHost,
    /// It may be paused.
    #[error("which still runs on this host")]
    RunsHere,
    /// Or in a container whose processes this one cannot see.
    #[error("which still runs, perhaps on a clone of this host")]
    RunsOnClone,
}

#[derive(Debug)]
pub(crate) enum Verdict {
    /// There is nobody to replace.
    Free(VolumeIdentity),
    /// Look again.
    Unsure,
    /// The process has ended.
    Dead(VolumeIdentity),
}

/// Unless the manager says that the owner is gone, one look is not enough: an owner is also silent until its first
/// report, and seems to report for a while after its death.
#[derive(Default)]
pub(crate) struct OwnerWatch {
    attachment: Option<(VolumeId, Epoch)>,
    since: Time,
}

impl OwnerWatch {
    /// `own` is the process that wants the volume.
    pub fn look(
        &mut self,
        now: Time,
        own: Option<OwnerProcess>,
        volume: &VolumeView,
    ) -> Result<Verdict, ResumeError> {
        let (id, epoch) = (volume.summary.id, volume.summary.epoch);
        let seen = VolumeIdentity { id, epoch: epoch.number };
        // The answer to an earlier request of this process may have been lost.
        if volume.summary.owner.is_none() || (own.is_some() && volume.owner_process == own) {
            return Ok(Verdict::Free(seen));
        }
        let owner = volume.owner_process.filter(|owner| own.is_some_and(|own| own.host == owner.host));
        let owner = owner.ok_or(ResumeError::OtherHost)?;
        if self.attachment.replace((id, epoch)) != self.attachment {
            self.since = now;
        }
        let watched = now - self.since;
        let enough = if volume.gateway_pid.is_some() { GATEWAY_SILENCE } else { SILENCE_AT_A_NEW_MANAGER };
        let sign_of_life = match volume.owner_silent_seconds {
            _ if identity::is_running_here(owner) => ResumeError::RunsHere,
            None => ResumeError::RunsOnClone,
            Some(seconds)
                if volume.is_owner_gone || seconds >= enough.as_secs() && watched >= GATEWAY_SILENCE =>
            {
                return Ok(Verdict::Dead(seen));
            }
            Some(_) => return Ok(Verdict::Unsure),
        };
        if watched > GATEWAY_SILENCE + HEARTBEAT { Err(sign_of_life) } else { Ok(Verdict::Unsure) }
    }
}
