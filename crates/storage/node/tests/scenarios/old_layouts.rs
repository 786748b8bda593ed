//! A manager that was resumed from an image hands out a layout from before a growth (C16).

use parvol_client::{State, Volume};
use parvol_types::limits::MIN_CHUNK_BYTES;

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{group, idle};
use crate::seeds::under_seeds;

/// Bug 2729.
#[test]
fn a_takeover_waits_for_the_size_that_the_nodes_know_also_if_the_leader_has_missed_it() {
    under_seeds(|| {
        for is_leader_told in [true, false] {
            let mut cluster = Cluster::start(1, |_| {});
            cluster.write([0]);
            let (old, leader) = (cluster.layout(), (0..3).find(|&at| group(&cluster, at, 0).is_serving()));
            cluster.machines[leader.unwrap()].gets_node_spec = is_leader_told;
            cluster.grow();
            idle(&mut cluster, 1);

            cluster.take_over();
            cluster.volume = Volume::attach(old, cluster.volume.epoch(), Default::default()).unwrap();
            let is_ready = |cluster: &mut Cluster| cluster.volume.state() == State::Ready;
            assert!(!cluster.run_within(3 * SECOND, is_ready), "it serves a size that has gone back");
            assert_eq!(cluster.volume.awaited_chunks(), [0; 0]);

            cluster.machines[leader.unwrap()].gets_node_spec = true;
            cluster.give_node_spec();
            cluster.volume.set_layout(cluster.layout()).unwrap();
            cluster.write([MIN_CHUNK_BYTES / PAGE]);
            cluster.read_back();
        }
    });
}
