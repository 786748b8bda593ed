//! Whose a certificate is.

use std::fmt;
use std::path::Path;
use std::time::SystemTime;

use parvol_types::access::CredentialId;
use parvol_types::limits::MAX_CREDENTIAL_NAME_BYTES;
use parvol_types::text::printable;
use rustls::pki_types::CertificateDer;
use x509_parser::oid_registry::Oid;

use crate::files::{CERTIFICATE, FileError};
use crate::material::certificates;
use crate::{Role, expiry};

/// The attribute of the subject that holds the name: UID, of RFC 4519.
pub(crate) const NAME_ATTRIBUTE: &[u64] = &[0, 9, 2342, 19_200_300, 100, 1, 1];

/// What a certificate says, which means something only once it has been verified. It is displayed as its holder,
/// such as `admin alice`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Identity {
    /// What tells it from every other credential.
    pub id: CredentialId,
    /// What its holder is.
    pub role: Role,
    /// Who its holder is. No credential of 0.1.0 says.
    pub name: Option<String>,
    /// When it stops opening new connections.
    pub expires: SystemTime,
}

impl Identity {
    /// From a credential's directory, or from its certificate's file.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let path = if path.is_dir() { &path.join(CERTIFICATE) } else { path };
        Self::of(&certificates(path)?[0]).ok_or("it states no role").map_err(FileError::unsound(path))
    }

    /// `None` if it states no role.
    pub fn of(certificate: &CertificateDer) -> Option<Self> {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
        let attribute = Oid::from(NAME_ATTRIBUTE).expect("it is an object identifier");
        let name = parsed.subject().iter_by_oid(&attribute).find_map(|it| it.as_str().ok());
        Some(Self {
            id: id_of(certificate)?,
            role: Role::of(certificate)?,
            name: name.map(|name| printable(name, MAX_CREDENTIAL_NAME_BYTES)),
            expires: expiry(certificate),
        })
    }
}

impl fmt::Display for Identity {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.role.fmt(f)?;
        self.name.iter().try_for_each(|name| write!(f, " {name}"))
    }
}

/// It covers the key alone. Anyone can turn an ECDSA signature into another valid one, and so change a hash of the
/// whole certificate.
pub(crate) fn id_of(certificate: &CertificateDer) -> Option<CredentialId> {
    let (_, parsed) = x509_parser::parse_x509_certificate(certificate).ok()?;
    let hash = blake3::hash(parsed.public_key().raw);
    Some(CredentialId(u64::from_be_bytes(*hash.as_bytes().first_chunk()?)))
}
