//! `parvol node format`: the only way in which a block device, or anything that holds data, becomes a
//! store (C17).

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use indicatif::{ProgressBar, ProgressStyle};
use parvol_io::{Buffer, Disk, DiskOp, Reactor};
use parvol_mount::signatures;
use parvol_store::{Label, OpenError};
use parvol_types::limits::MIB;
use rustix::fs::{AtFlags, CWD, FileType, StatxFlags, makedev, statx};
use serde_json::json;

use super::device_lock;
use super::disk::{self, NodeDisk};
use crate::cli::Global;
use crate::config::{DiskConfig, ServerConfig};
use crate::output;

/// The search for data first reads this many evenly spaced MiB, and [`END_MIBS`] at each end, so that it refuses most
/// disks that hold any within seconds.
const SAMPLED_MIBS: u64 = 4096;
const END_MIBS: u64 = 256;
/// udev opens a device for a moment whenever a writer has closed it.
const PROBE_TIME: Duration = Duration::from_secs(5);

/// Formats the disks of these nodes, or of all. None is changed unless every one may be.
pub fn format(global: &Global, ids: &[u32], force: bool) -> Result<()> {
    let (server, base) = global.load::<ServerConfig>()?;
    let mut reactor = Reactor::new().context("cannot start the event loop")?;
    let cannot = |path: &Path| format!("cannot format {}", path.display());
    let mut checked = Vec::new();
    for config in choose(server.disks(base)?, ids, force)? {
        disk::check_medium(&server, &config.data)?;
        disk::make_file_as_directory_owner(&config.data)?;
        let mut disk = NodeDisk::claim(&server, &config, &mut reactor)?;
        check(&mut disk, force).with_context(|| cannot(&disk.path))?;
        checked.push(disk);
    }
    let (mut reports, mut sentences) = (Vec::new(), Vec::<String>::new());
    for disk in checked {
        let path = disk.path.clone();
        let label = overwrite(disk, force).with_context(|| match sentences.is_empty() {
            true => cannot(&path),
            false => format!("{} But {}", sentences.join(" "), cannot(&path)),
        })?;
        reports.push(json!({"path": path.to_string_lossy(), "node": label.node, "disk": label.disk}));
        sentences.push(format!("Formatted {} for node {}.", path.display(), label.node));
    }
    output::report(global.json, &output::one_or_list(reports), |_| sentences.join("\n"))
}

fn choose(mut disks: Vec<DiskConfig>, ids: &[u32], force: bool) -> Result<Vec<DiskConfig>> {
    let known = output::list(disks.iter().map(|disk| disk.id));
    if let Some(id) = ids.iter().find(|&&id| disks.iter().all(|disk| disk.id.0 != id)) {
        bail!("the configuration has no node {id}; choose among {known}");
    }
    ensure!(
        !(force && ids.is_empty() && disks.len() > 1),
        "--force would destroy all {} disks of this server; name those to format, among {known}",
        disks.len()
    );
    disks.retain(|disk| ids.is_empty() || ids.contains(&disk.id.0));
    Ok(disks)
}

fn check(disk: &mut NodeDisk, force: bool) -> Result<()> {
    disk.check_can_hold_store()?;
    if disk.disk.is_device()
        && let Ok(Some(old)) = Label::read(&mut disk.disk)
    {
        device_lock::hold(&old, &mut disk.disk)?;
    }
    if !force && let Some(contents) = contents(disk)? {
        bail!(
            "it holds {contents}; check that it is the right disk, and pass --force to destroy what it holds"
        );
    }
    if disk.disk.is_device() { check_unopened(&disk.path) } else { Ok(()) }
}

/// Fails if another process keeps the device open. The kernel's exclusive open lets that pass, as with a virtual machine.
fn check_unopened(device: &Path) -> Result<()> {
    let name = device.canonicalize()?;
    for other in fs::read_dir("/sys/block").into_iter().flatten().flatten() {
        let backing = fs::read_to_string(other.path().join("loop/backing_file")).unwrap_or_default();
        ensure!(
            Path::new(backing.trim_end()) != name,
            "{} has it open; detach that loop device",
            other.file_name().display()
        );
    }
    let (number, start) = (device.metadata()?.rdev(), Instant::now());
    while let Some(pid) = other_opener(number)? {
        ensure!(
            start.elapsed() < PROBE_TIME,
            "process {pid} has it open; check that it is the right disk, and stop that process"
        );
        std::thread::sleep(Duration::from_millis(50));
    }
    Ok(())
}

fn other_opener(device: u64) -> Result<Option<u32>> {
    let is_device = |fd: fs::DirEntry| {
        // Only what is cached, since another file's file system may hang.
        statx(CWD, fd.path(), AtFlags::STATX_DONT_SYNC, StatxFlags::TYPE).is_ok_and(|it| {
            FileType::from_raw_mode(it.stx_mode.into()).is_block_device()
                && makedev(it.stx_rdev_major, it.stx_rdev_minor) == device
        })
    };
    let has_it =
        |pid: &u32| fs::read_dir(format!("/proc/{pid}/fd")).into_iter().flatten().flatten().any(is_device);
    let pids = fs::read_dir("/proc")?.flatten().filter_map(|entry| entry.file_name().to_str()?.parse().ok());
    Ok(pids.filter(|&pid| pid != std::process::id()).find(has_it))
}

fn overwrite(mut disk: NodeDisk, force: bool) -> Result<Label> {
    let (path, is_device) = (disk.path.clone(), disk.disk.is_device());
    if force && is_device {
        signatures::erase(&path)?;
    } else if force {
        disk.disk.truncate()?;
    }
    let label = disk.format(force || is_device)?;
    drop(disk);
    if is_device && has_partitions(&path) {
        signatures::reread_partitions(&path).context(
            "the store is made, but the kernel still lists the old partitions; reboot before using it",
        )?;
    }
    Ok(label)
}

/// What a format would destroy, if anything is found.
fn contents(disk: &mut NodeDisk) -> Result<Option<String>> {
    let kinds = signatures::find(&disk.path)?;
    if !kinds.is_empty() {
        return Ok(Some(kinds.join(" and ")));
    }
    Ok(match Label::read(&mut disk.disk) {
        Ok(Some(label)) => Some(format!("the store of node {}", label.node)),
        // It is probably sound and wanted, so `--force` is not suggested.
        Err(error @ (OpenError::Version(_) | OpenError::Level(_))) => bail!(error),
        _ => first_data(&mut disk.disk)?.map(|offset| format!("data of an unknown kind at byte {offset}")),
    })
}

/// The offset of the first byte found that is not zero.
fn first_data(disk: &mut impl Disk) -> Result<Option<u64>> {
    let size_bytes = disk.size_bytes() - disk.size_bytes() % disk.sector_bytes();
    let mibs = size_bytes.div_ceil(MIB);
    let stride = mibs.div_ceil(SAMPLED_MIBS);
    let is_sampled = |&mib: &u64| mib < END_MIBS || mibs - mib <= END_MIBS || mib.is_multiple_of(stride);
    let order = (0..mibs).filter(is_sampled).chain((0..mibs).filter(|mib| !is_sampled(mib)));
    let style = ProgressStyle::with_template("Checking that it is blank: {bar:40} {eta} left")?;
    for offset in ProgressBar::new(mibs).with_style(style).wrap_iter(order).map(|mib| mib * MIB) {
        let buffer = Buffer::zeroed(MIB.min(size_bytes - offset) as usize);
        disk.submit(0, DiskOp::Read { offset, buffer });
        let read = disk.wait().expect("a read is in flight").result;
        let bytes = read.with_context(|| format!("it cannot be read at byte {offset}; replace it"))?;
        let bytes = bytes.expect("a read returns its buffer");
        // Unlike a search, this is vectorised.
        if bytes.iter().fold(0, |all, byte| all | byte) != 0 {
            return Ok(bytes.iter().position(|&byte| byte != 0).map(|at| offset + at as u64));
        }
    }
    Ok(None)
}

fn has_partitions(device: &Path) -> bool {
    let Some(directory) = disk::sysfs_directory(device) else { return false };
    fs::read_dir(directory)
        .into_iter()
        .flatten()
        .flatten()
        .any(|entry| entry.path().join("partition").exists())
}
