//! The units of the disk: blocks, runs, pieces and extents.

use std::ops;

use parvol_types::limits::{MAX_CHUNK_BYTES, MIN_STORE_BYTES, SECTOR_BYTES};
use parvol_types::{Index, Range};
use smallvec::SmallVec;

use crate::checksum::{Checksum, Key, Role};
use crate::margins::HEAD_BYTES;

/// The unit of allocation. No write shares a block with live data, so a torn one harms nothing else.
pub const BLOCK_BYTES: u64 = 4096;
pub const BLOCK_SECTORS: u32 = (BLOCK_BYTES / SECTOR_BYTES) as u32;
/// The unit in which free space is ranked, and in which recovery searches for batches.
pub const SEGMENT_BLOCKS: u32 = 256;
/// The most that one checksum covers: a database page, so that a page costs one extent.
pub const PIECE_BLOCKS: u32 = 4;
pub const PIECE_SECTORS: u32 = PIECE_BLOCKS * BLOCK_SECTORS;
/// The size of the smallest store.
pub const LEAST_BLOCKS: u32 = (MIN_STORE_BYTES / BLOCK_BYTES) as u32;
/// It is never written, so that its number can stand for no place.
pub const UNUSED_BLOCK: u32 = 0;
pub const CHUNK_SECTORS: u32 = (MAX_CHUNK_BYTES / SECTOR_BYTES) as u32;

/// Sectors of a chunk.
pub type Span = ops::Range<u32>;
pub type Pieces = SmallVec<[Piece; 2]>;
pub type Extents = SmallVec<[Extent; 2]>;

pub fn blocks_for(bytes: u64) -> u64 {
    bytes.div_ceil(BLOCK_BYTES)
}

pub fn sector_bytes(sectors: u32) -> usize {
    sectors as usize * SECTOR_BYTES as usize
}

/// The sectors of `range` that a chunk can have.
pub fn sectors(range: Range) -> Span {
    let sector = |offset: u64| {
        let offset = offset.min(MAX_CHUNK_BYTES);
        assert!(offset.is_multiple_of(SECTOR_BYTES), "{range:?} is not whole sectors");
        (offset / SECTOR_BYTES) as u32
    };
    sector(range.offset)..sector(range.end())
}

pub fn byte_range(span: Span) -> Range {
    Range::new(u64::from(span.start) * SECTOR_BYTES, u64::from(span.end - span.start) * SECTOR_BYTES)
}

/// Adds a range to an ordered list, joining it to the last if they touch.
pub fn push_joined(ranges: &mut Vec<Range>, range: Range) {
    match ranges.last_mut() {
        Some(last) if last.end() == range.offset => last.len += range.len,
        _ => ranges.push(range),
    }
}

/// Consecutive blocks of the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Run {
    pub start: u32,
    pub len: u32,
}

impl Run {
    pub fn block(start: u32) -> Self {
        Self { start, len: 1 }
    }

    pub fn end(self) -> u32 {
        self.start + self.len
    }

    pub fn is_within(self, blocks: u32) -> bool {
        self.start.checked_add(self.len).is_some_and(|end| end <= blocks)
    }

    pub fn segment(self) -> u32 {
        self.start / SEGMENT_BLOCKS
    }

    /// Where it begins in the file.
    pub fn offset_bytes(self) -> u64 {
        HEAD_BYTES + u64::from(self.start) * BLOCK_BYTES
    }

    pub fn len_bytes(self) -> usize {
        self.len as usize * BLOCK_BYTES as usize
    }

    /// Where `block` begins in a buffer that holds this run.
    pub fn place_of(self, block: u32) -> usize {
        (block - self.start) as usize * BLOCK_BYTES as usize
    }

    /// Splits off the first `len` blocks, or all if there are fewer.
    pub fn take(&mut self, len: u32) -> Self {
        let taken = Self { start: self.start, len: len.min(self.len) };
        *self = Self { start: taken.end(), len: self.len - taken.len };
        taken
    }
}

/// Up to 16 KiB of one payload. The checksum lives with the pointer and not with the bytes, so a lost
/// or misdirected write cannot vouch for itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Piece {
    pub block: u32,
    pub sectors: u8,
    pub checksum: Checksum,
}

impl Piece {
    /// Stands for blocks whose place is unknown.
    pub const LOST: Self = Self { block: UNUSED_BLOCK, sectors: PIECE_SECTORS as u8, checksum: [0; 8] };

    /// Stands for no blocks at all, in a [zero extent](Extent::zero).
    pub const NONE: Self = Self { block: UNUSED_BLOCK, sectors: 0, checksum: [0; 8] };

    /// Whether it is a place on the disk, and so neither [`Self::LOST`] nor [`Self::NONE`].
    pub fn is_stored(self) -> bool {
        self.block != UNUSED_BLOCK
    }

    pub fn run(self) -> Run {
        Run { start: self.block, len: u32::from(self.sectors).div_ceil(BLOCK_SECTORS) }
    }

    pub fn len_bytes(self) -> usize {
        sector_bytes(self.sectors.into())
    }

    /// Whether `bytes` begin with this piece.
    pub fn matches(self, key: &Key, bytes: &[u8]) -> bool {
        key.checksum(Role::Piece { block: self.block }, &bytes[..self.len_bytes()]) == self.checksum
    }

    pub fn is_within(self, blocks: u32) -> bool {
        (1..=PIECE_SECTORS).contains(&self.sectors.into())
            && self.block > 0
            && self.block.checked_add(self.run().len).is_some_and(|end| end <= blocks)
    }
}

/// Sectors of a chunk that are all or part of one piece. It keeps the whole piece from being reused,
/// since only the whole can be checked.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Extent {
    pub start: u32,
    /// At most that of a piece, or of a leaf for a zero extent.
    pub len: u16,
    /// How many sectors of the piece come before it.
    pub skip: u8,
    pub piece: Piece,
    pub stamp: Index,
}

impl Extent {
    /// Sectors of one leaf that read as zeroes, whatever the layer's parent holds there.
    pub fn zero(span: Span, stamp: Index) -> Self {
        Self { start: span.start, len: span.len() as u16, skip: 0, piece: Piece::NONE, stamp }
    }

    pub fn is_zero(self) -> bool {
        self.piece.sectors == 0
    }

    /// Its share of the blocks that its piece occupies.
    pub fn share_bytes(self) -> u64 {
        self.piece.run().len_bytes() as u64 * u64::from(self.len) / u64::from(self.piece.sectors.max(1))
    }

    /// The extents of a whole payload that is put at `offset`.
    pub fn lay_out(pieces: &[Piece], offset: u64, stamp: Index) -> Extents {
        let mut start = sectors(Range::new(offset, 0)).start;
        let extents = pieces.iter().map(|&piece| {
            let extent = Self { start, len: piece.sectors.into(), skip: 0, piece, stamp };
            start = extent.end();
            assert!(start <= CHUNK_SECTORS, "a payload passes the end of the largest chunk");
            extent
        });
        extents.collect()
    }

    pub fn end(self) -> u32 {
        self.start + u32::from(self.len)
    }

    pub fn span(self) -> Span {
        self.start..self.end()
    }

    /// The sector at which its piece begins.
    pub fn origin(self) -> u32 {
        self.start - u32::from(self.skip)
    }

    pub fn is_whole(self) -> bool {
        self.len == u16::from(self.piece.sectors)
    }

    /// The sectors that it pins and does not use, if it is cut or is under a block.
    pub fn waste(self) -> u64 {
        let ragged = !self.is_zero() && (!self.is_whole() || u32::from(self.len) < BLOCK_SECTORS);
        if ragged { (self.piece.run().len * BLOCK_SECTORS - u32::from(self.len)).into() } else { 0 }
    }

    /// The part within `span`, if there is one.
    pub fn clip(self, span: Span) -> Option<Self> {
        let (start, end) = (self.start.max(span.start), self.end().min(span.end));
        (start < end).then(|| Self {
            start,
            len: (end - start) as u16,
            skip: if self.is_zero() { 0 } else { self.skip + (start - self.start) as u8 },
            ..self
        })
    }

    pub fn is_within(self, blocks: u32) -> bool {
        let fits_piece = self.piece.is_within(blocks)
            && u32::from(self.skip) + u32::from(self.len) <= u32::from(self.piece.sectors);
        (fits_piece || self.piece == Piece::NONE && self.skip == 0)
            && self.len > 0
            && (self.skip.into()..=CHUNK_SECTORS - u32::from(self.len)).contains(&self.start)
    }
}
