//! All that a cluster or a backup knows of an encrypted volume's key (C27).

use serde::{Deserialize, Serialize};

/// A volume's data key, encrypted with its user's key. Only `parvol-encryption` can make or open one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct WrappedKey {
    /// Names the data key, in 32 hex digits. It stays when the user's key changes.
    pub id: String,
    /// How often the user's key has changed.
    pub revision: u32,
    /// The encrypted data key, in 96 characters of base64.
    pub sealed: String,
}

impl WrappedKey {
    /// Whether some key might open it.
    pub fn is_well_formed(&self) -> bool {
        (self.id.len(), self.sealed.len()) == (32, 96)
            && self.id.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f'))
            && self.sealed.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"+/".contains(&byte))
    }
}
