//! What a credential's three files held at one moment, ready for use.

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use rustls::client::{Resumption, WebPkiServerVerifier};
use rustls::crypto::{CryptoProvider, aws_lc_rs};
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer, UnixTime};
use rustls::server::danger::ClientCertVerifier;
use rustls::server::{NoServerSessionStorage, WebPkiClientVerifier};
use rustls::sign::{CertifiedKey, SingleCertAndKey};
use rustls::version::{TLS12, TLS13};
use rustls::{ClientConfig, RootCertStore, ServerConfig, SupportedProtocolVersion};

use crate::expiry;
use crate::files::{self, AUTHORITY_CERTIFICATE, CERTIFICATE, FileError, KEY};
use crate::revocation::{Revocations, Unrevoked};

const CLUSTER_VERSIONS: &[&SupportedProtocolVersion] = &[&TLS13];
/// For other programs. The NBD specification requires a server to support TLS 1.2, and some versions of etcd have no later one.
const FOREIGN_VERSIONS: &[&SupportedProtocolVersion] = &[&TLS13, &TLS12];

#[derive(Clone)]
pub(crate) struct Material {
    pub authorities: Vec<CertificateDer<'static>>,
    pub key: Arc<CertifiedKey>,
    /// It knows nothing of revocations.
    issuers: Arc<dyn ClientCertVerifier>,
    pub verifier: Arc<dyn ClientCertVerifier>,
    pub client: Arc<ClientConfig>,
    pub etcd_client: Arc<ClientConfig>,
    pub server: Arc<ServerConfig>,
    pub nbd_server: Arc<ServerConfig>,
}

impl Material {
    pub fn load(dir: &Path, revocations: &Revocations) -> Result<Self, FileError> {
        let authorities = certificates(&dir.join(AUTHORITY_CERTIFICATE))?;
        let chain = certificates(&dir.join(CERTIFICATE))?;
        let key = PrivateKeyDer::from_pem_slice(files::read_key(&dir.join(KEY))?.as_bytes());
        let key = key.map_err(|_| "it holds no key").map_err(FileError::unsound(&dir.join(KEY)))?;
        Self::assemble(authorities, chain, key, revocations).map_err(FileError::unsound(dir))
    }

    /// Sessions are never resumed, so every connection shows a certificate that is valid now.
    fn assemble(
        authorities: Vec<CertificateDer<'static>>,
        chain: Vec<CertificateDer<'static>>,
        key: PrivateKeyDer<'static>,
        revocations: &Revocations,
    ) -> Result<Self, Box<dyn std::error::Error>> {
        let provider = Arc::new(provider());
        // The first draw seeds the generator, which takes tens of milliseconds. A handshake would do that while its peer
        // waits. If the draw fails, the handshake will say so.
        _ = provider.secure_random.fill(&mut [0]);
        let mut roots = RootCertStore::empty();
        authorities.iter().try_for_each(|authority| roots.add(authority.clone()))?;
        let roots = Arc::new(roots);
        let key = Arc::new(CertifiedKey::from_der(chain, key, &provider)?);
        let resolver = Arc::new(SingleCertAndKey::from(key.clone()));
        let issuers = WebPkiClientVerifier::builder_with_provider(roots.clone(), provider.clone()).build()?;
        let verifier = Arc::new(Unrevoked(issuers.clone(), revocations.clone()));
        let servers = WebPkiServerVerifier::builder_with_provider(roots, provider.clone()).build()?;

        let client_for = |versions| {
            let mut client = ClientConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(versions)?
                .dangerous()
                .with_custom_certificate_verifier(Arc::new(Unrevoked(servers.clone(), revocations.clone())))
                .with_client_cert_resolver(resolver.clone());
            client.resumption = Resumption::disabled();
            Ok::<_, rustls::Error>(Arc::new(client))
        };
        let (client, etcd_client) = (client_for(CLUSTER_VERSIONS)?, client_for(FOREIGN_VERSIONS)?);
        let server_for = |versions| {
            let mut server = ServerConfig::builder_with_provider(provider.clone())
                .with_protocol_versions(versions)?
                .with_client_cert_verifier(verifier.clone())
                .with_cert_resolver(resolver.clone());
            server.session_storage = Arc::new(NoServerSessionStorage {});
            server.ignore_client_order = true;
            server.send_tls13_tickets = 0;
            Ok::<_, rustls::Error>(Arc::new(server))
        };
        let (server, nbd_server) = (server_for(CLUSTER_VERSIONS)?, server_for(FOREIGN_VERSIONS)?);
        Ok(Self { authorities, key, issuers, verifier, client, etcd_client, server, nbd_server })
    }

    /// One that calls the servers which this one trusts, and shows them the other's certificate.
    pub fn calling_as(&self, other: &Self) -> Self {
        let as_other = |own: &ClientConfig| {
            let mut client = own.clone();
            client.client_auth_cert_resolver = other.client.client_auth_cert_resolver.clone();
            Arc::new(client)
        };
        let (client, etcd_client) = (as_other(&self.client), as_other(&self.etcd_client));
        Self { key: other.key.clone(), client, etcd_client, ..self.clone() }
    }

    pub fn certificate(&self) -> &CertificateDer<'static> {
        &self.key.cert[0]
    }

    /// Whether one of its authorities issued the first of the chain, and that has begun. It may have expired since.
    pub fn trusts(&self, chain: &[CertificateDer]) -> bool {
        chain.split_first().is_some_and(|(certificate, intermediates)| {
            let at = SystemTime::now().min(expiry(certificate)).duration_since(SystemTime::UNIX_EPOCH);
            let at = UnixTime::since_unix_epoch(at.unwrap_or(Duration::ZERO));
            self.issuers.verify_client_cert(certificate, intermediates, at).is_ok()
        })
    }
}

/// The cheapest cipher comes first, since every byte of a volume passes through it six times.
fn provider() -> CryptoProvider {
    use aws_lc_rs::cipher_suite as suite;
    let cipher_suites = vec![
        suite::TLS13_AES_128_GCM_SHA256,
        suite::TLS13_AES_256_GCM_SHA384,
        suite::TLS13_CHACHA20_POLY1305_SHA256,
        // For TLS 1.2, which cannot change keys, and so ends after 2^24 records of AES-GCM. An authority issues only ECDSA keys.
        suite::TLS_ECDHE_ECDSA_WITH_CHACHA20_POLY1305_SHA256,
        suite::TLS_ECDHE_ECDSA_WITH_AES_128_GCM_SHA256,
        suite::TLS_ECDHE_ECDSA_WITH_AES_256_GCM_SHA384,
        // etcd's authority may issue RSA keys.
        suite::TLS_ECDHE_RSA_WITH_CHACHA20_POLY1305_SHA256,
        suite::TLS_ECDHE_RSA_WITH_AES_128_GCM_SHA256,
        suite::TLS_ECDHE_RSA_WITH_AES_256_GCM_SHA384,
    ];
    CryptoProvider { cipher_suites, ..aws_lc_rs::default_provider() }
}

pub(crate) fn certificates(path: &Path) -> Result<Vec<CertificateDer<'static>>, FileError> {
    let found: Result<Vec<_>, _> = CertificateDer::pem_slice_iter(files::read(path)?.as_bytes()).collect();
    let found = found.ok().filter(|found| !found.is_empty());
    found.ok_or("it holds no certificate").map_err(FileError::unsound(path))
}
