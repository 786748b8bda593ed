//! Changes without a payload, which take room only in the journal. The volume has as many chunks as a
//! manager would give these nodes.

use parvol_io::virt::Latency;
use parvol_types::Range;
use parvol_types::limits::{
    CAPACITY_PER_REPLICA_BYTES, MIB, MIN_CHUNK_BYTES, SESSION_COMMANDS, WINDOW_ENTRIES, max_replicas,
};
use parvol_types::request::Op;

use super::owner::HostileOwner;
use crate::SECOND;

const CAPACITY_MIB: u64 = 32;

fn with_most_chunks(capacities_mib: [u64; 3]) -> HostileOwner {
    let replicas = max_replicas(CAPACITY_MIB * MIB, CAPACITY_PER_REPLICA_BYTES) as u64;
    HostileOwner::start(capacities_mib, (replicas - 1) * MIN_CHUNK_BYTES)
}

/// Has every chunk take a `Cancel` with each of these numbers.
fn cancel(owner: &mut HostileOwner, numbers: impl Iterator<Item = u64>) {
    let cancel = |seq| owner.command(seq, Op::Cancel(Range::new(0, 512)));
    let asks = numbers.map(cancel).flat_map(|ask| owner.chunks().map(move |chunk| (chunk, ask.clone())));
    let answers = owner.insist(&asks.collect::<Vec<_>>(), 120 * SECOND);
    assert!(answers.iter().all(|answer| matches!(answer, Some(Ok(_)))), "some commands never took effect");
}

/// A chunk saves which commands its last two owners have sent, and these numbers make that record longest.
fn make_states_longest(owner: &mut HostileOwner) {
    for _ in 0..2 {
        owner.fence();
        cancel(owner, (64..=SESSION_COMMANDS).step_by(64));
    }
}

fn slow_down(owner: &HostileOwner, at: usize) {
    owner.cluster.machines[at].drive.set_latency(Latency::micros(20_000, 30_000));
}

#[test]
fn attaching_faster_than_the_disks_write_stops_no_node() {
    let mut owner = with_most_chunks([CAPACITY_MIB; 3]);
    (0..3).for_each(|at| slow_down(&owner, at));
    for _ in 0..2000 {
        owner.attach();
        owner.wait(SECOND / 5000);
    }
    owner.check();
}

#[test]
fn the_longest_saved_states_fit_on_full_nodes_through_takeovers_and_elections() {
    let mut owner = with_most_chunks([CAPACITY_MIB; 3]);
    owner.fill_nodes();
    make_states_longest(&mut owner);
    (0..3).for_each(|at| slow_down(&owner, at));
    for at in 0..3 {
        owner.attach();
        owner.restart(at);
        owner.wait(5 * SECOND);
    }
    owner.check();
}

#[test]
fn a_flood_of_commands_stops_no_full_node() {
    let mut owner = with_most_chunks([CAPACITY_MIB; 3]);
    owner.fill_nodes();
    cancel(&mut owner, 1..2 * WINDOW_ENTRIES);
    owner.cluster.kill(2);
    cancel(&mut owner, 2 * WINDOW_ENTRIES..4 * WINDOW_ENTRIES);
    owner.check();
}

#[test]
fn a_flood_of_commands_stops_no_slow_and_full_follower_of_a_leader_with_room() {
    let mut owner = with_most_chunks([512, CAPACITY_MIB, CAPACITY_MIB]);
    owner.fill_nodes();
    slow_down(&owner, 2);
    cancel(&mut owner, 1..3 * WINDOW_ENTRIES);
    owner.check();
}
