//! Makes a disk slow or hung for one process, with the I/O limits of a control group.

use std::path::{Path, PathBuf};
use std::{env, fs};

use anyhow::{Context, Result};
use rustix::process::Pid;

/// In bytes a second. No request ends at this rate within any test.
pub const HUNG: Option<u64> = Some(2);

/// In bytes a second. `None` is no limit.
#[derive(Clone, Copy, Debug, Default)]
pub struct Limits {
    pub reads: Option<u64>,
    pub writes: Option<u64>,
}

/// Dropping it lifts the limits. That must come before the process is killed, which cannot end while it
/// waits for its disk.
pub struct Throttle {
    group: PathBuf,
    device: String,
}

impl Throttle {
    /// `device` is its major and minor number, as `7:0`.
    pub fn new(pid: Pid, device: String, limits: Limits) -> Result<Self> {
        // Control groups are shared by the whole machine, and a sandbox's directory has a name of its own.
        let sandbox = env::current_dir()?.file_name().context("the sandbox has no name")?.to_owned();
        let group = root().join(format!("parvol-faults-{}-{pid}", sandbox.display()));
        fs::create_dir(&group).with_context(|| format!("cannot make {}", group.display()))?;
        let throttle = Self { group, device };
        fs::write(throttle.group.join("cgroup.procs"), pid.to_string())?;
        throttle.set(limits).context("this machine's control groups cannot limit I/O")?;
        Ok(throttle)
    }

    fn set(&self, Limits { reads, writes }: Limits) -> Result<()> {
        let write = |file: &str, value| fs::write(self.group.join(file), format!("{} {value}", self.device));
        if self.group.join("io.max").exists() {
            let [reads, writes] = [reads, writes].map(|rate| rate.map_or("max".into(), |it| it.to_string()));
            return Ok(write("io.max", format!("rbps={reads} wbps={writes}"))?);
        }
        write("blkio.throttle.read_bps_device", reads.unwrap_or(0).to_string())?;
        Ok(write("blkio.throttle.write_bps_device", writes.unwrap_or(0).to_string())?)
    }
}

impl Drop for Throttle {
    fn drop(&mut self) {
        self.set(Limits::default()).ok();
        for pid in fs::read_to_string(self.group.join("cgroup.procs")).unwrap_or_default().lines() {
            fs::write(root().join("cgroup.procs"), pid).ok();
        }
        fs::remove_dir(&self.group).ok();
    }
}

/// The hierarchy that limits I/O, under either version of control groups.
fn root() -> &'static Path {
    let first_version = Path::new("/sys/fs/cgroup/blkio");
    if first_version.exists() { first_version } else { Path::new("/sys/fs/cgroup") }
}
