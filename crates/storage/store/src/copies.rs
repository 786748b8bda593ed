//! Recognises a sound copy of damaged blocks by the checksums that the index has for them.

use parvol_io::Disk;
use parvol_types::Range;

use crate::index::LeafKey;
use crate::layout::{Extent, byte_range, sector_bytes, sectors};
use crate::{Store, View};

impl<D: Disk> Store<D> {
    /// The shortest range around `range` of which [`Store::is_copy`] can recognise a copy. There is none if a part is
    /// unwritten, shares a checksum with sectors that have been overwritten, or is in a leaf that must be read first.
    pub fn checksummed_range(&mut self, view: View, range: Range) -> Option<Range> {
        let extents = self.covering_extents(view, range)?;
        let (first, last) = (extents.first()?, extents.last()?);
        let whole = byte_range(first.origin()..last.origin() + u32::from(last.piece.sectors));
        self.covering_extents(view, whole)?.iter().all(|extent| extent.is_whole()).then_some(whole)
    }

    /// Whether `bytes` are known to be what `range` would read as if it were not damaged. It reads no payload.
    pub fn is_copy(&mut self, view: View, range: Range, bytes: &[u8]) -> bool {
        let extents = self.covering_extents(view, range).filter(|_| bytes.len() as u64 == range.len);
        let matches = |extent: &Extent| {
            let bytes = &bytes[sector_bytes(extent.start - sectors(range).start)..];
            extent.is_whole() && extent.piece.matches(&self.write_queues.key, bytes)
        };
        extents.is_some_and(|extents| extents.iter().all(matches))
    }

    /// The extents of a range, if each of its sectors is in a piece.
    fn covering_extents(&mut self, view: View, range: Range) -> Option<Vec<Extent>> {
        let (layers, mut extents) = (Vec::from_iter(self.layers(view)), Vec::new());
        // A repair comes back only after a pause, or with a peer's answer.
        for &layer in &layers {
            let firsts = self.state.index.layer(layer).overlapping(&sectors(range)).map(|(first, _)| first);
            Vec::from_iter(firsts).into_iter().for_each(|first| self.load_and_keep(LeafKey { layer, first }));
        }
        self.walk_extents(&layers, sectors(range), |extent| extents.push(extent));
        let stored = extents.iter().filter(|extent| extent.piece.is_stored());
        (stored.map(|extent| extent.span().len()).sum::<usize>() == sectors(range).len()).then_some(extents)
    }
}
