//! A disk that keeps the rule on [`Effect`](parvol_consensus::Effect), and nothing more.

use std::collections::{BTreeMap, BTreeSet};

use parvol_consensus::{Entry, HardState};
use parvol_types::limits::SECTOR_BYTES;
use parvol_types::{EntryId, Index, Range};

use crate::oracle::WriteId;
use crate::shared::Shared;

/// The room, in payloads, that new writes and copies leave free.
pub const HEADROOM: usize = 1;

/// One sector. The write that made it stands for its bytes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Block {
    pub write: WriteId,
    pub stamp: Index,
    /// False if it is blank or trimmed.
    pub takes_space: bool,
}

/// An entry with its payload.
#[derive(Clone, Debug, Hash)]
pub struct Record {
    pub entry: Entry,
    pub payload: WriteId,
    pub damaged: bool,
    /// Absent below level 3.
    pub is_applied: Option<bool>,
}

#[derive(Clone, Debug, Hash)]
pub enum Change {
    Append(Record),
    Mark(EntryId, bool),
    Put(Range, Block),
    Release(EntryId),
    Save { state: Shared<HardState>, urgent: bool },
}

/// What the group is told when a change is durable.
#[derive(Clone, Copy, Debug, Hash)]
pub enum Completion {
    Appended(EntryId),
    Saved,
}

#[derive(Clone, Debug, Hash)]
pub struct Image {
    pub state: Shared<HardState>,
    pub records: BTreeMap<EntryId, Shared<Record>>,
    pub blocks: Vec<Block>,
}

#[derive(Clone, Debug, Hash)]
struct Queued {
    change: Change,
    landed: bool,
    stalled: bool,
}

#[derive(Clone, Debug, Hash)]
pub struct Disk {
    /// How many writes' payloads it has room for beside the headroom, if it can fill at all.
    pub capacity: Option<usize>,
    /// What every change before the queue has made.
    pub durable: Shared<Image>,
    /// What every change has made, which is what the host reads.
    pub live: Shared<Image>,
    /// The changes from the first that a crash would lose.
    queue: Vec<Queued>,
    pub unreported: Vec<Completion>,
    /// Entries that wait in memory for their witnesses. They have their room.
    pub unwitnessed: Vec<Record>,
}

/// The numbers of the sectors in a range.
pub fn span(range: Range) -> std::ops::Range<usize> {
    (range.offset / SECTOR_BYTES) as usize..(range.end() / SECTOR_BYTES) as usize
}

impl Image {
    /// The slot through which its blocks stand for every entry. Those of a log-only replica stand for none.
    pub fn complete_through(&self) -> Index {
        if self.state.log_only_after.is_some() { Index(0) } else { self.state.checkpoint.index }
    }

    /// Whether a replica that started from this image would keep the entry, if it found it.
    pub fn keeps(&self, id: EntryId) -> bool {
        id.index > self.state.base && self.state.term_history.keeps(id)
    }

    fn apply(&mut self, change: Change) {
        match change {
            Change::Append(mut record) => {
                let id = record.entry.id;
                record.is_applied = self.records.get(&id).map_or(record.is_applied, |old| old.is_applied);
                self.records.insert(id, Shared::new(record));
            }
            Change::Mark(id, is_applied) => {
                self.records.get_mut(&id).into_iter().for_each(|it| it.is_applied = Some(is_applied))
            }
            Change::Put(range, block) => self.blocks[span(range)].fill(block),
            Change::Release(id) => drop(self.records.remove(&id)),
            Change::Save { state, .. } => self.state = state,
        }
    }
}

impl Change {
    fn completion(&self) -> Option<Completion> {
        match self {
            Self::Append(record) => Some(Completion::Appended(record.entry.id)),
            Self::Save { urgent: true, .. } => Some(Completion::Saved),
            _ => None,
        }
    }

    fn is_ordered(&self) -> bool {
        !matches!(self, Self::Append(_))
    }
}

impl Disk {
    pub fn holding(image: Shared<Image>, capacity: Option<usize>) -> Self {
        Self {
            capacity,
            durable: image.clone(),
            live: image,
            queue: Vec::new(),
            unreported: Vec::new(),
            unwitnessed: Vec::new(),
        }
    }

    /// How many more payloads fit. A payload takes its space until its entry is released and every
    /// one of its sectors is overwritten or trimmed.
    pub fn room(&self) -> usize {
        self.capacity
            .map_or(usize::MAX, |capacity| (capacity + HEADROOM).saturating_sub(self.payloads().len()))
    }

    /// Whether this write's payload fits, or is here already, with room for `kept` more.
    pub fn has_room_for(&self, write: WriteId, kept: usize) -> bool {
        self.room() > kept || self.payloads().contains(&write)
    }

    /// Its file system fills: for good, it has no room but the headroom and `kept` payloads. One write always fits an
    /// empty disk.
    pub fn shrink(&mut self, kept: usize) {
        let used = (self.payloads().len() + kept).max(1);
        self.capacity = Some(self.capacity.map_or(used, |capacity| capacity.min(used)));
    }

    fn payloads(&self) -> BTreeSet<WriteId> {
        let records = self.live.records.values().map(|it| &**it).chain(&self.unwitnessed);
        let records = records.filter(|record| record.entry.payload_bytes() > 0);
        let blocks = self.live.blocks.iter().filter(|block| block.takes_space);
        records.map(|record| record.payload).chain(blocks.map(|block| block.write)).collect()
    }

    pub fn write(&mut self, change: Change) {
        self.live.apply(change.clone());
        self.queue.push(Queued { change, landed: false, stalled: false });
    }

    /// Makes the `n`th queued change durable. An ordered one takes all before it along.
    pub fn land(&mut self, n: usize) {
        let first = if self.queue[n].change.is_ordered() { 0 } else { n };
        for queued in self.queue[first..=n].iter_mut().filter(|queued| !queued.landed) {
            (queued.landed, queued.stalled) = (true, false);
            self.unreported.extend(queued.change.completion());
        }
        let settled = self.queue.iter().take_while(|queued| queued.landed).count();
        for queued in self.queue.drain(..settled) {
            self.durable.apply(queued.change);
        }
    }

    /// What a crash would leave.
    pub fn survivors(&self) -> Shared<Image> {
        let mut image = self.durable.clone();
        for queued in self.queue.iter().filter(|queued| queued.landed) {
            image.apply(queued.change.clone());
        }
        image
    }

    /// The entries that it holds or has yet to write, even if their release is queued too.
    pub fn durable_or_queued(&self) -> impl Iterator<Item = EntryId> {
        let queued = self.queue.iter().filter_map(|queued| match &queued.change {
            Change::Append(record) => Some(record.entry.id),
            _ => None,
        });
        self.durable.records.keys().copied().chain(queued)
    }

    pub fn has_synced(&self, id: EntryId) -> bool {
        let appends = |queued: &Queued| matches!(&queued.change, Change::Append(new) if new.entry.id == id);
        self.durable.records.contains_key(&id) || self.queue.iter().any(|new| new.landed && appends(new))
    }

    /// Whether the entry would be in the log after a crash.
    pub fn would_recover(&self, id: EntryId) -> bool {
        self.durable.keeps(id) && self.has_synced(id)
    }

    /// The entries that are at rest, and so can rot.
    pub fn resting(&self) -> impl Iterator<Item = EntryId> {
        let moving = |id| {
            self.queue.iter().any(|queued| match &queued.change {
                Change::Append(record) => record.entry.id == id,
                Change::Release(released) => *released == id,
                _ => false,
            })
        };
        self.durable.records.keys().copied().filter(move |&id| !moving(id))
    }

    pub fn damage(&mut self, id: EntryId) {
        for image in [&mut self.durable, &mut self.live] {
            image.records.get_mut(&id).expect("only a resting entry rots").damaged = true;
        }
    }

    /// The places in the queue of the changes that a crash would lose.
    pub fn unsynced(&self) -> impl Iterator<Item = usize> {
        (0..self.queue.len()).filter(|&n| !self.queue[n].landed)
    }

    /// Those of them that the group waits for.
    pub fn awaited(&self) -> impl Iterator<Item = usize> {
        self.unsynced().filter(|&n| self.queue[n].change.completion().is_some())
    }

    pub fn is_ordered(&self, n: usize) -> bool {
        self.queue[n].change.is_ordered()
    }

    pub fn stall(&mut self, n: usize) {
        self.queue[n].stalled = true;
    }

    /// Whether the `n`th change is stalled, or is ordered after one that is.
    pub fn is_stalled(&self, n: usize) -> bool {
        let first = if self.is_ordered(n) { 0 } else { n };
        self.queue[first..=n].iter().any(|queued| queued.stalled)
    }
}
