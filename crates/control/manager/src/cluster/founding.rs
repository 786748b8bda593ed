//! Placing the chunks of a new or growing volume.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use parvol_types::control::InitialConfig;
use parvol_types::limits::REPLICAS;
use parvol_types::{ChunkId, Epoch, NodeId, Time};

use super::placement::{Placer, Rank};
use super::records::Member;
use super::sites::Site;
use super::{ChunkRecord, Cluster};

/// One run of new chunks.
pub(super) struct Founder<'a> {
    placer: Placer<'a>,
    first: ChunkId,
    /// The sites that take replicas, each with its rank when it was last looked at. Founding only worsens a rank.
    queue: BinaryHeap<Reverse<(Rank, NodeId)>>,
}

impl<'a> Founder<'a> {
    pub fn new(cluster: &'a Cluster, now: Time, first: ChunkId) -> Self {
        let placer = Placer::new(cluster, now);
        let sites = placer.sites().filter(|site| takes_replicas(site));
        let queue = sites.map(|site| Reverse((placer.rank(first, site), site.id))).collect();
        Self { placer, first, queue }
    }

    /// A new chunk. One founder may be down if there is no other way, as in a cluster of three.
    pub fn found(&mut self, chunk: ChunkId, epoch: Epoch) -> Option<ChunkRecord> {
        let (cell, placer) = (self.best_cell()?, &mut self.placer);
        let in_cell = placer.cell(cell).filter(|site| takes_replicas(site));
        let mut sites = vec![in_cell.min_by_key(|site| placer.rank(chunk, site))?];
        while sites.len() < REPLICAS {
            let fittest = placer.fittest(&sites, takes_replicas);
            sites.push(placer.emptiest(chunk, 0, fittest)?);
        }
        if 2 * sites.iter().filter(|site| site.up).count() <= REPLICAS {
            return None;
        }
        let leader = least_leading(sites.iter().copied());
        sites.sort_by_key(|site| site.id != leader);
        let target: Vec<Member> = (1..).zip(sites).map(|(serial, site)| site.member(serial)).collect();
        target.iter().for_each(|member| placer.site_mut(member.replica.node).load += 1);
        placer.site_mut(leader).preferred += 1;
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
            last_trust: Default::default(),
        })
    }

    /// Whether some node that counts has as many replicas as it may.
    pub fn is_limited(&self) -> bool {
        self.placer.sites().any(|site| site.counts && site.is_at_replica_limit())
    }

    /// The cell of the site with the best rank.
    fn best_cell(&mut self) -> Option<u32> {
        loop {
            let Reverse((queued, id)) = self.queue.pop()?;
            let site = &self.placer[id];
            if takes_replicas(site) {
                let rank = self.placer.rank(self.first, site);
                self.queue.push(Reverse((rank, id)));
                if rank == queued {
                    return Some(site.cell);
                }
            }
        }
    }
}

fn takes_replicas(site: &Site) -> bool {
    site.serves && !site.is_at_replica_limit()
}

fn least_leading<'a>(sites: impl Iterator<Item = &'a Site>) -> NodeId {
    let merit = |site: &&Site| (!site.is_welcoming(), site.share(site.preferred + 1).to_bits());
    sites.min_by_key(merit).expect("a target is never empty").id
}
