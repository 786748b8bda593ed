//! The commands that fill a new volume from another: `parvol volume clone` and `salvage`.

use std::thread;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use indicatif::{BinaryBytes, ProgressBar, ProgressStyle};
use parvol_api::remote::CallError;
use parvol_api::{GatewayState, Rejection};
use parvol_backup::{Name, Progress, Snapshot, Source};
use parvol_copy::{Doubts, NewVolume, OpenSnapshot, Origin, Salvage};
use parvol_encryption::KeySource;
use parvol_tls::Role;
use parvol_types::Range;
use parvol_types::limits::MIN_BANDWIDTH_LIMIT;
use serde_json::json;
use tracing::warn;

use super::Admin;
use crate::cli::CloneEncryption;
use crate::keys::{self, KeyToCheck};
use crate::output::{confirm, deliver, report, table};
use crate::roles::gateway::owner_name;
use crate::size::Size;

const REDRAW: Duration = Duration::from_millis(100);

/// What a command says of one backup or copy.
#[derive(serde::Serialize)]
#[serde(transparent)]
pub(super) struct Done {
    pub value: serde_json::Value,
    #[serde(skip)]
    pub sentence: String,
}

impl Done {
    pub fn copy(verb: &str, source: &Name, new: &str, written_bytes: u64) -> Self {
        Self {
            value: json!({ "name": new, "source": source, "written_bytes": written_bytes }),
            sentence: format!("{verb} {source} as {new}: {} written.", Size(written_bytes).roughly()),
        }
    }
}

impl Admin {
    pub fn clone_snapshot(
        &self,
        name: &Name,
        new: &str,
        bandwidth: Option<Size>,
        encryption: &CloneEncryption,
    ) -> Result<()> {
        let (snapshot, origin) = self.open_to_clone(name, new, bandwidth, encryption)?;
        // The volume's usage is an upper bound, which mostly saves the search.
        if self.check_room(new, self.managers.volume(name.volume())?.summary.used_bytes).is_err() {
            self.check_room(new, parvol_backup::allocated_bytes(&snapshot)?)?;
        }
        let target = self.new_volume(new, &origin)?;
        let ((), written) =
            with_bar(snapshot.size_bytes(), |progress| parvol_backup::copy(&snapshot, &target, progress))?;
        report(self.json, &Done::copy("Cloned", name, new, written), |it| it.sentence.clone())
    }

    fn open_to_clone(
        &self,
        name: &Name,
        new: &str,
        bandwidth: Option<Size>,
        options: &CloneEncryption,
    ) -> Result<(OpenSnapshot, Origin)> {
        let given = keys::read(&options.key_file)?;
        if !options.encrypt {
            let snapshot = self.open_snapshot(name, "clone", bandwidth, KeySource::AsStored)?;
            let origin = Origin::of(format!("snapshot {name}"), &snapshot.describe());
            self.check_source(name.volume(), origin.wrapped_key.as_ref(), &given)?;
            return Ok((snapshot, origin));
        }
        let keys = given.or(self.key_command.clone());
        let of_source = match self.managers.volume(name.volume())?.summary.wrapped_key {
            Some(wrapped) => keys.unlocked(name.volume(), Some(&wrapped))?,
            None => self.check_source(name.volume(), None, &KeySource::None).map(|()| KeySource::None)?,
        };
        let (data_key, wrapped_key) = self.key_to_fill(new, &keys::read(&options.new_key_file)?.or(keys))?;
        let snapshot = self.open_snapshot(name, "clone", bandwidth, of_source)?;
        // Another description and other contents keep it from resuming a clone that has the source's data key.
        let mut origin = Origin::of(format!("snapshot {name}, encrypted anew"), &snapshot.describe());
        origin.contents += ", encrypted anew";
        Ok((snapshot, Origin { wrapped_key: Some(wrapped_key), data_key: Some(data_key), ..origin }))
    }

    pub fn salvage(&self, name: &str, new: &str, key: &KeyToCheck, yes: bool) -> Result<()> {
        ensure!(
            self.managers.credential().is_none_or(|credential| credential.role() == Some(Role::Admin)),
            "nodes let only an admin read single replicas; use an admin's credential"
        );
        parvol_api::check_name(new)?;
        let (given, volume) = (keys::read(&key.key_file)?, self.managers.volume(name)?);
        self.check_source(name, volume.summary.wrapped_key.as_ref(), &given)?;
        if !yes {
            let action = format!("copy {name} to {new}, although the copy may lack acknowledged writes");
            confirm("nothing was copied", &action)?;
        }
        if let Some(fill) = &volume.summary.fill {
            warn!("{name} may be only partly filled from {}, and so may its copy be", fill.source);
        }
        if let Some(snapshot) = volume.summary.owner.as_deref().and_then(parvol_api::rollback_target) {
            warn!(
                "the rollback to {name}@{snapshot} has not ended; the copy has that snapshot's data, but what is listed \
                 as old may have what the rollback undoes"
            );
        } else if volume.summary.gateway.is_some_and(|state| state != GatewayState::Silent) {
            warn!("{name} is attached, and the copy will fail if it is written meanwhile");
        }
        let salvage = Salvage::survey(&self.managers, &volume).map_err(|error| anyhow!(error))?;
        let publish = |doubts: Doubts| {
            let Doubts { may_be_old, outdated, lost } = &doubts;
            let value = json!({
                "name": new, "source": name, "may_be_old": may_be_old, "outdated": outdated, "lost": lost,
            });
            deliver(self.json, &value, |_| format!("Copied {name} to {new}. {}", describe(&doubts))).map_err(
                |error| {
                    format!(
                        "cannot print what {new} may lack, so it stays unusable: {error}; repeat the command"
                    )
                    .into()
                },
            )
        };
        let copied = with_own_bar(volume.summary.size, |progress, bar| {
            salvage
                .fill(&self.managers, new, &owner_name(), progress, |doubts| bar.suspend(|| publish(doubts)))
        });
        copied.map(drop).map_err(|error| anyhow!(error))
    }

    pub(super) fn open_snapshot(
        &self,
        name: &Name,
        purpose: &str,
        bandwidth: Option<Size>,
        keys: KeySource,
    ) -> Result<OpenSnapshot> {
        let bandwidth = bandwidth.map_or(0, |size| size.0);
        ensure!(!(1..MIN_BANDWIDTH_LIMIT).contains(&bandwidth), Rejection::BadBandwidth);
        let reader = format!("a {purpose} in {}", owner_name());
        OpenSnapshot::open_with(&self.managers, name, reader, bandwidth, keys).map_err(|error| anyhow!(error))
    }

    /// A copy that is resumed has some of its data in place, and pauses if the rest does not fit.
    fn check_room(&self, new: &str, data_bytes: u64) -> Result<()> {
        match self.managers.identify(new) {
            Err(CallError::NotFound(_)) => Ok(parvol_copy::check_room(&self.managers.nodes()?, data_bytes)?),
            found => Ok(found.map(drop)?),
        }
    }

    pub(super) fn new_volume(&self, name: &str, origin: &Origin) -> Result<NewVolume> {
        let volume =
            NewVolume::open(&self.managers, name, origin, owner_name()).map_err(|error| anyhow!(error))?;
        self.key_command.note(name, origin.wrapped_key.is_some());
        Ok(volume)
    }
}

/// Shows the progress of work on a volume of this size, if there is a terminal. Also gives how much data was moved.
pub(super) fn with_bar<T, E>(
    size_bytes: u64,
    work: impl FnOnce(&Progress) -> Result<T, E>,
) -> Result<(T, u64), E> {
    with_own_bar(size_bytes, |progress, _| work(progress))
}

/// The same, for work that must hide the bar to print.
fn with_own_bar<T, E>(
    size_bytes: u64,
    work: impl FnOnce(&Progress, &ProgressBar) -> Result<T, E>,
) -> Result<(T, u64), E> {
    let style = ProgressStyle::with_template("{bar:40} {percent}%, {msg}").expect("the template is sound");
    let (bar, progress) = (ProgressBar::new(size_bytes).with_style(style), Progress::default());
    let result = thread::scope(|scope| {
        let drawing = scope.spawn(|| {
            while !bar.is_finished() {
                let moved = progress.transferred_bytes();
                let rate = (moved as f64 / bar.elapsed().as_secs_f64()) as u64;
                bar.set_message(format!("{} at {}/s", BinaryBytes(moved), BinaryBytes(rate)));
                bar.set_position(progress.covered_bytes());
                thread::park_timeout(REDRAW);
            }
        });
        let result = work(&progress, &bar);
        bar.finish_and_clear();
        drawing.thread().unpark();
        result
    });
    Ok((result?, progress.transferred_bytes()))
}

fn describe(doubts: &Doubts) -> String {
    let unconfirmed = doubts.only_unconfirmed();
    let lists = [
        (&unconfirmed, "may be old"),
        (&doubts.outdated, "from an outdated copy"),
        (&doubts.lost, "lost, now zeroes"),
    ];
    let mut all: Vec<(&Range, _)> = lists
        .into_iter()
        .flat_map(|(ranges, state)| ranges.iter().map(move |range| (range, state)))
        .collect();
    if all.is_empty() {
        return "A majority confirmed every chunk, so nothing is missing.".into();
    }
    all.sort();
    let rows = all.iter().map(|(range, state)| {
        [Size(range.offset).to_string(), Size(range.len).to_string(), state.to_string()]
    });
    let advice = "These ranges may lack acknowledged writes, so check the file system and the database before you rely on them.";
    format!("{advice}\n\n{}", table(["OFFSET", "LENGTH", "STATE"], rows))
}
