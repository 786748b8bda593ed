//! Makes a file system in such a way that an interruption leaves either all of it, or a volume that says so.
//!
//! `mkfs` writes to a sparse image in memory, which is then copied. Both file systems have their superblock in the first
//! 4 KiB. That block gets a [mark](MARK) before anything else is written and its real contents last, each in one write,
//! which is atomic (C4).

use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;

use anyhow::Result;
use rustix::fs::{MemfdFlags, OFlags, SeekFrom, memfd_create, seek};
use rustix::io::Errno;

use crate::Device;
use crate::filesystem::flush;
use crate::tool::{BLKDISCARD, DD, MKFS, MKFS_XFS, Tool};

const BLOCK_BYTES: usize = 4096;
const COPY_BYTES: u64 = 1 << 20;
/// It is stored, so it must not change.
const MARK: &str = "parvol found this volume blank, and has not finished making a file system on it.";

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

    /// The device must be blank, unless it [`is_unfinished`].
    pub fn make(self, device: &dyn Device, size_bytes: u64, is_blank: bool) -> Result<()> {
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
        if !is_blank {
            node.run(BLKDISCARD.command()?.arg(format!("--offset={BLOCK_BYTES}")).arg(device.path()))?;
        }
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

/// Whether the device holds only what an interrupted [`Format::make`] has left.
pub fn is_unfinished(device: &dyn Device) -> Result<bool> {
    let (mut dd, source) = (DD.command()?, format!("if={}", device.path().display()));
    let first = device.node().run(dd.args([&source, "iflag=direct", "bs=4096", "count=1", "status=none"]))?;
    Ok(first.trim_end_matches('\0') == MARK)
}

/// Marks the device, and copies all but the image's first block. It waits for the device's I/O.
pub fn begin_copy(image: &Path, device: &Path) -> Result<()> {
    write_first_block(device, MARK.as_bytes())?;
    let (image, device) = (File::open(image)?, File::options().write(true).open(device)?);
    let (mut offset, mut buffer) = (BLOCK_BYTES as u64, Vec::new());
    loop {
        offset = match seek(&image, SeekFrom::Data(offset)) {
            Err(Errno::NXIO) => return Ok(device.sync_data()?),
            start => start?,
        };
        buffer.resize((seek(&image, SeekFrom::Hole(offset))? - offset).min(COPY_BYTES) as usize, 0);
        image.read_exact_at(&mut buffer, offset)?;
        for block in buffer.chunks(BLOCK_BYTES) {
            if block.iter().any(|&byte| byte != 0) {
                device.write_all_at(block, offset)?;
            }
            offset += block.len() as u64;
        }
    }
}

/// Copies the first block. It waits for the device's I/O.
pub fn finish_copy(image: &Path, device: &Path) -> Result<()> {
    let mut first = [0; BLOCK_BYTES];
    File::open(image)?.read_exact_at(&mut first, 0)?;
    write_first_block(device, &first)
}

/// Past the page cache, which may cut a block into several requests.
fn write_first_block(device: &Path, bytes: &[u8]) -> Result<()> {
    #[repr(align(4096))]
    struct Aligned([u8; BLOCK_BYTES]);

    let mut block = Aligned([0; BLOCK_BYTES]);
    block.0[..bytes.len()].copy_from_slice(bytes);
    let flags = (OFlags::DIRECT | OFlags::DSYNC).bits() as i32;
    Ok(File::options().write(true).custom_flags(flags).open(device)?.write_all_at(&block.0, 0)?)
}
