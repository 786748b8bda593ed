//! A mount that has no cgroup keeps its volume until its users are known to have stopped (C6).
//!
//! [`parvol_api::lease`] has the terms. Nothing here is stored: the mount and whoever wants its volume both keep calling.

use parvol_api::lease::{REQUEST_LAPSES, ReleaseProgress, RequestRelease, is_plain_mount};
use parvol_api::{GATEWAY_SILENCE, Owner, OwnerProcess, Rejection};
use parvol_types::{Time, VolumeId};

use super::Cluster;

/// What this manager knows of a volume's latest plain mount.
#[derive(Debug)]
pub(super) struct PlainMount {
    owner: Owner,
    /// When it last called. Before that, when its release was first requested.
    heard_at: Time,
    has_called: bool,
    requested_at: Option<Time>,
    /// Somebody has said that its users have stopped, and it has not called since.
    is_off: bool,
}

impl PlainMount {
    fn is_requested(&self, now: Time) -> bool {
        self.requested_at.is_some_and(|at| now - at < REQUEST_LAPSES)
    }
}

impl Cluster {
    /// Takes a sign of life from a mount's own process, and gives whether it is to release the volume.
    pub fn hear_mount(&mut self, now: Time, id: VolumeId, process: OwnerProcess) -> bool {
        let mount = self.plain_mount(now, id).filter(|it| it.owner.process == Some(process));
        mount.is_some_and(|mount| {
            (mount.heard_at, mount.has_called, mount.is_off) = (now, true, false);
            mount.is_requested(now)
        })
    }

    /// Passes the request on to the volume's owner, if that is a plain mount that can hear it.
    pub fn request_release(
        &mut self,
        now: Time,
        id: VolumeId,
        request: RequestRelease,
    ) -> Result<ReleaseProgress, Rejection> {
        // No database is stopped for an attachment that would be refused.
        self.check_confirmed(id)?;
        self.check_not_rolled_back(id)?;
        let gateway_silence = self.gateway_silence(now, id).unwrap_or_default();
        let Some(mount) = self.plain_mount(now, id) else { return Ok(ReleaseProgress::Done) };
        let is_silent = now - mount.heard_at >= GATEWAY_SILENCE
            || !mount.has_called && gateway_silence >= GATEWAY_SILENCE;
        mount.requested_at = (!is_silent).then_some(now);
        mount.is_off |= is_silent && request.host_is_off;
        Ok(if is_silent { ReleaseProgress::Silent } else { ReleaseProgress::Asked })
    }

    /// The name of the mount that has just been asked to release the volume.
    pub fn requested_mount(&self, now: Time, id: VolumeId) -> Option<String> {
        let mount = self.volumes[&id].recent.plain_mount.as_ref();
        mount.filter(|it| it.is_requested(now)).map(|it| it.owner.name.clone())
    }

    /// Fails if `owner` is a plain mount whose users may be running, unless `successor` is its own next gateway.
    pub(super) fn check_users_stopped(
        &self,
        id: VolumeId,
        owner: &Owner,
        successor: &Owner,
    ) -> Result<(), Rejection> {
        let known = self.volumes[&id].recent.plain_mount.as_ref();
        let may_replace = !is_plain_mount(&owner.name)
            || owner.process.is_some() && owner.process == successor.process
            || known.is_some_and(|it| it.is_off && it.owner.process == owner.process);
        may_replace.then_some(()).ok_or_else(|| Rejection::UsersMayRun(owner.name.clone()))
    }

    /// The volume's owner, if it is a plain mount.
    fn plain_mount(&mut self, now: Time, id: VolumeId) -> Option<&mut PlainMount> {
        let volume = self.volumes.get_mut(&id)?;
        let owner = volume.record.owner.clone().filter(|it| is_plain_mount(&it.name))?;
        let known = &mut volume.recent.plain_mount;
        known.take_if(|it| it.owner.process != owner.process);
        let new = PlainMount { owner, heard_at: now, has_called: false, requested_at: None, is_off: false };
        Some(known.get_or_insert(new))
    }
}
