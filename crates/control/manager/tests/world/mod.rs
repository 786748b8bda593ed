//! Drives the manager's decisions on a virtual clock, against nodes whose groups do at once what their
//! orders allow. It checks what the manager promises to nodes at every step.

#![allow(dead_code, reason = "each test file uses a part")]

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use parvol_api::reporter::Reporter;
use parvol_api::{ChunkView, Create, Heartbeat, HeartbeatReply, Location, NodeSeen, Rejection, Status};
use parvol_manager::cluster::{Change, Cluster, Planner, Policy, Survey};
use parvol_types::control::{
    Assignment, Inventory, LeaderReport, NodeCounters, NodeReport, ReplicaInventory, ReplicaReport, Target,
};
use parvol_types::limits::{GIB, REPLICAS, TRANSACTION_OPS};
use parvol_types::version::{Level, Program};
use parvol_types::{
    ChunkId, ClusterId, DiskId, Incarnation, Index, MetadataVersion, NodeId, ReplicaId, Term, Time,
    TimelineId, TrustId,
};

pub const REPAIR_WAIT: Duration = Duration::from_secs(60);

pub struct Node {
    pub up: bool,
    /// Whether it serves its groups and cannot reach the manager.
    pub cut_off: bool,
    /// Whether it reports to the manager and does nothing for its groups, as with a hung disk.
    pub hung: bool,
    pub untrusted: bool,
    pub waiver: Option<parvol_types::resumes::Waiver>,
    /// Whether it says that it is full whatever it holds.
    pub full: bool,
    /// Whether it says that it is full although it has room, as a node does while it recalls credit.
    pub has_lately_refused: bool,
    pub reserve_released: bool,
    pub location: Location,
    pub capacity_bytes: u64,
    /// The space that it takes beside its replicas' data, as a percentage of that.
    pub overhead_percent: u64,
    pub trust: TrustId,
    pub disk: Disk,
    pub reporter: Reporter,
    /// The disk and the version of the orders that it last obeyed.
    reconciled: (DiskId, MetadataVersion),
}

#[derive(Clone, Default)]
pub struct Disk {
    pub id: DiskId,
    pub replicas: BTreeMap<ChunkId, Assignment>,
    /// What each replica holds, unless that is nothing.
    data_bytes: BTreeMap<ChunkId, u64>,
}

impl Node {
    pub fn used_bytes(&self) -> u64 {
        (self.disk.data_bytes.values().sum::<u64>() * (100 + self.overhead_percent)).div_ceil(100)
    }

    fn reserve_bytes(&self) -> u64 {
        if self.reserve_released { 0 } else { self.capacity_bytes / 25 }
    }

    pub fn room_bytes(&self) -> u64 {
        let usable = if self.full { 0 } else { self.capacity_bytes - self.reserve_bytes() };
        usable.saturating_sub(self.used_bytes())
    }

    pub fn fill(&self) -> f64 {
        self.used_bytes() as f64 / (self.used_bytes() + self.room_bytes()) as f64
    }

    fn held_bytes(&self, chunk: ChunkId) -> u64 {
        self.disk.data_bytes.get(&chunk).copied().unwrap_or(0)
    }
}

struct Group {
    reached: Target,
    latest: Target,
    left_out: BTreeSet<ReplicaId>,
    /// What a replica that is in sync holds.
    data_bytes: u64,
}

pub struct World {
    pub cluster: Cluster,
    policy: Policy,
    pub now: Time,
    pub nodes: BTreeMap<NodeId, Node>,
    /// Whether copies finish.
    pub copying: bool,
    /// Whether a group refuses a member that it has removed, as a real one does, or the test fails. The
    /// manager can ask for one when it calls a move off on the last report of a leader that has died.
    pub may_refuse: bool,
    /// When each node last reported, and the chunks that it led then.
    led: BTreeMap<NodeId, (Time, Vec<ChunkId>)>,
    /// The chunks that have changed on a dead leader's report, or by a recovery, since their groups last got a target.
    changed_on_stale_report: BTreeSet<ChunkId>,
    /// How many targets have been issued.
    pub moves: usize,
    /// Every change that has been decided.
    pub stored: Vec<Change>,
    groups: BTreeMap<ChunkId, Group>,
    removed: BTreeSet<(ChunkId, ReplicaId)>,
    serial: u64,
}

pub fn heartbeat(id: NodeId, location: Location, disk: DiskId) -> Heartbeat {
    let report = NodeReport {
        program: Program::OWN,
        level: Level::OLDEST,
        node: id,
        cluster: None,
        disk,
        trust: TrustId(disk.0),
        version: Default::default(),
        capacity_bytes: 4000 * GIB,
        used_bytes: 0,
        room_bytes: 4000 * GIB,
        reserve_bytes: 0,
        full: false,
        replicas: Vec::new(),
        reachable_peers: Vec::new(),
        running_owners: Vec::new(),
        is_isolated: false,
        newness: Default::default(),
        testimonies: Vec::new(),
        server: None,
        is_saving_node_spec: false,
        store: Default::default(),
        slowness: None,
        counters: NodeCounters::default(),
        meters: Default::default(),
    };
    Heartbeat {
        location,
        incarnation: Incarnation(1),
        version: 0,
        since: None,
        gone: Vec::new(),
        is_last: false,
        report,
    }
}

pub fn location(id: u32, rack: Option<u32>) -> Location {
    let address = SocketAddr::from(([127, 0, 0, 1], 10_000 + id as u16));
    Location { address, host: format!("host-{id}"), rack: rack.map(|rack| format!("rack-{rack}")) }
}

impl World {
    /// Nodes from 1, each a host and a rack by itself.
    pub fn new(nodes: u32) -> Self {
        Self::with_policy(nodes, Policy::default())
    }

    pub fn with_policy(nodes: u32, policy: Policy) -> Self {
        let policy = Policy { repair_wait: REPAIR_WAIT, ..policy };
        let mut world = Self {
            cluster: Cluster::new(ClusterId(7), policy, Time::default()),
            policy,
            now: Time::default(),
            nodes: BTreeMap::new(),
            copying: true,
            may_refuse: false,
            led: BTreeMap::new(),
            changed_on_stale_report: BTreeSet::new(),
            moves: 0,
            stored: Vec::new(),
            groups: BTreeMap::new(),
            removed: BTreeSet::new(),
            serial: 0,
        };
        world.decide(|_, _| Ok(vec![Change::Level(Level::NEWEST)])).unwrap();
        (1..=nodes).for_each(|id| world.add(id, location(id, None), 4000 * GIB));
        world
    }

    /// Nodes that register rack by rack.
    pub fn in_racks(racks: u32, per_rack: u32) -> Self {
        let mut world = Self::new(0);
        (0..racks).for_each(|rack| world.add_rack(rack, per_rack));
        world
    }

    pub fn add_rack(&mut self, rack: u32, count: u32) {
        let first = self.nodes.len() as u32 + 1;
        (first..first + count).for_each(|id| self.add(id, location(id, Some(rack)), 4000 * GIB));
    }

    pub fn add(&mut self, id: u32, location: Location, capacity_bytes: u64) {
        let disk = self.blank_disk();
        let (reporter, reconciled) = (Reporter::new(location.clone(), Incarnation(1)), Default::default());
        let node = Node {
            up: true,
            cut_off: false,
            hung: false,
            untrusted: false,
            waiver: None,
            full: false,
            has_lately_refused: false,
            reserve_released: false,
            location,
            capacity_bytes,
            overhead_percent: 0,
            trust: TrustId(disk.id.0),
            disk,
            reporter,
            reconciled,
        };
        self.nodes.insert(NodeId(id), node);
        self.report(NodeId(id));
    }

    /// Restarts a node with another location.
    pub fn relocate(&mut self, id: u32, location: Location) {
        let node = self.node(id);
        (node.reporter, node.location) = (Reporter::new(location.clone(), Incarnation(2)), location);
    }

    pub fn restart(&mut self, id: u32) {
        self.serial += 1;
        let (run, node) = (Incarnation(self.serial), self.node(id));
        node.reporter = Reporter::new(node.location.clone(), run);
    }

    pub fn node(&mut self, id: u32) -> &mut Node {
        self.nodes.get_mut(&NodeId(id)).unwrap()
    }

    /// Gives the disk that was taken out.
    pub fn wipe(&mut self, id: u32) -> Disk {
        let blank = self.blank_disk();
        std::mem::replace(&mut self.node(id).disk, blank)
    }

    /// Rebuilds the metadata from one node, whose log has these members for the only chunk.
    pub fn recover_from(&mut self, id: NodeId, generation: u64, members: Vec<ReplicaId>) {
        let (mut inventory, mut survey) = (self.inventory(id), Survey::default());
        inventory.report.replicas[0].leading = None;
        (inventory.replicas[0].generation, inventory.replicas[0].members) = (generation, members);
        survey.insert(self.nodes[&id].location.clone(), inventory);
        self.recover(&survey);
    }

    pub fn recover(&mut self, survey: &Survey) {
        let rebuilt = survey.rebuild(TimelineId(9), None, false).unwrap();
        self.cluster = Cluster::new(rebuilt.cluster, self.policy, self.now);
        self.cluster.apply(rebuilt.revision, rebuilt.changes);
        self.serial = rebuilt.revision;
        self.changed_on_stale_report.extend(self.groups.keys());
        // A recovery forgets the trust under which each replica was assigned.
        self.nodes
            .values_mut()
            .flat_map(|node| node.disk.replicas.values_mut())
            .for_each(|it| it.trust = TrustId(0));
        let up: Vec<_> = self.nodes.iter().filter(|(_, node)| node.up).map(|(&id, _)| id).collect();
        up.into_iter().for_each(|id| self.report(id));
    }

    /// A new manager loads the records.
    pub fn restart_manager(&mut self) {
        let (mut nodes, mut others) = (BTreeMap::new(), Vec::new());
        for change in self.stored.iter().cloned() {
            match change {
                Change::Node(id, _) => drop(nodes.insert(id, change)),
                _ => others.push(change),
            }
        }
        self.cluster = Cluster::new(self.cluster.id(), self.policy, self.now);
        self.cluster.apply(self.serial, Vec::from_iter(nodes.into_values().chain(others)));
    }

    pub fn decide(
        &mut self,
        decide: impl FnOnce(&Cluster, Time) -> Result<Vec<Change>, Rejection>,
    ) -> Result<(), Rejection> {
        let changes = decide(&self.cluster, self.now)?;
        assert!(changes.len() <= TRANSACTION_OPS);
        if !changes.is_empty() {
            let dead = self.led.iter().filter(|&(id, &(at, _))| !self.nodes[id].up && at == self.now);
            let is_changed = |&&chunk: &&ChunkId| {
                changes.iter().any(|change| matches!(*change, Change::Chunk(it, _) if it == chunk))
            };
            self.changed_on_stale_report.extend(dead.flat_map(|(_, (_, led))| led).filter(is_changed));
            self.serial += u64::from(changes.iter().any(Change::is_decision));
            self.stored.extend_from_slice(&changes);
            self.cluster.note_new_epochs(self.now, &changes);
            self.cluster.apply(self.serial, changes);
            self.check_step();
        }
        Ok(())
    }

    pub fn create(&mut self, name: &str, chunks: u64) -> Result<(), Rejection> {
        self.serial += 1;
        let request = Create {
            name: name.into(),
            size: chunks * 10 * GIB,
            chunk_size: 10 * GIB,
            token: self.serial,
            wrapped_key: None,
        };
        self.decide(|cluster, now| cluster.create(now, &request))
    }

    pub fn chunks(&self, name: &str) -> Vec<ChunkView> {
        self.cluster.volume_view(self.now, name).unwrap().chunks
    }

    /// Adds to what a chunk holds, if a majority of its replicas has room. Gives whether it had.
    pub fn write(&mut self, name: &str, index: u32, bytes: u64) -> bool {
        let chunk = ChunkId { volume: self.cluster.lookup(name).unwrap(), index };
        let has_room = |voter: &&ReplicaId| self.nodes[&voter.node].room_bytes() >= bytes;
        let admitted = self.in_sync(chunk).iter().filter(has_room).count() >= 2;
        if admitted {
            self.groups.get_mut(&chunk).unwrap().data_bytes += bytes;
            self.catch_up(chunk);
        }
        admitted
    }

    pub fn trim(&mut self, name: &str, index: u32) {
        let chunk = ChunkId { volume: self.cluster.lookup(name).unwrap(), index };
        self.groups.get_mut(&chunk).unwrap().data_bytes = 0;
        self.nodes.values_mut().for_each(|node| _ = node.disk.data_bytes.remove(&chunk));
    }

    pub fn status(&self) -> Status {
        self.cluster.status(self.now, String::new())
    }

    pub fn pass(&mut self, time: Duration) {
        self.now = self.now + time;
        self.settle();
    }

    /// Lets time pass with a report from every node each second.
    pub fn pass_slowly(&mut self, time: Duration) {
        (0..time.as_secs()).for_each(|_| self.pass(Duration::from_secs(1)));
    }

    pub fn settle(&mut self) {
        for _ in 0..2000 {
            if !self.round() && !self.round() {
                return;
            }
        }
        panic!("the manager never comes to rest");
    }

    /// Nodes obey and report, and the manager plans all that it can. Gives whether it changed anything.
    pub fn round(&mut self) -> bool {
        let up: Vec<_> =
            self.nodes.iter().filter(|(_, node)| node.up && !node.cut_off).map(|(&id, _)| id).collect();
        up.iter().for_each(|&id| self.reconcile(id));
        let written: Vec<_> =
            self.groups.iter().filter(|(_, group)| group.data_bytes > 0).map(|(&chunk, _)| chunk).collect();
        written.into_iter().for_each(|chunk| self.catch_up(chunk));
        let reachable: Vec<_> = self.groups.keys().copied().filter(|&chunk| self.can_reach(chunk)).collect();
        for chunk in reachable {
            self.groups.entry(chunk).and_modify(|group| group.reached = group.latest.clone());
        }
        up.iter().for_each(|&id| self.report(id));
        self.cluster.check_invariants(self.now);
        // The clock may stand still, so each round has a new planner, to which every cell is due.
        self.plan(&mut Planner::default())
    }

    /// Asks the planner until it has nothing to say. Gives whether it had anything.
    pub fn plan(&mut self, planner: &mut Planner) -> bool {
        let mut changed = false;
        loop {
            let changes = planner.next(&self.cluster, self.now);
            if changes.is_empty() && !planner.is_behind() {
                return changed;
            }
            changed |= !changes.is_empty();
            self.decide(|_, _| Ok(changes)).unwrap();
        }
    }

    /// Checks a small cluster's indexes after every decision and report. A large one's are checked once a round.
    fn check_step(&self) {
        if self.nodes.len() <= 10 && self.groups.len() <= 60 {
            self.cluster.check_invariants(self.now);
        }
    }

    fn blank_disk(&mut self) -> Disk {
        self.serial += 1;
        Disk { id: DiskId(self.serial), ..Disk::default() }
    }

    pub fn reconcile(&mut self, id: NodeId) {
        let Node { disk, reconciled, reserve_released, .. } = self.nodes.get_mut(&id).unwrap();
        let node_spec = self
            .cluster
            .node_spec(id, if reconciled.0 == disk.id { reconciled.1.revision } else { 0 })
            .unwrap();
        if node_spec.disk != disk.id {
            return;
        }
        (*reconciled, *reserve_released) = ((disk.id, node_spec.version), node_spec.reserve_released);
        for (chunk, replica) in node_spec.removals {
            let is_deleted = self.cluster.attachment(self.now, chunk.volume).is_err();
            assert!(
                is_deleted || !self.groups[&chunk].reached.voters.contains(&replica),
                "a voter was destroyed"
            );
            self.removed.insert((chunk, replica));
            disk.replicas.retain(|&held, assignment| (held, assignment.replica) != (chunk, replica));
            if !disk.replicas.contains_key(&chunk) {
                disk.data_bytes.remove(&chunk);
            }
        }
        for assignment in node_spec.assignments {
            let Assignment { chunk, replica, trust, ref target, .. } = assignment;
            assert!(!self.removed.contains(&(chunk, replica)), "a removed replica was assigned again");
            let founders = Target { generation: 0, voters: assignment.initial_config.voters.clone() };
            let new = || Group {
                reached: founders.clone(),
                latest: founders,
                left_out: BTreeSet::new(),
                data_bytes: 0,
            };
            let group = self.groups.entry(chunk).or_insert_with(new);
            if *target != group.latest {
                assert!(target.generation > group.latest.generation, "a target went back");
                let joiners: Vec<_> =
                    target.voters.iter().filter(|voter| !group.reached.voters.contains(voter)).collect();
                let is_refused = joiners.iter().any(|voter| group.left_out.contains(voter));
                let was_misled = self.changed_on_stale_report.remove(&chunk);
                assert!(self.may_refuse && was_misled || !is_refused, "a removed member came back");
                assert!(joiners.len() <= 1, "a group was asked to change by more than one replica");
                // So a target without a joiner can only call a move off.
                assert_eq!(target.voters.iter().collect::<BTreeSet<_>>().len(), REPLICAS);
                group
                    .left_out
                    .extend(group.latest.voters.iter().filter(|voter| !target.voters.contains(voter)));
                group.latest = target.clone();
                if is_refused {
                    group.reached.generation = target.generation;
                }
                self.moves += 1;
            }
            // A replica that is due for removal keeps its successor waiting.
            match disk.replicas.get(&chunk) {
                Some(held) if held.replica != replica => continue,
                Some(held) => assert_eq!(held.trust, trust, "an assignment's trust changed"),
                None => {}
            }
            disk.replicas.insert(chunk, assignment);
        }
    }

    fn is_present(&self, chunk: ChunkId, replica: ReplicaId) -> bool {
        let node = &self.nodes[&replica.node];
        node.up
            && !node.hung
            && !node.untrusted
            && node.disk.replicas.get(&chunk).is_some_and(|held| held.replica == replica)
    }

    fn is_current(&self, chunk: ChunkId, replica: ReplicaId) -> bool {
        self.is_present(chunk, replica)
            && self.nodes[&replica.node].held_bytes(chunk) == self.groups[&chunk].data_bytes
    }

    /// Each of the chunk's members takes as much of what it lacks as its node has room for.
    fn catch_up(&mut self, chunk: ChunkId) {
        let Group { reached, latest, data_bytes, .. } = &self.groups[&chunk];
        for &replica in reached.voters.iter().chain(latest.voters.iter().filter(|_| self.copying)) {
            if self.is_present(chunk, replica) {
                let node = self.nodes.get_mut(&replica.node).unwrap();
                let room_bytes = (node.room_bytes() * 100).div_ceil(100 + node.overhead_percent);
                let held = (node.held_bytes(chunk) + room_bytes).min(*data_bytes);
                node.disk.data_bytes.insert(chunk, held);
            }
        }
    }

    fn in_sync(&self, chunk: ChunkId) -> Vec<ReplicaId> {
        self.groups[&chunk]
            .reached
            .voters
            .iter()
            .copied()
            .filter(|&voter| self.is_current(chunk, voter))
            .collect()
    }

    fn can_reach(&self, chunk: ChunkId) -> bool {
        let Group { reached, latest, .. } = &self.groups[&chunk];
        let mut joiners = latest.voters.iter().filter(|voter| !reached.voters.contains(voter));
        self.copying
            && reached.generation != latest.generation
            && self.in_sync(chunk).len() >= 2
            && joiners.all(|&joiner| self.is_current(chunk, joiner))
    }

    pub fn heartbeat(&self, id: NodeId) -> Heartbeat {
        let node = &self.nodes[&id];
        let mut beat = heartbeat(id, node.location.clone(), node.disk.id);
        (beat.report.trust, beat.report.capacity_bytes) = (node.trust, node.capacity_bytes);
        (beat.report.used_bytes, beat.report.room_bytes) = (node.used_bytes(), node.room_bytes());
        beat.report.store.waiver = node.waiver;
        beat.report.reserve_bytes = node.reserve_bytes();
        beat.report.full = node.room_bytes() == 0 || node.has_lately_refused;
        beat.report.version = node.reconciled.1;
        beat.report.reachable_peers =
            self.nodes.iter().filter(|(_, node)| node.up).map(|(&id, _)| id).collect();
        for (&chunk, held) in &node.disk.replicas {
            let (Group { reached, latest, .. }, in_sync) = (&self.groups[&chunk], self.in_sync(chunk));
            // A group commits the generation of a target with a joiner at once, and makes that a learner.
            let is_refused = reached.generation == latest.generation;
            let joiners = latest.voters.iter().filter(|it| !is_refused && !reached.voters.contains(it));
            let learners: Vec<_> = joiners.copied().collect();
            let generation = if learners.is_empty() { reached.generation } else { latest.generation };
            let members = reached.voters.iter().chain(&learners).copied();
            let stuck = members.filter(|&member| !self.is_present(chunk, member)).collect();
            let leader =
                held.preferred_leader.filter(|leader| in_sync.contains(leader)).or(in_sync.first().copied());
            let leading = (in_sync.len() >= 2 && leader == Some(held.replica)).then(|| LeaderReport {
                members_index: Index(reached.generation + generation),
                generation,
                voters: reached.voters.clone(),
                learners,
                in_sync,
                stuck,
                copy_bytes_left: 0,
                snapshots: Vec::new(),
                last_deleted_snapshot: Default::default(),
            });
            // Leaders elected later have higher terms than those whose last reports linger.
            let term = Term(self.now.nanos + u64::from(leading.is_some()));
            beat.report.replicas.push(ReplicaReport {
                marks: Default::default(),
                chunk,
                replica: held.replica,
                term,
                untrusted: node.untrusted,
                data_bytes: node.held_bytes(chunk),
                leading,
                newest: Default::default(),
            });
        }
        beat
    }

    pub fn inventory(&self, id: NodeId) -> Inventory {
        let report = NodeReport { cluster: Some(self.cluster.id()), ..self.heartbeat(id).report };
        let copy = |Assignment { record, target, .. }: &Assignment| ReplicaInventory {
            record: record.clone(),
            generation: target.generation,
            members: target.voters.clone(),
        };
        let replicas = self.nodes[&id].disk.replicas.values().map(copy).collect();
        let peers = self
            .nodes
            .iter()
            .map(|(&node, it)| parvol_types::control::NodeAddress { node, address: it.location.address });
        Inventory { report, record: Vec::new(), peers: peers.collect(), revoked: Vec::new(), replicas }
    }

    pub fn report(&mut self, id: NodeId) {
        let report = self.heartbeat(id).report;
        if self.may_refuse {
            let led = report.replicas.iter().filter(|it| it.leading.is_some()).map(|it| it.chunk);
            self.led.insert(id, (self.now, led.collect()));
        }
        let beat = self.node(id.0).reporter.next(report);
        self.decide(|cluster, now| cluster.admit(now, &beat)).unwrap();
        let mut seen = NodeSeen::default();
        while let revision @ Some(_) = self.cluster.challenge_claimed_node(self.now, &beat, seen) {
            seen = NodeSeen { revision };
        }
        let reply = self.cluster.hear(self.now, beat.clone());
        if reply == HeartbeatReply::SendInventory {
            let inventory = self.inventory(id);
            self.decide(|cluster, now| cluster.admit_inventory(now, &inventory)).unwrap();
            self.cluster.hear_inventory(self.now, &inventory);
            self.decide(|cluster, now| cluster.admit(now, &beat)).unwrap();
        }
        if matches!(reply, HeartbeatReply::Resend | HeartbeatReply::SendInventory) {
            let reply = self.cluster.hear(self.now, self.nodes[&id].reporter.complete(beat));
            assert!(matches!(reply, HeartbeatReply::Current(_)));
        }
        self.check_step();
    }
}
