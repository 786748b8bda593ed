//! Finds the appends that were in batches and not yet in the journal when the last session ended.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use parvol_io::Disk;
use parvol_types::ChunkId;
use parvol_types::limits::RESERVED_SPACE_SEGMENTS;

use crate::OpenError;
use crate::batch::{Found, Header};
use crate::checksum::Key;
use crate::device::{Blocks, Device};
use crate::layout::{BLOCK_BYTES, Piece, Run, SEGMENT_BLOCKS};
use crate::record::{Entry, Summary};

/// How much is read at once, and how many such reads run together.
const WINDOW_BLOCKS: u32 = 64;
const WINDOWS_IN_FLIGHT: usize = 16;

#[derive(Default)]
pub struct Salvage {
    /// In the order in which they were appended.
    pub entries: Vec<Entry>,
    pub header_blocks: Vec<u32>,
    /// The pieces of those entries as they were read, each at its block, in the disk's order.
    pub payloads: Vec<(u32, Bytes)>,
    /// A batch or a page shows that the journal once went further than it does now.
    pub journal_cut: bool,
    /// A bad sector may have held a header or a payload, of any chunk.
    pub has_skipped: bool,
    /// The chunks of the entries that were left out for a bad payload.
    pub with_bad_payload: BTreeSet<ChunkId>,
}

impl Salvage {
    pub fn uses(&self, block: u32) -> bool {
        let mut runs = self.entries.iter().flat_map(|entry| &entry.pieces).map(|piece| piece.run());
        self.header_blocks.contains(&block) || runs.any(|run| (run.start..run.end()).contains(&block))
    }
}

pub fn salvage(
    key: &Key,
    last: &Summary,
    file_blocks: u32,
    device: &mut Device<impl Disk>,
) -> Result<Salvage, OpenError> {
    let segments = last.reserved_space.iter().copied().take(RESERVED_SPACE_SEGMENTS);
    let mut salvage = Salvage::default();
    let mut found = Vec::new();
    read_segments(segments, file_blocks, device, |window| {
        salvage.has_skipped |= is_on_bad_sector(window, window.run)?;
        for (block, bytes) in (window.run.start..).zip(window.bytes.chunks(BLOCK_BYTES as usize)) {
            let Some(Found { header, entries, is_first_copy }) =
                Header::decode(key, last.session, block, bytes)
            else {
                continue;
            };
            if header.number < last.first_batch
                || !entries.iter().all(|(_, entry)| entry.is_within(file_blocks))
            {
                continue;
            }
            salvage.journal_cut |= header.durable > last.position;
            salvage.header_blocks.push(block);
            let later = entries.into_iter().filter(|&(position, _)| position > last.position);
            found.extend(later.map(|(position, entry)| (position, entry, is_first_copy)));
        }
        Ok(())
    })?;
    if salvage.journal_cut {
        // They may belong to chunks that were removed and made again in the part that is lost.
        return Ok(Salvage { journal_cut: true, ..Salvage::default() });
    }

    // Here damage cannot be told from a torn write. Dropping both is safe, because a replica that has just
    // started does not vote on the strength of what it lacks (C9).
    let pieces = found.iter().flat_map(|(_, entry, _)| entry.pieces.iter().copied()).collect();
    let mut read = BTreeMap::new();
    let bad = bad_pieces(key, pieces, device, |window, run| {
        let bytes = &window.bytes[window.run.place_of(run.start)..][..run.len_bytes()];
        read.insert(run, Bytes::copy_from_slice(bytes));
        is_on_bad_sector(window, run).map(|is_so| salvage.has_skipped |= is_so)
    })?;
    let dropped = found.extract_if(.., |(_, entry, _)| entry.pieces.iter().any(|piece| bad.contains(piece)));
    // A bad payload beside a bad header is a torn write, unless the disk was damaged in two places.
    salvage.with_bad_payload =
        dropped.filter_map(|(_, entry, is_first_copy)| is_first_copy.then_some(entry.chunk)).collect();
    found.sort_by_key(|&(position, ..)| position);
    salvage.entries = found.into_iter().map(|(_, entry, _)| entry).collect();
    let kept = BTreeSet::from_iter(salvage.entries.iter().flat_map(|it| &it.pieces).map(|piece| piece.run()));
    salvage.payloads = kept.into_iter().map(|run| (run.start, read[&run].clone())).collect();
    Ok(salvage)
}

/// Fails on any other error. A bad sector is freed as soon as its data has been repaired, and stays bad until a write
/// reaches it. So one may lie anywhere in the reserved space, also under a payload that power loss has cut short.
pub fn is_on_bad_sector(window: &Blocks, part: Run) -> Result<bool, OpenError> {
    match window.check_read(part) {
        Err(OpenError::Unreadable { offset, .. }) if window.are_errors_damage => {
            tracing::warn!(offset, "the search for the last writes has passed over a bad sector");
            Ok(true)
        }
        checked => checked.map(|()| false),
    }
}

/// Those of `pieces` that the disk does not give back. `check` sees the place of each first.
pub fn bad_pieces(
    key: &Key,
    mut pieces: BTreeSet<Piece>,
    device: &mut Device<impl Disk>,
    mut check: impl FnMut(&Blocks, Run) -> Result<(), OpenError>,
) -> Result<BTreeSet<Piece>, OpenError> {
    let mut windows: Vec<Run> = Vec::new();
    for run in pieces.iter().map(|piece| piece.run()) {
        match windows.last_mut() {
            Some(window) if run.start <= window.end() + 4 && run.end() - window.start <= WINDOW_BLOCKS => {
                window.len = window.len.max(run.end() - window.start);
            }
            _ => windows.push(run),
        }
    }
    let mut bad = BTreeSet::new();
    read_windows(&windows, device, |window| {
        while let Some(&piece) = pieces.first().filter(|piece| piece.run().end() <= window.run.end()) {
            pieces.pop_first();
            check(window, piece.run())?;
            bad.extend(
                (!piece.matches(key, &window.bytes[window.run.place_of(piece.block)..])).then_some(piece),
            );
        }
        Ok(())
    })?;
    Ok(bad)
}

/// Reads as much of `segments` as the file has.
pub fn read_segments(
    segments: impl IntoIterator<Item = u32>,
    file_blocks: u32,
    device: &mut Device<impl Disk>,
    take: impl FnMut(&Blocks) -> Result<(), OpenError>,
) -> Result<(), OpenError> {
    let starts = segments
        .into_iter()
        .filter_map(|segment| segment.checked_mul(SEGMENT_BLOCKS))
        .filter(|&start| start < file_blocks)
        .flat_map(|start| (start..file_blocks.min(start + SEGMENT_BLOCKS)).step_by(WINDOW_BLOCKS as usize));
    let windows = starts.map(|start| Run { start, len: WINDOW_BLOCKS.min(file_blocks - start) });
    read_windows(&Vec::from_iter(windows), device, take)
}

fn read_windows(
    windows: &[Run],
    device: &mut Device<impl Disk>,
    mut take: impl FnMut(&Blocks) -> Result<(), OpenError>,
) -> Result<(), OpenError> {
    windows
        .chunks(WINDOWS_IN_FLIGHT)
        .try_for_each(|together| device.read_all(together).iter().try_for_each(&mut take))
}
