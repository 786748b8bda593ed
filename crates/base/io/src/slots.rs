//! A few reusable buffers in huge pages.
//!
//! The kernel pins a transfer's memory and describes it to the disk in physically contiguous parts. Heap
//! memory has one part for every 4 KiB, and a virtual disk can take as long over those as over the bytes.
#![allow(unsafe_code)]

use std::ops::{Deref, DerefMut};
use std::sync::{Mutex, MutexGuard, OnceLock};

use parvol_types::Time;
use parvol_types::limits::{READ_SLOT_BYTES, READ_SLOTS, WRITE_SLOT_BYTES, WRITE_SLOTS};
use parvol_types::timing::OVERDUE;
use rustix::mm::{Advice, madvise};

const HUGE_PAGE_BYTES: usize = 2 << 20;

type Pool = Mutex<Slots>;

#[derive(Debug)]
struct Slots {
    /// In the order of their addresses. The first free one is taken, so memory that is never needed is never touched.
    free: Vec<Option<&'static mut [u8]>>,
    /// How many slots from the first may hold memory, and how many were used since the last release.
    touched: usize,
    used: usize,
    released_at: Time,
}

/// Shared, since a read's buffer may be taken on any of a disk's threads.
static READ_POOLS: [OnceLock<&'static Pool>; READ_SLOT_BYTES.len()] = [const { OnceLock::new() }; _];

/// The pools of threads that have ended, for later ones.
static SPARE_POOLS: Mutex<Vec<&'static Pool>> = Mutex::new(Vec::new());

thread_local! {
    /// With one pool for a server, a hung disk would hold the slots of all the others.
    static POOL: PoolLease = PoolLease(lock(&SPARE_POOLS).pop().unwrap_or_else(|| new_pool(WRITE_SLOTS, WRITE_SLOT_BYTES)));
}

struct PoolLease(&'static Pool);

impl Drop for PoolLease {
    fn drop(&mut self) {
        lock(&SPARE_POOLS).push(self.0);
    }
}

fn new_pool(count: usize, slot_bytes: usize) -> &'static Pool {
    let len = (count * slot_bytes).next_multiple_of(HUGE_PAGE_BYTES);
    let memory = vec![0; len + HUGE_PAGE_BYTES].leak();
    let start = memory.as_ptr().align_offset(HUGE_PAGE_BYTES);
    let memory = &mut memory[start..start + len];
    // SAFETY: the range is ours, and this advice does not change what it holds. If the kernel
    // refuses it, ordinary pages work too.
    let _ = unsafe { madvise(memory.as_mut_ptr().cast(), len, Advice::LinuxHugepage) };
    let free = memory.chunks_exact_mut(slot_bytes).take(count).map(Some).collect();
    Box::leak(Box::new(Mutex::new(Slots { free, touched: 0, used: 0, released_at: Time::default() })))
}

/// Gives the kernel back the memory of the read buffers that have lain unused for a second. Call it now and then.
pub fn release_idle_buffers(now: Time) {
    for (pool, slot_bytes) in READ_POOLS.iter().zip(READ_SLOT_BYTES) {
        let Some(mut pool) = pool.get().map(|pool| lock(pool)).filter(|it| now >= it.released_at + OVERDUE)
        else {
            continue;
        };
        let taken = pool.free.iter().rposition(Option::is_none).map_or(0, |last| last + 1);
        let kept = pool.used.max(taken).next_multiple_of(HUGE_PAGE_BYTES / slot_bytes);
        let touched = pool.touched.next_multiple_of(HUGE_PAGE_BYTES / slot_bytes).min(READ_SLOTS);
        if let Some([Some(first), ..]) = pool.free.get_mut(kept..touched) {
            // SAFETY: these slots follow each other, are all free while the lock is held, and may hold any bytes.
            let _ = unsafe {
                madvise(first.as_mut_ptr().cast(), (touched - kept) * slot_bytes, Advice::LinuxDontNeed)
            };
        }
        (pool.touched, pool.used, pool.released_at) = (kept, taken, now);
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("nothing panics while it holds the lock")
}

/// Bytes at an aligned address. They still hold what their last user wrote.
#[derive(Debug)]
pub struct Slot(&'static mut [u8], &'static Pool, usize);

impl Slot {
    /// One of this thread's, of [`WRITE_SLOT_BYTES`].
    pub fn take() -> Option<Self> {
        POOL.with(|pool| Self::take_from(pool.0))
    }

    pub fn take_for_read(len: usize) -> Option<Self> {
        let class = READ_SLOT_BYTES.iter().position(|&bytes| (bytes / 4..=bytes).contains(&len))?;
        Self::take_from(READ_POOLS[class].get_or_init(|| new_pool(READ_SLOTS, READ_SLOT_BYTES[class])))
    }

    fn take_from(pool: &'static Pool) -> Option<Self> {
        let mut slots = lock(pool);
        let index = slots.free.iter().position(Option::is_some)?;
        (slots.touched, slots.used) = (slots.touched.max(index + 1), slots.used.max(index + 1));
        Some(Self(slots.free[index].take()?, pool, index))
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        lock(self.1).free[self.2] = Some(std::mem::take(&mut self.0));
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
    fn idle_read_buffers_are_released_and_one_in_use_is_left_alone() {
        let take = |count| Vec::from_iter((0..count).map(|_| Slot::take_for_read(1 << 20).unwrap()));
        let mut slots = take(8);
        slots.iter_mut().for_each(|slot| slot.fill(7));
        let held = slots.swap_remove(2);
        drop(slots);
        (1..4).for_each(|turn| release_idle_buffers(Time::default() + OVERDUE * turn));
        assert!(held.iter().all(|&byte| byte == 7));
        assert_eq!(Vec::from_iter(take(7).iter().map(|slot| slot[0])), [7, 7, 7, 0, 0, 0, 0]);
    }

    #[test]
    fn a_thread_that_holds_all_its_slots_leaves_another_its_own() {
        let held: Vec<_> = std::iter::from_fn(Slot::take).collect();
        assert_eq!(held.len(), WRITE_SLOTS);
        assert!(std::thread::spawn(Slot::take).join().unwrap().is_some());
    }
}
