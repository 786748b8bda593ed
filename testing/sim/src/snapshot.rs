//! A hypervisor's snapshot of a running machine: its disk, its sockets and its node's memory.

use std::time::Duration;

use parvol_api::reporter::Reporter;
use parvol_io::virt::{Inputs, Recording, SuspendedDrive, SuspendedNet};
use parvol_node::{Config, Node, StoreOptions};
use parvol_types::control::NodeSpec;
use parvol_types::resumes::ResumeWatch;
use parvol_types::{BootId, Time};
use rand::Rng as _;

use crate::Rng;
use crate::machine::{Machine, Running};
use crate::process::Process;
use crate::recorder::{count, silently};

const RETRY_AFTER: Duration = Duration::from_millis(50);

pub(crate) struct Snapshot {
    taken_at: Time,
    boot: BootId,
    drive: SuspendedDrive,
    net: SuspendedNet,
    node: Recording<Node>,
    opened_with: (Config, StoreOptions, Time),
    process: Process,
    reporter: Reporter,
    node_spec: Option<NodeSpec>,
}

impl Machine {
    pub fn save_memory(&mut self, now: Time) {
        let Some(running) = &mut self.running else { return };
        self.snapshot = Some(Snapshot {
            taken_at: now,
            boot: self.boot,
            drive: self.drive.suspend(),
            net: running.node.net().suspend(),
            node: running.node.recording(),
            opened_with: running.opened_with,
            process: running.process.clone(),
            reporter: running.reporter.clone(),
            node_spec: running.node_spec.clone(),
        });
    }

    /// Turns it off. Its next start goes on from the snapshot, if there is one.
    pub fn restore_memory(&mut self) {
        self.lose_power();
        self.is_restoring = self.snapshot.is_some();
        self.was_set_back |= self.is_restoring;
    }

    /// When the snapshot was taken, if the machine will go on from it or is in the same boot.
    pub fn restored_to(&self) -> Option<Time> {
        self.snapshot.as_ref().filter(|it| self.is_restoring || it.boot == self.boot).map(|it| it.taken_at)
    }

    /// C8 excepts a restore that a peer cannot notice: one after which a connection on which the node pings
    /// that peer goes on as if nothing had happened. A machine that gives no signal stays off for exactly as long as that is so.
    pub fn resume_once_noticeable(&mut self, now: Time, rng: &mut Rng) {
        let snapshot = self.snapshot.as_ref().expect("it is being restored");
        if snapshot.opened_with.0.waiver.is_none() && self.host.has_intact_call(&snapshot.net) {
            self.start_at = Some(now + RETRY_AFTER);
        } else {
            self.resume(now, rng.random_ratio(3, 4));
        }
    }

    /// Goes on from the snapshot, with the clock as it was then or as it is now.
    pub fn resume(&mut self, now: Time, sets_clock_back: bool) {
        self.was_set_back = true;
        tracing::info!(sets_clock_back, "a machine was restored with its memory");
        (self.is_restoring, self.start_at) = (false, None);
        self.drive.lose_power_after(None);
        let snapshot = self.snapshot.as_ref().expect("there is a snapshot");
        self.boot = snapshot.boot;
        let (disk, (config, options, clock)) = (self.drive.resume(&snapshot.drive), snapshot.opened_with);
        let open = |inputs: &Inputs| {
            Node::open(config, inputs.disk(disk), options, clock).expect("it opened before")
        };
        let mut node = silently(|| snapshot.node.replay(self.host.resume(&snapshot.net), open));
        if config.waiver.is_some() {
            count("resumes of nodes that were signalled", 1);
            node.call(move |node, _| node.watch_resumes(ResumeWatch::new(move || now.nanos)));
        }
        let mut process = snapshot.process.clone();
        process.is_paused = false;
        if sets_clock_back {
            process.set_clock_back(snapshot.taken_at, now);
        }
        self.timekeeper = Some(process.clone());
        let running = Running::new(node, snapshot.opened_with, process, snapshot.reporter.clone());
        self.running = Some(Running { is_restored: true, node_spec: snapshot.node_spec.clone(), ..running });
    }
}
