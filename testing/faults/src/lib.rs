//! Breaks real clusters under load, records what clients see, and judges it against the promises of
//! `docs/guarantees.md`. It knows parvol only as a user does: by its command line, and over NBD.
//!
//! | Module | What it does |
//! |---|---|
//! | [`load`] | writes self-describing data to any NBD address, and records a [`history`] |
//! | [`check`] | judges a history |
//! | [`lab`] | runs a cluster in namespaces of its own, with networks and disks that can be broken |
//! | `rig` | a lab under load, and what must be true of it after any fault |
//! | `fault`, `holes`, `crowding`, [`nemesis`] | the faults, and how a seed draws them |
//! | [`partial`] | nodes that fail in part |
//! | [`scenarios`] | the promises that chance does not pin down |
//! | [`figures`] | how long clients wait |
//! | [`scale`] | hundreds of nodes and volumes on one machine |
//! | [`peers`] | what a write costs the nodes, against the number of their peers |

pub mod check;
mod crowding;
mod encryption;
mod fault;
pub mod figures;
pub mod history;
mod holes;
pub mod lab;
pub mod load;
mod nbd;
pub mod nemesis;
pub mod partial;
pub mod peers;
mod rig;
pub mod scale;
pub mod scenarios;
mod tally;

pub use nbd::{Address, Connection, raw_header};
pub use tally::Tally;

/// The unit of every request, and of every offset and length in this crate that does not say otherwise.
pub const SECTOR_BYTES: usize = 512;
/// A database page, in sectors.
pub const PAGE: u64 = 32;
/// A mebibyte, in sectors.
pub const MIB: u64 = 2048;
