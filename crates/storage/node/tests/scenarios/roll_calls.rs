//! Restores with memory and clock that one replica does not notice, while another knows better (C8, bugs 265 and 266).

use parvol_client::{Reply, Request};
use parvol_node::{Config, HostId};
use parvol_types::limits::MIB;
use parvol_types::version::Level;
use parvol_types::{Range, SnapshotId};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};
use crate::restored_machines::{Clock, Snapshot, cut_apart};

/// It leads at first.
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

type Tune = fn(&mut Config);

fn with_a_page(tune: Tune) -> Cluster {
    let mut cluster = Cluster::with_snapshots(tune);
    cluster.write([0]);
    idle(&mut cluster, 2);
    cluster
}

/// Page 0 is read, and in the end all replicas are equal.
#[track_caller]
pub fn assert_recovers(mut cluster: Cluster) {
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    let reply = cluster.reply_within(20 * SECOND).expect("the read got no answer");
    assert!(reply == Reply::Data(cluster.page(0)), "a stale page was read");
    cluster.check();
}

pub fn restore(cluster: &mut Cluster, at: usize, snapshot: &Snapshot) {
    cluster.cut_power(at);
    snapshot.resume(cluster, Clock::SetBack);
    cluster.world.heal_net();
}

/// Three writes wait unread in A's snapshot. Its first life admits a fourth among them, and tells only B.
fn with_a_fork(tune: Tune, late: usize) -> (Cluster, Range) {
    let lengths = [512, PAGE, 16 * PAGE];
    let mut cluster = with_a_page(tune);
    let range = |n: usize, byte: u8| Range::new((u64::from(byte) * 8 + n as u64) * MIB, lengths[n]);
    // Each length has its own connection.
    let submit = |cluster: &mut Cluster, n: usize, byte: u8| {
        let data = vec![byte; lengths[n] as usize].into();
        cluster.submit(Request::Write { offset: range(n, byte).offset, data });
        cluster.run_within(SECOND / 200, |_| false);
    };
    (0..lengths.len()).for_each(|n| submit(&mut cluster, n, 1));
    cluster.machines[A].is_paused = true;
    (0..lengths.len()).for_each(|n| submit(&mut cluster, n, 2));
    let snapshot = Snapshot::of(&mut cluster, A);
    cut_apart(&cluster, A, C);
    submit(&mut cluster, late, 3);
    cluster.machines[A].is_paused = false;
    (0..7).for_each(|_| assert_eq!(cluster.reply_within(SECOND), Some(Reply::Done)));
    restore(&mut cluster, A, &snapshot);
    (cluster, range(late, 3))
}

#[test]
fn a_restored_leader_that_fills_its_slots_again_with_another_peer_loses_no_write() {
    let events: [fn(&mut Cluster); 5] = [
        |_| {},
        Cluster::take_over,
        |cluster| idle(cluster, 10),
        // Only the disks show the fork.
        |cluster| {
            cluster.run_within(SECOND / 1000, |_| false);
            [A, B, C].into_iter().for_each(|at| cluster.kill(at));
            [A, B, C].into_iter().for_each(|at| cluster.boot(at));
            cluster.take_over();
        },
        |cluster| {
            cluster.machines[B].host.isolate(true);
            idle(cluster, 30);
            cluster.world.heal_net();
        },
    ];
    for (late, event) in (0..3).flat_map(|late| events.map(|event| (late, event))) {
        let (mut cluster, range) = with_a_fork(|_| {}, late);
        event(&mut cluster);
        cluster.submit(Request::Read(range));
        assert!(cluster.reply_within(20 * SECOND) == Some(Reply::Data(vec![3; range.len as usize].into())));
        // A leader that the gateway has had replaced gets the lead back after a minute.
        cluster.gateway().reset_all();
        idle(&mut cluster, 60);
        assert_recovers(cluster);
    }
}

/// A's first life takes a long write, whose answer is lost. Its second answers a short one, and then the owner goes.
#[cfg(feature = "planted-faults")]
fn take_a_write_in_each_life(tune: Tune) {
    let mut cluster = with_a_page(tune);
    let writes = [Range::new(8 * MIB, 16 * PAGE), Range::new(9 * MIB, 512)];
    let submit = |cluster: &mut Cluster, range: Range, byte: u8| {
        cluster.submit(Request::Write { offset: range.offset, data: vec![byte; range.len as usize].into() });
    };
    for range in writes {
        submit(&mut cluster, range, 1);
        assert_eq!(cluster.reply_within(SECOND), Some(Reply::Done));
    }
    cluster.run_within(SECOND / 100, |_| false);
    let snapshot = Snapshot::of(&mut cluster, A);
    cut_apart(&cluster, A, C);
    cluster.machines[A].host.cut_to(&cluster.gateway());
    submit(&mut cluster, writes[0], 2);
    cluster.run_within(SECOND / 500, |_| false);
    restore(&mut cluster, A, &snapshot);
    cut_apart(&cluster, A, B);
    submit(&mut cluster, writes[1], 2);
    assert_eq!(cluster.reply_within(SECOND), Some(Reply::Done));
    assert!(group(&cluster, A, 0).is_on_a_rival_branch_to(group(&cluster, B, 0)), "the log did not fork");
    cluster.world.heal_net();
    cluster.take_over();
    cluster.reach("B keeps its branch", |cluster| group(cluster, B, 0).marks().has_lost_writes);
    cluster.submit(Request::Read(writes[1]));
    assert!(cluster.reply_within(20 * SECOND).is_none(), "the takeover did not wait for the operator");
    cluster.say(B, parvol_types::trust::OperatorsWord::DiscardLostWrites);
    // A has been resumed, and only C could vote for it.
    cluster.say(A, parvol_types::trust::OperatorsWord::AcceptLoss);
    assert!(cluster.reply_within(20 * SECOND) == Some(Reply::Data(vec![2; writes[1].len as usize].into())));
    cluster.settle();
    cluster.compare_replicas();
}

/// A has just forgotten a write that only B holds. Every node runs, and reaches the others.
fn with_a_forgetful_leader(tune: Tune) -> Cluster {
    let mut cluster = with_a_page(tune);
    let snapshot = Snapshot::of(&mut cluster, A);
    cut_apart(&cluster, A, C);
    cluster.write([0]);
    restore(&mut cluster, A, &snapshot);
    cluster
}

/// B has just forgotten a write that only A holds, and C hears nothing from A for a while yet.
fn with_a_forgetful_follower(tune: Tune) -> Cluster {
    let mut cluster = with_a_page(tune);
    let snapshot = Snapshot::of(&mut cluster, B);
    cut_apart(&cluster, A, C);
    cluster.write([0]);
    restore(&mut cluster, B, &snapshot);
    cluster.prefer_leader(0, B);
    cluster.machines[A].is_paused = true;
    cluster.run_within(SECOND / 10, |_| false);
    cluster.machines[A].is_paused = false;
    cluster.prefer_leader(0, A);
    cluster
}

/// The host of A and B has just forgotten a write that C holds. C has run all the while, and has long hung up on them.
fn with_a_forgetful_host(tune: Tune) -> Cluster {
    let mut cluster = with_a_page(tune);
    for (at, host) in ["one", "one", "two", "two"].into_iter().enumerate() {
        cluster.kill(at);
        cluster.config.host = Some(HostId::of(host));
        cluster.boot(at);
    }
    idle(&mut cluster, 5);
    let snapshots = [A, B].map(|at| Snapshot::of(&mut cluster, at));
    cluster.write([0]);
    // After a ping, C would know both disks for older copies, and the chunk would wait for the operator.
    let slot = group(&cluster, A, 0).applied().prefix();
    cluster.run_until(|cluster| group(cluster, C, 0).holds(slot));
    [A, B].into_iter().for_each(|at| cluster.cut_power(at));
    idle(&mut cluster, 10);
    snapshots.iter().for_each(|it| it.resume(&mut cluster, Clock::SetBack));
    cluster
}

const RESTORES: [fn(Tune) -> Cluster; 3] =
    [with_a_forgetful_leader, with_a_forgetful_follower, with_a_forgetful_host];

/// Bug 268.
#[test]
fn the_owner_is_served_again_once_the_replica_that_holds_its_write_is_heard() {
    RESTORES.into_iter().for_each(|restored| assert_recovers(restored(|_| {})));
}

#[test]
fn a_new_owner_reads_the_write_whenever_it_attaches() {
    for (restored, millis) in RESTORES.into_iter().flat_map(|it| [0, 1, 300, 1900, 5000].map(|ms| (it, ms))) {
        let mut cluster = restored(|_| {});
        cluster.run_within(millis * SECOND / 1000, |_| false);
        cluster.take_over();
        assert_recovers(cluster);
    }
}

#[test]
fn so_it_does_if_the_holder_restarts_or_is_silent_for_half_a_second() {
    for is_restarted in [false, true] {
        let mut cluster = with_a_forgetful_leader(|_| {});
        if is_restarted {
            cluster.kill(B);
            cluster.boot(B);
        }
        cluster.machines[B].is_paused = true;
        cluster.take_over();
        cluster.run_within(SECOND / 2, |_| false);
        cluster.machines[B].is_paused = false;
        assert_recovers(cluster);
    }
}

/// A hands the lead to C, and neither has heard from B.
fn hand_over_without_the_holder(tune: Tune) {
    let mut cluster = with_a_forgetful_leader(tune);
    let term = group(&cluster, C, 0).term();
    cluster.prefer_leader(0, C);
    cluster.run_until(|cluster| group(cluster, C, 0).term() > term);
    idle(&mut cluster, 10);
    cluster.prefer_leader(0, A);
    cluster.take_over();
    assert_recovers(cluster);
}

#[test]
fn an_election_keeps_the_write() {
    hand_over_without_the_holder(|_| {});
}

#[test]
fn a_silent_node_holds_a_takeover_up_once_and_not_for_each_chunk() {
    let mut cluster = Cluster::start(32, |_| {});
    cluster.cut_power(C);
    for most in [6 * SECOND, 2 * SECOND] {
        let start = cluster.world.now();
        cluster.take_over();
        cluster.write([0]);
        assert!(cluster.world.now() - start < most);
    }
}

/// B applies a write of A's first life, misses a takeover, and returns once the log is released. The write replaces
/// nothing, or an earlier one, which may be in a snapshot of the volume.
fn lose_a_branch(level: Level, tune: Tune, is_written: bool, is_frozen: bool, is_restarted: bool) -> Cluster {
    const FAR: u64 = 2000;
    let mut cluster = Cluster::with_snapshots_at(level, |config| {
        config.group.retain_entries = 16;
        tune(config);
    });
    cluster.write([0].into_iter().chain(is_written.then_some(FAR)));
    if is_frozen {
        cluster.volume.take_snapshot(SnapshotId(1));
        cluster.run_until(|cluster| cluster.snapshot_outcome.is_some());
    }
    // Every voter has these, so the resync starts after them.
    cluster.write(1..4);
    idle(&mut cluster, 2);
    let snapshot = Snapshot::of(&mut cluster, A);
    // The bystander would know A for an older copy, if a ping happened to pass.
    [C, C + 1].into_iter().for_each(|peer| cut_apart(&cluster, A, peer));
    cluster.submit_unanswered(
        Request::Write { offset: FAR * PAGE, data: vec![7; PAGE as usize].into() },
        A,
        B,
    );
    cluster.run_within(SECOND / 2, |_| false);

    restore(&mut cluster, A, &snapshot);
    cluster.machines[B].host.isolate(true);
    cluster.take_over();
    cluster.write(10..400);
    idle(&mut cluster, 30);
    if is_restarted {
        cluster.kill(B);
        cluster.boot(B);
    }
    cluster.world.heal_net();
    cluster
}

/// At level 3 nothing shows that fork.
fn resync_a_lost_branch(tune: Tune, is_written: bool, is_frozen: bool, is_restarted: bool) {
    let mut cluster = lose_a_branch(Level::THIRD, tune, is_written, is_frozen, is_restarted);
    cluster.check();
}

/// Bug 2841. B cannot tell that its write was never answered.
#[test]
fn from_level_4_on_the_follower_keeps_that_write_until_the_operator_discards_it() {
    for is_restarted in [false, true] {
        let mut cluster = lose_a_branch(Level::FOURTH, |_| {}, true, true, is_restarted);
        cluster.reach("B keeps its branch", |cluster| group(cluster, B, 0).marks().has_lost_writes);
        cluster.read_back();
        cluster.say(B, parvol_types::trust::OperatorsWord::DiscardLostWrites);
        cluster.check();
    }
}

/// Bug 383.
#[test]
fn a_resync_removes_a_write_that_only_the_followers_branch_has() {
    for (is_written, is_frozen) in [(false, false), (true, false), (true, true)] {
        for is_restarted in [false, true] {
            resync_a_lost_branch(|_| {}, is_written, is_frozen, is_restarted);
        }
    }
}

#[cfg(feature = "planted-faults")]
mod planted {
    use parvol_consensus::Fault;

    use super::*;

    /// These rules stand behind the witnesses.
    fn plant(config: &mut Config, fault: Option<Fault>) {
        (config.group.planted, config.group.also_planted) = (fault, &[Fault::SendWithoutWitnesses]);
    }

    /// Bug 270.
    #[test]
    fn the_next_owner_waits_until_the_operator_gives_up_the_odd_branch() {
        take_a_write_in_each_life(|it| plant(it, None));
    }

    #[test]
    #[should_panic(expected = "a stale page was read")]
    fn without_a_roll_call_a_new_owner_reads_old_data() {
        let mut cluster = with_a_forgetful_leader(|it| plant(it, Some(Fault::FenceWithoutRollCall)));
        cluster.take_over();
        assert_recovers(cluster);
    }

    #[test]
    #[should_panic(expected = "Difference")]
    fn without_comparisons_a_fork_stays() {
        for late in 0..3 {
            let (mut cluster, _) = with_a_fork(|it| plant(it, Some(Fault::IgnoreForks)), late);
            idle(&mut cluster, 10);
            cluster.compare_replicas();
        }
    }

    #[test]
    #[should_panic(expected = "Difference")]
    fn a_resync_of_only_the_leaders_changes_leaves_the_write() {
        resync_a_lost_branch(
            |it| it.group.planted = Some(Fault::ResyncOnlyLeadersChanges),
            false,
            false,
            false,
        );
    }

    #[test]
    #[should_panic(expected = "Difference")]
    fn so_it_does_above_a_snapshot() {
        resync_a_lost_branch(|it| it.group.planted = Some(Fault::ResyncOnlyLeadersChanges), true, true, true);
    }
}
