//! Describes a small leaf by changes alone, so that it needs no page.

use super::{LeafChange, LeafExtents};
use crate::layout::{Extent, PIECE_SECTORS, Piece};

/// The journal's reserve for more changes than this would be about as large as both copies of a page.
pub const MOST_INLINE_CHANGES: usize = 32;

impl LeafExtents {
    /// Changes that make these extents from nothing, if a few can. Stamps may come out higher.
    ///
    /// Each change holds a reference to its piece, and a leaf has only one for each. So a piece that has been cut is
    /// put once, from its first extent to its last, and whatever lies between those follows.
    pub fn as_changes(&self) -> Option<Vec<LeafChange>> {
        let (mut changes, mut done, mut covered) = (Vec::new(), 0, 0);
        for extent in self.within(self.span()) {
            if done < extent.start.min(covered) {
                changes.push(LeafChange::Zero(done..extent.start));
            }
            done = extent.end();
            let mut parts = self.parts_of_piece(extent);
            if parts.next() == Some(extent) {
                let put = parts.fold(extent, |put, part| Extent {
                    len: (part.end() - put.start) as u16,
                    stamp: put.stamp.max(part.stamp),
                    ..put
                });
                covered = covered.max(put.end());
                changes.push(LeafChange::Put(put));
            }
            if changes.len() > MOST_INLINE_CHANGES || extent.piece == Piece::LOST {
                return None;
            }
        }
        // No order would do for two pieces whose extents alternate.
        self.has_data_of(&changes).then_some(changes)
    }

    /// All extents that share one reference to a piece with this one, which is among them.
    pub fn parts_of_piece(&self, extent: Extent) -> impl Iterator<Item = Extent> + use<'_> {
        self.within(extent.origin()..extent.end().max(extent.origin() + PIECE_SECTORS))
            .filter(move |other| other.piece == extent.piece && other.origin() == extent.origin())
    }

    fn has_data_of(&self, changes: &[LeafChange]) -> bool {
        let mut made = Self::empty(self.span().start);
        changes.iter().for_each(|change| change.apply_to(&mut made, |_| {}));
        let place = |extent: Extent| (!extent.is_zero()).then(|| (extent.span(), extent.skip, extent.piece));
        made.within(self.span()).filter_map(place).eq(self.within(self.span()).filter_map(place))
    }
}
