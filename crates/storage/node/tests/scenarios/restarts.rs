//! When a chunk serves by itself although some of its replicas cannot prove their disks current, and when it
//! waits (C9, C12).

use std::time::Duration;

use parvol_client::{Reply, Request};
use parvol_types::Range;

use crate::cluster::{Cluster, PAGE, PAIRS};
use crate::full_and_failed::idle;
use crate::{SECOND, first_page_of_each};

const CHUNKS: u64 = 3;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Crash,
    PowerCut,
    Pause,
    Partition,
}

const FAULTS: [Fault; 4] = [Fault::Crash, Fault::PowerCut, Fault::Pause, Fault::Partition];

impl Fault {
    fn begin(self, cluster: &mut Cluster, at: usize) {
        match self {
            Self::Crash => cluster.kill(at),
            Self::PowerCut => cluster.cut_power(at),
            Self::Pause => cluster.machines[at].is_paused = true,
            Self::Partition => cluster.machines[at].host.isolate(true),
        }
    }

    fn end(self, cluster: &mut Cluster, at: usize) {
        match self {
            Self::Crash | Self::PowerCut => cluster.boot(at),
            Self::Pause => cluster.machines[at].is_paused = false,
            Self::Partition => cluster.machines[at].host.isolate(false),
        }
    }
}

fn in_use() -> Cluster {
    let mut cluster = Cluster::start(CHUNKS as u32, |_| {});
    cluster.write(first_page_of_each(CHUNKS));
    cluster
}

/// How long it takes to write a new page of each chunk, and to read all pages back.
fn time_to_serve(cluster: &mut Cluster) -> Duration {
    let start = cluster.world.now();
    cluster.write(first_page_of_each(CHUNKS).map(|page| page + 1));
    cluster.read_back();
    cluster.world.now() - start
}

#[test]
fn one_failure_needs_neither_an_operator_nor_a_manager() {
    for (fault, at) in FAULTS.into_iter().flat_map(|fault| (0..3).map(move |at| (fault, at))) {
        let mut cluster = in_use();
        cluster.has_manager = false;
        fault.begin(&mut cluster, at);
        for _ in 0..10 {
            let took = time_to_serve(&mut cluster);
            assert!(took < SECOND, "{took:?} during {fault:?} of {at}");
            idle(&mut cluster, 1);
        }
        // Once it has caught up, it makes a majority with either of the others.
        fault.end(&mut cluster, at);
        idle(&mut cluster, 5);
        cluster.kill((at + 1) % 3);
        let took = time_to_serve(&mut cluster);
        assert!(took < SECOND, "{took:?} after {fault:?} of {at}");
    }
}

#[test]
fn a_new_owner_takes_over_when_a_node_and_the_gateway_fail_together() {
    for (fault, at) in FAULTS.into_iter().flat_map(|fault| (0..3).map(move |at| (fault, at))) {
        for seconds in [0, 10] {
            let mut cluster = in_use();
            cluster.gateway().isolate(true);
            cluster.gateway_has_manager = false;
            fault.begin(&mut cluster, at);
            idle(&mut cluster, seconds);
            cluster.take_over();
            let took = time_to_serve(&mut cluster);
            // A fence waits until a node has been silent for 5 s, unless it refuses connections (C8).
            let is_just_silent = seconds == 0 && !matches!(fault, Fault::Crash);
            let most = if is_just_silent { 6 * SECOND } else { 2 * SECOND };
            assert!(took < most, "{took:?}, {seconds} s after {fault:?} of {at}");
        }
    }
}

#[test]
fn an_attached_chunk_serves_within_five_seconds_of_the_return_of_a_second_node() {
    for (fault, (dead, returning)) in FAULTS.into_iter().flat_map(|fault| PAIRS.map(|pair| (fault, pair))) {
        for (millis, is_idle) in
            [0, 1000, 2100, 3300, 4700, 20_000].into_iter().flat_map(|it| [(it, false), (it, true)])
        {
            let mut cluster = in_use();
            cluster.cut_power(dead);
            cluster.write(first_page_of_each(CHUNKS));
            fault.begin(&mut cluster, returning);
            if !is_idle {
                cluster.submit(Request::Read(Range::new(0, PAGE)));
            }
            assert!(cluster.reply_within(Duration::from_millis(millis)).is_none());
            fault.end(&mut cluster, returning);
            let start = cluster.world.now();
            assert!(is_idle || cluster.reply_within(60 * SECOND) == Some(Reply::Data(cluster.page(0))));
            let took = cluster.world.now() - start + time_to_serve(&mut cluster);
            assert!(
                took < 5 * SECOND,
                "{took:?} after {millis} ms of {fault:?} of {returning}, with {dead} dead"
            );
        }
    }
}

/// With machine 0 dead, nothing is answered until it returns, or until the operator trusts the other two.
#[track_caller]
fn assert_waits(situation: impl Fn(&mut Cluster)) {
    for is_trusted in [false, true] {
        let mut cluster = in_use();
        situation(&mut cluster);
        cluster.submit(Request::Read(Range::new(0, PAGE)));
        assert!(cluster.reply_within(30 * SECOND).is_none(), "replicas that nobody vouched for have served");
        cluster.has_manager = is_trusted;
        cluster.gateway_has_manager = false;
        if is_trusted {
            (1..3).for_each(|at| cluster.trust(at));
        } else {
            cluster.boot(0);
        }
        assert!(cluster.reply_within(5 * SECOND) == Some(Reply::Data(cluster.page(0))));
        assert!(time_to_serve(&mut cluster) < 5 * SECOND);
    }
}

/// Machine 0 dies, and machine 1 has a fault, during which `meanwhile` happens.
#[track_caller]
fn assert_waits_after_a_second_fault(meanwhile: impl Fn(&mut Cluster)) {
    for fault in FAULTS {
        assert_waits(|cluster| {
            cluster.cut_power(0);
            cluster.write(first_page_of_each(CHUNKS));
            fault.begin(cluster, 1);
            idle(cluster, 5);
            meanwhile(cluster);
            fault.end(cluster, 1);
        });
    }
}

#[test]
fn a_new_owner_waits_after_two_faults() {
    assert_waits_after_a_second_fault(Cluster::take_over);
}

#[test]
fn an_owner_without_a_manager_waits_after_two_faults() {
    assert_waits_after_a_second_fault(|cluster| cluster.has_manager = false);
}

#[test]
fn an_owner_whose_session_broke_during_the_stall_waits() {
    assert_waits_after_a_second_fault(|cluster| {
        cluster.gateway_has_manager = false;
        idle(cluster, 2);
        // Another manager answers.
        (cluster.gateway_has_manager, cluster.sessions) = (true, Default::default());
    });
}

#[test]
fn a_cluster_that_was_shut_down_cleanly_waits_for_a_machine_that_does_not_boot() {
    assert_waits(|cluster| {
        cluster.settle();
        for machine in &mut cluster.machines {
            machine.running.take().unwrap().into_inner().stop().unwrap();
        }
        (1..3).for_each(|at| cluster.boot(at));
        cluster.take_over();
    });
}

/// Bug 802. The manager takes the list for a sign that the peer runs.
#[test]
fn a_node_that_starts_never_reports_that_it_reaches_a_dead_peer() {
    let mut cluster = Cluster::start(1, |_| {});
    let alive = cluster.report(2).node;
    cluster.kill(0);
    cluster.kill(1);
    cluster.boot(0);
    assert!(cluster.report(0).reachable_peers.iter().all(|&peer| peer == alive));
    cluster.run_until(|cluster| cluster.report(0).reachable_peers == [alive]);
}

/// Bug 808.
#[test]
fn a_silent_peer_is_not_reported_as_reached_for_the_whole_of_a_long_timeout() {
    let mut cluster = Cluster::start(1, |config| config.peer_timeout = 30 * crate::SECOND);
    let silent = cluster.report(1).node;
    let is_missed = |cluster: &mut Cluster| !cluster.report(0).reachable_peers.contains(&silent);
    assert!(!cluster.run_within(60 * crate::SECOND, is_missed));
    cluster.machines[1].is_paused = true;
    assert!(cluster.run_within(6 * crate::SECOND, is_missed));
}

/// Bugs 849 and 1270. An isolated node would draw a new trust id, and the replicas made for the old one be untrusted.
#[test]
fn a_node_whose_peers_all_change_keeps_its_trust_id() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.settle();
    let trust = cluster.report(0).trust;
    for peers in [&[1][..], &[], &[2], &[1]] {
        let ids = Vec::from_iter(peers.iter().map(|&at| cluster.report(at).node));
        let mut node_spec = cluster.node_spec(0, &cluster.layout()).unwrap();
        node_spec.peers.retain(|it| ids.contains(&it.node));
        cluster.reconcile(0, node_spec);
        crate::full_and_failed::idle(&mut cluster, 3);
        assert_eq!(cluster.report(0).trust, trust);
        assert!(
            ids.is_empty() || cluster.report(0).reachable_peers.iter().eq(&ids),
            "it keeps a former peer"
        );
    }
}
