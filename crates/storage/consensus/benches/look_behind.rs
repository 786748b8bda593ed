//! Our look-behind against other forms, for `journal/look-behind.md`.
//!
//! One entry is issued each tick and commits 48 to 80 ticks later, so 64 are in flight. An entry is
//! *needlessly blocked* if it is applied later than it would be with perfect knowledge of overlaps.

mod trio;

use std::collections::HashMap;
use std::hint::black_box;
use std::time::Instant;

use parvol_consensus::LookBehind;
use parvol_types::limits::WINDOW_ENTRIES;
use parvol_types::{Index, Range};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const ENTRIES: usize = 500_000;
const WINDOW: usize = WINDOW_ENTRIES as usize;
/// How much later a hole is filled.
const HOLE_TICKS: usize = 300;

#[derive(Clone, Copy)]
enum Form {
    /// The paper's: the ranges of the last N entries, packed in 8 bytes each.
    Ranges(usize),
    /// One bit for each entry past the leader's applied prefix.
    BitsInFlight,
    /// One bit for each entry of the window.
    BitsOfWindow,
    Ours,
}

/// The ticks at which things happen to each entry. Slot 0 is the empty log.
struct Trace {
    ranges: Vec<Range>,
    /// The last earlier write to the same page.
    overlapped: Vec<usize>,
    committed: Vec<usize>,
    arrived: Vec<usize>,
    /// When the follower has the entry and knows that it is committed.
    ready: Vec<usize>,
}

/// One entry in 500 is late to reach the follower, in runs of `burst`, and as many to commit.
fn trace(burst: usize) -> Trace {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let ranges: Vec<Range> = (0..ENTRIES).map(|_| trio::page(&mut random)).collect();
    let mut last = HashMap::new();
    let overlapped =
        ranges.iter().enumerate().map(|(at, &page)| last.insert(page, at).unwrap_or(0)).collect();
    let mut delays = |ticks: std::ops::Range<usize>| -> Vec<usize> {
        let holes: Vec<bool> = (0..=ENTRIES / burst).map(|_| random.random_bool(0.002)).collect();
        let hole = |at: usize| usize::from(holes[at / burst]) * HOLE_TICKS;
        (0..ENTRIES).map(|at| at + random.random_range(ticks.clone()) + hole(at)).collect()
    };
    let (committed, arrived) = (delays(48..81), delays(8..25));
    let ready =
        committed.iter().zip(&arrived).map(|(committed, &arrived)| arrived.max(committed + 16)).collect();
    Trace { ranges, overlapped, committed, arrived, ready }
}

/// When each entry is applied, given the slot through which it waits for everything, and its overlap.
fn apply(ready: &[usize], mut waits: impl FnMut(usize, &[usize]) -> (usize, usize)) -> Vec<usize> {
    let (mut applied, mut prefix) = (vec![0], vec![0]);
    for (at, &ready) in ready.iter().enumerate().skip(1) {
        let (horizon, overlap) = waits(at, &prefix);
        applied.push(ready.max(prefix[horizon]).max(applied[overlap]));
        prefix.push(prefix[at - 1].max(applied[at]));
    }
    applied
}

fn bitmap(range: Range, earlier: &[Range]) -> [u64; WINDOW / 64] {
    let mut bits = [0; WINDOW / 64];
    for (word, earlier) in bits.iter_mut().zip(earlier.rchunks(64)) {
        *word = earlier.iter().fold(0, |word, other| word << 1 | u64::from(other.overlaps(range)));
    }
    bits
}

fn measure(name: &str, form: Form, trace: &Trace) {
    let Trace { ranges, overlapped, committed, arrived, ready } = trace;
    let perfect = |ready| apply(ready, |at, _| (0, overlapped[at]));
    let (mut first_seen, mut waits) = (vec![1], vec![(0, 0)]);
    let on_leader = apply(committed, |at, prefix| {
        let unapplied = prefix.partition_point(|&applied| applied <= at);
        first_seen.push(if let Form::BitsOfWindow = form {
            at.saturating_sub(WINDOW).max(1)
        } else {
            unapplied
        });
        waits.push(match form {
            Form::Ranges(_) => (0, overlapped[at]),
            Form::BitsInFlight | Form::BitsOfWindow => (first_seen[at] - 1, overlapped[at]),
            Form::Ours => {
                let seen = LookBehind::scan(ranges[at], ranges[unapplied..at].iter().rev().copied());
                let index = Index(at as u64);
                (seen.horizon(index).0 as usize, seen.overlaps(index).next().unwrap_or_default().0 as usize)
            }
        });
        waits[at]
    });

    let mut ready_with_form = ready.clone();
    if let Form::Ranges(n) = form {
        // The kindest reading: a slot's range is known once it or any of the next N has arrived.
        let mut all_known = 0;
        for at in 1..ENTRIES {
            ready_with_form[at] = ready[at].max(all_known);
            all_known = all_known.max(*arrived[at..ENTRIES.min(at + n + 1)].iter().min().unwrap());
        }
    }
    let on_follower = apply(&ready_with_form, |at, _| waits[at]);

    let packed: Vec<u64> = ranges.iter().map(|range| range.offset << 15 | range.len >> 9).collect();
    let (began, mut bytes) = (Instant::now(), 0);
    for at in 1..ENTRIES {
        let earlier = &ranges[first_seen[at]..at];
        bytes += match form {
            Form::Ranges(n) => size_of_val(&black_box(packed[at.saturating_sub(n)..at].to_vec())[..]),
            Form::BitsInFlight => black_box((bitmap(ranges[at], earlier), 2 + earlier.len().div_ceil(8))).1,
            Form::BitsOfWindow => size_of_val(&black_box(bitmap(ranges[at], earlier))),
            Form::Ours => {
                size_of_val(&black_box(LookBehind::scan(ranges[at], earlier.iter().rev().copied())))
            }
        };
    }
    let nanos = began.elapsed().as_nanos() as usize / ENTRIES;
    let blocked = |applied: &[usize], perfect: Vec<usize>| {
        assert!(
            applied.iter().zip(&perfect).all(|(applied, perfect)| applied >= perfect),
            "{name} is unsafe"
        );
        applied.iter().zip(&perfect).filter(|(applied, perfect)| applied > perfect).count() as f64 * 100.0
            / ENTRIES as f64
    };
    let (leader, follower) = (blocked(&on_leader, perfect(committed)), blocked(&on_follower, perfect(ready)));
    println!("| {name} | {:.0} | {nanos} | {leader:.1}% | {follower:.1}% |", bytes as f64 / ENTRIES as f64);
}

fn main() {
    for burst in [1, 8] {
        let trace = trace(burst);
        println!(
            "\nHoles of {burst}:\n| Form | Bytes | Leader, ns | Blocked on the leader | On a follower |"
        );
        for n in [2, 64, 256] {
            measure(&format!("last {n} ranges"), Form::Ranges(n), &trace);
        }
        measure("bitmap of what is in flight", Form::BitsInFlight, &trace);
        measure("bitmap of the window", Form::BitsOfWindow, &trace);
        measure("ours", Form::Ours, &trace);
    }
}
