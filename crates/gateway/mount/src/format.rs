//! Makes a file system in such a way that an interruption leaves either all of it, or a volume that says so.
//!
//! `mkfs` writes to a sparse image in memory, which is then copied. Both file systems have their superblock in the first
//! 4 KiB. That block gets a [mark](FormatMark) before each batch of other blocks, and its real contents last.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use parvol_gateway::format_mark::{BATCH_BLOCKS, BLOCK_BYTES, FormatMark};
use rustix::fs::{MemfdFlags, OFlags, SeekFrom, memfd_create, seek};
use rustix::io::Errno;

use crate::Device;
use crate::filesystem::flush;
use crate::tool::{MKFS, MKFS_XFS, Tool};

/// A file system that can be made.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Format {
    /// ext4.
    Ext4,
    /// XFS.
    Xfs,
}

impl Format {
    /// Its type, as `mount` takes it.
    pub fn kind(self) -> &'static str {
        match self {
            Self::Ext4 => "ext4",
            Self::Xfs => "xfs",
        }
    }

    /// Says what is missing for [`Self::make`].
    pub fn check(self) -> Result<()> {
        self.mkfs().0.find().map(drop)
    }

    /// The device must be blank.
    pub fn make(self, device: &dyn Device, size_bytes: u64) -> Result<()> {
        // The programs inherit it.
        let image = File::from(memfd_create("parvol-image", MemfdFlags::empty())?);
        image.set_len(size_bytes)?;
        let (path, (mkfs, options), node) =
            (format!("/proc/self/fd/{}", image.as_raw_fd()), self.mkfs(), device.node());
        let copy = |flag: Option<&str>| {
            let mut child = Command::new("/proc/self/exe");
            parvol_io::block_stop_signals(&mut child);
            node.run(child.arg0("parvol").args(["mount-format", &path]).arg(device.path()).args(flag))
        };
        node.run(mkfs.command()?.args(options.split(' ')).arg(&path))?;
        copy(None)?;
        flush(device)?;
        copy(Some("--finish"))?;
        // A gateway that has started meanwhile has inherited it too.
        Ok(image.set_len(0)?)
    }

    fn mkfs(self) -> (Tool, &'static str) {
        match self {
            // Unless it is told that they are zero already, ext4 writes out its inode tables behind the
            // database's back: 32 GiB for a volume of 2 TiB.
            Self::Ext4 => (MKFS, "-q -b 4096 -e remount-ro -E nodiscard,assume_storage_prezeroed=1"),
            Self::Xfs => (MKFS_XFS, "-q -K -s size=4096"),
        }
    }
}

/// Marks the device, and copies all but the image's first block. It waits for the device's I/O.
pub fn begin_copy(image: &Path, device: &Path) -> Result<()> {
    let (image, cached) = (File::open(image)?, File::options().write(true).open(device)?);
    let (mut offset, mut mark) = (BLOCK_BYTES as u64, FormatMark::default());
    loop {
        let batch = next_batch(&image, &mut offset)?;
        mark.announce(&batch);
        write_first_block(device, &mark.encode())?;
        if batch.is_empty() {
            return Ok(());
        }
        batch.iter().try_for_each(|(offset, block)| cached.write_all_at(block, *offset))?;
        cached.sync_data()?;
    }
}

/// The next blocks that are not zero, with their offsets.
fn next_batch(image: &File, offset: &mut u64) -> Result<Vec<(u64, Vec<u8>)>> {
    let mut batch = Vec::new();
    while batch.len() < BATCH_BLOCKS {
        let start = match seek(image, SeekFrom::Data(*offset)) {
            Err(Errno::NXIO) => break,
            start => start?,
        };
        *offset = image.metadata()?.len().min(start + BLOCK_BYTES as u64);
        let mut block = vec![0; (*offset - start) as usize];
        image.read_exact_at(&mut block, start)?;
        if block.iter().any(|&byte| byte != 0) {
            batch.push((start, block));
        }
    }
    Ok(batch)
}

/// Copies the first block. It waits for the device's I/O.
pub fn finish_copy(image: &Path, device: &Path) -> Result<()> {
    let mut first = [0; BLOCK_BYTES];
    File::open(image)?.read_exact_at(&mut first, 0)?;
    write_first_block(device, &first)
}

/// Past the page cache, which may cut a block into several requests.
fn write_first_block(device: &Path, bytes: &[u8; BLOCK_BYTES]) -> Result<()> {
    #[repr(align(4096))]
    struct Aligned([u8; BLOCK_BYTES]);

    let block = Aligned(*bytes);
    let flags = (OFlags::DIRECT | OFlags::DSYNC).bits() as i32;
    Ok(File::options().write(true).custom_flags(flags).open(device)?.write_all_at(&block.0, 0)?)
}
