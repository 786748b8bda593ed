//! Takes payloads to the disk. Each kind has its own queue, place and share of the writes in flight,
//! so a log append never waits behind a page, nor a page behind a copy.
//!
//! A payload gets its place at once, since it may be applied before it is written. It joins the last
//! batch of its write queue if that has not left yet: what is waiting is batched, and no timer waits for more.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use parvol_io::{Disk, DiskOp};
use parvol_types::limits::{BATCHES_IN_FLIGHT, KIB, SECTOR_BYTES};
use parvol_types::{ChunkId, EntryId, Histogram, Time, TrafficClass};
use rustc_hash::FxHashMap;

use crate::batch::{self, Header};
use crate::checksum::Key;
use crate::device::{Device, Purpose, joined};
use crate::layout::{BLOCK_BYTES, PIECE_BLOCKS, Piece, Pieces, Run, SEGMENT_BLOCKS, blocks_for};
use crate::pacing::{Pace, Pacing, portion_len};
use crate::record::{Entry, Position, encode};
use crate::space::{HeaderReuse, Pool, ReservedSpace, Space, WriteSize};

/// The payload of a full batch, and the longest that a header describes. A longer one takes so long that the journal's extra round is cheap.
const BATCH_BYTES: u64 = 256 * KIB;
/// A full batch of pages that cannot start yet grows to this.
const LONG_BATCH_BYTES: u64 = 2 * BATCH_BYTES;
/// With more than this waiting in a write queue, pacing is too slow for the load.
const MOST_PACED_BYTES: u64 = 2 * BATCH_BYTES;
/// The same for copies, which come several batches at a time and which nobody waits for.
const MOST_PACED_BACKGROUND_BYTES: u64 = 8 * BATCH_BYTES;

/// A batch with more writes than this for each `BATCH_BYTES` shares one sync, at the price of a second round.
const MOST_SYNCED_WRITES: usize = 2;

/// Urgent payloads up to `BATCH_BYTES`, in batches with headers.
const URGENT: usize = 0;
/// Other payloads up to `BATCH_BYTES`, in batches with headers.
const PAGES: usize = 1;
/// Appends that only the journal describes.
const LARGE: usize = 2;
/// Installs and compaction.
const BACKGROUND: usize = 3;
/// The first copies of the index's pages. The next write queue has the second copies.
const INDEX: usize = 4;
/// How many batches each write queue may have in flight.
const DEPTHS: [usize; 6] = [6, 4, 4, 1, 1, 1];
/// After a run this long, a header takes only one block: the run is probably fresh space, in which
/// blocks that are left unwritten would slow down a later write.
const LONG_RUN_BLOCKS: u32 = SEGMENT_BLOCKS / 2;
/// How many full batches of pages a disk may have if it takes longer than `SLOW_DISK` over one. At the
/// usual depth, a disk that needs 10 ms could take only 100 MB a second.
const SLOW_DISK_DEPTH: usize = 14;
const SLOW_DISK: Duration = Duration::from_millis(4);
const _: () = assert!(DEPTHS[URGENT] + SLOW_DISK_DEPTH <= BATCHES_IN_FLIGHT);

/// The queues that payloads from outside the store join. Each has its own writes in flight.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteQueue {
    /// Urgent appends.
    Urgent = URGENT as isize,
    /// Other appends that fit a batch.
    Pages = PAGES as isize,
    /// Longer appends.
    Large = LARGE as isize,
    /// Installs.
    Background = BACKGROUND as isize,
}

impl WriteQueue {
    /// The queue that an append usually joins.
    fn for_append(class: TrafficClass, payload_bytes: u64) -> Self {
        match class {
            _ if payload_bytes > BATCH_BYTES => Self::Large,
            TrafficClass::Urgent => Self::Urgent,
            TrafficClass::Bulk | TrafficClass::Demoted => Self::Pages,
        }
    }
}

fn write_size(write_queue: usize) -> WriteSize {
    if write_queue == URGENT { WriteSize::Short } else { WriteSize::Long }
}

fn most_batch_bytes(write_queue: usize) -> u64 {
    if write_queue == PAGES { LONG_BATCH_BYTES } else { BATCH_BYTES }
}

/// How soon the journal needs the payloads that its records wait for.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum JournalNeed {
    Later,
    /// A commit is due.
    Now,
    /// Somebody waits for that commit.
    Awaited,
}

#[derive(Default)]
struct Batch {
    /// The blocks set aside for its header, which is the last of them.
    header: Option<Run>,
    body: Vec<u8>,
    entries: Vec<(ChunkId, EntryId)>,
    /// Each piece and its block, pinned until written.
    parts: Vec<(u32, Bytes)>,
    payload_bytes: u64,
    /// The positions of the records that wait for it.
    first: Position,
    last: Position,
}

struct Flight {
    write_queue: usize,
    batch: Batch,
    writes: usize,
    /// The parts that have yet to be given to the disk.
    unsent: Vec<(u32, Bytes)>,
    /// Whether it is durable once `writes` have ended. Never while a part is unsent.
    synced: bool,
    started: Time,
    pace: Pace,
}

/// A header that recovery may need, which keeps its blocks pinned and its segment named.
struct Unjournaled {
    number: u64,
    header: Run,
    last: Position,
}

#[derive(Default)]
struct QueueState {
    /// Where it writes next.
    cursor: Run,
    is_in_long_run: bool,
    queue: VecDeque<Batch>,
    in_flight: usize,
    /// The payload that is queued or in flight.
    backlog_bytes: u64,
    /// The part of that which is queued.
    waiting_bytes: u64,
    /// The most that has been since the queue was last empty. A burst is not paced, down to its last batch.
    peak_bytes: u64,
}

impl QueueState {
    fn note_started(&mut self, payload_bytes: u64) {
        self.peak_bytes = if self.queue.is_empty() { 0 } else { self.peak_bytes.max(self.waiting_bytes) };
        self.waiting_bytes -= payload_bytes;
    }

    fn has_full_batch(&self) -> bool {
        self.queue.len() > 1 || self.waiting_bytes > BATCH_BYTES
    }

    /// Whether a full batch waits for a disk that is slow, and could be given more.
    fn is_falling_behind(&self, flights: &BTreeMap<u64, Flight>, now: Time) -> bool {
        self.has_full_batch()
            && self.in_flight < SLOW_DISK_DEPTH
            && flights.first_key_value().is_some_and(|(_, oldest)| now - oldest.started > SLOW_DISK)
    }
}

pub struct WriteQueues {
    pub key: Key,
    write_queues: [QueueState; 6],
    pub pacing: Pacing,
    pub reserved_space: ReservedSpace,
    header_reuse: HeaderReuse,
    /// For headers that do not fit before their payload.
    lone_headers: Run,
    /// For payloads that have no use for the reserved space, or find it empty.
    unnamed: Pool,
    flights: BTreeMap<u64, Flight>,
    next_flight: u64,
    next_number: u64,
    unjournaled: VecDeque<Unjournaled>,
    /// What reads must take from memory, by block.
    unwritten: FxHashMap<u32, Bytes>,
    /// The write queue of each batch that has just ended, and when and how it began. Only the next launch is told the time.
    landed: Vec<(usize, Time, Pace)>,
    pub sync_times: Histogram,
    pub written_bytes: u64,
}

impl WriteQueues {
    pub fn new(key: Key) -> Self {
        Self {
            key,
            write_queues: Default::default(),
            pacing: Pacing::default(),
            reserved_space: ReservedSpace::default(),
            header_reuse: HeaderReuse::default(),
            lone_headers: Run::default(),
            unnamed: Pool::default(),
            flights: BTreeMap::new(),
            next_flight: 0,
            next_number: 0,
            unjournaled: VecDeque::new(),
            unwritten: FxHashMap::default(),
            landed: Vec::new(),
            sync_times: Histogram::default(),
            written_bytes: 0,
        }
    }

    /// The queue that an append would join now. While the reserved space is used up, only the journal can describe it.
    pub fn queue_for(&self, class: TrafficClass, payload_bytes: u64) -> WriteQueue {
        let usual = WriteQueue::for_append(class, payload_bytes);
        let has_place = self.write_queues[usual as usize].cursor.len >= 2 * PIECE_BLOCKS
            || self.reserved_space.has_run(write_size(usual as usize));
        if has_place { usual } else { WriteQueue::Large }
    }

    /// Places the payload and fills in the entry's pieces, unless no batch can describe it.
    pub fn add_to_batch(
        &mut self,
        class: TrafficClass,
        position: Position,
        entry: &mut Entry,
        payload: &Bytes,
        digest: &[u64],
        space: &mut Space,
    ) -> bool {
        let payload_bytes = payload.len() as u64;
        let write_queue = WriteQueue::for_append(class, payload_bytes) as usize;
        let blocks = blocks_for(payload_bytes);
        let most_bytes = batch::most_bytes(entry, blocks);
        if write_queue == LARGE || most_bytes > batch::BODY_BYTES {
            return false;
        }
        let joins = self.write_queues[write_queue].queue.back().is_some_and(|batch| {
            batch.body.len() + most_bytes <= batch::BODY_BYTES
                && batch.payload_bytes + payload_bytes <= most_batch_bytes(write_queue)
        });
        let mut header_follows = false;
        if !joins {
            let piece_blocks = (blocks as u32).min(PIECE_BLOCKS);
            if !self.advance_cursor(write_queue, piece_blocks, space) {
                return false;
            }
            // See `HeaderReuse` for why.
            header_follows = write_queue == URGENT
                && space.is_tight()
                && u64::from(self.write_queues[write_queue].cursor.len) > blocks;
            let header = if header_follows { None } else { self.place_header(write_queue, piece_blocks) };
            if header.is_none() && !header_follows {
                return false;
            }
            self.write_queues[write_queue].queue.push_back(Batch {
                header,
                first: position,
                ..Batch::default()
            });
        }
        entry.pieces = self.place(write_queue, position, payload, digest, space);
        let QueueState { queue, cursor, .. } = &mut self.write_queues[write_queue];
        let batch = queue.back_mut().expect("a batch is open");
        if header_follows {
            batch.header = Some(cursor.take(1));
        }
        encode(&position, &mut batch.body);
        encode(&*entry, &mut batch.body);
        batch.entries.push((entry.chunk, entry.id));
        batch.last = position;
        true
    }

    /// Places the payload of an append that the record at `position` will describe.
    pub fn add_large(
        &mut self,
        position: Position,
        payload: &Bytes,
        digest: &[u64],
        space: &mut Space,
    ) -> Pieces {
        self.place(LARGE, position, payload, digest, space)
    }

    /// Like [`Self::add_large`], for a payload that nobody is waiting for.
    pub fn add_background(&mut self, position: Position, payload: &Bytes, space: &mut Space) -> Pieces {
        self.place(BACKGROUND, position, payload, &[], space)
    }

    /// Places one copy of a page of the index. It is written when the journal needs it.
    pub fn add_index(&mut self, copy: usize, position: Position, page: &Bytes, space: &mut Space) -> Pieces {
        self.place(INDEX + copy, position, page, &[], space)
    }

    /// Moves to the next named run unless a new batch can start in this one. False if there is none.
    fn advance_cursor(&mut self, write_queue: usize, piece_blocks: u32, space: &mut Space) -> bool {
        let QueueState { cursor, is_in_long_run, .. } = &mut self.write_queues[write_queue];
        // A log append wastes a block or two to be one write. A page does not waste a page's worth.
        if cursor.len < piece_blocks + u32::from(write_queue == URGENT) {
            space.unpin(std::mem::take(cursor));
            let reused = if write_queue == URGENT {
                self.header_reuse.next_run(piece_blocks + 1, space)
            } else {
                None
            };
            let Some(run) = reused.or_else(|| self.reserved_space.next_run(write_size(write_queue))) else {
                return false;
            };
            (*cursor, *is_in_long_run) = (run, run.len >= LONG_RUN_BLOCKS);
        }
        true
    }

    /// Right before the first piece if both fit, so that they are one write. Among pages it takes a
    /// whole piece's room: a lone block, once freed, would be a gap that no page fits.
    fn place_header(&mut self, write_queue: usize, piece_blocks: u32) -> Option<Run> {
        let QueueState { cursor, is_in_long_run, .. } = &mut self.write_queues[write_queue];
        let header_blocks = if write_queue == PAGES && !*is_in_long_run { PIECE_BLOCKS } else { 1 };
        if cursor.len >= header_blocks + piece_blocks {
            return Some(cursor.take(header_blocks));
        }
        if self.lone_headers.len == 0 {
            self.lone_headers = self.reserved_space.next_run(WriteSize::Short)?;
        }
        Some(self.lone_headers.take(1))
    }

    fn place(
        &mut self,
        write_queue: usize,
        position: Position,
        payload: &Bytes,
        digest: &[u64],
        space: &mut Space,
    ) -> Pieces {
        let mut pieces = Pieces::new();
        let mut rest = payload.clone();
        while !rest.is_empty() {
            let run = self.take(write_queue, (blocks_for(rest.len() as u64) as u32).min(PIECE_BLOCKS), space);
            let start = payload.len() - rest.len();
            let bytes = rest.split_to(rest.len().min(run.len_bytes()));
            let len = bytes.len() as u64;
            pieces.push(Piece {
                block: run.start,
                sectors: (len / SECTOR_BYTES) as u8,
                checksum: self.key.piece_checksum(run.start, payload, start..start + bytes.len(), digest),
            });
            let queue = &mut self.write_queues[write_queue].queue;
            if queue.back().is_none_or(|batch| batch.payload_bytes + len > most_batch_bytes(write_queue)) {
                queue.push_back(Batch { first: position, ..Batch::default() });
            }
            let batch = queue.back_mut().expect("a batch is open");
            batch.payload_bytes += len;
            batch.parts.push((run.start, bytes.clone()));
            self.write_queues[write_queue].backlog_bytes += len;
            self.write_queues[write_queue].waiting_bytes += len;
            self.unwritten.insert(run.start, bytes);
        }
        pieces
    }

    /// `blocks` in a row, or fewer if free space has no such run.
    fn take(&mut self, write_queue: usize, blocks: u32, space: &mut Space) -> Run {
        const FULL: &str = "a payload is given to the store only when it has room";
        let (QueueState { cursor, is_in_long_run, .. }, size) =
            (&mut self.write_queues[write_queue], write_size(write_queue));
        if cursor.len < blocks {
            space.unpin(std::mem::take(cursor));
            *cursor = match write_queue {
                // These cursors may hold a header later, so they must stay within the reserved space.
                URGENT | PAGES => match self.reserved_space.next_run(size) {
                    Some(run) => run,
                    None => {
                        return self.unnamed.take_or_claim(blocks, SEGMENT_BLOCKS, size, space).expect(FULL);
                    }
                },
                _ => self.unnamed.take_or_claim(SEGMENT_BLOCKS, SEGMENT_BLOCKS, size, space).expect(FULL),
            };
            *is_in_long_run = cursor.len >= LONG_RUN_BLOCKS;
        }
        cursor.take(blocks)
    }

    /// Whether work that nobody waits for may start now.
    pub fn may_start_bulk(&self) -> bool {
        self.pace(PAGES) != Pace::Held
    }

    fn pace(&self, index: usize) -> Pace {
        let QueueState { waiting_bytes, peak_bytes, .. } = self.write_queues[index];
        let peak_bytes = peak_bytes.max(waiting_bytes);
        match index {
            URGENT => Pace::Free,
            PAGES | LARGE => self.pacing.pace(peak_bytes, MOST_PACED_BYTES),
            BACKGROUND => self.pacing.pace(peak_bytes, MOST_PACED_BACKGROUND_BYTES),
            _ if self.may_start_bulk() => Pace::Free,
            _ => Pace::Held,
        }
    }

    fn may_start(&self, index: usize, need: JournalNeed, now: Time) -> bool {
        let write_queue = &self.write_queues[index];
        let depth = DEPTHS[if need == JournalNeed::Awaited { index.min(LARGE) } else { index }];
        let has_depth = write_queue.in_flight < depth
            || index == PAGES && write_queue.is_falling_behind(&self.flights, now);
        has_depth
            && match (self.pace(index), index) {
                (Pace::Held, _) => false,
                (Pace::Portions | Pace::Batches, _) => write_queue.in_flight == 0,
                // A batch costs a header and a sync whatever its length, so it grows until the disk is free.
                (Pace::Free, PAGES) => write_queue.in_flight == 0 || write_queue.has_full_batch(),
                (Pace::Free, INDEX..) => write_queue.has_full_batch() || need >= JournalNeed::Now,
                (Pace::Free, _) => true,
            }
    }

    /// Starts the batches, and the portions of batches, that may start.
    pub fn launch(
        &mut self,
        session: u64,
        durable: Position,
        need: JournalNeed,
        space: &mut Space,
        device: &mut Device<impl Disk>,
        now: Time,
    ) {
        self.pacing.set_time(now);
        for (write_queue, started, pace) in self.landed.drain(..) {
            self.sync_times.record(now - started);
            if write_queue == URGENT {
                self.pacing.append_ended(started);
            } else if pace == Pace::Batches {
                self.pacing.paced_batch_ended(started);
            }
        }
        for index in 0..self.write_queues.len() {
            if index == PAGES {
                self.continue_batches(device, now);
            }
            while !self.write_queues[index].queue.is_empty()
                && self.may_start(index, need, now)
                && let Some(batch) = self.write_queues[index].queue.pop_front()
            {
                let mut parts = Vec::with_capacity(batch.parts.len() + 1);
                if let Some(header) = batch.header {
                    let block = header.end() - 1;
                    let number = self.next_number;
                    self.next_number += 1;
                    self.unjournaled.push_back(Unjournaled { number, header, last: batch.last });
                    parts.push((
                        block,
                        Header { session, number, durable, block }.encode(&self.key, &batch.body),
                    ));
                    if index == URGENT && space.is_tight() {
                        self.header_reuse.keep(block, number, &mut self.write_queues[URGENT].cursor, space);
                    }
                }
                parts.extend_from_slice(&batch.parts);
                parts.sort_unstable_by_key(|&(block, _)| block);
                let (pace, backlog_bytes) = (self.pace(index), self.write_queues[index].backlog_bytes);
                let unsent = if pace == Pace::Portions {
                    parts.split_off(portion_len(&parts, backlog_bytes))
                } else {
                    Vec::new()
                };
                let most_synced =
                    MOST_SYNCED_WRITES * batch.payload_bytes.div_ceil(BATCH_BYTES).max(1) as usize;
                let synced = index == URGENT || unsent.is_empty() && joined(&parts).count() <= most_synced;
                let write = if index == URGENT { Device::write } else { Device::write_bulk };
                let writes = write(device, &parts, synced, Purpose::Batch(self.next_flight), now);
                self.write_queues[index].note_started(batch.payload_bytes);
                self.flights.insert(
                    self.next_flight,
                    Flight { write_queue: index, batch, writes, unsent, synced, started: now, pace },
                );
                self.next_flight += 1;
                self.write_queues[index].in_flight += 1;
                if index == URGENT {
                    self.pacing.append_started();
                }
            }
        }
    }

    /// Starts the next portion of a batch whose last has ended, or all the rest if pacing has stopped.
    fn continue_batches(&mut self, device: &mut Device<impl Disk>, now: Time) {
        let paces: [Pace; INDEX] = std::array::from_fn(|index| self.pace(index));
        let unfinished = self.flights.iter_mut().filter(|(_, flight)| !flight.unsent.is_empty());
        for (&key, Flight { write_queue, unsent, writes, .. }) in unfinished {
            let is_paced = paces[*write_queue] == Pace::Portions;
            if paces[*write_queue] != Pace::Held && (*writes == 0 || !is_paced) {
                let backlog_bytes = self.write_queues[*write_queue].backlog_bytes;
                let len = if is_paced { portion_len(unsent, backlog_bytes) } else { unsent.len() };
                *writes += device.write_bulk(&unsent[..len], false, Purpose::Batch(key), now);
                unsent.drain(..len);
            }
        }
    }

    /// Counts one write of a batch. If it was the last, gives the entries that are now durable.
    pub fn written(
        &mut self,
        key: u64,
        space: &mut Space,
        device: &mut Device<impl Disk>,
        now: Time,
    ) -> Vec<(ChunkId, EntryId)> {
        let flight = self.flights.get_mut(&key).expect("the batch is in flight");
        flight.writes -= 1;
        if !flight.unsent.is_empty() {
            return Vec::new();
        }
        if flight.writes == 0 && !flight.synced && !planted!(ScatteredBatchUnsynced) {
            device.submit(DiskOp::Sync, Purpose::Batch(key), Some(now));
            (flight.writes, flight.synced) = (1, true);
        }
        if flight.writes > 0 {
            return Vec::new();
        }
        let Flight { write_queue, batch, started, pace, .. } =
            self.flights.remove(&key).expect("the batch is in flight");
        self.landed.push((write_queue, started, pace));
        self.written_bytes += batch.payload_bytes;
        self.write_queues[write_queue].in_flight -= 1;
        self.write_queues[write_queue].backlog_bytes -= batch.payload_bytes;
        for (block, bytes) in batch.parts {
            self.unwritten.remove(&block);
            space.unpin(Run { start: block, len: blocks_for(bytes.len() as u64) as u32 });
        }
        batch.entries
    }

    /// Whether an urgent batch waits only for the next launch.
    pub fn has_urgent_batch(&self) -> bool {
        let urgent = &self.write_queues[URGENT];
        !urgent.queue.is_empty() && urgent.in_flight < DEPTHS[URGENT]
    }

    /// The pages of the index that have yet to start.
    pub fn index_bytes(&self) -> u64 {
        self.write_queues[INDEX..]
            .iter()
            .flat_map(|write_queue| &write_queue.queue)
            .map(|batch| batch.payload_bytes)
            .sum()
    }

    /// Whether pages of the index wait for nothing but the journal's need of them.
    pub fn is_holding_index(&self) -> bool {
        self.may_start_bulk()
            && self.write_queues[INDEX..]
                .iter()
                .any(|write_queue| write_queue.in_flight == 0 && !write_queue.queue.is_empty())
    }

    pub fn unwritten(&self, piece: Piece) -> Option<&Bytes> {
        self.unwritten.get(&piece.block)
    }

    pub fn backlog_bytes(&self) -> u64 {
        self.write_queues
            .iter()
            .map(|write_queue| write_queue.backlog_bytes + write_queue.queue.len() as u64 * BLOCK_BYTES)
            .sum()
    }

    pub fn queued_bytes(&self, queue: WriteQueue) -> u64 {
        self.write_queues[queue as usize].backlog_bytes
    }

    pub fn background_bytes(&self) -> u64 {
        self.write_queues[BACKGROUND].queue.iter().map(|batch| batch.payload_bytes).sum()
    }

    /// The last position, up to `issued`, that waits for no payload.
    pub fn ready(&self, issued: Position) -> Position {
        let queued = self.write_queues.iter().filter_map(|write_queue| write_queue.queue.front());
        let waiting = queued.chain(self.flights.values().map(|flight| &flight.batch));
        waiting.map(|batch| Position(batch.first.0 - 1)).fold(issued, Position::min)
    }

    /// The first batch that a journal ending at `position` does not wholly describe.
    pub fn first_batch_after(&self, position: Position) -> u64 {
        self.unjournaled
            .iter()
            .find(|batch| batch.last > position)
            .map_or(self.next_number, |batch| batch.number)
    }

    /// Every segment that has, or may get, a header that a journal ending at `position` leaves needed.
    pub fn segments_after(&self, position: Position) -> Vec<u32> {
        let written =
            self.unjournaled.iter().skip_while(|batch| batch.last <= position).map(|batch| batch.header);
        let queued = self
            .write_queues
            .iter()
            .flat_map(|write_queue| &write_queue.queue)
            .filter_map(|batch| batch.header);
        let cursors = [self.write_queues[URGENT].cursor, self.write_queues[PAGES].cursor, self.lone_headers];
        let runs = written
            .chain(queued)
            .chain(cursors)
            .chain(self.reserved_space.runs())
            .chain(self.header_reuse.runs());
        let mut segments: Vec<u32> = runs.filter(|run| run.len > 0).map(Run::segment).collect();
        segments.dedup();
        segments.sort_unstable();
        segments.dedup();
        segments
    }

    pub fn committed(&mut self, durable: Position, space: &mut Space) {
        self.reserved_space.committed();
        while let Some(batch) = self.unjournaled.front().filter(|batch| batch.last <= durable) {
            space.unpin(batch.header);
            self.unjournaled.pop_front();
        }
        self.header_reuse.committed(self.first_batch_after(durable));
    }

    /// The blocks that are claimed and not used yet.
    pub fn idle_blocks(&self) -> u64 {
        let cursors =
            self.write_queues.iter().map(|write_queue| write_queue.cursor).chain([self.lone_headers]);
        cursors.map(|run| u64::from(run.len)).sum::<u64>()
            + self.reserved_space.blocks()
            + self.header_reuse.blocks()
            + self.unnamed.blocks()
    }

    pub fn surrender(&mut self, space: &mut Space) {
        let cursors = self
            .write_queues
            .iter_mut()
            .map(|write_queue| &mut write_queue.cursor)
            .chain([&mut self.lone_headers]);
        cursors.for_each(|cursor| space.unpin(std::mem::take(cursor)));
        self.reserved_space.surrender(space);
        self.header_reuse.surrender(space);
        self.unnamed.surrender(space);
    }
}
