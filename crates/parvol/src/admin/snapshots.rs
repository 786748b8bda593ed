//! `parvol snapshot`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use clap::Subcommand;
use parvol_api::remote::CallError;
use parvol_api::{CreateSnapshot, ErrorCode, SnapshotView, check_snapshot_name, split_snapshot_name};

use super::{Admin, report_deletion};
use crate::output::{confirm, date_of, report, table, word};
use crate::size::Size;

/// An owner gives a snapshot up long before this.
const TIMEOUT: Duration = Duration::from_secs(60);

#[derive(Debug, Subcommand)]
pub enum SnapshotCommand {
    /// Keep a volume as it is at this instant, whether or not it is in use
    Create {
        /// The volume and a name for the snapshot, such as db@monday
        #[arg(value_name = "VOLUME@SNAPSHOT")]
        name: String,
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
            SnapshotCommand::Create { name } => {
                let (volume, snapshot) = split(name)?;
                report(self.json, &self.create_snapshot(volume, snapshot)?, |_| format!("Created {name}."))
            }
            SnapshotCommand::List { volume } => {
                report(self.json, &self.managers.snapshots(volume.as_deref())?, |list| listing(list))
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

    /// Returns once it is ready.
    pub fn create_snapshot(&self, volume: &str, name: &str) -> Result<SnapshotView> {
        check_snapshot_name(name)?;
        let request = CreateSnapshot { name: name.into(), token: rand::random() };
        let (id, deadline) = (self.managers.identify(volume)?.id, Instant::now() + TIMEOUT);
        loop {
            match self.managers.create_snapshot(volume, id, &request) {
                Err(CallError::TooEarly(_)) if Instant::now() < deadline => {}
                outcome => return Ok(outcome?),
            }
        }
    }
}

fn split(name: &str) -> Result<(&str, &str)> {
    split_snapshot_name(name)
        .context(ErrorCode::Invalid.because("a snapshot is named VOLUME@SNAPSHOT, such as db@monday"))
}

fn created(snapshot: &SnapshotView) -> String {
    date_of(snapshot.created)
}

fn listing(snapshots: &[SnapshotView]) -> String {
    let rows = snapshots.iter().map(|it| {
        let name = format!("{}@{}", it.volume, it.name);
        [name, created(it), Size(it.size).to_string(), Size(it.used_bytes).roughly(), word(it.state)]
    });
    table(["NAME", "CREATED", "SIZE", "USED", "STATE"], rows)
}
