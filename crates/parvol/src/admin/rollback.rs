//! `parvol volume rollback`.

use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use parvol_api::remote::CallError;
use parvol_api::{Rejection, Rollback, RollbackTarget, SnapshotName};
use serde_json::json;
use tracing::warn;

use super::Admin;
use super::snapshots::split;
use crate::output::{confirm, date_of, report};

/// How long it waits to begin, and after which it says that it waits to end. It outlasts a failover.
const PATIENCE: Duration = Duration::from_secs(10);

impl Admin {
    pub fn roll_back(
        &self,
        names: &[String],
        delete_later_snapshots: bool,
        different_instants: bool,
        yes: bool,
    ) -> Result<()> {
        let (mut targets, mut described) = (Vec::new(), Vec::new());
        for name in names {
            let (volume, snapshot) = split(name)?;
            let (seen, view) = (self.managers.identify(volume)?, self.managers.snapshot(volume, snapshot)?);
            for other in view.group.iter().filter(|other| !names.contains(other)) {
                warn!(
                    "{name} was taken together with {other}, which is not named; a database on both needs both"
                );
            }
            described.push(format!("{name}, taken at {}", date_of(view.created)));
            let snapshot = SnapshotName { volume: view.volume, name: view.name, volume_id: Some(seen.id.0) };
            targets.push(RollbackTarget { snapshot, snapshot_id: Some(view.id.0), epoch: seen.epoch });
        }
        if !yes {
            let later = if delete_later_snapshots { " and the later snapshots" } else { "" };
            let action = format!("destroy all writes{later} since {}", described.join(", and since "));
            confirm("nothing was rolled back", &action)?;
        }
        let request = Rollback { targets, delete_later_snapshots, different_instants, token: rand::random() };
        self.carry_out(&request)?;
        for target in &request.targets {
            self.once_stored(&target.snapshot.volume, |_| true)?;
        }
        let value = json!({ "snapshots": names, "rolled_back": true });
        report(self.json, &value, |_| format!("Rolled back to {}.", names.join(" and ")))
    }

    /// Once it has begun its volumes are of no use until it ends, so this then waits for any fault to pass.
    fn carry_out(&self, request: &Rollback) -> Result<()> {
        let (deadline, under_way) = (Instant::now() + PATIENCE, Rejection::RollbackUnderWay.to_string());
        let (mut has_begun, mut has_warned) = (false, false);
        loop {
            let reason = match self.managers.roll_back(request) {
                Err(reason @ (CallError::TooEarly(_) | CallError::Unreachable(_))) => reason,
                Err(CallError::Rejected(why, _)) if why.contains("unknown field `different_instants`") => {
                    bail!("the manager is too old for --different-instants; upgrade it, or leave that out")
                }
                outcome => return Ok(outcome?),
            };
            has_begun |= reason.to_string() == under_way;
            if Instant::now() < deadline {
                continue;
            } else if !has_begun {
                return Err(reason.into());
            } else if !std::mem::replace(&mut has_warned, true) {
                warn!("{reason}");
            }
        }
    }
}
