//! Files that are written past the page cache.

use std::fs::File;
use std::io::{self, Write};
use std::path::Path;

use anyhow::{Context, Result};
use parvol_io::Buffer;
use rand::RngCore;
use rustix::fs::{Mode, OFlags};
use rustix::io::Errno;

/// Before Linux 6.6 tmpfs refuses direct I/O, and has no disk to bypass.
pub fn open(path: &Path, flags: OFlags) -> io::Result<File> {
    let open = |direct| {
        let flags = flags | direct | OFlags::WRONLY | OFlags::CREATE | OFlags::CLOEXEC;
        rustix::fs::open(path, flags, Mode::RUSR | Mode::WUSR)
    };
    let opened =
        open(OFlags::DIRECT).or_else(|it| if it == Errno::INVAL { open(OFlags::empty()) } else { Err(it) });
    Ok(opened?.into())
}

/// Not zeroes, which a virtual disk may not store.
pub fn random_buffer(len: usize) -> Buffer {
    let mut buffer = Buffer::zeroed(len);
    rand::rng().fill_bytes(&mut buffer);
    buffer
}

/// Makes a file of whole mebibytes with every block written, so that later writes allocate nothing.
pub fn write_file(path: &Path, bytes: u64) -> Result<()> {
    let write = || {
        let (mut file, buffer) = (open(path, OFlags::TRUNC)?, random_buffer(1 << 20));
        (0..bytes.div_ceil(1 << 20)).try_for_each(|_| file.write_all(&buffer))?;
        file.sync_all()
    };
    write().with_context(|| format!("cannot write {}", path.display()))
}
