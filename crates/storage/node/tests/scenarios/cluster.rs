//! Three nodes and one volume on virtual hardware, with the orders written by hand.
//!
//! With `SCENARIO_TRACE=1` a scenario prints what its nodes log.

mod gateway;
mod manager;
mod watermarks;

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use parvol_client::{State, Volume};
use parvol_io::virt::{Drive, DriveConfig, Host, Inputs, Recorded, VirtNet, World};
use parvol_node::{Config, Node, Ordering, StoreOptions};
use parvol_types::control::{Layout, NodeAddress, NodeCounters, NodeReport, NodeSpec};
use parvol_types::limits::{INDEX_MEMORY_BYTES, MIB, MIN_CHUNK_BYTES};
use parvol_types::ownership::{OwnerReply, Sessions, SnapshotFailure};
use parvol_types::trust::OperatorsWord;
use parvol_types::version::Level;
use parvol_types::{BootId, ClusterId, Epoch, NodeId, ReplicaId, SnapshotId, Term, Time, TrustId, VolumeId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::{mode, seeds};

pub const PAGE: u64 = 16 << 10;
pub const PORT: u16 = 7000;
/// Each ordered pair of the first three machines.
pub const PAIRS: [(usize, usize); 6] = [(0, 1), (0, 2), (1, 0), (1, 2), (2, 0), (2, 1)];
const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Machine {
    pub drive: Drive,
    pub host: Host,
    pub running: Option<Recorded<Node>>,
    /// What the running node was opened with, if the cluster takes snapshots.
    pub opened_with: Option<(Config, StoreOptions, Time)>,
    pub boot: BootId,
    /// How far its clock is behind the world's.
    pub clock_lag: Duration,
    pub is_paused: bool,
    pub gets_node_spec: bool,
    pub index_memory_bytes: u64,
    trusted: OperatorsWord,
    /// How often the operator has trusted it.
    trusted_at: u64,
    awaits_trust: bool,
    /// Whether its disk has yet to get orders.
    is_new: bool,
    /// The only contact of its disk that the manager confirms.
    pub first_contact: Option<u64>,
    /// When its node next reports.
    report_at: Time,
    pub capacity_bytes: u64,
    /// The member that it is in every group, and its trust when it became that.
    member: ReplicaId,
    pub trust: Option<TrustId>,
    admin_state: AdminState,
    /// The chunks that it holds.
    chunks: std::ops::Range<u32>,
}

/// What the orders say of a machine's replicas.
#[derive(Clone, Copy, PartialEq)]
enum AdminState {
    Wanted,
    Leaving,
    Retired,
}

impl Machine {
    fn new(world: &World, at: usize, capacity_bytes: u64) -> Self {
        Self {
            drive: world.drive(DriveConfig::default()),
            host: world.host([10, 0, 0, at as u8 + 1]),
            running: None,
            opened_with: None,
            boot: BootId(at as u64 + 1),
            clock_lag: Duration::ZERO,
            is_paused: false,
            gets_node_spec: true,
            trusted: OperatorsWord::None,
            trusted_at: 0,
            awaits_trust: false,
            is_new: true,
            first_contact: None,
            report_at: Time::default(),
            index_memory_bytes: INDEX_MEMORY_BYTES,
            capacity_bytes,
            member: founder(at),
            trust: None,
            admin_state: AdminState::Wanted,
            chunks: 0..u32::MAX,
        }
    }

    fn step(&mut self, world: &World) {
        let (now, fresh_seed) = (self.clock(world), world.now().nanos);
        if let Some(node) = &mut self.running {
            let _span =
                tracing::error_span!("", ms = fresh_seed / 1_000_000, node = self.member.node.0).entered();
            node.call(move |node, net| node.step(now, net, || fresh_seed)).unwrap();
            node.check_invariants();
        }
    }

    pub fn clock(&self, world: &World) -> Time {
        behind(world, self.clock_lag)
    }
}

fn behind(world: &World, lag: Duration) -> Time {
    Time { nanos: world.now().nanos - lag.as_nanos() as u64 }
}

pub struct Cluster {
    pub world: World,
    pub machines: Vec<Machine>,
    pub config: Config,
    /// Whether the nodes get orders.
    pub has_manager: bool,
    /// Whether a gateway that has attached reaches that manager, without which it cannot vouch.
    pub gateway_has_manager: bool,
    /// Whether it reaches a manager even when the nodes do not.
    pub is_manager_beside_gateway: bool,
    pub is_reserve_released: bool,
    level: Level,
    /// The snapshots that the manager wants gone.
    pub deleted_snapshots: Vec<SnapshotId>,
    /// What the owner has last told it of one.
    pub snapshot_outcome: Option<(SnapshotId, Result<u64, SnapshotFailure>)>,
    vouched_successor: Option<ReplicaId>,
    chunks: u32,
    generation: u64,
    /// The chunks that prefer another leader than machine 0.
    preferred: BTreeMap<u32, usize>,
    owners: u64,
    /// The manager's, as it ships.
    pub sessions: Sessions,
    /// How far the clocks of the manager and the gateway are behind the world's.
    pub manager_lag: Duration,
    pub gateway_lag: Duration,
    takes_snapshots: bool,
    /// The term of each chunk's last vouch.
    floors: BTreeMap<u32, Term>,
    pub watermarks: BTreeMap<u32, parvol_types::watermark::Watermark>,
    /// Those that the layout gives.
    pub positions: Vec<(NodeId, parvol_types::DiskId, parvol_types::lineage::DiskPosition)>,
    /// Whether the manager tells replicas that nobody hears the owner.
    pub is_owner_gone: bool,
    pub volume: Volume,
    pub net: VirtNet,
    rng: ChaCha8Rng,
    /// The last page written at each offset.
    pub pages: BTreeMap<u64, Bytes>,
    /// What the manager has heard of each snapshot's cut.
    pub rendezvous: BTreeMap<SnapshotId, parvol_types::ownership::Rendezvous>,
}

fn founder(at: usize) -> ReplicaId {
    ReplicaId { node: NodeId(at as u32 + 1), serial: at as u32 }
}

impl Cluster {
    /// Machine 0 is the preferred leader of every chunk.
    pub fn start(chunks: u32, tune: impl FnOnce(&mut Config)) -> Self {
        let mut cluster = Self::new(chunks, tune);
        cluster.settle();
        cluster
    }

    /// The same before any time has passed.
    pub fn new(chunks: u32, tune: impl FnOnce(&mut Config)) -> Self {
        Self::build(chunks, [512; 3], Level::NEWEST, tune)
    }

    /// As [`Self::start`], in a cluster that has yet to be [upgraded](Self::upgrade).
    pub fn start_at(level: Level, chunks: u32, tune: impl FnOnce(&mut Config)) -> Self {
        let mut cluster = Self::build(chunks, [512; 3], level, tune);
        cluster.settle();
        cluster
    }

    pub fn with_capacities(chunks: u32, capacities_mib: [u64; 3]) -> Self {
        Self::tuned(chunks, capacities_mib, |_| {})
    }

    pub fn tuned(chunks: u32, capacities_mib: [u64; 3], tune: impl FnOnce(&mut Config)) -> Self {
        let mut cluster = Self::build(chunks, capacities_mib, Level::NEWEST, tune);
        cluster.settle();
        cluster
    }

    /// Each of the first machines leads a chunk of its own. The last two hold every chunk, and the very last has
    /// the given capacity.
    pub fn with_leaders(leaders: u32, capacity_mib: u64) -> Self {
        let world = World::new(seeds::current());
        let machine = |at: u32| {
            let mib = if at > leaders { capacity_mib } else { 1024 };
            let chunks = if at < leaders { at..at + 1 } else { 0..u32::MAX };
            Machine { chunks, ..Machine::new(&world, at as usize, mib * MIB) }
        };
        let machines = (0..leaders + 2).map(machine).collect();
        let mut cluster = Self::assemble(world, machines, leaders, Level::NEWEST, |_| {});
        cluster.run_within(Duration::from_secs(5), |_| false);
        cluster
    }

    /// One chunk, on machines whose memory can be snapshotted. It has a bystander.
    pub fn with_snapshots(tune: impl FnOnce(&mut Config)) -> Self {
        Self::with_snapshots_at(Level::NEWEST, tune)
    }

    pub fn with_snapshots_at(level: Level, tune: impl FnOnce(&mut Config)) -> Self {
        let mut cluster = Self::start_at(level, 1, mode::safe_and(tune));
        cluster.add_bystander();
        cluster.takes_snapshots = true;
        (0..3).for_each(|at| cluster.kill(at));
        (0..3).for_each(|at| cluster.boot(at));
        cluster.settle();
        cluster
    }

    /// The same just after the machines have been given their first replicas.
    pub fn new_with_snapshots(tune: impl FnOnce(&mut Config)) -> Self {
        let mut cluster = Self::new(1, mode::safe_and(tune));
        cluster.takes_snapshots = true;
        cluster.machines = (0..4).map(|at| Machine::new(&cluster.world, at, 512 * MIB)).collect();
        cluster.machines[3].chunks = 0..0;
        (0..4).for_each(|at| cluster.boot(at));
        cluster
    }

    /// Adds a node without replicas, as any larger cluster has. The last voter then keeps a peer, and stays trusted.
    pub fn add_bystander(&mut self) {
        let at = self.machines.len();
        self.machines.push(Machine { chunks: 0..0, ..Machine::new(&self.world, at, 32 * MIB) });
        self.boot(at);
        self.run_within(Duration::from_secs(1), |_| false);
    }

    fn build(chunks: u32, capacities_mib: [u64; 3], level: Level, tune: impl FnOnce(&mut Config)) -> Self {
        let world = World::new(seeds::current());
        let machines = (0..3).map(|at| Machine::new(&world, at, capacities_mib[at] * MIB)).collect();
        Self::assemble(world, machines, chunks, level, tune)
    }

    fn assemble(
        world: World,
        machines: Vec<Machine>,
        chunks: u32,
        level: Level,
        tune: impl FnOnce(&mut Config),
    ) -> Self {
        if std::env::var_os("SCENARIO_TRACE").is_some() {
            let log = tracing_subscriber::fmt().with_max_level(tracing::Level::DEBUG).with_test_writer();
            log.without_time().with_target(false).with_ansi(false).try_init().ok();
        }
        let mut config = Config::new(NodeId(0), Ordering::Parallel);
        config.waiver = mode::waiver();
        tune(&mut config);
        let mut cluster = Self {
            volume: Volume::attach(layout(&machines, chunks, level), Epoch::new(1), Default::default())
                .unwrap(),
            net: world.host([10, 0, 1, 1]).start(),
            world,
            machines,
            config,
            has_manager: true,
            gateway_has_manager: true,
            is_manager_beside_gateway: false,
            is_reserve_released: false,
            level,
            vouched_successor: None,
            deleted_snapshots: Vec::new(),
            snapshot_outcome: None,
            chunks,
            generation: 0,
            preferred: BTreeMap::new(),
            owners: 1,
            sessions: Sessions::default(),
            manager_lag: Duration::ZERO,
            gateway_lag: Duration::ZERO,
            takes_snapshots: false,
            floors: BTreeMap::new(),
            watermarks: BTreeMap::new(),
            positions: Vec::new(),
            is_owner_gone: false,
            rng: ChaCha8Rng::seed_from_u64(seeds::current().wrapping_add(1)),
            pages: BTreeMap::new(),
            rendezvous: BTreeMap::new(),
        };
        (0..cluster.machines.len()).for_each(|at| cluster.boot(at));
        cluster
    }

    pub fn boot(&mut self, at: usize) {
        let machine = &mut self.machines[at];
        let config = Config { id: machine.member.node, boot: Some(machine.boot), ..self.config };
        let options = StoreOptions {
            initial_bytes: 8 * MIB,
            index_memory_bytes: machine.index_memory_bytes,
            ..StoreOptions::new(machine.capacity_bytes, self.rng.random())
        };
        let (inputs, now) = (Inputs::new(self.takes_snapshots), machine.clock(&self.world));
        let node = Node::open(config, inputs.disk(machine.drive.open()), options, now).unwrap();
        machine.opened_with = self.takes_snapshots.then_some((config, options, now));
        machine.trust.get_or_insert(node.report().trust);
        machine.running = Some(Recorded::new(node, machine.host.listen(PORT), inputs));
        self.give_node_spec();
    }

    /// Boots a machine, and gives the operator's word for it once, when it has reached a peer.
    pub fn boot_trusted(&mut self, at: usize) {
        self.boot(at);
        self.machines[at].awaits_trust = true;
    }

    /// Boots a machine, which is trusted unless it is the `untrusted`.
    pub fn boot_beside(&mut self, at: usize, untrusted: Option<usize>) {
        if untrusted == Some(at) { self.boot(at) } else { self.boot_trusted(at) }
    }

    pub fn kill(&mut self, at: usize) {
        self.machines[at].running = None;
    }

    /// Unlike a crash, this closes no connection, and loses what is not synced.
    pub fn cut_power(&mut self, at: usize) {
        self.machines[at].host.lose_power();
        self.machines[at].drive.lose_power();
        self.kill(at);
    }

    /// Empties a dead machine's disk, and makes it a new member of every group.
    pub fn wipe(&mut self, at: usize) {
        self.generation += 1;
        let machine = &mut self.machines[at];
        machine.drive.restore(&Default::default());
        (machine.is_new, machine.first_contact) = (true, None);
        (machine.member.serial, machine.trust) = (2 + self.generation as u32, None);
    }

    /// Starts a copy of a machine's disk on a new host, which takes its place. Returns where the original now is.
    pub fn start_clone(&mut self, at: usize) -> usize {
        let Machine { member, trust, capacity_bytes, ref drive, .. } = self.machines[at];
        let new = Machine::new(&self.world, self.machines.len(), capacity_bytes);
        new.drive.restore(&drive.snapshot());
        let original =
            std::mem::replace(&mut self.machines[at], Machine { member, trust, is_new: false, ..new });
        self.machines.push(Machine { chunks: 0..0, gets_node_spec: false, ..original });
        self.boot(at);
        self.volume.set_layout(self.layout()).unwrap();
        self.machines.len() - 1
    }

    /// Of a machine and its clone, the one that is `aside` takes the other's place.
    pub fn switch_copies(&mut self, at: usize, aside: usize) {
        self.machines[aside].chunks = std::mem::take(&mut self.machines[at].chunks);
        self.machines.swap(at, aside);
        self.give_node_spec();
        self.volume.set_layout(self.layout()).unwrap();
    }

    /// Gives the original its place back.
    pub fn erase_clone(&mut self, at: usize) {
        self.machines[at].chunks = self.machines.swap_remove(at).chunks;
    }

    #[track_caller]
    pub fn node(&self, at: usize) -> &Node {
        self.machines[at].running.as_ref().expect("the node runs")
    }

    pub fn reconcile(&mut self, at: usize, node_spec: NodeSpec) {
        self.machines[at].running.as_mut().unwrap().call(move |node, _| node.reconcile(node_spec)).unwrap();
    }

    pub fn report(&self, at: usize) -> NodeReport {
        self.node(at).report()
    }

    pub fn counters(&self, at: usize) -> NodeCounters {
        self.report(at).counters
    }

    /// Lets time pass until the next event or `deadline`, then steps everything that runs.
    pub fn turn(&mut self, deadline: Time) {
        let deadlines = self
            .machines
            .iter()
            .filter(|machine| !machine.is_paused)
            .filter_map(|machine| Some(machine.running.as_ref()?.deadline()? + machine.clock_lag))
            .chain(self.volume.deadline().map(|due| due + self.gateway_lag))
            .chain(self.volume.manager_deadline().map(|due| due + self.gateway_lag));
        self.world.wait(Some(deadlines.fold(deadline, Time::min)));
        for machine in self.machines.iter_mut().filter(|machine| !machine.is_paused) {
            machine.step(&self.world);
        }
        for at in 0..self.machines.len() {
            self.hear_report(at);
            self.answer_owner_questions(at);
            let machine = &self.machines[at];
            if machine.awaits_trust && machine.running.is_some() && !self.report(at).is_isolated {
                self.trust(at);
            }
        }
        let now = behind(&self.world, self.gateway_lag);
        self.volume.step(now, &mut self.net);
        if let Some(query) = self.volume.poll_manager_query(now) {
            let is_heard = self.has_manager && self.gateway_has_manager
                || self.is_manager_beside_gateway
                || self.volume.state() == State::Attaching;
            let reply = is_heard.then(|| {
                if self.volume.is_read_only() {
                    return self.answer_reader(&query);
                }
                let heard_at = behind(&self.world, self.manager_lag);
                let OwnerReply { token, is_continued, clock, .. } =
                    self.sessions.answer(heard_at, VolumeId(1), &query);
                self.store_floors(&query.floors);
                self.snapshot_outcome = query.snapshot;
                let cut = self.admit_cut(heard_at, &query);
                OwnerReply { is_continued, token, clock, cut, ..self.answer_owner(&query) }
            });
            self.volume.handle_manager_reply(now, reply);
            self.volume.step(now, &mut self.net);
        }
    }

    /// Whether the condition came true in time.
    pub fn run_within(&mut self, limit: Duration, mut condition: impl FnMut(&mut Self) -> bool) -> bool {
        let deadline = self.world.now() + limit;
        while !condition(self) {
            if self.world.now() >= deadline {
                return false;
            }
            self.turn(deadline);
        }
        true
    }

    #[track_caller]
    pub fn run_until(&mut self, condition: impl FnMut(&mut Self) -> bool) {
        assert!(
            self.run_within(TIMEOUT, condition),
            "it never happened: {:#?}",
            self.machines.iter().find_map(|it| it.running.as_ref()?.report().replicas.into_iter().next())
        );
    }

    /// Runs until the cluster is in the state that the scenario is about. One that misses it proves nothing, and fails.
    #[track_caller]
    pub fn reach(&mut self, state: &str, condition: impl FnMut(&mut Self) -> bool) {
        assert!(self.run_within(TIMEOUT, condition), "the scenario did not reach its state: {state}");
    }

    /// Runs until no running machine has an operation on its way to the drive, so that a kill tears nothing.
    pub fn finish_disk_writes(&mut self) {
        self.reach("idle drives", |cluster| {
            cluster.machines.iter().all(|it| it.running.is_none() || it.drive.in_flight() == 0)
        });
    }

    /// Whether machine 0 leads every chunk with exactly the present members, all in sync.
    pub fn is_whole(&self) -> bool {
        self.report(0).replicas.iter().all(|replica| {
            replica.leading.as_ref().is_some_and(|leading| {
                leading.voters.len() == 3
                    && holders(&self.machines, replica.chunk.index)
                        .all(|machine| leading.in_sync.contains(&machine.member))
            })
        })
    }

    /// Runs until the cluster is whole and every group is silent.
    #[track_caller]
    pub fn settle(&mut self) {
        self.run_until(|cluster| {
            let mut nodes = cluster.machines.iter().filter_map(|machine| machine.running.as_ref());
            cluster.volume.is_idle() && nodes.all(|node| node.busy_groups() == 0) && cluster.is_whole()
        });
    }
}

fn holders(machines: &[Machine], index: u32) -> impl Iterator<Item = &Machine> {
    machines.iter().filter(move |machine| machine.chunks.contains(&index))
}

fn layout(machines: &[Machine], chunks: u32, level: Level) -> Layout {
    let address =
        |machine: &Machine| NodeAddress { node: machine.member.node, address: machine.host.address(PORT) };
    // A clone comes before its original, and hides it.
    let nodes: BTreeMap<_, _> = machines.iter().rev().map(|it| (it.member.node, address(it))).collect();
    Layout {
        level,
        cluster: ClusterId(1),
        volume: VolumeId(1),
        size_bytes: u64::from(chunks) * MIN_CHUNK_BYTES,
        chunk_bytes: MIN_CHUNK_BYTES,
        chunks: (0..chunks)
            .map(|index| holders(machines, index).map(|it| it.member.node).collect())
            .collect(),
        nodes: nodes.into_values().collect(),
        floors: Vec::new(),
        watermarks: None,
        positions: Vec::new(),
    }
}
