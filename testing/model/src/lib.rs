//! Tries to break the consensus crate.
//!
//! A [`World`] puts the real [`Group`](parvol_consensus::Group) on model disks, joins the replicas
//! by a model network, lets owners use them, and holds every answer against the promises. It makes
//! no choice of its own: a [`search`] takes every step within its bounds, a [`walk`] draws its steps
//! from a seed, and a test spells them out.
//!
//! `docs/internals/proof.md` says what was checked, and within which bounds.

/// Whether a [`Setup`] has this fault planted.
macro_rules! planted {
    ($setup:expr, $fault:ident) => {{
        #[cfg(feature = "planted-faults")]
        let is_planted = $setup.settings.planted == Some(parvol_consensus::Fault::$fault);
        #[cfg(not(feature = "planted-faults"))]
        let is_planted = false;
        is_planted
    }};
}

mod disk;
mod host;
mod oracle;
mod owners;
pub mod readers;
pub mod search;
mod shared;
pub mod shared_reads;
mod sight;
pub mod snapshots;
pub mod walk;
mod world;

pub use host::{Link, Packet};
pub use oracle::{Promise, Violation};
pub use owners::{Job, RequestId};
pub use sight::{Sight, Sights};
pub use world::{Envelope, HostId, Setup, Step, World, sectors};

/// How many threads a check should use: those that there are, up to eight.
pub fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, |cores| cores.get().min(8))
}
