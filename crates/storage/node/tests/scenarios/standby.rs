//! Several chunks take the longest writes beside one full node, and another node fails (C11, bugs 88 and 125).
//!
//! All sizes are a sixteenth of those of a 1 GiB node with the default settings.

use std::time::Duration;

use parvol_client::{Reply, Request};
use parvol_types::Range;
use parvol_types::limits::{MAX_REQUEST_BYTES, MIB, STORE_MARGIN_BYTES};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{answers, idle, write};
use crate::load::{Client, Load};
use crate::seeds::under_seeds;
use crate::space::pages;

const SCALE: u64 = 16;
const LONGEST_BYTES: u64 = MAX_REQUEST_BYTES / SCALE;
const CHUNKS: u64 = 6;
const CHUNK_MIB: u64 = 64;
const SMALL_MIB: u64 = 1024 / SCALE;
const FULL: usize = 2;
const IN_FLIGHT: u64 = 18;

/// The small node's room ends when each chunk has about 9 MiB.
fn with_data(mib_per_chunk: u64, capacity_mib: u64) -> Cluster {
    let mut cluster = Cluster::tuned(CHUNKS as u32, [512, 512, capacity_mib], |config| {
        config.standby_bytes /= SCALE;
        config.group.checkpoint_bytes /= SCALE;
    });
    cluster.is_reserve_released = true;
    cluster.give_node_spec();
    cluster.machines[FULL].drive.set_room_bytes(SMALL_MIB * MIB + STORE_MARGIN_BYTES);
    for mib in 0..mib_per_chunk {
        cluster
            .write((0..CHUNKS).flat_map(|chunk| pages(chunk * CHUNK_MIB + mib..chunk * CHUNK_MIB + mib + 1)));
    }
    idle(&mut cluster, 3);
    cluster
}

fn with_a_full_node() -> Cluster {
    let cluster = with_data(11, SMALL_MIB);
    assert!(cluster.report(FULL).full && cluster.report(FULL).reserve_bytes == 0);
    cluster
}

/// Writes to each chunk in turn until `answered` writes are done, and leaves the rest in flight.
fn load(cluster: &mut Cluster, bytes: u64, answered: u64) {
    for n in 0..IN_FLIGHT + answered {
        cluster.submit(write(n % CHUNKS * CHUNK_MIB + 20 + n / CHUNKS % 4 * 2, bytes));
        if n >= IN_FLIGHT {
            assert_eq!(cluster.reply_within(10 * SECOND), Some(Reply::Done));
        }
    }
}

/// Plays the failure at several moments. A takeover, reads and trims must follow.
fn assert_service_after(failure: impl Fn(&mut Cluster, usize)) {
    assert_service_in(0..12, failure);
}

fn assert_service_in(rounds: impl IntoIterator<Item = u64>, failure: impl Fn(&mut Cluster, usize)) {
    for round in rounds {
        let bytes = if round % 3 == 2 { LONGEST_BYTES / 8 } else { LONGEST_BYTES };
        let mut cluster = with_a_full_node();
        load(&mut cluster, bytes, 8 + round);
        failure(&mut cluster, round as usize % 2);
        assert_service(&mut cluster, round);
    }
}

fn assert_service(cluster: &mut Cluster, round: u64) {
    cluster.take_over();
    for chunk in 0..CHUNKS {
        let written = Range::new((chunk * CHUNK_MIB + 20) * MIB, 8 * MIB);
        answers(cluster, Request::Read(written), &format!("a read of chunk {chunk} in round {round}"));
        answers(cluster, Request::Zero(written), "a trim");
    }
    cluster.read_back();
}

/// Kills a node at each moment at which the small one may run out of room.
fn assert_service_while_filling(capacity_mib: u64) {
    for round in 0..24 {
        let mut cluster = with_data(5, capacity_mib);
        load(&mut cluster, LONGEST_BYTES, 1 + round);
        cluster.kill(round as usize % 2);
        assert_service(&mut cluster, round);
    }
}

#[test]
fn a_node_dies_while_another_reaches_its_capacity() {
    assert_service_while_filling(SMALL_MIB);
}

#[test]
fn a_node_dies_while_the_file_system_of_another_fills() {
    assert_service_while_filling(512);
}

/// Something else takes all of a file system's space while the store on it is still small.
fn assert_service_after_a_sudden_fill(answered_since: u64) {
    for round in 0..12 {
        let mut cluster = with_data(0, 512);
        load(&mut cluster, LONGEST_BYTES, round / 2);
        cluster.machines[FULL].drive.set_room_bytes(0);
        (0..answered_since).for_each(|_| assert_eq!(cluster.reply_within(10 * SECOND), Some(Reply::Done)));
        cluster.kill(round as usize % 2);
        assert_service(&mut cluster, round);
    }
}

#[test]
fn a_small_file_keeps_its_standby_room_when_something_else_fills_its_file_system() {
    assert_service_after_a_sudden_fill(IN_FLIGHT - 4);
}

#[test]
fn a_node_dies_just_as_something_else_fills_the_file_system_of_another() {
    assert_service_after_a_sudden_fill(0);
}

#[test]
fn a_small_file_that_cannot_grow_stands_in_for_later_writes() {
    for round in 0..6 {
        let mut cluster = with_data(0, 512);
        cluster.machines[FULL].drive.set_room_bytes(0);
        (0..CHUNKS).for_each(|chunk| cluster.write(pages(chunk * CHUNK_MIB..chunk * CHUNK_MIB + 3)));
        idle(&mut cluster, 3);
        assert!(cluster.report(FULL).full);
        load(&mut cluster, LONGEST_BYTES, 8 + round);
        cluster.kill(round as usize % 2);
        assert_service(&mut cluster, round);
    }
}

#[test]
fn a_full_node_stands_in_for_one_that_dies_under_the_longest_writes() {
    assert_service_after(Cluster::kill);
}

#[test]
fn a_full_node_stands_in_for_one_that_goes_silent_under_the_longest_writes() {
    assert_service_after(|cluster, at| {
        cluster.cut_power(at);
        idle(cluster, 5);
    });
}

#[test]
fn a_node_that_lost_power_is_readmitted_beside_a_full_one_without_a_vouch() {
    assert_service_after(|cluster, at| {
        cluster.gateway_has_manager = false;
        cluster.cut_power(at);
        cluster.boot(at);
    });
}

fn cut_all_power(cluster: &mut Cluster, _: usize) {
    cluster.gateway_has_manager = false;
    (0..3).for_each(|at| cluster.cut_power(at));
    (0..3).for_each(|at| cluster.boot(at));
}

#[test]
fn a_cluster_with_a_full_node_serves_after_it_has_lost_power_under_the_longest_writes() {
    assert_service_in((0..12).filter(|round| round % 3 < 2), cut_all_power);
}

/// Bug 1920. Only some moments stall, so this goes on until one does.
#[test]
#[should_panic(expected = "got no answer")]
fn known_issue_so_it_does_under_shorter_writes() {
    assert_service_in((2..120).step_by(3), cut_all_power);
}

#[test]
fn the_standby_room_comes_back_for_the_next_failure() {
    assert_service_after(|cluster, at| {
        cluster.kill(at);
        cluster.take_over();
        idle(cluster, 3);
        cluster.boot(at);
        idle(cluster, 10);
        load(cluster, LONGEST_BYTES, 8);
        cluster.kill(1 - at);
    });
}

#[test]
fn a_full_node_that_was_away_stands_in_when_it_returns() {
    assert_service_after(|cluster, at| {
        cluster.kill(FULL);
        cluster.take_over();
        load(cluster, LONGEST_BYTES, 8);
        cluster.kill(at);
        cluster.boot_trusted(FULL);
        idle(cluster, 1);
        cluster.trust(1 - at);
    });
}

/// Empty stores, whose files have few blocks to promise. Returns the long write's longest wait.
fn write_long_beside_short(cluster: &mut Cluster) -> Duration {
    let mut load = Load::new((1..CHUNKS).map(|chunk| Client::writer(chunk, PAGE).flat_out(4)));
    load.add(Client::writer(0, LONGEST_BYTES));
    load.run(cluster, SECOND / 2);
    load.longest_wait(CHUNKS as usize - 1)
}

#[test]
fn short_writes_do_not_starve_a_long_one_of_credit() {
    for is_one_dead in [false, true] {
        under_seeds(|| {
            let mut cluster = with_data(0, 512);
            cluster.machines[FULL].drive.set_room_bytes(u64::MAX);
            if is_one_dead {
                cluster.kill(FULL);
            }
            let file_bytes = |cluster: &Cluster| cluster.report(0).meters.store.file_bytes;
            let before = file_bytes(&cluster);
            let stall = write_long_beside_short(&mut cluster);
            assert!(file_bytes(&cluster) > before + 4 * LONGEST_BYTES, "the file had no need to grow");
            assert!(is_one_dead || !cluster.report(FULL).full, "a node has filled");
            assert!(stall < SECOND / 4, "the long write waited {stall:?}; one is dead: {is_one_dead}");
        });
    }
}

/// Writes wait a quarter of a second for a follower that has just become full, in case its room comes back.
#[test]
fn a_long_write_goes_on_soon_after_short_ones_have_filled_a_follower() {
    under_seeds(|| {
        let mut cluster = with_data(0, 512);
        let stall = write_long_beside_short(&mut cluster);
        assert!(cluster.report(FULL).full, "the node has not filled");
        assert!(stall < SECOND / 4 + SECOND / 10, "the long write waited {stall:?}");
    });
}

/// As after an upgrade from a release that kept no standby room.
#[test]
fn short_writes_need_no_loan_from_a_node_that_lacks_its_standby_room() {
    let mut cluster = with_a_full_node();
    cluster.config.standby_bytes = SMALL_MIB * MIB / SCALE;
    cluster.kill(FULL);
    cluster.boot_trusted(FULL);
    idle(&mut cluster, 5);
    // It cannot answer a request for the loan now.
    cluster.machines[FULL].is_paused = true;
    (0..4).for_each(|n| cluster.submit(write(20 + n, PAGE)));
    (0..4).for_each(|_| assert_eq!(cluster.reply_within(SECOND / 50), Some(Reply::Done)));
}

/// Bug 1901.
#[test]
#[should_panic(expected = "the write still waits")]
fn known_issue_stores_that_filled_without_standby_room_gain_no_write_from_their_reserve() {
    let mut cluster = Cluster::with_capacities(2, [SMALL_MIB; 3]);
    let is_written = |mib: &u64| {
        cluster.submit(write(*mib, MIB));
        cluster.reply_within(5 * SECOND).is_some()
    };
    assert!(((0..SMALL_MIB).take_while(is_written).count() as u64) < SMALL_MIB);
    cluster.config.standby_bytes /= SCALE;
    (0..3).for_each(|at| cluster.kill(at));
    cluster.is_reserve_released = true;
    (0..3).for_each(|at| cluster.boot_trusted(at));
    assert_eq!(cluster.reply_within(20 * SECOND), Some(Reply::Done), "the write still waits");
}
