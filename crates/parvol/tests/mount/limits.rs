//! A mount keeps to its volume's limits. A busy machine only slows it, so no lower bound on the rate is asserted.

use std::time::{Duration, Instant};

use crate::{Mount, cluster};

#[test]
fn a_mount_keeps_to_its_limit_after_its_gateway_is_replaced() {
    let cluster = cluster();
    let mount = Mount::start(&cluster, "--format");
    cluster.run("volume set db --bandwidth 4M");
    mount.kill_gateway();
    mount.save("first", b"the next gateway serves").unwrap();

    let (start, data) = (Instant::now(), vec![7; 10 << 20]);
    mount.save("large", &data).unwrap();
    assert!(start.elapsed() >= Duration::from_secs(2));
    assert!(mount.load("large") == data);
}
