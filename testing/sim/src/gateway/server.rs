//! A gateway on a storage server. It names that machine in its requests, loses power with it, and is saved and restored
//! with it (C8). It has an address of its own, so a fault of the network can still hit only one of the two.

use parvol_types::{NodeId, Time};

use super::Gateway;
use crate::machine::Machine;
use crate::recorder::count;

/// The machine that a gateway shares with a node.
#[derive(Clone, Copy)]
pub(super) struct Server {
    node: NodeId,
    /// How many it had had when the gateway last ran.
    power_cuts: u64,
}

impl Gateway {
    pub fn run_on(&mut self, machine: &Machine) {
        count("gateways on a storage server", 1);
        self.server = Some(Server { node: machine.id, power_cuts: machine.power_cuts });
        self.read_clock_of(machine);
        let boot = machine.boot;
        self.volume.call(move |volume, _| volume.set_machine(Some(boot)));
        if let waiver @ Some(_) = self.mode.waiver(Some(machine.id)) {
            self.volume.call(move |volume, _| volume.watch_resumes(Default::default(), waiver));
        }
    }

    pub fn server(&self) -> Option<NodeId> {
        self.server.map(|server| server.node)
    }

    /// Ends, waits or goes on from its snapshot, if its server has lost power.
    pub fn follow_server(&mut self, now: Time, machines: &[Machine]) {
        let Some(server) = self.server else { return };
        let machine = &machines[server.node.0 as usize - 1];
        if server.power_cuts == machine.power_cuts {
            return;
        }
        let is_in_image = self.saved_at().is_some_and(|at| Some(at) == machine.restored_to());
        if !std::mem::replace(&mut self.is_off, true) {
            self.lose_power();
        }
        if !is_in_image {
            count("gateways that lost power with a node", 1);
            (self.has_exited, self.server, self.snapshot) = (true, None, None);
        } else if machine.running.is_some() {
            count("gateways restored with a node", 1);
            self.server = Some(Server { power_cuts: machine.power_cuts, ..server });
            (self.is_off, self.resume_at) = (false, Some(now));
            self.read_clock_of(machine);
        }
    }

    fn read_clock_of(&mut self, machine: &Machine) {
        self.process.share_clock(machine.timekeeper.as_ref().expect("its node runs"));
    }
}
