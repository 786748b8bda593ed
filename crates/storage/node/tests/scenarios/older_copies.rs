//! Peers keep how far each disk had got, so no plain trust and no vouch covers one that has gone back (bug 1466, C9).

use parvol_client::{Reply, Request, Volume};
use parvol_io::virt::Image;
use parvol_types::Range;
use parvol_types::trust::OperatorsWord;

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};
use crate::seeds::{first_that_reaches, under_seeds};

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

fn is_older(cluster: &Cluster, at: usize) -> bool {
    cluster.report(at).store.lineage.expect("it is at level 3").0.is_older_copy
}

fn serves(cluster: &mut Cluster) -> bool {
    (0..3).any(|at| cluster.machines[at].running.is_some() && group(cluster, at, 0).is_serving())
}

/// With a bystander. Gives backups of the three disks, after which all three have stored further writes.
fn backed_up() -> (Cluster, [Image; 3]) {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.add_bystander();
    cluster.write(0..8);
    cluster.settle();
    idle(&mut cluster, 5);
    let backups = [A, B, C].map(|at| cluster.machines[at].drive.snapshot());
    cluster.write(8..12);
    idle(&mut cluster, 5);
    (cluster, backups)
}

fn restore(cluster: &mut Cluster, at: usize, backups: &[Image; 3]) {
    cluster.cut_power(at);
    cluster.machines[at].drive.restore(&backups[at]);
}

#[test]
fn plain_trust_does_not_cover_a_disk_that_any_peer_knows_to_be_old() {
    for (is_c_restored_too, unheard_starts) in [(false, 0), (true, 0), (false, 40)] {
        let (mut cluster, backups) = backed_up();
        (cluster.gateway_has_manager, cluster.is_owner_gone) = (false, true);
        (0..4).for_each(|at| cluster.cut_power(at));
        restore(&mut cluster, B, &backups);
        // Each start moves the copy's journal on, until it has passed the original's.
        for _ in 0..unheard_starts {
            cluster.boot(B);
            idle(&mut cluster, 1);
            cluster.cut_power(B);
        }
        // Then only the bystander knows.
        if is_c_restored_too {
            restore(&mut cluster, C, &backups);
            cluster.boot(3);
        }
        [B, C].into_iter().for_each(|at| cluster.boot_trusted(at));
        assert!(
            !cluster.run_within(20 * SECOND, serves),
            "an older copy serves: {is_c_restored_too}, {unheard_starts}"
        );
        assert_eq!([B, C].map(|at| is_older(&cluster, at)), [true, is_c_restored_too]);

        // The disk remembers, although its peers now tell it nothing that it lacks.
        cluster.cut_power(B);
        cluster.boot_trusted(B);
        assert!(!cluster.run_within(20 * SECOND, serves), "a restart has made it pass");
        [B, C].into_iter().for_each(|at| cluster.say(at, OperatorsWord::AcceptLoss));
        cluster.run_until(serves);
        assert!(!is_older(&cluster, B));
    }
}

#[test]
fn no_owner_vouches_for_it_and_it_catches_up_beside_both_others() {
    let (mut cluster, backups) = backed_up();
    cluster.cut_power(A);
    restore(&mut cluster, B, &backups);
    cluster.boot(B);
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert!(cluster.reply_within(20 * SECOND).is_none(), "the owner has vouched for an older copy");
    cluster.boot(A);
    assert!(cluster.reply_within(20 * SECOND).is_some());
    cluster.check();
    idle(&mut cluster, 1);
    assert!(!is_older(&cluster, B));

    cluster.cut_power(A);
    cluster.cut_power(B);
    cluster.boot(B);
    cluster.read_back();
}

#[test]
fn two_older_copies_do_not_readmit_each_other() {
    let (mut cluster, backups) = backed_up();
    cluster.cut_power(C);
    cluster.write(12..16);
    [A, B].into_iter().for_each(|at| restore(&mut cluster, at, &backups));
    (0..3).for_each(|at| cluster.boot(at));
    assert!(!cluster.run_within(20 * SECOND, serves), "the chunk serves without acknowledged writes");
    [A, B].into_iter().for_each(|at| cluster.say(at, OperatorsWord::AcceptLoss));
    cluster.run_until(serves);
}

/// C has every write. If it is cut off when they get the word, it is as absent as if it were down, and keeps what they lose.
#[test]
fn nor_do_they_elect_without_the_writes_of_a_third_in_reach_once_their_loss_is_accepted() {
    under_seeds(|| {
        for (has_restarted, cut_off_for) in [(false, 0), (true, 0), (false, 6)] {
            let (mut cluster, backups) = backed_up();
            (cluster.gateway_has_manager, cluster.is_owner_gone) = (false, true);
            cluster.gateway().isolate(true);
            [A, B].into_iter().for_each(|at| restore(&mut cluster, at, &backups));
            if has_restarted {
                cluster.cut_power(C);
                cluster.boot(C);
            }
            [A, B].into_iter().for_each(|at| cluster.boot(at));
            idle(&mut cluster, 10);
            cluster.machines[C].host.isolate(cut_off_for > 0);
            [A, B].into_iter().for_each(|at| cluster.say(at, OperatorsWord::AcceptLoss));
            idle(&mut cluster, cut_off_for);
            cluster.machines[C].host.isolate(false);
            cluster.gateway_has_manager = true;
            cluster.take_over();
            cluster.submit(Request::Read(Range::new(8 * PAGE, PAGE)));
            let is_kept = cluster.reply_within(20 * SECOND) == Some(Reply::Data(cluster.page(8)));
            idle(&mut cluster, 5);
            let is_marked = cluster.report(C).replicas[0].marks.has_lost_writes;
            assert_eq!((is_kept, is_marked), (cut_off_for == 0, cut_off_for > 0));
        }
    });
}

/// Every peer is as old as they are.
#[test]
fn older_copies_of_all_three_disks_stop_on_the_managers_position() {
    for is_manager_late in [false, true] {
        let (mut cluster, backups) = backed_up();
        let positions = [A, B, C].map(|at| cluster.report(at).store.lineage.unwrap().1);
        cluster.cut_power(3);
        (0..3).for_each(|at| restore(&mut cluster, at, &backups));
        cluster.has_manager = false;
        (0..3).for_each(|at| cluster.boot(at));
        assert!(!cluster.run_within(SECOND * 9 / 10, serves), "they have not waited for the manager");
        if is_manager_late {
            cluster.run_until(serves);
        }
        for (at, position) in positions.into_iter().enumerate() {
            let mut node_spec = cluster.node_spec(at, &cluster.layout()).unwrap();
            node_spec.trusted.reached = position;
            cluster.reconcile(at, node_spec);
        }
        idle(&mut cluster, 1);
        assert!(!cluster.run_within(20 * SECOND, serves), "the old data is served");
    }
}

/// The manager hears how far the three disks have got, so the next layout says that.
pub fn note_positions(cluster: &mut Cluster) {
    let of = |report: parvol_types::control::NodeReport, node| {
        (node, report.disk, report.store.lineage.unwrap().1.unwrap())
    };
    cluster.positions = [A, B, C].map(|at| of(cluster.report(at), group(cluster, at, 0).id().node)).to_vec();
}

/// All three disks are restored, and reach nobody who knows better. Says whether a later page is read as it was before.
fn reads_old_data(cluster: &mut Cluster, backups: &[Image; 3], attach: fn(&mut Cluster)) -> bool {
    cluster.cut_power(3);
    (0..3).for_each(|at| restore(cluster, at, backups));
    cluster.has_manager = false;
    (0..3).for_each(|at| cluster.boot(at));
    cluster.run_until(serves);
    attach(cluster);
    cluster.submit(Request::Read(Range::new(8 * PAGE, PAGE)));
    cluster.reply_within(20 * SECOND) == Some(Reply::Data(vec![0; PAGE as usize].into()))
}

#[test]
fn nor_do_they_serve_a_gateway_that_has_the_managers_positions() {
    for attach in [Cluster::take_over, Cluster::attach_reader] {
        for has_positions in [false, true] {
            let (mut cluster, backups) = backed_up();
            if has_positions {
                note_positions(&mut cluster);
            }
            assert_eq!(reads_old_data(&mut cluster, &backups, attach), !has_positions);
            assert!((0..3).all(|at| !is_older(&cluster, at)), "a client's word has changed a node");
        }
    }
}

#[test]
fn disks_that_have_only_lost_power_serve_that_gateway() {
    let (mut cluster, _) = backed_up();
    note_positions(&mut cluster);
    (0..3).for_each(|at| cluster.cut_power(at));
    (0..3).for_each(|at| cluster.boot(at));
    cluster.take_over();
    cluster.read_back();
}

#[test]
fn so_do_older_copies_whose_loss_is_accepted() {
    let (mut cluster, backups) = backed_up();
    note_positions(&mut cluster);
    (0..3).for_each(|at| restore(&mut cluster, at, &backups));
    (0..3).for_each(|at| cluster.boot(at));
    idle(&mut cluster, 5);
    (0..3).for_each(|at| cluster.say(at, OperatorsWord::AcceptLoss));
    cluster.take_over();
    cluster.write([0]);
}

/// Bug 1466.
#[test]
fn nor_a_reader_whose_layout_is_as_old_as_they_are_if_it_reaches_a_manager() {
    under_seeds(|| {
        for (has_read, has_manager) in [(false, true), (true, true), (true, false)] {
            let (mut cluster, backups) = backed_up();
            cluster.attach_reader();
            if has_read {
                cluster.read_back();
            }
            note_positions(&mut cluster);
            cluster.is_manager_beside_gateway = has_manager;
            // Without one, this is a power cut for all that the reader can tell (C12).
            assert_eq!(reads_old_data(&mut cluster, &backups, |_| {}), !has_manager, "a stale page was read");

            cluster.is_manager_beside_gateway = true;
            idle(&mut cluster, 1);
            cluster.submit(Request::Read(Range::new(8 * PAGE, PAGE)));
            assert_eq!(cluster.reply_within(20 * SECOND), None, "the manager was not asked again");
        }
    });
}

/// C misses the writes that A and B then forget, and is the one that a gateway reaches.
#[test]
fn nor_does_a_third_disk_that_is_current_but_behind_serve_beside_two() {
    under_seeds(|| {
        for (attach, is_before) in [
            (Cluster::take_over as fn(&mut _), false),
            (Cluster::attach_reader, false),
            (Cluster::attach_reader, true),
        ] {
            // A has forgotten that C is preferred, and may rightly win the election.
            let mut cluster = first_that_reaches("C leads", || {
                let mut cluster = Cluster::start(1, |_| {});
                cluster.write(0..8);
                idle(&mut cluster, 5);
                let backups = [A, B, C].map(|at| cluster.machines[at].drive.snapshot());
                cluster.machines[C].host.isolate(true);
                cluster.write(8..12);
                idle(&mut cluster, 5);
                if is_before {
                    attach(&mut cluster);
                }
                note_positions(&mut cluster);
                cluster.prefer_leader(0, C);
                (cluster.has_manager, cluster.is_manager_beside_gateway) = (false, true);
                [A, B].into_iter().for_each(|at| restore(&mut cluster, at, &backups));
                let owner = std::mem::replace(&mut cluster.net, cluster.world.host([10, 0, 1, 9]).start());
                drop(owner);
                cluster.world.heal_net();
                [A, B].into_iter().for_each(|at| cluster.boot(at));
                if !is_before {
                    attach(&mut cluster);
                }
                cluster
                    .run_within(10 * SECOND, |cluster| group(cluster, C, 0).is_serving())
                    .then_some(cluster)
            });
            cluster.submit(Request::Read(Range::new(8 * PAGE, PAGE)));
            assert_eq!(cluster.reply_within(20 * SECOND), None, "a stale page was read");
        }
    });
}

/// One disk forgets a write and catches up. Only the layout has a position from after that write, as if the manager had
/// handed it out and then restarted.
fn with_a_forgotten_position(older: usize) -> Cluster {
    let (mut cluster, _) = backed_up();
    let backups = [A, B, C].map(|at| cluster.machines[at].drive.snapshot());
    let backed_up_at = cluster.report(older).store.journal.unwrap().durable;
    let slot = group(&cluster, older, 0).held_slots().end;
    cluster.write([0]);
    cluster.run_until(|cluster| group(cluster, older, 0).holds(slot));
    cluster.machines[older].host.isolate(true);
    cluster.reach("a position after the backup", |cluster| {
        note_positions(cluster);
        cluster.positions[older].2.journal > backed_up_at
    });
    restore(&mut cluster, older, &backups);
    cluster.machines[older].host.isolate(false);
    cluster.boot(older);
    idle(&mut cluster, 5);
    cluster.check();
    let (lineage, _) = cluster.report(older).store.lineage.unwrap();
    assert!(lineage.lacks(cluster.positions[older].2, u64::MAX), "the node has heard of that position");
    cluster
}

/// Bug 2463.
#[test]
#[should_panic(expected = "the gateway waits with all nodes up")]
fn known_issue_a_position_that_only_a_gateway_has_holds_it_up() {
    let mut waits = Vec::new();
    for attach in [Cluster::take_over, Cluster::attach_reader] {
        for older in [A, B] {
            let mut cluster = with_a_forgotten_position(older);
            attach(&mut cluster);
            cluster.positions.clear();
            cluster.submit(Request::Read(Range::new(0, PAGE)));
            waits.push(cluster.reply_within(20 * SECOND) != Some(Reply::Data(cluster.page(0))));
        }
    }
    assert!(!waits.contains(&true), "the gateway waits with all nodes up: {waits:?}");
}

/// That one may be the only holder of what the disk has forgotten.
#[test]
fn it_is_not_given_up_while_another_voter_is_absent() {
    under_seeds(|| {
        for older in [A, B] {
            let mut cluster = with_a_forgotten_position(older);
            cluster.attach_reader();
            cluster.positions.clear();
            cluster.kill(C);
            cluster.submit(Request::Read(Range::new(0, PAGE)));
            assert_eq!(cluster.reply_within(20 * SECOND), None);
        }
    });
}

#[test]
fn nor_before_a_manager_has_said_whether_the_others_are_older_copies_too() {
    under_seeds(|| {
        for has_manager in [false, true] {
            let (mut cluster, backups) = backed_up();
            note_positions(&mut cluster);
            cluster.positions.truncate(1);
            cluster.attach_reader();
            note_positions(&mut cluster);
            cluster.is_manager_beside_gateway = has_manager;
            assert!(!reads_old_data(&mut cluster, &backups, |_| {}), "a stale page was read");
        }
    });
}

/// The manager tells a node the position that it has kept.
fn show_position(cluster: &mut Cluster, at: usize) {
    let mut node_spec = cluster.node_spec(at, &cluster.layout()).unwrap();
    node_spec.trusted.reached = Some(cluster.positions[at].2);
    cluster.reconcile(at, node_spec);
}

/// C misses the writes that A and B then forget. Only `first` reaches the manager, and votes again beside the other two.
/// The owner is gone, and a reader has read those writes.
fn with_one_of_two_found(first: usize) -> Cluster {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.write(0..8);
    idle(&mut cluster, 5);
    let backups = [A, B, C].map(|at| cluster.machines[at].drive.snapshot());
    cluster.machines[C].host.isolate(true);
    cluster.write(8..12);
    idle(&mut cluster, 5);
    note_positions(&mut cluster);
    cluster.attach_reader();
    cluster.read_back();
    (cluster.has_manager, cluster.is_manager_beside_gateway) = (false, true);
    [A, B].into_iter().for_each(|at| restore(&mut cluster, at, &backups));
    drop(std::mem::replace(&mut cluster.net, cluster.world.host([10, 0, 1, 9]).start()));
    cluster.world.heal_net();
    [A, B].into_iter().for_each(|at| cluster.boot(at));
    [first, C].into_iter().for_each(|at| show_position(&mut cluster, at));
    cluster.run_until(|cluster| is_older(cluster, first));
    idle(&mut cluster, 5);
    assert!(!group(&cluster, first, 0).is_untrusted() && !is_older(&cluster, A + B - first));
    cluster
}

/// For a new owner, a new reader and an attached one, and with either disk found first. `check` is given the other disk,
/// and a gateway that has just asked for a forgotten page.
fn for_each_gateway_beside_two(check: fn(&mut Cluster, usize)) {
    under_seeds(|| {
        for attach in [Cluster::take_over, Cluster::attach_reader, |_: &mut Cluster| {}] {
            for (first, second) in [(A, B), (B, A)] {
                let mut cluster = with_one_of_two_found(first);
                attach(&mut cluster);
                cluster.submit(Request::Read(Range::new(8 * PAGE, PAGE)));
                check(&mut cluster, second);
            }
        }
    });
}

/// Bug 2560.
#[test]
fn the_second_of_two_older_copies_serves_no_gateway_after_the_first_has_caught_up() {
    for_each_gateway_beside_two(|cluster, _| {
        assert!(cluster.reply_within(20 * SECOND).is_none(), "a stale page was read");
    });
}

/// Bug 2561.
#[test]
fn their_chunk_stops_once_the_second_is_found_too_until_the_loss_is_accepted() {
    for_each_gateway_beside_two(|cluster, second| {
        idle(cluster, 5);
        show_position(cluster, second);
        assert!(cluster.reply_within(20 * SECOND).is_none(), "a stale page was read");
        assert!(is_older(cluster, A) && is_older(cluster, B));
        cluster.has_manager = true;
        [A, B].into_iter().for_each(|at| cluster.say(at, OperatorsWord::AcceptLoss));
        assert!(cluster.reply_within(20 * SECOND) == Some(Reply::Data(vec![0; PAGE as usize].into())));
    });
}

#[test]
fn a_lone_older_copy_votes_at_once_and_counts_as_one_until_the_others_have_heard_from_a_manager() {
    under_seeds(|| {
        let (mut cluster, backups) = backed_up();
        note_positions(&mut cluster);
        cluster.has_manager = false;
        cluster.cut_power(B);
        restore(&mut cluster, A, &backups);
        [A, B].into_iter().for_each(|at| cluster.boot(at));
        [A, C].into_iter().for_each(|at| show_position(&mut cluster, at));
        idle(&mut cluster, 5);
        cluster.read_back();
        assert!(is_older(&cluster, A) && !group(&cluster, A, 0).is_untrusted());
        show_position(&mut cluster, B);
        cluster.run_until(|cluster| !is_older(cluster, A));
    });
}

/// C12. The first has caught up beside disks that a manager had checked.
#[test]
fn a_chunk_goes_on_without_a_manager_if_two_disks_are_restored_in_turn() {
    under_seeds(|| {
        let (mut cluster, backups) = backed_up();
        cluster.has_manager = false;
        for at in [A, B] {
            restore(&mut cluster, at, &backups);
            cluster.boot(at);
            idle(&mut cluster, 5);
            assert!(is_older(&cluster, at));
            cluster.read_back();
        }
    });
}

#[test]
fn a_reader_goes_on_after_a_power_cut_although_the_manager_never_answers() {
    let (mut cluster, _) = backed_up();
    note_positions(&mut cluster);
    let mut reader = Volume::open_read_only(cluster.layout(), Default::default()).unwrap();
    let mut net = cluster.world.host([10, 0, 1, 3]).start();
    (0..3).for_each(|at| cluster.cut_power(at));
    (0..3).for_each(|at| cluster.boot(at));
    cluster.run_until(serves);
    reader.submit(cluster.world.now(), Request::Read(Range::new(8 * PAGE, PAGE))).unwrap();
    let (mut queries, mut completion) = (0, None);
    for _ in 0..200 {
        reader.step(cluster.world.now(), &mut net);
        queries += reader.poll_manager_query(cluster.world.now()).iter().count();
        completion = completion.or(reader.poll());
        cluster.run_within(SECOND / 100, |_| false);
    }
    assert_eq!((queries, completion.map(|it| it.result)), (1, Some(Ok(Reply::Data(cluster.page(8))))));
}

#[test]
fn a_peer_that_returns_after_the_catch_up_does_not_make_it_older_again() {
    let (mut cluster, backups) = backed_up();
    cluster.cut_power(3);
    restore(&mut cluster, B, &backups);
    cluster.boot(B);
    cluster.run_until(|cluster| is_older(cluster, B));
    cluster.run_until(|cluster| !is_older(cluster, B));
    (0..3).for_each(|at| cluster.cut_power(at));
    cluster.boot(3);
    [B, C].into_iter().for_each(|at| cluster.boot_trusted(at));
    cluster.run_until(serves);
    cluster.read_back();
}

#[test]
fn no_crash_or_power_cut_under_load_makes_a_disk_older() {
    let (mut cluster, _) = backed_up();
    for round in 0..120u32 {
        for page in 0..40 {
            cluster.submit(Request::Write { offset: page * PAGE, data: vec![7; PAGE as usize].into() });
        }
        cluster.run_within(SECOND / 2000 * (round * round % 97), |_| false);
        for at in (0..3).filter(|at| (1 + round % 7) >> at & 1 == 1) {
            if round % 5 == 0 {
                cluster.kill(at)
            } else {
                cluster.cut_power(at)
            }
            cluster.boot(at);
        }
        for _ in 0..40 {
            assert!(cluster.reply_within(20 * SECOND).is_some());
        }
        cluster.settle();
        for at in 0..3 {
            assert_eq!(cluster.report(at).store.lineage.unwrap().0.generation, 0, "round {round}");
        }
    }
}

#[test]
fn an_idle_cluster_writes_nothing() {
    let (mut cluster, _) = backed_up();
    idle(&mut cluster, 30);
    let journals = |cluster: &Cluster| [A, B, C, 3].map(|at| cluster.report(at).store.journal);
    let before = journals(&cluster);
    assert!(cluster.report(B).store.lineage.unwrap().1.is_some());
    idle(&mut cluster, 30);
    assert_eq!(journals(&cluster), before);
}

#[test]
#[cfg(feature = "planted-faults")]
fn without_the_comparison_an_owner_vouches_for_it() {
    let (mut cluster, backups) = backed_up();
    cluster.config.group.planted = Some(parvol_consensus::Fault::IgnorePositions);
    cluster.cut_power(A);
    restore(&mut cluster, B, &backups);
    cluster.boot(B);
    cluster.read_back();
}
