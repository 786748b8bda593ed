//! Rare interleavings, played by hand. Each once lost a write, misordered one, or stalled a group.

mod giving_way;
mod past_holes;
mod salvage;
mod stage;
mod vouching;

use parvol_consensus::{Action, Admission, Body};
use parvol_types::control::Target;
use parvol_types::request::{CrossChunkId, Decision, Op, RequestError};
use parvol_types::{Epoch, Seq};

use crate::stage::{A, B, C, D, Letter, Stage, id, sector};

fn is_promotion(letter: &Letter) -> bool {
    let action = letter.message.entry().map(|entry| &entry.action);
    matches!(action, Some(Action::Members(members)) if members.voters.len() == 4)
}

fn is_pre_vote(letter: &Letter) -> bool {
    matches!(letter.message.body, Body::PreVote(_) | Body::PreVoteReply { .. })
}

#[test]
fn an_untrusted_replica_that_wins_may_have_voted_for_a_candidate_that_it_does_not_know() {
    let mut stage = Stage::new();
    stage.replace_c(A);
    let learning = stage.run_if(|letter| letter.to != D);
    let image = stage.replicas[A].disk.clone();
    // Only D hears that it is promoted.
    stage.in_flight.extend(learning);
    stage.run_if(|letter| !is_promotion(letter) || letter.to == D);
    for who in [A, B, C, D] {
        stage.restart(who);
    }
    // D stands twice. A votes for it the second time, and the request to B is delayed.
    stage.time_out(D);
    stage.run_if(|letter| is_pre_vote(letter) && (letter.from == D || letter.to == D));
    stage.time_out(D);
    let held = stage.run_if(|letter| is_pre_vote(letter) || letter.from == A || letter.to == A);
    let delayed = held.into_iter().find(|letter| letter.to == B);

    // A forgets both the promotion and the vote, and wins an earlier term with every vote.
    stage.restore(A, image);
    stage.time_out(A);
    stage.run_if(|letter| {
        let offer_to_b = letter.to == B && matches!(letter.message.body, Body::NewTerm(_));
        letter.from != D && letter.to != D && !offer_to_b
    });
    assert_eq!(stage.group(C).leader(), Some(id(A)));
    assert!(stage.group(A).term() < stage.group(D).term());
    let _ = stage.submit(A, 1, &[], Op::Write(sector(1)));
    stage.run_among(&[A, C]);

    stage.in_flight.extend(delayed);
    stage.run();
    assert_eq!(stage.leader(), Some(D));
    assert_eq!(stage.has_applied(D, 1), stage.answered.contains(&1), "an acknowledged write is lost");
}

#[test]
fn untrusted_replicas_clear_each_other_after_a_power_loss() {
    let mut stage = Stage::new();
    stage.write(A, 1);
    stage.run_among(&[A, B]);
    for who in [A, B, C] {
        stage.lose_power(who);
    }
    stage.calm();
    for who in [A, B, C] {
        assert!(!stage.group(who).is_untrusted() && stage.has_applied(who, 1));
    }
}

#[test]
fn an_entry_released_before_its_sync_leaves_no_hole() {
    let mut stage = Stage::new();
    stage.replicas[A].slow_disk = true;
    stage.write(A, 1);
    stage.calm();
    stage.replicas[A].slow_disk = false;

    // A change of members counts prefixes, and with C gone it needs the leader's.
    stage.stop(C);
    stage.replace_c(A);
    stage.run();
    assert_eq!(stage.group(A).chunk_state().members.learners, [id(D)]);
}

#[test]
fn a_learner_does_not_veto_the_only_candidate() {
    let mut stage = Stage::new();
    // A alone holds the promotion of D.
    stage.replace_c(A);
    stage.run_if(|letter| !is_promotion(letter));
    stage.stop(A);
    // B wins without it, and dies before C has its term history.
    stage.run_if(|letter| letter.to != C || !matches!(letter.message.body, Body::NewTerm(_)));
    assert_eq!(stage.group(B).leader(), Some(id(B)));
    stage.stop(B);

    stage.restart(A);
    stage.calm();
    assert!(stage.leader().is_some());
}

#[test]
fn a_candidate_that_cannot_finish_its_merge_gives_way() {
    let mut stage = Stage::new();
    let only_copy = stage.write(A, 1);
    stage.run_among(&[A]);
    stage.restart(A);
    stage.rot(A, only_copy);
    // A wins again and keeps the entry, and only then finds it damaged. Its standing is now the
    // best, and its timer is always the first to run out.
    for _ in 0..5 {
        if stage.leader().is_none() {
            stage.time_out(A);
            stage.run();
        }
    }
    let leader = stage.leader().expect("B and C can do without A");
    stage.write(leader, 1);
    stage.calm();
    assert!(stage.has_applied(A, 1));
}

#[test]
fn damage_to_an_entry_applied_past_a_hole_does_not_block_the_seal() {
    let mut stage = Stage::new();
    let (hole, passed) = (stage.write(A, 1), stage.write(A, 2));
    stage.run_if(|letter| letter.to != C && letter.message.entry().is_none_or(|entry| entry.id != hole));
    assert_eq!(stage.answered, [2]);
    stage.rot(A, passed);

    // A needs C to join before it can clear B, and C needs the damaged entry, which B has.
    stage.stop(B);
    stage.stop(C);
    stage.run();
    stage.lose_power(B);
    stage.lose_power(C);
    stage.calm();
    assert!(stage.has_applied(C, 2));
}

#[test]
fn an_applied_entry_is_not_acknowledged_before_its_sync() {
    let mut stage = Stage::new();
    let unsynced = stage.write(A, 1);
    let late = stage.run_if(|letter| letter.to != B);
    // B learns from the second entry that the first is committed, and applies it on arrival.
    let spoiled = stage.write(A, 2);
    stage.run();
    stage.replicas[B].slow_disk = true;
    stage.in_flight.extend(late);
    stage.run();
    assert!(stage.has_applied(B, 1));

    // The barrier of a change of members would believe such an ack.
    stage.group(B).handle_damaged(spoiled);
    for letter in stage.run_if(|letter| letter.from != B) {
        assert!(!matches!(letter.message.body, Body::Ack(ack) if ack.stored.contains(unsynced.index)));
    }
}

#[test]
fn a_copy_that_never_ends_does_not_stop_a_follower_from_applying() {
    let mut stage = Stage::new();
    stage.write(A, 1);
    let late = stage.run_if(|letter| letter.to != C);
    stage.group(A).compact();
    stage.run_among(&[A]);
    let (to, since) = stage.copies.pop().expect("the entry is released");

    // The entry arrives after all, and so does the start of a copy that the leader has given up.
    let (term, through) = (stage.group(A).term(), stage.group(A).checkpoint().index);
    stage.in_flight.extend(late);
    stage.run();
    stage.group(A).handle_resync_ended(to);
    assert!(stage.group(C).begin_resync(id(A), term, since, through));
    stage.calm();
    assert!(stage.has_applied(C, 1));
}

#[test]
fn a_write_does_not_slip_between_a_prepare_and_its_resolve() {
    let mut stage = Stage::new();
    let border = CrossChunkId { epoch: Epoch::new(1), seq: Seq(1) };
    assert!(stage.submit(A, 1, &[], Op::Prepare(border, sector(7))).is_ok());
    assert_eq!(stage.submit(A, 2, &[1], Op::Write(sector(7))), Err(RequestError::Busy));
    stage.write(A, 3);
    stage.run();
    assert!(stage.submit(A, 4, &[1], Op::Resolve(border, Decision::Commit)).is_ok());
    stage.run();
    assert!(matches!(stage.submit(A, 2, &[1], Op::Write(sector(7))), Ok(Admission::Appended(_))));
}

#[test]
fn one_follower_that_misses_its_leader_is_enough() {
    let mut stage = Stage::new();
    // A's replica is destroyed while its node stays up, and only B is asked for anything.
    stage.group(B).wake();
    for _ in 0..3 {
        for who in [B, C] {
            stage.run_among(&[B, C]);
            stage.time_out(who);
        }
    }
    stage.run_among(&[B, C]);
    assert!(stage.group(B).is_serving() || stage.group(C).is_serving());
}

#[test]
fn a_damaged_intent_is_repaired() {
    let mut stage = Stage::new();
    stage.stop(C);
    let border = CrossChunkId { epoch: Epoch::new(1), seq: Seq(1) };
    let Ok(Admission::Appended(intent)) = stage.submit(A, 1, &[], Op::Prepare(border, sector(7))) else {
        panic!("the prepare was not appended");
    };
    stage.calm();
    stage.rot(A, intent);
    stage.restart(C);
    stage.calm();
    assert!(!stage.replicas[A].is_rotten(intent), "neither the log nor a copy can bring C the intent");
    assert!(stage.has_applied(C, 1));
}

#[test]
fn a_replacement_that_dies_as_it_is_promoted_does_not_stall_the_two_that_stay() {
    let mut stage = Stage::new();
    stage.stop(C);
    stage.replace_c(A);
    let promotion = stage.run_if(|letter| !is_promotion(letter));
    assert!(!promotion.is_empty());
    stage.stop(D);
    stage.calm();

    let leader = stage.leader().expect("A and B are a majority with C, and with D");
    stage.write(leader, 1);
    stage.calm();
    assert_eq!(stage.answered, [1]);
}

#[test]
fn a_target_goes_back_to_a_voter_only_until_it_is_removed() {
    for is_removed in [false, true] {
        let mut stage = Stage::new();
        stage.replace_c(A);
        stage.run_if(|letter| is_removed || letter.to != D);
        stage.group(A).set_target(Target { generation: 2, voters: [A, B, C].map(id).into() });
        stage.calm();
        let members = stage.group(A).chunk_state().members.clone();
        assert_eq!(members.all().collect::<Vec<_>>(), [A, B, if is_removed { D } else { C }].map(id));
    }
}
