//! A process that nobody can move out of a cgroup, and that keeps it from being removed.
//!
//! Linux moves no process that has begun to close its files at its exit, and counts it as a member until it has done so.
//! An anchor is moved in and killed, and the close of one of its files is then [held up](SlowClose).

use std::io::Read;
use std::os::unix::process::CommandExt;
use std::process::{Child, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::Result;
use parvol_fuse::SlowClose;
use rustix::process::{Pid, setpriority_process};

use crate::cgroup::Cgroup;
use crate::tool::SH;

/// After this long an anchor is replaced, since Linux reports a task that has waited for two minutes as hung.
const RENEW_AFTER: Duration = Duration::from_secs(20);
/// How long one that is released has to end. Until it does, its cgroup cannot be removed.
const EXIT_WAIT: Duration = Duration::from_secs(1);
const POLL: Duration = Duration::from_millis(1);

/// It serves once. Dropping it lets it end.
pub(crate) struct Anchor {
    process: Child,
    close: SlowClose,
}

/// Those of one cgroup.
#[derive(Default)]
pub(crate) struct Anchors {
    /// The next, which is started beforehand and by another thread.
    pub spare: Option<Anchor>,
    /// With when each was killed. An earlier one stays until the last is in place.
    killed: Vec<(Anchor, Instant)>,
}

impl Anchor {
    pub fn new() -> Result<Self> {
        let (close, mount) = SlowClose::new()?;
        let mut shell = SH.command()?;
        shell
            .arg0("parvol-anchor")
            .args(["-c", "exec 3</proc/self/fd/2 && echo && read -r _"])
            .current_dir("/");
        let process = shell.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(mount).spawn()?;
        let mut anchor = Self { process, close };
        anchor.process.stdout.take().expect("it is piped").read_exact(&mut [0])?;
        setpriority_process(Some(anchor.pid()), -20).ok();
        Ok(anchor)
    }

    fn pid(&self) -> Pid {
        Pid::from_child(&self.process)
    }

    fn has_ended(&mut self) -> bool {
        !matches!(self.process.try_wait(), Ok(None))
    }
}

impl Drop for Anchor {
    fn drop(&mut self) {
        self.close.release();
        self.process.kill().ok();
        let deadline = Instant::now() + EXIT_WAIT;
        while !self.has_ended() && Instant::now() < deadline {
            thread::sleep(POLL);
        }
    }
}

impl Anchors {
    pub fn lacks_spare(&mut self) -> bool {
        self.spare.take_if(Anchor::has_ended);
        self.spare.is_none()
    }

    /// Puts one in the first of these that takes it. Repeat this for as long as it is needed. Gives whether one is there
    /// and can no longer be moved.
    pub fn keep_in(&mut self, places: [&Cgroup; 2]) -> bool {
        // Until its close waits it can be moved out again, so its place is looked at second.
        let waiting = self.killed.iter().rfind(|(it, _)| it.close.is_awaited()).map(|(it, _)| it.pid());
        self.killed.retain_mut(|(it, _)| !it.has_ended() && places.iter().any(|place| place.has(it.pid())));
        let held = self.killed.iter().position(|(it, _)| Some(it.pid()) == waiting);
        self.killed.drain(..held.unwrap_or(0));
        if self.killed.last().is_none_or(|(it, at)| it.close.is_awaited() && at.elapsed() >= RENEW_AFTER)
            && !self.lacks_spare()
            && let Some(mut anchor) =
                self.spare.take_if(|it| places.iter().any(|place| place.take(it.pid()).is_ok()))
        {
            anchor.close.hold();
            anchor.process.kill().ok();
            self.killed.push((anchor, Instant::now()));
        }
        held.is_some()
    }

    pub fn release(&mut self) {
        self.killed.clear();
    }
}
