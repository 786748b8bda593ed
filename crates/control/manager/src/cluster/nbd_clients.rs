//! Keeps each volume's lists of NBD clients. [`parvol_api::nbd_clients`] has the terms.

use parvol_api::Rejection;
use parvol_api::nbd_clients::{CLIENT_LIST_BYTES, ClientList, StoreClients};
use parvol_types::VolumeId;
use parvol_types::client_note::CLIENT_PORTS;
use parvol_types::version::Level;

use super::{Change, Cluster};

/// One volume's.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ClientLists {
    /// The number of the epoch, and the serial, of the last request.
    pub(super) version: (u64, u64),
    /// By port, the most recently stored last.
    pub(super) lists: Vec<(u32, String)>,
}

impl Cluster {
    /// The volume's lists.
    pub fn client_lists(&self, id: VolumeId) -> Result<Vec<ClientList>, Rejection> {
        let lists = self.volumes.get(&id).ok_or(Rejection::VolumeGone)?.clients.lists.iter();
        Ok(lists.map(|(port, lines)| ClientList { port: *port as u16, lines: lines.clone() }).collect())
    }

    /// Stores one of them, from level 3 on.
    pub fn store_clients(&self, id: VolumeId, request: &StoreClients) -> Result<Vec<Change>, Rejection> {
        let StoreClients { epoch, serial, list: ClientList { port, lines } } = request;
        let mut clients = self.volumes.get(&id).ok_or(Rejection::VolumeGone)?.clients.clone();
        if lines.len() > CLIENT_LIST_BYTES {
            return Err(Rejection::BadOwner);
        } else if self.latest_epoch(id) > Some(*epoch) {
            return Err(Rejection::EpochChanged);
        } else if self.latest_epoch(id) < Some(*epoch) {
            return Err(Rejection::OwnerNotYetHeard);
        } else if self.level < Level::THIRD {
            return Err(Rejection::NeedsLevel("a list of NBD clients", Level::THIRD));
        } else if (epoch.number, *serial) <= clients.version {
            return Ok(Vec::new());
        }
        clients.version = (epoch.number, *serial);
        clients.lists.retain(|it| it.0 != u32::from(*port));
        clients.lists.extend((!lines.is_empty()).then(|| (u32::from(*port), lines.clone())));
        clients.lists.drain(..clients.lists.len().saturating_sub(CLIENT_PORTS));
        Ok(vec![Change::Clients(id, clients)])
    }
}
