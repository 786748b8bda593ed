//! A volume writes each request wholly or not at all (C4). That keeps a page whole only if the page
//! arrives in one request, so this compares the gateway's trace with where the pages lie.

use std::fs::File;
use std::path::Path;
use std::process::Command;

use anyhow::{Result, ensure};
use clap::Args;
use rustix::fs::{FallocateFlags, fallocate};

use crate::cluster::Cluster;
use crate::database::Database;
use crate::engine::{Commits, Engine};
use crate::extents::{BLOCK_BYTES, Extents, files, locate};
use crate::site::Site;

#[derive(Args)]
pub struct Options {
    /// How long the load runs
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u64).range(1..=240))]
    seconds: u64,
    /// Make ext4 with bigalloc and clusters of 16 KiB, so that no page lies in two places
    #[arg(long)]
    bigalloc: bool,
    /// Leave the database only scattered free space, as on a file system that has aged
    #[arg(long)]
    fragment: bool,
}

pub fn run(site: &Site, engine: &dyn Engine, options: &Options) -> Result<()> {
    let cluster = Cluster::start(site, "10G")?;
    if options.bigalloc {
        cluster.run_on_image(Command::new("/sbin/mkfs.ext4").args(["-b4096", "-Obigalloc", "-C16384"]))?;
    }
    let host = cluster.mount("--format --log trace")?;
    if options.fragment {
        fragment(host.path())?;
    }
    Database::create(site, engine, host.path())?;
    let database = Database::start(site, engine, host.path(), Commits::Durable)?;
    let (data, before) = (database.home.data.clone(), host.process.log().len());
    parvol_testbed::run(&mut engine.timed_load(&database.home, options.seconds))?;
    database.stop()?;
    rustix::fs::syncfs(File::open(&data)?)?;

    let mut extents = Extents::new();
    for file in files(&data)?.into_iter().filter(|file| engine.holds_pages(file)) {
        extents.extend(locate(&file)?);
    }
    let (page, trace) = (engine.page_bytes(), host.unmount()?);
    let (mut whole, mut cut) = (0, 0);
    for (offset, bytes) in trace[before..].lines().filter_map(request) {
        for (start, end) in in_files(&extents, offset, bytes) {
            whole += (end / page).saturating_sub(start.div_ceil(page));
            // Of the pieces of a page, only one begins with it.
            cut += u64::from(end % page != 0 && end - end % page >= start);
        }
    }
    ensure!(whole > 0, "no page was seen in the trace");
    let scattered = extents.values().filter(|extent| extent.file_offset % page != 0).count();
    println!(
        "{}: {whole} page writes came in one request and {cut} in several; {scattered} pages lie in two places",
        engine.name()
    );
    Ok(())
}

/// Takes all the free space, and gives it back in pieces of an odd number of blocks.
fn fragment(root: &Path) -> Result<()> {
    const STRIDE: u64 = 32 * BLOCK_BYTES;
    let file = File::create(root.join("ballast"))?;
    let free = rustix::fs::fstatvfs(&file)?;
    let bytes = free.f_bavail * free.f_frsize;
    fallocate(&file, FallocateFlags::empty(), 0, bytes)?;
    let punch = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
    for piece in 0..bytes / STRIDE {
        fallocate(&file, punch, piece * STRIDE, STRIDE - BLOCK_BYTES)?;
    }
    Ok(file.sync_all()?)
}

/// The offset and the length of a write in the trace.
fn request(line: &str) -> Option<(u64, u64)> {
    let (offset, bytes) = line.split_once("write offset=")?.1.split_once(" bytes=")?;
    Some((offset.parse().ok()?, bytes.parse().ok()?))
}

/// Where a request's parts begin and end in the files that they belong to.
fn in_files(extents: &Extents, offset: u64, bytes: u64) -> impl Iterator<Item = (u64, u64)> {
    let overlapping =
        extents.range(..offset + bytes).rev().take_while(move |(at, extent)| *at + extent.bytes > offset);
    overlapping.map(move |(&at, extent)| {
        let (start, end) = (offset.saturating_sub(at), extent.bytes.min(offset + bytes - at));
        (extent.file_offset + start, extent.file_offset + end)
    })
}
