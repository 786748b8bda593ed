//! How a mount gives its volume up when no gateway does that for it, and how a plain one hears that it should.
//!
//! A release tells the next owner that it need not wait, so it comes only after the file system's users have stopped.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parvol_api::lease::{REQUEST_LAPSES, is_plain_mount, successor_name};
use parvol_api::remote::{CallError, Managers};
use parvol_api::{Attach, HEARTBEAT, Owner, OwnerProcess, VolumeIdentity};
use parvol_gateway::{AttachmentId, Error};
use parvol_io::mailbox;
use parvol_tls::Credential;
use parvol_types::watermark::Handover;
use tracing::warn;

use crate::admin::Admin;
use crate::cli::Global;
use crate::roles::gateway::owner_name;

/// How long a mount that has failed waits for the managers. It has most likely lost the volume anyway.
const SHORT_WAIT: Duration = Duration::from_secs(5);

/// Reports to the managers each second, and tells `hear` whether the volume is wanted, until that gives false.
pub fn start_reports(
    global: Global,
    volume: AttachmentId,
    process: OwnerProcess,
    hear: impl Fn(bool) -> bool + Send + 'static,
) -> std::io::Result<()> {
    let connect = move || Some(Admin::connect(&global).ok()?.managers.with_retry_for(Duration::ZERO));
    let is_ours = move |managers: &Managers| managers.cluster() == Ok(volume.cluster);
    let mut present = connect();
    let report = move || {
        let began = Instant::now();
        let answer = present.as_ref().and_then(|it| it.report_mount(volume.volume, process).ok());
        if answer.is_none() {
            // The configuration may have been changed, or be missing.
            let renewed = present.as_ref().and_then(|it| {
                Some(it.with_credential(Some(it.credential().and_then(Credential::renewed)?)))
            });
            present = connect().filter(is_ours).or(renewed).or(present.take());
        }
        // A late answer may be about a takeover that has given up.
        answer.map(|is_wanted| is_wanted && began.elapsed() < REQUEST_LAPSES)
    };
    mailbox::spawn("reports of the mount", move || {
        for answer in std::iter::repeat_with(report) {
            if answer.is_some_and(|is_wanted| !hear(is_wanted)) {
                return;
            }
            thread::sleep(HEARTBEAT);
        }
    })
}

/// A volume that a mount may still own, although its gateways have ended.
pub struct Unreleased {
    pub name: String,
    pub last: AttachmentId,
    /// What its gateways may have failed to hand on.
    pub handovers: Vec<Handover>,
    /// Who may have been given the epoch after that.
    pub attaching: Option<Owner>,
    /// Whether every earlier owner is known to have been fenced, and its users stopped.
    pub has_served: bool,
    /// Whether the mount ends on request, and so has no reason to think that it has lost the volume.
    pub is_owned: bool,
}

impl Unreleased {
    /// Call it only if the file system's users have stopped.
    pub fn release(self, global: &Global) {
        let ((done, outcome), global) = (mpsc::channel(), global.clone());
        let wait = if self.is_owned { Duration::MAX } else { SHORT_WAIT };
        let outcome = mailbox::spawn("release", move || _ = done.send(self.try_release(&global)))
            .map_err(anyhow::Error::from)
            .and_then(|()| outcome.recv_timeout(wait)?);
        if let Err(error) = outcome {
            warn!(
                "the volume was not released, so the next attach will need --force --host-is-off: {error:#}"
            );
        }
    }

    fn try_release(self, global: &Global) -> Result<()> {
        let managers = Admin::connect(global)?.managers;
        let released = if self.has_served {
            parvol_gateway::release_abandoned(
                &managers,
                &self.name,
                (self.last, &self.handovers),
                self.attaching,
            )
        } else {
            self.disown(&managers).map_err(Error::from)
        };
        match released {
            Err(Error::Lost(_) | Error::Deleted(_) | Error::Refused(CallError::NotFound(_))) => Ok(()),
            released => Ok(released?),
        }
    }

    /// An earlier owner may still be working, so the volume keeps an owner. That is no longer a mount with users.
    fn disown(&self, managers: &Managers) -> Result<(), CallError> {
        let (volume, process) = (managers.volume(&self.name)?, parvol_gateway::this_process());
        if volume.owner_process == process && volume.summary.owner.as_deref().is_some_and(is_plain_mount) {
            let owner = Owner { name: successor_name(&owner_name(), true), token: rand::random(), process };
            let seen = VolumeIdentity { id: self.last.volume, epoch: volume.summary.epoch.number };
            managers.attach_exactly(&self.name, seen, &Attach { owner, force: true })?;
        }
        Ok(())
    }
}
