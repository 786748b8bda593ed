//! Follows the journal's chain from the superblock to its last whole commit.

use std::collections::VecDeque;

use parvol_io::{Buffer, Disk};

use crate::OpenError;
use crate::checkpoint::Progress;
use crate::device::{Device, write_op};
use crate::journal::CLAIM_BLOCKS;
use crate::layout::{BLOCK_BYTES, Run};
use crate::page::{self, Link};
use crate::record::{Record, Summary, decode};
use crate::state::State;
use crate::superblock::{COPIES, MAX_COUNT, Superblock};

const NONSENSE: OpenError = OpenError::Damaged("its journal holds a record that makes no sense");

pub struct Replayed {
    pub state: State,
    pub last: Summary,
    pub pages: VecDeque<[u32; 2]>,
    pub tail: Link,
    /// A sweep that was under way.
    pub progress: Option<Progress>,
}

/// The blocks that were last read for each mirror.
struct Windows {
    file_blocks: u32,
    held: [(Run, Buffer); 2],
}

impl Windows {
    /// Reads further ahead for as long as the chain goes on nearby.
    fn ahead(&self, mirror: usize, start: u32) -> Run {
        let last = self.held[mirror].0;
        let nearby = (last.end()..last.end() + CLAIM_BLOCKS).contains(&start);
        let len = if nearby { (4 * last.len).clamp(4, CLAIM_BLOCKS) } else { 4 };
        Run { start, len: len.min(self.file_blocks - start) }
    }

    fn read(&mut self, blocks: [u32; 2], device: &mut Device<impl Disk>) -> [&[u8]; 2] {
        let missing = |&mirror: &usize| {
            !(self.held[mirror].0.start..self.held[mirror].0.end()).contains(&blocks[mirror])
        };
        let mirrors: Vec<usize> = (0..2).filter(missing).collect();
        let runs: Vec<Run> = mirrors.iter().map(|&mirror| self.ahead(mirror, blocks[mirror])).collect();
        for ((mirror, &run), buffer) in mirrors.into_iter().zip(&runs).zip(device.read_all(&runs)) {
            self.held[mirror] = (run, buffer);
        }
        [0, 1].map(|mirror| {
            let (run, buffer) = &self.held[mirror];
            &buffer[run.place_of(blocks[mirror])..][..BLOCK_BYTES as usize]
        })
    }
}

/// Also mends each page of which one copy is bad.
pub fn replay(
    superblock: &Superblock,
    file_blocks: u32,
    device: &mut Device<impl Disk>,
) -> Result<Replayed, OpenError> {
    let mut replayed = Replayed {
        state: State::default(),
        last: Summary::default(),
        pages: VecDeque::new(),
        tail: superblock.start,
        progress: None,
    };
    let mut windows = Windows { file_blocks, held: [(); 2].map(|()| (Run::default(), Buffer::zeroed(0))) };
    let mut link = superblock.start;
    let (mut commit, mut pages, mut mends) = (Vec::new(), Vec::new(), Vec::new());
    loop {
        if link.blocks.iter().any(|block| *block >= file_blocks || COPIES.contains(block)) {
            return Err(OpenError::Damaged("its file is shorter than its journal says"));
        }
        let copies = windows.read(link.blocks, device);
        let sound = |copy| Some((copy, page::decode(superblock.salt, link, copy)?));
        let Some((copy, page)) = copies.into_iter().find_map(sound) else { break };
        for (other, block) in copies.into_iter().zip(link.blocks) {
            mends.extend((other != copy).then(|| write_op(block, [copy].into_iter(), true)));
        }
        commit.extend_from_slice(page.body);
        pages.push(link.blocks);
        link = page.next;
        if page.ends_commit {
            replayed.take(&commit, file_blocks)?;
            replayed.pages.extend(pages.drain(..));
            replayed.tail = link;
            commit.clear();
            mends.drain(..).try_for_each(|mend| device.run(mend))?;
        }
    }
    if replayed.pages.is_empty() || replayed.last.position < superblock.whole_at {
        return Err(OpenError::Damaged("both copies of a page of its checkpoint are damaged"));
    }
    let unpublished = superblock.start.number + 1..=replayed.tail.number;
    replayed.progress.take_if(|progress| !unpublished.contains(&progress.start.number));
    Ok(replayed)
}

impl Replayed {
    fn take(&mut self, mut commit: &[u8], file_blocks: u32) -> Result<(), OpenError> {
        let summary: Summary = decode(&mut commit).ok_or(NONSENSE)?;
        if summary.blocks > file_blocks {
            return Err(OpenError::Damaged("its file is shorter than its journal says"));
        }
        if summary.blocks < self.last.blocks.max(COPIES[1] + 1) || summary.position.0 > MAX_COUNT {
            return Err(NONSENSE);
        }
        while !commit.is_empty() {
            match decode::<Record>(&mut commit)
                .filter(|record| record.is_within(summary.blocks))
                .ok_or(NONSENSE)?
            {
                Record::Checkpoint(progress) => self.progress = Some(progress),
                record => self.state.change(record, None),
            }
        }
        self.last = summary;
        Ok(())
    }
}
