//! What needs attention and does not affect health yet. None of it looks at a chunk.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use parvol_api::AdminState;
use parvol_types::Time;

use super::Cluster;
use super::status::{MAKE_ROOM, abridge, name_some_nodes};

impl Cluster {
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
