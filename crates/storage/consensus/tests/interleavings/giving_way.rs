//! A candidate gives way to a voter that is ahead of it, unless that one has given way itself (bug 475).

use crate::stage::{A, B, C, Stage};

/// A gives up the lead, and cannot send any entry. B has the first of its two answered writes, and C the second.
fn after_a_has_withdrawn() -> Stage {
    let mut stage = Stage::new();
    stage.call_rolls();
    stage.calm();
    for (seq, follower) in [(1, B), (2, C)] {
        stage.write(A, seq);
        stage.run_among(&[A, follower]);
    }
    assert_eq!(stage.answered, [1, 2]);
    stage.group(A).withdraw();
    stage
}

#[test]
fn two_followers_that_have_everything_between_them_take_over() {
    let mut stage = after_a_has_withdrawn();
    stage.run_if(|letter| letter.from != A || letter.message.entry().is_none());
    assert_eq!(stage.leader(), Some(B));
    assert!(stage.has_applied(B, 1) && stage.has_applied(B, 2));
}

#[test]
fn they_still_wait_if_one_has_forgotten_an_answered_write() {
    let mut stage = Stage::new();
    stage.call_rolls();
    stage.calm();
    let snapshot = (stage.group(C).clone(), stage.replicas[C].disk.clone());
    stage.write(A, 1);
    stage.run_among(&[A, C]);
    assert_eq!(stage.answered, [1]);
    (stage.replicas[C].group, stage.replicas[C].disk) = snapshot;
    stage.group(A).withdraw();
    stage.run();
    assert_eq!(stage.leader(), None);
    stage.calm();
    let leader = stage.leader().expect("A stands again");
    assert!(stage.has_applied(leader, 1));
}
