//! The disks on which a benchmark puts its local file and its three replicas.

use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, symlink};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{fmt, path};

use anyhow::{Context, Result};
use tempfile::TempDir;

use crate::{memory_dir, run};

/// The images are sparse.
const IMAGE_BYTES: u64 = 256 << 30;

/// Whether the replicas share a disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum DiskLayout {
    /// The local file and each replica have a disk of their own, as when deployed. Each is a loop device in memory
    Each,
    /// All are on the disk of --dir
    One,
}

impl fmt::Display for DiskLayout {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(match self {
            Self::Each => "a disk each, as loop devices in memory",
            Self::One => "one disk",
        })
    }
}

/// Dropping it removes all that was put on them.
pub struct Disks {
    local: TempDir,
    /// Empty, or the local file's and then one for each replica.
    in_memory: Vec<MemoryDisk>,
}

impl Disks {
    /// For three nodes. A disk each takes root, and leaves `dir` alone.
    pub fn new(layout: DiskLayout, dir: &Path) -> Result<Self> {
        Self::for_nodes(3, layout, dir)
    }

    /// The same for any number.
    pub fn for_nodes(nodes: u32, layout: DiskLayout, dir: &Path) -> Result<Self> {
        let count = if layout == DiskLayout::Each { 1 + nodes } else { 0 };
        let in_memory = (0..count).map(|_| MemoryDisk::new()).collect::<Result<Vec<_>>>()?;
        let dir = in_memory.first().map_or_else(|| path::absolute(dir), |disk| Ok(disk.root()))?;
        let local = tempfile::Builder::new().prefix("bench").tempdir_in(&dir);
        Ok(Self { local: local.with_context(|| format!("cannot use {}", dir.display()))?, in_memory })
    }

    /// A directory on the local file's disk.
    pub fn local(&self) -> &Path {
        self.local.path()
    }

    /// Makes a directory there, with a directory for each replica in it that lies on that replica's disk.
    pub fn spread(&self, name: &str, replicas: impl IntoIterator<Item: AsRef<Path>>) -> Result<PathBuf> {
        let create = |dir: &Path| DirBuilder::new().mode(0o700).create(dir);
        let dir = self.local().join(name);
        create(&dir)?;
        for (at, replica) in replicas.into_iter().enumerate() {
            match self.in_memory.get(at + 1).map(|disk| disk.root().join(name)) {
                Some(own) => create(&own).and_then(|()| symlink(own, dir.join(replica)))?,
                None => create(&dir.join(replica))?,
            }
        }
        Ok(dir)
    }
}

/// ext4 on a loop device on tmpfs. Like a simple virtual disk it serves one request at a time, and has a write cache
/// and no FUA. Nothing on it is durable.
struct MemoryDisk(TempDir);

impl MemoryDisk {
    fn new() -> Result<Self> {
        let disk = Self(memory_dir("disk")?);
        let image = disk.0.path().join("image");
        File::create(&image)?.set_len(IMAGE_BYTES)?;
        fs::create_dir(disk.root())?;
        run(Command::new("mkfs.ext4").args(["-q", "-N", "20000", "-O", "^has_journal"]).arg(&image))?;
        // The kernel frees the loop device with the mount.
        run(Command::new("mount").args(["-o", "loop"]).arg(image).arg(disk.root()))?;
        Ok(disk)
    }

    fn root(&self) -> PathBuf {
        self.0.path().join("root")
    }
}

impl Drop for MemoryDisk {
    fn drop(&mut self) {
        Command::new("umount").arg("--lazy").arg(self.root()).output().ok();
    }
}
