//! The extents of one leaf in memory, at 20 bytes each. A leaf's page on the disk is the same bytes.

use parvol_types::Index;
use parvol_types::limits::SECTOR_BYTES;
use smallvec::SmallVec;
use zerocopy::little_endian::{U16, U32};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use super::parents::uncovered;
use crate::checksum::Checksum;
use crate::layout::{Extent, PIECE_SECTORS, Piece, Run, Span};

/// A leaf covers 4 MiB of a chunk.
pub const LEAF_SECTORS: u32 = 1 << 13;

/// No page refers to this block. Its count of references is that of the lost pages whose references are
/// still counted.
pub const LOST_PAGES: Run = Run { start: Piece::LOST.block, len: 1 };

/// The bit of a shape that marks an extent whose piece the leaf's page does not refer to.
const NEW: u16 = 1 << 15;
/// The bit of a start that marks a zero extent.
const ZERO: u16 = 1 << 15;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Packed {
    block: U32,
    checksum: Checksum,
    /// Counted from the leaf's `base_stamp`.
    stamp: U32,
    /// Counted from the start of the leaf. Then `ZERO`.
    start: U16,
    /// Five bits each: the length less one, the skip, and the piece's length less one. Then `NEW`.
    /// A zero extent has all fifteen for its length less one.
    shape: U16,
}

impl Packed {
    fn start(self) -> u32 {
        (self.start.get() & !ZERO).into()
    }

    fn is_zero(self) -> bool {
        self.start.get() & ZERO != 0
    }

    fn end(self) -> u32 {
        self.start() + u32::from(self.shape.get() & if self.is_zero() { !NEW } else { 31 }) + 1
    }

    fn is_new(self) -> bool {
        self.shape.get() & NEW != 0
    }
}

/// The sums of some extents' [`Extent::share_bytes`] and [`Extent::waste`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Occupancy {
    pub data_bytes: u32,
    pub waste_sectors: u32,
}

/// A leaf refers once to each piece in each place, however many extents the piece is cut into.
#[derive(Clone)]
pub struct LeafExtents {
    /// In order, without overlap.
    packed: Vec<Packed>,
    first_sector: u32,
    base_stamp: u64,
    occupancy: Occupancy,
    /// The pieces that the page refers to and these extents no longer do.
    dropped: Vec<Run>,
    /// Whether the page could not be read, so that what else it refers to is unknown.
    is_page_lost: bool,
}

impl LeafExtents {
    pub fn empty(first_sector: u32) -> Self {
        Self {
            packed: Vec::new(),
            first_sector,
            base_stamp: 0,
            occupancy: Occupancy::default(),
            dropped: Vec::new(),
            is_page_lost: false,
        }
    }

    /// Reads a page of `count` extents, unless it names a place outside the leaf or the file.
    pub fn decode(
        first_sector: u32,
        base_stamp: u64,
        count: usize,
        bytes: &[u8],
        file_blocks: u32,
    ) -> Option<Self> {
        let (packed, _) = <[Packed]>::ref_from_prefix_with_elems(bytes, count).ok()?;
        let mut leaf = Self { packed: packed.to_vec(), base_stamp, ..Self::empty(first_sector) };
        let mut end = 0;
        for &packed in packed {
            let extent = leaf.unpack(packed);
            let piece =
                if extent.piece == Piece::LOST { Piece { block: 1, ..Piece::LOST } } else { extent.piece };
            let is_in_order = end <= packed.start() && packed.end() <= LEAF_SECTORS;
            if !is_in_order || packed.is_new() || !(Extent { piece, ..extent }).is_within(file_blocks) {
                return None;
            }
            end = packed.end();
            leaf.count(extent, true);
        }
        Some(leaf)
    }

    /// Stands in for a page that cannot be read: every sector reads as damaged. The pieces that the
    /// page referred to are unknown, so writing these extents in its place leaks them.
    pub fn lost(first_sector: u32, stamp: Index, dropped: Vec<Run>) -> Self {
        let mut leaf = Self { base_stamp: stamp.0, dropped, is_page_lost: true, ..Self::empty(first_sector) };
        for start in leaf.span().step_by(PIECE_SECTORS as usize) {
            let extent = Extent { start, len: PIECE_SECTORS as u16, skip: 0, piece: Piece::LOST, stamp };
            leaf.packed.push(leaf.pack(extent, false));
            leaf.count(extent, true);
        }
        leaf
    }

    /// The bytes of a page for these extents, in whole sectors. All must be [marked](Self::mark) as paged.
    pub fn encode(&self) -> Vec<u8> {
        let mut bytes = self.packed.as_bytes().to_vec();
        bytes.resize(self.page_bytes(), 0);
        bytes
    }

    pub fn page_bytes(&self) -> usize {
        Self::page_bytes_for(self.len())
    }

    /// The size of a page for so many extents, or for as many as a leaf can have.
    pub fn page_bytes_for(extents: usize) -> usize {
        (extents.min(LEAF_SECTORS as usize) * size_of::<Packed>()).next_multiple_of(SECTOR_BYTES as usize)
    }

    pub fn len(&self) -> usize {
        self.packed.len()
    }

    pub fn is_page_lost(&self) -> bool {
        self.is_page_lost
    }

    pub fn base_stamp(&self) -> u64 {
        self.base_stamp
    }

    /// Whether one zero extent covers the whole leaf.
    pub fn hides_all(&self) -> bool {
        self.within(self.span()).next().is_some_and(|it| it.is_zero() && it.span() == self.span())
    }

    pub fn occupancy(&self) -> Occupancy {
        self.occupancy
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.packed.capacity() * size_of::<Packed>()
            + self.dropped.capacity() * size_of::<Run>()
    }

    pub fn span(&self) -> Span {
        self.first_sector..self.first_sector + LEAF_SECTORS
    }

    /// The extents within `span`, cut to it.
    pub fn within(&self, span: Span) -> impl Iterator<Item = Extent> + use<'_> {
        self.packed[self.places(&span)]
            .iter()
            .filter_map(move |&packed| self.unpack(packed).clip(span.clone()))
    }

    /// Empties `span`, then puts `new` there, with at least the highest stamp that it replaces.
    /// `release` is given each piece that the leaf then no longer refers to.
    pub fn replace(&mut self, span: Span, new: Option<Extent>, mut release: impl FnMut(Run)) {
        let (span, new) = match new.filter(|new| new.is_zero()) {
            Some(zero) => {
                let joined = self.with_zero_neighbours(span);
                (joined.clone(), Some(Extent::zero(joined, zero.stamp)))
            }
            None => (span, new),
        };
        let places = self.places(&span);
        let old: SmallVec<[(Extent, bool); 4]> = self.packed[places.clone()]
            .iter()
            .map(|&packed| (self.unpack(packed), packed.is_new()))
            .collect();
        let stamp = old.iter().map(|(extent, _)| extent.stamp).fold(Index(0), Index::max);
        let new = new.map(|new| (Extent { stamp: new.stamp.max(stamp), ..new }, !new.is_zero()));
        let rest = |old: Option<&(Extent, bool)>, span| {
            old.and_then(|&(old, is_new)| Some((old.clip(span)?, is_new)))
        };
        let (before, after) = (rest(old.first(), 0..span.start), rest(old.last(), span.end..u32::MAX));
        new.inspect(|(new, _)| self.admit(new.stamp));

        let came = [before, new, after].into_iter().flatten();
        let packed: SmallVec<[Packed; 3]> =
            came.clone().map(|(extent, is_new)| self.pack(extent, is_new)).collect();
        old.iter().for_each(|&(extent, _)| self.count(extent, false));
        came.for_each(|(extent, _)| self.count(extent, true));
        if self.len() + packed.len() - old.len() > self.packed.capacity() {
            self.packed.reserve_exact(packed.len() + self.len() / 8);
        }
        self.packed.splice(places, packed);

        for (place, &(extent, is_new)) in old.iter().enumerate() {
            let is_of_piece =
                |other: Extent| other.piece == extent.piece && other.origin() == extent.origin();
            let is_released = || {
                let mut earlier =
                    old[..place].iter().rev().take_while(|(other, _)| other.end() > extent.origin());
                earlier.any(|&(other, _)| is_of_piece(other))
            };
            // What lies in the span now is the new extent, which has a reference of its own.
            let survives = || {
                let around = extent.origin()..extent.origin() + PIECE_SECTORS;
                self.within(around).any(|other| is_of_piece(other) && !span.contains(&other.start))
            };
            let is_covered = extent.is_whole() && span.start <= extent.start && extent.end() <= span.end;
            if extent.piece.is_stored() && (is_covered || !is_released() && !survives()) {
                self.dropped.extend((!is_new).then(|| extent.piece.run()));
                release(extent.piece.run());
            }
        }
    }

    /// Takes over the parts of a parent's extents that it does not cover. Its own extents take the stamps of
    /// those that they hide. `note` is given each piece that the leaf has thereby come to refer to.
    pub fn inherit(&mut self, parent: &[Extent], mut note: impl FnMut(Run)) {
        for extent in parent {
            self.admit(extent.stamp);
            let (places, stamp) = (self.places(&extent.span()), self.pack(*extent, false).stamp);
            self.packed[places].iter_mut().for_each(|own| own.stamp = own.stamp.max(stamp));
        }
        let parts = uncovered(&self.within(self.span()).collect::<Vec<_>>(), parent);
        let mut packed = Vec::with_capacity(parts.len());
        for (place, &part) in parts.iter().enumerate() {
            let is_of_piece = |other: Extent| other.piece == part.piece && other.origin() == part.origin();
            // An entry that was applied to both layers has one reference here already.
            let around = self.places(&(part.origin()..part.origin() + PIECE_SECTORS));
            let own = self.packed[around].iter().find(|&&own| is_of_piece(self.unpack(own)));
            let mut earlier = parts[..place].iter().rev().take_while(|other| other.end() > part.origin());
            if part.piece.is_stored() && own.is_none() && !earlier.any(|&other| is_of_piece(other)) {
                note(part.piece.run());
            }
            packed.push(self.pack(part, own.map_or(part.piece.is_stored(), |own| own.is_new())));
            self.count(part, true);
        }
        self.packed.reserve_exact(packed.len());
        self.packed.extend(packed);
        self.packed.sort_by_key(|packed| packed.start());
    }

    /// Lays a child's extents over its own, with the same result as if the child had [inherited](Self::inherit) them.
    /// `release` is given each piece that the leaf no longer refers to, and `note` each that it has come to.
    pub fn cover_with(&mut self, child: &[Extent], mut release: impl FnMut(Run), note: impl FnMut(Run)) {
        let mut child = child.to_vec();
        for extent in &mut child {
            extent.stamp =
                self.within(extent.span()).map(|hidden| hidden.stamp).fold(extent.stamp, Index::max);
            self.replace(extent.span(), None, &mut release);
        }
        self.inherit(&child, note);
    }

    pub fn drop_zero_extents(&mut self) {
        self.packed.retain(|packed| !packed.is_zero());
    }

    /// Notes that the leaf's page now holds all extents, or that there is no page. Gives the pieces
    /// that pages have thereby come to refer to, and those that they no longer do.
    pub fn mark(&mut self, is_paged: bool) -> (Vec<Run>, Vec<Run>) {
        let (mut added, mut dropped) = (Vec::new(), std::mem::take(&mut self.dropped));
        added.extend(std::mem::take(&mut self.is_page_lost).then_some(LOST_PAGES));
        for place in 0..self.len() {
            if self.packed[place].is_new() == is_paged && !self.packed[place].is_zero() {
                let run =
                    self.is_first_of_its_piece(place).then(|| self.unpack(self.packed[place]).piece.run());
                (if is_paged { &mut added } else { &mut dropped }).extend(run);
                self.packed[place].shape ^= NEW;
            }
        }
        (added, dropped)
    }

    /// The pieces that the page refers to, unless it is lost.
    pub fn page_runs(&self) -> Option<Vec<Run>> {
        let paged = (0..self.len())
            .filter(|&place| !self.packed[place].is_new() && self.is_first_of_its_piece(place));
        let pieces = paged.map(|place| self.unpack(self.packed[place]).piece);
        let runs = pieces.filter(|piece| piece.is_stored()).map(Piece::run);
        (!self.is_page_lost).then(|| runs.chain(self.dropped.iter().copied()).collect())
    }

    pub fn into_dropped(self) -> Vec<Run> {
        self.dropped
    }

    /// Widens a span by the zero extents that touch it, so that a run of small trims is one extent.
    fn with_zero_neighbours(&self, span: Span) -> Span {
        let around = &self.packed[self.places(&(span.start.saturating_sub(1)..span.end + 1))];
        let zeroes = around.iter().filter(|packed| packed.is_zero()).map(|&packed| self.unpack(packed));
        zeroes.fold(span, |span, zero| span.start.min(zero.start)..span.end.max(zero.end()))
    }

    fn is_first_of_its_piece(&self, place: usize) -> bool {
        let extent = self.unpack(self.packed[place]);
        let earlier = self.packed[..place].iter().rev().map(|&packed| self.unpack(packed));
        let mut nearby = earlier.take_while(|other| other.end() > extent.origin());
        extent.is_whole()
            || !nearby.any(|other| other.piece == extent.piece && other.origin() == extent.origin())
    }

    fn count(&mut self, extent: Extent, is_added: bool) {
        let change =
            |sum: &mut u32, part: u64| if is_added { *sum += part as u32 } else { *sum -= part as u32 };
        change(&mut self.occupancy.data_bytes, extent.share_bytes());
        change(&mut self.occupancy.waste_sectors, extent.waste());
    }

    fn places(&self, span: &Span) -> std::ops::Range<usize> {
        let [start, end] = [span.start, span.end].map(|sector| sector.saturating_sub(self.first_sector));
        // Where extents are of one length, their place follows from their start, and a search's cache misses are saved.
        let guess = start as usize * self.len() / LEAF_SECTORS as usize;
        let first = match self.packed.get(guess) {
            Some(packed) if (packed.start()..packed.end()).contains(&start) => guess,
            _ => self.packed.partition_point(|packed| packed.end() <= start),
        };
        let count =
            self.packed[first..].iter().take_while(|packed| start < end && packed.start() < end).count();
        first..first + count
    }

    /// Makes `stamp` fit in 32 bits, by raising stamps that are billions of entries older.
    fn admit(&mut self, stamp: Index) {
        if stamp.0.saturating_sub(self.base_stamp) > u32::MAX.into() {
            let base = stamp.0 - (1 << 31);
            for packed in &mut self.packed {
                packed
                    .stamp
                    .set((self.base_stamp + u64::from(packed.stamp.get())).saturating_sub(base) as u32);
            }
            self.base_stamp = base;
        }
    }

    fn pack(&self, extent: Extent, is_new: bool) -> Packed {
        let [skip, sectors] = [extent.skip, extent.piece.sectors.saturating_sub(1)].map(u16::from);
        Packed {
            block: extent.piece.block.into(),
            checksum: extent.piece.checksum,
            stamp: (extent.stamp.0.saturating_sub(self.base_stamp) as u32).into(),
            start: ((extent.start - self.first_sector) as u16 | if extent.is_zero() { ZERO } else { 0 })
                .into(),
            shape: ((extent.len - 1) | skip << 5 | sectors << 10 | if is_new { NEW } else { 0 }).into(),
        }
    }

    fn unpack(&self, packed: Packed) -> Extent {
        let start = self.first_sector + packed.start();
        let stamp = Index(self.base_stamp.saturating_add(packed.stamp.get().into()));
        if packed.is_zero() {
            return Extent::zero(start..self.first_sector + packed.end(), stamp);
        }
        let [len, skip, sectors] = [0, 5, 10].map(|shift| (packed.shape.get() >> shift & 31) as u8);
        Extent {
            start,
            len: u16::from(len) + 1,
            skip,
            piece: Piece { block: packed.block.get(), sectors: sectors + 1, checksum: packed.checksum },
            stamp,
        }
    }
}
