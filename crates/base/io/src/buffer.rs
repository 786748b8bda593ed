//! Memory that direct I/O accepts.

use std::ops::{Deref, DerefMut};

use parvol_types::limits::WRITE_SLOT_BYTES;

use crate::slots::Slot;

/// The alignment of every buffer's address.
pub const ALIGN_BYTES: usize = 4096;

/// Bytes at an aligned address.
#[derive(Debug)]
pub struct Buffer {
    memory: Memory,
    len: usize,
}

#[derive(Debug)]
enum Memory {
    Heap { bytes: Vec<u8>, start: usize },
    Slot(Slot),
}

impl Buffer {
    /// `len` zeroes.
    pub fn zeroed(len: usize) -> Self {
        let bytes = vec![0; len + ALIGN_BYTES];
        let start = bytes.as_ptr().align_offset(ALIGN_BYTES);
        Self { memory: Memory::Heap { bytes, start }, len }
    }

    /// `len` bytes that the caller will overwrite. Until then they may hold another read's data.
    pub fn to_fill(len: usize) -> Self {
        Slot::take_for_read(len)
            .map_or_else(|| Self::zeroed(len), |slot| Self { memory: Memory::Slot(slot), len })
    }

    /// A copy of `parts`, each padded with zeroes to a multiple of `unit`. It is meant to be written and
    /// dropped soon, since it may take one of the thread's few buffers in huge pages.
    pub fn padded<'a>(parts: impl Iterator<Item = &'a [u8]> + Clone, unit: usize) -> Self {
        let len = parts.clone().map(|part| part.len().next_multiple_of(unit)).sum();
        if (ALIGN_BYTES + 1..=WRITE_SLOT_BYTES).contains(&len)
            && let Some(mut slot) = Slot::take()
        {
            let mut end = 0;
            for part in parts {
                let padded = &mut slot[end..end + part.len().next_multiple_of(unit)];
                padded[..part.len()].copy_from_slice(part);
                padded[part.len()..].fill(0);
                end += padded.len();
            }
            return Self { memory: Memory::Slot(slot), len };
        }
        let mut bytes = Vec::<u8>::with_capacity(len + ALIGN_BYTES);
        let start = bytes.as_ptr().align_offset(ALIGN_BYTES);
        bytes.resize(start, 0);
        for part in parts {
            bytes.extend_from_slice(part);
            bytes.resize(start + (bytes.len() - start).next_multiple_of(unit), 0);
        }
        Self { memory: Memory::Heap { bytes, start }, len }
    }
}

impl Clone for Buffer {
    fn clone(&self) -> Self {
        let mut copy = Self::zeroed(self.len());
        copy.copy_from_slice(self);
        copy
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.memory {
            Memory::Heap { bytes, start } => &bytes[*start..*start + self.len],
            Memory::Slot(slot) => &slot[..self.len],
        }
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        match &mut self.memory {
            Memory::Heap { bytes, start } => &mut bytes[*start..*start + self.len],
            Memory::Slot(slot) => &mut slot[..self.len],
        }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        self
    }
}
