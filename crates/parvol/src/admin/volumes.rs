//! `parvol volume`.

use std::path::PathBuf;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use parvol_api::remote::CallError;
use parvol_api::{Create, ErrorCode, Rejection, Rename, VolumeSummary, VolumeView};
use parvol_types::control::IoLimits;

use super::{Admin, report_deletion};
use crate::failure::unless;
use crate::output::{confirm, date_of, list, report, table, with_sentences, word};
use crate::size::{NewSize, Size};

/// How long a command waits for new chunks to elect their first leaders.
const SETTLING: Duration = Duration::from_secs(3);
/// How long it waits for the nodes to store its change. They may be polling a manager that has hung, for up to 8 s.
const STORING: Duration = Duration::from_secs(10);

impl Admin {
    /// `encryption` has the key file, if one is named.
    pub fn create(
        &self,
        name: &str,
        size: Size,
        chunk_size: Size,
        encryption: Option<&Option<PathBuf>>,
        if_not_exists: bool,
    ) -> Result<()> {
        let keys = encryption.map(|file| self.keys(file)).transpose()?;
        let wrapped_key =
            keys.as_ref().map(|keys| self.key_to_create(name, keys, if_not_exists)).transpose()?;
        let request = Create {
            name: name.into(),
            size: size.0,
            chunk_size: chunk_size.0,
            token: rand::random(),
            wrapped_key,
        };
        let made =
            unless(ErrorCode::Exists, if_not_exists, self.managers.create(&request).map_err(Into::into))?;
        made.iter().for_each(|_| self.key_command.note(name, keys.is_some()));
        let volume = self.once_led(name)?;
        let found = &volume.summary;
        let differs = found.size < size.0
            || found.chunk_size != chunk_size.0
            || found.wrapped_key.is_some() != keys.is_some();
        if made.is_none() && (differs || found.fill.is_some()) {
            let advice = "is not what was asked for; choose another name, or see `parvol volume show`";
            bail!(ErrorCode::Exists.because(format!("the existing volume {} {advice}", outline(&volume))));
        }
        keys.filter(|_| made.is_none())
            .map(|keys| keys.unlock(name, found.wrapped_key.as_ref()))
            .transpose()?;
        report(self.json, &volume, |volume| match made {
            Some(_) => format!("Created {}.", outline(volume)),
            None => format!("{} exists already.", outline(volume)),
        })
    }

    pub fn resize(&self, name: &str, size: NewSize) -> Result<()> {
        match size {
            NewSize::To(size) => self.managers.resize(name, size.0)?,
            NewSize::By(more) => self.managers.grow_by(name, more.0)?,
        };
        report(self.json, &self.once_led(name)?, |volume| format!("Resized {}.", outline(volume)))
    }

    pub fn rename(&self, name: &str, new: &str) -> Result<()> {
        let (seen, deadline) = (self.managers.identify(name)?, Instant::now() + STORING);
        loop {
            match self.managers.rename(name, seen, &Rename { name: new.into(), is_disposable: false }) {
                // A reader stays listed for a few seconds.
                Err(CallError::TooEarly(_)) if Instant::now() < deadline => {
                    thread::sleep(Duration::from_millis(200))
                }
                outcome => break outcome.map(drop)?,
            };
        }
        let volume = self.once_stored(new, |_| true)?;
        self.key_command.note_rename(name, new, volume.summary.wrapped_key.is_some());
        report(self.json, &volume, |_| format!("Renamed {name} to {new}."))
    }

    pub fn set_limits(&self, name: &str, iops: Option<u64>, bandwidth: Option<Size>) -> Result<()> {
        self.managers.set_limits(name, iops, bandwidth.map(|size| size.0))?;
        report(self.json, &self.once_stored(name, |_| true)?, |volume| {
            describe_limits(&volume.summary).unwrap_or_else(|| format!("{name} has no limits."))
        })
    }

    pub fn delete(&self, name: &str, force: bool, yes: bool, if_exists: bool) -> Result<()> {
        report_deletion(self.json, name, if_exists, || {
            if yes {
                return Ok(self.managers.delete(name, force)?);
            }
            let volume = self.managers.volume(name)?;
            confirm("nothing was deleted", &format!("delete {} and all its data", outline(&volume)))?;
            Ok(self.managers.delete_exactly(name, volume.summary.id, force)?)
        })
    }

    pub fn list_volumes(&self) -> Result<()> {
        report(self.json, &self.managers.volumes()?, |volumes| {
            let worst =
                |volume: &VolumeSummary| Some(format!("{}: {}", volume.name, volume.problems.first()?));
            let fills = volumes.iter().filter_map(describe_fill);
            with_sentences(summaries(volumes), volumes.iter().filter_map(worst).chain(fills))
        })
    }

    pub fn show(&self, name: &str) -> Result<()> {
        report(self.json, &self.managers.volume(name)?, |volume| {
            let rows = volume.chunks.iter().map(|chunk| {
                let index = chunk.index.to_string();
                let [replicas, in_sync, leaving] =
                    [&chunk.replicas, &chunk.in_sync, &chunk.leaving].map(list);
                [index, list(chunk.leader), replicas, in_sync, leaving, word(chunk.health)]
            });
            let chunks = table(["CHUNK", "LEADER", "REPLICAS", "IN SYNC", "LEAVING", "HEALTH"], rows);
            let summary = summaries(std::slice::from_ref(&volume.summary));
            let sentences = volume.summary.problems.iter().cloned().chain(describe_limits(&volume.summary));
            let key = volume.summary.wrapped_key.as_ref();
            let sentences =
                sentences.chain(key.map(|key| format!("{name} is encrypted, with the data key {}.", key.id)));
            let sentences =
                sentences.chain(describe_fill(&volume.summary)).chain(describe_copies(&volume.summary));
            format!("{}\n\n{chunks}", with_sentences(summary, sentences))
        })
    }

    /// The volume, when all its chunks serve or after a moment, so that what is shown next is settled.
    fn once_led(&self, name: &str) -> Result<VolumeView> {
        self.once_stored(name, |volume| volume.chunks.iter().all(|chunk| chunk.leader.is_some()))
    }

    /// The volume, when its last change is stored and it `is_settled` or a moment has passed. A change that a loss of the
    /// metadata would undo is not a success (C16).
    pub(super) fn once_stored(&self, name: &str, is_settled: fn(&VolumeView) -> bool) -> Result<VolumeView> {
        let volume = self.watch(name, |volume, waited| match volume.has_unstored_change {
            true => waited >= STORING,
            false => is_settled(volume) || waited >= SETTLING,
        })?;
        if volume.has_unstored_change { Err(Rejection::NotYetStored.into()) } else { Ok(volume) }
    }

    /// A deletion that is forgotten loses nothing, and must succeed on a cluster that is too full to store it (C11).
    pub(super) fn await_storing_of_deletion(&self, name: &str) {
        let volume = self.watch(name, |volume, waited| !volume.has_unstored_change || waited >= SETTLING);
        if volume.is_ok_and(|volume| volume.has_unstored_change) {
            tracing::warn!("{}", Rejection::NotYetStored);
        }
    }

    fn watch(&self, name: &str, is_done: impl Fn(&VolumeView, Duration) -> bool) -> Result<VolumeView> {
        let began = Instant::now();
        loop {
            let volume = self.managers.volume(name)?;
            if is_done(&volume, began.elapsed()) {
                return Ok(volume);
            }
            thread::sleep(Duration::from_millis(10));
        }
    }
}

fn outline(volume: &VolumeView) -> String {
    let VolumeSummary { name, size, chunk_size, wrapped_key, .. } = &volume.summary;
    let encrypted = if wrapped_key.is_some() { ", encrypted" } else { "" };
    format!("{name} ({}, chunks: {} of {}{encrypted})", Size(*size), volume.chunks.len(), Size(*chunk_size))
}

/// A sentence, if the volume has a limit.
fn describe_limits(volume: &VolumeSummary) -> Option<String> {
    let limits = match volume.limits {
        IoLimits { iops: 0, bandwidth: 0 } => return None,
        IoLimits { iops, bandwidth: 0 } => format!("{iops} IOPS"),
        IoLimits { iops: 0, bandwidth } => format!("{} a second", Size(bandwidth)),
        IoLimits { iops, bandwidth } => format!("{iops} IOPS and {} a second", Size(bandwidth)),
    };
    Some(format!("{} is limited to {limits}.", volume.name))
}

/// A sentence, until the command that fills the volume has finished.
fn describe_fill(volume: &VolumeSummary) -> Option<String> {
    let fill = volume.fill.as_ref()?;
    let percent = fill.filled_bytes * 100 / volume.size;
    Some(format!("{} is {percent}% filled from {}, and cannot be attached yet.", volume.name, fill.source))
}

/// A sentence for its host or its being disposable, for each reader and standby, and for the last backup.
fn describe_copies(volume: &VolumeSummary) -> impl Iterator<Item = String> {
    let readers = volume.readers.iter().map(|reader| format!("{} is read by {reader}.", volume.name));
    let standbys =
        volume.standbys.iter().map(|standby| format!("{} has the standby {standby}.", volume.name));
    let host = volume.host.iter().map(|host| format!("{} is assigned to the host {host}.", volume.name));
    let disposable = volume.is_disposable.then(|| format!("{} is kept only for its snapshots.", volume.name));
    host.chain(disposable)
        .chain(readers)
        .chain(standbys)
        .chain(volume.last_backup.map(|taken| format!("Its latest backup is of {}.", date_of(taken))))
}

fn summaries(volumes: &[VolumeSummary]) -> String {
    let rows = volumes.iter().map(|volume| {
        let sizes = [volume.size, volume.chunk_size].map(|bytes| Size(bytes).to_string());
        let [size, chunk_size] = sizes;
        [
            volume.name.clone(),
            size,
            Size(volume.used_bytes).roughly(),
            chunk_size,
            word(volume.health),
            volume.epoch.to_string(),
            list(&volume.owner),
        ]
    });
    table(["NAME", "SIZE", "USED", "CHUNK SIZE", "HEALTH", "EPOCH", "OWNER"], rows)
}
