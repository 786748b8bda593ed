//! Random input that is the same in every run, so that a test fails by a change and not by chance.

use std::cell::RefCell;
use std::env::{self, VarError};

use rand::SeedableRng;
use rand::rngs::StdRng;

thread_local! {
    static SEEDS: RefCell<StdRng> = RefCell::new(StdRng::seed_from_u64(seed()));
}

/// This thread's next generator. `TEST_SEED` gives another sequence of them, as `make soak` and `make faults` do.
pub fn rng() -> StdRng {
    SEEDS.with_borrow_mut(StdRng::from_rng)
}

fn seed() -> u64 {
    match env::var("TEST_SEED") {
        Err(VarError::NotPresent) => 1,
        given => given.ok().and_then(|it| it.parse().ok()).expect("TEST_SEED is a number"),
    }
}
