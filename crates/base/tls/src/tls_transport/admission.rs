//! From a verified certificate, and perhaps a grant, to a standing.
//!
//! A call to a node opens with a preamble inside TLS: a little-endian 16-bit length, and then the
//! caller's grant if it has one, or the 32-bit id of the node that it calls as.

use std::collections::BTreeSet;

use bytes::Buf;
use parvol_types::NodeId;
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
    /// The same for those who may read it.
    ReadersOf(VolumeKey),
}

/// Why a connection is closed.
#[derive(Debug, thiserror::Error)]
pub enum Refused {
    #[error("TLS failed ({0}); check that both ends have valid credentials of one authority")]
    Tls(#[from] rustls::Error),
    #[error("TLS failed ({0})")]
    Record(#[from] std::io::Error),
    #[error(
        "its credential or its grant's has been revoked, or is of an authority that is no longer trusted"
    )]
    Distrusted,
    #[error("its credential gives it no business here")]
    Role,
    #[error("its grant was not made for it by a manager whose credential is still valid")]
    Grant,
}

pub fn preamble(credential: &Credential, grant: Option<&Grant>) -> Vec<u8> {
    let claim = match (credential.node(), grant) {
        (Some(node), _) => node.0.to_le_bytes().to_vec(),
        (None, Some(grant)) => postcard::to_stdvec(grant).expect("it is plain data"),
        (None, None) => Vec::new(),
    };
    // One that is too long for its length is left out, and its holder is refused.
    u16::try_from(claim.len()).map_or_else(|_| vec![0; 2], |len| [&len.to_le_bytes()[..], &claim].concat())
}

/// The node that a server calls as, if that is one of its `ids`. With only one, it need not say which.
fn calling_node(ids: &BTreeSet<NodeId>, claim: &[u8]) -> Option<NodeId> {
    if claim.is_empty() && ids.len() == 1 {
        return ids.first().copied();
    }
    ids.get(&NodeId(u32::from_le_bytes(claim.try_into().ok()?))).copied()
}

impl Callers {
    /// The caller stays an unauthenticated caller while its handshake or its preamble is incomplete.
    pub(super) fn admit(self, session: &mut Session, credential: &Credential) -> Result<Principal, Refused> {
        let Some(certificate) = session.certificate() else { return Ok(Principal::Unauthenticated) };
        // A handshake can be drawn out past a revocation.
        if credential.revocations().covers(certificate) {
            return Err(Refused::Distrusted);
        }
        let mut signer = None;
        let role = Role::of(certificate).ok_or(Refused::Role)?;
        match self {
            Self::UsersOf(volume) if role.may_use(volume) => return Ok(Principal::Guest),
            Self::ReadersOf(volume) if role.may_read(volume) => return Ok(Principal::Guest),
            Self::UsersOf(_) | Self::ReadersOf(_) => return Err(Refused::Role),
            Self::Anyone | Self::Cluster => {}
        }

        let arrived = session.inbox.split_first_chunk();
        let Some(grant) = arrived.and_then(|(len, rest)| rest.get(..u16::from_le_bytes(*len).into())) else {
            return Ok(Principal::Unauthenticated);
        };
        let principal = match (role, grant) {
            (Role::Node(ids), claim) => Principal::Node(calling_node(&ids, claim).ok_or(Refused::Role)?),
            (Role::Admin, []) => Principal::Admin,
            (_, []) => return Err(Refused::Role),
            (role, grant) => {
                let grant = postcard::from_bytes::<Grant>(grant).ok();
                // A manager grants itself a volume in order to detach it.
                let may_hold = |it: &Grant| {
                    role == Role::Manager
                        || role.may_use(it.volume)
                        // No fence ends a grant to read, so it would outlast the volume's assignment.
                        || matches!(role, Role::Host(_)) && it.epoch != Grant::READER
                        || it.epoch == Grant::READER && role.may_read(it.volume)
                };
                let grant = grant.filter(|it| may_hold(it) && it.is_for(certificate, credential));
                signer = grant.as_ref().and_then(Grant::signer);
                grant.map(|grant| grant.principal()).ok_or(Refused::Grant)?
            }
        };
        let preamble_bytes = size_of::<u16>() + grant.len();
        session.inbox.advance(preamble_bytes);
        session.signer = signer;
        Ok(principal)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_calls_only_as_a_node_that_its_credential_names() {
        let ids = [NodeId(1), NodeId(7)].into();
        assert_eq!(calling_node(&ids, &[7, 0, 0, 0]), Some(NodeId(7)));
        for claim in [&[2, 0, 0, 0][..], &[], &[7], &[7, 0, 0, 0, 0]] {
            assert_eq!(calling_node(&ids, claim), None, "{claim:?}");
        }
    }
}
