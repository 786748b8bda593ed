use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use super::*;

const LOG_START: u64 = 1 << 40;

struct Writer {
    classifier: Classifier,
    now: Time,
    next: u64,
    rng: ChaCha8Rng,
}

impl Writer {
    fn new() -> Self {
        let now = Time::default() + Duration::from_secs(10);
        Self { classifier: Classifier::new(), now, next: 0, rng: ChaCha8Rng::seed_from_u64(1) }
    }

    /// Whether a write is urgent, given whether all earlier ones are answered. Each takes 50 µs.
    fn write(&mut self, offset: u64, len: u64, has_waited: bool) -> bool {
        (self.now, self.next) = (self.now + Duration::from_micros(50), self.next + 1);
        let class =
            self.classifier.classify(self.now, RequestId(self.next), Range::new(offset, len), |_| has_waited);
        class == TrafficClass::Urgent
    }

    /// How many of so many random pages within 1 GiB are urgent.
    fn pages(&mut self, count: usize, len: u64) -> usize {
        let offsets: Vec<u64> =
            (0..count).map(|_| self.rng.random_range(0..1024 * MIB / len) * len).collect();
        offsets.into_iter().filter(|&offset| self.write(offset, len, true)).count()
    }
}

#[test]
fn a_log_that_rewrites_its_last_page_is_told_from_pages_of_the_same_size() {
    let (mut writer, mut position) = (Writer::new(), LOG_START);
    let (mut urgent_appends, mut urgent_pages) = (0, 0);
    for append in 0..2000 {
        let start = position / (8 * KIB) * (8 * KIB);
        position += writer.rng.random_range(100..6000);
        let is_urgent = writer.write(start, position.next_multiple_of(8 * KIB) - start, true);
        let pages = writer.pages(20, 8 * KIB);
        if append >= 100 {
            (urgent_appends, urgent_pages) = (urgent_appends + usize::from(is_urgent), urgent_pages + pages);
        }
    }
    assert_eq!((urgent_appends, urgent_pages), (1900, 0));
}

#[test]
fn a_large_group_commit_is_urgent_also_when_it_comes_in_parts() {
    let mut writer = Writer::new();
    let mut offsets = (LOG_START..).step_by(64 * KIB as usize);
    let mut append = |has_waited| writer.write(offsets.next().unwrap(), 64 * KIB, has_waited);
    assert_eq!([true; 5].map(&mut append), [false, false, false, true, true]);
    assert_eq!([true, false, false, true].map(&mut append), [true; 4]);
}

#[test]
fn a_log_that_moves_to_another_file_is_recognised_at_its_second_write() {
    let mut writer = Writer::new();
    let mut append = |file: u64, block: u64| {
        writer.pages(20, 16 * KIB);
        writer.write(file * LOG_START + block * 32 * KIB, 32 * KIB, true)
    };
    (0..20).for_each(|block| _ = append(1, block));
    assert_eq!([0, 1, 2].map(|block| append(2, block)), [false, true, true]);
}

#[test]
fn a_log_that_starts_again_in_a_fragmented_file_is_urgent_in_every_extent() {
    let mut writer = Writer::new();
    // Four extents of 512 KiB. It ends in the middle of the last, as a log does that is reset after a checkpoint.
    let mut urgent_in_a_pass = || {
        let append = |&block: &u64| {
            writer.pages(19, 16 * KIB);
            writer.write((1 + block / 128) * LOG_START + block % 128 * 4 * KIB, 4 * KIB, true)
        };
        (0..448).filter(append).count()
    };
    assert_eq!([(); 3].map(|()| urgent_in_a_pass()), [448; 3]);
}

#[test]
fn pages_just_before_a_log_do_not_disturb_it() {
    let mut writer = Writer::new();
    let mut append = |block: u64| {
        writer.write(LOG_START - 16 * KIB, 16 * KIB, false);
        writer.write(LOG_START + 16 * KIB + block * 32 * KIB, 32 * KIB, true)
    };
    assert_eq!((0..100).filter(|&block| append(block)).count(), 97);
}

#[test]
fn sequential_writes_that_do_not_wait_are_bulk() {
    let mut writer = Writer::new();
    assert!((0..1000).all(|page| !writer.write(page * 16 * KIB, 16 * KIB, page % 8 == 0)));
}

/// How many of 10,000 appends of 4 to 60 KiB are urgent, if none waits and each follows so many pages.
fn urgent_uneven_appends(pages: usize) -> usize {
    let (mut writer, mut end) = (Writer::new(), LOG_START);
    let is_urgent = |_: &u32| {
        writer.pages(pages, 16 * KIB);
        let len = writer.rng.random_range(1..16) * 4 * KIB;
        end += len;
        writer.write(end - len, len, false)
    };
    (0..10_000).filter(is_urgent).count()
}

#[test]
fn a_log_with_many_writes_in_flight_is_known_by_their_uneven_lengths() {
    let urgent = urgent_uneven_appends(3);
    assert!(urgent >= 9_990, "{urgent}");
}

#[test]
fn of_a_flood_of_uneven_appends_only_the_small_ones_stay_urgent() {
    let urgent = urgent_uneven_appends(0);
    assert!(urgent < 3_000, "{urgent}");
}

#[test]
fn a_log_that_is_striped_over_several_files_is_urgent_in_each() {
    for files in [2, 8] {
        let mut writer = Writer::new();
        let mut append = |number: u64| {
            writer.pages(5, 16 * KIB);
            writer.write((1 + number % files) * LOG_START + number / files * 16 * KIB, 16 * KIB, true)
        };
        (0..100).for_each(|number| _ = append(number));
        assert!((100..1000).all(append), "{files} files");
    }
}

#[test]
fn a_file_that_is_copied_one_write_at_a_time_soon_becomes_bulk() {
    let mut writer = Writer::new();
    let urgent: Vec<u64> = (0..10_000).filter(|at| writer.write(at * 128 * KIB, 128 * KIB, true)).collect();
    assert!(urgent.last() < Some(&200), "{urgent:?}");
}

#[test]
fn small_writes_are_urgent_while_no_log_needs_the_way() {
    let mut writer = Writer::new();
    assert_eq!(writer.pages(10_000, 4 * KIB), 10_000);
    assert_eq!(writer.pages(10_000, 16 * KIB), 0);
    (0..10).for_each(|block| _ = writer.write(LOG_START + block * 4 * KIB, 4 * KIB, true));
    assert!(writer.pages(10_000, 4 * KIB) < 30);
    writer.now = writer.now + LOG_IDLE_AFTER;
    assert_eq!(writer.pages(10_000, 4 * KIB), 10_000);
}

#[test]
fn a_hot_page_does_not_stay_a_log() {
    let mut writer = Writer::new();
    (0..4).for_each(|page| _ = writer.write(page * 16 * KIB, 16 * KIB, true));
    let urgent = (0..1000).filter(|_| writer.write(3 * 16 * KIB, 16 * KIB, true)).count();
    assert_eq!(urgent, usize::from(MOST_REWRITES));
}

#[test]
fn hot_pages_that_are_neighbours_are_seldom_urgent() {
    let mut writer = Writer::new();
    // The chance of a page falls with its number, as in a Zipf distribution.
    let pages: Vec<u64> =
        (0..100_000).map(|_| 2f64.powf(writer.rng.random_range(0.0..16.0)) as u64).collect();
    let urgent = pages.into_iter().filter(|page| writer.write(page * 16 * KIB, 16 * KIB, true)).count();
    assert!(urgent < 1000, "{urgent}");
}
