//! One period in which a standby has its volumes: from starting their mounts until those have all ended.
//!
//! The first volume is attached alone, so that of several standbys one gets them all. The others follow at once, and outlast
//! the old lease beside it. Every mount has the command's cgroup, so the command runs only while all own their volumes.
//!
//! | [`Phase`] | It waits for | The wait ends |
//! |---|---|---|
//! | Mounting | Each mount's word that it has mounted | With the old lease and a majority of each chunk, which C6 and C7 demand |
//! | Settling | The command to show that it can run | After [`SETTLE`] |
//! | Serving | A signal, a move, or the end of the command or of a mount | |
//! | Stopping | The command's end | The file systems are kept thawed for it, and the loss of one kills it |
//! | Unmounting | The mounts' end | Each cuts off whatever else keeps it busy, once all is written (C7) |
//!
//! The managers are told that it serves only in Serving. So any other wait that lasts shows in `parvol status`.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Error, Result, anyhow};
use parvol_api::standby::{StandbyAdvice, StandbyState, Verdict};
use parvol_mount::Placement;
use signal_hook::consts::SIGTERM;
use tracing::info;

use super::child::ChildMount;
use super::link::{Notice, Order};
use super::{Input, Standby};
use crate::mount::Checked;
use crate::mount::command::{Command, Handle};
use crate::mount::signals::Request;
use crate::systemd;

/// How often the child processes are looked at.
const POLL: Duration = Duration::from_millis(100);
/// A command that fails sooner than this has not started, as for a mistake in this host's settings.
const SETTLE: Duration = Duration::from_secs(5);
/// How often the file systems of a command that is stopping are thawed. A backup's hook may freeze them at any time.
const THAW_EVERY: Duration = Duration::from_secs(2);

pub enum End {
    /// On request, or because the command has ended by itself.
    Stopped(Result<()>),
    /// The command has failed at once.
    NotStarted(Error),
    GaveWay,
    Failed(Error),
}

/// They come in this order. A tenure may go to Stopping from any of those before it.
#[derive(Clone, Copy)]
enum Phase {
    Mounting,
    Settling { until: Instant },
    Serving,
    Stopping { thaw_at: Instant },
    Unmounting,
}

pub struct Tenure<'a> {
    standby: &'a Standby<'a>,
    advice: &'a [StandbyAdvice],
    /// With the command's.
    cgroups: Vec<PathBuf>,
    command: Option<Command>,
    mounts: Vec<ChildMount>,
    /// The number of the last epoch that each mount may have had.
    epochs: Vec<u64>,
    phase: Phase,
    has_served: bool,
    is_giving_way: bool,
    /// Whether the standby or one of its mounts has been told to stop.
    is_signalled: bool,
    is_cut_off: bool,
    /// Of this process.
    failure: Option<Error>,
}

impl<'a> Tenure<'a> {
    /// Gives how it has ended, and its [epochs](Self::epochs).
    pub(super) fn run(standby: &'a Standby<'a>, advice: &'a [StandbyAdvice]) -> Result<(End, Vec<u64>)> {
        let Checked { cgroups, command, .. } = Checked::new(standby.options)?;
        let mut tenure = Self {
            standby,
            advice,
            cgroups: cgroups.iter().map(|it| it.path().into()).collect(),
            command,
            mounts: Vec::new(),
            epochs: advice.iter().map(|it| it.epoch + 1).collect(),
            phase: Phase::Mounting,
            has_served: false,
            is_giving_way: false,
            is_signalled: false,
            is_cut_off: false,
            failure: None,
        };
        tenure.start_mounts(1)?;
        while tenure.mounts.iter().any(|mount| mount.exit.is_none()) || tenure.running_command().is_some() {
            let input = standby.inputs.recv_timeout(POLL).ok();
            if let Err(error) = input.map_or(Ok(()), |it| tenure.handle(it)).and_then(|()| tenure.advance()) {
                tenure.failure.get_or_insert(error);
            }
        }
        let epochs = std::mem::take(&mut tenure.epochs);
        Ok((tenure.end(), epochs))
    }

    fn handle(&mut self, input: Input) -> Result<()> {
        match input {
            Input::Request(request) | Input::Notice(_, Notice::Asked(request)) => self.obey(request),
            Input::Notice(id, Notice::Mounted { device, point }) => {
                if let Some(mount) = self.mount(id) {
                    mount.placement = Some(Placement { device: device.into(), point: point.into() });
                }
            }
            // A takeover from a plain mount relies on that to stay for as long as it has users.
            Input::Notice(_, Notice::Lost) if self.cgroups.is_empty() => {}
            Input::Notice(id, Notice::Lost) => self.mount(id).into_iter().for_each(|it| it.is_lost = true),
            Input::Advice(advice, _) => self.follow(&advice)?,
            // The mounts notice a deletion themselves.
            Input::Refused(_) => {}
        }
        Ok(())
    }

    fn obey(&mut self, request: Request) {
        match request {
            Request::Reload => {
                self.mounts.iter().filter(|it| it.placement.is_some()).for_each(|it| it.order(Order::Reload));
            }
            Request::Stop(signal) => {
                self.is_signalled = true;
                self.command.iter().for_each(|command| _ = command.handle().stop(signal));
            }
            Request::CutOff if self.is_cut_off => {}
            Request::CutOff => {
                (self.is_signalled, self.is_cut_off) = (true, true);
                self.running_command().iter().for_each(Handle::kill);
                self.order(Order::CutOff);
            }
        }
    }

    fn follow(&mut self, advice: &[StandbyAdvice]) -> Result<()> {
        for (own, advice) in self.epochs.iter_mut().zip(advice) {
            if matches!(advice.verdict, Verdict::Yours | Verdict::GiveWay) {
                *own = advice.epoch.max(*own);
            }
            if advice.verdict == Verdict::GiveWay && !std::mem::replace(&mut self.is_giving_way, true) {
                info!("stopping, since {} is being moved to another host", advice.name);
            }
        }
        if advice[0].verdict == Verdict::Yours && !self.must_end() {
            self.start_mounts(advice.len())?;
        }
        Ok(())
    }

    /// The only place where the phase changes.
    fn advance(&mut self) -> Result<()> {
        self.mounts.iter_mut().for_each(ChildMount::poll);
        let now = Instant::now();
        if !matches!(self.phase, Phase::Stopping { .. } | Phase::Unmounting) && self.must_end() {
            self.phase = Phase::Stopping { thaw_at: now };
            self.report(StandbyState::Starting);
        }
        match (self.phase, self.running_command()) {
            (Phase::Mounting, _) => {
                let placements = Vec::from_iter(self.mounts.iter().filter_map(|it| it.placement.clone()));
                if placements.len() == self.advice.len() {
                    // This polls for the command's end.
                    self.command.iter().try_for_each(|command| command.start(&placements, || ()))?;
                    self.phase = Phase::Settling { until: now + SETTLE };
                    systemd::ready(&format!("serving {}", self.standby.options.name));
                }
            }
            (Phase::Settling { until }, _) => {
                if now >= until || self.command.is_none() {
                    (self.phase, self.has_served) = (Phase::Serving, true);
                    self.report(StandbyState::Serving);
                }
            }
            (Phase::Stopping { thaw_at }, Some(command)) => {
                if self.mounts.iter().any(ChildMount::is_gone) {
                    command.kill();
                }
                command.stop(self.standby.options.stop_signal.map_or(SIGTERM, Into::into));
                if now >= thaw_at {
                    self.order(Order::Thaw);
                    self.phase = Phase::Stopping { thaw_at: now + THAW_EVERY };
                }
            }
            (Phase::Stopping { .. }, None) => {
                // Without a command, what keeps a file system busy may be the database.
                self.order(if self.command.is_some() { Order::Vacate } else { Order::Unmount });
                self.phase = Phase::Unmounting;
            }
            (Phase::Serving | Phase::Unmounting, _) => {}
        }
        Ok(())
    }

    fn must_end(&self) -> bool {
        self.is_signalled
            || self.is_giving_way
            || self.failure.is_some()
            || self.mounts.iter().any(ChildMount::is_gone)
            || !matches!(self.phase, Phase::Mounting)
                && self.command.is_some()
                && self.running_command().is_none()
    }

    fn running_command(&self) -> Option<Handle> {
        self.command.as_ref().map(Command::handle).filter(Handle::is_running)
    }

    /// A notice may come from a mount of the last tenure.
    fn mount(&mut self, id: u32) -> Option<&mut ChildMount> {
        self.mounts.iter_mut().find(|it| it.id() == id)
    }

    fn order(&self, order: Order) {
        self.mounts.iter().for_each(|mount| mount.order(order));
    }

    fn end(self) -> End {
        let failed = self.advice.iter().zip(&self.mounts).find(|(_, mount)| mount.has_failed());
        let of_mount = failed
            .and_then(|(it, mount)| Some(anyhow!("the mount of {} ended with {}", it.name, mount.exit?)));
        match self.failure.or(of_mount) {
            Some(error) if self.is_signalled => End::Stopped(Err(error)),
            Some(error) => End::Failed(error),
            None if self.is_giving_way && !self.is_signalled => End::GaveWay,
            None => match self.command.iter().try_for_each(Command::outcome) {
                Err(error) if !self.has_served && !self.is_signalled => End::NotStarted(error),
                outcome => End::Stopped(outcome),
            },
        }
    }

    fn report(&self, state: StandbyState) {
        self.standby.reports.set(state, self.mounts.iter().map(ChildMount::id).collect());
    }

    /// Starts those of the first `count` that have not been started.
    fn start_mounts(&mut self, count: usize) -> Result<()> {
        for index in self.mounts.len()..count {
            self.mounts.push(ChildMount::start(self.standby, index, &self.advice[index], &self.cgroups)?);
            self.report(StandbyState::Starting);
        }
        Ok(())
    }
}
