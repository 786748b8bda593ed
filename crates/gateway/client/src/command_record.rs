//! What a mount's gateways have issued, in memory that each leaves to the next (C23).
//!
//! A host that is restored with its memory has caches that no longer match its volume. Its gateway notices that the
//! chunks have applied commands which it does not know (`issued`). But if it dies first, its successor begins a new
//! epoch. So each chunk answers a fence with what it applied for its last owner, and the successor compares that with
//! this record.
//!
//! The memory is an array of entries, each under a checksum, since a process may die while it writes one. The first
//! holds the mount's first epoch. The others hold each chunk's last command and those that are unanswered.
//!
//! From level 3 the checksum of a last command is inverted when that is answered. The record then says all that a gateway
//! would have [handed on](parvol_types::watermark), had it not died.

use std::collections::{BTreeMap, BTreeSet};

use parvol_io::SharedMemory;
use parvol_types::limits::RECORDED_COMMANDS;
use parvol_types::request::{Applied, Command};
use parvol_types::version::Level;
use parvol_types::watermark::{Acked, Handover};
use parvol_types::{Epoch, Fingerprint, IndexSet, Seq, TimelineId};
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

    /// What a slot holds, and whether it is marked as answered.
    fn read(slot: &[u8]) -> Option<(Self, bool)> {
        let (entry, found) = Self::read_from_prefix(slot).ok()?;
        let is_answered = found == entry.checksum().map(|byte| !byte);
        (is_answered || found == entry.checksum()).then_some((entry, is_answered))
    }
}

fn used_slots(memory: &[u8]) -> impl Iterator<Item = &[u8]> {
    memory.chunks_exact(SLOT_BYTES).take_while(|it| *it != [0; SLOT_BYTES])
}

/// What the gateways that have [used this memory](crate::Volume::record_commands), and have ended, were promised.
pub fn recorded_handovers(memory: &[u8]) -> Vec<Handover> {
    // An unanswered command that found no room would pass for answered.
    if used_slots(memory).count() == memory.len() / SLOT_BYTES {
        return Vec::new();
    }
    let mut chunks = BTreeMap::<(Epoch, u32), (u64, BTreeSet<u64>)>::new();
    for (entry, is_answered) in used_slots(memory).skip(1).filter_map(Entry::read) {
        let (last, unanswered) = chunks.entry((entry.epoch(), entry.chunk as u32)).or_default();
        *last = entry.seq.max(*last);
        unanswered.extend((!is_answered).then_some(entry.seq));
    }
    let mut owners = BTreeMap::<Epoch, Acked>::new();
    for ((epoch, chunk), (last, unanswered)) in chunks {
        let first_hole = unanswered.first().copied().unwrap_or(last + 1);
        let mut acked = IndexSet::through(Seq(first_hole - 1));
        (first_hole..=last).filter(|seq| !unanswered.contains(seq)).for_each(|seq| acked.insert(Seq(seq)));
        owners.entry(epoch).or_default().push((chunk, acked));
    }
    owners
        .into_iter()
        .map(|(epoch, acked)| Handover { epoch, acked, is_last: true, ..Handover::default() })
        .collect()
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

    /// The command has taken effect. Below level 3 the next gateway may be of a release that knows no marks.
    pub fn answered(&mut self, chunk: usize, seq: Seq, level: Option<Level>) {
        let state = self.chunks.entry(chunk).or_default();
        self.slots.remove(state.inherited.drain(..).map(|(_, slot)| slot));
        match state.unanswered.remove(&seq) {
            slot if seq == state.last => {
                state.answered_last = slot;
                slot.filter(|_| level >= Some(Level::THIRD)).inspect(|&slot| self.slots.mark_answered(slot));
            }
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
        for (slot, bytes) in used_slots(&memory).enumerate() {
            match Entry::read(bytes) {
                Some((entry, _)) => entries.push((entry, slot)),
                None => free.push(slot),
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

    /// It is one store, so a process that dies leaves the entry whole.
    fn mark_answered(&mut self, slot: usize) {
        let checksum = &mut self.memory[slot * SLOT_BYTES..][size_of::<Entry>()..SLOT_BYTES];
        let checksum = u64::mut_from_bytes(checksum).expect("the memory and its slots are aligned");
        *checksum = !*checksum;
    }

    fn remove(&mut self, slots: impl IntoIterator<Item = usize>) {
        for slot in slots {
            self.memory[slot * SLOT_BYTES..][size_of::<Entry>()..SLOT_BYTES].fill(0);
            self.free.push(slot);
        }
    }
}
