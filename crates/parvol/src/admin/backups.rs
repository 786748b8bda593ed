//! `parvol backup`. Only `create`, `restore` and `prune` need a cluster.

use std::path::PathBuf;

use anyhow::{Context, Result, anyhow, ensure};
use clap::{Args, Subcommand};
use parvol_api::{ErrorCode, Rejection, SnapshotView};
use parvol_backup::{Backup, Bucket, Name, Repository, S3Settings, Snapshot, Source, Summary};
use parvol_copy::{OpenSnapshot, Origin, Unconfirmed};
use parvol_encryption::KeySource;
use serde_json::json;
use tracing::warn;

use self::prune::Prune;
use super::Admin;
use super::copies::{Done, with_bar};
use super::encryption::key_to_restore;
use crate::cli::Global;
use crate::failure::unless;
use crate::keys::{self, KeyToCheck};
use crate::output::{confirm, date_of, list, report, report_each, table, word};
use crate::size::Size;

mod prune;

#[derive(Debug, Subcommand)]
pub enum BackupCommand {
    /// Back a snapshot up; repeat the command to resume
    ///
    /// It uploads only what has changed since the latest earlier snapshot that still exists and has a backup there.
    /// The snapshots that were taken together with it are backed up too.
    Create {
        /// The snapshot, which is also the backup's name
        #[arg(value_name = "VOLUME@SNAPSHOT")]
        name: Name,
        /// Where to: file:///PATH or s3://BUCKET/PREFIX
        #[arg(long, value_name = "URL")]
        to: String,
        /// Upload everything, and share nothing with earlier backups
        #[arg(long)]
        full: bool,
        /// Leave out the snapshots that were taken together with it
        #[arg(long)]
        alone: bool,
        /// The most bytes to read in a second, from 64K up [default: no limit]
        #[arg(long, value_name = "SIZE")]
        bandwidth: Option<Size>,
        #[command(flatten)]
        key: KeyToCheck,
        #[command(flatten)]
        access: Access,
    },
    /// Make a new volume from a backup, in any cluster; repeat the command to resume
    Restore {
        /// The backup
        #[arg(value_name = "VOLUME@SNAPSHOT")]
        name: Name,
        /// The name of the new volume
        new: String,
        /// Further backups, each with a new volume; all must be of snapshots that were taken together
        #[arg(value_name = "VOLUME@SNAPSHOT NEW")]
        more: Vec<String>,
        /// A key that the volume had at any of its backups there, for the new volume [default: run key_command, or take the latest]
        #[arg(long, value_name = "FILE")]
        key_file: Option<PathBuf>,
        #[command(flatten)]
        from: Location,
    },
    /// List the backups under a URL
    List {
        #[command(flatten)]
        from: Location,
    },
    /// Read all of a backup, and fail if any of it is damaged or missing
    Verify {
        /// The backup
        #[arg(value_name = "VOLUME@SNAPSHOT")]
        name: Name,
        #[command(flatten)]
        from: Location,
    },
    /// Delete a backup, and whatever no other one needs
    Delete {
        /// The backup
        #[arg(value_name = "VOLUME@SNAPSHOT")]
        name: Name,
        #[command(flatten)]
        from: Location,
        /// Do not ask first; without a terminal, nothing is deleted unless this is given
        #[arg(long, short)]
        yes: bool,
        /// Succeed if there is no such backup
        #[arg(long)]
        if_exists: bool,
    },
    /// Delete a volume's old backups
    ///
    /// A backup is deleted only if enough later ones are complete, and all of their objects are there.
    /// If it is one of a group, so must those of the group's other volumes be.
    /// Backups of another cluster's volume, or of an earlier volume of the same name, are left alone.
    Prune(Prune),
}

#[derive(Debug, Args)]
pub struct Location {
    /// Where the backups are: file:///PATH or s3://BUCKET/PREFIX
    #[arg(long = "from", value_name = "URL")]
    url: String,
    #[command(flatten)]
    access: Access,
}

#[derive(Debug, Args)]
pub struct Access {
    /// Without AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, ask this machine's metadata service for keys to S3
    #[arg(long)]
    instance_credentials: bool,
}

impl Access {
    fn open(&self, url: &str, may_create: bool) -> Result<Bucket> {
        // A value that is not UTF-8 must be refused. Without it, an endpoint would silently become AWS's.
        let text = |(name, value): (std::ffi::OsString, std::ffi::OsString)| {
            Some((name.into_string().ok()?, value.to_string_lossy().into_owned()))
        };
        let variables = std::env::vars_os().filter_map(text).collect();
        let settings = S3Settings { variables, may_use_instance_credentials: self.instance_credentials };
        Ok(Bucket::open(url, &settings, may_create)?)
    }
}

impl Location {
    fn open(&self) -> Result<Bucket> {
        self.access.open(&self.url, false)
    }
}

pub fn run(global: &Global, command: &BackupCommand) -> Result<()> {
    match command {
        BackupCommand::Create { name, to, full, alone, bandwidth, key, access } => {
            let admin = Admin::connect(global)?;
            let back_up = |snapshot| admin.back_up(snapshot, || access.open(to, true), *full);
            let (given, group) = (keys::read(&key.key_file)?, admin.open_group(name, *alone, *bandwidth)?);
            for (name, snapshot) in &group {
                admin.check_source(name.volume(), snapshot.describe().wrapped_key.as_ref(), &given)?;
            }
            let done = group.into_iter().map(back_up);
            report_each(global.json, &done.collect::<Result<Vec<_>>>()?, |it| it.sentence.clone())
        }
        BackupCommand::Restore { name, new, more, key_file, from } => {
            let (pairs, rest) = more.as_chunks();
            ensure!(rest.is_empty(), ErrorCode::Invalid.because("name a new volume after each backup"));
            let mut targets = vec![(name.clone(), new.as_str())];
            for [name, new] in pairs {
                targets.push((name.parse()?, new));
            }
            let admin = Admin::connect(global)?;
            admin.restore(&targets, &from.open()?, &admin.keys(key_file)?)
        }
        BackupCommand::List { from } => {
            report(global.json, &Repository::new(&from.open()?).list()?, |it| listing(it))
        }
        BackupCommand::Verify { name, from } => verify(global.json, name, &from.open()?),
        BackupCommand::Delete { name, from, yes, if_exists } => {
            delete(global.json, name, &from.open()?, *yes, *if_exists)
        }
        BackupCommand::Prune(prune) => Admin::connect(global)?.prune(prune),
    }
}

impl Admin {
    /// A snapshot, and unless it is to go `alone` the rest of its group.
    fn open_group(
        &self,
        name: &Name,
        alone: bool,
        bandwidth: Option<Size>,
    ) -> Result<Vec<(Name, OpenSnapshot)>> {
        let first = self.open_snapshot(name, "backup", bandwidth, KeySource::AsStored)?;
        let SnapshotView { id, group: others, .. } = first.view().clone();
        let mut group = vec![(name.clone(), first)];
        for other in others.iter().filter(|_| !alone) {
            let context = || format!("{name} was taken together with {other}, which --alone leaves out");
            let other: Name = other.parse()?;
            let snapshot =
                self.open_snapshot(&other, "backup", bandwidth, KeySource::AsStored).with_context(context)?;
            let changed = ErrorCode::Changed.because(format!("{other} has just been deleted and made again"));
            ensure!(snapshot.view().id == id, changed);
            group.push((other, snapshot));
        }
        Ok(group)
    }

    fn back_up(
        &self,
        (name, snapshot): (Name, OpenSnapshot),
        open: impl Fn() -> Result<Bucket>,
        is_full: bool,
    ) -> Result<Done> {
        let (name, bucket) = (&name, open()?);
        let create = |progress: &_| Repository::new(&bucket).create(name, &snapshot, is_full, progress);
        let (created, read_bytes) = with_bar(snapshot.size_bytes(), create)?;
        if let Err(error) = self.managers.note_backup(snapshot.view()) {
            warn!("the backup is complete, but the cluster will not show it: {error}");
        }
        let value = json!({
            "name": name, "base": created.base, "data_bytes": created.data_bytes,
            "stored_bytes": created.stored_bytes, "read_bytes": read_bytes,
        });
        let [data, stored] = [created.data_bytes, created.stored_bytes].map(|bytes| Size(bytes).roughly());
        let sentence = match &created.base {
            _ if created.existed => format!("{name} is backed up there already."),
            Some(base) => format!("Backed up {name}: {data} of data, which added {stored} to {base}."),
            None => format!("Backed up {name} in full: {data} of data, stored as {stored}."),
        };
        Ok(Done { value, sentence })
    }

    fn restore(&self, targets: &[(Name, &str)], bucket: &Bucket, keys: &KeySource) -> Result<()> {
        let repository = Repository::new(bucket);
        let backups = targets.iter().map(|it| repository.open(&it.0)).collect::<Result<Vec<_>, _>>()?;
        let mut origins = Vec::new();
        for ((name, new), backup) in targets.iter().zip(&backups) {
            parvol_api::check_name(new)?;
            let twice =
                ErrorCode::Invalid.because(format!("{new} is named as the new volume of two backups"));
            ensure!(targets.iter().filter(|it| it.1 == *new).count() == 1, twice);
            let apart = format!(
                "{} and {name} were not taken together, so a database on both would be damaged; restore them \
                 one by one if they are unrelated",
                targets[0].0
            );
            let is_together = parvol_copy::are_one_instant(backups[0].snapshot(), backup.snapshot());
            ensure!(is_together, ErrorCode::Refused.because(apart));
            let wrapped_key = key_to_restore(name, backup, keys)?;
            origins.push(Origin { wrapped_key, ..Origin::of(format!("backup {name}"), backup.snapshot()) });
        }
        let (first, group) = (&targets[0].0, &backups[0].snapshot().group);
        if targets.len() <= group.len() {
            warn!(
                "{first} was taken together with {}; a database that is on them all needs them all",
                group.join(", ")
            );
        }
        let (mut is_restored, mut new_bytes) = (Vec::new(), 0);
        for (((_, new), backup), origin) in targets.iter().zip(&backups).zip(&origins) {
            let found = unless(ErrorCode::NotFound, true, self.managers.volume(new).map_err(Into::into))?;
            // One that is resumed has some of its data in place, and pauses if the rest does not fit.
            new_bytes += if found.is_none() { backup.data_bytes() } else { 0 };
            let finished = found.filter(|it| it.summary.fill.is_none());
            // An interrupted restore of a group has finished some of its volumes.
            let is_own = finished.as_ref().is_none_or(|it| targets.len() > 1 && origin.has_filled(it));
            ensure!(is_own, Rejection::NameTaken((*new).into()));
            let kept_key = finished.as_ref().and_then(|it| it.summary.wrapped_key.as_ref());
            if kept_key
                .is_some_and(|kept| origin.wrapped_key.as_ref().is_some_and(|it| it.sealed != kept.sealed))
            {
                match keys {
                    KeySource::Given { .. } => _ = keys.unlock(new, kept_key)?,
                    _ => warn!(
                        "{new} is restored already, and keeps its key, which is not the one that it would get now"
                    ),
                }
            }
            is_restored.push(finished.is_some());
        }
        parvol_copy::check_room(&self.managers.nodes()?, new_bytes)?;
        let mut filled = Vec::new();
        for (at, (name, new)) in targets.iter().enumerate() {
            filled.push(match is_restored[at] {
                true => self.once_stored(new, |_| true).map(|_| Done::copy("Restored", name, new, 0))?,
                false => self.restore_one(name, new, &backups[at], &origins[at])?,
            });
        }
        report_each(self.json, &filled, |it| it.sentence.clone())
    }

    fn restore_one(&self, name: &Name, new: &str, backup: &Backup, origin: &Origin) -> Result<Done> {
        let target = self.new_volume(new, origin)?;
        let restored = with_bar(backup.snapshot().size_bytes, |progress| backup.restore(&target, progress));
        let ((), written) = restored.map_err(|error| match error {
            parvol_backup::Error::Volume(error) if error.is::<Unconfirmed>() => anyhow!(error),
            _ => anyhow!(
                "{error}; {new} stays unusable until the command is repeated and succeeds, or it is deleted"
            ),
        })?;
        Ok(Done::copy("Restored", name, new, written))
    }
}

fn verify(json: bool, name: &Name, bucket: &Bucket) -> Result<()> {
    let backup = Repository::new(bucket).open(name)?;
    let (verdict, read) = with_bar(backup.snapshot().size_bytes, |progress| backup.verify(progress))?;
    let (findings, lost) =
        (Vec::from_iter(verdict.losses.iter().map(ToString::to_string)), verdict.losses.len());
    let value = json!({
        "name": name, "ok": lost == 0, "sound_objects": verdict.sound_objects, "lost_objects": lost, "findings": findings,
    });
    report(json, &value, |_| match lost {
        0 => format!(
            "{name} is sound: {} objects, with {} of data.",
            verdict.sound_objects,
            Size(read).roughly()
        ),
        _ => findings.join("\n"),
    })?;
    let advice = "others may share them, so verify those too, and make a new backup with --full";
    ensure!(lost == 0, "{lost} of the objects of {name} are damaged or missing; {advice}");
    Ok(())
}

fn delete(json: bool, name: &Name, bucket: &Bucket, yes: bool, if_exists: bool) -> Result<()> {
    if !yes {
        confirm("nothing was deleted", &format!("delete the backup {name}"))?;
    }
    let deleted = Repository::new(bucket).delete(name).map_err(Into::into);
    let Some(deleted) = unless(ErrorCode::NotFound, if_exists, deleted)? else {
        return report(json, &json!({ "name": name, "deleted": false }), |_| {
            format!("There is no backup {name}.")
        });
    };
    let freed = deleted
        .freed_bytes
        .map_err(|error| anyhow!("{name} is deleted, but its space is not yet free: {error}"))?;
    let value = json!({ "name": name, "deleted": true, "freed_bytes": freed });
    report(json, &value, |_| format!("Deleted the backup {name}, which freed {}.", Size(freed).roughly()))
}

fn listing(backups: &[Summary]) -> String {
    let rows = backups.iter().map(|it| {
        let taken = it.taken_at.map(date_of);
        let [data, stored] =
            [it.data_bytes, it.stored_bytes].map(|bytes| list(bytes.map(|it| Size(it).roughly())));
        [it.name.to_string(), list(taken), list(it.size.map(Size)), data, stored, word(it.state)]
    });
    table(["NAME", "TAKEN", "SIZE", "DATA", "ADDED", "STATE"], rows)
}
