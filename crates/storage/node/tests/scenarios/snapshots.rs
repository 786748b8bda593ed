//! Snapshots keep their bytes on every replica, however that replica came by them (C21).

use std::collections::BTreeMap;

use bytes::Bytes;
use parvol_client::{Failure, Reply, Request, State, Verifier, Volume};
use parvol_io::virt::VirtNet;
use parvol_types::limits::{MAX_CHUNK_SNAPSHOTS, MIB, MIN_CHUNK_BYTES, REPAIR_PIECE_BYTES};
use parvol_types::ownership::SnapshotFailure;
use parvol_types::version::Level;
use parvol_types::{ChunkId, Range, SnapshotId, VolumeId};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};
use crate::restored_machines::{Clock, Snapshot as MachineSnapshot, cut_apart};
use crate::seeds::under_seeds;
use crate::space::pages;

const CHUNK: ChunkId = ChunkId { volume: VolumeId(1), index: 0 };

/// A snapshot, and the pages that it must hold.
pub struct Taken {
    pub id: SnapshotId,
    pub pages: BTreeMap<u64, Bytes>,
}

struct Reader {
    volume: Volume,
    net: VirtNet,
}

impl Reader {
    fn open(cluster: &Cluster, id: SnapshotId) -> Self {
        let layout = cluster.layout();
        let volume =
            Volume::open_snapshot(layout.clone(), id, layout.size_bytes, Default::default()).unwrap();
        Self { volume, net: cluster.world.host([10, 0, 1, 3]).start() }
    }

    fn ask(&mut self, cluster: &mut Cluster, request: Request) -> Result<Reply, Failure> {
        self.volume.submit(cluster.world.now(), request)?;
        let mut completion = None;
        cluster.run_until(|cluster| {
            self.volume.step(cluster.world.now(), &mut self.net);
            completion = self.volume.poll();
            completion.is_some()
        });
        completion.unwrap().result
    }

    /// The pages of the first chunk that the answers to these requests name.
    fn list(&mut self, cluster: &mut Cluster, request: impl Fn(Range) -> Request) -> Vec<u64> {
        let (mut found, mut offset) = (Vec::new(), 0);
        while offset < MIN_CHUNK_BYTES {
            let reply = self.ask(cluster, request(Range::new(offset, MIN_CHUNK_BYTES - offset)));
            let Ok(Reply::Extents { written, through }) = reply else { panic!("{reply:?}") };
            found.extend(written.iter().flat_map(|range| range.offset / PAGE..range.end().div_ceil(PAGE)));
            offset = through;
        }
        found
    }
}

fn outcome_of(cluster: &mut Cluster, id: SnapshotId) -> Result<u64, SnapshotFailure> {
    cluster.volume.take_snapshot(id);
    cluster.run_until(|cluster| cluster.snapshot_outcome.is_some_and(|outcome| outcome.0 == id));
    cluster.snapshot_outcome.unwrap().1
}

pub fn take(cluster: &mut Cluster, id: u64) -> Taken {
    assert_eq!(outcome_of(cluster, SnapshotId(id)), Ok(cluster.layout().size_bytes));
    Taken { id: SnapshotId(id), pages: cluster.pages.clone() }
}

pub fn delete(cluster: &mut Cluster, id: SnapshotId) {
    cluster.deleted_snapshots.push(id);
    cluster.give_node_spec();
}

/// Reads every page that has ever been written, in the order of the offsets.
fn read_back(cluster: &mut Cluster, snapshot: &Taken) {
    let (mut reader, zeroes) = (Reader::open(cluster, snapshot.id), Bytes::from(vec![0; PAGE as usize]));
    for offset in cluster.pages.keys().copied().collect::<Vec<_>>() {
        let expected = Reply::Data(snapshot.pages.get(&offset).unwrap_or(&zeroes).clone());
        let read = reader.ask(cluster, Request::Read(Range::new(offset, PAGE)));
        assert!(read == Ok(expected), "the page at {offset} of {:?} is wrong", snapshot.id);
    }
}

/// The volume and these snapshots are right on the leader, and the same on the other replicas.
fn check(cluster: &mut Cluster, snapshots: &[Taken]) {
    cluster.check();
    for snapshot in snapshots {
        read_back(cluster, snapshot);
        let layout = cluster.layout();
        let mut verifier = Verifier::for_snapshot(layout.clone(), snapshot.id, layout.size_bytes).unwrap();
        let mut net = cluster.world.host([10, 0, 1, 2]).start();
        cluster.run_until(|cluster| {
            verifier.step(cluster.world.now(), &mut net);
            verifier.is_done()
        });
        assert_eq!(verifier.findings(), []);
    }
}

/// The same, and then with machine 2 as the leader.
pub fn check_on_the_third(cluster: &mut Cluster, snapshots: &[Taken]) {
    check(cluster, snapshots);
    cluster.prefer_leader(0, 2);
    cluster.run_until(|cluster| cluster.node(2).group(CHUNK).is_some_and(|group| group.is_serving()));
    cluster.read_back();
    snapshots.iter().for_each(|snapshot| read_back(cluster, snapshot));
}

pub fn with_short_log(copy_bytes_per_second: u64) -> Cluster {
    Cluster::start(1, |config| {
        (config.group.retain_entries, config.copy_bytes_per_second) = (16, copy_bytes_per_second)
    })
}

pub fn data_bytes(cluster: &Cluster, at: usize) -> u64 {
    cluster.report(at).replicas[0].data_bytes
}

/// Three snapshots with overwrites and trims between them. They and the volume hold 390 pages.
fn write_three_snapshots(cluster: &mut Cluster) -> Vec<Taken> {
    cluster.write(0..200);
    let first = take(cluster, 1);
    cluster.write((0..200).step_by(5));
    cluster.trim(20..30);
    cluster.write(300..302);
    let second = take(cluster, 2);
    cluster.trim(0..250);
    let third = take(cluster, 3);
    cluster.write(50..200);
    vec![first, second, third]
}

#[test]
fn a_follower_that_missed_the_freezes_keeps_later_writes_out_of_its_snapshots() {
    let mut cluster = with_short_log(1 << 30);
    cluster.write(0..100);
    cluster.run_within(SECOND, |_| false);
    cluster.kill(2);
    let snapshots = write_three_snapshots(&mut cluster);
    cluster.boot(2);
    check_on_the_third(&mut cluster, &snapshots);
    assert!(cluster.counters(0).copies > 0);
}

#[test]
fn an_empty_disk_is_sent_each_block_once_and_shares_it_as_the_leader_does() {
    let mut cluster = with_short_log(1 << 30);
    let snapshots = write_three_snapshots(&mut cluster);
    cluster.settle();
    let before = cluster.counters(0).copy_bytes;
    cluster.kill(2);
    cluster.wipe(2);
    cluster.boot(2);
    check_on_the_third(&mut cluster, &snapshots);
    assert_eq!(cluster.counters(0).copy_bytes - before, 390 * PAGE);
    assert_eq!([data_bytes(&cluster, 0), data_bytes(&cluster, 2)], [390 * PAGE; 2]);
}

#[test]
fn a_resync_ends_although_snapshots_come_and_go_and_it_is_interrupted() {
    under_seeds(|| {
        let mut cluster = with_short_log(2 * MIB);
        let mut snapshots = write_three_snapshots(&mut cluster);
        // A resync that the chunk waits for is not paced, so the other follower must be in sync.
        cluster.settle();
        cluster.kill(2);
        cluster.wipe(2);
        cluster.boot(2);
        let before = cluster.counters(0).copy_bytes;
        for round in 4.. {
            assert!(round < 30, "the new replica never caught up");
            for write in 0..20 {
                cluster.write([(write * 37 + round) % 320]);
                cluster.run_within(SECOND / 50, |_| false);
            }
            cluster.trim(round * 7..round * 7 + 3);
            snapshots.push(take(&mut cluster, round));
            if round % 2 == 0 {
                delete(&mut cluster, snapshots.remove(round as usize / 2 % snapshots.len()).id);
            }
            if cluster.is_whole() {
                assert!(round > 6, "the resync was over too soon to meet them");
                break;
            }
        }
        check_on_the_third(&mut cluster, &snapshots);
        assert!(
            cluster.counters(0).copy_bytes - before < 2 * data_bytes(&cluster, 0),
            "it kept starting again"
        );
    });
}

#[test]
fn snapshots_survive_a_loss_of_power_on_every_replica() {
    let mut cluster = Cluster::start(1, |_| {});
    let mut snapshots = write_three_snapshots(&mut cluster);
    delete(&mut cluster, snapshots.remove(1).id);
    cluster.write(0..10);
    (0..3).for_each(|at| cluster.cut_power(at));
    (0..3).for_each(|at| cluster.boot(at));
    check(&mut cluster, &snapshots);
}

#[test]
fn damage_that_only_a_snapshot_holds_is_repaired_from_that_snapshot() {
    let mut cluster = Cluster::start(1, |config| config.scrub_pause = 20 * SECOND);
    cluster.write(0..10);
    let snapshot = take(&mut cluster, 1);
    cluster.run_within(5 * SECOND, |_| false);
    cluster.damage(0, 3);
    cluster.damage(2, 7);
    cluster.write(0..10);
    read_back(&mut cluster, &snapshot);
    assert_eq!([0, 2].map(|at| cluster.counters(at).damage_repaired), [1, 0], "a read finds the leader's");
    cluster.run_until(|cluster| cluster.counters(2).damage_repaired == 1);
    check_on_the_third(&mut cluster, &[snapshot]);
}

/// Bug 890.
#[test]
fn a_read_of_a_snapshots_lost_block_does_not_hold_up_the_volumes_newer_one() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.write([3]);
    let snapshot = take(&mut cluster, 1);
    cluster.run_within(5 * SECOND, |_| false);
    (0..3).for_each(|at| cluster.damage(at, 3));
    cluster.write([3]);
    let mut reader = Reader::open(&cluster, snapshot.id);
    reader.volume.submit(cluster.world.now(), Request::Read(Range::new(3 * PAGE, PAGE))).unwrap();
    for _ in 0..20 {
        cluster.submit(Request::Read(Range::new(3 * PAGE, PAGE)));
        cluster.run_within(SECOND, |cluster| {
            reader.volume.step(cluster.world.now(), &mut reader.net);
            false
        });
        assert!(cluster.volume.poll().is_some_and(|it| it.result == Ok(Reply::Data(cluster.page(3)))));
    }
    assert!(reader.volume.poll().is_none());
}

/// Bug 868. Each layer takes the scrub 400 s, and node 2 restarts every 150 s.
#[test]
fn the_scrub_reaches_the_last_layer_of_a_node_that_keeps_restarting() {
    let mut cluster = Cluster::start(1, |config| {
        (config.scrub_pause, config.scrub_bytes_per_second) = (10 * SECOND, REPAIR_PIECE_BYTES / 25)
    });
    let pages = || (0..16).flat_map(|leaf| (0..REPAIR_PIECE_BYTES / PAGE).map(move |page| leaf * 256 + page));
    cluster.write(pages());
    take(&mut cluster, 1);
    cluster.write(pages());
    cluster.run_within(5 * SECOND, |_| false);
    cluster.damage(2, 12 * 256);
    let is_repaired = (0..8).any(|_| {
        cluster.cut_power(2);
        cluster.boot(2);
        cluster.run_within(150 * SECOND, |cluster| cluster.counters(2).damage_repaired > 0)
    });
    assert!(is_repaired);
}

/// Bug 863.
#[test]
fn the_scrub_gets_past_a_chunk_whose_layers_come_faster_than_it_reads_them() {
    let mut cluster = Cluster::start(2, |config| {
        (config.scrub_pause, config.scrub_bytes_per_second) = (10 * SECOND, 8 * PAGE)
    });
    cluster.write([MIN_CHUNK_BYTES / PAGE]);
    cluster.run_within(SECOND, |_| false);
    cluster.damage(2, MIN_CHUNK_BYTES / PAGE);
    let is_repaired = (1..100).any(|id| {
        cluster.write((0..16).map(|leaf| leaf * 256));
        take(&mut cluster, id);
        if id > 4 {
            delete(&mut cluster, SnapshotId(id - 4));
        }
        cluster.run_within(SECOND, |cluster| cluster.counters(2).damage_repaired > 0)
    });
    assert!(is_repaired);
}

#[test]
fn a_snapshot_lists_what_it_holds_and_what_differs_from_an_earlier_one() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.write([1, 2, 3, 1000]);
    take(&mut cluster, 1);
    cluster.write([2, 2000]);
    take(&mut cluster, 2);
    cluster.trim(3..4);
    take(&mut cluster, 3);
    cluster.write([5]);
    let mut reader = Reader::open(&cluster, SnapshotId(3));
    let since = |id| move |range| Request::Changes { since: SnapshotId(id), range };
    assert_eq!(reader.list(&mut cluster, Request::Extents), [1, 2, 1000, 2000]);
    assert_eq!(reader.list(&mut cluster, since(2)), [3]);
    assert_eq!(reader.list(&mut cluster, since(1)), [2, 3, 2000]);

    delete(&mut cluster, SnapshotId(2));
    cluster.run_within(SECOND, |_| false);
    assert_eq!(reader.list(&mut cluster, since(1)), [2, 3, 2000]);
    assert_eq!(reader.list(&mut cluster, since(2)).len() as u64, MIN_CHUNK_BYTES / PAGE);
    assert_eq!(reader.ask(&mut cluster, Request::Zero(Range::new(0, PAGE))), Err(Failure::ReadOnly));

    delete(&mut cluster, SnapshotId(3));
    cluster.run_within(SECOND, |_| false);
    assert_eq!(reader.ask(&mut cluster, Request::Read(Range::new(0, PAGE))), Err(Failure::SnapshotDeleted));
    assert_eq!(reader.volume.state(), State::SnapshotDeleted);
}

#[test]
fn a_cut_separates_the_requests_in_flight_also_across_a_border() {
    let mut cluster = Cluster::start(20, |_| {});
    let across = |border: u64| Range::new(border * MIN_CHUNK_BYTES - PAGE, 2 * PAGE);
    let write_all = |cluster: &mut Cluster, byte| {
        for border in (1..20).rev() {
            let data = vec![byte; 2 * PAGE as usize].into();
            cluster.submit(Request::Write { offset: across(border).offset, data });
        }
    };
    write_all(&mut cluster, 1);
    cluster.volume.take_snapshot(SnapshotId(1));
    write_all(&mut cluster, 2);
    assert!(outcome_of(&mut cluster, SnapshotId(1)).is_ok());
    let mut reader = Reader::open(&cluster, SnapshotId(1));
    for border in 1..20 {
        let read = reader.ask(&mut cluster, Request::Read(across(border)));
        assert!(read == Ok(Reply::Data(vec![1; 2 * PAGE as usize].into())), "at border {border}");
    }
}

#[test]
fn deleting_a_snapshot_brings_writes_back_to_a_full_cluster() {
    let mut cluster = Cluster::with_capacities(1, [32, 32, 32]);
    cluster.write(pages(0..20));
    take(&mut cluster, 1);
    let mut offsets = pages(0..20).map(|page| page * PAGE);
    while {
        let offset = offsets.next().expect("overwrites beside a snapshot take room");
        cluster.submit(Request::Write { offset, data: cluster.pages[&offset].clone() });
        cluster.reply_within(2 * SECOND).is_some()
    } {}

    // It would wait for the stalled write, and the trim would wait for it.
    cluster.volume.take_snapshot(SnapshotId(2));
    cluster.trim(pages(19..20));
    assert_eq!(outcome_of(&mut cluster, SnapshotId(2)), Err(SnapshotFailure::WriteStalled(0)));

    delete(&mut cluster, SnapshotId(1));
    assert_eq!(cluster.reply_within(10 * SECOND), Some(Reply::Done));
    cluster.write(pages(0..19));
    cluster.check();
}

#[test]
fn a_full_follower_catches_up_once_a_snapshot_is_deleted() {
    let mut cluster = Cluster::with_capacities(1, [128, 128, 32]);
    cluster.write(pages(0..20));
    take(&mut cluster, 1);
    cluster.write(pages(0..20));
    cluster.run_within(5 * SECOND, |_| false);
    assert!(cluster.report(2).full && !cluster.is_whole());
    delete(&mut cluster, SnapshotId(1));
    cluster.check();
}

#[test]
fn a_freeze_that_arrives_after_its_deletion_leaves_nothing() {
    let mut cluster = Cluster::start(1, |_| {});
    delete(&mut cluster, SnapshotId(1));
    cluster.run_within(SECOND, |_| false);
    assert_eq!(outcome_of(&mut cluster, SnapshotId(1)), Err(SnapshotFailure::Refused(0)));
    take(&mut cluster, 2);
}

#[test]
fn a_chunk_holds_only_so_many_and_an_owners_ids_do_not_block_the_next() {
    let mut cluster = Cluster::start(1, |_| {});
    let first = u64::MAX - MAX_CHUNK_SNAPSHOTS as u64;
    (first + 1..u64::MAX).for_each(|id| _ = take(&mut cluster, id));
    cluster.take_over();
    take(&mut cluster, 1);
    assert_eq!(outcome_of(&mut cluster, SnapshotId(2)), Err(SnapshotFailure::Refused(0)));
}

#[test]
fn a_chunk_without_a_majority_fails_the_snapshot_and_stalls_nothing_for_good() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.write(0..4);
    (1..3).for_each(|at| cluster.kill(at));
    assert_eq!(outcome_of(&mut cluster, SnapshotId(1)), Err(SnapshotFailure::Unanswered(0)));
    (1..3).for_each(|at| cluster.boot(at));
    cluster.write(0..4);
    let snapshot = take(&mut cluster, 2);
    cluster.write(0..4);
    check(&mut cluster, &[snapshot]);
}

/// The leader's second life would freeze in another slot than its first, whose follower is away.
fn freeze_in_both_lives(level: Level) -> (Cluster, Taken) {
    let mut cluster = Cluster::with_snapshots_at(level, |config| config.group.retain_entries = 16);
    cluster.write(0..4);
    idle(&mut cluster, 2);
    let snapshot = Taken { id: SnapshotId(2), pages: cluster.pages.clone() };
    cluster.machines[0].is_paused = true;
    cluster.volume.take_snapshot(snapshot.id);
    cluster.run_within(SECOND / 200, |_| false);
    let memory = MachineSnapshot::of(&mut cluster, 0);

    cut_apart(&cluster, 0, 1);
    delete(&mut cluster, SnapshotId(1));
    cluster.machines[0].is_paused = false;
    cluster.run_until(|cluster| cluster.snapshot_outcome.is_some());
    // The follower applies a write whose answer is lost, so that the second life is sent it too.
    cluster.pages.insert(0, vec![7; PAGE as usize].into());
    cluster.submit_unanswered(Request::Write { offset: 0, data: cluster.page(0) }, 0, 2);
    cluster.run_within(SECOND / 2, |_| false);

    cluster.deleted_snapshots.clear();
    cluster.cut_power(0);
    memory.resume(&mut cluster, Clock::SetBack);
    cluster.world.heal_net();
    cluster.machines[2].host.isolate(true);
    (cluster, snapshot)
}

/// Bug 300.
#[test]
fn a_replica_that_froze_on_a_lost_branch_keeps_later_writes_out_of_its_snapshot() {
    let (mut cluster, snapshot) = freeze_in_both_lives(Level::OLDEST);
    assert_eq!(cluster.reply_within(20 * SECOND), Some(Reply::Done));
    cluster.write(10..400);
    idle(&mut cluster, 30);
    cluster.world.heal_net();
    let odd = |cluster: &Cluster| (0..3).find(|&at| group(cluster, at, 0).marks().has_lost_writes);
    cluster.reach("the replica of the lost branch is set aside", |cluster| odd(cluster).is_some());
    cluster.say(odd(&cluster).unwrap(), parvol_types::trust::OperatorsWord::DiscardLostWrites);
    check_on_the_third(&mut cluster, &[snapshot]);
}

/// Bug 1103.
#[test]
fn a_resumed_leader_freezes_no_snapshot_twice() {
    let (mut cluster, snapshot) = freeze_in_both_lives(Level::NEWEST);
    assert_eq!(cluster.reply_within(20 * SECOND), None, "the second life goes on");
    cluster.world.heal_net();
    assert_eq!(cluster.reply_within(20 * SECOND), Some(Reply::Done));
    cluster.run_within(30 * SECOND, |cluster| {
        assert!((0..3).all(|at| !group(cluster, at, 0).is_log_only()), "a replica is emptied");
        false
    });
    check_on_the_third(&mut cluster, &[snapshot]);
}

/// Bug 302.
#[test]
fn a_repair_that_is_answered_after_its_snapshots_deletion_undoes_no_write() {
    for source in [1, 2] {
        let mut cluster = Cluster::start(1, |_| {});
        cluster.write([0]);
        let snapshot = take(&mut cluster, 1);
        idle(&mut cluster, 2);
        cluster.damage(0, 0);
        cluster.write([0]);
        cluster.machines[source].is_paused = true;
        let mut reader = Reader::open(&cluster, snapshot.id);
        reader.volume.submit(cluster.world.now(), Request::Read(Range::new(0, PAGE))).unwrap();
        cluster.run_until(|cluster| {
            reader.volume.step(cluster.world.now(), &mut reader.net);
            cluster.counters(0).damage_found > 0
        });
        delete(&mut cluster, snapshot.id);
        cluster.run_within(SECOND / 20, |_| false);
        cluster.machines[source].is_paused = false;
        idle(&mut cluster, 2);
        cluster.check();
    }
}

/// Machine 2 is isolated and behind. Machine 0 deletes a snapshot, begins a resync of machine 2, and dies before machine 1
/// knows that the deletion is committed.
fn delete_as_the_leader_dies(cluster: &mut Cluster, id: SnapshotId) {
    let holds = |cluster: &Cluster, at| group(cluster, at, 0).chunk_state().snapshots.slot_of(id).is_some();
    let slot = group(cluster, 1, 0).held_slots().end;
    delete(cluster, id);
    cluster.run_until(|cluster| group(cluster, 1, 0).holds(slot));
    cluster.machines[0].host.cut_to(&cluster.machines[1].host);
    cluster.run_until(|cluster| !holds(cluster, 0));
    cluster.machines[1].is_paused = true;
    cluster.machines[2].host.isolate(false);
    cluster.run_until(|cluster| group(cluster, 2, 0).is_receiving_resync());
    assert!(holds(cluster, 1));
    cluster.kill(0);
    cluster.machines[1].is_paused = false;
    cluster.run_until(|cluster| !holds(cluster, 1));
    cluster.world.heal_net();
}

/// Bug 1840. With the smaller capacity, the resync is cut short after the deleted layer has been sent.
#[test]
fn a_leader_that_has_yet_to_apply_a_deletion_undoes_no_write_on_a_follower() {
    for (capacity_mib, keeps_one) in [(128, false), (128, true), (32, false), (32, true)] {
        let mut cluster = Cluster::tuned(1, [128, 128, capacity_mib], |config| {
            (config.group.retain_entries, config.copy_bytes_per_second) = (16, 1 << 30)
        });
        cluster.add_bystander();
        // Machine 2 does not learn that machine 1 has these writes, so its next resync starts before them.
        cluster.machines[1].host.isolate(true);
        cluster.write(pages(60..61));
        let id = take(&mut cluster, 1).id;
        cluster.write(pages(60..61));
        let kept = keeps_one.then(|| take(&mut cluster, 2));
        idle(&mut cluster, 2);
        cluster.machines[2].host.isolate(true);
        cluster.machines[1].host.isolate(false);
        cluster.write(pages(0..40));
        idle(&mut cluster, 2);

        delete_as_the_leader_dies(&mut cluster, id);
        cluster.read_back();
        cluster.boot(0);
        idle(&mut cluster, 10);
        // After a restart its resync is planned anew.
        cluster.kill(2);
        cluster.trim(pages(0..40));
        cluster.boot(2);
        check_on_the_third(&mut cluster, kept.as_slice());
    }
}

/// Empties machine 2, and lets it be sent so many bytes over a slow link.
fn begin_rebuild(cluster: &mut Cluster, bytes: u64) {
    cluster.world.set_connection_bytes_per_second(Some(4 * MIB));
    cluster.kill(2);
    cluster.wipe(2);
    cluster.boot(2);
    copy_more(cluster, bytes);
}

fn is_rebuilt(cluster: &Cluster) -> bool {
    cluster.node(2).group(CHUNK).is_some_and(|group| group.applied().prefix().0 > 0)
}

fn copy_more(cluster: &mut Cluster, bytes: u64) {
    let enough = cluster.counters(0).copy_bytes + bytes;
    cluster.run_until(|cluster| cluster.counters(0).copy_bytes >= enough || is_rebuilt(cluster));
}

/// Bug 862. After a restart the follower asks again for all that it has, but only once.
#[test]
fn a_rebuild_keeps_its_progress_while_snapshots_are_rotated() {
    under_seeds(|| rebuild_while_snapshots_are_rotated(false));
}

/// Bug 1940. A deletion must not waste what is queued for the link.
#[test]
fn a_rebuild_keeps_its_progress_over_a_slow_link_too() {
    under_seeds(|| rebuild_while_snapshots_are_rotated(true));
}

/// The rebuild goes at 4 MiB/s, which is the limit of the link or else of the leader.
fn rebuild_while_snapshots_are_rotated(is_link_slow: bool) {
    for is_restarted in [false, true] {
        let mut cluster = with_short_log(if is_link_slow { 1 << 30 } else { 4 * MIB });
        cluster.write(0..1024);
        let mut kept = vec![take(&mut cluster, 1), take(&mut cluster, 2)];
        begin_rebuild(&mut cluster, 0);
        cluster.world.set_connection_bytes_per_second(is_link_slow.then_some(4 * MIB));
        copy_more(&mut cluster, 8 * MIB);
        if is_restarted {
            cluster.kill(2);
            cluster.boot(2);
        }
        for number in 3..12 {
            copy_more(&mut cluster, 3 * MIB);
            cluster.write([number, 1024 - number]);
            cluster.trim(20 + number..21 + number);
            kept.push(take(&mut cluster, number));
            delete(&mut cluster, kept.remove(0).id);
        }
        assert!(is_rebuilt(&cluster), "no pass has ended; restarted: {is_restarted}");
        cluster.world.set_connection_bytes_per_second(None);
        check_on_the_third(&mut cluster, &kept);
    }
}

/// Bug 861.
#[test]
fn a_follower_that_restarts_in_a_rebuild_stores_no_zeroes_over_holes() {
    let mut cluster = with_short_log(1 << 30);
    cluster.write((0..4096).step_by(8));
    let snapshots = Vec::from_iter((1..=40).map(|number| take(&mut cluster, number)));
    begin_rebuild(&mut cluster, 6 * MIB);
    cluster.kill(2);
    cluster.boot(2);
    cluster.world.set_connection_bytes_per_second(None);
    check_on_the_third(&mut cluster, &snapshots[39..]);
    let mut reader = Reader::open(&cluster, SnapshotId(40));
    let since = |id| move |range| Request::Changes { since: SnapshotId(id), range };
    assert_eq!(reader.list(&mut cluster, since(1)), [0; 0]);
}

/// Bug 860.
#[test]
fn a_resumed_rebuild_does_not_go_over_its_first_layer_again_in_every_other() {
    let mut cluster = with_short_log(1 << 30);
    cluster.write((0..4096).step_by(8));
    let snapshots = Vec::from_iter((1..=200).map(|number| take(&mut cluster, number)));
    begin_rebuild(&mut cluster, 6 * MIB);
    cluster.machines[2].is_paused = true;
    cluster.run_within(3 * SECOND, |_| false);
    cluster.machines[2].is_paused = false;
    // A layer in which anything is sent then takes a tenth of a second.
    cluster.machines[2].host.delay(SECOND / 20);
    assert!(cluster.run_within(10 * SECOND, |cluster| is_rebuilt(cluster)));
    cluster.world.heal_net();
    cluster.world.set_connection_bytes_per_second(None);
    check_on_the_third(&mut cluster, &snapshots[199..]);
}

/// Bug 1306.
#[test]
fn a_rebuild_that_starts_again_goes_over_a_large_layer_only_once() {
    let mut cluster = with_short_log(1 << 30);
    let mut snapshots = Vec::from_iter((1..=30).map(|number| take(&mut cluster, number)));
    cluster.write((0..4096).step_by(8));
    snapshots.extend((31..=60).map(|number| take(&mut cluster, number)));
    begin_rebuild(&mut cluster, 6 * MIB);
    cluster.kill(2);
    cluster.boot(2);
    cluster.world.set_connection_bytes_per_second(None);
    // Going over the large layer's ranges then takes a tenth of a second.
    cluster.machines[2].host.delay(SECOND / 50);
    assert!(cluster.run_within(3 * SECOND, |cluster| is_rebuilt(cluster)));
    cluster.world.heal_net();
    check_on_the_third(&mut cluster, &snapshots[29..31]);
}
