//! A trim or write-zeroes that was not acknowledged lands or vanishes whole (C4, C5).

use super::*;

const EIO: Answer = Answer::Error(5);
const ZEROING: [Verb; 2] = [Verb::Trim, Verb::Zero];

/// Two sectors on each side of the border.
fn open_across(verb: Verb) -> Story {
    Story::new().write(10..11, 6..10).add(20..40, verb, 6..10, EIO)
}

#[test]
fn an_open_change_across_a_border_is_whole() {
    for (verb, new) in [(Verb::Trim, Zeroes), (Verb::Zero, Zeroes), (Verb::Write, B)] {
        for landed in 0..16 {
            let seen = [0, 1, 2, 3].map(|sector| if landed >> sector & 1 == 1 { new } else { A });
            let is_whole = matches!(landed, 0 | 15);
            for during in [30..50, 60..61] {
                let breach = open_across(verb).read(during, 6, &seen).breach();
                assert_eq!(breach.is_none(), is_whole, "{verb:?} {seen:?}");
                assert_ne!(breach, Some(Breach::Unjudgeable));
            }
        }
    }
}

#[test]
fn no_outcome_flips() {
    let outcomes = [[A; 4], [Zeroes; 4]];
    for verb in ZEROING {
        for (first, second) in outcomes.iter().flat_map(|first| outcomes.iter().map(move |it| (first, it))) {
            let story = open_across(verb).read(50..51, 6, first).read(60..61, 6, second);
            assert_eq!(story.breach().is_none(), first == second, "{first:?} {second:?}");
        }
        // Not even while it is in flight may a trim that was seen go away.
        assert!(open_across(verb).read(25..26, 8, &[Zeroes]).read(30..31, 8, &[A]).breach().is_some());
    }
}

#[test]
fn a_trim_across_a_border_is_whole_for_the_owner_and_for_a_reader() {
    for (verb, landed) in ZEROING.into_iter().flat_map(|verb| (0..16).map(move |landed| (verb, landed))) {
        let seen = [0, 1, 2, 3].map(|sector| if landed >> sector & 1 == 1 { Zeroes } else { A });
        let during = || open_across(verb).read(30..35, 6, &seen);
        let in_two_reads = open_across(verb).read(50..51, 6, &seen[..2]).read(60..61, 8, &seen[2..]);
        for story in [during(), beside(during()), in_two_reads] {
            assert_eq!(story.breach().is_none(), matches!(landed, 0 | 15), "{verb:?} {seen:?}");
            assert_ne!(story.breach(), Some(Breach::Unjudgeable));
        }
    }
}

#[test]
fn a_reader_may_see_zeroes_up_to_a_border_for_other_reasons() {
    let shorter_trim = open_across(Verb::Trim).trim(12..13, 6..8).read(30..35, 7, &[Zeroes, A]);
    let later_write = Story::new().write(10..11, 6..10).trim(12..13, 6..10).write(20..21, 8..9);
    let unwritten = Story::new().write(10..11, 8..10).trim(20..40, 6..10).read(30..35, 7, &[Zeroes, A]);
    for story in [shorter_trim, later_write.read(30..35, 7, &[Zeroes, B]), unwritten] {
        assert_eq!(beside(story).breach(), None);
    }
}
