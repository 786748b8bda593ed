//! Child processes that do not outlive the run, however it ends.

use std::fs::{self, File};
use std::path::{Path, PathBuf};
use std::process::{ChildStdout, Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

const POLL: Duration = Duration::from_millis(20);
const GRACE: Duration = Duration::from_secs(30);

static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Turns Ctrl-C into an error of the next wait, so that everything is cleaned up.
pub fn catch_signals() -> Result<()> {
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, INTERRUPTED.clone())?;
    }
    Ok(())
}

/// Waits until the condition holds.
pub fn await_that(what: &str, mut holds: impl FnMut() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !holds()? {
        ensure!(!INTERRUPTED.load(Ordering::Relaxed), "interrupted");
        ensure!(start.elapsed() < Duration::from_secs(90), "waited in vain until {what}");
        std::thread::sleep(POLL);
    }
    Ok(())
}

pub struct Child {
    child: std::process::Child,
    name: String,
    log: Option<PathBuf>,
}

impl Child {
    /// All that it prints goes to `log`.
    pub fn start(command: &mut Command, log: &Path) -> Result<Self> {
        let file = File::create(log)?;
        Self::spawn(command.stdout(file.try_clone()?).stderr(file), Some(log.to_owned()))
    }

    pub fn read_from(command: &mut Command) -> Result<(Self, ChildStdout)> {
        let mut it = Self::spawn(command.stdout(Stdio::piped()), None)?;
        let stdout = it.child.stdout.take().expect("piped");
        Ok((it, stdout))
    }

    fn spawn(command: &mut Command, log: Option<PathBuf>) -> Result<Self> {
        let name = command.get_program().display().to_string();
        let child = command.stdin(Stdio::null()).spawn().with_context(|| format!("cannot run {name}"))?;
        Ok(Self { child, name, log })
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    /// Waits until it says that it is ready by making a file.
    pub fn await_file(&mut self, path: &Path) -> Result<()> {
        self.wait(Duration::from_secs(60), |it| match it.child.try_wait()? {
            Some(status) => bail!("{} ended ({status}): {}", it.name, it.output()),
            None => Ok(path.exists()),
        })
    }

    /// Waits until it has succeeded, and gives what it printed.
    pub fn finish(mut self, limit: Duration) -> Result<String> {
        self.wait(limit, |it| Ok(it.child.try_wait()?.is_some()))?;
        let (status, output) = (self.child.wait()?, self.output());
        // A report in JSON would bury the complaint before it.
        ensure!(
            status.success(),
            "{} failed ({status}): {}",
            self.name,
            output.split("\n{").next().unwrap_or("")
        );
        Ok(output)
    }

    fn wait(&mut self, limit: Duration, done: impl Fn(&mut Self) -> Result<bool>) -> Result<()> {
        let start = Instant::now();
        loop {
            let done = done(self);
            ensure!(!INTERRUPTED.load(Ordering::Relaxed), "interrupted");
            if done? {
                return Ok(());
            }
            ensure!(start.elapsed() < limit, "{} is stuck after {limit:?}: {}", self.name, self.output());
            std::thread::sleep(POLL);
        }
    }

    fn output(&self) -> String {
        self.log.as_ref().and_then(|log| fs::read_to_string(log).ok()).unwrap_or_default().trim().to_owned()
    }
}

impl Drop for Child {
    fn drop(&mut self) {
        let (start, pid) = (Instant::now(), Pid::from_child(&self.child));
        let mut running = || matches!(self.child.try_wait(), Ok(None));
        if running() {
            let _ = rustix::process::kill_process(pid, Signal::TERM);
        }
        while running() && start.elapsed() < GRACE {
            std::thread::sleep(POLL);
        }
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

/// The processor time that a process has used, polling included.
pub fn cpu_seconds(pid: u32) -> Result<f64> {
    let stat =
        fs::read_to_string(format!("/proc/{pid}/stat")).with_context(|| format!("process {pid} is gone"))?;
    let fields: Vec<_> = stat.rsplit_once(") ").map_or("", |(_, rest)| rest).split(' ').collect();
    ensure!(fields.len() > 12 && fields[0] != "Z", "process {pid} has died");
    let ticks = fields[11].parse::<f64>()? + fields[12].parse::<f64>()?;
    Ok(ticks / rustix::param::clock_ticks_per_second() as f64)
}
