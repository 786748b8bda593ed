//! Moves that take data off the fullest nodes (C11).

use std::cmp::Reverse;
use std::collections::BTreeSet;

use parvol_types::{ChunkId, NodeId};

use super::{Balancer, Move};
use crate::cluster::ChunkRecord;
use crate::cluster::placement::crowding;
use crate::cluster::records::Member;
use crate::cluster::replicas::ReplicaKey;
use crate::cluster::sites::Site;
use crate::cluster::space::{FILL_MARGIN, HIGH_FILL, MOST_FILL_FOR_A_COPY, NEARLY_FULL};

/// How many of a node's largest movable replicas are compared.
const CANDIDATES: usize = 16;

/// Which replicas may move.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Chunks {
    /// Those of chunks that lie wholly in one cell.
    InOneCell,
    Any,
    /// Those that have fallen behind. Their move restores a third copy, so it may nearly fill the taker.
    Behind,
}

impl Balancer<'_> {
    /// Starts at most one move from each node of the cell that is too full, the fullest first.
    pub(super) fn even_out_bytes(&mut self, cell: u32) {
        let may_give = |site: &&Site| self.cluster.policy.rebalance || site.full;
        let mut givers: Vec<_> = self.placer.cell(cell).filter(|site| site.counts).filter(may_give).collect();
        givers.retain(|site| site.space.fill() > HIGH_FILL);
        givers.sort_by_key(|site| Reverse(site.space.fill().to_bits()));
        for giver in givers.into_iter().map(|site| site.id).collect::<Vec<_>>() {
            if !self.is_full()
                && let giver = &self.placer[giver]
                && let Some(step) = self
                    .move_from(giver)
                    .or_else(|| self.try_avoided_node(giver))
                    .or_else(|| self.restore_copy(giver))
            {
                self.start(&step);
            }
        }
    }

    fn move_from(&self, giver: &Site) -> Option<Move> {
        let cell = || self.placer.cell(giver.cell);
        let idle = |site: &&Site| self.can_take(site);
        let near = self.best_move(giver, Chunks::InOneCell, cell().filter(idle));
        if near.is_some() || giver.space.fill() <= NEARLY_FULL {
            return near;
        }
        // A move to another cell costs three copies, so a node of this cell that is only busy is waited for.
        let busy = |site: &&Site| site.accepts_moves() && !idle(site);
        if self.best_move(giver, Chunks::InOneCell, cell().filter(busy)).is_some() {
            return None;
        }
        self.best_move(giver, Chunks::Any, self.placer.sites().filter(idle))
    }

    /// A node that was failing may work again by now, and cannot show that until it is given a replica.
    fn try_avoided_node(&self, giver: &Site) -> Option<Move> {
        let best_to = |takes: fn(&Site) -> bool| {
            self.best_move(giver, Chunks::Any, self.placer.sites().filter(|site| takes(site)))
        };
        let trial = giver.full.then(|| best_to(Site::accepts_urgent_trial))??;
        best_to(Site::accepts_moves).is_none().then_some(trial)
    }

    /// The last resort of a full node. The replica catches up, and so moves again only after further writes.
    fn restore_copy(&self, giver: &Site) -> Option<Move> {
        let takers = || self.placer.sites().filter(|site| site.accepts_moves());
        let step = giver
            .full
            .then(|| self.best_move(giver, Chunks::Behind, takers().filter(|it| self.can_take(it))))??;
        self.best_move(giver, Chunks::Any, takers()).is_none().then_some(step)
    }

    /// The move that leaves the fuller of its two nodes emptiest. Unless the replica is behind, the taker must end
    /// clearly emptier than the giver began, so no move can be undone by the next.
    fn best_move<'s>(
        &self,
        giver: &Site,
        which: Chunks,
        takers: impl Iterator<Item = &'s Site>,
    ) -> Option<Move> {
        let most_fill =
            if which == Chunks::Behind { MOST_FILL_FOR_A_COPY } else { giver.space.fill() - FILL_MARGIN };
        let takers: Vec<_> = takers.filter(|site| site.space.fill() < most_fill).collect();
        if takers.is_empty() {
            return None;
        }
        let racks: BTreeSet<_> = takers.iter().map(|site| site.rack).collect();
        let steps = self.replicas_by_size(giver).into_iter().filter_map(|(bytes, key)| {
            let (chunk, (record, old)) = (key.0, self.targeted(key)?);
            let company = self.placer.company(record, old);
            // With three racks of which one is fuller, this spares a search for every one of its replicas.
            let is_taken = |rack: &usize| company.iter().any(|site| site.rack == *rack);
            if crowding(giver, &company) == (0, 0) && racks.iter().all(is_taken) {
                return None;
            }
            if which == Chunks::InOneCell && self.stray(record).is_some() {
                return None;
            }
            let from = self.source_for(giver, chunk, record, old)?;
            if which == Chunks::Behind
                && self.serving_at_rest(chunk, record)?.report.in_sync.contains(&old.replica)
            {
                return None;
            }
            let fits = |site: &&&Site| match which {
                Chunks::Behind => {
                    site.space.has_room(self.cluster.with_margin(chunk, site.id, bytes), most_fill)
                        && self.is_as_well_placed(giver, site, &company)
                }
                _ => {
                    site.space.fill_with(bytes) < most_fill && self.may_replace(giver, site, &company, bytes)
                }
            };
            let to = takers.iter().filter(fits).min_by_key(|site| site.space.fill_with(bytes).to_bits())?;
            let fuller = to.space.fill_with(bytes).max(giver.space.fill_without(bytes));
            Some((fuller, Move { chunk, old: *old, from, to: to.id, bytes }))
        });
        steps.take(CANDIDATES).min_by_key(|(fuller, _)| fuller.to_bits()).map(|(_, step)| step)
    }

    /// The giver's replicas that hold anything, the largest first.
    fn replicas_by_size(&self, giver: &Site) -> Vec<(u64, ReplicaKey)> {
        // A replica on a full node may lack much of its chunk.
        let size = |key: ReplicaKey, held_bytes| match giver.full.then(|| self.targeted(key)).flatten() {
            Some((record, _)) => self.cluster.data_bytes(self.now, key.0, record),
            None => held_bytes,
        };
        let heard = self.cluster.nodes[&giver.id].live(self.now);
        let held = heard.into_iter().flat_map(|heard| heard.replicas.iter());
        let mut replicas: Vec<_> = held
            .map(|(&key, held)| (size(key, held.data_bytes), key))
            .filter(|&(bytes, _)| bytes > 0)
            .collect();
        replicas.sort_by_key(|&(bytes, _)| Reverse(bytes));
        replicas
    }

    /// Like [`Self::source`], but a replica on a full node may also move when it has fallen behind.
    /// It does not wait for another that is behind on a full node, since that one would be waiting for it.
    fn source_for(&self, giver: &Site, chunk: ChunkId, record: &ChunkRecord, old: &Member) -> Option<NodeId> {
        if !giver.full {
            return self.source(chunk, record);
        }
        let serving = self.serving_at_rest(chunk, record)?;
        let follows = |member: &Member| self.cluster.in_sync(record, serving.report).any(|it| it == member);
        let is_no_reason_to_wait =
            |other: &Member| follows(other) || !follows(old) && self.placer[other.replica.node].full;
        let may_move = record.target.iter().filter(|&member| member != old).all(is_no_reason_to_wait);
        (may_move && self.placer[serving.leader].sending < self.limit).then_some(serving.leader)
    }
}
