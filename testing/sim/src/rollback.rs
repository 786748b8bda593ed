//! A node is set back just when it matters: it and one other replica hold the latest writes, that other
//! one is away, and the third, which missed them, has returned (C8, C9).
//!
//! A storm seldom brings those three together, so some plans play them on purpose. The seed decides how each
//! node fails, and what clients and the operator do in between. Any answer must be right, and the audit follows.

use std::time::Duration;

use parvol_types::limits::REPLICAS;
use parvol_types::{ChunkId, NodeId};
use rand::Rng as _;
use rand::seq::{IteratorRandom, SliceRandom};

use crate::control::Backup;
use crate::plan::one_of;
use crate::recorder::count;
use crate::{Fault, Simulation, Violation};

/// The ways in which a node is away for a while.
pub(crate) const ABSENCES: [Fault; 5] =
    [Fault::Kill, Fault::PowerLoss, Fault::Shutdown, Fault::Pause, Fault::Isolate];
/// What the restored node may have forgotten beside writes: owners, terms and members.
pub(crate) const EVENTS: [Fault; 8] = [
    Fault::HoldUp,
    Fault::Reset,
    Fault::Pause,
    Fault::KillGateway,
    Fault::TakeOver,
    Fault::TakeOverFromPaused,
    Fault::TakeOverFromIsolated,
    Fault::Drain,
];
/// Long enough for an election, or for the manager's orders to arrive.
pub(crate) const A_WHILE: Duration = Duration::from_secs(4);

/// What is set back.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rollback {
    /// A node's disk.
    Disk,
    /// Its disk and its memory (bug 47).
    Memory,
    /// The same, and the gateways that run on its machine (bug 150).
    MemoryAndGateways,
    /// Its disk, as of a clean shutdown, and the metadata of the same moment (bug 45).
    DiskAndMetadata,
    /// Its store was moved to another machine and trusted there. The first machine starts again (bug 44).
    MovedStore,
    /// Its disk was replaced, and the new one was trusted. The old disk is put back (bug 65).
    ReplacedDisk,
}

impl Rollback {
    /// Every kind.
    pub const ALL: [Self; 6] = [
        Self::Disk,
        Self::Memory,
        Self::MemoryAndGateways,
        Self::DiskAndMetadata,
        Self::MovedStore,
        Self::ReplacedDisk,
    ];

    pub(crate) fn includes_memory(self) -> bool {
        matches!(self, Self::Memory | Self::MemoryAndGateways)
    }
}

impl Simulation {
    /// Plays one rollback in a healthy cluster, then heals it and audits.
    pub(crate) fn roll_back(&mut self, rollback: Rollback) -> Result<(), Violation> {
        self.burst(40);
        self.settle()?;
        let (chunk, mut group) = self.groups().into_iter().choose(&mut self.rng).expect("there is a chunk");
        group.shuffle(&mut self.rng);
        let [restored, holder, laggard] = [0, 1, 2].map(|at| group[at].replica.node);
        tracing::trace!(?rollback, %chunk, %restored, %holder, %laggard, "begins");

        self.restored = Some(restored);
        let absence = one_of(&mut self.rng, ABSENCES);
        if rollback == Rollback::ReplacedDisk {
            self.replace_disk_until_promoted(chunk, restored, holder)?;
        }
        self.inflict_under_load(absence, laggard)?;
        let metadata = self.take_image(rollback, restored)?;
        for _ in 0..self.rng.random_range(1..4) {
            let (event, node) = (one_of(&mut self.rng, EVENTS), one_of(&mut self.rng, [restored, holder]));
            self.inflict_under_load(event, node)?;
            self.cure(Fault::Pause, node);
        }

        let last_absence = one_of(&mut self.rng, ABSENCES);
        self.inflict(last_absence, holder);
        let restore = if rollback.includes_memory() { Fault::RestoreMemory } else { Fault::RollBack };
        self.inflict(restore, restored);
        self.machine(restored).has_witness = rollback != Rollback::Disk;
        if rollback == Rollback::MemoryAndGateways {
            self.inflict(Fault::RestoreGateways, restored);
        }
        if rollback == Rollback::DiskAndMetadata {
            self.control.restore(self.now(), Some(metadata));
            // A new manager says little until it has had time to hear from the nodes.
            let pause = one_of(&mut self.rng, [Duration::ZERO, A_WHILE, A_WHILE]);
            self.run_for(pause)?;
        } else if self.rng.random_ratio(1, 3) {
            self.inflict(Fault::StopManager, restored);
        }
        self.cure(restore, restored);
        self.cure(absence, laggard);
        self.cure(Fault::TakeOverFromPaused, restored);
        for _ in 0..2 {
            self.burst(20);
            self.run_for(A_WHILE)?;
            let event = one_of(&mut self.rng, [Fault::HoldUp, Fault::Reset, Fault::TakeOver]);
            self.inflict_under_load(event, laggard)?;
        }

        count(&format!("rollbacks: {rollback:?}"), 1);
        self.heal()?;
        if rollback == Rollback::DiskAndMetadata {
            self.recover_until_current(None)?;
        }
        self.recover((rollback == Rollback::ReplacedDisk).then_some(restored))?;
        self.audit()
    }

    /// Starts a fault in a burst of requests, and lets a moment or some seconds pass.
    pub(crate) fn inflict_under_load(&mut self, fault: Fault, node: NodeId) -> Result<(), Violation> {
        self.inflict(fault, node);
        self.burst(20);
        let most = one_of(&mut self.rng, [Duration::from_millis(5), A_WHILE / 4, A_WHILE]);
        let pause = self.rng.random_range(Duration::ZERO..most);
        self.run_for(pause)
    }

    /// Saves what the node will be set back to, and returns the metadata of that moment.
    fn take_image(&mut self, rollback: Rollback, node: NodeId) -> Result<Backup, Violation> {
        let faults: &[Fault] = match rollback {
            Rollback::Disk => &[Fault::BackUp],
            Rollback::Memory => &[Fault::SaveMemory],
            Rollback::MemoryAndGateways => &[Fault::SaveMemory, Fault::SaveGateways],
            Rollback::DiskAndMetadata => &[Fault::Shutdown, Fault::BackUp],
            Rollback::MovedStore => &[Fault::Kill, Fault::BackUp],
            Rollback::ReplacedDisk => &[],
        };
        faults.iter().for_each(|&fault| self.inflict(fault, node));
        let metadata = self.control.backup();
        self.cure(Fault::Kill, node);
        if matches!(rollback, Rollback::MovedStore | Rollback::ReplacedDisk) {
            // The operator is right: this disk has forgotten nothing yet.
            self.run_for(A_WHILE)?;
            let now = self.now();
            self.control.trust(|cluster| cluster.trust_new_disk(now, node));
        }
        Ok(metadata)
    }

    /// Gives a node a new disk, and runs until its old replica and its new one are both voters.
    fn replace_disk_until_promoted(
        &mut self,
        chunk: ChunkId,
        node: NodeId,
        peer: NodeId,
    ) -> Result<(), Violation> {
        self.inflict(Fault::Kill, node);
        self.inflict(Fault::BackUp, node);
        self.inflict(Fault::Wipe, node);
        self.cure(Fault::Wipe, node);
        let end = self.now() + A_WHILE;
        while self.now() < end
            && let Some(members) = self.group(peer, chunk).map(|group| group.latest_members())
            && members.voters.len() == REPLICAS
        {
            self.run_for(Duration::from_micros(if members.learners.is_empty() { 1000 } else { 20 }))?;
        }
        Ok(())
    }
}
