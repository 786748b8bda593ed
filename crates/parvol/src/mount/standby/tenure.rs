//! One period in which a standby has its volumes: from starting their mounts until those have all ended.
//!
//! The first volume is attached alone, so that of several standbys one gets them all. The others follow at once, and outlast
//! the old lease beside it. Every mount has the command's cgroup, so the command runs only while all own their volumes.

use std::io::{BufRead, BufReader, Write};
use std::os::unix::process::{CommandExt, ExitStatusExt};
use std::path::PathBuf;
use std::process::{self, Child, ExitStatus, Stdio};
use std::str::FromStr;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result, anyhow, ensure};
use clap::ValueEnum;
use parvol_api::VolumeIdentity;
use parvol_api::standby::{Claim, StandbyAdvice, StandbyState, Verdict};
use parvol_encryption::KeySource;
use parvol_io::mailbox;
use parvol_mount::SIGNAL_ECHO;
use rustix::process::{Pid, Signal, getppid, kill_process, set_parent_process_death_signal};
use serde::{Deserialize, Serialize};
use signal_hook::consts::{SIGTERM, SIGUSR1};
use tracing::info;

use super::{Input, Standby};
use crate::log::Stream;
use crate::mount::Checked;
use crate::mount::command::Command;
use crate::systemd;

/// How often the child processes are looked at.
const POLL: Duration = Duration::from_millis(100);

/// What a standby tells a mount that it starts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Assignment {
    parent: u32,
    pub claim: Claim,
}

impl Assignment {
    /// Makes this process die with its standby, which other standbys then see as one death.
    pub fn follow_parent(&self) -> Result<()> {
        set_parent_process_death_signal(Some(Signal::KILL))?;
        ensure!(
            Pid::as_raw(getppid()) as u32 == self.parent,
            "the standby that started this mount has ended"
        );
        Ok(())
    }

    /// They come on the standard input, which unlike the arguments no other user can read.
    pub fn receive_keys(&self) -> Result<KeySource> {
        serde_json::from_reader(std::io::stdin()).context("the standby that started this mount has ended")
    }
}

impl FromStr for Assignment {
    type Err = serde_json::Error;

    fn from_str(text: &str) -> serde_json::Result<Self> {
        serde_json::from_str(text)
    }
}

pub enum End {
    /// On request, or because the command has ended by itself.
    Stopped(Result<()>),
    GaveWay,
    Failed(Error),
}

struct Mount {
    child: Child,
    is_mounted: bool,
    exit: Option<ExitStatus>,
}

impl Mount {
    fn signal(&self, signal: Signal) {
        if self.exit.is_none() {
            kill_process(Pid::from_child(&self.child), signal).ok();
        }
    }

    /// One that is told to stop just after its start has yet to catch that signal.
    fn has_failed(&self) -> bool {
        self.exit.is_some_and(|exit| !exit.success() && exit.signal() != Some(SIGTERM))
    }
}

pub struct Tenure<'a> {
    standby: &'a Standby<'a>,
    advice: &'a [StandbyAdvice],
    /// With the command's.
    cgroups: Vec<PathBuf>,
    command: Option<Command>,
    mounts: Vec<Mount>,
    /// The number of the last epoch that each mount may have had.
    epochs: Vec<u64>,
    is_serving: bool,
    is_giving_way: bool,
    /// When the first signal to stop came, and whether a later one has.
    signalled: Option<(Instant, bool)>,
    /// When the mounts were last told to stop.
    unmounting: Option<Instant>,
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
            is_serving: false,
            is_giving_way: false,
            signalled: None,
            unmounting: None,
            failure: None,
        };
        tenure.start_mounts(1)?;
        while tenure.mounts.iter().any(|mount| mount.exit.is_none()) || tenure.is_command_running() {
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
            Input::Signal(SIGUSR1) => {
                self.mounts.iter().filter(|it| it.is_mounted).for_each(|it| it.signal(Signal::USR1))
            }
            Input::Signal(signal) => {
                let (first, is_repeated) = self.signalled.get_or_insert((Instant::now(), false));
                *is_repeated = first.elapsed() >= SIGNAL_ECHO;
                self.command.iter().for_each(|command| _ = command.handle().stop(signal));
            }
            Input::Mounted(id) => self.mounts.iter_mut().for_each(|it| it.is_mounted |= it.child.id() == id),
            Input::Advice(advice, _) => self.follow(&advice)?,
            // The mounts notice a deletion themselves.
            Input::Refused(_) => {}
        }
        Ok(())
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
        if advice[0].verdict == Verdict::Yours && !self.is_ending() {
            self.start_mounts(advice.len())?;
        }
        Ok(())
    }

    fn advance(&mut self) -> Result<()> {
        for mount in &mut self.mounts {
            mount.exit = mount.child.try_wait()?;
        }
        if self.is_ending() {
            self.wind_down();
        } else if !self.is_serving
            && self.mounts.iter().filter(|it| it.is_mounted).count() == self.advice.len()
        {
            // This polls for the command's end.
            self.command.iter().try_for_each(|command| command.start(mpsc::channel().0))?;
            self.is_serving = true;
            self.report(StandbyState::Serving);
            systemd::ready(&format!("serving {}", self.standby.options.name));
        }
        Ok(())
    }

    fn is_command_running(&self) -> bool {
        self.command.as_ref().is_some_and(|command| command.handle().is_running())
    }

    fn is_ending(&self) -> bool {
        self.signalled.is_some()
            || self.is_giving_way
            || self.failure.is_some()
            || self.mounts.iter().any(|mount| mount.exit.is_some())
            || self.is_serving && self.command.is_some() && !self.is_command_running()
    }

    /// The command keeps its file systems until it has ended.
    fn wind_down(&mut self) {
        let is_cut_off = self.signalled.is_some_and(|(_, is_repeated)| is_repeated);
        if let Some(command) = self.command.as_ref().map(Command::handle).filter(|it| it.is_running()) {
            if is_cut_off || self.mounts.iter().any(Mount::has_failed) {
                command.kill();
            }
            command.stop(self.standby.options.stop_signal.map_or(SIGTERM, Into::into));
        }
        // A mount's second signal cuts it off.
        let is_due = self.unmounting.is_none_or(|at| is_cut_off && at.elapsed() > SIGNAL_ECHO + POLL);
        if is_due && (is_cut_off || !self.is_command_running()) {
            self.mounts.iter().for_each(|mount| mount.signal(Signal::TERM));
            self.unmounting = Some(Instant::now());
        }
    }

    fn end(self) -> End {
        let failed = self.advice.iter().zip(&self.mounts).find(|(_, mount)| mount.has_failed());
        let of_mount = failed
            .and_then(|(it, mount)| Some(anyhow!("the mount of {} ended with {}", it.name, mount.exit?)));
        match self.failure.or(of_mount) {
            Some(error) if self.signalled.is_some() => End::Stopped(Err(error)),
            Some(error) => End::Failed(error),
            None if self.is_giving_way && self.signalled.is_none() => End::GaveWay,
            None => End::Stopped(self.command.iter().try_for_each(Command::outcome)),
        }
    }

    fn report(&self, state: StandbyState) {
        self.standby.reports.set(state, self.mounts.iter().map(|mount| mount.child.id()).collect());
    }

    /// Starts those of the first `count` that have not been started.
    fn start_mounts(&mut self, count: usize) -> Result<()> {
        for index in self.mounts.len()..count {
            let mut child = self.mount_command(index)?.spawn().context("cannot start a mount")?;
            // The pipe has room for it. If the mount has ended, that is noticed below.
            serde_json::to_writer(child.stdin.take().expect("it is piped"), &self.standby.keys[index]).ok();
            let (id, inputs) = (child.id(), self.standby.sender.clone());
            let output = BufReader::new(child.stdout.take().expect("it is piped"));
            self.mounts.push(Mount { child, is_mounted: false, exit: None });
            self.report(StandbyState::Starting);
            // A mount prints only that it has mounted its volume.
            mailbox::spawn("mount's output", move || {
                for line in output.lines().map_while(Result::ok) {
                    Stream::Stdout.write_all(format!("{line}\n").as_bytes()).ok();
                    inputs.send(Input::Mounted(id)).ok();
                }
            })?;
        }
        Ok(())
    }

    fn mount_command(&self, index: usize) -> Result<process::Command> {
        let Standby { global, options, after, .. } = *self.standby;
        let (StandbyAdvice { name, epoch, owner, .. }, id) =
            (&self.advice[index], self.standby.reports.ids()[index]);
        let claim = Claim {
            seen: VolumeIdentity { id, epoch: *epoch },
            is_takeover: owner.is_some(),
            after,
            first_manager: self.standby.reports.managers.first(),
        };
        let assignment = serde_json::to_string(&Assignment { parent: process::id(), claim })?;
        let mut mount = process::Command::new("/proc/self/exe");
        // A reload runs the program that is installed under this name.
        mount.arg0(std::env::args_os().next().unwrap_or_default());
        mount
            .args(["mount", "--assignment", &assignment])
            .args(global.for_child())
            .args(global.json.then_some("--json"));
        mount.args(options.format.then_some("--format")).args(options.no_grow.then_some("--no-grow"));
        mount.args(options.options.iter().map(|list| format!("--options={list}")));
        mount.args(choice("on-fence", Some(options.on_fence))).args(choice("driver", options.driver));
        mount.args(choice("fs-type", options.fs_type));
        mount.args(options.metrics.filter(|_| index == 0).map(|address| format!("--metrics={address}")));
        self.cgroups.iter().for_each(|cgroup| _ = mount.arg("--cgroup").arg(cgroup));
        mount.arg(name).arg(std::path::absolute(&self.standby.points[index])?);
        // A terminal's signals come through the standby alone.
        mount.env_remove("NOTIFY_SOCKET").stdin(Stdio::piped()).stdout(Stdio::piped()).process_group(0);
        Ok(mount)
    }
}

fn choice(option: &str, value: Option<impl ValueEnum>) -> Option<String> {
    Some(format!("--{option}={}", value?.to_possible_value()?.get_name()))
}
