//! The contents of a disk of terabytes, without its payloads.
//!
//! Every payload is the one byte [`FILLER`] repeated, so a block that is not kept reads as that. The
//! other blocks are kept in files, where they do not count as the process's resident memory.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::fs::File;
use std::hash::BuildHasher;
use std::os::unix::fs::FileExt;
use std::path::Path;

use bytes::Bytes;
use rustix::fs::{MemfdFlags, memfd_create};

pub const FILLER: u8 = 0xa5;
const BLOCK: usize = 4096;
/// A batch's header is needed only until the journal has its entries, which is far fewer batches ago.
const KEPT_HEADERS: usize = 4096;
/// Marks a slot of the saved image, which is never changed.
const SAVED: u32 = 1 << 31;

pub struct Image {
    /// For each kept block, the slot of a file that holds it.
    slots: BTreeMap<u32, u32>,
    saved: Option<File>,
    scratch: File,
    scratch_slots: u32,
    free_slots: Vec<u32>,
    /// Blocks that have yet to be copied to the scratch file.
    pending: BTreeMap<u32, Bytes>,
    /// Each header, with the number of its write.
    headers: BTreeMap<u32, (u64, Bytes)>,
    header_order: VecDeque<(u32, u64)>,
    writes: u64,
}

fn place(slot: u32) -> u64 {
    u64::from(slot & !SAVED) * BLOCK as u64
}

fn is_payload(block: &[u8]) -> bool {
    block[..16] == [FILLER; 16]
}

impl Image {
    /// A saved image is its blocks, then pairs of a block and its slot, then the number of pairs.
    pub fn load(path: Option<&Path>) -> Self {
        let saved = path.and_then(|path| File::open(path).ok());
        let mut table = Vec::new();
        if let Some(file) = &saved {
            let (end, mut count) = (file.metadata().unwrap().len() - 8, [0; 8]);
            file.read_exact_at(&mut count, end).unwrap();
            table.resize(8 * u64::from_le_bytes(count) as usize, 0);
            let start = end - table.len() as u64;
            file.read_exact_at(&mut table, start).unwrap();
        }
        let pairs = table.as_chunks().0.iter().map(|&pair| u64::from_le_bytes(pair));
        Self {
            slots: pairs.map(|pair| ((pair >> 32) as u32, pair as u32 | SAVED)).collect(),
            saved,
            scratch: memfd_create("store-bench", MemfdFlags::CLOEXEC).unwrap().into(),
            scratch_slots: 0,
            free_slots: Vec::new(),
            pending: BTreeMap::new(),
            headers: BTreeMap::new(),
            header_order: VecDeque::new(),
            writes: 0,
        }
    }

    pub fn is_blank(&self) -> bool {
        self.slots.is_empty() && self.pending.is_empty()
    }

    /// Equal blocks share a slot.
    pub fn save(&mut self, path: &Path) {
        self.pending
            .extend(std::mem::take(&mut self.headers).into_iter().map(|(block, (_, bytes))| (block, bytes)));
        self.copy_pending(usize::MAX);
        let new_path = path.with_extension("new");
        let file = File::create(&new_path).unwrap();
        let (mut known, mut table, mut bytes) = (HashMap::new(), Vec::new(), [0; BLOCK]);
        for (&block, &slot) in &self.slots {
            self.read_slot(slot, &mut bytes);
            let next = known.len() as u32;
            let slot = *known.entry(known.hasher().hash_one(bytes)).or_insert_with(|| {
                file.write_all_at(&bytes, place(next)).unwrap();
                next
            });
            table.extend((u64::from(block) << 32 | u64::from(slot)).to_le_bytes());
        }
        table.extend((self.slots.len() as u64).to_le_bytes());
        file.write_all_at(&table, place(known.len() as u32)).unwrap();
        std::fs::rename(new_path, path).unwrap();
    }

    pub fn write(&mut self, offset: u64, bytes: &Bytes) {
        let first = (offset / BLOCK as u64) as u32;
        let blocks = first..first + (bytes.len() / BLOCK) as u32;
        while let Some((&block, &slot)) = self.slots.range(blocks.clone()).next() {
            self.slots.remove(&block);
            self.free_slots.extend((slot & SAVED == 0).then_some(slot));
        }
        while let Some((&block, _)) = self.pending.range(blocks.clone()).next() {
            self.pending.remove(&block);
        }
        while let Some((&block, _)) = self.headers.range(blocks.clone()).next() {
            self.headers.remove(&block);
        }
        self.writes += 1;
        let is_batch = is_payload(&bytes[bytes.len() - BLOCK..]);
        for (block, part) in blocks.zip(bytes.chunks(BLOCK)).filter(|(_, part)| !is_payload(part)) {
            if is_batch {
                self.headers.insert(block, (self.writes, Bytes::copy_from_slice(part)));
                self.header_order.push_back((block, self.writes));
            } else {
                self.pending.insert(block, bytes.slice_ref(part));
            }
        }
        for (block, write) in self.header_order.drain(..self.header_order.len().saturating_sub(KEPT_HEADERS))
        {
            if self.headers.get(&block).is_some_and(|header| header.0 == write) {
                self.headers.remove(&block);
            }
        }
    }

    pub fn read(&self, offset: u64, buffer: &mut [u8]) {
        for (block, part) in ((offset / BLOCK as u64) as u32..).zip(buffer.chunks_mut(BLOCK)) {
            let in_memory = || self.pending.get(&block).or(self.headers.get(&block).map(|header| &header.1));
            if let Some(&slot) = self.slots.get(&block) {
                self.read_slot(slot, part);
            } else if let Some(bytes) = in_memory() {
                part.copy_from_slice(bytes);
            } else {
                part.fill(FILLER);
            }
        }
    }

    /// Apart from [`Self::write`], so that a timed run can do it when nothing urgent is waiting.
    pub fn copy_pending(&mut self, most_blocks: usize) {
        for _ in 0..most_blocks {
            let Some((block, bytes)) = self.pending.pop_first() else { return };
            let slot = self.free_slots.pop().unwrap_or(self.scratch_slots);
            self.scratch_slots = self.scratch_slots.max(slot + 1);
            self.scratch.write_all_at(&bytes, place(slot)).unwrap();
            self.slots.insert(block, slot);
        }
    }

    fn read_slot(&self, slot: u32, bytes: &mut [u8]) {
        let file = if slot & SAVED == 0 { &self.scratch } else { self.saved.as_ref().unwrap() };
        file.read_exact_at(bytes, place(slot)).unwrap();
    }
}
