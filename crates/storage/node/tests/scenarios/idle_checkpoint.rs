//! Followers learn of the last commits although no further entry comes to tell them.

use std::time::Duration;

use parvol_client::Verifier;

use crate::cluster::Cluster;

#[test]
fn regular_reads_do_not_keep_followers_from_applying_the_last_writes() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.settle();
    cluster.write([0]);
    let mut verifier = Verifier::new(cluster.layout()).unwrap();
    let mut net = cluster.world.host([10, 0, 1, 2]).start();
    while !cluster.run_within(Duration::from_millis(100), |cluster| {
        verifier.step(cluster.world.now(), &mut net);
        verifier.is_done()
    }) {
        cluster.read_back();
    }
    assert_eq!(verifier.findings(), []);
}
