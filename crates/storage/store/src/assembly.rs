//! Checking what the disk returned for one read, and putting it in order. It needs only the store's key, so any
//! thread can do it.

use bytes::Bytes;
use parvol_io::Buffer;
use parvol_types::Range;

use crate::Damage;
use crate::checksum::Key;
use crate::digest::Digester;
use crate::layout::{Extent, Extents, Run, byte_range, push_joined, sector_bytes};
use crate::reads::Answer;

/// One read of the disk, and the extents that it serves.
pub struct Part {
    pub run: Run,
    pub extents: Extents,
}

/// A part, and its blocks unless the disk failed to read them.
pub type Fetched = (Part, Option<Buffer>);

pub struct Assembly {
    range: Range,
    /// Present if one part served the whole read as it was.
    whole: Option<Bytes>,
    /// Absent until something is copied in. Outside `filled` it holds what its last user left.
    buffer: Option<Buffer>,
    filled: Vec<(usize, usize)>,
    damage: Vec<Range>,
    /// If present it takes the bytes, and the answer is their digest.
    digester: Option<Box<Digester>>,
}

impl Assembly {
    pub fn new(range: Range, is_digest: bool) -> Self {
        let digester = is_digest.then(|| Box::new(Digester::new(range.len as usize)));
        Self { range, whole: None, buffer: None, filled: Vec::new(), damage: Vec::new(), digester }
    }

    pub fn add_damage(&mut self, extent: Extent) {
        self.damage.push(byte_range(extent.span()));
    }

    /// Takes an extent from its piece, unchecked.
    pub fn copy(&mut self, extent: Extent, piece: &[u8]) {
        let to = (byte_range(extent.span()).offset - self.range.offset) as usize;
        let len = sector_bytes(extent.len.into());
        let bytes = &piece[sector_bytes(extent.skip.into())..][..len];
        if let Some(digester) = &mut self.digester {
            return digester.add(to, bytes);
        }
        let buffer = self.buffer.get_or_insert_with(|| Buffer::to_fill(self.range.len as usize));
        buffer[to..to + len].copy_from_slice(bytes);
        self.filled.push((to, to + len));
    }

    pub fn add(&mut self, key: &Key, (Part { run, extents }, buffer): Fetched) {
        let mut sound = Extents::new();
        for extent in extents {
            let checked = sound.last().is_some_and(|last| last.piece == extent.piece);
            let matches =
                |buffer: &Buffer| extent.piece.matches(key, &buffer[run.place_of(extent.piece.block)..]);
            if checked || buffer.as_ref().is_some_and(matches) {
                sound.push(extent);
            } else {
                self.add_damage(extent);
            }
        }
        let Some(buffer) = buffer else { return };
        if let Some(start) = whole_at(self.range, run, &sound).filter(|_| self.digester.is_none()) {
            self.whole = Some(Bytes::from_owner(buffer).slice(start..start + self.range.len as usize));
        } else {
            sound.iter().for_each(|&extent| self.copy(extent, &buffer[run.place_of(extent.piece.block)..]));
        }
    }

    /// What no extent has covered reads as zeroes.
    pub fn answer(mut self) -> Answer {
        if !self.damage.is_empty() {
            self.damage.sort_unstable();
            let mut ranges = Vec::new();
            self.damage.into_iter().for_each(|range| push_joined(&mut ranges, range));
            return Err(Damage(ranges));
        }
        if let Some(digester) = self.digester {
            return Ok(Bytes::copy_from_slice(&digester.finish()));
        }
        let Some(mut buffer) = self.buffer else {
            return Ok(self.whole.unwrap_or_else(|| vec![0; self.range.len as usize].into()));
        };
        self.filled.sort_unstable();
        let mut hole = 0;
        for (start, end) in self.filled {
            buffer[hole..start].fill(0);
            hole = end;
        }
        buffer[hole..].fill(0);
        Ok(Bytes::from_owner(buffer))
    }
}

/// Where `range` begins in a buffer that holds `run`, if `extents` put all of it there in order.
fn whole_at(range: Range, run: Run, extents: &[Extent]) -> Option<usize> {
    let place = |extent: &Extent| run.place_of(extent.piece.block) + sector_bytes(extent.skip.into());
    let start = place(extents.first()?);
    let mut len = 0;
    for extent in extents {
        let found = byte_range(extent.span());
        if found.offset != range.offset + len || place(extent) != start + len as usize {
            return None;
        }
        len += found.len;
    }
    (len == range.len).then_some(start)
}
