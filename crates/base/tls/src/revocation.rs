//! The credentials that a process refuses, and the verifiers that refuse them.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, RwLock};

use parvol_types::access::CredentialId;
use rustls::client::danger::{HandshakeSignatureValid, ServerCertVerified, ServerCertVerifier};
use rustls::pki_types::{CertificateDer, ServerName, UnixTime};
use rustls::server::danger::{ClientCertVerified, ClientCertVerifier};
use rustls::{CertificateError, DigitallySignedStruct, DistinguishedName, Error, SignatureScheme};

use crate::identity::id_of;

/// The revoked credentials that a process has heard of. It forgets none, and clones share them.
#[derive(Clone, Debug, Default)]
pub struct Revocations(Arc<Known>);

#[derive(Debug, Default)]
struct Known {
    ids: RwLock<BTreeSet<CredentialId>>,
    count: AtomicUsize,
}

impl Revocations {
    /// New connections are refused at once. Those that are open are closed by whoever watches [`Self::count`].
    pub fn extend(&self, revoked: &[CredentialId]) {
        let mut ids = self.0.ids.write().expect("nothing panics under this lock");
        ids.extend(revoked);
        self.0.count.store(ids.len(), Ordering::Release);
    }

    /// It only rises, and is cheap enough for each turn of an event loop.
    pub fn count(&self) -> usize {
        self.0.count.load(Ordering::Acquire)
    }

    /// Whether this credential is revoked.
    pub fn contains(&self, id: CredentialId) -> bool {
        self.0.ids.read().expect("nothing panics under this lock").contains(&id)
    }

    /// The same by its certificate.
    pub fn covers(&self, certificate: &CertificateDer) -> bool {
        self.count() > 0 && id_of(certificate).is_some_and(|id| self.contains(id))
    }

    fn check(&self, certificate: &CertificateDer) -> Result<(), Error> {
        if self.covers(certificate) { Err(CertificateError::Revoked.into()) } else { Ok(()) }
    }
}

/// Accepts what the verifier does, unless it is revoked. Every handshake and every grant passes through one.
#[derive(Debug)]
pub(crate) struct Unrevoked<V: ?Sized>(pub Arc<V>, pub Revocations);

macro_rules! delegate_signatures {
    () => {
        fn verify_tls12_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls12_signature(message, certificate, signature)
        }

        fn verify_tls13_signature(
            &self,
            message: &[u8],
            certificate: &CertificateDer,
            signature: &DigitallySignedStruct,
        ) -> Result<HandshakeSignatureValid, Error> {
            self.0.verify_tls13_signature(message, certificate, signature)
        }

        fn supported_verify_schemes(&self) -> Vec<SignatureScheme> {
            self.0.supported_verify_schemes()
        }
    };
}

impl ClientCertVerifier for Unrevoked<dyn ClientCertVerifier> {
    fn verify_client_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        now: UnixTime,
    ) -> Result<ClientCertVerified, Error> {
        self.1.check(certificate)?;
        self.0.verify_client_cert(certificate, intermediates, now)
    }

    fn root_hint_subjects(&self) -> &[DistinguishedName] {
        self.0.root_hint_subjects()
    }

    delegate_signatures!();
}

impl<V: ServerCertVerifier> ServerCertVerifier for Unrevoked<V> {
    fn verify_server_cert(
        &self,
        certificate: &CertificateDer,
        intermediates: &[CertificateDer],
        name: &ServerName,
        ocsp: &[u8],
        now: UnixTime,
    ) -> Result<ServerCertVerified, Error> {
        self.1.check(certificate)?;
        self.0.verify_server_cert(certificate, intermediates, name, ocsp, now)
    }

    delegate_signatures!();
}
