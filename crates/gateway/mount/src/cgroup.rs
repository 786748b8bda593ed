//! One cgroup of version 2, which several mounts may freeze.
//!
//! The kernel has one switch for each cgroup. So whoever needs it frozen holds a shared lock on its file `cgroup.kill`, which
//! only its owner can open, and it is thawed under the exclusive lock.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use rustix::fs::{AtFlags, CWD, Mode, StatxAttributes, StatxFlags, chmod, statx};
use rustix::io::Errno;
use rustix::mount::{UnmountFlags, unmount};
use rustix::process::Pid;

use crate::escape;
use crate::pin::{PIN, Pin};

/// Where a host has the hierarchy: alone, or beside those of version 1.
const HIERARCHIES: [&str; 2] = ["/sys/fs/cgroup", "/sys/fs/cgroup/unified"];
const CGROUP2_SUPER_MAGIC: i64 = 0x6367_7270;
/// Begins the name of a cgroup that a mount has made for its command.
pub(crate) const COMMAND_PREFIX: &str = "parvol-command-";
/// The file that freezes and thaws a cgroup.
pub(crate) const FREEZE: &str = "cgroup.freeze";
/// How long killed processes are given to end.
const EXIT_WAIT: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(20);

/// It is known by its path, since a service manager removes a service's cgroup and makes it again at each restart.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Cgroup(PathBuf);

/// Keeps other mounts from thawing a cgroup.
pub(crate) struct Hold(File);

impl Cgroup {
    /// `given` is a directory, or a path below the hierarchy's top as `/proc/PID/cgroup` shows it.
    pub fn at(given: &Path) -> Result<Self> {
        let top = hierarchy()?;
        let below_top = top.join(given.strip_prefix("/").unwrap_or(given));
        let found = [given, &below_top].into_iter().find(|path| is_in_hierarchy(path) && path.is_dir());
        let path = found.with_context(|| {
            format!("{} is not a cgroup of version 2; make it below {}", given.display(), top.display())
        })?;
        Ok(Self(path.canonicalize()?))
    }

    /// The one that this process runs in.
    pub fn own() -> Result<Self> {
        find_self(hierarchy()?).map(Self).context("cannot find this process's cgroup; name a cgroup")
    }

    /// Makes one below this, for a mount's command.
    pub fn make_child(&self) -> Result<Self> {
        let path = self.0.join(format!("{COMMAND_PREFIX}{}-{}", std::process::id(), parvol_io::now().nanos));
        fs::create_dir(&path).with_context(|| {
            format!("cannot make a cgroup in {}; in a container, mount it writable", self.0.display())
        })?;
        Ok(Self(path))
    }

    /// Its directory.
    pub fn path(&self) -> &Path {
        &self.0
    }

    /// The kernel's number for it, which is the same in every namespace.
    pub fn id(&self) -> io::Result<u64> {
        Ok(fs::metadata(&self.0)?.ino())
    }

    /// Fails unless this process could freeze it in time, keep it so, and kill it. It is then taken over from any mount that
    /// has died.
    pub fn check(&self) -> Result<()> {
        let (shown, own) = (self.0.display(), fs::read_to_string("/proc/self/cgroup").unwrap_or_default());
        ensure!(
            !own.contains(COMMAND_PREFIX),
            "this mount is part of another mount's command, and would be frozen with that; for a database on two \
             volumes, start the mounts side by side and give both the same --cgroup"
        );
        ensure!(
            find_self(&self.0).is_none(),
            "the mount itself runs in {shown}, and would freeze itself; give the database a cgroup of its own"
        );
        ensure!(self.read("cgroup.type") != "threaded", "{shown} is a cgroup of threads; name its parent");
        self.open("cgroup.kill")
            .with_context(|| format!("cannot control {shown}, which needs Linux 5.14 or later"))?;
        escape::check_version_1_freezer()?;
        if !self.is_commands() {
            Pin::check(self)?;
        }
        self.take_over()
    }

    /// Takes it from any mount that has died, and thaws it if that has left it frozen and empty.
    pub(crate) fn take_over(&self) -> Result<()> {
        let Some(lock) = unless_gone(self.open("cgroup.kill"))?.map(Hold) else { return Ok(()) };
        let shown = self.0.display();
        // The guard of a mount that has died goes on killing here while this bit is set.
        let (is_frozen, mode) = (self.is_frozen(), Mode::from_raw_mode(lock.0.metadata()?.mode()));
        if (is_frozen || mode.contains(Mode::SVTX)) && lock.0.try_lock().is_ok() {
            drop(lock);
            ensure!(
                !is_frozen || self.await_empty(),
                "{shown} is frozen; if a mount has left it so, its processes have old data, so end them with `echo 1 \
                 >{shown}/cgroup.kill`"
            );
            self.thaw_unless_held()?;
        }
        if mode.contains(Mode::SVTX) {
            chmod(self.0.join("cgroup.kill"), mode - Mode::SVTX).ok();
        }
        Ok(())
    }

    /// Undoes what a mount that has died did to it. It stays frozen while another mount needs that.
    pub fn thaw_unless_held(&self) -> io::Result<()> {
        unless_gone(self.open("cgroup.kill").map(|lock| self.thaw(Hold(lock)))).map(drop)
    }

    /// Moves this process here.
    pub fn enter(&self) -> io::Result<()> {
        self.write("cgroup.procs", "0")
    }

    /// Moves that process here.
    pub(crate) fn take(&self, process: Pid) -> io::Result<()> {
        self.write("cgroup.procs", &process.as_raw_pid().to_string())
    }

    /// Whether that process is here, and not in a child.
    pub(crate) fn has(&self, process: Pid) -> bool {
        self.read("cgroup.procs").lines().any(|id| id.parse() == Ok(process.as_raw_pid()))
    }

    /// It may not exist.
    pub(crate) fn child(&self, name: &str) -> Self {
        Self(self.0.join(name))
    }

    /// Whether a mount has made it for its command. Nothing else enters such a one, or makes it again.
    pub(crate) fn is_commands(&self) -> bool {
        self.0.file_name().is_some_and(|it| it.to_string_lossy().starts_with(COMMAND_PREFIX))
    }

    /// None of its processes runs another instruction of its own once this has succeeded. That does not wait for those in
    /// the kernel, which may be waiting for the volume. Gives no hold if the cgroup does not exist.
    pub(crate) fn freeze(&self) -> io::Result<Option<Hold>> {
        let freeze = || {
            let hold = Hold(self.open("cgroup.kill")?);
            // Another mount may be about to thaw it, so only what is seen under the lock counts.
            let locked = hold.0.try_lock_shared();
            if !self.is_frozen() {
                self.set_frozen(true)?;
            }
            locked.map(|()| hold).map_err(TryLockError::into)
        };
        unless_gone(freeze())
    }

    /// It stays frozen and pinned while another mount has a hold.
    pub(crate) fn thaw(&self, hold: Hold) {
        if hold.0.unlock().is_ok() && hold.0.try_lock().is_ok() {
            unmount_all(&self.0.join(PIN));
            fs::remove_dir(self.0.join(PIN)).ok();
            self.set_frozen(false).ok();
        }
    }

    fn is_frozen(&self) -> bool {
        self.read(FREEZE) == "1"
    }

    /// A mount that has died may have left the file write-protected.
    fn set_frozen(&self, is_frozen: bool) -> io::Result<()> {
        unmount_all(&self.0.join(FREEZE));
        self.write(FREEZE, if is_frozen { "1" } else { "0" })
    }

    /// The first process of the caller's PID namespace survives this.
    pub(crate) fn kill(&self) -> io::Result<()> {
        unless_gone(self.write("cgroup.kill", "1")).map(drop)
    }

    pub(crate) fn is_empty(&self) -> bool {
        match unless_gone(fs::read_to_string(self.0.join("cgroup.events"))) {
            Ok(events) => events.is_none_or(|events| events.contains("populated 0")),
            Err(_) => false,
        }
    }

    /// Gives whether its processes have ended within a moment.
    pub(crate) fn await_empty(&self) -> bool {
        let deadline = Instant::now() + EXIT_WAIT;
        while !self.is_empty() && Instant::now() < deadline {
            thread::sleep(POLL);
        }
        self.is_empty()
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.0.join(file)).unwrap_or_default().trim().into()
    }

    fn write(&self, file: &str, text: &str) -> io::Result<()> {
        self.open(file)?.write_all(text.as_bytes())
    }

    fn open(&self, file: &str) -> io::Result<File> {
        File::options().write(true).open(self.0.join(file))
    }
}

impl Drop for Hold {
    fn drop(&mut self) {
        // A child that has yet to run its program has the file open too.
        self.0.unlock().ok();
    }
}

/// The top of the hierarchy, as far as this process sees it.
fn hierarchy() -> Result<&'static Path> {
    let top = HIERARCHIES.into_iter().map(Path::new).find(|path| is_in_hierarchy(path));
    top.context("this host has no cgroups of version 2; mount them at /sys/fs/cgroup")
}

pub(crate) fn is_mount_point(path: &Path) -> bool {
    statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

/// Several mounts may have mounted there.
fn unmount_all(path: &Path) {
    while unmount(path, UnmountFlags::DETACH).is_ok() {}
}

fn is_in_hierarchy(path: &Path) -> bool {
    rustix::fs::statfs(path).is_ok_and(|it| it.f_type == CGROUP2_SUPER_MAGIC)
}

/// This process's cgroup, if it is that or below it. In a cgroup namespace, `/proc/self/cgroup` does not give the path.
fn find_self(cgroup: &Path) -> Option<PathBuf> {
    if Cgroup(cgroup.into()).has(rustix::process::getpid()) {
        return Some(cgroup.into());
    }
    let mut children =
        fs::read_dir(cgroup).ok()?.flatten().filter(|it| it.file_type().is_ok_and(|it| it.is_dir()));
    children.find_map(|child| find_self(&child.path()))
}

fn unless_gone<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if matches!(Errno::from_io_error(&error), Some(Errno::NOENT | Errno::NODEV)) => Ok(None),
        result => result.map(Some),
    }
}
