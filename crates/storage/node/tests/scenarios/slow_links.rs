//! A chunk needs a copy or an election over a slow link, since its third voter is dead (C7).

use parvol_client::Reply;
use parvol_types::limits::{KIB, MIB};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{answers, group, idle, write};

/// Machine 2 is down, and will need a copy of 512 KiB.
fn with_a_voter_behind() -> Cluster {
    let mut cluster = Cluster::start(2, |config| config.group.retain_entries = 8);
    cluster.add_bystander();
    cluster.kill(2);
    cluster.write(0..32);
    idle(&mut cluster, 2);
    cluster
}

fn depend_on_a_copy(cluster: &mut Cluster, kib_per_second: u64) {
    cluster.kill(1);
    cluster.world.set_connection_bytes_per_second(Some(kib_per_second * KIB));
    cluster.boot(2);
}

/// Whether the write in flight is answered while the link is slow. It must be once the link is fast again.
fn is_answered(mut cluster: Cluster) -> bool {
    let on_the_slow_link = cluster.reply_within(150 * SECOND);
    cluster.world.set_connection_bytes_per_second(None);
    assert_eq!(on_the_slow_link.clone().or_else(|| cluster.reply_within(60 * SECOND)), Some(Reply::Done));
    cluster.read_back();
    on_the_slow_link.is_some()
}

fn an_interrupted_copy_ends(kib_per_second: u64) -> bool {
    let mut cluster = with_a_voter_behind();
    depend_on_a_copy(&mut cluster, kib_per_second);
    idle(&mut cluster, 3);
    cluster.machines[0].host.cut_large_packets_to(&cluster.machines[2].host);
    idle(&mut cluster, 10);
    cluster.world.heal_net();
    cluster.submit(write(32, PAGE));
    is_answered(cluster)
}

fn a_copy_with_an_intent_of_one_mib_ends(kib_per_second: u64) -> bool {
    let mut cluster = with_a_voter_behind();
    cluster.submit(write(63, MIB + 512));
    cluster.run_until(|cluster| group(cluster, 0, 0).chunk_state().intent.is_some());
    depend_on_a_copy(&mut cluster, kib_per_second);
    is_answered(cluster)
}

#[test]
fn a_copy_ends_on_a_slow_link() {
    assert!(an_interrupted_copy_ends(24));
    assert!(a_copy_with_an_intent_of_one_mib_ends(256));
}

#[test]
fn a_copy_ends_although_its_intent_takes_over_five_seconds_to_send() {
    for kib_per_second in [128, 64, 24] {
        assert!(a_copy_with_an_intent_of_one_mib_ends(kib_per_second), "not at {kib_per_second} KiB/s");
    }
}

#[test]
fn an_interrupted_copy_ends_at_a_few_kib_a_second() {
    for kib_per_second in (6..=14).rev() {
        assert!(an_interrupted_copy_ends(kib_per_second), "not at {kib_per_second} KiB/s");
    }
}

/// Bug 844. Machine 2 has the longer prefix, and must fetch all that lies beyond machine 1's hole.
#[test]
fn an_election_ends_although_its_entries_take_many_timeouts_to_arrive() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.add_bystander();
    answers(&mut cluster, write(0, PAGE), "the first write");
    let [leader, holed, behind] = [0, 1, 2].map(|at| cluster.machines[at].host.clone());
    cluster.world.set_small_packet_bytes(32 << 10);
    leader.cut_large_packets_to(&holed);
    answers(&mut cluster, write(32, MIB), "the write that makes the hole");
    leader.cut_to(&behind);
    (0..400).for_each(|n| answers(&mut cluster, write(1 + n % 24, PAGE), "a write beyond the hole"));
    assert!(group(&cluster, 1, 0).has_hole_before(group(&cluster, 0, 0).applied().last()));
    cluster.cut_power(0);
    cluster.world.set_connection_bytes_per_second(Some(256 * KIB));
    cluster.submit(write(0, 512));
    // They take 25 s. The first arrives after the first timeout, so they are sent twice.
    assert!(cluster.run_within(70 * SECOND, |it| group(it, 2, 0).is_leader()), "nobody was elected");
    cluster.world.set_connection_bytes_per_second(None);
    assert_eq!(cluster.reply_within(60 * SECOND), Some(Reply::Done));
}
