use super::*;

fn at(micros: u64) -> Time {
    Time { nanos: micros * 1000 }
}

/// Whether it polls after each of these events.
fn polls_after(poller: &mut Poller, micros: impl Iterator<Item = u64>) -> Vec<bool> {
    let polls = |now| {
        poller.note_event(now);
        !poller.window(now).is_zero()
    };
    micros.map(at).map(polls).collect()
}

fn window_under_load(poller: &mut Poller, now: Time) -> Duration {
    (0..150).for_each(|_| poller.note_event(now));
    poller.window(now)
}

#[test]
fn heartbeats_never_make_it_poll() {
    let rounds = (0..100).flat_map(|round| (0..80).map(move |peer| round * 100_000 + peer * 10));
    assert!(!polls_after(&mut Poller::default(), rounds).contains(&true));
}

#[test]
fn it_polls_under_load_and_stops_soon_after() {
    let mut poller = Poller::default();
    let polls = polls_after(&mut poller, (0..4000).map(|event| event * 250));
    assert!(!polls[200..].contains(&false));
    assert!(poller.window(at(1_060_000)).is_zero());
}

#[test]
fn urgent_input_prolongs_polling_only_in_a_busy_loop_with_a_core_to_spare() {
    let mut poller = Poller::default();
    poller.note_urgent_input(at(0));
    assert!(poller.window(at(0)).is_zero());
    assert_eq!(window_under_load(&mut poller, at(1000)), Duration::from_millis(2));
    assert_eq!(window_under_load(&mut poller, at(4000)), WINDOW);

    (1..5).for_each(|stall| poller.note_yield(at(stall * 4000), at(stall * 4000 + 4000)));
    poller.note_urgent_input(at(20_000));
    assert!(window_under_load(&mut poller, at(20_000)).is_zero());
}

#[test]
fn a_stray_stall_changes_nothing_and_repeated_ones_make_it_sleep_for_a_while() {
    let mut poller = Poller::default();
    poller.note_yield(at(0), at(60_000_000));
    assert_eq!(window_under_load(&mut poller, at(60_000_000)), WINDOW);

    let mut now = at(60_000_000);
    let mut stalled = Duration::ZERO;
    while now < at(160_000_000) {
        let next = now + LONGEST_STALL;
        if !window_under_load(&mut poller, now).is_zero() {
            poller.note_yield(now, next);
            stalled += LONGEST_STALL;
        }
        now = next;
    }
    assert!((400..=600).contains(&stalled.as_millis()), "{stalled:?} of 100 s");
}
