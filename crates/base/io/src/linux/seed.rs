//! Randomness that a machine does not repeat when it is resumed from a snapshot of its memory.

use std::hash::{BuildHasher, RandomState};
use std::time::SystemTime;

use rand::TryRngCore;
use rand::rngs::OsRng;

/// A snapshot of the machine holds this process's random state. It holds the kernel's too, unless the hypervisor
/// announces each restore, so the clocks' nanoseconds are mixed in.
pub fn fresh_seed() -> u64 {
    let from_kernel = OsRng.try_next_u64().expect("the kernel gave randomness when this process started");
    RandomState::new().hash_one((from_kernel, SystemTime::now(), crate::now().nanos))
}
