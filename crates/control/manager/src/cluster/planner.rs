//! Chooses which cells to plan next, so that one round of planning is short at any size of cluster.

use std::collections::BTreeMap;
use std::time::Duration;
use std::vec;

use parvol_api::HEARTBEAT;
use parvol_types::Time;

use super::standing_trust::StandingTrust;
use super::{Change, Cluster};

const CELLS_PER_ROUND: usize = 8;
/// Time alone makes a repair due, as when a node has been down for long enough.
const REPAIR_AGAIN_AFTER: Duration = Duration::from_millis(250);
/// News from one cell can matter to the balance of another, as when it has gained room for a full node's replicas.
const BALANCE_AGAIN_AFTER: Duration = HEARTBEAT.saturating_mul(5);

/// Takes the cells in turn, those with news only. Trust comes before repair, and that before balancing.
#[derive(Debug, Default)]
pub struct Planner {
    trusts: StandingTrust,
    repairs: Turns,
    balances: Turns,
    /// When the cells were last found to be as even as they can be made.
    evened: Option<Visit>,
    is_behind: bool,
}

/// When something was planned, by the clock and by [`Cluster::stirs`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
struct Visit {
    at: Time,
    stirs: u64,
}

/// Each cell's last visit.
#[derive(Debug, Default)]
struct Turns(BTreeMap<u32, Visit>);

impl Turns {
    fn has_news(&self, cluster: &Cluster, cell: u32) -> bool {
        self.0.get(&cell).is_none_or(|visit| visit.stirs < cluster.cells.stirred(cell))
    }

    /// The cells that have news or whose visit is too old, the longest unvisited first.
    fn due(&self, cluster: &Cluster, is_old: impl Fn(Visit) -> bool) -> vec::IntoIter<u32> {
        let is_due = |cell: &u32| self.has_news(cluster, *cell) || is_old(self.0[cell]);
        let mut cells = Vec::from_iter(cluster.cells.ids().filter(is_due));
        cells.sort_by_cached_key(|cell| self.0.get(cell).copied());
        cells.into_iter()
    }
}

impl Planner {
    /// The next steps, at most one transaction's worth. Ask again once they are applied, when [`Cluster::stirs`]
    /// rises, while [`Self::is_behind`], and twice a second.
    pub fn next(&mut self, cluster: &Cluster, now: Time) -> Vec<Change> {
        let trust = self.trusts.next(cluster, now);
        if !trust.is_empty() {
            self.is_behind = true;
            return trust;
        }
        let visit = Visit { at: now, stirs: cluster.stirs() };
        let mut due = self.repairs.due(cluster, |last| now - last.at >= REPAIR_AGAIN_AFTER);
        let visited = due.by_ref().inspect(|&cell| _ = self.repairs.0.insert(cell, visit));
        let cells = visited.filter(|&cell| cluster.may_need_repair(now, cell));
        let changes = cluster.repair_cells(now, cells.take(CELLS_PER_ROUND));
        self.is_behind = due.len() > 0;
        if !changes.is_empty() {
            return changes;
        }

        let is_older = |last: Visit, age| last.stirs < visit.stirs && now - last.at >= age;
        let was_early =
            |last: Visit| cluster.has_heard_all_owners(now) && !cluster.has_heard_all_owners(last.at);
        let mut due =
            self.balances.due(cluster, |last| is_older(last, BALANCE_AGAIN_AFTER) || was_early(last));
        let cells = due.by_ref().filter(|&cell| !self.repairs.has_news(cluster, cell));
        let visited = cells.inspect(|&cell| _ = self.balances.0.insert(cell, visit));
        let mut changes = cluster.balance_cells(now, visited.take(CELLS_PER_ROUND));
        self.is_behind |= due.len() > 0;

        if changes.is_empty() && self.evened.is_none_or(|last| is_older(last, HEARTBEAT)) {
            changes = cluster.balance_between_cells(now);
            self.evened = changes.is_empty().then_some(visit);
        }
        changes
    }

    /// Whether the last round left cells that are due.
    pub fn is_behind(&self) -> bool {
        self.is_behind
    }
}
