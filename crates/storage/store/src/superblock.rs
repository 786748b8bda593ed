//! The two fixed blocks that name the disk and the start of its journal.

use std::io;

use bytes::Bytes;
use crc_fast::crc32_iscsi;
use parvol_io::{Buffer, Disk, DiskOp};
use parvol_types::limits::MIB;
use parvol_types::version::{LaterLevel, Level};
use parvol_types::{DiskId, NodeId};
use zerocopy::little_endian::{U16, U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::checksum::Checksum;
use crate::device::Device;
use crate::layout::BLOCK_BYTES;
use crate::margins::HEAD_BYTES;
use crate::page::Link;
use crate::record::Position;
use crate::{Label, OpenError};

/// Their offsets in the first margin. They are almost 4 MiB apart, so that one overwritten or unreadable region is unlikely to cover both.
pub const COPIES: [u64; 2] = [0, 4 * MIB - BLOCK_BYTES];
const _: () = assert!(COPIES[1] < HEAD_BYTES);
const MAGIC: [u8; 8] = *b"parvolst";
/// The version that is written. It also covers the states that a node keeps here, since a store must be refused
/// before it is opened.
pub const VERSION: u32 = 6;
/// The oldest version that is read. Opening it raises both copies to [`VERSION`] before anything new is written,
/// and an older program refuses a store if either copy is too new for it.
pub const OLDEST_VERSION: u32 = 5;
/// No disk lives to count this far, and what is below it cannot overflow.
pub const MAX_COUNT: u64 = 1 << 62;

/// Every version keeps the first three fields, and the checksum covers the rest of the block. It is a
/// CRC-32C, which needs no key: no client's bytes ever lie here.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Fields {
    checksum: U32,
    magic: [u8; 8],
    version: U32,
    disk: U64,
    secret: [u8; 16],
    whole_at: U64,
    number: U64,
    blocks: [U32; 2],
    previous: Checksum,
    node: U32,
    level: U16,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Superblock {
    pub version: u32,
    pub disk: DiskId,
    /// The key of all other checksums. It is never shown outside.
    pub secret: [u8; 16],
    pub start: Link,
    /// Replay from `start` has the whole state once it has reached this position.
    pub whole_at: Position,
    pub node: NodeId,
    /// Nothing in the store is of a higher level.
    pub level: Level,
}

/// The offsets of the copies that the disk is long enough to have.
pub fn offsets_within<D: Disk>(disk: &D) -> impl Iterator<Item = u64> + use<D> {
    let size_bytes = disk.size_bytes();
    COPIES.into_iter().filter(move |offset| offset + BLOCK_BYTES <= size_bytes)
}

/// Both copies as they were read. One that is bad, or past the end of the file, is `None`.
#[derive(Default)]
pub struct Copies([Option<Superblock>; 2]);

impl Copies {
    pub fn read(device: &mut Device<impl Disk>) -> Result<Self, OpenError> {
        let reads = offsets_within(&device.disk)
            .map(|offset| DiskOp::Read { offset, buffer: Buffer::zeroed(BLOCK_BYTES as usize) });
        let blocks = device.run_all(reads);
        let mut copies = [None; 2];
        for (copy, block) in copies.iter_mut().zip(&blocks) {
            if let Ok(Some(block)) = block {
                *copy = Superblock::decode(block)?;
            }
        }
        match COPIES.into_iter().zip(blocks).find_map(|(offset, block)| Some((offset, block.err()?))) {
            Some((offset, error)) if copies == [None; 2] => Err(OpenError::unreadable(offset, &error)),
            _ => Ok(Self(copies)),
        }
    }

    /// The copy to recover from.
    pub fn newest(&self) -> Option<Superblock> {
        let newest = self.0.iter().flatten().max_by_key(|copy| copy.start.number)?;
        let level = self.0.iter().flatten().map(|copy| copy.level).fold(Level::OLDEST, Ord::max);
        Some(Superblock { version: VERSION, level, ..*newest })
    }

    pub fn label(&self) -> Option<Label> {
        let Superblock { disk, node, .. } = self.newest()?;
        Some(Label { disk, node, is_damaged: self.0.contains(&None) })
    }

    /// Writes `wanted` to both, since one that reads right may be only in a cache. The worse copy goes first, so a torn
    /// write never hits the only good one.
    pub fn rewrite(&self, wanted: Superblock, device: &mut Device<impl Disk>) -> io::Result<()> {
        let mut copies = [0, 1];
        copies.sort_by_key(|&copy| (self.0[copy] == Some(wanted), self.0[copy].map(|it| it.start.number)));
        copies.into_iter().try_for_each(|copy| device.run(wanted.write_op(copy)))
    }
}

impl Superblock {
    pub fn write_op(&self, copy: usize) -> DiskOp {
        let fields = Fields {
            checksum: U32::ZERO,
            magic: MAGIC,
            version: self.version.into(),
            disk: self.disk.0.into(),
            secret: self.secret,
            whole_at: self.whole_at.0.into(),
            number: self.start.number.into(),
            blocks: self.start.blocks.map(U32::new),
            previous: self.start.previous,
            node: self.node.0.into(),
            level: self.level.0.into(),
        };
        let mut block = Buffer::padded([fields.as_bytes()].into_iter(), BLOCK_BYTES as usize);
        let sum = crc32_iscsi(&block[4..]);
        block[..4].copy_from_slice(&sum.to_le_bytes());
        DiskOp::Write { offset: COPIES[copy], bytes: Bytes::from_owner(block), sync: true }
    }

    fn decode(block: &[u8]) -> Result<Option<Self>, OpenError> {
        let (fields, _) = Fields::ref_from_prefix(block).expect("a block is longer than the fields");
        if fields.magic != MAGIC || fields.checksum != crc32_iscsi(&block[4..]) {
            return Ok(None);
        }
        let version = fields.version.get();
        if !(OLDEST_VERSION..=VERSION).contains(&version) {
            return Err(OpenError::Version(version));
        }
        let level = Level(fields.level.get());
        LaterLevel::check(level)?;
        let start = Link {
            number: fields.number.get(),
            blocks: fields.blocks.map(U32::get),
            previous: fields.previous,
        };
        Ok((start.number < MAX_COUNT).then(|| Self {
            version,
            disk: DiskId(fields.disk.get()),
            secret: fields.secret,
            start,
            whole_at: Position(fields.whole_at.get()),
            node: NodeId(fields.node.get()),
            level,
        }))
    }
}
