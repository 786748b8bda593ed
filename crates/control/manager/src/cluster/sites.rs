//! What placement knows of one node.

use parvol_api::{AdminState, Reserve};
use parvol_types::limits::max_replicas;
use parvol_types::{ChunkId, DiskId, NodeId, ReplicaId, ServerId, Time, TrustId};

use super::Cluster;
use super::records::Member;
use super::space::Space;

/// A node, as placement sees it. Its counts include what the decision in hand has added.
#[derive(Debug)]
pub(super) struct Site {
    pub id: NodeId,
    pub disk: DiskId,
    trust: TrustId,
    pub host: usize,
    pub server: Option<ServerId>,
    pub rack: usize,
    pub cell: u32,
    pub capacity_bytes: u64,
    max_replicas: usize,
    pub serves: bool,
    /// Whether it serves and has not been down for so long that it is written off.
    pub counts: bool,
    pub up: bool,
    pub in_maintenance: bool,
    pub full: bool,
    pub failing: bool,
    /// Whether it is failing, and not yet due for a trial.
    pub avoided: bool,
    /// Whether it is due for an urgent trial, and no replica is moving to it already.
    awaits_urgent_trial: bool,
    pub space: Space,
    reserve: Reserve,
    /// Replicas count alike whatever they hold. Volumes are thin, so an empty one may yet fill, and a
    /// volume of small chunks must spread as widely as any other.
    pub load: usize,
    pub preferred: usize,
    pub sending: usize,
    pub receiving: usize,
    /// Those of `receiving` that replace a sound replica on a node that serves. Repair does not wait for them.
    pub balancing: usize,
}

impl Site {
    pub fn new(cluster: &Cluster, now: Time, id: NodeId) -> Self {
        let mut site = Self::as_reported(cluster, now, id);
        site.count_own_replicas(cluster, now);
        cluster.index.on(id).moving.iter().for_each(|&chunk| site.count_move(cluster, now, chunk));
        site
    }

    /// Without the copies and removals that are under way, and so without a look at any chunk.
    pub fn as_reported(cluster: &Cluster, now: Time, id: NodeId) -> Self {
        let node = &cluster.nodes[&id];
        let (record, live) = (&node.record, node.live(now));
        Self {
            id,
            disk: record.disk,
            trust: record.trust,
            host: node.host,
            server: node.server(),
            rack: node.rack,
            cell: record.cell,
            capacity_bytes: record.capacity_bytes,
            max_replicas: max_replicas(record.capacity_bytes, cluster.policy.capacity_per_replica_bytes),
            serves: record.admin_state == AdminState::Serve,
            counts: record.admin_state == AdminState::Serve && !cluster.is_dead(now, node),
            up: live.is_some(),
            in_maintenance: node.maintenance_until.is_some(),
            full: node.is_full(now),
            failing: node.is_failing(),
            avoided: node.is_avoided(),
            awaits_urgent_trial: node.is_due_for_urgent_trial(),
            space: live.map(|heard| Space::of(&heard.report)).unwrap_or_default(),
            reserve: record.reserve,
            load: node.load(),
            preferred: node.preferred,
            sending: 0,
            receiving: 0,
            balancing: 0,
        }
    }

    /// Counts what the node is about to destroy and, if it is full, what it has had no room for.
    fn count_own_replicas(&mut self, cluster: &Cluster, now: Time) {
        let node = &cluster.nodes[&self.id];
        let Some(heard) = node.live(now) else { return };
        heard.doomed.iter().for_each(|key| self.space.release(heard.replicas[key].data_bytes));
        if self.full {
            for &chunk in node.chunks.keys() {
                let mut target = cluster.chunk(chunk).target.iter();
                let own = target.find(|member| member.replica.node == self.id && !cluster.is_lost(member));
                self.space.expect(own.map_or(0, |member| cluster.missing_bytes(now, chunk, member)));
            }
        }
    }

    /// Counts the node's part in a move: as the new member, the leader, or a member that leaves.
    fn count_move(&mut self, cluster: &Cluster, now: Time, chunk: ChunkId) {
        let record = cluster.chunk(chunk);
        let joiner = record.newest();
        let is_joining = joiner.replica.node == self.id;
        if is_joining {
            self.awaits_urgent_trial = false;
            // A full node has counted this already.
            if !self.full && !cluster.is_lost(joiner) {
                self.space.expect(cluster.missing_bytes(now, chunk, joiner));
            }
        }
        // A copy that cannot proceed holds up no other.
        if let Some(serving) = cluster.serving(now, chunk, record)
            && Self::as_reported(cluster, now, joiner.replica.node).works()
            && !cluster.is_lost(joiner)
            && !record.target.iter().any(|member| serving.has_dropped(record, member))
            && !cluster.is_stuck(now, chunk, serving, joiner)
        {
            let is_sound = |member: &Member| {
                cluster.nodes[&member.replica.node].record.admin_state == AdminState::Serve
                    && serving.report.in_sync.contains(&member.replica)
            };
            self.sending += usize::from(serving.leader == self.id);
            self.receiving += usize::from(is_joining);
            self.balancing += usize::from(is_joining && record.leaving.iter().all(is_sound));
            for member in record.leaving.iter().filter(|member| member.replica.node == self.id) {
                self.space.release(cluster.held_bytes(now, chunk, member));
            }
        }
    }

    /// `count` for each byte of capacity.
    pub fn share(&self, count: usize) -> f64 {
        count as f64 / self.capacity_bytes as f64
    }

    /// The copies that it receives for repairs and drains.
    pub fn repairing(&self) -> usize {
        self.receiving - self.balancing
    }

    /// Whether it could take a replica, leaving aside how well it has worked.
    pub fn is_open(&self) -> bool {
        self.serves && self.up && !self.full
    }

    /// Whether it should lead nothing that another node can.
    pub fn sheds_leaders(&self) -> bool {
        self.full || !self.serves || self.in_maintenance
    }

    pub fn is_welcoming(&self) -> bool {
        self.works() && !self.in_maintenance
    }

    /// Whether a copy to it gets on.
    fn works(&self) -> bool {
        self.is_open() && !self.avoided
    }

    /// Whether it has as many replicas as its capacity and its event loop allow.
    pub fn is_at_replica_limit(&self) -> bool {
        self.load >= self.max_replicas
    }

    /// Whether it takes replicas that could as well stay where they are. A reserve is not released for those.
    pub fn accepts_moves(&self) -> bool {
        !self.avoided && self.has_place_for_move()
    }

    /// Whether it is avoided, and takes one replica that must leave a full node all the same.
    pub fn accepts_urgent_trial(&self) -> bool {
        self.avoided && self.awaits_urgent_trial && self.receiving == 0 && self.has_place_for_move()
    }

    fn has_place_for_move(&self) -> bool {
        self.is_open() && !self.in_maintenance && self.reserve == Reserve::Held && !self.is_at_replica_limit()
    }

    pub fn member(&self, serial: u32) -> Member {
        Member { replica: ReplicaId { node: self.id, serial }, disk: self.disk, trust: self.trust }
    }
}
