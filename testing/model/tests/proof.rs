//! The model check and the random walks, at the size that every change can afford.

use parvol_model::search::quick;
use parvol_model::walk::{
    FORKS, FORKS_OF_SHORT_LOGS, MENDING, OLDEST_LEVEL, ONE_SMALL_DISK, PAGES, ROLL_CALLS, SHORT_OF_SPACE,
    VOUCHING, WITNESSES, Walk, walk_all,
};
use parvol_model::{Setup, Sight, threads};
use parvol_types::version::Level;

#[test]
fn no_run_within_the_bounds_breaks_a_promise() {
    for search in quick() {
        let searched = search.run(threads());
        println!("{}: {searched}", search.name);
        assert!(searched.passed(), "see above for {}", search.name);
    }
}

#[test]
fn no_random_walk_breaks_a_promise() {
    let walk = |seeds| walk_all(seeds, threads(), |_| {}, |walk| walk.violation.is_some());
    let seeds = [
        0..3_000,
        SHORT_OF_SPACE..SHORT_OF_SPACE + 1_000,
        ONE_SMALL_DISK..ONE_SMALL_DISK + 1_000,
        VOUCHING..VOUCHING + 1_000,
        ROLL_CALLS..ROLL_CALLS + 1_000,
        WITNESSES..WITNESSES + 200,
        PAGES..PAGES + 20,
    ];
    let mut walks = seeds.map(walk).concat();
    let forks = walk_all(FORKS..FORKS + 10_000, threads(), |_| {}, |_| false);
    walks.extend(forks);
    for walk in &walks {
        let replay = format!("cargo run --package parvol-model --example walk {}", walk.seed);
        assert_eq!(walk.violation, None, "`{replay}` prints every step");
    }
    // A needless reset takes a mend that fails, which few walks have.
    for &sight in Sight::ALL.iter().filter(|sight| **sight != Sight::NeedlessReset) {
        assert!(walks.iter().any(|walk| walk.sights.contains(sight)), "never reached: {}", sight.text());
    }
}

/// Bugs 574 to 576, 651, 700 and 1820.
#[test]
fn the_walks_that_once_failed_pass() {
    let with_vouches = [VOUCHING + 1_705, VOUCHING + 8_397, VOUCHING + 27_577, ROLL_CALLS + 26_303];
    for seed in [58_227, 78_924, 88_734, 84_976].into_iter().chain(with_vouches) {
        assert_eq!(Walk::new(seed, |_| {}).run().violation, None, "seed {seed}");
    }
}

/// Bug 984. These walks restore no disk.
#[test]
fn at_level_3_no_crash_makes_a_replica_diverge() {
    // A replica whose terms the leader has forgotten cannot tell (bug 1821).
    let adjust = |it: &mut Setup| (it.settings.level, it.settings.term_history_items) = (Level::THIRD, 8192);
    for walk in walk_all(MENDING..MENDING + 500, threads(), adjust, |_| false) {
        assert_eq!(walk.violation, None, "seed {}", walk.seed);
        assert!(
            ![Sight::Mended, Sight::Reset].iter().any(|&it| walk.sights.contains(it)),
            "seed {}",
            walk.seed
        );
    }
}

/// A few of these walks stall, by bugs 705 and 984. None may break another promise.
#[test]
#[should_panic(expected = "these walks stall")]
fn known_issue_no_walk_at_level_1_or_with_many_mends_stalls() {
    let seeds = [OLDEST_LEVEL..OLDEST_LEVEL + 1_000, MENDING..MENDING + 2_000];
    let mut stalled = Vec::new();
    for walk in seeds.map(|seeds| walk_all(seeds, threads(), |_| {}, |_| false)).concat() {
        let Some(violation) = walk.violation else { continue };
        let is_stall = violation.promise == parvol_model::Promise::Live
            || violation.what.ends_with("does not have one leader");
        assert!(is_stall, "seed {}: {violation}", walk.seed);
        stalled.push(walk.seed);
    }
    assert!(stalled.is_empty(), "these walks stall: {stalled:?}");
}

#[test]
fn a_fork_of_short_logs_is_never_silent() {
    for walk in walk_all(FORKS_OF_SHORT_LOGS..FORKS_OF_SHORT_LOGS + 10_000, threads(), |_| {}, |_| false) {
        assert_eq!(walk.violation, None, "seed {}", walk.seed);
    }
}

/// Bug 1400. No disk is full: the flag only makes leaders announce some commits sooner.
#[test]
fn a_fork_that_is_seen_late_is_not_silent() {
    let mut walk = Walk::new(FORKS_OF_SHORT_LOGS + 5_498, |_| {});
    walk.world.has_least_standby_room = true;
    assert_eq!(walk.run().violation, None);
}
