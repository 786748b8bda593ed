//! The two fixed blocks that name the disk and the start of its journal.

use std::io;

use parvol_io::{Disk, DiskOp};
use parvol_types::limits::MIN_STORE_BYTES;
use parvol_types::{DiskId, NodeId};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::device::{Device, read_op, write_op};
use crate::layout::{BLOCK_BYTES, Run, SEGMENT_BLOCKS, checksum};
use crate::page::Link;
use crate::record::Position;
use crate::{Label, OpenError};

/// Almost 4 MiB apart, so that one overwritten or unreadable region is unlikely to cover both.
pub const COPIES: [u32; 2] = [0, 4 * SEGMENT_BLOCKS - 1];
const _: () = assert!((COPIES[1] as u64) < MIN_STORE_BYTES / BLOCK_BYTES);
const MAGIC: [u8; 8] = *b"parvolst";
const VERSION: u32 = 3;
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
    node: U32,
    mark_issued: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Superblock {
    pub disk: DiskId,
    /// In every journal page, and never shown outside, so that no payload can pass for one.
    pub salt: u64,
    pub start: Link,
    /// Replay from `start` has the whole state once it has reached this position.
    pub whole_at: Position,
    pub node: NodeId,
    /// See [`Label::mark_issued`].
    pub mark_issued: bool,
}

/// Both copies as they were read. One that is bad, or past the end of the file, is `None`.
#[derive(Default)]
pub struct Copies([Option<Superblock>; 2]);

impl Copies {
    pub fn read(device: &mut Device<impl Disk>) -> Result<Self, OpenError> {
        let file_blocks = device.disk.size_bytes() / BLOCK_BYTES;
        let runs = COPIES.into_iter().filter(|&at| u64::from(at) < file_blocks).map(Run::block);
        let blocks = device.run_all(runs.map(read_op));
        let mut copies = [None; 2];
        for (copy, block) in copies.iter_mut().zip(&blocks) {
            if let Ok(Some(block)) = block {
                *copy = Superblock::decode(block)?;
            }
        }
        if copies == [None; 2] && blocks.iter().any(Result::is_err) {
            return Err(OpenError::Damaged("the disk gives errors where its superblocks should be"));
        }
        Ok(Self(copies))
    }

    /// The copy to recover from, as an open store has it.
    pub fn newest(&self) -> Option<Superblock> {
        let newest = self.0.iter().flatten().max_by_key(|copy| copy.start.number)?;
        Some(Superblock { mark_issued: false, ..*newest })
    }

    pub fn label(&self) -> Option<Label> {
        let Superblock { disk, node, .. } = self.newest()?;
        let mark_issued = self.0.iter().flatten().any(|copy| copy.mark_issued);
        Some(Label { disk, node, mark_issued, is_damaged: self.0.contains(&None) })
    }

    /// Makes both equal to `wanted`. The worse copy goes first, so a torn write never hits the only good one.
    pub fn repair(&self, wanted: Superblock, device: &mut Device<impl Disk>) -> io::Result<()> {
        let mut stale: Vec<_> = (0..COPIES.len()).filter(|&copy| self.0[copy] != Some(wanted)).collect();
        stale.sort_by_key(|&copy| self.0[copy].map(|found| found.start.number));
        stale.into_iter().try_for_each(|copy| device.run(wanted.write_op(copy)))
    }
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
            node: self.node.0.into(),
            mark_issued: self.mark_issued.into(),
        };
        let mut block = fields.as_bytes().to_vec();
        block.resize(BLOCK_BYTES as usize, 0);
        let sum = checksum(&block[4..]);
        block[..4].copy_from_slice(&sum);
        write_op(COPIES[copy], [&block[..]].into_iter(), true)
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
            node: NodeId(fields.node.get()),
            mark_issued: fields.mark_issued != 0,
        }))
    }
}
