//! What a volume is compared with.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use parvol_mount::{Device, Driver, Mount};
use parvol_testbed::{Process, run};

use crate::site::{MountPoint, Site};

/// A directory on the disk itself.
pub fn directory(site: &Site) -> Result<MountPoint> {
    let directory = site.disk.path().join("local");
    fs::create_dir(&directory)?;
    MountPoint::showing(site, &directory)
}

/// One written file on that disk, served by qemu-nbd and mounted as a volume would be. Like a volume,
/// it answers a write when that is durable.
pub fn mounted_file(site: &Site) -> Result<MountedExport> {
    let (file, socket) = (site.disk.path().join("file"), site.fresh("socket"));
    let (target, count) = (format!("of={}", file.display()), format!("count={}", site.disk_mib()));
    run(Command::new("dd").args(["if=/dev/zero", &target, "bs=1M", &count, "oflag=direct", "conv=fsync"]))?;

    let mut qemu = Command::new("qemu-nbd");
    qemu.args(["--format=raw", "--cache=directsync", "--aio=io_uring", "--shared=8", "--socket"]);
    MountedExport::new(site, qemu.arg(&socket).arg(&file), &socket)
}

/// A new file system on another program's NBD export.
pub struct MountedExport {
    pub path: PathBuf,
    // Taken down in this order.
    _mount: Mount,
    pub device: Box<dyn Device>,
    _server: Process,
}

impl MountedExport {
    /// `server` must listen at `socket`, and its export must hold only zeroes.
    pub fn new(site: &Site, server: &mut Command, socket: &Path) -> Result<Self> {
        let mut server = Process::start(server, &site.fresh("export.log"))?;
        server.await_that("the NBD server listens", |_| socket.exists())?;
        let (device, path) = (Driver::Fuse.connect(socket)?, site.fresh("mount"));
        parvol_mount::format(&*device)?;
        fs::create_dir(&path)?;
        let mount = Mount::new(&*device, "ext4", &path, Some(&site.options.mount_options))?;
        Ok(Self { path, _mount: mount, device, _server: server })
    }
}
