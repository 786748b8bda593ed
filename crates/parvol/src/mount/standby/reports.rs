//! The thread through which a standby reports to the managers, and gets their advice.
//!
//! A standby is for the volumes that had its names when it started, and only while they have them. Its command may mix
//! them with others, as data with a log, so neither a renamed volume nor the next of that name can stand in.

use std::sync::mpsc::{self, Receiver, RecvTimeoutError, Sender};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use parvol_api::HEARTBEAT;
use parvol_api::lease::REQUEST_LAPSES;
use parvol_api::remote::{CallError, Managers};
use parvol_api::standby::{StandbyAdvice, StandbyReport, StandbyState, Verdict};
use parvol_io::mailbox;
use parvol_tls::Credential;
use parvol_types::VolumeId;
use tracing::{info, warn};

use super::Input;

/// How often it asks while something is about to happen.
const HURRIED: Duration = Duration::from_millis(200);
/// A manager that has died with the owner must not hold up the takeover for long.
const ANSWER_WAIT: Duration = Duration::from_secs(1);

/// What the standby is doing, and the process that mounts each volume.
type Update = (StandbyState, Vec<u32>);

pub struct Reports {
    /// It knows which one the reports have found active.
    pub managers: Managers,
    updates: Sender<Update>,
    ids: Arc<OnceLock<Vec<VolumeId>>>,
    ended: Receiver<()>,
}

struct Reporter {
    managers: Managers,
    names: Vec<String>,
    /// A later volume of the same name is another database's.
    ids: Arc<OnceLock<Vec<VolumeId>>>,
    report: StandbyReport,
    mounts: Vec<u32>,
}

impl Reports {
    pub fn start(
        managers: Managers,
        names: Vec<String>,
        after: Duration,
        inputs: Sender<Input>,
    ) -> Result<Self> {
        let report = StandbyReport {
            host: crate::process::host_name(),
            process: parvol_gateway::this_process().context("a standby needs /proc")?,
            after_millis: after.as_millis().try_into()?,
            state: StandbyState::Waiting,
            mount_pid: None,
            obstacle: None,
        };
        let (managers, ids) =
            (managers.with_retry_for(Duration::ZERO).with_timeout(ANSWER_WAIT), Arc::default());
        let reporter =
            Reporter { managers: managers.clone(), names, ids: Arc::clone(&ids), report, mounts: Vec::new() };
        let ((updates, updated), (end, ended)) = (mpsc::channel(), mpsc::channel());
        mailbox::spawn("standby reports", move || {
            reporter.run(&updated, &inputs);
            end.send(()).ok();
        })?;
        Ok(Self { managers, updates, ids, ended })
    }

    pub fn set(&self, state: StandbyState, mounts: Vec<u32>) {
        self.updates.send((state, mounts)).ok();
    }

    /// They are known from the first advice on.
    pub fn ids(&self) -> &[VolumeId] {
        self.ids.get().map_or(&[], Vec::as_slice)
    }

    /// Says that this standby is not to be missed, if a manager hears that soon.
    pub fn leave(self) {
        self.set(StandbyState::Leaving, Vec::new());
        self.ended.recv_timeout(2 * ANSWER_WAIT).ok();
    }
}

impl Reporter {
    fn run(mut self, updates: &Receiver<Update>, inputs: &Sender<Input>) {
        let mut has_warned = false;
        loop {
            let asked_at = Instant::now();
            let pause = match self.ask() {
                _ if self.report.state == StandbyState::Leaving => return,
                Ok(mut advice) => {
                    if std::mem::take(&mut has_warned) {
                        info!("this standby reaches a manager again");
                    }
                    let is_hurried = self.report.state == StandbyState::Starting
                        || advice.iter().any(|it| matches!(it.verdict, Verdict::Pending | Verdict::Offered));
                    let has_news = self.check_names(&mut advice);
                    // A late answer may be about a move that has been given up.
                    if asked_at.elapsed() < REQUEST_LAPSES {
                        inputs.send(Input::Advice(advice, asked_at)).ok();
                    }
                    if is_hurried || has_news { HURRIED } else { HEARTBEAT }
                }
                Err(error) => {
                    // A manager of 0.4.0 refuses an obstacle, and so gives no advice that could end it.
                    if matches!(error, CallError::Rejected(..))
                        && self.report.obstacle.is_some()
                        && self.has_names()
                    {
                        self.set_obstacle(None);
                    }
                    if self.is_final(&error) {
                        inputs.send(Input::Refused(error.into())).ok();
                    } else if !std::mem::replace(&mut has_warned, true) {
                        warn!("no takeover or move can begin for now: {error}");
                    }
                    if let Some(renewed) = self.managers.credential().and_then(Credential::renewed) {
                        self.managers = self.managers.with_credential(Some(renewed));
                    }
                    2 * HURRIED
                }
            };
            match updates.recv_timeout(pause) {
                Ok(first) => (self.report.state, self.mounts) = updates.try_iter().last().unwrap_or(first),
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => return,
            }
        }
    }

    fn ask(&self) -> Result<Vec<StandbyAdvice>, CallError> {
        let ids = match self.ids.get() {
            Some(ids) => ids,
            None => {
                let ids = Result::from_iter(
                    self.names.iter().map(|name| self.managers.identify(name).map(|it| it.id)),
                )?;
                self.ids.get_or_init(|| ids)
            }
        };
        // A manager of 0.4.0 refuses an obstacle, and a takeover that has begun needs its advice to come to an end.
        let obstacle = self.report.obstacle.as_ref().filter(|_| self.report.state == StandbyState::Waiting);
        let report = |index| StandbyReport {
            mount_pid: self.mounts.get(index).copied(),
            obstacle: obstacle.cloned(),
            ..self.report.clone()
        };
        ids.iter().enumerate().map(|(index, &id)| self.managers.report_standby(id, &report(index))).collect()
    }

    /// Has a renamed volume count as another's, so that the standby takes none of its volumes, and reports it as the
    /// obstacle. Gives whether that has changed.
    fn check_names(&mut self, advice: &mut [StandbyAdvice]) -> bool {
        let mut obstacle = None;
        for (name, advice) in self.names.iter().zip(advice).filter(|(name, it)| **name != it.name) {
            let new = std::mem::replace(&mut advice.name, name.clone());
            obstacle = Some(format!("its volume {name} has been renamed to {new}; restart it, or undo that"));
            advice.verdict = Verdict::Owned;
        }
        self.set_obstacle(obstacle)
    }

    /// Whether a manager says that each name is its volume's.
    fn has_names(&self) -> bool {
        let is_named =
            |(name, &id): (&String, &VolumeId)| self.managers.identify(name).is_ok_and(|it| it.id == id);
        self.ids.get().is_some_and(|ids| self.names.iter().zip(ids).all(is_named))
    }

    /// Gives whether it has changed.
    fn set_obstacle(&mut self, obstacle: Option<String>) -> bool {
        let has_news = obstacle != self.report.obstacle;
        match &obstacle {
            Some(obstacle) if has_news => warn!("this standby will take nothing, because {obstacle}"),
            None if has_news => info!("this standby's volumes have their names again"),
            _ => {}
        }
        self.report.obstacle = obstacle;
        has_news
    }

    /// A refusal at the start is a mistake in the command. A later one, as for lost metadata, may pass.
    fn is_final(&self, error: &CallError) -> bool {
        match error {
            CallError::NotFound(_) => true,
            CallError::Rejected(..) => self.ids.get().is_none(),
            _ => false,
        }
    }
}
