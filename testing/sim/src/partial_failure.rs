//! One fault that lasts, on a node that still reports or on disks that still work (C7, C13).
//!
//! Every chunk keeps a sound majority. So while the fault lasts, each request must be answered within
//! seconds, and each chunk must return to three copies if there is a node to hold the third.

use std::time::Duration;

use parvol_client::Request;
use parvol_types::control::ReplicaReport;
use parvol_types::limits::{KIB, MIB, REPLICAS};
use parvol_types::{NodeId, Range, Time, VolumeId};
use rand::Rng as _;
use rand::seq::SliceRandom;

use crate::filling::cut;
use crate::plan::one_of;
use crate::recorder::count;
use crate::{Fault, Simulation, Violation};

/// Long enough for a node that has lost the lead to be offered it again.
const LASTS_AT_LEAST: Duration = Duration::from_secs(12);
const PAGE_BYTES: u64 = 16 * KIB;
/// Each of two volumes keeps this much in flight, which is all that a node will queue.
const SATURATING: Greed = Greed { reads: false, request_bytes: MIB, depth: 32 };
const GREEDS: [Greed; 3] = [
    Greed { reads: true, request_bytes: MIB, depth: 64 },
    Greed { reads: false, request_bytes: MIB, depth: 64 },
    Greed { reads: false, request_bytes: 8 * KIB, depth: 512 },
];
/// What they overwrite. It lies outside the arenas.
const LOAD_RANGE: Range = Range::new(24 * MIB, 8 * MIB);

/// A fault that a run begins with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum PartialFailure {
    /// One node's reads never finish.
    HungReads,
    /// One node's disk finishes nothing.
    HungDisk,
    /// Large packets are lost between one node and all other hosts, or only the gateways.
    WrongMtu,
    /// Nobody can reach one node's port.
    BlockedPort,
    /// One node cannot send to, or cannot hear, one or all of the others, while another node is drained.
    CutDuringMove,
    /// Every disk is slow, two volumes saturate them, and one node is killed.
    SaturatedDisks,
    /// One node's process is stopped again and again.
    StutteringNode,
    /// Every disk is slow, and another volume saturates them with large reads, large writes or small writes (C24).
    GreedyNeighbour,
}

impl PartialFailure {
    /// Every kind.
    pub const ALL: [Self; 8] = [
        Self::HungReads,
        Self::HungDisk,
        Self::WrongMtu,
        Self::BlockedPort,
        Self::CutDuringMove,
        Self::SaturatedDisks,
        Self::StutteringNode,
        Self::GreedyNeighbour,
    ];

    pub(crate) fn is_crowding(self) -> bool {
        matches!(self, Self::StutteringNode | Self::GreedyNeighbour)
    }
}

/// A partial failure under way.
struct Outage {
    /// The node whose replicas are of no use, unless some other node can still work with them.
    useless: Option<NodeId>,
    /// How many nodes can take a replica.
    usable_nodes: usize,
    /// The volumes whose every chunk is asked.
    probed: Vec<VolumeId>,
    loads: Vec<Load>,
}

/// What a load keeps in flight.
#[derive(Clone, Copy)]
struct Greed {
    reads: bool,
    request_bytes: u64,
    depth: usize,
}

/// A volume that saturates the disks.
struct Load {
    volume: VolumeId,
    greed: Greed,
    answers: u64,
    answered_at: Time,
}

impl Simulation {
    /// Plays one partial failure in a cluster that has had no fault, then heals it and audits.
    pub(crate) fn endure(&mut self, failure: PartialFailure) -> Result<(), Violation> {
        // The new owners have no I/O timeout, which would hide a stall.
        self.replace_owners()?;
        self.volumes().into_iter().for_each(|volume| self.ask_every_chunk(volume, true));
        self.burst(100);
        self.demand_answers()?;
        self.demand("three voters for every chunk", |simulation| simulation.is_whole())?;
        let pause = one_of(&mut self.rng, [Duration::ZERO, Duration::from_secs(5)]);
        self.run_for(pause)?;

        let mut outage = self.begin(failure)?;
        let (began, repair_time) =
            (self.now(), self.plan.policy.repair_wait + self.time_to_move_every_chunk());
        // A client that waits for a read may never write again.
        let mut writes = self.rng.random();
        loop {
            self.demand_prompt_answers(&mut outage, writes)?;
            writes = true;
            let lasted = self.now() - began;
            if outage.usable_nodes >= REPLICAS && !self.has_three_copies_without(outage.useless) {
                if lasted >= repair_time {
                    return Err(self.stuck("three copies while a node fails in part"));
                }
            } else if lasted >= LASTS_AT_LEAST {
                break;
            }
            if let Some(node) = outage.useless.filter(|_| failure == PartialFailure::HungReads) {
                // Only a read can show that reads hang.
                self.inflict(Fault::Inspect, node);
            }
            let pause = self.rng.random_range(Duration::ZERO..Duration::from_secs(2));
            self.run_under_load(&mut outage, pause, |_| false)?;
        }
        count(&format!("partial failures: {failure:?}"), 1);
        outage.loads.iter().for_each(|load| self.delete(load.volume));
        self.heal()?;
        self.audit()
    }

    fn begin(&mut self, failure: PartialFailure) -> Result<Outage, Violation> {
        let mut nodes: Vec<NodeId> = self.machines.iter().map(|machine| machine.id).collect();
        nodes.shuffle(&mut self.rng);
        let (node, usable_nodes) = (nodes[0], nodes.len() - 1);
        let mut outage =
            Outage { useless: Some(node), usable_nodes, probed: self.volumes(), loads: Vec::new() };
        match failure {
            PartialFailure::HungReads => self.inflict(Fault::HangReads, node),
            PartialFailure::HungDisk => self.inflict(Fault::StallDisk, node),
            PartialFailure::BlockedPort => self.inflict(Fault::BlockPort, node),
            PartialFailure::WrongMtu => {
                let (outbound, inbound) = one_of(&mut self.rng, [(true, false), (false, true), (true, true)]);
                let spares_nodes = self.rng.random_ratio(1, 4);
                // A node that can receive large packets from its peers is a good follower.
                outage.useless.take_if(|_| spares_nodes || !inbound);
                self.drop_large_packets(node, outbound, inbound);
                for &other in nodes[1..].iter().filter(|_| spares_nodes) {
                    self.host(node).reconnect_to(&self.host(other));
                    self.host(other).reconnect_to(&self.host(node));
                }
            }
            PartialFailure::CutDuringMove => {
                let is_from_all = self.cut_during_a_move(node, &nodes[1..])?;
                outage.useless.take_if(|_| !is_from_all);
                outage.usable_nodes -= 1;
            }
            PartialFailure::SaturatedDisks => {
                self.saturate_disks(&mut outage, &[SATURATING; 2])?;
                self.inflict(Fault::Kill, node);
            }
            PartialFailure::StutteringNode => {
                (outage.useless, outage.usable_nodes) = (None, nodes.len());
                self.inflict(Fault::Stutter, node);
            }
            PartialFailure::GreedyNeighbour => {
                (outage.useless, outage.usable_nodes) = (None, nodes.len());
                let greed = one_of(&mut self.rng, GREEDS);
                self.saturate_disks(&mut outage, &[greed])?;
            }
        }
        Ok(outage)
    }

    /// Drains the first of `others`. Returns whether `node` is cut off from all of them.
    fn cut_during_a_move(&mut self, node: NodeId, others: &[NodeId]) -> Result<bool, Violation> {
        self.inflict(Fault::Drain, others[0]);
        self.burst(60);
        let has_learner = |report: ReplicaReport| report.leading.is_some_and(|it| !it.learners.is_empty());
        let most = self.rng.random_range(Duration::ZERO..Duration::from_secs(2));
        self.run_until(most, |simulation| simulation.groups().into_values().flatten().any(has_learner))?;

        let (is_from_all, is_outbound): (bool, bool) = self.rng.random();
        let cut_off = if is_from_all { others } else { &others[self.rng.random_range(0..2)..][..1] };
        tracing::trace!(%node, ?cut_off, is_outbound, "a link is cut one way");
        for &other in cut_off {
            let (from, to) = if is_outbound { (node, other) } else { (other, node) };
            self.host(from).cut_to(&self.host(to));
        }
        Ok(is_from_all)
    }

    fn saturate_disks(&mut self, outage: &mut Outage, greeds: &[Greed]) -> Result<(), Violation> {
        for &greed in greeds {
            let volume = self.create_volume(1).expect("the manager is up");
            self.detach(volume);
            self.demand("an attachment", |simulation| simulation.attach(volume, None).is_some())?;
            self.owner(volume).set_depth(greed.depth);
            // What was never written is read without the disk.
            self.owner(volume).writes.extend(cut(LOAD_RANGE, MIB).filter(|_| greed.reads));
            outage.loads.push(Load { volume, greed, answers: 0, answered_at: self.now() });
        }
        self.demand_answers()?;
        for machine in &self.machines {
            machine.drive.set_bytes_per_second(Some(one_of(&mut self.rng, [8, 10, 10]) * MIB));
        }
        self.run_under_load(outage, Duration::from_secs(5), |_| false).map(drop)
    }

    fn demand_prompt_answers(&mut self, outage: &mut Outage, writes: bool) -> Result<(), Violation> {
        let probed = outage.probed.clone();
        for &volume in &probed {
            self.ask_every_chunk(volume, writes);
            // The workload's largest requests would take a saturated disk too long.
            self.owner(volume).appetite = if writes && outage.loads.is_empty() { 10 } else { 0 };
        }
        let is_answered = |simulation: &mut Self| probed.iter().all(|&it| simulation.owner(it).is_idle());
        let is_prompt = self.run_under_load(outage, self.plan.answer_within(), is_answered)?;
        if is_prompt { Ok(()) } else { Err(self.stuck("answers while a node fails in part")) }
    }

    /// Reads the first page of every chunk, and writes it too if it `writes`.
    pub(crate) fn ask_every_chunk(&mut self, volume: VolumeId, writes: bool) {
        let chunk_bytes = self.plan.workload.chunk_bytes as usize;
        let owner = self.owner(volume);
        let pages = (0..owner.size_bytes()).step_by(chunk_bytes).map(|start| Range::new(start, PAGE_BYTES));
        owner.script.extend(pages.clone().map(Request::Read));
        owner.writes.extend(pages.filter(|_| writes));
    }

    /// Like [`Self::run_until`], while each load stays at its depth and must go on being answered.
    fn run_under_load(
        &mut self,
        outage: &mut Outage,
        most: Duration,
        mut holds: impl FnMut(&mut Self) -> bool,
    ) -> Result<bool, Violation> {
        let mut is_starved = false;
        let has_held = self.run_until(most, |simulation| {
            is_starved = !outage.loads.iter_mut().all(|load| simulation.feed(load));
            is_starved || holds(simulation)
        })?;
        if is_starved { Err(self.stuck("answers while a node fails in part")) } else { Ok(has_held) }
    }

    /// Returns whether the load has been answered lately.
    fn feed(&mut self, load: &mut Load) -> bool {
        let (now, owner) = (self.now(), self.owner(load.volume));
        let Greed { reads, request_bytes, depth } = load.greed;
        while owner.writes.len() + owner.script.len() < depth {
            let ranges = cut(LOAD_RANGE, request_bytes);
            if reads { owner.script.extend(ranges.map(Request::Read)) } else { owner.writes.extend(ranges) }
        }
        if std::mem::replace(&mut load.answers, owner.requests_ended()) != load.answers {
            load.answered_at = now;
        }
        now - load.answered_at < self.plan.answer_within()
    }

    fn has_three_copies_without(&self, useless: Option<NodeId>) -> bool {
        let is_sound = |node: &NodeId| Some(*node) != useless;
        let has_three = |report: &ReplicaReport| {
            let in_sync = report.leading.iter().flat_map(|leader| &leader.in_sync);
            in_sync.map(|id| id.node).filter(is_sound).count() >= REPLICAS
        };
        self.groups().values().all(|group| group.iter().any(has_three))
    }
}
