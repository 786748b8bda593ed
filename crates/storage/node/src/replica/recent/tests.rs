use parvol_types::Epoch;
use parvol_types::request::CrossChunkId;

use super::*;

const HERE: Range = Range::new(0, 4096);
const ELSEWHERE: Range = Range::new(4096, 4096);
const NOW: Time = Time { nanos: 0 };

fn command(seq: u64, op: Op) -> Command {
    let (epoch, after) = (Epoch::new(1), Default::default());
    Command { epoch, seq: Seq(seq), after, op, fingerprint: Fingerprint(seq) }
}

fn leader() -> (RecentAccesses, Tick) {
    let mut recent = RecentAccesses::default();
    let tick = recent.tick_in(Term(1));
    (recent, tick)
}

fn heard(heard: Tick) -> Freshness {
    Freshness { heard, ..Freshness::default() }
}

fn flood(recent: &mut RecentAccesses) {
    (0..2 * MOST_ACCESSES).for_each(|_| _ = recent.note_read(NOW, ELSEWHERE));
    assert_eq!(recent.accesses.len(), MOST_ACCESSES);
}

#[test]
fn a_change_that_another_has_overtaken_is_refused_whatever_its_number() {
    let id = CrossChunkId { epoch: Epoch::new(1), seq: Seq(1) };
    let ops = [Op::Write(HERE), Op::Zero(HERE), Op::Prepare(id, HERE), Op::Decide(id, HERE)];
    for (first, late) in ops.into_iter().flat_map(|first| ops.map(|late| (first, late))) {
        for seq in [1, 3] {
            let (mut recent, before) = leader();
            let after = recent.note_command(NOW, &command(2, first));
            let commute = first == Op::Zero(HERE) && late == first;
            assert_eq!(recent.check(&command(seq, late), &mut heard(before)), commute);
            assert!(recent.check(&command(seq, late), &mut heard(after)));
            assert!(recent.check(&command(seq, Op::Write(ELSEWHERE)), &mut heard(before)));
        }
    }
}

#[test]
fn a_predecessor_counts_by_its_fingerprint() {
    let (mut recent, before) = leader();
    recent.note_command(NOW, &command(1, Op::Write(HERE)));
    for (named, is_fresh) in [(1, true), (7, false)] {
        let mut freshness =
            Freshness { heard: before, predecessors: [Fingerprint(named)][..].into(), machine: None };
        assert_eq!(recent.check(&command(2, Op::Write(HERE)), &mut freshness), is_fresh);
    }
}

#[test]
fn only_a_tick_that_this_leader_has_reached_counts() {
    let (mut recent, old) = leader();
    let new = recent.tick_in(Term(2));
    for (tick, is_fresh) in [(old, false), (Tick { count: u64::MAX, ..new }, false), (new, true)] {
        assert_eq!(recent.check(&command(1, Op::Write(HERE)), &mut heard(tick)), is_fresh);
    }
}

#[test]
fn a_slow_command_is_refused_once_and_a_forgotten_one_for_ever() {
    let (mut recent, before) = leader();
    let write = command(1, Op::Write(HERE));
    flood(&mut recent);
    assert!(!recent.check(&write, &mut heard(before)));
    let refused_at = recent.tick;
    (2..1000).for_each(|seq| assert!(!recent.check(&command(seq, write.op), &mut heard(before))));
    assert_eq!(recent.watches.len(), MOST_WATCHES);
    flood(&mut recent);
    assert!(recent.check(&write, &mut heard(refused_at)));

    recent.note_read(NOW, HERE);
    flood(&mut recent);
    assert!(!recent.check(&write, &mut heard(refused_at)));
}

#[test]
fn an_idle_leader_gives_back_its_memory_and_still_tells_old_from_new() {
    let (mut recent, before) = leader();
    recent.note_read(NOW, HERE);
    let last = (0..100).map(|_| recent.note_read(NOW, ELSEWHERE)).max().unwrap();
    recent.shrink_if_idle(recent.deadline().unwrap());
    assert_eq!((recent.accesses.capacity(), recent.deadline()), (IDLE_ACCESSES, None));
    assert!(recent.check(&command(1, Op::Write(HERE)), &mut heard(last)));
    assert!(!recent.check(&command(1, Op::Write(HERE)), &mut heard(before)));
}
