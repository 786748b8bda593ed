//! Voters that have restarted serve again, also amid a move (C9).

use std::time::Duration;

use parvol_client::Request;
use parvol_sim::{Fault, Plan, Simulation, Violation};
use parvol_types::{NodeId, Range, VolumeId};

use crate::common::{self, CHUNK, LONG, Outcome, PAGE, VOLUME, cut, write};
use crate::start;

#[test]
fn a_volume_is_replaced_just_after_two_of_three_nodes_were_rebooted() -> Outcome {
    let (mut cluster, [_, followers @ ..]) = start(Plan::plain(1))?;
    for node in followers {
        cluster.inflict(Fault::Shutdown, node);
        cluster.cure(Fault::Shutdown, node);
    }
    cluster.run_for(Duration::ZERO)?;
    cluster.demand_replacement(VOLUME)?;
    cluster.audit()
}

/// Bug 155. The leaving voter and one that stays have restarted, and the other that stays answers but cannot vote.
#[test]
fn two_restarted_voters_serve_beside_a_hung_disk_during_a_move() -> Outcome {
    let (mut cluster, [hung, staying, leaving, _]) = common::start(Plan::plain(1))?;
    write(&mut cluster, PAGE)?;
    cluster.inflict(Fault::StallDisk, hung);
    cluster.inflict(Fault::Drain, leaving);
    for node in [staying, leaving] {
        cluster.inflict(Fault::Kill, node);
        cluster.cure(Fault::Kill, node);
    }
    cluster.write(VOLUME, PAGE)?;
    assert!(cluster.run_until(Duration::from_secs(10), |cluster| cluster.is_idle())?, "the write waited");
    Ok(())
}

/// Bug 261. All four members reach the owner, and the two that stay do not reach each other.
#[test]
fn restarted_voters_serve_during_a_move_although_the_two_that_stay_are_cut_apart() -> Outcome {
    for seed in 0..4 {
        let (mut cluster, [one, other, leaving, _]) = common::start(Plan::plain(seed))?;
        write(&mut cluster, PAGE)?;
        cut(&cluster, one, other);
        [one, other, leaving].into_iter().for_each(|node| cluster.inflict(Fault::Kill, node));
        cluster.inflict(Fault::Drain, leaving);
        cluster.run_for(Duration::from_millis(300))?;
        [one, other, leaving].into_iter().for_each(|node| cluster.cure(Fault::Kill, node));
        cluster.write(VOLUME, PAGE)?;
        assert!(cluster.run_until(Duration::from_secs(10), |cluster| cluster.is_idle())?, "the write waited");
        cluster.heal()?;
        cluster.read_everything()?;
    }
    Ok(())
}

/// Bug 262. Of the voters that the laggard knows, one has been replaced and the other is down.
#[test]
fn a_restarted_voter_that_missed_a_whole_move_is_vouched_for() -> Outcome {
    let mut plan = Plan::plain(1);
    plan.policy.repair_wait = 100 * LONG;
    let (mut cluster, [leader, leaving, laggard, _]) = common::start(plan)?;
    cluster.delete(VolumeId(2));
    cluster.run_for(LONG)?;
    cluster.inflict(Fault::Kill, laggard);
    cluster.inflict(Fault::Drain, leaving);
    cluster.demand("the move", |cluster| cluster.group(leaving, CHUNK).is_none())?;
    write(&mut cluster, PAGE)?;
    cluster.inflict(Fault::Kill, leader);
    cluster.cure(Fault::Kill, laggard);
    cluster.write(VOLUME, PAGE)?;
    assert!(cluster.run_until(Duration::from_secs(5), |cluster| cluster.is_idle())?, "the write waited");
    cluster.heal()?;
    cluster.read_everything()
}

/// Bug 156. One voter has missed a move and another has forgotten it, so neither knows the third.
#[test]
fn a_chunk_serves_after_a_recovery_although_only_its_newcomer_knows_of_a_move() -> Outcome {
    let mut plan = Plan::plain(1);
    plan.policy.repair_wait = 100 * LONG;
    let (mut cluster, [restored, leaving, laggard, _]) = common::start(plan)?;
    // Its unfinished moves would make `status` ask for a second recovery, which verifies every record.
    cluster.delete(VolumeId(2));
    cluster.run_for(LONG)?;
    let metadata = cluster.back_up_metadata();
    cluster.inflict(Fault::BackUp, restored);
    cluster.inflict(Fault::Kill, laggard);
    cluster.inflict(Fault::Drain, leaving);
    cluster.demand("the move", |cluster| cluster.group(leaving, CHUNK).is_none())?;
    write(&mut cluster, PAGE)?;
    cluster.inflict(Fault::RollBack, restored);
    cluster.restore_metadata(metadata);
    cluster.heal()?;
    cluster.recover_until_current(None)?;
    cluster.submit(VOLUME, Request::Read(PAGE))?;
    assert!(cluster.run_until(LONG, |cluster| cluster.is_idle())?, "the read waited");
    cluster.audit()
}

/// Bug 157. The leader dies as a move begins, `change` follows, and the other voters restart.
fn restart_amid_a_move(
    change: impl FnOnce(&mut Simulation, NodeId) -> Outcome,
) -> Result<(Simulation, [NodeId; 2]), Violation> {
    let mut plan = Plan::plain(1);
    plan.policy.repair_wait = 100 * LONG;
    let (mut cluster, [leader, staying, leaving, spare @ ..]) = common::start::<5>(plan)?;
    cluster.delete(VolumeId(2));
    cluster.run_for(LONG)?;
    cluster.withhold_layouts(true);
    [leader, staying, leaving].into_iter().for_each(|node| cluster.inflict(Fault::Kill, node));
    cluster.inflict(Fault::Drain, leaving);
    cluster.run_for(Duration::from_millis(300))?;
    let newcomer = spare.into_iter().find(|&node| cluster.group(node, CHUNK).is_some()).unwrap();
    change(&mut cluster, newcomer)?;
    cluster.withhold_layouts(false);
    [staying, leaving].into_iter().for_each(|node| cluster.cure(Fault::Kill, node));
    cluster.write(VOLUME, PAGE)?;
    Ok((cluster, [staying, leaving]))
}

fn serves_without_an_operator(mut cluster: Simulation) -> Outcome {
    assert!(cluster.run_until(Duration::from_secs(5), |cluster| cluster.is_idle())?, "the write waited");
    cluster.heal()?;
    cluster.read_everything()
}

/// The manager gives up on the newcomer just after the leader has died.
#[test]
fn a_vouch_holds_although_the_target_has_changed_again() -> Outcome {
    let mut plan = Plan::plain(1);
    plan.policy.repair_wait = 100 * LONG;
    let (mut cluster, [leader, staying, leaving, spare @ ..]) = common::start::<5>(plan)?;
    cluster.delete(VolumeId(2));
    cluster.run_for(LONG)?;
    spare.into_iter().for_each(|node| cut(&cluster, leader, node));
    cluster.inflict(Fault::Drain, leaving);
    cluster.run_for(Duration::from_millis(300))?;
    let newcomer = spare.into_iter().find(|&node| cluster.group(node, CHUNK).is_some()).unwrap();
    [Fault::Kill, Fault::Drain].into_iter().for_each(|fault| cluster.inflict(fault, newcomer));
    cluster.run_for(Duration::from_millis(1500))?;
    [leader, staying, leaving].into_iter().for_each(|node| cluster.inflict(Fault::Kill, node));
    cluster.demand("the next target", |cluster| {
        spare.iter().any(|&node| cluster.group(node, CHUNK).is_some())
    })?;
    [staying, leaving, newcomer].into_iter().for_each(|node| cluster.cure(Fault::Kill, node));
    cluster.write(VOLUME, PAGE)?;
    serves_without_an_operator(cluster)
}

#[test]
fn a_resize_does_not_keep_the_newcomer_from_the_owner() -> Outcome {
    let (cluster, _) = restart_amid_a_move(|cluster, newcomer| {
        cluster.inflict(Fault::Grow, newcomer);
        Ok(())
    })?;
    serves_without_an_operator(cluster)
}

/// The dead leader and the lost newcomer would be a majority after a move that the others have forgotten (C9).
#[test]
fn the_operator_is_needed_if_the_newcomer_is_lost_too() -> Outcome {
    let (mut cluster, restarted) = restart_amid_a_move(|cluster, newcomer| {
        cluster.inflict(Fault::Wipe, newcomer);
        cluster.cure(Fault::Wipe, newcomer);
        cluster.run_for(Duration::from_secs(1))
    })?;
    assert!(!cluster.run_until(LONG, |cluster| cluster.is_idle())?, "the write was answered");
    restarted.into_iter().try_for_each(|node| cluster.trust_node(node))?;
    assert!(cluster.run_until(LONG, |cluster| cluster.is_idle())?, "`node trust` did not help");
    Ok(())
}

/// Bug 1523. A node dies at each step of a trim that covers two whole chunks.
#[test]
fn a_trim_across_borders_ends_although_a_leader_changes() -> Outcome {
    for step in 0..60 {
        let plan = Plan { nodes: 3, volumes: vec![4], ..Plan::plain(step) };
        let chunk_bytes = plan.workload.chunk_bytes;
        let mut cluster = Simulation::start(plan)?;
        (0..4).try_for_each(|chunk| write(&mut cluster, Range::new(chunk * chunk_bytes, PAGE.len)))?;
        let range = Range::new(chunk_bytes - 8192, 2 * chunk_bytes + 16384);
        cluster.submit(VOLUME, Request::Zero(range))?;
        cluster.run_for(Duration::from_micros(step * 50))?;
        cluster.inflict(Fault::Kill, NodeId(step as u32 % 3 + 1));
        cluster.demand_answers()?;
    }
    Ok(())
}
