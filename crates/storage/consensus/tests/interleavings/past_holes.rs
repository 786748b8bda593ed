//! An entry that a chunk state shows past a hole is no repeat, although its command is done (bug 361).

use parvol_consensus::{Body, V3, V4};
use parvol_types::Index;

use crate::stage::{A, B, C, Disk, Stage, id};

/// These replicas have slot 1, and only A has slot 2. A and `holder` have slots 3 and 4, and have applied slot 3.
fn with_a_hole(first: &[usize], holder: usize) -> Stage {
    let mut stage = Stage::new();
    for (seq, among) in (1..).zip([first, &[A], &[A, holder], &[A, holder]]) {
        stage.write(A, seq);
        stage.run_among(among);
    }
    stage
}

fn assert_b_is_elected_without_a(mut stage: Stage) {
    assert!(stage.has_applied(B, 3) && !stage.group(B).applied().contains(Index(3)));
    stage.stop(A);
    stage.group(B).wake();
    stage.time_out(B);
    stage.calm();
    assert_eq!(stage.leader(), Some(B));
    assert_eq!([1, 2, 3, 4].map(|seq| stage.has_applied(B, seq)), [true, false, true, true]);
    assert_eq!(stage.answered.iter().filter(|&&seq| seq == 3).count(), 2, "each leader applies it");
}

#[test]
fn an_election_keeps_it_after_a_restart_or_an_upgrade() {
    for rewrite in [Disk::rewrite_as::<V4>, Disk::rewrite_as::<V3>] {
        let mut stage = with_a_hole(&[A, B, C], B);
        stage.group(B).compact();
        stage.run_among(&[B]);
        rewrite(&mut stage.replicas[B].disk);
        stage.restart(B);
        assert_b_is_elected_without_a(stage);
    }
}

#[test]
fn an_election_keeps_it_after_a_resync() {
    let mut stage = with_a_hole(&[A, C], C);
    let (term, checkpoint) = (stage.group(A).term(), stage.group(A).checkpoint());
    assert!(stage.group(B).begin_resync(id(A), term, Index(0), checkpoint.index));
    assert!(stage.group(B).finish_resync(checkpoint));
    assert_b_is_elected_without_a(stage);
}

/// Bug 574. Joining a term makes B count slot 2 as stored, since it is applied. A resync then takes that back.
#[test]
fn it_is_not_acknowledged_before_it_is_synced_although_a_resync_begins() {
    let mut stage = Stage::new();
    stage.replicas[B].slow_disk = true;
    for (seq, among) in (1..).zip([&[A][..], &[A, B, C], &[A, B, C]]) {
        stage.write(A, seq);
        stage.run_among(among);
    }
    stage.restart(A);
    stage.group(A).wake();
    // B gets the new term history and slot 1, and never hears that this slot is committed.
    stage.run_if(|letter| {
        letter.to != B || matches!(letter.message.body, Body::NewTerm(_) | Body::Append(..))
    });
    assert!(stage.group(B).applied().contains(Index(2)) && !stage.has_applied(B, 1));

    let (term, checkpoint) = (stage.group(A).term(), stage.group(A).checkpoint());
    assert!(stage.group(B).begin_resync(id(A), term, Index(0), checkpoint.index));
    stage.group(B).check_invariants();
    let acknowledges = |stage: &mut Stage| {
        let sent = stage.run_if(|letter| letter.from != B);
        sent.iter()
            .any(|letter| matches!(&letter.message.body, Body::Ack(ack) if ack.stored.contains(Index(2))))
    };
    assert!(!acknowledges(&mut stage));
    stage.replicas[B].slow_disk = false;
    assert!(acknowledges(&mut stage));
}
