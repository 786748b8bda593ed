//! Gives the space of deleted files back to the cluster. The system's weekly `fstrim` sees only what `/etc/fstab` lists.
//!
//! A loop device serves nothing else during a trim. So a *pass* over the file system takes one short step at each call,
//! and leaves out small holes, of which there can be very many. `journal/trimming-mounts.md` has the alternatives.

use std::path::Path;
use std::process::Child;
use std::time::{Duration, Instant};

use anyhow::Result;
use parvol_types::limits::MIB;
use tracing::warn;

use crate::DeviceNode;
use crate::tool::{FSTRIM, SYNC};

/// A pass begins once the use has fallen this far below its peak.
const FREED_BYTES: u64 = 64 * MIB;
/// It also begins after this long, for files that were replaced, or that came and went between two looks.
const LONGEST_REST: Duration = Duration::from_secs(24 * 60 * 60);
const STEP_BYTES: u64 = 1024 * MIB;
const LEAST_HOLE_BYTES: u64 = MIB;

/// Trims one mounted file system.
pub struct Trimmer {
    device: DeviceNode,
    /// The most that has been in use since the last pass began.
    peak_bytes: u64,
    began: Instant,
    /// Where the present pass goes on.
    offset: Option<u64>,
    step: Option<Child>,
    has_warned: bool,
}

impl Trimmer {
    /// Gives `None` if these options of `mount -o` have settled the matter. btrfs trims by itself.
    pub fn new(device: &DeviceNode, kind: &str, options: Option<&str>) -> Option<Self> {
        let is_settled =
            options.unwrap_or_default().split(',').any(|it| matches!(it, "discard" | "nodiscard"));
        (matches!(kind, "ext4" | "xfs") && !is_settled).then(|| Self {
            device: device.clone(),
            peak_bytes: 0,
            began: Instant::now(),
            offset: None,
            step: None,
            has_warned: false,
        })
    }

    /// Starts a step if one is due and the last has ended. `point` is where the mount is now.
    pub(crate) fn advance(&mut self, point: &Path) {
        if let Err(error) = self.try_advance(point) {
            self.offset = None;
            if !std::mem::replace(&mut self.has_warned, true) {
                warn!("deleted files in {} keep their space until `fstrim`: {error:#}", point.display());
            }
        }
    }

    fn try_advance(&mut self, point: &Path) -> Result<()> {
        if self.step.as_mut().is_some_and(|step| matches!(step.try_wait(), Ok(None))) {
            return Ok(());
        }
        if let Some(step) = self.step.take() {
            let output = step.wait_with_output()?;
            anyhow::ensure!(output.status.success(), crate::tool::line(&output.stderr));
        }
        let space = rustix::fs::statvfs(point)?;
        let used_bytes = space.f_blocks.saturating_sub(space.f_bfree) * space.f_frsize;
        self.peak_bytes = self.peak_bytes.max(used_bytes);
        let mut command = if let Some(offset) = self.offset {
            // A file system's size leaves out its own structures, so the last step takes all the rest.
            self.offset = Some(offset + STEP_BYTES).filter(|&next| next < space.f_blocks * space.f_frsize);
            let mut fstrim = FSTRIM.command()?;
            fstrim.args([format!("--offset={offset}"), format!("--minimum={LEAST_HOLE_BYTES}")]);
            fstrim.args(self.offset.map(|_| format!("--length={STEP_BYTES}")));
            fstrim
        } else if self.peak_bytes - used_bytes >= FREED_BYTES || self.began.elapsed() >= LONGEST_REST {
            (self.peak_bytes, self.began, self.offset) = (used_bytes, Instant::now(), Some(0));
            // ext4 can trim what a file had only once its journal has committed, which syncing a directory brings about.
            SYNC.command()?
        } else {
            return Ok(());
        };
        self.step = Some(self.device.spawn(command.arg(point))?);
        Ok(())
    }
}
