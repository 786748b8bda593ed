//! `parvol node format`: the only way in which a block device, or anything that holds data, becomes a
//! store (C17).

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use parvol_io::{Buffer, Disk, DiskOp, Reactor};
use parvol_mount::signatures;
use parvol_store::{Label, OpenError};
use parvol_types::limits::MIB;
use serde_json::json;

use super::device_lock;
use super::disk::NodeDisk;
use crate::cli::Global;
use crate::config::{DiskConfig, ServerConfig};
use crate::output;

/// The search for data reads a disk of up to this many MiB whole. Of a larger one it reads this many
/// evenly spaced, and [`END_MIBS`] at each end, so that it takes seconds and not hours.
const SAMPLED_MIBS: u64 = 4096;
const END_MIBS: u64 = 256;

/// Formats the disks of these nodes, or of all. None is changed unless every one may be.
pub fn format(global: &Global, ids: &[u32], force: bool) -> Result<()> {
    let (server, base) = global.load::<ServerConfig>()?;
    let mut reactor = Reactor::new().context("cannot start the event loop")?;
    let cannot = |path: &Path| format!("cannot format {}", path.display());
    let mut checked = Vec::new();
    for config in choose(server.disks(base)?, ids, force)? {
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
    ensure!(!(disk.disk.is_device() && is_read_only(&disk.path)), "it is read-only; make it writable");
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
    Ok(())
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

/// The offset of the first byte that is read and is not zero.
fn first_data(disk: &mut impl Disk) -> Result<Option<u64>> {
    let size_bytes = disk.size_bytes() - disk.size_bytes() % disk.sector_bytes();
    let mibs = size_bytes.div_ceil(MIB);
    let stride = mibs.div_ceil(SAMPLED_MIBS);
    let is_read = |&mib: &u64| mib < END_MIBS || mibs - mib <= END_MIBS || mib.is_multiple_of(stride);
    for offset in (0..mibs).filter(is_read).map(|mib| mib * MIB) {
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

fn sysfs_directory(device: &Path) -> Option<PathBuf> {
    let number = device.metadata().ok()?.rdev();
    Some(format!("/sys/dev/block/{}:{}", rustix::fs::major(number), rustix::fs::minor(number)).into())
}

/// The kernel lets such a device be opened for writing, and fails only the writes.
fn is_read_only(device: &Path) -> bool {
    sysfs_directory(device).is_some_and(|it| fs::read(it.join("ro")).is_ok_and(|flag| flag.starts_with(b"1")))
}

fn has_partitions(device: &Path) -> bool {
    let Some(directory) = sysfs_directory(device) else { return false };
    fs::read_dir(directory)
        .into_iter()
        .flatten()
        .flatten()
        .any(|entry| entry.path().join("partition").exists())
}
