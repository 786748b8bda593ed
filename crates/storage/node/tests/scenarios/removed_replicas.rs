//! The space of a replica that its group has removed (C11, C12).

use parvol_types::limits::MIB;
use parvol_types::{ChunkId, VolumeId};

use crate::cluster::Cluster;
use crate::full_and_failed::{answers, idle, write};
use crate::space::pages;

const SMALL: usize = 2;
const MOVED: ChunkId = ChunkId { volume: VolumeId(1), index: 0 };

/// The manager's last orders move the first of two chunks off the small machine. All data is then trimmed,
/// and machine 1 dies, so the second chunk needs the small machine.
fn after_a_move_and_a_trim() -> Cluster {
    let mut cluster = Cluster::with_capacities(2, [256, 256, 32]);
    cluster.write(pages(0..20));
    cluster.settle();
    cluster.has_manager = false;
    cluster.start_move(SMALL);
    for at in 0..cluster.machines.len() {
        let mut node_spec = cluster.node_spec(at, &cluster.layout()).unwrap();
        node_spec.assignments.retain(|assignment| assignment.chunk == MOVED);
        cluster.reconcile(at, node_spec);
    }
    let old = cluster.report(SMALL).replicas[0].replica;
    cluster.run_until(|cluster| {
        cluster.report(0).replicas[0].leading.as_ref().is_some_and(|it| !it.voters.contains(&old))
    });
    idle(&mut cluster, 5);
    cluster.trim(pages(0..64));
    idle(&mut cluster, 5);
    cluster.kill(1);
    cluster
}

fn write_half_of_the_small_machine(cluster: &mut Cluster) {
    (64..80).for_each(|mib| answers(cluster, write(mib, MIB), "a write to the other chunk"));
}

#[test]
fn a_removed_replica_frees_its_space_when_a_manager_retires_it() {
    let mut cluster = after_a_move_and_a_trim();
    let mut node_spec = cluster.node_spec(SMALL, &cluster.layout()).unwrap();
    node_spec.assignments.clear();
    node_spec.removals.push((MOVED, cluster.report(SMALL).replicas[0].replica));
    cluster.reconcile(SMALL, node_spec);
    write_half_of_the_small_machine(&mut cluster);
}

/// Bug 124: freeing space must bring writes back (C11), also with no manager (C12).
#[test]
fn a_removed_replica_frees_its_space_while_no_manager_answers() {
    write_half_of_the_small_machine(&mut after_a_move_and_a_trim());
}
