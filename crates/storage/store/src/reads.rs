//! Reads in flight. Each takes its extents at the call and pins them, which makes it a snapshot.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::mpsc::{self, Receiver};

use bytes::Bytes;
use parvol_io::{Buffer, Disk};
use parvol_types::Range;
use parvol_types::limits::{DISK_WORKER_BYTES, LONG_READ_BYTES, READ_PARTS_IN_FLIGHT};

use crate::assembly::{Assembly, Fetched, Part};
use crate::checksum::Key;
use crate::device::{Device, Purpose};
use crate::layout::{Extents, Piece, Run, SEGMENT_BLOCKS, blocks_for};
use crate::space::Space;
use crate::write_queues::WriteQueues;
use crate::{Damage, ReadId};

pub type Answer = Result<Bytes, Damage>;

/// An answer, and the CRC32C of its bytes if a worker has computed it.
pub type Finished = (Answer, Option<u32>);

/// Fetched parts are checked together once they are this long. A read fetches no more while this much waits.
const UNCHECKED_BYTES: usize = 2 << 20;

struct Read {
    range: Range,
    waiting: Vec<Part>,
    in_flight: Vec<Part>,
    fetched: Vec<Fetched>,
    fetched_bytes: usize,
    stage: Stage,
}

enum Stage {
    Open(Assembly),
    /// A worker has the assembly, and sends the next stage.
    Offloaded(Receiver<Stage>),
    Finished(Finished),
}

/// Keeps the disk's queue short for a log, by giving it long reads a little at a time.
#[derive(Default)]
struct LongReads {
    window_bytes: Option<u64>,
    in_flight_bytes: u64,
    /// Those with a part that waits for the window, oldest first.
    waiting: BTreeSet<ReadId>,
}

impl LongReads {
    fn has_room(&self) -> bool {
        // A part is seldom as long as it may be, and two short ones must not double the shortest window.
        self.window_bytes.is_none_or(|bytes| self.in_flight_bytes <= bytes / 2)
    }

    fn start_parts(&mut self, id: ReadId, read: &mut Read, device: &mut Device<impl Disk>) {
        while read.in_flight.len() < READ_PARTS_IN_FLIGHT
            && read.fetched_bytes < UNCHECKED_BYTES
            && let Some(part) = read.waiting.last()
        {
            if read.range.len > LONG_READ_BYTES {
                if !self.has_room() {
                    self.waiting.insert(id);
                    return;
                }
                self.in_flight_bytes += part.run.len_bytes() as u64;
            }
            device.read(id, part.run);
            read.in_flight.extend(read.waiting.pop());
        }
    }

    fn part_blocks(&self) -> u32 {
        self.window_bytes.map_or(SEGMENT_BLOCKS, |bytes| blocks_for(bytes).min(SEGMENT_BLOCKS.into()) as u32)
    }
}

pub struct Reads {
    key: Key,
    long: LongReads,
    reads: BTreeMap<ReadId, Read>,
    /// Those that are to give a digest, until they start.
    digests: BTreeSet<ReadId>,
    next: u64,
}

impl Reads {
    pub fn new(key: Key) -> Self {
        Self { key, long: LongReads::default(), reads: BTreeMap::new(), digests: BTreeSet::new(), next: 0 }
    }

    pub fn next_id(&mut self) -> ReadId {
        self.next += 1;
        ReadId(self.next)
    }

    /// Has the read with the next id give the digest of its bytes.
    pub fn digest_next(&mut self) {
        self.digests.insert(ReadId(self.next + 1));
    }

    pub fn set_window(&mut self, bytes: Option<u64>, device: &mut Device<impl Disk>) {
        self.long.window_bytes = bytes;
        self.resume(device);
    }

    /// Gives back a part's room in the window. Call it before [`Self::done`], and [`Self::resume`] after.
    pub fn leave_window(&mut self, id: ReadId, run: Run) {
        if self.reads[&id].range.len > LONG_READ_BYTES {
            self.long.in_flight_bytes -= run.len_bytes() as u64;
        }
    }

    /// Starts the parts that the window has room for.
    pub fn resume(&mut self, device: &mut Device<impl Disk>) {
        while self.long.has_room()
            && let Some(id) = self.long.waiting.pop_first()
        {
            if let Some(read) = self.reads.get_mut(&id) {
                self.long.start_parts(id, read, device);
            }
        }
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
    ) -> Option<Finished> {
        let mut assembly = Assembly::new(range, self.digests.remove(&id));
        let mut stored = Extents::new();
        for extent in extents.into_iter().filter(|extent| !extent.is_zero()) {
            match write_queues.unwritten(extent.piece) {
                Some(piece) => assembly.copy(extent, piece),
                None if extent.piece == Piece::LOST => assembly.add_damage(extent),
                None => stored.push(extent),
            }
        }
        stored.iter().for_each(|extent| space.pin(extent.piece.run()));
        let (waiting, in_flight, fetched) = Default::default();
        let mut read =
            Read { range, waiting, in_flight, fetched, fetched_bytes: 0, stage: Stage::Open(assembly) };
        // The header of a batch between two pieces is cheaper to read than to avoid.
        read.waiting = plan(stored, 1, self.long.part_blocks());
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
    ) -> Option<Finished> {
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
        part.extents.iter().for_each(|extent| space.unpin(extent.piece.run()));
        read.fetched_bytes += run.len_bytes();
        read.fetched.push((part, buffer));
        self.advance(id, read, device)
    }

    /// Takes a read back from the worker that has checked some of its parts. Gives the answer if they were the last.
    pub fn assembled(&mut self, id: ReadId, device: &mut Device<impl Disk>) -> Option<Finished> {
        let mut read = self.reads.remove(&id).expect("the read is in flight");
        let Stage::Offloaded(next) = read.stage else { unreachable!("only an offloaded read comes back") };
        read.stage = next.try_recv().expect("the task has run");
        self.advance(id, read, device)
    }

    fn advance(&mut self, id: ReadId, mut read: Read, device: &mut Device<impl Disk>) -> Option<Finished> {
        self.long.start_parts(id, &mut read, device);
        let is_last = read.in_flight.is_empty() && read.waiting.is_empty();
        let mut assembly = match read.stage {
            Stage::Finished(answer) => return Some(answer),
            Stage::Open(assembly) if is_last || read.fetched_bytes >= UNCHECKED_BYTES => assembly,
            Stage::Open(_) | Stage::Offloaded(_) => {
                self.reads.insert(id, read);
                return None;
            }
        };
        let (fetched, bytes) = (std::mem::take(&mut read.fetched), std::mem::take(&mut read.fetched_bytes));
        if bytes.max(read.range.len as usize) < DISK_WORKER_BYTES {
            fetched.into_iter().for_each(|part| assembly.add(&self.key, part));
            return Some((assembly.answer(), None));
        }
        let (key, (sender, next)) = (self.key.clone(), mpsc::sync_channel(1));
        let task = move || {
            fetched.into_iter().for_each(|part| assembly.add(&key, part));
            let stage = if is_last {
                let answer = assembly.answer();
                let crc = answer.as_deref().ok().map(crc_fast::crc32_iscsi);
                Stage::Finished((answer, crc))
            } else {
                Stage::Open(assembly)
            };
            sender.send(stage).ok();
        };
        self.reads.insert(id, Read { stage: Stage::Offloaded(next), ..read });
        if device.offload(Purpose::Assembly(id), Box::new(task)) { None } else { self.assembled(id, device) }
    }
}

/// Groups extents whose pieces are no more than `gap` blocks apart, in parts of up to `most_blocks`.
fn plan(mut extents: Extents, gap: u32, most_blocks: u32) -> Vec<Part> {
    extents.sort_unstable_by_key(|extent| (extent.piece, extent.start));
    let mut parts: Vec<Part> = Vec::new();
    for extent in extents {
        let run = extent.piece.run();
        match parts.last_mut() {
            Some(part) if run.start <= part.run.end() + gap && run.end() - part.run.start <= most_blocks => {
                part.run.len = part.run.len.max(run.end() - part.run.start);
                part.extents.push(extent);
            }
            _ => parts.push(Part { run, extents: [extent][..].into() }),
        }
    }
    parts
}
