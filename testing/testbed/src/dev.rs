//! `parvol dev`, started and looked after as a user would.

use std::fs::{self, File};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{Process, run};

/// It reads every byte of three replicas.
const VERIFY_LIMIT: Duration = Duration::from_secs(3600);

/// The directory of a cluster, which may be stopped. Its processes have names such as `node-1` and `manager`.
pub struct DevDir {
    binary: PathBuf,
    dir: PathBuf,
}

/// [`Process::spawn`] or [`Process::start`].
type Spawn = fn(&mut Command, &Path) -> Result<Process>;

impl DevDir {
    /// Starts nothing.
    pub fn new(binary: impl Into<PathBuf>, dir: impl Into<PathBuf>) -> Self {
        Self { binary: binary.into(), dir: dir.into() }
    }

    /// One of the files that it keeps.
    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.join(name)
    }

    /// `parvol` with these arguments, split at spaces, aimed at this cluster.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(arguments.split_whitespace()).env("PARVOL_CONFIG", self.path("client.toml"));
        // Else a gateway on a port keeps a file in the home directory, or in that of the service that runs the tests.
        command.env("XDG_STATE_HOME", self.path("state")).env_remove("STATE_DIRECTORY");
        command
    }

    /// Runs `parvol dev` with these further arguments, and waits until the cluster is ready.
    pub fn start_all(&self, spawn: Spawn, arguments: &str, log: &Path) -> Result<Process> {
        let client = self.path("client.toml");
        fs::remove_file(&client).ok();
        let mut command = self.command(&format!("dev {arguments} --dir"));
        let mut process = spawn(command.arg(&self.dir), log)?;
        process.await_that("the cluster is ready", |_| client.exists())?;
        Ok(process)
    }

    /// Starts one process again, as an operator would, and waits until it runs.
    pub fn start_one(&self, spawn: Spawn, name: &str, log: &Path) -> Result<Process> {
        let role = name.split('-').next().unwrap_or(name);
        let boot_id = self.path(&format!("{name}.boot"));
        let mut command = Command::new(&self.binary);
        if boot_id.exists() {
            command = Command::new("unshare");
            command.args(["--mount", "--propagation", "slave", "sh", "-ec"]);
            command.arg(r#"mount --bind "$0" /proc/sys/kernel/random/boot_id; exec "$@""#);
            command.arg(boot_id).arg(&self.binary);
        }
        command.args([role, "run", "--config"]);
        let mut process = spawn(command.arg(self.path(&format!("{name}.toml"))), log)?;
        process.await_that(&format!("{name} runs"), |it| self.pid(name) == Some(it.pid()))?;
        Ok(process)
    }

    /// From its next [start](Self::start_one), which then needs root, the process has a boot id of its own. That is how
    /// parvol tells machines apart.
    pub fn give_own_machine(&self, name: &str) -> Result<()> {
        Ok(fs::write(self.path(&format!("{name}.boot")), fs::read("/proc/sys/kernel/random/uuid")?)?)
    }

    /// Adds that key to the configuration of a node, or of the `client`.
    pub fn set_never_restored(&self, name: &str, value: bool) -> Result<()> {
        let file = self.path(&format!("{name}.toml"));
        Ok(fs::write(&file, format!("never_restored = {value}\n{}", fs::read_to_string(&file)?))?)
    }

    /// Makes a key, and has every later command use it for the volumes that are encrypted.
    pub fn configure_key(&self) -> Result<()> {
        fs::write(self.path("volumes.key"), fs::read("/proc/sys/kernel/random/uuid")?)?;
        let config = fs::read_to_string(self.path("client.toml"))?;
        Ok(fs::write(self.path("client.toml"), format!("key_command = 'cat volumes.key'\n{config}"))?)
    }

    /// A process, while it lives. It holds a lock on its pid file.
    pub fn pid(&self, name: &str) -> Option<Pid> {
        let path = self.path(&format!("{name}.pid"));
        File::open(&path).ok()?.try_lock_shared().err()?;
        Pid::from_raw(fs::read_to_string(path).ok()?.trim().parse().ok()?)
    }
}

/// A benchmark's running cluster. Dropping it stops it.
pub struct Dev {
    dir: DevDir,
    pub(crate) scratch: PathBuf,
    // Stopped in this order.
    pub(crate) restarted: Vec<Process>,
    _process: Process,
}

impl Deref for Dev {
    type Target = DevDir;

    fn deref(&self) -> &DevDir {
        &self.dir
    }
}

impl Dev {
    /// Its data goes in `dir`, and its log in `scratch`.
    pub fn start(binary: PathBuf, arguments: &str, dir: PathBuf, scratch: &Path) -> Result<Self> {
        let dir = DevDir::new(binary, dir);
        let process = dir.start_all(Process::start, arguments, &scratch.join("dev.log"))?.with_grace();
        Ok(Self { dir, scratch: scratch.to_owned(), restarted: Vec::new(), _process: process })
    }

    /// Runs a command that must succeed, and gives its report.
    pub fn ask(&self, arguments: &str) -> Result<Value> {
        Ok(serde_json::from_str(&run(self.command(arguments).args(["--json", "--log=error"]))?)?)
    }

    /// An error unless the volume's replicas are the same.
    pub fn verify(&self, volume: &str) -> Result<()> {
        let mut command = self.command(&format!("volume verify {volume}"));
        Process::start(&mut command, &self.scratch.join("verify.log"))?.finish_within(VERIFY_LIMIT).map(drop)
    }

    /// An error if the node has died.
    pub fn node_pid(&self, node: u32) -> Result<Pid> {
        self.pid(&format!("node-{node}")).with_context(|| format!("node {node} is not running"))
    }

    /// An error if the node has died.
    pub fn signal(&self, node: u32, signal: Signal) -> Result<()> {
        Ok(kill_process(self.node_pid(node)?, signal)?)
    }

    /// Starts a node again, and waits until it runs.
    pub fn restart(&self, node: u32, log: &Path) -> Result<Process> {
        self.start_one(Process::start, &format!("node-{node}"), log)
    }
}
