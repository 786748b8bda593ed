//! Shuts a file system down before its device fails any request.
//!
//! In the other order a write can succeed that never reaches the volume: once a file's write-back has failed, Linux takes
//! direct writes to that file into the page cache, and reports success.
//!
//! A shutdown may itself wait for the device, so it runs in a child process, `parvol mount-evict`.

use std::cell::Cell;
use std::io::{self, Read};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::io::retry_on_intr;
use tracing::warn;

use crate::eviction::Eviction;
use crate::freezer::Freezer;
use crate::identity::FileSystemId;

/// A child that can start no thread waits for the device itself, once it has marked the file system as shut down.
const LONGEST_SILENCE: Timespec = Timespec { tv_sec: 5, tv_nsec: 0 };
/// The child prints a dot this often while it gets on.
const PROGRESS_EVERY: Duration = Duration::from_secs(1);
/// What it prints when the device may fail.
const DONE: [u8; 1] = *b"\n";

/// Shared by all who may close the kernel's connection, or disconnect the device.
pub struct Fence {
    state: Mutex<State>,
    freezer: Freezer,
}

#[derive(Default)]
struct State {
    /// The file system that has yet to be shut down.
    target: Option<FileSystemId>,
    /// It may not end before the device has failed.
    child: Option<Child>,
    sentinel: Option<Box<dyn FnOnce() + Send>>,
}

impl Fence {
    /// `freezer` has the cgroups to kill.
    pub fn new(freezer: Freezer) -> Self {
        Self { state: Mutex::default(), freezer }
    }

    /// The mount's cgroups.
    pub fn freezer(&self) -> &Freezer {
        &self.freezer
    }

    /// Names the file system once it is mounted, and `None` before its device is given back.
    pub fn set_target(&self, target: Option<&FileSystemId>) {
        let mut state = self.state();
        state.target = target.cloned();
        if target.is_none() {
            state.end_sentinel();
        }
    }

    /// `end` ends a process that keeps the device from failing. It is called once the file system is shut down or has gone.
    pub fn set_sentinel(&self, end: impl FnOnce() + Send + 'static) {
        self.state().sentinel = Some(Box::new(end));
    }

    /// The device may fail once this has returned. Only the first call acts, and the others wait for it.
    pub fn shut_down(&self, kills_writers: bool) {
        let mut state = self.state();
        if let Some(target) = state.target.take() {
            self.freezer.kill();
            match (!target.device.is_reassigned()).then(|| run_child(&target, kills_writers)).transpose() {
                Ok(child) => state.child = child,
                Err(error) => warn!("{} fails before it has been shut down: {error}", target.point.display()),
            }
        }
        state.end_sentinel();
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("a panic ends the process")
    }
}

impl State {
    fn end_sentinel(&mut self) {
        if let Some(end) = self.sentinel.take() {
            end();
        }
    }
}

impl Drop for State {
    fn drop(&mut self) {
        self.end_sentinel();
        self.child.as_mut().map(Child::try_wait);
    }
}

/// Returns when the child has done its rounds, or seems to wait for the device.
fn run_child(target: &FileSystemId, kills_writers: bool) -> io::Result<Child> {
    let mut command = Command::new("/proc/self/exe");
    command.arg0("parvol").args(["mount-evict", "--on-fence", if kills_writers { "stop" } else { "wait" }]);
    command.arg(format!("--number={}", target.number)).arg("--device").args([target.device(), &target.point]);
    parvol_io::block_stop_signals(&mut command);
    let mut child = command.stdin(Stdio::null()).stdout(Stdio::piped()).spawn()?;
    let output = child.stdout.as_mut().expect("it is piped");
    let mut said = [0];
    while said != DONE
        && retry_on_intr(|| poll(&mut [PollFd::new(output, PollFlags::IN)], Some(&LONGEST_SILENCE)))? > 0
    {
        output.read_exact(&mut said)?;
    }
    Ok(child)
}

/// Shuts the file system down, kills its writers if asked to, and then ends a line of output.
pub fn evict(target: &FileSystemId, kills_writers: bool) {
    // This may outlast the mount, and the device's number must not go to another file system meanwhile.
    let _reserved = crate::node::reserve(target.device().to_owned());
    let (mut eviction, printed_at) = (Eviction::new(target, kills_writers), Cell::new(Instant::now()));
    crate::tasks::raise_priority();
    // The mount may have stopped waiting, and ended.
    let print = |text: &[u8]| _ = rustix::io::write(io::stdout(), text);
    let on_progress = || {
        if printed_at.get().elapsed() >= PROGRESS_EVERY {
            printed_at.set(Instant::now());
            print(b".");
        }
    };
    // A writer may fork during the first.
    for _ in 0..2 {
        eviction.run_round(&on_progress);
    }
    print(&DONE);
    // If the whole mount was killed, nobody else is left to fail it. A loop device has failed, and opening it might wait.
    if target.device().to_string_lossy().starts_with(crate::kernel::PATH_PREFIX) {
        parvol_gateway::disconnect_if_abandoned(target.device());
    }
    // The shutdown may be waiting for the device, which fails next, before it can thaw a frozen file system.
    eviction.finish();
}
