//! Holds what the owners are told against the promises. It knows nothing of the protocol.

use std::collections::BTreeMap;
use std::fmt;

use parvol_types::{Epoch, Range};

use crate::disk::span;

/// What a check stands for. `docs/guarantees.md` words the numbered ones.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Promise {
    /// C1: acknowledged means durable.
    Durable,
    /// C2: no stale read.
    Fresh,
    /// C3: overlaps keep their order.
    Ordered,
    /// C4: every write is atomic.
    Atomic,
    /// C5: an outcome never flips, and replicas converge.
    Final,
    /// C6: one writer.
    OneWriter,
    /// C8: a log does not fork.
    Unforked,
    /// Once the faults end, everything is answered and the groups fall quiet.
    Live,
    /// Not a promise, but something that the protocol or its host relies on.
    Invariant,
}

/// A failed check.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Violation {
    /// Which.
    pub promise: Promise,
    /// What happened.
    pub what: String,
}

impl Promise {
    pub(crate) fn require(self, holds: bool, what: impl FnOnce() -> String) -> Result<(), Violation> {
        if holds { Ok(()) } else { Err(Violation { promise: self, what: what() }) }
    }
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let name = match self.promise {
            Promise::Unforked => "C8".to_owned(),
            Promise::Live => "liveness".to_owned(),
            Promise::Invariant => "invariant".to_owned(),
            numbered => format!("C{}", numbered as u8 + 1),
        };
        write!(f, "{name}: {}", self.what)
    }
}

/// Names a write and stands for its bytes. Of two that overlap, the greater must take effect last.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct WriteId {
    epoch: Epoch,
    pub number: usize,
}

impl fmt::Debug for WriteId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        if self.number == 0 { write!(f, "nothing") } else { write!(f, "w{}@{}", self.number, self.epoch) }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Fate {
    Open,
    Present,
    /// It would break this promise by turning up.
    Absent(Promise),
}

#[derive(Clone, Debug, Hash)]
struct Write {
    range: Range,
    after: Vec<WriteId>,
    fate: Fate,
    /// Whether its owner has cancelled it, so that its command may be done without it.
    cancelled: bool,
}

/// The epoch in a [`Reading`] of a reader's. No owner has it.
pub const READER: Epoch = Epoch::new(0);

/// The oldest write that a sector may show, and the promise that says so.
pub type Floor = (WriteId, Promise);

/// A read, with all that was known when it began. Its range is in the volume.
#[derive(Clone, Debug, Hash)]
pub struct Reading {
    pub epoch: Epoch,
    range: Range,
    floors: Vec<Floor>,
    fenced: bool,
}

#[derive(Clone, Debug, Hash)]
pub struct Oracle {
    chunk_bytes: u64,
    writes: BTreeMap<WriteId, Write>,
    pub floors: Vec<Floor>,
    /// For each chunk, the latest epoch whose fence has been answered.
    fences: Vec<Epoch>,
}

impl Oracle {
    pub fn new(chunks: usize, chunk_bytes: u64, epoch: Epoch) -> Self {
        let sectors = span(Range::new(0, chunks as u64 * chunk_bytes)).len();
        let floors = vec![(WriteId::default(), Promise::Fresh); sectors];
        Self { chunk_bytes, writes: BTreeMap::new(), floors, fences: vec![epoch; chunks] }
    }

    /// Notes a new write, which takes effect only if the writes `after` do.
    pub fn issue(&mut self, epoch: Epoch, range: Range, after: Vec<WriteId>) -> WriteId {
        let id = WriteId { epoch, number: self.writes.len() + 1 };
        let fate = if self.is_fenced(epoch, range) { Fate::Absent(Promise::OneWriter) } else { Fate::Open };
        self.writes.insert(id, Write { range, after, fate, cancelled: false });
        id
    }

    pub fn fenced(&mut self, chunk: usize, epoch: Epoch) {
        self.fences[chunk] = self.fences[chunk].max(epoch);
    }

    /// Someone has learnt that the write took effect. From now on, missing it breaks `promise`.
    pub fn present(&mut self, id: WriteId, promise: Promise) -> Result<(), Violation> {
        let Some(write) = self.writes.get_mut(&id) else { return Ok(()) };
        match std::mem::replace(&mut write.fate, Fate::Present) {
            Fate::Present => Ok(()),
            Fate::Absent(broken) => broken.require(false, || format!("{id:?} was absent, and has turned up")),
            Fate::Open => {
                for floor in self.floors[span(write.range)].iter_mut().filter(|floor| floor.0 < id) {
                    *floor = (id, promise);
                }
                let after = std::mem::take(&mut write.after);
                after.into_iter().try_for_each(|earlier| self.done(earlier, Promise::Ordered))
            }
        }
    }

    /// The owner has cancelled the write. One across the border then vouches for no earlier write.
    pub fn cancel(&mut self, id: WriteId, crosses: bool) {
        let write = self.writes.get_mut(&id).expect("it was issued");
        write.cancelled = true;
        write.after.retain(|_| !crosses);
    }

    /// The write's command is done. Even if it was cancelled, those that it follows are done too.
    pub fn done(&mut self, id: WriteId, promise: Promise) -> Result<(), Violation> {
        let Some(write) = self.writes.get_mut(&id).filter(|write| write.cancelled) else {
            return self.present(id, promise);
        };
        let after = std::mem::take(&mut write.after);
        after.into_iter().try_for_each(|earlier| self.done(earlier, Promise::Ordered))
    }

    /// Someone has learnt that the write never takes effect. If it does, that breaks `promise`.
    pub fn absent(&mut self, id: WriteId, promise: Promise) -> Result<(), Violation> {
        let Some(write) = self.writes.get_mut(&id) else { return Ok(()) };
        promise.require(write.fate != Fate::Present, || format!("{id:?} was present, and is now absent"))?;
        if write.fate == Fate::Open {
            write.fate = Fate::Absent(promise);
        }
        Ok(())
    }

    pub fn begin_read(&self, epoch: Epoch, range: Range) -> Reading {
        let floors = self.floors[span(range)].to_vec();
        Reading { epoch, range, floors, fenced: self.is_fenced(epoch, range) }
    }

    /// A reader is never fenced, and no write is gone because it misses it.
    pub fn begin_live_read(&self, range: Range) -> Reading {
        Reading { fenced: false, ..self.begin_read(READER, range) }
    }

    pub fn end_read(&mut self, reading: &Reading, found: &[WriteId]) -> Result<(), Violation> {
        let Reading { epoch, range, .. } = *reading;
        Promise::OneWriter.require(!reading.fenced, || format!("fenced owner {epoch} was let read"))?;
        for ((sector, &got), &(least, promise)) in span(range).zip(found).zip(&reading.floors) {
            promise.require(got >= least, || format!("sector {sector} read as {got:?} after {least:?}"))?;
            let Some(write) = self.writes.get(&got) else { continue };
            let covered = span(write.range);
            Promise::Atomic.require(covered.contains(&sector), || format!("{got:?} is misplaced"))?;
            let whole = span(range).zip(found).all(|(at, &other)| !covered.contains(&at) || other >= got);
            Promise::Atomic.require(whole, || format!("one read showed only part of {got:?}"))?;
        }
        for (sector, &got) in span(range).zip(found) {
            self.present(got, Promise::Final)?;
            // Earlier owners have nothing in flight any more, so what this one misses is gone.
            let later = self.writes.range(got..).take_while(|(id, _)| id.epoch < epoch);
            let missed = later.filter(|(id, write)| **id != got && span(write.range).contains(&sector));
            for id in missed.map(|(&id, _)| id).collect::<Vec<_>>() {
                self.absent(id, Promise::Final)?;
            }
        }
        Ok(())
    }

    fn is_fenced(&self, epoch: Epoch, range: Range) -> bool {
        [range.offset, range.end() - 1].iter().any(|at| self.fences[(at / self.chunk_bytes) as usize] > epoch)
    }
}
