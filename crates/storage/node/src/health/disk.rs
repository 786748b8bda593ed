//! How fast this node's disk works while it has work.
//!
//! For a saturated disk that is all it can do, and for any other it is the least that it can. Followers store the same
//! writes as their leader, but serve no reads. So they [check](DiskEstimate::check) their disks when it asks.

use std::time::Duration;

use parvol_store::{DiskStats, IoStats};
use parvol_types::limits::{KIB, MIB, SECTOR_BYTES};
use parvol_types::timing::{HICCUP, RETRANSMIT, SLOW};
use parvol_types::{Range, Time};
use rand::Rng;
use rand::seq::IteratorRandom;

use super::SLOWER_BY;
use super::window::Window;
use crate::context::NodeContext;
use crate::replicas::Replicas;
use crate::schedule::ReadPurpose;
use crate::{DiskSpeed, layers};

/// A disk that moves more is never slow: a healthy one under load may be several times slower than an idle one.
const SLOW_BYTES_PER_SECOND: u64 = 20 * MIB;
const CHECK_BYTES: u64 = 32 * KIB;

#[derive(Default)]
pub(crate) struct DiskEstimate {
    window: Window<DiskStats>,
    /// The store's totals when the open period began, and now.
    began: DiskStats,
    totals: DiskStats,
    /// When an operation last ended.
    progressed: Time,
    is_checking: bool,
    next_check: Time,
}

/// The best that the disk has done in any period, if that is slow enough to compare it with others.
#[derive(Clone, Copy)]
pub(super) struct SuspectDisk {
    pub speed: DiskSpeed,
    pub mostly_reads: bool,
}

/// An unusually long time in which the disk has ended nothing.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Hang {
    pub time: Duration,
    pub oldest_write_bytes: u64,
}

impl DiskEstimate {
    /// A period lasts until an operation has ended.
    pub fn measure(&mut self, totals: DiskStats, now: Time) {
        let count = |stats: DiskStats| stats.reads.operations + stats.writes.operations;
        if count(std::mem::replace(&mut self.totals, totals)) < count(totals) {
            self.progressed = now;
            if self.window.close_if_due(self.open(), now) {
                self.began = totals;
            }
        }
    }

    fn open(&self) -> DiskStats {
        DiskStats {
            reads: self.totals.reads - self.began.reads,
            writes: self.totals.writes - self.began.writes,
        }
    }

    /// The recent speed of one kind of operation, if any has ended.
    pub fn speed(&self, kind: fn(DiskStats) -> IoStats, now: Time) -> Option<DiskSpeed> {
        let recent = self.window.recent(now).map(kind).fold(IoStats::default(), |sum, it| sum + it);
        (recent.operations > 0).then(|| DiskSpeed::of(recent + kind(self.open())))
    }

    pub(super) fn suspect(&self, now: Time) -> Option<SuspectDisk> {
        let periods = self.window.full(now)?;
        let together =
            |DiskStats { reads, writes }| IoStats { busy: reads.busy.max(writes.busy), ..reads + writes };
        let speed = periods.clone().map(together).map(DiskSpeed::of).reduce(DiskSpeed::best)?;
        // One long write can lift a single period over the bound.
        let overall = DiskSpeed::of(periods.clone().map(together).reduce(|sum, it| sum + it)?);
        let (read, written) =
            periods.fold((0, 0), |sum, it| (sum.0 + it.reads.bytes, sum.1 + it.writes.bytes));
        (speed.latency >= SLOW && overall.bytes_per_second < SLOW_BYTES_PER_SECOND)
            .then_some(SuspectDisk { speed, mostly_reads: read > written })
    }

    /// For how long the disk has ended nothing, if that is unusually long. It has kept an operation waiting for `wait`. Its
    /// `read_bytes` are allowed for, since a peer's disk has no such reads to show how long they take.
    pub fn hang(&self, wait: Duration, read_bytes: impl Fn() -> u64, now: Time) -> Option<Duration> {
        let for_reads = || Duration::from_millis(1000 * read_bytes() / SLOW_BYTES_PER_SECOND) * SLOWER_BY;
        let usual = || self.window.latest().map_or(Duration::ZERO, |it| (it.reads + it.writes).latency());
        Some(wait.min(now - self.progressed))
            .filter(|&hang| hang / SLOWER_BY >= usual())
            .filter(|&hang| hang.checked_sub(HICCUP + RETRANSMIT).is_some_and(|excess| excess >= for_reads()))
    }

    /// Reads a little of some replica's data, unless the disk is reading anyway. It is a different place each time, so
    /// that no cache answers.
    pub fn check(context: &mut NodeContext, replicas: &Replicas) {
        let NodeContext { health, now, rng, scheduler, store, .. } = context;
        if health.disk.is_checking || *now < health.disk.next_check || scheduler.has_reads() {
            return;
        }
        health.disk.next_check = *now + HICCUP;
        let holds_data = |info: &crate::replica::ReplicaInfo| {
            store.may_hold_data(info.view(store, layers::TOP), Range::new(0, info.chunk_bytes))
        };
        let Some(replica) = replicas.iter().map(|it| it.info()).filter(holds_data).choose(rng) else {
            return;
        };
        let mut first_data = |offset| {
            let walk = store
                .extents(replica.view(store, layers::TOP), Range::new(offset, replica.chunk_bytes - offset));
            walk.found.first().copied()
        };
        let anywhere = rng.random_range(0..replica.chunk_bytes / SECTOR_BYTES) * SECTOR_BYTES;
        if let Some(data) = first_data(anywhere).or_else(|| first_data(0)) {
            health.disk.is_checking = true;
            let range = Range::new(data.offset, data.len.min(CHECK_BYTES));
            replica.read_blocks(context, layers::TOP, range, ReadPurpose::DiskCheck);
        }
    }

    pub fn on_checked(&mut self, now: Time) {
        (self.is_checking, self.next_check) = (false, now + HICCUP);
    }
}

impl DiskSpeed {
    fn of(stats: IoStats) -> Self {
        let rate = |count: u64| (count as f64 / stats.busy.as_secs_f64()) as u64;
        Self {
            latency: stats.latency(),
            operations_per_minute: rate(60 * stats.operations),
            bytes_per_second: rate(stats.bytes),
        }
    }

    fn best(self, other: Self) -> Self {
        Self {
            latency: self.latency.min(other.latency),
            operations_per_minute: self.operations_per_minute.max(other.operations_per_minute),
            bytes_per_second: self.bytes_per_second.max(other.bytes_per_second),
        }
    }

    /// Load alone can make a disk worse than its equal by any two measures: a deep queue of small operations has a high
    /// latency and moves few bytes. It cannot by all three.
    pub(super) fn is_outdone_by(self, other: Self) -> bool {
        self.latency / SLOWER_BY >= other.latency
            && self.operations_per_minute <= other.operations_per_minute / u64::from(SLOWER_BY)
            && self.bytes_per_second <= other.bytes_per_second / u64::from(SLOWER_BY)
    }
}
