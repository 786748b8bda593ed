//! One party's key and certificate, and the authorities that it trusts.

mod renewal;

use std::fmt;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parvol_types::NodeId;
use parvol_types::access::CredentialId;
use rustls::pki_types::CertificateDer;
use rustls::{ClientConfig, ServerConfig};

use self::renewal::Source;
use crate::files::FileError;
use crate::identity::id_of;
use crate::material::Material;
use crate::{Revocations, Role};

/// A credential with less than this left is complained about.
pub const RENEW_WITHIN: Duration = Duration::from_secs(14 * 24 * 3600);

/// A credential, ready for use. Its key never changes: [`Self::latest`] gives the one that has replaced it.
#[derive(Clone)]
pub struct Credential {
    pub(crate) material: Arc<Material>,
    /// How many renewals came before it.
    generation: u64,
    source: Arc<Source>,
}

impl Credential {
    /// Reads the three files of a directory. The key must be private to its owner.
    pub fn load(dir: &Path) -> Result<Self, FileError> {
        Self::load_with(dir, Revocations::default())
    }

    /// The same, for a process that loads several and must refuse the same revoked ones with each.
    pub fn load_with(dir: &Path, revocations: Revocations) -> Result<Self, FileError> {
        let material = Arc::new(Material::load(dir, &revocations)?);
        Ok(Self::first(dir, None, revocations, material))
    }

    /// The credential with which one of a server's nodes calls its peers, if it names that node. It is renewed
    /// by itself, and only by one that still does.
    pub fn acting_as(&self, node: NodeId) -> Option<Self> {
        self.role()?.may_be(node).then(|| self.fork(Some(node)))
    }

    /// The reverse: one that is tied to none of the server's nodes.
    pub fn acting_as_server(&self) -> Self {
        self.fork(None)
    }

    /// One for finding out whether the servers that this one trusts accept `other`. It is never renewed.
    #[must_use]
    pub fn calling_as(&self, other: &Self) -> Self {
        let material = Arc::new(self.material.calling_as(&other.material));
        Self::first(&other.source.dir, None, self.revocations().clone(), material)
    }

    fn fork(&self, node: Option<NodeId>) -> Self {
        Self::first(&self.source.dir, node, self.revocations().clone(), self.material.clone())
    }

    /// Which of its nodes it calls as.
    pub(crate) fn node(&self) -> Option<NodeId> {
        self.source.node
    }

    /// Whom it refuses. Its renewals share them.
    pub fn revocations(&self) -> &Revocations {
        &self.source.revocations
    }

    /// What tells it from every other credential.
    pub fn id(&self) -> Option<CredentialId> {
        id_of(self.certificate())
    }

    /// Whether this process has heard that it is revoked.
    pub fn is_revoked(&self) -> bool {
        self.revocations().covers(self.certificate())
    }

    /// What it says of its holder. One for etcd says nothing.
    pub fn role(&self) -> Option<Role> {
        Role::of(self.certificate())
    }

    /// When others begin to refuse it.
    pub fn expires(&self) -> SystemTime {
        expiry(self.certificate())
    }

    /// Whether the two trust an authority in common.
    pub fn shares_authority_with(&self, other: &Self) -> bool {
        self.material.authorities.iter().any(|authority| other.material.authorities.contains(authority))
    }

    /// Whether a connection must be closed whose other end showed this chain to `earlier`: it has been revoked, or
    /// a renewal has withdrawn the trust in its authority. Expiry closes none.
    pub fn shuts_out(&self, earlier: &Self, chain: &[CertificateDer]) -> bool {
        chain.first().is_some_and(|first| self.revocations().covers(first))
            || !self.trusts_all_of(earlier) && !self.material.trusts(chain)
    }

    /// Whether it trusts every authority that `other` does.
    pub(crate) fn trusts_all_of(&self, other: &Self) -> bool {
        other.material.authorities.iter().all(|authority| self.material.authorities.contains(authority))
    }

    /// Its holder's certificate.
    pub fn certificate(&self) -> &CertificateDer<'static> {
        self.material.certificate()
    }

    /// For calling others.
    pub fn client_config(&self) -> Arc<ClientConfig> {
        self.material.client.clone()
    }

    /// The same for calling etcd, which may also use TLS 1.2.
    pub fn etcd_client_config(&self) -> Arc<ClientConfig> {
        self.material.etcd_client.clone()
    }

    /// For answering those who show a certificate of a trusted authority.
    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.material.server.clone()
    }

    /// The same for NBD clients, which may also use TLS 1.2.
    pub(crate) fn nbd_server_config(&self) -> Arc<ServerConfig> {
        self.material.nbd_server.clone()
    }
}

impl fmt::Debug for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Credential").field(&self.source.dir).finish()
    }
}

/// When a certificate stops opening new connections.
pub fn expiry(certificate: &CertificateDer) -> SystemTime {
    let parsed = x509_parser::parse_x509_certificate(certificate);
    let seconds = parsed.map_or(0, |(_, parsed)| parsed.validity().not_after.timestamp());
    SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.try_into().unwrap_or(0))
}
