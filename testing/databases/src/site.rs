//! The directories of one run.

use std::cell::Cell;
use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};
use parvol_testbed::{run, tail};
use tempfile::TempDir;

use crate::Options;

/// The databases do not run as root.
const NOBODY: u32 = 65534;

pub struct Site {
    pub options: Options,
    /// On the disk under test.
    pub disk: TempDir,
    /// In memory, with a short path that the databases' user can reach: sockets, logs, mount points.
    pub scratch: TempDir,
    names: Cell<u32>,
}

impl Site {
    pub fn new(options: &Options) -> Result<Self> {
        let mut builder = tempfile::Builder::new();
        builder.prefix("databases-").permissions(Permissions::from_mode(0o711));
        let disk = builder.tempdir_in(&options.dir).context("cannot use --dir")?;
        let scratch = builder.tempdir_in("/dev/shm")?;
        Ok(Self { options: options.clone(), disk, scratch, names: Cell::new(0) })
    }

    /// Room for the tables, their growth and the database's logs.
    pub fn disk_mib(&self) -> u64 {
        (3 * self.options.mib + 768).next_multiple_of(64)
    }

    /// A path in the scratch directory that has not been used before.
    pub fn fresh(&self, name: &str) -> PathBuf {
        self.names.set(self.names.get() + 1);
        self.scratch.path().join(format!("{:03}-{name}", self.names.get()))
    }

    /// For a run that has failed.
    pub fn print_logs(&self) {
        let paths = fs::read_dir(&self.scratch).into_iter().flatten().flatten().map(|entry| entry.path());
        let mut logs: Vec<_> = paths.filter(|path| path.extension().is_some_and(|it| it == "log")).collect();
        logs.sort();
        for log in &logs[logs.len().saturating_sub(12)..] {
            let text = fs::read(log).unwrap_or_default();
            eprintln!("--- {}\n{}", log.display(), tail(&String::from_utf8_lossy(&text)));
        }
    }
}

/// Makes a directory that only the databases' user and root can enter.
pub fn make_home(path: &Path) -> Result<()> {
    fs::create_dir(path)?;
    fs::set_permissions(path, Permissions::from_mode(0o700))?;
    Ok(chown(path, Some(NOBODY), Some(NOBODY))?)
}

/// Runs it as the databases' user.
pub fn unprivileged(mut command: Command) -> Command {
    command.uid(NOBODY).gid(NOBODY).current_dir("/").env("LC_ALL", "C");
    command
}

/// A directory that something is mounted on. Dropping it unmounts whatever is still there.
pub struct MountPoint(pub PathBuf);

impl MountPoint {
    /// Shows a directory where the databases' user can reach it.
    pub fn showing(site: &Site, directory: &Path) -> Result<Self> {
        let point = Self(site.fresh("mount"));
        fs::create_dir(&point.0)?;
        run(Command::new("mount").arg("--bind").arg(directory).arg(&point.0))?;
        Ok(point)
    }
}

impl Drop for MountPoint {
    fn drop(&mut self) {
        Command::new("umount").arg("--lazy").arg(&self.0).output().ok();
        fs::remove_dir(&self.0).ok();
    }
}
