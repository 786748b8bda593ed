//! What a reader of a snapshot gets from replicas that have forgotten something (C8, C9, C21).

use bytes::Bytes;
use parvol_client::{Failure, Reply, Request, Volume};
use parvol_types::ownership::{CUT_HOLD, SnapshotFailure};
use parvol_types::trust::OperatorsWord;
use parvol_types::{Range, SnapshotId};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};
use crate::restored_machines::{Snapshot as Image, cut_apart};
use crate::roll_calls::restore;
use crate::seeds::under_seeds;
use crate::snapshots::{check_on_the_third, take};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

/// Puts a reader of the snapshot in the gateway's place, and has it read page 0.
fn start_to_read(cluster: &mut Cluster, id: u64) {
    let layout = cluster.layout();
    let size_bytes = layout.size_bytes;
    cluster.volume = Volume::open_snapshot(layout, SnapshotId(id), size_bytes, Default::default()).unwrap();
    cluster.net = cluster.world.host([10, 0, 1, 4]).start();
    cluster.submit(Request::Read(Range::new(0, PAGE)));
}

fn answer(cluster: &mut Cluster) -> Option<Result<Reply, Failure>> {
    let mut completion = None;
    cluster.run_within(20 * SECOND, |cluster| {
        completion = cluster.volume.poll();
        completion.is_some()
    });
    completion.map(|it| it.result)
}

/// Only A and B have the freeze and the write before it. A forgets both, and B is lost. Gives the snapshot's page 0.
fn forget_the_freeze() -> (Cluster, Bytes) {
    let mut cluster = Cluster::with_snapshots(|_| {});
    cluster.write([0]);
    idle(&mut cluster, 2);
    let image = Image::of(&mut cluster, A);
    cut_apart(&cluster, A, C);
    cut_apart(&cluster, B, C);
    cluster.write([0]);
    take(&mut cluster, 1);
    cluster.hand_over();
    cluster.kill(B);
    restore(&mut cluster, A, &image);
    let page = cluster.page(0);
    (cluster, page)
}

/// Bug 2120.
#[test]
fn a_resumed_leader_does_not_call_a_snapshot_deleted_whose_freeze_it_has_forgotten() {
    under_seeds(|| {
        for has_missed_the_handover in [false, true] {
            let (mut cluster, page) = forget_the_freeze();
            let watermarks = cluster.watermarks.clone();
            cluster.watermarks.retain(|_, _| !has_missed_the_handover);
            start_to_read(&mut cluster, 1);
            cluster.watermarks = watermarks;
            assert_eq!(answer(&mut cluster), None);
            cluster.boot(B);
            assert_eq!(answer(&mut cluster), Some(Ok(Reply::Data(page))));
        }
    });
}

#[test]
fn once_its_loss_is_accepted_the_reader_gets_an_error_and_no_bytes() {
    under_seeds(|| {
        let (mut cluster, _) = forget_the_freeze();
        start_to_read(&mut cluster, 1);
        cluster.give_up_watermarks();
        assert_eq!(answer(&mut cluster), Some(Err(Failure::SnapshotDeleted)));
    });
}

#[test]
fn a_leader_that_has_forgotten_only_later_writes_serves_it() {
    under_seeds(|| {
        let mut cluster = Cluster::with_snapshots(|_| {});
        cluster.write([0]);
        take(&mut cluster, 1);
        idle(&mut cluster, 2);
        let (image, page) = (Image::of(&mut cluster, A), cluster.page(0));
        cut_apart(&cluster, A, C);
        cut_apart(&cluster, B, C);
        cluster.write([0]);
        cluster.hand_over();
        cluster.kill(B);
        restore(&mut cluster, A, &image);
        start_to_read(&mut cluster, 1);
        assert_eq!(answer(&mut cluster), Some(Ok(Reply::Data(page))));
    });
}

/// A layer is named by the slot of its freeze. Here C returns with a layer of that name from a history that was given up.
#[test]
fn a_layer_of_lost_writes_is_not_taken_for_a_later_snapshot_in_the_same_slot() {
    under_seeds(|| {
        let mut cluster = Cluster::start(1, |_| {});
        cluster.write(0..8);
        cluster.settle();
        let backup = cluster.machines[B].drive.snapshot();
        let kept = cluster.pages.clone();
        cluster.kill(A);
        cluster.write(2..12);
        take(&mut cluster, 1);
        idle(&mut cluster, 5);
        let slot_of = |cluster: &Cluster, at, id| {
            group(cluster, at, 0).chunk_state().snapshots.slot_of(SnapshotId(id)).expect("it is frozen")
        };
        let lost_slot = slot_of(&cluster, C, 1);

        [B, C].into_iter().for_each(|at| cluster.kill(at));
        cluster.machines[B].drive.restore(&backup);
        [A, B].into_iter().for_each(|at| cluster.boot_trusted(at));
        cluster.pages = kept;
        cluster.pages.extend((8..12).map(|page| (page * PAGE, vec![0; PAGE as usize].into())));
        cluster.take_over();
        cluster.write([0]);
        while group(&cluster, A, 0).held_slots().end < lost_slot {
            cluster.write([0]);
        }
        let later = take(&mut cluster, 2);
        assert_eq!(slot_of(&cluster, A, 2), lost_slot);
        cluster.write([1]);

        cluster.boot(C);
        cluster.reach("C reports the loss", |cluster| group(cluster, C, 0).marks().has_lost_writes);
        cluster.say(C, OperatorsWord::DiscardLostWrites);
        check_on_the_third(&mut cluster, &[later]);
        start_to_read(&mut cluster, 1);
        assert_eq!(answer(&mut cluster), Some(Err(Failure::SnapshotDeleted)));
    });
}

/// The owner has yet to see the layout that asks for the snapshot when it and every node are imaged. Gives what page 0 of the
/// snapshot reads as after they have all been resumed, and what it was in their first life.
fn cut_in_two_lives(ask: fn(&mut Cluster)) -> (Option<Result<Reply, Failure>>, Bytes) {
    let until_the_image = || {
        let mut cluster = Cluster::with_snapshots(|_| {});
        cluster.write([0]);
        idle(&mut cluster, 2);
        cluster
    };
    let mut cluster = until_the_image();
    ask(&mut cluster);
    cluster.reach("it is made", |cluster| cluster.snapshot_outcome.is_some_and(|it| it.1.is_ok()));
    let first = cluster.page(0);

    // An identical run stands for the images. Only the manager remembers the first life.
    let heard = cluster.rendezvous;
    let mut cluster = until_the_image();
    cluster.rendezvous = heard;
    cluster.write([0]);
    ask(&mut cluster);
    idle(&mut cluster, 5);
    start_to_read(&mut cluster, 1);
    (answer(&mut cluster), first)
}

fn ask_as_a_manager_does(cluster: &mut Cluster) {
    let now = cluster.gateway_clock();
    cluster.volume.ask_for_snapshot(now, SnapshotId(1));
}

/// Bug 2121. The snapshot is lost with all else that followed the images, but it is never another instant.
#[test]
fn an_owner_that_is_resumed_with_every_replica_does_not_cut_a_snapshot_again() {
    under_seeds(|| {
        assert_eq!(cut_in_two_lives(ask_as_a_manager_does).0, Some(Err(Failure::SnapshotDeleted)));
        let (without_admission, first) =
            cut_in_two_lives(|cluster| cluster.volume.take_snapshot(SnapshotId(1)));
        assert!(matches!(without_admission, Some(Ok(Reply::Data(page))) if page != first));
    });
}

#[test]
fn a_cut_that_the_manager_does_not_admit_holds_writes_back_only_briefly() {
    for is_manager_back in [true, false] {
        let mut cluster = Cluster::start(1, |_| {});
        cluster.write([0]);
        ask_as_a_manager_does(&mut cluster);
        cluster.reach("the cut is placed", |cluster| cluster.volume.placed_cut().is_some());
        cluster.gateway_has_manager = false;
        let placed_at = cluster.world.now();
        cluster.write([0]);
        assert!((CUT_HOLD..SECOND / 2).contains(&(cluster.world.now() - placed_at)));

        idle(&mut cluster, if is_manager_back { 2 } else { 12 });
        cluster.gateway_has_manager = true;
        cluster.run_until(|cluster| cluster.snapshot_outcome.is_some());
        let (page, outcome) = (cluster.page(0), cluster.snapshot_outcome.unwrap().1);
        cluster.write([0]);
        start_to_read(&mut cluster, 1);
        let expected = if is_manager_back { Ok(Reply::Data(page)) } else { Err(Failure::SnapshotDeleted) };
        assert_eq!(answer(&mut cluster), Some(expected));
        assert_eq!(outcome.err(), (!is_manager_back).then_some(SnapshotFailure::NotAdmitted));
    }
}
