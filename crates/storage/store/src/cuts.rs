//! Looks beyond the end of the replayed journal for pages which show that damage has cut it short.
//!
//! Only one commit is in flight at a time. So power loss can leave pages of the commit after the last whole one, but
//! never of a later commit.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use parvol_io::Disk;

use crate::OpenError;
use crate::checksum::Key;
use crate::device::{Device, zeroes_op};
use crate::journal::CLAIM_BLOCKS;
use crate::layout::{BLOCK_BYTES, Run};
use crate::record::{Summary, decode};
use crate::replay::Replayed;
use crate::salvage::{is_on_bad_sector, read_segments};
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
    let next = space.next_segments(CLAIM_BLOCKS, file_blocks).take(NEXT_SEGMENTS);
    let segments = BTreeSet::from_iter(claimed.into_iter().chain(next));

    let (mut proof, mut commit_ends, mut successors) = (None, Vec::new(), BTreeMap::new());
    read_segments(segments, file_blocks, device, |window| {
        is_on_bad_sector(window, window.run)?;
        for (block, bytes) in (window.run.start..).zip(window.bytes.chunks(BLOCK_BYTES as usize)) {
            // The next commit goes to the tail's blocks, so they cannot be kept as proof.
            let found = page::decode_from(key, replayed.tail.number, bytes);
            let Some((link, page)) = found.filter(|_| !replayed.tail.blocks.contains(&block)) else {
                continue;
            };
            // A commit begins with its session, which no client knows.
            let session = decode::<Summary>(&mut &*page.body).map(|summary| summary.session);
            if link.number > replayed.tail.number && session == Some(replayed.last.session) {
                proof = Some(vec![block]);
            }
            commit_ends.extend(page.ends_commit.then_some((block, page.next.previous)));
            successors.insert(link.previous, block);
        }
        Ok(())
    })?;
    // A later session's pages may be left from an attempt that was torn, unless one follows the end of a commit.
    let followed = |&(block, checksum)| Some(vec![block, *successors.get(&checksum)?]);
    Ok(proof.or_else(|| commit_ends.iter().find_map(followed)).map(|proof| {
        let others = commit_ends.iter().map(|&(block, _)| block).filter(|block| !proof.contains(block));
        Cut { others: others.collect(), proof }
    }))
}

/// Blocks until these are durably zeroes.
pub fn erase(blocks: &[u32], device: &mut Device<impl Disk>) -> io::Result<()> {
    let ops = blocks.iter().map(|&block| zeroes_op(Run::block(block).offset_bytes(), BLOCK_BYTES));
    device.run_in_groups(ops)
}
