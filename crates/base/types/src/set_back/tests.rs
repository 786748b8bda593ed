use super::*;

const NODE: NodeId = NodeId(1);

fn at(millis: u64) -> Time {
    Time::default() + Duration::from_millis(millis)
}

/// An issuer, with the nonce of its present life and how far its clock is behind the holder's.
#[derive(Clone)]
struct Life {
    issuer: Issuer,
    nonce: u64,
    lag: u64,
}

impl Life {
    fn start(clock: u64, millis: u64) -> Self {
        Self { issuer: Issuer::new(clock, at(millis)), nonce: millis, lag: 0 }
    }

    fn send(&mut self, millis: u64, holder: &mut Holder) {
        let cookie = self.issuer.offer(at(millis - self.lag), NODE, || self.nonce);
        cookie.into_iter().for_each(|cookie| holder.take(at(millis), cookie));
    }

    fn exchange(&mut self, millis: u64, holder: &mut Holder) -> Option<Evidence> {
        self.send(millis, holder);
        let shown = holder.show(at(millis));
        let evidence = self.issuer.judge(at(millis - self.lag), NODE, shown);
        self.issuer.note(NODE, shown);
        evidence
    }
}

#[test]
fn losses_late_answers_and_restarts_are_no_evidence() {
    // Each digit in base 6 is one event.
    for mut events in 0..6u32.pow(7) {
        let (mut life, mut holder, mut late) = (Life::start(1, 0), Holder::default(), None);
        for step in 1..=7 {
            let now = step * 60_000;
            match events % 6 {
                0 => assert_eq!(life.exchange(now, &mut holder), None),
                1 => life.send(now, &mut Holder::default()),
                2 => {
                    life.send(now, &mut holder);
                    late = holder.show(at(now));
                }
                3 => holder = Holder::default(),
                4 => (life, late) = (Life::start(1 + step / 4, now), None),
                _ => assert_eq!(life.issuer.judge(at(now), NODE, late), None),
            }
            events /= 6;
        }
    }
}

#[test]
fn one_cookie_since_the_snapshot_gives_a_restore_away_whatever_is_lost_afterwards() {
    for (before, lost) in (1..4).flat_map(|before| (0..4).map(move |lost| (before, lost))) {
        let (mut first, mut holder) = (Life::start(1, 0), Holder::default());
        (1..=before).for_each(|now| assert_eq!(first.exchange(now, &mut holder), None));
        let mut second = Life { nonce: 7, lag: 10, ..first.clone() };
        first.send(10, &mut holder);
        // The second life sends at the very same reading of its clock.
        (0..lost).for_each(|n| second.send(20 + n, &mut holder));
        assert_eq!(second.exchange(20 + lost, &mut holder), Some(Evidence::ForeignCookie));
        assert_eq!(second.exchange(30, &mut holder), None, "the two go on together");
    }
}

#[test]
fn so_does_a_cookie_of_a_later_boot_or_of_a_run_that_had_met_nobody() {
    let (mut first, mut holder) = (Life::start(1, 0), Holder::default());
    let mut early = first.clone();
    (1..3).for_each(|now| assert_eq!(first.exchange(now, &mut holder), None));
    assert_eq!(early.exchange(3, &mut holder.clone()), Some(Evidence::ForeignCookie));
    let mut rebooted = Life::start(2, 3);
    (4..6).for_each(|now| assert_eq!(rebooted.exchange(now, &mut holder), None));
    assert_eq!(first.exchange(6, &mut holder), Some(Evidence::ForeignCookie));
}

#[test]
fn a_clock_that_has_lost_time_is_noticed_by_any_run_however_late() {
    for (lag, now, evidence) in [
        (900, 102_000, None),
        (1100, 102_000, Some(Evidence::LostTime)),
        (3000, 3_600_000, None),
        (10_000, 3_600_000, Some(Evidence::LostTime)),
    ] {
        for has_restarted in [false, true] {
            let (mut life, mut holder) = (Life::start(1, 0), Holder::default());
            [1, 2, 100_000].into_iter().for_each(|now| assert_eq!(life.exchange(now, &mut holder), None));
            let mut life = Life { lag, ..if has_restarted { Life::start(1, 100_001) } else { life } };
            life.send(now, &mut holder);
            assert_eq!(life.exchange(now, &mut holder), evidence, "{lag} ms in {now}");
        }
    }
}

/// Bug 285.
#[test]
fn a_clock_that_always_runs_slow_has_lost_no_time_until_it_is_set_back() {
    let (mut life, mut holder) = (Life::start(1, 0), Holder::default());
    for now in [10, 20, 5000, 7000, 60_000, 3_600_000, 3_602_000] {
        life.lag = now / 2;
        assert_eq!(life.exchange(now, &mut holder), None, "at {now}");
    }
    life.lag = 3_606_000 / 2 + 1500;
    assert_eq!(life.exchange(3_606_000, &mut holder), Some(Evidence::LostTime));
}

/// Bug 390.
#[test]
fn a_first_cookie_that_was_lost_for_a_while_hides_no_slow_pace() {
    let (mut life, mut holder) = (Life::start(1, 0), Holder::default());
    assert_eq!(life.exchange(0, &mut holder), None);
    life.send(0, &mut Holder::default());
    for now in [10_000, 12_000, 20_000, 30_000] {
        life.lag = now / 2;
        assert_eq!(life.exchange(now, &mut holder), None, "at {now}");
    }
    life.lag = 32_000 / 2 + 1500;
    assert_eq!(life.exchange(32_000, &mut holder), Some(Evidence::LostTime));
}

/// Bug 850.
#[test]
fn a_cookie_that_reached_the_next_node_at_an_address_is_no_evidence() {
    let (mut life, mut dead, mut next) = (Life::start(1, 0), Holder::default(), Holder::default());
    (1..5).for_each(|millis| assert_eq!(life.exchange(millis, &mut dead), None));
    life.send(5, &mut next);
    assert_eq!(life.issuer.judge(at(6), NodeId(2), next.show(at(6))), None);
}
