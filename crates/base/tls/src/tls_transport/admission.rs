//! From a verified certificate, and perhaps a grant, to a standing.
//!
//! A call to a node opens with a preamble inside TLS: a little-endian 16-bit length, and then the
//! caller's grant if it has one.

use bytes::Buf;
use parvol_types::access::{Principal, VolumeKey};

use super::session::Session;
use crate::{Credential, Grant, Role};

/// Who may call a process.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Callers {
    /// Whoever can reach it, in the clear: for loopback, or a Unix socket that is private.
    #[default]
    Anyone,
    /// Nodes, admins and the owners of volumes, with TLS from the first byte.
    Cluster,
    /// Those who may use this volume, once the protocol above has started TLS.
    UsersOf(VolumeKey),
}

/// Why a connection is closed.
#[derive(Debug, thiserror::Error)]
pub enum Refused {
    #[error("TLS failed ({0}); check that both ends have valid credentials of one authority")]
    Tls(#[from] rustls::Error),
    #[error("TLS failed ({0})")]
    Record(#[from] std::io::Error),
    #[error("its credential is of an authority that is no longer trusted")]
    Authority,
    #[error("its credential gives it no business here")]
    Role,
    #[error("its grant was not made for it by a manager whose credential is still valid")]
    Grant,
}

pub fn preamble(grant: Option<&Grant>) -> Vec<u8> {
    let grant = grant.map_or_else(Vec::new, |grant| postcard::to_stdvec(grant).expect("it is plain data"));
    // One that is too long for its length is left out, and its holder is refused.
    u16::try_from(grant.len()).map_or_else(|_| vec![0; 2], |len| [&len.to_le_bytes()[..], &grant].concat())
}

impl Callers {
    /// The caller stays an unauthenticated caller while its handshake or its preamble is incomplete.
    pub(super) fn admit(self, session: &mut Session, credential: &Credential) -> Result<Principal, Refused> {
        let Some(certificate) = session.certificate() else { return Ok(Principal::Unauthenticated) };
        let role = Role::of(certificate).ok_or(Refused::Role)?;
        if let Self::UsersOf(volume) = self {
            return if role.may_use(volume) { Ok(Principal::Guest) } else { Err(Refused::Role) };
        }

        let arrived = session.inbox.split_first_chunk();
        let Some(grant) = arrived.and_then(|(len, rest)| rest.get(..u16::from_le_bytes(*len).into())) else {
            return Ok(Principal::Unauthenticated);
        };
        let principal = match (role, grant) {
            (Role::Node(id), []) => Principal::Node(id),
            (Role::Admin, []) => Principal::Admin,
            (_, []) => return Err(Refused::Role),
            (role, grant) => {
                let grant = postcard::from_bytes::<Grant>(grant).ok();
                let grant = grant.filter(|it| role.may_use(it.volume) && it.is_for(certificate, credential));
                grant.map(|grant| Principal::Owner(grant.volume, grant.epoch)).ok_or(Refused::Grant)?
            }
        };
        let preamble_bytes = size_of::<u16>() + grant.len();
        session.inbox.advance(preamble_bytes);
        Ok(principal)
    }
}
