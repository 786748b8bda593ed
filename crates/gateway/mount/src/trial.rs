//! A trial mount of a scratch disk, which shows what would fail after a takeover while it is not too late.
//!
//! It takes every step of a real mount, with the same driver, tools, options and mount point.

use std::fs::File;
use std::path::Path;

use anyhow::{Result, ensure};
use parvol_gateway::kernel::{Connection, serve_scratch_disk};
use parvol_io::mailbox;
use rustix::fs::{MemfdFlags, memfd_create};

use crate::filesystem::mount_command;
use crate::tool::{MKFS, MKFS_BTRFS, MKFS_XFS, SH, Tool, UMOUNT, UNSHARE, run};
use crate::{Device, Driver, MountPoint, check_readable, probe, table};

/// XFS needs 300 MiB. Only what is written takes memory.
const DISK_BYTES: u64 = 320 << 20;

/// Fails if this machine cannot mount with these options. `private` is a directory for the exports.
///
/// Only a volume's owner can read which file system it holds. So options that ext4 refuses pass if XFS or btrfs takes them.
pub fn try_mount(driver: Driver, point: &MountPoint, options: Option<&str>, private: &Path) -> Result<()> {
    let attempt = |kind: &str, mkfs: Tool| {
        let mut mkfs = mkfs.command()?;
        let (connection, export) = driver.open(&private.join(kind))?;
        let disk = File::from(memfd_create("trial", MemfdFlags::CLOEXEC)?);
        disk.set_len(DISK_BYTES)?;
        // The files of all mounts' loop devices have one name, so mkfs.btrfs would take the device for a mounted one.
        let formats_file = kind == "btrfs";
        if formats_file {
            run(mkfs.args(["-q", "/proc/self/fd/0"]).stdin(disk.try_clone()?))?;
        }
        serve_disk(driver, connection, disk)?;
        let mut device = export.connect(DISK_BYTES)?;
        if !formats_file {
            device.node().run(mkfs.arg("-q").arg(device.path()))?;
        }
        ensure!(probe(&mut *device)?.is_some(), "blkid does not recognise {kind}");
        mount_unseen(&*device, kind, point.path(), options)?;
        check_readable(&mut *device)
    };
    attempt("ext4", MKFS)
        .or_else(|error| attempt("xfs", MKFS_XFS).or_else(|_| attempt("btrfs", MKFS_BTRFS)).or(Err(error)))
}

/// Serves a disk in memory on a thread, until the driver lets go of it.
fn serve_disk(driver: Driver, connection: Connection, disk: File) -> Result<()> {
    let serve = match driver {
        Driver::Nbd => serve_scratch_disk::<parvol_nbd::kernel::Session>,
        Driver::Fuse => serve_scratch_disk::<parvol_fuse::Session>,
    };
    Ok(mailbox::spawn("trial", move || _ = serve(connection, &disk))?)
}

/// Mounts and unmounts in a mount namespace of its own, so that no database can take the scratch disk for the volume.
fn mount_unseen(device: &dyn Device, kind: &str, point: &Path, options: Option<&str>) -> Result<()> {
    const SCRIPT: &str = r#"point=$1; shift; "$@" && cat /proc/self/mountinfo && "$0" "$point""#;
    let (mount, mut unshare) = (mount_command(device, kind, point, options)?, UNSHARE.command()?);
    unshare.arg("--mount").arg(SH.find()?).args(["-c", SCRIPT]).arg(UMOUNT.find()?).arg(point);
    let mounts =
        table::parse(device.node().run(unshare.arg(mount.get_program()).args(mount.get_args()))?.as_bytes());
    ensure!(mounts.iter().any(|mount| mount.source == device.path()), "another device was mounted");
    Ok(())
}
