//! A node in maintenance leads nothing, is given only replicas that have no other place, and is not rebuilt elsewhere while it is down.
//!
//! Its end is stored by the wall clock, so that it outlasts a change of manager. A wrong clock only moves that end.

use std::time::Duration;

use parvol_api::{LONGEST_MAINTENANCE, Rejection};
use parvol_types::limits::TRANSACTION_OPS;
use parvol_types::version::Level;
use parvol_types::{NodeId, Time};

use super::nodes::Node;
use super::status::{abridge, roughly};
use super::{Change, Cluster};

impl Cluster {
    /// Says what the wall clock read, in seconds since 1970, when this manager started.
    pub fn set_wall_clock(&mut self, started_unix_seconds: u64) {
        self.started_unix_seconds = started_unix_seconds;
    }

    /// Begins or prolongs a node's maintenance. A length of zero ends it.
    pub fn set_maintenance(&self, now: Time, id: NodeId, length: Duration) -> Result<Vec<Change>, Rejection> {
        self.node(id)?;
        if length > LONGEST_MAINTENANCE {
            return Err(Rejection::BadMaintenance);
        } else if self.level < Level::THIRD {
            return Err(Rejection::MaintenanceNeedsUpgrade);
        }
        let until = (!length.is_zero()).then(|| self.unix_seconds(now) + length.as_secs());
        Ok(vec![Change::Maintenance(id, until)])
    }

    pub(super) fn put_maintenance(&mut self, id: NodeId, until: Option<u64>) {
        self.nodes[&id].maintenance_until = until;
        self.cells.stir(self.nodes[&id].record.cell, self.stirs);
    }

    /// Ends those that have run out.
    pub(super) fn end_maintenance(&self, now: Time) -> Vec<Change> {
        let ended =
            self.nodes.iter().filter(|(_, node)| self.maintenance_left(now, node) == Some(Duration::ZERO));
        ended.map(|(&id, _)| Change::Maintenance(id, None)).take(TRANSACTION_OPS).collect()
    }

    pub(super) fn maintenance_left(&self, now: Time, node: &Node) -> Option<Duration> {
        Some(Duration::from_secs(node.maintenance_until?.saturating_sub(self.unix_seconds(now))))
    }

    pub(super) fn maintenance_warnings(&self, now: Time) -> Vec<String> {
        let present = self.nodes.iter().filter(|(_, node)| !node.is_removed());
        let nodes = present.filter_map(|(id, node)| Some((id, roughly(self.maintenance_left(now, node)?))));
        abridge(nodes, |(id, left)| {
            format!(
                "Node {id} is in maintenance for another {left}; `parvol node maintenance {id} --for 0` ends that."
            )
        })
    }

    pub(super) fn unix_seconds(&self, now: Time) -> u64 {
        self.started_unix_seconds + (now - self.started).as_secs()
    }
}
