//! Keeps a frozen cgroup from being [thawed](WriteProtection), and from being removed, since one that is made anew is not
//! frozen.
//!
//! Linux refuses to remove a cgroup that has a process, a child, or a mount on it. The first two of these can be got around, and the
//! third takes a moment to put in place:
//!
//! | The pin has | Which stops a program that |
//! |---|---|
//! | A process that cannot be killed | kills all that is there first, as service managers and container runtimes do |
//! | A child that is mounted on itself | moves the processes out first, if it sees this process's mounts |
//! | An [`Anchor`] | does either, in any mount namespace |

use std::fs;
use std::os::unix::process::CommandExt;

use anyhow::{Context, Result};
use rustix::mount::mount_bind;
use rustix::process::Pid;

use crate::anchor::{Anchor, Anchors};
use crate::cgroup::{Cgroup, is_mount_point};
use crate::escape;
use crate::tool::SH;
use crate::write_protection::WriteProtection;

/// The child's name.
pub(crate) const PIN: &str = "parvol-pin";

/// The process for one cgroup. It is started beforehand, since a host may be too busy for that in an outage.
pub(crate) struct Pin {
    process: Pid,
    /// Where it waits while it is not needed.
    home: Cgroup,
    is_inserted: bool,
    pub anchors: Anchors,
    pub protection: WriteProtection,
}

impl Pin {
    /// The calling thread must live as long as the pin is needed.
    pub fn new(cgroup: &Cgroup) -> Result<Self> {
        let (home, protection, mut anchors) =
            (Cgroup::own()?, WriteProtection::new(cgroup)?, Anchors::default());
        anchors.spare = Some(Anchor::new().context(
            "cannot keep a cgroup from being removed, which needs /dev/fuse; load the module fuse, or run the \
             database as the mount's command",
        )?);
        let process = parvol_io::spawn_unkillable(SH.command()?.arg0("parvol-pin").current_dir("/")).context(
            "cannot keep a cgroup from being removed, which needs Linux 6.0 or later and leave to ptrace a child; \
             run the database as the mount's command instead",
        )?;
        Ok(Self { process, home, is_inserted: false, anchors, protection })
    }

    /// Fails if this process could not pin that cgroup, or not guard it. The cgroup is not touched.
    pub fn check(cgroup: &Cgroup) -> Result<()> {
        let pin = Self::new(cgroup)?;
        let moved = escape::move_guard(pin.process);
        pin.end();
        moved
    }

    /// Makes the cgroup exist until the pin is [pulled](Self::pull), and gives whether that has worked. It may be a new
    /// one, so freeze it afterwards.
    pub fn insert(&mut self, cgroup: &Cgroup) -> bool {
        self.is_inserted = true;
        let child = cgroup.child(PIN);
        if !is_mount_point(child.path()) && fs::create_dir_all(child.path()).is_ok() {
            mount_bind(child.path(), child.path()).ok();
        }
        // A cgroup's limits may allow it no child, and one that has controllers for its children takes no process.
        self.anchors.keep_in([&child, cgroup])
            & [&child, cgroup].iter().any(|it| it.has(self.process) || it.take(self.process).is_ok())
    }

    /// The process stays until the mount ends, unless this is the thread that made it.
    pub fn end(mut self) {
        self.pull();
        self.is_inserted = false;
        parvol_io::end_unkillable(self.process).ok();
    }

    /// Takes the processes out, and lifts the protection. The child stays until the cgroup is thawed, since other mounts
    /// share it.
    pub fn pull(&mut self) {
        self.protection.lift();
        self.anchors.release();
        self.is_inserted = self.is_inserted && self.home.take(self.process).is_err();
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.pull();
    }
}
