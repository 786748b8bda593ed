//! The cluster's copy of a gateway's file of NBD clients, for the next gateway at that port on any host (C3).

use parvol_types::Epoch;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The most that is kept for one port. That is some hundreds of clients.
pub const CLIENT_LIST_BYTES: usize = 24 << 10;

/// What is known of the clients at one port. The managers only store it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct ClientList {
    /// The port.
    pub port: u16,
    /// As in the gateway's file.
    pub lines: String,
}

/// Replaces one port's list.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct StoreClients {
    /// The owner's. It is refused if the volume has had a later one, which has read the list.
    pub epoch: Epoch,
    /// Rises with each request of that owner, so that a late one changes nothing.
    pub serial: u64,
    /// The list.
    pub list: ClientList,
}
