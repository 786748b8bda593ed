//! The checker rejects each kind of wrong history, and accepts its nearest right one.

use parvol_client::{Failure, Reply, Request};
use parvol_sim::{History, Turn, Violation, WriteId, fill};
use parvol_types::limits::SECTOR_BYTES;
use parvol_types::{Epoch, Range, SnapshotId, VolumeId};

const VOLUME: VolumeId = VolumeId(1);
/// The last sector of one chunk and the first of the next.
const BOTH: Range = Range::new(7 * SECTOR_BYTES, 2 * SECTOR_BYTES);
const ZEROES: Option<WriteId> = None;

struct Owner {
    history: History,
    epoch: Epoch,
}

impl Owner {
    fn new() -> Self {
        Self { history: History::new(VOLUME, 8 * SECTOR_BYTES), epoch: Epoch::new(1) }
    }

    fn take_over(&mut self) {
        self.epoch = self.epoch.next();
        self.history.owned(self.epoch);
    }

    fn issue(&mut self, epoch: Epoch) -> (Turn, Option<WriteId>) {
        let id = self.history.next_write();
        let write = Request::Write { offset: BOTH.offset, data: fill(VOLUME, id, BOTH) };
        (self.history.issue(epoch, &write), Some(id))
    }

    fn write(&mut self) -> Option<WriteId> {
        let (turn, id) = self.issue(self.epoch);
        self.history.answer(turn, &Ok(Reply::Done)).unwrap();
        id
    }

    fn read(&mut self, shown: [Option<WriteId>; 2]) -> Result<(), Violation> {
        let turn = self.history.issue(self.epoch, &Request::Read(BOTH));
        self.history.answer(turn, &Ok(data(shown)))
    }
}

fn data(shown: [Option<WriteId>; 2]) -> Reply {
    let sector = |(offset, write): (u64, Option<WriteId>)| match write {
        Some(write) => fill(VOLUME, write, Range::new(offset, SECTOR_BYTES)).to_vec(),
        None => vec![0; SECTOR_BYTES as usize],
    };
    let offsets = [BOTH.offset, BOTH.offset + SECTOR_BYTES];
    Reply::Data(offsets.into_iter().zip(shown).flat_map(sector).collect())
}

#[test]
fn a_stale_read_and_a_lost_write() {
    let mut owner = Owner::new();
    let (old, new) = (owner.write(), owner.write());
    assert_eq!(owner.read([new, new]), Ok(()));
    assert!(matches!(owner.read([old, old]), Err(Violation::Missed { .. })));
    assert!(matches!(owner.read([ZEROES, ZEROES]), Err(Violation::Missed { .. })));
}

#[test]
fn a_torn_write() {
    let mut owner = Owner::new();
    let (old, (_, new)) = (owner.write(), owner.issue(Epoch::new(1)));
    owner.take_over();
    assert!(owner.read([new, old]).is_err());
}

#[test]
fn overlaps_in_the_order_of_their_answers() {
    let mut owner = Owner::new();
    let (turn, first) = owner.issue(Epoch::new(1));
    owner.write();
    owner.history.answer(turn, &Ok(Reply::Done)).unwrap();
    assert!(matches!(owner.read([first, first]), Err(Violation::Missed { .. })));
}

#[test]
fn an_unanswered_write_may_land_or_vanish_but_not_both() {
    for lands in [true, false] {
        let mut owner = Owner::new();
        let (old, (_, new)) = (owner.write(), owner.issue(Epoch::new(1)));
        owner.take_over();
        let (first, then) = if lands { (new, old) } else { (old, new) };
        assert_eq!(owner.read([first, first]), Ok(()));
        assert!(owner.read([then, then]).is_err());
    }
}

#[test]
fn an_answer_that_the_next_owner_has_disproved() {
    let mut owner = Owner::new();
    let (turn, _) = owner.issue(Epoch::new(1));
    owner.take_over();
    assert_eq!(owner.read([ZEROES, ZEROES]), Ok(()));
    assert!(matches!(owner.history.answer(turn, &Ok(Reply::Done)), Err(Violation::Flipped { .. })));
}

#[test]
fn a_refused_write_that_landed() {
    let mut owner = Owner::new();
    let (turn, refused) = owner.issue(Epoch::new(1));
    owner.take_over();
    owner.history.answer(turn, &Err(Failure::Fenced { certain: true })).unwrap();
    assert!(matches!(owner.read([refused, refused]), Err(Violation::Flipped { .. })));
}

#[test]
fn a_request_that_is_blocked_without_a_waiting_trim_across_a_border() {
    let blocked = |owner: &Owner, turn, certain| {
        owner.history.clone().answer(turn, &Err(Failure::Blocked { certain })).is_ok()
    };
    let issue = |owner: &mut Owner, request| owner.history.issue(owner.epoch, &request);
    let mut owner = Owner::new();
    let free_trim = issue(&mut owner, Request::Zero(BOTH));
    assert!(!blocked(&owner, free_trim, true));

    let (write, _) = owner.issue(owner.epoch);
    let read = issue(&mut owner, Request::Read(BOTH));
    let trim_of_one_chunk = issue(&mut owner, Request::Zero(Range::new(BOTH.offset, SECTOR_BYTES)));
    for turn in [write, read, trim_of_one_chunk] {
        assert!(!blocked(&owner, turn, true) && !blocked(&owner, turn, false), "{turn}");
    }

    let trim = issue(&mut owner, Request::Zero(BOTH));
    assert!(blocked(&owner, trim, true) && !blocked(&owner, trim, false));
    assert!(blocked(&owner, write, false) && !blocked(&owner, write, true));
    assert!(!blocked(&owner, read, false));
}

#[test]
fn an_old_owner_that_is_served_after_a_takeover() {
    let mut owner = Owner::new();
    owner.take_over();
    let (write, late) = owner.issue(Epoch::new(1));
    assert_eq!(owner.history.answer(write, &Ok(Reply::Done)), Err(Violation::Unfenced(write)));
    assert!(matches!(owner.read([late, late]), Err(Violation::Flipped { .. })));
    let read = owner.history.issue(Epoch::new(1), &Request::Read(BOTH));
    assert_eq!(owner.history.answer(read, &Ok(data([ZEROES, ZEROES]))), Err(Violation::Unfenced(read)));
}

#[test]
fn a_trim_is_atomic_across_a_border_and_stays_once_seen() {
    let undecided = || {
        let mut owner = Owner::new();
        let old = owner.write();
        owner.history.issue(Epoch::new(1), &Request::Zero(BOTH));
        owner.take_over();
        (owner, old)
    };
    let (mut owner, old) = undecided();
    assert!(owner.read([ZEROES, old]).is_err());
    for [first, then] in [[ZEROES, old], [old, ZEROES]] {
        let (mut owner, _) = undecided();
        assert_eq!(owner.read([first, first]), Ok(()));
        assert!(owner.read([then, then]).is_err());
    }
}

#[test]
fn bytes_from_another_place_or_a_later_write() {
    let mut owner = Owner::new();
    let write = owner.write().unwrap();
    let read = owner.history.issue(Epoch::new(1), &Request::Read(BOTH));
    let misplaced = Reply::Data(fill(VOLUME, write, Range::new(0, BOTH.len)));
    assert!(matches!(owner.history.answer(read, &Ok(misplaced)), Err(Violation::Garbage { .. })));

    let mut owner = Owner::new();
    let (read, later) = (owner.history.issue(Epoch::new(1), &Request::Read(BOTH)), owner.write());
    assert!(matches!(
        owner.history.answer(read, &Ok(data([later, later]))),
        Err(Violation::Premature { .. })
    ));
}

#[test]
fn block_status_that_hides_data() {
    let mut owner = Owner::new();
    owner.write();
    let turn = owner.history.issue(Epoch::new(1), &Request::Extents(BOTH));
    let status = |written| Ok(Reply::Extents { written, through: BOTH.end() });
    assert_eq!(owner.history.answer(turn, &status(vec![BOTH])), Ok(()));
    assert!(matches!(owner.history.answer(turn, &status(vec![])), Err(Violation::Missed { .. })));
}

#[test]
fn a_restored_write_may_land_after_a_later_one_only_if_it_had_not_been_seen() {
    for was_seen in [false, true] {
        let mut owner = Owner::new();
        let (turn, restored) = owner.issue(owner.epoch);
        if was_seen {
            owner.read([restored; 2]).unwrap();
        }
        owner.write();
        owner.history.repeat(turn);
        assert_eq!(owner.read([restored; 2]).is_err(), was_seen);
    }
}

#[test]
fn a_restored_write_that_is_acknowledged_must_be_there_and_whole() {
    for first_answer in [false, true].map(|certain| Err(Failure::TimedOut { certain })) {
        for sectors in 0..=2 {
            let mut owner = Owner::new();
            let (turn, restored) = owner.issue(owner.epoch);
            owner.history.answer(turn, &first_answer).unwrap();
            let repeat = owner.history.repeat(turn);
            owner.history.answer_again(turn, repeat, &Ok(Reply::Done)).unwrap();
            assert_eq!(owner.read([0, 1].map(|at| restored.filter(|_| at < sectors))).is_ok(), sectors == 2);
        }
    }
}

#[test]
fn a_write_that_a_reader_has_seen_never_vanishes() {
    for was_seen in [false, true] {
        let mut owner = Owner::new();
        let (_, unanswered) = owner.issue(owner.epoch);
        let mut read_beside = |shown| {
            let read = owner.history.begin_live_read(BOTH);
            owner.history.end_live_read(read, &data([shown; 2]))
        };
        read_beside(unanswered.filter(|_| was_seen)).unwrap();
        assert_eq!(read_beside(ZEROES).is_err(), was_seen);
        owner.take_over();
        assert_eq!(owner.read([ZEROES; 2]).is_err(), was_seen);
    }
}

#[test]
fn a_list_of_changes_that_leaves_out_a_write_or_a_trim() {
    let (mut owner, ids) = (Owner::new(), [1, 2, 3].map(SnapshotId));
    owner.history.cut(owner.epoch, ids[0], true);
    owner.write();
    owner.history.cut(owner.epoch, ids[1], true);
    let trim = owner.history.issue(owner.epoch, &Request::Zero(BOTH));
    owner.history.answer(trim, &Ok(Reply::Done)).unwrap();
    owner.history.cut(owner.epoch, ids[2], true);
    for pair in [[ids[0], ids[1]], [ids[1], ids[2]]] {
        assert_eq!(owner.history.check_changes(pair, BOTH, &[BOTH]), Ok(()));
        let in_part = owner.history.check_changes(pair, BOTH, &[Range::new(BOTH.offset, SECTOR_BYTES)]);
        assert!(matches!(in_part, Err(Violation::UnlistedChange { .. })));
    }
    assert_eq!(owner.history.check_changes([ids[0], ids[2]], BOTH, &[]), Ok(()));
}
