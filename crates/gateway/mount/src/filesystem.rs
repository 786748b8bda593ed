//! Recognising and mounting the file system on a device.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, bail};

use crate::identity::{FileSystemId, Mounts};
use crate::processes::Process;
use crate::table::Entry;
use crate::tool::{self, BLKID, DD, FSFREEZE, MOUNT, SH, SYNC, Tool, UMOUNT, UNSHARE, run};
use crate::{Device, DeviceNode, table};

/// The type of the device's file system. Anything else that is recognised, such as a partition table,
/// is an error.
pub fn probe(device: &mut dyn Device) -> Result<Option<String>> {
    const NOTHING_FOUND: i32 = 2;
    let mut command = BLKID.command()?;
    let output = device.node().output(command.args(["--probe", "--output", "export"]).arg(device.path()))?;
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
    let read = device.node().run(&mut read_command(device.node())?);
    device.check().and(read.map(drop))
}

pub fn read_command(device: &DeviceNode) -> Result<Command> {
    let (mut dd, source) = (DD.command()?, format!("if={}", device.path().display()));
    dd.args([&source, "of=/dev/null", "iflag=direct", "count=1", "status=none"]);
    Ok(dd)
}

/// Writes out what the kernel has cached for the device itself.
pub fn flush(device: &dyn Device) -> Result<()> {
    device.node().run(SYNC.command()?.arg(device.path())).map(drop)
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
    // XFS refuses a UUID that is mounted already, lest one disk have two writers. Fencing prevents that, and a
    // snapshot, a clone and a fenced mount that is still busy all have the volume's UUID.
    let options = options.into_iter().chain((kind == "xfs").then_some("nouuid"));
    let (mut mount, options) = (MOUNT.command()?, options.flat_map(|options| ["-o", options]));
    mount.args(["-t", kind]).args(options).arg(device.path()).arg(point);
    Ok(mount)
}

/// A mounted file system. Dropping it takes it out of sight, even if it is busy.
pub struct Mount {
    id: FileSystemId,
    entry: Entry,
    kind: String,
    options: Option<String>,
}

impl Mount {
    /// `options` are those of `mount -o`.
    pub fn new(device: &dyn Device, kind: &str, point: &Path, options: Option<&str>) -> Result<Self> {
        device.node().run(&mut mount_command(device, kind, point, options)?)?;
        // Propagation may have made copies of it in this namespace.
        let mounts = table::own()?.into_iter().filter(|mount| mount.source == device.path());
        let entry = mounts.max_by_key(|mount| mount.point == point).context("it was unmounted at once")?;
        Ok(Self {
            id: FileSystemId::of(&entry)?,
            entry,
            kind: kind.into(),
            options: options.map(String::from),
        })
    }

    /// Which file system it is.
    pub fn id(&self) -> &FileSystemId {
        &self.id
    }

    /// Where it is now. Somebody else may have unmounted it, or renamed a directory above it.
    pub(crate) fn present_point(&self) -> Option<PathBuf> {
        // A table that cannot be read does not show that the mount has gone.
        let table = table::own().unwrap_or_else(|_| vec![self.entry.clone()]);
        let is_this = |it: &Entry| *it == Entry { point: it.point.clone(), ..self.entry.clone() };
        table.into_iter().find(is_this).filter(|_| !self.id.device.is_reassigned()).map(|mount| mount.point)
    }

    /// Whether a shutdown makes it refuse even what the page cache could serve.
    pub(crate) fn can_shut_down(&self) -> bool {
        matches!(self.kind.as_str(), "ext4" | "xfs")
    }

    /// Undoes `fsfreeze`. Linux unmounts a frozen file system, but that keeps its device. It fails if it was not frozen.
    pub(crate) fn thaw(&self, device: &dyn Device) -> Result<()> {
        self.run_on(device, FSFREEZE, "--unfreeze")
    }

    /// Writes everything out, for as long as that takes.
    pub(crate) fn sync(&self, device: &dyn Device) -> Result<()> {
        self.run_on(device, SYNC, "-f")
    }

    /// Gives a tool the mount point. A file system that has none any more is mounted again out of sight.
    fn run_on(&self, device: &dyn Device, tool: Tool, option: &str) -> Result<()> {
        const SCRIPT: &str = r#"option=$1 umount=$2; shift 2; "$@" || exit
            "$0" "$option" /run; code=$?; "$umount" --no-mtab /run && exit $code"#;
        if let Some(point) = self.present_point() {
            return run(tool.command()?.arg(option).arg(point)).map(drop);
        }
        let mount = mount_command(device, &self.kind, Path::new("/run"), self.options.as_deref())?;
        let mut unshare = UNSHARE.command()?;
        unshare.arg("--mount").arg(SH.find()?).args(["-c", SCRIPT]);
        unshare.arg(tool.find()?).arg(option).arg(UMOUNT.find()?);
        device.node().run(unshare.arg(mount.get_program()).arg("--no-mtab").args(mount.get_args())).map(drop)
    }

    /// Writes everything out and unmounts. It fails, and nothing changes, while the mount is busy.
    pub fn unmount(&self) -> Result<()> {
        self.umount(&[])
    }

    /// Whether some process has a file open or its directory there. After the unmount, that is in a copy of the
    /// mount which another mount namespace has.
    pub fn has_users(&self) -> bool {
        let mounts = Mounts::read(&self.id);
        Process::all().flatten().any(|process| mounts.is_user(&process))
    }

    fn umount(&self, options: &[&str]) -> Result<()> {
        if let Some(point) = self.present_point() {
            run(UMOUNT.command()?.arg("--no-canonicalize").args(options).arg(point))?;
        }
        Ok(())
    }
}

impl Drop for Mount {
    fn drop(&mut self) {
        self.umount(&["--lazy"]).ok();
    }
}
