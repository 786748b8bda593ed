//! A few reusable buffers in huge pages, for writes.
//!
//! The kernel pins a write's memory and describes it to the disk in physically contiguous parts. Heap
//! memory has one part for every 4 KiB, and a virtual disk can take as long over those as over the bytes.
#![allow(unsafe_code)]

use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, MutexGuard};

use parvol_types::limits::{WRITE_SLOT_BYTES, WRITE_SLOTS};
use rustix::mm::{Advice, madvise};

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// The last to be returned is the next to be taken, so memory that is never needed is never touched.
type Pool = Mutex<Vec<&'static mut [u8]>>;

/// The pools of threads that have ended, for later ones.
static SPARE_POOLS: Mutex<Vec<&'static Pool>> = Mutex::new(Vec::new());

thread_local! {
    /// With one pool for a server, a hung disk would hold the slots of all the others.
    static POOL: PoolLease = PoolLease(lock(&SPARE_POOLS).pop().unwrap_or_else(new_pool));
}

struct PoolLease(&'static Pool);

impl Drop for PoolLease {
    fn drop(&mut self) {
        lock(&SPARE_POOLS).push(self.0);
    }
}

fn new_pool() -> &'static Pool {
    let len = (WRITE_SLOTS * WRITE_SLOT_BYTES).next_multiple_of(HUGE_PAGE_BYTES);
    let memory = vec![0; len + HUGE_PAGE_BYTES].leak();
    let start = memory.as_ptr().align_offset(HUGE_PAGE_BYTES);
    let memory = &mut memory[start..start + len];
    // SAFETY: the range is ours, and this advice does not change what it holds. If the kernel
    // refuses it, ordinary pages work too.
    let _ = unsafe { madvise(memory.as_mut_ptr().cast(), len, Advice::LinuxHugepage) };
    let slots = memory.chunks_exact_mut(WRITE_SLOT_BYTES).take(WRITE_SLOTS).rev();
    Box::leak(Box::new(Mutex::new(slots.collect())))
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the lock")
}

/// [`WRITE_SLOT_BYTES`] at an aligned address. They still hold what their last user wrote.
#[derive(Debug)]
pub struct Slot(&'static mut [u8], &'static Pool);

impl Slot {
    pub fn take() -> Option<Self> {
        POOL.with(|pool| lock(pool.0).pop().map(|bytes| Self(bytes, pool.0)))
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        lock(self.1).push(std::mem::take(&mut self.0));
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thread_that_holds_all_its_slots_leaves_another_its_own() {
        let held: Vec<_> = std::iter::from_fn(Slot::take).collect();
        assert_eq!(held.len(), WRITE_SLOTS);
        assert!(std::thread::spawn(Slot::take).join().unwrap().is_some());
    }
}
