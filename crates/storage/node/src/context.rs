//! The components that all replicas of a node share.

use std::time::Duration;

use parvol_consensus::{Effect, Group};
use parvol_io::Disk;
use parvol_types::resumes::{ResumeWatch, Waiver};
use parvol_types::version::Level;
use parvol_types::{ChunkId, DiskId, NodeId, Time, TrustId};
use parvol_wire::Transport;
use rand::Rng;
use rand_chacha::ChaCha8Rng;

use crate::continuity::resumes;
use crate::disk_history::StaleDiskDetector;
use crate::health::{self, Hang, NodeHealth};
use crate::links::GroupLinks;
use crate::meters::Meters;
use crate::older_copy::PositionKeeper;
use crate::peers::Peers;
use crate::relays::Relays;
use crate::replica::OwnerConnections;
use crate::resync::ResyncSlots;
use crate::schedule::{Precedence, Scheduler};
use crate::space::{Reservations, Space};
use crate::{Condition, Config};

pub(crate) type Store = parvol_store::Store<Box<dyn Disk>>;

/// Holds the components and decides nothing. Its methods only pass one component what it needs of another.
pub(crate) struct NodeContext {
    pub config: Config,
    pub now: Time,
    pub rng: ChaCha8Rng,
    /// The sum of the tags of all requests so far.
    pub request_tags: u64,
    pub store: Store,
    pub disk: DiskId,
    pub trust: TrustId,
    /// Whether this process has stopped its replicas before. Only planted faults tell a start from a reopening.
    pub has_run_replicas: bool,
    pub stale_disk_detector: StaleDiskDetector,
    pub positions: PositionKeeper,
    pub peers: Peers,
    pub owners: OwnerConnections,
    pub relays: Relays,
    pub resumes: ResumeWatch,
    pub health: NodeHealth,
    pub scheduler: Scheduler,
    pub precedence: Precedence,
    pub space: Space,
    pub reservations: Reservations,
    pub resync_slots: ResyncSlots,
    pub meters: Meters,
    /// Whether the store has been given an entry from a peer since the last step.
    pub has_peers_entry: bool,
    /// Empty between uses, and kept for its memory.
    pub effects: Vec<Effect>,
}

/// The node's components and the network, for the length of one step.
pub(crate) struct Turn<'a> {
    pub context: &'a mut NodeContext,
    pub net: &'a mut dyn Transport,
}

impl Turn<'_> {
    pub fn links(&mut self, chunk: ChunkId) -> GroupLinks<'_> {
        GroupLinks {
            context: self.context,
            net: self.net,
            chunk,
            catch_up: None,
            fresh_bytes: 0,
            echoes_due: None,
        }
    }
}

impl NodeContext {
    /// Between `wait` and half as much again from now, so that rivals fall out of step.
    pub fn jittered(&mut self, wait: Duration) -> Time {
        self.now + wait + self.rng.random_range(Duration::ZERO..=wait / 2)
    }

    /// See [`resumes::waives_wait`].
    pub fn waives_wait(&self, group: &Group) -> bool {
        resumes::waives_wait(self, group.peers().map(|peer| peer.node))
    }

    /// What its peers and the managers are told.
    pub fn announced_waiver(&self) -> Option<Waiver> {
        self.config.waiver.filter(|_| self.store.level() >= Level::THIRD)
    }

    pub fn is_full(&self) -> bool {
        self.space.is_full(&self.store, self.now)
    }

    pub fn disk_wait(&self) -> Duration {
        health::disk_wait(&self.store, self.now)
    }

    pub fn is_behind(&self) -> bool {
        self.health.is_behind(&self.store, self.now)
    }

    pub fn is_up_for(&self, chunk: ChunkId, peer: NodeId) -> bool {
        self.health.is_up_for(&self.peers, chunk, peer)
    }

    /// Grades this node again if pongs have come. Returns whether the verdict has changed.
    pub fn assess_health(&mut self) -> bool {
        let Some(trips) = self.peers.round_trips.take() else { return false };
        let hang = self.health.disk.hang(
            self.store.disk_wait(self.now),
            || self.scheduler.read_bytes(|_| true),
            self.now,
        );
        // How long an allocation takes says nothing of the disk, and the peers' writes are no measure for it.
        let hang = hang.filter(|_| !self.store.is_only_allocating());
        let hang = hang.map(|time| Hang { time, oldest_write_bytes: self.store.oldest_write_bytes() });
        self.health.assess(&mut self.peers, trips, hang, self.now)
    }

    pub fn condition(&self, peer: NodeId) -> Condition {
        self.health.condition(&self.store, &self.peers, peer, self.now)
    }
}
