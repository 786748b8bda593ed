//! Opening a store: formats a blank disk, or recovers as the tables in `docs/internals/format.md` say.

use std::collections::{BTreeSet, VecDeque};

use parvol_io::{Disk, DiskOp};
use parvol_types::limits::OPEN_VERIFY_BYTES;
use parvol_types::version::Level;
use parvol_types::{ChunkId, DiskId, Time, TrustId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::checkpoint::Checkpoints;
use crate::checksum::Key;
use crate::cuts;
use crate::device::{Device, write_ops};
use crate::format::{FIRST_PAGE, erase, is_blank};
use crate::journal::Journal;
use crate::layout::{BLOCK_BYTES, LEAST_BLOCKS, Piece, Run, SEGMENT_BLOCKS, UNUSED_BLOCK};
use crate::margins;
use crate::paging::Paging;
use crate::reads::Reads;
use crate::record::{Position, Record, Summary};
use crate::replay::{Replayed, replay};
use crate::salvage::{Salvage, bad_pieces, salvage};
use crate::space::{Growth, Space};
use crate::state::State;
use crate::superblock::{Copies, Superblock, VERSION};
use crate::write_queues::WriteQueues;
use crate::{OpenError, Options, Recovered, RecoveredChunk, RecoveredEntry, Store};

/// Keeps each of recovery's writes within a MiB.
const PARTS_PER_WRITE: usize = 64;

/// What was on the disk.
struct Found {
    superblock: Superblock,
    replayed: Replayed,
    salvage: Salvage,
    checkpoints: Checkpoints,
}

impl<D: Disk> Store<D> {
    /// Formats a blank disk or recovers a store, blocking until what it reports is durable.
    pub fn open(disk: D, options: Options) -> Result<(Self, Recovered), OpenError> {
        Self::start(disk, options, false)
    }

    /// Makes a new store, whatever the disk holds. Pages and batches of an old store that survive carry
    /// another key or session, so they are never taken for the new store's.
    pub fn format(disk: D, options: Options) -> Result<(Self, Recovered), OpenError> {
        Self::start(disk, options, true)
    }

    /// Fails if the journal cannot be replayed, as in a copy that was cut short. It writes only to repair a journal
    /// page from its mirror, so the next open finds the same state.
    pub fn check(disk: D) -> Result<(), OpenError> {
        let mut device = Device::new(disk);
        let superblock = Copies::read(&mut device)?.newest().ok_or(OpenError::NotAStore)?;
        replay(&superblock, &Key::new(superblock.secret), &mut device).map(drop)
    }

    /// Fails on a device that is too small for any store.
    pub fn check_size(disk: &D) -> Result<(), OpenError> {
        if disk.is_device() { margins::check_fit(LEAST_BLOCKS, disk) } else { Ok(()) }
    }

    fn start(disk: D, options: Options, overwrite: bool) -> Result<(Self, Recovered), OpenError> {
        options.check()?;
        let mut capacity = options.capacity_bytes / BLOCK_BYTES;
        Self::check_size(&disk)?;
        if disk.is_device() {
            capacity = capacity.min(margins::blocks_between(&disk).into());
        }
        let initial = (options.initial_bytes / BLOCK_BYTES).clamp(LEAST_BLOCKS.into(), capacity);
        let mut device = Device::new(disk);
        // A process that crashed may have left writes that can be read and are not durable.
        if !planted!(NoSyncAtOpen) {
            device.run(DiskOp::Sync)?;
        }
        let copies = if overwrite { Copies::default() } else { Copies::read(&mut device)? };
        let found = match copies.newest() {
            Some(superblock) => {
                let found = recover(superblock, &options, &mut device)?;
                // Only now is it certain that the disk still holds a store, and not just one of its blocks.
                copies.rewrite(superblock, &mut device)?;
                found
            }
            None if overwrite || is_blank(&mut device)? => {
                format(initial as u32, &options, &mut random(&options, 0), &mut device)?
            }
            None => return Err(OpenError::NotAStore),
        };

        let Found { superblock, mut replayed, mut salvage, checkpoints } = found;
        let mut random = random(&options, replayed.last.session ^ superblock.disk.0);
        let key = Key::new(superblock.secret);
        let (session, trust) = (random.random(), TrustId(random.random()));
        let mut space = free_space(&mut replayed, &salvage, capacity, &device.disk);
        let cut =
            if replayed.pages.is_empty() { None } else { cuts::find(&key, &replayed, &space, &mut device)? };
        salvage.journal_cut |= cut.is_some();
        let mut cut = cut.unwrap_or_default();
        cuts::erase(&cut.others, &mut device)?;
        cut.proof.iter().for_each(|&block| space.pin_written(block));
        let journal =
            Journal::resume(key.clone(), replayed.pages, replayed.tail, replayed.last.position, &mut space);
        cut.shelter(&salvage, &mut space, &mut device)?;
        let mut store = Self {
            device,
            session,
            trust,
            state: replayed.state,
            space,
            journal,
            checkpoints,
            compaction: Default::default(),
            write_queues: WriteQueues::new(key.clone()),
            appends: Default::default(),
            reads: Reads::new(key.clone()),
            answered: Vec::new(),
            paging: Paging::new(options.index_memory_bytes),
            recount: None,
            merge: Default::default(),
            growth: Growth::new(capacity, initial),
            now: Time::default(),
            events: VecDeque::new(),
            failed: false,
            set_aside_blocks: [0; 4],
        };
        store.begin_session(salvage, options.loss_mark)?;
        // Or the next start would mark the store again.
        cuts::erase(&cut.proof, &mut store.device)?;
        cut.proof.iter().for_each(|&block| store.space.unpin(Run::block(block)));
        store.recall_hidden_leaves()?;
        let chunks = store.recovered_chunks(&key)?;
        let node_state = store.state.node.clone();
        Ok((store, Recovered { disk: superblock.disk, trust, node_state, chunks }))
    }

    /// Moves the salvaged entries into the journal, in the one commit that also names the new session.
    fn begin_session(&mut self, salvage: Salvage, loss_mark: &[u8]) -> std::io::Result<()> {
        if salvage.journal_cut {
            tracing::warn!(
                "damage has cut the store's journal short, so it has forgotten writes; let the node catch up, and do \
                 not run `parvol node trust` for it"
            );
        }
        // First, since what it releases would otherwise wait for the records below to be durable.
        self.settle_after_replay();
        for entry in salvage.entries {
            if self.state.chunks.contains_key(&entry.chunk) {
                self.hold(entry);
            }
        }
        let has_lost = |chunk: &ChunkId| {
            salvage.journal_cut || salvage.has_skipped || salvage.with_bad_payload.contains(chunk)
        };
        let marked = self.state.chunks.iter().filter(|(chunk, _)| has_lost(chunk) && !loss_mark.is_empty());
        let marked = marked.map(|(&chunk, it)| (chunk, it.layer, [&it.state[..], loss_mark].concat()));
        for (chunk, layer, state) in Vec::from_iter(marked) {
            self.issue(Record::Save { chunk: Some((chunk, layer)), state: state.into() });
        }
        // The part that is lost may have made chunks, which now have no state to mark.
        if salvage.journal_cut && !loss_mark.is_empty() {
            let state = [self.state.node.as_deref().unwrap_or_default(), loss_mark].concat();
            self.issue(Record::Save { chunk: None, state: state.into() });
        }
        // A crash before that commit is durable must find the same batches again.
        let blocks = if planted!(RecoveryOverwritesHeaders) { &[][..] } else { &salvage.header_blocks };
        let headers = || blocks.iter().map(|&block| Run::block(block));
        headers().for_each(|run| self.space.pin(run));
        // A store that stopped for lack of room can be opened with a greater capacity.
        while self.room_blocks() == 0 && self.space.total() < self.growth.limit_blocks(&self.space) {
            self.growth.grow(SEGMENT_BLOCKS.into(), &self.space, &mut self.device, self.now);
            self.settle()?;
        }
        // Until its file system has refused it, a store counts its whole capacity as room, and its node promises that.
        // A first step may show only that the file system cannot allocate.
        let total = self.space.total();
        while self.space.total() == total && self.growth.expects_refusal(&self.space, &self.device.disk) {
            self.growth.grow(SEGMENT_BLOCKS.into(), &self.space, &mut self.device, self.now);
            self.settle()?;
        }
        self.refill_reserved_space();
        if self.needs_new_journal() {
            self.commit_to_new_journal()?;
        } else {
            self.commit_and_wait()?;
        }
        headers().for_each(|run| self.space.unpin(run));
        // This commit carries a slice of any checkpoint, so even a crash loop finishes one.
        while self.checkpoints.is_behind() {
            self.checkpoints.sweep(&self.state, &mut self.journal, &self.space);
        }
        self.commit_and_wait()
    }

    fn recovered_chunks(&mut self, key: &Key) -> Result<Vec<RecoveredChunk>, OpenError> {
        let mut newest_first: Vec<_> =
            self.state.chunks.values().flat_map(|chunk| chunk.held.values().rev().enumerate()).collect();
        newest_first.sort_by_key(|&(age, _)| age);
        let mut bytes = 0;
        let checked = newest_first.into_iter().map(|(_, held)| held).take_while(|held| {
            bytes += held.payload_bytes();
            bytes <= OPEN_VERIFY_BYTES
        });
        let pieces: BTreeSet<_> = checked.flat_map(|held| held.pieces.iter().copied()).collect();
        // An entry that cannot be read stays held, so an error destroys nothing here.
        let bad = bad_pieces(key, pieces, &mut self.device, |_, _| Ok(()))?;
        Ok(self.state.chunks.keys().filter_map(|&chunk| self.describe(chunk, &bad)).collect())
    }

    /// A chunk as [`Store::open`] would find it once all that has been issued is durable. No payload is read, so
    /// none is reported as damaged.
    pub fn contents(&self, chunk: ChunkId) -> Option<RecoveredChunk> {
        self.describe(chunk, &BTreeSet::new())
    }

    fn describe(&self, chunk: ChunkId, bad: &BTreeSet<Piece>) -> Option<RecoveredChunk> {
        let found = self.state.chunks.get(&chunk)?;
        let entries = found.held.iter().map(|(&id, held)| RecoveredEntry {
            id,
            header: held.header.clone(),
            payload_bytes: held.payload_bytes(),
            is_applied: held.is_applied,
            damaged: held.pieces.iter().any(|piece| bad.contains(piece)),
        });
        Some(RecoveredChunk { chunk, state: found.state.clone(), entries: entries.collect() })
    }
}

/// Stirs in what is known of the past, so that even a repeated seed rarely repeats an identity.
fn random(options: &Options, past: u64) -> ChaCha8Rng {
    let words = [options.seed, 0, past, 0];
    ChaCha8Rng::from_seed(words.map(u64::to_le_bytes).concat().try_into().expect("four words are a seed"))
}

/// Writes only zeroes. The disk stays blank until its first commit is durable and a superblock follows.
fn format(
    blocks: u32,
    options: &Options,
    random: &mut ChaCha8Rng,
    device: &mut Device<impl Disk>,
) -> Result<Found, OpenError> {
    erase(blocks, device)?;
    let superblock = Superblock {
        version: VERSION,
        disk: DiskId(random.random()),
        secret: options.secret,
        start: FIRST_PAGE,
        whole_at: Position(0),
        node: options.node,
        level: Level::OLDEST,
    };
    let last = Summary { blocks, written: blocks, ..Summary::default() };
    Ok(Found {
        superblock,
        replayed: Replayed {
            state: State::default(),
            last,
            pages: VecDeque::new(),
            tail: FIRST_PAGE,
            missing: FIRST_PAGE.blocks,
            last_pages: Vec::new(),
            progress: None,
        },
        salvage: Salvage::default(),
        checkpoints: Checkpoints::unpublished(superblock),
    })
}

fn recover(
    superblock: Superblock,
    options: &Options,
    device: &mut Device<impl Disk>,
) -> Result<Found, OpenError> {
    let key = Key::new(superblock.secret);
    device.filler = random(options, superblock.disk.0).random();
    device.skips_bad_sectors = options.skips_bad_sectors;
    let mut replayed = replay(&superblock, &key, device)?;
    let mut salvage = salvage(&key, &replayed.last, margins::blocks_between(&device.disk), device)?;
    let (skips_sync, trusts_cache) = (planted!(NoSyncAtOpen), planted!(RecoveryTrustsCache));
    if !skips_sync && !trusts_cache {
        write_again(&mut replayed, &mut salvage, device)?;
    }
    let checkpoints = Checkpoints::resume(superblock, replayed.progress);
    Ok(Found { superblock, replayed, salvage, checkpoints })
}

/// Writes again what was found and may have been in flight when the last session ended. If such a write failed, a cache
/// below the disk may have it for now, and no later sync makes it durable.
fn write_again(
    replayed: &mut Replayed,
    salvage: &mut Salvage,
    device: &mut Device<impl Disk>,
) -> std::io::Result<()> {
    let (pages, payloads) = (std::mem::take(&mut replayed.last_pages), std::mem::take(&mut salvage.payloads));
    let mirror = |at: usize| Vec::from_iter(pages.iter().map(|(blocks, bytes)| (blocks[at], bytes.clone())));
    // In turn, so that power loss can harm only one copy of a page.
    [[payloads, mirror(0)].concat(), mirror(1)].iter().try_for_each(|parts| {
        device.run_in_groups(parts.chunks(PARTS_PER_WRITE).flat_map(|parts| write_ops(parts, false)))?;
        device.run(DiskOp::Sync)
    })
}

/// Counts all that is in use. A file may be longer than the journal says, but its end is not known to
/// be allocated. A device is all there from the start.
fn free_space(replayed: &mut Replayed, salvage: &Salvage, capacity: u64, disk: &impl Disk) -> Space {
    let mut pins = replayed.state.resume();
    pins.add(Run::block(UNUSED_BLOCK));
    let pieces = salvage.entries.iter().flat_map(|entry| &entry.pieces).map(|piece| piece.run().end());
    let pages = replayed.pages.iter().chain([&replayed.tail.blocks]).flatten();
    let blocks = pages.chain(&salvage.header_blocks).map(|block| block + 1);
    let end = pieces.chain(blocks).fold(pins.end(), u32::max);
    let total = end.max(replayed.last.blocks);
    if disk.is_device() {
        let total = total.max(capacity as u32);
        Space::new(pins, total, total)
    } else {
        Space::new(pins, end.max(replayed.last.written).min(total), total)
    }
}
