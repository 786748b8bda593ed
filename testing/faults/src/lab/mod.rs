//! A cluster of real processes whose networks and disks can be broken.
//!
//! All of it lives in a [`sandbox`], and paths are relative to that sandbox's directory.

pub(crate) mod admin;
pub(crate) mod cluster;
pub(crate) mod control;
pub(crate) mod disk;
pub mod machine;
pub(crate) mod network;
pub(crate) mod process;
pub mod sandbox;
pub(crate) mod throttle;

use anyhow::Result;
pub use parvol_testbed::{TEST_TIMEOUT as TIMEOUT, interrupt, pass};

/// Waits until the condition holds, for at most [`TIMEOUT`].
pub fn wait_for(what: &str, condition: impl FnMut() -> Result<bool>) -> Result<()> {
    parvol_testbed::wait_within(TIMEOUT, what, condition)
}
