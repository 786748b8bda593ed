//! Where files lie on the volume.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result};

pub const BLOCK_BYTES: u64 = 4096;

/// A piece of a file that is contiguous on the volume.
pub struct Extent {
    pub file_offset: u64,
    pub bytes: u64,
}

/// By their offsets on the volume.
pub type Extents = BTreeMap<u64, Extent>;

/// Leaves out what has no place yet, rather than sync a file that is in use.
///
/// ext4 also ends an extent where written blocks meet unwritten ones; such neighbours are joined.
pub fn locate(file: &Path) -> Result<Vec<(u64, Extent)>> {
    let listing = parvol_testbed::run(Command::new("/usr/sbin/filefrag").args(["-v", "-b4096"]).arg(file))?;
    let mut extents: Vec<(u64, Extent)> = Vec::new();
    for line in listing.lines().filter(|line| line.contains("..") && !line.contains("unknown_loc")) {
        // Its number, its first and last block in the file and on the device, and its length.
        let fields = line.split([':', '.', ' ']).filter_map(|field| field.parse::<u64>().ok());
        let fields: Vec<_> = fields.map(|blocks| blocks * BLOCK_BYTES).collect();
        let &[_, file_offset, _, at, _, bytes] = fields.first_chunk().context("filefrag has changed")?;
        match extents.last_mut() {
            Some((start, last))
                if (*start + last.bytes, last.file_offset + last.bytes) == (at, file_offset) =>
            {
                last.bytes += bytes;
            }
            _ => extents.push((at, Extent { file_offset, bytes })),
        }
    }
    Ok(extents)
}

pub fn files(path: &Path) -> Result<Vec<PathBuf>> {
    if !path.is_dir() {
        return Ok(vec![path.to_owned()]);
    }
    Ok(path.read_dir()?.map(|entry| files(&entry?.path())).collect::<Result<Vec<_>>>()?.concat())
}
