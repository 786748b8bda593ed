//! A cluster of real processes whose networks and disks can be broken.
//!
//! All of it lives in a [`sandbox`], and paths are relative to that sandbox's directory.

pub(crate) mod admin;
pub(crate) mod cluster;
pub(crate) mod control;
pub(crate) mod disk;
pub(crate) mod etcd;
pub(crate) mod network;
pub(crate) mod process;
pub mod sandbox;
pub(crate) mod throttle;

use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};

/// How long anything may take that is promised to happen by itself. It is no measure of speed.
pub const PATIENCE: Duration = Duration::from_secs(90);

static INTERRUPTED: AtomicBool = AtomicBool::new(false);

/// Makes every wait fail from now on, so that the run unwinds.
pub fn interrupt() {
    INTERRUPTED.store(true, Ordering::Relaxed);
}

/// Lets time pass, unless the run is interrupted.
pub fn pass(time: Duration) -> Result<()> {
    let end = Instant::now() + time;
    loop {
        ensure!(!INTERRUPTED.load(Ordering::Relaxed), "interrupted");
        match end.checked_duration_since(Instant::now()) {
            Some(left) => thread::sleep(left.min(Duration::from_millis(50))),
            None => return Ok(()),
        }
    }
}

/// Waits until the condition holds, for at most [`PATIENCE`].
pub fn wait_for(what: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    let began = Instant::now();
    while !condition()? {
        ensure!(began.elapsed() < PATIENCE, "waited {PATIENCE:?} in vain until {what}");
        pass((began.elapsed() / 10).clamp(Duration::from_millis(1), Duration::from_millis(100)))?;
    }
    Ok(())
}
