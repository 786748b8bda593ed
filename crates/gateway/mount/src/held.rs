//! Keeps a command's volumes mounted for as long as the command runs.
//!
//! The first process of the command's namespaces holds each of them, so the kernel enforces the order:
//!
//! | What could take a volume from under the command | Why it does not |
//! |---|---|
//! | A signal to its mount, or `umount` | The file system is open, and so busy |
//! | `umount --lazy` | Only the lower of two stacked mounts follows the host's, and the command has a second on top |
//! | Removing or renaming the mount point after that, or renaming a directory above it | It does, so the command is killed |

use std::ffi::OsStr;
use std::fs::{self, File};
use std::io::{self, Write};
use std::os::fd::OwnedFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::inotify::{self, CreateFlags, WatchFlags};
use rustix::fs::{AtFlags, Mode, OFlags, StatxFlags, XattrFlags, getxattr, setxattr, statx};
use rustix::io::retry_on_intr;
use rustix::mount::mount_bind_recursive;
use tracing::warn;

use crate::{Cgroup, FileSystemId, socket_path, table};

/// With a device's name, an extended attribute of a cgroup. Its value is the mount point.
const MARK_PREFIX: &str = "trusted.parvol.";
const PATH_MAX: usize = 4096;
/// How often mount points are checked if the kernel cannot report renames.
const RECHECK: Timespec = Timespec { tv_sec: 0, tv_nsec: 100_000_000 };

/// Where a volume is mounted, and from what.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Placement {
    /// Absolute, and with no symbolic links.
    pub point: PathBuf,
    /// Such as `/dev/loop0`.
    pub device: PathBuf,
}

/// A volume that stays in this process's sight until that ends.
pub struct Held {
    placement: Placement,
    /// The root of each mount that is held.
    roots: Vec<OwnedFd>,
    /// The [`table::Entry::id`] of the last.
    mount: u64,
}

impl Placement {
    /// Has any command that later starts in the cgroup hold this volume too, whichever mount runs it.
    ///
    /// The cgroup's attribute is seen from other containers. The record under `/run` lasts if the cgroup is made again.
    pub fn mark(&self, cgroup: &Cgroup) {
        let point = self.point.as_os_str().as_bytes();
        let marked = setxattr(cgroup.path(), mark_name(&self.device), point, XattrFlags::empty());
        if let Err(error) = self.append_record(cgroup.path()).and(marked.map_err(io::Error::from)) {
            let (cgroup, point) = (cgroup.path().display(), self.point.display());
            warn!(
                "cannot mark {cgroup}, so another mount's command there would not keep {point} busy: {error}"
            );
        }
    }

    fn append_record(&self, cgroup: &Path) -> io::Result<()> {
        if self.has_record(cgroup) {
            return Ok(());
        }
        let mut file = File::options().append(true).create(true).mode(0o600).open(self.records_path())?;
        file.write_all(&self.record(cgroup))
    }

    fn has_record(&self, cgroup: &Path) -> bool {
        let (all, record) = (fs::read(self.records_path()).unwrap_or_default(), self.record(cgroup));
        all.split_inclusive(|&byte| byte == 0).any(|it| it == record)
    }

    /// Neither path has two slashes in a row.
    fn record(&self, cgroup: &Path) -> Vec<u8> {
        [cgroup.as_os_str().as_bytes(), b"/", self.point.as_os_str().as_bytes(), b"\0"].concat()
    }

    /// The device's guard removes it, with the socket.
    fn records_path(&self) -> PathBuf {
        socket_path(&self.device).with_extension("sock.cgroups")
    }

    /// The mounted volumes that have [marked](Self::mark) this cgroup, or one above it.
    pub fn marked_on(cgroup: &Cgroup) -> Result<Vec<Self>> {
        let is_marked = |it: &Self| {
            let (name, mut point) = (mark_name(&it.device), [0; PATH_MAX]);
            cgroup.path().ancestors().any(|cgroup| {
                getxattr(cgroup, &name, &mut point)
                    .is_ok_and(|bytes| it.point == OsStr::from_bytes(&point[..bytes]))
                    || it.has_record(cgroup)
            })
        };
        let all = table::own()?.into_iter().map(|it| Self { device: it.source, point: it.point });
        Ok(all.filter(|it| it.device.starts_with("/dev")).filter(is_marked).collect())
    }

    /// Keeps the host's mount busy. It fails unless the volume is there.
    pub fn hold(self) -> Result<Held> {
        let (root, mount) = self.open()?;
        Ok(Held { placement: self, roots: vec![root], mount })
    }

    fn open(&self) -> Result<(OwnedFd, u64)> {
        let missing =
            || format!("{} is no longer mounted at {}", self.device.display(), self.point.display());
        let root = rustix::fs::open(&self.point, OFlags::PATH | OFlags::CLOEXEC, Mode::empty());
        let root = root.with_context(missing)?;
        let flags = AtFlags::EMPTY_PATH | AtFlags::STATX_DONT_SYNC;
        let mount = statx(&root, "", flags, StatxFlags::MNT_ID).with_context(missing)?.stx_mnt_id;
        ensure!(self.is_mounted_as(mount)?, missing());
        Ok((root, mount))
    }

    fn is_mounted_as(&self, mount: u64) -> Result<bool> {
        Ok(table::own()?
            .iter()
            .any(|it| it.id == mount && it.source == self.device && it.point == self.point))
    }
}

impl From<&FileSystemId> for Placement {
    fn from(mounted: &FileSystemId) -> Self {
        Self { device: mounted.device().into(), point: mounted.point.clone() }
    }
}

impl Held {
    /// Keeps it in sight whatever the host unmounts. Call it in a mount namespace from which nothing propagates.
    pub fn stack(&mut self) -> Result<()> {
        let point = &self.placement.point;
        mount_bind_recursive(point, point)
            .with_context(|| format!("cannot mount {} on itself", point.display()))?;
        let (root, mount) = self.placement.open()?;
        self.roots.push(root);
        self.mount = mount;
        Ok(())
    }

    /// Waits until one of these has gone from its path after all, and gives where it was.
    pub fn await_removal(all: &[Self]) -> Result<&Path> {
        let changes = File::open("/proc/self/mountinfo")?;
        let renames = watch_renames(all).ok();
        let mut sources = vec![PollFd::new(&changes, PollFlags::PRI)];
        sources.extend(renames.iter().map(|it| PollFd::new(it, PollFlags::IN)));
        loop {
            for Self { placement, mount, .. } in all {
                if !placement.is_mounted_as(*mount)? {
                    return Ok(&placement.point);
                }
            }
            retry_on_intr(|| poll(&mut sources, renames.is_none().then_some(&RECHECK)))?;
            renames.iter().for_each(|it| _ = rustix::io::read(it, &mut [0; PATH_MAX]));
        }
    }
}

/// Becomes readable after a rename in any directory above these. The table of mounts reports none.
fn watch_renames(all: &[Held]) -> io::Result<OwnedFd> {
    let renames = inotify::init(CreateFlags::CLOEXEC | CreateFlags::NONBLOCK)?;
    for directory in all.iter().flat_map(|it| it.placement.point.ancestors().skip(1)) {
        inotify::add_watch(&renames, directory, WatchFlags::MOVED_FROM)?;
    }
    Ok(renames)
}

fn mark_name(device: &Path) -> String {
    format!("{MARK_PREFIX}{}", device.file_name().unwrap_or_default().display())
}
