//! Asks the processor for memory ahead of its use.

use parvol_types::Prefetch;

const LINE_BYTES: usize = 64;

/// The caches of the processor that runs this thread. On some kinds of processor it does nothing.
#[derive(Clone, Copy, Debug)]
pub struct CpuCache;

impl Prefetch for CpuCache {
    #[inline]
    fn prefetch<T: ?Sized>(self, value: &T) {
        let start = std::ptr::from_ref(value).cast::<u8>();
        let lines = (start.addr() % LINE_BYTES + size_of_val(value)).div_ceil(LINE_BYTES);
        (0..lines).for_each(|line| prefetch_line(start.wrapping_add(line * LINE_BYTES)));
    }
}

#[cfg(target_arch = "x86_64")]
#[inline]
#[allow(unsafe_code)]
fn prefetch_line(address: *const u8) {
    use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
    // SAFETY: every x86-64 processor has SSE, and a prefetch of any address neither faults nor changes memory.
    unsafe { _mm_prefetch::<_MM_HINT_T0>(address.cast()) }
}

#[cfg(not(target_arch = "x86_64"))]
fn prefetch_line(_: *const u8) {}
