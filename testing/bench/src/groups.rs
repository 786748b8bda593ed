//! Which targets run at the same time. Each group has a local file of its own, and its ratios are to that.

use std::path::Path;

use anyhow::{Result, ensure};

use crate::options::Options;
use crate::target::Plan;
use crate::workload::Workload;

/// The hosts of some virtual disks hold writes back once more than about 10 GiB of them are being written.
const REAL_DISK_BYTES: u64 = 7 << 30;

/// As few groups as fit. A target that is too large for any still gets one.
pub fn form(options: &Options) -> Result<Vec<Vec<Plan>>> {
    let place = options.place();
    let free_bytes = free_bytes(place)?;
    let has_new_copies = options.new || options.workloads.contains(&Workload::First);
    let copies = 1 + u64::from(has_new_copies);
    let is_real = parvol_io::volatile_backing(place).is_none();
    let room = if is_real { REAL_DISK_BYTES } else { free_bytes / 2 / copies };
    let local = Vec::from_iter((!options.volume_only).then_some(Plan::Local));
    let bytes = |plans: &[Plan]| plans.iter().map(|plan| plan.disk_bytes(options)).sum::<u64>();

    let mut groups: Vec<Vec<Plan>> = Vec::new();
    for plan in Plan::all_but_local(options) {
        match groups.last_mut().filter(|group| bytes(group) + plan.disk_bytes(options) <= room) {
            Some(group) => group.push(plan),
            None => groups.push([&local[..], &[plan]].concat()),
        }
    }
    check_room(place, copies * groups.iter().map(|group| bytes(group)).max().unwrap_or(0))?;
    Ok(groups)
}

pub fn check_room(place: &Path, bytes: u64) -> Result<()> {
    let (free, needed) = (free_bytes(place)?, bytes + bytes / 16);
    ensure!(
        free >= needed,
        "{} has {} GiB free and this needs {} GiB: choose a smaller --size, or --disks one and another --dir",
        place.display(),
        free >> 30,
        needed.div_ceil(1 << 30)
    );
    Ok(())
}

fn free_bytes(place: &Path) -> Result<u64> {
    let found = rustix::fs::statfs(place)?;
    Ok(found.f_bavail * found.f_bsize as u64)
}
