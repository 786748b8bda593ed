//! Stalls beside a full node that the simulator has found (C11).

use parvol_types::limits::MIB;

use crate::cluster::Cluster;
use crate::full_and_failed::{group, idle, write};
use crate::space::pages;

#[test]
fn a_full_leader_hands_over_although_it_reaches_only_one_follower() {
    let mut cluster = Cluster::with_capacities(1, [16, 128, 128]);
    cluster.machines[0].host.cut_to(&cluster.machines[2].host);
    cluster.machines[2].host.cut_to(&cluster.machines[0].host);
    cluster.write(pages(0..40));
    cluster.read_back();
}

#[test]
fn a_copy_does_not_wait_for_room_for_a_border_write_that_has_since_been_aborted() {
    let mut cluster = Cluster::with_capacities(2, [256, 256, 8]);
    cluster.submit(write(52, 12 * MIB + 512));
    cluster.run_until(|cluster| group(cluster, 0, 0).ledger().intent.is_some());
    // The gateway is cut off before it can decide the write, which the small node has no room for.
    cluster.world.host([10, 0, 1, 1]).isolate(true);
    idle(&mut cluster, 5);
    assert!(group(&cluster, 2, 0).is_receiving_copy());
    cluster.take_over();
    cluster.check();
}
