//! The two fixed blocks that name the disk and the start of its journal.

use parvol_io::{Disk, DiskOp};
use parvol_types::DiskId;
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::OpenError;
use crate::device::{Device, write_op};
use crate::layout::{BLOCK_BYTES, Run, SEGMENT_BLOCKS, checksum};
use crate::page::Link;
use crate::record::Position;

pub const COPIES: [u32; 2] = [0, SEGMENT_BLOCKS - 1];
const MAGIC: [u8; 8] = *b"parvolst";
const VERSION: u32 = 1;
/// No disk lives to count this far, and what is below it cannot overflow.
pub const MAX_COUNT: u64 = 1 << 62;

/// Every version keeps the first three fields, and the checksum covers the rest of the block.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Fields {
    checksum: [u8; 4],
    magic: [u8; 8],
    version: U32,
    disk: U64,
    salt: U64,
    whole_at: U64,
    number: U64,
    blocks: [U32; 2],
    previous: [u8; 4],
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Superblock {
    pub disk: DiskId,
    /// In every journal page, and never shown outside, so that no payload can pass for one.
    pub salt: u64,
    pub start: Link,
    /// Replay from `start` has the whole state once it has reached this position.
    pub whole_at: Position,
}

impl Superblock {
    pub fn write_op(&self, copy: usize) -> DiskOp {
        let fields = Fields {
            checksum: [0; 4],
            magic: MAGIC,
            version: VERSION.into(),
            disk: self.disk.0.into(),
            salt: self.salt.into(),
            whole_at: self.whole_at.0.into(),
            number: self.start.number.into(),
            blocks: self.start.blocks.map(U32::new),
            previous: self.start.previous,
        };
        let mut block = fields.as_bytes().to_vec();
        block.resize(BLOCK_BYTES as usize, 0);
        let sum = checksum(&block[4..]);
        block[..4].copy_from_slice(&sum);
        write_op(COPIES[copy], [&block[..]].into_iter(), true)
    }

    /// The newer copy, after making the other the same, or `None` if the disk is blank.
    pub fn recover(device: &mut Device<impl Disk>) -> Result<Option<Self>, OpenError> {
        let file_blocks = device.disk.size_bytes() / BLOCK_BYTES;
        let runs: Vec<_> =
            COPIES.into_iter().filter(|&at| u64::from(at) < file_blocks).map(Run::block).collect();
        let blocks = device.read_all(&runs);
        if blocks.iter().all(|block| block.iter().all(|&byte| byte == 0)) {
            return Ok(None);
        }
        let copies = blocks.iter().map(|block| Self::decode(block)).collect::<Result<Vec<_>, _>>()?;
        let newest = *copies.iter().flatten().max_by_key(|copy| copy.start.number).ok_or(
            OpenError::Damaged("neither copy of its superblock is sound, or the file is not a store"),
        )?;
        for (copy, found) in copies.iter().enumerate() {
            if *found != Some(newest) {
                device.run(newest.write_op(copy))?;
            }
        }
        Ok(Some(newest))
    }

    fn decode(block: &[u8]) -> Result<Option<Self>, OpenError> {
        let (fields, _) = Fields::ref_from_prefix(block).expect("a block is longer than the fields");
        if fields.magic != MAGIC || fields.checksum != checksum(&block[4..]) {
            return Ok(None);
        }
        if fields.version != VERSION {
            return Err(OpenError::Version(fields.version.get()));
        }
        let start = Link {
            number: fields.number.get(),
            blocks: fields.blocks.map(U32::get),
            previous: fields.previous,
        };
        Ok((start.number < MAX_COUNT).then(|| Self {
            disk: DiskId(fields.disk.get()),
            salt: fields.salt.get(),
            start,
            whole_at: Position(fields.whole_at.get()),
        }))
    }
}
