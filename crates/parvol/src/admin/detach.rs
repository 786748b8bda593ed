//! `parvol volume detach`: clears an owner that has died.
//!
//! An owner that seems dead may only be cut off, so forgetting it is not enough. The command takes the
//! volume over as any attachment would, which fences the owner (C6), and then releases it.

use std::sync::mpsc;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use parvol_api::{GATEWAY_SILENCE, GatewayState, VolumeIdentity, VolumeSummary};
use parvol_gateway::Event;
use serde_json::json;

use super::Admin;
use crate::cli::{Attach, Global};
use crate::output::report;
use crate::roles::gateway;

const POLL: Duration = Duration::from_millis(250);

impl Admin {
    pub fn detach(&self, global: &Global, name: &str, force: bool) -> Result<()> {
        let volume = self.managers.volume(name)?.summary;
        if let Some(owner) = &volume.owner {
            ensure!(
                force || self.stays_silent(&volume)?,
                "the owner of {name} ({owner}) is running; stop it, or pass --force to fence it"
            );
            let private = tempfile::tempdir()?;
            let socket = Some(private.path().join("nbd"));
            let replaces = Some(VolumeIdentity { id: volume.id, epoch: volume.epoch.number });
            let attach = Attach { name: name.into(), socket, force: true, replaces, ..Attach::default() };
            let (stop, stops) = mpsc::channel();
            gateway::serve(global, &attach, stops.into_iter(), &|event| {
                if let Event::Ready { .. } = event {
                    stop.send(()).ok();
                }
            })?;
            let owner = self.managers.volume(name)?.summary.owner;
            ensure!(owner.is_none(), "{name} still has an owner; `parvol volume show {name}` names it");
        }
        report(self.json, &json!({ "name": name, "detached": true }), |_| format!("{name} has no owner."))
    }

    /// One look is not enough: to a manager that has just started, every owner is silent.
    fn stays_silent(&self, volume: &VolumeSummary) -> Result<bool> {
        let deadline = Instant::now() + GATEWAY_SILENCE;
        if volume.gateway == Some(GatewayState::Silent) {
            eprintln!("The owner does not report; watching it for {} s.", GATEWAY_SILENCE.as_secs());
        }
        loop {
            let present = self.managers.volume(&volume.name)?.summary;
            if present.epoch != volume.epoch || present.gateway.is_some_and(|it| it != GatewayState::Silent) {
                return Ok(false);
            } else if Instant::now() >= deadline {
                return Ok(true);
            }
            thread::sleep(POLL);
        }
    }
}
