use std::collections::BTreeSet;

use crate::Index;
use proptest::array::uniform4;
use proptest::collection::vec;
use proptest::prelude::*;
use proptest::test_runner::RngSeed;

use super::*;

/// Several words long, so that prefixes and runs cross their edges.
const END: u64 = 400;

/// A set, and the same as a plain list of its members.
fn twins() -> impl Strategy<Value = (IndexSet<Index>, BTreeSet<u64>)> {
    let prefix = prop_oneof![0..200u64, (0..4u64).prop_map(|words| words * 64)];
    (prefix, vec((0..300u64, prop_oneof![1..3u64, 1..100u64]), 0..6)).prop_map(|(prefix, runs)| {
        let (mut index_set, mut twin) = (IndexSet::through(Index(prefix)), BTreeSet::from_iter(0..=prefix));
        for number in runs.into_iter().flat_map(|(first, count)| (first..first + count).rev()) {
            index_set.insert(Index(number));
            twin.insert(number);
        }
        (index_set, twin)
    })
}

fn assert_same(index_set: &IndexSet<Index>, twin: &BTreeSet<u64>) {
    assert_eq!(
        &(0..2 * END).filter(|&number| index_set.contains(Index(number))).collect::<BTreeSet<_>>(),
        twin
    );
    assert_eq!(Some(index_set.prefix().0), (0..END).take_while(|number| twin.contains(number)).last());
    assert_eq!(Some(&index_set.last().0), twin.last());

    let mut rebuilt = IndexSet::default();
    twin.iter().for_each(|&number| rebuilt.insert(Index(number)));
    assert_eq!(index_set, &rebuilt, "equal sets are equal values");
}

proptest! {
    #![proptest_config(ProptestConfig { rng_seed: RngSeed::Fixed(1), ..Default::default() })]

    #[test]
    fn holds_what_was_put_in((index_set, twin) in twins()) {
        assert_same(&index_set, &twin);
        assert_same(&postcard::from_bytes(&postcard::to_stdvec(&index_set).unwrap()).unwrap(), &twin);
    }

    #[test]
    fn extends_to_the_union((mut index_set, twin) in twins(), (other, other_twin) in twins()) {
        index_set.extend(&other);
        assert_same(&index_set, &(&twin | &other_twin));
    }

    #[test]
    fn counts_old_and_new_majorities((mut index_set, mut twin) in twins(), seats in uniform4(twins())) {
        index_set.extend_by_majority(seats.each_ref().map(|seat| &seat.0));
        let two_have = |three: [usize; 3], n| three.iter().filter(|&&at| seats[at].1.contains(&n)).count() >= 2;
        twin.extend((0..END).filter(|&n| two_have([0, 1, 2], n) && two_have([0, 1, 3], n)));
        assert_same(&index_set, &twin);
    }

    #[test]
    fn finds_what_another_lacks((index_set, twin) in twins(), (other, other_twin) in twins(), after in 0..END) {
        let lacking = twin.difference(&other_twin).copied().find(|&number| number > after);
        prop_assert_eq!(index_set.next_not_in(&other, Index(after)), lacking.map(Index));
    }
}

#[test]
fn a_long_history_takes_no_room() {
    let mut index_set = IndexSet::through(Index(1 << 50));
    index_set.insert(Index((1 << 50) + MAX_INDEX_SET_SPAN));
    assert!(index_set.words.spilled());
    index_set.extend(&IndexSet::through(Index(1 << 51)));
    assert!(!index_set.words.spilled());
}

#[test]
fn decoding_refuses_what_is_out_of_bounds_and_tidies_the_rest() {
    let decode = |full: u64, words: Vec<u64>| {
        postcard::from_bytes::<IndexSet<Index>>(&postcard::to_stdvec(&(full, words)).unwrap()).ok()
    };
    assert_eq!(decode(u64::MAX, vec![]), None);
    assert_eq!(decode(0, vec![1; MAX_INDEX_SET_SPAN as usize]), None);
    assert_eq!(decode(1, vec![u64::MAX, 1, 0]), Some(IndexSet::through(Index(129))));
}

#[test]
fn a_set_is_cut_after_any_number() {
    let mut set = IndexSet::through(Index(130));
    [132, 192, 193, 300].into_iter().for_each(|number| set.insert(Index(number)));
    for last in (0..END).map(Index) {
        let mut expected = IndexSet::default();
        (1..=last.0).map(Index).filter(|&it| set.contains(it)).for_each(|it| expected.insert(it));
        assert_eq!(set.up_to(last), expected);
    }
}
