//! A trim or write-zeroes that was not acknowledged lands or vanishes whole, or at level 1 in each chunk by itself (C4, C5).

use super::*;

const EIO: Answer = Answer::Error(5);
const ZEROING: [Verb; 2] = [Verb::Trim, Verb::Zero];
const FIRST: Content = Of(Moment(52_300));
const SECOND: Content = Of(Moment(52_470));

/// The five requests of bug 392, in milliseconds. The trim has landed in chunk 1 only.
fn bug_392(verb: Verb, answer: Answer) -> Story {
    let mut story = Story::new()
        .write(52_300..52_452, 128_320..134_194)
        .add(52_470..52_770, Verb::Write, 131_016..131_195, EIO)
        .add(52_535..52_835, verb, 130_994..131_150, answer)
        .read(52_653..52_862, 131_123, &[Zeroes])
        .read(52_655..52_874, 131_002, &[[FIRST; 14].as_slice(), &[SECOND; 18]].concat());
    story.0.chunk = 131_072;
    at_level_1(story)
}

#[test]
fn the_five_requests_of_bug_392_are_legal_at_level_1() {
    judge(&bug_392(Verb::Trim, EIO).0).unwrap();
}

#[test]
fn a_part_that_vanished_does_not_take_the_other_with_it() {
    for verb in ZEROING {
        // This read follows a later trim, so it cannot be put before the open one.
        let story = |answer| {
            let story = bug_392(verb, answer).trim(52_660..52_880, 130_994..130_995);
            story.read(52_670..52_890, 130_994, &[Zeroes, FIRST])
        };
        judge(&story(EIO).0).unwrap_or_else(|violation| panic!("{violation}"));
        assert!(story(Answer::Done).breach().is_some());
    }
}

/// Two sectors on each side of the border.
fn open_across(verb: Verb) -> Story {
    Story::new().write(10..11, 6..10).add(20..40, verb, 6..10, EIO)
}

#[test]
fn at_level_1_each_part_is_whole_and_so_is_all_of_a_write() {
    for (verb, new) in [(Verb::Trim, Zeroes), (Verb::Zero, Zeroes), (Verb::Write, B)] {
        for landed in 0..16 {
            let seen = [0, 1, 2, 3].map(|sector| if landed >> sector & 1 == 1 { new } else { A });
            let is_whole =
                seen[0] == seen[1] && seen[2] == seen[3] && (verb != Verb::Write || seen[1] == seen[2]);
            for during in [30..50, 60..61] {
                let breach = at_level_1(open_across(verb)).read(during, 6, &seen).breach();
                assert_eq!(breach.is_none(), is_whole, "{verb:?} {seen:?}");
                assert_ne!(breach, Some(Breach::Unjudgeable));
            }
        }
    }
}

#[test]
fn no_part_flips() {
    let outcomes = [[A; 4], [A, A, Zeroes, Zeroes], [Zeroes, Zeroes, A, A], [Zeroes; 4]];
    for verb in ZEROING {
        for (first, second) in outcomes.iter().flat_map(|first| outcomes.iter().map(move |it| (first, it))) {
            let story = at_level_1(open_across(verb)).read(50..51, 6, first).read(60..61, 6, second);
            assert_eq!(story.breach().is_none(), first == second, "{first:?} {second:?}");
        }
        // Not even while it is in flight may a part that was seen go away.
        assert!(
            at_level_1(open_across(verb)).read(25..26, 8, &[Zeroes]).read(30..31, 8, &[A]).breach().is_some()
        );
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
