//! Memory that direct I/O accepts.

use std::ops::{Deref, DerefMut};

/// The alignment of every buffer's address.
pub const ALIGN_BYTES: usize = 4096;

/// Zeroed bytes at an aligned address.
#[derive(Debug)]
pub struct Buffer {
    bytes: Box<[u8]>,
    start: usize,
    len: usize,
}

impl Buffer {
    /// `len` zeroes.
    pub fn zeroed(len: usize) -> Self {
        let bytes = vec![0; len + ALIGN_BYTES].into_boxed_slice();
        let start = bytes.as_ptr().align_offset(ALIGN_BYTES);
        Self { bytes, start, len }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[self.start..self.start + self.len]
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.start..self.start + self.len]
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}
