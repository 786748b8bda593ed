//! Keeps one gateway running under a mount, and replaces it after a crash or on request (C23).
//!
//! - A gateway starts only once the process of the last one has gone, so two never share the kernel's end.
//! - It takes a new epoch, which fences whatever the last one had sent, and only if the volume's latest epoch is still
//!   this mount's.
//! - It reports that epoch before it uses it. If it dies before that, the next one repeats its request with the same
//!   token, and the manager gives it the same, unused epoch.
//! - So a chunk whose epoch is later than all that have been reported has another owner. A [`TakeoverWatch`] finds that out
//!   whatever state the gateway is in.
//! - A plain mount that is given a cgroup replaces its gateway, since only an attachment changes the owner's name.

use std::fs::File;
use std::os::fd::AsFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use parvol_api::Owner;
use parvol_api::lease::{is_plain_mount, mount_name};
use parvol_client::COMMAND_RECORD_BYTES;
use parvol_encryption::KeySource;
use parvol_gateway::kernel::{Connection, Overlay};
use parvol_gateway::{AttachmentId, Lease, Loss, Observation, TakeoverWatch};
use parvol_mount::{Driver, Fence, Message};
use parvol_types::Epoch;
use rustix::fs::{MemfdFlags, memfd_create};
use tracing::{info, warn};

use super::control::{Command, Ready, Report, Start};
use super::launcher::{GatewayProcess, Launcher, Program};
use super::release::{self, Unreleased};
use crate::admin::Admin;
use crate::cli::{self, Global, OnFence};
use crate::roles::gateway;

/// A gateway that ends sooner than this doubles the pause before the next.
const SHORT_LIFE: Duration = Duration::from_millis(200);
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// How long a gateway has to release the volume after an abort. It may be hung, and must not keep the kernel waiting.
const ABORT_GRACE: Duration = Duration::from_secs(5);

enum Input {
    Stop {
        may_release: bool,
    },
    Abort,
    Reload,
    Rename,
    /// Somebody wants the volume of this plain mount.
    Wanted,
    Observed(Observation),
    /// From the process with this id. `None` is its end.
    Report(u32, Option<Report>),
}

/// Reaches [`Gateways`] from other threads.
#[derive(Clone)]
pub struct Handle(Sender<Input>);

impl Handle {
    /// Ends the requests in progress, and then releases the volume if it may.
    pub fn stop(&self, may_release: bool) {
        self.0.send(Input::Stop { may_release }).ok();
    }

    /// Closes the kernel's end without waiting for them.
    pub fn abort(&self) {
        self.0.send(Input::Abort).ok();
    }

    /// The mount has been given a cgroup.
    pub fn note_cgroup(&self) {
        self.0.send(Input::Rename).ok();
    }

    /// Replaces the gateway with the installed program, if that can start.
    pub fn reload(&self) {
        self.0.send(Input::Reload).ok();
    }
}

pub struct Gateways<'a> {
    global: &'a Global,
    name: &'a str,
    fence: &'a Fence,
    kills_writers: bool,
    launcher: Launcher,
    handle: Handle,
    inputs: Receiver<Input>,
    /// `None` once no further gateway may start.
    kernel_end: Option<Connection>,
    /// What each gateway leaves to the next: its record of commands, or a snapshot's overlay.
    memory: File,
    last_attachment: File,
    lease: Lease,
    /// What the next gateway is told.
    start: Start,
    /// The one that has been told to start.
    active: Option<GatewayProcess>,
    successor: Option<GatewayProcess>,
    /// Whether a gateway may have been given an epoch that it has not reported.
    is_attaching: bool,
    /// From the first attachment on, unless that is of a snapshot.
    watch: Option<TakeoverWatch>,
    /// The latest epoch that is known to have been used, or to be another owner's.
    latest_epoch: Epoch,
    has_served: bool,
    /// Whether the managers know this mount as one that has no cgroup.
    is_plain: Arc<AtomicBool>,
    is_wanted: bool,
    /// Whether a ready gateway has been told to release the volume.
    is_releasing: bool,
    /// The largest that a gateway has reported.
    size_bytes: u64,
    pause: Duration,
    /// When to kill the active gateway, or to launch one if there is none.
    deadline: Option<Instant>,
}

impl<'a> Gateways<'a> {
    pub fn new(
        global: &'a Global,
        options: &'a cli::Mount,
        driver: Driver,
        kernel_end: Connection,
        overlay: Option<&Overlay>,
        fence: &'a Fence,
        lease: Lease,
    ) -> Result<Self> {
        let start = Start {
            owner: mount_name(
                &gateway::owner_name(),
                !(options.cgroup.is_empty() && options.command.is_empty()),
            ),
            token: rand::random(),
            process: parvol_gateway::this_process(),
            force: options.force,
            resume: options.resume,
            succeeds: None,
            checks_blank: options.format,
            driver,
            withholds_refusals: true,
            withholds_release: true,
            host_is_off: options.host_is_off,
            claim: options.assignment.map(|it| it.claim),
            keys: KeySource::None,
        };
        let memory = overlay.map_or_else(new_command_record, |overlay| overlay.0.try_clone())?;
        let (sender, inputs) = mpsc::channel();
        Ok(Self {
            global,
            name: &options.name,
            fence,
            kills_writers: options.on_fence == OnFence::Stop,
            launcher: Launcher::new(global, options)?,
            handle: Handle(sender),
            inputs,
            kernel_end: Some(kernel_end),
            memory,
            last_attachment: memfd_create("parvol-attachment", MemfdFlags::CLOEXEC)?.into(),
            lease,
            start,
            active: None,
            successor: None,
            is_attaching: false,
            watch: None,
            latest_epoch: Epoch::default(),
            has_served: false,
            is_plain: Arc::default(),
            is_wanted: false,
            is_releasing: false,
            size_bytes: 0,
            pause: Duration::ZERO,
            deadline: None,
        })
    }

    /// What the first gateway unlocks the volume with. The others are given the data key, so they need no file or command.
    pub fn set_keys(&mut self, keys: KeySource) {
        self.start.keys = keys;
    }

    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// Returns when the last gateway has ended. `on_ready` is called when the first one serves.
    pub fn run(
        mut self,
        on_ready: &dyn Fn(Ready),
        supervisor: &Sender<Message>,
    ) -> (Result<()>, Option<Unreleased>) {
        let mut served = self.serve(on_ready, supervisor);
        let last =
            self.start.succeeds.filter(|last| last.snapshot.is_none() && self.latest_epoch <= last.epoch);
        let unreleased = last.filter(|_| !self.is_releasing).map(|last| Unreleased {
            name: self.name.into(),
            last,
            handovers: parvol_io::SharedMemory::map(&self.memory, COMMAND_RECORD_BYTES)
                .map_or_else(|_| Vec::new(), |memory| parvol_client::recorded_handovers(&memory)),
            attaching: self.is_attaching.then(|| self.owner()),
            has_served: self.has_served,
            is_owned: served.is_ok() && self.has_served,
        });
        if self.is_wanted {
            served = served.and(Err(anyhow!(self.why_wanted())));
        }
        (served, unreleased)
    }

    fn serve(&mut self, on_ready: &dyn Fn(Ready), supervisor: &Sender<Message>) -> Result<()> {
        self.launch(Program::Proven)?;
        while self.kernel_end.is_some() || self.active.is_some() {
            let wait = self.deadline.map_or(Duration::MAX, |at| at.saturating_duration_since(Instant::now()));
            match self.inputs.recv_timeout(wait) {
                Ok(Input::Stop { .. }) if self.can_replace() && !self.is_active_ready() => return Ok(()),
                Ok(Input::Stop { may_release }) => self.stop(may_release),
                Ok(Input::Rename) => self.rename(),
                Ok(Input::Wanted) => self.give_way(supervisor),
                Ok(Input::Abort) => self.abort(),
                Ok(Input::Reload) => self.reload(),
                Ok(Input::Report(id, Some(report))) => self.hear(id, report, on_ready, supervisor)?,
                Ok(Input::Observed(observation)) => self.observe(observation, supervisor)?,
                Ok(Input::Report(id, None)) => self.handle_exit(id)?,
                Err(_) => self.handle_deadline(),
            }
            self.check_ownership(supervisor)?;
            self.start_successor();
        }
        Ok(())
    }

    fn can_replace(&self) -> bool {
        self.has_served && self.kernel_end.is_some()
    }

    fn is_active_ready(&self) -> bool {
        self.active.as_ref().is_some_and(|active| active.is_ready())
    }

    /// Who the next gateway is to the managers, or the one that is attaching.
    fn owner(&self) -> Owner {
        Owner { name: self.start.owner.clone(), token: self.start.token, process: self.start.process }
    }

    fn needs_new_name(&self) -> bool {
        is_plain_mount(&self.start.owner) && !self.is_attaching && self.fence.freezer().has_cgroup()
    }

    /// If this fails, it is tried again when a manager next answers.
    fn rename(&mut self) {
        if self.needs_new_name() && self.can_replace() && self.is_active_ready() && self.successor.is_none() {
            self.launch(Program::ProvenAndChecked).ok();
        }
    }

    fn give_way(&mut self, supervisor: &Sender<Message>) {
        if self.kernel_end.is_some() {
            self.is_wanted = true;
            self.announce_loss(&self.why_wanted(), supervisor);
            self.abort();
        }
    }

    fn why_wanted(&self) -> String {
        format!("this mount was fenced: {} is being taken over", self.name)
    }

    fn launch(&mut self, program: Program) -> Result<()> {
        let Handle(inputs) = self.handle();
        let hear = move |id, report| _ = inputs.send(Input::Report(id, report));
        self.successor = Some(self.launcher.launch(program, hear)?);
        self.deadline = None;
        Ok(())
    }

    /// Killing the active gateway is as safe as a crash, and unlike a request to stop it needs nothing of a hung one.
    fn start_successor(&mut self) {
        let Some(successor) = self.successor.as_ref().filter(|it| it.is_prepared) else { return };
        if let Some(active) = &mut self.active {
            return active.kill();
        }
        if self.needs_new_name() {
            self.start.owner = mount_name(&gateway::owner_name(), true);
        }
        let Connection { device, requests } =
            self.kernel_end.as_ref().expect("closing it ends the successor");
        successor.send(&Command::Lease, &[self.lease.as_fd()]);
        successor.send(&Command::LastAttachment, &[self.last_attachment.as_fd()]);
        successor.send(
            &Command::Start(self.start.clone().into()),
            &[self.memory.as_fd(), device.as_fd(), requests.as_fd()],
        );
        (self.active, self.is_attaching) = (self.successor.take(), true);
    }

    /// The active gateway is then the last.
    fn close_kernel_end(&mut self) {
        (self.kernel_end, self.successor) = (None, None);
    }

    fn stop(&mut self, may_release: bool) {
        // After an abort, the gateway may be past the point at which it would release the volume.
        if let Some(active) = self.active.as_ref().filter(|_| may_release && self.kernel_end.is_some()) {
            active.send(&Command::AllowRelease, &[]);
            self.is_releasing = active.is_ready();
        }
        self.close_kernel_end();
        self.active.iter().for_each(|active| active.send(&Command::Stop, &[]));
    }

    fn abort(&mut self) {
        self.fence.shut_down(self.kills_writers);
        self.stop(false);
        self.active.iter().for_each(|active| active.send(&Command::Stop, &[]));
        self.deadline.get_or_insert(Instant::now() + ABORT_GRACE);
    }

    fn reload(&mut self) {
        if !self.can_replace() {
            warn!("the gateway was not replaced: that needs a volume that is being served");
        } else if let Err(error) = self.launch(Program::Installed) {
            warn!("the gateway was not replaced: {error:#}");
        }
    }

    fn hear(
        &mut self,
        id: u32,
        report: Report,
        on_ready: &dyn Fn(Ready),
        supervisor: &Sender<Message>,
    ) -> Result<()> {
        let Some(process) = self.active.iter_mut().chain(&mut self.successor).find(|it| it.id() == id) else {
            return Ok(());
        };
        match report {
            Report::Prepared => process.is_prepared = true,
            Report::Unlocked(key) => self.start.keys = KeySource::Unlocked(key),
            Report::Attached(attachment) => self.note_attachment(attachment)?,
            Report::Checking => self.watch.iter().for_each(TakeoverWatch::note_check),
            Report::Ready(ready) => {
                process.has_served = true;
                self.launcher.approve(process);
                if std::mem::replace(&mut self.has_served, true) {
                    info!("process {id} is the gateway now, and I/O goes on");
                    self.grow(ready.size_bytes, supervisor);
                    supervisor.send(Message::Reserve(ready.reserve_bytes)).ok();
                } else {
                    self.size_bytes = ready.size_bytes;
                    on_ready(ready);
                }
            }
            Report::Grown(size_bytes) => self.grow(size_bytes, supervisor),
            Report::Reserve(bytes) => _ = supervisor.send(Message::Reserve(bytes)),
            Report::Disconnected => _ = supervisor.send(Message::Disconnected),
            Report::FailureCode(code) => process.failure_code = code,
            Report::Failed(reason) => process.failure = Some(reason),
            Report::Lost(reason) => {
                process.failure = Some(reason.clone());
                self.announce_loss(&reason, supervisor);
                self.abort();
            }
        }
        Ok(())
    }

    fn note_attachment(&mut self, attachment: AttachmentId) -> Result<()> {
        let owner = self.owner();
        (self.start.succeeds, self.start.token) = (Some(attachment), rand::random());
        (self.start.force, self.start.checks_blank, self.is_attaching) = (false, false, false);
        self.start.claim = None;
        self.is_plain.store(is_plain_mount(&owner.name), Ordering::SeqCst);
        if let Some(watch) = &self.watch {
            watch.note_attachment(attachment.epoch, owner);
        } else if attachment.snapshot.is_none() {
            self.start_reports(attachment)?;
            let (global, Handle(inputs)) = (self.global.clone(), self.handle());
            let connect = move || Some(Admin::connect(&global).ok()?.managers.with_retry_for(Duration::ZERO));
            let tell = move |observation| _ = inputs.send(Input::Observed(observation));
            self.watch = Some(TakeoverWatch::start(attachment, owner, self.lease.clone(), connect, tell)?);
        }
        Ok(())
    }

    /// They go on after the last gateway, so that a takeover waits for as long as the file system is busy.
    fn start_reports(&self, attachment: AttachmentId) -> Result<()> {
        let (Handle(inputs), is_plain) = (self.handle(), self.is_plain.clone());
        let Some(process) = self.start.process.filter(|_| is_plain.load(Ordering::SeqCst)) else {
            return Ok(());
        };
        let hear = move |is_wanted| {
            inputs.send(if is_wanted { Input::Wanted } else { Input::Rename }).ok();
            is_plain.load(Ordering::SeqCst)
        };
        Ok(release::start_reports(self.global.clone(), attachment, process, hear)?)
    }

    /// Fails if the mount cannot go on, which ends its gateway.
    fn observe(&mut self, observation: Observation, supervisor: &Sender<Message>) -> Result<()> {
        let reason = match observation {
            Observation::Granted(_, owner)
                if self.is_attaching && owner.as_ref().is_none_or(|name| *name == self.start.owner) => None,
            Observation::Granted(epoch, _) | Observation::Fenced(epoch) => {
                self.latest_epoch = self.latest_epoch.max(epoch);
                None
            }
            Observation::Deleted => Some(parvol_gateway::Error::Deleted(self.name.into()).to_string()),
            Observation::Revoked => self.kills_writers.then(|| {
                "this mount's credential has been revoked, so it would not notice a takeover; issue a new one, and mount \
                 again with --resume".into()
            }),
        };
        reason.map_or(Ok(()), |reason| self.give_up(reason, supervisor))
    }

    /// The same, if the volume has had a later owner.
    fn check_ownership(&mut self, supervisor: &Sender<Message>) -> Result<()> {
        if self.start.succeeds.is_none_or(|own| self.latest_epoch <= own.epoch) {
            return Ok(());
        }
        if let Some(active) = self.active.as_mut().filter(|_| self.is_attaching) {
            // Its report of that very epoch may be on its way. All its reports come before the news of its end.
            active.kill();
            return Ok(());
        }
        self.give_up(Loss::Fenced { name: self.name.into(), by: self.latest_epoch }.to_string(), supervisor)
    }

    fn give_up(&self, reason: String, supervisor: &Sender<Message>) -> Result<()> {
        if self.kernel_end.is_some() {
            self.announce_loss(&reason, supervisor);
            bail!(reason);
        }
        Ok(())
    }

    /// The kernel's end may be closed afterwards.
    fn announce_loss(&self, reason: &str, supervisor: &Sender<Message>) {
        if self.can_replace() {
            warn!("{reason}; shutting the file system down");
        }
        self.fence.shut_down(self.kills_writers);
        supervisor.send(Message::Lost(anyhow!("{reason}"))).ok();
    }

    fn grow(&mut self, size_bytes: u64, supervisor: &Sender<Message>) {
        if let Some(connection) = self.kernel_end.as_ref().filter(|_| size_bytes > self.size_bytes) {
            self.size_bytes = size_bytes;
            self.start.driver.grow_export(connection, size_bytes);
            supervisor.send(Message::Grown(size_bytes)).ok();
        }
    }

    /// Fails if the process was the last, and did not end as it was told to.
    fn handle_exit(&mut self, id: u32) -> Result<()> {
        let has_ended = |process: &mut GatewayProcess| process.id() == id;
        let Some(process) = self.active.take_if(has_ended).or_else(|| self.successor.take_if(has_ended))
        else {
            return Ok(());
        };
        let (lived, code) = (process.launched.elapsed(), process.failure_code);
        let failure = match process.into_failure() {
            None if self.kernel_end.is_none() => return Ok(()),
            failure => failure.unwrap_or_else(|| "the gateway exited".into()),
        };
        if self.active.is_some() {
            warn!("the gateway was not replaced, and goes on: {failure}");
        } else if !self.can_replace() {
            bail!(code.because(failure));
        } else if self.successor.is_none() {
            self.schedule_launch(&failure, lived);
        }
        Ok(())
    }

    fn schedule_launch(&mut self, failure: &str, lived: Duration) {
        self.pause = if lived < SHORT_LIFE {
            (2 * self.pause).clamp(FIRST_PAUSE, LONGEST_PAUSE)
        } else {
            Duration::ZERO
        };
        self.deadline = Some(Instant::now() + self.pause);
        warn!("{failure}; I/O waits while another gateway starts");
    }

    fn handle_deadline(&mut self) {
        self.deadline = None;
        if let Some(active) = self.active.take() {
            warn!("the gateway (process {}) did not stop, and was killed", active.id());
        } else if let Err(error) = self.launch(Program::Proven) {
            self.schedule_launch(&format!("{error:#}"), Duration::ZERO);
        }
    }
}

fn new_command_record() -> std::io::Result<File> {
    let file = File::from(memfd_create("parvol-commands", MemfdFlags::CLOEXEC)?);
    file.set_len(COMMAND_RECORD_BYTES as u64)?;
    Ok(file)
}
