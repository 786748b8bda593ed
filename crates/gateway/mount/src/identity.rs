//! Which open files are on a given file system.
//!
//! A file is never recognised by its path, which can name another file system in another mount namespace. The id of its
//! mount decides. After `umount --lazy` that mount is in no table, and the file system's device number decides.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::fd::AsRawFd;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use parvol_gateway::is_claimed;
use rustix::fs::{AtFlags, CWD, Dev, FileType, Mode, OFlags, StatxFlags, inotify, makedev};
use rustix::io::Errno;

use crate::DeviceNode;
use crate::processes::{Descriptor, Mapping, Process};
use crate::table::{self, Entry};

/// How many of one process's files are tried as ways into the file system.
const WAYS_IN: usize = 4;

/// What tells a file system from all others, for as long as it exists.
#[derive(Clone)]
pub struct FileSystemId {
    /// Where it was mounted, for messages.
    pub point: PathBuf,
    pub(crate) device: DeviceNode,
    block_device: Dev,
    /// Its device number in the table of mounts.
    pub number: Dev,
}

impl FileSystemId {
    /// `number` is the device number that the table of mounts gave it.
    pub fn new(point: &Path, device: &Path, number: Dev) -> Result<Self> {
        let node = fs::metadata(device).with_context(|| format!("cannot find {}", device.display()))?;
        Ok(Self {
            point: point.to_owned(),
            device: DeviceNode::new(device),
            block_device: node.rdev(),
            number,
        })
    }

    /// The one that is mounted here, if it is on a device of either driver.
    pub fn at(point: &Path) -> Result<Option<Self>> {
        // A file system that has shut down may refuse even this.
        let point = point.canonicalize().or_else(|_| std::path::absolute(point))?;
        let is_ours = |it: &Entry| {
            ["/dev/loop", "/dev/nbd"].iter().any(|name| it.source.to_string_lossy().starts_with(name))
        };
        table::own()?
            .into_iter()
            .rfind(|it| it.point == point)
            .filter(is_ours)
            .as_ref()
            .map(Self::of)
            .transpose()
    }

    /// Such as `/dev/loop0`.
    pub fn device(&self) -> &Path {
        self.device.path()
    }

    pub(crate) fn of(mount: &Entry) -> Result<Self> {
        Self::new(&mount.point, &mount.source, mount.file_system)
    }
}

/// The mounts of all mount namespaces, at about one moment.
pub struct Mounts {
    pub target: FileSystemId,
    /// The target's mounts by their ids, each with a path that leads to it from this process.
    pub of_target: BTreeMap<u64, PathBuf>,
    of_others: BTreeSet<u64>,
}

impl Mounts {
    pub fn read(target: &FileSystemId) -> Self {
        let (mut of_target, mut of_others, mut views) = (BTreeMap::new(), BTreeSet::new(), BTreeSet::new());
        let others = Process::all().flatten().map(|process| process.directory().to_owned());
        for process in std::iter::once(PathBuf::from("/proc/self")).chain(others) {
            if !views.insert(["ns/mnt", "root"].map(|link| fs::read_link(process.join(link)).ok())) {
                continue;
            }
            for Entry { id, file_system, point, source } in table::of(&process) {
                // A number that is not the block device's may go to any other file system as soon as this one has gone.
                let has_source = file_system == target.block_device || source == target.device();
                if file_system == target.number && has_source {
                    let path = process.join("root").join(point.strip_prefix("/").unwrap_or(&point));
                    of_target.entry(id).or_insert(path);
                } else {
                    of_others.insert(id);
                }
            }
        }
        Self { target: target.clone(), of_target, of_others }
    }

    /// [`Self::holds_file`] for certain, since an id may have gone to another mount meanwhile. Reading the tables again
    /// visits every process, so it is the last resort.
    fn confirms(&self, file: &Descriptor) -> bool {
        self.holds_file(file) && (self.holds_link(&file.link) || Self::read(&self.target).holds_file(file))
    }

    /// Whether it has a file open, its working directory, its root or its program on the target.
    pub fn is_user(&self, process: &Process) -> bool {
        process.files().any(|file| self.holds_file(&file))
            || ["cwd", "root", "exe"].iter().any(|link| self.holds_link(&process.directory().join(link)))
    }

    /// Whether it has a file on the target open for writing.
    pub fn writes_file(&self, process: &Process) -> bool {
        process.files().any(|file| file.is_writable && self.confirms(&file))
    }

    /// Whether one of these is of a file on the target, shared and writable.
    pub fn writes_mapping(&self, mappings: &[Mapping]) -> bool {
        let numbers =
            BTreeSet::from_iter(mappings.iter().filter(|it| it.is_writable).map(|it| it.file_system));
        numbers.into_iter().any(|number| self.is_target(number))
    }

    /// Gives `act` a path to the file, if that proves to be the target's once it is held.
    pub fn enter(&self, path: &Path, act: impl Fn(&Path) -> Option<()>) -> Option<()> {
        let held = rustix::fs::open(path, OFlags::PATH | OFlags::CLOEXEC, Mode::empty()).ok()?;
        let file = Descriptor::read(format!("/proc/self/fdinfo/{}", held.as_raw_fd()).as_ref())?;
        // Opening a device or a pipe could have effects of its own.
        let is_plain = || fs::metadata(&file.link).is_ok_and(|it| it.is_file() || it.is_dir());
        (self.confirms(&file) && is_plain()).then_some(())?;
        act(&file.link)
    }

    /// After `umount --lazy`, or under another mount, only a working directory or an open file still leads to the target.
    pub fn enter_as(&self, process: &Process, act: impl Fn(&Path) -> Option<()>) -> Option<()> {
        let directory = Some(process.directory().join("cwd")).filter(|it| self.holds_link(it));
        let files = process.files().filter(|file| self.holds_file(file)).map(|file| file.link);
        directory.into_iter().chain(files).take(WAYS_IN).find_map(|path| self.enter(&path, &act))
    }

    pub fn holds_file(&self, file: &Descriptor) -> bool {
        self.of_target.contains_key(&file.mount)
            || !self.of_others.contains(&file.mount) && self.holds_link(&file.link)
    }

    /// Whether a link in `/proc` leads to the target.
    pub fn holds_link(&self, link: &Path) -> bool {
        let FileSystemId { block_device, number, .. } = self.target;
        match rustix::fs::statx(CWD, link, AtFlags::STATX_DONT_SYNC, StatxFlags::empty()) {
            Ok(file) if number == block_device => makedev(file.stx_dev_major, file.stx_dev_minor) == number,
            // btrfs answers with a number for each subvolume.
            Ok(file) => {
                let kind = FileType::from_raw_mode(file.stx_mode.into());
                (kind.is_file() || kind.is_dir())
                    && file.stx_dev_major == 0
                    && superblock_number(link).is_some_and(|it| self.is_target(it))
            }
            // An XFS that has shut down still gives its id, which is the number of its block device.
            Err(Errno::IO) => rustix::fs::statvfs(link).is_ok_and(|it| it.f_fsid == block_device),
            Err(_) => false,
        }
    }

    /// A number that is not the block device's is the target's only for as long as that has the device.
    fn is_target(&self, number: Dev) -> bool {
        number == self.target.block_device || number == self.target.number && is_claimed(self.target.device())
    }
}

/// The file's [`Entry::file_system`], which the kernel also shows for each watch of inotify.
fn superblock_number(file: &Path) -> Option<Dev> {
    const MINOR_BITS: u32 = 20;
    let watches = inotify::init(inotify::CreateFlags::CLOEXEC).ok()?;
    inotify::add_watch(&watches, file, inotify::WatchFlags::DELETE_SELF).ok()?;
    let info = fs::read_to_string(format!("/proc/self/fdinfo/{}", watches.as_raw_fd())).ok()?;
    let number =
        info.split(' ').find_map(|field| u32::from_str_radix(field.strip_prefix("sdev:")?, 16).ok())?;
    Some(makedev(number >> MINOR_BITS, number % (1 << MINOR_BITS)))
}
