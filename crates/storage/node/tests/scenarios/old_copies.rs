//! An old copy of a disk returns, and no manager says so (C9).

use parvol_client::Request;
use parvol_io::virt::Image;
use parvol_types::Range;
use parvol_types::limits::PEER_TRUST_IDS;

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};

/// Crashes machine 1, and takes its disk to another machine. Gives what is left behind.
fn move_the_disk(cluster: &mut Cluster) -> Image {
    cluster.kill(1);
    let machine = &mut cluster.machines[1];
    let left_behind = machine.drive.snapshot();
    cluster.boot(1);
    left_behind
}

fn is_untrusted(cluster: &Cluster, at: usize) -> bool {
    cluster.report(at).replicas[0].untrusted
}

/// Has page 0 overwritten on machine 0 and the moved disk alone, and leaves the old copy with machine 2.
fn assert_the_old_copy_does_not_vote(mut cluster: Cluster, image: Image) {
    cluster.run_until(|cluster| !is_untrusted(cluster, 1));
    cluster.kill(2);
    cluster.write([0]);
    (0..2).for_each(|at| cluster.kill(at));
    cluster.machines[1].drive.restore(&image);
    (1..3).for_each(|at| cluster.boot(at));

    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert!(cluster.reply_within(10 * SECOND).is_none(), "a read was served from the old copy");
    assert!(cluster.machines[1].running.as_ref().unwrap().0.is_superseded());

    cluster.kill(1);
    (0..2).for_each(|at| cluster.boot(at));
    assert!(cluster.reply_within(10 * SECOND).is_some());
    cluster.check();
}

#[test]
fn a_peer_refuses_an_old_copy() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.write([0]);
    cluster.settle();
    let left_behind = move_the_disk(&mut cluster);
    assert_the_old_copy_does_not_vote(cluster, left_behind);
}

#[test]
fn a_peer_refuses_an_old_copy_that_it_never_heard_from() {
    let mut cluster = Cluster::new(1, |_| {});
    cluster.machines[2].is_paused = true;
    cluster.write([0]);
    cluster.kill(2);
    let left_behind = move_the_disk(&mut cluster);
    cluster.machines[2].is_paused = false;
    cluster.boot(2);
    assert_the_old_copy_does_not_vote(cluster, left_behind);
}

#[test]
fn a_moved_disk_regains_its_vote_only_when_every_voter_has_heard_of_it() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.write([0]);
    cluster.settle();
    cluster.machines[1].host.cut_to(&cluster.machines[2].host);
    let left_behind = move_the_disk(&mut cluster);
    assert!(!cluster.run_within(10 * SECOND, |cluster| !is_untrusted(cluster, 1)));
    cluster.machines[1].host.reconnect_to(&cluster.machines[2].host);
    assert_the_old_copy_does_not_vote(cluster, left_behind);
}

#[test]
fn a_peer_remembers_the_last_run_of_a_disk_that_is_restored_with_a_long_history() {
    // The image is from the run just before the last, or from so long ago that the peer has forgotten it.
    for runs_since_image in [1, PEER_TRUST_IDS] {
        let mut cluster = Cluster::start(1, |_| {});
        cluster.write([0]);
        let reboot = |cluster: &mut Cluster| {
            cluster.settle();
            move_the_disk(cluster);
            cluster.run_until(|cluster| !is_untrusted(cluster, 1));
        };
        (0..PEER_TRUST_IDS).for_each(|_| reboot(&mut cluster));
        let image = cluster.machines[1].drive.snapshot();
        (0..runs_since_image).for_each(|_| reboot(&mut cluster));
        cluster.settle();

        cluster.kill(1);
        let machine = &mut cluster.machines[1];
        let left_behind = machine.drive.snapshot();
        machine.drive.restore(&image);
        cluster.boot(1);
        assert_the_old_copy_does_not_vote(cluster, left_behind);
    }
}

/// Bug 47: a snapshot of a virtual machine holds the disk and the memory of one moment, and its node is then restarted.
#[test]
fn a_node_that_starts_on_a_restored_machine_does_not_vote() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.write([0]);
    cluster.settle();
    cluster.kill(2);
    let image = cluster.machines[1].drive.snapshot();
    cluster.write([0]);
    (0..2).for_each(|at| cluster.kill(at));
    cluster.machines[1].drive.restore(&image);
    (1..3).for_each(|at| cluster.boot(at));
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert!(cluster.reply_within(10 * SECOND).is_none(), "a read was served from the restored machine");
}
