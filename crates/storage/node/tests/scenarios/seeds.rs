//! The seed that decides every delay in a scenario.
//!
//! A scenario must pass under any seed. `SCENARIO_SEED=7` plays it under another than 1.

use std::cell::Cell;
use std::env::{self, VarError};

/// How many seeds [`under_seeds`] plays.
const SEEDS: u64 = 4;

thread_local! {
    /// How far [`under_seeds`] has got.
    static OFFSET: Cell<u64> = const { Cell::new(0) };
}

/// The seed of a cluster that is built now. A test that fails shows it.
pub fn current() -> u64 {
    let first = match env::var("SCENARIO_SEED") {
        Err(VarError::NotPresent) => 1,
        given => given.ok().and_then(|it| it.parse::<u64>().ok()).expect("SCENARIO_SEED is a number"),
    };
    let seed = first.wrapping_add(OFFSET.get());
    println!("SCENARIO_SEED={seed}");
    seed
}

/// Plays a scenario under several seeds in a row. It must pass under each.
pub fn under_seeds(mut scenario: impl FnMut()) {
    for offset in 0..SEEDS {
        OFFSET.set(offset);
        scenario();
    }
    OFFSET.set(0);
}

/// For a set-up with a race that may rightly go either way. It is played under further seeds until it gives its state.
#[track_caller]
pub fn first_that_reaches<T>(state: &str, mut set_up: impl FnMut() -> Option<T>) -> T {
    let offset = OFFSET.get();
    let reached = (0..SEEDS).find_map(|attempt| {
        OFFSET.set(offset + attempt * SEEDS);
        set_up()
    });
    OFFSET.set(offset);
    reached.unwrap_or_else(|| panic!("the scenario did not reach its state: {state}"))
}

/// Plays the scenario of an open bug under several seeds. Under each it must fail, with this in its message.
#[track_caller]
pub fn fails_under_seeds(expected: &str, scenario: impl Fn()) {
    under_seeds(|| {
        let outcome = std::panic::catch_unwind(std::panic::AssertUnwindSafe(&scenario));
        let panic = outcome.expect_err("the scenario passed, so its bug is fixed or was not reached");
        let text = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref().copied());
        assert!(text.is_some_and(|it| it.contains(expected)), "it failed otherwise than with: {expected}");
    });
}
