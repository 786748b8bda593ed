use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

fn range() -> impl Strategy<Value = Range> {
    (0..24u64, 1..8u64).prop_map(|(offset, len)| Range::new(offset, len))
}

/// What an entry on `range` records after `earlier`, which are in slot order.
fn scan(range: Range, earlier: &[Range]) -> LookBehind {
    LookBehind::scan(range, earlier.iter().rev().copied())
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    /// The slow twin compares every pair. Each entry sees back only as far as its leader had not applied.
    #[test]
    fn every_overlap_is_waited_for_at_least_through_others(log in vec((range(), 0..20usize), 1..48)) {
        let ranges: Vec<Range> = log.iter().map(|entry| entry.0).collect();
        let slot = |at: usize| Index(at as u64 + 1);
        let mut waits: Vec<u64> = Vec::new();
        for (at, &(range, depth)) in log.iter().enumerate() {
            let seen = scan(range, &ranges[at.saturating_sub(depth)..at]);
            let direct = (0..at).filter(|&earlier| seen.waits_for(slot(at), slot(earlier)));
            waits.push(direct.fold(0, |all, earlier| all | 1 << earlier | waits[earlier]));
            for earlier in (0..at).filter(|&earlier| ranges[earlier].overlaps(range)) {
                prop_assert!(waits[at] >> earlier & 1 == 1, "{at} does not wait for {earlier}");
            }
        }
    }

    #[test]
    fn with_few_overlaps_it_waits_for_nothing_else(range in range(), earlier in vec(range(), 0..12)) {
        let (seen, index) = (scan(range, &earlier), Index(earlier.len() as u64 + 1));
        let few = earlier.iter().filter(|other| other.overlaps(range)).count() <= 3;
        for (slot, other) in (1..).zip(&earlier).filter(|_| few) {
            prop_assert!(other.overlaps(range) || !seen.waits_for(index, Index(slot)));
        }
    }
}

#[test]
fn a_hot_page_waits_only_for_its_last_write() {
    let page = Range::new(0, 16_384);
    let seen = scan(page, &[page; 64]);
    assert_eq!(seen.overlaps(Index(65)).collect::<Vec<_>>(), [Index(64)]);
    assert_eq!(seen.horizon(Index(65)), Index(0));
}

#[test]
fn a_barrier_waits_for_everything() {
    assert!((1..9).all(|earlier| LookBehind::BARRIER.waits_for(Index(9), Index(earlier))));
}
