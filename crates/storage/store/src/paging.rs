//! Reads and writes the pages of the index's leaves.
//!
//! An append never waits for a leaf to be read. A leaf is read when a read of its blocks needs it, or in the
//! background. It is written, twice and to new places, when it has many changes or when all leaves
//! together have more than a restart should replay.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use parvol_io::Disk;
use parvol_types::limits::{MAX_CHUNK_BYTES, MAX_REQUEST_BYTES, MOST_INDEX_CHANGES};
use parvol_types::{Index, Range, Time};
use smallvec::SmallVec;

use crate::checkpoint::reserve_blocks_for;
use crate::device::{Purpose, probe_op};
use crate::index::{
    CHANGE_BYTES, LayerId, Leaf, LeafChange, LeafExtents, LeafKey, LeafPage, Releases, Wanted, overlay,
};
use crate::layout::{BLOCK_BYTES, Extent, Extents, Pieces, Run, Span, blocks_for, sectors};
use crate::reads::{Answer, Finished};
use crate::record::Record;
use crate::{Event, ReadId, Store};

/// What a change and a leaf without its extents cost in memory, with the allocator's overhead.
const CHANGE_MEMORY_BYTES: u64 = 64;
const LEAF_MEMORY_BYTES: u64 = 256;
/// Changes may take this fraction of the index's memory.
const CHANGES_DIVISOR: u64 = 16;

const LEAVES_PER_TURN: usize = 2;
const BACKGROUND_READS: usize = 4;
const CATCH_UP_READS: usize = 32;
/// How many leaves are read ahead of a walk.
const READ_AHEAD: usize = 4;
/// Enough for both ends of a few trims that wait for room.
const KEPT_LEAVES: usize = 8;
/// Background work pauses while this much of its output waits.
const MOST_BACKLOG_BYTES: u64 = 1 << 20;
const MOST_PENDING_RELEASES: usize = 1 << 14;
/// Both copies of a page count as bad sectors after this many retries in a row, which take ten minutes, if the disk
/// has answered a read of another block at each.
const MOST_FAILED_READS: u16 = 3000;
/// Leaves whose pages cannot be read may have this many changes, none of which can release any space, without
/// affecting other leaves. Beyond that the store holds writes back, and counts as stalled.
const MOST_BLOCKED_CHANGES: usize = 1 << 14;
/// The pause before an unreadable page is read again. All background work pauses for as long if the
/// whole disk seems to fail.
const REST: Duration = Duration::from_millis(200);
/// The pause between the leaves whose copies a scrub checks.
const SCRUB_PAUSE: Duration = Duration::from_millis(5);
/// Both copies of a leaf whose every sector is an extent.
pub const LARGEST_PAGES_BLOCKS: u64 = 80;
/// No page is written that would leave the journal less than this, beyond what its backlog needs.
const LEAST_FREE_BLOCKS: u64 = 64;
/// How many changes are settled while a store opens, if it has room. A leaf counts as `OPEN_LEAF_WORK`.
const OPEN_SETTLE_WORK: usize = 1 << 19;
const OPEN_LEAF_WORK: usize = 128;

/// A read of blocks whose extents are in leaves that are being read.
struct Gathering {
    range: Range,
    /// Those found so far in each layer, top first. They are pinned.
    layers: SmallVec<[Extents; 1]>,
    missing_leaves: usize,
}

/// A read that waits for a leaf.
struct Waiter {
    id: ReadId,
    /// How many layers are above the leaf's.
    depth: usize,
    /// How many of the leaf's changes it is to see.
    changes: usize,
}

/// What a read of a page is for.
#[derive(Clone, Copy)]
enum PageRead {
    Load { copy: usize },
    Check,
}

#[derive(Default)]
pub struct Paging {
    memory_bytes: u64,
    /// See [`Store::keep_free`].
    pub kept_free_bytes: u64,
    page_reads: BTreeMap<ReadId, (LeafKey, PageRead)>,
    /// The leaves being read. Each has the reads that wait for it.
    loading: BTreeMap<LeafKey, Vec<Waiter>>,
    /// Those of them that background work asked for. Only these count towards its limit on reads.
    background_loads: BTreeSet<LeafKey>,
    gathering: BTreeMap<ReadId, Gathering>,
    /// The leaves being read for which the disk has given an error.
    read_errors: BTreeSet<LeafKey>,
    /// The leaves whose pages could not be read, and when each is tried again.
    retries: VecDeque<(LeafKey, Time)>,
    /// The last leaves that [`Store::load_and_keep`] was asked for, oldest first.
    kept: VecDeque<LeafKey>,
    /// How many leaves have become unreadable since a page was last read.
    newly_unreadable: u32,
    /// Since when unreadable pages have held writes back.
    pub stalled_since: Option<Time>,
    must_rest: bool,
    rests_until: Time,
    /// The next leaf that the scrub checks, and when.
    scrub: Option<(LeafKey, Time)>,
    pub leaf_reads: u64,
    pub leaf_writes: u64,
}

impl Paging {
    pub fn new(memory_bytes: u64) -> Self {
        Self { memory_bytes, ..Self::default() }
    }

    pub fn is_loading(&self, key: LeafKey) -> bool {
        self.loading.contains_key(&key)
    }

    pub fn note_read_error(&mut self, id: ReadId) {
        if let Some(&(key, PageRead::Load { .. })) = self.page_reads.get(&id) {
            self.read_errors.insert(key);
        }
    }

    pub fn start_scrub(&mut self) {
        self.scrub.get_or_insert_default();
    }

    fn most_changes(&self) -> u64 {
        (self.memory_bytes / CHANGES_DIVISOR / CHANGE_MEMORY_BYTES).min(MOST_INDEX_CHANGES)
    }
}

/// The changes that will describe a settled leaf in place of a page, if any will.
fn inline_changes(leaf: &Leaf) -> Option<Vec<LeafChange>> {
    let needs_page = leaf.must_write && !leaf.should_condense;
    Some(leaf.current().expect("it was just settled")).filter(|it| it.len() == 0 || !needs_page)?.as_changes()
}

/// The blocks that both copies of a new page of a settled leaf take. None if the journal will describe it.
fn page_blocks(leaf: &Leaf) -> u64 {
    let extents = leaf.current().expect("it was just settled");
    if inline_changes(leaf).is_some() { 0 } else { 2 * blocks_for(extents.page_bytes() as u64) }
}

impl<D: Disk> Store<D> {
    /// Starts a read of a layer's blocks as they are now. It reads the leaves that it may need of all layers
    /// at once, so it waits for one round of reads however long the chain is.
    pub(crate) fn read_layer(&mut self, top: LayerId, range: Range) -> ReadId {
        assert!(range.len <= MAX_REQUEST_BYTES && range.end() <= MAX_CHUNK_BYTES, "a read is out of bounds");
        let (id, span) = (self.reads.next_id(), sectors(range));
        let (mut layers, mut missing_leaves) = (SmallVec::<[Extents; 1]>::new(), 0);
        let mut next = Some(top);
        while let Some(layer) = next {
            let leaves = self.state.index.layer(layer).overlapping(&span);
            let mut extents = Extents::new();
            for key in leaves.map(|(first, _)| LeafKey { layer, first }).collect::<SmallVec<[_; 2]>>() {
                if let Some(found) = self.state.index.use_cached(key) {
                    extents.extend(found.within(span.clone()));
                    continue;
                }
                self.drop_stand_in(key);
                if let Some(found) = self.settle_leaf(key) {
                    extents.extend(found.within(span.clone()));
                } else {
                    let changes = self.state.index.leaf(key).expect("it was just seen").change_count();
                    self.load(key);
                    self.paging.loading.entry(key).or_default().push(Waiter {
                        id,
                        depth: layers.len(),
                        changes,
                    });
                    missing_leaves += 1;
                }
            }
            let is_covered =
                || extents.iter().map(|extent| usize::from(extent.len)).sum::<usize>() == span.len();
            next = self.state.index.parent(layer).filter(|_| !is_covered()).map(|parent| parent.layer);
            layers.push(extents);
        }
        if missing_leaves == 0 {
            self.start_read(id, range, overlay(layers));
        } else {
            layers.iter().flatten().for_each(|extent| self.space.pin(extent.piece.run()));
            self.paging.gathering.insert(id, Gathering { range, layers, missing_leaves });
        }
        id
    }

    pub(crate) fn start_read(&mut self, id: ReadId, range: Range, extents: Extents) {
        if let Some(answer) =
            self.reads.start(id, range, extents, &self.write_queues, &mut self.space, &mut self.device)
        {
            self.finish_read(id, answer);
        }
    }

    /// Gives a read's answer to whoever made it.
    pub(crate) fn finish_read(&mut self, id: ReadId, (answer, crc): Finished) {
        match self.paging.page_reads.remove(&id) {
            Some((key, PageRead::Load { copy })) => self.finish_load(key, copy, answer),
            Some((key, PageRead::Check)) => {
                if answer.is_err() && self.state.index.leaf(key).is_some() {
                    self.state.index.edit(key, |leaf| (leaf.must_write, leaf.is_due) = (true, true));
                }
            }
            None => {
                let answer = self.offer_to_compaction(id, answer);
                self.events.extend(answer.map(|result| Event::Read { id, result, crc }));
            }
        }
    }

    /// The disk may have recovered from whatever made the leaf's page unreadable.
    pub(crate) fn drop_stand_in(&mut self, key: LeafKey) {
        if self.state.index.leaf(key).is_some_and(Leaf::has_stand_in) {
            self.state.index.edit(key, |leaf| leaf.cached = None);
        }
    }

    /// A leaf's present extents, unless it does not exist or must be read first.
    pub(crate) fn settle_leaf(&mut self, key: LeafKey) -> Option<&LeafExtents> {
        self.state
            .index
            .settle(key, &mut Releases { space: &mut self.space, position: self.journal.issued() })
    }

    /// Starts to read the first leaves from a sector on, for a walk that has stopped there.
    pub(crate) fn read_ahead(&mut self, layers: &[LayerId], span: Span, is_wanted: impl Fn(Index) -> bool) {
        for &layer in layers {
            let leaves = self.state.index.layer(layer).overlapping(&span).take(READ_AHEAD);
            let missing = leaves.filter(|(_, leaf)| !leaf.is_loaded() && is_wanted(leaf.saved.top_stamp));
            for key in missing.map(|(first, _)| LeafKey { layer, first }).collect::<Vec<_>>() {
                self.load(key);
            }
        }
    }

    /// Starts to read a leaf if need be, for a caller that may come back much later. The last few stay in memory.
    pub(crate) fn load_and_keep(&mut self, key: LeafKey) {
        let Some(leaf) = self.state.index.leaf(key) else { return };
        if !leaf.is_loaded() {
            self.load(key);
        }
        self.paging.kept.retain(|&kept| kept != key);
        if self.paging.kept.len() == KEPT_LEAVES {
            self.paging.kept.pop_front();
        }
        self.paging.kept.push_back(key);
    }

    /// Starts to read a leaf that is not loaded, unless that has been done.
    pub(crate) fn load(&mut self, key: LeafKey) {
        if !self.paging.is_loading(key) {
            self.paging.leaf_reads += 1;
            self.paging.loading.insert(key, Vec::new());
            self.read_page(key, 0, PageRead::Load { copy: 0 });
        }
    }

    /// The answer comes with a later poll, even if the page is still in memory.
    fn read_page(&mut self, key: LeafKey, copy: usize, purpose: PageRead) {
        let page = self
            .state
            .index
            .leaf(key)
            .and_then(|leaf| leaf.saved.page.as_ref())
            .expect("the leaf has a page");
        let extents = Extent::lay_out(page.copy(copy), 0, Index(0));
        let range = Range::new(0, page.copy(copy).iter().map(|piece| piece.len_bytes() as u64).sum());
        let id = self.reads.next_id();
        self.paging.page_reads.insert(id, (key, purpose));
        let answer =
            self.reads.start(id, range, extents, &self.write_queues, &mut self.space, &mut self.device);
        self.answered.extend(answer.map(|answer| (id, answer)));
    }

    fn finish_load(&mut self, key: LeafKey, copy: usize, answer: Answer) {
        let leaf = self.state.index.leaf(key).expect("a leaf stays while it is read");
        let (saved, failed_reads) = (&leaf.saved, leaf.failed_reads);
        let (page, top_stamp) = (saved.page.as_ref().expect("so does its page"), saved.top_stamp);
        let decode = |bytes: Bytes| {
            LeafExtents::decode(
                key.first,
                page.base_stamp,
                page.extents.into(),
                &bytes,
                self.space.total() as u32,
            )
        };
        let extents = answer.ok().and_then(decode);
        if extents.is_none() && copy == 0 {
            return self.read_page(key, 1, PageRead::Load { copy: 1 });
        }
        // Wrong bytes stay wrong, but a disk that gives errors may recover.
        let had_error = self.paging.read_errors.remove(&key);
        let (is_readable, was_readable) = (extents.is_some(), failed_reads == 0);
        let is_stand_in = !is_readable && had_error && failed_reads < MOST_FAILED_READS;
        if is_readable {
            self.paging.newly_unreadable = 0;
        } else if was_readable {
            tracing::warn!(
                ?key,
                "neither copy of a page of the index can be read, so its blocks count as damaged"
            );
            self.paging.newly_unreadable += u32::from(had_error);
            self.paging.must_rest |= had_error && self.paging.newly_unreadable > 1;
        }
        self.state.index.edit(key, |leaf| {
            leaf.failed_reads = if is_readable { 0 } else { failed_reads.max(1) };
            let lost = || LeafExtents::lost(key.first, top_stamp, leaf.released.to_vec());
            leaf.load(extents.unwrap_or_else(lost), is_stand_in);
            leaf.must_write |= copy > 0;
            if !std::mem::replace(&mut leaf.awaits_retry, is_stand_in) && is_stand_in {
                self.paging.retries.push_back((key, self.now + REST));
            }
        });

        self.paging.background_loads.remove(&key);
        for waiter in self.paging.loading.remove(&key).expect("it was being read") {
            self.gather(key, waiter);
        }
        if !is_stand_in {
            self.settle_leaf(key);
            self.state.index.note_loaded(key);
        }
    }

    /// Counts a retry against an unreadable page if the disk could read another block, and otherwise starts again.
    pub(crate) fn finish_probe(&mut self, key: LeafKey, is_disk_readable: bool) {
        if self.state.index.leaf(key).is_some_and(|leaf| leaf.failed_reads > 0) {
            self.state.index.edit(key, |leaf| {
                leaf.failed_reads = if is_disk_readable { leaf.failed_reads.saturating_add(1) } else { 1 };
            });
        }
    }

    /// Gives a read the extents of a leaf that has arrived, and starts it if that was the last.
    fn gather(&mut self, key: LeafKey, Waiter { id, depth, changes }: Waiter) {
        let mut read = self.paging.gathering.remove(&id).expect("it waits for this leaf");
        let (position, found) = (self.journal.issued(), &mut read.layers[depth]);
        let known = found.len();
        self.state.index.edit(key, |leaf| {
            let changes = if planted!(WaitingReadSeesLaterChanges) { leaf.change_count() } else { changes };
            let extents = leaf.settle(key.first, changes, |run| self.space.release(run, position));
            found.extend(extents.within(sectors(read.range)));
        });
        found[known..].iter().for_each(|extent| self.space.pin(extent.piece.run()));
        found.sort_by_key(|extent| extent.start);
        read.missing_leaves -= 1;
        if read.missing_leaves > 0 {
            self.paging.gathering.insert(id, read);
        } else {
            self.start_read(id, read.range, overlay(read.layers.iter().cloned()));
            read.layers.iter().flatten().for_each(|extent| self.space.unpin(extent.piece.run()));
        }
    }

    /// Does a little of the index's background work.
    pub(crate) fn page_index(&mut self, now: Time) {
        if std::mem::take(&mut self.paging.must_rest) {
            self.paging.rests_until = now + REST;
        }
        if let Some(&(key, _)) = self.paging.retries.front().filter(|(_, due)| *due <= now) {
            self.paging.retries.pop_front();
            if self.state.index.leaf(key).is_some_and(|leaf| leaf.awaits_retry) {
                self.state.index.edit(key, |leaf| (leaf.awaits_retry, leaf.is_due) = (false, true));
                self.device.submit(probe_op(0), Purpose::Probe(key, 0), None);
            }
        }
        self.paging.stalled_since =
            (self.excess_blocked_changes() > 0).then(|| self.paging.stalled_since.unwrap_or(now));
        for _ in 0..LEAVES_PER_TURN {
            if now < self.paging.rests_until || !self.can_page() {
                break;
            }
            let next = if self.state.index.has_writable() {
                self.state.index.next_writable()
            } else {
                self.state.index.next_work(self.wanted_work())
            };
            let Some(key) = next else { continue };
            if self.state.index.leaf(key).is_some_and(|leaf| leaf.awaits_retry) {
                continue;
            }
            self.drop_stand_in(key);
            if self.settle_leaf(key).is_none() {
                self.load(key);
                self.paging.background_loads.insert(key);
            } else if self.state.index.leaf(key).is_some_and(|leaf| leaf.should_be_written()) {
                self.write_leaf(key);
            }
        }
        self.advance_merge();
        if let Some((from, _)) = self.paging.scrub.take_if(|(_, due)| *due <= now)
            && let Some((key, leaf)) = self.state.index.leaf_from(from)
        {
            self.paging.scrub = Some((LeafKey { first: key.span().end, ..key }, now + SCRUB_PAUSE));
            if leaf.saved.page.is_some() {
                (0..2).for_each(|copy| self.read_page(key, copy, PageRead::Check));
            }
        }
        self.paging.kept.iter().for_each(|&key| self.state.index.keep_cached(key));
        self.state.index.evict(self.cache_bytes(), now);
    }

    /// How much memory is left for the cache.
    fn cache_bytes(&self) -> u64 {
        let fixed_bytes = self.space.total() / 4
            + self.state.index.totals().leaves * LEAF_MEMORY_BYTES
            + self.paging.most_changes() * 3 / 2 * CHANGE_MEMORY_BYTES;
        // A fifth is left for what the allocator loses.
        self.paging.memory_bytes.saturating_sub(fixed_bytes) / 5 * 4
    }

    pub(crate) fn paging_deadline(&self) -> Option<Time> {
        let work = self.can_page().then_some(self.paging.rests_until);
        let timers = self.paging.scrub.iter().chain(self.paging.retries.front()).map(|&(_, due)| due);
        timers.chain(work).chain(self.merge_deadline()).min()
    }

    /// What the owner should count as backlog, so that it slows down if leaves cannot be written as
    /// fast as they change.
    pub(crate) fn paging_backlog_bytes(&self) -> u64 {
        let excess = self.budgeted_changes().saturating_sub(self.paging.most_changes() * 3 / 2);
        let excess = if excess > 0 && self.wanted_work().fewer_changes { excess } else { 0 };
        excess.max(self.excess_blocked_changes()) * BLOCK_BYTES
    }

    fn excess_blocked_changes(&self) -> u64 {
        self.state.index.totals().blocked_changes.saturating_sub(MOST_BLOCKED_CHANGES as u64)
    }

    fn budgeted_changes(&self) -> u64 {
        let totals = self.state.index.totals();
        totals.changes - totals.deferred_changes - totals.blocked_changes.min(MOST_BLOCKED_CHANGES as u64)
    }

    fn can_page(&self) -> bool {
        let is_behind = self.budgeted_changes() > self.paging.most_changes() / 8 * 9;
        let may_load =
            self.paging.background_loads.len() < if is_behind { CATCH_UP_READS } else { BACKGROUND_READS };
        (self.state.index.has_writable() || may_load && self.state.index.has_work(self.wanted_work()))
            && (is_behind || self.write_queues.may_start_bulk())
            && self.is_index_output_short()
    }

    pub(crate) fn is_index_output_short(&self) -> bool {
        self.journal.backlog_bytes() + self.write_queues.index_bytes() < MOST_BACKLOG_BYTES
            && self.space.pending_releases() < MOST_PENDING_RELEASES
    }

    fn wanted_work(&self) -> Wanted {
        let totals = self.state.index.totals();
        Wanted {
            fewer_changes: self.budgeted_changes() > self.paging.most_changes()
                && self.may_borrow(LARGEST_PAGES_BLOCKS),
            settling: totals.unsettled_blocks > 0
                && totals.unsettled_blocks > self.writable_blocks().min(self.room_blocks()) / 16,
            deferred_pages: totals.deferred_changes > 0 && self.has_room_to_spend(LARGEST_PAGES_BLOCKS),
        }
    }

    /// Whether there is room for a page that takes more than it gives back. Like a client's write, it
    /// must leave what is kept free for other work.
    pub(crate) fn has_room_to_spend(&self, blocks: u64) -> bool {
        self.room_bytes() >= self.paging.kept_free_bytes + blocks * BLOCK_BYTES && self.may_borrow(blocks)
    }

    /// Whether there is room for a page that gives back more than it takes. It may use nearly all of the
    /// reserve, or a store could stay full of what only that page would free.
    pub(crate) fn has_room_to_gain(&self, blocks: u64) -> bool {
        self.free_blocks() >= LEAST_FREE_BLOCKS + 2 * blocks_for(self.journal.backlog_bytes()) + blocks
    }

    /// Replaces the page and the changes of a leaf that has just been settled, if there is room.
    fn write_leaf(&mut self, key: LeafKey) {
        let leaf = self.state.index.leaf(key).expect("it was just settled");
        let (blocks, old_page) = (page_blocks(leaf), leaf.saved.page.iter().flat_map(|page| &page.pieces));
        let freed = old_page.map(|piece| u64::from(piece.run().len)).sum::<u64>()
            + reserve_blocks_for(leaf.change_count() as u64 * CHANGE_BYTES);
        let gains = blocks <= freed || leaf.current().is_some_and(LeafExtents::is_page_lost);
        let is_wanted = gains || leaf.needs_writing();
        if is_wanted && !gains && !self.has_room_to_spend(blocks) {
            self.state.index.edit(key, |leaf| leaf.is_deferred = true);
        } else if is_wanted && (blocks == 0 || self.may_borrow(blocks) || self.has_room_to_gain(blocks)) {
            return self.replace_page(key);
        }
        self.state.index.edit(key, |leaf| leaf.should_condense = false);
    }

    /// Like [`Self::write_leaf`], for a caller that has seen to the room.
    pub(crate) fn replace_page(&mut self, key: LeafKey) {
        let blocks = page_blocks(self.state.index.leaf(key).expect("it was just settled"));
        self.make_room(blocks * BLOCK_BYTES);

        let position = self.journal.next_position();
        let (added, dropped, old_page) = self.state.index.edit(key, |leaf| {
            let inline = inline_changes(leaf);
            let extents = &mut leaf.cached.as_mut().expect("it was just settled").extents;
            let (added, dropped) = extents.mark(inline.is_none());
            leaf.page_hides_all = inline.is_none() && extents.hides_all();
            if let Some(changes) = inline {
                return (added, dropped, leaf.restate(None, changes));
            }
            let bytes = Bytes::from(extents.encode());
            let [first, second] =
                [0, 1].map(|copy| self.write_queues.add_index(copy, position, &bytes, &mut self.space));
            let page = LeafPage {
                split: first.len() as u8,
                pieces: first.into_iter().chain(second).collect::<Pieces>(),
                extents: extents.len() as u16,
                base_stamp: extents.base_stamp(),
                occupancy: extents.occupancy(),
            };
            page.pieces.iter().for_each(|piece| self.space.pin(piece.run()));
            (added, dropped, leaf.restate(Some(page), Vec::new()))
        });
        old_page
            .iter()
            .flat_map(|page| &page.pieces)
            .for_each(|piece| self.space.release(piece.run(), position));
        self.paging.leaf_writes += u64::from(blocks > 0);
        self.record_leaf(key, added, dropped);
    }

    fn record_leaf(&mut self, key: LeafKey, added: Vec<Run>, dropped: Vec<Run>) {
        self.recount.iter_mut().for_each(|recount| recount.note_page(key, &added, &dropped));
        let references = &mut self.state.index.page_references;
        added.iter().for_each(|&run| references.add(run));
        dropped.iter().for_each(|&run| _ = references.subtract(run));
        let references = references.describe([added, dropped].concat());
        let leaf = self.state.index.leaf(key).expect("it was just written").saved.clone();
        if leaf.page.is_none() && leaf.changes.is_empty() {
            self.state.index.remove_leaf(key);
        }
        self.journal.push(&Record::Leaf { key, leaf, references });
    }

    /// Settles changes that replay found, waiting for the leaves that this reads. Until a change is settled,
    /// what it replaces counts as in use, so a store that was nearly full may seem to have no room at all.
    pub(crate) fn settle_after_replay(&mut self) {
        let changed: Vec<LeafKey> = self.state.index.changed().collect();
        let mut work = 0;
        for keys in changed.chunks(CATCH_UP_READS) {
            if work >= OPEN_SETTLE_WORK && self.room_blocks() > 0 {
                break;
            }
            for &key in keys {
                let Some(leaf) = self.state.index.leaf(key) else { continue };
                work += leaf.saved.changes.len() + OPEN_LEAF_WORK;
                if self.settle_leaf(key).is_none() {
                    self.load(key);
                }
            }
            while let Some((purpose, outcome)) = self.device.wait() {
                self.complete(purpose, outcome);
            }
            for &key in keys {
                if self.state.index.totals().cached_bytes > self.cache_bytes()
                    && self.state.index.leaf(key).is_some()
                {
                    self.state.index.edit(key, Leaf::evict);
                }
            }
            while self.space.can_reclaim(self.journal.durable()) {
                self.space.reclaim(self.journal.durable());
            }
        }
    }
}
