//! One credential's word that the metadata is old, which nobody else can check (C15, C16).
//!
//! It counts only for what its node holds: the node is not heard and gets no node spec, its volumes are not confirmed,
//! and operators' commands are refused. That is at least as safe as if the node were cut off. The manager stops for good once the
//! node of another credential says the same. A dispute is not stored, since the node repeats it with each report.

use parvol_api::Rejection;
use parvol_types::access::CredentialId;
use parvol_types::{NodeId, VolumeId};

use super::{Change, Cluster, all_chunks};

impl Cluster {
    /// Notes that a node, calling with this credential, has named a decision that the metadata lacks.
    pub fn note_dispute(&mut self, node: NodeId, credential: CredentialId) {
        self.stirs += u64::from(self.staleness.disputes.insert(node, credential).is_none());
    }

    /// The nodes that have done so, unless that credential has been revoked since.
    pub fn disputing_nodes(&self) -> impl Iterator<Item = NodeId> {
        let disputes = self.staleness.disputes.iter();
        disputes.filter(|(_, credential)| !self.revocations.ids().contains(credential)).map(|(&node, _)| node)
    }

    /// Fails if these changes are a command that must wait for the end of a dispute. The metadata may lack an owner, a
    /// snapshot, or the revocation of the very caller. A revocation can end the dispute, and a takeover must not wait.
    pub fn check_command(&self, changes: &[Change]) -> Result<(), Rejection> {
        let must_wait = |change: &Change| matches!(change, Change::Audited(_, event) if !["revoke", "takeover"].contains(&&*event.kind));
        let node = self.disputing_nodes().next().filter(|_| changes.iter().any(must_wait));
        node.map_or(Ok(()), |node| Err(Rejection::Disputed(node)))
    }

    /// Fails if one of them holds a chunk of the volume.
    pub(super) fn check_undisputed(&self, volume: VolumeId) -> Result<(), Rejection> {
        let holds = |id: &NodeId| {
            self.nodes.get(id).is_some_and(|node| node.chunks.range(all_chunks(volume)).next().is_some())
        };
        self.disputing_nodes().find(holds).map_or(Ok(()), |node| Err(Rejection::Disputed(node)))
    }
}
