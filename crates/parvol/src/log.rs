//! Output that cannot stop a role: the log, and the line with which a gateway says that it is ready.
//!
//! A write to a terminal, a pipe or a file can block for ever, so one thread makes them all. Whoever logs waits a moment
//! for that thread, which keeps a crash from losing the last lines. Once that wait has run out, nobody waits again until
//! the thread has caught up. Lines are queued meanwhile, and counted and dropped when the queue is full.

use std::backtrace::Backtrace;
use std::collections::VecDeque;
use std::io::{self, Write};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::Duration;
use std::{mem, panic, thread};

use tracing::{Level, warn};

const LINE_WAIT: Duration = Duration::from_millis(10);
const EXIT_WAIT: Duration = Duration::from_secs(1);
const QUEUED_LINES: usize = 20_000;

static QUEUE: Mutex<Queue> =
    Mutex::new(Queue { lines: VecDeque::new(), is_busy: false, is_behind: false, dropped: 0 });
static CHANGED: Condvar = Condvar::new();

struct Queue {
    lines: VecDeque<(Stream, Vec<u8>)>,
    /// Whether a line is queued or being written.
    is_busy: bool,
    /// Whether a wait has run out since the thread was last idle.
    is_behind: bool,
    dropped: u64,
}

/// A standard stream whose writes return soon and never fail. Each write should be whole lines.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stream {
    /// Nothing is dropped from it, so it is only for a few lines.
    Stdout,
    Stderr,
}

impl Write for Stream {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut queue = lock();
        if *self == Self::Stderr && queue.lines.len() >= QUEUED_LINES {
            queue.dropped += 1;
            return Ok(line.len());
        }
        queue.lines.push_back((*self, line.to_vec()));
        queue.is_busy = true;
        CHANGED.notify_all();
        if !queue.is_behind {
            wait_until_written(queue, LINE_WAIT);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn start(level: Level) -> io::Result<()> {
    thread::Builder::new().name("log".into()).spawn(write_lines)?;
    tracing_subscriber::fmt().with_writer(|| Stream::Stderr).with_max_level(level).with_target(false).init();
    // The default hook would block on the stream, and leave the process hung where it should crash.
    panic::set_hook(Box::new(|panic| {
        let name = thread::current().name().unwrap_or("<unnamed>").to_owned();
        let report = format!("thread '{name}' {panic}\n{}\n", Backtrace::capture());
        Stream::Stderr.write_all(report.as_bytes()).ok();
        finish();
        if !crate::process::is_panic_contained() && !parvol_io::is_disk_worker() {
            std::process::abort();
        }
    }));
    Ok(())
}

/// Gives the queued lines a last chance before the process exits.
pub fn finish() {
    wait_until_written(lock(), EXIT_WAIT);
}

fn lock() -> MutexGuard<'static, Queue> {
    QUEUE.lock().expect("nothing panics under the lock")
}

fn wait_until_written(queue: MutexGuard<Queue>, limit: Duration) {
    let waited = CHANGED.wait_timeout_while(queue, limit, |queue| queue.is_busy);
    let (mut queue, _) = waited.expect("nothing panics under the lock");
    queue.is_behind = queue.is_busy;
}

fn write_lines() {
    loop {
        let mut queue = lock();
        if let Some((stream, line)) = queue.lines.pop_front() {
            drop(queue);
            // There is nowhere to report a full disk or a closed terminal.
            match stream {
                Stream::Stdout => io::stdout().write_all(&line).ok(),
                Stream::Stderr => io::stderr().write_all(&line).ok(),
            };
        } else if let dropped @ 1.. = mem::take(&mut queue.dropped) {
            drop(queue);
            warn!("{dropped} lines of this log were dropped, because it was not being read");
        } else {
            (queue.is_busy, queue.is_behind) = (false, false);
            CHANGED.notify_all();
            drop(CHANGED.wait_while(queue, |queue| !queue.is_busy));
        }
    }
}
