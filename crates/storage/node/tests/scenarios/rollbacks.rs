//! A volume goes back to a snapshot on every replica, however that replica learns of it (C26).

use bytes::Bytes;
use parvol_client::{Failure, Reply, Request, RollbackStage, Volume};
use parvol_io::Net;
use parvol_io::virt::VirtNet;
use parvol_types::limits::MIN_CHUNK_BYTES;
use parvol_types::reader::LiveQuery;
use parvol_types::request::RequestError;
use parvol_types::version::{Level, Levels};
use parvol_types::{ChunkId, Range};
use parvol_wire::{Caller, Hello, RequestBody, Response, ResponseBody};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};
use crate::seeds::under_seeds;
use crate::snapshots::{Taken, check_on_the_third, data_bytes, delete, take, with_short_log};

/// Drives a new attachment until it stops at a stage. The snapshot is of the first chunk alone.
fn drive(cluster: &mut Cluster, snapshot: &Taken, may_revert: bool) -> RollbackStage {
    use RollbackStage::{Idle, Marking, Reverting};
    cluster.take_over();
    let mut stage = Idle;
    cluster.run_until(|cluster| {
        stage = cluster.volume.roll_back(snapshot.id, MIN_CHUNK_BYTES, may_revert);
        !matches!(stage, Idle | Marking(_) | Reverting(_))
    });
    stage
}

fn roll_back(cluster: &mut Cluster, snapshot: &Taken) {
    assert_eq!(drive(cluster, snapshot, true), RollbackStage::Done);
    let zeroes = Bytes::from(vec![0; PAGE as usize]);
    for (offset, page) in &mut cluster.pages {
        *page = snapshot.pages.get(offset).unwrap_or(&zeroes).clone();
    }
}

/// Overwrites, trims and first writes, beside two snapshots.
fn with_changes_to_undo() -> (Cluster, [Taken; 2]) {
    let mut cluster = with_short_log(1 << 30);
    cluster.write(0..100);
    let first = take(&mut cluster, 1);
    cluster.write(40..120);
    let second = take(&mut cluster, 2);
    cluster.write((0..200).step_by(3));
    cluster.trim(10..70);
    cluster.write([3000]);
    (cluster, [first, second])
}

#[test]
fn it_keeps_earlier_snapshots_frees_what_it_undoes_and_survives_a_power_cut() {
    under_seeds(|| {
        let (mut cluster, snapshots) = with_changes_to_undo();
        cluster.grow();
        cluster.volume.set_layout(cluster.layout()).unwrap();
        cluster.write([MIN_CHUNK_BYTES / PAGE]);
        cluster.settle();
        let copied = cluster.counters(0).copy_bytes;
        roll_back(&mut cluster, &snapshots[1]);
        cluster.write([3, 20]);
        assert_eq!(cluster.counters(0).copy_bytes, copied);
        (0..3).for_each(|at| cluster.cut_power(at));
        (0..3).for_each(|at| cluster.boot(at));
        cluster.check();
        cluster.reach("its space is free", |cluster| (0..3).all(|at| data_bytes(cluster, at) == 182 * PAGE));
    });
}

#[test]
fn a_replica_that_was_away_does_not_bring_the_undone_writes_back() {
    under_seeds(|| {
        for (later_writes, is_deleted, is_frozen_again) in
            [(0, false, false), (50, false, false), (50, true, false), (50, false, true), (50, true, true)]
        {
            let (mut cluster, [first, second]) = with_changes_to_undo();
            idle(&mut cluster, 1);
            cluster.kill(2);
            cluster.write(100..110);
            roll_back(&mut cluster, &second);
            cluster.write(300..300 + later_writes);
            let mut snapshots = vec![first];
            if is_deleted {
                delete(&mut cluster, second.id)
            } else {
                snapshots.push(second)
            }
            snapshots.extend(is_frozen_again.then(|| take(&mut cluster, 3)));
            cluster.write([6]);
            // The leader stops keeping entries for it.
            idle(&mut cluster, 3);
            cluster.boot(2);
            check_on_the_third(&mut cluster, &snapshots);
            let copies = cluster.counters(0).copies + cluster.counters(1).copies;
            assert!(later_writes == 0 || copies > 0, "it was not resynced");
        }
    });
}

/// The replica that passes the rollback on has never held what that undid.
#[test]
fn nor_does_it_if_a_new_replica_resyncs_it() {
    under_seeds(|| {
        let (mut cluster, snapshots) = with_changes_to_undo();
        idle(&mut cluster, 1);
        cluster.kill(2);
        roll_back(&mut cluster, &snapshots[1]);
        cluster.write(300..350);
        cluster.start_move(0);
        cluster.reach("the new replica votes", |cluster| {
            cluster.node(3).report().replicas.len() == 1
                && group(cluster, 3, 0).blocks_through() == group(cluster, 1, 0).blocks_through()
        });
        assert_eq!(data_bytes(&cluster, 3), 230 * PAGE, "it shares blocks as the others do");
        cluster.volume.set_layout(cluster.layout()).unwrap();
        cluster.prefer_leader(0, 2);
        cluster.reach("it leads", |cluster| group(cluster, 3, 0).is_serving());
        cluster.boot(2);
        cluster.prefer_leader(0, 1);
        cluster.reach("the one that was away leads", |cluster| group(cluster, 2, 0).is_serving());
        cluster.read_back();
        assert!(cluster.counters(3).copies > 0);
    });
}

#[test]
fn it_destroys_no_snapshot_that_a_manager_has_not_deleted() {
    let (mut cluster, [first, second]) = with_changes_to_undo();
    assert_eq!(drive(&mut cluster, &first, true), RollbackStage::Refused(0));
    cluster.read_back();
    delete(&mut cluster, second.id);
    idle(&mut cluster, 1);
    roll_back(&mut cluster, &first);
    check_on_the_third(&mut cluster, &[first]);
}

/// Bug 2822.
#[test]
fn a_reader_that_no_manager_knows_of_waits_until_it_has_ended_and_is_then_refused() {
    let (mut cluster, snapshots) = with_changes_to_undo();
    let open = |cluster: &Cluster, host| {
        let mut reader = Volume::open_read_only(cluster.layout(), Default::default()).unwrap();
        reader.set_opened_in(cluster.volume.epoch());
        (reader, cluster.world.host([10, 0, 2, host]).start())
    };
    let ask = |cluster: &Cluster, reader: &mut Volume| {
        reader.submit(cluster.world.now(), Request::Read(Range::new(0, PAGE))).unwrap();
    };
    let answer = |cluster: &mut Cluster, (reader, net): &mut (Volume, VirtNet)| {
        (0..1000).find_map(|_| {
            reader.step(cluster.world.now(), net);
            if let Some(query) = reader.poll_manager_query(cluster.world.now()) {
                reader.handle_manager_reply(cluster.world.now(), Some(cluster.answer_reader(&query)));
            }
            cluster.run_within(SECOND / 100, |_| false);
            reader.poll().map(|it| it.result)
        })
    };
    let (mut waiting, mut idle) = (open(&cluster, 1), open(&cluster, 2));
    assert_eq!(drive(&mut cluster, &snapshots[1], false), RollbackStage::Marked);
    ask(&cluster, &mut waiting.0);
    assert_eq!(answer(&mut cluster, &mut waiting), None);
    roll_back(&mut cluster, &snapshots[1]);
    let refusal = Some(Err(Failure::Fenced { certain: true }));
    assert_eq!(answer(&mut cluster, &mut waiting), refusal);

    // The chunk remembers it under later owners, without the snapshot, and after a restart.
    let mut later = open(&cluster, 3);
    delete(&mut cluster, snapshots[1].id);
    cluster.take_over();
    cluster.write(300..350);
    cluster.settle();
    (0..3).for_each(|at| cluster.cut_power(at));
    (0..3).for_each(|at| cluster.boot(at));
    cluster.read_back();
    ask(&cluster, &mut idle.0);
    assert_eq!(answer(&mut cluster, &mut idle), refusal);
    ask(&cluster, &mut later.0);
    assert_eq!(answer(&mut cluster, &mut later), Some(Ok(Reply::Data(cluster.page(0)))));
}

/// Bug 2830.
#[test]
fn a_reader_of_level_3_is_served_past_the_raise_and_refused_after_a_rollback() {
    let mut cluster = Cluster::start_at(Level::THIRD, 1, |_| {});
    cluster.write([0]);
    let snapshot = take(&mut cluster, 1);
    cluster.write([0]);
    let (layout, mut net) = (cluster.layout(), cluster.world.host([10, 0, 2, 1]).start());
    let (volume, levels) = (layout.volume, Levels { oldest: Level::THIRD, newest: Level::THIRD });
    let conn = net.connect(layout.nodes[0].address);
    parvol_wire::send(
        &mut net,
        conn,
        &Hello { levels, ..Hello::new(layout.cluster, Caller::Reader { volume }) },
    );
    let mut read = |cluster: &mut Cluster| {
        let ask = RequestBody::Live(LiveQuery::Read { range: Range::new(0, PAGE), committed: None });
        let request = parvol_wire::Request::new(1, ChunkId { volume, index: 0 }, ask);
        (0..100).find_map(|_| {
            parvol_wire::send(&mut net, conn, &request);
            net.flush();
            cluster.run_within(SECOND, |_| false);
            while net.poll().is_some() {}
            let answer = parvol_wire::receive::<Response>(&mut net, conn).unwrap()?.header.answer;
            (answer != Err(RequestError::Busy)).then_some(answer)
        })
    };
    assert!(matches!(read(&mut cluster), Some(Ok(ResponseBody::LiveData(_)))));
    cluster.upgrade();
    assert!(matches!(read(&mut cluster), Some(Ok(ResponseBody::LiveData(_)))));
    roll_back(&mut cluster, &snapshot);
    let by = cluster.volume.epoch();
    assert_eq!(read(&mut cluster), Some(Err(RequestError::Fenced { by, certain: true })));
}

#[test]
fn it_makes_room_on_full_nodes() {
    let mut cluster = Cluster::with_capacities(1, [32; 3]);
    cluster.write(0..100);
    let snapshot = take(&mut cluster, 1);
    let is_stalled = |page: u64| {
        cluster.submit(Request::Write { offset: page * PAGE, data: vec![7; PAGE as usize].into() });
        cluster.reply_within(5 * SECOND).is_none()
    };
    assert!((0..MIN_CHUNK_BYTES / PAGE).any(is_stalled), "the nodes are not full");
    roll_back(&mut cluster, &snapshot);
    cluster.write(100..400);
    cluster.check();
}
