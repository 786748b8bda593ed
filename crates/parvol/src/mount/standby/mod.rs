//! `parvol mount --standby`: waits until the volumes' owner is gone, serves them, and waits again when it loses them (C25).
//!
//! This process owns nothing. For each [tenure](tenure) it starts an ordinary mount for each volume, and then the command.

mod child;
mod decision;
mod link;
mod offer;
mod reports;
mod tenure;

use std::path::PathBuf;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use parvol_api::VolumeIdentity;
use parvol_api::remote::CallError;
use parvol_api::standby::{StandbyAdvice, StandbyState, Verdict};
use parvol_encryption::KeySource;
use parvol_mount::{MountPoint, PrivateDirectory};
use serde_json::json;
use tracing::{info, warn};

use self::decision::Decider;
pub use self::link::{Assignment, Notice, Order};
use self::reports::Reports;
use self::tenure::{End, Tenure};
use super::Checked;
use super::signals::{self, Request};
use crate::admin::Admin;
use crate::cli::{self, Global};
use crate::output;
use crate::process::PidFile;

const DEFAULT_AFTER: Duration = Duration::from_secs(5);

enum Input {
    Request(Request),
    /// For each volume, and when it was asked for.
    Advice(Vec<StandbyAdvice>, Instant),
    /// The managers will never advise this standby.
    Refused(anyhow::Error),
    /// From the mount with this process id.
    Notice(u32, Notice),
}

struct Standby<'a> {
    global: &'a Global,
    options: &'a cli::Mount,
    /// In the order of the volumes' names, so that all hosts contend for the same one first.
    points: Vec<PathBuf>,
    /// For each volume. From the first advice on they are unlocked, so a takeover needs no key and outlasts its change.
    keys: Vec<KeySource>,
    is_unlocked: bool,
    after: Duration,
    reports: Reports,
    inputs: Receiver<Input>,
    sender: Sender<Input>,
}

pub fn run(global: &Global, options: &cli::Mount) -> Result<()> {
    let signals = signals::catch()?;
    let mut volumes = options.with.clone();
    volumes.push((options.name.clone(), options.mountpoint.clone()));
    volumes.sort();
    check(options, &volumes)?;
    let _pid_file = options.pid_file.as_deref().map(PidFile::claim).transpose()?;
    let (names, points): (Vec<_>, _) = volumes.into_iter().unzip();
    let ((sender, inputs), after) = (mpsc::channel(), options.after.unwrap_or(DEFAULT_AFTER));
    let admin = Admin::connect(global)?;
    let keys = vec![admin.keys(&options.key.key_file)?; names.len()];
    let reports = Reports::start(admin.managers, names, after, sender.clone())?;
    let of_signals = sender.clone();
    signals::listen(signals, move |request| _ = of_signals.send(Input::Request(request)))?;
    let mut standby =
        Standby { global, options, points, keys, is_unlocked: false, after, reports, inputs, sender };
    let outcome = standby.run();
    standby.reports.leave();
    outcome
}

/// Whatever would keep a mount from starting must show now, and not when the owner has died.
fn check(options: &cli::Mount, volumes: &[(String, PathBuf)]) -> Result<()> {
    for (index, (name, point)) in volumes.iter().enumerate() {
        ensure!(!name.contains('@'), "{name} is a snapshot, which has no owner; leave out --standby");
        ensure!(
            volumes[..index]
                .iter()
                .all(|it| it.0 != *name && !it.1.starts_with(point) && !point.starts_with(&it.1)),
            "give each volume once, and each a mount point that is outside the others'"
        );
        parvol_mount::clear_dead_mount(point)?;
        let Checked { driver, .. } = Checked::new(options)?;
        let (point, directory) = (MountPoint::prepare(point)?, PrivateDirectory::new()?);
        parvol_mount::try_mount(driver, &point, options.options.as_deref(), directory.path())
            .with_context(|| format!("this host cannot stand by for {name}, because a trial mount failed"))?;
    }
    if options.command.is_empty() && options.cgroup.is_empty() {
        warn!("with neither a command nor a --cgroup, no other standby can take over from this one");
    }
    Ok(())
}

impl Standby<'_> {
    fn run(&mut self) -> Result<()> {
        let mut decider = Decider::default();
        while let Some(advice) = self.wait(&mut decider)? {
            let (end, epochs) = Tenure::run(self, &advice)?;
            decider = match end {
                End::Stopped(outcome) => return outcome,
                End::NotStarted(error) => {
                    let own = VolumeIdentity { id: self.reports.ids()[0], epoch: epochs[0] };
                    offer::to_another_host(&self.reports.managers, &advice[0].name, own);
                    return Err(error);
                }
                End::GaveWay => Decider::after_move(Instant::now(), epochs),
                End::Failed(error) => Decider::after_failure(Instant::now(), epochs, error),
            };
            self.points.iter().try_for_each(|point| parvol_mount::clear_dead_mount(point))?;
        }
        Ok(())
    }

    /// Fails if a key is wrong. Gives false if a manager must be asked again.
    fn unlock(&mut self, advice: &[StandbyAdvice]) -> Result<bool> {
        for ((keys, StandbyAdvice { name, .. }), own) in
            self.keys.iter_mut().zip(advice).zip(self.reports.ids())
        {
            let wrapped_key = match self.reports.managers.wrapped_key(name) {
                Err(CallError::Unreachable(_) | CallError::TooEarly(_)) => return Ok(false),
                Ok((id, _)) if id != *own => return Ok(false),
                found => found?.1,
            };
            *keys = keys.unlocked(name, wrapped_key.as_ref())?;
        }
        Ok(true)
    }

    /// Gives the advice on which to take the volumes, or `None` if told to stop.
    fn wait(&mut self, decider: &mut Decider) -> Result<Option<Vec<StandbyAdvice>>> {
        self.reports.set(StandbyState::Waiting, Vec::new());
        let (mut began, mut is_announced, mut unsupported) = (Instant::now(), false, None);
        loop {
            let advice = match self.inputs.recv()? {
                Input::Advice(advice, asked_at) if asked_at >= began => advice,
                Input::Request(Request::Reload) | Input::Notice(..) | Input::Advice(..) => continue,
                Input::Request(_) => return Ok(None),
                Input::Refused(error) => bail!(error),
            };
            if !self.is_unlocked {
                // Unlocking may take long, so the advice is asked for again.
                self.is_unlocked = self.unlock(&advice)?;
                began = Instant::now();
                self.reports.set(StandbyState::Waiting, Vec::new());
                continue;
            }
            if decider.should_take(Instant::now(), &advice)? {
                for StandbyAdvice { name, owner, .. } in &advice {
                    owner.iter().for_each(|owner| info!("taking {name} over, since nobody hears {owner}"));
                }
                return Ok(Some(advice));
            }
            if !std::mem::replace(&mut is_announced, true) {
                let name = &self.options.name;
                let sentence = format!("standing by for {name}");
                output::announce(self.global.json, &json!({ "name": name, "standby": true }), &sentence);
            }
            let found = advice.into_iter().find(|it| it.verdict == Verdict::Unsupported);
            let found = found.and_then(|it| Some((it.name, it.owner?)));
            if let Some((name, owner)) = found.as_ref().filter(|_| found != unsupported) {
                warn!(
                    "this standby will not take {name} over from {owner}, which is not a mount with a cgroup"
                );
            }
            unsupported = found;
        }
    }
}
