//! One child process, and its own children.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};

use crate::wait::{LIMIT, POLL, wait_until, wait_within};

const GRACE: Duration = Duration::from_secs(30);

/// Runs a program that must succeed, and gives what it printed.
pub fn run(command: &mut Command) -> Result<String> {
    let log = tempfile::NamedTempFile::new_in("/dev/shm")?;
    Process::start(command, log.path())?.finish()
}

/// Dropping it kills it and its children.
pub struct Process {
    child: Child,
    name: String,
    log: Option<PathBuf>,
    has_grace: bool,
}

impl Process {
    /// All that it prints goes to `log`. Ctrl-C does not reach it, so things end in their order.
    pub fn start(command: &mut Command, log: &Path) -> Result<Self> {
        let file = File::create(log)?;
        Self::spawn(command.stdout(file.try_clone()?).stderr(file), Some(log.to_owned()))
    }

    /// For a program whose output is data.
    pub fn read_from(command: &mut Command) -> Result<(Self, ChildStdout)> {
        let mut process = Self::spawn(command.stdout(Stdio::piped()), None)?;
        let stdout = process.child.stdout.take().expect("it was piped");
        Ok((process, stdout))
    }

    fn spawn(command: &mut Command, log: Option<PathBuf>) -> Result<Self> {
        let name = command.get_program().display().to_string();
        let child = command.process_group(0).stdin(Stdio::null()).spawn();
        Ok(Self { child: child.with_context(|| format!("cannot run {name}"))?, name, log, has_grace: false })
    }

    /// When it is dropped, it is first asked to stop.
    pub fn with_grace(mut self) -> Self {
        self.has_grace = true;
        self
    }

    /// Its id.
    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    /// All that it has printed.
    pub fn log(&self) -> String {
        let bytes = self.log.as_ref().and_then(|log| fs::read(log).ok());
        String::from_utf8_lossy(&bytes.unwrap_or_default()).into_owned()
    }

    /// Whether it has not ended.
    pub fn is_running(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None))
    }

    /// An error, with its last words, if it has ended.
    pub fn ensure_running(&mut self) -> Result<()> {
        ensure!(self.is_running(), "{} has ended:\n{}", self.name, tail(&self.log()));
        Ok(())
    }

    /// Waits for something that it has to be running for.
    pub fn await_that(&mut self, what: &str, mut condition: impl FnMut(&Self) -> bool) -> Result<()> {
        wait_until(what, || Ok(condition(self) || self.ensure_running().map(|()| false)?))
    }

    /// Waits until it has ended, in whatever way.
    pub fn wait(&mut self) -> Result<()> {
        wait_until(&format!("{} ends", self.name), || Ok(!self.is_running()))
    }

    /// Waits until it has succeeded, and gives what it printed.
    pub fn finish(&mut self) -> Result<String> {
        self.finish_within(LIMIT)
    }

    /// The same for work whose length is known.
    pub fn finish_within(&mut self, limit: Duration) -> Result<String> {
        wait_within(limit, &format!("{} ends", self.name), || Ok(!self.is_running()))?;
        let (status, log) = (self.child.wait()?, self.log());
        // A report in JSON would bury the complaint before it.
        let complaint = log.split("\n{").next().unwrap_or_default();
        ensure!(status.success(), "{} ended with {status}:\n{}", self.name, tail(complaint));
        Ok(log)
    }

    /// Asks it to stop, which it must do cleanly.
    pub fn stop(&mut self, signal: Signal) -> Result<String> {
        self.ensure_running()?;
        kill_process(self.pid(), signal)?;
        self.finish()
    }

    /// Ends it and its children without giving any of them a chance to tidy up.
    pub fn kill(&mut self) {
        if !self.is_running() {
            return;
        }
        // Stopped, it neither makes more children nor frees the ids of those that it has.
        let parent = self.pid();
        kill_process(parent, Signal::STOP).ok();
        await_state(parent, "TZ");
        let listed = fs::read_to_string(format!("/proc/{parent}/task/{parent}/children")).unwrap_or_default();
        let children = listed.split_whitespace().filter_map(|child| Pid::from_raw(child.parse().ok()?));
        let family: Vec<_> = children.chain([parent]).collect();
        family.iter().for_each(|&member| _ = kill_process(member, Signal::KILL));
        family.iter().for_each(|&member| await_state(member, "Z"));
        self.child.wait().ok();
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        if self.has_grace && self.is_running() && kill_process(self.pid(), Signal::TERM).is_ok() {
            let start = Instant::now();
            while self.is_running() && start.elapsed() < GRACE {
                thread::sleep(POLL);
            }
        }
        self.kill();
    }
}

/// Waits a little for a process to be gone or in one of these states, as `ps` spells them.
fn await_state(pid: Pid, states: &str) {
    let state = || fs::read_to_string(format!("/proc/{pid}/stat")).ok()?.rsplit_once(") ")?.1.chars().next();
    let start = Instant::now();
    while state().is_some_and(|state| !states.contains(state)) && start.elapsed() < Duration::from_secs(5) {
        thread::sleep(Duration::from_millis(1));
    }
}

/// The last lines of a log.
pub fn tail(log: &str) -> String {
    let lines: Vec<_> = log.lines().collect();
    lines[lines.len().saturating_sub(15)..].join("\n")
}
