//! Decides which blocks of a segment are uploaded, and which stay in the packs of the base.

use parvol_types::Range;

use crate::format::{BLOCK_BYTES, Extent, Pack};

/// What becomes of one segment.
#[derive(Debug)]
pub(crate) struct Plan {
    /// The packs of the base that are still used, with the extents that are.
    pub kept: Vec<Pack>,
    /// Whole blocks of the volume, in order. The last may reach past its end.
    pub uploads: Vec<Range>,
}

impl Plan {
    /// `base` has the packs that hold the segment as it was before the `changed` ranges were written or trimmed.
    pub fn new(segment: Range, allocated: &[Range], changed: &[Range], base: &[Pack]) -> Self {
        let (mut is_needed, is_changed) = (blocks_of(segment, allocated), blocks_of(segment, changed));
        let is_kept =
            |block: u32| is_needed.get(block as usize) == Some(&true) && !is_changed[block as usize];
        let still_used = |pack: &Pack| {
            let extents = pack.extents.iter().flat_map(|&extent| {
                runs(extent.blocks, move |at| is_kept(extent.in_segment + at)).map(move |(at, blocks)| {
                    Extent { in_segment: extent.in_segment + at, in_pack: extent.in_pack + at, blocks }
                })
            });
            Pack { extents: extents.collect(), ..*pack }
        };
        let mut kept: Vec<Pack> = base.iter().map(still_used).collect();
        let needed_blocks = is_needed.iter().filter(|&&is_needed| is_needed).count() as u32;
        let new_blocks = needed_blocks.saturating_sub(kept.iter().map(Pack::used_blocks).sum());
        drain_sparse_packs(&mut kept, new_blocks);
        kept.retain(|pack| !pack.extents.is_empty());
        for extent in kept.iter().flat_map(|pack| &pack.extents) {
            is_needed[extent.in_segment as usize..][..extent.blocks as usize].fill(false);
        }
        let in_volume = |(at, blocks): (u32, u32)| {
            Range::new(segment.offset + u64::from(at) * BLOCK_BYTES, u64::from(blocks) * BLOCK_BYTES)
        };
        Self {
            kept,
            uploads: runs(is_needed.len() as u32, |at| is_needed[at as usize]).map(in_volume).collect(),
        }
    }
}

/// A pack lives until its last block is overwritten, so scattered writes would leave ever more packs that are nearly
/// unused. This gives up to `budget` blocks of the emptiest to be uploaded again, if less than half of each is used.
fn drain_sparse_packs(packs: &mut [Pack], mut budget: u32) {
    let mut sparse: Vec<&mut Pack> = packs.iter_mut().filter(|it| 2 * it.used_blocks() < it.blocks).collect();
    sparse.sort_by_cached_key(|pack| (u64::from(pack.used_blocks()) << 16) / u64::from(pack.blocks));
    for pack in sparse {
        while let Some(last) = pack.extents.last_mut().filter(|_| budget > 0) {
            let moved = last.blocks.min(budget);
            (last.blocks, budget) = (last.blocks - moved, budget - moved);
            pack.extents.pop_if(|last| last.blocks == 0);
        }
    }
}

/// For each block of the segment, whether one of the ranges touches it.
fn blocks_of(segment: Range, ranges: &[Range]) -> Vec<bool> {
    let mut is_touched = vec![false; segment.len.div_ceil(BLOCK_BYTES) as usize];
    for range in ranges {
        let (start, end) = (range.offset - segment.offset, range.end() - segment.offset);
        is_touched[(start / BLOCK_BYTES) as usize..end.div_ceil(BLOCK_BYTES) as usize].fill(true);
    }
    is_touched
}

/// The start and the length of each run of numbers below `count` that pass the test.
fn runs(count: u32, test: impl Fn(u32) -> bool) -> impl Iterator<Item = (u32, u32)> {
    let mut end = 0;
    std::iter::from_fn(move || {
        let start = (end..count).find(|&at| test(at))?;
        end = (start..count).find(|&at| !test(at)).unwrap_or(count);
        Some((start, end - start))
    })
}
