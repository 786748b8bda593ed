//! The list of revoked credentials. It is one record, and travels whole with every node spec and layout.

use parvol_api::{CredentialState, CredentialView, Rejection};
use parvol_types::NodeId;
use parvol_types::access::CredentialId;
use parvol_types::limits::MAX_REVOCATIONS;

use super::{Change, Cluster, Topic};

/// Every credential that has been revoked.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RevocationList {
    /// The revision at which it last changed.
    pub(super) revision: u64,
    pub(super) credentials: Vec<CredentialView>,
}

impl RevocationList {
    /// Their ids.
    pub fn ids(&self) -> Vec<CredentialId> {
        self.credentials.iter().map(|credential| credential.id).collect()
    }

    /// What is known of them.
    pub fn credentials(&self) -> &[CredentialView] {
        &self.credentials
    }

    /// Whether [`Self::merged_with`] would add one of these.
    pub(super) fn lacks_any_of(&self, ids: &[CredentialId]) -> bool {
        let known = self.ids();
        known.len() < MAX_REVOCATIONS && ids.iter().take(MAX_REVOCATIONS).any(|id| !known.contains(id))
    }

    /// The list for a recovery: this one, and whatever else the nodes have stored.
    pub(super) fn merged_with(
        mut self,
        revision: u64,
        ids: impl Iterator<Item = CredentialId>,
    ) -> Option<Change> {
        for id in ids {
            if self.credentials.len() < MAX_REVOCATIONS && self.credentials.iter().all(|known| known.id != id)
            {
                let state = CredentialState::Revoked;
                self.credentials.push(CredentialView { id, holder: None, expires_unix_seconds: None, state });
            }
        }
        (!self.credentials.is_empty()).then_some(Change::Revoked(Self { revision, ..self }))
    }
}

impl Cluster {
    /// Every credential that has been revoked.
    pub fn revocations(&self) -> &RevocationList {
        &self.revocations
    }

    /// Revokes a credential. Expired ones stay listed until their places are needed, since expiry closes no connection.
    pub fn revoke(&self, credential: CredentialView, unix_seconds: u64) -> Result<Vec<Change>, Rejection> {
        let mut credentials = self.revocations.credentials.clone();
        if credentials.iter().any(|known| known.id == credential.id) {
            return Ok(Vec::new());
        } else if credentials.len() >= MAX_REVOCATIONS {
            let has_expired =
                |it: &CredentialView| it.expires_unix_seconds.is_some_and(|at| at < unix_seconds);
            credentials
                .remove(credentials.iter().position(has_expired).ok_or(Rejection::TooManyRevocations)?);
        }
        credentials.push(CredentialView { state: CredentialState::Revoked, ..credential });
        Ok(vec![Change::Revoked(RevocationList { revision: self.revision + 1, credentials })])
    }

    /// The nodes that are not known to have stored the present list.
    pub fn nodes_without_revocations(&self) -> Vec<NodeId> {
        let lacking = self.nodes.iter().filter(|(_, node)| {
            let stored = node.heard.as_ref().map_or(0, |heard| heard.report.version.revision);
            !node.is_removed() && stored < self.revocations.revision
        });
        lacking.map(|(&id, _)| id).collect()
    }

    /// Has every gateway sent its layout again.
    pub fn announce_layouts(&mut self) {
        self.news.extend(self.volumes.keys().copied().map(Topic::Layout));
    }

    pub(super) fn put_revocations(&mut self, list: RevocationList) {
        self.revocations = list;
        self.news.extend(self.nodes.keys().copied().map(Topic::NodeSpec));
        self.announce_layouts();
    }
}
