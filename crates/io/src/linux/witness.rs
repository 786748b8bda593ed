//! A witness in a mapped file in memory.
#![allow(unsafe_code)]

use std::fs::{self, DirBuilder, File};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::ptr::NonNull;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::fs::OFlags;
use rustix::mm::{MapFlags, ProtFlags};

use super::OpenError;
use super::lock::{is_in_memory, open_exclusive};
use crate::{WITNESS_WORDS, Witness};

const BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";
const LABEL_BYTES: usize = 64;

/// A new mark goes in the slot that is not current, and one store then makes it so.
#[repr(C)]
struct Page {
    /// The format's version and the kernel's boot id, as text.
    label: [u8; LABEL_BYTES],
    /// 0 for no mark, else 1 + the slot that holds it.
    current: AtomicU64,
    slots: [[AtomicU64; WITNESS_WORDS]; 2],
}

/// A mark that survives SIGKILL and does not survive a reboot.
pub struct MappedWitness {
    page: NonNull<Page>,
    _lock: File,
}

impl MappedWitness {
    /// Opens or creates the witness of that name, which must be unique to one disk.
    pub fn open(name: &str) -> Result<Self, OpenError> {
        Self::open_in(&Self::default_directory(name)?, name)
    }

    /// It does not depend on the environment: a node that changed directory and changed back would
    /// find an old mark, and take it for exact.
    pub fn default_directory(name: &str) -> Result<PathBuf, OpenError> {
        Self::private_directory_in(Path::new("/dev/shm"), name)
    }

    /// This user's directory for a witness, in one that every user can write. It is made if need be.
    ///
    /// It is called `parvol-UID`, with a random suffix if someone else has taken that name. Only directories that
    /// this user owns are considered, and one that has the witness already comes first, so a witness never moves.
    pub fn private_directory_in(shared: &Path, name: &str) -> Result<PathBuf, OpenError> {
        let usual = format!("parvol-{}", rustix::process::geteuid().as_raw());
        let mut wanted = usual.clone();
        loop {
            let paths =
                fs::read_dir(shared).map_err(OpenError::at(shared))?.flatten().map(|entry| entry.path());
            let own = paths.filter(|path| path.file_stem() == Some(usual.as_ref()) && is_own_directory(path));
            if let Some(found) = own.min_by_key(|path| (!path.join(name).exists(), path.clone())) {
                return Ok(found);
            }
            match DirBuilder::new().mode(0o700).create(shared.join(&wanted)) {
                Ok(()) => return Ok(shared.join(wanted)),
                Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {
                    wanted = format!("{usual}.{:016x}", RandomState::new().hash_one(()));
                }
                Err(error) => return Err(OpenError::Io(shared.join(wanted), error)),
            }
        }
    }

    /// As [`Self::open`], in another directory, which is made if it is missing.
    pub fn open_in(directory: &Path, name: &str) -> Result<Self, OpenError> {
        DirBuilder::new().recursive(true).mode(0o700).create(directory).map_err(OpenError::at(directory))?;
        let found = directory.symlink_metadata().map_err(OpenError::at(directory))?;
        let private = found.uid() == rustix::process::geteuid().as_raw() && found.mode() & 0o022 == 0;
        if !private || !is_in_memory(directory) {
            return Err(OpenError::UnfitForWitness(directory.to_owned()));
        }
        let boot_id = fs::read_to_string(BOOT_ID).map_err(OpenError::at(Path::new(BOOT_ID)))?;
        let path = directory.join(name);
        let file = open_exclusive(&path, OFlags::CREATE | OFlags::NOFOLLOW)?;
        Self::map(file, &format!("parvol witness 1 {boot_id}")).map_err(OpenError::at(&path))
    }

    fn map(file: File, label: &str) -> io::Result<Self> {
        let mut blank = [0; size_of::<Page>()];
        blank[..label.len()].copy_from_slice(label.as_bytes());
        let mut found = [0; size_of::<Page>()];
        if file.read_exact_at(&mut found, 0).is_err() || found[..LABEL_BYTES] != blank[..LABEL_BYTES] {
            // Written rather than extended, so that a full tmpfs is an error now and not SIGBUS later.
            file.write_all_at(&blank, 0)?;
        }
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: a new mapping at an address of the kernel's choice disturbs nothing.
        let page = unsafe {
            rustix::mm::mmap(std::ptr::null_mut(), size_of::<Page>(), access, MapFlags::SHARED, &file, 0)
        }?;
        Ok(Self { page: NonNull::new(page.cast()).expect("mmap never picks null"), _lock: file })
    }

    /// Drops the mark, as a reboot does.
    pub fn forget(&mut self) {
        self.page().current.store(0, Ordering::Release);
    }

    fn page(&self) -> &Page {
        // SAFETY: it is mapped until `drop`, any bytes are a valid `Page`, and the lock keeps other
        // processes from writing or shortening the file.
        unsafe { self.page.as_ref() }
    }
}

/// A symbolic link to one does not count, since whoever made the link can change it.
fn is_own_directory(path: &Path) -> bool {
    path.symlink_metadata()
        .is_ok_and(|found| found.is_dir() && found.uid() == rustix::process::geteuid().as_raw())
}

impl Witness for MappedWitness {
    fn get(&self) -> Option<[u64; WITNESS_WORDS]> {
        let current = self.page().current.load(Ordering::Acquire).checked_sub(1)?;
        let slot = self.page().slots.get(current as usize)?;
        Some(slot.each_ref().map(|word| word.load(Ordering::Acquire)))
    }

    fn set(&mut self, mark: [u64; WITNESS_WORDS]) {
        let page = self.page();
        let spare = usize::from(page.current.load(Ordering::Acquire) == 1);
        for (word, value) in page.slots[spare].iter().zip(mark) {
            word.store(value, Ordering::Release);
        }
        page.current.store(spare as u64 + 1, Ordering::Release);
    }
}

impl Drop for MappedWitness {
    fn drop(&mut self) {
        // SAFETY: this is the mapping that `map` made, and no reference to it outlives `self`.
        unsafe { rustix::mm::munmap(self.page.as_ptr().cast(), size_of::<Page>()) }.expect("it is mapped");
    }
}
