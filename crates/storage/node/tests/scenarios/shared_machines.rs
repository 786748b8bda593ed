//! A gateway runs on a voter's machine, and is restored with it (C8, bug 271).

use std::time::Duration;

use parvol_client::{Reply, Request, State, Volume};
use parvol_io::virt::VirtNet;
use parvol_node::{Config, HostId};
use parvol_types::limits::MIN_CHUNK_BYTES;
use parvol_types::resumes::Waiver;
use parvol_types::trust::OperatorsWord;
use parvol_types::version::Level;
use parvol_types::{BootId, Index, Range};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};
use crate::restored_machines::{Clock, Snapshot, cut_apart};
use crate::roll_calls::{assert_recovers, restore};
use crate::seeds::under_seeds;

/// It leads at first.
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

type Tune = fn(&mut Config);

/// Runs are deterministic, so the second cluster is a twin whose gateway stays as it was at the snapshot.
fn twins(tune: Tune, beside: &[usize]) -> [Cluster; 2] {
    [(); 2].map(|()| {
        let mut cluster = Cluster::with_snapshots(tune);
        let machine = cluster.machines[beside[0]].boot;
        if beside.len() > 1 {
            for at in 0..cluster.machines.len() {
                cluster.kill(at);
                cluster.config.host = Some(HostId::of(if beside.contains(&at) { "one" } else { "two" }));
                if beside.contains(&at) {
                    cluster.machines[at].boot = machine;
                }
                cluster.boot(at);
            }
            idle(&mut cluster, 5);
        }
        cluster.volume.set_machine(Some(machine));
        cluster.write([0]);
        idle(&mut cluster, 2);
        cluster
    })
}

fn with_gateway_of(twin: Cluster, mut cluster: Cluster) -> Cluster {
    cluster.volume = twin.volume;
    cluster.gateway().reset_all();
    cluster
}

/// The network is healed before C would count as lost.
fn delay_word_of_c(cluster: &Cluster) {
    cluster.machines[C].host.isolate(true);
}

/// Only B holds the forgotten write. Its connections to A are dead, and those of C are not.
fn restored_with_the_leader(tune: Tune) -> Cluster {
    let [mut cluster, twin] = twins(tune, &[A]);
    let snapshot = Snapshot::of(&mut cluster, A);
    cut_apart(&cluster, A, C);
    cluster.write([0]);
    restore(&mut cluster, A, &snapshot);
    with_gateway_of(twin, cluster)
}

/// Only C holds it, and has long hung up on the others.
fn restored_with_two_replicas(tune: Tune) -> Cluster {
    let [mut cluster, twin] = twins(tune, &[A, B]);
    let snapshots = [A, B].map(|at| Snapshot::of(&mut cluster, at));
    cluster.write([0]);
    // After a ping, C would know both disks for older copies, and the chunk would wait for the operator.
    let slot = group(&cluster, A, 0).applied().prefix();
    cluster.run_until(|cluster| group(cluster, C, 0).holds(slot));
    [A, B].into_iter().for_each(|at| cluster.cut_power(at));
    idle(&mut cluster, 10);
    snapshots.iter().for_each(|it| it.resume(&mut cluster, Clock::SetBack));
    delay_word_of_c(&cluster);
    with_gateway_of(twin, cluster)
}

/// B and C have made the write in a later term, of which A has not heard, and which B has forgotten.
fn restored_with_a_follower_of_a_deposed_leader(tune: Tune) -> Cluster {
    let [mut cluster, twin] = twins(tune, &[B]);
    let (snapshot, term) = (Snapshot::of(&mut cluster, B), group(&cluster, A, 0).term());
    cluster.machines[A].host.isolate(true);
    cluster.machines[A].is_paused = true;
    cluster.write([0]);
    assert!(group(&cluster, C, 0).term() > term);
    restore(&mut cluster, B, &snapshot);
    delay_word_of_c(&cluster);
    cluster.machines[A].is_paused = false;
    with_gateway_of(twin, cluster)
}

const RESTORES: [fn(Tune) -> Cluster; 3] =
    [restored_with_the_leader, restored_with_two_replicas, restored_with_a_follower_of_a_deposed_leader];

#[track_caller]
fn assert_is_not_served(mut cluster: Cluster, request: Request) {
    cluster.submit(request);
    assert_it_stops(cluster);
}

/// The gateway fails its request and stops, and its successor reads the forgotten write.
#[track_caller]
fn assert_it_stops(mut cluster: Cluster) {
    let mut completion = None;
    for limit in [SECOND / 10, 20 * SECOND] {
        cluster.run_within(limit, |cluster| {
            completion = completion.take().or_else(|| cluster.volume.poll());
            completion.is_some()
        });
        cluster.world.heal_net();
    }
    assert!(completion.expect("the request got no answer").result.is_err(), "a restored owner was served");
    assert_eq!(cluster.volume.state(), State::Restored { chunk: 0 });
    cluster.take_over();
    assert_recovers(cluster);
}

/// A read-only attachment beside the cluster's owner, with one read.
pub struct Reader {
    volume: Volume,
    net: VirtNet,
}

impl Reader {
    pub fn start(cluster: &Cluster) -> Self {
        let mut volume = Volume::open_read_only(cluster.layout(), Default::default()).unwrap();
        volume.submit(cluster.world.now(), read()).unwrap();
        Self { volume, net: cluster.world.host([10, 0, 1, 3]).start() }
    }

    pub fn is_answered_within(&mut self, cluster: &mut Cluster, limit: Duration) -> bool {
        let mut completion = None;
        cluster.run_within(limit, |cluster| {
            let now = cluster.world.now();
            self.volume.step(now, &mut self.net);
            if let Some(query) = self.volume.poll_manager_query(now) {
                self.volume.handle_manager_reply(now, Some(cluster.answer_reader(&query)));
            }
            completion = completion.take().or_else(|| self.volume.poll());
            completion.is_some()
        });
        completion.is_some_and(|completion| completion.result.is_ok())
    }
}

fn read() -> Request {
    Request::Read(Range::new(0, PAGE))
}

fn write() -> Request {
    Request::Write { offset: PAGE, data: vec![7; PAGE as usize].into() }
}

#[test]
fn an_owner_that_is_restored_with_a_voter_reads_no_old_data() {
    RESTORES.into_iter().for_each(|restored| assert_is_not_served(restored(|_| {}), read()));
}

#[test]
fn nor_does_its_write_compete_with_the_one_that_it_has_forgotten() {
    RESTORES.into_iter().for_each(|restored| assert_is_not_served(restored(|_| {}), write()));
}

/// A limit of C8. The gateway is a virtual machine of its own, which is resumed together with the leader's.
#[test]
#[should_panic(expected = "a restored owner was served")]
fn an_owner_that_is_restored_with_a_voter_on_another_machine_reads_old_data() {
    let mut cluster = restored_with_the_leader(|_| {});
    cluster.volume.set_machine(Some(BootId(0)));
    assert_is_not_served(cluster, read());
}

/// The gateway has a machine of its own, and is resumed together with the leader. Only B holds the write that they forget.
/// B's connections to A are dead, so A hears it only once it has replaced them.
fn restored_with_the_leader_elsewhere(tune: Tune) -> Cluster {
    let [mut cluster, twin] = [(); 2].map(|()| {
        let mut cluster = Cluster::with_snapshots(tune);
        (0..4).for_each(|_| cluster.write([0]));
        cluster.run_within(SECOND / 10, |_| false);
        cluster
    });
    let snapshot = Snapshot::of(&mut cluster, A);
    cut_apart(&cluster, A, C);
    cluster.write([0]);
    cluster.cut_power(A);
    cluster.resume_gateway(twin);
    restore(&mut cluster, A, &snapshot);
    cluster
}

#[test]
fn its_write_is_stored_nowhere_if_the_holder_is_heard_before_the_third() {
    under_seeds(|| {
        let mut cluster = restored_with_the_leader_elsewhere(|_| {});
        let slot = group(&cluster, B, 0).held_slots().end.0 - 1;
        cluster.machines[C].host.cut_to(&cluster.machines[A].host);
        cluster.submit(Request::Write { offset: 0, data: vec![7; PAGE as usize].into() });
        cluster.reach("A has the write", |it| group(it, A, 0).holds(Index(slot)));
        cluster.reach("A gives way", |it| !group(it, A, 0).is_leader());
        assert!(!group(&cluster, C, 0).holds(Index(slot)), "C has stored a rival");
        assert_it_stops(cluster);
    });
}

/// The owner writes so much before B is heard that A and C release the rival of B's write.
fn release_the_rival_of_the_holders_write(tune: Tune, meanwhile: fn(&mut Cluster)) {
    let mut cluster = restored_with_the_leader_elsewhere(tune);
    let slot = Index(group(&cluster, B, 0).held_slots().end.0 - 1);
    cluster.machines[B].host.isolate(true);
    cluster.write(1..200);
    cluster
        .reach("the release", |it| [A, C].into_iter().all(|at| group(it, at, 0).held_slots().start > slot));
    meanwhile(&mut cluster);
    cluster.machines[B].host.isolate(false);
    idle(&mut cluster, 20);
    assert!(cluster.report(B).replicas[0].marks.has_lost_writes, "a resync has erased an answered write");
    assert!(cluster.report(B).replicas[0].data_bytes < 10 * PAGE, "B has been sent the other branch");
    cluster.say(B, OperatorsWord::DiscardLostWrites);
    idle(&mut cluster, 20);
    cluster.compare_replicas();
}

/// Bug 2841.
#[test]
fn the_holder_keeps_its_write_although_the_others_have_released_the_rival() {
    let events: [fn(&mut Cluster); 3] = [
        |_| {},
        |cluster| {
            cluster.prefer_leader(0, C);
            cluster.reach("another leader", |it| group(it, C, 0).is_serving());
        },
        |cluster| {
            idle(cluster, 2);
            [A, B, C].into_iter().for_each(|at| cluster.cut_power(at));
            [A, B, C].into_iter().for_each(|at| cluster.boot(at));
        },
    ];
    for meanwhile in events {
        under_seeds(|| release_the_rival_of_the_holders_write(|it| it.group.retain_entries = 8, meanwhile));
    }
}

#[test]
#[cfg(feature = "planted-faults")]
#[should_panic(expected = "a resync has erased an answered write")]
fn without_the_hashes_of_released_entries_it_does_not() {
    let tune = |config: &mut Config| {
        (config.group.retain_entries, config.group.planted) = (8, Some(parvol_consensus::Fault::ResyncUnseen))
    };
    release_the_rival_of_the_holders_write(tune, |_| {});
}

/// The only holder of a write is dead, and the owner, which was not restored, has read or has been idle since.
fn read_beside_a_living_owner(has_owner_read: bool) {
    let mut cluster = Cluster::with_snapshots(|_| {});
    cluster.write([0]);
    idle(&mut cluster, 2);
    let snapshot = Snapshot::of(&mut cluster, A);
    cut_apart(&cluster, A, C);
    cluster.write([0]);
    restore(&mut cluster, A, &snapshot);
    cluster.kill(B);
    if has_owner_read {
        // Its old connections to A are merely silent.
        cluster.gateway().reset_all();
        cluster.submit(read());
        assert!(cluster.reply_within(SECOND / 2).is_none());
    }
    let mut reader = Reader::start(&cluster);
    assert!(!reader.is_answered_within(&mut cluster, 5 * SECOND), "a stale page was read");
}

/// Bug 983.
#[test]
fn a_leader_that_the_owner_has_shown_to_lack_a_write_serves_no_reader() {
    read_beside_a_living_owner(true);
}

/// Bug 983.
#[test]
fn a_reader_reads_no_old_data_beside_an_idle_owner() {
    read_beside_a_living_owner(false);
}

/// A limit of C8. Nothing that runs knows of the write, so all is as if the holder had died before it.
#[test]
fn an_owner_or_a_reader_reads_old_data_once_the_only_holder_is_lost() {
    for is_reader in [false, true] {
        let mut cluster = restored_with_the_leader(|_| {});
        cluster.kill(B);
        if is_reader {
            cluster.attach_reader();
        }
        cluster.submit(read());
        assert!(cluster.reply_within(20 * SECOND).is_some_and(|it| it != Reply::Data(cluster.page(0))));
    }
}

/// Bug 375. No ping has passed since the snapshot, so only the logs show the restore.
#[test]
fn the_holder_is_heard_although_it_has_restarted_or_its_disk_hangs() {
    let faults: [fn(&mut Cluster); 2] = [
        |cluster| {
            cluster.kill(B);
            cluster.boot(B);
        },
        |cluster| cluster.machines[B].drive.stall(true),
    ];
    for fault in faults {
        let mut cluster = restored_with_the_leader(|_| {});
        fault(&mut cluster);
        cluster.submit(read());
        let is_served = |cluster: &mut Cluster| cluster.volume.poll().is_some_and(|it| it.result.is_ok());
        assert!(!cluster.run_within(10 * SECOND, is_served), "a restored owner was served");
        cluster.machines[B].drive.stall(false);
        cluster.take_over();
        assert_recovers(cluster);
    }
}

#[test]
fn a_reader_reads_no_old_data_wherever_it_runs() {
    for restored in RESTORES {
        let mut cluster = restored(|_| {});
        cluster.attach_reader();
        cluster.submit(read());
        let early = cluster.reply_within(SECOND / 10);
        cluster.world.heal_net();
        let reply = early.or_else(|| cluster.reply_within(20 * SECOND));
        assert!(reply.is_none_or(|reply| reply == Reply::Data(cluster.page(0))), "a stale page was read");
    }
}

#[test]
fn at_level_2_a_reader_that_waits_for_the_third_voter_holds_up_no_request_of_the_owner() {
    let mut cluster = Cluster::start_at(Level::OLDEST, 1, |_| {});
    time_of_requests(&mut cluster, 0);
    cluster.machines[C].is_paused = true;
    let mut reader = Reader::start(&cluster);
    assert!(!reader.is_answered_within(&mut cluster, SECOND / 20));
    assert!(time_of_requests(&mut cluster, 0) < SECOND / 50);
    assert!(reader.is_answered_within(&mut cluster, SECOND * 3 / 4));
}

#[test]
fn a_reader_beside_an_owner_waits_for_no_third_voter_in_either_mode() {
    for waiver in [None, Some(Waiver::NeverRestored)] {
        let mut cluster = Cluster::start(1, |config| config.waiver = waiver);
        time_of_requests(&mut cluster, 0);
        crate::older_copies::note_positions(&mut cluster);
        (cluster.machines[C].is_paused, cluster.has_manager) = (true, false);
        assert!(Reader::start(&cluster).is_answered_within(&mut cluster, SECOND / 100));
    }
}

/// How long it takes to write a page of a chunk and to read it.
fn time_of_requests(cluster: &mut Cluster, chunk: u64) -> Duration {
    let (start, page) = (cluster.world.now(), chunk * MIN_CHUNK_BYTES / PAGE);
    cluster.write([page]);
    cluster.submit(Request::Read(Range::new(page * PAGE, PAGE)));
    assert!(cluster.reply_within(20 * SECOND) == Some(Reply::Data(cluster.page(page))));
    cluster.world.now() - start
}

#[test]
fn a_lost_voter_holds_requests_up_once_and_not_for_each_chunk() {
    let faults: [fn(&mut Cluster); 5] = [
        |cluster| cluster.kill(C),
        |cluster| cluster.cut_power(C),
        |cluster| cluster.machines[C].is_paused = true,
        |cluster| cut_apart(cluster, A, C),
        |cluster| cluster.machines[C].host.cut_to(&cluster.machines[A].host),
    ];
    for (beside, fault) in [A, B].into_iter().flat_map(|beside| faults.map(|fault| (beside, fault))) {
        let mut cluster = Cluster::start(4, |_| {});
        cluster.volume.set_machine(Some(cluster.machines[beside].boot));
        time_of_requests(&mut cluster, 0);
        fault(&mut cluster);
        assert!(time_of_requests(&mut cluster, 0) < SECOND * 3 / 4);
        for chunk in 0..4 {
            assert!(time_of_requests(&mut cluster, chunk) < SECOND / 50);
            idle(&mut cluster, 2);
        }
    }
}

#[test]
fn it_is_waited_for_again_once_it_has_returned() {
    let mut cluster = Cluster::start(1, crate::mode::safe);
    cluster.volume.set_machine(Some(cluster.machines[A].boot));
    for _ in 0..2 {
        cluster.machines[C].is_paused = true;
        assert!(time_of_requests(&mut cluster, 0) > SECOND / 5);
        idle(&mut cluster, 6);
        cluster.machines[C].is_paused = false;
        idle(&mut cluster, 5);
    }
}

#[test]
fn a_node_whose_replica_cannot_confirm_holds_nothing_up_for_long() {
    let faults: [fn(&mut Cluster); 2] = [
        |cluster| cluster.machines[C].drive.stall(true),
        |cluster| {
            cluster.kill(C);
            cluster.wipe(C);
            cluster.machines[A].gets_node_spec = false;
            cluster.boot(C);
        },
    ];
    for fault in faults {
        let mut cluster = Cluster::start(1, |_| {});
        cluster.volume.set_machine(Some(cluster.machines[A].boot));
        fault(&mut cluster);
        for _ in 0..10 {
            assert!(time_of_requests(&mut cluster, 0) < SECOND / 2);
            assert!(time_of_requests(&mut cluster, 0) < SECOND / 50);
            idle(&mut cluster, 1);
        }
    }
}

#[test]
fn no_request_waits_for_the_third_voter_if_the_gateway_shares_a_machine_with_none_or_with_all() {
    for is_one_machine in [false, true] {
        let mut cluster = Cluster::new(1, |_| {});
        for at in [A, B, C].into_iter().filter(|_| is_one_machine) {
            cluster.settle();
            cluster.kill(at);
            cluster.machines[at].boot = BootId(0);
            cluster.boot(at);
            idle(&mut cluster, 5);
        }
        cluster.settle();
        cluster.volume.set_machine(Some(BootId(0)));
        time_of_requests(&mut cluster, 0);
        cluster.machines[C].is_paused = true;
        assert!(time_of_requests(&mut cluster, 0) < SECOND / 50);
    }
}

#[cfg(feature = "planted-faults")]
#[test]
fn with_a_mere_majority_each_of_those_owners_is_served() {
    for (restored, request) in RESTORES.into_iter().flat_map(|it| [(it, read()), (it, write())]) {
        let mut cluster =
            restored(|it| it.group.planted = Some(parvol_consensus::Fault::ServeWithoutFullRound));
        cluster.submit(request);
        let reply = cluster.reply_within(SECOND / 10).expect("the restore must go unnoticed");
        assert!(reply != Reply::Data(cluster.page(0)));
    }
}
