//! What must work beside full nodes (C11).

use std::time::Duration;

use parvol_client::Request;
use parvol_sim::{Capacity, Fault, Plan, Simulation};
use parvol_types::limits::{KIB, MIB, MIN_STORE_BYTES};
use parvol_types::{NodeId, Range};

use crate::common::{CHUNK, LONG, Outcome, PAGE, VOLUME, write};
use crate::{NODES, start};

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

/// Bugs 723, 724 and 729. A thin chunk's index weighs as much as its data, and the third node is the smallest.
#[test]
fn snapshots_and_trims_of_a_thin_volume_stop_no_full_node() -> Outcome {
    const LEAF: u64 = 4 * MIB;
    const LEAVES: u64 = 1024;
    for seed in 0..3 {
        // With the last seed the third node has so much memory that its index needs no pages.
        let capacities = [64, 64, [12, 13, 9][seed as usize]].map(|mib| Capacity::of(mib * MIB)).into();
        let mut plan = Plan { capacities, takes_snapshots: true, ..Plan::plain(seed) };
        plan.workload.chunk_bytes = LEAVES * LEAF;
        // Each pass of the scrub ends with a checkpoint.
        (plan.node.scrub_pause, plan.node.scrub_bytes_per_second) = (Duration::from_secs(5), 1024 * MIB);
        let (mut cluster, [_, _, _]) = start(plan)?;
        for round in 0..40 {
            match round {
                0 => (0..LEAVES)
                    .try_for_each(|leaf| cluster.write(VOLUME, Range::new(leaf * LEAF, 4 * KIB)))?,
                1 => (0..LEAVES)
                    .try_for_each(|leaf| cluster.write(VOLUME, Range::new(leaf * LEAF + KIB, 512)))?,
                _ => cluster.submit(VOLUME, Request::Zero(Range::new(LEAF, (LEAVES - 1) * LEAF)))?,
            }
            cluster.demand("every answer", |cluster| cluster.is_idle())?;
            cluster.ask_for_snapshot(VOLUME);
            cluster.run_for(Duration::from_secs(2))?;
            if round % 8 == seed {
                cluster.inflict(Fault::Kill, NodeId(3));
                cluster.cure(Fault::Kill, NodeId(3));
            }
        }
        assert!(cluster.report(NodeId(3)).unwrap().full);
        cluster.read_everything()?;
        cluster.delete_snapshots(VOLUME);
        cluster.demand("three replicas", |cluster| cluster.is_whole())?;
        cluster.audit()?;
    }
    Ok(())
}
