//! Grows a device and its mounted file system after their volume.

use std::path::{Path, PathBuf};
use std::sync::Once;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use tracing::{info, warn};

use crate::tool::{BTRFS, RESIZE2FS, XFS_GROWFS, run};
use crate::{Device, DeviceNode, Driver, FileSystemId, fuse, kernel};

/// Requests that took longer than this have met a stall, which later ones may still be in.
const STALL: Duration = Duration::from_secs(5);

/// The work waits for I/O, so it has a thread of its own. Dropping this waits for that, which must happen before
/// the device is given back.
pub struct Growth {
    target: Target,
    wanted_bytes: Option<u64>,
    /// Where the device's backlog ended at some time since that was wanted.
    backlog_end: Option<(u64, Instant)>,
    stall_notice: Once,
    worker: Option<JoinHandle<()>>,
}

#[derive(Clone)]
struct Target {
    driver: Driver,
    device: DeviceNode,
    point: PathBuf,
    kind: Option<String>,
}

impl Growth {
    /// `kind` is the type of the file system at `point`, or `None` if that must keep its size. The volume may have
    /// grown while it was not mounted, so the file system is grown once before this returns.
    pub fn begin(driver: Driver, device: &dyn Device, point: &Path, kind: Option<String>) -> Self {
        let target = Target { driver, device: device.node().clone(), point: point.to_owned(), kind };
        if let Err(error) = target.grow_file_system() {
            warn!("{} may be smaller than its volume: {error:#}", point.display());
        }
        Self { target, wanted_bytes: None, backlog_end: None, stall_notice: Once::new(), worker: None }
    }

    pub(crate) fn request(&mut self, size_bytes: u64) {
        self.wanted_bytes = Some(size_bytes);
    }

    /// Starts what has been requested, once the last growth has ended and no I/O is stalled. `point` is where the mount is now.
    pub(crate) fn advance(&mut self, point: PathBuf, device: &dyn Device) {
        if let Some(size_bytes) = self.wanted_bytes
            && !self.is_running()
            && self.is_io_flowing(device)
        {
            (self.wanted_bytes, self.stall_notice) = (None, Once::new());
            let target = Target { point, ..self.target.clone() };
            match thread::Builder::new().name("growth".into()).spawn(move || target.grow(size_bytes)) {
                Ok(worker) => self.worker = Some(worker),
                Err(_) => self.request(size_bytes),
            }
        }
    }

    /// Whether the requests of a recent moment have all been answered. A busy device may never be without any.
    fn is_io_flowing(&mut self, device: &dyn Device) -> bool {
        let backlog = device.backlog();
        self.backlog_end.get_or_insert((backlog.end, Instant::now()));
        let answered = self.backlog_end.take_if(|(end, _)| backlog.start >= *end);
        if self.backlog_end.is_some_and(|(_, since)| since.elapsed() >= STALL) {
            self.stall_notice
                .call_once(|| warn!("{} will grow once its I/O goes on", device.path().display()));
        }
        answered.is_some_and(|(_, since)| since.elapsed() < STALL)
    }

    pub(crate) fn is_running(&self) -> bool {
        self.worker.as_ref().is_some_and(|worker| !worker.is_finished())
    }
}

impl Drop for Growth {
    fn drop(&mut self) {
        self.worker.take().map(JoinHandle::join);
    }
}

/// Grows the ext4 or XFS that is mounted there to the size that its device has now. It waits for the device's I/O.
pub fn grow_mounted(point: &Path) -> Result<()> {
    const XFS_SUPER_MAGIC: i64 = 0x5846_5342;
    let mounted =
        FileSystemId::at(point)?.with_context(|| format!("no volume is mounted at {}", point.display()))?;
    let kind = if rustix::fs::statfs(point)?.f_type == XFS_SUPER_MAGIC { "xfs" } else { "ext4" };
    grow_file_system(kind, &DeviceNode::new(mounted.device()), point)
}

impl Target {
    fn grow(&self, size_bytes: u64) {
        let grown = if self.kind.is_some() { &self.point } else { self.device.path() }.display();
        match self.grow_device(size_bytes).and_then(|()| self.grow_file_system()) {
            Ok(()) => info!("{grown} has grown with its volume, to {size_bytes} bytes"),
            Err(error) => {
                warn!("{grown} has not grown with its volume, and the next mount tries again: {error:#}")
            }
        }
    }

    fn grow_device(&self, size_bytes: u64) -> Result<()> {
        match self.driver {
            Driver::Nbd => kernel::resize(&self.device, size_bytes)?,
            Driver::Fuse => fuse::resize(&self.device)?,
        }
        ensure!(
            self.device.size_bytes()? >= size_bytes,
            "this kernel has kept the size of {}",
            self.device.path().display()
        );
        Ok(())
    }

    fn grow_file_system(&self) -> Result<()> {
        self.kind.iter().try_for_each(|kind| grow_file_system(kind, &self.device, &self.point))
    }
}

fn grow_file_system(kind: &str, device: &DeviceNode, point: &Path) -> Result<()> {
    match kind {
        "ext2" | "ext3" | "ext4" => device.run(RESIZE2FS.command()?.arg(device.path()))?,
        "xfs" => run(XFS_GROWFS.command()?.arg("-d").arg(point))?,
        "btrfs" => run(BTRFS.command()?.args(["filesystem", "resize", "max"]).arg(point))?,
        other => bail!("parvol cannot grow {other}; use that file system's own tool"),
    };
    Ok(())
}
