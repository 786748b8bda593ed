//! A storage server: its hardware, and the node that a supervisor keeps running on it.

use std::io::ErrorKind;
use std::time::Duration;

use parvol_api::Location;
use parvol_api::reporter::Reporter;
use parvol_io::Witness;
use parvol_io::virt::{
    Drive, DriveConfig, Host, Image, Inputs, Recorded, Recording, SuspendedDrive, SuspendedNet, VirtWitness,
    World,
};
use parvol_node::{CleanMark, Config, Node, OpenError, StoreOptions};
use parvol_store::OpenError as StoreError;
use parvol_types::control::{NodeCounters, Orders};
use parvol_types::limits::{GIB, KIB, MIN_STORE_BYTES, STORE_MARGIN_BYTES};
use parvol_types::{Incarnation, NodeId, Time};
use rand::Rng as _;

use crate::process::Process;
use crate::recorder::{act_as, count, silently};
use crate::{Capacity, Plan, Rng, Violation};

pub(crate) const PORT: u16 = 7000;
const RESTART_AFTER: Duration = Duration::from_millis(300);

pub(crate) struct Machine {
    pub id: NodeId,
    pub host: Host,
    pub drive: Drive,
    pub witness: VirtWitness,
    pub running: Option<Running>,
    /// Absent while the node runs, and while a fault keeps it down.
    pub start_at: Option<Time>,
    pub capacity: Capacity,
    /// An image to roll back to.
    pub backup: Image,
    pub snapshot: Option<Snapshot>,
    /// Whether its next start goes on from the snapshot.
    pub is_restoring: bool,
    old_witness: VirtWitness,
    /// Cut off from the manager.
    pub is_isolated: bool,
    /// Whether its disk may be unable to prove itself, since the last audit.
    pub is_doubted: bool,
    /// Whether damage has kept its store from opening since the last audit.
    pub has_lost_its_store: bool,
    /// Whether its disk has ever been damaged, which may keep it from opening.
    pub is_damaged: bool,
}

/// A running machine, as a hypervisor saves it.
pub(crate) struct Snapshot {
    taken_at: Time,
    drive: SuspendedDrive,
    net: SuspendedNet,
    node: Recording<Node>,
    opened_with: (Config, StoreOptions, Time),
    witness: VirtWitness,
    process: Process,
    incarnation: Incarnation,
    reporter: Reporter,
    orders: Option<Orders>,
}

/// One run of a node's process.
pub(crate) struct Running {
    pub node: Recorded<Node>,
    opened_with: (Config, StoreOptions, Time),
    first_witness: VirtWitness,
    /// Whether the manager has said that a later copy of its disk has run.
    pub is_superseded: bool,
    pub process: Process,
    pub incarnation: Incarnation,
    pub reporter: Reporter,
    /// The version and the time of its last report.
    pub reported: Option<(u64, Time)>,
    /// The manager's tenure and the revision of the last orders that it was sent.
    pub ordered: (u64, u64),
    pub wants_orders: bool,
    /// Whether it refused the last orders. The manager must send others by itself.
    pub has_refused_orders: bool,
    /// Orders that are on their way.
    pub orders: Option<Orders>,
}

impl Machine {
    pub fn new(id: NodeId, world: &World, plan: &Plan) -> Self {
        let capacity = plan.capacities.get(id.0 as usize - 1).copied().unwrap_or(Capacity::AMPLE);
        Self {
            id,
            host: world.host([10, 0, 0, id.0 as u8]),
            drive: world.drive(DriveConfig { room_bytes: capacity.room_bytes(), ..plan.drive }),
            witness: VirtWitness::default(),
            running: None,
            start_at: Some(Time::default()),
            capacity,
            backup: Image::default(),
            snapshot: None,
            is_restoring: false,
            old_witness: VirtWitness::default(),
            is_isolated: false,
            is_doubted: false,
            has_lost_its_store: false,
            is_damaged: false,
        }
    }

    pub fn start(
        &mut self,
        now: Time,
        plan: &Plan,
        rng: &mut Rng,
        clean_mark: Option<CleanMark>,
    ) -> Result<(), Violation> {
        act_as("node", self.id.0.into());
        if self.is_restoring {
            self.resume_once_noticeable(now, rng);
            return Ok(());
        }
        let process = Process::start(plan, rng);
        let options = StoreOptions {
            initial_bytes: MIN_STORE_BYTES,
            index_memory_bytes: [0, 64 * KIB, GIB][(plan.seed + u64::from(self.id.0)) as usize % 3],
            clean_mark,
            ..StoreOptions::new(self.capacity.store_bytes, rng.random())
        };
        let config = Config { id: self.id, ..plan.node };
        let errors = self.drive.counts().errors;
        let (inputs, clock) = (Inputs::new(plan.restores_memory()), process.clock(now));
        let first_witness = self.witness.snapshot();
        let opened = Node::open(config, inputs.disk(self.drive.open()), self.witness.clone(), options, clock);
        self.drive.lose_power_after(None);
        self.start_at = Some(now + RESTART_AFTER);
        match opened {
            _ if !self.drive.is_powered() => {
                count("power was lost during a start", 1);
                self.forget_witness();
            }
            Ok(node) => {
                self.start_at = None;
                let location = Location {
                    address: self.host.address(PORT),
                    host: format!("host-{}", self.id),
                    rack: None,
                };
                let incarnation = Incarnation(rng.random());
                self.running = Some(Running {
                    node: Recorded::new(node, self.host.listen(PORT), inputs),
                    opened_with: (config, options, clock),
                    first_witness,
                    is_superseded: false,
                    process,
                    incarnation,
                    reporter: Reporter::new(location, incarnation),
                    ordered: (0, 0),
                    reported: None,
                    wants_orders: true,
                    has_refused_orders: false,
                    orders: None,
                });
            }
            // Only a file that is yet to be made may fail for lack of space.
            Err(OpenError::Store(StoreError::Io(error)))
                if self.drive.counts().errors > errors
                    && (error.kind() != ErrorKind::StorageFull
                        || self.drive.size_bytes() < MIN_STORE_BYTES + STORE_MARGIN_BYTES) =>
            {
                count("a start failed with its disk", 1);
            }
            Err(OpenError::Store(error @ (StoreError::Damaged(_) | StoreError::NotAStore)))
                if self.is_damaged =>
            {
                tracing::warn!(%error, "a store was too damaged to open");
                self.drive.restore(&Image::default());
                self.has_lost_its_store = true;
            }
            Err(error) => return Err(Violation::Unstartable(self.id, error.to_string())),
        }
        Ok(())
    }

    pub fn save_memory(&mut self, now: Time) {
        let Some(running) = &mut self.running else { return };
        self.snapshot = Some(Snapshot {
            taken_at: now,
            drive: self.drive.suspend(),
            net: running.node.net().suspend(),
            node: running.node.recording(),
            opened_with: running.opened_with,
            witness: running.first_witness.snapshot(),
            process: running.process.clone(),
            incarnation: running.incarnation,
            reporter: running.reporter.clone(),
            orders: running.orders.clone(),
        });
    }

    /// Turns it off. Its next start goes on from the snapshot, if there is one.
    pub fn restore_memory(&mut self) {
        self.lose_power();
        self.is_restoring = self.snapshot.is_some();
    }

    /// C8 excepts a restore that a peer cannot notice: one after which a connection on which the node pings
    /// that peer goes on as if nothing had happened. The machine stays off for exactly as long as that is so.
    fn resume_once_noticeable(&mut self, now: Time, rng: &mut Rng) {
        let snapshot = self.snapshot.as_ref().expect("it is being restored");
        if self.host.has_intact_call(&snapshot.net) {
            count("restores that waited until a peer could notice", 1);
            self.start_at = Some(now + RESTART_AFTER);
        } else {
            self.resume(now, rng.random_ratio(3, 4));
        }
    }

    /// Goes on from the snapshot, with the clock as it was then or as it is now.
    pub fn resume(&mut self, now: Time, sets_clock_back: bool) {
        count("machines restored with their memory", 1);
        self.is_restoring = false;
        self.drive.lose_power_after(None);
        let snapshot = self.snapshot.as_ref().expect("there is a snapshot");
        let (disk, (config, options, clock)) = (self.drive.resume(&snapshot.drive), snapshot.opened_with);
        self.witness = snapshot.witness.snapshot();
        let open = |inputs: &Inputs| {
            Node::open(config, inputs.disk(disk), self.witness.clone(), options, clock)
                .expect("it opened before")
        };
        let node = silently(|| snapshot.node.replay(self.host.resume(&snapshot.net), open));
        let mut process = snapshot.process.clone();
        process.is_paused = false;
        if sets_clock_back {
            process.set_clock_back(snapshot.taken_at, now);
        }
        self.running = Some(Running {
            node,
            opened_with: snapshot.opened_with,
            first_witness: snapshot.witness.snapshot(),
            is_superseded: false,
            process,
            incarnation: snapshot.incarnation,
            reporter: snapshot.reporter.clone(),
            ordered: (0, 0),
            reported: None,
            wants_orders: true,
            has_refused_orders: false,
            orders: snapshot.orders.clone(),
        });
    }

    pub fn move_to_new_machine(&mut self) {
        self.old_witness = std::mem::take(&mut self.witness);
    }

    pub fn return_to_old_machine(&mut self) {
        self.witness = std::mem::take(&mut self.old_witness);
    }

    /// Ends the process at once, and keeps it down.
    pub fn kill(&mut self) {
        self.take_node();
    }

    pub fn lose_power(&mut self) {
        self.host.lose_power();
        self.drive.lose_power();
        self.kill();
        self.forget_witness();
    }

    pub fn forget_witness(&mut self) {
        self.witness.clear();
        self.is_doubted = true;
    }

    pub fn has_lost_witness(&self) -> bool {
        self.witness.get().is_none() && self.drive.size_bytes() > 0
    }

    /// Takes the node out of its process, which is gone.
    pub fn take_node(&mut self) -> Option<Node> {
        self.start_at = None;
        let node = self.running.take()?.node.into_inner();
        self.host.abort_handshakes();
        tally(node.report().counters);
        Some(node)
    }

    /// Starts the node soon, if it is down.
    pub fn revive(&mut self, now: Time) {
        if self.running.is_none() {
            self.start_at = Some(now);
        }
    }

    /// Gives it ample space. A running node is restarted if it has to be told.
    pub fn enlarge(&mut self, now: Time) {
        let before = std::mem::replace(&mut self.capacity, Capacity::AMPLE);
        self.drive.set_room_bytes(self.capacity.room_bytes());
        if before.store_bytes != self.capacity.store_bytes && self.running.is_some() {
            self.kill();
            self.revive(now);
        }
    }

    pub fn pause(&mut self, is_paused: bool) {
        if let Some(running) = &mut self.running {
            running.process.is_paused = is_paused;
        }
    }

    pub fn next_step(&mut self) -> Option<Time> {
        let Some(running) = &mut self.running else { return self.start_at };
        running.process.next_step(running.node.net().has_news() || self.drive.has_news())
    }

    pub fn step(&mut self, now: Time) -> Result<(), Violation> {
        let Some(Running { node, process, is_superseded, .. }) = &mut self.running else { return Ok(()) };
        act_as("node", self.id.0.into());
        let clock = process.clock(now);
        let result = node.call(move |node, net| node.step(clock, net));
        process.stepped(now, node.deadline());
        if node.is_superseded() || *is_superseded {
            count("old copies that stopped", 1);
            self.kill();
            self.forget_witness();
            self.start_at = Some(now + RESTART_AFTER);
            return Ok(());
        }
        if process.is_spinning() {
            return Err(Violation::Spinning(format!("node {}", self.id)));
        }
        if let Err(error) = result {
            let is_sound = self.drive.counts().errors == 0 || error.kind() == ErrorKind::StorageFull;
            assert!(!is_sound, "node {} retired a sound disk: {error}", self.id);
            tracing::warn!(%error, "a node retired its disk");
            self.kill();
            self.start_at = Some(now + RESTART_AFTER);
        }
        Ok(())
    }
}

fn tally(counters: NodeCounters) {
    count("elections", counters.elections);
    count("elections that met holes", counters.elections_with_holes);
    count("holes filled", counters.holes_filled);
    count("holes skipped", counters.holes_skipped);
    count("entries sent again from the log", counters.entries_resent);
    count("passes of copies", counters.copies);
    count("damage found", counters.damage_found);
    count("damage mended", counters.damage_mended);
}
