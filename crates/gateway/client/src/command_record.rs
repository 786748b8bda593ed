//! What a mount's gateways have issued, in memory that each leaves to the next (C23).
//!
//! A host that is restored with its memory has caches that no longer match its volume. Its gateway notices that the
//! chunks have applied commands which it does not know (`issued`). But if it dies first, its successor begins a new
//! epoch. So each chunk answers a fence with what it applied for its last owner, and the successor compares that with
//! this record.
//!
//! The memory is an array of entries, each under a checksum, since a process may die while it writes one. The first
//! holds the mount's first epoch. The others hold each chunk's last command and those that are unanswered.

use std::collections::BTreeMap;

use parvol_io::SharedMemory;
use parvol_types::limits::RECORDED_COMMANDS;
use parvol_types::request::{Applied, Command};
use parvol_types::{Epoch, Fingerprint, Seq, TimelineId};
use twox_hash::XxHash3_64;
use zerocopy::{FromBytes, Immutable, IntoBytes};

const SLOT_BYTES: usize = size_of::<Entry>() + size_of::<u64>();
/// The size of the memory for [`Volume::record_commands`](crate::Volume::record_commands).
pub const COMMAND_RECORD_BYTES: usize = RECORDED_COMMANDS * SLOT_BYTES;

#[derive(Clone, Copy, Debug, Default, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
struct Entry {
    epoch: [u64; 2],
    chunk: u64,
    seq: u64,
    fingerprint: u64,
    /// Of the fingerprints of all the epoch's commands for the chunk, up to this one.
    sum: u64,
}

impl Entry {
    fn of(epoch: Epoch) -> Self {
        Self { epoch: [epoch.number, epoch.timeline.0], ..Self::default() }
    }

    fn epoch(&self) -> Epoch {
        Epoch { number: self.epoch[0], timeline: TimelineId(self.epoch[1]) }
    }

    fn checksum(&self) -> [u8; 8] {
        XxHash3_64::oneshot(self.as_bytes()).to_ne_bytes()
    }
}

/// One chunk's entries, with their slots.
#[derive(Debug, Default)]
struct Chunk {
    /// Those of earlier gateways. The chunk reports on one of them until a command of this one takes effect.
    inherited: Vec<(Entry, usize)>,
    unanswered: BTreeMap<Seq, usize>,
    last: Seq,
    /// The slot of that command, once it is answered.
    answered_last: Option<usize>,
    sum: Fingerprint,
}

#[derive(Debug)]
pub(crate) struct CommandRecord {
    slots: Slots,
    first_epoch: Epoch,
    chunks: BTreeMap<usize, Chunk>,
}

impl CommandRecord {
    pub fn open(memory: SharedMemory, epoch: Epoch) -> Self {
        let (mut slots, entries) = Slots::open(memory);
        let mut entries = entries.into_iter();
        let first_epoch = entries.next().map(|(first, _)| first.epoch()).unwrap_or_else(|| {
            slots.insert(Entry::of(epoch));
            epoch
        });
        let mut chunks = BTreeMap::<_, Chunk>::new();
        entries.for_each(|entry| chunks.entry(entry.0.chunk as usize).or_default().inherited.push(entry));
        Self { slots, first_epoch, chunks }
    }

    /// Call it before the command is sent. If the memory is full, a successor will stop as if it had been restored.
    pub fn add(&mut self, chunk: usize, &Command { epoch, seq, fingerprint, .. }: &Command) {
        let state = self.chunks.entry(chunk).or_default();
        (state.last, state.sum) = (seq, state.sum.plus(fingerprint));
        let entry = Entry {
            chunk: chunk as u64,
            seq: seq.0,
            fingerprint: fingerprint.0,
            sum: state.sum.0,
            ..Entry::of(epoch)
        };
        state.unanswered.extend(self.slots.insert(entry).map(|slot| (seq, slot)));
        self.slots.remove(state.answered_last.take());
    }

    /// The command has taken effect.
    pub fn answered(&mut self, chunk: usize, seq: Seq) {
        let state = self.chunks.entry(chunk).or_default();
        self.slots.remove(state.inherited.drain(..).map(|(_, slot)| slot));
        match state.unanswered.remove(&seq) {
            slot if seq == state.last => state.answered_last = slot,
            slot => self.slots.remove(slot),
        }
    }

    /// The chunk is fenced, and has named the last earlier epoch in which it applied anything. It can never report another,
    /// so gateways that die one after another in a stall do not fill the memory.
    pub fn fenced(&mut self, chunk: usize, last_applied: Option<Epoch>) {
        let Some(state) = self.chunks.get_mut(&chunk) else { return };
        let unneeded = state.inherited.extract_if(.., |(entry, _)| Some(entry.epoch()) != last_applied);
        self.slots.remove(unneeded.map(|(_, slot)| slot));
    }

    /// Whether all that a chunk applied for an earlier owner either came before the mount, or was issued on this host.
    pub fn explains(&self, chunk: usize, applied: &Applied) -> bool {
        let inherited = self.chunks.get(&chunk).into_iter().flat_map(|state| &state.inherited);
        let entries = inherited.map(|(entry, _)| entry).filter(|entry| entry.epoch() == applied.epoch);
        let Some(last) = entries.clone().max_by_key(|entry| entry.seq) else {
            return applied.epoch < self.first_epoch;
        };
        let vanished = entries.filter(|entry| !applied.done.contains(Seq(entry.seq)));
        vanished.fold(applied.sum, |sum, entry| sum.plus(Fingerprint(entry.fingerprint)))
            == Fingerprint(last.sum)
    }
}

#[derive(Debug)]
struct Slots {
    memory: SharedMemory,
    /// This slot and all later ones have never been written, and take no memory.
    first_unused: usize,
    free: Vec<usize>,
}

impl Slots {
    /// Also gives the entries and their slots, in order.
    fn open(memory: SharedMemory) -> (Self, Vec<(Entry, usize)>) {
        let (mut entries, mut free) = (Vec::new(), Vec::new());
        for (slot, bytes) in
            memory.chunks_exact(SLOT_BYTES).take_while(|it| *it != [0; SLOT_BYTES]).enumerate()
        {
            match Entry::read_from_prefix(bytes) {
                Ok((entry, checksum)) if checksum == entry.checksum() => entries.push((entry, slot)),
                _ => free.push(slot),
            }
        }
        (Self { memory, first_unused: entries.len() + free.len(), free }, entries)
    }

    fn insert(&mut self, entry: Entry) -> Option<usize> {
        let slot = self.free.pop().unwrap_or(self.first_unused);
        let (body, checksum) =
            self.memory.chunks_exact_mut(SLOT_BYTES).nth(slot)?.split_at_mut(size_of::<Entry>());
        body.copy_from_slice(entry.as_bytes());
        checksum.copy_from_slice(&entry.checksum());
        self.first_unused = self.first_unused.max(slot + 1);
        Some(slot)
    }

    fn remove(&mut self, slots: impl IntoIterator<Item = usize>) {
        for slot in slots {
            self.memory[slot * SLOT_BYTES..][size_of::<Entry>()..SLOT_BYTES].fill(0);
            self.free.push(slot);
        }
    }
}
