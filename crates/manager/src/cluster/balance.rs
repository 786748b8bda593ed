//! Moves that nothing forces: onto new nodes, apart across racks, together into cells, and of leaders.
//!
//! Each move lowers a chunk's flaws, or leaves them alone and evens out two nodes, so balancing ends.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use parvol_types::limits::TRANSACTION_OPS;
use parvol_types::{ChunkId, NodeId, Time};

use super::groups::health;
use super::placement::{Flaws, Placer, Site, emptiest, flaws};
use super::records::Member;
use super::{Change, ChunkRecord, Cluster};
use crate::api::Health;

/// How much fuller than another a node must be before it gives that one anything.
const TOLERANCE: f64 = 1.04;

/// One transaction's worth of moves.
struct Balancer<'a> {
    cluster: &'a Cluster,
    now: Time,
    placer: Placer,
    /// A node with this many copies under way gets no more, which leaves the rest for repair.
    limit: usize,
    moves: BTreeMap<ChunkId, ChunkRecord>,
}

impl Cluster {
    /// The next steps of balancing. Ask when [`Self::repair`] has nothing to do and [`Self::stirs`] has
    /// risen: this walks every chunk.
    pub fn balance(&self, now: Time) -> Vec<Change> {
        let limit = self.policy.copies_per_node.div_ceil(2);
        let placer = Placer::new(self, now);
        let mut balancer = Balancer { cluster: self, now, placer, limit, moves: BTreeMap::new() };
        if self.policy.rebalance {
            balancer.even_out_replicas();
            balancer.mend_places();
        }
        balancer.even_out_leaders();
        balancer.moves.into_iter().map(|(chunk, record)| Change::Chunk(chunk, record)).collect()
    }
}

impl Balancer<'_> {
    fn even_out_replicas(&mut self) {
        let mut givers: Vec<&Site> = self.placer.sites.iter().collect();
        givers.sort_by_key(|site| Reverse(site.share(site.load).to_bits()));
        for giver in givers.into_iter().map(|site| site.id).collect::<Vec<_>>() {
            if let Some((chunk, member, from, to)) = self.gift_of(giver) {
                self.start(chunk, &member, from, to);
            }
        }
    }

    /// A replica that this node could give to an emptier one of its cell.
    fn gift_of(&self, giver: NodeId) -> Option<(ChunkId, Member, NodeId, NodeId)> {
        let giver = &self.placer[giver];
        let emptier = |site: &&Site| site.share(site.load + 1) * TOLERANCE < giver.share(giver.load);
        let takers: Vec<_> = self.placer.cell(giver.cell).filter(emptier).filter(|s| self.can_take(s)).collect();
        if takers.is_empty() {
            return None;
        }
        self.cluster.nodes[&giver.id].chunks.iter().find_map(|&chunk| {
            let record = self.cluster.chunk(chunk);
            let member = record.target.iter().find(|member| member.replica.node == giver.id)?;
            let company = self.placer.company(record, member);
            let fits = |site: &&Site| {
                self.placer.may_join(site, &company) && flaws(site, &company) <= flaws(giver, &company).of_place()
            };
            let to = emptiest(chunk, takers.iter().copied().filter(fits))?.id;
            Some((chunk, *member, self.source(chunk, record)?, to))
        })
    }

    /// Moves replicas that share a rack or straddle cells, once there is somewhere better.
    fn mend_places(&mut self) {
        let cluster = self.cluster;
        // With the same company and the same flaws, the answer would be the same.
        let mut hopeless = BTreeMap::<Vec<NodeId>, Flaws>::new();
        for (chunk, record) in cluster.chunks() {
            let flaws_of = |member: &Member| {
                flaws(&self.placer[member.replica.node], &self.placer.company(record, member)).of_place()
            };
            let (worst, member) = record.target.iter().map(|m| (flaws_of(m), m)).max_by_key(|(f, _)| *f).unzip();
            let (Some(worst), Some(member)) = (worst.filter(|&f| f != Flaws::default()), member) else { continue };
            let company = self.placer.company(record, member);
            let key: Vec<_> = company.iter().map(|site| site.id).collect();
            if hopeless.get(&key) == Some(&worst) {
                continue;
            }
            let Some(from) = self.source(chunk, record) else { continue };
            let fittest = self.placer.fittest(&company, Site::is_welcoming);
            let better = fittest.into_iter().filter(|site| flaws(site, &company) < worst && self.can_take(site));
            match emptiest(chunk, better) {
                Some(to) => self.start(chunk, member, from, to.id),
                None => drop(hopeless.insert(key, worst)),
            }
        }
    }

    fn even_out_leaders(&mut self) {
        let cluster = self.cluster;
        for (chunk, record) in cluster.chunks() {
            let giver = &self.placer[record.preferred_leader.node];
            let burden = |member: &&Member| {
                let site = &self.placer[member.replica.node];
                site.share(site.preferred + 1).to_bits()
            };
            let welcoming = |member: &&Member| self.placer[member.replica.node].is_welcoming();
            let Some(heir) = record.target.iter().filter(welcoming).min_by_key(burden) else { continue };
            if f64::from_bits(burden(&heir)) * TOLERANCE < giver.share(giver.preferred)
                && self.leader_at_rest(chunk, record).is_some()
            {
                self.placer.site_mut(record.preferred_leader.node).preferred -= 1;
                self.placer.site_mut(heir.replica.node).preferred += 1;
                self.moves.insert(chunk, ChunkRecord { preferred_leader: heir.replica, ..record.clone() });
            }
        }
    }

    fn can_take(&self, site: &Site) -> bool {
        site.is_welcoming() && site.receiving < self.limit
    }

    /// The leader of a chunk that is healthy and otherwise left alone, while the transaction has room.
    fn leader_at_rest(&self, chunk: ChunkId, record: &ChunkRecord) -> Option<NodeId> {
        if self.moves.len() == TRANSACTION_OPS || self.moves.contains_key(&chunk) || !record.leaving.is_empty() {
            return None;
        }
        let serving = self.cluster.serving(self.now, chunk, record);
        Some(serving.filter(|_| health(serving) == Health::Ok)?.leader)
    }

    /// The node that would send a copy of the chunk, if it can now.
    fn source(&self, chunk: ChunkId, record: &ChunkRecord) -> Option<NodeId> {
        self.leader_at_rest(chunk, record).filter(|&leader| self.placer[leader].sending < self.limit)
    }

    fn start(&mut self, chunk: ChunkId, old: &Member, from: NodeId, to: NodeId) {
        let next = self.placer.replace(self.cluster.chunk(chunk), old, from, to);
        self.moves.insert(chunk, next);
    }
}
