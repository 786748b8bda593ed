//! The one wait that C9 permits, and the operator who ends it.
//!
//! A chunk may wait if one voter is missing, another is untrusted, and its owner cannot vouch. The operator runs
//! `parvol node trust` in that case alone, so any other wait is reported as a stall. It trusts only the nodes that
//! `parvol status` names. It knows which disk it has restored from an older copy, and not which one is damaged.

use std::collections::BTreeSet;
use std::time::Duration;

use parvol_api::Rejection;
use parvol_consensus::Group;
use parvol_manager::cluster::Cluster;
use parvol_types::control::ReplicaReport;
use parvol_types::ownership::OwnerQuery;
use parvol_types::vouch::{era, period, period_after, terms_of};
use parvol_types::{ChunkId, NodeId, ReplicaId, Term};
use rand::Rng as _;

use crate::audit::TIMEOUT;
use crate::recorder::count;
use crate::{Fault, Simulation, Violation};

/// How long the operator waits before trusting a disk.
const TRUST_AFTER: Duration = Duration::from_secs(15);
/// A manager that returns may make further replicas, which are untrusted too, and a takeover reaches further chunks.
const MOST_VISITS: usize = 3;
/// How `status` advises a trust if it cannot tell which voter is missing.
const ANY_NODE: &str = "ID...";

impl Simulation {
    /// Every chunk has been serving for some seconds, with the manager up.
    pub(crate) fn expect_owners_to_vouch(&mut self) {
        self.gateways
            .iter_mut()
            .for_each(|gateway| gateway.vouches_for_chunks = gateway.layout().chunks.len());
    }

    /// Takes each chunk to the last period of its era, or to the last terms of that, as some sixty trusts would.
    pub(crate) fn use_up_eras(&mut self) -> Result<(), Violation> {
        if !self.plan.uses_up_eras {
            return Ok(());
        }
        self.settle()?;
        for (chunk, replicas) in self.groups() {
            let Some(epoch) = self.control.cluster.as_ref().and_then(|it| it.latest_epoch(chunk.volume))
            else {
                continue;
            };
            let term = replicas.iter().map(|it| it.term).fold(terms_of(epoch).start, Term::max);
            let mut periods = std::iter::successors(Some(term), |&it| Some(period_after(it)));
            let beyond = periods.find(|&it| era(it) > era(term)).expect("eras end");
            let last_term = Term(period(Term(beyond.0 - 1)).0 - self.rng.random_range(1..=3));
            let floor = if self.rng.random() { period(last_term) } else { last_term };
            let query = OwnerQuery { epoch, floors: vec![(chunk.index, floor)], ..OwnerQuery::default() };
            let is_stored = self.control.trust(|cluster| Ok(cluster.raise_floors(chunk.volume, &query)));
            count("eras used up", is_stored.into());
        }
        self.run_for(Duration::from_secs(2))?;
        self.settle()
    }

    /// Gives the cluster time to become whole without the replicas that `victim` has lost for good.
    pub(crate) fn recover(&mut self, victim: Option<NodeId>) -> Result<(), Violation> {
        if victim.is_some() && !self.run_until(TRUST_AFTER, |simulation| simulation.is_whole())? {
            self.end_permitted_waits(victim)?;
        }
        Ok(())
    }

    /// Like [`Self::demand_within`], but the time starts again whenever it ends in a wait that C9 permits.
    pub(crate) fn demand_with_operator(
        &mut self,
        timeout: Duration,
        awaited: &'static str,
        mut holds: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), Violation> {
        self.with_operator(|simulation| simulation.demand_within(timeout, awaited, &mut holds))
    }

    /// Makes a demand again whenever it ends in a wait that C9 permits.
    pub(crate) fn with_operator(
        &mut self,
        mut demand: impl FnMut(&mut Self) -> Result<(), Violation>,
    ) -> Result<(), Violation> {
        for _ in 0..MOST_VISITS {
            match demand(self) {
                Err(Violation::Stuck { .. }) if self.end_permitted_waits(self.broken)? => {}
                outcome => return outcome,
            }
        }
        demand(self)
    }

    /// Returns whether there were any. While requests wait, only their chunks count.
    pub(crate) fn end_permitted_waits(&mut self, missing: Option<NodeId>) -> Result<bool, Violation> {
        let (mut untrusted_replicas, stalled) =
            (self.untrusted_replicas_beside(missing), self.stalled_chunks());
        untrusted_replicas.retain(|it| {
            Some(it.replica.node) != self.restored && (stalled.is_empty() || stalled.contains(&it.chunk))
        });
        // A vouch, `status` and a trust all need a manager (C12).
        let needs_manager = |chunk: &ChunkId| {
            untrusted_replicas.iter().any(|it| it.chunk == *chunk && !self.has_had_vouch(it))
        };
        if self.control.cluster.is_none() && !stalled.is_empty() && stalled.iter().all(needs_manager) {
            count("limit of C9: an untrusted replica waited for a manager", 1);
            self.cure(Fault::StopManager, NodeId(1));
            return Ok(true);
        }
        // Trust is given to a whole node, so it would hide a vouch that fails in another of its chunks.
        let awaits_vouch =
            |it: &&ReplicaReport| stalled.contains(&it.chunk) && self.must_owner_vouch(it.chunk);
        let spared =
            BTreeSet::from_iter(untrusted_replicas.iter().filter(awaits_vouch).map(|it| it.replica.node));
        untrusted_replicas.retain(|it| {
            let node = it.replica.node;
            !self.must_owner_vouch(it.chunk) && !spared.contains(&node) && self.is_trust_advised(node)
        });
        if untrusted_replicas.is_empty() {
            return Ok(false);
        }
        count("limit of C9: no owner could vouch for an untrusted replica", 1);
        self.trust(untrusted_replicas).map(|()| true)
    }

    /// Those that some gateway has long waited for.
    pub(crate) fn stalled_chunks(&self) -> BTreeSet<ChunkId> {
        self.gateways.iter().flat_map(|gateway| gateway.stalled_chunks(self.now())).collect()
    }

    fn is_trust_advised(&self, node: NodeId) -> bool {
        let Some(cluster) = &self.control.cluster else { return false };
        let status = cluster.status(self.now(), String::new());
        let quoted = status.problems.iter().flat_map(|problem| problem.split('`'));
        let arguments = quoted.filter_map(|it| it.strip_prefix("parvol node trust "));
        let mut named = arguments.filter(|it| !it.starts_with("--without")).flat_map(|it| it.split(' '));
        status.waiting.iter().any(|awaited| awaited.untrusted.contains(&node))
            || named.any(|id| id == ANY_NODE || id == node.to_string())
    }

    /// Runs `parvol node trust` on the nodes of these replicas, which needs a manager.
    pub(crate) fn trust(&mut self, untrusted_replicas: Vec<ReplicaReport>) -> Result<(), Violation> {
        self.cure(Fault::StopManager, NodeId(1));
        let nodes = BTreeSet::from_iter(untrusted_replicas.iter().map(|untrusted| untrusted.replica.node));
        nodes.into_iter().try_for_each(|node| self.trust_node(node))
    }

    /// Runs `parvol node trust` until the manager takes it.
    pub fn trust_node(&mut self, node: NodeId) -> Result<(), Violation> {
        count("disks that the operator trusted", 1);
        self.demand_within(TIMEOUT, "`node trust` to work", |simulation| {
            let now = simulation.now();
            let replicas = simulation.report(node).map(|report| report.replicas).unwrap_or_default();
            let trust = |cluster: &Cluster| match cluster.trust_new_disk(now, node) {
                Err(Rejection::MoveMayHaveEnded { .. }) => cluster.accept_loss(now, node),
                outcome => outcome,
            };
            if simulation.control.cluster.as_ref().is_some_and(|cluster| trust(cluster).is_ok()) {
                simulation.control.decide(|cluster| Ok(cluster.reserve_periods(now, node)));
            }
            simulation.control.trust(trust)
                // What a sound disk has dropped was torn, or is held elsewhere, so every write is still owed.
                && (replicas.iter().all(|it| !it.marks.may_have_forgotten)
                    || simulation.control.decide(|cluster| cluster.accept_loss(now, node)).is_some())
        })
    }

    /// The untrusted voters of the chunks that lack another voter: one on `missing`, or one that its node does not hold.
    pub(crate) fn untrusted_replicas_beside(&self, missing: Option<NodeId>) -> Vec<ReplicaReport> {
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
                it.untrusted && Some(it.replica.node) != missing && voters().any(|&id| id == it.replica)
            };
            let is_gone = |voter: &ReplicaId| {
                self.machines[voter.node.0 as usize - 1].running.is_some()
                    && replicas.iter().all(|it| it.replica != *voter)
            };
            if voters().any(|voter| Some(voter.node) == missing || is_gone(voter)) {
                untrusted_replicas.extend(replicas.iter().filter(is_untrusted_voter).cloned());
            }
        }
        untrusted_replicas
    }

    /// Whether an untrusted voter holds a vouch, or has seen an election follow one.
    fn has_had_vouch(&self, untrusted: &ReplicaReport) -> bool {
        let Some(group) = self.group(untrusted.replica.node, untrusted.chunk) else { return false };
        let members = &group.chunk_state().members;
        // It counts itself in a bare majority only while it holds a vouch.
        let holds_one = members.has_voter(untrusted.replica)
            && members.voters.iter().all(|absent| group.has_quorum(|node| node != absent.node));
        let last = self.control.vouches.get(&untrusted.chunk);
        holds_one
            || last.is_some_and(|(term, named)| {
                group.term() > *term && named.contains(&group.identity().incarnation)
            })
    }

    fn must_owner_vouch(&self, chunk: ChunkId) -> bool {
        let owner = self.gateways.iter().rfind(|gateway| gateway.id == chunk.volume);
        owner.is_some_and(|it| it.must_vouch_for(chunk)) && self.control.cluster.is_some()
    }
}
