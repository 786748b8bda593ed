//! A few reusable buffers in huge pages, for writes.
//!
//! The kernel pins a write's memory and describes it to the disk in physically contiguous parts. Heap
//! memory has one part for every 4 KiB, and a virtual disk can take as long over those as over the bytes.
#![allow(unsafe_code)]

use std::ops::{Deref, DerefMut};
use std::sync::{LazyLock, Mutex, MutexGuard};

use parvol_types::limits::{WRITE_SLOT_BYTES, WRITE_SLOTS};
use rustix::mm::{Advice, madvise};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// The last to be returned is the next to be taken, so memory that is never needed is never touched.
static UNUSED: LazyLock<Mutex<Vec<&'static mut [u8]>>> = LazyLock::new(|| {
    let len = (WRITE_SLOTS * WRITE_SLOT_BYTES).next_multiple_of(HUGE_PAGE_BYTES);
    let memory = vec![0; len + HUGE_PAGE_BYTES].leak();
    let start = memory.as_ptr().align_offset(HUGE_PAGE_BYTES);
    let memory = &mut memory[start..start + len];
    // SAFETY: the range is ours, and this advice does not change what it holds. If the kernel
    // refuses it, ordinary pages work too.
    let _ = unsafe { madvise(memory.as_mut_ptr().cast(), len, Advice::LinuxHugepage) };
    Mutex::new(memory.chunks_exact_mut(WRITE_SLOT_BYTES).take(WRITE_SLOTS).rev().collect())
});

fn unused() -> MutexGuard<'static, Vec<&'static mut [u8]>> {
    UNUSED.lock().expect("nothing panics while it holds the lock")
}

/// [`WRITE_SLOT_BYTES`] at an aligned address. They still hold what their last user wrote.
#[derive(Debug)]
pub struct Slot(&'static mut [u8]);

impl Slot {
    pub fn take() -> Option<Self> {
        unused().pop().map(Self)
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        unused().push(std::mem::take(&mut self.0));
    }
}

impl Deref for Slot {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.0
    }
}

impl DerefMut for Slot {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.0
    }
}
