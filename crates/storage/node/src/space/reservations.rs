//! The room on peers that the leaders on this node count on.

use std::collections::BTreeMap;

use parvol_consensus::Group;
use parvol_types::timing::{HANG_UP, HICCUP};
use parvol_types::{ChunkId, Index, NodeId, Time};
use rustc_hash::FxHashSet;

#[derive(Default)]
pub(crate) struct Reservations {
    /// Groups that may have room reserved on a peer.
    reserving: FxHashSet<ChunkId>,
    /// Each group's [`debts`](Group::debts), if it has any, and their sum for each peer.
    debts: BTreeMap<ChunkId, Debts>,
    debt_totals: BTreeMap<NodeId, u64>,
    next_sweep: Time,
}

struct Debts {
    bytes: Vec<(NodeId, u64)>,
    /// The group's applied prefix, and when it counts as stalled if that does not move. Absent once it does count so.
    applied: Index,
    counts_until: Option<Time>,
}

impl Debts {
    fn counted(&self) -> impl Iterator<Item = (NodeId, u64)> {
        self.bytes.iter().copied().filter(|_| self.counts_until.is_some())
    }
}

/// What the leaders on this node count on at one peer.
#[derive(Clone, Copy, Default)]
pub(crate) struct Totals {
    pub reserved_bytes: u64,
    pub debt_bytes: u64,
}

impl Reservations {
    /// A group has reserved room on a peer.
    pub fn note_reserved(&mut self, chunk: ChunkId) {
        self.reserving.insert(chunk);
    }

    /// Records what a group counts on after a change. One that has nothing in flight is left out of the next
    /// [`Self::totals`], which would find it gone from the processor's cache.
    pub fn note_group(&mut self, chunk: ChunkId, group: &Group, now: Time) {
        if group.may_have_debts() || !self.debts.is_empty() {
            self.set_debts(chunk, group.debts().collect(), group.applied().prefix(), now);
        }
        if group.is_leader() && !group.may_have_reservations() {
            self.reserving.remove(&chunk);
        }
    }

    /// The room that is reserved on each peer. Groups that no longer have any are forgotten.
    pub fn totals<'a>(
        &mut self,
        group_of: impl Fn(ChunkId) -> Option<&'a Group>,
    ) -> BTreeMap<NodeId, Totals> {
        let debts = self.debt_totals.iter();
        let mut totals: BTreeMap<_, _> =
            debts.map(|(&node, &debt_bytes)| (node, Totals { reserved_bytes: 0, debt_bytes })).collect();
        self.reserving.retain(|&chunk| {
            let reserved = group_of(chunk).into_iter().flat_map(Group::reservations);
            let mut has_any = false;
            for (node, bytes) in reserved.filter(|&(_, bytes)| bytes > 0) {
                totals.entry(node).or_default().reserved_bytes += bytes;
                has_any = true;
            }
            has_any
        });
        totals
    }

    /// Records the debts of a group that has applied the log through `applied`.
    pub fn set_debts(&mut self, chunk: ChunkId, bytes: Vec<(NodeId, u64)>, applied: Index, now: Time) {
        let before = self.debts.remove(&chunk);
        before.iter().for_each(|before| subtract(&mut self.debt_totals, before));
        if !bytes.is_empty() {
            let unmoved = before.filter(|before| before.applied == applied);
            let counts_until = unmoved.map_or(Some(now + HANG_UP), |before| before.counts_until);
            let debts = Debts { bytes, applied, counts_until };
            debts.counted().for_each(|(node, bytes)| *self.debt_totals.entry(node).or_default() += bytes);
            self.debts.insert(chunk, debts);
        }
    }

    /// Stops counting the debts of groups that have stalled, which would hold up all others for as long.
    pub fn forget_stalled_debts(&mut self, now: Time) {
        if now < self.next_sweep {
            return;
        }
        self.next_sweep = now + HICCUP;
        for debts in self.debts.values_mut().filter(|it| it.counts_until.is_some_and(|until| until <= now)) {
            subtract(&mut self.debt_totals, debts);
            debts.counts_until = None;
        }
    }

    /// A peer's debts in all groups but one.
    pub fn debt_bytes_except(&self, node: NodeId, chunk: ChunkId) -> u64 {
        let own =
            self.debts.get(&chunk).into_iter().flat_map(Debts::counted).filter(|(other, _)| *other == node);
        self.debt_totals.get(&node).unwrap_or(&0) - own.map(|(_, bytes)| bytes).sum::<u64>()
    }

    pub fn check_invariants(&self, has_replica: impl Fn(ChunkId) -> bool) {
        assert!(self.debts.keys().copied().all(has_replica), "a destroyed replica has debts");
    }

    /// Checks what is recorded about a group that has been advanced since its last event.
    pub fn check_group(&self, chunk: ChunkId, group: &Group) {
        assert!(
            self.debts.get(&chunk).into_iter().flat_map(|it| &it.bytes).copied().eq(group.debts()),
            "{chunk}: debts"
        );
        assert!(
            self.reserving.contains(&chunk) || group.reservations().all(|(_, bytes)| bytes == 0),
            "{chunk} counts on room that no ping claims"
        );
    }
}

fn subtract(totals: &mut BTreeMap<NodeId, u64>, debts: &Debts) {
    for (node, bytes) in debts.counted() {
        *totals.entry(node).or_default() -= bytes;
        totals.retain(|_, total| *total > 0);
    }
}

#[cfg(test)]
mod tests {
    use parvol_types::VolumeId;

    use super::*;

    #[test]
    fn a_debt_holds_up_other_groups_only_while_its_own_gets_further() {
        let [chunk, other] = [0, 1].map(|index| ChunkId { volume: VolumeId(1), index });
        let (mut reservations, node, mut now) = (Reservations::default(), NodeId(1), Time::default());
        for (applied, counted_bytes) in [(1, 7), (2, 7), (2, 0), (2, 0), (3, 7)] {
            reservations.set_debts(chunk, vec![(node, 7)], Index(applied), now);
            reservations.forget_stalled_debts(now);
            assert_eq!(reservations.debt_bytes_except(node, other), counted_bytes);
            assert_eq!(reservations.debt_bytes_except(node, chunk), 0);
            now = now + HANG_UP;
        }
    }
}
