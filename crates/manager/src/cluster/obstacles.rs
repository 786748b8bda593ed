//! Finds what keeps a repair from finishing, so that no time is forecast for one that cannot.

use parvol_types::{NodeId, Time};

use super::nodes::Node;
use super::placement::{Placer, Site};
use super::{ChunkRecord, Cluster};
use crate::api::{Duty, Obstacle};

impl Cluster {
    /// What blocks any of the rebuilds, moves and catch-ups that are due.
    pub(super) fn obstacle(&self, now: Time) -> Option<Obstacle> {
        let is_due = |node: &Node| node.record.duty != Duty::Serve || self.is_dead(now, node);
        let due = self.nodes.iter().filter(|(_, node)| node.lost() > 0 || (is_due(node) && node.load() > 0));
        let due: Vec<_> = due.map(|(&id, _)| id).collect();
        let placer = (!due.is_empty()).then(|| Placer::new(self, now));
        let unplaceable = due.iter().find_map(|&id| self.obstacle_to_replacing(now, placer.as_ref()?, id));
        unplaceable.or_else(|| self.obstacle_to_copies(now))
    }

    /// What would keep the node's replicas from being rebuilt: those of its old disks if it has any,
    /// and otherwise all of them.
    pub(super) fn obstacle_to_replacing(&self, now: Time, placer: &Placer, id: NodeId) -> Option<Obstacle> {
        let (node, mut replaced) = (&self.nodes[&id], Vec::new());
        for &chunk in node.chunks.keys() {
            let record = self.chunk(chunk);
            let here = record.target.iter().find(|member| member.replica.node == id);
            let Some(member) = here.filter(|member| node.lost() == 0 || self.is_lost(member)) else {
                continue;
            };
            if self.serving(now, chunk, record).is_none() {
                return Some(Obstacle::NoMajority);
            }
            replaced.push((record, placer.company(record, member)));
        }
        let is_eligible = |site: &Site, (record, company): &(&ChunkRecord, Vec<&Site>)| {
            // A member that is leaving gives up its place if there is no other.
            let is_free = Placer::is_free_of(site, record) || site.id != id;
            is_free && self.nodes[&site.id].live(now).is_some() && placer.may_join(site, company)
        };
        let with_room = || placer.sites.iter().filter(|site| site.is_welcoming());
        if let Some(stuck) = replaced.iter().find(|each| !with_room().any(|site| is_eligible(site, each))) {
            let any_is_full = placer.sites.iter().any(|site| is_eligible(site, stuck));
            return Some(if any_is_full { Obstacle::NoRoom } else { Obstacle::NoEligibleNode });
        }
        let mut lacking = self.replica_bytes_of(node).saturating_mul(replaced.len() as u64);
        let mut receivers = with_room().filter(|site| replaced.iter().any(|each| is_eligible(site, each)));
        while lacking > 0 {
            let Some(site) = receivers.next() else { return Some(Obstacle::NoRoom) };
            let used_bytes = self.nodes[&site.id].live(now).map_or(0, |heard| heard.report.used_bytes);
            lacking = lacking.saturating_sub(site.capacity_bytes.saturating_sub(used_bytes));
        }
        None
    }

    /// What blocks the moves under way, or a replica that is catching up.
    fn obstacle_to_copies(&self, now: Time) -> Option<Obstacle> {
        if self.moving.iter().any(|&chunk| self.serving(now, chunk, self.chunk(chunk)).is_none()) {
            return Some(Obstacle::NoMajority);
        }
        let waits_for_room = |(&id, node): (&NodeId, &Node)| {
            node.chunks.keys().any(|&chunk| {
                let record = self.chunk(chunk);
                let mut wanted = record.target.iter().filter(|member| member.replica.node == id);
                self.serving(now, chunk, record).is_some_and(|serving| {
                    wanted.any(|member| !serving.report.in_sync.contains(&member.replica))
                })
            })
        };
        let mut full = self.nodes.iter().filter(|(_, node)| node.is_full(now));
        full.any(waits_for_room).then_some(Obstacle::NoRoom)
    }

    /// What the node's replicas held on average when it last reported. Zero if they are on a lost disk.
    fn replica_bytes_of(&self, node: &Node) -> u64 {
        let heard = node.heard.as_ref().filter(|_| node.lost() == 0);
        heard.map_or(0, |heard| heard.report.used_bytes / heard.replicas.len().max(1) as u64)
    }
}
