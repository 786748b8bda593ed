//! `parvol volume detach`: clears an owner that has died.
//!
//! An owner that seems dead may only be cut off, so forgetting it is not enough. The command takes the
//! volume over as any attachment would, which fences the owner (C6), and then releases it.

use std::sync::mpsc;

use anyhow::{Result, ensure};
use parvol_manager::api::GatewayState;
use serde_json::json;

use super::Admin;
use crate::cli::{Attach, Global};
use crate::output::report;
use crate::roles::gateway;

impl Admin {
    pub fn detach(&self, global: &Global, name: &str, force: bool) -> Result<()> {
        let volume = self.managers.volume(name)?.summary;
        if let Some(owner) = &volume.owner {
            ensure!(
                force || volume.gateway == Some(GatewayState::Silent),
                "the owner of {name} ({owner}) is running; stop it, or pass --force to fence it"
            );
            let private = tempfile::tempdir()?;
            let socket = Some(private.path().join("nbd"));
            let attach = Attach { name: name.into(), socket, force: true, ..Attach::default() };
            let (stop, stops) = mpsc::channel();
            gateway::serve(global, &attach, stops.into_iter(), &|_ready| _ = stop.send(()))?;
            let owner = self.managers.volume(name)?.summary.owner;
            ensure!(owner.is_none(), "{name} still has an owner; `parvol volume show {name}` names it");
        }
        report(self.json, &json!({ "name": name, "detached": true }), |_| format!("{name} has no owner."))
    }
}
