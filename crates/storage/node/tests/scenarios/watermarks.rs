//! A machine is resumed unnoticed and the only holder of a write is lost, after the owner has left (C8, bug 1470).

use bytes::Bytes;
use parvol_client::{Reply, Request, State};
use parvol_types::Range;

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::idle;
use crate::restored_machines::{Snapshot, cut_apart};
use crate::roll_calls::{assert_recovers, restore};
use crate::seeds::under_seeds;

/// It leads at first.
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
const BYSTANDER: usize = 3;

/// Page 0 is on all three, and A's machine has an image.
fn with_an_image() -> (Cluster, Snapshot) {
    let mut cluster = Cluster::with_snapshots(|_| {});
    cluster.write([0]);
    idle(&mut cluster, 2);
    let image = Snapshot::of(&mut cluster, A);
    (cluster, image)
}

/// Page 0 is written again, the owner hands over, A forgets that write, and B, which alone has it, is lost.
/// Also gives what the page was before.
fn lose_the_holder() -> (Cluster, Bytes) {
    let (mut cluster, image) = with_an_image();
    cut_apart(&cluster, A, C);
    cut_apart(&cluster, B, C);
    let first = cluster.page(0);
    cluster.write([0]);
    cluster.hand_over();
    cluster.kill(B);
    restore(&mut cluster, A, &image);
    (cluster, first)
}

/// No read is answered, and A tells the manager how far it has got.
#[track_caller]
fn assert_refused(cluster: &mut Cluster) {
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    let mut has_told = false;
    let is_answered = cluster.run_within(20 * SECOND, |cluster| {
        has_told |= [A, C].iter().any(|&at| !cluster.node(at).owner_questions().is_empty());
        cluster.volume.poll().is_some()
    });
    assert!(!is_answered, "a stale page was read");
    assert!(has_told, "no replica was short of the watermark, so something else kept the read waiting");
}

#[track_caller]
fn assert_answered_by_the_holder(cluster: &mut Cluster) {
    cluster.boot(B);
    assert!(cluster.reply_within(20 * SECOND) == Some(Reply::Data(cluster.page(0))), "the write is not read");
}

#[test]
fn the_next_owner_waits_for_the_replica_that_holds_what_the_last_was_promised() {
    under_seeds(|| {
        let (mut cluster, _) = lose_the_holder();
        cluster.take_over();
        assert_refused(&mut cluster);
        assert_eq!(cluster.volume.state(), State::Attaching);
        assert_answered_by_the_holder(&mut cluster);
        assert_recovers(cluster);
    });
}

#[test]
fn so_does_a_reader() {
    under_seeds(|| {
        let (mut cluster, _) = lose_the_holder();
        cluster.attach_reader();
        assert_refused(&mut cluster);
        assert_answered_by_the_holder(&mut cluster);
    });
}

#[test]
fn and_one_that_began_before_the_handover_and_has_missed_the_layout() {
    under_seeds(|| {
        let (mut cluster, _) = lose_the_holder();
        let watermarks = std::mem::take(&mut cluster.watermarks);
        cluster.attach_reader();
        cluster.watermarks = watermarks;
        assert_refused(&mut cluster);
        assert_answered_by_the_holder(&mut cluster);
    });
}

#[test]
fn a_waiting_takeover_ends_when_the_operator_accepts_the_loss() {
    under_seeds(|| {
        let (mut cluster, first) = lose_the_holder();
        cluster.take_over();
        assert_refused(&mut cluster);
        cluster.give_up_watermarks();
        assert!(cluster.reply_within(20 * SECOND) == Some(Reply::Data(first)));
    });
}

/// The owner dies without a handover. But B has been replaced, which the manager knows, and A and C have no trace of.
#[test]
fn a_leader_that_has_forgotten_a_finished_move_admits_no_fence() {
    under_seeds(|| {
        let (mut cluster, image) = with_an_image();
        // Neither C nor the bystander sees anything of A's first life.
        [C, BYSTANDER].into_iter().for_each(|at| cut_apart(&cluster, A, at));
        cluster.machines[C].gets_node_spec = false;
        cluster.write([0]);
        cluster.start_move(B);
        let new = cluster.machines.len() - 1;
        cluster.finish_move(B);
        cluster.note_finished_moves();
        cluster.kill(new);
        cluster.has_manager = false;
        restore(&mut cluster, A, &image);
        cluster.take_over();
        assert_refused(&mut cluster);
    });
}

/// Bug 1963. The owner hands on nothing.
#[test]
fn a_takeover_waits_for_what_a_connected_owner_was_promised_until_that_has_gone() {
    under_seeds(|| {
        let (mut cluster, image) = with_an_image();
        cut_apart(&cluster, A, C);
        cut_apart(&cluster, B, C);
        let first = cluster.page(0);
        cluster.write([0]);
        cluster.kill(B);
        restore(&mut cluster, A, &image);
        cluster.submit(Request::Read(Range::new(0, PAGE)));
        assert!(cluster.reply_within(10 * SECOND).is_none(), "the owner read a stale page");

        let connections = std::mem::replace(&mut cluster.net, cluster.world.host([10, 0, 1, 9]).start());
        cluster.take_over();
        cluster.submit(Request::Read(Range::new(0, PAGE)));
        assert!(cluster.reply_within(10 * SECOND).is_none(), "its successor read a stale page");
        drop(connections);
        assert!(cluster.reply_within(20 * SECOND) == Some(Reply::Data(first)));
    });
}
