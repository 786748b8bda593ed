//! The extents of 4 MiB of a chunk, at 16 bytes each. Nearly all of a store's memory is here.

use parvol_types::Index;
use smallvec::SmallVec;

use crate::layout::{Extent, Piece, Span};
use crate::row::Row;

pub const LEAF_SECTORS: u32 = 1 << 13;

#[derive(Clone, Copy)]
struct Packed {
    block: u32,
    checksum: [u8; 4],
    /// Counted from the leaf's `base_stamp`.
    stamp: u32,
    /// Counted from the start of the leaf.
    start: u16,
    /// Five bits each: the length less one, the skip, and the piece's length less one.
    shape: u16,
}

impl Packed {
    fn start(self) -> u32 {
        self.start.into()
    }

    fn end(self) -> u32 {
        self.start() + u32::from(self.shape & 31) + 1
    }
}

pub struct Leaf {
    /// In order, without overlap.
    extents: Row<Packed>,
    first_sector: u32,
    base_stamp: u64,
    top_stamp: Index,
}

impl Leaf {
    pub fn new(first_sector: u32) -> Self {
        Self { extents: Row::new(), first_sector, base_stamp: 0, top_stamp: Index(0) }
    }

    pub fn len(&self) -> usize {
        self.extents.len()
    }

    pub fn span(&self) -> Span {
        self.first_sector..self.first_sector + LEAF_SECTORS
    }

    /// The highest stamp that it has had.
    pub fn top_stamp(&self) -> Index {
        self.top_stamp
    }

    /// The extents that overlap `span`, uncut.
    pub fn overlapping(&self, span: &Span) -> impl Iterator<Item = Extent> + use<'_> {
        self.places(span).map(|place| self.unpack(self.extents.get(place)))
    }

    /// Empties `span`, then puts `new` there, with at least the highest stamp that it replaces.
    /// An extent that is cut is told of as gone, and what is left of it as come.
    pub fn replace(&mut self, span: Span, new: Option<Extent>, mut tell: impl FnMut(Move, Extent)) {
        let places = self.places(&span);
        let mut stamp = Index(0);
        let (mut before, mut after) = (None, None);
        for old in places.clone().map(|place| self.unpack(self.extents.get(place))) {
            stamp = stamp.max(old.stamp);
            before = before.or(old.clip(0..span.start));
            after = old.clip(span.end..u32::MAX);
            tell(Move::Gone, old);
        }
        let new = new.map(|new| Extent { stamp: new.stamp.max(stamp), ..new });
        if let Some(new) = new {
            self.admit(new.stamp);
        }
        let came = [before, new, after].into_iter().flatten().inspect(|&extent| tell(Move::Came, extent));
        let packed: SmallVec<[Packed; 3]> = came.map(|extent| self.pack(extent)).collect();
        self.extents.splice(places, &packed);
    }

    fn places(&self, span: &Span) -> std::ops::Range<usize> {
        let [start, end] = [span.start, span.end].map(|sector| sector.saturating_sub(self.first_sector));
        let first = self.extents.partition_point(|packed| packed.end() <= start);
        first..if start < end { self.extents.partition_point(|packed| packed.start() < end) } else { first }
    }

    /// Makes `stamp` fit in 32 bits, by raising stamps that are billions of entries older.
    fn admit(&mut self, stamp: Index) {
        self.top_stamp = self.top_stamp.max(stamp);
        if stamp.0.saturating_sub(self.base_stamp) > u32::MAX.into() {
            let base = stamp.0 - (1 << 31);
            for packed in self.extents.iter_mut() {
                packed.stamp = (self.base_stamp + u64::from(packed.stamp)).saturating_sub(base) as u32;
            }
            self.base_stamp = base;
        }
    }

    fn pack(&self, extent: Extent) -> Packed {
        let [len, skip, sectors] = [extent.len - 1, extent.skip, extent.piece.sectors - 1].map(u16::from);
        Packed {
            block: extent.piece.block,
            checksum: extent.piece.checksum,
            stamp: extent.stamp.0.saturating_sub(self.base_stamp) as u32,
            start: (extent.start - self.first_sector) as u16,
            shape: len | skip << 5 | sectors << 10,
        }
    }

    fn unpack(&self, packed: Packed) -> Extent {
        let [len, skip, sectors] = [0, 5, 10].map(|shift| (packed.shape >> shift & 31) as u8);
        Extent {
            start: self.first_sector + packed.start(),
            len: len + 1,
            skip,
            piece: Piece { block: packed.block, sectors: sectors + 1, checksum: packed.checksum },
            stamp: Index(self.base_stamp + u64::from(packed.stamp)),
        }
    }
}

/// What happened to an extent.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Move {
    Came,
    Gone,
}
