//! Choosing nodes for replicas. Founding, repair and balancing all choose here, by one order of merit.

use std::collections::BTreeMap;
use std::ops::Index;

use parvol_api::{AdminState, Reserve};
use parvol_types::control::InitialConfig;
use parvol_types::limits::{REPLICAS, max_replicas};
use parvol_types::{ChunkId, DiskId, Epoch, NodeId, ReplicaId, ServerId, Time, TrustId};

use super::nodes::Node;
use super::records::Member;
use super::space::{FILL_MARGIN, HIGH_FILL, Space};
use super::{ChunkRecord, Cluster};

/// A node, as placement sees it. Its counts include what the decision in hand has added.
#[derive(Debug)]
pub(super) struct Site {
    pub id: NodeId,
    disk: DiskId,
    trust: TrustId,
    host: usize,
    server: Option<ServerId>,
    pub rack: usize,
    pub cell: u32,
    pub capacity_bytes: u64,
    max_replicas: usize,
    pub serves: bool,
    /// Whether it serves and has not been down for so long that it is written off.
    pub counts: bool,
    pub up: bool,
    pub full: bool,
    failing: bool,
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

    pub fn is_welcoming(&self) -> bool {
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
        self.is_open() && self.reserve == Reserve::Held && !self.is_at_replica_limit()
    }

    fn member(&self, serial: u32) -> Member {
        Member { replica: ReplicaId { node: self.id, serial }, disk: self.disk, trust: self.trust }
    }
}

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

/// The nodes, for the length of one decision.
pub(super) struct Placer {
    pub sites: Vec<Site>,
    /// Positions in `sites`.
    cells: BTreeMap<u32, Vec<usize>>,
    distinct_hosts: bool,
    /// A node with a higher fill is clearly fuller than the cluster, and is chosen last.
    usual_fill: f64,
}

impl Index<NodeId> for Placer {
    type Output = Site;

    fn index(&self, id: NodeId) -> &Site {
        &self.sites[self.position(id)]
    }
}

impl Placer {
    pub fn new(cluster: &Cluster, now: Time) -> Self {
        let mut numbers = BTreeMap::new();
        let mut number = |name| {
            let next = numbers.len();
            *numbers.entry(name).or_insert(next)
        };
        let mut placer = Self {
            sites: Vec::new(),
            cells: BTreeMap::new(),
            distinct_hosts: cluster.has_three_hosts(),
            usual_fill: HIGH_FILL,
        };
        for (&id, node) in &cluster.nodes {
            let (record, live) = (&node.record, node.live(now));
            placer.cells.entry(record.cell).or_default().push(placer.sites.len());
            placer.sites.push(Site {
                id,
                disk: record.disk,
                trust: record.trust,
                host: number(record.location.host.as_str()),
                server: node.server(),
                rack: number(record.rack()),
                cell: record.cell,
                capacity_bytes: record.capacity_bytes,
                max_replicas: max_replicas(record.capacity_bytes, cluster.policy.capacity_per_replica_bytes),
                serves: record.admin_state == AdminState::Serve,
                counts: record.admin_state == AdminState::Serve && !cluster.is_dead(now, node),
                up: live.is_some(),
                full: node.is_full(now),
                failing: node.is_failing(),
                avoided: node.is_avoided(),
                awaits_urgent_trial: node.is_due_for_urgent_trial(),
                space: space_of(cluster, now, id, node),
                reserve: record.reserve,
                load: node.load(),
                preferred: node.preferred,
                sending: 0,
                receiving: 0,
                balancing: 0,
            });
        }
        // A copy that cannot proceed holds up no other.
        for &chunk in &cluster.moving {
            let record = cluster.chunk(chunk);
            let joiner = record.newest();
            let site = placer.site_mut(joiner.replica.node);
            site.awaits_urgent_trial = false;
            // A full node has counted this already.
            if !site.full && !cluster.is_lost(joiner) {
                site.space.expect(cluster.missing_bytes(now, chunk, joiner));
            }
            if let Some(serving) = cluster.serving(now, chunk, record)
                && placer[joiner.replica.node].is_welcoming()
                && !cluster.is_lost(joiner)
                && !record.target.iter().any(|member| serving.has_dropped(record, member))
                && !cluster.is_stuck(now, chunk, serving, joiner)
            {
                placer.site_mut(serving.leader).sending += 1;
                let is_balancing = record.leaving.iter().all(|member| {
                    placer[member.replica.node].serves && serving.report.in_sync.contains(&member.replica)
                });
                let site = placer.site_mut(joiner.replica.node);
                site.receiving += 1;
                site.balancing += usize::from(is_balancing);
                for member in &record.leaving {
                    placer
                        .site_mut(member.replica.node)
                        .space
                        .release(cluster.held_bytes(now, chunk, member));
                }
            }
        }
        let spaces = || placer.sites.iter().filter(|site| site.serves && site.up).map(|site| site.space);
        let usable: f64 = spaces().map(|space| space.usable_bytes()).sum();
        let used: f64 = spaces().map(|space| space.fill() * space.usable_bytes()).sum();
        placer.usual_fill = HIGH_FILL.max(used / usable.max(1.0) + FILL_MARGIN);
        placer
    }

    pub fn site_mut(&mut self, id: NodeId) -> &mut Site {
        let position = self.position(id);
        &mut self.sites[position]
    }

    pub fn cell(&self, cell: u32) -> impl Iterator<Item = &Site> {
        self.cells[&cell].iter().map(|&position| &self.sites[position])
    }

    /// A new chunk. One founder may be down if there is no other way, as in a cluster of three.
    pub fn found(&mut self, chunk: ChunkId, epoch: Epoch) -> Option<ChunkRecord> {
        let mut sites = Vec::with_capacity(REPLICAS);
        while sites.len() < REPLICAS {
            let fittest = self.fittest(&sites, |site| !site.is_at_replica_limit());
            sites.push(self.emptiest(chunk, 0, fittest)?);
        }
        if 2 * sites.iter().filter(|site| site.up).count() <= REPLICAS {
            return None;
        }
        let leader = least_leading(sites.iter().copied());
        sites.sort_by_key(|site| site.id != leader);
        let target: Vec<Member> = (1..).zip(sites).map(|(serial, site)| site.member(serial)).collect();
        target.iter().for_each(|member| self.site_mut(member.replica.node).load += 1);
        self.site_mut(leader).preferred += 1;
        Some(ChunkRecord {
            initial_config: InitialConfig {
                voters: target.iter().map(|member| member.replica).collect(),
                epoch,
            },
            generation: 0,
            preferred_leader: target[0].replica,
            vouched_successor: None,
            target,
            leaving: Vec::new(),
            unverified: false,
            floor: Default::default(),
        })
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
        next.vouched_successor = None;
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
        let least = self.sites.iter().filter(eligible).map(|site| flaws(site, company)).min();
        self.sites.iter().filter(eligible).filter(|site| Some(flaws(site, company)) == least).collect()
    }

    /// The site that would have the fewest replicas for its capacity with one more, of those that `bytes`
    /// more would leave least overfilled. Ties fall differently for each chunk, or the same three nodes
    /// would always meet, and a lost node would have just two peers to copy from.
    pub fn emptiest<'a>(
        &self,
        chunk: ChunkId,
        bytes: u64,
        sites: impl IntoIterator<Item = &'a Site>,
    ) -> Option<&'a Site> {
        let salt = scramble(chunk.volume.0.rotate_left(32) ^ u64::from(chunk.index));
        // Positive floats order as their bits do.
        sites.into_iter().min_by_key(|site| {
            (
                self.overfill(site, bytes),
                site.share(site.load + 1).to_bits(),
                scramble(salt ^ u64::from(site.id.0)),
            )
        })
    }

    /// By how many tenths `bytes` more would take the site past the usual fill. Finer steps would send
    /// all the chunks of a new volume, which are empty, to the three nodes that happen to be emptiest.
    fn overfill(&self, site: &Site, bytes: u64) -> u32 {
        ((site.space.fill_with(bytes) - self.usual_fill) * 10.0).ceil() as u32
    }

    fn position(&self, id: NodeId) -> usize {
        self.sites.binary_search_by_key(&id, |site| site.id).expect("nodes are never forgotten")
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

/// A node's space, with what it is about to destroy and, if it is full, what it has had no room for.
fn space_of(cluster: &Cluster, now: Time, id: NodeId, node: &Node) -> Space {
    let Some(heard) = node.live(now) else { return Space::default() };
    let mut space = Space::of(&heard.report);
    heard.doomed.iter().for_each(|key| space.release(heard.replicas[key].data_bytes));
    if heard.report.full {
        for &chunk in node.chunks.keys() {
            let mut target = cluster.chunk(chunk).target.iter();
            let own = target.find(|member| member.replica.node == id && !cluster.is_lost(member));
            space.expect(own.map_or(0, |member| cluster.missing_bytes(now, chunk, member)));
        }
    }
    space
}

fn least_leading<'a>(sites: impl Iterator<Item = &'a Site>) -> NodeId {
    let merit = |site: &&Site| (!site.is_welcoming(), site.share(site.preferred + 1).to_bits());
    sites.min_by_key(merit).expect("a target is never empty").id
}

/// SplitMix64's finaliser.
fn scramble(mut x: u64) -> u64 {
    x = (x ^ x >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    x ^ x >> 31
}
