//! Gives the space of deleted files back to the cluster. The system's weekly `fstrim` sees only what `/etc/fstab` lists.
//!
//! A loop device serves nothing else during a trim. So a *pass* over the file system takes one short step at each call,
//! and leaves out small holes, of which there can be very many. And since a trim would wait for a chunk without a majority, each
//! step first reads from all its chunks: a read that waits holds up nothing (C7). `journal/trimming-mounts.md` has the alternatives.

use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use anyhow::Result;
use parvol_types::Range;
use parvol_types::limits::{MIB, MIN_CHUNK_BYTES, SECTOR_BYTES};
use tracing::warn;

use crate::DeviceNode;
use crate::tool::{DD, FSTRIM, SH, SYNC};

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
    /// What the next step of the present pass trims. The last step has read from its chunks.
    next: Option<Range>,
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
            next: None,
            step: None,
            has_warned: false,
        })
    }

    /// Starts a step if one is due and the last has ended. `point` is where the mount is now.
    pub(crate) fn advance(&mut self, point: &Path) {
        if let Err(error) = self.try_advance(point) {
            self.next = None;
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
        let (mut command, offset) = if let Some(range) = self.next {
            let mut fstrim = FSTRIM.command()?;
            fstrim.args([format!("--offset={}", range.offset), format!("--length={}", range.len)]);
            fstrim.arg(format!("--minimum={LEAST_HOLE_BYTES}"));
            (fstrim, range.end())
        } else if self.peak_bytes - used_bytes >= FREED_BYTES || self.began.elapsed() >= LONGEST_REST {
            (self.peak_bytes, self.began) = (used_bytes, Instant::now());
            // ext4 can trim what a file had only once its journal has committed, which syncing a directory brings about.
            (SYNC.command()?, 0)
        } else {
            return Ok(());
        };
        command.arg(point);
        self.next = step_at(offset, space.f_blocks * space.f_frsize, self.device.size_bytes()?);
        if let Some(next) = self.next {
            command = self.then_read(&command, next)?;
        }
        self.step = Some(self.device.spawn(&mut command)?);
        Ok(())
    }

    /// Runs `first`, and then reads a sector from each chunk of a range. The reads do not keep the mount busy.
    fn then_read(&self, first: &Command, range: Range) -> Result<Command> {
        const SCRIPT: &str = r#"dd=$1 at=$2 last=$3 stride=$4; shift 4; "$@"
            probe() { "$dd" if="$0" of=/dev/null iflag=direct skip=$1 count=1 status=none; }
            while [ $at -lt $last ]; do probe $at; at=$((at + stride)); done; probe $last"#;
        let mut shell = SH.command()?;
        shell.args(["-ec", SCRIPT]).arg(self.device.path()).arg(DD.find()?);
        shell
            .args([range.offset, range.end() - 1, MIN_CHUNK_BYTES].map(|it| (it / SECTOR_BYTES).to_string()));
        shell.arg(first.get_program()).args(first.get_args());
        Ok(shell)
    }
}

/// What the step that begins here trims. A file system's size leaves out its own structures, so the last takes all the rest.
fn step_at(offset: u64, file_system_bytes: u64, device_bytes: u64) -> Option<Range> {
    let end = if offset + STEP_BYTES < file_system_bytes { offset + STEP_BYTES } else { device_bytes };
    (offset < file_system_bytes.min(end)).then(|| Range::new(offset, end - offset))
}
