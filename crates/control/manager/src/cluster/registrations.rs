//! Where a disk says that it was last admitted, which is all that is left of its admission after a recovery (C6).
//!
//! A node stores its own address with each node spec, and a copy that waits gets none. So a copy cannot name its
//! present address, whatever other disks have run there and whatever its peers have been told.

use std::net::SocketAddr;

use parvol_api::Heartbeat;
use parvol_types::control::{Inventory, NodeReport};
use parvol_types::{NodeId, TrustId};

use super::Cluster;
use super::nodes::Node;

/// A disk and its copies may ask at the same time.
const REGISTRATIONS_PER_NODE: usize = 8;

/// What the inventory of one run of a node has shown.
#[derive(Clone, Copy, Debug)]
pub(super) struct Registration {
    pub trust: TrustId,
    /// A node of 0.2.0 does not tell it.
    pub address: Option<SocketAddr>,
    pub holds_unknown_volume: bool,
}

/// The address that this disk has stored for a peer, or for its own node.
pub(super) fn stored_address(inventory: &Inventory, node: NodeId) -> Option<SocketAddr> {
    inventory.peers.iter().find(|peer| peer.node == node).map(|peer| peer.address)
}

impl Node {
    pub(super) fn note_registration(&mut self, registration: Registration) {
        self.registrations.retain(|it| it.trust != registration.trust);
        self.registrations.truncate(REGISTRATIONS_PER_NODE - 1);
        self.registrations.insert(0, registration);
    }

    /// The sender's registration, if that is of another address than its present one.
    pub(super) fn registration_elsewhere(&self, beat: &Heartbeat) -> Option<&Registration> {
        let own = self.registration(&beat.report);
        own.filter(|it| it.address.is_some_and(|address| address != beat.location.address))
    }

    fn registration(&self, report: &NodeReport) -> Option<&Registration> {
        self.registrations.iter().find(|it| it.trust == report.trust)
    }
}

impl Cluster {
    /// Whether this start of a used disk is not the admitted one, and has yet to say where it was.
    ///
    /// That holds however long ago the recovery was, since a volume that it missed stays on the disk and its copies.
    pub(super) fn awaits_registration(&self, report: &NodeReport) -> bool {
        let is_unregistered = |node: &Node| {
            (node.record.disk, node.record.trust) != (report.disk, report.trust)
                && node.registration(report).is_none()
        };
        self.timelines.recovered_at().is_some()
            && self.staleness.outdated.is_none()
            && report.version.revision > 0
            && self.nodes.get(&report.node).is_some_and(is_unregistered)
    }
}
