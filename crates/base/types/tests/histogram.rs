//! A histogram against the durations themselves.

use std::time::Duration;

use parvol_types::Histogram;

fn of(durations: impl IntoIterator<Item = Duration>) -> Histogram {
    let mut histogram = Histogram::default();
    durations.into_iter().for_each(|took| histogram.record(took));
    histogram
}

fn spread() -> Vec<Duration> {
    (0..1400).map(|step| Duration::from_micros(16).mul_f64(1.01f64.powi(step))).collect()
}

#[test]
fn a_quantile_is_within_a_quarter_of_a_lone_duration_and_much_nearer_among_many() {
    for took in spread() {
        let ratio = of([took]).quantile(0.99).unwrap().div_duration_f64(took);
        assert!((0.99..=1.25).contains(&ratio), "{took:?} came out {ratio} times as long");
    }
    let ratio = of(spread()).quantile(0.99).unwrap().div_duration_f64(spread()[1386]);
    assert!((0.97..=1.03).contains(&ratio), "{ratio}");
    assert_eq!(Histogram::default().quantile(0.99), None);
}

#[test]
fn each_doubling_counts_exactly_what_ended_in_it() {
    let durations = [spread(), vec![Duration::ZERO, Duration::from_micros(32), Duration::MAX]].concat();
    let mut total = 0;
    for (end, count) in of(durations.clone()).by_doubling() {
        total += count as usize;
        assert_eq!(total, durations.iter().filter(|took| end.is_none_or(|end| **took < end)).count());
    }
    assert_eq!(total, durations.len());
}

#[test]
fn a_difference_undoes_a_sum() {
    let (early, late) = (of(spread()[..500].to_vec()), of(spread()[500..].to_vec()));
    let mut both = early.clone();
    both.add(&late);
    assert_eq!(both, of(spread()));
    assert_eq!(both.since(&early), late);
}
