//! The world, everyone in it, and the loop that lets time pass.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use parvol_client::Request;
use parvol_consensus::Group;
use parvol_io::virt::{Drive, Host, World};
use parvol_types::control::NodeReport;
use parvol_types::ownership::CUT_HOLD;
use parvol_types::{ChunkId, NodeId, Range, Time, VolumeId};
use rand::seq::IteratorRandom;
use rand::{Rng as _, SeedableRng};

use crate::control::Control;
use crate::copies::Copies;
use crate::gateway::Gateway;
use crate::machine::Machine;
use crate::reader::Reader;
use crate::recorder::{count, print_if_asked, set_time};
use crate::verification::Verification;
use crate::{History, Plan, Rng, Violation, fill};

/// A cluster and its clients.
pub struct Simulation {
    pub(crate) plan: Plan,
    pub(crate) rng: Rng,
    pub(crate) world: World,
    pub(crate) machines: Vec<Machine>,
    /// Every gateway that still runs, the latest owners last.
    pub(crate) gateways: Vec<Gateway>,
    pub(crate) readers: Vec<Reader>,
    pub(crate) histories: BTreeMap<VolumeId, History>,
    pub(crate) control: Control,
    pub(crate) verification: Option<Verification>,
    pub(crate) snapshots: crate::volume_snapshots::Snapshots,
    /// The node that a lasting fault keeps from taking part, while answers are demanded of the others.
    pub(crate) broken: Option<NodeId>,
    pub(crate) is_broken_for_good: bool,
    pub(crate) copies: Copies,
    /// The node whose disk was restored from an older copy since the last audit. The operator does not trust it.
    pub(crate) restored: Option<NodeId>,
    /// Set by another thread to end the run.
    pub(crate) is_cancelled: Arc<AtomicBool>,
    next_control: Time,
    hosts: u16,
    fingerprint: DefaultHasher,
}

impl Simulation {
    /// Starts the nodes, makes the volumes and attaches them. Nothing waits for the first elections.
    pub fn start(plan: Plan) -> Result<Self, Violation> {
        print_if_asked();
        let mut rng = Rng::seed_from_u64(!plan.seed);
        let world = World::new(rng.random());
        world.configure_net(plan.net);
        let mut simulation = Self {
            machines: (1..=plan.nodes as u32).map(|id| Machine::new(NodeId(id), &world, &plan)).collect(),
            gateways: Vec::new(),
            readers: Vec::new(),
            histories: BTreeMap::new(),
            control: Control::new(&plan),
            verification: None,
            snapshots: Default::default(),
            broken: None,
            is_broken_for_good: false,
            copies: Copies::default(),
            restored: None,
            is_cancelled: Arc::default(),
            next_control: Time::default(),
            hosts: 0,
            fingerprint: DefaultHasher::new(),
            plan,
            rng,
            world,
        };
        simulation.demand("the nodes to register", |simulation| {
            simulation
                .machines
                .iter()
                .all(|machine| machine.running.as_ref().is_some_and(|it| it.reported.is_some()))
        })?;
        for chunks in simulation.plan.volumes.clone() {
            simulation.create_volume(chunks).expect("there are three nodes");
        }
        Ok(simulation)
    }

    /// The world's time.
    pub fn now(&self) -> Time {
        self.world.now()
    }

    /// Sums up who has made a step when. Every message and disk operation draws its delay from the seed, so one
    /// more or less changes it. Names of types and the text of log lines do not.
    pub fn fingerprint(&self) -> u64 {
        self.fingerprint.finish()
    }

    /// Lets time pass.
    pub fn run_for(&mut self, duration: Duration) -> Result<(), Violation> {
        let end = self.now() + duration;
        loop {
            if self.is_cancelled.load(Ordering::Relaxed) {
                return Err(Violation::Cancelled);
            }
            let now = self.now();
            set_time(now);
            self.step_everyone(now)?;
            if now >= end {
                return Ok(());
            }
            // Sending may itself make news, so it comes before asking who has any.
            self.world.next_event();
            let nodes = self.machines.iter_mut().filter_map(Machine::next_step);
            let steps = nodes.chain(self.gateways.iter_mut().filter_map(Gateway::next_step));
            let steps = steps.chain(self.readers.iter_mut().filter_map(Reader::next_step));
            let steps = steps.chain(self.verification.as_mut().and_then(Verification::next_step));
            let steps = steps.chain(self.snapshots.next_step());
            self.world.wait(Some(steps.fold(end.min(self.next_control), Time::min)));
        }
    }

    fn step_everyone(&mut self, now: Time) -> Result<(), Violation> {
        self.gateways.iter_mut().for_each(|gateway| gateway.follow_server(now, &self.machines));
        self.readers.retain(|reader| self.histories.contains_key(&reader.id));
        if self.next_control <= now {
            self.control.tick(now, &mut self.machines, &mut self.gateways, &mut self.rng);
            // The pauses stand for those between reports. An owner whose cut waits for the manager makes none.
            let is_awaited = self.gateways.iter().any(|it| it.is_running() && it.awaits_admission());
            let pause = self.plan.control_pause.min(if is_awaited { CUT_HOLD / 4 } else { Duration::MAX });
            self.next_control = now + self.rng.random_range(Duration::from_millis(1)..=pause);
            self.gateways.retain(|gateway| !(gateway.is_fenced() && gateway.is_idle()));
            self.replace_a_restored_gateway();
            self.follow_snapshots(now);
            for reader in self.readers.iter_mut().filter(|_| !self.control.withholds_layouts) {
                let attachment =
                    self.control.cluster.as_ref().and_then(|it| it.confirmed_attachment(now, reader.id).ok());
                attachment.into_iter().for_each(|attachment| reader.follow(attachment.layout));
            }
        }
        for machine in &mut self.machines {
            if machine.next_step().is_some_and(|due| due <= now) {
                (now, machine.id).hash(&mut self.fingerprint);
                if machine.running.is_none() {
                    machine.start(now, &self.plan, &mut self.rng)?;
                    machine.running.iter().for_each(|_| self.copies.forget(machine.id));
                }
                machine.step(now)?;
                if let Some(running) = machine.running.as_ref().filter(|_| self.plan.counts_copies()) {
                    self.copies.check(&running.node)?;
                }
            }
        }
        for gateway in &mut self.gateways {
            if gateway.next_step().is_some_and(|due| due <= now) {
                (now, gateway.id, gateway.epoch).hash(&mut self.fingerprint);
                gateway.step(now, self.histories.get_mut(&gateway.id).expect("a volume has a history"))?;
            }
        }
        self.snapshots.step_readers(now, &mut self.histories, Some(&mut self.control))?;
        for reader in &mut self.readers {
            if reader.next_step().is_some_and(|due| due <= now) {
                let history = self.histories.get_mut(&reader.id).expect("a volume has a history");
                reader.step(now, history, Some(&mut self.control))?;
            }
        }
        self.verification.as_mut().map_or(Ok(()), |verification| verification.step_if_due(now))
    }

    /// A gateway exits once it has noticed its restore or lost power, and the operator attaches the volume again.
    fn replace_a_restored_gateway(&mut self) {
        let Some(at) = self.gateways.iter().position(|it| it.has_exited) else {
            return;
        };
        let volume = self.gateways[at].id;
        let has_successor = self.gateways[at + 1..].iter().any(|gateway| gateway.id == volume);
        if has_successor || self.attach(volume, None).is_some() {
            count("restored gateways that stopped", self.gateways.remove(at).is_running().into());
        }
    }

    /// Gives every gateway, fenced or not, about this many small requests' worth of work.
    pub fn burst(&mut self, requests: u64) {
        self.gateways.iter_mut().for_each(|gateway| gateway.appetite = gateway.appetite.max(requests));
        self.burst_readers(requests);
    }

    /// Has a volume's owner write a range, which must be in an arena for the audit to see it.
    pub fn write(&mut self, volume: VolumeId, range: Range) -> Result<(), Violation> {
        let data = fill(volume, self.histories[&volume].next_write(), range);
        self.submit(volume, Request::Write { offset: range.offset, data })
    }

    /// Has a volume's owner issue a request, and does not wait for the answer.
    pub fn submit(&mut self, volume: VolumeId, request: Request) -> Result<(), Violation> {
        let now = self.now();
        let owner = self.gateways.iter_mut().rfind(|gateway| gateway.id == volume).expect("it has an owner");
        owner.script.push_back(request);
        owner.step(now, self.histories.get_mut(&volume).expect("a volume has a history"))
    }

    /// Whether every request has been answered.
    pub fn is_idle(&self) -> bool {
        self.gateways.iter().all(Gateway::is_idle)
    }

    /// What a node says of itself, if it runs.
    pub fn report(&self, node: NodeId) -> Option<NodeReport> {
        self.machines[node.0 as usize - 1].running.as_ref().map(|running| running.node.report())
    }

    /// What `parvol status` complains of, if the manager is up.
    pub fn problems(&self) -> Vec<String> {
        self.control.cluster.iter().flat_map(|it| it.status(self.now(), String::new()).problems).collect()
    }

    /// A node's drive.
    pub fn drive(&self, node: NodeId) -> Drive {
        self.machines[node.0 as usize - 1].drive.clone()
    }

    /// A node's place on the network.
    pub fn host(&self, node: NodeId) -> Host {
        self.machines[node.0 as usize - 1].host.clone()
    }

    /// The place of a volume's latest gateway on the network.
    pub fn owner_host(&mut self, volume: VolumeId) -> Host {
        self.owner(volume).host.clone()
    }

    /// Has a node go on from its snapshot at once, whether or not its peers can notice that.
    pub fn resume(&mut self, node: NodeId, sets_clock_back: bool) {
        let now = self.now();
        self.machine(node).lose_power();
        self.machine(node).resume(now, sets_clock_back);
        self.copies.note_loss(node);
        self.copies.forget(node);
    }

    /// A node's part in a group, if it runs and has one.
    pub fn group(&self, node: NodeId, chunk: ChunkId) -> Option<&Group> {
        self.machines[node.0 as usize - 1].running.as_ref()?.node.group(chunk)
    }

    /// How many groups wait for something, on all nodes.
    pub fn busy_groups(&self) -> usize {
        self.machines
            .iter()
            .filter_map(|machine| machine.running.as_ref())
            .map(|it| it.node.busy_groups())
            .sum()
    }

    /// Makes the client of every gateway give up the requests that it has in flight.
    pub fn disconnect_clients(&mut self) {
        self.gateways.iter_mut().for_each(Gateway::disconnect);
    }

    /// Kills a volume's gateways.
    pub fn detach(&mut self, volume: VolumeId) {
        self.gateways.retain(|gateway| gateway.id != volume);
    }

    /// Deletes a volume. The manager must be up.
    pub fn delete(&mut self, volume: VolumeId) {
        self.control.decide(|cluster| cluster.delete(&volume.to_string(), true)).expect("the manager is up");
        self.detach(volume);
        self.histories.remove(&volume);
    }

    /// Starts one more gateway for a volume, unless the manager is down. Earlier ones run on.
    pub fn attach(&mut self, volume: VolumeId, io_timeout: Option<Duration>) -> Option<()> {
        let attachment = self.control.attach(self.now(), volume)?;
        let host = self.new_host();
        let mut gateway = Gateway::attach(attachment, io_timeout, host, &self.plan, &mut self.rng);
        if self.plan.has_shared_machines && self.rng.random_ratio(3, 4) {
            let servers = self.machines.iter().filter(|machine| machine.running.is_some());
            servers.choose(&mut self.rng).into_iter().for_each(|server| gateway.run_on(server));
        }
        self.gateways.push(gateway);
        Some(())
    }

    pub(crate) fn create_volume(&mut self, chunks: u64) -> Option<VolumeId> {
        let volume = self.control.create(self.now(), chunks, self.plan.workload.chunk_bytes)?;
        // There are none, unless a planted mistake has repeated the id.
        self.detach(volume);
        self.readers.retain(|reader| reader.id != volume);
        self.histories.insert(volume, History::new(volume, self.plan.workload.chunk_bytes));
        if self.plan.has_readers {
            self.attach_reader(volume);
        }
        self.attach(volume, self.plan.io_timeout).map(|()| volume)
    }

    pub(crate) fn volumes(&self) -> Vec<VolumeId> {
        self.histories.keys().copied().collect()
    }

    /// A volume's latest gateway.
    pub(crate) fn owner(&mut self, volume: VolumeId) -> &mut Gateway {
        self.gateways.iter_mut().rfind(|gateway| gateway.id == volume).expect("it has an owner")
    }

    pub(crate) fn machine(&mut self, node: NodeId) -> &mut Machine {
        &mut self.machines[node.0 as usize - 1]
    }

    pub(crate) fn new_host(&mut self) -> Host {
        self.hosts += 1;
        let [high, low] = self.hosts.to_be_bytes();
        self.world.host([10, 1, high, low])
    }
}

impl Drop for Simulation {
    /// Nodes give up their counters as they end.
    fn drop(&mut self) {
        if !std::thread::panicking() {
            self.machines.iter_mut().for_each(Machine::kill);
        }
    }
}
