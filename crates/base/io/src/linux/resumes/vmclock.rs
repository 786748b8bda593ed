//! The page that a hypervisor updates before its guest runs again: <https://uapi-group.org/specifications/specs/vmclock/>.
#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::path::Path;
use std::ptr;
use std::sync::atomic::{AtomicU64, Ordering, fence};

use rustix::mm::{MapFlags, ProtFlags, mmap};

/// The page's words that are read, by their index. All fields are little-endian.
const MAGIC_AND_SIZE: usize = 0;
const VERSION: usize = 1;
const DISRUPTION_MARKER: usize = 2;
const FLAGS: usize = 3;
const GENERATION: usize = 13;
const WORDS: usize = GENERATION + 1;

const MAGIC: u32 = u32::from_le_bytes(*b"VCLK");
const HAS_GENERATION: u64 = 1 << 8;

pub(super) struct VmClock {
    page: &'static [AtomicU64; WORDS],
    at_first: [u64; 2],
}

impl VmClock {
    /// The page stays mapped until the process ends.
    pub fn open(path: &Path) -> io::Result<Self> {
        let (file, len) = (File::open(path)?, size_of::<[u64; WORDS]>());
        let metadata = file.metadata()?;
        if metadata.is_file() && metadata.len() < len as u64 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        // SAFETY: the kernel chooses an address that nothing else uses.
        let start = unsafe { mmap(ptr::null_mut(), len, ProtFlags::READ, MapFlags::SHARED, file, 0) }?;
        // SAFETY: it is aligned and never unmapped, and gets only relaxed loads, which may be of read-only memory.
        let mut clock = Self { page: unsafe { &*start.cast() }, at_first: [0; 2] };
        if clock.word(MAGIC_AND_SIZE) as u32 != MAGIC || clock.word(VERSION) as u16 != 1 {
            return Err(io::ErrorKind::InvalidData.into());
        }
        clock.at_first = clock.counters();
        Ok(clock)
    }

    /// Without that, the page promises to show only what disrupts the clock.
    pub fn counts_resumes(&self) -> bool {
        let size_bytes = (self.word(MAGIC_AND_SIZE) >> 32) as usize;
        self.word(FLAGS) & HAS_GENERATION != 0 && size_bytes >= size_of::<[u64; WORDS]>()
    }

    /// Zero until a counter changes. A torn reading differs too, so the page's sequence lock is not needed.
    pub fn changes(&self) -> u64 {
        // What the caller has read must not be read after the counters.
        fence(Ordering::Acquire);
        let [marker, generation] = self.counters();
        (marker ^ self.at_first[0]) ^ (generation ^ self.at_first[1]).rotate_left(32)
    }

    fn counters(&self) -> [u64; 2] {
        [self.word(DISRUPTION_MARKER), self.word(GENERATION)]
    }

    fn word(&self, index: usize) -> u64 {
        u64::from_le(self.page[index].load(Ordering::Relaxed))
    }
}
