//! `parvol backup prune`.

use std::num::NonZeroUsize;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Args;
use parvol_api::{Rejection, SnapshotState, WatchCursor};
use parvol_backup::{Description, Repository, Retention};
use parvol_types::VolumeId;
use serde_json::json;

use super::Location;
use crate::admin::Admin;
use crate::output::{confirm, report};
use crate::size::Size;

#[derive(Debug, Args)]
pub struct Prune {
    /// The volume, in this cluster
    volume: String,
    /// How many complete backups to keep, at least 1
    #[arg(long, value_name = "COUNT")]
    keep: NonZeroUsize,
    /// Count and delete only those whose snapshot's name begins with this
    #[arg(long, value_name = "TEXT", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    prefix: Option<String>,
    /// Also delete the volume's snapshots with that prefix that are older than its latest complete backup
    #[arg(long, requires = "prefix")]
    snapshots: bool,
    #[command(flatten)]
    from: Location,
    /// Do not ask first; without a terminal, nothing is deleted unless this is given
    #[arg(long, short)]
    yes: bool,
}

impl Admin {
    /// Fails unless the volume's nodes bear out that it has this name, since old metadata may give one that has been
    /// renamed (C16). A manager gives a layout only once they have accepted its metadata.
    fn confirm_name(&self, name: &str, id: VolumeId) -> Result<()> {
        let is_confirmed = self.managers.layout(id, WatchCursor::default())?.is_some();
        ensure!(is_confirmed, Rejection::Unconfirmed);
        // The metadata may have been recovered since the id was read.
        ensure!(self.managers.identify(name)?.id == id, Rejection::VolumeGone);
        Ok(())
    }

    pub(super) fn prune(&self, command: &Prune) -> Result<()> {
        let (volume, prefix) = (&*command.volume, command.prefix.as_deref().unwrap_or_default());
        let (cluster, volume_id) = (self.managers.cluster()?, self.managers.identify(volume)?.id);
        let position = |it: &Description| parvol_copy::snapshot_id(it, cluster, volume_id).map(|id| id.0);
        let retention = Retention {
            volume,
            position: &position,
            are_one_instant: &parvol_copy::are_one_instant,
            prefix,
            keep: command.keep,
        };
        let bucket = command.from.open()?;
        let pruning = Repository::new(&bucket).plan_pruning(&retention)?;
        let mut snapshots =
            if command.snapshots { self.managers.snapshots(Some(volume))? } else { Vec::new() };
        snapshots.retain(|it| {
            (it.volume_id, it.state) == (volume_id, SnapshotState::Ready)
                && it.name.starts_with(prefix)
                && pruning.kept_after(it.id.0, it.created) > 0
        });
        let (kept, expired) = (Vec::from_iter(pruning.kept()), pruning.expired());
        let snapshot_names = Vec::from_iter(snapshots.iter().map(|it| format!("{volume}@{}", it.name)));
        let mut victims = Vec::from_iter(expired.iter().map(|name| format!("the backup {name}")));
        victims.extend(snapshot_names.iter().map(|name| format!("the snapshot {name}")));
        if !victims.is_empty() {
            self.confirm_name(volume, volume_id).context("nothing was deleted")?;
            if !command.yes {
                confirm("nothing was deleted", &format!("delete {}", victims.join(", ")))?;
            }
        }

        let freed = pruning.run()?.freed_bytes;
        snapshots.iter().try_for_each(|snapshot| self.managers.delete_snapshot(snapshot))?;
        let freed =
            freed.map_err(|error| anyhow!("the space of deleted backups is not yet free: {error}"))?;
        let value = json!({ "kept": kept, "deleted": expired, "deleted_snapshots": snapshot_names, "freed_bytes": freed });
        report(self.json, &value, |_| {
            let deleted = String::from_iter(victims.iter().map(|victim| format!("Deleted {victim}.\n")));
            format!("{deleted}Complete backups kept: {}. Freed {}.", kept.len(), Size(freed).roughly())
        })
    }
}
