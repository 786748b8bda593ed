//! Keeps a frozen cgroup from being removed, since one that is made anew is not frozen.
//!
//! Linux refuses to remove a cgroup that has a process, a child, or a mount on it. The first two of these can be got around, and the
//! third takes a moment to put in place:
//!
//! | The pin has | Which stops a program that |
//! |---|---|
//! | A process that cannot be killed | kills all that is there first, as service managers and container runtimes do |
//! | A child that is mounted on itself | moves the processes out first, if it sees this process's mounts |
//! | An [`Anchor`], where the host has FUSE | does either, in any mount namespace |

use std::fs;
use std::os::unix::process::CommandExt;

use anyhow::{Context, Result};
use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use rustix::mount::{UnmountFlags, mount_bind, unmount};
use rustix::process::Pid;
use tracing::warn;

use crate::anchor::{Anchor, Anchors};
use crate::cgroup::Cgroup;
use crate::tool::SH;

/// The child's name.
pub(crate) const PIN: &str = "parvol-pin";

/// The process for one cgroup. It is started beforehand, since a host may be too busy for that in an outage.
pub(crate) struct Pin {
    process: Pid,
    /// Where it waits while it is not needed.
    home: Cgroup,
    is_inserted: bool,
    pub anchors: Anchors,
}

impl Pin {
    /// The calling thread must live as long as the pin is needed.
    pub fn new() -> Result<Self> {
        let home = Cgroup::own()?;
        let process = parvol_io::spawn_unkillable(SH.command()?.arg0("parvol-pin").current_dir("/")).context(
            "cannot keep a cgroup from being removed, which needs Linux 6.0 or later and leave to ptrace a child; \
             run the database as the mount's command instead",
        )?;
        let mut anchors = Anchors::default();
        anchors.spare = Anchor::new()
            .inspect_err(|error| {
                warn!("cannot use /dev/fuse, so a frozen cgroup could be emptied and made again: {error}")
            })
            .ok();
        Ok(Self { process, home, is_inserted: false, anchors })
    }

    /// Makes the cgroup exist until the pin is [pulled](Self::pull), and gives whether that has worked. It may be a new
    /// one, so freeze it afterwards.
    pub fn insert(&mut self, cgroup: &Cgroup) -> bool {
        self.is_inserted = true;
        let child = cgroup.child(PIN);
        let is_mounted = statx(CWD, child.path(), AtFlags::empty(), StatxFlags::empty())
            .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT));
        if !is_mounted && fs::create_dir_all(child.path()).is_ok() {
            mount_bind(child.path(), child.path()).ok();
        }
        // A cgroup's limits may allow it no child, and one that has controllers for its children takes no process.
        self.anchors.keep_in([&child, cgroup]);
        [&child, cgroup].iter().any(|it| it.has(self.process) || it.take(self.process).is_ok())
    }

    /// The process stays until the mount ends, unless this is the thread that made it.
    pub fn end(mut self) {
        self.pull();
        self.is_inserted = false;
        parvol_io::end_unkillable(self.process).ok();
    }

    /// Takes the processes out. The child stays until the cgroup is thawed, since other mounts share it.
    pub fn pull(&mut self) {
        self.anchors.release();
        self.is_inserted = self.is_inserted && self.home.take(self.process).is_err();
    }
}

impl Drop for Pin {
    fn drop(&mut self) {
        self.pull();
    }
}

pub(crate) fn remove_child(cgroup: &Cgroup) {
    let child = cgroup.child(PIN);
    // Two mounts may have mounted it at once.
    while unmount(child.path(), UnmountFlags::DETACH).is_ok() {}
    fs::remove_dir(child.path()).ok();
}
