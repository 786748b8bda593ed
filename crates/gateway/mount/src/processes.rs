//! What `/proc` tells of the files that this machine's processes use.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::SystemTime;

use rustix::fs::{Dev, OFlags};
use rustix::process::{Signal, pidfd_send_signal};

use crate::table;

/// A process other than this one.
pub struct Process {
    /// Its directory in `/proc`. A signal that is sent through this cannot reach a later process with the same id.
    handle: File,
    /// The directory of one of its threads that is running. Once the first has ended, the process's own shows nothing.
    thread: PathBuf,
    id: u32,
}

/// An open file.
pub struct Descriptor {
    /// Its link in `/proc`.
    pub link: PathBuf,
    /// The [`table::Entry::id`] of the mount through which it was opened.
    pub mount: u64,
    pub is_writable: bool,
}

/// A mapped file.
pub struct Mapping {
    pub file_system: Dev,
    /// Whether it is shared and writable.
    pub is_writable: bool,
    pub inode: u64,
    /// Whether it is anonymous or System V shared memory. Unrelated programs often share the kind that has a path.
    pub is_nameless: bool,
    /// Its name in `map_files`, if it is System V memory.
    segment: Option<String>,
}

/// What tells a piece of nameless memory from all others.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum MemoryId {
    Anonymous {
        file_system: Dev,
        inode: u64,
    },
    /// Each IPC namespace counts its segments from zero, and a later namespace may get the same number.
    SystemV {
        namespace: u64,
        id: u64,
        created: SystemTime,
    },
}

impl Descriptor {
    /// `info` is a file in a directory `fdinfo`, which the kernel writes without asking the file system.
    pub fn read(info: &Path) -> Option<Self> {
        let text = String::from_utf8_lossy(&fs::read(info).ok()?).into_owned();
        let field = |name| text.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
        let flags = OFlags::from_bits_retain(u32::from_str_radix(field("flags:")?, 8).ok()?);
        Some(Self {
            link: info.parent()?.with_file_name("fd").join(info.file_name()?),
            mount: field("mnt_id:")?.parse().ok()?,
            is_writable: flags.intersects(OFlags::WRONLY | OFlags::RDWR),
        })
    }
}

impl Process {
    /// Gives only the id of each process that this one may not examine.
    pub fn all() -> impl Iterator<Item = Result<Self, u32>> {
        let own = fs::canonicalize("/proc/self").unwrap_or_default();
        entries(Path::new("/proc")).filter(move |path| *path != own).filter_map(|path| Self::open(&path))
    }

    fn open(path: &Path) -> Option<Result<Self, u32>> {
        let id = path.file_name()?.to_str()?.parse().ok()?;
        let handle = File::open(path).ok()?;
        for thread in entries(&path.join("task")) {
            match fs::read_link(thread.join("exe")) {
                Ok(_) => return Some(Ok(Self { handle, thread, id })),
                Err(error) if error.kind() == ErrorKind::PermissionDenied && thread.exists() => {
                    return Some(Err(id));
                }
                // It has ended. The kernel's own threads have no program either.
                Err(_) => {}
            }
        }
        None
    }

    pub fn directory(&self) -> &Path {
        &self.thread
    }

    pub fn files(&self) -> impl Iterator<Item = Descriptor> {
        entries(&self.thread.join("fdinfo")).filter_map(|info| Descriptor::read(&info))
    }

    /// This can wait for as long as one of the process's page faults does.
    pub fn mappings(&self) -> Vec<Mapping> {
        let parse = |line: &str| {
            let mut fields = line.split(' ');
            let (start, end) = fields.next()?.split_once('-')?;
            let [start, end] = [start, end].map(|it| it.trim_start_matches('0'));
            let segment = line.contains("  /SYSV").then(|| format!("{start}-{end}"));
            let access = fields.next()?;
            let file_system = table::parse_device_number(fields.nth(1)?, 16)?;
            Some(Mapping {
                file_system,
                is_writable: access.contains('w') && access.contains('s'),
                inode: fields.next()?.parse().ok()?,
                is_nameless: segment.is_some()
                    || [" /dev/zero (deleted)", " /anon_hugepage (deleted)"]
                        .iter()
                        .any(|name| line.ends_with(name)),
                segment,
            })
        };
        let maps = fs::read(self.thread.join("maps")).unwrap_or_default();
        String::from_utf8_lossy(&maps).lines().filter_map(parse).collect()
    }

    /// Gives none if the kernel does not tell enough.
    pub fn memory_id(&self, mapping: &Mapping) -> Option<MemoryId> {
        let Some(name) = &mapping.segment else {
            return Some(MemoryId::Anonymous { file_system: mapping.file_system, inode: mapping.inode });
        };
        // A directory in `task` has no `map_files`.
        let link = Path::new("/proc").join(self.thread.file_name()?).join("map_files").join(name);
        Some(MemoryId::SystemV {
            namespace: fs::metadata(self.thread.join("ns/ipc")).ok()?.ino(),
            id: mapping.inode,
            created: fs::metadata(link).ok()?.created().ok()?,
        })
    }

    pub fn id(&self) -> u32 {
        self.id
    }

    fn name(&self) -> Vec<u8> {
        fs::read(format!("/proc/{}/comm", self.id)).unwrap_or_default().trim_ascii().to_owned()
    }

    pub fn parent_id(&self) -> Option<u32> {
        self.status("PPid:")?.parse().ok()
    }

    fn status(&self, field: &str) -> Option<String> {
        let status = String::from_utf8_lossy(&fs::read(self.thread.join("status")).ok()?).into_owned();
        Some(status.lines().find_map(|line| line.strip_prefix(field))?.trim().into())
    }

    /// Gives its id and name, unless it had ended.
    pub fn kill(&self) -> Option<String> {
        let name = self.name();
        pidfd_send_signal(&self.handle, Signal::KILL).ok()?;
        Some(format!("process {} ({})", self.id, name.escape_ascii()))
    }
}

fn entries(directory: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(directory).into_iter().flatten().flatten().map(|entry| entry.path())
}
