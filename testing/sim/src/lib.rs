//! A whole cluster under one seed: the client, node, store and manager code that ships, on a virtual
//! network, clock and drives.
//!
//! A seed draws a [`Plan`]. Each round of it is a storm of [`Fault`]s, then a spell with one node
//! broken, in which every request must be answered, then healing and an audit. All along, the
//! [`History`] of each volume judges every answer. Scenarios drive a [`Simulation`] by hand.
//!
//! Some plans begin with a [`PartialFailure`], which must neither stall a request nor keep a chunk at two copies.
//!
//! Some plans give the nodes a small [`Capacity`] and fill it. Only trims and deletions then make room,
//! unless the run reaches a stated limit of C11.

mod audit;
mod capacity;
mod control;
mod copies;
mod damage;
mod encryption;
mod exhaustion;
mod failover;
mod fault;
mod filling;
mod full;
mod gateway;
mod history;
mod known_stalls;
mod machine;
mod metadata;
mod partial_failure;
mod plan;
mod probe;
mod process;
mod promptness;
mod reader;
mod recorder;
mod rollback;
mod sectors;
mod simulation;
mod snapshot;
mod snapshot_chains;
mod soak;
mod storm;
mod trust;
mod trusted_damage;
mod two_restores;
mod unnoticed_restore;
mod verification;
mod violation;
mod volume_rollback;
mod volume_snapshots;
mod workload;

pub use capacity::Capacity;
pub use control::Backup;
pub use fault::Fault;
pub use history::{History, LiveRead, Turn};
pub use known_stalls::demand_promises;
pub use metadata::MetadataMistake;
pub use partial_failure::PartialFailure;
pub use plan::{Mode, Plan};
pub use probe::Probe;
pub use recorder::{Reached, record};
pub use rollback::Rollback;
pub use sectors::{WriteId, fill};
pub use simulation::Simulation;
pub use soak::{Failed, Run, Soak, run, soak};
pub use violation::Violation;
pub use workload::Workload;

type Rng = rand_chacha::ChaCha8Rng;
