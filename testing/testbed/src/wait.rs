//! Waits that end when the run is interrupted.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use crate::tail;

pub const POLL: Duration = Duration::from_millis(20);
/// How long a test waits for anything that is promised to happen by itself. It only turns a hang into a failure.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(90);
/// The same for a step of a benchmark, such as filling a database.
pub const STEP_TIMEOUT: Duration = Duration::from_secs(300);

static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

thread_local! {
    static LAST_SEEN: Cell<String> = Cell::default();
}

/// Keeps what a condition has looked at. A wait that times out shows the last such.
pub fn note_seen(what: String) {
    LAST_SEEN.set(what);
}

/// Turns Ctrl-C into an error of the next wait, so that everything is cleaned up.
pub fn catch_signals() -> Result<()> {
    for signal in [SIGHUP, SIGINT, SIGTERM] {
        signal_hook::flag::register(signal, INTERRUPTED.clone())?;
    }
    Ok(())
}

/// Makes every wait fail from now on, so that the run unwinds.
pub fn interrupt() {
    INTERRUPTED.store(true, Ordering::Relaxed);
}

/// Waits for something that should take seconds.
pub fn wait_until(what: &str, condition: impl FnMut() -> Result<bool>) -> Result<()> {
    wait_within(STEP_TIMEOUT, what, condition)
}

/// Waits for something that has a limit of its own.
pub fn wait_within(limit: Duration, what: &str, mut condition: impl FnMut() -> Result<bool>) -> Result<()> {
    let start = Instant::now();
    LAST_SEEN.take();
    while !condition().with_context(|| format!("waiting until {what}"))? {
        let seen = LAST_SEEN.take();
        let ending = if seen.is_empty() { "" } else { ", and last saw:\n" };
        ensure!(start.elapsed() < limit, "waited {limit:?} in vain until {what}{ending}{}", tail(&seen));
        pass((start.elapsed() / 10).clamp(Duration::from_millis(1), POLL))?;
    }
    Ok(())
}

/// Lets time pass, unless the run is interrupted.
pub fn pass(time: Duration) -> Result<()> {
    let end = Instant::now() + time;
    loop {
        ensure!(!INTERRUPTED.load(Ordering::Relaxed), "interrupted");
        match end.checked_duration_since(Instant::now()) {
            Some(left) => thread::sleep(left.min(POLL)),
            None => return Ok(()),
        }
    }
}
