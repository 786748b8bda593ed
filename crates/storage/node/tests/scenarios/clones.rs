//! What follows a vouch: the voters that it left out, and the operator's earlier word for them.

use std::time::Duration;

use bytes::Bytes;
use parvol_client::{Reply, Request, State, Volume};
use parvol_consensus::Group;
use parvol_types::resumes::Waiver;
use parvol_types::vouch::terms_of;
use parvol_types::{ChunkId, Epoch, Range, VolumeId};

use crate::cluster::{Cluster, PAGE};
use crate::seeds::under_seeds;

const SECOND: Duration = Duration::from_secs(1);

fn group(cluster: &Cluster, at: usize) -> &Group {
    cluster.node(at).group(ChunkId { volume: VolumeId(1), index: 0 }).unwrap()
}

fn written() -> Cluster {
    written_with(None)
}

fn written_with(waiver: Option<Waiver>) -> Cluster {
    let mut cluster = Cluster::start(1, |config| config.waiver = waiver);
    cluster.write(0..4);
    cluster.settle();
    cluster
}

fn cut(cluster: &Cluster, side: &[usize], other_side: &[usize]) {
    let host = |&at: &usize| &cluster.machines[at].host;
    for one in side.iter().map(host) {
        for other in other_side.iter().map(host) {
            one.cut_to(other);
            other.cut_to(one);
        }
    }
}

/// Page 0 is written on machine 2 and a clone of machine 1, while the original still serves beside machine 0.
fn write_on_a_clone(mut cluster: Cluster) -> Cluster {
    cluster.machines[0].gets_node_spec = false;
    let original = cluster.start_clone(1);
    let hosts = |cluster: &Cluster, side: [usize; 2]| side.map(|at| cluster.machines[at].host.clone());
    for old in hosts(&cluster, [0, original]) {
        for new in hosts(&cluster, [1, 2]).iter().chain([&cluster.gateway()]) {
            old.cut_to(new);
            new.cut_to(&old);
        }
    }
    cluster.write([0]);
    assert!(group(&cluster, 0).is_serving(), "the original's side has noticed");
    cluster
}

/// Bug 981.
fn read_beside_the_original(tune: impl Fn(&mut Volume)) {
    for (has_manager, waiver) in
        [false, true].into_iter().flat_map(|it| [(it, None), (it, Some(Waiver::BareMetal))])
    {
        let cluster = written_with(waiver);
        let mut reader = Volume::open_read_only(cluster.layout(), Default::default()).unwrap();
        tune(&mut reader);
        let mut cluster = write_on_a_clone(cluster);
        cluster.attach_reader();
        (cluster.volume, cluster.gateway_has_manager) = (reader, has_manager);
        cluster.submit(Request::Read(Range::new(0, PAGE)));
        let is_current = |cluster: &Cluster, reply| reply == Reply::Data(cluster.page(0));
        let early = cluster.reply_within(20 * SECOND);
        cluster.gateway_has_manager = true;
        cluster.volume.set_layout(cluster.layout()).unwrap();
        let reply = early.or_else(|| cluster.reply_within(20 * SECOND)).expect("the read is answered");
        assert!(is_current(&cluster, reply), "a stale page was read");
    }
}

#[test]
fn a_reader_reads_nothing_from_the_original_of_a_clone_that_was_vouched_for() {
    read_beside_the_original(|_| {});
}

#[test]
#[cfg(feature = "planted-faults")]
#[should_panic(expected = "a stale page was read")]
fn a_reader_does_unless_it_asks_for_the_floor() {
    read_beside_the_original(|reader| reader.plant(parvol_client::Fault::ReaderAsksNoManager));
}

/// Bug 135.
#[test]
fn the_next_owner_reads_nothing_from_the_original_of_a_clone_that_was_vouched_for() {
    let mut cluster = write_on_a_clone(written());
    (1..3).for_each(|at| cluster.kill(at));
    cluster.erase_clone(1);
    cluster.take_over();
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert!(cluster.reply_within(20 * SECOND).is_none(), "the read missed a write");

    cluster.world.heal_net();
    cluster.kill(1);
    (0..2).for_each(|at| cluster.machines[at].gets_node_spec = true);
    (1..3).for_each(|at| cluster.boot(at));
    assert!(cluster.reply_within(20 * SECOND) == Some(Reply::Data(cluster.page(0))));
    cluster.check();
}

/// Bug 1124. The manager hears no node that knows of the vouch.
#[test]
fn nor_does_it_if_the_metadata_has_forgotten_the_vouch_and_the_last_owner_has_reached_the_manager() {
    let mut cluster = write_on_a_clone(written());
    (1..3).for_each(|at| cluster.kill(at));
    cluster.restart_manager_without_floors();
    cluster.run_within(3 * SECOND, |_| false);
    cluster.erase_clone(1);
    cluster.take_over();
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert!(cluster.reply_within(20 * SECOND).is_none(), "the read missed a write");
}

/// Bug 241. Machine 0 meets the clone only after it has helped to readmit a later run of the original.
#[test]
fn a_clone_that_was_vouched_for_does_not_vote_once_its_original_has_been_readmitted() {
    readmit_the_original_of_a_vouched_clone(0);
}

/// Bug 283. The original hears of the clone's earlier runs before it hears of the one that was vouched for.
#[test]
fn nor_does_one_that_had_run_before() {
    [2, 9].into_iter().for_each(readmit_the_original_of_a_vouched_clone);
}

/// Bug 283. Three bystanders each name two runs of the clone, and the one that a voter names does not fit.
#[test]
fn an_original_is_not_readmitted_while_it_has_no_room_to_disown_a_run_of_its_clone() {
    under_seeds(|| {
        let mut cluster = written();
        let (voters, bystanders) = ([0, 2], [3, 4, 5]);
        bystanders.iter().for_each(|_| cluster.add_bystander());
        cluster.kill(1);
        let aside = cluster.start_clone(1);
        for witness in [3, 3, 4, 4, 5, 5, 2] {
            cluster.kill(1);
            cluster.world.heal_net();
            cut(&cluster, &[1], &Vec::from_iter([0, 2, 3, 4, 5].into_iter().filter(|&at| at != witness)));
            cluster.boot(1);
            cluster.run_within(SECOND, |_| false);
        }
        cluster.kill(1);
        cluster.switch_copies(1, aside);
        cluster.machines[1].gets_node_spec = true;
        // The bystanders name two runs each in turn, which fill its six places before machine 2 names the seventh.
        // The clone's host stays cut off, or its last call would still reach machine 0.
        cut(&cluster, &[1], &[0, 2, 3, 4, 5]);
        let meet = |cluster: &Cluster, at: usize| {
            let (original, peer) = (&cluster.machines[1].host, &cluster.machines[at].host);
            original.reconnect_to(peer);
            peer.reconnect_to(original);
        };
        cluster.boot(1);
        for at in bystanders {
            meet(&cluster, at);
            cluster.run_within(3 * SECOND, |_| false);
        }
        voters.into_iter().for_each(|at| meet(&cluster, at));
        let is_readmitted = |cluster: &mut Cluster| !group(cluster, 1).is_untrusted();
        assert!(
            !cluster.run_within(20 * SECOND, is_readmitted),
            "machine 0 would take the clone for the latest copy"
        );

        [1, 3, 4, 5].into_iter().for_each(|at| cluster.kill(at));
        cluster.boot(1);
        cluster.run_until(is_readmitted);
        cluster.check();
    });
}

fn readmit_the_original_of_a_vouched_clone(earlier_runs: usize) {
    let mut cluster = written();
    // Each bystander keeps one side from being isolated.
    let (of_clone, of_others) = (3, 4);
    (0..2).for_each(|_| cluster.add_bystander());
    [0, 1].into_iter().for_each(|at| cluster.kill(at));
    let aside = cluster.start_clone(1);
    for _ in 0..earlier_runs {
        cluster.boot(0);
        cluster.run_within(SECOND, |_| false);
        [0, 1].into_iter().for_each(|at| cluster.kill(at));
        cluster.boot(1);
    }
    cut(&cluster, &[1, of_clone], &[0, of_others, aside]);
    cluster.write([0]);
    cluster.run_until(|cluster| !group(cluster, 1).is_untrusted());

    cut(&cluster, &[1], &[2]);
    [1, of_clone].into_iter().for_each(|at| cluster.machines[at].gets_node_spec = false);
    cluster.switch_copies(1, aside);
    cluster.machines[1].gets_node_spec = true;
    [0, 1].into_iter().for_each(|at| cluster.boot(at));
    if earlier_runs > 0 {
        let [original, third] = [1, 2].map(|at| cluster.machines[at].host.clone());
        cut(&cluster, &[1], &[2]);
        cluster.run_within(SECOND, |_| false);
        original.reconnect_to(&third);
        third.reconnect_to(&original);
    }
    cluster.run_until(|cluster| (0..3).all(|at| !group(cluster, at).is_untrusted()) && cluster.is_whole());
    cut(&cluster, &[0], &[1, 2]);
    cluster.write([0]);

    (1..3).for_each(|at| cluster.kill(at));
    cluster.switch_copies(1, aside);
    assert!([0, 1].iter().all(|&at| !group(&cluster, at).is_untrusted() && !cluster.report(at).is_isolated));
    let [first, clone] = [0, 1].map(|at| cluster.machines[at].host.clone());
    first.reconnect_to(&clone);
    clone.reconnect_to(&first);
    cluster.take_over();
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert!(cluster.reply_within(20 * SECOND).is_none(), "the read missed a write");
    assert!(cluster.node(1).is_superseded());
}

/// Bug 1984. The clone of machine 1 is readmitted, and machine 2's replica then moves to one that never meets it.
fn move_beside_the_original(tune: fn(&mut parvol_node::Config)) {
    let mut cluster = Cluster::start(1, tune);
    cluster.write(0..4);
    cluster.settle();
    // One bystander keeps the original from being isolated, and another the newcomer.
    let (bystander, of_newcomer) = (3, 4);
    (0..2).for_each(|_| cluster.add_bystander());
    let original = cluster.start_clone(1);
    cluster.machines[bystander].gets_node_spec = false;
    cut(&cluster, &[original, bystander], &[0, 1, 2, of_newcomer]);
    cluster.run_until(|cluster| cluster.is_whole() && !group(cluster, 1).is_untrusted());

    let newcomer = cluster.machines.len();
    cluster.start_move(2);
    cut(&cluster, &[newcomer], &[1, original, bystander]);
    cluster.finish_move(2);
    cluster.run_within(SECOND, |_| false);
    cut(&cluster, &[newcomer], &[0]);
    cluster.write([0]);

    (0..2).for_each(|at| cluster.kill(at));
    cluster.machines[original].gets_node_spec = true;
    cluster.switch_copies(1, original);
    let [one, other] = [1, newcomer].map(|at| cluster.machines[at].host.clone());
    one.reconnect_to(&other);
    other.reconnect_to(&one);
    assert!(!group(&cluster, 1).is_untrusted());
    cluster.take_over();
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert!(cluster.reply_within(20 * SECOND).is_none(), "the read missed a write");
    assert!(cluster.node(1).is_superseded());
}

#[test]
fn a_newcomer_refuses_the_original_of_a_clone_that_it_has_never_met() {
    under_seeds(|| move_beside_the_original(|_| {}));
}

#[test]
#[cfg(feature = "planted-faults")]
fn it_elects_with_the_original_unless_its_leader_has_told_it() {
    crate::seeds::fails_under_seeds("the read missed a write", || {
        move_beside_the_original(|config| {
            config.group.planted = Some(parvol_consensus::Fault::PromoteUninformed)
        })
    });
}

/// Bug 1986. A learner's clone is readmitted without machine 2, which is to leave. The move then replaces machine 1.
fn keep_the_voter_that_has_not_met_the_clone(tune: fn(&mut parvol_node::Config)) {
    let mut cluster = Cluster::start(1, tune);
    cluster.write(0..4);
    cluster.settle();
    // The bystander keeps the original from being isolated.
    let (bystander, learner) = (3, 4);
    cluster.add_bystander();
    cluster.start_move(2);
    cut(&cluster, &[learner], &[0, 2]);
    cut(&cluster, &[0], &[2]);
    cluster.run_within(SECOND, |_| false);
    let original = cluster.start_clone(learner);
    cluster.machines[bystander].gets_node_spec = false;
    cut(&cluster, &[original, bystander], &[0, 1, 2, learner]);
    cut(&cluster, &[learner], &[2]);
    cluster.reach("a readmitted clone", |cluster| !group(cluster, learner).is_untrusted());

    cluster.redirect_move(2, 1);
    let [leader, voter] = [0, 2].map(|at| cluster.machines[at].host.clone());
    leader.reconnect_to(&voter);
    voter.reconnect_to(&leader);
    cluster.run_within(5 * SECOND, |_| false);
    cut(&cluster, &[2], &[0]);
    cluster.write([0]);

    [0, learner].into_iter().for_each(|at| cluster.kill(at));
    cluster.machines[original].gets_node_spec = true;
    cluster.switch_copies(learner, original);
    let [one, other] = [2, learner].map(|at| cluster.machines[at].host.clone());
    one.reconnect_to(&other);
    other.reconnect_to(&one);
    assert!([2, learner].iter().all(|&at| !group(&cluster, at).is_untrusted()));
    cluster.take_over();
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    let reply = cluster.reply_within(20 * SECOND).expect("two voters are up");
    assert!(reply == Reply::Data(cluster.page(0)), "the read missed a write");
}

#[test]
fn a_voter_that_was_to_leave_does_not_elect_with_the_original_of_a_learners_clone() {
    under_seeds(|| keep_the_voter_that_has_not_met_the_clone(|_| {}));
}

#[test]
#[cfg(feature = "planted-faults")]
fn it_does_if_the_clones_readmission_outlasts_its_target() {
    crate::seeds::fails_under_seeds("the read missed a write", || {
        keep_the_voter_that_has_not_met_the_clone(|config| {
            config.group.planted = Some(parvol_consensus::Fault::PromoteUnknownCopy)
        })
    });
}

/// No manager changes the target of a move for the sake of a voter that stays.
#[test]
fn a_move_to_a_node_that_once_restarted_ends_although_a_voter_that_stays_is_lost() {
    under_seeds(|| {
        let (mut cluster, learner) = (written(), 3);
        cluster.has_manager = false;
        cluster.start_move(2);
        for _ in 0..2 {
            cluster.kill(learner);
            // The replica is assigned to its last run.
            cluster.machines[learner].trust = None;
            cluster.boot(learner);
            cluster.run_within(SECOND, |_| false);
        }
        cluster.kill(1);
        cluster.has_manager = true;
        cluster.give_node_spec();
        cluster.await_removal(2);
        cluster.read_back();
    });
}

/// Bug 1986. To machine 1 the learner's second run could be a clone, beside whose original it would later elect.
#[test]
fn a_learner_that_has_restarted_is_promoted_only_once_the_voters_that_stay_have_met_it() {
    under_seeds(|| {
        let (mut cluster, learner) = (written(), 3);
        cluster.start_move(2);
        let chunk = ChunkId { volume: VolumeId(1), index: 0 };
        cluster
            .run_until(|cluster| cluster.node(learner).group(chunk).is_some_and(|it| it.leader().is_some()));
        cluster.kill(learner);
        cut(&cluster, &[learner], &[1]);
        cluster.boot(learner);
        let member = group(&cluster, learner).id();
        let is_promoted = |cluster: &mut Cluster| group(cluster, 0).latest_members().has_voter(member);
        assert!(!is_promoted(&mut cluster), "it restarted too late");
        assert!(!cluster.run_within(10 * SECOND, is_promoted), "a voter does not refuse its earlier run");
        cluster.kill(2);
        cluster.world.heal_net();
        cluster.await_removal(2);
        cluster.read_back();
    });
}

#[test]
fn a_takeover_outlasts_one_failure_after_a_vouch_that_was_stored_and_never_sent() {
    for dead in 0..3 {
        let mut cluster = written();
        cluster.gateway().isolate(true);
        cluster.store_floors(&[(0, terms_of(Epoch::new(1)).start)]);
        cluster.run_within(SECOND, |_| false);
        cluster.kill(dead);
        cluster.take_over();
        assert!(cluster.run_within(5 * SECOND, |cluster| cluster.volume.state() == State::Ready));
        cluster.read_back();
    }
}

/// Machine 0 applies a write with machine 1's help, and its answer is lost. That one is restored, and serves with
/// machine 2. Machine 0 is still running when it is reset, and the operator once trusted it.
#[test]
fn a_replica_that_is_reset_is_not_trusted_on_an_earlier_word_and_is_resynced() {
    let mut cluster = written();
    cluster.add_bystander();
    cluster.trust(0);
    let image = cluster.machines[1].drive.snapshot();
    cluster.kill(2);
    let leader = cluster.machines[0].host.clone();
    cluster.submit_unanswered(
        Request::Write { offset: 8 * PAGE, data: Bytes::from(vec![1; PAGE as usize]) },
        0,
        1,
    );
    cluster.run_within(SECOND / 10, |_| false);
    cluster.kill(1);
    cluster.machines[1].drive.restore(&image);
    for at in 1..3 {
        leader.cut_to(&cluster.machines[at].host);
        cluster.boot(at);
    }
    assert_eq!(cluster.reply_within(10 * SECOND), Some(Reply::Done));
    cluster.write([0, 5]);
    cluster.trim(1..3);

    cluster.world.heal_net();
    cluster.run_until(|cluster| group(cluster, 0).is_log_only());
    cluster.give_node_spec();
    assert!(group(&cluster, 0).is_untrusted(), "a replica that has dropped its log may vote");
    cluster.run_until(|cluster| !group(cluster, 0).is_log_only());
    cluster.check();
}
