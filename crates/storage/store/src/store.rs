//! What the owner of a store may ask of it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use parvol_io::Disk;
use parvol_types::limits::{
    MAX_ENTRY_HEADER_BYTES, MAX_REQUEST_BYTES, MAX_STATE_BYTES, SECTOR_BYTES, space_for_trim,
};
use parvol_types::meters::StoreMeters;
use parvol_types::version::Level;
use parvol_types::{ChunkId, EntryId, Index, Range, Time, TrafficClass, TrustId};

use crate::appends::Appends;
use crate::checkpoint::{Checkpoints, RESERVE_FACTOR, backlog_limit_bytes, reserve_blocks_for};
use crate::compaction::Compaction;
use crate::device::Device;
use crate::index::{LayerId, Releases};
use crate::journal::Journal;
use crate::layout::{BLOCK_BYTES, CHUNK_SECTORS, Extent, Span, blocks_for, byte_range, push_joined, sectors};
use crate::merge::Merge;
use crate::paging::Paging;
use crate::reads::{Finished, Reads};
use crate::record::{Entry, Position, Record};
use crate::recount::Recount;
use crate::space::{Growth, Space};
use crate::state::State;
use crate::write_queues::{WriteQueue, WriteQueues};
use crate::{Change, Event, JournalBacklog, ReadId, Ticket, Usage, View, Walk};

/// Every replica on one disk. Only [`Store::open`] and [`Store::close`] block.
///
/// A chunk exists from its first [`Store::save`]. To append to, apply to, zero or install in one that
/// does not exist is a panic, as is a range or a payload that is not whole sectors.
pub struct Store<D> {
    pub(crate) device: Device<D>,
    /// Random for each open, so that no two histories that part from one image can be confused.
    pub(crate) session: u64,
    pub(crate) trust: TrustId,
    pub(crate) state: State,
    pub(crate) space: Space,
    pub(crate) journal: Journal,
    pub(crate) checkpoints: Checkpoints,
    pub(crate) compaction: Compaction,
    pub(crate) write_queues: WriteQueues,
    pub(crate) appends: Appends,
    pub(crate) reads: Reads,
    /// Reads of the index that needed no disk, for the next poll.
    pub(crate) answered: Vec<(ReadId, Finished)>,
    pub(crate) paging: Paging,
    pub(crate) recount: Option<Recount>,
    pub(crate) merge: Merge,
    pub(crate) growth: Growth,
    /// As of the last flush.
    pub(crate) now: Time,
    pub(crate) events: VecDeque<Event>,
    pub(crate) failed: bool,
    /// The room that is [set aside](Self::set_aside) for payloads of each [`WriteQueue`].
    pub(crate) set_aside_blocks: [u64; 4],
}

impl<D: Disk> Store<D> {
    /// Holds an entry, replacing any of that id, and reports [`Event::Appended`]. For a payload that
    /// is not empty, [`Store::has_room`] must just have said yes. The header is kept, so it should not be a slice
    /// of a large buffer.
    pub fn append(&mut self, chunk: ChunkId, id: EntryId, header: Bytes, payload: Bytes) {
        self.append_as(TrafficClass::by_size(payload.len() as u64), chunk, id, header, payload);
    }

    /// Like [`Store::append`], for a caller that knows better than the payload's size whether it is urgent.
    pub fn append_as(
        &mut self,
        class: TrafficClass,
        chunk: ChunkId,
        id: EntryId,
        header: Bytes,
        payload: Bytes,
    ) {
        self.append_digested(class, chunk, id, header, &payload, &[]);
    }

    /// Does the part of an append's checksums that reads the payload. Any thread may call it. What it returns is
    /// as secret as the store's key.
    pub fn digester(&self) -> impl Fn(&[u8]) -> parvol_io::Digest + Send + Sync + use<D> {
        self.write_queues.key.digester()
    }

    /// Like [`Store::append_as`]. `digest` is what [`Store::digester`] made of this payload, or empty.
    pub fn append_digested(
        &mut self,
        class: TrafficClass,
        chunk: ChunkId,
        id: EntryId,
        header: Bytes,
        payload: &Bytes,
        digest: &[u64],
    ) {
        assert!(header.len() <= MAX_ENTRY_HEADER_BYTES, "an entry's header is too long");
        self.make_room(payload.len() as u64);
        self.appends.started(chunk, id);
        let position = self.journal.next_position();
        // Recovery could not tell a batch for a chunk that it has never heard of from one for an
        // earlier chunk of that name.
        let known =
            self.state.existing(chunk).born <= self.journal.durable() || planted!(BatchForUnknownChunk);
        let mut entry = Entry { chunk, id, header, pieces: Default::default() };
        if known
            && self.write_queues.add_to_batch(class, position, &mut entry, payload, digest, &mut self.space)
        {
            self.hold(entry);
        } else {
            entry.pieces = self.write_queues.add_large(position, payload, digest, &mut self.space);
            self.hold(entry);
            self.journal.report(Event::Appended { chunk, id }, true);
        }
    }

    /// Records whether the blocks show a held entry, for [`RecoveredEntry`](crate::RecoveredEntry). Ordered. It does
    /// nothing below level 3.
    pub fn mark_applied(&mut self, chunk: ChunkId, id: EntryId, is_applied: bool) {
        let held = self.state.existing(chunk).held.get(&id).expect("only a held entry can be marked");
        if held.is_applied != Some(is_applied) && self.level() >= Level::THIRD {
            self.issue(Record::Mark { chunk, id, is_applied });
        }
    }

    /// Makes a held entry's payload the blocks at `offset`. Ordered. The entry need not be durable
    /// yet, may be damaged, and may have been applied before.
    pub fn apply(&mut self, view: impl Into<View>, id: EntryId, offset: u64, stamp: Index) {
        let view = view.into();
        let held = self.state.existing(view.chunk).held.get(&id).expect("only a held entry can be applied");
        let extents = Extent::lay_out(&held.pieces, offset, stamp);
        self.issue(Record::Put { layer: self.layer_to_change(view), extents });
    }

    /// Makes a range read as zeroes, and frees its space in the background. Ordered. [`Range::ALL`] is
    /// allowed.
    pub fn zero(&mut self, view: impl Into<View>, range: Range, stamp: Index) {
        let view = view.into();
        let layer = self.layer_to_change(view);
        let hidden = self.zero_layer(layer, sectors(range), stamp);
        self.state
            .edit_promised(view.chunk, |promised| hidden.iter().for_each(|first| _ = promised.remove(first)));
        if space_for_trim(range) == 0 {
            self.condense_after_trim(layer, sectors(range));
        }
    }

    /// Makes `payload` the blocks at `offset`, yielding to appends. Ordered. [`Store::has_room`] must
    /// just have said yes.
    pub fn install(&mut self, view: impl Into<View>, offset: u64, payload: Bytes, stamp: Index) {
        self.put_in_background(self.layer_to_change(view.into()), offset, &payload, stamp);
    }

    /// Forgets an entry, if it is held. Blocks that it was applied to keep its bytes. Ordered.
    pub fn release(&mut self, chunk: ChunkId, id: EntryId) {
        if self.holds(chunk, id) {
            self.issue(Record::Release { chunk, id });
        }
    }

    /// Destroys a chunk and its snapshots, if it exists, and frees their space in the background. It may be
    /// made again. Ordered.
    pub fn remove(&mut self, chunk: ChunkId) {
        if self.state.chunks.contains_key(&chunk) {
            self.issue(Record::Remove { chunk });
        }
    }

    /// Replaces a chunk's state, making the chunk if need be, and reports [`Event::Saved`]. Ordered.
    /// All that are `urgent` share one sync at the next [`Store::flush`]; others linger a little.
    pub fn save(&mut self, chunk: ChunkId, state: Bytes, urgent: bool) -> Ticket {
        let layer =
            self.state.chunks.get(&chunk).map_or(LayerId(self.journal.next_position().0), |it| it.layer);
        self.save_state(Some((chunk, layer)), state, urgent)
    }

    /// Like [`Store::save`], for the state of the node itself.
    pub fn save_node(&mut self, state: Bytes, urgent: bool) -> Ticket {
        self.save_state(None, state, urgent)
    }

    /// Reads the blocks as they are now, whatever changes later, and reports [`Event::Read`]. A chunk
    /// that does not exist reads as zeroes.
    pub fn read(&mut self, view: impl Into<View>, range: Range) -> ReadId {
        self.read_layer(self.layer_of(view.into()), range)
    }

    /// The same, but the event has 16 bytes that are equal for equal blocks. They cost only what is written, and a disk
    /// worker computes them if there is one.
    pub fn digest(&mut self, view: impl Into<View>, range: Range) -> ReadId {
        self.reads.digest_next();
        self.read(view, range)
    }

    /// Limits how much of long reads the disk is given at once. The rest waits, and still shows the blocks as they were.
    pub fn set_long_read_window(&mut self, bytes: Option<u64>) {
        self.reads.set_window(bytes, &mut self.device);
    }

    /// Reads an entry's payload and reports [`Event::Read`], or gives `None` if it is not held.
    pub fn read_entry(&mut self, chunk: ChunkId, id: EntryId) -> Option<ReadId> {
        let held = self.state.chunks.get(&chunk)?.held.get(&id)?;
        let (range, extents) =
            (Range::new(0, held.payload_bytes()), Extent::lay_out(&held.pieces, 0, Index(0)));
        let id = self.reads.next_id();
        self.start_read(id, range, extents);
        Some(id)
    }

    /// Whether an entry is held, durably or not.
    pub fn holds(&self, chunk: ChunkId, id: EntryId) -> bool {
        self.state.chunks.get(&chunk).is_some_and(|chunk| chunk.held.contains_key(&id))
    }

    /// The first written parts of `range`; the rest reads as zeroes. Gaps of under 4 KiB may be counted
    /// in, so replicas with equal bytes may differ here.
    pub fn extents(&mut self, view: impl Into<View>, range: Range) -> Walk<Range> {
        let layers: Vec<_> = self.layers(view.into()).collect();
        let mut found = Vec::new();
        let resume = self.walk_extents(&layers, sectors(range), |extent| {
            if !extent.is_zero() {
                push_joined(&mut found, byte_range(extent.span()));
            }
        });
        Walk { found, resume }
    }

    /// False only if nothing in `range` is written. It reads nothing.
    pub fn may_hold_data(&self, view: impl Into<View>, range: Range) -> bool {
        self.layers(view.into()).any(|layer| self.state.index.layer(layer).may_hold_data(sectors(range)))
    }

    /// The first ranges from `offset` on that an operation with a stamp above `stamp` may have
    /// written or zeroed.
    pub fn changed_since(&mut self, view: impl Into<View>, stamp: Index, offset: u64) -> Walk<Change> {
        let has_changed = |&layer: &LayerId| self.state.index.layer(layer).top_stamp > stamp;
        let layers: Vec<_> = self.layers(view.into()).filter(has_changed).collect();
        let sector = |offset| sectors(Range::new(offset, 0)).start;
        let releases = &mut Releases { space: &mut self.space, position: self.journal.issued() };
        let walk = self.state.index.changed_since(&layers, stamp, sector(offset), releases);
        if let Some(offset) = walk.resume {
            self.read_ahead(&layers, sector(offset)..CHUNK_SECTORS, |top_stamp| top_stamp > stamp);
        }
        walk
    }

    /// At least the highest stamp that `range` was ever given, or 0. It may be a neighbour's.
    pub fn max_stamp(&self, view: impl Into<View>, range: Range) -> Index {
        self.state.index.max_stamp(self.layers(view.into()), sectors(range))
    }

    /// Whether a payload may be appended or installed now. Everything else always may, within
    /// [`Store::journal_backlog`]. A refusal makes the file grow if it can, so unless [`Usage::full`], ask again in a moment.
    pub fn has_room(&self, payload_bytes: u64) -> bool {
        let blocks = blocks_for(payload_bytes);
        let fits = blocks <= self.room_blocks();
        if !fits {
            self.growth.refused(blocks);
        }
        payload_bytes == 0 || (fits && !self.failed)
    }

    /// Keeps the room that [`Store::has_room`] has just found, for a payload that will be appended soon.
    pub fn set_aside(&mut self, queue: WriteQueue, payload_bytes: u64) {
        self.set_aside_blocks[queue as usize] += blocks_for(payload_bytes);
    }

    /// Undoes that. The payload may be appended at once.
    pub fn give_back(&mut self, queue: WriteQueue, payload_bytes: u64) {
        self.set_aside_blocks[queue as usize] -= blocks_for(payload_bytes);
    }

    /// The room that is set aside in all, and for one queue.
    pub fn set_aside_bytes(&self, queue: WriteQueue) -> (u64, u64) {
        (self.promised_blocks() * BLOCK_BYTES, self.set_aside_blocks[queue as usize] * BLOCK_BYTES)
    }

    /// How much more payload it could take, if the file grew as far as it may.
    pub fn room_bytes(&self) -> u64 {
        let ungrown = self.growth.limit_blocks(&self.space) - self.space.total();
        (self.free_blocks() + ungrown).saturating_sub(self.reserve_blocks()) * BLOCK_BYTES
    }

    /// Keeps enough free for every chunk's state to grow to this length, also once the disk is full.
    pub fn set_state_allowance(&mut self, bytes: u64) {
        self.state.allowance_bytes = bytes;
    }

    /// Keeps enough free for one chunk's state to be this much longer still. It is not stored.
    pub fn set_extra_allowance(&mut self, chunk: ChunkId, bytes: u64) {
        self.state.set_extra_allowance(chunk, bytes);
    }

    /// The room that [`Store::set_extra_allowance`] would take from payloads.
    pub fn room_bytes_for_extra_allowance(&self, chunk: ChunkId, bytes: u64) -> u64 {
        let granted_bytes = self.state.chunks.get(&chunk).map_or(0, |chunk| chunk.extra_allowance_bytes);
        RESERVE_FACTOR * bytes.saturating_sub(granted_bytes)
    }

    /// The room that making a chunk takes from payloads.
    pub fn room_bytes_per_chunk(&self) -> u64 {
        reserve_blocks_for(self.state.allowance_bytes) * BLOCK_BYTES
    }

    /// How many chunks it holds.
    pub fn chunk_count(&self) -> u64 {
        self.state.chunks.len() as u64
    }

    /// How many bytes of records wait to be written, and how many may. The store never refuses a record, so
    /// the caller must stop making changes at that limit, or the journal can outgrow its reserve.
    pub fn journal_backlog(&self) -> JournalBacklog {
        let bytes = self.journal.backlog_bytes();
        let with_room =
            |blocks| JournalBacklog { bytes, limit_bytes: backlog_limit_bytes(&self.space, blocks) };
        // This is asked for every message, and counting the room takes ten times as long as the rest.
        Some(with_room(0)).filter(|it| !it.is_half_full()).unwrap_or_else(|| with_room(self.room_blocks()))
    }

    /// Says how much of [`Store::room_bytes`] the owner keeps from clients' writes. Background work that
    /// frees nothing leaves that much too.
    pub fn keep_free(&mut self, bytes: u64) {
        self.paging.kept_free_bytes = bytes;
    }

    /// Makes the file grow ahead of need, so that it has this much room even if its file system fills.
    pub fn keep_allocated(&mut self, bytes: u64) {
        self.growth.kept = bytes.div_ceil(BLOCK_BYTES);
    }

    /// The part of [`Store::room_bytes`] that the file has already.
    pub fn allocated_room_bytes(&self) -> u64 {
        self.room_blocks() * BLOCK_BYTES
    }

    /// The part of [`Store::capacity_bytes`] that the file has already.
    pub fn allocated_bytes(&self) -> u64 {
        self.space.total() * BLOCK_BYTES
    }

    /// The configured size of a new file.
    pub fn initial_bytes(&self) -> u64 {
        self.growth.initial * BLOCK_BYTES
    }

    /// Whether one more chunk's state fits although payloads may not. It uses the first quarter of the
    /// journal's reserve.
    pub fn has_room_for_state(&self) -> bool {
        self.room_bytes() > 0 || self.free_blocks() >= self.reserve_blocks() / 4 * 3
    }

    /// As configured, or the size of the file while its file system refuses it more.
    pub fn capacity_bytes(&self) -> u64 {
        self.growth.limit_blocks(&self.space) * BLOCK_BYTES
    }

    /// As much of [`Store::capacity_bytes`] as its file system had room for a moment ago.
    pub fn attainable_bytes(&self) -> u64 {
        self.growth.attainable_blocks(&self.space) * BLOCK_BYTES
    }

    /// About how much space the blocks of a chunk and its snapshots take, without the entries that it holds.
    /// It lags changes to leaves that are not in memory.
    pub fn data_bytes(&self, chunk: ChunkId) -> u64 {
        let (index, top) = (&self.state.index, self.state.layer_of(chunk));
        index.layer(top).data_bytes + index.frozen_sizes(top).data_bytes
    }

    /// How many bytes have been accepted and are not yet durable. The caller bounds this.
    pub fn backlog_bytes(&self) -> u64 {
        self.write_queues.backlog_bytes() + self.metadata_backlog_bytes()
    }

    /// The queue that an append would join now.
    pub fn queue_for(&self, class: TrafficClass, payload_bytes: u64) -> WriteQueue {
        self.write_queues.queue_for(class, payload_bytes)
    }

    /// The part of [`Store::backlog_bytes`] that is the payload in one queue.
    pub fn queued_bytes(&self, queue: WriteQueue) -> u64 {
        self.write_queues.queued_bytes(queue)
    }

    /// The part of it that waits for the journal or the index.
    pub fn metadata_backlog_bytes(&self) -> u64 {
        self.journal.backlog_bytes() + self.paging_backlog_bytes()
    }

    /// The payload that it has written since it was opened.
    pub fn written_bytes(&self) -> u64 {
        self.write_queues.written_bytes
    }

    /// How full the store is.
    pub fn usage(&self) -> Usage {
        let capacity = self.growth.limit_blocks(&self.space);
        Usage {
            used_bytes: (self.space.total() - self.free_blocks()) * BLOCK_BYTES,
            file_bytes: self.space.total() * BLOCK_BYTES,
            capacity_bytes: capacity * BLOCK_BYTES,
            full: self.room_blocks() + (capacity - self.space.total()) < self.growth.wanted_blocks().max(1),
        }
    }

    /// The part of [`Usage::used_bytes`] that is the journal, with what that has claimed and the one block that
    /// is never used.
    pub fn journal_bytes(&self) -> u64 {
        (1 + self.journal.blocks()) * BLOCK_BYTES
    }

    /// What it has measured since it was opened.
    pub fn meters(&self) -> StoreMeters {
        StoreMeters {
            syncs: self.write_queues.sync_times.clone(),
            written_bytes: self.write_queues.written_bytes,
            compacted_bytes: self.compaction.moved_bytes,
            file_bytes: self.space.total() * BLOCK_BYTES,
            waste_bytes: self.state.index.totals().waste_sectors * SECTOR_BYTES,
            index_reads: self.paging.leaf_reads,
            index_writes: self.paging.leaf_writes,
        }
    }

    /// How long the disk has kept a write or its reads waiting so far; zero if nothing is in flight. A long
    /// queue of reads that moves does not count. Writes that wait for unreadable pages of the index do.
    pub fn disk_wait(&self, now: Time) -> Duration {
        self.device
            .waits
            .longest(now)
            .max(self.paging.stalled_since.map_or(Duration::ZERO, |since| now - since))
    }

    /// Whether all that the disk is doing is to allocate space for the file.
    pub fn is_only_allocating(&self) -> bool {
        self.growth.is_allocating() && self.device.waits.in_flight() == 1
    }

    /// The length of the oldest write in flight, or 0.
    pub fn oldest_write_bytes(&self) -> u64 {
        self.device.waits.oldest_write_bytes()
    }

    /// How long the disk has lately taken over a write. A single hang does not count.
    pub fn usual_disk_wait(&self) -> Duration {
        self.device.waits.usual()
    }

    /// How long the disk has lately taken over an operation, however short its queue.
    pub fn disk_latency(&self) -> Duration {
        self.device.waits.latency.estimate
    }

    /// What the disk has done, as of the last flush.
    pub fn disk_stats(&self) -> crate::DiskStats {
        self.device.waits.stats
    }

    /// Writes the journal afresh and checks the pages of the index, in the background. Call it once in
    /// each pass of a scrub.
    pub fn scrub_metadata(&mut self) {
        self.checkpoints.request();
        self.paging.start_scrub();
    }

    /// How far the journal went when it was opened, and goes now. An older copy of the disk shows itself by these.
    pub fn journal_span(&self) -> std::ops::Range<u64> {
        self.journal.span()
    }

    /// The position of the last change. It is durable once [`Self::journal_span`] has reached it.
    pub fn journal_issued(&self) -> u64 {
        self.journal.issued().0
    }

    /// The level that both superblocks durably have. A program that cannot work at it refuses the store, so nothing of
    /// a higher level may be stored.
    pub fn level(&self) -> Level {
        self.checkpoints.level()
    }

    /// Raises [`Self::level`] in the background. It never falls.
    pub fn raise_level(&mut self, level: Level) {
        self.checkpoints.raise_level(level);
    }

    /// The disk.
    pub fn disk_mut(&mut self) -> &mut D {
        &mut self.device.disk
    }

    /// Changes the state, and queues the record that will make the change durable.
    pub(crate) fn issue(&mut self, record: Record) {
        let position = self.journal.push(&record);
        self.state.change(record, Some(&mut Releases { space: &mut self.space, position }));
    }

    /// A new copy of an entry keeps the mark of the old one.
    pub(crate) fn hold(&mut self, entry: Entry) {
        let if_new = (self.level() >= Level::THIRD).then_some(false);
        let old = self.state.existing(entry.chunk).held.get(&entry.id);
        self.issue(Record::hold(entry, old.map_or(if_new, |old| old.is_applied)));
    }

    pub(crate) fn put_in_background(&mut self, layer: LayerId, offset: u64, payload: &Bytes, stamp: Index) {
        self.make_room(payload.len() as u64);
        let pieces = self.write_queues.add_background(self.journal.next_position(), payload, &mut self.space);
        self.issue(Record::Put { layer, extents: Extent::lay_out(&pieces, offset, stamp) });
    }

    /// Gives the leaves that have got a zero extent.
    pub(crate) fn zero_layer(&mut self, layer: LayerId, span: Span, stamp: Index) -> BTreeSet<u32> {
        self.merge.note_trim(layer);
        let index = &self.state.index;
        let stamps = index.chain(layer).map(|layer| index.layer(layer).max_written_stamp(span.clone()));
        let stamp = stamps.fold(stamp, Index::max);
        if index.parent(layer).is_none() || planted!(TrimUncoversParent) {
            self.issue(Record::Zero { layer, span, stamp });
            return BTreeSet::new();
        }
        let leaves = self.leaves_to_hide(layer, &span, true);
        self.issue(Record::Hide { layer, span, stamp, leaves: leaves.iter().copied().collect() });
        leaves
    }

    /// One step of a walk over what is visible in some layers. Gives the offset to go on from.
    pub(crate) fn walk_extents(
        &mut self,
        layers: &[LayerId],
        span: Span,
        note: impl FnMut(Extent),
    ) -> Option<u64> {
        let releases = &mut Releases { space: &mut self.space, position: self.journal.issued() };
        let offset = self.state.index.visible(layers, span.clone(), releases, note)?;
        self.read_ahead(layers, sectors(Range::new(offset, 0)).start..span.end, |_| true);
        Some(offset)
    }

    pub(crate) fn save_state(
        &mut self,
        chunk: Option<(ChunkId, LayerId)>,
        state: Bytes,
        urgent: bool,
    ) -> Ticket {
        assert!(state.len() <= MAX_STATE_BYTES, "a state is too long");
        let Position(position) = self.journal.next_position();
        self.issue(Record::Save { chunk, state });
        let chunk = chunk.map(|(chunk, _)| chunk);
        self.journal.report(Event::Saved { chunk, ticket: Ticket(position) }, urgent);
        Ticket(position)
    }

    /// Takes back what the reserved space has set aside, if the payload would otherwise eat the reserve.
    pub(crate) fn make_room(&mut self, bytes: u64) {
        assert!(bytes <= MAX_REQUEST_BYTES && bytes.is_multiple_of(SECTOR_BYTES), "a payload is misshapen");
        if self.space.free() < self.reserve_blocks() + blocks_for(bytes) {
            self.write_queues.surrender(&mut self.space);
        }
    }

    /// What is [set aside](Self::set_aside) counts as used, so nothing can borrow it.
    pub(crate) fn free_blocks(&self) -> u64 {
        (self.space.free() + self.write_queues.idle_blocks()).saturating_sub(self.promised_blocks())
    }

    /// What payloads may not use, so that the journal can always go on (C11).
    pub(crate) fn reserve_blocks(&self) -> u64 {
        self.checkpoints.reserve_blocks(&self.state, &self.journal, &self.space)
    }

    pub(crate) fn room_blocks(&self) -> u64 {
        self.free_blocks().saturating_sub(self.reserve_blocks())
    }

    /// The part of [`Self::room_bytes`] that is not [kept](Self::keep_free) from clients' writes.
    pub(crate) fn writable_blocks(&self) -> u64 {
        self.room_bytes().saturating_sub(self.paging.kept_free_bytes) / BLOCK_BYTES
    }

    pub(crate) fn promised_blocks(&self) -> u64 {
        self.set_aside_blocks.iter().sum()
    }
}
