//! Planted wrong snapshots, each beside a right one.

use parvol_faults::history::Snapshot;

use super::*;

const WRONG: Option<Breach> = Some(Breach::WrongSnapshot);

impl Story {
    fn snapshot(mut self, during: Range<u64>, sectors: &[Content]) -> Self {
        let runs = (0..).zip(sectors).map(|(at, &content)| (at..at + 1, content)).collect();
        self.0.snapshots.push(Snapshot { asked: Moment(during.start), made: Moment(during.end), runs });
        self
    }
}

#[test]
fn one_that_lacks_a_change_answered_before_it_was_asked_for() {
    let story =
        |seen| Story::new().write(10..11, 0..1).write(20..21, 0..1).snapshot(30..40, &[seen]).breach();
    assert_eq!([B, A, Zeroes].map(story), [None, WRONG, WRONG]);
    let trimmed =
        |seen| Story::new().write(10..11, 0..1).trim(20..21, 0..1).snapshot(30..40, &[seen]).breach();
    assert_eq!([Zeroes, A].map(trimmed), [None, WRONG]);
}

#[test]
fn one_that_holds_a_change_sent_after_it_was_made() {
    let story =
        |seen| Story::new().write(10..11, 0..1).write(20..21, 0..1).snapshot(12..15, &[seen]).breach();
    assert_eq!([A, B].map(story), [None, WRONG]);
    let trimmed =
        |seen| Story::new().write(10..11, 0..1).trim(20..21, 0..1).snapshot(12..15, &[seen]).breach();
    assert_eq!([A, Zeroes].map(trimmed), [None, WRONG]);
}

#[test]
fn one_that_holds_part_of_a_write() {
    let story = |seen: [Content; 2]| Story::new().write(10..99, 0..2).snapshot(5..40, &seen).breach();
    assert_eq!([[A, A], [Zeroes, Zeroes], [A, Zeroes]].map(story), [None, None, WRONG]);
}

#[test]
fn one_that_holds_a_write_without_one_that_was_answered_before_that_was_sent() {
    let story = |seen: [Content; 2]| {
        Story::new().write(10..11, 0..1).write(20..21, 1..2).snapshot(5..40, &seen).breach()
    };
    assert_eq!([[A, B], [A, Zeroes], [Zeroes, B]].map(story), [None, None, WRONG]);
}

#[test]
fn one_that_changes() {
    let story =
        |again| Story::new().write(10..11, 0..1).snapshot(5..40, &[A]).snapshot(5..40, &[again]).breach();
    assert_eq!([A, Zeroes].map(story), [None, WRONG]);
}
