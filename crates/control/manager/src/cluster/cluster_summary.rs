//! What can be said of the cluster without a walk over its chunks, and so every second.

use std::collections::BTreeMap;

use parvol_api::{AdminState, GatewayState, NodeState, Obstacle};
use parvol_types::control::NodeReport;
use parvol_types::{Epoch, NodeId, Time, VolumeId};

use super::Cluster;
use super::health::Assessment;
use super::nodes::{Hearing, Node};
use super::records::Member;
use crate::metrics::NodeFigures;

/// The cluster at one moment.
#[derive(Clone, Debug, Default)]
pub struct ClusterSummary {
    /// Every node, removed or not, and its last report if it is up. The report has no replicas.
    pub nodes: BTreeMap<NodeId, (NodeState, Option<NodeReport>)>,
    /// The nodes that keep writes which their chunks have lost, and the words that name those chunks.
    pub lost_writes: BTreeMap<NodeId, String>,
    /// The same for those that have dropped writes which a trust had left out.
    pub dropped_writes: BTreeMap<NodeId, String>,
    /// Every volume.
    pub volumes: BTreeMap<VolumeId, VolumeSummary>,
    /// What repair and balancing have before them.
    pub backlog: Backlog,
}

/// One volume.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VolumeSummary {
    /// Its name.
    pub name: String,
    /// Its size.
    pub size_bytes: u64,
    /// The epoch of its latest owner.
    pub epoch: Epoch,
    /// Its owner, if it is attached.
    pub owner: Option<String>,
    /// What that owner's reports show.
    pub gateway: Option<GatewayState>,
}

/// The replicas that have yet to be placed anew.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Backlog {
    /// How many there are.
    pub replicas: usize,
    /// How many of them no copy has been begun for.
    pub unbegun: usize,
    /// What a replica holds on average.
    pub replica_bytes: u64,
    /// How many moves this manager has seen end.
    pub moved: usize,
    /// What keeps the work from finishing, catching up included.
    pub blocked: Option<Obstacle>,
}

impl Cluster {
    /// The cluster at this moment.
    pub fn cluster_summary(&self, now: Time) -> ClusterSummary {
        let assessment = Assessment::new(self, now);
        let node = |id, node: &Node| {
            (assessment.node_state(id, node), node.live(now).map(|heard| heard.report.clone()))
        };
        let volumes = self.volumes.keys().map(|&id| {
            let record = self.with_reported_owner(id);
            let (name, owner) = (record.name, record.owner.map(|owner| owner.name));
            let gateway = self.gateway(now, id).map(|(state, _)| state);
            (id, VolumeSummary { name, size_bytes: record.size_bytes, epoch: record.epoch, owner, gateway })
        });
        ClusterSummary {
            nodes: self.nodes.iter().map(|(&id, each)| (id, node(id, each))).collect(),
            lost_writes: self.holders_of_lost_writes(now).collect(),
            dropped_writes: self.droppers_of_writes(now).collect(),
            volumes: volumes.collect(),
            backlog: self.backlog(now),
        }
    }

    /// What the nodes that are up would each tell Prometheus.
    pub fn node_figures(&self, now: Time) -> Vec<NodeFigures> {
        let live = self.nodes.values().filter_map(|node| node.live(now));
        let figures = |Hearing { report, replicas, .. }: &Hearing| NodeFigures {
            report: report.clone(),
            replicas: replicas.len(),
            leaders: replicas.leading(),
            untrusted_replicas: replicas.untrusted(),
        };
        live.map(figures).collect()
    }

    /// What repair and balancing have before them.
    pub fn backlog(&self, now: Time) -> Backlog {
        let is_leaving =
            |node: &Node| node.record.admin_state != AdminState::Serve || self.is_dead(now, node);
        let unwanted = |node: &Node| {
            node.lost() + if is_leaving(node) { node.load() } else { self.written_off_members(now, node) }
        };
        let moving = self.index.moving();
        let mut waiting = self.nodes.values().map(unwanted).sum();
        // Repair can leave nodes uneven for good, as racks demand, so only balancing goes by their shares.
        let is_sound =
            |member: &Member| !self.is_lost(member) && !is_leaving(&self.nodes[&member.replica.node]);
        let is_balancing = moving.iter().all(|&chunk| self.chunk(chunk).leaving.iter().all(is_sound));
        if waiting == 0 && !moving.is_empty() && is_balancing {
            waiting = self.shortfall(self.nodes.values().filter(|node| !is_leaving(node)));
        }
        let copying = moving.iter().filter_map(|&chunk| self.serving(now, chunk, self.chunk(chunk)));
        let begun = copying.filter(|serving| serving.report.copy_bytes_left > 0).count();
        let live = self.nodes.values().filter_map(|node| node.live(now));
        let (bytes, held) = live.fold((0u64, 0), |(bytes, held), heard| {
            (bytes.saturating_add(heard.report.used_bytes), held + heard.replicas.len())
        });
        let replicas = waiting + moving.len();
        let replica_bytes = bytes / held.saturating_sub(moving.len()).max(1) as u64;
        Backlog {
            replicas,
            unbegun: replicas - begun,
            replica_bytes,
            moved: self.moved,
            blocked: self.obstacle(now),
        }
    }

    /// How many replicas the nodes lack that have clearly less than their share.
    fn shortfall<'a>(&self, nodes: impl Iterator<Item = &'a Node> + Clone) -> usize {
        let load: usize = nodes.clone().map(Node::load).sum();
        let capacity: f64 = nodes.clone().map(|node| node.record.capacity_bytes as f64).sum();
        let share = |node: &Node| (load as f64 * node.record.capacity_bytes as f64 / capacity) as usize;
        let short = nodes.filter(|node| node.load() * 10 < share(node) * 9);
        short.map(|node| share(node) - node.load()).sum()
    }
}
