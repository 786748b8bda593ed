//! Keeps other programs from thawing a frozen cgroup, by mounting its `cgroup.freeze` on itself, read-only.
//!
//! systemd thaws a unit, and each slice above it, before every start, stop and reload. It carries on if that write fails.

use std::fs::{self, File};
use std::os::fd::AsFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{io, thread};

use anyhow::{Context, Result, ensure};
use rustix::mount::{UnmountFlags, unmount};

use crate::cgroup::{Cgroup, FREEZE, is_mount_point};
use crate::table;

/// The kernel's number for the PID namespace that a host boots with.
const HOST_PID_NAMESPACE: u64 = 0xefff_fffc;

/// That of one mount for one cgroup. Each mount stacks its own, so that none depends on another to lift it.
pub(crate) struct WriteProtection {
    file: PathBuf,
    /// systemd's mount namespace, if the cgroup is a unit's and this process has another.
    namespace: Option<File>,
    is_applied: bool,
}

impl WriteProtection {
    /// Fails if systemd would not see it.
    pub fn new(cgroup: &Cgroup) -> Result<Self> {
        let mut protection = Self { file: cgroup.path().join(FREEZE), namespace: None, is_applied: false };
        if cgroup.path().extension().is_some_and(|it| it == "service" || it == "scope" || it == "slice") {
            protection.follow_systemd(cgroup).with_context(|| {
                format!(
                    "cannot keep systemd from thawing {}; give the mount's container the host's PID namespace and \
                     /sys/fs/cgroup, or name a cgroup that is not a unit's",
                    cgroup.path().display()
                )
            })?;
        }
        Ok(protection)
    }

    fn follow_systemd(&mut self, cgroup: &Cgroup) -> Result<()> {
        if fs::read_to_string("/proc/1/comm")?.trim() != "systemd" {
            let is_host = fs::metadata("/proc/self/ns/pid")?.ino() == HOST_PID_NAMESPACE;
            ensure!(is_host, "systemd is not the first process here");
            return Ok(());
        }
        // No two namespaces have a mount in common. Unlike their own numbers, this needs no privilege.
        let theirs = table::of(Path::new("/proc/1"));
        if !table::own()?.iter().any(|own| theirs.contains(own)) {
            self.namespace = Some(File::open("/proc/1/ns/mnt")?);
            ensure!(self.run(|| cgroup.id())? == cgroup.id()?, "that path is another cgroup to systemd");
        }
        Ok(())
    }

    /// Gives whether it is in place. A repeat restores it if it has gone.
    pub fn apply(&mut self) -> bool {
        let root = if self.namespace.is_some() { "/proc/1/root" } else { "/" };
        let seen = Path::new(root).join(self.file.strip_prefix("/").unwrap_or(&self.file));
        self.is_applied = self.is_applied && is_mount_point(&seen)
            || self.run(|| parvol_io::bind_read_only(&self.file)).is_ok();
        self.is_applied
    }

    /// A repeat tries again if that has failed.
    pub fn lift(&mut self) {
        self.is_applied =
            self.is_applied && self.run(|| Ok(unmount(&self.file, UnmountFlags::DETACH).ok())).is_err();
    }

    /// Does the work where systemd sees its mounts.
    fn run<T: Send>(&self, work: impl FnOnce() -> io::Result<T> + Send) -> io::Result<T> {
        let Some(namespace) = &self.namespace else { return work() };
        let enter_and_work = || parvol_io::enter_mounts(namespace.as_fd()).and_then(|()| work());
        thread::scope(|scope| {
            thread::Builder::new()
                .spawn_scoped(scope, enter_and_work)?
                .join()
                .expect("a panic ends the process")
        })
    }
}
