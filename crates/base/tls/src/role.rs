//! What a certificate says of its holder.
//!
//! A role is written as URIs among the certificate's alternative names. Nodes and managers also get a
//! DNS name that resolves nowhere, so that a caller can demand one of them wherever it listens.

use std::collections::BTreeSet;
use std::fmt;

use parvol_types::access::VolumeKey;
use parvol_types::{ClusterId, NodeId, VolumeId};
use rustls::pki_types::{CertificateDer, ServerName};
use x509_parser::extensions::GeneralName;

const SCHEME: &str = "parvol:";
pub(crate) const DOMAIN: &str = "parvol.invalid";

/// What the holder of a credential is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Role {
    /// A storage server, which may act as exactly these nodes.
    Node(BTreeSet<NodeId>),
    /// A manager.
    Manager,
    /// An operator, who may do anything but pose as a node or a manager.
    Admin,
    /// Someone who may look at the cluster, and at no data.
    Viewer,
    /// A user of these volumes.
    Client(Vec<VolumeKey>),
    /// Someone who may only read these volumes and their snapshots.
    Reader(Vec<VolumeKey>),
    /// A machine, which may attach the volumes that are assigned to this name. Only the managers know which those are.
    Host(String),
}

impl Role {
    /// A server of one disk.
    pub fn node(id: NodeId) -> Self {
        Self::Node([id].into())
    }

    /// Whether it may act as this node.
    pub fn may_be(&self, node: NodeId) -> bool {
        matches!(self, Self::Node(ids) if ids.contains(&node))
    }

    /// Whether the certificate alone lets it attach this volume, or use an attachment of it.
    pub fn may_use(&self, volume: VolumeKey) -> bool {
        match self {
            Self::Admin => true,
            Self::Client(volumes) => volumes.contains(&volume),
            Self::Node(_) | Self::Manager | Self::Viewer | Self::Reader(_) | Self::Host(_) => false,
        }
    }

    /// Whether it may attach this volume read-only, or use such an attachment.
    pub fn may_read(&self, volume: VolumeKey) -> bool {
        self.may_use(volume) || matches!(self, Self::Reader(volumes) if volumes.contains(&volume))
    }

    /// What a certificate claims, which means something only once it has been verified.
    pub fn of(certificate: &CertificateDer) -> Option<Self> {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
        let names = &parsed.subject_alternative_name().ok()??.value.general_names;
        let claims = names.iter().filter_map(|name| match name {
            GeneralName::URI(uri) => uri.strip_prefix(SCHEME),
            _ => None,
        });
        match claims.collect::<Vec<_>>()[..] {
            [] => None,
            ["manager"] => Some(Self::Manager),
            ["admin"] => Some(Self::Admin),
            ["viewer"] => Some(Self::Viewer),
            [host] if host.starts_with("host/") => host.strip_prefix("host/").map(|it| Self::Host(it.into())),
            ref nodes @ [first, ..] if first.starts_with("node/") => {
                let ids = nodes.iter().map(|claim| claim.strip_prefix("node/")?.parse().ok().map(NodeId));
                ids.collect::<Option<_>>().map(Self::Node)
            }
            ref volumes => {
                let keys = |kind| {
                    volumes
                        .iter()
                        .map(|claim| Self::volume_key(claim.strip_prefix(kind)?))
                        .collect::<Option<_>>()
                };
                keys("volume/").map(Self::Client).or_else(|| keys("read/").map(Self::Reader))
            }
        }
    }

    /// Reads `CLUSTER/ID`.
    pub fn volume_key(text: &str) -> Option<VolumeKey> {
        let (cluster, volume) = text.split_once('/')?;
        Some(VolumeKey { cluster: ClusterId(cluster.parse().ok()?), volume: VolumeId(volume.parse().ok()?) })
    }

    pub(crate) fn uris(&self) -> Vec<String> {
        match self {
            Self::Node(ids) => ids.iter().map(|id| format!("{SCHEME}node/{id}")).collect(),
            Self::Manager | Self::Admin | Self::Viewer => vec![format!("{SCHEME}{self}")],
            Self::Host(name) => vec![format!("{SCHEME}host/{name}")],
            Self::Client(keys) | Self::Reader(keys) => {
                let kind = if matches!(self, Self::Client(_)) { "volume" } else { "read" };
                keys.iter().map(|key| format!("{SCHEME}{kind}/{}/{}", key.cluster, key.volume)).collect()
            }
        }
    }

    pub(crate) fn server_names(&self) -> Vec<ServerName<'static>> {
        match self {
            Self::Node(ids) => ids.iter().copied().map(node_name).collect(),
            Self::Manager => vec![manager_name()],
            Self::Admin | Self::Viewer | Self::Client(_) | Self::Reader(_) | Self::Host(_) => Vec::new(),
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Node(ids) => {
                f.write_str("node")?;
                ids.iter().try_for_each(|id| write!(f, " {id}"))
            }
            Self::Manager => f.write_str("manager"),
            Self::Admin => f.write_str("admin"),
            Self::Viewer => f.write_str("viewer"),
            Self::Client(_) => f.write_str("client"),
            Self::Reader(_) => f.write_str("read-only client"),
            Self::Host(name) => write!(f, "host {name}"),
        }
    }
}

/// The name that only this node's certificate has.
pub fn node_name(id: NodeId) -> ServerName<'static> {
    format!("node-{id}.{DOMAIN}").try_into().expect("it is a DNS name")
}

/// The name that only managers' certificates have.
pub fn manager_name() -> ServerName<'static> {
    format!("manager.{DOMAIN}").try_into().expect("it is a DNS name")
}
