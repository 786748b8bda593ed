//! The data that the kernel may hold for a mount.

use crate::Mount;
use crate::harness::{Cluster, wait_until};

/// Bug 880.
#[test]
fn the_limit_on_dirty_data_follows_the_volume_to_a_smaller_node() {
    let cluster = Cluster::with_capacities(&[8192, 8192, 8192, 1024]);
    cluster.run("node drain 4");
    cluster.run("volume create db --size 256M --chunk-size 64M");
    let mount = Mount::start(&cluster, "--format");
    let device = mount.device();
    let limit_mib = || device.read("bdi/max_bytes").parse::<u64>().unwrap() >> 20;
    assert!(limit_mib() > 64);
    cluster.run("node resume 4");
    cluster.run("node drain 1");
    wait_until("the limit is half of the new node's reserve", || limit_mib() < 24);
}
