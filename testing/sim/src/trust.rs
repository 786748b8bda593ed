//! The one wait that C9 permits, and the operator who ends it.
//!
//! A chunk may wait if one voter is missing, another is untrusted, and its owner cannot vouch. The operator runs
//! `parvol node trust` in that case alone, so any other wait is reported as a stall.

use std::collections::BTreeSet;
use std::time::Duration;

use parvol_consensus::Group;
use parvol_types::control::ReplicaReport;
use parvol_types::{ChunkId, NodeId};

use crate::recorder::count;
use crate::{Fault, Simulation, Violation};

/// How long the operator waits before trusting a disk.
const TRUST_AFTER: Duration = Duration::from_secs(15);

impl Simulation {
    /// Every chunk has been serving for some seconds, with the manager up.
    pub(crate) fn expect_owners_to_vouch(&mut self) {
        self.gateways
            .iter_mut()
            .for_each(|gateway| gateway.vouches_for_chunks = gateway.layout().chunks.len());
    }

    /// Gives the cluster time to become whole without the replicas that `victim` has lost for good.
    pub(crate) fn recover(&mut self, victim: Option<NodeId>) -> Result<(), Violation> {
        self.run_with_operator(victim, |simulation| simulation.is_whole())
    }

    /// Runs until a condition holds, or until the operator has looked at the chunks that lack a voter on `missing`.
    pub(crate) fn run_with_operator(
        &mut self,
        missing: Option<NodeId>,
        holds: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), Violation> {
        if missing.is_some() && !self.run_until(TRUST_AFTER, holds)? {
            self.end_permitted_waits(missing)?;
        }
        Ok(())
    }

    /// Returns whether there were any. Only `missing` can have lost data, so it is right to trust the others.
    pub(crate) fn end_permitted_waits(&mut self, missing: Option<NodeId>) -> Result<bool, Violation> {
        let mut untrusted_replicas =
            missing.map(|node| self.untrusted_replicas_beside(node)).unwrap_or_default();
        untrusted_replicas.retain(|untrusted| !self.must_owner_vouch(untrusted.chunk));
        if untrusted_replicas.is_empty() {
            return Ok(false);
        }
        count("limit of C9: no owner could vouch for an untrusted replica", 1);
        self.trust(untrusted_replicas).map(|()| true)
    }

    /// Runs `parvol node trust` on the nodes of these replicas, which needs a manager.
    pub(crate) fn trust(&mut self, untrusted_replicas: Vec<ReplicaReport>) -> Result<(), Violation> {
        self.cure(Fault::StopManager, NodeId(1));
        for node in untrusted_replicas.iter().map(|untrusted| untrusted.replica.node).collect::<BTreeSet<_>>()
        {
            count("disks that the operator trusted", 1);
            self.demand("`node trust` to work", |simulation| {
                let now = simulation.now();
                simulation.control.decide(|cluster| cluster.trust(now, node)).is_some()
            })?;
        }
        Ok(())
    }

    /// The voters on other nodes that are untrusted replicas, in the chunks that have a voter on this node.
    pub(crate) fn untrusted_replicas_beside(&self, node: NodeId) -> Vec<ReplicaReport> {
        let mut untrusted_replicas = Vec::new();
        for (chunk, replicas) in self.groups() {
            // Replicas may disagree on the members, and each counts by its own.
            let groups = || replicas.iter().filter_map(|it| self.group(it.replica.node, chunk));
            let voters = || {
                groups().flat_map(|it: &Group| {
                    it.latest_members().voters.iter().chain(&it.chunk_state().members.voters)
                })
            };
            let is_untrusted_voter = |it: &&ReplicaReport| {
                it.untrusted && it.replica.node != node && voters().any(|&id| id == it.replica)
            };
            if voters().any(|voter| voter.node == node) {
                untrusted_replicas.extend(replicas.iter().filter(is_untrusted_voter).cloned());
            }
        }
        untrusted_replicas
    }

    fn must_owner_vouch(&self, chunk: ChunkId) -> bool {
        let owner = self.gateways.iter().rfind(|gateway| gateway.id == chunk.volume);
        self.control.cluster.is_some()
            && owner.is_some_and(|owner| (chunk.index as usize) < owner.vouches_for_chunks)
    }
}
