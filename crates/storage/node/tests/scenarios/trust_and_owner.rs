//! A trust does not overrule an owner that knows a disk to be old, although that cannot vouch (bug 2387, C9).

use parvol_client::{Reply, Request};
use parvol_node::Config;
use parvol_types::resumes::Waiver;
use parvol_types::trust::OperatorsWord;
use parvol_types::version::Level;
use parvol_types::vouch::{era, is_operators_period, period, period_after};
use parvol_types::{Range, Term};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};
use crate::seeds::{fails_under_seeds, under_seeds};
use crate::shared_machines::Reader;

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

/// The manager then gives the trust by itself.
fn never_restored(config: &mut Config) {
    config.waiver = Some(Waiver::NeverRestored);
}

/// A is down, and B has restarted without the last write. If its disk `is_old`, it had that write in place of C, which only
/// the owner knows. C keeps running, since a node that has not heard A waives no witnesses.
fn restart_b(is_old: bool, mut cluster: Cluster) -> Cluster {
    cluster.write([0]);
    cluster.settle();
    let absent = if is_old { C } else { B };
    cluster.machines[absent].host.isolate(true);
    idle(&mut cluster, 6);
    let image = cluster.machines[B].drive.snapshot();
    cluster.write([0]);
    [A, B].into_iter().for_each(|at| cluster.kill(at));
    if is_old {
        cluster.machines[B].drive.restore(&image);
    }
    cluster.gateway_has_manager = false;
    cluster.boot(B);
    cluster.machines[absent].host.isolate(false);
    cluster
}

fn trust_both(cluster: &mut Cluster) {
    idle(cluster, 4);
    [B, C].into_iter().for_each(|at| cluster.trust(at));
}

fn trust_during_a_read(is_old: bool, tune: fn(&mut Config)) -> Cluster {
    let mut cluster = restart_b(is_old, Cluster::start(1, tune));
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    trust_both(&mut cluster);
    cluster
}

fn has_leader(cluster: &mut Cluster) -> bool {
    [B, C].into_iter().any(|at| group(cluster, at, 0).is_leader())
}

fn read_once_a_is_back(mut cluster: Cluster) {
    idle(&mut cluster, 10);
    cluster.boot(A);
    assert!(cluster.reply_within(20 * SECOND) == Some(Reply::Data(cluster.page(0))), "the write is lost");
    cluster.check();
}

#[test]
fn a_mistaken_trust_waits_for_the_replica_that_has_what_the_owner_was_promised() {
    for tune in [never_restored, crate::mode::safe] {
        under_seeds(|| read_once_a_is_back(trust_during_a_read(true, tune)));
    }
}

#[test]
#[cfg(feature = "planted-faults")]
#[should_panic(expected = "the write is lost")]
fn unless_the_owner_is_not_asked() {
    read_once_a_is_back(trust_during_a_read(true, |config| {
        never_restored(config);
        config.group.planted = Some(parvol_consensus::Fault::TrustOverrulesOwner);
    }));
}

#[test]
fn it_still_waits_once_that_owner_has_handed_over_and_left() {
    under_seeds(|| {
        let mut cluster = trust_during_a_read(true, never_restored);
        idle(&mut cluster, 2);
        cluster.hand_over();
        cluster.attach_reader();
        cluster.submit(Request::Read(Range::new(0, PAGE)));
        read_once_a_is_back(cluster);
    });
}

#[test]
fn an_accepted_loss_ends_the_wait_for_the_next_owner() {
    under_seeds(|| {
        let mut cluster = trust_during_a_read(true, never_restored);
        assert!(!cluster.run_within(10 * SECOND, has_leader));
        cluster.hand_over();
        cluster.take_over();
        assert!(!cluster.run_within(10 * SECOND, has_leader));
        cluster.give_up_watermarks();
        [B, C].into_iter().for_each(|at| cluster.say(at, OperatorsWord::AcceptLoss));
        cluster.write([0]);
        cluster.read_back();
    });
}

/// Bug 2682.
#[test]
fn and_for_a_reader_once_that_owner_has_left() {
    under_seeds(|| {
        let mut cluster = trust_during_a_read(true, never_restored);
        assert!(!cluster.run_within(10 * SECOND, has_leader));
        [B, C].into_iter().for_each(|at| cluster.say(at, OperatorsWord::AcceptLoss));
        cluster.gateway_has_manager = true;
        cluster.attach_reader();
        cluster.submit(Request::Read(Range::new(0, PAGE)));
        assert!(matches!(cluster.reply_within(20 * SECOND), Some(Reply::Data(_))), "the reader waits");
    });
}

#[test]
fn a_rightful_trust_does_not_wait_for_an_owner_that_agrees() {
    under_seeds(|| {
        let mut cluster = trust_during_a_read(false, never_restored);
        assert!(cluster.run_within(SECOND, has_leader));
        assert!(cluster.reply_within(2 * SECOND) == Some(Reply::Data(cluster.page(0))));
    });
}

#[test]
fn one_that_is_dead_holds_it_up_only_until_a_manager_says_so() {
    under_seeds(|| {
        let mut cluster = restart_b(false, Cluster::start(1, never_restored));
        cluster.submit(Request::Read(Range::new(0, PAGE)));
        idle(&mut cluster, 2);
        cluster.attach_reader();
        trust_both(&mut cluster);
        assert!(cluster.run_within(5 * SECOND, has_leader));
    });
}

fn trust_beside_an_idle_owner(cluster: Cluster) {
    let mut cluster = restart_b(true, cluster);
    trust_both(&mut cluster);
    idle(&mut cluster, 2);
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    read_once_a_is_back(cluster);
}

#[test]
fn a_mistaken_trust_does_not_overrule_an_owner_that_is_not_connected() {
    under_seeds(|| trust_beside_an_idle_owner(Cluster::start(1, never_restored)));
}

#[test]
fn an_owner_that_was_taken_for_gone_is_not_served_and_stops_the_readers_once_it_asks() {
    under_seeds(|| {
        let mut cluster = restart_b(true, Cluster::start(1, never_restored));
        cluster.gateway().isolate(true);
        cluster.is_owner_gone = true;
        trust_both(&mut cluster);
        cluster.reach("an election without the owner", has_leader);

        cluster.gateway().isolate(false);
        cluster.is_owner_gone = false;
        cluster.submit(Request::Read(Range::new(0, PAGE)));
        assert_eq!(cluster.reply_within(10 * SECOND), None);
        assert!(has_leader(&mut cluster));
        assert!(!Reader::start(&cluster).is_answered_within(&mut cluster, 20 * SECOND));
    });
}

/// The chunk has been trusted so often that its era has no further period.
fn at_the_end_of_an_era() -> Cluster {
    let periods = std::iter::successors(Some(Term(1)), |&it| Some(period_after(it)));
    let last = periods.take_while(|&it| era(it) == 0).last().unwrap();
    let mut cluster = Cluster::start(1, never_restored);
    cluster.store_floors(&[(0, last)]);
    cluster.reach("a leader in the last period", |it| group(it, A, 0).term() > last && it.is_whole());
    cluster
}

#[test]
fn nor_does_one_that_ends_an_era() {
    under_seeds(|| trust_beside_an_idle_owner(at_the_end_of_an_era()));
}

#[test]
fn a_trust_that_ends_an_era_leaves_the_other_voter_trusted() {
    under_seeds(|| {
        let mut cluster = at_the_end_of_an_era();
        cluster.add_bystander();
        let mut cluster = restart_b(false, cluster);
        idle(&mut cluster, 4);
        assert!(group(&cluster, B, 0).is_untrusted() && !group(&cluster, C, 0).is_untrusted());
        cluster.trust(B);
        cluster.read_back();
        assert_eq!(era(group(&cluster, C, 0).term()), 1);
    });
}

/// Bug 2684. A trust's first leader may come many elections after the word, and must not pass for a vouch's.
#[test]
fn elections_that_use_up_an_era_do_not_enter_the_period_of_a_vouch() {
    under_seeds(|| {
        let mut cluster = at_the_end_of_an_era();
        let next_era = period(Term(period_after(group(&cluster, A, 0).term()).0 - 1));
        cluster.store_floors(&[(0, Term(next_era.0 - 1))]);
        cluster.reach("a leader in the next era", |it| group(it, A, 0).term() >= next_era && it.is_whole());
        assert!(is_operators_period(group(&cluster, A, 0).term()));
    });
}

const SUCCESSORS: [fn(&mut Cluster); 2] = [Cluster::attach_reader, Cluster::take_over];

/// The owner's process is stopped, and keeps its connections. The manager says that it is gone.
fn trust_beside_a_paused_owner(has_asked: bool, attach_successor: fn(&mut Cluster)) {
    let mut cluster = restart_b(true, Cluster::start(1, never_restored));
    if has_asked {
        cluster.submit(Request::Read(Range::new(0, PAGE)));
        idle(&mut cluster, 2);
    }
    let _connections = std::mem::replace(&mut cluster.net, cluster.world.host([10, 0, 1, 9]).start());
    attach_successor(&mut cluster);
    cluster.is_owner_gone = true;
    trust_both(&mut cluster);
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    read_once_a_is_back(cluster);
}

#[test]
fn an_owner_that_has_asked_the_two_is_not_overruled_while_it_is_paused() {
    SUCCESSORS.into_iter().for_each(|successor| under_seeds(|| trust_beside_a_paused_owner(true, successor)));
}

/// What is left of bug 2387.
#[test]
fn known_issue_one_that_was_paused_before_that_is() {
    for successor in SUCCESSORS {
        fails_under_seeds("the write is lost", || trust_beside_a_paused_owner(false, successor));
    }
}

/// So is this.
#[test]
fn known_issue_it_does_below_level_3() {
    fails_under_seeds("the write is lost", || {
        trust_beside_an_idle_owner(Cluster::start_at(Level::OLDEST, 1, |_| {}))
    });
}
