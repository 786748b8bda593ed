//! The operator trusts a disk that is in fact old. That loses the writes that it has forgotten, but no later one, and
//! the replica that held them must end with the same blocks as the others (bug 282, C5).

use parvol_client::{Reply, Request};
use parvol_node::Config;
use parvol_types::Range;
use parvol_types::limits::MIN_CHUNK_BYTES;
use parvol_types::trust::OperatorsWord;
use parvol_types::vouch::period;

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{answers, group, idle};
use crate::restored_machines::cut_apart;
use crate::seeds::under_seeds;

const A: usize = 0;
const B: usize = 1;
const C: usize = 2;

/// What A and B do, beside their writes, while C is down.
#[derive(Clone, Copy, Debug)]
enum Forgotten {
    Nothing,
    Elections,
    AnEarlierTrust,
    /// The same, and no manager stores the period that it began. That is higher than the next trust's.
    AnUnheardTrust,
    /// The same with a trust that begins the very period of the next. So many pairs of elections follow it.
    TheSamePeriod(usize),
    /// The owner vouches for them, and the metadata forgets that too.
    AnUnheardVouch,
}

fn elect_in_turn(cluster: &mut Cluster, pair: [usize; 2], times: usize) {
    for at in pair.repeat(times) {
        cluster.prefer_leader(0, at);
        cluster.run_until(|cluster| group(cluster, at, 0).is_serving());
    }
}

/// Pages 0 to 7 are written before B's backup, and pages 0 to 3 again after the mistake. A is then down.
fn lose_writes(forgotten: Forgotten, later_writes: u64, tune: fn(&mut Config)) -> Cluster {
    let mut cluster = Cluster::start(1, tune);
    cluster.gateway_has_manager = false;
    cluster.write(0..8);
    cluster.settle();
    let backup = cluster.machines[B].drive.snapshot();
    cluster.kill(C);
    match forgotten {
        Forgotten::Nothing => {}
        Forgotten::Elections => elect_in_turn(&mut cluster, [B, A], 3),
        Forgotten::AnUnheardVouch => {
            cluster.gateway_has_manager = true;
            cluster.kill(B);
            cluster.boot(B);
            answers(&mut cluster, Request::Read(Range::new(0, PAGE)), "a read after the vouch");
            cluster.gateway_has_manager = false;
        }
        Forgotten::TheSamePeriod(pairs) => {
            [A, B].into_iter().for_each(|at| cluster.kill(at));
            [A, B].into_iter().for_each(|at| cluster.boot_trusted(at));
            answers(&mut cluster, Request::Read(Range::new(0, PAGE)), "a read after the trust");
            elect_in_turn(&mut cluster, [B, A], pairs);
        }
        Forgotten::AnEarlierTrust | Forgotten::AnUnheardTrust => {
            cluster.kill(B);
            cluster.boot_trusted(B);
            idle(&mut cluster, 1);
            cluster.trust(A);
        }
    }
    for page in 2..10 {
        let data = vec![9; PAGE as usize].into();
        answers(&mut cluster, Request::Write { offset: page * PAGE, data }, "a write that will be lost");
    }
    idle(&mut cluster, 5);
    match forgotten {
        Forgotten::AnUnheardTrust | Forgotten::TheSamePeriod(_) => {}
        Forgotten::AnUnheardVouch => cluster.restart_manager_without_floors(),
        _ => cluster.store_floors(&[(0, period(group(&cluster, A, 0).term()))]),
    }

    [A, B].into_iter().for_each(|at| cluster.kill(at));
    cluster.machines[B].drive.restore(&backup);
    [B, C].into_iter().for_each(|at| cluster.boot_trusted(at));
    cluster.take_over();
    cluster.write((0..later_writes).map(|n| n % 4));
    cluster.read_back();
    cluster
}

fn trust_an_old_disk(forgotten: Forgotten, later_writes: u64, tune: fn(&mut Config)) {
    let mut cluster = lose_writes(forgotten, later_writes, tune);
    cluster.boot(A);
    give_up_the_lost_writes(cluster, forgotten);
}

fn give_up_the_lost_writes(mut cluster: Cluster, forgotten: Forgotten) {
    idle(&mut cluster, 10);
    let has_taken_over =
        group(&cluster, A, 0).is_serving() && group(&cluster, A, 0).chunk_state().epoch.number == 1;
    let is_refused = [B, C].into_iter().any(|at| group(&cluster, at, 0).marks().has_lost_writes);
    assert!(!is_refused, "the later writes are taken for the lost ones");
    let is_reported = group(&cluster, A, 0).marks().has_lost_writes;
    if is_reported {
        cluster.say(A, OperatorsWord::DiscardLostWrites);
        idle(&mut cluster, 10);
    }
    cluster.compare_replicas();
    assert!(!has_taken_over, "the later writes are dropped");
    cluster.read_back();
    assert!(is_reported, "the replicas have converged, but the loss goes unreported");
    cluster.check();
    cluster.submit(Request::Read(Range::new(9 * PAGE, PAGE)));
    assert!(
        cluster.reply_within(SECOND) == Some(Reply::Data(vec![0; PAGE as usize].into())),
        "{forgotten:?}"
    );
}

#[test]
fn the_replica_that_returns_after_the_mistake_gives_up_what_was_lost() {
    under_seeds(|| {
        for forgotten in [Forgotten::Nothing, Forgotten::Elections, Forgotten::AnEarlierTrust] {
            for later_writes in [0, 4, 200] {
                trust_an_old_disk(forgotten, later_writes, |config| config.group.retain_entries = 64);
            }
        }
    });
}

#[test]
#[cfg(feature = "planted-faults")]
#[should_panic(expected = "Difference")]
fn without_a_new_period_it_keeps_other_blocks() {
    trust_an_old_disk(Forgotten::Nothing, 200, |config| {
        config.group.planted = Some(parvol_consensus::Fault::TrustInSamePeriod);
        config.group.also_planted = parvol_consensus::Fault::NO_FORK_REPAIR;
    });
}

/// Bug 1126.
#[test]
fn it_does_so_too_if_the_disk_and_the_metadata_have_forgotten_a_trust_or_a_vouch() {
    under_seeds(|| {
        for forgotten in [Forgotten::AnUnheardTrust, Forgotten::AnUnheardVouch] {
            [0, 4].into_iter().for_each(|later_writes| trust_an_old_disk(forgotten, later_writes, |_| {}));
        }
    });
}

/// Both sides of the mistake lead in the first term of one period, and then have so many pairs of elections.
fn use_one_period_twice(earlier: usize, later: usize, later_writes: u64, tune: fn(&mut Config)) {
    let forgotten = Forgotten::TheSamePeriod(earlier);
    let mut cluster = lose_writes(forgotten, later_writes, tune);
    elect_in_turn(&mut cluster, [B, C], later);
    cluster.prefer_leader(0, A);
    cluster.boot(A);
    assert_eq!(period(group(&cluster, A, 0).term()), period(group(&cluster, C, 0).term()));
    give_up_the_lost_writes(cluster, forgotten);
}

#[test]
fn or_if_both_trusts_have_begun_the_same_period() {
    for (earlier, later) in [(0, 0), (1, 0), (0, 1), (1, 1)] {
        [0, 4, 200].into_iter().for_each(|writes| {
            under_seeds(|| {
                use_one_period_twice(earlier, later, writes, |config| config.group.retain_entries = 64)
            })
        });
    }
}

#[test]
fn two_replicas_on_either_side_of_a_forgotten_trust_wait_for_the_third() {
    let mut cluster = lose_writes(Forgotten::AnUnheardTrust, 4, |_| {});
    cluster.kill(B);
    cluster.boot_trusted(A);
    let leads = |cluster: &mut Cluster| [A, C].into_iter().any(|at| group(cluster, at, 0).is_leader());
    idle(&mut cluster, 2);
    cluster.trust(C);
    assert!(!cluster.run_within(20 * SECOND, leads));
    assert!(
        group(&cluster, C, 0).marks().forked_from.or(group(&cluster, A, 0).marks().forked_from).is_some()
    );
    cluster.boot(B);
    give_up_the_lost_writes(cluster, Forgotten::AnUnheardTrust);
}

#[cfg(feature = "planted-faults")]
mod without_an_id_for_each_trust {
    use super::*;

    fn plant(config: &mut Config) {
        config.group.planted = Some(parvol_consensus::Fault::NamelessTrusts);
        config.group.retain_entries = 64;
    }

    #[test]
    #[should_panic(expected = "the later writes are taken for the lost ones")]
    fn the_chunk_stops_after_a_forgotten_trust() {
        trust_an_old_disk(Forgotten::AnUnheardTrust, 4, plant);
    }

    #[test]
    #[should_panic(expected = "the later writes are dropped")]
    fn it_loses_writes_after_a_forgotten_vouch() {
        trust_an_old_disk(Forgotten::AnUnheardVouch, 4, plant);
    }

    #[test]
    #[should_panic(expected = "the loss goes unreported")]
    fn nothing_is_reported_after_one_period_was_begun_twice() {
        // Under about one seed in twelve the loss is noticed all the same.
        under_seeds(|| {
            use_one_period_twice(0, 1, 200, |config| {
                plant(config);
                // That check stands behind the ids.
                config.group.also_planted = &[parvol_consensus::Fault::ResyncUnseen];
            });
        });
    }
}

#[test]
fn after_a_trust_that_was_right_it_needs_no_copy() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.gateway_has_manager = false;
    cluster.write(0..64);
    cluster.settle();
    (0..3).for_each(|at| cluster.kill(at));
    [B, C].into_iter().for_each(|at| cluster.boot_trusted(at));
    cluster.write(0..4);
    cluster.boot(A);
    cluster.check();
    assert!((0..3).all(|at| cluster.counters(at).copy_bytes == 0));
}

/// Bug 706. A is killed before or after a checkpoint has the writes.
#[test]
fn it_keeps_what_was_lost_until_the_operator_discards_that() {
    for idle_seconds in [0, 5] {
        let mut cluster = with_eight_pages();
        let backup = cluster.machines[B].drive.snapshot();
        cluster.kill(C);
        for page in 8..72 {
            let data = vec![9; PAGE as usize].into();
            answers(&mut cluster, Request::Write { offset: page * PAGE, data }, "a write that will be lost");
            cluster.run_within(SECOND / 100, |_| false);
        }
        idle(&mut cluster, idle_seconds);
        [A, B].into_iter().for_each(|at| cluster.kill(at));
        cluster.machines[B].drive.restore(&backup);
        [B, C].into_iter().for_each(|at| cluster.boot_trusted(at));
        cluster.take_over();
        cluster.read_back();
        for _ in 0..2 {
            cluster.boot_trusted(A);
            cluster.write(0..4);
            idle(&mut cluster, 10);
            let kept = &cluster.report(A).replicas[0];
            assert!(kept.data_bytes > 8 * PAGE && kept.marks.has_lost_writes, "{kept:?}");
            cluster.take_over();
            cluster.read_back();
            cluster.kill(A);
        }
        cluster.boot(A);
        assert!(group(&cluster, A, 0).marks().has_lost_writes);
        idle(&mut cluster, 1);
        cluster.say(A, OperatorsWord::DiscardLostWrites);
        cluster.check();
        assert_eq!(group(&cluster, A, 0).marks(), Default::default());
    }
}

/// Bug 707.
#[test]
fn plain_trust_does_not_cover_a_replica_that_dropped_a_damaged_write() {
    for accepts_loss in [false, true] {
        let mut cluster = with_eight_pages();
        cluster.kill(C);
        idle(&mut cluster, 5);
        cluster.write([8]);
        [A, B].into_iter().for_each(|at| cluster.cut_power(at));
        cluster.damage(B, 8);
        // The next start finds nothing to drop.
        cluster.boot(B);
        cluster.cut_power(B);
        [B, C].into_iter().for_each(|at| cluster.boot_trusted(at));
        cluster.is_owner_gone = true;
        let serves = |cluster: &Cluster| [B, C].into_iter().any(|at| group(cluster, at, 0).is_serving());
        idle(&mut cluster, 20);
        assert!(!serves(&cluster), "the chunk serves without an acknowledged write");
        if accepts_loss {
            cluster.say(B, OperatorsWord::AcceptLoss);
            cluster.run_until(|cluster| serves(cluster));
        } else {
            cluster.boot(A);
            cluster.check();
        }
        assert_eq!(group(&cluster, B, 0).marks(), Default::default());
    }
}

/// Bugs 1462 and 2803. The damage takes a whole block of B, the header of its last write, and leaves no mark.
#[test]
fn a_replica_that_returns_with_a_write_which_it_had_only_stored_names_that() {
    for (is_damaged, later_writes) in [(false, 0), (true, 0), (true, 200)] {
        let mut cluster = Cluster::start(1, |config| config.group.retain_entries = 64);
        cluster.gateway_has_manager = false;
        cluster.write(0..8);
        cluster.kill(C);
        idle(&mut cluster, 5);
        let data = bytes::Bytes::from(vec![0xa7; PAGE as usize]);
        answers(&mut cluster, Request::Write { offset: 8 * PAGE, data: data.clone() }, "the last write");
        [A, B].into_iter().for_each(|at| cluster.cut_power(at));
        cluster.gateway().lose_power();
        if is_damaged {
            let image = cluster.machines[B].drive.snapshot();
            let place = image.written().map(|block| block.start).find(|&offset| {
                let mut start = [0; 64];
                image.read(offset, &mut start);
                data.starts_with(&start)
            });
            cluster.machines[B].drive.damage(place.unwrap() - 4096, &[0; 4096]);
        }
        [B, C].into_iter().for_each(|at| cluster.boot_trusted(at));
        cluster.take_over();
        cluster.submit(Request::Read(Range::new(8 * PAGE, PAGE)));
        assert_eq!(cluster.reply_within(5 * SECOND).unwrap() != Reply::Data(data), is_damaged);
        cluster.write((0..later_writes).map(|n| n % 4));

        cluster.boot(A);
        cluster.check();
        let has_named = [A, B, C].map(|at| cluster.report(at).replicas[0].marks.has_dropped_writes);
        assert_eq!(has_named, [is_damaged, false, false]);
    }
}

/// Bug 1125. The damage takes all that B wrote while it made its replica of chunk 1.
#[test]
fn nor_does_it_cover_a_replica_that_is_made_again_because_the_journal_has_lost_it() {
    let mut cluster = with_eight_pages();
    idle(&mut cluster, 5);
    let before = cluster.machines[B].drive.snapshot();
    cluster.grow();
    cluster.take_over();
    cluster.settle();
    let after = cluster.machines[B].drive.snapshot();
    cluster.kill(C);
    cluster.write([MIN_CHUNK_BYTES / PAGE]);
    [A, B].into_iter().for_each(|at| cluster.cut_power(at));
    for offset in (0..before.size_bytes()).step_by(512) {
        let [mut old, mut new] = [[0; 512]; 2];
        before.read(offset, &mut old);
        after.read(offset, &mut new);
        if old != new {
            cluster.machines[B].drive.flip_bit(offset, 3);
        }
    }
    // The next start finds no damage.
    cluster.has_manager = false;
    cluster.boot(B);
    assert_eq!(cluster.report(B).replicas.len(), 1);
    assert!(group(&cluster, B, 0).marks().may_have_forgotten);
    cluster.cut_power(B);

    cluster.has_manager = true;
    [B, C].into_iter().for_each(|at| cluster.boot_trusted(at));
    let serves = |cluster: &mut Cluster| [B, C].into_iter().any(|at| group(cluster, at, 1).is_serving());
    assert!(!cluster.run_within(20 * SECOND, serves), "the chunk serves without an acknowledged write");
    cluster.boot(A);
    cluster.check();
}

/// Bug 1123. C is cut off while it is replaced, and stays trusted. B's backup is from before that move.
#[test]
fn a_disk_that_has_forgotten_a_move_is_no_majority_with_the_voter_that_was_removed() {
    let mut cluster = with_eight_pages();
    cluster.add_bystander();
    let (backup, newcomer) = (cluster.machines[B].drive.snapshot(), cluster.machines.len());
    cluster.machines[C].gets_node_spec = false;
    cluster.start_move(C);
    [A, B, newcomer].into_iter().for_each(|at| cut_apart(&cluster, C, at));
    cluster.await_removal(C);
    cluster.retire(C);
    cluster.write(0..4);

    cluster.kill(B);
    cluster.machines[B].drive.restore(&backup);
    cluster.world.heal_net();
    for (old, new) in [(B, A), (B, newcomer), (C, A), (C, newcomer)] {
        cut_apart(&cluster, old, new);
    }
    cluster.boot_trusted(B);
    let serves = |cluster: &mut Cluster| [B, C].into_iter().any(|at| group(cluster, at, 0).is_serving());
    assert!(!cluster.run_within(20 * SECOND, serves), "the old members serve beside the new");
    cluster.write(2..6);
    cluster.world.heal_net();
    cluster.write(4..8);
    cluster.read_back();
    let member = group(&cluster, newcomer, 0).id();
    cluster.run_until(|cluster| group(cluster, B, 0).chunk_state().members.has_voter(member));
}

fn with_eight_pages() -> Cluster {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.gateway_has_manager = false;
    cluster.write(0..8);
    cluster.settle();
    cluster
}

/// Bug 1545.
#[test]
#[should_panic(expected = "the chunk waits for a trust")]
fn known_issue_a_restart_beside_the_keeper_of_lost_writes_needs_a_trust() {
    let mut cluster = with_eight_pages();
    cluster.gateway_has_manager = false;
    let backup = cluster.machines[B].drive.snapshot();
    cluster.kill(C);
    for page in 8..72 {
        let data = vec![9; PAGE as usize].into();
        answers(&mut cluster, Request::Write { offset: page * PAGE, data }, "a write that will be lost");
    }
    idle(&mut cluster, 5);
    [A, B].into_iter().for_each(|at| cluster.kill(at));
    cluster.machines[B].drive.restore(&backup);
    [B, C].into_iter().for_each(|at| cluster.boot_trusted(at));
    cluster.take_over();
    cluster.read_back();
    cluster.boot(A);
    cluster.write(0..4);
    cluster.run_until(|cluster| group(cluster, A, 0).marks().has_lost_writes);
    cluster.kill(C);
    idle(&mut cluster, 5);
    cluster.boot(C);
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert!(cluster.reply_within(20 * SECOND).is_some(), "the chunk waits for a trust");
}
