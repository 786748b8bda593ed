//! Child processes that do not outlive the run, however it ends.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

const POLL: Duration = Duration::from_millis(20);
/// Far longer than any step takes. It only turns a hang into a failure.
const LIMIT: Duration = Duration::from_secs(300);

static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Turns Ctrl-C into an error of the next wait, so that everything is cleaned up.
pub fn catch_signals() -> Result<()> {
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, INTERRUPTED.clone())?;
    }
    Ok(())
}

pub fn wait_until(what: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !condition().with_context(|| format!("waiting until {what}"))? {
        ensure!(start.elapsed() < LIMIT, "gave up waiting until {what}");
        pass(POLL)?;
    }
    Ok(())
}

/// Lets a load run.
pub fn pass(time: Duration) -> Result<()> {
    let start = Instant::now();
    while start.elapsed() < time {
        ensure!(!INTERRUPTED.load(Ordering::Relaxed), "interrupted");
        thread::sleep(POLL);
    }
    Ok(())
}

/// Runs a program that must succeed, and gives what it printed.
pub fn run(command: &mut Command) -> Result<String> {
    let log = tempfile::NamedTempFile::new_in("/dev/shm")?;
    Process::start(command, log.path())?.finish()
}

/// Dropping it kills it and its children.
pub struct Process {
    child: Child,
    name: String,
    log: PathBuf,
}

impl Process {
    /// All that it prints goes to `log`. Ctrl-C does not reach it, so things end in their order.
    pub fn start(command: &mut Command, log: &Path) -> Result<Self> {
        let (file, name) = (File::create(log)?, command.get_program().display().to_string());
        command.process_group(0).stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file);
        let child = command.spawn().with_context(|| format!("cannot run {name}"))?;
        Ok(Self { child, name, log: log.to_owned() })
    }

    pub fn log(&self) -> String {
        String::from_utf8_lossy(&fs::read(&self.log).unwrap_or_default()).into_owned()
    }

    pub fn is_running(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None))
    }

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
        self.wait()?;
        let (status, log) = (self.child.wait()?, self.log());
        ensure!(status.success(), "{} ended with {status}:\n{}", self.name, tail(&log));
        Ok(log)
    }

    /// Asks it to stop, which it must do cleanly.
    pub fn stop(&mut self, signal: Signal) -> Result<String> {
        self.ensure_running()?;
        kill_process(Pid::from_child(&self.child), signal)?;
        self.finish()
    }

    /// Ends it and its children without giving any of them a chance to tidy up.
    pub fn kill(&mut self) {
        if !self.is_running() {
            return;
        }
        // Stopped, it neither makes more children nor frees the ids of those that it has.
        let parent = Pid::from_child(&self.child);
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

pub fn tail(log: &str) -> String {
    let lines: Vec<_> = log.lines().collect();
    lines[lines.len().saturating_sub(15)..].join("\n")
}
