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
mod leaders;

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use parvol_types::limits::{REPLICAS, TRANSACTION_OPS};
use parvol_types::{ChunkId, NodeId, Time};

use super::groups::Serving;
use super::placement::{Placer, crowding};
use super::records::Member;
use super::replicas::ReplicaKey;
use super::sites::Site;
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
    placer: Placer<'a>,
    /// The most copies that a node sends, or receives beside a repair, which leaves the rest for repair.
    limit: usize,
    moves: BTreeMap<ChunkId, ChunkRecord>,
}

impl Cluster {
    /// The next steps of balancing anywhere, for when [`Self::repair`] has nothing to do. A [`Planner`](super::Planner)
    /// comes to the same steps, a few cells at a time.
    pub fn balance(&self, now: Time) -> Vec<Change> {
        let changes = self.balance_cells(now, self.cells.ids());
        if changes.is_empty() { self.balance_between_cells(now) } else { changes }
    }

    /// The moves off the nodes of these cells, of which it takes no more once the transaction is full.
    pub(super) fn balance_cells(&self, now: Time, mut cells: impl Iterator<Item = u32>) -> Vec<Change> {
        let mut balancer = Balancer::new(self, now);
        while !balancer.is_full()
            && let Some(cell) = cells.next()
        {
            let misplaced = self.cells.nodes(cell).flat_map(|node| &self.index.on(node).misplaced);
            let misplaced = BTreeSet::from_iter(misplaced.copied());
            balancer.even_out_bytes(cell);
            balancer.spread_over_hosts_and_racks(&misplaced);
            if self.policy.rebalance {
                balancer.gather_into_cells(&misplaced);
                balancer.even_out_nodes(cell);
            }
            balancer.even_out_leaders(cell);
        }
        balancer.into_changes()
    }

    /// The moves that give chunks a home in an emptier cell.
    pub(super) fn balance_between_cells(&self, now: Time) -> Vec<Change> {
        let mut balancer = Balancer::new(self, now);
        if self.policy.rebalance {
            balancer.even_out_cells();
        }
        balancer.into_changes()
    }
}

/// How many chunks have their home in a cell, for its capacity.
#[derive(Default)]
struct CellLoad {
    chunks: f64,
    capacity_bytes: f64,
    welcoming_nodes: usize,
}

impl CellLoad {
    fn share_with(&self, more: f64) -> f64 {
        (self.chunks + more) / self.capacity_bytes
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

impl<'a> Balancer<'a> {
    fn new(cluster: &'a Cluster, now: Time) -> Self {
        let (placer, limit) = (Placer::new(cluster, now), cluster.policy.copies_per_node.div_ceil(2));
        Self { cluster, now, placer, limit, moves: BTreeMap::new() }
    }

    fn is_full(&self) -> bool {
        self.moves.len() == TRANSACTION_OPS
    }

    fn into_changes(self) -> Vec<Change> {
        self.moves.into_iter().map(|(chunk, record)| Change::Chunk(chunk, record)).collect()
    }

    fn spread_over_hosts_and_racks(&mut self, misplaced: &BTreeSet<ChunkId>) {
        // With two racks every chunk is crowded, and asking once for each pair of nodes is enough.
        // This holds the least size for which each has found no place.
        let mut hopeless = BTreeMap::new();
        for &chunk in misplaced {
            let record = self.cluster.chunk(chunk);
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
            let fits = |site: &Site| {
                has_room(site)
                    && self.is_within_reach(giver, site, &company)
                    && !self.cluster.keeps_replaced(site.id, chunk)
            };
            let fittest = self.placer.fittest(&company, fits).into_iter();
            let takers = fittest.filter(|site| crowding(site, &company) < worst && self.can_take(site));
            match self.placer.emptiest(chunk, bytes, takers) {
                Some(to) => self.start(&Move { chunk, old, from, to: to.id, bytes }),
                None => _ = hopeless.insert(case(), bytes),
            }
        }
    }

    fn gather_into_cells(&mut self, misplaced: &BTreeSet<ChunkId>) {
        for &chunk in misplaced {
            let record = self.cluster.chunk(chunk);
            let Some(stray) = self.stray(record) else { continue };
            let bytes = self.cluster.data_bytes(self.now, chunk, record);
            let takers =
                self.placer.cell(self.home(record)).filter(|site| site.space.fill_with(bytes) <= NEARLY_FULL);
            if let Some(step) = self.propose(chunk, stray, bytes, takers) {
                self.start(&step);
            }
        }
    }

    fn even_out_nodes(&mut self, cell: u32) {
        for giver in self.fullest_first([cell]) {
            let giver = &self.placer[giver];
            let emptier = |site: &&Site| site.share(site.load + 1) * TOLERANCE < giver.share(giver.load);
            if let Some(step) = self.gift(giver, self.placer.cell(giver.cell).filter(emptier)) {
                self.start(&step);
            }
        }
    }

    fn even_out_cells(&mut self) {
        let (cluster, mut loads) = (self.cluster, BTreeMap::<u32, CellLoad>::new());
        for site in cluster.nodes.keys().map(|&id| Site::as_reported(cluster, self.now, id)) {
            let load = loads.entry(site.cell).or_default();
            load.chunks += cluster.index.on(site.id).homed as f64;
            load.capacity_bytes += if site.counts { site.capacity_bytes as f64 } else { 0.0 };
            load.welcoming_nodes += usize::from(site.is_welcoming());
        }
        let taker_for = |loads: &BTreeMap<u32, CellLoad>, giver: u32| {
            // Only a cell that can hold a whole chunk takes any.
            let takers = loads.iter().filter(|(_, load)| load.welcoming_nodes >= REPLICAS);
            let (&taker, load) = takers.min_by_key(|(_, load)| load.share_with(1.0).to_bits())?;
            (load.share_with(1.0) * CELL_TOLERANCE < loads[&giver].share_with(0.0)).then_some(taker)
        };
        for giver in self.fullest_first(cluster.cells.ids().filter(|&it| taker_for(&loads, it).is_some())) {
            let giver = &self.placer[giver];
            if giver.counts
                && let Some(taker) = taker_for(&loads, giver.cell)
                && let Some(step) = self.gift(giver, self.placer.cell(taker))
            {
                loads.entry(giver.cell).or_default().chunks -= 1.0;
                loads.entry(taker).or_default().chunks += 1.0;
                self.start(&step);
            }
        }
    }

    fn fullest_first(&self, cells: impl IntoIterator<Item = u32>) -> Vec<NodeId> {
        let mut sites: Vec<&Site> = cells.into_iter().flat_map(|cell| self.placer.cell(cell)).collect();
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
        if takers.is_empty() || self.is_full() {
            return None;
        }
        self.cluster.nodes[&giver.id].live(self.now)?.replicas.iter().find_map(|(&key, held)| {
            let is_harmless = |site: &&Site| keeps_bytes_even(giver, site, held.data_bytes);
            let mut takers = takers.iter().copied().filter(is_harmless).peekable();
            takers.peek()?;
            let (_, member) = self.targeted(key).filter(|(record, _)| self.stray(record).is_none())?;
            self.propose(key.0, member, held.data_bytes, takers)
        })
    }

    /// The chunk of a replica that a node reports, and its member, if the target names it.
    fn targeted(&self, (chunk, replica): ReplicaKey) -> Option<(&ChunkRecord, &Member)> {
        let record = self.cluster.find_chunk(chunk)?;
        Some((record, record.target.iter().find(|member| member.replica == replica)?))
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
        taker.space.has_room(bytes, MOST_FILL) && self.is_as_well_placed(giver, taker, company)
    }

    fn is_as_well_placed(&self, giver: &Site, taker: &Site, company: &[&Site]) -> bool {
        self.placer.may_join(taker, company)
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
        (is_free && !self.is_full()).then(|| self.cluster.serving(self.now, chunk, record))?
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
