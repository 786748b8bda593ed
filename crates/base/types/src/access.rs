//! What the other end of a connection has proved, and so may do (C14).

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{ClusterId, Epoch, NodeId, VolumeId};

/// One volume, for ever: a later volume of the same name, or of another cluster, has another key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VolumeKey {
    /// Its cluster.
    pub cluster: ClusterId,
    /// Its number there.
    pub volume: VolumeId,
}

/// Names one credential by a hash of its public key. It is written as 16 hexadecimal digits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct CredentialId(pub u64);

impl fmt::Display for CredentialId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for CredentialId {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_whole = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let id = u64::from_str_radix(text, 16).ok().filter(|_| is_whole);
        id.map(Self).ok_or("a credential's id is 16 hexadecimal digits")
    }
}

impl Serialize for CredentialId {
    fn serialize<S: Serializer>(&self, encoder: S) -> Result<S::Ok, S::Error> {
        if encoder.is_human_readable() { encoder.collect_str(self) } else { self.0.serialize(encoder) }
    }
}

impl<'de> Deserialize<'de> for CredentialId {
    fn deserialize<D: Deserializer<'de>>(decoder: D) -> Result<Self, D::Error> {
        match decoder.is_human_readable() {
            true => String::deserialize(decoder)?.parse().map_err(de::Error::custom),
            false => u64::deserialize(decoder).map(Self),
        }
    }
}

/// What a caller has proved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Principal {
    /// Nothing is asked of it: whoever can reach this listener is trusted.
    Unchecked,
    /// Nothing yet.
    Unauthenticated,
    /// It is this node.
    Node(NodeId),
    /// A manager made it the owner of this volume in this epoch.
    Owner(VolumeKey, Epoch),
    /// A manager has let it read this volume and its snapshots.
    Reader(VolumeKey),
    /// It may compare the replicas of any volume.
    Admin,
    /// It may use the volume that this gateway serves.
    Guest,
}
