//! A file on a mounted volume of 200 chunks, with an equal part in each chunk.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result};
use parvol_testbed::{Dev, Process};
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};

pub const CHUNKS: u64 = 200;
const MIB: u64 = 1 << 20;
const LEAST_CHUNK_BYTES: u64 = 64 * MIB;

/// Creates and mounts the volume. `encrypt` is that option, or empty. Gives the path of the file, and the mount.
pub fn create_file(
    dev: &Dev,
    name: &str,
    encrypt: &str,
    file_bytes: u64,
    scratch: &Path,
) -> Result<(String, Process)> {
    let chunk_bytes = (2 * file_bytes / CHUNKS).next_multiple_of(LEAST_CHUNK_BYTES);
    dev.ask(&format!(
        "volume create {name} {encrypt} --size={} --chunk-size={chunk_bytes}",
        CHUNKS * chunk_bytes
    ))?;
    // Always through FUSE, which every kernel has, so that figures from different machines compare.
    let (mut command, point) =
        (dev.command(&format!("mount {name} --driver fuse --format")), scratch.join(name));
    let mut mount = Process::start(command.arg(&point), &point.with_extension("log"))?.with_grace();
    mount.await_that("the volume is mounted", |it| it.log().contains("is mounted at"))?;
    let path = point.join("data");
    scatter(&File::create(&path)?, file_bytes).context("cannot spread the file over the volume")?;
    Ok((path.display().to_string(), mount))
}

/// A file system would put a small file in a few chunks. So this one takes nearly all the room, and then has evenly
/// spaced parts cut out.
fn scatter(file: &File, file_bytes: u64) -> Result<()> {
    let room = fstatvfs(file)?;
    let parts = 2 * CHUNKS;
    let stride = room.f_bfree * room.f_frsize / 100 * 99 / parts / 4096 * 4096;
    // No page is split.
    let kept = file_bytes.div_ceil(parts).next_multiple_of(64 << 10);
    fallocate(file, FallocateFlags::empty(), 0, parts * stride)?;
    for part in 1..parts {
        fallocate(file, FallocateFlags::COLLAPSE_RANGE, part * kept, stride - kept)?;
    }
    file.set_len(file_bytes)?;
    Ok(file.sync_all()?)
}
