//! The commands that ask a manager something and print its answer.

pub mod backups;
mod cluster;
mod copies;
mod credentials;
mod detach;
mod encryption;
mod events;
mod guards;
mod maintenance;
mod nodes;
mod planned_move;
mod rollback;
mod snapshots;
mod status;
mod top;
mod verify;
mod volumes;

use std::net::{Ipv4Addr, TcpListener};
use std::time::Duration;

use anyhow::{Context, Result};
use parvol_api::remote::Managers;
use parvol_api::{ErrorCode, Status};
use parvol_encryption::KeySource;
use parvol_manager::server::DashboardProxy;
use serde_json::json;

pub use self::cluster::ClusterCommand;
pub use self::guards::{Unhealthy, check_health};
pub use self::snapshots::SnapshotCommand;
use crate::cli::Global;
use crate::config::{self, ClientConfig};
use crate::output::report;
use crate::{failure, process, security};

/// Long enough for a standby manager to take over and hear from the nodes.
pub const TIMEOUT: Duration = Duration::from_secs(6);

pub struct Admin {
    pub managers: Managers,
    pub json: bool,
    /// For a gateway.
    pub never_restored: Option<bool>,
    pub key_command: KeySource,
}

impl Admin {
    pub fn connect(global: &Global) -> Result<Self> {
        let (config, base) = global.load::<ClientConfig>()?;
        let credential = security::load(base, config.credential.as_deref())?;
        let key_command = config.key_command.zip(global.config.as_deref());
        Ok(Self {
            managers: config::managers(config.managers, credential)?.with_retry_for(TIMEOUT),
            json: global.json,
            never_restored: config.never_restored,
            key_command: key_command.map(|(it, path)| it.into_source(path, base)).unwrap_or_default(),
        })
    }

    pub fn dashboard(self, port: Option<u16>) -> Result<()> {
        self.managers.status()?;
        security::watch(self.managers.credential())?;
        let mut signals = process::stop_signals(false)?;
        let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, port.unwrap_or(0)));
        let dashboard_proxy = DashboardProxy::open(
            listener.context("cannot listen there; choose another --port")?,
            self.managers,
        )?;
        report(self.json, &json!({ "url": dashboard_proxy.url }), |_| {
            format!("Open {} until Ctrl-C.", dashboard_proxy.url)
        })?;
        signals.forever().next();
        Ok(())
    }
}

/// Runs `delete`, and says what became of `name`.
fn report_deletion(
    json: bool,
    name: &str,
    if_exists: bool,
    delete: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let deleted = failure::unless(ErrorCode::NotFound, if_exists, delete())?.is_some();
    report(json, &json!({ "name": name, "deleted": deleted }), |_| {
        if deleted { format!("Deleted {name}.") } else { format!("There is no {name}.") }
    })
}

/// Where a browser finds the dashboard, or how.
pub fn dashboard(status: &Status) -> &str {
    if status.dashboard.starts_with("https:") { "run `parvol dashboard`" } else { &status.dashboard }
}
