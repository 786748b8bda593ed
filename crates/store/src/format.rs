//! Telling what a disk holds, and making a new store on it.

use std::io;

use parvol_io::Disk;

use crate::device::Device;
use crate::layout::{BLOCK_BYTES, Run, SEGMENT_BLOCKS, checksum};
use crate::page::Link;
use crate::space::zeroes_op;
use crate::superblock::{COPIES, Copies};
use crate::{Label, OpenError};

/// The first page of a new journal.
pub const FIRST_PAGE: Link = Link { number: 0, blocks: [COPIES[0] + 1, COPIES[1] - 1], previous: [0; 4] };
const STEP_BLOCKS: u32 = 4 * SEGMENT_BLOCKS;

impl Label {
    /// Reads the superblocks, and changes nothing. Gives `None` if neither is sound.
    pub fn read(disk: &mut impl Disk) -> Result<Option<Self>, OpenError> {
        Ok(Copies::read(&mut Device::new(disk))?.label())
    }
}

/// Whether formatting would destroy nothing: every byte is zero, apart from the journal page that a
/// format writes before its superblocks. Any store that was ever open has more pages than that.
pub fn is_blank(device: &mut Device<impl Disk>) -> bool {
    let size_bytes = device.disk.size_bytes();
    let Ok(len) = u32::try_from(size_bytes / BLOCK_BYTES) else { return false };
    // A write that was cut short can end the file within a block.
    let tail_bytes = size_bytes % BLOCK_BYTES;
    if tail_bytes > 0 && !device.is_zero(size_bytes - tail_bytes, tail_bytes) {
        return false;
    }
    let mut rest = Run { start: 0, len };
    while rest.len > 0 {
        let run = rest.take(STEP_BLOCKS);
        let is_unused = |(block, bytes): (u32, &[u8])| {
            *bytes == [0; BLOCK_BYTES as usize]
                || FIRST_PAGE.blocks.contains(&block) && bytes[..4] == checksum(&bytes[4..])
        };
        if !(run.start..).zip(device.read_all(&[run])[0].chunks(BLOCK_BYTES as usize)).all(is_unused) {
            return false;
        }
    }
    true
}

/// Zeroes the first `blocks`. Any old superblocks go first, so that a crash cannot leave one that
/// describes a store that is partly erased.
pub fn erase(blocks: u32, device: &mut Device<impl Disk>) -> io::Result<()> {
    let file_blocks = device.disk.size_bytes() / BLOCK_BYTES;
    let present = COPIES.into_iter().filter(|&block| u64::from(block) < file_blocks);
    let mut rest = Run { start: 0, len: blocks };
    let steps = std::iter::from_fn(|| (rest.len > 0).then(|| rest.take(STEP_BLOCKS)));
    present.map(Run::block).chain(steps).try_for_each(|run| device.run(zeroes_op(run)))
}
