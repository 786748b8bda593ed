//! Starts the processes of a mount's gateways.

use std::ffi::OsString;
use std::fs::File;
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::{self, Child};
use std::sync::Arc;
use std::time::Instant;
use std::{env, path};

use anyhow::{Context, Result};
use parvol_io::mailbox;

use super::control::{self, Command, PROTOCOL, Report};
use crate::cli::{self, Global};

/// Which program a gateway runs.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Program {
    /// The last one that served, even if its file has been replaced or deleted. A crash is no time for an upgrade.
    Proven,
    /// The same, if it can reach a manager.
    ProvenAndChecked,
    /// The one that is now at the path by which the mount was started.
    Installed,
}

pub struct Launcher {
    proven: Arc<File>,
    installed: PathBuf,
    arguments: Vec<OsString>,
}

impl Launcher {
    pub fn new(global: &Global, options: &cli::Mount) -> Result<Self> {
        let mut arguments = vec!["mount-gateway".into(), format!("--protocol={PROTOCOL}").into()];
        arguments.extend(global.for_child());
        arguments.extend(options.metrics.map(|address| format!("--metrics={address}").into()));
        arguments.extend(["--".into(), options.name.clone().into()]);
        let installed = called_path().map_or_else(env::current_exe, path::absolute)?;
        let proven = File::open("/proc/self/exe").context("cannot open /proc/self/exe")?;
        Ok(Self { proven: Arc::new(proven), installed, arguments })
    }

    /// `hear` gets the process's id with each of its reports, and with `None` when it ends.
    pub fn launch(
        &self,
        which: Program,
        hear: impl Fn(u32, Option<Report>) + Send + 'static,
    ) -> Result<GatewayProcess> {
        let cannot_run = || format!("cannot run {}", self.installed.display());
        let mut arguments = self.arguments.clone();
        if which != Program::Proven {
            // Without a manager it could not succeed the running gateway, which needs none.
            arguments.insert(1, "--check-managers".into());
        }
        let program = match which {
            Program::Proven | Program::ProvenAndChecked => self.proven.clone(),
            Program::Installed => Arc::new(File::open(&self.installed).with_context(cannot_run)?),
        };
        let (socket, theirs) = control::pair()?;
        let reports = socket.try_clone()?;
        let mut command = process::Command::new(format!("/proc/self/fd/{}", program.as_raw_fd()));
        command.arg0(&self.installed).args(arguments).stdin(theirs);
        parvol_io::block_stop_signals(&mut command);
        let child = command.spawn().with_context(cannot_run)?;
        let id = child.id();
        let process = GatewayProcess {
            child,
            socket,
            program,
            launched: Instant::now(),
            is_prepared: false,
            has_served: false,
            is_killed: false,
            failure: None,
            failure_code: Default::default(),
        };
        mailbox::spawn("reports", move || {
            while let Some((report, _)) = control::receive(&reports) {
                hear(id, Some(report));
            }
            hear(id, None);
        })?;
        Ok(process)
    }

    /// Notes that this process has served the volume.
    pub fn approve(&mut self, process: &GatewayProcess) {
        self.proven = process.program.clone();
    }
}

/// The path by which this program was started. An upgrade may replace a symbolic link, which the kernel's name for the
/// program has lost.
fn called_path() -> Option<PathBuf> {
    let called = PathBuf::from(env::args_os().next()?);
    if called.components().count() > 1 {
        return Some(called);
    }
    let (running, directories) = (env::current_exe().ok()?, env::var_os("PATH")?);
    let mut candidates = env::split_paths(&directories).map(|directory| directory.join(&called));
    candidates.find(|path| path.canonicalize().is_ok_and(|program| program == running))
}

/// Dropping it kills it, and waits until it has gone.
pub struct GatewayProcess {
    child: Child,
    socket: OwnedFd,
    program: Arc<File>,
    pub launched: Instant,
    pub is_prepared: bool,
    pub has_served: bool,
    is_killed: bool,
    /// Why it exits, if it has said so.
    pub failure: Option<String>,
    pub failure_code: parvol_api::ErrorCode,
}

impl GatewayProcess {
    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn send(&self, command: &Command, descriptors: &[BorrowedFd]) {
        control::send(&self.socket, command, descriptors);
    }

    /// Whether it serves the volume, as far as is known.
    pub fn is_ready(&self) -> bool {
        self.has_served && !self.is_killed && self.failure.is_none()
    }

    pub fn kill(&mut self) {
        self.is_killed = true;
        self.child.kill().ok();
    }

    /// For one that has closed its socket: why it ended, unless it did so as it was told to.
    pub fn into_failure(mut self) -> Option<String> {
        let status = self.child.wait().ok().filter(|status| !status.success());
        self.failure.take().or(status.map(|status| format!("the gateway ended with {status}")))
    }
}

impl Drop for GatewayProcess {
    fn drop(&mut self) {
        self.kill();
        self.child.wait().ok();
    }
}
