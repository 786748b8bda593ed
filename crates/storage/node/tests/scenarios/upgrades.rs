//! A cluster that is raised from the level of the last release (C20).

use parvol_types::version::Level;

use crate::cluster::Cluster;
use crate::seeds::under_seeds;

#[test]
fn a_follower_that_was_down_during_the_upgrade_catches_up() {
    under_seeds(|| {
        let mut cluster = Cluster::start_at(Level::OLDEST, 1, |_| {});
        cluster.write(0..8);
        cluster.kill(2);
        cluster.write(4..12);
        cluster.upgrade();
        cluster.write(8..16);
        cluster.boot(2);
        cluster.check();
    });
}
