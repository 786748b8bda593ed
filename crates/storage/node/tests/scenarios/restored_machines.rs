//! A machine is set back to a snapshot, and the only other holder of a later write is lost (bug 47, C8, C9).
//!
//! The third voter lacks the write and has run without a break, so one vote of the restored machine would lose it.

use parvol_client::{Reply, Request};
use parvol_io::virt::{Inputs, Recording, SuspendedDrive, SuspendedNet};
use parvol_node::{Config, Node};
use parvol_types::limits::MIB;
use parvol_types::version::Level;
use parvol_types::{Range, Time};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};

const HOLDER: usize = 0;
const RESTORED: usize = 1;
const BEHIND: usize = 2;

pub struct Snapshot {
    at: usize,
    drive: SuspendedDrive,
    net: SuspendedNet,
    memory: Recording<Node>,
    clock: Time,
}

#[derive(Clone, Copy, PartialEq)]
pub enum Clock {
    SetBack,
    Current,
}

impl Snapshot {
    fn take(cluster: &mut Cluster) -> Self {
        Self::of(cluster, RESTORED)
    }

    pub fn of(cluster: &mut Cluster, at: usize) -> Self {
        let machine = &mut cluster.machines[at];
        let clock = machine.clock(&cluster.world);
        let node = machine.running.as_mut().unwrap();
        Self {
            at,
            drive: machine.drive.suspend(),
            net: node.net().suspend(),
            memory: node.recording(),
            clock,
        }
    }

    pub fn resume(&self, cluster: &mut Cluster, clock: Clock) {
        let machine = &mut cluster.machines[self.at];
        let (disk, (config, options, now)) =
            (machine.drive.resume(&self.drive), machine.opened_with.unwrap());
        let open = |inputs: &Inputs| Node::open(config, inputs.disk(disk), options, now).unwrap();
        machine.running = Some(self.memory.replay(machine.host.resume(&self.net), open));
        if clock == Clock::SetBack {
            machine.clock_lag = cluster.world.now() - self.clock;
        }
    }
}

pub fn cut_apart(cluster: &Cluster, one: usize, other: usize) {
    let [one, other] = [one, other].map(|at| &cluster.machines[at].host);
    one.cut_to(other);
    other.cut_to(one);
}

/// Takes a snapshot and applies `fault`. Page 0 is then overwritten on two machines, which lose power after every
/// connection has been pinged.
fn lose_both_holders(fault: impl FnOnce(&mut Cluster)) -> (Cluster, Snapshot) {
    let mut cluster = Cluster::with_snapshots(|_| {});
    cluster.write([0]);
    cluster.settle();
    let snapshot = Snapshot::take(&mut cluster);
    cut_apart(&cluster, HOLDER, BEHIND);
    fault(&mut cluster);
    cluster.write([0]);
    idle(&mut cluster, 3);
    assert!(group(&cluster, BEHIND, 0).applied().last() < group(&cluster, HOLDER, 0).applied().last());
    [HOLDER, RESTORED].into_iter().for_each(|at| cluster.cut_power(at));
    (cluster, snapshot)
}

/// Page 0 is not read until machine 0 returns, and is then right. A new owner knows of no earlier write, so only the
/// nodes can protect it.
#[track_caller]
pub fn assert_waits_for_the_other_holder(mut cluster: Cluster, is_taken_over: bool) {
    if is_taken_over {
        cluster.take_over();
    }
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert!(cluster.reply_within(20 * SECOND).is_none(), "a stale page was read");
    assert!(group(&cluster, RESTORED, 0).is_untrusted() && !group(&cluster, BEHIND, 0).is_untrusted());
    cluster.world.heal_net();
    cluster.boot(HOLDER);
    assert!(cluster.reply_within(10 * SECOND) == Some(Reply::Data(cluster.page(0))));
    cluster.check();
}

#[test]
fn a_node_that_starts_on_a_restored_machine_does_not_vote() {
    for is_taken_over in [true, false] {
        let (mut cluster, snapshot) = lose_both_holders(|_| {});
        snapshot.resume(&mut cluster, Clock::SetBack);
        cluster.kill(RESTORED);
        cluster.boot(RESTORED);
        assert_waits_for_the_other_holder(cluster, is_taken_over);
    }
}

#[test]
fn a_resumed_node_whose_old_connections_are_all_dead_reopens_as_untrusted() {
    for (clock, is_taken_over) in [(Clock::SetBack, true), (Clock::SetBack, false), (Clock::Current, true)] {
        let (mut cluster, snapshot) = lose_both_holders(|_| {});
        snapshot.resume(&mut cluster, clock);
        assert_waits_for_the_other_holder(cluster, is_taken_over);
    }
}

/// The third voter resets the old connections at once and takes new ones. The lost machine's are silent, so the
/// resumed node takes seconds to give up its last proved connection.
#[test]
fn a_resumed_node_does_not_vote_on_new_connections_while_it_waits_for_an_old_one() {
    let (mut cluster, snapshot) = lose_both_holders(|_| {});
    idle(&mut cluster, 10);
    snapshot.resume(&mut cluster, Clock::SetBack);
    assert_waits_for_the_other_holder(cluster, true);
}

/// No byte has passed between the two since the snapshot, so their connections would still work.
#[test]
fn a_peer_that_was_cut_off_has_closed_the_connections_of_the_snapshot() {
    let (mut cluster, snapshot) = lose_both_holders(|cluster| cut_apart(cluster, RESTORED, BEHIND));
    idle(&mut cluster, 2);
    snapshot.resume(&mut cluster, Clock::SetBack);
    cluster.world.heal_net();
    assert_waits_for_the_other_holder(cluster, true);
}

/// The third voter was frozen with its clock, so it notices nothing.
#[test]
fn a_resumed_node_whose_clock_shows_the_gap_hangs_up_by_itself() {
    let (mut cluster, snapshot) = lose_both_holders(|cluster| {
        cluster.machines[BEHIND].is_paused = true;
        cluster.machines[BEHIND].host.isolate(true);
        // This peer keeps the third voter trusted.
        cluster.machines[3].is_paused = true;
    });
    idle(&mut cluster, 2);
    snapshot.resume(&mut cluster, Clock::Current);
    for frozen in &mut cluster.machines[BEHIND..] {
        (frozen.is_paused, frozen.clock_lag) = (false, cluster.world.now() - snapshot.clock);
    }
    cluster.world.heal_net();
    assert_waits_for_the_other_holder(cluster, true);
}

/// Bug 190.
#[test]
fn a_node_that_is_resumed_to_when_it_was_new_is_not_taken_for_new() {
    let mut cluster = Cluster::new_with_snapshots(|_| {});
    let snapshot = Snapshot::take(&mut cluster);
    cluster.write([0]);
    cluster.settle();
    cut_apart(&cluster, HOLDER, BEHIND);
    cluster.write([0]);
    [HOLDER, RESTORED].into_iter().for_each(|at| cluster.cut_power(at));
    idle(&mut cluster, 10);
    snapshot.resume(&mut cluster, Clock::SetBack);
    assert_waits_for_the_other_holder(cluster, true);
}

/// Bug 260.
#[test]
fn nor_is_it_if_the_peer_that_answers_never_heard_its_first_life() {
    let mut cluster = Cluster::new_with_snapshots(|_| {});
    let snapshot = Snapshot::take(&mut cluster);
    cut_apart(&cluster, RESTORED, BEHIND);
    cluster.write([0]);
    cut_apart(&cluster, HOLDER, BEHIND);
    cluster.write([0]);
    [HOLDER, RESTORED].into_iter().for_each(|at| cluster.cut_power(at));
    idle(&mut cluster, 10);
    cluster.world.heal_net();
    snapshot.resume(&mut cluster, Clock::SetBack);
    assert_waits_for_the_other_holder(cluster, true);
}

/// Bug 280. The third voter has heard from the manager's first life, but not from the node's. The manager hears nothing
/// from it in the second.
fn resume_a_new_node_with_its_manager(tune: fn(&mut Config)) {
    let mut cluster = Cluster::new_with_snapshots(tune);
    let (snapshot, sessions) = (Snapshot::take(&mut cluster), cluster.sessions.clone());
    let taken_at = cluster.world.now();
    [BEHIND, 3].into_iter().for_each(|at| cut_apart(&cluster, RESTORED, at));
    cluster.write([0]);
    cut_apart(&cluster, HOLDER, BEHIND);
    cluster.write([0]);
    [HOLDER, RESTORED].into_iter().for_each(|at| cluster.cut_power(at));
    idle(&mut cluster, 10);
    cluster.world.heal_net();
    snapshot.resume(&mut cluster, Clock::SetBack);
    (cluster.sessions, cluster.manager_lag) = (sessions, cluster.world.now() - taken_at);
    cluster.machines[RESTORED].first_contact = None;
    cluster.machines[BEHIND..].iter_mut().for_each(|machine| machine.gets_node_spec = false);
    assert_waits_for_the_other_holder(cluster, true);
}

#[test]
fn nor_is_it_if_the_manager_is_restored_with_it() {
    resume_a_new_node_with_its_manager(|_| {});
}

#[test]
#[cfg(feature = "planted-faults")]
#[should_panic(expected = "a stale page was read")]
fn without_its_peers_testimony_a_restored_manager_confirms_a_new_node_again() {
    resume_a_new_node_with_its_manager(|config| {
        config.group.planted = Some(parvol_consensus::Fault::RelayNoTestimony);
    });
}

/// Otherwise the operator's word, or a vouch, for its first life would hold for its second.
#[test]
fn a_snapshot_that_is_resumed_twice_draws_two_trust_ids() {
    let mut cluster = Cluster::with_snapshots(|_| {});
    cluster.machines[RESTORED].host.isolate(true);
    cluster.run_until(|cluster| cluster.report(RESTORED).is_isolated);
    let snapshot = Snapshot::take(&mut cluster);
    cluster.world.heal_net();
    let [first, second] = [(); 2].map(|()| {
        cluster.cut_power(RESTORED);
        snapshot.resume(&mut cluster, Clock::SetBack);
        cluster.run_until(|cluster| !cluster.report(RESTORED).is_isolated);
        cluster.report(RESTORED).trust
    });
    assert_ne!(first, second);
}

#[test]
fn a_resync_sends_again_what_a_restored_follower_had_acknowledged() {
    let mut cluster = Cluster::with_snapshots(|config| config.group.retain_entries = 64);
    cluster.kill(RESTORED);
    cluster.write(0..1024);
    idle(&mut cluster, 1);
    cluster.boot(RESTORED);
    let before = cluster.counters(HOLDER).copy_bytes;
    cluster.run_until(|cluster| cluster.counters(HOLDER).copy_bytes > before + 4 * MIB);
    let snapshot = Snapshot::take(&mut cluster);
    cluster.run_until(|cluster| cluster.counters(HOLDER).copy_bytes > before + 12 * MIB);
    cluster.cut_power(RESTORED);
    idle(&mut cluster, 5);
    snapshot.resume(&mut cluster, Clock::SetBack);
    cluster.check();
}

/// Bug 134. Two writes wait unread in the snapshot of a leader. Its first life admits a third before one of them. Its
/// second reaches nobody, gives that slot to the other write, and loses power before it notices.
fn restore_a_leader(level: Level, tune: fn(&mut Config)) {
    let lengths = [512, PAGE, 16 * PAGE];
    for late in 0..lengths.len() {
        let mut cluster = Cluster::with_snapshots_at(level, tune);
        cluster.prefer_leader(0, RESTORED);
        cluster.run_until(|cluster| group(cluster, RESTORED, 0).is_serving());
        // Each length has its own connection.
        let submit = |cluster: &mut Cluster, n: usize, byte: u8| {
            let data = vec![byte; lengths[n] as usize].into();
            cluster.submit(Request::Write { offset: (u64::from(byte) * 8 + n as u64) * MIB, data });
            cluster.run_within(SECOND / 200, |_| false);
        };
        (0..lengths.len()).for_each(|n| submit(&mut cluster, n, 1));
        cluster.machines[RESTORED].is_paused = true;
        (0..lengths.len()).for_each(|n| submit(&mut cluster, n, 2));
        let snapshot = Snapshot::take(&mut cluster);
        submit(&mut cluster, late, 3);
        cluster.machines[RESTORED].is_paused = false;
        (0..7).for_each(|_| assert_eq!(cluster.reply_within(SECOND), Some(Reply::Done)));
        cluster.cut_power(RESTORED);

        cluster.machines[RESTORED].host.isolate(true);
        snapshot.resume(&mut cluster, Clock::SetBack);
        cluster.run_within(SECOND / 10, |_| false);
        cluster.cut_power(RESTORED);
        cluster.world.heal_net();
        cluster.boot(RESTORED);
        cluster.prefer_leader(0, HOLDER);
        cluster.check();
    }
}

/// The same for a term history: the votes wait unread in the snapshot of a candidate.
fn restore_a_candidate(level: Level, tune: fn(&mut Config)) {
    let mut cluster = Cluster::with_snapshots_at(level, tune);
    let term = group(&cluster, HOLDER, 0).term();
    cluster.prefer_leader(0, RESTORED);
    cluster.run_until(|cluster| group(cluster, BEHIND, 0).term() > term);
    cluster.machines[RESTORED].is_paused = true;
    cluster.run_within(SECOND / 100, |_| false);
    let snapshot = Snapshot::take(&mut cluster);
    cluster.machines[RESTORED].is_paused = false;
    cluster.write([0]);
    cluster.cut_power(RESTORED);
    cluster.machines[RESTORED].host.isolate(true);
    snapshot.resume(&mut cluster, Clock::SetBack);
    assert!(!cluster.run_within(SECOND, |cluster| group(cluster, RESTORED, 0).is_leader()), "it leads");
}

#[test]
fn a_restored_leader_that_loses_power_before_it_notices_has_written_no_entry() {
    [Level::OLDEST, Level::NEWEST].into_iter().for_each(|level| restore_a_leader(level, |_| {}));
}

#[test]
fn a_restored_candidate_that_reaches_nobody_does_not_end_a_term() {
    [Level::OLDEST, Level::NEWEST].into_iter().for_each(|level| restore_a_candidate(level, |_| {}));
}

#[test]
#[cfg(feature = "planted-faults")]
#[should_panic(expected = "Difference")]
fn without_challenges_a_restored_leader_diverges() {
    restore_a_leader(Level::OLDEST, |config| {
        config.group.planted = Some(parvol_consensus::Fault::WriteUnconfirmed);
        config.group.also_planted = parvol_consensus::Fault::NO_FORK_REPAIR;
    });
}

#[test]
#[cfg(feature = "planted-faults")]
#[should_panic(expected = "it leads")]
fn without_challenges_a_restored_candidate_ends_a_term_again() {
    restore_a_candidate(Level::OLDEST, |config| {
        config.group.planted = Some(parvol_consensus::Fault::WriteUnconfirmed)
    });
}

#[test]
#[cfg(feature = "planted-faults")]
#[should_panic(expected = "it leads")]
fn so_it_does_without_witnesses() {
    restore_a_candidate(Level::NEWEST, |config| {
        config.group.planted = Some(parvol_consensus::Fault::LeadWithoutWitnesses)
    });
}
