use std::process::Command;

use clap::ValueEnum;

use super::*;
use crate::verify::Contents;
use crate::workload::{Workload, log_offset};

const SIZE_BYTES: u64 = 4 << 20;
const TRACE: &str = "# comment\nL 100000 2049 3 1\nD 50000 6140 16 2\nL 50000 2051 2 1\n";

#[test]
fn a_trace_is_fitted_to_the_target_and_repeated() {
    let [log, others] = trace::parse(TRACE, SIZE_BYTES).unwrap();
    let write = |millis, offset, len, depth| Write { due: Duration::from_millis(millis), offset, len, depth };
    let (length, start) = (Duration::from_millis(350), log_offset(SIZE_BYTES));
    let appends = [
        write(100, start + 512, 1536, 1),
        write(200, start + 1536, 1024, 1),
        write(300, start + 512, 1536, 1),
    ];
    assert_eq!(log.part(Duration::ZERO, length), appends);
    assert_eq!(others.part(Duration::ZERO, length), [write(150, start - 8192, 8192, 2)]);
    assert_eq!(log.part(Duration::from_millis(150), length / 3), [write(50, start + 1536, 1024, 1)]);
}

#[test]
fn the_recorded_logs_have_one_write_in_flight() {
    let traces: Vec<_> = Workload::value_variants().iter().filter_map(|workload| workload.trace()).collect();
    let depth = |trace: &&str| trace::parse(trace, 4 << 30).unwrap()[0].greatest_depth();
    assert_eq!(traces.iter().map(depth).collect::<Vec<_>>(), [1, 1]);
}

#[test]
fn a_file_holds_what_was_replayed_and_not_what_an_earlier_run_wrote() {
    let file = tempfile::NamedTempFile::new_in("/dev/shm").unwrap();
    file.as_file().set_len(SIZE_BYTES).unwrap();
    let (mut replay, to) = (Replay::new(TRACE, SIZE_BYTES).unwrap(), Destination::File(file.path().into()));
    let check = |issued: &Issued| {
        let mut contents = Contents::unknown(SIZE_BYTES);
        contents.expect_zeroes();
        contents.check(Command::new("cat").arg(file.path()), issued)
    };
    let turn = Turn { number: 0, ramp: Duration::ZERO, length: Duration::from_secs(1) };
    let samples = replay.take_turn(&to, turn).unwrap();
    assert_eq!(
        Vec::from_iter(samples.iter().map(|it| it.figures(1).unwrap().offered_per_second)),
        [Some(9), Some(5)]
    );
    check(&replay.issued).unwrap();

    let earlier = std::mem::take(&mut replay.issued);
    replay.take_turn(&to, turn).unwrap();
    assert!(check(&earlier).is_err());
    check(&earlier.followed_by(replay.issued)).unwrap();
}
