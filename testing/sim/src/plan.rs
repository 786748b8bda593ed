//! The settings of one run. The seed draws them too, since many bugs need a corner of them.

use std::time::Duration;

use parvol_consensus::Settings;
use parvol_io::virt::{DriveConfig, Latency, NetConfig};
use parvol_manager::cluster::Policy;
use parvol_node::{Config, Ordering};
use parvol_types::NodeId;
use parvol_types::limits::{
    DEFAULT_CHUNK_BYTES, KIB, MAX_CHUNK_BYTES, MAX_REQUEST_BYTES, MAX_SNAPSHOTS, MIB, MIN_CHUNK_BYTES,
    REPLICAS, space_for_entry,
};
use parvol_types::resumes::Waiver;
use rand::{Rng as _, SeedableRng};

use crate::{Capacity, Fault, MetadataMistake, PartialFailure, Rng, Rollback, Workload};

/// The settings of one run.
#[derive(Clone, Debug)]
pub struct Plan {
    /// Decides all that is left open here.
    pub seed: u64,
    /// How many nodes there are.
    pub nodes: usize,
    /// How many chunks each volume begins with.
    pub volumes: Vec<u64>,
    /// Every node's settings, but for its id.
    pub node: Config,
    /// Each node's space. If this is empty, all have [`Capacity::AMPLE`].
    pub capacities: Vec<Capacity>,
    /// The manager's settings.
    pub policy: Policy,
    /// The longest time between two of the manager's dealings with its nodes.
    pub control_pause: Duration,
    /// The network.
    pub net: NetConfig,
    /// Every drive.
    pub drive: DriveConfig,
    /// The most that one step of a process takes. News gathers meanwhile, and is handled together.
    pub step_time: Duration,
    /// By how many thousandths a process's clock may run fast or slow.
    pub drift: u64,
    /// What clients ask for.
    pub workload: Workload,
    /// The I/O timeout, for the gateways that have one.
    pub io_timeout: Option<Duration>,
    /// What the cluster must bear before the first storm.
    pub partial_failure: Option<PartialFailure>,
    /// What is set back before the first storm.
    pub rollback: Option<Rollback>,
    /// Whether that is a restore with memory which only some peers notice.
    pub has_unnoticed_restore: bool,
    /// Whether one node of the healthy cluster fails before the first storm, and another fails and returns.
    pub fails_over: bool,
    /// The faults that are switched on. With all of them at once, each would hide the others' bugs.
    pub faults: Vec<Fault>,
    /// The chance that a fault comes on top of a [`Fault::HoldUp`].
    pub hold_up_chance: f64,
    /// How many storms there are.
    pub rounds: u32,
    /// How many faults each has.
    pub faults_per_round: u32,
    /// The longest time between two of them.
    pub fault_gap: Duration,
    /// Whether each storm is followed by old or lost metadata, and its recovery.
    pub sets_metadata_back: bool,
    /// Whether snapshots of volumes are taken, read and deleted among the faults.
    pub takes_snapshots: bool,
    /// How many snapshots one volume is given before each storm, on top of those that the storms take.
    pub chain_length: usize,
    /// Whether each volume has a read-only attachment too.
    pub has_readers: bool,
    /// Whether the volumes are encrypted.
    pub is_encrypted: bool,
    /// Whether the run ends with a damaged disk that `status` tells the operator to trust.
    pub trusts_damage: bool,
    /// Whether it ends with two disks of one chunk that are restored at once.
    pub restores_two_disks: bool,
    /// Whether another disk may fail once a damaged one has been repaired.
    pub damages_several_disks: bool,
    /// Whether most gateways run on storage servers.
    pub has_shared_machines: bool,
    /// How the cluster guards against a machine that is resumed from an image.
    pub mode: Mode,
    /// Set by a test: before each storm, every chunk's terms are taken to the end of their era.
    pub uses_up_eras: bool,
    /// Planted by a test.
    pub metadata_mistake: Option<MetadataMistake>,
    /// Planted by a test, in every gateway.
    #[cfg(feature = "planted-faults")]
    pub owner_mistake: Option<parvol_client::Fault>,
    /// Planted by a test: the groups' settings in each run of a node whose disk release 0.1.0 would have trusted.
    pub witnessed_settings: Option<Settings>,
}

/// Which machines signal each of their resumes, and so have a waiver.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Mode {
    /// None.
    Safe,
    /// All.
    Waived,
    /// All but that of node 1.
    Mixed,
}

impl Mode {
    /// That of a node's machine, or of one without a node.
    pub(crate) fn waiver(self, node: Option<NodeId>) -> Option<Waiver> {
        let is_waived = self == Self::Waived || self == Self::Mixed && node != Some(NodeId(1));
        is_waived.then_some(Waiver::Vmclock)
    }
}

impl Plan {
    /// From here on the seeds begin again, in the waived mode or a mixed one.
    pub const FIRST_WAIVED: u64 = 4_000_000_000_000;
    /// From here on the seeds of both modes begin again, with encrypted volumes.
    pub const FIRST_ENCRYPTED: u64 = 25 * Self::FIRST_WAIVED;
    /// This seed and as many again take snapshots of volumes.
    pub const FIRST_WITH_SNAPSHOTS: u64 = 1_000_000_000_000;
    /// Tests rely on what the seeds below this one reach.
    pub const FIRST_WITH_READERS: u64 = 10_000;
    /// From here on the seeds begin again, and some have stuttering nodes and greedy volumes too. Tests and the pages
    /// of bugs rely on what the earlier ones draw.
    pub const FIRST_WITH_CROWDING: u64 = 2 * Self::FIRST_WITH_SNAPSHOTS;

    /// What a seed draws.
    pub fn draw(seed: u64) -> Self {
        let rng = &mut Rng::seed_from_u64(seed);
        let most_chunks = if rng.random_ratio(1, 50) { 100 } else { one_of(rng, [2, 2, 4, 10]) };
        let volumes: Vec<u64> =
            (0..one_of(rng, [1, 1, 2, 3])).map(|_| rng.random_range(1..=most_chunks)).collect();
        let share = one_of(rng, [0.1, 0.25, 0.5, 1.0]);
        let is_crowded = seed >= Self::FIRST_WITH_CROWDING;
        let (mut kinds, mut partial_failures) = (Fault::ALL.to_vec(), PartialFailure::ALL.to_vec());
        kinds.retain(|it| is_crowded || !matches!(it, Fault::Stutter | Fault::Flood));
        partial_failures.retain(|it| is_crowded || !it.is_crowding());
        let mut faults: Vec<Fault> = kinds.iter().copied().filter(|_| rng.random_bool(share)).collect();
        faults.push(one_of(rng, kinds));
        let rounds = rng.random_range(1..=3);
        let plan = Self {
            seed,
            nodes: one_of(rng, [3, 3, 4, 4, 5, 6, 7]),
            node: node_config(rng),
            capacities: Vec::new(),
            policy: Policy {
                repair_wait: Duration::from_secs(rng.random_range(4..=8)),
                copies_per_node: one_of(rng, [1, 4]),
                rebalance: rng.random(),
                ..Policy::default()
            },
            control_pause: Duration::from_millis(one_of(rng, [20, 100, 400])),
            net: NetConfig {
                latency: latency(rng),
                socket_bytes: one_of(rng, [32 << 10, 256 << 10, 4 << 20]),
                split_chance: one_of(rng, [0.0, 0.1, 0.4]),
            },
            drive: DriveConfig {
                sector_bytes: one_of(rng, [512, 4096]),
                latency: latency(rng),
                ..DriveConfig::default()
            },
            step_time: Duration::from_micros(one_of(rng, [5, 50, 500])),
            drift: one_of(rng, [0, 50, 400]),
            workload: Workload::draw(rng, volumes.iter().sum()),
            io_timeout: rng.random_ratio(1, 3).then(|| Duration::from_millis(one_of(rng, [5, 100, 1000]))),
            volumes,
            partial_failure: None,
            rollback: None,
            has_unnoticed_restore: false,
            fails_over: false,
            faults,
            hold_up_chance: one_of(rng, [0.0, 0.3, 0.9]),
            rounds,
            faults_per_round: one_of(rng, [12, 40, 100]) / rounds,
            fault_gap: Duration::from_millis(one_of(rng, [10, 100, 400, 1500])),
            sets_metadata_back: seed % 4 == 3,
            takes_snapshots: seed % Self::FIRST_WITH_CROWDING >= Self::FIRST_WITH_SNAPSHOTS,
            chain_length: 0,
            has_readers: seed >= Self::FIRST_WITH_READERS && seed.is_multiple_of(3),
            is_encrypted: seed >= Self::FIRST_ENCRYPTED,
            trusts_damage: seed % 7 == 1,
            restores_two_disks: is_crowded && seed % 7 == 2,
            damages_several_disks: seed % 13 < 9,
            has_shared_machines: seed % 5 == 2,
            mode: match seed % Self::FIRST_ENCRYPTED {
                ..Self::FIRST_WAIVED => Mode::Safe,
                _ if seed % 17 < 4 => Mode::Mixed,
                _ => Mode::Waived,
            },
            uses_up_eras: false,
            metadata_mistake: None,
            #[cfg(feature = "planted-faults")]
            owner_mistake: None,
            witnessed_settings: None,
        };
        let plan = if plan.takes_snapshots && seed % 11 == 1 { plan.with_long_chain(rng) } else { plan };
        match rng.random_range(0..3) {
            0 => plan.short_of_space(rng),
            1 if rng.random() => plan.with_partial_failure(one_of(rng, partial_failures)),
            2 if rng.random() => Self { rollback: Some(one_of(rng, Rollback::ALL)), ..plan },
            _ if rng.random() => Self { fails_over: true, ..plan },
            _ => Self { has_unnoticed_restore: rng.random_ratio(1, 3), ..plan },
        }
    }

    /// Every audit reads every snapshot, so the volumes are small.
    fn with_long_chain(mut self, rng: &mut Rng) -> Self {
        self.volumes.iter_mut().for_each(|chunks| *chunks = (*chunks).min(2));
        self.workload.reach_bytes = 64 * KIB;
        Self { chain_length: one_of(rng, [20, 70, MAX_SNAPSHOTS]), ..self }
    }

    /// Makes the run begin with this failure.
    fn with_partial_failure(mut self, failure: PartialFailure) -> Self {
        match failure {
            // A drain needs a node to move to.
            PartialFailure::CutDuringMove => self.nodes = self.nodes.max(REPLICAS + 1),
            // A follower can catch up under a full load only with a log as long as the one that ships.
            PartialFailure::SaturatedDisks => {
                self.node = Config::new(NodeId(0), self.node.group.ordering);
                self.volumes.iter_mut().for_each(|chunks| *chunks = (*chunks).min(4));
            }
            _ => {}
        }
        Self { partial_failure: Some(failure), ..self }
    }

    /// Makes some nodes small, and the arenas large enough to fill them.
    fn short_of_space(mut self, rng: &mut Rng) -> Self {
        self.capacities = Capacity::draw(rng, self.nodes);
        // Stores of a few MiB could otherwise hold only a few replicas. These owners leave short states.
        self.node.replica_metadata_bytes /= 16;
        self.policy.capacity_per_replica_bytes /= 16;
        self.volumes.iter_mut().for_each(|chunks| *chunks = (*chunks).min(one_of(rng, [1, 2, 4])));
        let small = self.capacities.iter().filter(|&&capacity| capacity != Capacity::AMPLE);
        let largest_bytes = small.map(|capacity| capacity.bytes()).max().expect("one node is small");
        let replicas_per_node =
            (self.volumes.iter().sum::<u64>() * REPLICAS as u64 / self.nodes as u64).max(1);
        let reach_bytes = largest_bytes * one_of(rng, [3, 4, 6]) / 6 / replicas_per_node;
        self.workload.reach_bytes = reach_bytes.next_multiple_of(64 * KIB).min(MAX_REQUEST_BYTES / 2);
        self.workload.longest_bytes = one_of(rng, [320 * KIB, MIB, 4 * MIB]);
        self.node.standby_bytes = space_for_entry(self.workload.longest_bytes);
        // The larger a chunk, the more metadata its trims can add.
        self.workload.chunk_bytes = one_of(rng, [MIN_CHUNK_BYTES, DEFAULT_CHUNK_BYTES, MAX_CHUNK_BYTES]);
        self.rounds = self.rounds.min(2);
        self.chain_length = self.chain_length.min(20);
        self
    }

    /// Whether the workload can fill a node.
    pub fn is_short_of_space(&self) -> bool {
        !self.capacities.is_empty()
    }

    /// Whether processes must be recorded, so that their memory can be restored.
    pub(crate) fn restores_memory(&self) -> bool {
        self.rollback.is_some_and(Rollback::includes_memory)
            || self.has_unnoticed_restore
            || self.faults.contains(&Fault::RestoreMemory)
    }

    /// The same for gateways.
    pub(crate) fn restores_gateways(&self) -> bool {
        self.rollback == Some(Rollback::MemoryAndGateways)
            || self.faults.contains(&Fault::RestoreGateways)
            || self.has_shared_machines && self.restores_memory()
    }

    /// The settings that ship, on three nodes with one volume of two chunks. Scenarios begin here.
    pub fn plain(seed: u64) -> Self {
        Self {
            seed,
            nodes: 3,
            volumes: vec![2],
            node: Config::new(NodeId(0), Ordering::Parallel),
            capacities: Vec::new(),
            policy: Policy { repair_wait: Duration::from_secs(5), ..Policy::default() },
            control_pause: Duration::from_millis(20),
            net: NetConfig::default(),
            drive: DriveConfig::default(),
            step_time: Duration::from_micros(20),
            drift: 0,
            workload: Workload {
                chunk_bytes: MIN_CHUNK_BYTES,
                reach_bytes: 256 * KIB,
                longest_bytes: MAX_REQUEST_BYTES,
                depth: 64,
                kinds: [100, 30, 3, 2],
                sizes: [100, 100, 5, 0],
                skew: 0.0,
                heat: 0.2,
                crossing: 0.02,
            },
            io_timeout: None,
            partial_failure: None,
            rollback: None,
            has_unnoticed_restore: false,
            fails_over: false,
            faults: Vec::new(),
            hold_up_chance: 0.0,
            rounds: 0,
            faults_per_round: 0,
            fault_gap: Duration::ZERO,
            has_readers: false,
            is_encrypted: false,
            trusts_damage: false,
            restores_two_disks: false,
            damages_several_disks: false,
            has_shared_machines: false,
            mode: Mode::Safe,
            sets_metadata_back: false,
            takes_snapshots: false,
            chain_length: 0,
            uses_up_eras: false,
            metadata_mistake: None,
            #[cfg(feature = "planted-faults")]
            owner_mistake: None,
            witnessed_settings: None,
        }
    }
}

fn node_config(rng: &mut Rng) -> Config {
    let mut config =
        Config::new(NodeId(0), one_of(rng, [Ordering::Parallel, Ordering::Parallel, Ordering::Strict]));
    let group = &mut config.group;
    group.window = one_of(rng, [4, 16, group.window, group.window]);
    group.checkpoint_entries = one_of(rng, [1, 8, group.checkpoint_entries]);
    group.checkpoint_bytes = one_of(rng, [64 * KIB, group.checkpoint_bytes]);
    group.retain_entries = one_of(rng, [2, 32, group.retain_entries]);
    group.retain_bytes = one_of(rng, [128 * KIB, group.retain_bytes, group.retain_bytes]);
    config.copy_bytes_per_second = one_of(rng, [2 * MIB, config.copy_bytes_per_second]);
    if rng.random_ratio(1, 3) {
        config.scrub_pause = Duration::from_millis(rng.random_range(200..5000));
        config.scrub_bytes_per_second = one_of(rng, [256 * KIB, MIB]);
    }
    config
}

fn latency(rng: &mut Rng) -> Latency {
    let (least, most) = one_of(rng, [(10, 40), (30, 300), (200, 2000)]);
    let (chance, millis) = one_of(rng, [(0.0, 0), (0.02, 3), (0.1, 10), (0.003, 250)]);
    Latency::micros(least, most).with_tail(chance, Duration::from_millis(millis))
}

pub(crate) fn one_of<T: Copy>(rng: &mut Rng, choices: impl AsRef<[T]>) -> T {
    let choices = choices.as_ref();
    choices[rng.random_range(0..choices.len())]
}
