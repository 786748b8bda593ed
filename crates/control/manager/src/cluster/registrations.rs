//! Where a disk says that it was last admitted, which is all that is left of its admission after a recovery (C6).
//!
//! A node stores its own address with each node spec, and a copy that waits gets none. So a copy cannot name its
//! present address, whatever other disks have run there and whatever its peers have been told.

use std::net::SocketAddr;

use parvol_api::Heartbeat;
use parvol_types::control::{Inventory, NodeReport};
use parvol_types::{NodeId, TrustId};

use super::nodes::Node;
use super::recovery::NO_TRUST;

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
    /// Whether no disk has been admitted since the recovery, and this one has yet to say where it was.
    pub(super) fn awaits_registration(&self, report: &NodeReport) -> bool {
        self.record.trust == NO_TRUST && self.registration.is_none_or(|it| it.trust != report.trust)
    }

    /// The sender's registration, if that is of another address than its present one.
    pub(super) fn registration_elsewhere(&self, beat: &Heartbeat) -> Option<Registration> {
        let own = self.registration.filter(|it| it.trust == beat.report.trust);
        own.filter(|it| it.address.is_some_and(|address| address != beat.location.address))
    }
}
