//! A candidate gives way to a voter that is ahead of it, unless that one has given way itself (bug 475) or is stalled
//! (bug 410).

use parvol_consensus::{Identity, Receipts};
use parvol_types::control::Target;
use parvol_types::{Epoch, Seq};

use crate::stage::{A, B, C, Stage, id};

/// B has the first of A's two answered writes, and C the second.
fn with_a_write_on_each_follower() -> Stage {
    let mut stage = Stage::new();
    stage.call_rolls();
    stage.calm();
    for (seq, follower) in [(1, B), (2, C)] {
        stage.write(A, seq);
        stage.run_among(&[A, follower]);
    }
    assert_eq!(stage.answered, [1, 2]);
    stage
}

#[test]
fn two_followers_that_have_everything_between_them_take_over() {
    let mut stage = with_a_write_on_each_follower();
    stage.group(A).withdraw();
    stage.run_if(|letter| letter.from != A || letter.message.entry().is_none());
    assert_eq!(stage.leader(), Some(B));
    assert!(stage.has_applied(B, 1) && stage.has_applied(B, 2));
}

/// A has answered a write with C's help, and C has been restored with its memory.
fn with_a_forgotten_write() -> Stage {
    let mut stage = Stage::new();
    stage.call_rolls();
    stage.calm();
    let snapshot = (stage.group(C).clone(), stage.replicas[C].disk.clone());
    stage.write(A, 1);
    stage.run_among(&[A, C]);
    assert_eq!(stage.answered, [1]);
    (stage.replicas[C].group, stage.replicas[C].disk) = snapshot;
    stage
}

#[test]
fn they_still_wait_if_one_has_forgotten_an_answered_write() {
    let mut stage = with_a_forgotten_write();
    stage.group(A).withdraw();
    stage.run();
    assert_eq!(stage.leader(), None);
    stage.calm();
    let leader = stage.leader().expect("A stands again");
    assert!(stage.has_applied(leader, 1));
}

fn elect_beside_a_stalled_leader(stage: &mut Stage) {
    stage.stall(A);
    [B, C].into_iter().for_each(|who| stage.group(who).handle_disconnect(id(A).node));
    [B, C].into_iter().for_each(|who| _ = stage.time_out(who));
    stage.run();
}

#[test]
fn two_such_followers_take_over_from_a_stalled_leader() {
    let mut stage = with_a_write_on_each_follower();
    elect_beside_a_stalled_leader(&mut stage);
    assert!(stage.group(B).is_serving() && stage.has_applied(B, 1) && stage.has_applied(B, 2));
}

#[test]
fn they_still_wait_for_a_stalled_leader_that_alone_has_an_answered_write() {
    let mut stage = with_a_forgotten_write();
    let term = stage.group(B).term();
    elect_beside_a_stalled_leader(&mut stage);
    assert!(stage.group(B).term() > term && !stage.group(B).is_leader() && !stage.group(C).is_leader());
}

/// Bug 570. Only C has an entry, behind a hole. Its vote comes first, and no timer of the candidacy runs out.
#[test]
fn a_candidate_does_without_the_entries_of_a_stalled_voter() {
    let mut stage = Stage::new();
    stage.replicas[A].slow_disk = true;
    stage.write(A, 1);
    stage.run_among(&[A]);
    stage.write(A, 2);
    stage.run_among(&[A, C]);
    stage.restart(A);
    stage.stall(C);
    (stage.replicas[B].slow_disk, stage.replicas[C].slow_disk) = (true, false);
    stage.group(A).wake();
    assert!(!stage.run_if(|letter| letter.message.entry().is_none()).is_empty(), "C has not voted");
    stage.replicas[B].slow_disk = false;
    stage.run();
    assert!(stage.group(A).is_serving() && !stage.has_applied(A, 2));
}

/// A has answered write 2 with C's help, and has then forgotten it. C has it behind a hole, so it would vote for A.
fn forget_a_write_behind_a_hole(stage: &mut Stage) {
    let image = stage.replicas[A].disk.clone();
    stage.write(A, 1);
    stage.run_among(&[A]);
    stage.write(A, 2);
    stage.run_among(&[A, C]);
    assert_eq!(stage.answered, [2]);
    stage.replicas[A].disk = image;
    stage.stall(C);
    stage.replicas[C].slow_disk = false;
}

/// A stands. C votes before B does, and its entry comes last.
fn assert_waits_for_the_stalled_voters_entry(mut stage: Stage) {
    stage.replicas[B].slow_disk = true;
    stage.group(A).wake();
    let entries = stage.run_if(|letter| letter.message.entry().is_none());
    assert!(!entries.is_empty(), "C has not voted");
    stage.replicas[B].slow_disk = false;
    stage.run();
    assert!(!stage.group(A).is_leader());
    stage.in_flight.extend(entries);
    stage.run();
    assert!(stage.group(A).is_leader());
    stage.end_stall();
    stage.calm();
    assert!(stage.has_applied(A, 2));
}

#[test]
fn it_waits_for_that_voter_if_the_roll_call_shows_an_answered_write() {
    let mut stage = Stage::new();
    stage.call_rolls();
    stage.calm();
    forget_a_write_behind_a_hole(&mut stage);
    stage.restart(A);
    assert_waits_for_the_stalled_voters_entry(stage);
}

/// No roll is called.
#[test]
fn an_untrusted_candidate_waits_for_that_voter_even_if_the_owner_vouches() {
    for is_vouched in [false, true] {
        let mut stage = Stage::new();
        let mut receipts = Receipts::default();
        forget_a_write_behind_a_hole(&mut stage);
        assert!(receipts.accept(stage.group(A).term()));
        receipts.acknowledge(Seq(2));
        stage.lose_power(A);
        if is_vouched {
            let target = Target { generation: 0, voters: [A, B, C].map(id).into() };
            let known_to = || vec![id(A).node, id(B).node];
            let identities =
                [A, B].map(|who| Identity { known_to: known_to(), ..stage.group(who).identity() });
            let vouch = receipts.vouch(Epoch::new(1), &identities, &target, &[]).unwrap();
            [A, B].into_iter().for_each(|who| stage.group(who).vouch(vouch.clone()).unwrap());
        }
        assert_waits_for_the_stalled_voters_entry(stage);
    }
}
