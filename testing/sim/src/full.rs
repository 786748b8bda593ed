//! C11: what a cluster owes while some of its nodes are full.
//!
//! Only two kinds of request may stall: a write to a chunk whose majority has no room, and a request
//! that overlaps an earlier one that is stalled (C3).

use std::time::Duration;

use parvol_api::{AdminState, Rejection};
use parvol_manager::cluster::Cluster;
use parvol_types::limits::{REPLICAS, STORE_MARGIN_BYTES};
use parvol_types::{ChunkId, NodeId};
use rand::Rng as _;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::audit::TIMEOUT;
use crate::gateway::Gateway;
use crate::recorder::{act_as, count};
use crate::{Capacity, Fault, Simulation, Violation};

/// Requests count as stalled once none has been answered for this long.
const STALL: Duration = Duration::from_millis(700);
/// How many steps the operator takes at the limits of C11 before one stall counts as a failure.
const MOST_RELIEFS: u32 = 6;

impl Simulation {
    /// Runs until every request is answered, except those that C11 lets stall. Those stay in flight,
    /// and their clients give up the work that they had yet to submit.
    pub(crate) fn demand_answers_to(&mut self, awaited: &'static str) -> Result<(), Violation> {
        if !self.plan.is_short_of_space() {
            return self.with_operator(|simulation| simulation.demand_answers_in_time(awaited));
        }
        act_as("audit", 0);
        tracing::trace!(awaited, "waits");
        let answers =
            |simulation: &Self| simulation.gateways.iter().map(Gateway::requests_ended).sum::<u64>();
        let (mut progress_at, mut reliefs) = (self.now(), 0);
        loop {
            let before = answers(self);
            if self.run_until(STALL, |simulation| simulation.is_idle())? {
                return Ok(());
            }
            if answers(self) != before {
                progress_at = self.now();
                continue;
            }
            let occupancy = self.occupancy();
            let may_stall = |chunk| occupancy.may_stall(chunk);
            if self.gateways.iter().all(|gateway| gateway.first_unexcused(may_stall).is_none()) {
                self.count_if_full("stalled writes", 1);
                self.gateways.iter_mut().for_each(Gateway::leave_stalled);
                if !self.gateways.iter().any(Gateway::is_hungry) {
                    return Ok(());
                }
            } else if self.now() - progress_at >= TIMEOUT {
                reliefs += 1;
                if reliefs > MOST_RELIEFS || !self.relieve_exhaustion()? {
                    return Err(self.stuck(awaited));
                }
                progress_at = self.now();
            }
        }
    }

    /// With every fault healed and no space freed yet, all but writes must work.
    pub(crate) fn demand_service_while_full(&mut self) -> Result<(), Violation> {
        self.demand_manager()?;
        self.demand_answers()?;
        self.fill_volumes()?;
        self.count_if_full("writes to fill the volumes", 1);
        self.scatter_trims()?;
        for _ in 0..self.rng.random_range(0..3) {
            self.count_if_full("restarts", 1);
            self.restart_a_full_node()?;
            self.demand_reads("reads after a full node restarted")?;
        }
        if self.rng.random() {
            self.count_if_full("elections", 1);
            let nodes: Vec<NodeId> = self.machines.iter().map(|machine| machine.id).collect();
            let running: Vec<_> = nodes.into_iter().filter(|&node| self.report(node).is_some()).collect();
            running.iter().for_each(|&node| self.inflict(Fault::Kill, node));
            running.iter().for_each(|&node| self.cure(Fault::Kill, node));
            self.demand_reads("reads after every node restarted")?;
        }
        self.demand_drain()?;
        if self.rng.random() {
            self.count_if_full("takeovers", 1);
            self.replace_owners()?;
            self.demand_reads("a takeover and its reads")?;
            self.fill_volumes()?;
        }
        Ok(())
    }

    /// A manager that has just started decides nothing until it has heard from the nodes.
    pub(crate) fn demand_manager(&mut self) -> Result<(), Violation> {
        self.demand("the manager", |simulation| simulation.control.decide(|_| Ok(Vec::new())).is_some())
    }

    /// Reads a sector at each end of every chunk, and in its middle, which no write can be waiting for.
    pub(crate) fn demand_reads(&mut self, awaited: &'static str) -> Result<(), Violation> {
        for volume in self.volumes() {
            self.owner(volume).read_every_chunk();
        }
        self.demand_answers_to(awaited)
    }

    /// Drains a node. One of its replicas that a node with ample space can take must move.
    fn demand_drain(&mut self) -> Result<(), Violation> {
        let holders = self.occupancy().holders;
        let nodes = holders.values().flatten().copied().filter(|&node| self.report(node).is_some());
        let Some(&drained) = nodes.collect::<Vec<_>>().choose(&mut self.rng) else { return Ok(()) };
        let ample = self.machines.iter().filter(|it| it.capacity == Capacity::AMPLE && it.running.is_some());
        let ample: Vec<NodeId> = ample.map(|machine| machine.id).collect();
        let movable = holders.iter().filter(|(_, holders)| {
            holders.len() == REPLICAS
                && holders.contains(&drained)
                && ample.iter().any(|node| !holders.contains(node))
        });
        let Some(chunk) = movable.map(|(&chunk, _)| chunk).choose(&mut self.rng) else { return Ok(()) };
        self.count_if_full_among("drains", Some(chunk), 1);
        self.order_drain(drained)?;
        self.demand("a drain", |simulation| {
            // Balancing may first give the last ample node to one of the chunk's other replicas.
            let holders = &simulation.holders()[&chunk];
            let has_nowhere_to_go =
                holders.len() == REPLICAS && ample.iter().all(|node| holders.contains(node));
            simulation.group(drained, chunk).is_none() || has_nowhere_to_go
        })?;
        self.cure(Fault::Drain, drained);
        Ok(())
    }

    /// A manager that has just started may find the node indispensable, until it has heard every running node.
    /// The command is repeated after that refusal and no other.
    fn order_drain(&mut self, node: NodeId) -> Result<(), Violation> {
        let mut is_accepted = false;
        self.demand_within(TIMEOUT, "`node drain` to work", |simulation| {
            let running = simulation.machines.iter().filter(|it| it.running.is_some()).count();
            let is_informed = simulation.control.nodes_up(simulation.now()) >= running;
            let mut is_indispensable = false;
            let drain = |cluster: &Cluster| {
                let changes = cluster.set_admin_state(node, AdminState::Drain);
                is_indispensable = matches!(changes, Err(Rejection::Indispensable(_)));
                changes
            };
            is_accepted = simulation.control.decide(drain).is_some();
            is_informed || !is_indispensable
        })?;
        if is_accepted { Ok(()) } else { Err(self.stuck("the manager to accept `node drain`")) }
    }

    /// The nodes that say that they are full. Only the counts of what was reached rely on their word.
    pub(crate) fn full_nodes(&self) -> Vec<NodeId> {
        let nodes = self.machines.iter().map(|machine| machine.id);
        nodes.filter(|&node| self.report(node).is_some_and(|report| report.full)).collect()
    }

    /// Counts something that is done while a minority, or a majority, of some chunk's replicas is full.
    pub(crate) fn count_if_full(&self, what: &str, times: u64) {
        self.count_if_full_among(what, None, times);
    }

    fn count_if_full_among(&self, what: &str, only: Option<ChunkId>, times: u64) {
        let full = self.full_nodes();
        let groups = self.groups().into_iter().filter(|(chunk, _)| only.is_none_or(|only| only == *chunk));
        let full_replicas =
            groups.map(|(_, group)| group.iter().filter(|it| full.contains(&it.replica.node)).count());
        match full_replicas.max() {
            None | Some(0) => {}
            Some(1) => count(&format!("{what} with a full minority"), times),
            Some(_) => count(&format!("{what} with a full majority"), times),
        }
        let is_file_system_full = |node: &&NodeId| {
            self.drive(**node).size_bytes() < self.store_bytes(**node) / 2 + STORE_MARGIN_BYTES
        };
        count("checks with a full file system", full.iter().filter(is_file_system_full).count() as u64);
    }

    fn store_bytes(&self, node: NodeId) -> u64 {
        self.machines[node.0 as usize - 1].capacity.store_bytes
    }
}
