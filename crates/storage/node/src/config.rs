//! What an operator chooses for a node.

use std::net::SocketAddr;
use std::time::Duration;

use parvol_consensus::{Ordering, Settings};
use parvol_types::limits::{DEFAULT_CHUNK_BYTES, MIB, REPLICA_METADATA_BYTES, STANDBY_BYTES};
use parvol_types::resumes::Waiver;
use parvol_types::{BootId, NodeId, ServerId};
use serde::{Deserialize, Serialize};

/// Stands for the name of a machine.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct HostId([u8; 8]);

impl HostId {
    /// The same on every node that is given this name.
    pub fn of(name: &str) -> Self {
        Self(*blake3::hash(name.as_bytes()).as_bytes().first_chunk().expect("a hash is longer"))
    }
}

/// What an operator chooses for a node. The times decide how soon it reacts, never what is true.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Its name.
    pub id: NodeId,
    /// The address that it gives the managers, if it can ever have another.
    pub address: Option<SocketAddr>,
    /// Whether its store is in memory. It only reports that.
    pub is_volatile: bool,
    /// Its machine, if another node may share that.
    pub host: Option<HostId>,
    /// Its process, if another node may share that.
    pub server: Option<ServerId>,
    /// Its machine's, if the times that it is given are those of that machine's clock.
    pub boot: Option<BootId>,
    /// Why no resume of its machine can go unnoticed by [its watch](crate::Node::watch_resumes), if that is so.
    pub waiver: Option<Waiver>,
    /// The settings of every group, but for the chunk's size.
    pub group: Settings,
    /// A peer that leaves a ping unanswered this long is taken to be down.
    pub peer_timeout: Duration,
    /// While its disk has kept a write or its reads waiting this long, the node tells its peers not to rely on it.
    pub disk_timeout: Duration,
    /// How fast it sends copies while it also carries clients' traffic. Otherwise there is no limit.
    pub copy_bytes_per_second: u64,
    /// How fast the scrub reads.
    pub scrub_bytes_per_second: u64,
    /// The rest before each pass of the scrub.
    pub scrub_pause: Duration,
    /// How much of a checkpoint the store allows for each replica. Only the simulator changes it.
    pub replica_metadata_bytes: u64,
    /// The room that it keeps for the longest write. Only tests with small stores and short writes change it.
    pub standby_bytes: u64,
}

impl Config {
    /// The defaults.
    pub fn new(id: NodeId, ordering: Ordering) -> Self {
        Self {
            id,
            address: None,
            host: None,
            server: None,
            boot: None,
            waiver: None,
            is_volatile: false,
            group: Settings::new(DEFAULT_CHUNK_BYTES, ordering),
            peer_timeout: Duration::from_millis(350),
            disk_timeout: Duration::from_millis(650),
            copy_bytes_per_second: 128 * MIB,
            scrub_bytes_per_second: 16 * MIB,
            scrub_pause: Duration::from_secs(3600),
            replica_metadata_bytes: REPLICA_METADATA_BYTES,
            standby_bytes: STANDBY_BYTES,
        }
    }
}
