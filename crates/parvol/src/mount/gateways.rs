//! Keeps one gateway running under a mount, and replaces it after a crash or on request (C23).
//!
//! - A gateway starts only once the process of the last one has gone, so two never share the kernel's end.
//! - It takes a new epoch, which fences whatever the last one had sent, and only if the volume's latest epoch is still
//!   this mount's.
//! - It reports that epoch before it uses it. If it dies before that, the next one repeats its request with the same
//!   token, and the manager gives it the same, unused epoch.

use std::fs::File;
use std::os::fd::AsFd;
use std::sync::mpsc::{self, Receiver, Sender};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, bail};
use parvol_client::COMMAND_RECORD_BYTES;
use parvol_gateway::kernel::{Connection, Overlay};
use parvol_mount::{Driver, Message};
use rustix::fs::{MemfdFlags, memfd_create};
use tracing::{info, warn};

use super::control::{Command, Ready, Report, Start};
use super::launcher::{GatewayProcess, Launcher, Program};
use crate::cli::{self, Global};
use crate::roles::gateway;

/// A gateway that ends sooner than this doubles the pause before the next.
const SHORT_LIFE: Duration = Duration::from_millis(200);
const FIRST_PAUSE: Duration = Duration::from_millis(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(2);
/// How long a gateway has to release the volume after an abort. It may be hung, and must not keep the kernel waiting.
const ABORT_GRACE: Duration = Duration::from_secs(5);

enum Input {
    Stop,
    Abort,
    Reload,
    /// From the process with this id. `None` is its end.
    Report(u32, Option<Report>),
}

/// Reaches [`Gateways`] from other threads.
#[derive(Clone)]
pub struct Handle(Sender<Input>);

impl Handle {
    /// Ends the requests in progress, and releases the volume.
    pub fn stop(&self) {
        self.0.send(Input::Stop).ok();
    }

    /// Closes the kernel's end without waiting for them, and releases the volume.
    pub fn abort(&self) {
        self.0.send(Input::Abort).ok();
    }

    /// Replaces the gateway with the installed program, if that can start.
    pub fn reload(&self) {
        self.0.send(Input::Reload).ok();
    }
}

pub struct Gateways {
    launcher: Launcher,
    handle: Handle,
    inputs: Receiver<Input>,
    /// `None` once no further gateway may start.
    kernel_end: Option<Connection>,
    /// What each gateway leaves to the next: its record of commands, or a snapshot's overlay.
    memory: File,
    /// What the next gateway is told.
    start: Start,
    /// The one that has been told to start.
    active: Option<GatewayProcess>,
    successor: Option<GatewayProcess>,
    has_served: bool,
    /// The largest that a gateway has reported.
    size_bytes: u64,
    pause: Duration,
    /// When to kill the active gateway, or to launch one if there is none.
    deadline: Option<Instant>,
}

impl Gateways {
    pub fn new(
        global: &Global,
        options: &cli::Mount,
        driver: Driver,
        kernel_end: Connection,
        overlay: Option<&Overlay>,
    ) -> Result<Self> {
        let start = Start {
            owner: gateway::owner_name(),
            token: rand::random(),
            process: parvol_gateway::this_process(),
            force: options.force,
            resume: options.resume,
            succeeds: None,
            checks_blank: options.format,
            driver,
        };
        let memory = overlay.map_or_else(new_command_record, |overlay| overlay.0.try_clone())?;
        let (sender, inputs) = mpsc::channel();
        Ok(Self {
            launcher: Launcher::new(global, options)?,
            handle: Handle(sender),
            inputs,
            kernel_end: Some(kernel_end),
            memory,
            start,
            active: None,
            successor: None,
            has_served: false,
            size_bytes: 0,
            pause: Duration::ZERO,
            deadline: None,
        })
    }

    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// Returns when the last gateway has ended. `on_ready` is called when the first one serves.
    pub fn run(mut self, on_ready: &dyn Fn(Ready), supervisor: &Sender<Message>) -> Result<()> {
        self.launch(Program::Proven)?;
        while self.kernel_end.is_some() || self.active.is_some() {
            let wait = self.deadline.map_or(Duration::MAX, |at| at.saturating_duration_since(Instant::now()));
            match self.inputs.recv_timeout(wait) {
                Ok(Input::Stop) => self.stop(),
                Ok(Input::Abort) => self.abort(),
                Ok(Input::Reload) => self.reload(),
                Ok(Input::Report(id, Some(report))) => self.hear(id, report, on_ready, supervisor),
                Ok(Input::Report(id, None)) => self.handle_exit(id)?,
                Err(_) => self.handle_deadline(),
            }
            self.start_successor();
        }
        Ok(())
    }

    fn can_replace(&self) -> bool {
        self.has_served && self.kernel_end.is_some()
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
        let Connection { device, requests } =
            self.kernel_end.as_ref().expect("closing it ends the successor");
        successor.send(
            &Command::Start(self.start.clone()),
            &[self.memory.as_fd(), device.as_fd(), requests.as_fd()],
        );
        self.active = self.successor.take();
    }

    /// The active gateway is then the last.
    fn close_kernel_end(&mut self) {
        (self.kernel_end, self.successor) = (None, None);
    }

    fn stop(&mut self) {
        self.close_kernel_end();
        match &self.active {
            Some(active) => active.send(&Command::Stop, &[]),
            None if self.has_served => {
                warn!("the volume was not released, so the next attach will need --force")
            }
            None => {}
        }
    }

    fn abort(&mut self) {
        self.stop();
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

    fn hear(&mut self, id: u32, report: Report, on_ready: &dyn Fn(Ready), supervisor: &Sender<Message>) {
        let Some(process) = self.active.iter_mut().chain(&mut self.successor).find(|it| it.id() == id) else {
            return;
        };
        match report {
            Report::Prepared => process.is_prepared = true,
            Report::Attached(attachment) => {
                (self.start.succeeds, self.start.token) = (Some(attachment), rand::random());
                (self.start.force, self.start.checks_blank) = (false, false);
            }
            Report::Ready(ready) => {
                self.launcher.approve(process);
                if std::mem::replace(&mut self.has_served, true) {
                    info!("process {id} is the gateway now, and I/O goes on");
                    self.grow(ready.size_bytes, supervisor);
                } else {
                    self.size_bytes = ready.size_bytes;
                    on_ready(ready);
                }
            }
            Report::Grown(size_bytes) => self.grow(size_bytes, supervisor),
            Report::Disconnected => _ = supervisor.send(Message::Disconnected),
            Report::Failed(reason) => process.failure = Some(reason),
            Report::Lost(reason) => {
                supervisor.send(Message::Lost(anyhow!("{reason}"))).ok();
                process.failure = Some(reason);
                self.close_kernel_end();
            }
        }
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
        let lived = process.launched.elapsed();
        let failure = match process.into_failure() {
            None if self.kernel_end.is_none() => return Ok(()),
            failure => failure.unwrap_or_else(|| "the gateway exited".into()),
        };
        if self.active.is_some() {
            warn!("the gateway was not replaced, and goes on: {failure}");
        } else if !self.can_replace() {
            bail!(failure);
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
