//! A node's disk: a file system on a loop device, so that it can hang, fail and fill up alone.

use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use rand::Rng;
use rustix::fs::{FallocateFlags, fallocate};

use super::process::{shell, shell_output};
use super::wait_for;

pub struct Disk {
    root: String,
    mounted: bool,
}

impl Disk {
    /// With no size it is a plain directory, as fast as the machine's disk, that cannot hang, fail or fill.
    pub fn make(node: u32, size_mib: Option<u64>) -> Result<Self> {
        let root = format!("disks/{node}");
        fs::create_dir_all(&root)?;
        let disk = Self { root, mounted: size_mib.is_some() };
        if let Some(size) = size_mib {
            shell(&format!("mkfs.ext4 -qF -b 4096 -m 0 -E lazy_journal_init=1 {}.img {size}M", disk.root))?;
            disk.mount()?;
        }
        Ok(disk)
    }

    pub fn data(&self) -> String {
        format!("{}/data", self.root)
    }

    fn mount(&self) -> Result<()> {
        let root = &self.root;
        shell(&format!("mount -o loop,noinit_itable {root}.img {root}"))?;
        shell(&format!("losetup --direct-io=on $(findmnt -no SOURCE {root}) || true"))
    }

    /// The major and minor number of its device.
    pub fn device(&self) -> Result<String> {
        Ok(shell_output(&format!("mountpoint --fs-devno {}", self.root))?.trim().to_owned())
    }

    /// Every write waits until [`Self::thaw`].
    pub fn freeze(&self) -> Result<()> {
        shell(&format!("fsfreeze --freeze {}", self.root))
    }

    pub fn thaw(&self) -> Result<()> {
        shell(&format!("fsfreeze --unfreeze {}", self.root))
    }

    /// Every operation gets EIO until [`Self::revive`], and what the file system had not synced is lost.
    pub fn fail(&self) -> Result<()> {
        shell(&format!("xfs_io -x -c shutdown {}", self.root))
    }

    /// The node must be dead. The kernel may still be closing its ring.
    pub fn revive(&self) -> Result<()> {
        wait_for("the disk is let go", || Ok(shell(&format!("umount {}", self.root)).is_ok()))?;
        self.mount()
    }

    pub fn wipe(&self) -> Result<()> {
        shell(&format!("rm -rf {}", self.data()))
    }

    /// Copies the disk as it is at one instant. The node may be running.
    pub fn take_image(&self) -> Result<()> {
        self.freeze()?;
        shell(&format!("rm -rf {0}.old; cp -a {1} {0}.old", self.root, self.data()))?;
        self.thaw()
    }

    /// The node must be dead.
    pub fn restore_image(&self) -> Result<()> {
        shell(&format!("cp -a {0}.old/. {1}; rm -rf {0}.old; sync -f {1}", self.root, self.data()))
    }

    /// Takes all the room that the node has not taken yet.
    pub fn fill(&self) -> Result<()> {
        let (ballast, mut size) = (File::create(format!("{}/ballast", self.root))?, 0);
        for step in [64 << 20, 1 << 20, 4 << 10] {
            while fallocate(&ballast, FallocateFlags::empty(), size, step).is_ok() {
                size += step;
            }
        }
        Ok(())
    }

    pub fn make_room(&self) -> Result<()> {
        Ok(fs::remove_file(format!("{}/ballast", self.root))?)
    }

    /// Flips bits anywhere in the node's store. The node must not be writing.
    pub fn flip_bits(&self, count: usize, rng: &mut impl Rng) -> Result<()> {
        let file = File::options().read(true).write(true).open(self.store()?)?;
        for _ in 0..count {
            flip(&file, rng.random_range(0..file.metadata()?.len()), rng.random_range(0..8))?;
        }
        Ok(file.sync_all()?)
    }

    /// Flips a bit in every sector that begins with these bytes, and says how many did.
    pub fn damage_sectors(&self, beginning: &[u8]) -> Result<usize> {
        let file = File::options().read(true).write(true).open(self.store()?)?;
        let found = self.find_sectors(beginning)?;
        found.iter().try_for_each(|offset| flip(&file, offset + 100, 0))?;
        file.sync_all()?;
        Ok(found.len())
    }

    /// The offset of each sector of the store that begins so.
    pub fn find_sectors(&self, beginning: &[u8]) -> Result<Vec<u64>> {
        let bytes = fs::read(self.store()?)?;
        let sectors = bytes.chunks(crate::SECTOR_BYTES).zip((0..).step_by(crate::SECTOR_BYTES));
        Ok(sectors.filter(|(sector, _)| sector.starts_with(beginning)).map(|it| it.1).collect())
    }

    /// The largest of the node's files.
    fn store(&self) -> Result<PathBuf> {
        let files = fs::read_dir(self.data())?.flatten();
        let largest = files.max_by_key(|file| file.metadata().map_or(0, |it| it.len()));
        Ok(largest.context("the node has no files")?.path())
    }

    /// Ends a freeze if there is one, since a node cannot die while it waits for its disk.
    pub fn release(&self) {
        if self.mounted {
            self.thaw().ok();
        }
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        if self.mounted {
            shell(&format!("umount --lazy {}", self.root)).ok();
        }
    }
}

fn flip(file: &File, offset: u64, bit: u8) -> Result<()> {
    let mut byte = [0];
    file.read_exact_at(&mut byte, offset)?;
    Ok(file.write_all_at(&[byte[0] ^ 1 << bit], offset)?)
}
