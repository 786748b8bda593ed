//! A gateway is restored so that its session with the manager goes on, and must not vouch with what it knew then
//! (bug 267, C8, C9). A leads, and is lost after a write that C has missed and that B and the gateway forget.

use std::time::Duration;

use parvol_client::{Reply, Request};
use parvol_types::ownership::Sessions;
use parvol_types::{BootId, Range, TimelineId};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};
use crate::restored_machines::{Clock, Snapshot, cut_apart};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;
/// Idle peers ping each other whenever their clocks pass a multiple of this.
const BEAT: Duration = Duration::from_secs(2);
const MOMENT: Duration = Duration::from_millis(20);

#[derive(Clone, Copy)]
struct Case {
    /// Whether the gateway runs on B's machine. If not, its own is restored at the same time.
    is_beside_b: bool,
    /// Whether the manager is restored with it. If not, no query reaches the manager in between, unless `uses_token`.
    has_manager: bool,
    uses_token: bool,
    /// How long it runs on after the write, and how long it is then off. The snapshot is taken just before a ping.
    runs_for: Duration,
    is_off_for: Duration,
    clock: Clock,
    /// Whether the manager hears the nodes after the restore, other than through the gateway.
    hears_nodes: bool,
    before: fn(&mut Cluster),
    after: fn(&mut Cluster),
}

/// One ping passes, and the clock loses too little time to tell.
const BETWEEN_TWO_QUERIES: Case = Case {
    is_beside_b: true,
    has_manager: false,
    uses_token: false,
    runs_for: Duration::from_millis(40),
    is_off_for: Duration::ZERO,
    clock: Clock::SetBack,
    hears_nodes: true,
    before: |_| {},
    after: |_| {},
};

/// No ping passes.
const WITH_ITS_MANAGER: Case = Case {
    has_manager: true,
    runs_for: Duration::ZERO,
    is_off_for: BEAT,
    after: reset_b,
    ..BETWEEN_TWO_QUERIES
};

/// C has been out of the machine's reach since long before the snapshot, and the restore is a minute after that.
const BEHIND_A_CUT: Case = Case {
    is_off_for: Duration::from_secs(60),
    before: |cluster| {
        cut_apart(cluster, B, C);
        cluster.machines[C].gets_node_spec = false;
        idle(cluster, 10);
    },
    after: |cluster| {
        cluster.machines[B].host.reconnect_to(&cluster.machines[C].host);
        cluster.machines[C].host.reconnect_to(&cluster.machines[B].host);
    },
    ..WITH_ITS_MANAGER
};

/// The node's next run knows nothing of the last one's cookies.
const WITH_A_RESTARTED_NODE: Case = Case { has_manager: false, after: restart_b, ..WITH_ITS_MANAGER };

/// No node shares the machine, and its clock loses no time.
const ON_A_MACHINE_OF_THEIR_OWN: Case = Case {
    is_beside_b: false,
    has_manager: true,
    runs_for: Duration::from_millis(2100),
    clock: Clock::Current,
    after: restart_b,
    ..BETWEEN_TWO_QUERIES
};

fn reset_b(cluster: &mut Cluster) {
    cluster.machines[B].host.reset_all();
}

fn restart_b(cluster: &mut Cluster) {
    cluster.kill(B);
    cluster.boot(B);
}

fn until_the_snapshot(case: Case, mut cluster: Cluster) -> Cluster {
    let machine = Some(if case.is_beside_b { cluster.machines[B].boot } else { BootId(0) });
    cluster.volume.set_machine(machine);
    cluster.sessions =
        Sessions::new(TimelineId(1 << 32), machine.filter(|_| case.has_manager), cluster.world.now());
    cluster.write([0]);
    idle(&mut cluster, 4);
    (case.before)(&mut cluster);
    let into_beat = Duration::from_nanos(cluster.world.now().nanos % BEAT.as_nanos() as u64);
    cluster.run_within(2 * BEAT - into_beat - MOMENT, |_| false);
    assert!(cluster.volume.can_vouch_for(0));
    cluster
}

/// Whether page 0 is read before A returns. It is read right in the end.
fn is_read_without_a(case: Case, start: impl Fn() -> Cluster) -> bool {
    // Runs are deterministic, so the twin has what the gateway and the manager knew at the snapshot.
    let [mut cluster, twin] = [(); 2].map(|()| until_the_snapshot(case, start()));
    let snapshot = Snapshot::of(&mut cluster, B);
    cluster.gateway_has_manager = case.has_manager || case.uses_token;
    // C still agrees to the write's round, so no time passes before it would count as lost.
    cluster.machines[A].host.cut_large_packets_to(&cluster.machines[C].host);
    cluster.write([0]);
    cut_apart(&cluster, A, C);
    cluster.run_within(case.runs_for, |_| false);
    [A, B].into_iter().for_each(|at| cluster.cut_power(at));
    (cluster.has_manager, cluster.gateway_has_manager) = (!case.has_manager, false);
    cluster.run_within(case.is_off_for, |_| false);

    snapshot.resume(&mut cluster, case.clock);
    (cluster.volume, cluster.gateway_lag) = (twin.volume, cluster.machines[B].clock_lag);
    cluster.gateway().reset_all();
    if case.has_manager {
        (cluster.sessions, cluster.manager_lag) = (twin.sessions, cluster.gateway_lag);
    }
    (cluster.has_manager, cluster.gateway_has_manager) = (true, true);
    cluster.machines.iter_mut().for_each(|machine| machine.gets_node_spec &= case.hears_nodes);
    (case.after)(&mut cluster);
    cluster.run_until(|cluster| group(cluster, B, 0).is_untrusted());

    cluster.submit(Request::Read(Range::new(0, PAGE)));
    if let Some(reply) = cluster.reply_within(20 * SECOND) {
        assert!(reply != Reply::Data(cluster.page(0)), "the write was not forgotten");
        return true;
    }
    cluster.world.heal_net();
    cluster.boot(A);
    cluster.take_over();
    cluster.check();
    false
}

#[track_caller]
fn assert_it_waits(case: Case) {
    for hears_nodes in [true, false] {
        let start = || Cluster::with_snapshots(|_| {});
        assert!(!is_read_without_a(Case { hears_nodes, ..case }, start), "a stale page was read");
        // The peers' positions would hide a fault of the rules that this is about.
        #[cfg(feature = "planted-faults")]
        {
            let ignore_positions = Some(parvol_consensus::Fault::IgnorePositions);
            let start = || Cluster::with_snapshots(|config| config.group.planted = ignore_positions);
            assert!(!is_read_without_a(Case { hears_nodes, ..case }, start), "a stale page was read");
        }
    }
}

#[test]
fn a_restored_gateway_does_not_vouch_if_its_manager_has_answered_it_since_the_snapshot() {
    assert_it_waits(Case { uses_token: true, runs_for: SECOND, ..BETWEEN_TWO_QUERIES });
}

#[test]
fn nor_does_one_that_is_restored_between_two_queries() {
    assert_it_waits(BETWEEN_TWO_QUERIES);
    assert_it_waits(Case { clock: Clock::Current, ..BETWEEN_TWO_QUERIES });
    assert_it_waits(Case { has_manager: false, ..WITH_ITS_MANAGER });
    assert_it_waits(WITH_A_RESTARTED_NODE);
}

#[test]
fn nor_does_one_that_is_restored_with_its_manager() {
    assert_it_waits(WITH_ITS_MANAGER);
    assert_it_waits(Case { has_manager: true, ..BETWEEN_TWO_QUERIES });
    assert_it_waits(Case { runs_for: 30 * SECOND, is_off_for: 30 * SECOND, ..WITH_ITS_MANAGER });
    assert_it_waits(BEHIND_A_CUT);
    assert_it_waits(ON_A_MACHINE_OF_THEIR_OWN);
}

#[test]
#[cfg(feature = "planted-faults")]
fn each_kind_of_evidence_is_needed() {
    use parvol_consensus::Fault;
    let cases = [
        (Fault::HidePeersCookies, BETWEEN_TWO_QUERIES),
        (Fault::RepeatCookies, BETWEEN_TWO_QUERIES),
        (Fault::HideLostTime, WITH_ITS_MANAGER),
        (Fault::HideLostTime, BEHIND_A_CUT),
        (Fault::HideLostTime, WITH_A_RESTARTED_NODE),
        (Fault::HideManagersCookies, ON_A_MACHINE_OF_THEIR_OWN),
    ];
    for (at, (fault, case)) in cases.into_iter().enumerate() {
        let start = || {
            Cluster::with_snapshots(|config| {
                (config.group.planted, config.group.also_planted) = (Some(fault), &[Fault::IgnorePositions]);
            })
        };
        assert!(is_read_without_a(case, start), "{fault:?} was missed in case {at}");
    }
}

#[test]
#[cfg(feature = "planted-faults")]
fn so_is_the_testimony_that_the_gateway_passes_on() {
    let start = || {
        let ignore_positions = Some(parvol_consensus::Fault::IgnorePositions);
        let mut cluster = Cluster::with_snapshots(|config| config.group.planted = ignore_positions);
        cluster.volume.plant(parvol_client::Fault::VouchWithoutTestimony);
        cluster
    };
    for case in [BETWEEN_TWO_QUERIES, ON_A_MACHINE_OF_THEIR_OWN] {
        assert!(is_read_without_a(Case { hears_nodes: false, ..case }, start));
    }
}

/// After the reset, all that runs has had the same messages as if the machine had been restored with no ping and no
/// time in between. That is the restore which C8 excepts.
#[test]
fn a_gateway_on_the_machine_of_a_node_and_the_manager_vouches_after_any_other_fault() {
    type Fault = fn(&mut Cluster, usize, bool);
    let faults: [(&str, Fault); 5] = [
        ("crash", |cluster, at, begins| if begins { cluster.kill(at) } else { cluster.boot(at) }),
        ("power cut", |cluster, at, begins| if begins { cluster.cut_power(at) } else { cluster.boot(at) }),
        ("pause", |cluster, at, begins| cluster.machines[at].is_paused = begins),
        ("cut", |cluster, at, begins| cluster.machines[at].host.isolate(begins)),
        ("reset", |cluster, at, _| cluster.machines[at].host.reset_all()),
    ];
    for (name, fault) in faults {
        for (at, seconds) in [(B, 0), (B, 3), (B, 60), (C, 3), (C, 60)] {
            let mut cluster = until_the_snapshot(WITH_ITS_MANAGER, Cluster::start(1, |_| {}));
            cluster.cut_power(A);
            fault(&mut cluster, at, true);
            idle(&mut cluster, seconds);
            fault(&mut cluster, at, false);
            cluster.submit(Request::Read(Range::new(0, PAGE)));
            let reply = cluster.reply_within(5 * SECOND);
            assert!(reply == Some(Reply::Data(cluster.page(0))), "a {name} of machine {at} for {seconds} s");
        }
    }
}

#[test]
fn a_gateway_whose_machine_was_frozen_vouches_again_once_the_chunk_has_answered() {
    let mut cluster = until_the_snapshot(WITH_ITS_MANAGER, Cluster::start(1, |_| {}));
    (cluster.machines[B].is_paused, cluster.has_manager) = (true, false);
    idle(&mut cluster, 3);
    (cluster.machines[B].is_paused, cluster.has_manager) = (false, true);
    (cluster.machines[B].clock_lag, cluster.manager_lag) = (3 * SECOND, 3 * SECOND);
    idle(&mut cluster, 10);
    assert!(cluster.node(B).testimonies()[0].set_back.is_some());
    cluster.cut_power(A);
    restart_b(&mut cluster);
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert!(cluster.reply_within(5 * SECOND) == Some(Reply::Data(cluster.page(0))));
}

/// A limit of C8. Only C's memory held the cookie that shows the restore.
#[test]
fn an_owner_vouches_after_a_restore_if_the_only_witness_has_restarted() {
    let restart_c = |cluster: &mut Cluster| {
        cluster.kill(C);
        cluster.boot(C);
    };
    let start = || {
        let mut cluster = Cluster::with_snapshots(|_| {});
        cluster.kill(C + 1);
        cluster
    };
    assert!(!is_read_without_a(BETWEEN_TWO_QUERIES, start));
    assert!(is_read_without_a(Case { after: restart_c, ..BETWEEN_TWO_QUERIES }, start));
}
