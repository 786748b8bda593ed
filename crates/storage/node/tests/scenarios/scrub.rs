//! The scrub reaches every chunk of a node that is interrupted more often than a pass takes (C10).

use std::time::Duration;

use parvol_types::limits::REPAIR_PIECE_BYTES;

use crate::cluster::Cluster;
use crate::{SECOND, first_page_of_each};

const CHUNKS: u64 = 8;

/// How often node 2 is interrupted, once in 150 s, before its scrub repairs the last chunk. A pass takes 400 s.
fn interruptions_until_repair(scrub_pause: Duration, interrupt: fn(&mut Cluster)) -> Option<usize> {
    let mut cluster = Cluster::start(CHUNKS as u32, |config| {
        config.scrub_pause = scrub_pause;
        config.scrub_bytes_per_second = REPAIR_PIECE_BYTES / 50;
    });
    cluster.write(first_page_of_each(CHUNKS));
    cluster.run_within(5 * SECOND, |_| false);
    cluster.damage(2, first_page_of_each(CHUNKS).last().unwrap());
    (0..8).position(|_| {
        let is_repaired = cluster.run_within(150 * SECOND, |cluster| cluster.counters(2).damage_repaired > 0);
        interrupt(&mut cluster);
        is_repaired
    })
}

fn restart(cluster: &mut Cluster) {
    cluster.cut_power(2);
    cluster.boot(2);
}

#[test]
fn a_pass_of_the_scrub_goes_on_after_a_restart() {
    assert_eq!(interruptions_until_repair(10 * SECOND, restart), Some(2));
}

#[test]
fn the_scrubs_rest_goes_on_after_a_restart() {
    assert_eq!(interruptions_until_repair(300 * SECOND, restart), Some(4));
}

#[test]
fn a_pass_of_the_scrub_goes_on_after_the_node_has_reopened_its_replicas() {
    let hold_up = |cluster: &mut Cluster| {
        let trust = cluster.report(2).trust;
        cluster.machines[2].is_paused = true;
        cluster.run_within(10 * SECOND, |_| false);
        cluster.machines[2].is_paused = false;
        cluster.run_until(|cluster| cluster.report(2).trust != trust);
    };
    assert_eq!(interruptions_until_repair(10 * SECOND, hold_up), Some(2));
}
