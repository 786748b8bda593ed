//! The audit log: who changed what.

use parvol_types::access::CredentialId;
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

/// One change that someone asked for. It was stored in the same transaction as the change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AuditEvent {
    /// The metadata's revision. A later event has a higher one.
    pub id: u64,
    /// When, by the manager's clock, in milliseconds since 1970.
    pub unix_millis: u64,
    /// The role and the name in the caller's credential, or `anonymous` without TLS.
    pub by: String,
    /// That credential.
    #[schema(value_type = Option<String>)]
    pub credential: Option<CredentialId>,
    /// One word, such as `create` or `takeover`. A later version may have more.
    pub kind: String,
    /// What it was done to, such as a volume's name or `node 7`.
    pub subject: String,
    /// More about it, for people. It may be empty.
    pub detail: String,
}

/// Which events to list.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
pub struct AuditQuery {
    /// Only those of this kind.
    pub kind: Option<String>,
    /// Only those with this subject.
    pub subject: Option<String>,
    /// The first ones with a higher id. Without this, the latest ones.
    pub after: Option<u64>,
    /// At most so many. Without this, all.
    pub limit: Option<usize>,
}
