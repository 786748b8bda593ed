//! Finds what keeps a repair from finishing, so that no time is forecast for one that cannot.

use std::cmp::Reverse;

use parvol_api::{AdminState, Obstacle};
use parvol_types::{NodeId, Time};

use super::Cluster;
use super::nodes::Node;
use super::placement::Placer;
use super::sites::Site;

impl Cluster {
    /// What blocks any of the rebuilds, moves and catch-ups that are due.
    pub(super) fn obstacle(&self, now: Time) -> Option<Obstacle> {
        let is_due = |node: &Node| node.record.admin_state != AdminState::Serve || self.is_dead(now, node);
        let due = self.nodes.iter().filter(|(_, node)| {
            node.lost() > 0 || (is_due(node) && node.load() > 0) || self.written_off_members(now, node) > 0
        });
        let due: Vec<_> = due.map(|(&id, _)| id).collect();
        self.obstacle_to_replacing(now, &due).or_else(|| self.obstacle_to_copies(now))
    }

    /// What would keep these nodes' replicas from being rebuilt. For a node that is up, those are the
    /// replicas of an earlier disk and those that are stuck. Each is tried on the first node that it fits, in its
    /// own cell if it can, the largest first.
    pub(super) fn obstacle_to_replacing(&self, now: Time, nodes: &[NodeId]) -> Option<Obstacle> {
        let mut replaced = Vec::new();
        for (id, node) in nodes.iter().map(|id| (*id, &self.nodes[id])) {
            let keeps_its_disk = node.record.admin_state == AdminState::Serve && node.live(now).is_some();
            for (chunk, record) in node.chunks.keys().map(|&chunk| (chunk, self.chunk(chunk))) {
                let here = record.target.iter().find(|member| member.replica.node == id);
                let is_stuck = |member| {
                    self.serving(now, chunk, record).is_some_and(|it| self.is_stuck(now, chunk, it, member))
                };
                let Some(member) =
                    here.filter(|member| !keeps_its_disk || self.is_lost(member) || is_stuck(member))
                else {
                    continue;
                };
                if self.leader(now, chunk).is_none() {
                    return Some(Obstacle::NoMajority);
                }
                replaced.push((
                    self.volumes[&chunk.volume].usage.chunk_bytes(chunk.index),
                    chunk,
                    record,
                    member,
                ));
            }
        }
        replaced.sort_by_key(|&(bytes, ..)| Reverse(bytes));
        let mut placer = (!replaced.is_empty()).then(|| Placer::new(self, now))?;
        for (bytes, chunk, record, member) in replaced {
            let company = placer.company(record, member);
            // A node that holds a leaving member counts too: repair takes that back if there is no other way.
            let is_eligible = |site: &&Site| {
                site.up
                    && !site.avoided
                    && placer.may_join(site, &company)
                    && !self.keeps_replaced(site.id, chunk)
            };
            let near = placer.cell(self.nodes[&member.replica.node].record.cell);
            let mut eligible = near.chain(placer.sites()).filter(is_eligible).peekable();
            if eligible.peek().is_none() {
                return Some(Obstacle::NoEligibleNode);
            }
            let mut vacant = eligible.filter(|site| !site.is_at_replica_limit()).peekable();
            if vacant.peek().is_none() {
                return Some(Obstacle::ReplicaLimit);
            }
            let needed = |site: &Site| self.room_needed(now, chunk, member, site.id, bytes);
            let found = { vacant }.find(|site| !site.full && site.space.has_room_for_repair(needed(site)));
            match found.map(|site| site.id) {
                Some(id) => {
                    let site = placer.site_mut(id);
                    site.space.expect(bytes);
                    site.load += 1;
                }
                None => return Some(Obstacle::NoRoom),
            }
        }
        None
    }

    /// What blocks the moves under way, or a replica that is catching up.
    fn obstacle_to_copies(&self, now: Time) -> Option<Obstacle> {
        if self.index.moving().iter().any(|&chunk| self.leader(now, chunk).is_none()) {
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
}
