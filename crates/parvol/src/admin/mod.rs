//! The commands that ask a manager something and print its answer.

mod nodes;
mod verify;
mod volumes;

use std::time::Duration;

use anyhow::Result;
use parvol_manager::api::Status;
use parvol_manager::remote::Managers;

use crate::cli::Global;
use crate::config::{self, ClientConfig};
use crate::output::{report, word};
use crate::size::Size;

/// Long enough for a standby manager to take over and hear from the nodes.
pub const PATIENCE: Duration = Duration::from_secs(6);

pub struct Admin {
    pub managers: Managers,
    pub json: bool,
}

impl Admin {
    pub fn connect(global: &Global) -> Result<Self> {
        let (config, _) = global.load::<ClientConfig>()?;
        Ok(Self { managers: config::managers(config.managers)?.with_patience(PATIENCE), json: global.json })
    }

    pub fn status(&self) -> Result<()> {
        report(self.json, &self.managers.status()?, describe)
    }
}

fn describe(status: &Status) -> String {
    let Status { chunks, nodes, .. } = status;
    let mut lines = vec![
        format!("health     {}", word(status.health)),
        format!("nodes      {} up, {} down", nodes.up, nodes.down),
        format!("volumes    {}", status.volumes),
        format!(
            "chunks     {}, of which {} degraded and {} leaderless",
            chunks.total, chunks.degraded, chunks.leaderless
        ),
        format!(
            "space      {} used of {}",
            Size(status.used_bytes).roughly(),
            Size(status.capacity_bytes).roughly()
        ),
        format!("dashboard  {}", status.dashboard),
    ];
    if status.copy_bytes_left > 0 {
        lines.push(format!(
            "copying    {} left in the copies under way",
            Size(status.copy_bytes_left).roughly()
        ));
    }
    if !status.problems.is_empty() {
        lines.push(String::new());
        lines.extend(status.problems.iter().cloned());
    }
    lines.join("\n")
}
