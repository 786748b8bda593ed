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

/// Bug 2383.
#[test]
fn a_node_that_reaches_no_manager_learns_the_level_from_its_peers() {
    under_seeds(|| {
        for is_down in [true, false] {
            let mut cluster = Cluster::start_at(Level::OLDEST, 1, |_| {});
            cluster.write(0..8);
            cluster.machines[2].gets_node_spec = false;
            if is_down {
                cluster.kill(2);
            }
            cluster.upgrade();
            cluster.write(4..12);
            cluster.has_manager = false;
            if is_down {
                cluster.boot(2);
            }
            cluster.run_until(|cluster| cluster.report(2).level == Level::NEWEST);
            cluster.check();
            cluster.kill(0);
            cluster.write(8..16);
            cluster.read_back();
        }
    });
}
