//! Telling what a disk holds, and making a new store on it.

use std::io;
use std::ops::Range;

use bytes::Bytes;
use parvol_io::{Buffer, Disk, DiskOp};
use parvol_types::limits::MIB;

use crate::device::Device;
use crate::layout::{BLOCK_BYTES, LEAST_BLOCKS, Run};
use crate::margins::{DEVICE_TAIL_BYTES, FILE_TAIL_BYTES};
use crate::page::{self, Link};
use crate::superblock::{self, Copies};
use crate::{Label, OpenError};

/// The first page of a new journal.
pub const FIRST_PAGE: Link = Link { number: 0, blocks: [1, LEAST_BLOCKS - 1], previous: [0; 8] };
const STEP_BYTES: u64 = 16 * MIB;

impl Label {
    /// Reads the superblocks, and changes nothing. Gives `None` if neither is sound.
    pub fn read(disk: &mut impl Disk) -> Result<Option<Self>, OpenError> {
        Ok(Copies::read(&mut Device::new(disk))?.label())
    }
}

/// Whether formatting would destroy nothing: every byte is zero, apart from the journal page that a
/// format writes before its superblocks. Any store that was ever open has more pages than that.
pub fn is_blank(device: &mut Device<impl Disk>) -> Result<bool, OpenError> {
    let first_page = FIRST_PAGE.blocks.map(|block| Run::block(block).offset_bytes());
    let is_unused = |(offset, block): (u64, &[u8])| {
        *block == [0; BLOCK_BYTES as usize][..block.len()]
            || first_page.contains(&offset) && page::is_first(block)
    };
    // A write that was cut short can end the file within a block, but not within a sector.
    let size_bytes = device.disk.size_bytes();
    if !size_bytes.is_multiple_of(device.disk.sector_bytes()) {
        return Ok(false);
    }
    for (offset, len) in steps(0..size_bytes) {
        let read = device.run_all([DiskOp::Read { offset, buffer: Buffer::zeroed(len as usize) }]).remove(0);
        let bytes = read
            .map_err(|error| OpenError::unreadable(offset, &error))?
            .expect("a read gives its buffer back");
        if !(offset..).step_by(BLOCK_BYTES as usize).zip(bytes.chunks(BLOCK_BYTES as usize)).all(is_unused) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Zeroes the first `blocks` and both margins. Any old superblocks go first, so that a crash cannot leave
/// one that describes a store that is partly erased.
pub fn erase(blocks: u32, device: &mut Device<impl Disk>) -> io::Result<()> {
    let superblocks = superblock::offsets_within(&device.disk).map(|offset| (offset, BLOCK_BYTES));
    let start = 0..Run::block(blocks).offset_bytes() + FILE_TAIL_BYTES;
    let size_bytes = device.disk.size_bytes() / BLOCK_BYTES * BLOCK_BYTES;
    let end = size_bytes.saturating_sub(DEVICE_TAIL_BYTES).max(start.end)..size_bytes;
    // One buffer for all steps is never written to, and so takes no memory. The allocator would clear later ones by
    // hand, and keep their pages for as long as the process runs.
    let zeroes = Bytes::from_owner(Buffer::zeroed(STEP_BYTES.min(start.end.max(end.end)) as usize));
    superblocks.chain(steps(start)).chain(steps(end)).try_for_each(|(offset, len)| {
        device.run(DiskOp::Write { offset, bytes: zeroes.slice(..len as usize), sync: true })
    })
}

/// The offset and the length of each operation that covers a part of the file.
fn steps(bytes: Range<u64>) -> impl Iterator<Item = (u64, u64)> {
    let end = bytes.end;
    bytes.step_by(STEP_BYTES as usize).map(move |offset| (offset, STEP_BYTES.min(end - offset)))
}
