//! The checker must be able to fail: each kind of wrong history is planted, and must be named.

mod exhaustive;
mod open_trims;
mod snapshots;

use std::ops::Range;

use parvol_faults::check::{Breach, judge, judge_errors, judge_errors_amid};
use parvol_faults::history::Content::{self, Garbage, Of, Zeroes};
use parvol_faults::history::{Answer, Exchange, History, Moment, Request, Verb};

/// Chunks have 8 sectors, and reads have their own connection. The owner is the last one reached before a request is added.
struct Story(History);

impl Story {
    fn new() -> Self {
        Self(History { chunk: 8, owners: vec![Moment(0)], ..History::default() })
    }

    fn add(mut self, during: Range<u64>, verb: Verb, span: Range<u64>, answer: Answer) -> Self {
        let (sent, ended, owner) = (Moment(during.start), Moment(during.end), *self.0.owners.last().unwrap());
        self.0.exchanges.push(Exchange {
            sent,
            ended,
            owner,
            connection: (verb == Verb::Read).into(),
            request: Request(verb, span),
            answer,
        });
        self
    }

    fn write(self, during: Range<u64>, span: Range<u64>) -> Self {
        self.add(during, Verb::Write, span, Answer::Done)
    }

    fn trim(self, during: Range<u64>, span: Range<u64>) -> Self {
        self.add(during, Verb::Trim, span, Answer::Done)
    }

    fn read(self, during: Range<u64>, start: u64, sectors: &[Content]) -> Self {
        let runs = sectors.iter().map(|&content| (1, content)).collect();
        self.add(during, Verb::Read, start..start + sectors.len() as u64, Answer::Data(runs))
    }

    fn takeover(mut self, at: u64) -> Self {
        self.0.owners.push(Moment(at));
        self
    }

    fn breach(&self) -> Option<Breach> {
        judge(&self.0).err().map(|violation| violation.breach)
    }
}

const A: Content = Of(Moment(10));
const B: Content = Of(Moment(20));

#[test]
fn a_stale_read() {
    let story = |seen| {
        Story::new().write(10..11, 0..1).write(20..21, 0..1).read(30..31, 0, &[seen]).read(40..41, 0, &[B])
    };
    assert_eq!(story(B).breach(), None);
    assert_eq!(story(A).breach(), Some(Breach::Stale));
}

#[test]
fn a_read_that_goes_back_while_the_write_is_in_flight() {
    let story =
        |first, second| Story::new().write(10..99, 0..1).read(20..21, 0, &[first]).read(30..31, 0, &[second]);
    assert_eq!(story(Zeroes, A).breach(), None);
    assert_eq!(story(A, Zeroes).breach(), Some(Breach::Stale));
}

#[test]
fn two_reads_that_disagree_on_the_order_of_two_writes() {
    let story = |second: &[Content]| {
        Story::new().write(10..99, 0..1).write(20..98, 1..2).read(30..97, 0, &[A, Zeroes]).read(
            40..96,
            0,
            second,
        )
    };
    assert_eq!(story(&[A, B]).breach(), None);
    assert_eq!(story(&[Zeroes, B]).breach(), Some(Breach::Stale));
}

#[test]
fn a_lost_write() {
    assert_eq!(Story::new().write(10..11, 0..1).read(20..21, 0, &[Zeroes]).breach(), Some(Breach::Lost));
}

#[test]
fn a_torn_write_across_a_border() {
    for (end, answer) in [(11, Answer::Done), (99, Answer::Done), (11, Answer::Silence)] {
        let story = |seen: &[Content]| {
            Story::new().add(10..end, Verb::Write, 7..9, answer.clone()).read(20..21, 7, seen)
        };
        assert_eq!(story(&[A, A]).breach(), None);
        assert_eq!(story(&[A, Zeroes]).breach(), Some(Breach::Torn));
        assert_eq!(story(&[Zeroes, A]).breach(), Some(Breach::Torn));
    }
}

#[test]
fn a_trim_is_not_torn_at_a_border_or_elsewhere() {
    let story = |seen: &[Content]| Story::new().write(10..11, 6..9).trim(20..99, 6..9).read(30..31, 6, seen);
    assert_eq!(story(&[Zeroes, Zeroes, A]).breach(), Some(Breach::Torn));
    assert_eq!(story(&[Zeroes, A, A]).breach(), Some(Breach::Torn));
}

#[test]
fn a_swapped_overlap_that_is_linearizable() {
    let story = |seen| Story::new().write(10..31, 0..1).write(20..30, 0..1).read(40..41, 0, &[seen]);
    assert_eq!(story(B).breach(), None);
    assert_eq!(story(A).breach(), Some(Breach::Swapped));
}

#[test]
fn a_read_that_passes_a_write_on_its_own_connection_or_is_passed_by_one() {
    let before = Story::new().write(10..99, 0..1).read(20..98, 0, &[Zeroes]);
    let after = Story::new().write(20..98, 0..1).read(10..99, 0, &[B]);
    for mut story in [before, after] {
        assert_eq!(story.breach(), None);
        story.0.exchanges[1].connection = 0;
        assert!(story.breach().is_some_and(|breach| breach != Breach::Unjudgeable));
    }
}

#[test]
fn an_outcome_that_flips_either_way() {
    let story = |first, second| {
        let open = Story::new().add(10..11, Verb::Write, 0..1, Answer::Error(5));
        open.read(20..21, 0, &[first]).read(30..31, 0, &[second])
    };
    assert_eq!([story(A, A).breach(), story(Zeroes, Zeroes).breach()], [None; 2]);
    assert_eq!([story(A, Zeroes).breach(), story(Zeroes, A).breach()], [Some(Breach::Flipped); 2]);
}

#[test]
fn a_trim_that_timed_out_may_have_vanished_under_a_read_that_waited_for_it() {
    let story = |last| {
        let open = Story::new().write(10..11, 0..1).add(20..40, Verb::Trim, 0..1, Answer::Error(5));
        let mut story = open.read(30..50, 0, &[A]).read(60..61, 0, &[last]);
        story.0.exchanges[2].connection = 0;
        story
    };
    assert_eq!(story(A).breach(), None);
    assert!(story(Zeroes).breach().is_some());
}

#[test]
fn a_trim_that_timed_out_may_have_vanished_before_a_write_that_the_read_saw() {
    let story = |answer| {
        let first = Story::new().write(10..11, 0..3).add(15..40, Verb::Trim, 0..2, answer);
        first.write(20..45, 1..3).trim(25..46, 1..2).read(30..50, 0, &[A, Zeroes, B]).breach()
    };
    assert_eq!(story(Answer::Error(5)), None);
    assert!(story(Answer::Done).is_some());
}

#[test]
fn a_trim_that_timed_out_may_have_vanished_under_a_later_one() {
    let story = |answer| {
        let first = Story::new().write(10..11, 0..3).add(20..40, Verb::Trim, 0..3, answer);
        first.trim(25..45, 0..2).read(30..50, 0, &[Zeroes, Zeroes, A]).breach()
    };
    assert_eq!(story(Answer::Error(5)), None);
    assert!(story(Answer::Done).is_some());
}

#[test]
fn a_fenced_write() {
    let story = |answer, seen| {
        Story::new().add(10..11, Verb::Write, 0..1, answer).takeover(5).read(20..21, 0, &[seen])
    };
    assert_eq!(story(Answer::Refused, Zeroes).breach(), None);
    assert_eq!(story(Answer::Refused, A).breach(), Some(Breach::Fenced));
    assert_eq!(story(Answer::Silence, A).breach(), Some(Breach::Fenced));
    assert_eq!(story(Answer::Done, Zeroes).breach(), Some(Breach::Fenced));
}

#[test]
fn a_paused_owners_write_that_lands_after_the_takeover() {
    let story =
        |first| Story::new().write(10..99, 0..1).takeover(15).read(20..21, 0, &[first]).read(30..31, 0, &[A]);
    assert_eq!(story(A).breach(), None);
    assert_eq!(story(Zeroes).breach(), Some(Breach::Stale));
}

#[test]
fn a_fenced_read() {
    assert_eq!(Story::new().read(10..11, 0, &[Zeroes]).takeover(5).breach(), Some(Breach::Fenced));
    let late = Story::new().read(10..99, 0, &[B]).takeover(15).write(20..21, 0..1);
    assert_eq!(late.breach(), Some(Breach::Fenced));
}

#[test]
fn bytes_that_nobody_wrote_there() {
    for (start, seen) in [(0, Garbage), (0, B), (1, A)] {
        assert_eq!(
            Story::new().write(10..11, 0..1).read(30..31, start, &[seen]).breach(),
            Some(Breach::Garbage)
        );
    }
}

#[test]
fn an_error_in_place_of_a_wait() {
    let story = || Story::new().add(10..11, Verb::Write, 0..1, Answer::Error(5));
    assert_eq!(judge_errors(&story().0).unwrap_err().breach, Breach::Failed);
    assert!(judge_errors(&story().takeover(20).0).is_ok());
}

#[test]
fn an_error_is_excused_only_by_a_takeover_that_has_begun_or_a_timeout_that_has_passed() {
    let passes = |error, began: u64, timeout: Option<u64>| {
        let story = Story::new().add(10..15, Verb::Write, 0..1, Answer::Error(error)).takeover(20);
        judge_errors_amid(&story.0, &[Moment(began)], timeout.map(std::time::Duration::from_nanos)).is_ok()
    };
    let (eio, einval, enospc) = (5, 22, 28);
    assert!(passes(eio, 14, None) && !passes(eio, 16, None) && !passes(enospc, 16, None));
    assert!(passes(eio, 16, Some(5)) && !passes(eio, 16, Some(6)) && !passes(einval, 16, Some(5)));
}

#[test]
fn a_race_between_connections_is_not_let_through() {
    let mut story = Story::new().write(10..31, 0..1).write(20..30, 0..1);
    story.0.exchanges[1].connection = 1;
    assert_eq!(story.breach(), Some(Breach::Unjudgeable));
}

/// The last request was a read-only attachment's.
fn beside(mut story: Story) -> Story {
    story.0.exchanges.last_mut().unwrap().owner = parvol_faults::history::READER;
    story
}

#[test]
fn a_reader_that_is_stale_or_sees_half_a_write() {
    let after =
        |seen: &[Content]| beside(Story::new().write(10..11, 7..9).write(20..21, 7..9).read(30..31, 7, seen));
    assert_eq!(after(&[B, B]).breach(), None);
    assert!(after(&[A, A]).breach().is_some());
    let during =
        |seen: &[Content]| beside(Story::new().write(10..11, 7..9).write(20..99, 7..9).read(30..31, 7, seen));
    assert_eq!([during(&[A, A]).breach(), during(&[B, B]).breach()], [None; 2]);
    assert_eq!([during(&[A, B]).breach(), during(&[B, A]).breach()], [Some(Breach::Torn); 2]);
    assert_eq!(
        beside(Story::new().write(10..99, 7..9).read(30..31, 7, &[Zeroes, A])).breach(),
        Some(Breach::Torn)
    );
}

#[test]
fn a_reader_need_not_wait_for_a_write_that_was_left_open_but_an_owner_must() {
    let open = || Story::new().add(10..11, Verb::Write, 0..1, Answer::Silence);
    let late = |story: Story| story.takeover(50).read(60..61, 0, &[A]).breach();
    assert_eq!(late(beside(open().read(20..21, 0, &[Zeroes]))), None);
    assert!(late(beside(open().read(20..21, 0, &[Zeroes]).read(30..31, 0, &[Zeroes]))).is_some());
    assert!(beside(open().takeover(50).read(55..56, 0, &[Zeroes])).read(60..61, 0, &[A]).breach().is_some());
}

#[test]
fn an_owners_read_across_a_border_does_not_order_two_writes_for_a_reader() {
    let story = Story::new().write(10..90, 7..8).read(15..95, 7, &[A, Zeroes]).write(20..21, 8..9);
    assert_eq!(beside(story.read(30..31, 7, &[Zeroes])).breach(), None);
}
