//! Child processes and a local cluster that do not outlive a run, however it ends.
//!
//! It knows parvol only by its command line, so any build of it can be measured.

mod dev;
mod process;
mod wait;

pub use dev::Dev;
pub use process::{Process, run, tail};
pub use wait::{catch_signals, pass, wait_until, wait_within};
