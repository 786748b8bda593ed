use std::time::Duration;

use super::*;

const PEER: NodeId = NodeId(2);

fn at(micros: u64) -> Time {
    Time::default() + Duration::from_micros(micros)
}

/// A page was decided at time 0, and its challenge has been echoed.
fn after_a_round_trip(micros: u64) -> Decisions {
    let mut decisions = Decisions::default();
    let number = decisions.note_page(ChunkId::default(), at(0));
    assert!(decisions.poll_challenge(at(0)).is_some(), "a lone page waits for no other");
    decisions.on_echo(PEER, number, at(micros));
    assert!(decisions.poll_confirmed().is_some());
    decisions
}

#[test]
fn pages_share_a_challenge_for_a_few_round_trips_and_no_longer_than_a_poll() {
    for (trip, due) in [(50, 200), (3_000, 5_000)] {
        let mut decisions = after_a_round_trip(trip);
        for micros in [trip, due - 1] {
            assert_eq!(decisions.note_page(ChunkId::default(), at(micros)), 2);
            assert!(decisions.poll_challenge(at(micros)).is_none());
        }
        assert_eq!(decisions.deadline(), Some(at(due)));
        assert_eq!(decisions.poll_challenge(at(due)).map(|it| (it.number, it.to)), Some((2, Some(PEER))));
    }
}

#[test]
fn a_log_append_is_challenged_at_once_however_long_pages_have_waited() {
    let mut decisions = after_a_round_trip(2_000);
    decisions.note_page(ChunkId::default(), at(2_000));
    let number = decisions.note(ChunkId::default(), at(4_000));
    assert_eq!(decisions.poll_challenge(at(4_000)).map(|it| (it.number, it.to)), Some((number, Some(PEER))));
}

#[test]
fn no_echo_confirms_a_page_before_a_challenge_has_followed_it() {
    let mut decisions = after_a_round_trip(50);
    let number = decisions.note_page(ChunkId::default(), at(60));
    assert!(decisions.poll_challenge(at(60)).is_none());
    (1..=number).for_each(|echoed| decisions.on_echo(PEER, echoed, at(70)));
    assert!(!decisions.is_confirmed(number));
}

#[test]
fn an_unanswered_challenge_reaches_a_whole_cell_but_not_for_a_short_delay() {
    for note in [Decisions::note, Decisions::note_page] {
        let mut decisions = Decisions::default();
        note(&mut decisions, ChunkId::default(), at(0));
        let (mut now, mut sent) = (at(0), Vec::new());
        while now < at(400_000) {
            sent.push((now, decisions.poll_challenge(now).expect("it is due").peers));
            now = decisions.deadline().expect("nothing was echoed");
        }
        assert!(sent.iter().all(|&(when, peers)| when > at(10_000) || peers <= 4), "{sent:?}");
        assert!(sent.len() <= 10 && sent[sent.len() - 1].1 >= parvol_types::limits::CELL_NODES, "{sent:?}");
    }
}
