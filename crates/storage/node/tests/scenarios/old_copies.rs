//! An old copy of a disk returns, and no manager says so (C9).

use parvol_client::Request;
use parvol_io::virt::{Drive, Image, Inputs, Recorded};
use parvol_node::Node;
use parvol_types::Range;
use parvol_types::limits::PEER_TRUST_IDS;
use parvol_types::trust::OperatorsWord;

use crate::SECOND;
use crate::cluster::{Cluster, PAGE, PORT};
use crate::restored_machines::assert_waits_for_the_other_holder;

/// A machine that was suspended when its disk was copied. A node that starts draws a new trust id, so only this can
/// come back under an old one.
struct LeftBehind {
    drive: Drive,
    node: Node,
}

/// Suspends machine 1, and starts another on this image of its disk.
fn replace_the_disk(cluster: &mut Cluster, image: &Image) -> LeftBehind {
    let machine = &mut cluster.machines[1];
    let node = machine.running.take().unwrap().into_inner();
    let drive = std::mem::replace(&mut machine.drive, cluster.world.drive(Default::default()));
    machine.drive.restore(image);
    cluster.boot(1);
    LeftBehind { drive, node }
}

fn move_the_disk(cluster: &mut Cluster) -> LeftBehind {
    replace_the_disk(cluster, &cluster.machines[1].drive.snapshot())
}

fn is_untrusted(cluster: &Cluster, at: usize) -> bool {
    cluster.report(at).replicas[0].untrusted
}

/// Has page 0 overwritten on machine 0 and the moved disk alone, and leaves the old copy with machine 2.
fn assert_the_old_copy_does_not_vote(mut cluster: Cluster, old: LeftBehind) {
    cluster.run_until(|cluster| !is_untrusted(cluster, 1));
    cluster.kill(2);
    cluster.write([0]);
    (0..2).for_each(|at| cluster.kill(at));
    let machine = &mut cluster.machines[1];
    machine.drive = old.drive;
    machine.running = Some(Recorded::new(old.node, machine.host.listen(PORT), Inputs::new(false)));
    cluster.boot(2);

    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert!(cluster.reply_within(10 * SECOND).is_none(), "a read was served from the old copy");
    assert!(cluster.node(1).is_superseded());
    assert!(!cluster.node(1).is_superseded_by_majority(), "bug 89: it stops on one peer's word");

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

        let left_behind = replace_the_disk(&mut cluster, &image);
        assert_the_old_copy_does_not_vote(cluster, left_behind);
    }
}

/// Bug 44: the only node that is left knows nothing of the later copy.
#[test]
fn an_old_copy_does_not_vote_although_nobody_knows_of_the_later_one() {
    for is_taken_over in [true, false] {
        let mut cluster = Cluster::start(1, |_| {});
        cluster.write([0]);
        cluster.settle();
        cluster.kill(2);
        let old = move_the_disk(&mut cluster);
        cluster.write([0]);
        (0..2).for_each(|at| cluster.kill(at));
        cluster.machines[1].drive = old.drive;
        cluster.boot(1);
        cluster.boot_trusted(2);
        assert_waits_for_the_other_holder(cluster, is_taken_over);
    }
}

/// The operator has given up the writes that only machine 0 holds, in slots beyond the leader's last.
#[test]
fn a_replica_that_returns_with_abandoned_writes_does_not_unseat_the_leader() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.write([0]);
    cluster.settle();
    let old = cluster.machines[1].drive.snapshot();
    cluster.kill(2);
    cluster.write(1..50);
    cluster.run_within(10 * SECOND, |_| false);
    (0..2).for_each(|at| cluster.kill(at));
    cluster.machines[1].drive.restore(&old);
    cluster.prefer_leader(0, 1);
    // Several elections leave every term that machine 0 knows behind.
    for _ in 0..3 {
        (1..3).for_each(|at| cluster.kill(at));
        (1..3).for_each(|at| cluster.boot_trusted(at));
        cluster.take_over();
        cluster.write([0]);
    }

    // Machine 0 is repaired, and would then be handed the lead.
    cluster.prefer_leader(0, 1);
    cluster.run_until(|cluster| cluster.report(1).replicas[0].leading.is_some());
    let chunk = cluster.report(1).replicas[0].chunk;
    let term = |cluster: &Cluster| cluster.node(1).group(chunk).unwrap().term();
    let before = term(&cluster);
    cluster.boot(0);
    cluster.run_within(30 * SECOND, |_| false);
    assert_eq!(term(&cluster), before);
    assert!(cluster.report(0).replicas[0].marks.has_lost_writes);
    cluster.say(0, OperatorsWord::DiscardLostWrites);
    cluster.run_within(30 * SECOND, |_| false);
    assert_eq!(term(&cluster), before);
    cluster.write([0]);
    cluster.compare_replicas();
}

#[test]
fn an_old_copy_stops_once_both_other_voters_refuse_it() {
    let mut cluster = Cluster::start(1, |_| {});
    let old = move_the_disk(&mut cluster);
    cluster.run_until(|cluster| !is_untrusted(cluster, 1));
    cluster.kill(1);
    let machine = &mut cluster.machines[1];
    machine.drive = old.drive;
    machine.running = Some(Recorded::new(old.node, machine.host.listen(PORT), Inputs::new(false)));
    cluster.run_until(|cluster| cluster.node(1).is_superseded_by_majority());
}
