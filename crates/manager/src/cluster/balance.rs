//! Moves that nothing forces: apart across racks, onto emptier nodes and cells, and of leaders.
//!
//! A chunk's *home* is the cell of its newest member. One move to another cell changes its home, and its
//! other replicas follow. No move crowds a rack, and each of the others lowers a count of its own, so
//! balancing ends.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use parvol_types::limits::{REPLICAS, TRANSACTION_OPS};
use parvol_types::{ChunkId, NodeId, Time};

use super::groups::health;
use super::placement::{Placer, Site, crowding, emptiest};
use super::records::Member;
use super::{Change, ChunkRecord, Cluster};
use crate::api::Health;

/// How much fuller than another a node must be before it gives that one anything.
const TOLERANCE: f64 = 1.04;
/// The same for cells. It is more than the loss of one node makes, since a chunk takes three moves.
const CELL_TOLERANCE: f64 = 1.08;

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
            balancer.spread_over_racks();
            balancer.gather_into_cells();
            balancer.even_out_nodes();
            balancer.even_out_cells();
        }
        balancer.even_out_leaders();
        balancer.moves.into_iter().map(|(chunk, record)| Change::Chunk(chunk, record)).collect()
    }
}

/// A replica, the node that would send a copy, and the node that would receive it.
struct Move {
    chunk: ChunkId,
    old: Member,
    from: NodeId,
    to: NodeId,
}

impl Balancer<'_> {
    fn spread_over_racks(&mut self) {
        // With two racks every chunk is crowded, and asking once for each pair of nodes is enough.
        let mut hopeless = BTreeSet::new();
        for (chunk, record) in self.cluster.chunks() {
            let crowded = record.target.iter().map(|member| {
                let company = self.placer.company(record, member);
                (crowding(&self.placer[member.replica.node], &company), member, company)
            });
            let Some((worst, &old, company)) = crowded.max_by_key(|each| each.0) else { continue };
            let case = || (company.iter().map(|site| site.id).collect::<Vec<_>>(), worst);
            if worst == (0, 0) || hopeless.contains(&case()) {
                continue;
            }
            let Some(from) = self.source(chunk, record) else { continue };
            let fittest = self.placer.fittest(&company, Site::is_welcoming).into_iter();
            match emptiest(
                chunk,
                fittest.filter(|site| crowding(site, &company) < worst && self.can_take(site)),
            ) {
                Some(to) => self.start(&Move { chunk, old, from, to: to.id }),
                None => _ = hopeless.insert(case()),
            }
        }
    }

    fn gather_into_cells(&mut self) {
        for (chunk, record) in self.cluster.chunks() {
            let takers = || self.placer.cell(self.home(record));
            if let Some(step) = self.stray(record).and_then(|stray| self.propose(chunk, stray, takers())) {
                self.start(&step);
            }
        }
    }

    fn even_out_nodes(&mut self) {
        for giver in self.fullest_first() {
            let giver = &self.placer[giver];
            let emptier = |site: &&Site| site.share(site.load + 1) * TOLERANCE < giver.share(giver.load);
            if let Some(step) = self.gift(giver, self.placer.cell(giver.cell).filter(emptier)) {
                self.start(&step);
            }
        }
    }

    fn even_out_cells(&mut self) {
        let (mut chunks, mut capacity) = (BTreeMap::<u32, f64>::new(), BTreeMap::<u32, f64>::new());
        for site in self.placer.sites.iter().filter(|site| site.counts) {
            *capacity.entry(site.cell).or_default() += site.capacity_bytes as f64;
        }
        // Only a cell that can hold a whole chunk takes any.
        let roomy =
            |&cell: &u32| self.placer.cell(cell).filter(|site| site.is_welcoming()).count() >= REPLICAS;
        let takers: Vec<u32> = capacity.keys().copied().filter(roomy).collect();
        for (_, record) in self.cluster.chunks() {
            *chunks.entry(self.home(record)).or_default() += 1.0;
        }
        for giver in self.fullest_first() {
            let giver = &self.placer[giver];
            let share = |cell, more| (chunks.get(&cell).unwrap_or(&0.0) + more) / capacity[&cell];
            let Some(&taker) = takers.iter().min_by_key(|&&cell| share(cell, 1.0).to_bits()) else { return };
            if giver.counts
                && share(taker, 1.0) * CELL_TOLERANCE < share(giver.cell, 0.0)
                && let Some(step) = self.gift(giver, self.placer.cell(taker))
            {
                *chunks.entry(giver.cell).or_default() -= 1.0;
                *chunks.entry(taker).or_default() += 1.0;
                self.start(&step);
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

    fn fullest_first(&self) -> Vec<NodeId> {
        let mut sites: Vec<&Site> = self.placer.sites.iter().collect();
        sites.sort_by_key(|site| Reverse(site.share(site.load).to_bits()));
        sites.into_iter().map(|site| site.id).collect()
    }

    fn home(&self, record: &ChunkRecord) -> u32 {
        self.placer[record.newest().replica.node].cell
    }

    fn stray<'r>(&self, record: &'r ChunkRecord) -> Option<&'r Member> {
        record.target.iter().find(|member| self.placer[member.replica.node].cell != self.home(record))
    }

    /// A move of any of the giver's replicas, of a chunk that is all at home, to one of the takers.
    fn gift<'s>(&self, giver: &Site, takers: impl Iterator<Item = &'s Site>) -> Option<Move> {
        let takers: Vec<_> = takers.filter(|site| self.can_take(site)).collect();
        if takers.is_empty() || self.moves.len() == TRANSACTION_OPS {
            return None;
        }
        self.cluster.nodes[&giver.id].chunks.keys().find_map(|&chunk| {
            let record = Some(self.cluster.chunk(chunk)).filter(|record| self.stray(record).is_none())?;
            let member = record.target.iter().find(|member| member.replica.node == giver.id)?;
            self.propose(chunk, member, takers.iter().copied())
        })
    }

    /// A move of this replica to the emptiest of the takers that would be no more crowded.
    fn propose<'s>(
        &self,
        chunk: ChunkId,
        old: &Member,
        takers: impl Iterator<Item = &'s Site>,
    ) -> Option<Move> {
        let record = self.cluster.chunk(chunk);
        let from = self.source(chunk, record)?;
        let company = self.placer.company(record, old);
        let before = crowding(&self.placer[old.replica.node], &company);
        let fits = |site: &&Site| {
            self.can_take(site) && self.placer.may_join(site, &company) && crowding(site, &company) <= before
        };
        Some(Move { chunk, old: *old, from, to: emptiest(chunk, takers.filter(fits))?.id })
    }

    fn can_take(&self, site: &Site) -> bool {
        site.is_welcoming() && site.receiving < self.limit
    }

    /// The leader of a chunk that is healthy and otherwise left alone, while the transaction has room.
    fn leader_at_rest(&self, chunk: ChunkId, record: &ChunkRecord) -> Option<NodeId> {
        if self.moves.len() == TRANSACTION_OPS
            || self.moves.contains_key(&chunk)
            || !record.leaving.is_empty()
        {
            return None;
        }
        let serving = self.cluster.serving(self.now, chunk, record);
        Some(serving.filter(|_| health(serving) == Health::Ok)?.leader)
    }

    /// The node that would send a copy of the chunk, if it can now.
    fn source(&self, chunk: ChunkId, record: &ChunkRecord) -> Option<NodeId> {
        self.leader_at_rest(chunk, record).filter(|&leader| self.placer[leader].sending < self.limit)
    }

    fn start(&mut self, step: &Move) {
        let next = self.placer.replace(self.cluster.chunk(step.chunk), &step.old, step.from, step.to);
        self.moves.insert(step.chunk, next);
    }
}
