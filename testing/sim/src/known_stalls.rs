//! Judges a fixed set of seeds, of which a few may be recorded as stalls.
//!
//! Any change of timing plays other runs, and about one run in some hundreds meets an open stall. Such a seed is an
//! expected failure: a line in `known-stalls.txt` names it and its page. Nothing else that a seed can do is excused.

use std::fmt::Write;
use std::path::Path;

use crate::{Failed, Plan, Soak, Violation, soak};

const KNOWN_STALLS: &str = include_str!("../known-stalls.txt");
/// More of one set's seeds than this are no bad luck.
const MOST_STALLS: usize = 4;

/// Plays every plan of a set, whose name is one word.
///
/// # Panics
///
/// If a seed breaks a promise, unless it only stalls and is recorded. Also if a recorded one no longer stalls.
#[track_caller]
pub fn demand_promises(set: &str, plans: impl Iterator<Item = Plan> + Send, threads: usize) -> Soak {
    let soak = soak(plans, threads, |_| true);
    let complaints = complaints(set, KNOWN_STALLS, &soak.failed);
    assert!(complaints.is_empty(), "{complaints}");
    soak
}

fn complaints(set: &str, list: &str, failed: &[Failed]) -> String {
    let (mut text, mut recorded) = (String::new(), Vec::new());
    for line in list.lines().filter(|line| line.split(' ').next() == Some(set)) {
        let [_, seed, page] = line.split(' ').collect::<Vec<_>>()[..] else {
            panic!("not SET SEED PAGE: {line}")
        };
        if !Path::new(env!("CARGO_MANIFEST_DIR")).join("../../journal/bugs").join(page).is_file() {
            _ = writeln!(text, "journal/bugs has no page for `{line}`");
        }
        let seed: u64 = seed.parse().expect("a seed is a number");
        if failed.iter().all(|it| it.0 != seed) {
            _ = writeln!(text, "seed {seed} no longer stalls, so delete `{line}` from known-stalls.txt");
        }
        recorded.push(seed);
    }
    if recorded.len() > MOST_STALLS {
        _ = writeln!(text, "more than {MOST_STALLS} seeds of `{set}` are recorded, so fix a stall");
    }
    for failure @ Failed(seed, violation) in failed {
        if !matches!(violation, Violation::Stuck { .. }) {
            _ = writeln!(text, "{failure}");
        } else if !recorded.contains(seed) {
            _ = writeln!(
                text,
                "{failure}\n  fix it, or add `{set} {seed} PAGE` to testing/sim/known-stalls.txt"
            );
        }
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_stall_of_a_recorded_seed_is_excused() {
        let list = "fixed 7 1703-stalls-of-the-final-soak.md";
        let stall = |seed| Failed(seed, Violation::Stuck { awaited: "answers", state: String::new() });
        assert_eq!(complaints("fixed", list, &[stall(7)]), "");
        assert!(complaints("fixed", list, &[stall(7), stall(8)]).contains("add `fixed 8 PAGE`"));
        assert!(complaints("readers", list, &[stall(7)]).contains("add `readers 7 PAGE`"));
        assert!(complaints("fixed", list, &[]).contains("no longer stalls"));
        assert!(complaints("fixed", "fixed 7 none.md", &[stall(7)]).contains("no page"));
        let wrong = Failed(7, Violation::Diverged(String::new()));
        assert!(complaints("fixed", list, &[wrong]).contains("the replicas differ"));
    }
}
