//! The directory on which a volume is mounted.

use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::{Context, Error, Result, bail, ensure};

use crate::filesystem::read_command;
use crate::tool::{RMDIR, UMOUNT, run};
use crate::{DeviceNode, FileSystemId, table};

/// How many of a directory's files a refusal names.
const NAMED_FILES: usize = 3;
/// How long the removal waits at a cgroup's limit of tasks, which an evictor's threads can reach for a moment.
const TASK_WAIT: Duration = Duration::from_secs(10);
/// How long the killed users of a dead mount have to let go of it.
const EXIT_WAIT: Duration = Duration::from_secs(10);
const POLL: Duration = Duration::from_millis(50);

/// An empty directory with nothing mounted on it. If it had to be made, it is removed again.
pub struct MountPoint {
    path: PathBuf,
    made: bool,
}

impl MountPoint {
    /// Makes the directory if it is missing, but not its parents.
    pub fn prepare(given: &Path) -> Result<Self> {
        let made = fs::create_dir(given).is_ok();
        let Some(path) = given.canonicalize().ok().filter(|path| path.is_dir()) else {
            // The root of a file system that has lost its disk may not even say that it is a directory.
            ensure_unmounted(&std::path::absolute(given)?)?;
            bail!(
                "{} is not a directory and could not be made one; choose another mount point",
                given.display()
            )
        };
        let point = Self { path, made };
        point.check().map(|()| point)
    }

    /// Absolute, and with no symbolic links.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Fails if a mount here would cover anything.
    pub fn check(&self) -> Result<()> {
        ensure_unmounted(&self.path)?;
        let shown = self.path.display();
        let files = fs::read_dir(&self.path).and_then(|files| files.take(NAMED_FILES + 1).collect());
        let files: Vec<_> = files.with_context(|| format!("cannot list {shown}"))?;
        let names = files.iter().take(NAMED_FILES).map(|file| format!("{:?}", file.file_name()));
        ensure!(
            files.is_empty(),
            "{shown} is not empty (it holds {}{}), and a database would use those files whenever the volume is not \
             mounted; move them away, or choose another mount point",
            names.collect::<Vec<_>>().join(", "),
            if files.len() > NAMED_FILES { " and more" } else { "" }
        );
        Ok(())
    }

    /// That also unmounts the copies of the mount that new mount namespaces took with them, used or not.
    pub(crate) fn remove(&self) -> Result<()> {
        if self.made {
            // The last unmount waits for the device's I/O, so it must not happen in this process.
            run(RMDIR.command()?.arg(&self.path))?;
        }
        Ok(())
    }
}

impl Drop for MountPoint {
    fn drop(&mut self) {
        let deadline = Instant::now() + TASK_WAIT;
        while self.remove().is_err_and(is_limit_of_tasks) && Instant::now() < deadline {
            thread::sleep(POLL);
        }
    }
}

/// Unmounts what a mount that was killed has left there, which is known by a device that fails.
pub fn clear_dead_mount(point: &Path) -> Result<()> {
    let deadline = Instant::now() + EXIT_WAIT;
    while let Some(left) = FileSystemId::at(point)? {
        let device = DeviceNode::new(left.device());
        // A device that has been disconnected has no sectors, and reading none succeeds.
        if device.has_sectors() && device.run(&mut read_command(&device)?).is_ok() {
            break;
        }
        parvol_gateway::disconnect_if_abandoned(device.path());
        if let Err(error) = run(UMOUNT.command()?.arg("--no-canonicalize").arg(&left.point)) {
            ensure!(Instant::now() < deadline, "cannot unmount what a dead mount has left: {error:#}");
            thread::sleep(POLL);
        }
    }
    Ok(())
}

fn is_limit_of_tasks(error: Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|error| error.kind() == io::ErrorKind::WouldBlock)
}

fn ensure_unmounted(path: &Path) -> Result<()> {
    ensure!(
        table::own()?.iter().all(|mount| mount.point != path),
        "something is mounted at {0} already; run `umount {0}` first",
        path.display()
    );
    Ok(())
}
