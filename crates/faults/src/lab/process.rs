//! Running the machine's tools, and parvol's processes.

use std::fs::{self, File};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::param::clock_ticks_per_second;
use rustix::process::{Pid, Signal, kill_process};

use super::network::Host;
use super::wait_for;

/// The variable that names the program under test.
pub const BINARY: &str = "PARVOL_UNDER_TEST";

/// Runs a line of shell, which must succeed.
pub fn shell(line: &str) -> Result<()> {
    shell_output(line).map(drop)
}

pub fn shell_output(line: &str) -> Result<String> {
    let output = Command::new("sh").args(["-ec", line]).stdin(Stdio::null()).output()?;
    ensure!(output.status.success(), "`{line}` failed: {}", String::from_utf8_lossy(&output.stderr).trim());
    Ok(String::from_utf8(output.stdout)?)
}

pub fn binary() -> Result<String> {
    std::env::var(BINARY).context("the program under test is not named")
}

/// A program that runs until it is stopped. Dropping it kills it.
pub struct Process {
    child: Child,
    log: String,
    /// How much of the log was written by its predecessors.
    inherited_bytes: usize,
}

impl Process {
    /// A `parvol` on a host of the lab's network.
    pub fn start(host: Host, arguments: &str) -> Result<Self> {
        Self::spawn(&host.to_string(), host.enter().arg(binary()?), arguments)
    }

    /// A `parvol` on the sandbox's own loopback.
    pub fn start_here(name: &str, arguments: &str) -> Result<Self> {
        Self::spawn(name, &mut Command::new(binary()?), arguments)
    }

    /// Its output is added to `NAME.log`.
    pub fn spawn(name: &str, command: &mut Command, arguments: &str) -> Result<Self> {
        let log = format!("{name}.log");
        let file = File::options().create(true).append(true).open(&log)?;
        let inherited_bytes = file.metadata()?.len() as usize;
        let child = command
            .args(arguments.split_whitespace())
            .env("RUST_BACKTRACE", "1")
            .stdin(Stdio::null())
            .stdout(file.try_clone()?)
            .stderr(file)
            .spawn()?;
        Ok(Self { child, log, inherited_bytes })
    }

    pub fn id(&self) -> u32 {
        self.child.id()
    }

    pub fn signal(&mut self, signal: Signal) -> Result<()> {
        if self.exit()?.is_none() {
            kill_process(Pid::from_child(&self.child), signal)?;
        }
        Ok(())
    }

    pub fn exit(&mut self) -> Result<Option<ExitStatus>> {
        Ok(self.child.try_wait()?)
    }

    pub fn wait(&mut self) -> Result<ExitStatus> {
        wait_for(&format!("the process of {} exits", self.log), || Ok(self.child.try_wait()?.is_some()))?;
        Ok(self.child.wait()?)
    }

    /// All that it has printed.
    pub fn output(&self) -> Result<String> {
        Ok(String::from_utf8_lossy(&fs::read(&self.log)?[self.inherited_bytes..]).into_owned())
    }

    pub fn ensure_running(&mut self) -> Result<()> {
        let Some(status) = self.exit()? else { return Ok(()) };
        let output = self.output()?;
        let reason = output.find("panicked").or_else(|| output.trim_end().rfind('\n')).unwrap_or(0);
        let reason: Vec<_> = output[reason..].trim().lines().take(3).collect();
        anyhow::bail!("the process of {} ended by itself ({status}): {}", self.log, reason.join(" "))
    }

    pub fn peak_memory_kib(&self) -> Result<u64> {
        kibibytes(&format!("/proc/{}/status", self.child.id()), "VmHWM:")
    }

    pub fn resident_kib(&self) -> Result<u64> {
        kibibytes(&format!("/proc/{}/status", self.child.id()), "VmRSS:")
    }

    /// What all its threads have used, in the kernel too.
    pub fn cpu_time(&self) -> Result<Duration> {
        let stat = fs::read_to_string(format!("/proc/{}/stat", self.child.id()))?;
        let fields = stat.rsplit_once(") ").context("the process has gone")?.1.split(' ');
        let ticks = fields.skip(11).take(2).map(str::parse::<u32>).sum::<Result<u32, _>>()?;
        Ok(Duration::from_secs(ticks.into()) / clock_ticks_per_second() as u32)
    }
}

/// One line of a file like `/proc/meminfo`.
pub fn kibibytes(path: &str, label: &str) -> Result<u64> {
    let text = fs::read_to_string(path)?;
    let value = text.lines().find_map(|line| line.strip_prefix(label)?.trim().strip_suffix(" kB"));
    Ok(value.with_context(|| format!("{path} has no {label}"))?.parse()?)
}

impl Drop for Process {
    fn drop(&mut self) {
        self.child.kill().ok();
        self.child.wait().ok();
    }
}
