//! What all replicas of a node share.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parvol_consensus::{Effect, Message};
use parvol_io::{Disk, Net};
use parvol_store::ReadId;
use parvol_types::control::NodeCounters;
use parvol_types::limits::NODE_COPIES;
use parvol_types::{ChunkId, DiskId, EntryId, Histogram, Index, NodeId, Range, ReplicaId, Time, TrustId};
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::backlog::Backlog;
use crate::disk_history::CopyGuard;
use crate::disk_speed::DiskSpeed;
use crate::links::GroupLinks;
use crate::peers::Peers;
use crate::replica::Client;
use crate::space::Space;
use crate::{Condition, Config, DiskLoad, Piece};

/// A disk that takes this long over an operation counts as behind, and so does one that has kept a frame
/// waiting this recently.
pub(crate) const SLOW_DISK: Duration = Duration::from_millis(100);
const BEHIND_LINGERS: Duration = Duration::from_secs(1);
const FIRST_DECLINE: Duration = Duration::from_secs(60);
const LONGEST_DECLINE: Duration = Duration::from_secs(3600);

pub(crate) type Store = parvol_store::Store<Box<dyn Disk>>;

/// What all replicas of a node share.
pub(crate) struct Host {
    pub config: Config,
    pub now: Time,
    pub rng: ChaCha8Rng,
    pub store: Store,
    pub space: Space,
    pub backlog: Backlog,
    pub disk_speed: DiskSpeed,
    pub disk: DiskId,
    pub trust: TrustId,
    pub copy_guard: CopyGuard,
    pub peers: Peers,
    pub counters: NodeCounters,
    pub started: Time,
    pub write_times: Histogram,
    pub read_times: Histogram,
    /// The store's reads in flight.
    pub reads: BTreeMap<ReadId, Reading>,
    /// What those reads will return, and what requests hold while they wait.
    pub held_bytes: u64,
    /// Groups that have entries for a peer whose backlog is full, or that wait for credit.
    pub blocked: BTreeSet<ChunkId>,
    /// Groups whose peers that are up make no majority that may vote, or have long elected nobody.
    pub without_quorum: BTreeSet<ChunkId>,
    pub behind_until: Time,
    /// The end and the length of the time for which it declines to lead, after a leader here has resigned.
    pub declines_lead_until: Time,
    pub declines_lead_for: Duration,
    /// Groups that may have room reserved on a peer.
    pub reserving: BTreeSet<ChunkId>,
    /// The groups that have any [`standby_bytes`](parvol_consensus::Group::standby_bytes).
    pub standby_bytes: BTreeMap<ChunkId, u64>,
    /// Whoever waited for a replica that has been destroyed.
    pub abandoned: Vec<Client>,
    pub pace: CopyPace,
    /// When it last took on a log append or a read, which a client is likely to be waiting for.
    pub last_awaited: Time,
    /// Empty between uses, and kept for its memory.
    pub effects: Vec<Effect>,
}

/// A read of the store, and who wants it.
pub(crate) struct Reading {
    pub chunk: ChunkId,
    pub replica: ReplicaId,
    pub bytes: u64,
    pub purpose: Purpose,
}

pub(crate) enum Purpose {
    Client,
    Entry { to: ReplicaId, message: Message },
    Piece { copy: u64, piece: Piece },
    Probe { copy: u64, piece: Piece },
    Intent { copy: u64, entry: EntryId },
    Mend { to: ReplicaId, mend: u64, stamp: Index },
    Scrub(Range),
}

/// The host and the network, for the length of one step.
pub(crate) struct Turn<'a> {
    pub host: &'a mut Host,
    pub net: &'a mut dyn Net,
}

impl Turn<'_> {
    pub fn links(&mut self, chunk: ChunkId) -> GroupLinks<'_> {
        GroupLinks { host: self.host, net: self.net, chunk }
    }
}

impl Host {
    pub fn track(&mut self, id: ReadId, reading: Reading) {
        self.held_bytes += reading.bytes;
        self.reads.insert(id, reading);
    }

    /// Between `wait` and half as much again, so that rivals fall out of step.
    pub fn jittered(&mut self, wait: Duration) -> Time {
        self.now + wait + self.rng.random_range(Duration::ZERO..=wait / 2)
    }

    pub fn is_full(&self) -> bool {
        self.space.is_full(&self.store, self.now)
    }

    pub fn is_stalled(&self) -> bool {
        self.store.disk_wait(self.now) >= self.config.disk_timeout
    }

    /// What a pong to this peer says.
    pub fn condition(&self, peer: NodeId) -> Condition {
        Condition {
            stalled_for: self.is_stalled().then(|| self.store.disk_wait(self.now)),
            is_behind: self.is_behind(),
            declines_lead: self.backlog.load() == DiskLoad::Overloaded || self.now < self.declines_lead_until,
            load: self.backlog.load(),
            has_failed_path_check: self.peers.has_failed_path_check(peer),
        }
    }

    /// How long its disk keeps it waiting, now or as a rule.
    pub fn disk_wait(&self) -> Duration {
        self.store.disk_wait(self.now).max(self.store.usual_disk_wait())
    }

    /// Whether its disk is reason enough for an answer to be late.
    pub fn is_behind(&self) -> bool {
        self.now < self.behind_until || self.disk_wait() >= SLOW_DISK
    }

    /// A leader here has resigned for a reason that no check finds, so no check can show that it has gone.
    pub fn note_resignation(&mut self) {
        if self.declines_lead_until <= self.now {
            self.declines_lead_for = (2 * self.declines_lead_for).clamp(FIRST_DECLINE, LONGEST_DECLINE);
            self.declines_lead_until = self.now + self.declines_lead_for;
        }
    }

    /// A frame has had to wait for the disk.
    pub fn note_behind(&mut self) {
        self.behind_until = self.now + BEHIND_LINGERS;
    }

    /// Whether a group may rely on a peer. A stalled one is better than no majority.
    pub fn is_up_for(&self, chunk: ChunkId, peer: NodeId) -> bool {
        self.peers.is_up(peer) || self.peers.is_stalled(peer) && self.without_quorum.contains(&chunk)
    }
}

/// Keeps streamed copies few, and slow while clients are being served.
#[derive(Default)]
pub(crate) struct CopyPace {
    pub active: usize,
    /// Until then, some copy from this node counts as making progress.
    pub progressing_until: Time,
    foreground_until: Time,
    paid_until: Time,
}

impl CopyPace {
    const FOREGROUND_LINGERS: Duration = Duration::from_millis(250);
    const BURST: Duration = Duration::from_millis(2);

    pub fn note_foreground(&mut self, now: Time) {
        self.foreground_until = now + Self::FOREGROUND_LINGERS;
    }

    pub fn has_vacancy(&self) -> bool {
        self.active < NODE_COPIES
    }

    /// When the next piece may go.
    pub fn next_piece(&self) -> Time {
        self.paid_until.min(self.foreground_until)
    }

    pub fn pay(&mut self, now: Time, bytes: u64, bytes_per_second: u64) {
        let credit = (now - self.paid_until).min(Self::BURST);
        let cost = Duration::from_nanos(bytes * 1_000_000_000 / bytes_per_second.max(1));
        self.paid_until = Time { nanos: now.nanos - credit.as_nanos() as u64 } + cost;
    }
}
