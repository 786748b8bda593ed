//! A manager's signed word that one credential owns one volume in one epoch.
//!
//! A node checks it with nothing but the authority's certificate, so an attachment reconnects and fails
//! over with every manager down (C12). It is of no use to anyone who lacks the holder's key.

use parvol_types::Epoch;
use parvol_types::access::{CredentialId, Principal, VolumeKey};
use rustls::SignatureScheme;
use rustls::pki_types::{CertificateDer, UnixTime};
use serde::{Deserialize, Serialize};

use crate::identity::id_of;
use crate::{Credential, Role};

/// Keeps the signature from meaning anything else, in TLS or in a later version.
const CONTEXT: &str = "parvol grant 1";
const SCHEME: SignatureScheme = SignatureScheme::ECDSA_NISTP256_SHA256;

/// The right to fence, write and read a volume in one epoch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Grant {
    /// The volume.
    pub volume: VolumeKey,
    /// The epoch, or [`Self::READER`].
    pub epoch: Epoch,
    /// The certificate of the manager that signed.
    manager: Vec<u8>,
    /// Over the volume, the epoch and the holder's certificate.
    signature: Vec<u8>,
}

impl Grant {
    /// No owner has this epoch. A grant for it gives only the right to read.
    pub const READER: Epoch = Epoch::new(0);

    pub(crate) fn principal(&self) -> Principal {
        if self.epoch == Self::READER {
            Principal::Reader(self.volume)
        } else {
            Principal::Owner(self.volume, self.epoch)
        }
    }

    /// Signs for `holder`. `None` if the manager's key is not of the kind that the authority issues.
    pub fn sign(
        manager: &Credential,
        volume: VolumeKey,
        epoch: Epoch,
        holder: &CertificateDer,
    ) -> Option<Self> {
        let signer = manager.material.key.key.choose_scheme(&[SCHEME])?;
        let signature = signer.sign(&statement(volume, epoch, holder)).ok()?;
        Some(Self { volume, epoch, manager: manager.certificate().to_vec(), signature })
    }

    /// Whether [`Self::sign`] works with this credential.
    pub fn can_sign(manager: &Credential) -> bool {
        manager.material.key.key.choose_scheme(&[SCHEME]).is_some()
    }

    /// The manager's credential that signed it.
    pub(crate) fn signer(&self) -> Option<CredentialId> {
        id_of(&self.manager[..].into())
    }

    /// Whether a manager that `checker` trusts, and whose certificate is still valid, made it for `holder`.
    pub(crate) fn is_for(&self, holder: &CertificateDer, checker: &Credential) -> bool {
        let manager = CertificateDer::from(&self.manager[..]);
        let statement = statement(self.volume, self.epoch, holder);
        let has_signed = |manager: webpki::EndEntityCert| {
            manager.verify_signature(webpki::aws_lc_rs::ECDSA_P256_SHA256, &statement, &self.signature)
        };
        checker.material.verifier.verify_client_cert(&manager, &[], UnixTime::now()).is_ok()
            && Role::of(&manager) == Some(Role::Manager)
            && webpki::EndEntityCert::try_from(&manager).and_then(has_signed).is_ok()
    }
}

fn statement(volume: VolumeKey, epoch: Epoch, holder: &[u8]) -> Vec<u8> {
    postcard::to_stdvec(&(CONTEXT, volume, epoch, holder)).expect("it is plain data")
}
