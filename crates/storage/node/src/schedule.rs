//! What the node's disk takes on next, and what must wait.
//!
//! The [`Scheduler`] admits each payload before it is stored, knows every read in flight, counts the memory
//! that waiting work holds, and says when the groups that were held back try again.

mod backlog;
mod disk_speed;
mod reads;
mod scrub;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parvol_store::{ReadId, WriteQueue};
use parvol_types::limits::KIB;
use parvol_types::{ChunkId, Time};
use parvol_wire::Payload;

use self::backlog::Backlog;
use self::disk_speed::DiskSpeed;
pub(crate) use self::reads::{PendingRead, ReadPurpose};
pub(crate) use self::scrub::{Scrub, ScrubProgress};
use crate::context::Store;

/// How often the node tries again to send to a peer that is behind, or to read from a connection that it holds.
const RETRY_EVERY: Duration = Duration::from_millis(1);
/// With this much waiting for the disk, pages a second matter more than the wait of any one page.
const STREAM_BYTES: u64 = 64 * KIB;
/// How long after an urgent write or a read the node expects it to be under way, or another to come.
const AWAITED_FOR: Duration = Duration::from_millis(100);

pub(crate) struct Scheduler {
    backlog: Backlog,
    disk_speed: DiskSpeed,
    reads: BTreeMap<ReadId, PendingRead>,
    held_bytes: u64,
    /// Groups that have entries for a peer whose backlog is full, or that wait for credit.
    blocked: BTreeSet<ChunkId>,
    retry_at: Option<Time>,
    last_awaited: Time,
}

impl Scheduler {
    pub fn new(now: Time) -> Self {
        Self {
            backlog: Backlog::new(now),
            disk_speed: DiskSpeed::default(),
            reads: BTreeMap::new(),
            held_bytes: 0,
            blocked: BTreeSet::new(),
            retry_at: None,
            last_awaited: Time::default(),
        }
    }

    /// Called in each step, once the disk's completions have been handled.
    pub fn measure_speed(&mut self, store: &Store, now: Time) {
        self.disk_speed.measure(
            now,
            store.written_bytes(),
            store.disk_latency(),
            !store.disk_wait(now).is_zero(),
        );
    }

    /// Called at the end of each step.
    pub fn measure_backlog(&mut self, store: &Store, now: Time) {
        self.backlog.measure(store, now);
    }

    /// Whether a payload may be stored now: not while the disk is behind, or is growing to make room. A full
    /// disk is no reason to wait here, since that would hold up the trims and reads behind the payload.
    pub fn admits(&self, store: &Store, payload: &Payload, is_resync: bool) -> bool {
        let bytes = payload.len() as u64;
        let queue = match bytes {
            0 => return true,
            _ if is_resync => WriteQueue::Background,
            _ => store.queue_for(payload.class(), bytes),
        };
        self.backlog.admits(store, queue) && (store.has_room(bytes) || store.room_bytes() < bytes)
    }

    /// How much all resyncs together may have waiting for the disk.
    pub fn resync_queue_bytes(&self) -> u64 {
        self.disk_speed.resync_queue_bytes()
    }

    pub fn is_resync_queue_full(&self, store: &Store) -> bool {
        store.queued_bytes(WriteQueue::Background) >= self.resync_queue_bytes()
    }

    /// Records a read that the store has been given. Its bytes count as held until it ends.
    pub fn track_read(&mut self, id: ReadId, read: PendingRead) {
        self.hold(read.bytes);
        let earlier = self.reads.insert(id, read);
        assert!(earlier.is_none(), "two reads in flight have the same id");
    }

    pub fn has_reads(&self) -> bool {
        !self.reads.is_empty()
    }

    pub fn finish_read(&mut self, id: ReadId) -> PendingRead {
        let read = self.reads.remove(&id).expect("every read is tracked");
        self.release(read.bytes);
        self.disk_speed.note_read(read.bytes);
        read
    }

    /// The memory that the reads in flight will return, and that requests hold while they wait.
    pub fn held_bytes(&self) -> u64 {
        self.held_bytes
    }

    pub fn hold(&mut self, bytes: u64) {
        self.held_bytes += bytes;
    }

    pub fn release(&mut self, bytes: u64) {
        self.held_bytes -= bytes;
    }

    /// Has a group advanced again soon, because it waits for something that causes no event.
    pub fn block(&mut self, chunk: ChunkId) {
        self.blocked.insert(chunk);
    }

    /// Sets the time of the next retry, if any group is blocked or any connection is held.
    pub fn plan_retry(&mut self, is_any_connection_held: bool, now: Time) {
        if is_any_connection_held || !self.blocked.is_empty() {
            self.retry_at.get_or_insert(now + RETRY_EVERY);
        }
    }

    /// The blocked groups, if it is time for them to try again.
    pub fn take_due_retries(&mut self, now: Time) -> Option<BTreeSet<ChunkId>> {
        self.retry_at.take_if(|due| *due <= now).map(|_| std::mem::take(&mut self.blocked))
    }

    pub fn deadline(&self) -> Option<Time> {
        self.retry_at
    }

    /// The node has taken on an urgent write or a read, which a client is likely to be waiting for.
    pub fn note_awaited(&mut self, now: Time) {
        self.last_awaited = now;
    }

    /// Whether all the node's work is a queue of pages.
    pub fn is_streaming(&self, store: &Store, now: Time) -> bool {
        store.backlog_bytes() >= STREAM_BYTES && now - self.last_awaited >= AWAITED_FOR
    }

    /// The size of the reads in flight that `wanted` picks. It looks at all of them.
    pub fn read_bytes(&self, wanted: impl Fn(&PendingRead) -> bool) -> u64 {
        self.reads.values().filter(|read| wanted(read)).map(|read| read.bytes).sum()
    }

    pub fn is_reading(&self, id: ReadId) -> bool {
        self.reads.contains_key(&id)
    }

    /// `request_bytes` is the memory that all replicas' waiting requests hold.
    pub fn check_invariants(&self, request_bytes: u64) {
        assert_eq!(self.held_bytes, self.read_bytes(|_| true) + request_bytes, "the count of held memory");
        assert!(self.blocked.is_empty() || self.retry_at.is_some(), "a blocked group will never try again");
    }
}
