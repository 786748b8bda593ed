//! Writes records in order, one commit at a time, each page twice.
//!
//! A record waits until every payload issued before it is durable. So whatever the journal names was
//! synced, and bad bytes there are damage and never a torn write.

use std::collections::VecDeque;
use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use parvol_io::{Buffer, Disk, DiskOp};
use parvol_types::Time;

use crate::Event;
use crate::checksum::{Checksum, Key};
use crate::device::{Device, Purpose};
use crate::layout::{BLOCK_BYTES, Run};
use crate::page::{self, BODY_BYTES, Link};
use crate::record::{Position, Record, Summary, encode};
use crate::space::{Pool, Space, WriteSize};

/// How long a record that nobody waits for may wait for company.
const LINGER: Duration = Duration::from_millis(20);
/// A backlog this long does not linger. A log append may have to wait while a commit is encoded.
const FULL_COMMIT_BYTES: usize = 64 << 10;
/// A commit takes no more than this, which bounds the work of starting it.
const LONGEST_COMMIT_BYTES: usize = 512 << 10;
/// How much each mirror claims at once, and so about how much replay can read in one go.
pub const CLAIM_BLOCKS: u32 = 64;

struct Commit {
    position: Position,
    writes: usize,
    bytes: usize,
}

pub struct Journal {
    key: Key,
    /// The places of the pages from the superblock's start up to `tail`, which is not yet written.
    pages: VecDeque<[u32; 2]>,
    tail: Link,
    mirrors: [Pool; 2],
    /// Whether the pages of the next commit name one block for both of their copies.
    is_unmirrored: bool,
    /// The records that are in no commit yet, and the length of each.
    queue: Vec<u8>,
    lengths: VecDeque<usize>,
    /// The length of all records pushed since it was opened.
    pushed_bytes: u64,
    opened_at: Position,
    issued: Position,
    durable: Position,
    commit: Option<Commit>,
    reports: VecDeque<(Position, Event)>,
    urgent: VecDeque<Position>,
    lingering_since: Option<Time>,
    is_hurried: bool,
}

impl Journal {
    /// Goes on from a chain of pages that ends before `tail`.
    pub fn resume(
        key: Key,
        mut pages: VecDeque<[u32; 2]>,
        tail: Link,
        durable: Position,
        space: &mut Space,
    ) -> Self {
        pages.push_back(tail.blocks);
        pages.iter().flatten().for_each(|&block| space.pin(Run::block(block)));
        Self {
            key,
            pages,
            tail,
            mirrors: Default::default(),
            is_unmirrored: false,
            queue: Vec::new(),
            lengths: VecDeque::new(),
            pushed_bytes: 0,
            opened_at: durable,
            issued: durable,
            durable,
            commit: None,
            reports: VecDeque::new(),
            urgent: VecDeque::new(),
            lingering_since: None,
            is_hurried: false,
        }
    }

    pub fn issued(&self) -> Position {
        self.issued
    }

    pub fn next_position(&self) -> Position {
        Position(self.issued.0 + 1)
    }

    pub fn durable(&self) -> Position {
        self.durable
    }

    pub fn span(&self) -> Range<u64> {
        self.opened_at.0..self.durable.0
    }

    /// Where the next commit will begin.
    pub fn tail(&self) -> Link {
        self.tail
    }

    pub fn pages(&self) -> u64 {
        self.pages.len() as u64
    }

    /// The blocks that it has written or claimed.
    pub fn blocks(&self) -> u64 {
        2 * self.pages() + self.mirrors.iter().map(Pool::blocks).sum::<u64>()
    }

    pub fn backlog_bytes(&self) -> u64 {
        (self.queue.len() + self.commit.as_ref().map_or(0, |commit| commit.bytes)) as u64
    }

    pub fn pushed_bytes(&self) -> u64 {
        self.pushed_bytes
    }

    pub fn is_writing(&self) -> bool {
        self.commit.is_some()
    }

    pub fn push(&mut self, record: &Record) -> Position {
        let before = self.queue.len();
        encode(record, &mut self.queue);
        self.lengths.push_back(self.queue.len() - before);
        self.pushed_bytes += (self.queue.len() - before) as u64;
        self.issued = self.next_position();
        self.issued
    }

    /// Hands `event` back when the last record pushed is durable.
    pub fn report(&mut self, event: Event, urgent: bool) {
        self.reports.push_back((self.issued, event));
        self.urgent.extend(urgent.then_some(self.issued));
    }

    pub fn is_awaited(&self) -> bool {
        !self.urgent.is_empty()
    }

    /// Starts the clock of records that have come since it was last called. None lingers if it `is_hurried`.
    pub fn notice(&mut self, now: Time, is_hurried: bool) {
        self.is_hurried = is_hurried;
        if !self.lengths.is_empty() {
            self.lingering_since.get_or_insert(now);
        }
    }

    /// When the oldest record that is in no commit will have waited long enough.
    pub fn lingers_until(&self) -> Option<Time> {
        let may_linger = self.queue.len() < FULL_COMMIT_BYTES && !self.is_hurried;
        self.lingering_since.map(|since| if may_linger { since + LINGER } else { since })
    }

    /// Where the next commit should end, if all records up to `ready` could be in it.
    pub fn commit_end(&self, ready: Position) -> Position {
        if self.queue.len() <= LONGEST_COMMIT_BYTES {
            return ready;
        }
        let mut bytes = 0;
        let fitting = self.lengths.iter().take_while(|&&len| {
            bytes += len;
            bytes - len < LONGEST_COMMIT_BYTES
        });
        ready.min(Position(self.durable.0 + fitting.count() as u64))
    }

    /// When the records up to `ready` should be committed.
    pub fn due(&self, ready: Position) -> Option<Time> {
        let since = self.lingering_since.filter(|_| !self.is_writing() && ready > self.durable)?;
        let awaited = self.urgent.front().is_some_and(|&position| position <= ready);
        if awaited { Some(since) } else { self.lingers_until() }
    }

    /// Starts to write the records up to `summary.position`.
    pub fn commit(
        &mut self,
        summary: &Summary,
        space: &mut Space,
        device: &mut Device<impl Disk>,
        now: Time,
    ) -> io::Result<()> {
        assert!(!self.is_writing());
        let mut bytes = Vec::new();
        encode(summary, &mut bytes);
        let len: usize = self.lengths.drain(..(summary.position.0 - self.durable.0) as usize).sum();
        bytes.extend(self.queue.drain(..len));
        if self.lengths.is_empty() {
            self.queue.shrink_to(LONGEST_COMMIT_BYTES);
        }
        self.lingering_since = (!self.lengths.is_empty()).then_some(now);

        let (pages, copies) = (bytes.len().div_ceil(BODY_BYTES), if self.is_unmirrored { 1 } else { 2 });
        // Both mirrors are written from one buffer.
        let mut buffer = Buffer::zeroed(pages * BLOCK_BYTES as usize);
        let mut places = Vec::with_capacity(pages);
        for (body, block) in bytes.chunks(BODY_BYTES).zip(buffer.chunks_mut(BLOCK_BYTES as usize)) {
            places.push(self.tail.blocks);
            self.is_unmirrored &= places.len() < pages;
            let next = self.allocate_page(space)?;
            self.tail = page::encode(&self.key, self.tail, body, places.len() == pages, next, block);
            self.pages.push_back(next);
        }
        let (buffer, mut writes) = (Bytes::from_owner(buffer), 0);
        for mirror in 0..copies {
            let mut rest = buffer.clone();
            for joined in places.chunk_by(|a, b| a[mirror] + 1 == b[mirror]) {
                let run = Run { start: joined[0][mirror], len: joined.len() as u32 };
                let op = DiskOp::Write {
                    offset: run.offset_bytes(),
                    bytes: rest.split_to(run.len_bytes()),
                    sync: true,
                };
                device.submit(op, Purpose::Commit, Some(now));
                writes += 1;
            }
        }
        self.commit = Some(Commit { position: summary.position, writes, bytes: bytes.len() });
        Ok(())
    }

    /// Counts one write of the commit. If it was the last, gives what is now to be reported.
    pub fn written(&mut self) -> Option<Vec<Event>> {
        let commit = self.commit.as_mut().expect("a commit is in flight");
        commit.writes -= 1;
        let durable = self.commit.take_if(|commit| commit.writes == 0)?.position;
        self.durable = durable;
        self.urgent.drain(..self.urgent.partition_point(|&position| position <= durable));
        let reports = self.reports.partition_point(|&(position, _)| position <= durable);
        Some(self.reports.drain(..reports).map(|(_, event)| event).collect())
    }

    /// Frees the pages before `start`, which both superblocks now name.
    pub fn trim(&mut self, start: Link, space: &mut Space) {
        let old = self.pages.len() - 1 - (self.tail.number - start.number) as usize;
        // A large store frees a hundred thousand at once, so neighbours are released together.
        let mut runs = [Run::default(); 2];
        for blocks in self.pages.drain(..old) {
            for (run, block) in runs.iter_mut().zip(blocks) {
                if run.end() == block && run.len < CLAIM_BLOCKS {
                    run.len += 1;
                } else if let ended @ Run { len: 1.., .. } = std::mem::replace(run, Run::block(block)) {
                    space.release(ended, self.issued);
                }
            }
        }
        runs.into_iter().filter(|run| run.len > 0).for_each(|run| space.release(run, self.issued));
    }

    /// Frees the second copy of every page, and begins a chain that the old one does not lead to. `previous` must be
    /// new, and its first commit will have `pages`.
    /// Gives the blocks of the old chain that are needed until both superblocks name the new one.
    pub fn start_afresh(
        &mut self,
        previous: Checksum,
        pages: u64,
        space: &mut Space,
    ) -> io::Result<Vec<u32>> {
        let mut kept = Vec::new();
        for [first, second] in self.pages.drain(..) {
            kept.push(first);
            space.unpin(Run::block(second));
        }
        self.is_unmirrored = space.free() < 2 * pages;
        let blocks = self.allocate_page(space)?;
        self.tail = Link { number: self.tail.number + 1, blocks, previous };
        self.pages.push_back(blocks);
        Ok(kept)
    }

    fn allocate_page(&mut self, space: &mut Space) -> io::Result<[u32; 2]> {
        let first = self.allocate(0, space)?;
        if self.is_unmirrored {
            space.pin(Run::block(first));
            return Ok([first; 2]);
        }
        Ok([first, self.allocate(1, space)?])
    }

    fn allocate(&mut self, mirror: usize, space: &mut Space) -> io::Result<u32> {
        let run = self.mirrors[mirror].take_or_claim(1, CLAIM_BLOCKS, WriteSize::Short, space).ok_or_else(
            || {
                io::Error::new(
                    io::ErrorKind::StorageFull,
                    "metadata has outgrown its reserve; raise the capacity",
                )
            },
        )?;
        Ok(run.start)
    }
}
