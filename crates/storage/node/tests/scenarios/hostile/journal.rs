//! Changes without a payload, which take room only in the journal. The volume has as many chunks as a
//! manager would give these nodes.

use parvol_io::virt::Latency;
use parvol_store::{Options, Store};
use parvol_types::Range;
use parvol_types::limits::{
    CAPACITY_PER_REPLICA_BYTES, KIB, MAX_RECORD_BYTES, MIB, MIN_CHUNK_BYTES, REPLICA_METADATA_BYTES,
    SESSION_COMMANDS, WINDOW_ENTRIES, max_replicas,
};
use parvol_types::request::Op;
use parvol_wire::RequestBody;

use super::owner::HostileOwner;
use crate::SECOND;
use crate::cluster::Cluster;

const CAPACITY_MIB: u64 = 32;
const CANCEL: Op = Op::Cancel(Range::new(0, 512));

fn with_most_chunks(capacities_mib: [u64; 3]) -> HostileOwner {
    let replicas = max_replicas(CAPACITY_MIB * MIB, CAPACITY_PER_REPLICA_BYTES) as u64;
    HostileOwner::start(capacities_mib, (replicas - 1) * MIN_CHUNK_BYTES)
}

fn for_every_chunk(
    owner: &HostileOwner,
    commands: impl Iterator<Item = (u64, Op)>,
) -> Vec<(u32, RequestBody)> {
    let asks = commands.map(|(seq, op)| owner.command(seq, op));
    asks.flat_map(|ask| owner.chunks().map(move |chunk| (chunk, ask.clone()))).collect()
}

/// Has every chunk take these commands.
fn perform(owner: &mut HostileOwner, commands: impl Iterator<Item = (u64, Op)>) {
    let answers = owner.insist(&for_every_chunk(owner, commands), 120 * SECOND);
    assert!(answers.iter().all(|answer| matches!(answer, Some(Ok(_)))), "some commands never took effect");
}

fn cancel(owner: &mut HostileOwner, numbers: impl Iterator<Item = u64>) {
    perform(owner, numbers.map(|seq| (seq, CANCEL)));
}

/// A chunk saves which commands its last two owners have sent, and these numbers make that record longest.
fn make_states_longest(owner: &mut HostileOwner) {
    for _ in 0..2 {
        owner.fence();
        cancel(owner, (64..=SESSION_COMMANDS).step_by(64).flat_map(|seq| [seq - 1, seq]));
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

/// Bug 495.
#[test]
fn no_owner_makes_a_saved_state_longer_than_the_reserve_counts_it() {
    let mut owner = HostileOwner::start([CAPACITY_MIB; 3], MIN_CHUNK_BYTES);
    make_states_longest(&mut owner);
    owner.wait(2 * SECOND);
    owner.cluster.kill(0);
    let options = Options { node: owner.layout.nodes[0].node, ..Options::new(CAPACITY_MIB * MIB, 0) };
    let (_, found) = Store::open(owner.cluster.machines[0].drive.open(), options).unwrap();
    let bytes = found.chunks.iter().map(|chunk| chunk.state.len() as u64).max().unwrap();
    assert!(bytes <= REPLICA_METADATA_BYTES, "a state of {bytes} bytes is longer than the reserve counts it");
}

/// Bug 727. A list of snapshots is what makes a record long.
#[test]
fn a_full_node_takes_longer_records_only_when_it_has_room() {
    let mut owner = with_most_chunks([CAPACITY_MIB; 3]);
    owner.fill_nodes();
    let mut node_spec = owner.cluster.node_spec(2, &owner.layout).unwrap();
    for bytes in (0..=MAX_RECORD_BYTES).step_by(4096) {
        node_spec.assignments.iter_mut().for_each(|it| it.record = vec![7; bytes]);
        owner.cluster.reconcile(2, node_spec.clone());
        owner.wait(SECOND);
    }
    let longest_records = |cluster: &Cluster| {
        cluster.node(2).inventory().replicas.iter().filter(|it| it.record.len() == MAX_RECORD_BYTES).count()
    };
    assert_eq!(longest_records(&owner.cluster), 0);
    // Bug 1543.
    owner.cluster.reconcile(2, node_spec.clone());
    owner.wait(SECOND);
    let admits_lack =
        |cluster: &Cluster| cluster.node(2).report().replicas.iter().any(|it| it.marks.may_lack_record);
    assert!(admits_lack(&owner.cluster));
    node_spec.removals = node_spec.assignments.drain(..).skip(4).map(|it| (it.chunk, it.replica)).collect();
    owner.cluster.reconcile(2, node_spec);
    owner.cluster.run_until(|cluster| longest_records(cluster) == 4 && !admits_lack(cluster));
}

#[test]
fn a_flood_of_commands_stops_no_full_node() {
    let mut owner = with_most_chunks([CAPACITY_MIB; 3]);
    owner.fill_nodes();
    cancel(&mut owner, 1..WINDOW_ENTRIES);
    owner.cluster.kill(2);
    cancel(&mut owner, WINDOW_ENTRIES..2 * WINDOW_ENTRIES);
    owner.check();
}

#[test]
fn a_flood_of_commands_stops_no_slow_and_full_follower_of_a_leader_with_room() {
    let mut owner = with_most_chunks([512, CAPACITY_MIB, CAPACITY_MIB]);
    owner.fill_nodes();
    slow_down(&owner, 2);
    cancel(&mut owner, 1..2 * WINDOW_ENTRIES);
    owner.check();
}

#[test]
fn nodes_without_any_spare_room_survive_the_longest_states_and_crashes_amid_a_flood() {
    let mut owner = HostileOwner::start([CAPACITY_MIB; 3], 48 * MIN_CHUNK_BYTES);
    owner.fill_nodes();
    owner.use_up_spare_room(0..3);
    make_states_longest(&mut owner);
    slow_down(&owner, 2);
    let flood = for_every_chunk(&owner, (1..WINDOW_ENTRIES).step_by(2).map(|seq| (seq, CANCEL)));
    for at in [0, 1, 2, 0, 0, 0, 1, 2] {
        owner.ask(&flood, SECOND / 200);
        owner.restart(at);
        owner.wait(SECOND / 2);
    }
    owner.check();
}

/// The leader takes more entries than its followers may hold, so both drop some and must be sent them again.
fn trim_beside_followers_without_any_spare_room() -> HostileOwner {
    let mut owner = HostileOwner::start([512, CAPACITY_MIB, CAPACITY_MIB], 48 * MIN_CHUNK_BYTES);
    let leaves = MIN_CHUNK_BYTES / (4 * MIB);
    perform(&mut owner, (0..leaves).map(|leaf| (1 + leaf, Op::Write(Range::new(leaf * 4 * MIB, 512)))));
    owner.fill_nodes();
    owner.use_up_spare_room(1..3);
    for at in 1..3 {
        owner.cluster.machines[at].index_memory_bytes = 0;
        owner.restart(at);
        slow_down(&owner, at);
    }
    owner.fence();
    let offsets = (16 * KIB..MIN_CHUNK_BYTES).step_by(128 * KIB as usize);
    perform(&mut owner, (1..).zip(offsets.map(|offset| Op::Zero(Range::new(offset, 16 * KIB)))));
    owner
}

#[test]
fn followers_without_any_spare_room_keep_up_with_a_leader_that_has_room() {
    trim_beside_followers_without_any_spare_room().check();
}

/// Each of these trims is a change to a leaf of the index, which is kept until the leaf has been read.
#[test]
fn long_trims_that_free_nothing_stop_no_full_node() {
    let mut owner = with_most_chunks([CAPACITY_MIB; 3]);
    let leaves = MIN_CHUNK_BYTES / (4 * MIB);
    perform(&mut owner, (0..leaves).map(|leaf| (1 + leaf, Op::Write(Range::new(leaf * 4 * MIB, 512)))));
    owner.fill_nodes();
    for at in 0..3 {
        owner.cluster.machines[at].index_memory_bytes = 0;
        owner.restart(at);
        slow_down(&owner, at);
    }
    owner.fence();
    let offsets = (16 * KIB..MIN_CHUNK_BYTES).step_by(32 * KIB as usize);
    perform(&mut owner, (1..).zip(offsets.map(|offset| Op::Zero(Range::new(offset, 16 * KIB)))));
    // What the trims took comes back, so that short ones work again.
    owner.cluster.run_until(|cluster| {
        cluster.machines.iter().all(|it| it.running.as_ref().unwrap().spare_bytes() > 0)
    });
    owner.check();
}
