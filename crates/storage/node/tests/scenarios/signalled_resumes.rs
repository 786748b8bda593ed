//! Machines that signal their resumes, and the wait for witnesses that they do without (C8, bug 1470).

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parvol_client::{Reply, Request, State};
use parvol_types::Range;
use parvol_types::resumes::{ResumeWatch, Waiver};
use parvol_types::timing::MEMORY;
use parvol_types::version::Level;

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};
use crate::restored_machines::{Snapshot, cut_apart};
use crate::roll_calls::{assert_recovers, restore};

/// It leads.
const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

const WAIVER: Option<Waiver> = Some(Waiver::Vmclock);
/// Many round trips, and far less than any timeout.
const MOMENT: Duration = Duration::from_millis(20);

/// Signals that change once they have been read so many times.
fn resume_after(readings: u64) -> ResumeWatch {
    let read = AtomicU64::new(0);
    ResumeWatch::new(move || u64::from(read.fetch_add(1, Ordering::Relaxed) >= readings))
}

/// The machine is resumed during its next step, after so many readings of its signals. The step begins with the first.
fn signal(cluster: &mut Cluster, at: usize, readings: u64) {
    let is_paused = std::mem::replace(&mut cluster.machines[at].is_paused, false);
    let (now, fresh_seed) = (cluster.machines[at].clock(&cluster.world), cluster.world.now().nanos);
    assert!(is_paused || readings == 0, "nothing waits for that step");
    cluster.machines[at].running.as_mut().unwrap().call(move |node, net| {
        node.watch_resumes(resume_after(readings));
        node.step(now, net, || fresh_seed).unwrap();
    });
}

/// Only these machines have a waiver.
fn start(level: Level, waived: &[usize]) -> Cluster {
    let mut cluster = Cluster::start_at(level, 1, crate::mode::safe);
    cluster.config.waiver = WAIVER;
    for &at in waived {
        cluster.kill(at);
        cluster.boot(at);
        idle(&mut cluster, 5);
    }
    cluster.write([0]);
    cluster.settle();
    cluster
}

fn time_of_write(cluster: &mut Cluster) -> Duration {
    let start = cluster.world.now();
    cluster.write([0]);
    cluster.world.now() - start
}

fn read() -> Request {
    Request::Read(Range::new(0, PAGE))
}

/// No peer can notice this resume, the only holder of the write is dead, and so is the owner. The signal of a new
/// generation id comes without a waiver.
#[test]
fn a_signalled_resume_is_a_restart_although_nothing_else_knows_of_the_last_write() {
    for (waiver, resumed, holder) in [(WAIVER, A, B), (WAIVER, B, A), (None, A, B), (None, B, A)] {
        let mut cluster = Cluster::with_snapshots(|config| config.waiver = waiver);
        cluster.write([0]);
        idle(&mut cluster, 2);
        let snapshot = Snapshot::of(&mut cluster, resumed);
        [A, B].into_iter().for_each(|at| cut_apart(&cluster, at, C));
        cluster.write([0]);
        cluster.kill(holder);
        restore(&mut cluster, resumed, &snapshot);
        signal(&mut cluster, resumed, 0);
        cluster.take_over();
        cluster.submit(read());
        assert!(cluster.reply_within(20 * SECOND).is_none(), "a stale page was read");
        assert!(group(&cluster, resumed, 0).is_untrusted());
        cluster.boot(holder);
        assert!(cluster.reply_within(20 * SECOND) == Some(Reply::Data(cluster.page(0))));
        let is_in_sync = |cluster: &Cluster, at| {
            cluster.report(at).replicas[0].leading.as_ref().is_some_and(|it| it.in_sync.len() == 3)
        };
        cluster.run_until(|cluster| [A, B, C].into_iter().any(|at| is_in_sync(cluster, at)));
        // A replica that the new owner has asked to lead keeps the lead for a minute.
        cluster.run_within(MEMORY, |cluster| cluster.is_whole());
        cluster.check();
    }
}

#[test]
fn a_follower_that_is_resumed_within_a_step_confirms_no_read_in_it() {
    for (readings, is_answered) in [(1, false), (u64::MAX, true)] {
        let mut cluster = start(Level::NEWEST, &[A, B, C]);
        [B, C].into_iter().for_each(|at| cluster.machines[at].is_paused = true);
        cluster.submit(read());
        assert!(cluster.reply_within(MOMENT).is_none());
        signal(&mut cluster, B, readings);
        assert_eq!(cluster.reply_within(MOMENT).is_some(), is_answered);
    }
}

#[test]
fn a_leader_that_is_resumed_within_a_step_stores_no_entry_that_it_makes_in_it() {
    for (readings, is_stored) in [(1, false), (u64::MAX, true)] {
        let mut cluster = start(Level::NEWEST, &[A, B, C]);
        cluster.machines[A].is_paused = true;
        cluster.submit(Request::Write { offset: 0, data: vec![7; PAGE as usize].into() });
        assert!(cluster.reply_within(MOMENT).is_none());
        cluster.machines[A].host.isolate(true);
        signal(&mut cluster, A, readings);
        cluster.run_within(MOMENT, |_| false);
        let (image, mut sector) = (cluster.machines[A].drive.snapshot(), [0; 512]);
        let has_page = (0..image.size_bytes()).step_by(512).any(|offset| {
            image.read(offset, &mut sector);
            sector == [7; 512]
        });
        assert_eq!(has_page, is_stored);
    }
}

/// A suspend or a live migration gives the same signal, and has forgotten nothing.
#[test]
fn a_signal_at_any_point_of_a_write_costs_only_time() {
    for (at, readings) in [A, B].into_iter().flat_map(|at| (0..8).map(move |readings| (at, readings))) {
        let mut cluster = start(Level::NEWEST, &[A, B, C]);
        let trust = cluster.node(at).trust_id();
        cluster.machines[at].is_paused = true;
        cluster.pages.insert(0, vec![7; PAGE as usize].into());
        cluster.submit(Request::Write { offset: 0, data: cluster.page(0) });
        cluster.run_within(MOMENT / 20, |_| false);
        signal(&mut cluster, at, readings);
        assert_eq!(cluster.reply_within(SECOND), Some(Reply::Done));
        cluster.run_until(|cluster| cluster.node(at).trust_id() != trust);
        assert_recovers(cluster);
    }
}

#[test]
fn a_leader_writes_without_waiting_for_anyone_only_if_every_member_has_a_waiver() {
    const DELAY: Duration = Duration::from_millis(2);
    let is_waived = |level, waived: &[usize]| {
        let mut cluster = start(level, waived);
        cluster.machines.iter().for_each(|machine| machine.host.delay(DELAY));
        cluster.gateway().delay(DELAY);
        cluster.machines[A].is_paused = true;
        cluster.submit(Request::Write { offset: 0, data: vec![7; PAGE as usize].into() });
        cluster.run_within(2 * DELAY, |_| false);
        let written_bytes = cluster.machines[A].drive.counts().written_bytes;
        signal(&mut cluster, A, u64::MAX);
        cluster.run_within(DELAY, |cluster| cluster.machines[A].drive.counts().written_bytes > written_bytes)
    };
    assert!(is_waived(Level::NEWEST, &[A, B, C]));
    for waived in [&[][..], &[A, B], &[B, C]] {
        assert!(!is_waived(Level::NEWEST, waived), "{waived:?}");
    }
    assert!(!is_waived(Level::OLDEST, &[A, B, C]));
}

#[test]
fn a_gateway_on_a_storage_server_waits_for_no_paused_follower_if_it_or_every_member_has_a_waiver() {
    let cases: [(&[usize], _, _); 4] =
        [(&[A, B, C], None, false), (&[], WAIVER, false), (&[A, B], None, true), (&[], None, true)];
    for ((waived, gateways, waits), beside) in cases.into_iter().flat_map(|case| [(case, A), (case, B)]) {
        let mut cluster = start(Level::NEWEST, waived);
        cluster.volume.set_machine(Some(cluster.machines[beside].boot));
        cluster.volume.watch_resumes(ResumeWatch::default(), gateways);
        cluster.machines[C].is_paused = true;
        assert_eq!(time_of_write(&mut cluster) > MOMENT / 4, waits, "{waived:?} {gateways:?} {beside}");
    }
}

#[test]
fn after_a_signal_only_a_gateways_first_request_to_a_chunk_asks_every_voter() {
    for is_first in [true, false] {
        let mut cluster = start(Level::NEWEST, &[]);
        cluster.volume.set_machine(Some(cluster.machines[A].boot));
        cluster.volume.watch_resumes(ResumeWatch::new(|| 1), WAIVER);
        cluster.write((!is_first).then_some(0));
        cluster.machines[C].is_paused = true;
        assert_eq!(time_of_write(&mut cluster) > MOMENT, is_first);
    }
}

/// The leader's machine gives no signal. Only B holds the last write, and its connections to the leader are dead.
#[test]
fn a_gateway_that_gets_a_signal_is_not_served_by_a_leader_that_was_resumed_at_the_same_time() {
    // Runs are deterministic, so the second cluster is a twin whose gateway stays as it was at the snapshot.
    let [mut cluster, twin] = [(); 2].map(|()| {
        let mut cluster = Cluster::with_snapshots(|_| {});
        cluster.write([0]);
        idle(&mut cluster, 2);
        cluster
    });
    let snapshot = Snapshot::of(&mut cluster, A);
    cut_apart(&cluster, A, C);
    cluster.write([0]);
    restore(&mut cluster, A, &snapshot);
    cluster.volume = twin.volume;
    cluster.gateway().reset_all();
    cluster.volume.watch_resumes(ResumeWatch::new(|| 1), None);
    cluster.submit(read());
    cluster.run_until(|cluster| {
        cluster
            .volume
            .poll()
            .inspect(|it| assert!(it.result.is_err(), "a restored owner was served"))
            .is_some()
    });
    assert_eq!(cluster.volume.state(), State::Restored { chunk: 0 });
}

#[test]
fn after_a_signal_a_gateway_vouches_only_once_the_chunk_has_answered_it_again() {
    let mut cluster = start(Level::NEWEST, &[A, B, C]);
    cluster.run_until(|cluster| cluster.volume.can_vouch_for(0));
    cluster.gateway().isolate(true);
    cluster.volume.watch_resumes(ResumeWatch::new(|| 1), WAIVER);
    idle(&mut cluster, 2);
    assert!(!cluster.volume.can_vouch_for(0));
    cluster.world.heal_net();
    cluster.run_until(|cluster| cluster.volume.can_vouch_for(0));
}
