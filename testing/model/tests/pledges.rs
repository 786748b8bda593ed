//! Owners that agree in advance fork no log either, whatever becomes of their pledges.
//!
//! `scenarios/pledges.rs` has a run for each condition.

use parvol_model::walk::{OBJECTIONS, PLEDGES, RESUMES, Walk, walk_all};
use parvol_model::{Sight, threads};

#[test]
fn no_walk_with_pledges_forks_or_breaks_a_promise() {
    for (first, count) in [(RESUMES + PLEDGES, 4_000), (OBJECTIONS + PLEDGES, 1_000)] {
        let walks = walk_all(first..first + count, threads(), |_| {}, |it| it.violation.is_some());
        for walk in &walks {
            assert_eq!(walk.violation, None, "seed {}", walk.seed);
            assert!(!walk.sights.contains(Sight::Fork), "seed {} finds a fork", walk.seed);
        }
        assert!(walks.iter().filter(|walk| walk.sights.contains(Sight::Pledged)).count() > walks.len() / 2);
    }
}

/// Bug 2320, and the three stalls of bug 2321.
#[test]
fn the_walks_that_once_failed_pass() {
    for seed in [6_531, 1_496, 23_782, 21_469].map(|it| RESUMES + PLEDGES + it) {
        assert_eq!(Walk::new(seed, |_| {}).run().violation, None, "seed {seed}");
    }
}
