//! A node that fails in part, or is only slow, stalls no sound majority (C7).

use std::time::Duration;

use parvol_client::Request;
use parvol_sim::{Capacity, Fault, Plan, Simulation};
use parvol_types::limits::{MIB, MIN_STORE_BYTES};
use parvol_types::timing::{GIVE_UP, OVERDUE};
use parvol_types::{NodeId, Range};

use crate::common::{self, CHUNK, LONG, Outcome, PAGE, VOLUME, cut, write};
use crate::{NODES, start, write_pages};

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
    // A newcomer whose only peer so far dies has had a break, and would wait for that peer.
    cluster.host(leader).cut_to(&cluster.host(laggard));
    cluster.run_for(Duration::from_millis(10))?;
    assert!(cluster.group(laggard, CHUNK).unwrap().latest_members().learners.is_empty());
    cluster.inflict(Fault::Kill, laggard);
    cluster.host(leader).reconnect_to(&cluster.host(laggard));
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

/// Bug 1031. The fence waits for the silent voter's lease, and a successor would have to call the roll again.
#[test]
fn a_leader_does_not_hand_over_while_a_takeover_waits_for_its_roll_call() -> Outcome {
    let (mut cluster, [preferred, one, other]) = start(Plan::plain(1))?;
    cluster.inflict(Fault::Kill, preferred);
    write(&mut cluster, PAGE)?;
    cluster.cure(Fault::Kill, preferred);
    cluster.demand("its return", |cluster| cluster.is_whole())?;
    let serves = |cluster: &Simulation, node| cluster.group(node, CHUNK).unwrap().is_serving();
    let (leader, silent) = if serves(&cluster, one) { (one, other) } else { (other, one) };
    cluster.inflict(Fault::Pause, silent);
    cluster.attach(VOLUME, None);
    cluster.demand("the fence", |cluster| cluster.group(leader, CHUNK).unwrap().latest_epoch().number > 1)?;
    assert!(serves(&cluster, leader));
    cluster.demand("the hand-over", |cluster| serves(cluster, preferred))
}

/// Bug 1032. Each pass takes its disk 8 s, and writes are not slowed for one that slow (C13).
#[test]
fn a_voter_that_is_too_slow_for_the_throttle_is_replaced_within_a_few_passes() -> Outcome {
    let mut plan = Plan::plain(1);
    plan.node.group.retain_bytes = 8 * MIB;
    let (mut cluster, [leader, sound, slow, spare]) = common::start(plan)?;
    for (node, rate) in [(leader, 10 * MIB), (sound, 10 * MIB), (slow, MIB)] {
        cluster.drive(node).set_bytes_per_second(Some(rate));
    }
    for at in (0..8).cycle().take(2000) {
        write(&mut cluster, Range::new(at * MIB, MIB))?;
        if cluster.group(spare, CHUNK).is_some() {
            let passes = cluster.report(leader).unwrap().counters.copies;
            assert!(passes <= 6, "it was replaced only after {passes} passes");
            return Ok(());
        }
    }
    panic!("it was not replaced");
}

/// Bug 1035. Every node reports and has a peer, so the manager cannot tell which one is missing.
#[test]
fn status_tells_how_to_end_an_election_that_untrusted_replicas_cannot_finish() -> Outcome {
    let (mut cluster, [one, other, third]) = start(Plan::plain(1))?;
    cluster.detach(VOLUME);
    cluster.inflict(Fault::Blackout, one);
    cluster.inflict(Fault::BlockPort, third);
    cluster.cure(Fault::Blackout, one);
    cluster.demand("an attachment", |cluster| cluster.attach(VOLUME, None).is_some())?;
    cluster.run_for(LONG)?;
    let problems = cluster.problems();
    assert!(
        !cluster.is_idle() && problems.iter().any(|it| it.contains("`parvol node trust ID...`")),
        "{problems:?}"
    );
    [one, other].into_iter().try_for_each(|node| cluster.trust_node(node))?;
    cluster.demand_answers()
}

/// Bug 1201. With some of these numbers of writes, it is their second repeat that fills the socket.
#[test]
fn repeats_that_fill_the_socket_do_not_prolong_a_dead_connection() -> Outcome {
    const PAGE_BYTES: u64 = 16 << 10;
    for writes in 1..=8 {
        let mut plan = Plan::plain(1);
        plan.net.socket_bytes = 256 << 10;
        let (mut cluster, _) = start(plan)?;
        let page = |number: u64| Range::new(2 * number * PAGE_BYTES, PAGE_BYTES);
        cluster.write(VOLUME, page(7))?;
        cluster.demand_answers()?;
        cluster.owner_host(VOLUME).cut_large_packets_on_open_connections();
        (0..writes).try_for_each(|number| cluster.write(VOLUME, page(number)))?;
        assert!(cluster.run_until(GIVE_UP + OVERDUE, |cluster| cluster.is_idle())?, "{writes} writes");
    }
    Ok(())
}

/// Bug 1202. The third node keeps its connections, and reads none until its hung disk has stored its peers' restarts.
#[test]
fn one_candidacy_outlasts_the_roll_call_of_a_silent_voter() -> Outcome {
    for seed in 0..12 {
        let (mut cluster, [one, other, silent]) = start(Plan::plain(seed))?;
        cluster.detach(VOLUME);
        cluster.inflict(Fault::StallDisk, silent);
        [one, other].into_iter().for_each(|node| cluster.inflict(Fault::Kill, node));
        [one, other].into_iter().for_each(|node| cluster.cure(Fault::Kill, node));
        cluster.attach(VOLUME, None);
        cluster.run_for(GIVE_UP)?;
        cluster.trust_node(one)?;
        // Its timeouts grow meanwhile.
        cluster.run_for(Duration::from_secs(12))?;
        cluster.trust_node(other)?;
        let serves = |cluster: &mut Simulation| {
            NODES.iter().any(|&node| cluster.group(node, CHUNK).is_some_and(|it| it.is_serving()))
        };
        assert!(cluster.run_until(GIVE_UP, serves)?, "seed {seed}");
    }
    Ok(())
}

/// Bug 1941. The network and the writes are those of the seed that found it.
#[test]
#[should_panic(expected = "the next client waited")]
fn known_issue_the_writes_of_a_client_that_has_gone_hold_up_the_next_one() {
    let mut plan = Plan::plain(1);
    (plan.net.socket_bytes, plan.net.latency.most) = (32 << 10, Duration::from_millis(2));
    plan.workload.reach_bytes = 2 * MIB;
    let border = plan.workload.chunk_bytes;
    let mut cluster = Simulation::start(plan).unwrap();
    cluster.demand_answers().unwrap();
    (0..56).for_each(|_| cluster.write(VOLUME, Range::new(border - 2 * MIB, 4 * MIB)).unwrap());
    cluster.disconnect_clients();
    cluster.write(VOLUME, Range::new(border, PAGE.len)).unwrap();
    let is_answered = |cluster: &mut Simulation| cluster.is_idle();
    let is_prompt = cluster.run_until(Duration::from_secs(10), is_answered).unwrap();
    assert!(cluster.run_until(LONG, is_answered).unwrap(), "the writes have stalled");
    assert!(is_prompt, "the next client waited");
}
