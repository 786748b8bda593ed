//! A trial mount of a scratch disk, which shows what would fail after a takeover while it is not too late.
//!
//! It takes every step of a real mount, with the same driver, tools, options and mount point.

mod export;

use std::path::Path;

use anyhow::{Result, ensure};

use crate::filesystem::mount_command;
use crate::tool::{MKFS, MKFS_BTRFS, MKFS_XFS, SH, Tool, UMOUNT, UNSHARE, run};
use crate::{Device, Driver, MountPoint, flush, probe, table};

/// Fails if this machine cannot mount with these options. `private` is a directory for sockets.
///
/// Only a volume's owner can read which file system it holds. So options that ext4 refuses pass if XFS or btrfs takes them.
pub fn try_mount(driver: Driver, point: &MountPoint, options: Option<&str>, private: &Path) -> Result<()> {
    let attempt = |kind: &str, mkfs: Tool| {
        let (mut mkfs, socket) = (mkfs.command()?, private.join(kind));
        export::start(&socket)?;
        let mut device = driver.connect(&socket)?;
        run(mkfs.arg("-q").arg(device.path()))?;
        ensure!(probe(&mut *device)?.is_some(), "blkid does not recognise {kind}");
        mount_unseen(&*device, kind, point.path(), options)?;
        flush(&mut *device)
    };
    attempt("ext4", MKFS)
        .or_else(|error| attempt("xfs", MKFS_XFS).or_else(|_| attempt("btrfs", MKFS_BTRFS)).or(Err(error)))
}

/// Mounts and unmounts in a mount namespace of its own, so that no database can take the scratch disk for the volume.
fn mount_unseen(device: &dyn Device, kind: &str, point: &Path, options: Option<&str>) -> Result<()> {
    const SCRIPT: &str = r#"point=$1; shift; "$@" && cat /proc/self/mountinfo && "$0" "$point""#;
    let (mount, mut unshare) = (mount_command(device, kind, point, options)?, UNSHARE.command()?);
    unshare.arg("--mount").arg(SH.find()?).args(["-c", SCRIPT]).arg(UMOUNT.find()?).arg(point);
    let mounts = table::parse(run(unshare.arg(mount.get_program()).args(mount.get_args()))?.as_bytes());
    ensure!(mounts.iter().any(|mount| mount.source == device.path()), "another device was mounted");
    Ok(())
}
