//! Keeps a mount from waiting for memory that only its own I/O can free.
//!
//! Dirty pages are written through the gateway. A process that the kernel knows as an *I/O flusher* does not wait for
//! that when it needs memory.

use std::fs;
use std::path::Path;

use anyhow::{Result, bail};

const MEMORY_GROUPS: &str = "/sys/fs/cgroup/memory";

/// Makes this thread an I/O flusher, with every thread and process that it starts later. Fails if that is not allowed, and
/// the mount could deadlock without it.
pub fn become_io_flusher() -> Result<()> {
    if rustix::process::configure_io_flusher_behavior(true).is_err()
        && let Some(bytes) = legacy_memory_limit()
    {
        bail!(
            "without CAP_SYS_RESOURCE this mount could deadlock at its control group's memory limit of {} MiB; grant \
             that capability, or run the mount outside the limit",
            bytes >> 20
        );
    }
    Ok(())
}

/// This process's limit under version 1 of control groups, if that is less than the machine has. Only that version lets
/// dirty pages fill a group, and then makes all of its processes wait for them.
fn legacy_memory_limit() -> Option<u64> {
    let groups = fs::read_to_string("/proc/self/cgroup").ok()?;
    let own = groups.lines().find_map(|line| Some(line.split_once(":memory:/")?.1))?;
    // A container sees its own group at the top.
    let read = |group| fs::read_to_string(Path::new(MEMORY_GROUPS).join(group).join("memory.stat")).ok();
    let figures = read(own).or_else(|| read(""))?;
    let limit =
        figures.lines().find_map(|line| line.strip_prefix("hierarchical_memory_limit ")?.parse().ok())?;
    let machine = rustix::system::sysinfo();
    (limit < machine.totalram as u64 * u64::from(machine.mem_unit)).then_some(limit)
}
