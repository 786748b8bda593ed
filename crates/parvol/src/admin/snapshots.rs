//! `parvol snapshot`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Subcommand;
use parvol_api::remote::CallError;
use parvol_api::{
    CreateSnapshot, CreateSnapshots, ErrorCode, SnapshotName, SnapshotView, check_snapshot_name,
    split_snapshot_name,
};
use parvol_types::VolumeId;

use super::{Admin, report_deletion};
use crate::output::{confirm, date_of, list, report, report_each, table, word};
use crate::size::Size;

/// An owner gives a snapshot up long before this.
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, Subcommand)]
pub enum SnapshotCommand {
    /// Keep a volume as it is at this instant, whether or not it is in use
    ///
    /// Snapshots of several volumes are one instant of them all. Either all are made or none is.
    Create {
        /// Each volume and a name for its snapshot, such as db@monday
        #[arg(value_name = "VOLUME@SNAPSHOT", required = true)]
        names: Vec<String>,
    },
    /// List snapshots, oldest first, with the space that each added to the one before
    List {
        /// Only this volume's
        volume: Option<String>,
    },
    /// Delete a snapshot; its space is freed in the background
    Delete {
        /// The snapshot
        #[arg(value_name = "VOLUME@SNAPSHOT")]
        name: String,
        /// Do not ask first; without a terminal, nothing is deleted unless this is given
        #[arg(long, short)]
        yes: bool,
        /// Succeed if there is no such snapshot
        #[arg(long)]
        if_exists: bool,
    },
}

impl Admin {
    pub fn snapshot(&self, command: &SnapshotCommand) -> Result<()> {
        match command {
            SnapshotCommand::Create { names } => {
                let created = self.create_snapshots(names)?;
                report_each(self.json, &created, |it| format!("Created {}@{}.", it.volume, it.name))
            }
            SnapshotCommand::List { volume } => {
                report(self.json, &self.managers.snapshots(volume.as_deref())?, |all| listing(all))
            }
            SnapshotCommand::Delete { name, yes, if_exists } => {
                report_deletion(self.json, name, *if_exists, || {
                    let (volume, snapshot) = split(name)?;
                    let found = self.managers.snapshot(volume, snapshot)?;
                    if !yes {
                        confirm(
                            "nothing was deleted",
                            &format!("delete {name}, taken at {}", created(&found)),
                        )?;
                    }
                    self.managers.delete_snapshot(&found)?;
                    self.await_storing_of_deletion(volume);
                    Ok(())
                })
            }
        }
    }

    /// Returns once they are ready.
    fn create_snapshots(&self, names: &[String]) -> Result<Vec<SnapshotView>> {
        let identify = |name: &String| {
            let (volume, name) = split(name)?;
            check_snapshot_name(name)?;
            let volume_id = Some(self.managers.identify(volume)?.id.0);
            anyhow::Ok(SnapshotName { volume: volume.into(), name: name.into(), volume_id })
        };
        let snapshots = names.iter().map(identify).collect::<Result<_>>()?;
        let (request, deadline) =
            (CreateSnapshots { snapshots, token: rand::random() }, Instant::now() + TIMEOUT);
        loop {
            let outcome = match &request.snapshots[..] {
                // A manager of 0.3.0 knows only this call.
                [SnapshotName { volume, name, volume_id: Some(id) }] => {
                    let request = CreateSnapshot { name: name.clone(), token: request.token };
                    self.managers.create_snapshot(volume, VolumeId(*id), &request).map(|view| vec![view])
                }
                _ => self.managers.create_snapshots(&request),
            };
            match outcome {
                Err(CallError::TooEarly(_)) if Instant::now() < deadline => {}
                outcome => return Ok(outcome?),
            }
        }
    }
}

pub(super) fn split(name: &str) -> Result<(&str, &str)> {
    split_snapshot_name(name)
        .context(ErrorCode::Invalid.because("a snapshot is named VOLUME@SNAPSHOT, such as db@monday"))
}

fn created(snapshot: &SnapshotView) -> String {
    date_of(snapshot.created)
}

fn listing(snapshots: &[SnapshotView]) -> String {
    let rows = snapshots.iter().map(|it| {
        let name = format!("{}@{}", it.volume, it.name);
        [
            name,
            created(it),
            Size(it.size).to_string(),
            Size(it.used_bytes).roughly(),
            word(it.state),
            list(&it.group),
        ]
    });
    table(["NAME", "CREATED", "SIZE", "USED", "STATE", "TAKEN WITH"], rows)
}
