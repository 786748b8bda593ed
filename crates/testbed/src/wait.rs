//! Waits that end when the run is interrupted.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

pub const POLL: Duration = Duration::from_millis(20);
/// Far longer than any step takes. It only turns a hang into a failure.
pub const LIMIT: Duration = Duration::from_secs(300);

static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Turns Ctrl-C into an error of the next wait, so that everything is cleaned up.
pub fn catch_signals() -> Result<()> {
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, INTERRUPTED.clone())?;
    }
    Ok(())
}

/// Waits for something that should take seconds.
pub fn wait_until(what: &str, condition: impl FnMut() -> Result<bool>) -> Result<()> {
    wait_within(LIMIT, what, condition)
}

/// Waits for something that has a limit of its own.
pub fn wait_within(limit: Duration, what: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    while !condition().with_context(|| format!("waiting until {what}"))? {
        ensure!(start.elapsed() < limit, "gave up waiting until {what}");
        pass(POLL)?;
    }
    Ok(())
}

/// Lets a load run.
pub fn pass(time: Duration) -> Result<()> {
    let start = Instant::now();
    while start.elapsed() < time {
        ensure!(!INTERRUPTED.load(Ordering::Relaxed), "interrupted");
        thread::sleep(POLL);
    }
    Ok(())
}
