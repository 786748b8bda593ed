//! Choosing nodes for replicas. Founding, repair and balancing all choose here, by one order of merit.

use std::cell::OnceCell;
use std::ops::Index;

use parvol_api::AdminState;
use parvol_types::{ChunkId, NodeId, Time};

use super::records::Member;
use super::sites::Site;
use super::space::{FILL_MARGIN, HIGH_FILL, Space};
use super::{ChunkRecord, Cluster};

/// What is wrong with a site as company for a chunk's other replicas, the worst first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Flaws {
    down: bool,
    failing: bool,
    full: bool,
    same_host: usize,
    same_rack: usize,
    other_cell: usize,
}

/// How far a replica would overfill a site, the site's replicas for its capacity, and a number that breaks ties.
type Burden = (u32, u64, u64);

/// How good a site is for a chunk's first replica. The least is the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Rank(Flaws, Burden);

/// The nodes, for the length of one decision. Each is looked at only when the decision comes to it.
pub(super) struct Placer<'a> {
    cluster: &'a Cluster,
    now: Time,
    /// In the order of the cluster's nodes.
    sites: Vec<OnceCell<Box<Site>>>,
    distinct_hosts: bool,
    mean_fill: OnceCell<f64>,
}

impl Index<NodeId> for Placer<'_> {
    type Output = Site;

    fn index(&self, id: NodeId) -> &Site {
        self.sites[self.position(id)].get_or_init(|| Box::new(Site::new(self.cluster, self.now, id)))
    }
}

impl<'c> Placer<'c> {
    pub fn new(cluster: &'c Cluster, now: Time) -> Self {
        let sites = cluster.nodes.keys().map(|_| OnceCell::new()).collect();
        Self { cluster, now, sites, distinct_hosts: cluster.has_three_hosts(), mean_fill: OnceCell::new() }
    }

    pub fn site_mut(&mut self, id: NodeId) -> &mut Site {
        let position = self.position(self[id].id);
        self.sites[position].get_mut().expect("it was just looked at")
    }

    /// Every node of the cluster.
    pub fn sites(&self) -> impl Iterator<Item = &Site> {
        self.cluster.nodes.keys().map(|&id| &self[id])
    }

    pub fn cell(&self, cell: u32) -> impl Iterator<Item = &Site> {
        self.cluster.cells.nodes(cell).map(|id| &self[id])
    }

    /// The chunk's next target, with a new member on `to` in place of `old`. `from` sends it `bytes`.
    pub fn replace(
        &mut self,
        record: &ChunkRecord,
        old: &Member,
        from: NodeId,
        to: NodeId,
        bytes: u64,
    ) -> ChunkRecord {
        self.site_mut(to).space.expect(bytes);
        self.site_mut(old.replica.node).space.release(bytes);
        self.replace_with(record, old, from, self[to].member(record.last_serial() + 1))
    }

    /// The same, for a member that has its identity already.
    pub fn replace_with(
        &mut self,
        record: &ChunkRecord,
        old: &Member,
        from: NodeId,
        new: Member,
    ) -> ChunkRecord {
        let (mut next, to) = (record.clone(), new.replica.node);
        next.generation += 1;
        // A waiver lasts until its member is retired.
        next.vouched_successor.take_if(|_| record.leaving.is_empty());
        next.target.retain(|member| member != old);
        next.target.push(new);
        next.leaving.push(*old);
        let vacated = self.site_mut(old.replica.node);
        vacated.load -= usize::from(vacated.disk == old.disk);
        self.site_mut(from).sending += 1;
        self.site_mut(to).receiving += 1;
        self.site_mut(to).load += 1;
        // Any other heir would take over in the middle of the copy, and begin it again.
        if record.preferred_leader == old.replica {
            let heir =
                next.target.iter().rfind(|member| !self[member.replica.node].full).unwrap_or(&new).replica;
            self.site_mut(old.replica.node).preferred -= 1;
            self.site_mut(heir.node).preferred += 1;
            next.preferred_leader = heir;
        }
        next
    }

    /// The sites of the target's other members.
    pub fn company(&self, record: &ChunkRecord, without: &Member) -> Vec<&Site> {
        record.target.iter().filter(|&m| m != without).map(|member| &self[member.replica.node]).collect()
    }

    /// Whether the site holds none of the chunk's members: a disk has one replica of a chunk at a time.
    pub fn is_free_of(site: &Site, record: &ChunkRecord) -> bool {
        record.members().all(|member| (member.replica.node, member.disk) != (site.id, site.disk))
    }

    /// Whether the site may hold a replica beside these others at all.
    pub fn may_join(&self, site: &Site, company: &[&Site]) -> bool {
        site.serves && self.is_apart(site, company)
    }

    /// Whether the site is none of these others, and shares with them no process, nor a host that it need not.
    pub fn is_apart(&self, site: &Site, company: &[&Site]) -> bool {
        !company.iter().any(|other| {
            other.id == site.id
                || site.server.is_some() && other.server == site.server
                || self.distinct_hosts && other.host == site.host
        })
    }

    /// The allowed sites that have the fewest flaws beside these others.
    pub fn fittest(&self, company: &[&Site], allowed: impl Fn(&Site) -> bool) -> Vec<&Site> {
        let eligible = |site: &&Site| self.may_join(site, company) && allowed(site);
        // A flawless site can only be in the company's cell, and nearly always there is one.
        if let Some(first) = company.first() {
            let flawless = |site: &&Site| flaws(site, company) == Flaws::default();
            let near: Vec<_> = self.cell(first.cell).filter(eligible).filter(flawless).collect();
            if !near.is_empty() {
                return near;
            }
        }
        let least = self.sites().filter(eligible).map(|site| flaws(site, company)).min();
        self.sites().filter(eligible).filter(|site| Some(flaws(site, company)) == least).collect()
    }

    /// The site that would have the fewest replicas for its capacity with one more, of those that `bytes`
    /// more would leave least overfilled. Ties fall differently for each chunk, or the same three nodes
    /// would always meet, and a lost node would have just two peers to copy from. A site that keeps a
    /// replaced replica of the chunk is never chosen.
    pub fn emptiest<'a>(
        &self,
        chunk: ChunkId,
        bytes: u64,
        sites: impl IntoIterator<Item = &'a Site>,
    ) -> Option<&'a Site> {
        let free = sites.into_iter().filter(|site| !self.cluster.keeps_replaced(site.id, chunk));
        free.min_by_key(|site| self.burden(chunk, bytes, site))
    }

    pub fn rank(&self, chunk: ChunkId, site: &Site) -> Rank {
        Rank(flaws(site, &[]), self.burden(chunk, 0, site))
    }

    fn burden(&self, chunk: ChunkId, bytes: u64, site: &Site) -> Burden {
        let salt = scramble(chunk.volume.0.rotate_left(32) ^ u64::from(chunk.index));
        // Positive floats order as their bits do.
        (
            self.overfill(site, bytes),
            site.share(site.load + 1).to_bits(),
            scramble(salt ^ u64::from(site.id.0)),
        )
    }

    /// By how many tenths `bytes` more would take the site clearly past the cluster's fill. Finer steps would send
    /// all the chunks of a new volume, which are empty, to the three nodes that happen to be emptiest.
    fn overfill(&self, site: &Site, bytes: u64) -> u32 {
        let fill = site.space.fill_with(bytes);
        if fill <= HIGH_FILL {
            return 0;
        }
        ((fill - HIGH_FILL.max(self.mean_fill() + FILL_MARGIN)) * 10.0).ceil() as u32
    }

    /// Of the nodes that serve, as they last reported.
    fn mean_fill(&self) -> f64 {
        *self.mean_fill.get_or_init(|| {
            let serving = self.cluster.nodes.values().filter(|it| it.record.admin_state == AdminState::Serve);
            let spaces = serving.filter_map(|node| Some(Space::of(&node.live(self.now)?.report)));
            let (used, usable) = spaces.fold((0.0, 0.0), |(used, usable), space| {
                (used + space.fill() * space.usable_bytes(), usable + space.usable_bytes())
            });
            used / f64::max(usable, 1.0)
        })
    }

    fn position(&self, id: NodeId) -> usize {
        self.cluster.nodes.get_index_of(&id).expect("nodes are never forgotten")
    }
}

fn flaws(site: &Site, company: &[&Site]) -> Flaws {
    Flaws {
        down: !site.up,
        failing: site.failing,
        full: site.full,
        same_host: company.iter().filter(|other| other.host == site.host).count(),
        same_rack: company.iter().filter(|other| other.rack == site.rack).count(),
        other_cell: company.iter().filter(|other| other.cell != site.cell).count(),
    }
}

/// How many of these others share the site's host, and how many its rack.
pub(super) fn crowding(site: &Site, company: &[&Site]) -> (usize, usize) {
    let flaws = flaws(site, company);
    (flaws.same_host, flaws.same_rack)
}

/// SplitMix64's finaliser.
fn scramble(mut x: u64) -> u64 {
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}
