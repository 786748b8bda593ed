//! Recognising, making and mounting the file system on a device.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, bail};

use crate::eviction::FileSystemId;
use crate::processes::Process;
use crate::tool::{self, BLKID, DD, MKFS, MOUNT, UMOUNT, run};
use crate::{Device, table};

/// The type of the device's file system. Anything else that is recognised, such as a partition table,
/// is an error.
pub fn probe(device: &mut dyn Device) -> Result<Option<String>> {
    const NOTHING_FOUND: i32 = 2;
    let mut command = BLKID.command()?;
    let output = tool::output(command.args(["--probe", "--output", "export"]).arg(device.path()))?;
    if output.status.code() == Some(NOTHING_FOUND) {
        // It says the same of a device that it cannot read.
        return check_readable(device).context("cannot read the volume").map(|()| None);
    }
    let found = tool::expect_success(&command, &output)?;
    let field = |name| found.lines().find_map(|line| line.strip_prefix(name));
    match (field("USAGE="), field("TYPE=")) {
        (Some("filesystem"), Some(kind)) => Ok(Some(kind.to_owned())),
        (_, kind) => bail!(
            "the volume holds {} and not a file system; use it through `parvol attach`",
            kind.unwrap_or("a partition table")
        ),
    }
}

/// Reads a sector past the page cache. A device that answers has worked all along, because its failures are for good.
pub fn check_readable(device: &mut dyn Device) -> Result<()> {
    device.check()?;
    let source = format!("if={}", device.path().display());
    let read = run(DD.command()?.args([&source, "of=/dev/null", "iflag=direct", "count=1", "status=none"]));
    device.check().and(read.map(drop))
}

/// Says what is missing for [`format()`].
pub fn check_formatter() -> Result<()> {
    MKFS.find().map(drop)
}

/// Makes ext4 on a device that is blank.
pub fn format(device: &dyn Device) -> Result<()> {
    // Unless it is told that they are zero already, ext4 writes out its inode tables behind the
    // database's back: 32 GiB for a volume of 2 TiB.
    let blank = ["-E", "nodiscard,assume_storage_prezeroed=1"];
    run(MKFS.command()?.args(["-q", "-b", "4096", "-e", "remount-ro"]).args(blank).arg(device.path()))
        .map(drop)
}

/// Whether these options of `mount -o` ask for a read-only mount.
pub fn is_read_only(options: &str) -> bool {
    options.split(',').rfind(|option| matches!(*option, "ro" | "rw")) == Some("ro")
}

pub fn mount_command(
    device: &dyn Device,
    kind: &str,
    point: &Path,
    options: Option<&str>,
) -> Result<Command> {
    let (mut mount, options) = (MOUNT.command()?, options.into_iter().flat_map(|options| ["-o", options]));
    mount.args(["-t", kind]).args(options).arg(device.path()).arg(point);
    Ok(mount)
}

/// A mounted file system. Dropping it takes it out of sight, even if it is busy.
pub struct Mount {
    id: FileSystemId,
}

impl Mount {
    /// `options` are those of `mount -o`.
    pub fn new(device: &dyn Device, kind: &str, point: &Path, options: Option<&str>) -> Result<Self> {
        let block_device = fs::metadata(device.path())?.rdev();
        run(&mut mount_command(device, kind, point, options)?)?;
        let mount = table::own().into_iter().rfind(|mount| mount.source == device.path());
        Ok(Self { id: FileSystemId { block_device, mount: mount.context("it was unmounted at once")? } })
    }

    pub(crate) fn id(&self) -> &FileSystemId {
        &self.id
    }

    /// Somebody else may have unmounted it.
    pub fn is_mounted(&self) -> bool {
        table::own().contains(&self.id.mount)
    }

    /// Writes everything out and unmounts. It fails, and nothing changes, while the mount is busy.
    pub fn unmount(&self) -> Result<()> {
        self.umount(&[])
    }

    /// Whether some process has a file open or its directory there. After the unmount, that is in a copy of the
    /// mount which another mount namespace has.
    pub fn has_users(&self) -> bool {
        Process::all().any(|process| process.uses(&self.id.mount.point))
    }

    fn umount(&self, options: &[&str]) -> Result<()> {
        if self.is_mounted() {
            run(UMOUNT.command()?.arg("--no-canonicalize").args(options).arg(&self.id.mount.point))?;
        }
        Ok(())
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        self.umount(&["--lazy"]).ok();
    }
}
