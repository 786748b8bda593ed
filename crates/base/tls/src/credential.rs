//! One party's key and certificate, and the authorities that it trusts.

use std::fmt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parvol_types::NodeId;
use rustls::client::Resumption;
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedProtocolVersion};

use crate::Role;
use crate::files::{self, AUTHORITY_CERTIFICATE, CERTIFICATE, FileError, KEY};

/// A credential with less than this left is complained about.
pub const RENEW_WITHIN: Duration = Duration::from_secs(14 * 24 * 3600);

const CLUSTER_VERSIONS: &[&SupportedProtocolVersion] = &[&TLS13];
/// The NBD specification requires a server to support TLS 1.2.
const NBD_VERSIONS: &[&SupportedProtocolVersion] = &[&TLS13, &TLS12];

/// A credential, ready for use. Clones share it.
#[derive(Clone)]
pub struct Credential {
    dir: PathBuf,
    /// Which of its nodes it calls as.
    pub(crate) node: Option<NodeId>,
    authorities: Arc<[CertificateDer<'static>]>,
    pub(crate) identity: Arc<CertifiedKey>,
    pub(crate) verifier: Arc<dyn ClientCertVerifier>,
    client: Arc<ClientConfig>,
    server: Arc<ServerConfig>,
    nbd_server: Arc<ServerConfig>,
}

impl Credential {
    /// Reads the three files of a directory. The key must be private to its owner.
    pub fn load(dir: &Path) -> Result<Self, FileError> {
        let authorities = certificates(&dir.join(AUTHORITY_CERTIFICATE))?;
        let chain = certificates(&dir.join(CERTIFICATE))?;
        let key = PrivateKeyDer::from_pem_slice(files::read_key(&dir.join(KEY))?.as_bytes());
        let key = key.map_err(|_| "it holds no key").map_err(FileError::unsound(&dir.join(KEY)))?;
        Self::assemble(dir, authorities, chain, key).map_err(FileError::unsound(dir))
    }

    /// Sessions are never resumed, so every connection shows a certificate that is valid now.
    fn assemble(
        dir: &Path,
        authorities: Vec<CertificateDer<'static>>,
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let provider = Arc::new(provider());
        let mut roots = RootCertStore::empty();
        authorities.iter().try_for_each(|authority| roots.add(authority.clone()))?;
        let roots = Arc::new(roots);
        let identity = Arc::new(CertifiedKey::from_der(chain, key, &provider)?);
        let resolver = Arc::new(SingleCertAndKey::from(identity.clone()));
        let verifier =
            WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;

        let mut client = ClientConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(CLUSTER_VERSIONS)?
            .with_root_certificates(roots)
            .with_client_cert_resolver(resolver.clone());
        client.resumption = Resumption::disabled();
        let server_for = |versions| {
            let mut server = ServerConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(versions)?
                .with_client_cert_verifier(verifier.clone())
                .with_cert_resolver(resolver.clone());
            server.session_storage = Arc::new(NoServerSessionStorage {});
            server.send_tls13_tickets = 0;
            Ok::<_, rustls::Error>(Arc::new(server))
        };
        let (server, nbd_server) = (server_for(CLUSTER_VERSIONS)?, server_for(NBD_VERSIONS)?);

        let (dir, authorities, client) = (dir.to_owned(), authorities.into(), Arc::new(client));
        Ok(Self { dir, node: None, authorities, identity, verifier, client, server, nbd_server })
    }

    /// The credential with which one of a server's nodes calls its peers, if it names that node.
    pub fn acting_as(&self, node: NodeId) -> Option<Self> {
        self.role()?.may_be(node).then(|| Self { node: Some(node), ..self.clone() })
    }

    /// What its directory holds now, if that is whole and not the same.
    pub fn renewed(&self) -> Option<Self> {
        let now = Self { node: self.node, ..Self::load(&self.dir).ok()? };
        (now.certificate() != self.certificate() || now.authorities != self.authorities).then_some(now)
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
        self.authorities.iter().any(|authority| other.authorities.contains(authority))
    }

    /// Whether it trusts every authority that `other` does.
    pub(crate) fn trusts_all_of(&self, other: &Self) -> bool {
        other.authorities.iter().all(|authority| self.authorities.contains(authority))
    }

    /// Its holder's certificate.
    pub fn certificate(&self) -> &CertificateDer<'static> {
        &self.identity.cert[0]
    }

    /// For calling others.
    pub fn client_config(&self) -> Arc<ClientConfig> {
        self.client.clone()
    }

    /// For answering those who show a certificate of a trusted authority.
    pub fn server_config(&self) -> Arc<ServerConfig> {
        self.server.clone()
    }

    /// The same for NBD clients, which may also use TLS 1.2.
    pub(crate) fn nbd_server_config(&self) -> Arc<ServerConfig> {
        self.nbd_server.clone()
    }
}

impl fmt::Debug for Credential {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_tuple("Credential").field(&self.dir).finish()
    }
}

/// When a certificate stops opening new connections.
pub fn expiry(certificate: &CertificateDer) -> SystemTime {
    let parsed = x509_parser::parse_x509_certificate(certificate);
    let seconds = parsed.map_or(0, |(_, parsed)| parsed.validity().not_after.timestamp());
    SystemTime::UNIX_EPOCH + Duration::from_secs(seconds.try_into().unwrap_or(0))
}

/// The cheapest cipher comes first, since every byte of a volume passes through it six times.
fn provider() -> CryptoProvider {
    use aws_lc_rs::cipher_suite as suite;
    let cipher_suites = vec![
        suite::TLS13_AES_128_GCM_SHA256,
        suite::TLS13_AES_256_GCM_SHA384,
        suite::TLS13_CHACHA20_POLY1305_SHA256,
        // For TLS 1.2. An authority issues only ECDSA keys.
        suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
        suite::TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
        suite::TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
    ];
    CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() }
}

fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, FileError> {
    let found: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(files::read(path)?.as_bytes()).collect();
    let found = found.ok().filter(|found| !found.is_empty());
    found.ok_or("it holds no certificate").map_err(FileError::unsound(path))
}
