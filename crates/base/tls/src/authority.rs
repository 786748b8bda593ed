//! A cluster's certificate authority. No running process needs its key.

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use rcgen::{
    BasicConstraints, CertificateParams, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer, KeyPair,
    KeyUsagePurpose, PKCS_ECDSA_P256_SHA256, PublicKeyData, SanType,
};
use rustls::pki_types::DnsName;
use x509_parser::pem::parse_x509_pem;

use crate::files::{self, AUTHORITY_CERTIFICATE, AUTHORITY_KEY, CERTIFICATE, FileError, KEY};
use crate::identity::{NAME_ATTRIBUTE, id_of};
use crate::material::certificates;
use crate::role::DOMAIN;
use crate::{Identity, Role};

/// Where an authority keeps a copy of each certificate, so that one can be revoked after its holder has lost it.
const ISSUED: &str = "issued";
const DAY: Duration = Duration::from_secs(24 * 3600);
const AUTHORITY_LIFE: Duration = DAY.saturating_mul(20 * 365);

/// What a credential is to say.
#[derive(Clone, Debug)]
pub struct Terms {
    /// What its holder is.
    pub role: Role,
    /// Who its holder is, for the audit log.
    pub name: Option<String>,
    /// Names and addresses by which other programs, such as libnbd or curl, will call its holder.
    pub hosts: Vec<String>,
    /// When it stops opening new connections.
    pub expires: SystemTime,
}

/// The issuer of a cluster's credentials.
pub struct Authority {
    issuer: Issuer<'static, KeyPair>,
    /// Its own certificate, followed by any others that credentials are to trust.
    trusted: String,
    dir: PathBuf,
}

impl Authority {
    /// Makes one in a directory that has none.
    pub fn create(dir: &Path) -> Result<Self, FileError> {
        if dir.join(AUTHORITY_KEY).exists() {
            return Err(FileError::Exists(dir.to_owned()));
        }
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(FileError::unsound(dir))?;
        // Some verifiers look an issuer up by name alone, and two authorities overlap during a change.
        let mark: String = key.der_bytes()[1..7].iter().map(|byte| format!("{byte:02x}")).collect();
        let mut params = params(&format!("authority {mark}"), SystemTime::now() + AUTHORITY_LIFE);
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign, KeyUsagePurpose::CrlSign];
        let certificate = params.self_signed(&key).map_err(FileError::unsound(dir))?;
        files::write(
            dir,
            &[(AUTHORITY_CERTIFICATE, &certificate.pem()), (AUTHORITY_KEY, &key.serialize_pem())],
        )?;
        Self::open(dir)
    }

    /// The one in a directory.
    pub fn open(dir: &Path) -> Result<Self, FileError> {
        let trusted = files::read(&dir.join(AUTHORITY_CERTIFICATE))?;
        let key = files::read_key(&dir.join(AUTHORITY_KEY))?;
        let key = KeyPair::from_pem(&key).map_err(FileError::unsound(dir))?;
        let (_, first) = parse_x509_pem(trusted.as_bytes()).map_err(FileError::unsound(dir))?;
        let first = first.parse_x509().map_err(FileError::unsound(dir))?;
        if first.public_key().subject_public_key.data != key.der_bytes() {
            return Err(FileError::WrongKey(dir.to_owned()));
        }
        let issuer = Issuer::from_ca_cert_pem(&trusted, key);
        Ok(Self { issuer: issuer.map_err(FileError::unsound(dir))?, trusted, dir: dir.into() })
    }

    /// The credentials that the authority in a directory has issued, other than with 0.1.0. This needs no key.
    pub fn issued(dir: &Path) -> Result<Vec<Identity>, FileError> {
        certificates(&dir.join(AUTHORITY_CERTIFICATE))?;
        let paths = files::list(&dir.join(ISSUED))?.into_iter();
        paths
            .filter(|path| path.extension().is_some_and(|it| it == "pem"))
            .map(|path| Identity::read(&path))
            .collect()
    }

    /// Writes a credential with a new key to a directory, in place of any that is there.
    pub fn issue(&self, terms: &Terms, dir: &Path) -> Result<(), FileError> {
        if dir.join(AUTHORITY_KEY).exists() {
            return Err(FileError::Exists(dir.to_owned()));
        }
        let mut params = params(&terms.role.to_string(), terms.expires);
        if let Some(name) = &terms.name {
            params.distinguished_name.push(DnType::from_oid(NAME_ATTRIBUTE), name.as_str());
        }
        let ascii = |text: &str| text.try_into().expect("roles are written in ASCII");
        let names = &mut params.subject_alt_names;
        names.extend(terms.role.uris().iter().map(|uri| SanType::URI(ascii(uri))));
        names.extend(terms.role.server_names().iter().map(|name| SanType::DnsName(ascii(&name.to_str()))));
        for host in &terms.hosts {
            names.push(host_name(host).ok_or_else(|| FileError::Host(host.clone()))?);
        }
        params.is_ca = IsCa::ExplicitNoCa;
        params.use_authority_key_identifier_extension = true;
        // There is no key usage: QEMU up to 7.2.18 refuses one without keyEncipherment, which RFC 8813 forbids for ECDSA.
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256).map_err(FileError::unsound(dir))?;
        let certificate = params.signed_by(&key, &self.issuer).map_err(FileError::unsound(dir))?;
        let id = id_of(certificate.der()).expect("it has just been made");
        let (key, certificate) = (key.serialize_pem(), certificate.pem());
        if let Err(error) = files::write(&self.dir.join(ISSUED), &[(&format!("{id}.pem"), &certificate)]) {
            tracing::warn!("the authority keeps no copy of this certificate, so note its id: {error}");
        }
        files::write(dir, &[(AUTHORITY_CERTIFICATE, &self.trusted), (KEY, &key), (CERTIFICATE, &certificate)])
    }
}

fn params(name: &str, expires: SystemTime) -> CertificateParams {
    let mut params = CertificateParams::default();
    // X.509 allows 64 characters. Nothing reads a role from them.
    params.distinguished_name.push(DnType::CommonName, format!("parvol {name:.57}"));
    // A day early, for machines whose clocks are behind.
    params.not_before = (SystemTime::now().min(expires) - DAY).into();
    params.not_after = expires.min(SystemTime::now() + AUTHORITY_LIFE).into();
    params
}

/// Never a wildcard, nor a name that would let its holder answer for a node or a manager.
fn host_name(host: &str) -> Option<SanType> {
    if let Ok(address) = host.parse::<IpAddr>() {
        return Some(SanType::IpAddress(address));
    }
    let name = DnsName::try_from(host).ok()?.to_lowercase_owned();
    let name = name.as_ref().trim_end_matches('.');
    (!name.ends_with(DOMAIN)).then(|| name.try_into().ok().map(SanType::DnsName))?
}
