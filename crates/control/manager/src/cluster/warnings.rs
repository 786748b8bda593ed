//! What needs attention and does not affect health yet. None of it looks at a chunk.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use parvol_api::AdminState;
use parvol_types::Time;
use parvol_types::limits::REPLICAS;

use super::Cluster;
use super::status::{MAKE_ROOM, abridge, name_some_nodes};

/// Thin volumes may promise this many times the nodes' capacity without a warning.
const USUAL_OVERCOMMITMENT: u64 = 2;

impl Cluster {
    /// What the volumes would take if they were written in full.
    pub(super) fn promised_bytes(&self) -> u64 {
        self.volumes.values().map(|it| it.record.size_bytes * REPLICAS as u64).fold(0, u64::saturating_add)
    }

    fn promise_warning(&self) -> Option<String> {
        let nodes = self.nodes.values().filter(|node| !node.is_removed());
        let capacity_bytes = nodes.map(|node| node.record.capacity_bytes).fold(0, u64::saturating_add).max(1);
        let times = self.promised_bytes() as f64 / capacity_bytes as f64;
        (times > USUAL_OVERCOMMITMENT as f64).then(|| {
            format!(
                "Written in full, the volumes would take {times:.1} times the nodes' capacity, and writes wait once that is \
                 used up. Add nodes in time, or delete volumes."
            )
        })
    }

    pub(super) fn warnings(&self, now: Time) -> Vec<String> {
        self.durability_warning()
            .into_iter()
            .chain(self.control_plane_warnings(now))
            .chain(self.maintenance_warnings(now))
            .chain(self.slowness_warnings(now))
            .chain(self.space_warnings(now))
            .chain(self.standby_warnings(now))
            .chain(self.rack_warning())
            .chain(self.upgrade_warning(now))
            .chain(self.promise_warning())
            .collect()
    }

    fn durability_warning(&self) -> Option<String> {
        let volatile = self.nodes.iter().filter(|(_, node)| !node.is_removed() && node.is_volatile());
        let volatile: BTreeSet<_> = volatile.map(|(&id, _)| id).collect();
        let nodes = (!volatile.is_empty()).then(|| name_some_nodes(&volatile))?;
        Some(format!(
            "Writes are not durable on {nodes}: a store in memory is lost when its machine stops. For data that \
             matters, set `data` to a disk."
        ))
    }

    fn slowness_warnings(&self, now: Time) -> Vec<String> {
        let nodes = self.nodes.iter().filter(|(_, node)| !node.is_removed());
        let slow: Vec<_> = nodes.filter_map(|(id, node)| Some((id, node.slowness(now)?))).collect();
        abridge(slow.into_iter(), |(id, why)| format!("Node {id} is slow and avoids leading: {why}."))
    }

    /// The fullest nodes first. One that is full already is a problem instead.
    fn space_warnings(&self, now: Time) -> Vec<String> {
        let filling = self.nodes.iter().filter(|(_, node)| !node.is_removed() && !node.is_full(now));
        let mut filling: Vec<_> =
            filling.filter_map(|(id, node)| Some((Reverse(node.nearly_full_percent(now)?), id))).collect();
        filling.sort();
        abridge(filling.into_iter(), |(Reverse(percent), id)| {
            format!("Node {id} has used {percent}% of its space for writes; {MAKE_ROOM} before it is full.")
        })
    }

    /// Two racks look like redundancy, and are none. A host with no rack is a rack by itself.
    fn rack_warning(&self) -> Option<String> {
        let serving = self.nodes.values().filter(|node| node.record.admin_state == AdminState::Serve);
        let racks = serving.map(|node| node.record.location.rack.as_ref().ok_or(&node.record.location.host));
        let [Ok(first), Ok(second) | Err(second)] = Vec::from_iter(BTreeSet::from_iter(racks))[..] else {
            return None;
        };
        Some(format!(
            "The nodes are in only two racks, {first} and {second}, so one of them holds a majority of each chunk, and \
             its loss would stall that chunk. Add nodes in a third rack."
        ))
    }
}
