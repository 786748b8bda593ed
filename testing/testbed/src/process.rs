//! One child process, and its own children.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStdin, ChildStdout, Command, ExitStatus, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};

use crate::wait::{POLL, STEP_TIMEOUT, TEST_TIMEOUT, note_seen, wait_within};

const GRACE: Duration = Duration::from_secs(30);

/// Runs a program that must succeed, and gives what it printed.
pub fn run(command: &mut Command) -> Result<String> {
    let log = tempfile::NamedTempFile::new_in("/dev/shm")?;
    Process::start(command, log.path())?.finish()
}

/// Dropping it kills it.
pub struct Process {
    child: Child,
    name: String,
    log: Option<PathBuf>,
    /// How much of the log earlier processes wrote.
    inherited_bytes: usize,
    /// Of each wait for it.
    timeout: Duration,
    kills_children: bool,
    has_grace: bool,
}

impl Process {
    /// Starts a test's process. All that it prints is added to `log`.
    pub fn spawn(command: &mut Command, log: &Path) -> Result<Self> {
        let file = File::options().create(true).append(true).open(log)?;
        let inherited_bytes = file.metadata()?.len() as usize;
        let mut process = Self::new(command.stdin(Stdio::null()).stdout(file.try_clone()?).stderr(file))?;
        process.name += &format!(" ({})", log.file_name().unwrap_or_default().display());
        (process.log, process.inherited_bytes) = (Some(log.to_owned()), inherited_bytes);
        Ok(process)
    }

    /// The same for a benchmark's. Ctrl-C does not reach it, so things end in their order, and killing it kills
    /// its children too.
    pub fn start(command: &mut Command, log: &Path) -> Result<Self> {
        File::create(log)?;
        Self::detached(command, |command| Self::spawn(command, log))
    }

    /// Starts a benchmark's process whose input and output are data.
    pub fn piped(command: &mut Command) -> Result<(Self, ChildStdin, ChildStdout)> {
        let mut process = Self::detached(command.stdin(Stdio::piped()).stdout(Stdio::piped()), Self::new)?;
        let (input, output) =
            process.child.stdin.take().zip(process.child.stdout.take()).expect("both are piped");
        Ok((process, input, output))
    }

    fn detached(command: &mut Command, spawn: impl FnOnce(&mut Command) -> Result<Self>) -> Result<Self> {
        let mut process = spawn(command.process_group(0))?;
        (process.timeout, process.kills_children) = (STEP_TIMEOUT, true);
        Ok(process)
    }

    fn new(command: &mut Command) -> Result<Self> {
        let name = command.get_program().display().to_string();
        let child = command.spawn().with_context(|| format!("cannot run {name}"))?;
        Ok(Self {
            child,
            name,
            log: None,
            inherited_bytes: 0,
            timeout: TEST_TIMEOUT,
            kills_children: false,
            has_grace: false,
        })
    }

    /// When it is dropped, it is first asked to stop.
    pub fn with_grace(mut self) -> Self {
        self.has_grace = true;
        self
    }

    /// When it is killed, its children are left to end by themselves.
    pub fn sparing_children(mut self) -> Self {
        self.kills_children = false;
        self
    }

    /// Its id.
    pub fn pid(&self) -> Pid {
        Pid::from_child(&self.child)
    }

    /// Its whole log, with what earlier processes wrote there.
    pub fn log(&self) -> String {
        self.log_from(0)
    }

    /// All that it has printed itself.
    pub fn output(&self) -> String {
        self.log_from(self.inherited_bytes)
    }

    fn log_from(&self, offset: usize) -> String {
        let bytes = self.log.as_ref().and_then(|log| fs::read(log).ok()).unwrap_or_default();
        String::from_utf8_lossy(bytes.get(offset..).unwrap_or_default()).into_owned()
    }

    /// Does nothing if it has ended.
    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        if self.is_running() {
            kill_process(self.pid(), signal)?;
        }
        Ok(())
    }

    /// Whether it has not ended.
    pub fn is_running(&mut self) -> bool {
        matches!(self.child.try_wait(), Ok(None))
    }

    /// An error, with its last words, if it has ended.
    pub fn ensure_running(&mut self) -> Result<()> {
        let Some(status) = self.child.try_wait()? else { return Ok(()) };
        let output = self.output();
        // A backtrace would bury the message of a panic.
        let last_words = output.split("stack backtrace:").next().unwrap_or_default();
        bail!("{} ended by itself ({status}):\n{}", self.name, tail(last_words))
    }

    /// Waits for something that it has to be running for.
    pub fn await_that(&mut self, what: &str, mut condition: impl FnMut(&Self) -> bool) -> Result<()> {
        let due = Instant::now() + self.timeout;
        wait_within(self.timeout, what, || {
            let is_met = condition(self) || self.ensure_running().map(|()| false)?;
            if Instant::now() >= due {
                note_seen(self.log());
            }
            Ok(is_met)
        })
    }

    /// Waits until it has ended, in whatever way.
    pub fn wait(&mut self) -> Result<ExitStatus> {
        wait_within(self.timeout, &format!("{} ends", self.name), || Ok(!self.is_running()))?;
        Ok(self.child.wait()?)
    }

    /// Waits until it has succeeded, and gives what it printed.
    pub fn finish(&mut self) -> Result<String> {
        let (status, log) = (self.wait()?, self.output());
        note_seen(log.clone());
        // A report in JSON would bury the complaint before it.
        let complaint = log.split("\n{").next().unwrap_or_default();
        ensure!(status.success(), "{} ended with {status}:\n{}", self.name, tail(complaint));
        Ok(log)
    }

    /// The same for work whose length is known.
    pub fn finish_within(&mut self, timeout: Duration) -> Result<String> {
        self.timeout = timeout;
        self.finish()
    }

    /// Asks it to stop, which it must do cleanly.
    pub fn stop(&mut self, signal: Signal) -> Result<String> {
        self.ensure_running()?;
        kill_process(self.pid(), signal)?;
        self.finish()
    }

    /// Ends it without giving it a chance to tidy up.
    pub fn kill(&mut self) {
        if self.kills_children && self.is_running() {
            self.kill_with_children();
        }
        self.child.kill().ok();
        self.child.wait().ok();
    }

    fn kill_with_children(&self) {
        // Stopped, it neither makes more children nor frees the ids of those that it has.
        let parent = self.pid();
        kill_process(parent, Signal::STOP).ok();
        await_state(parent, "TZ");
        let listed = fs::read_to_string(format!("/proc/{parent}/task/{parent}/children")).unwrap_or_default();
        let children = listed.split_whitespace().filter_map(|child| Pid::from_raw(child.parse().ok()?));
        let family: Vec<_> = children.chain([parent]).collect();
        family.iter().for_each(|&member| _ = kill_process(member, Signal::KILL));
        family.iter().for_each(|&member| await_state(member, "Z"));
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
