//! How this node grades itself against its peers, and what it tells them.
//!
//! A late pong or a slow disk starts a *comparison*: the node pings a few peers on every beat, and has them do the same.
//! It is slow if most of the peers that it pings so often are doing several times better.

use std::collections::BTreeSet;
use std::time::Duration;

use parvol_types::control::Slowness;
use parvol_types::timing::{Backoff, HICCUP, HOLD_DOWN, IDLE_PING, MEMORY, OVERDUE, SILENCE, SLOW};
use parvol_types::{ChunkId, NodeId, Time};

use super::disk::{DiskEstimate, Hang};
use super::{Grade, HoldDown, PeerHealth, SLOWER_BY};
use crate::context::Store;
use crate::peers::Peers;
use crate::{Condition, Measurement};

/// No check finds the cause of a resignation, so none can show that it has gone. Each trial costs seconds.
const RESIGNED: Backoff = Backoff::doubling(MEMORY, 6);

#[derive(Default)]
pub(crate) struct NodeHealth {
    pub disk: DiskEstimate,
    /// A disk that keeps an operation waiting this long is stuck.
    disk_timeout: Duration,
    behind_until: Time,
    overloaded_until: Time,
    /// What this node has its peers measure, and until when.
    comparison: Option<(Measurement, Time)>,
    /// Spaces out the comparisons that only a quiet link has started, which all nodes of a busy cluster would hold.
    rest: HoldDown,
    checks_disk_until: Time,
    /// The last verdict against it, which stands while it is held down.
    verdict: Option<Slowness>,
    hold_down: HoldDown,
    resigned: HoldDown,
    /// Groups whose peers that are up make no majority that may vote, or have long elected nobody.
    without_quorum: BTreeSet<ChunkId>,
}

/// The longest round trips of a step's pongs.
#[derive(Clone, Copy, Default)]
pub(crate) struct RoundTrips {
    pub on_any_link: Duration,
    pub on_busy_links: Duration,
}

impl NodeHealth {
    pub fn new(disk_timeout: Duration) -> Self {
        Self { disk_timeout, ..Self::default() }
    }

    /// Called after pongs have come, with the disk's [hang](DiskEstimate::hang). Returns whether the verdict has changed.
    pub fn assess(&mut self, peers: &mut Peers, trips: RoundTrips, hang: Option<Hang>, now: Time) -> bool {
        // The loop times its disk, so whatever delays its pongs also makes the disk look slow.
        let allowance = peers.table.allowance();
        let hang = hang.filter(|hang| hang.time >= allowance);
        let disk = self.disk.suspect(now).filter(|disk| disk.speed.latency >= allowance / SLOWER_BY);
        let is_pressing = trips.on_busy_links >= SLOW || hang.is_some() || self.verdict.is_some();
        let is_due = (trips.on_any_link >= SLOW || disk.is_some()) && !self.rest.is_on(now);
        if is_due {
            self.rest.note_fault(HOLD_DOWN, now);
        }
        let ends = if is_pressing || is_due { Some(now + IDLE_PING) } else { self.comparison.map(|it| it.1) };
        let needs_reads = disk.is_some_and(|disk| disk.mostly_reads);
        let measurement = if needs_reads { Measurement::LinksAndReads } else { Measurement::Links };
        self.comparison = ends.filter(|&ends| now < ends).map(|ends| (measurement, ends));
        if self.comparison.is_some() {
            peers.table.watch_references(now);
        }
        // Once its chunks have gone, nothing else would show that the disk is still slow.
        if needs_reads && self.verdict.is_some() {
            self.note_disk_check_wanted(now);
        }

        let is_outdone = |by: &dyn Fn(&PeerHealth) -> bool| {
            // A peer is graded slow for long after it has recovered, so only its measurements count.
            let is_better = |peer: &&PeerHealth| peer.is_up() && by(peer);
            2 * peers.table.watched(now).filter(is_better).count() > peers.table.watched(now).count()
        };
        // A full step takes time on any processor. Its successors would get the queue, and the elections on top.
        let least_delay = if now < self.overloaded_until { SILENCE } else { SLOW };
        let found = if self.comparison.is_some()
            && is_outdone(&|peer| peer.has_quicker_links(least_delay, now))
        {
            Some(Slowness::Answers)
        } else if hang.is_some_and(|hang| is_outdone(&|peer| peer.has_written_during(hang, now))) {
            Some(Slowness::Disk)
        } else {
            disk.filter(|&disk| is_outdone(&|peer| peer.has_faster_disk(disk, now))).map(|_| Slowness::Disk)
        };
        if found.is_some() {
            self.hold_down.note_fault(HOLD_DOWN, now);
        }
        let verdict = found.or(self.verdict).filter(|_| self.hold_down.is_on(now));
        match (self.verdict, verdict) {
            (None, Some(why)) => tracing::warn!("handing over the chunks that this node leads, since {why}"),
            (Some(_), None) => tracing::info!("this node is no longer slower than its peers"),
            _ => {}
        }
        std::mem::replace(&mut self.verdict, verdict) != verdict
    }

    /// Its grade as the leader of a group that commits.
    pub fn grade(&self) -> Grade {
        if self.verdict.is_some() { Grade::Slow } else { Grade::Good }
    }

    /// Why it asks not to be handed a leadership.
    pub fn slowness(&self, now: Time) -> Option<Slowness> {
        self.verdict.or(self.resigned.is_on(now).then_some(Slowness::Commits))
    }

    /// What a ping asks for.
    pub fn wanted_measurement(&self, now: Time) -> Option<Measurement> {
        self.comparison.filter(|it| now < it.1).map(|it| it.0)
    }

    pub fn note_disk_check_wanted(&mut self, now: Time) {
        self.checks_disk_until = now + HICCUP;
    }

    pub fn wants_disk_check(&self, now: Time) -> bool {
        now < self.checks_disk_until
    }

    /// What a pong to a peer says.
    pub fn condition(&self, store: &Store, peers: &Peers, to: NodeId, now: Time) -> Condition {
        let link_delay = peers.table.health(to).link.usual_delay(now);
        let other_links = || peers.table.watched(now).filter_map(|peer| peer.link.usual_delay(now)).min();
        Condition {
            stalled_for: Some(store.disk_wait(now))
                .filter(|&wait| wait >= self.disk_timeout.max(peers.table.allowance())),
            disk_wait: disk_wait(store, now),
            is_behind: self.is_behind(store, now),
            is_slow: self.slowness(now).is_some(),
            has_failed_path_check: peers.table.health(to).path_check.has_failed(),
            quickest_link: link_delay.filter(|&delay| delay >= SLOW).and_then(|_| other_links()),
            reads: self.disk.speed(|stats| stats.reads, now),
            writes: self.disk.speed(|stats| stats.writes, now),
        }
    }

    /// Whether the disk is reason enough for an answer to be late.
    pub fn is_behind(&self, store: &Store, now: Time) -> bool {
        now < self.behind_until || is_disk_slow(store, now)
    }

    /// A frame has had to wait for the disk.
    pub fn note_behind(&mut self, now: Time) {
        self.behind_until = now + OVERDUE;
    }

    /// Clients have long offered more than the loop takes on.
    pub fn note_overload(&mut self, now: Time) {
        self.overloaded_until = now + OVERDUE;
    }

    pub fn note_resignation(&mut self, now: Time) {
        self.resigned.note_fault(RESIGNED, now);
    }

    /// Whether a group may rely on a peer. A stalled one is better than no majority.
    pub fn is_up_for(&self, peers: &Peers, chunk: ChunkId, peer: NodeId) -> bool {
        peers.table.is_up(peer) || peers.table.is_stalled(peer) && self.without_quorum.contains(&chunk)
    }

    pub fn set_needs_stalled_peers(&mut self, chunk: ChunkId, needs_them: bool) {
        if needs_them {
            self.without_quorum.insert(chunk);
        } else if !self.without_quorum.is_empty() {
            self.without_quorum.remove(&chunk);
        }
    }

    pub fn check_invariants(&self, has_replica: impl Fn(ChunkId) -> bool) {
        assert!(self.without_quorum.iter().copied().all(has_replica), "a destroyed replica lacks a quorum");
    }
}

/// How long the disk keeps an operation waiting, now or as a rule.
pub(crate) fn disk_wait(store: &Store, now: Time) -> Duration {
    store.disk_wait(now).max(store.usual_disk_wait())
}

pub(crate) fn is_disk_slow(store: &Store, now: Time) -> bool {
    disk_wait(store, now) >= HICCUP
}
