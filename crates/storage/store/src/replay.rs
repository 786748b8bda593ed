//! Follows the journal's chain from the superblock to its last whole commit.

use std::collections::VecDeque;

use bytes::Bytes;
use parvol_io::{Buffer, Disk};

use crate::OpenError;
use crate::checkpoint::Progress;
use crate::checksum::Key;
use crate::device::{Blocks, Device, write_op};
use crate::journal::CLAIM_BLOCKS;
use crate::layout::{BLOCK_BYTES, LEAST_BLOCKS, Run, UNUSED_BLOCK};
use crate::margins;
use crate::page::{self, Link};
use crate::record::{Record, Summary, decode};
use crate::state::State;
use crate::superblock::{MAX_COUNT, Superblock};

const NONSENSE: OpenError = OpenError::Damaged("its journal holds a record that makes no sense");

pub struct Replayed {
    pub state: State,
    pub last: Summary,
    pub pages: VecDeque<[u32; 2]>,
    pub tail: Link,
    /// The blocks of the first page that has no sound copy. It is the tail, or a later page of the tail's commit.
    pub missing: [u32; 2],
    /// The places and the bytes of the last commit's pages.
    pub last_pages: Vec<([u32; 2], Bytes)>,
    /// A sweep that was under way.
    pub progress: Option<Progress>,
}

/// The blocks that were last read for one mirror, and how many of them have been asked for.
struct Window {
    blocks: Blocks,
    used: u32,
}

struct Windows {
    file_blocks: u32,
    held: [Window; 2],
}

impl Windows {
    /// Does `work` while it waits for the disk, if it has to.
    fn read(&mut self, blocks: [u32; 2], device: &mut Device<impl Disk>, work: impl FnOnce()) -> [&[u8]; 2] {
        let holds = |mirror: usize| {
            let run = self.held[mirror].blocks.run;
            (run.start..run.end()).contains(&blocks[mirror])
        };
        let mirrors: Vec<usize> = (0..2).filter(|&mirror| !holds(mirror)).collect();
        if !mirrors.is_empty() {
            // It reads further ahead for as long as that pays.
            let ahead = |&mirror: &usize| {
                let (start, len) = (blocks[mirror], (4 * self.held[mirror].used).clamp(4, CLAIM_BLOCKS));
                Run { start, len: len.min(self.file_blocks - start) }
            };
            let runs: Vec<Run> = mirrors.iter().map(ahead).collect();
            for (mirror, blocks) in mirrors.into_iter().zip(device.read_all_during(&runs, work)) {
                self.held[mirror] = Window { blocks, used: 0 };
            }
        }
        self.held.iter_mut().for_each(|window| window.used += 1);
        [0, 1].map(|mirror| {
            let Blocks { run, bytes, .. } = &self.held[mirror].blocks;
            &bytes[run.place_of(blocks[mirror])..][..BLOCK_BYTES as usize]
        })
    }
}

/// Also repairs each page of which one copy is bad.
pub fn replay(
    superblock: &Superblock,
    key: &Key,
    device: &mut Device<impl Disk>,
) -> Result<Replayed, OpenError> {
    let file_blocks = margins::blocks_between(&device.disk);
    let mut replayed = Replayed {
        state: State::default(),
        last: Summary::default(),
        pages: VecDeque::new(),
        tail: superblock.start,
        missing: superblock.start.blocks,
        last_pages: Vec::new(),
        progress: None,
    };
    let held = [(); 2].map(|()| Window { blocks: Blocks::new(Run::default(), Buffer::zeroed(0)), used: 0 });
    let mut windows = Windows { file_blocks, held };
    // Whole commits wait here, to be applied while the disk reads the next pages.
    let mut commits = Vec::new();
    let mut link = superblock.start;
    let (mut commit, mut pages, mut repairs) = (Vec::new(), Vec::new(), Vec::new());
    loop {
        if link.blocks.contains(&UNUSED_BLOCK) {
            return Err(NONSENSE);
        }
        margins::check_fit(link.blocks[0].max(link.blocks[1]).saturating_add(1), &device.disk)?;
        let mut taken = Ok(());
        let copies =
            windows.read(link.blocks, device, || taken = replayed.take_all(&mut commits, superblock.start));
        taken?;
        let sound = |copy| Some((copy, page::decode(key, link, copy)?));
        let Some((copy, page)) = copies.into_iter().find_map(sound) else { break };
        for (other, block) in copies.into_iter().zip(link.blocks) {
            repairs.extend((other != copy).then(|| write_op(block, [copy].into_iter(), true)));
        }
        commit.extend_from_slice(page.body);
        pages.push((link.blocks, Bytes::copy_from_slice(copy)));
        link = page.next;
        if page.ends_commit {
            // Before the commit is applied, since the state takes memory in proportion to its blocks.
            let summary: Summary = decode(&mut &commit[..]).ok_or(NONSENSE)?;
            margins::check_fit(summary.blocks, &device.disk)?;
            commits.push(std::mem::take(&mut commit));
            replayed.pages.extend(pages.iter().map(|&(blocks, _)| blocks));
            replayed.last_pages = std::mem::take(&mut pages);
            replayed.tail = link;
            if !repairs.is_empty() {
                replayed.take_all(&mut commits, superblock.start)?;
                repairs.drain(..).try_for_each(|repair| device.run(repair))?;
            }
        }
    }
    replayed.missing = link.blocks;
    // A commit is reported only once both copies are written. So one that was read can speak for a bad sector.
    let reads = [0, 1].map(|mirror| windows.held[mirror].blocks.check_read(Run::block(link.blocks[mirror])));
    let has_read_one = reads.iter().any(Result::is_ok);
    for (window, read) in windows.held.iter().zip(reads) {
        if !(has_read_one && window.blocks.are_errors_damage) {
            read?;
        }
    }
    replayed.take_all(&mut commits, superblock.start)?;
    if replayed.pages.is_empty() || replayed.last.position < superblock.whole_at {
        return Err(OpenError::Damaged("both copies of a page of its checkpoint are damaged"));
    }
    let unpublished = superblock.start.number + 1..=replayed.tail.number;
    replayed.progress.take_if(|progress| !unpublished.contains(&progress.start.number));
    Ok(replayed)
}

impl Replayed {
    fn take_all(&mut self, commits: &mut Vec<Vec<u8>>, start: Link) -> Result<(), OpenError> {
        commits.drain(..).try_for_each(|commit| self.take(&commit, start))
    }

    fn take(&mut self, mut commit: &[u8], start: Link) -> Result<(), OpenError> {
        let summary: Summary = decode(&mut commit).ok_or(NONSENSE)?;
        if summary.blocks < self.last.blocks.max(LEAST_BLOCKS) || summary.position.0 > MAX_COUNT {
            return Err(NONSENSE);
        }
        let next = |bytes: &mut &[u8]| {
            decode::<Record>(bytes).filter(|record| record.is_within(summary.blocks)).ok_or(NONSENSE)
        };
        while !commit.is_empty() {
            match next(&mut commit)? {
                Record::Checkpoint { progress, records } => {
                    self.progress = Some(progress);
                    // A later checkpoint only repeats what the one at `start` and the records since have said.
                    let mut records = if progress.start == start { &records[..] } else { &[] };
                    while !records.is_empty() {
                        self.state.change(next(&mut records)?, None);
                    }
                }
                record => self.state.change(record, None),
            }
        }
        self.last = summary;
        Ok(())
    }
}
