//! Moves that nothing forces: apart across racks, onto emptier nodes and cells, and of leaders.
//!
//! A chunk's *home* is the cell of its newest member. One move to another cell changes its home, and its
//! other replicas follow.
//!
//! While the data stays the same, balancing ends. Each move lowers one of these and raises none before it:
//! 1. the replicas of one chunk that share a host or a rack;
//! 2. the fill of the nodes that are nearly full, the fullest first;
//! 3. the unevenness of the cells, by their chunks;
//! 4. the replicas outside their home;
//! 5. the fill of the nodes that are above [`HIGH_FILL`](super::space::HIGH_FILL), the fullest first;
//! 6. the unevenness of the nodes, by their replicas.

mod bytes;

use std::cmp::Reverse;
use std::collections::BTreeMap;

use parvol_types::control::ReplicaReport;
use parvol_types::limits::{REPLICAS, TRANSACTION_OPS};
use parvol_types::{ChunkId, NodeId, Time};

use super::groups::Serving;
use super::placement::{Placer, Site, crowding};
use super::records::Member;
use super::space::{LOW_FILL, MOST_FILL, NEARLY_FULL};
use super::{Change, ChunkRecord, Cluster};

/// How much fuller than another a node must be before it gives that one anything.
const TOLERANCE: f64 = 1.04;
/// The same for cells. It is more than the loss of one node makes, since a chunk takes three moves.
const CELL_TOLERANCE: f64 = 1.08;
/// A node that no repair needs takes this many times `copies_per_node`. It is usually a new one with no load, while
/// each of its senders has clients to spare.
const FAN_IN: usize = 2;

/// One transaction's worth of moves.
struct Balancer<'a> {
    cluster: &'a Cluster,
    now: Time,
    placer: Placer,
    /// The most copies that a node sends, or receives beside a repair, which leaves the rest for repair.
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
        balancer.even_out_bytes();
        balancer.spread_over_hosts_and_racks();
        if self.policy.rebalance {
            balancer.gather_into_cells();
            balancer.even_out_nodes();
            balancer.even_out_cells();
        }
        balancer.even_out_leaders();
        balancer.moves.into_iter().map(|(chunk, record)| Change::Chunk(chunk, record)).collect()
    }
}

/// A replica, the node that would send a copy, the node that would receive it, and its size.
struct Move {
    chunk: ChunkId,
    old: Member,
    from: NodeId,
    to: NodeId,
    bytes: u64,
}

impl Balancer<'_> {
    fn spread_over_hosts_and_racks(&mut self) {
        // With two racks every chunk is crowded, and asking once for each pair of nodes is enough.
        // This holds the least size for which each has found no place.
        let mut hopeless = BTreeMap::new();
        for (chunk, record) in self.cluster.chunks() {
            let crowded = record.target.iter().map(|member| {
                let company = self.placer.company(record, member);
                (crowding(&self.placer[member.replica.node], &company), member, company)
            });
            let Some((worst, &old, company)) = crowded.max_by_key(|each| each.0) else { continue };
            let case = || (company.iter().map(|site| site.id).collect::<Vec<_>>(), worst);
            let (on_its_host, in_its_rack) = worst;
            if on_its_host == 0 && (in_its_rack == 0 || !self.cluster.policy.rebalance) {
                continue;
            }
            let bytes = self.cluster.data_bytes(self.now, chunk, record);
            if hopeless.get(&case()).is_some_and(|&least| bytes >= least) {
                continue;
            }
            let Some(from) = self.source(chunk, record) else { continue };
            let has_room = |site: &Site| site.accepts_moves() && site.space.has_room(bytes, MOST_FILL);
            let giver = &self.placer[old.replica.node];
            let fits = |site: &Site| has_room(site) && self.is_within_reach(giver, site, &company);
            let fittest = self.placer.fittest(&company, fits).into_iter();
            let takers = fittest.filter(|site| crowding(site, &company) < worst && self.can_take(site));
            match self.placer.emptiest(chunk, bytes, takers) {
                Some(to) => self.start(&Move { chunk, old, from, to: to.id, bytes }),
                None => _ = hopeless.insert(case(), bytes),
            }
        }
    }

    fn gather_into_cells(&mut self) {
        for (chunk, record) in self.cluster.chunks() {
            let Some(stray) = self.stray(record) else { continue };
            let bytes = self.cluster.data_bytes(self.now, chunk, record);
            let takers =
                self.placer.cell(self.home(record)).filter(|site| site.space.fill_with(bytes) <= NEARLY_FULL);
            if let Some(step) = self.propose(chunk, stray, bytes, takers) {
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
            // A node that is about to be full would soon have to hand over again.
            let has_room = |member: &&Member| {
                let site = &self.placer[member.replica.node];
                site.is_welcoming() && site.space.has_room(0, MOST_FILL)
            };
            let Some(heir) = record.target.iter().filter(has_room).min_by_key(burden) else { continue };
            let is_fairer = f64::from_bits(burden(&heir)) * TOLERANCE < giver.share(giver.preferred);
            let follows = |serving: Serving| serving.report.in_sync.contains(&heir.replica);
            // Only leaders send copies, so a node that is drained would otherwise send a third of its own.
            if ((giver.full || !giver.serves) && self.serving_at_rest(chunk, record).is_some_and(follows))
                || (is_fairer && self.leader_at_rest(chunk, record).is_some())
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
        let takers: Vec<_> =
            takers.filter(|site| self.can_take(site) && keeps_bytes_even(giver, site, 0)).collect();
        if takers.is_empty() || self.moves.len() == TRANSACTION_OPS {
            return None;
        }
        self.cluster.nodes[&giver.id].live(self.now)?.replicas.values().find_map(|held| {
            let is_harmless = |site: &&Site| keeps_bytes_even(giver, site, held.data_bytes);
            let mut takers = takers.iter().copied().filter(is_harmless).peekable();
            takers.peek()?;
            let (_, member) = self.targeted(held).filter(|(record, _)| self.stray(record).is_none())?;
            self.propose(held.chunk, member, held.data_bytes, takers)
        })
    }

    /// The chunk of a replica that a node reports, and its member, if the target names it.
    fn targeted(&self, held: &ReplicaReport) -> Option<(&ChunkRecord, &Member)> {
        let record = self.cluster.volumes.get(&held.chunk.volume)?.chunks.get(held.chunk.index as usize)?;
        Some((record, record.target.iter().find(|member| member.replica == held.replica)?))
    }

    /// A move of this replica to the emptiest of the takers that would be no more crowded.
    fn propose<'s>(
        &self,
        chunk: ChunkId,
        old: &Member,
        bytes: u64,
        takers: impl Iterator<Item = &'s Site>,
    ) -> Option<Move> {
        let record = self.cluster.chunk(chunk);
        let from = self.source(chunk, record)?;
        let company = self.placer.company(record, old);
        let giver = &self.placer[old.replica.node];
        let fits = |site: &&Site| self.can_take(site) && self.may_replace(giver, site, &company, bytes);
        let to = self.placer.emptiest(chunk, bytes, takers.filter(fits))?.id;
        Some(Move { chunk, old: *old, from, to, bytes })
    }

    /// Whether the taker has room for the giver's replica, and would be no more crowded beside the others.
    fn may_replace(&self, giver: &Site, taker: &Site, company: &[&Site], bytes: u64) -> bool {
        taker.space.has_room(bytes, MOST_FILL)
            && self.placer.may_join(taker, company)
            && crowding(taker, company) <= crowding(giver, company)
            && self.is_within_reach(giver, taker, company)
    }

    /// Whether the taker has no link in doubt to any node that may lead the chunk. A full giver cannot
    /// wait for the doubt to end.
    fn is_within_reach(&self, giver: &Site, taker: &Site, company: &[&Site]) -> bool {
        giver.full
            || !company.iter().chain([&giver]).any(|site| self.cluster.is_link_in_doubt(site.id, taker.id))
    }

    fn can_take(&self, site: &Site) -> bool {
        let limit = match site.repairing() {
            0 => FAN_IN.saturating_mul(self.cluster.policy.copies_per_node),
            _ => self.limit,
        };
        site.accepts_moves() && site.receiving < limit
    }

    /// The group of a chunk that serves and is otherwise left alone, while the transaction has room.
    fn serving_at_rest(&self, chunk: ChunkId, record: &ChunkRecord) -> Option<Serving<'_>> {
        let is_free =
            !self.moves.contains_key(&chunk) && record.leaving.is_empty() && self.cluster.may_retarget(chunk);
        (is_free && self.moves.len() < TRANSACTION_OPS)
            .then(|| self.cluster.serving(self.now, chunk, record))?
    }

    /// The leader of such a chunk, if all its replicas are in sync.
    fn leader_at_rest(&self, chunk: ChunkId, record: &ChunkRecord) -> Option<NodeId> {
        Some(self.serving_at_rest(chunk, record).filter(|serving| serving.in_sync >= REPLICAS)?.leader)
    }

    /// The node that would send a copy of the chunk, if it can now.
    fn source(&self, chunk: ChunkId, record: &ChunkRecord) -> Option<NodeId> {
        self.leader_at_rest(chunk, record).filter(|&leader| self.placer[leader].sending < self.limit)
    }

    fn start(&mut self, step: &Move) {
        let next =
            self.placer.replace(self.cluster.chunk(step.chunk), &step.old, step.from, step.to, step.bytes);
        self.placer.site_mut(step.to).balancing += 1;
        self.moves.insert(step.chunk, next);
    }
}

/// Whether a move for the sake of the counts would give balancing by bytes nothing to undo.
fn keeps_bytes_even(giver: &Site, taker: &Site, bytes: u64) -> bool {
    taker.space.fill_with(bytes) <= LOW_FILL.max(giver.space.fill_without(bytes))
}
