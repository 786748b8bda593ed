//! Data that says which write it came from and where it belongs.

use bytes::Bytes;
use parvol_types::limits::SECTOR_BYTES;
use parvol_types::{Range, VolumeId};

const SECTOR: usize = SECTOR_BYTES as usize;
const MAGIC: u64 = u64::from_le_bytes(*b"simdata!");
const ODD: u64 = 0x9e37_79b9_7f4a_7c15;

/// Names a write within its volume.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct WriteId(pub u64);

/// What a sector of a read turned out to be.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Content {
    Zeroes,
    Written(WriteId),
    Garbage,
}

/// The data of one write.
pub fn fill(volume: VolumeId, write: WriteId, range: Range) -> Bytes {
    let mut data = Vec::with_capacity(range.len as usize);
    for offset in (range.offset..range.end()).step_by(SECTOR) {
        data.extend_from_slice(&sector(volume, write, offset));
    }
    data.into()
}

pub(crate) fn identify(volume: VolumeId, offset: u64, bytes: &[u8]) -> Content {
    let write = WriteId(u64::from_le_bytes(bytes[8..16].try_into().expect("eight bytes")));
    if bytes == [0; SECTOR] {
        Content::Zeroes
    } else if bytes == sector(volume, write, offset) {
        Content::Written(write)
    } else {
        Content::Garbage
    }
}

/// Tells a client's data from the store's own metadata, on a drive.
pub(crate) fn is_data(bytes: &[u8]) -> bool {
    bytes.starts_with(&MAGIC.to_le_bytes())
}

fn sector(volume: VolumeId, write: WriteId, offset: u64) -> [u8; SECTOR] {
    let mut bytes = [0; SECTOR];
    let (head, rest) = bytes.as_chunks_mut::<8>().0.split_at_mut(4);
    head.copy_from_slice(&[MAGIC, write.0, volume.0, offset].map(u64::to_le_bytes));
    let mut word = (write.0.wrapping_mul(ODD) ^ offset).wrapping_mul(ODD);
    for into in rest {
        word = word.wrapping_add(ODD);
        *into = word.to_le_bytes();
    }
    bytes
}
