//! A host's credential opens the volumes that are assigned to its name (C14).

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::Rejection;

/// As long as a DNS name.
const MAX_HOST_BYTES: usize = 253;

/// The host that a volume is assigned to, or taken from.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Host {
    /// The name in its credential.
    #[serde(deserialize_with = "crate::escaped")]
    pub host: String,
}

/// A host's name goes into a certificate's URI unescaped.
pub fn check_host_name(name: &str) -> Result<(), Rejection> {
    let is_valid = (1..=MAX_HOST_BYTES).contains(&name.len())
        && name.chars().all(|it| it.is_ascii_alphanumeric() || "._-".contains(it));
    is_valid.then_some(()).ok_or(Rejection::BadHost)
}
