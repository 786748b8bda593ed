//! Restores with memory and clock that one witness cannot notice, although another could (C8).

use parvol_client::{Reply, Request};
use parvol_node::HostId;
use parvol_types::Range;
use parvol_types::limits::MIB;

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::idle;
use crate::restored_machines::{Clock, Snapshot, cut_apart};

/// It leads at first.
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

fn with_a_page() -> Cluster {
    let mut cluster = Cluster::with_snapshots(|_| {});
    cluster.write([0]);
    idle(&mut cluster, 2);
    cluster
}

/// Whether a read of page 0 is answered. It must then be right.
#[track_caller]
fn reads(cluster: &mut Cluster) -> bool {
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    let Some(reply) = cluster.reply_within(20 * SECOND) else { return false };
    assert!(reply == Reply::Data(cluster.page(0)), "a stale page was read");
    true
}

/// A has been cut off from C since the snapshot, for too short a time for C to notice.
fn restore_the_leader(cluster: &mut Cluster, snapshot: &Snapshot) {
    cluster.cut_power(A);
    snapshot.resume(cluster, Clock::SetBack);
    cluster.world.heal_net();
}

/// Bug 265. Three writes wait unread in the snapshot. A's first life admits a fourth among them, and tells only B.
#[test]
#[should_panic(expected = "Difference")]
fn known_issue_a_restored_leader_gives_one_slot_to_two_writes_with_another_peer_each_time() {
    (0..3).for_each(give_one_slot_twice);
}

fn give_one_slot_twice(late: usize) {
    let lengths = [512, PAGE, 16 * PAGE];
    let mut cluster = Cluster::with_snapshots(|_| {});
    // Each length has its own connection.
    let submit = |cluster: &mut Cluster, n: usize, byte: u8| {
        let data = vec![byte; lengths[n] as usize].into();
        cluster.submit(Request::Write { offset: (u64::from(byte) * 8 + n as u64) * MIB, data });
        cluster.run_within(SECOND / 200, |_| false);
    };
    (0..lengths.len()).for_each(|n| submit(&mut cluster, n, 1));
    cluster.machines[A].is_paused = true;
    (0..lengths.len()).for_each(|n| submit(&mut cluster, n, 2));
    let snapshot = Snapshot::of(&mut cluster, A);
    cut_apart(&cluster, A, C);
    submit(&mut cluster, late, 3);
    cluster.machines[A].is_paused = false;
    (0..7).for_each(|_| assert_eq!(cluster.reply_within(SECOND), Some(Reply::Done)));
    restore_the_leader(&mut cluster, &snapshot);
    idle(&mut cluster, 10);
    cluster.compare_replicas();
}

/// A has just forgotten a write that only B holds. Every node runs, and reaches the others.
fn with_a_forgetful_leader() -> Cluster {
    let mut cluster = with_a_page();
    let snapshot = Snapshot::of(&mut cluster, A);
    cut_apart(&cluster, A, C);
    cluster.write([0]);
    restore_the_leader(&mut cluster, &snapshot);
    cluster
}

/// Bug 265.
#[test]
#[should_panic(expected = "a stale page was read")]
fn known_issue_a_restored_leader_serves_a_new_owner_with_the_peer_that_noticed_nothing() {
    let mut cluster = with_a_forgetful_leader();
    cluster.take_over();
    reads(&mut cluster);
}

/// The host of A and B has just forgotten a write that C holds. C has run all the while, and has long hung up on them.
fn with_a_forgetful_host() -> Cluster {
    let mut cluster = with_a_page();
    for (at, host) in ["one", "one", "two", "two"].into_iter().enumerate() {
        cluster.kill(at);
        cluster.config.host = Some(HostId::of(host));
        cluster.boot(at);
    }
    idle(&mut cluster, 5);
    let snapshots = [A, B].map(|at| Snapshot::of(&mut cluster, at));
    cluster.write([0]);
    cluster.settle();
    [A, B].into_iter().for_each(|at| cluster.cut_power(at));
    idle(&mut cluster, 10);
    snapshots.iter().for_each(|it| it.resume(&mut cluster, Clock::SetBack));
    cluster
}

/// Bug 266.
#[test]
#[should_panic(expected = "a stale page was read")]
fn known_issue_two_nodes_that_are_restored_together_prove_each_other() {
    let mut cluster = with_a_forgetful_host();
    cluster.take_over();
    reads(&mut cluster);
}

/// Bug 268.
#[test]
fn a_restored_leader_gives_way_to_a_follower_that_holds_what_it_has_forgotten() {
    for restored in [with_a_forgetful_leader, with_a_forgetful_host] {
        for is_taken_over in [false, true] {
            let mut cluster = restored();
            if is_taken_over {
                idle(&mut cluster, 5);
                cluster.take_over();
            }
            assert!(reads(&mut cluster), "the read got no answer");
            cluster.check();
        }
    }
}
