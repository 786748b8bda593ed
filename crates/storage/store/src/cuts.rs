//! Looks beyond the end of the replayed journal for pages which show that damage has cut it short.
//!
//! Only one commit is in flight at a time. So power loss can leave pages of the commit after the last whole one, but
//! never of a later commit.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;
use parvol_io::Disk;

use crate::OpenError;
use crate::checksum::Key;
use crate::device::{Device, write_op, zeroes_op};
use crate::journal::CLAIM_BLOCKS;
use crate::layout::{BLOCK_BYTES, Run, SEGMENT_BLOCKS};
use crate::record::{Summary, decode};
use crate::replay::Replayed;
use crate::salvage::{Salvage, is_on_bad_sector, read_segments};
use crate::space::Space;
use crate::{margins, page};

/// How many of the segments that the journal could have claimed next are searched. The reserved space may have
/// taken half of them.
const NEXT_SEGMENTS: usize = 64;

/// The pages that were found beyond a cut.
#[derive(Default)]
pub struct Cut {
    /// The blocks that show it. They must stay until the store is durably marked.
    pub proof: Vec<u32>,
    /// The other pages that could show it again at a later start.
    pub others: Vec<u32>,
    /// The pages of the proof that only the link to the missing page has led to.
    exposed: Vec<Bytes>,
    /// The blocks that are searched wherever that link leads, and that hold no later page.
    shelters: Vec<u32>,
}

impl Cut {
    /// The commit with the marks replaces the link to the missing page, even if it is torn. So this first copies the
    /// proof to where the next start looks anyway. `space` must have all that is in use pinned, except `salvage`.
    pub fn shelter(
        &mut self,
        salvage: &Salvage,
        space: &mut Space,
        device: &mut Device<impl Disk>,
    ) -> io::Result<()> {
        let free = self.shelters.iter().filter(|&&block| space.is_free(block) && !salvage.uses(block));
        for (page, &block) in Vec::from_iter(self.exposed.iter().zip(free)) {
            device.run(write_op(block, [&page[..]].into_iter(), true))?;
            space.pin_written(block);
            self.proof.push(block);
        }
        Ok(())
    }
}

/// `space` is as the replayed journal left it.
pub fn find(
    key: &Key,
    replayed: &Replayed,
    space: &Space,
    device: &mut Device<impl Disk>,
) -> Result<Option<Cut>, OpenError> {
    // The rest of each mirror's claim is in the segment of the missing page.
    let claimed = replayed.missing.map(|block| Run::block(block).segment());
    let file_blocks = margins::blocks_between(&device.disk);
    let next = BTreeSet::from_iter(space.next_segments(CLAIM_BLOCKS, file_blocks).take(NEXT_SEGMENTS));

    let (mut proof, mut commit_ends, mut successors) = (None, Vec::new(), BTreeMap::new());
    // The later pages, with the bytes of those outside `next`.
    let mut pages = BTreeMap::new();
    read_blocks(claimed, &next, device, |block, bytes| {
        // The next commit goes to the tail's blocks, so they cannot be kept as proof.
        let found = page::decode_from(key, replayed.tail.number, bytes);
        let Some((link, page)) = found.filter(|_| !replayed.tail.blocks.contains(&block)) else { return };
        // A commit begins with its session, which no client knows.
        let session = decode::<Summary>(&mut &*page.body).map(|summary| summary.session);
        if link.number > replayed.tail.number && session == Some(replayed.last.session) {
            proof = Some(vec![block]);
        }
        commit_ends.extend(page.ends_commit.then_some((block, page.next.previous)));
        successors.insert(link.previous, block);
        let is_exposed = !next.contains(&Run::block(block).segment());
        pages.insert(block, is_exposed.then(|| Bytes::copy_from_slice(bytes)));
    })?;
    // A later session's pages may be left from an attempt that was torn, unless one follows the end of a commit.
    let followed = |&(block, checksum)| Some(vec![block, *successors.get(&checksum)?]);
    Ok(proof.or_else(|| commit_ends.iter().find_map(followed)).map(|proof| {
        let others = commit_ends.iter().map(|&(block, _)| block).filter(|block| !proof.contains(block));
        let searched =
            next.iter().flat_map(|it| it * SEGMENT_BLOCKS..file_blocks.min((it + 1) * SEGMENT_BLOCKS));
        Cut {
            others: others.collect(),
            exposed: proof.iter().filter_map(|block| pages[block].clone()).collect(),
            shelters: searched.filter(|block| !pages.contains_key(block)).collect(),
            proof,
        }
    }))
}

/// Gives `take` each block of these segments, except bad sectors. `next` is mostly free space, where those are common,
/// so only one in `claimed` is worth the wait for a last attempt.
fn read_blocks(
    claimed: [u32; 2],
    next: &BTreeSet<u32>,
    device: &mut Device<impl Disk>,
    mut take: impl FnMut(u32, &[u8]),
) -> Result<(), OpenError> {
    let (segments, mut failed) = (next | &BTreeSet::from(claimed), Vec::new());
    read_segments(segments, margins::blocks_between(&device.disk), device, |window| {
        let has_bad_sectors = is_on_bad_sector(window, window.run).unwrap_or(false);
        for (block, bytes) in (window.run.start..).zip(window.bytes.chunks(BLOCK_BYTES as usize)) {
            match window.check_read(Run::block(block)) {
                Ok(()) => take(block, bytes),
                Err(_) if has_bad_sectors => {}
                Err(error) => failed.push((block, error)),
            }
        }
        Ok(())
    })?;
    for (block, error) in failed {
        let may_skip = device.skips_bad_sectors || !claimed.contains(&Run::block(block).segment());
        match device.read_again(block) {
            Ok(Some(bytes)) => take(block, &bytes),
            Ok(None) if may_skip => {}
            _ => return Err(error),
        }
    }
    Ok(())
}

/// Blocks until these are durably zeroes.
pub fn erase(blocks: &[u32], device: &mut Device<impl Disk>) -> io::Result<()> {
    let ops = blocks.iter().map(|&block| zeroes_op(Run::block(block).offset_bytes(), BLOCK_BYTES));
    device.run_in_groups(ops)
}
