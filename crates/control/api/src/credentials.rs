//! Listing and revoking credentials.

use std::time::SystemTime;

use parvol_tls::Identity;
use parvol_types::NodeId;
use parvol_types::access::CredentialId;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What is known of one credential.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CredentialView {
    /// What tells it from every other.
    #[schema(value_type = String)]
    pub id: CredentialId,
    /// Its role and its name.
    pub holder: Option<String>,
    /// When it expires, in seconds since 1970.
    pub expires_unix_seconds: Option<u64>,
    /// In one word.
    pub state: CredentialState,
}

/// A credential in one word.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum CredentialState {
    /// It is connected to the active manager, or was a moment ago.
    InUse,
    /// Only its authority knows of it.
    Issued,
    /// It is refused everywhere.
    Revoked,
}

impl CredentialView {
    /// From its certificate.
    pub fn new(identity: &Identity, state: CredentialState) -> Self {
        let expires = identity.expires.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let holder = Some(identity.to_string());
        Self { id: identity.id, holder, expires_unix_seconds: Some(expires.as_secs()), state }
    }
}

/// Revokes a credential. The fields describe one that the manager does not know.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Revoke {
    /// Its role and its name.
    pub holder: Option<String>,
    /// When it expires, in seconds since 1970. After that, a list that is full may drop it.
    pub expires_unix_seconds: Option<u64>,
}

/// A credential that has been revoked.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Revoked {
    /// The credential.
    #[serde(flatten)]
    pub credential: CredentialView,
    /// The nodes that are not known to have stored that. Each does when it next reaches a manager.
    pub pending_nodes: Vec<NodeId>,
}
