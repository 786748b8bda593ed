//! `parvol dev`, started and looked after as a user would.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

use crate::{Process, run};

/// It reads every byte of three replicas.
const VERIFY_LIMIT: Duration = Duration::from_secs(3600);

/// A running cluster. Dropping it stops it.
pub struct Dev {
    binary: PathBuf,
    dir: PathBuf,
    scratch: PathBuf,
    _process: Process,
}

impl Dev {
    /// Its data goes in `dir`, and its log in `scratch`.
    pub fn start(binary: PathBuf, arguments: &str, dir: PathBuf, scratch: &Path) -> Result<Self> {
        let mut command = Command::new(&binary);
        command.arg("dev").args(arguments.split_whitespace());
        command.arg("--dir").arg(&dir);
        let mut process = Process::start(&mut command, &scratch.join("dev.log"))?.with_grace();
        process.await_that("the cluster is ready", |_| dir.join("client.toml").exists())?;
        Ok(Self { binary, dir, scratch: scratch.to_owned(), _process: process })
    }

    /// One of the files that it keeps.
    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.join(name)
    }

    /// `parvol` with these arguments, split at spaces, aimed at this cluster.
    pub fn command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.binary);
        command.args(arguments.split_whitespace()).env("PARVOL_CONFIG", self.path("client.toml"));
        command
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

    /// A node's process, while it lives. It holds a lock on its pid file.
    pub fn pid(&self, node: u32) -> Result<Pid> {
        let path = self.path(&format!("node-{node}.pid"));
        File::open(&path)?.try_lock_shared().err().with_context(|| format!("node {node} is not running"))?;
        Pid::from_raw(fs::read_to_string(path)?.trim().parse()?).context("a bad pid file")
    }

    /// An error if the node has died.
    pub fn signal(&self, node: u32, signal: Signal) -> Result<()> {
        Ok(kill_process(self.pid(node)?, signal)?)
    }

    /// Starts a node again, and waits until it runs.
    pub fn restart(&self, node: u32, log: &Path) -> Result<Process> {
        let mut command = self.command("node run --config");
        let mut process = Process::start(command.arg(self.path(&format!("node-{node}.toml"))), log)?;
        process.await_that("the node runs", |it| self.pid(node).is_ok_and(|pid| pid == it.pid()))?;
        Ok(process)
    }
}
