//! One voter is untrusted or is down, and another has no room for an undecided write (C7, C11).

use parvol_client::{Reply, Request};
use parvol_io::virt::{DriveConfig, Latency};
use parvol_types::Range;
use parvol_types::limits::MIB;

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{answers, group, idle, write};
use crate::seeds::{fails_under_seeds, first_that_reaches, under_seeds};
use crate::space::pages;

const UNTRUSTED: usize = 0;
const FULL: usize = 2;
const WRITE_MIB: u64 = 44;
const WRITE_BYTES: u64 = 2 * MIB;

/// The leader answers a write, and dies before a follower or its own disk has heard that it is committed.
fn die_with_an_undecided_write(cluster: &mut Cluster) {
    let last_write = |cluster: &Cluster, at| group(cluster, at, 0).chunk_state().last_write;
    let before = last_write(cluster, UNTRUSTED);
    cluster.submit(write(WRITE_MIB, WRITE_BYTES));
    cluster.reach("the leader has committed the write", |cluster| last_write(cluster, UNTRUSTED) > before);
    let leader = &cluster.machines[UNTRUSTED];
    cluster.machines[1..].iter().for_each(|follower| leader.host.cut_to(&follower.host));
    leader.drive.stall(true);
    assert_eq!(cluster.reply_within(SECOND), Some(Reply::Done));
    assert!(last_write(cluster, 1) <= before, "the follower has heard of the commit");

    cluster.machines[UNTRUSTED].host.reset_all();
    cluster.kill(UNTRUSTED);
    // Of all that a power cut can leave, this has none of the writes in flight.
    let drive = &cluster.machines[UNTRUSTED].drive;
    drive.restore(&drive.snapshot());
    drive.heal();
    cluster.world.heal_net();
}

/// The leader loses power just after a write that is larger than the full follower's headroom, and comes back.
/// The second chunk holds what fills that follower.
fn after_a_power_cut(can_vouch: bool) -> Cluster {
    let mut cluster = Cluster::with_capacities(2, [256, 256, 32]);
    cluster.write(pages(64..80));
    cluster.settle();
    cluster.write(pages(0..24));
    idle(&mut cluster, 1);
    assert!(cluster.report(FULL).full);
    die_with_an_undecided_write(&mut cluster);
    cluster.gateway_has_manager = can_vouch;
    cluster.boot(UNTRUSTED);
    cluster
}

/// Ends the stall that remains if the owner cannot vouch. No acknowledged write may be lost.
fn assert_the_stall_ends(remedy: impl FnOnce(&mut Cluster)) {
    let mut cluster = after_a_power_cut(false);
    idle(&mut cluster, 10);
    assert!(group(&cluster, UNTRUSTED, 0).is_untrusted());
    assert!((0..3).any(|at| group(&cluster, at, 0).is_leader()));
    assert!((0..3).all(|at| !group(&cluster, at, 0).is_serving()));

    remedy(&mut cluster);
    assert_nothing_is_lost(&mut cluster);
    cluster.run_until(|cluster| !group(cluster, UNTRUSTED, 0).is_untrusted());
}

/// Bug 125.
#[test]
fn the_owner_ends_the_stall_beside_a_full_follower_that_lacks_undecided_writes() {
    under_seeds(|| {
        let mut cluster = after_a_power_cut(true);
        cluster.submit(Request::Read(Range::new(0, PAGE)));
        assert!(cluster.reply_within(5 * SECOND) == Some(Reply::Data(cluster.page(0))));
        assert_nothing_is_lost(&mut cluster);
        cluster.write([0]);
        assert!(cluster.report(FULL).full && !group(&cluster, UNTRUSTED, 0).is_untrusted());
    });
}

/// What is left of bug 125. The read overlaps no undecided write.
#[test]
fn known_issue_without_a_vouch_a_replica_is_not_readmitted_beside_a_full_follower_that_lacks_undecided_writes()
 {
    fails_under_seeds("a read beside an untrusted replica and a full follower got no answer", || {
        let read = Request::Read(Range::new(0, PAGE));
        answers(
            &mut after_a_power_cut(false),
            read,
            "a read beside an untrusted replica and a full follower",
        );
    });
}

#[test]
fn a_trim_of_another_chunk_on_the_full_node_ends_the_stall() {
    under_seeds(|| {
        assert_the_stall_ends(|cluster| cluster.trim(pages(64..80)));
    });
}

#[test]
fn more_capacity_on_the_full_node_ends_the_stall() {
    under_seeds(|| {
        assert_the_stall_ends(|cluster| {
            cluster.kill(FULL);
            cluster.machines[FULL].capacity_bytes *= 2;
            cluster.boot(FULL);
        });
    });
}

#[test]
fn trusting_the_untrusted_replica_ends_the_stall() {
    under_seeds(|| {
        assert_the_stall_ends(|cluster| cluster.trust(UNTRUSTED));
    });
}

/// Bug 127. The full follower misses a trim of the first chunk, and the leader dies after an undecided write.
/// Its successor cuts the copy short before that has carried the trim.
///
/// A copy that has only trims to send can also end whole before that, which is as right, and leaves nothing to test.
fn with_a_log_only_follower(trimmed_mib: std::ops::Range<u64>) -> Cluster {
    first_that_reaches("the full follower is log-only", || after_a_missed_trim(trimmed_mib.clone()))
}

fn after_a_missed_trim(trimmed_mib: std::ops::Range<u64>) -> Option<Cluster> {
    let mut cluster = Cluster::with_capacities(2, [256, 256, 32]);
    cluster.write(pages(64..80));
    cluster.settle();
    cluster.write(pages(0..40));
    idle(&mut cluster, 1);
    cluster.kill(FULL);
    cluster.trim(pages(trimmed_mib));
    idle(&mut cluster, 5);
    die_with_an_undecided_write(&mut cluster);
    cluster.boot(FULL);
    // The leader must hear that it is full before its drive has freed what was trimmed.
    cluster.machines[FULL].drive.set_latency(Latency::micros(20_000, 30_000));
    cluster.reach("the copy has ended", |cluster| {
        group(cluster, FULL, 0).is_log_only() || group(cluster, 1, 0).is_serving()
    });
    cluster.machines[FULL].drive.set_latency(DriveConfig::default().latency);
    if !group(&cluster, FULL, 0).is_log_only() {
        assert_nothing_is_lost(&mut cluster);
        return None;
    }
    assert!(!group(&cluster, 1, 0).is_serving());
    Some(cluster)
}

fn assert_nothing_is_lost(cluster: &mut Cluster) {
    cluster.submit(Request::Read(Range::new(WRITE_MIB * MIB, WRITE_BYTES)));
    let reply = cluster.reply_within(10 * SECOND).expect("the undecided write is read");
    assert!(reply == Reply::Data(vec![1; WRITE_BYTES as usize].into()));
    cluster.read_back();
}

#[test]
fn a_missed_trim_makes_room_for_undecided_writes_while_a_voter_is_down() {
    under_seeds(|| {
        assert_nothing_is_lost(&mut with_a_log_only_follower(0..40));
    });
}

#[test]
fn a_missed_trim_makes_room_for_undecided_writes_beside_an_untrusted_replica() {
    under_seeds(|| {
        let mut cluster = with_a_log_only_follower(0..40);
        cluster.boot(UNTRUSTED);
        assert_nothing_is_lost(&mut cluster);
        cluster.check();
    });
}

#[test]
fn a_copy_does_not_take_the_room_that_a_missed_trim_makes_for_undecided_writes() {
    under_seeds(|| {
        assert_nothing_is_lost(&mut with_a_log_only_follower(0..3));
    });
}

/// The missed trim frees nothing. Room appears at different points between the leader's pings and the copy's probes.
#[test]
fn a_copy_does_not_take_the_room_that_is_added_for_undecided_writes() {
    for phase in 0..10 {
        let mut cluster = with_a_log_only_follower(60..61);
        cluster.run_within(5 * SECOND + phase * SECOND / 23, |_| false);
        assert!(!group(&cluster, 1, 0).is_serving());
        cluster.trim(pages(64..67));
        assert_nothing_is_lost(&mut cluster);
    }
}
