//! Reads in flight. Each takes its extents at the call and pins them, which makes it a snapshot.

use std::collections::BTreeMap;

use bytes::Bytes;
use parvol_io::{Buffer, Disk};
use parvol_types::Range;
use parvol_types::limits::READ_PARTS_IN_FLIGHT;

use crate::checksum::Key;
use crate::device::Device;
use crate::layout::{Extent, Extents, Piece, Run, SEGMENT_BLOCKS, byte_range, push_joined, sector_bytes};
use crate::space::Space;
use crate::write_queues::WriteQueues;
use crate::{Damage, ReadId};

pub type Answer = Result<Bytes, Damage>;

/// One read of the disk, and the extents that it serves.
struct Part {
    run: Run,
    extents: Extents,
}

struct Read {
    range: Range,
    /// Empty until something is copied in, since one part often serves the whole read as it is.
    assembled: Vec<u8>,
    waiting: Vec<Part>,
    in_flight: Vec<Part>,
    damage: Vec<Range>,
}

pub struct Reads {
    key: Key,
    reads: BTreeMap<ReadId, Read>,
    next: u64,
}

impl Reads {
    pub fn new(key: Key) -> Self {
        Self { key, reads: BTreeMap::new(), next: 0 }
    }

    pub fn next_id(&mut self) -> ReadId {
        self.next += 1;
        ReadId(self.next)
    }

    /// Reads `range`, which is `extents` and zeroes. Gives the answer if the disk is not needed.
    pub fn start(
        &mut self,
        id: ReadId,
        range: Range,
        extents: Extents,
        write_queues: &WriteQueues,
        space: &mut Space,
        device: &mut Device<impl Disk>,
    ) -> Option<Answer> {
        let mut read = Read {
            range,
            assembled: Vec::new(),
            waiting: Vec::new(),
            in_flight: Vec::new(),
            damage: Vec::new(),
        };
        let mut stored = Extents::new();
        for extent in extents.into_iter().filter(|extent| !extent.is_zero()) {
            match write_queues.unwritten(extent.piece) {
                Some(piece) => read.copy(extent, piece),
                None if extent.piece == Piece::LOST => read.damage.push(byte_range(extent.span())),
                None => stored.push(extent),
            }
        }
        stored.iter().for_each(|extent| space.pin(extent.piece.run()));
        // The header of a batch between two pieces is cheaper to read than to avoid.
        read.waiting = plan(stored, 1);
        self.advance(id, read, device)
    }

    /// Takes the outcome of one part. Gives the answer if it was the last.
    pub fn done(
        &mut self,
        id: ReadId,
        run: Run,
        buffer: Option<Buffer>,
        space: &mut Space,
        device: &mut Device<impl Disk>,
    ) -> Option<Answer> {
        let mut read = self.reads.remove(&id).expect("the read is in flight");
        let place = read.in_flight.iter().position(|part| part.run == run).expect("the part is in flight");
        let part = read.in_flight.swap_remove(place);
        if buffer.is_none() && part.extents.iter().any(|extent| extent.piece.run() != run) {
            // One bad sector must not condemn its neighbours.
            let singly = part
                .extents
                .iter()
                .map(|&extent| Part { run: extent.piece.run(), extents: [extent][..].into() });
            read.waiting.extend(singly);
            return self.advance(id, read, device);
        }
        let mut sound = Extents::new();
        for extent in part.extents {
            space.unpin(extent.piece.run());
            let checked = sound.last().is_some_and(|last| last.piece == extent.piece);
            let matches = |buffer: &Buffer| {
                extent.piece.matches(&self.key, &buffer[run.place_of(extent.piece.block)..])
            };
            if checked || buffer.as_ref().is_some_and(matches) {
                sound.push(extent);
            } else {
                read.damage.push(byte_range(extent.span()));
            }
        }
        if let Some(buffer) = buffer {
            if let Some(start) = whole_at(read.range, run, &sound) {
                return Some(Ok(Bytes::from_owner(buffer).slice(start..start + read.range.len as usize)));
            }
            sound.iter().for_each(|&extent| read.copy(extent, &buffer[run.place_of(extent.piece.block)..]));
        }
        self.advance(id, read, device)
    }

    fn advance(&mut self, id: ReadId, mut read: Read, device: &mut Device<impl Disk>) -> Option<Answer> {
        while read.in_flight.len() < READ_PARTS_IN_FLIGHT
            && let Some(part) = read.waiting.pop()
        {
            device.read(id, part.run);
            read.in_flight.push(part);
        }
        if read.in_flight.is_empty() {
            return Some(read.answer());
        }
        self.reads.insert(id, read);
        None
    }
}

impl Read {
    fn assembled(&mut self) -> &mut [u8] {
        if self.assembled.is_empty() {
            self.assembled = vec![0; self.range.len as usize];
        }
        &mut self.assembled
    }

    fn copy(&mut self, extent: Extent, piece: &[u8]) {
        let to = (byte_range(extent.span()).offset - self.range.offset) as usize;
        let len = sector_bytes(extent.len.into());
        self.assembled()[to..to + len].copy_from_slice(&piece[sector_bytes(extent.skip.into())..][..len]);
    }

    fn answer(mut self) -> Answer {
        if self.damage.is_empty() {
            self.assembled();
            return Ok(self.assembled.into());
        }
        self.damage.sort_unstable();
        let mut ranges = Vec::new();
        self.damage.into_iter().for_each(|range| push_joined(&mut ranges, range));
        Err(Damage(ranges))
    }
}

/// Groups extents whose pieces are no more than `gap` blocks apart.
fn plan(mut extents: Extents, gap: u32) -> Vec<Part> {
    extents.sort_unstable_by_key(|extent| (extent.piece, extent.start));
    let mut parts: Vec<Part> = Vec::new();
    for extent in extents {
        let run = extent.piece.run();
        match parts.last_mut() {
            Some(part)
                if run.start <= part.run.end() + gap && run.end() - part.run.start <= SEGMENT_BLOCKS =>
            {
                part.run.len = part.run.len.max(run.end() - part.run.start);
                part.extents.push(extent);
            }
            _ => parts.push(Part { run, extents: [extent][..].into() }),
        }
    }
    parts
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
