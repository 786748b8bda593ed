//! What a process has used.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::param::clock_ticks_per_second;
use rustix::process::Pid;

/// The most memory that it has ever held.
pub fn peak_memory_kib(pid: Pid) -> Result<u64> {
    kibibytes(&format!("/proc/{pid}/status"), "VmHWM:")
}

/// The memory that it holds now.
pub fn resident_kib(pid: Pid) -> Result<u64> {
    kibibytes(&format!("/proc/{pid}/status"), "VmRSS:")
}

/// What all its threads have used, in the kernel too.
pub fn cpu_time(pid: Pid) -> Result<Duration> {
    let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
    let fields = stat.rsplit_once(") ").map(|(_, fields)| fields).filter(|fields| !fields.starts_with('Z'));
    let fields = fields.with_context(|| format!("process {pid} has died"))?.split(' ');
    let ticks = fields.skip(11).take(2).map(str::parse::<u32>).sum::<Result<u32, _>>()?;
    Ok(Duration::from_secs(ticks.into()) / clock_ticks_per_second() as u32)
}

/// One line of a file like `/proc/meminfo`.
pub fn kibibytes(path: &str, label: &str) -> Result<u64> {
    let text = fs::read_to_string(path)?;
    let value = text.lines().find_map(|line| line.strip_prefix(label)?.trim().strip_suffix(" kB"));
    Ok(value.with_context(|| format!("{path} has no {label}"))?.parse()?)
}
