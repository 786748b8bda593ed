//! Promises that chance would seldom test, and bugs that seeds have found, played by hand.

mod common;

use std::time::Duration;

use parvol_client::Request;
use parvol_io::virt::Latency;
use parvol_sim::{Capacity, Fault, Plan, Simulation, Violation};
use parvol_types::limits::{KIB, MIB, MIN_STORE_BYTES};
use parvol_types::{ChunkId, NodeId, Range, VolumeId};

use self::common::{CHUNK, LONG, Outcome, PAGE, VOLUME, cut, write};

const NODES: [NodeId; 3] = [NodeId(1), NodeId(2), NodeId(3)];

fn start(plan: Plan) -> Result<(Simulation, [NodeId; 3]), Violation> {
    common::start(plan)
}

fn write_pages(cluster: &mut Simulation, pages: u64) -> Outcome {
    (0..pages).try_for_each(|page| write(cluster, Range::new(page * PAGE.len, PAGE.len)))
}

#[test]
fn an_old_disk_stalls_the_chunk_while_the_only_other_holder_is_down() -> Outcome {
    for seed in 0..8 {
        let (mut cluster, mut nodes) = start(Plan::plain(seed))?;
        nodes.rotate_left(seed as usize % 3);
        let [forgetful, holder, absent] = nodes;
        write(&mut cluster, PAGE)?;
        cluster.inflict(Fault::Kill, absent);
        cluster.run_for(Duration::from_secs(1))?;
        cluster.inflict(Fault::BackUp, forgetful);
        write(&mut cluster, PAGE)?;

        cluster.inflict(Fault::Kill, holder);
        cluster.inflict(Fault::RollBack, forgetful);
        cluster.cure(Fault::RollBack, forgetful);
        cluster.cure(Fault::Kill, absent);
        cluster.submit(VOLUME, Request::Read(PAGE))?;
        assert!(!cluster.run_until(LONG, |cluster| cluster.is_idle())?, "the read was answered");

        cluster.heal()?;
        cluster.audit()?;
    }
    Ok(())
}

/// Beyond the guarantees, so that the run as a whole is shown to notice a lost write.
#[test]
fn three_old_disks_fail_the_audit() -> Outcome {
    let (mut cluster, _) = start(Plan::plain(1))?;
    NODES.into_iter().for_each(|node| cluster.inflict(Fault::BackUp, node));
    write(&mut cluster, PAGE)?;
    NODES.into_iter().for_each(|node| cluster.inflict(Fault::RollBack, node));
    cluster.heal()?;
    // The owner that was promised the write would get no answer at all.
    cluster.detach(VOLUME);
    assert!(matches!(cluster.read_everything(), Err(Violation::Missed { .. })));
    Ok(())
}

/// The leader sleeps through a takeover, and wakes to the old owner's reads and to no other news.
fn read_from_a_deposed_leader(mut plan: Plan) -> Outcome {
    (plan.workload.kinds, plan.faults) = ([0, 1, 0, 0], vec![Fault::RestoreMemory]);
    let (mut cluster, [leader, followers @ ..]) = start(plan)?;
    followers.into_iter().for_each(|follower| cut(&cluster, leader, follower));
    cluster.inflict(Fault::Pause, leader);
    // The takeover waits for seconds. The leader's clock stands still meanwhile, or it would notice.
    cluster.inflict(Fault::SaveMemory, leader);
    cluster.inflict(Fault::TakeOverFromPaused, leader);
    write(&mut cluster, PAGE)?;

    cluster.burst(10);
    cluster.resume(leader, true);
    cluster.cure(Fault::TakeOverFromPaused, leader);
    cluster.demand_answers()
}

#[test]
fn a_deposed_leader_serves_no_read_to_a_fenced_owner() -> Outcome {
    read_from_a_deposed_leader(Plan::plain(1))
}

#[cfg(feature = "planted-faults")]
#[test]
fn a_deposed_leader_that_asks_nobody_is_caught() {
    let mut plan = Plan::plain(1);
    plan.node.group.planted = Some(parvol_consensus::Fault::ReadUnconfirmed);
    assert!(matches!(read_from_a_deposed_leader(plan), Err(Violation::Unfenced(_))));
}

#[test]
fn full_disks_still_elect_fence_read_and_trim() -> Outcome {
    for seed in 0..8 {
        let plan = Plan { capacities: vec![Capacity::of(2 * MIN_STORE_BYTES); 3], ..Plan::plain(seed) };
        let (mut cluster, _) = start(plan)?;
        let len = [4 * KIB, 16 * KIB, 128 * KIB, MIB][seed as usize % 4];
        let mut written = Range::new(0, 0);
        while cluster.run_until(Duration::from_secs(5), |cluster| cluster.is_idle())? {
            for _ in 0..16 {
                cluster.write(VOLUME, Range::new(written.end(), len))?;
                written.len += len;
            }
        }
        assert!(NODES.into_iter().filter(|&node| cluster.report(node).unwrap().full).count() >= 2);

        let leader =
            NODES.into_iter().find(|&node| cluster.group(node, CHUNK).unwrap().is_serving()).unwrap();
        cluster.detach(VOLUME);
        cluster.inflict(Fault::Kill, leader);
        cluster.attach(VOLUME, None);
        cluster.submit(VOLUME, Request::Read(written))?;
        cluster.submit(VOLUME, Request::Zero(written))?;
        cluster.demand("every answer", |cluster| cluster.is_idle())?;
        cluster.cure(Fault::Kill, leader);
        cluster.audit()?;
    }
    Ok(())
}

#[test]
fn a_trim_frees_a_volume_whose_writes_are_stalled() -> Outcome {
    for seed in 0..8 {
        let plan = Plan { capacities: vec![Capacity::of(2 * MIN_STORE_BYTES); 3], ..Plan::plain(seed) };
        let (mut cluster, [leader, ..]) = start(plan)?;
        let (len, mut end) = ([4 * KIB, 16 * KIB, 128 * KIB, MIB][seed as usize % 4], 0);
        while cluster.run_until(Duration::from_secs(5), |cluster| cluster.is_idle())? {
            for _ in 0..24 {
                cluster.write(VOLUME, Range::new(end, len))?;
                end += len;
            }
        }
        // Once their client has gone, the trim need not cover the stalled writes whole.
        let is_gone = seed >= 4;
        if is_gone {
            cluster.disconnect_clients();
        }
        cluster.submit(VOLUME, Request::Zero(Range::new(0, if is_gone { end - 512 } else { end })))?;
        cluster.run_for(Duration::from_millis(100 * seed))?;
        cluster.inflict(Fault::Kill, leader);
        cluster.submit(VOLUME, Request::Read(Range::new(end - MIB, MIB)))?;
        cluster.demand("every answer", |cluster| cluster.is_idle())?;
        cluster.cure(Fault::Kill, leader);
        cluster.audit()?;
    }
    Ok(())
}

#[test]
fn a_lost_replica_is_rebuilt_although_the_only_other_follower_is_full() -> Outcome {
    let capacities = vec![Capacity::AMPLE, Capacity::AMPLE, Capacity::of(4 * MIN_STORE_BYTES)];
    let (mut cluster, _) = start(Plan { capacities, ..Plan::plain(1) })?;
    (0..24).try_for_each(|at| write(&mut cluster, Range::new(at * MIB, MIB)))?;
    cluster.run_for(Duration::from_secs(5))?;
    assert!(cluster.report(NODES[2]).unwrap().full);

    cluster.inflict(Fault::Wipe, NODES[1]);
    cluster.cure(Fault::Wipe, NODES[1]);
    cluster.write(VOLUME, PAGE)?;
    cluster.demand("a second replica with room", |cluster| cluster.is_idle())?;
    cluster.audit()
}

#[test]
fn a_replacement_that_is_lost_as_it_is_promoted_is_replaced_beside_a_full_follower() -> Outcome {
    let capacities = vec![Capacity::AMPLE, Capacity::AMPLE, Capacity::of(4 * MIN_STORE_BYTES)];
    let (mut cluster, _) = start(Plan { capacities, ..Plan::plain(1) })?;
    (0..24).try_for_each(|at| write(&mut cluster, Range::new(at * MIB, MIB)))?;
    cluster.run_for(Duration::from_secs(5))?;
    let voters = |cluster: &Simulation| cluster.group(NODES[0], CHUNK).unwrap().latest_members().voters.len();

    cluster.inflict(Fault::Wipe, NODES[1]);
    cluster.cure(Fault::Wipe, NODES[1]);
    while voters(&cluster) == NODES.len() {
        cluster.run_for(Duration::from_micros(20))?;
    }
    cluster.inflict(Fault::Wipe, NODES[1]);
    cluster.run_for(Duration::from_secs(1))?;
    assert_eq!(voters(&cluster), 4);

    cluster.cure(Fault::Wipe, NODES[1]);
    cluster.write(VOLUME, PAGE)?;
    cluster.demand("a second replica with room", |cluster| cluster.is_idle())?;
    cluster.audit()
}

#[test]
fn two_replicas_that_are_behind_on_full_nodes_move_to_nodes_with_room() -> Outcome {
    let mut cluster = Simulation::start(Plan { nodes: 5, volumes: vec![1], ..Plan::plain(1) })?;
    cluster.demand_answers()?;
    cluster.run_for(LONG)?;
    let follows = |&node: &NodeId| cluster.group(node, CHUNK).is_some_and(|group| !group.is_leader());
    let followers: Vec<NodeId> = (1..=5).map(NodeId).filter(follows).collect();
    let [rolled_back, full] = followers[..] else { panic!("the followers are {followers:?}") };

    cluster.inflict(Fault::StopManager, NodeId(1));
    cluster.inflict(Fault::BackUp, rolled_back);
    cluster.inflict(Fault::FillFileSystem, full);
    (0..24).try_for_each(|at| write(&mut cluster, Range::new(at * MIB, MIB)))?;
    cluster.run_for(Duration::from_secs(5))?;
    cluster.inflict(Fault::RollBack, rolled_back);
    cluster.inflict(Fault::FillFileSystem, rolled_back);
    cluster.cure(Fault::RollBack, rolled_back);
    cluster.run_for(Duration::from_secs(5))?;
    assert!(followers.iter().all(|&node| cluster.report(node).unwrap().full));

    cluster.cure(Fault::StopManager, NodeId(1));
    cluster.write(VOLUME, PAGE)?;
    cluster.demand("a second replica with room", |cluster| cluster.is_idle())?;
    cluster.demand("both moves", |cluster| followers.iter().all(|&it| cluster.group(it, CHUNK).is_none()))?;
    cluster.audit()
}

#[test]
fn a_drained_node_and_a_lost_one_end_up_with_nothing_to_hold() -> Outcome {
    let mut cluster = Simulation::start(Plan { nodes: 5, volumes: vec![6], ..Plan::plain(1) })?;
    cluster.burst(500);
    cluster.demand_answers()?;
    cluster.inflict(Fault::Drain, NodeId(1));
    cluster.inflict(Fault::Lose, NodeId(2));
    cluster.burst(500);
    cluster.demand("the drain", |cluster| cluster.report(NodeId(1)).unwrap().replicas.is_empty())?;
    cluster.audit()
}

#[test]
fn a_leader_that_is_drained_passes_over_a_successor_that_cannot_answer() -> Outcome {
    for mute in 0..2 {
        let mut cluster = Simulation::start(Plan { nodes: 4, volumes: vec![1], ..Plan::plain(1) })?;
        cluster.demand_answers()?;
        cluster.run_for(LONG)?;
        let mut holders: Vec<NodeId> =
            (1..=4).map(NodeId).filter(|&node| cluster.group(node, CHUNK).is_some()).collect();
        holders.sort_by_key(|&node| cluster.group(node, CHUNK).unwrap().is_serving());
        let leader = holders[2];
        cluster.host(holders[mute]).block_calls(true);
        cluster.inflict(Fault::Drain, leader);
        for _ in 0..20 {
            cluster.run_for(Duration::from_secs(1))?;
            cluster.write(VOLUME, PAGE)?;
            assert!(
                cluster.run_until(Duration::from_secs(2), |cluster| cluster.is_idle())?,
                "a write waited"
            );
        }
        assert!(cluster.group(leader, CHUNK).is_none_or(|group| !group.is_leader()));
    }
    Ok(())
}

#[test]
fn a_move_across_a_cut_link_holds_up_no_other() -> Outcome {
    for other in (2..=6).map(NodeId) {
        let mut plan = Plan { nodes: 6, volumes: vec![24], ..Plan::plain(1) };
        plan.policy.copies_per_node = 1;
        let mut cluster = Simulation::start(plan)?;
        cluster.demand("every leader", |cluster| cluster.is_whole())?;
        cut(&cluster, NodeId(1), other);
        cluster.inflict(Fault::Drain, NodeId(1));
        let is_drained = |cluster: &mut Simulation| cluster.report(NodeId(1)).unwrap().replicas.is_empty();
        assert!(cluster.run_until(4 * LONG, is_drained)?, "the drain never ended beside node {other}");
    }
    Ok(())
}

#[test]
fn a_leader_that_is_drained_hands_over_although_slow_writes_never_stop() -> Outcome {
    let mut cluster = Simulation::start(Plan { nodes: 4, volumes: vec![1], ..Plan::plain(1) })?;
    cluster.demand_answers()?;
    cluster.run_for(LONG)?;
    let leads =
        |cluster: &Simulation, node| cluster.group(node, CHUNK).is_some_and(|group| group.is_leader());
    let leader = (1..=4).map(NodeId).find(|&node| leads(&cluster, node)).unwrap();
    for node in (1..=4).map(NodeId) {
        cluster.drive(node).set_latency(Latency::micros(400_000, 500_000));
    }
    cluster.inflict(Fault::Drain, leader);
    for write in 0..600 {
        cluster.write(VOLUME, Range::new(write % 64 * PAGE.len, PAGE.len))?;
        cluster.run_for(Duration::from_millis(50))?;
    }
    assert!(!leads(&cluster, leader));
    Ok(())
}

#[test]
fn a_leader_that_can_read_nothing_gives_way() -> Outcome {
    let (mut cluster, [leader, ..]) = start(Plan::plain(1))?;
    // Long enough that its first part has left memory by the time that its last is repaired.
    let range = Range::new(0, 4 * MIB);
    write(&mut cluster, range)?;
    cluster.inflict(Fault::FailReads, leader);
    cluster.submit(VOLUME, Request::Read(range))?;
    cluster.demand_answers()
}

/// Its reads fail sooner than a follower can sync, so each of its terms ends before it is sealed.
#[test]
fn a_leader_that_cannot_read_its_entries_lets_the_others_stand_first() -> Outcome {
    let (mut cluster, [leader, holder, absent]) = start(Plan::plain(1))?;
    cluster.inflict(Fault::Kill, absent);
    // The leader needs the holder's answers to store the entry, so only the ack is lost.
    cluster.inflict(Fault::StallDisk, holder);
    cluster.write(VOLUME, PAGE)?;
    cluster.run_for(Duration::from_millis(20))?;
    cluster.host(holder).cut_to(&cluster.host(leader));
    cluster.cure(Fault::StallDisk, holder);
    cluster.run_for(Duration::from_millis(20))?;
    cluster.inflict(Fault::Kill, leader);
    cluster.inflict(Fault::Kill, holder);

    for node in [holder, absent] {
        cluster.drive(node).set_latency(Latency::micros(5000, 5000));
    }
    cluster.cure(Fault::Cut, holder);
    NODES.into_iter().for_each(|node| cluster.cure(Fault::Kill, node));
    cluster.run_for(Duration::ZERO)?;
    cluster.inflict(Fault::FailReads, leader);
    cluster.demand_answers()?;
    assert_eq!(cluster.report(leader).unwrap().counters.elections, 1);
    Ok(())
}

#[test]
fn a_damaged_leader_that_reaches_only_a_laggard_gives_way() -> Outcome {
    let mut plan = Plan::plain(1);
    plan.node.group.retain_entries = 2;
    let (mut cluster, [leader, sound, laggard]) = start(plan)?;
    cluster.inflict(Fault::Kill, laggard);
    write_pages(&mut cluster, 16)?;
    cluster.run_for(Duration::from_secs(1))?;
    (0..8).for_each(|_| cluster.inflict(Fault::FlipData, leader));

    cluster.cure(Fault::Kill, laggard);
    cut(&cluster, leader, sound);
    cluster.submit(VOLUME, Request::Read(PAGE))?;
    cluster.write(VOLUME, PAGE)?;
    cluster.demand_answers()
}

#[test]
fn a_repair_does_not_undo_what_a_copy_has_brought() -> Outcome {
    let mut plan = Plan::plain(1);
    (plan.node.group.retain_entries, plan.node.copy_bytes_per_second) = (0, MIB);
    let (mut cluster, [receiver, leader, laggard, _]) = common::start(plan)?;
    cluster.inflict(Fault::Kill, receiver);
    cluster.run_for(Duration::from_secs(1))?;
    assert!(cluster.group(leader, CHUNK).unwrap().is_serving());

    // The laggard stores the write, and never hears that it is committed.
    write(&mut cluster, Range::new(0, 2 * MIB))?;
    cut(&cluster, leader, laggard);
    cluster.run_for(Duration::from_millis(200))?;
    cluster.cure(Fault::Kill, receiver);

    // The leader has callers, so the copy is slow. Its first piece is found damaged meanwhile.
    for tenth in 0..30 {
        cluster.inspect_chunk(leader, CHUNK);
        if tenth == 8 {
            assert!(cluster.group(receiver, CHUNK).unwrap().is_receiving_resync());
            cluster.inflict(Fault::FailReads, receiver);
            cluster.inspect_chunk(receiver, CHUNK);
        }
        cluster.run_for(Duration::from_millis(100))?;
        cluster.cure(Fault::FailReads, receiver);
    }
    cluster.heal()?;
    cluster.audit()
}

/// The follower that waits for the copy may have the faster clock, and then gives each pass up first.
#[test]
fn a_leader_whose_large_packets_are_lost_is_replaced_while_a_follower_needs_a_copy() -> Outcome {
    for seed in 0..8 {
        let mut plan = Plan { drift: 400, ..Plan::plain(seed) };
        plan.node.group.retain_entries = 2;
        let (mut cluster, [leader, sound, laggard]) = start(plan)?;
        cluster.inflict(Fault::Kill, laggard);
        write_pages(&mut cluster, 16)?;
        cluster.run_for(Duration::from_secs(2))?;
        [sound, laggard].iter().for_each(|&to| cluster.host(leader).cut_large_packets_to(&cluster.host(to)));
        cluster.cure(Fault::Kill, laggard);
        cluster.write(VOLUME, PAGE)?;
        cluster.demand_answers()?;
    }
    Ok(())
}

/// Each pass fails at once, since it needs a new connection.
#[test]
fn a_leader_without_descriptors_is_replaced_while_a_follower_needs_a_copy() -> Outcome {
    let mut plan = Plan::plain(1);
    (plan.node.group.retain_entries, plan.node.group.checkpoint_entries) = (2, 1);
    let (mut cluster, [leader, _, laggard]) = start(plan)?;
    let large = Range::new(0, MIB);
    cluster.submit(VOLUME, Request::Read(large))?;
    write_pages(&mut cluster, 100)?;
    cluster.inflict(Fault::Pause, laggard);
    write_pages(&mut cluster, 100)?;
    cluster.run_for(Duration::from_secs(1))?;
    write_pages(&mut cluster, 16)?;
    cluster.inflict(Fault::ExhaustDescriptors, leader);
    cluster.cure(Fault::Pause, laggard);
    // The read has opened the gateway's connection for large requests. The followers have none.
    cluster.write(VOLUME, large)?;
    cluster.demand_answers()
}

/// The full follower's paused copy has its connections already, so nothing fails on the way to it.
#[test]
fn a_leader_without_descriptors_is_replaced_beside_a_full_follower() -> Outcome {
    let capacities = vec![Capacity::AMPLE, Capacity::AMPLE, Capacity::of(4 * MIN_STORE_BYTES)];
    let (mut cluster, _) = start(Plan { capacities, ..Plan::plain(1) })?;
    (0..24).try_for_each(|at| write(&mut cluster, Range::new(at * MIB, MIB)))?;
    cluster.run_for(Duration::from_secs(5))?;
    let leader = NODES.into_iter().find(|&node| cluster.group(node, CHUNK).unwrap().is_serving()).unwrap();
    // The other follower gives up on the leader, and the full one stands in for it.
    let other = NODES[usize::from(leader == NODES[0])];
    cluster.host(leader).cut_large_packets_to(&cluster.host(other));
    write(&mut cluster, PAGE)?;
    cluster.inflict(Fault::ExhaustDescriptors, leader);
    cluster.cure(Fault::DropLargePackets, leader);
    cluster.run_for(LONG)?;
    cluster.detach(VOLUME);
    cluster.attach(VOLUME, None);
    cluster.submit(VOLUME, Request::Read(PAGE))?;
    cluster.demand("a takeover and a read", |cluster| cluster.is_idle())
}

/// By the members that it knows, the laggard has no majority without that leader.
#[test]
fn a_leader_whose_reads_hang_is_replaced_although_a_follower_missed_a_move() -> Outcome {
    let mut plan = Plan { nodes: 4, volumes: vec![1], ..Plan::plain(1) };
    (plan.node.group.retain_entries, plan.policy.repair_wait) = (2, 100 * LONG);
    let mut cluster = Simulation::start(plan)?;
    write_pages(&mut cluster, 16)?;
    cluster.run_for(LONG)?;
    let mut nodes = [1, 2, 3, 4].map(NodeId);
    nodes.sort_by_key(|&node| cluster.group(node, CHUNK).map_or(2, |it| u8::from(!it.is_serving())));
    let [leader, laggard, old, new] = nodes;

    cluster.inflict(Fault::Drain, old);
    while cluster.group(leader, CHUNK).unwrap().latest_members().learners.is_empty() {
        cluster.run_for(Duration::from_micros(100))?;
    }
    cluster.inflict(Fault::Kill, laggard);
    cluster.demand("the move", |cluster| cluster.group(old, CHUNK).is_none())?;
    cluster.inflict(Fault::Kill, old);
    write_pages(&mut cluster, 16)?;
    cluster.run_for(LONG)?;

    let leader = if cluster.group(new, CHUNK).unwrap().is_serving() { new } else { leader };
    cluster.inflict(Fault::HangReads, leader);
    cluster.cure(Fault::Kill, laggard);
    cluster.submit(VOLUME, Request::Read(PAGE))?;
    cluster.demand_answers()
}

/// Each would take one of its node's few places for seconds, from copies that a majority depends on.
#[test]
fn copies_that_wait_for_their_turn_are_not_begun_to_a_node_that_is_gone() -> Outcome {
    let mut plan = Plan { volumes: vec![40], ..Plan::plain(1) };
    (plan.node.group.retain_entries, plan.node.copy_bytes_per_second) = (0, MIB);
    let mut cluster = Simulation::start(plan)?;
    cluster.demand_answers()?;
    cluster.inflict(Fault::Kill, NodeId(1));
    cluster.burst(2000);
    cluster.demand_answers()?;

    cluster.run_for(Duration::from_secs(1))?;
    cluster.burst(20);
    cluster.cure(Fault::Kill, NodeId(1));
    let is_resyncing = |cluster: &mut Simulation| {
        let mut groups = (0..40).filter_map(|index| cluster.group(NodeId(1), ChunkId { index, ..CHUNK }));
        groups.any(|group| group.is_receiving_resync())
    };
    cluster.demand("the first copies", is_resyncing)?;
    cluster.inflict(Fault::Kill, NodeId(1));
    assert!(cluster.run_until(Duration::from_secs(7), |cluster| cluster.busy_groups() == 0)?);
    Ok(())
}

/// The leader cannot call the other follower at all, so it checks no path itself.
#[test]
fn a_leader_without_descriptors_loses_its_chunk_beside_a_log_only_follower() {
    let capacities = vec![Capacity::AMPLE, Capacity::AMPLE, Capacity::of(4 * MIN_STORE_BYTES)];
    let (mut cluster, _) = start(Plan { capacities, ..Plan::plain(1) }).unwrap();
    (0..24).for_each(|at| write(&mut cluster, Range::new(at * MIB, MIB)).unwrap());
    cluster.run_for(Duration::from_secs(5)).unwrap();
    let leader = NODES.into_iter().find(|&node| cluster.group(node, CHUNK).unwrap().is_serving()).unwrap();
    let other = NODES[usize::from(leader == NODES[0])];
    cluster.inflict(Fault::Kill, other);
    cluster.submit(VOLUME, Request::Zero(PAGE)).unwrap();
    cluster.demand("a trim", |cluster| cluster.is_idle()).unwrap();
    cluster.run_for(Duration::from_secs(1)).unwrap();

    cluster.inflict(Fault::ExhaustDescriptors, leader);
    cluster.cure(Fault::Kill, other);
    cluster.detach(VOLUME);
    // No owner is left to vouch for the restarted node (C9).
    cluster.run_for(Duration::from_millis(200)).unwrap();
    cluster.trust_node(other).unwrap();
    cluster.attach(VOLUME, None);
    let is_attached = cluster.run_until(2 * LONG, |cluster| cluster.is_idle()).unwrap();
    assert!(is_attached, "the leader without descriptors kept its chunk");
}

/// In about every other run, some node has orders outstanding for as long as the repair lasts.
#[test]
fn the_simulator_does_not_take_a_long_repair_for_a_stall() -> Outcome {
    for seed in 0..32 {
        let control_pause = Duration::from_millis(400);
        let mut plan = Plan { nodes: 4, volumes: vec![400, 400], control_pause, ..Plan::plain(seed) };
        plan.policy.copies_per_node = 1;
        let mut cluster = Simulation::start(plan)?;
        cluster.demand("every leader", |cluster| cluster.is_whole())?;
        cluster.inflict(Fault::Kill, NodeId(1));
        cluster.run_for(Duration::from_secs(7))?;
        let began = cluster.now();
        cluster.demand_node_spec_reconciled(NodeId(1))?;
        if cluster.now() - began > 2 * LONG {
            return Ok(());
        }
    }
    panic!("no repair kept orders outstanding for a minute");
}

/// A node with members that are stuck under one leader is not failing, and has room once they are replaced.
#[test]
fn balancing_moves_no_replicas_back_behind_a_cut_link() {
    for (from, to) in [1, 3, 4, 5, 6]
        .into_iter()
        .flat_map(|from| [1, 3, 4].map(|to| (from, to)))
        .filter(|(from, to)| from != to)
    {
        let mut plan = Plan { nodes: 6, volumes: vec![5, 9, 1], ..Plan::plain(1) };
        plan.policy.rebalance = true;
        let mut cluster = Simulation::start(plan).unwrap();
        cluster.demand("every leader", |cluster| cluster.is_whole()).unwrap();
        cluster.host(NodeId(from)).cut_to(&cluster.host(NodeId(to)));
        cluster.inflict(Fault::Drain, NodeId(2));
        let generations = |cluster: &mut Simulation| {
            for _ in 0..12 {
                cluster.burst(20);
                cluster.run_for(Duration::from_secs(5)).unwrap();
            }
            let replicas = (1..=6).flat_map(|node| cluster.report(NodeId(node)).unwrap().replicas);
            replicas.map(|replica| replica.newest.generation).max()
        };
        assert_eq!(generations(&mut cluster), generations(&mut cluster), "replicas are still being moved");
    }
}

/// A voter needs no disk to back a candidate. The returning node has the longest log, and cannot vote for it.
#[test]
fn a_candidate_that_only_a_hung_voter_backs_gives_way_to_a_node_that_returns() -> Outcome {
    for (seed, absence) in [3, 5, 8, 50, 70, 100].into_iter().enumerate() {
        let (mut cluster, [leader, laggard, hung]) = start(Plan::plain(seed as u64))?;
        write(&mut cluster, PAGE)?;
        cluster.run_for(Duration::from_secs(1))?;
        [laggard, hung].into_iter().for_each(|follower| cut(&cluster, leader, follower));
        cluster.inflict(Fault::StallDisk, hung);
        cluster.write(VOLUME, PAGE)?;
        cluster.run_for(Duration::from_millis(50))?;
        cluster.inflict(Fault::Kill, leader);
        cluster.run_for(Duration::from_secs(absence))?;

        for follower in [laggard, hung] {
            cluster.host(leader).reconnect_to(&cluster.host(follower));
            cluster.host(follower).reconnect_to(&cluster.host(leader));
        }
        cluster.cure(Fault::Kill, leader);
        let is_served = cluster.run_until(Duration::from_secs(10), |cluster| cluster.is_idle())?;
        assert!(is_served, "no leader was elected after an absence of {absence} s");
    }
    Ok(())
}

/// A store that has room inside its file has no other reason to ask, and would be given no large replica again.
#[test]
fn a_node_regains_its_capacity_when_its_file_system_has_room_again() -> Outcome {
    let (mut cluster, [_, node, _]) = start(Plan::plain(1))?;
    let capacity = |cluster: &mut Simulation| cluster.report(node).unwrap().capacity_bytes;
    let whole = capacity(&mut cluster);
    cluster.inflict(Fault::FillFileSystem, node);
    (0..24).try_for_each(|at| write(&mut cluster, Range::new(at * MIB, MIB)))?;
    cluster.submit(VOLUME, Request::Zero(Range::new(0, 24 * MIB)))?;
    cluster.run_for(LONG)?;
    assert!(capacity(&mut cluster) < whole);

    cluster.cure(Fault::FillFileSystem, node);
    assert!(cluster.run_until(LONG, |cluster| capacity(cluster) == whole)?, "its capacity stayed low");
    Ok(())
}

/// Its vote comes first, and names an entry behind a hole that the other two can do without.
#[test]
fn a_voter_whose_reads_hang_does_not_keep_a_candidate_waiting_for_its_entries() -> Outcome {
    for seed in 0..8 {
        let (mut cluster, [leader, other, hung, _]) = common::start(Plan::plain(seed))?;
        write(&mut cluster, PAGE)?;
        cluster.run_for(Duration::from_secs(1))?;
        cluster.inflict(Fault::Kill, other);
        cluster.inflict(Fault::StallDisk, leader);
        cluster.host(leader).cut_large_packets_to(&cluster.host(hung));
        cluster.write(VOLUME, Range::new(MIB, MIB))?;
        cluster.run_for(Duration::from_millis(20))?;
        cluster.write(VOLUME, Range::new(4 * MIB, 512))?;
        cluster.run_for(Duration::from_millis(20))?;
        cluster.inflict(Fault::Kill, leader);
        cluster.cure(Fault::StallDisk, leader);
        cluster.host(leader).reconnect_to(&cluster.host(hung));
        cluster.inflict(Fault::HangReads, hung);
        cluster.inspect_chunk(hung, CHUNK);
        cluster.run_for(Duration::from_secs(3))?;

        for node in [leader, other] {
            cluster.inflict(Fault::SlowDisk, node);
            cluster.cure(Fault::Kill, node);
        }
        let is_served = cluster.run_until(Duration::from_secs(10), |cluster| cluster.is_idle())?;
        assert!(is_served, "no leader was elected in seed {seed}");
    }
    Ok(())
}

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

#[test]
fn a_call_that_a_dead_process_never_completed_does_not_stop_its_successor() -> Outcome {
    let (mut cluster, [_, restored, peer]) = start(Plan::plain(1))?;
    let image = cluster.drive(restored).snapshot();
    write(&mut cluster, PAGE)?;
    // Each start on the image takes a new trust id, and knows nothing of the one before.
    let start_on_the_image = |cluster: &mut Simulation| {
        cluster.inflict(Fault::Kill, restored);
        cluster.drive(restored).restore(&image);
        cluster.cure(Fault::Kill, restored);
        cluster.run_for(Duration::from_millis(200))
    };
    cluster.inflict(Fault::Isolate, restored);
    start_on_the_image(&mut cluster)?;
    (0..100).for_each(|_| _ = cluster.host(restored).stall_one(Duration::from_secs(2)));
    cluster.cure(Fault::Isolate, restored);
    start_on_the_image(&mut cluster)?;

    cluster.inflict(Fault::Pause, restored);
    cluster.inflict(Fault::Kill, peer);
    cluster.cure(Fault::Kill, peer);
    cluster.run_for(Duration::from_secs(3))?;
    cluster.cure(Fault::Pause, restored);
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

/// Bug 154.
#[test]
fn an_idle_node_with_the_slowest_clock_keeps_its_connections() -> Outcome {
    for seed in 0..200 {
        let (outcome, reached) =
            parvol_sim::record(false, || start(Plan { drift: 400, ..Plan::plain(seed) }));
        outcome?;
        assert_eq!(
            reached.get(
                "logged: this node has lost touch with all its peers, so it will catch up before it votes"
            ),
            None
        );
    }
    Ok(())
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

/// Bug 430. The reads would keep the leader's disk busy for twice as long as this waits.
#[test]
fn a_follower_is_resynced_while_reads_saturate_its_leaders_disk() -> Outcome {
    let mut plan = Plan::plain(1);
    plan.node.group.retain_entries = 2;
    plan.node.group.checkpoint_entries = 1;
    let (mut cluster, [_, follower, _]) = start(plan)?;
    let mebibytes = || (8..16).map(|at| Range::new(at * MIB, MIB));
    cluster.inflict(Fault::Kill, follower);
    mebibytes().try_for_each(|range| write(&mut cluster, range))?;
    cluster.run_for(LONG)?;
    (1..=3).for_each(|node| cluster.drive(NodeId(node)).set_bytes_per_second(Some(10 * MIB)));
    mebibytes().cycle().take(1200).try_for_each(|range| cluster.submit(VOLUME, Request::Read(range)))?;
    cluster.cure(Fault::Kill, follower);
    cluster.run_for(2 * LONG)?;

    assert!(!cluster.is_idle(), "the reads ended too soon");
    assert_eq!(cluster.report(follower).expect("it runs").replicas[0].data_bytes, 8 * MIB);
    Ok(())
}
