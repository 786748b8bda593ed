//! A node is rebuilt on a new disk, and another is lost while the old and the new replica are both voters.

use parvol_client::{Reply, Request};
use parvol_types::trust::OperatorsWord;
use parvol_types::{ChunkId, Range, VolumeId};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};

const REBUILT: usize = 1;

fn voters(cluster: &Cluster, at: usize) -> usize {
    let node = cluster.node(at);
    node.group(ChunkId { volume: VolumeId(1), index: 0 }).unwrap().latest_members().voters.len()
}

#[test]
fn no_majority_needs_two_disks_of_one_node() {
    for (survivor, lost, restarts) in [(0, 2, false), (0, 2, true), (2, 0, false), (2, 0, true)] {
        let mut cluster = Cluster::start(1, |_| {});
        cluster.write(0..64);
        cluster.kill(REBUILT);
        cluster.write(64..128);
        cluster.wipe(REBUILT);
        cluster.boot(REBUILT);
        // The follower's ack would commit the promotion.
        cluster.run_until(|cluster| voters(cluster, 0) == 4);
        cluster.machines[2].drive.stall(true);
        cluster.run_until(|cluster| [survivor, REBUILT].into_iter().all(|at| voters(cluster, at) == 4));
        cluster.kill(lost);
        cluster.machines[2].drive.stall(false);
        cluster.run_within(SECOND, |_| false);
        if restarts {
            cluster.kill(survivor);
            cluster.boot(survivor);
        }

        // The lost node and the old disk might be serving.
        cluster.submit(Request::Read(Range::new(0, PAGE)));
        assert_eq!(cluster.reply_within(10 * SECOND), None);
        cluster.trust_successor(REBUILT);
        assert_eq!(cluster.reply_within(10 * SECOND), Some(Reply::Data(cluster.page(0))));
        cluster.write(128..160);
        cluster.read_back();
        assert_eq!(voters(&cluster, REBUILT), 3);
        cluster.boot(lost);
        cluster.check();
    }
}

/// Bug 65: no manager tells the old disk that it has been superseded.
#[test]
fn an_old_disk_does_not_serve_with_the_lost_node_after_its_successor_was_trusted() {
    let (mut cluster, survivor, lost) = (Cluster::start(1, |_| {}), 0, 2);
    cluster.write([0]);
    cluster.settle();
    cluster.kill(REBUILT);
    let machine = &mut cluster.machines[REBUILT];
    let image = machine.drive.snapshot();
    cluster.wipe(REBUILT);
    cluster.boot(REBUILT);
    cluster.run_until(|cluster| [survivor, REBUILT].into_iter().all(|at| voters(cluster, at) == 4));
    cluster.kill(lost);
    cluster.run_within(SECOND, |_| false);
    cluster.trust_successor(REBUILT);
    cluster.write([0]);

    [survivor, REBUILT].into_iter().for_each(|at| cluster.kill(at));
    cluster.machines[REBUILT].drive.restore(&image);
    [REBUILT, lost].into_iter().for_each(|at| cluster.boot(at));
    // The first owner knows what it was promised, and the second does not.
    for _ in 0..2 {
        cluster.submit(Request::Read(Range::new(0, PAGE)));
        assert!(
            cluster.reply_within(10 * SECOND).is_none(),
            "the old disk and the lost node served old data"
        );
        cluster.take_over();
    }

    // Bug 1544: after a recovery, no assignment can show the waiver.
    let (report, mut spec) =
        (cluster.report(REBUILT), cluster.node_spec(REBUILT, &cluster.layout()).unwrap());
    let chunk = report.replicas[0].chunk;
    (spec.trusted.word, spec.trusted.except) = (OperatorsWord::Trust(report.trust), vec![chunk]);
    (spec.trusted_at, spec.assignments) = (2, Vec::new());
    cluster.reconcile(REBUILT, spec);
    assert!(cluster.node(REBUILT).group(chunk).unwrap().is_untrusted());

    // Bug 702: the operator trusts the old disk, for the sake of another chunk.
    for is_waived in [true, false] {
        let (report, mut spec) =
            (cluster.report(REBUILT), cluster.node_spec(REBUILT, &cluster.layout()).unwrap());
        (spec.trusted, spec.trusted_at) = (OperatorsWord::Trust(report.trust).into(), u64::from(is_waived));
        let (old, assignment) = (report.replicas[0].replica, &mut spec.assignments[0]);
        (assignment.replica, assignment.leaving) = (old, vec![old]);
        assignment.vouched_successor.take_if(|_| !is_waived);
        cluster.reconcile(REBUILT, spec.clone());
        spec.assignments.clear();
        cluster.reconcile(REBUILT, spec);
        assert_eq!(cluster.node(REBUILT).group(report.replicas[0].chunk).unwrap().is_untrusted(), is_waived);
    }
}

/// Bug 847. Reading the leader's index takes longer than a resync may be silent.
#[test]
fn a_disk_is_rebuilt_although_the_search_for_its_blocks_takes_long() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.write((0..4096).step_by(8));
    for at in 0..2 {
        cluster.machines[at].index_memory_bytes = 0;
        cluster.kill(at);
        cluster.boot(at);
        cluster.settle();
    }
    crate::full_and_failed::idle(&mut cluster, 10);
    cluster
        .machines
        .iter()
        .for_each(|it| it.drive.set_latency(parvol_io::virt::Latency::micros(2_000_000, 2_000_000)));
    cluster.kill(2);
    cluster.wipe(2);
    cluster.boot(2);
    assert!(
        cluster.run_within(600 * crate::SECOND, |cluster| (0..2).any(|at| cluster.counters(at).copies > 0))
    );
}
