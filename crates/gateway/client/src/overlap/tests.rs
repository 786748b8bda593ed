//! The tracker against a twin that compares every pair of claims and follows every chain of names.

use std::collections::{BTreeMap, BTreeSet};

use proptest::collection::vec;
use proptest::prelude::*;
use proptest::sample::Index;
use proptest::test_runner::RngSeed;

use super::*;

#[derive(Clone, Debug)]
enum Step {
    Add(Range, Access),
    /// Answers a claim that has gone ahead, or withdraws one that has not.
    Remove(Index),
    GiveUp(Index),
}

#[derive(Default)]
struct Twin {
    /// Range, access, and whether it has gone ahead.
    claims: BTreeMap<RequestId, (Range, Access, bool)>,
    /// Every command that each command follows, however indirectly. Its number is its id.
    follows: BTreeMap<u64, BTreeSet<u64>>,
    most_named: usize,
}

impl Twin {
    /// The commands that a claim must follow, or `None` if it must wait.
    fn needs(&self, id: RequestId) -> Option<BTreeSet<u64>> {
        let (range, access, _) = self.claims[&id];
        let mut needs = BTreeSet::new();
        for (other, &(other_range, other_access, gone)) in self.claims.range(..id) {
            if range.overlaps(other_range) && (access, other_access) != (Access::Read, Access::Read) {
                if !(is_change(access) && is_change(other_access) && gone) {
                    return None;
                }
                needs.insert(other.0);
            }
        }
        Some(needs)
    }

    fn go(&mut self, id: RequestId, after: &[Seq]) {
        let needs = self.needs(id).expect("it went ahead of a claim that it had to wait for");
        let mut follows = BTreeSet::new();
        for seq in after {
            assert!(needs.contains(&seq.0), "it names a command that it need not follow");
            follows.insert(seq.0);
            follows.extend(&self.follows[&seq.0]);
        }
        assert!(follows.is_superset(&needs), "it does not follow {needs:?}");
        let is_trim = |seq| self.claims[&RequestId(seq)].1 == Access::Trim;
        assert!(needs.iter().all(|&seq| after.contains(&Seq(seq)) || is_trim(seq) && is_trim(id.0)));
        assert!(after.len() <= MAX_PREDECESSORS);
        self.most_named = self.most_named.max(after.len());
        self.follows.insert(id.0, follows);
        let gone = &mut self.claims.get_mut(&id).unwrap().2;
        assert!(!std::mem::replace(gone, true), "it went ahead twice");
    }
}

fn is_change(access: Access) -> bool {
    matches!(access, Access::Change | Access::Trim)
}

fn run(steps: Vec<Step>) -> Twin {
    let (mut tracker, mut twin) = (Overlaps::default(), Twin::default());
    // Claims that waited for too many predecessors look again only when a chosen one ends.
    let mut crowded = BTreeSet::new();
    for (number, step) in steps.into_iter().enumerate() {
        let ids: Vec<_> = twin.claims.keys().copied().collect();
        match step {
            Step::Add(range, access) => {
                tracker.add(RequestId(number as u64), range, access);
                twin.claims.insert(RequestId(number as u64), (range, access, false));
            }
            Step::Remove(pick) if !ids.is_empty() => {
                tracker.remove(*pick.get(&ids));
                twin.claims.remove(pick.get(&ids));
            }
            Step::GiveUp(pick) if !ids.is_empty() => {
                if let (_, access @ (Access::Change | Access::Trim), true) =
                    twin.claims.get_mut(pick.get(&ids)).unwrap()
                {
                    *access = Access::Exclusive;
                    tracker.make_exclusive(*pick.get(&ids));
                }
            }
            _ => {}
        }
        while let Some((id, after)) = tracker.next_clear() {
            twin.go(id, &after);
            if is_change(twin.claims[&id].1) {
                tracker.numbered(id, Seq(id.0));
            }
        }
        for (&id, _) in twin.claims.iter().filter(|(_, claim)| !claim.2) {
            let Some(needs) = twin.needs(id) else { continue };
            if needs.len() > MAX_PREDECESSORS {
                crowded.insert(id);
            }
            assert!(crowded.contains(&id) && !needs.is_empty(), "{id:?} waits for no reason");
        }
    }
    twin
}

fn steps() -> impl Strategy<Value = Vec<Step>> {
    let range =
        (0..48u64, prop_oneof![8 => 1..3u64, 1 => 1..48u64]).prop_map(|(at, len)| Range::new(at, len));
    let access = prop_oneof![8 => Just(Access::Change), 4 => Just(Access::Trim), 2 => Just(Access::Read), 1 => Just(Access::Exclusive)];
    let step = prop_oneof![
        12 => (range, access).prop_map(|(range, access)| Step::Add(range, access)),
        7 => any::<Index>().prop_map(Step::Remove),
        1 => any::<Index>().prop_map(Step::GiveUp),
    ];
    vec(step, 1..200)
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 3000, rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn claims_go_exactly_when_the_twin_allows(steps in steps()) {
        run(steps);
    }
}

#[test]
fn a_hot_page_is_pipelined() {
    for (access, most_named) in [(Access::Change, 63), (Access::Trim, 1)] {
        let twin = run(vec![Step::Add(Range::new(0, 32), access); 64]);
        assert_eq!((twin.follows.len(), twin.most_named), (64, most_named));
    }
}

#[test]
fn one_predecessor_too_many_means_waiting() {
    let cover = |count: usize| {
        let small = (0..count as u64).map(|at| Step::Add(Range::new(at, 1), Access::Change));
        run(small.chain([Step::Add(Range::new(0, 99), Access::Change)]).collect())
    };
    assert_eq!(cover(MAX_PREDECESSORS).most_named, MAX_PREDECESSORS);
    assert_eq!(cover(MAX_PREDECESSORS + 1).most_named, 0);
}
