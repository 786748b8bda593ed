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

/// A cgroup for a mount's database. Dropping it removes it.
pub struct Cgroup(pub PathBuf);

impl Cgroup {
    pub fn new(site: &Site) -> Result<Self> {
        let name = site.fresh("cgroup").strip_prefix("/dev/shm")?.to_string_lossy().replace('/', "-");
        let path = parvol_testbed::cgroup_hierarchy().join(name);
        fs::create_dir(&path).context("cannot make a cgroup")?;
        Ok(Self(path))
    }

    /// Runs it there, as the databases' user.
    pub fn unprivileged(&self, command: &Command) -> Command {
        let script = format!(
            r#"echo 0 >"$0/cgroup.procs"; exec setpriv --reuid {NOBODY} --regid {NOBODY} --clear-groups "$@""#
        );
        let mut shell = Command::new("sh");
        shell.args(["-ec", &script]).arg(&self.0).arg(command.get_program()).args(command.get_args());
        shell.current_dir("/").envs(command.get_envs().filter_map(|(name, value)| Some((name, value?))));
        shell
    }
}

impl Drop for Cgroup {
    fn drop(&mut self) {
        fs::write(self.0.join("cgroup.kill"), "1").ok();
        let has_gone = || Ok(fs::remove_dir(&self.0).is_ok());
        parvol_testbed::wait_within(std::time::Duration::from_secs(10), "the cgroup is empty", has_gone).ok();
    }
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
