//! What an owner notes of its NBD clients reaches each later owner, with no manager's help (C3, bug 2162).

use std::time::Duration;

use bytes::Bytes;
use parvol_client::{Reply, Request, State};
use parvol_types::Range;
use parvol_types::client_note::ClientNote;
use parvol_types::limits::{MIB, MIN_CHUNK_BYTES};
use parvol_types::version::Level;

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};
use crate::seeds::under_seeds;
use crate::snapshots::with_short_log;

const PORT: u16 = 10809;

fn leave(cluster: &mut Cluster, serial: u32) {
    cluster.reach("it is attached", |cluster| cluster.volume.state() == State::Ready);
    cluster.volume.leave_note(ClientNote { port: PORT, serial, ..ClientNote::default() });
}

/// The serial of the note that a new owner finds.
fn found(cluster: &mut Cluster) -> Option<u32> {
    cluster.take_over();
    cluster.reach("it has taken over", |cluster| cluster.volume.state() == State::Ready);
    cluster.volume.found_notes().get(PORT).map(|(_, note)| note.serial)
}

#[test]
fn a_note_outlasts_a_power_cut_and_owners_that_leave_none() {
    under_seeds(|| {
        let mut cluster = Cluster::start(3, |_| {});
        assert_eq!(found(&mut cluster), None);
        for serial in 1..4 {
            leave(&mut cluster, serial);
            cluster.write([u64::from(serial % 3) * MIN_CHUNK_BYTES / PAGE]);
        }
        (0..3).for_each(|at| cluster.cut_power(at));
        (0..3).for_each(|at| cluster.boot(at));
        for _ in 0..3 {
            assert_eq!(found(&mut cluster), Some(3));
            cluster.write([7]);
        }
        leave(&mut cluster, 1);
        cluster.trim(MIN_CHUNK_BYTES / PAGE..MIN_CHUNK_BYTES / PAGE + 1);
        assert_eq!(found(&mut cluster), Some(1), "a later owner's note is the later one");
        cluster.check();
    });
}

#[test]
fn a_resync_carries_it() {
    under_seeds(|| {
        let mut cluster = with_short_log(1 << 30);
        cluster.write([0]);
        idle(&mut cluster, 1);
        cluster.kill(2);
        leave(&mut cluster, 1);
        cluster.write(0..100);
        idle(&mut cluster, 3);
        cluster.boot(2);
        cluster.prefer_leader(0, 2);
        cluster.reach("the one that was away leads", |cluster| group(cluster, 2, 0).is_serving());
        assert!(cluster.counters(0).copies + cluster.counters(1).copies > 0, "it was not resynced");
        assert_eq!(found(&mut cluster), Some(1));
    });
}

/// C7 and C12. The note goes to the stalled chunk first, since that took the last one.
#[test]
fn a_chunk_without_a_majority_holds_up_no_other() {
    under_seeds(|| {
        let mut cluster = Cluster::with_leaders(2, 64);
        leave(&mut cluster, 1);
        cluster.write([0]);
        cluster.has_manager = false;
        [0, 2].into_iter().for_each(|at| cluster.kill(at));
        leave(&mut cluster, 2);
        cluster.submit(Request::Write { offset: PAGE, data: Bytes::from(vec![1; PAGE as usize]) });
        assert_eq!(cluster.reply_within(SECOND), None);
        for serial in 3..6 {
            leave(&mut cluster, serial);
            cluster.write([MIN_CHUNK_BYTES / PAGE]);
        }
        [0, 2].into_iter().for_each(|at| cluster.boot(at));
        assert_eq!(cluster.reply_within(30 * SECOND), Some(Reply::Done));
        cluster.has_manager = true;
        assert_eq!(found(&mut cluster), Some(5));
    });
}

#[test]
fn no_replica_gets_a_write_before_the_note_is_committed_and_reads_do_not_wait_for_it() {
    under_seeds(|| {
        let mut cluster = Cluster::start(1, |_| {});
        cluster.write([0]);
        cluster.settle();
        let slots = |cluster: &Cluster| group(cluster, 0, 0).held_slots().end.0;
        let before = slots(&cluster);
        leave(&mut cluster, 1);
        cluster.submit(Request::Read(Range::new(0, PAGE)));
        assert_eq!(cluster.reply_within(SECOND), Some(Reply::Data(cluster.page(0))));
        assert_eq!(slots(&cluster), before);
        cluster.submit(Request::Write { offset: PAGE, data: Bytes::from(vec![1; PAGE as usize]) });
        cluster.reach("the write has a slot", |cluster| slots(cluster) == before + 2);
        assert!((0..3).any(|at| group(&cluster, at, 0).chunk_state().notes.get(PORT).is_some()));
    });
}

/// C11.
#[test]
fn a_new_writer_trims_beside_a_stalled_write_when_every_disk_is_full() {
    under_seeds(|| {
        let mut cluster = Cluster::with_capacities(1, [32; 3]);
        let data = Bytes::from(vec![1; MIB as usize]);
        let stalled = (0..64).find(|at| {
            cluster.submit(Request::Write { offset: at * MIB, data: data.clone() });
            cluster.reply_within(5 * SECOND).is_none()
        });
        assert!(stalled.is_some_and(|at| at > 8) && (0..3).any(|at| cluster.report(at).full));
        leave(&mut cluster, 1);
        cluster.trim(0..8 * MIB / PAGE);
        assert_eq!(cluster.reply_within(30 * SECOND), Some(Reply::Done), "the stalled write goes on");
        assert_eq!(found(&mut cluster), Some(1));
    });
}

/// Each writer overwrites its predecessor's writes in flight, and each node in turn dies among them.
#[test]
fn writers_follow_each_other_under_load_while_nodes_fail() {
    under_seeds(|| {
        let mut cluster = Cluster::start(2, |_| {});
        for round in 0..6u32 {
            let (victim, last) = (round as usize % 3, 4 * round + 4);
            for serial in last - 3..=last {
                leave(&mut cluster, serial);
                for page in 0..16 {
                    let offset = page % 2 * MIN_CHUNK_BYTES + page * PAGE;
                    let data = Bytes::from(vec![serial as u8; PAGE as usize]);
                    cluster.pages.insert(offset, data.clone());
                    cluster.submit(Request::Write { offset, data });
                }
                cluster.run_within(Duration::from_micros(100 * u64::from(round)), |_| false);
            }
            cluster.kill(victim);
            (0..64).for_each(|_| assert_eq!(cluster.reply_within(30 * SECOND), Some(Reply::Done)));
            assert_eq!(found(&mut cluster), Some(last));
            cluster.boot(victim);
            cluster.check();
        }
    });
}

/// C12 and C20.
#[test]
fn writes_go_on_below_level_4_and_if_only_the_gateway_has_heard_of_the_upgrade() {
    under_seeds(|| {
        let mut cluster = Cluster::start_at(Level::THIRD, 1, |_| {});
        leave(&mut cluster, 1);
        cluster.write(0..4);
        cluster.has_manager = false;
        cluster.upgrade();
        leave(&mut cluster, 2);
        cluster.write(2..6);
        assert!((0..3).all(|at| group(&cluster, at, 0).chunk_state().notes.0.is_empty()));
        cluster.has_manager = true;
        cluster.give_node_spec();
        cluster.reach("the nodes have heard", |cluster| {
            (0..3).all(|at| cluster.report(at).level == Level::FOURTH)
        });
        cluster.settle();
        leave(&mut cluster, 3);
        cluster.write(4..8);
        assert_eq!(found(&mut cluster), Some(3));
        cluster.check();
    });
}

fn has_note(cluster: &Cluster, chunk: u32) -> bool {
    (0..3).all(|at| group(cluster, at, chunk).chunk_state().notes.get(PORT).is_some())
}

/// Bug 2570. Nobody writes after the upgrade, of which the nodes hear before or after the gateway.
#[test]
fn a_note_from_below_level_4_is_stored_once_the_nodes_can() {
    under_seeds(|| {
        for are_nodes_late in [false, true] {
            let mut cluster = Cluster::start_at(Level::OLDEST, 2, |_| {});
            leave(&mut cluster, 1);
            cluster.write([MIN_CHUNK_BYTES / PAGE]);
            cluster.has_manager = !are_nodes_late;
            cluster.upgrade();
            if are_nodes_late {
                assert!(!cluster.run_within(2 * SECOND, |cluster| has_note(cluster, 1)));
                cluster.has_manager = true;
                cluster.give_node_spec();
            }
            cluster.reach("it is stored", |cluster| has_note(cluster, 1));
            assert_eq!(found(&mut cluster), Some(1));
            cluster.check();
        }
    });
}

/// Bug 2571. The gateway repeats the note while the nodes are paused, and they refuse each copy.
#[test]
fn writes_go_on_after_a_note_was_refused_twice() {
    under_seeds(|| {
        let mut cluster = Cluster::start_at(Level::OLDEST, 1, |_| {});
        cluster.write(0..4);
        cluster.has_manager = false;
        cluster.upgrade();
        cluster.machines.iter_mut().for_each(|it| it.is_paused = true);
        leave(&mut cluster, 1);
        cluster.submit(Request::Write { offset: 0, data: cluster.page(0) });
        assert_eq!(cluster.reply_within(SECOND / 10), None);
        cluster.machines.iter_mut().for_each(|it| it.is_paused = false);
        assert_eq!(cluster.reply_within(30 * SECOND), Some(Reply::Done));
        cluster.write(2..6);
        assert_eq!(cluster.volume.state(), State::Ready);
    });
}
