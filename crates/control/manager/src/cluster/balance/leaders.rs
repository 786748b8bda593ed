//! Which of its replicas should lead each chunk: one [near its owner](crate::cluster::near_nodes), and otherwise the
//! one that leads least.
//!
//! Each change lowers the number of chunks whose leader does not suit them, or keeps that and evens the nodes out.
//! So the changes end.

use std::collections::BTreeSet;

use parvol_types::{ChunkId, NodeId};

use super::{Balancer, TOLERANCE};
use crate::cluster::ChunkRecord;
use crate::cluster::groups::Serving;
use crate::cluster::records::Member;
use crate::cluster::sites::Site;
use crate::cluster::space::MOST_FILL;

/// How many times its cell's mean a node may lead for the sake of owners near it.
const MOST_FOR_OWNERS: f64 = 2.0;
/// It may lead so many in any case, so that a few volumes need not share their leaders out.
const FEW_CHUNKS: usize = 32;

impl Balancer<'_> {
    pub(super) fn even_out_leaders(&mut self, cell: u32) {
        let takers = self.placer.cell(cell).filter(|site| takes_leaders(site));
        let (led, bytes) =
            takers.fold((0, 1), |(led, bytes), it| (led + it.preferred, bytes + it.capacity_bytes));
        let most_share = MOST_FOR_OWNERS * led as f64 / bytes as f64;
        for chunk in self.leaderships_to_spare(cell) {
            let record = self.cluster.chunk(chunk);
            if let Some(heir) = self.heir(chunk, record, most_share) {
                self.placer.site_mut(record.preferred_leader.node).preferred -= 1;
                self.placer.site_mut(heir.replica.node).preferred += 1;
                self.moves.insert(chunk, ChunkRecord { preferred_leader: heir.replica, ..record.clone() });
            }
        }
    }

    /// The chunks that should be led by those of the cell's nodes that may have any to hand over.
    fn leaderships_to_spare(&self, cell: u32) -> BTreeSet<ChunkId> {
        let cluster = self.cluster;
        let may_give = |giver: &&Site| {
            let mut peers = cluster.nodes[&giver.id].peers.keys().map(|&peer| &self.placer[peer]);
            let may_gain =
                |peer| giver.sheds_leaders() || !cluster.proximity.is_empty() || is_fairer(peer, giver);
            giver.preferred > 0 && peers.any(|peer| takes_leaders(peer) && may_gain(peer))
        };
        let own = |id: NodeId| {
            cluster.nodes[&id].chunks.keys().filter(move |&&it| cluster.chunk(it).preferred_leader.node == id)
        };
        self.placer.cell(cell).filter(may_give).flat_map(|site| own(site.id)).copied().collect()
    }

    /// The member that should lead the chunk from now on, if that is another.
    fn heir(&self, chunk: ChunkId, record: &ChunkRecord, most_share: f64) -> Option<Member> {
        let near = self.cluster.near_nodes(self.now, chunk.volume);
        let suits = |site: &Site, more| {
            near.is_some_and(|it| it.contains(&site.id))
                && (site.preferred + more <= FEW_CHUNKS || lead_share(site, more) <= most_share)
        };
        let giver = &self.placer[record.preferred_leader.node];
        let sites = record.target.iter().map(|member| (member, &self.placer[member.replica.node]));
        let heirs = sites.filter(|(_, site)| site.id != giver.id && takes_leaders(site));
        let (heir, site) = heirs.min_by_key(|(_, site)| (!suits(site, 1), lead_share(site, 1).to_bits()))?;
        let is_better =
            if suits(site, 1) == suits(giver, 0) { is_fairer(site, giver) } else { suits(site, 1) };
        let follows = |serving: Serving| serving.report.in_sync.contains(&heir.replica);
        // Only leaders send copies, so a node that is drained would otherwise send a third of its own.
        let must_go = giver.sheds_leaders() && self.serving_at_rest(chunk, record).is_some_and(follows);
        let should_go = is_better
            && !self.cluster.awaits_near_nodes(self.now, chunk.volume)
            && self.leader_at_rest(chunk, record).is_some();
        (must_go || should_go).then_some(*heir)
    }
}

/// A node that is about to be full would soon have to hand over again.
fn takes_leaders(site: &Site) -> bool {
    site.is_welcoming() && site.space.has_room(0, MOST_FILL)
}

fn lead_share(site: &Site, more: usize) -> f64 {
    site.share(site.preferred + more)
}

/// Whether the taker would still lead clearly less than the giver does, with one chunk more.
fn is_fairer(taker: &Site, giver: &Site) -> bool {
    lead_share(taker, 1) * TOLERANCE < lead_share(giver, 0)
}
