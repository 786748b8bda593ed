//! Replacing the replicas of nodes that are dead, emptied, draining or of no use (C13).
//!
//! The manager only names a new target. The group's leader copies, promotes and removes by itself, so
//! a repair outlives the manager that began it. A chunk without a leader is left exactly as it is: a new
//! target could not help it, and would write off a member that may yet return.

use std::collections::{BTreeMap, BTreeSet};

use parvol_api::AdminState;
use parvol_types::limits::{REPLICAS, TRANSACTION_OPS};
use parvol_types::{ChunkId, Time};

use super::claims::SIGHTING;
use super::groups::{Serving, is_majority};
use super::nodes::Node;
use super::placement::Placer;
use super::records::Member;
use super::sites::Site;
use super::{Change, ChunkRecord, Cluster};

/// A member that must go.
struct Need<'a> {
    chunk: ChunkId,
    member: &'a Member,
    serving: Serving<'a>,
    /// What its successor needs room for.
    bytes: u64,
}

impl Need<'_> {
    /// Whether the site has room for the successor, once it has freed `freed_bytes`.
    fn fits(&self, site: &Site, freed_bytes: u64) -> bool {
        site.is_welcoming() && site.space.has_room_for_repair(self.bytes.saturating_sub(freed_bytes))
    }
}

impl Cluster {
    /// The next steps of repair anywhere, at most one transaction's worth. A [`Planner`](super::Planner) comes to the
    /// same steps, a few cells at a time.
    pub fn repair(&self, now: Time) -> Vec<Change> {
        self.repair_cells(now, self.cells.ids())
    }

    /// The same for these cells, of which it takes no more once the transaction is full. Steps that concern
    /// whole volumes come first.
    pub(super) fn repair_cells(&self, now: Time, mut cells: impl Iterator<Item = u32>) -> Vec<Change> {
        let floors = self.store_periods();
        if !floors.is_empty() {
            return floors;
        }
        let ended = self.end_maintenance(now);
        if !ended.is_empty() {
            return ended;
        }
        let found = self.correct_guessed_disks(now);
        if !found.is_empty() {
            return found;
        }
        let released = self.release_assignments(now);
        if !released.is_empty() {
            return released;
        }
        let settled = self.settle_snapshots(now);
        if !settled.is_empty() {
            return settled;
        }
        let called_off = self.call_off_blocking_moves(now);
        if !called_off.is_empty() {
            return called_off;
        }
        let (mut placer, mut planned) = (Placer::new(self, now), BTreeMap::new());
        while planned.len() < TRANSACTION_OPS
            && let Some(cell) = cells.next()
        {
            // A chunk that spans cells is met in each.
            let (is_open, room) =
                (|chunk: &ChunkId| !planned.contains_key(chunk), TRANSACTION_OPS - planned.len());
            let moving = self.moving_in(cell).filter(is_open).collect::<BTreeSet<_>>();
            let mut steps =
                Vec::from_iter(moving.iter().filter_map(|&it| self.finish_move(now, it)).take(room));
            if steps.is_empty() {
                let chunks = self.troubled_in(now, cell).filter(is_open).chain(moving);
                let plan = |need: Need| Some((need.chunk, self.plan_repair(now, &mut placer, &need)?));
                steps.extend(self.needs(now, chunks.collect()).into_iter().filter_map(plan).take(room));
            }
            planned.extend(steps);
        }
        planned.into_iter().map(|(chunk, record)| Change::Chunk(chunk, record)).collect()
    }

    /// Whether repair has any chunk to look at in this cell.
    pub(super) fn may_need_repair(&self, now: Time, cell: u32) -> bool {
        self.moving_in(cell).chain(self.troubled_in(now, cell)).next().is_some()
    }

    fn moving_in(&self, cell: u32) -> impl Iterator<Item = ChunkId> {
        self.cells.nodes(cell).flat_map(|node| &self.index.on(node).moving).copied()
    }

    /// The chunks of the cell's nodes that may have a member that must go.
    fn troubled_in(&self, now: Time, cell: u32) -> impl Iterator<Item = ChunkId> {
        let troubled = self.cells.nodes(cell).map(|id| &self.nodes[&id]).filter(move |node| {
            node.lost() > 0
                || node.record.admin_state != AdminState::Serve
                || self.is_dead(now, node)
                || self.written_off_members(now, node) > 0
        });
        troubled.flat_map(|node| node.chunks.keys()).copied()
    }

    /// Retires the members that the group has left behind, if it has, which lets their nodes destroy them.
    fn finish_move(&self, now: Time, chunk: ChunkId) -> Option<(ChunkId, ChunkRecord)> {
        let record = self.chunk(chunk);
        let reached = self.serving(now, chunk, record)?.has_reached(record) && !self.is_rolled_back(record);
        reached.then(|| (chunk, ChunkRecord { leaving: Vec::new(), ..record.clone() }))
    }

    pub(super) fn is_dead(&self, now: Time, node: &Node) -> bool {
        node.maintenance_until.is_none()
            && self.downtime(now, node).is_some_and(|down| down >= self.policy.repair_wait)
    }

    /// One for each of these chunks that has any, the most endangered first.
    fn needs(&self, now: Time, chunks: BTreeSet<ChunkId>) -> Vec<Need<'_>> {
        let mut needs: Vec<_> = chunks.into_iter().filter_map(|chunk| self.need(now, chunk)).collect();
        needs.sort_by_key(|need| need.serving.in_sync);
        needs
    }

    fn need(&self, now: Time, chunk: ChunkId) -> Option<Need<'_>> {
        let record = self.chunk(chunk);
        let serving = self.serving(now, chunk, record).filter(|_| self.may_retarget(chunk))?;
        let follows = |member: &Member| self.in_sync(record, serving.report).any(|other| other == member);
        // A node that the leader still hears is only cut off from this manager.
        let gone = |member: &&Member| {
            let node = &self.nodes[&member.replica.node];
            let silent = self.is_dead(now, node)
                || (node.record.admin_state != AdminState::Serve && node.live(now).is_none());
            self.is_lost(member)
                || (silent && !follows(member))
                || node.maintenance_until.is_none() && self.is_written_off(now, chunk, serving, member)
        };
        let member = if record.leaving.is_empty() {
            // A healthy member stays while another is behind: the group would be left with one good copy.
            let unwanted = |member: &&Member| {
                self.nodes[&member.replica.node].record.admin_state != AdminState::Serve
                    && (serving.in_sync >= REPLICAS || !follows(member))
            };
            record.target.iter().find(gone).or_else(|| record.target.iter().find(unwanted))
        } else {
            // A recovery from a node that missed the end of a move can name any removed voter, not only the newest.
            let refused = record.target.iter().find(|member| serving.has_dropped(record, member));
            let has_failed = |member: &&Member| gone(member) || self.cannot_join(now, chunk, serving, member);
            refused.or(Some(record.newest()).filter(has_failed))
        }?;
        if self.is_lost(member) && !self.has_served_since_loss(now, record, serving, member) {
            return None;
        }
        Some(Need { chunk, member, serving, bytes: self.data_bytes(now, chunk, record) })
    }

    /// Whether the reports that show the chunk serving are newer than the loss of this member's disk. Another member may
    /// have failed with it. That disk could then save the chunk by returning, but only while the target still has it.
    fn has_served_since_loss(
        &self,
        now: Time,
        record: &ChunkRecord,
        serving: Serving,
        lost: &Member,
    ) -> bool {
        let found_at = self.nodes[&lost.replica.node].heard.as_ref().map_or(self.started, |it| it.first_at);
        // A leader lists a silent member as in sync for a whole `peer_timeout`, but not as reachable.
        let leader = self.nodes[&serving.leader].live(now).filter(|heard| heard.at >= found_at + SIGHTING);
        let has_run_since = |member: &Member| match self.nodes[&member.replica.node].live(now) {
            Some(heard) => heard.at >= found_at && !self.is_lost(member),
            None => leader.is_some_and(|heard| heard.report.reachable_peers.contains(&member.replica.node)),
        };
        is_majority(&serving.report.voters, |voter| {
            record.members().any(|it| it.replica == *voter && has_run_since(it))
        })
    }

    /// Whether a new member's node filled up, failed or was drained before the copy ended. The chunk can
    /// have no other repair until its move ends, so this does not wait for `repair_wait`.
    fn cannot_join(&self, now: Time, chunk: ChunkId, serving: Serving, joiner: &Member) -> bool {
        let node = &self.nodes[&joiner.replica.node];
        let is_unfit = node.is_failing() || node.record.admin_state != AdminState::Serve;
        (node.is_full(now) || is_unfit && self.is_stuck(now, chunk, serving, joiner))
            && !serving.report.voters.contains(&joiner.replica)
    }

    /// The chunk's next record, unless it must wait for a copy to finish or for a node to be added.
    fn plan_repair(&self, now: Time, placer: &mut Placer, need: &Need) -> Option<ChunkRecord> {
        let (record, limit) = (self.chunk(need.chunk), self.policy.copies_per_node);
        // An unfinished replica is destroyed only once the group has reached its target. Going back to
        // the old member frees that space at once, and balancing can then choose another move.
        if !record.leaving.is_empty()
            && self.cannot_join(now, need.chunk, need.serving, need.member)
            && let Some(next) = self.make_room(now, placer, need)
        {
            return Some(next);
        }
        if placer[need.serving.leader].sending >= limit {
            return None;
        }
        let company = placer.company(record, need.member);
        let fittest = placer.fittest(&company, |site| {
            site.is_welcoming() && self.has_room(now, site, need) && self.is_vacant(site, need.chunk)
        });
        if fittest.is_empty() {
            return self
                .make_room(now, placer, need)
                .or_else(|| self.try_avoided_node(now, placer, need))
                .or_else(|| self.return_to_drained_node(now, placer, need));
        }
        let to = placer
            .emptiest(need.chunk, need.bytes, fittest.into_iter().filter(|site| site.repairing() < limit))?
            .id;
        Some(placer.replace(record, need.member, need.serving.leader, to, need.bytes))
    }

    fn is_vacant(&self, site: &Site, chunk: ChunkId) -> bool {
        !site.is_at_replica_limit()
            && Placer::is_free_of(site, self.chunk(chunk))
            && !self.keeps_replaced(site.id, chunk)
    }

    fn has_room(&self, now: Time, site: &Site, need: &Need) -> bool {
        site.space.has_room_for_repair(self.room_needed(now, need.chunk, need.member, site.id, need.bytes))
    }

    /// A replica with no other place has nothing to lose on a node that was failing, which may work again by now, or on
    /// one in maintenance.
    fn try_avoided_node(&self, now: Time, placer: &mut Placer, need: &Need) -> Option<ChunkRecord> {
        let record = self.chunk(need.chunk);
        let may_try = |site: &Site| {
            (site.avoided || site.in_maintenance)
                && site.is_open()
                && self.has_room(now, site, need)
                && site.repairing() < self.policy.copies_per_node
                && self.is_vacant(site, need.chunk)
        };
        let sites = placer.fittest(&placer.company(record, need.member), may_try);
        let to = sites.first()?.id;
        Some(placer.replace(record, need.member, need.serving.leader, to, need.bytes))
    }

    /// A drain's copy that does not fit, and has no other place, would keep its node full and the chunk from
    /// any other repair. So the chunk goes back to the drained voter, and the drain waits for room.
    fn return_to_drained_node(&self, now: Time, placer: &mut Placer, need: &Need) -> Option<ChunkRecord> {
        let (record, joiner, voters) = (self.chunk(need.chunk), need.member, &need.serving.report.voters);
        // A copy that lacks very little may yet end, but a lost replica does not wait for that.
        let must_end = self.has_outgrown_its_node(now, need.chunk, joiner)
            || placer[joiner.replica.node].full
                && record.target.iter().any(|it| it != joiner && self.is_lost(it));
        if voters.contains(&joiner.replica) || !must_end || self.may_be_outdated(now, record, need.serving) {
            return None;
        }
        let company = placer.company(record, joiner);
        let drained = record.leaving.iter().find(|member| {
            let site = &placer[member.replica.node];
            voters.contains(&member.replica)
                && member.replica.serial < joiner.replica.serial
                && !self.is_lost(member)
                && site.up
                && !site.avoided
                && placer.is_apart(site, &company)
        })?;
        let mut next = placer.replace_with(record, joiner, need.serving.leader, *drained);
        next.leaving.retain(|member| member != drained);
        Some(next)
    }

    /// A member that was written off has returned, its successor is gone, and its own disk is the only
    /// place left. If it still votes it is reinstated, since destroying it would leave two copies.
    /// Otherwise it is retired, and its node starts afresh.
    fn make_room(&self, now: Time, placer: &mut Placer, need: &Need) -> Option<ChunkRecord> {
        let record = self.chunk(need.chunk);
        if self.may_be_outdated(now, record, need.serving) {
            return None;
        }
        let company = placer.company(record, need.member);
        let refused = Some(need.member).filter(|member| need.serving.has_dropped(record, member));
        let in_the_way = record.leaving.iter().chain(refused).find(|member| {
            let site = &placer[member.replica.node];
            let votes = need.serving.report.voters.contains(&member.replica);
            // A voter has its data already, so it needs no room.
            let has_room = votes || need.fits(site, self.held_bytes(now, need.chunk, member));
            // A member outside the target cannot clear its node by catching up, so the node may still be avoided.
            let has_joined =
                refused.is_some() && votes && need.serving.report.in_sync.contains(&member.replica);
            let works = site.up && (!site.avoided || has_joined);
            !self.is_lost(member) && works && has_room && placer.may_join(site, &company)
        })?;
        let (from, to) = (need.serving.leader, in_the_way.replica.node);
        let mut next = if need.serving.report.voters.contains(&in_the_way.replica) {
            // A group can tell that it has removed a member only if that is older than the rest. After
            // a refusal it has nobody to put in this one's place.
            let is_safe = in_the_way.replica.serial < need.member.replica.serial || refused.is_some();
            is_safe.then(|| placer.replace_with(record, need.member, from, *in_the_way))?
        } else {
            let is_idle = placer[to].repairing() < self.policy.copies_per_node;
            // A learner may have been promoted since the report. One that the group has dropped never is.
            let is_dropped = need.serving.has_dropped(record, in_the_way);
            let others =
                self.in_sync(record, need.serving.report).filter(|member| record.target.contains(member));
            let is_spare = others.filter(|&member| member != need.member).count() >= REPLICAS - 1;
            (is_idle && is_dropped && is_spare)
                .then(|| placer.replace(record, need.member, from, to, need.bytes))?
        };
        next.leaving.retain(|member| member != in_the_way);
        Some(next)
    }
}
