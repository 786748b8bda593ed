//! Memory that direct I/O accepts.

use std::ops::{Deref, DerefMut};

/// The alignment of every buffer's address.
pub const ALIGN_BYTES: usize = 4096;

/// Bytes at an aligned address.
#[derive(Debug)]
pub struct Buffer {
    bytes: Vec<u8>,
    start: usize,
    len: usize,
}

impl Buffer {
    /// `len` zeroes.
    pub fn zeroed(len: usize) -> Self {
        let bytes = vec![0; len + ALIGN_BYTES];
        let start = bytes.as_ptr().align_offset(ALIGN_BYTES);
        Self { bytes, start, len }
    }

    /// A copy of `parts`, each padded with zeroes to a multiple of `unit`.
    pub fn padded<'a>(parts: impl Iterator<Item = &'a [u8]> + Clone, unit: usize) -> Self {
        let len = parts.clone().map(|part| part.len().next_multiple_of(unit)).sum();
        let mut bytes = Vec::<u8>::with_capacity(len + ALIGN_BYTES);
        let start = bytes.as_ptr().align_offset(ALIGN_BYTES);
        bytes.resize(start, 0);
        for part in parts {
            bytes.extend_from_slice(part);
            bytes.resize(start + (bytes.len() - start).next_multiple_of(unit), 0);
        }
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
