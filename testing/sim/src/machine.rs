//! A storage server: its hardware, and the node that a supervisor keeps running on it.

use std::io::ErrorKind;
use std::time::Duration;

use parvol_api::Location;
use parvol_api::reporter::Reporter;
use parvol_io::virt::{Drive, DriveConfig, Host, Image, Inputs, Recorded, World};
use parvol_node::{Config, Node, OpenError, StoreOptions};
use parvol_store::OpenError as StoreError;
use parvol_types::control::{NodeCounters, NodeSpec};
use parvol_types::limits::{GIB, KIB, MIN_STORE_BYTES, STORE_MARGIN_BYTES};
use parvol_types::{BootId, Incarnation, NodeId, Time};
use rand::Rng as _;

use crate::damage::Damage;
use crate::process::{Process, Stutter};
use crate::recorder::{act_as, count};
use crate::snapshot::Snapshot;
use crate::{Capacity, Plan, Rng, Violation};

pub(crate) const PORT: u16 = 7000;
const RESTART_AFTER: Duration = Duration::from_millis(300);

pub(crate) struct Machine {
    pub id: NodeId,
    pub host: Host,
    pub boot: BootId,
    pub power_cuts: u64,
    /// A process of this boot. Those that name the boot must all read its clock.
    pub timekeeper: Option<Process>,
    pub drive: Drive,
    pub running: Option<Running>,
    /// Absent while the node runs, and while a fault keeps it down.
    pub start_at: Option<Time>,
    pub capacity: Capacity,
    /// An image to roll back to.
    pub backup: Image,
    pub snapshot: Option<Snapshot>,
    /// Whether its next start goes on from the snapshot.
    pub is_restoring: bool,
    /// Cut off from the manager.
    pub is_isolated: bool,
    pub stutter: Option<Stutter>,
    /// Whether its disk has ever been damaged.
    pub is_damaged: bool,
    pub damage: Damage,
    /// Whether its disk has ever been replaced by an image, with or without its memory.
    pub was_set_back: bool,
    /// Whether release 0.1.0 would take its disk for current, by a file in its memory or the mark of a clean shutdown.
    pub has_witness: bool,
}

/// One run of a node's process.
pub(crate) struct Running {
    pub node: Recorded<Node>,
    pub opened_with: (Config, StoreOptions, Time),
    /// Whether it goes on from a snapshot. No other process can return to an old trust id.
    pub is_restored: bool,
    /// Whether the manager has said that a later copy of its disk has run.
    pub is_superseded: bool,
    pub process: Process,
    pub reporter: Reporter,
    /// The version and the time of its last report.
    pub reported: Option<(u64, Time)>,
    /// The manager's tenure and the version of the last orders that it was sent.
    pub ordered: (u64, parvol_types::MetadataVersion),
    pub wants_node_spec: bool,
    /// Whether it refused the last orders. The manager must send others by itself.
    pub has_refused_node_spec: bool,
    /// Orders that are on their way.
    pub node_spec: Option<NodeSpec>,
}

impl Running {
    /// It has no connection to a manager yet.
    pub fn new(
        node: Recorded<Node>,
        opened_with: (Config, StoreOptions, Time),
        process: Process,
        reporter: Reporter,
    ) -> Self {
        Self {
            node,
            opened_with,
            is_restored: false,
            is_superseded: false,
            process,
            reporter,
            ordered: Default::default(),
            reported: None,
            wants_node_spec: true,
            has_refused_node_spec: false,
            node_spec: None,
        }
    }
}

impl Machine {
    pub fn new(id: NodeId, world: &World, plan: &Plan) -> Self {
        let capacity = plan.capacities.get(id.0 as usize - 1).copied().unwrap_or(Capacity::AMPLE);
        Self {
            id,
            host: world.host([10, 0, 0, id.0 as u8]),
            drive: world.drive(DriveConfig { room_bytes: capacity.room_bytes(), ..plan.drive }),
            boot: BootId(id.0.into()),
            power_cuts: 0,
            timekeeper: None,
            running: None,
            start_at: Some(Time::default()),
            capacity,
            backup: Image::default(),
            snapshot: None,
            is_restoring: false,
            is_isolated: false,
            stutter: None,
            is_damaged: false,
            damage: Damage::default(),
            was_set_back: false,
            has_witness: true,
        }
    }

    pub fn start(&mut self, now: Time, plan: &Plan, rng: &mut Rng) -> Result<(), Violation> {
        act_as("node", self.id.0.into());
        if self.is_restoring {
            self.resume_once_noticeable(now, rng);
            return Ok(());
        }
        let mut process = Process::start(plan, rng);
        if plan.has_shared_machines {
            let first = self.timekeeper.get_or_insert(process.clone());
            process.share_clock(first);
        }
        let options = StoreOptions {
            initial_bytes: MIN_STORE_BYTES,
            index_memory_bytes: [0, 64 * KIB, GIB][(plan.seed + u64::from(self.id.0)) as usize % 3],
            ..StoreOptions::new(self.capacity.store_bytes, rng.random())
        };
        let was_witnessed = std::mem::replace(&mut self.has_witness, true);
        let group = plan.witnessed_settings.filter(|_| was_witnessed).unwrap_or(plan.node.group);
        let config =
            Config { id: self.id, group, boot: plan.has_shared_machines.then_some(self.boot), ..plan.node };
        let config = Config { waiver: plan.mode.waiver(Some(self.id)), ..config };
        let errors = self.drive.counts().errors;
        let (inputs, clock) = (Inputs::new(plan.restores_memory()), process.clock(now));
        let opened = Node::open(config, inputs.disk(self.drive.open()), options, clock);
        self.drive.lose_power_after(None);
        self.start_at = Some(now + RESTART_AFTER);
        match opened {
            _ if !self.drive.is_powered() => {
                count("power was lost during a start", 1);
            }
            Ok(node) => {
                self.start_at = None;
                let location = Location {
                    address: self.host.address(PORT),
                    host: format!("host-{}", self.id),
                    rack: None,
                };
                let reporter = Reporter::new(location, Incarnation(rng.random()));
                let node = Recorded::new(node, self.host.listen(PORT), inputs);
                self.running = Some(Running::new(node, (config, options, clock), process, reporter));
            }
            Err(OpenError::Store(StoreError::Unreadable { .. })) if self.drive.counts().errors > errors => {
                count("a start failed with its disk", 1);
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
                if self.damage.may_be_fatal(&self.drive.snapshot()) =>
            {
                tracing::warn!(%error, "a store was too damaged to open");
                self.drive.restore(&Image::default());
            }
            Err(error) => return Err(Violation::Unstartable(self.id, error.to_string())),
        }
        Ok(())
    }

    /// Ends the process at once, and keeps it down.
    pub fn kill(&mut self) {
        self.take_node();
    }

    pub fn lose_power(&mut self) {
        self.has_witness = false;
        self.power_cuts += 1;
        self.timekeeper = None;
        self.boot = BootId(self.power_cuts << 32 | u64::from(self.id.0));
        self.host.lose_power();
        self.drive.lose_power();
        self.kill();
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
        let Some(Running { node, process, is_superseded, is_restored, .. }) = &mut self.running else {
            return Ok(());
        };
        act_as("node", self.id.0.into());
        let clock = process.clock(now);
        // The world's time stands in for the system's randomness, since no restore repeats it.
        let result = node.call(move |node, net| node.step(clock, net, || now.nanos));
        if result.is_ok() {
            node.check_invariants();
        }
        process.stepped(now, node.deadline());
        self.stutter.iter_mut().for_each(|stutter| stutter.after_step(process));
        let is_accused = node.is_superseded() || *is_superseded;
        assert!(*is_restored || !is_accused, "node {} has returned to an old trust id", self.id);
        let may_be_older = self.was_set_back || self.is_damaged;
        assert!(may_be_older || !node.is_older_copy(), "node {}'s disk is taken for an older copy", self.id);
        if node.is_superseded_by_majority() || *is_superseded {
            count("old copies that stopped", 1);
            self.kill();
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
    count("damage repaired", counters.damage_repaired);
}
