//! A follower without room compares a resync's pieces with its own bytes (bug 356).

use parvol_client::Request;
use parvol_types::Range;
use parvol_types::limits::{MIB, SECTOR_BYTES};

use crate::cluster::Cluster;
use crate::full_and_failed::{answers, group, idle};

const FULL: usize = 2;
const RETAINED_ENTRIES: u64 = 64;

/// The follower holds two pages. It misses `change` and then more trims of the second than the log keeps, and returns
/// without spare room. Their stamp covers the whole MiB, so the resync offers it the first page too.
fn after_missing(change: impl FnOnce(&mut Cluster)) -> Cluster {
    let mut cluster =
        Cluster::tuned(1, [256, 256, 32], |config| config.group.retain_entries = RETAINED_ENTRIES);
    cluster.write(0..2);
    idle(&mut cluster, 2);
    cluster.trim(2..3);
    idle(&mut cluster, 2);
    let spare_bytes = cluster.node(FULL).spare_bytes();
    cluster.kill(FULL);
    change(&mut cluster);
    (0..4 * RETAINED_ENTRIES).for_each(|_| cluster.trim(1..2));
    idle(&mut cluster, 2);

    // Writes never take the spare room. The reserve does, and is eight times this allowance.
    let usual = cluster.config;
    cluster.config.replica_metadata_bytes += (spare_bytes + MIB / 4) / 8;
    cluster.boot(FULL);
    cluster.config = usual;
    idle(&mut cluster, 20);
    assert_eq!(cluster.node(FULL).spare_bytes(), 0);
    assert!(cluster.counters(0).copy_bytes > 0, "the follower was offered no data");
    cluster
}

fn has_every_block(cluster: &Cluster) -> bool {
    group(cluster, FULL, 0).blocks_through() == group(cluster, 0, 0).blocks_through()
}

#[test]
fn a_full_follower_whose_bytes_are_equal_ends_its_resync_without_room() {
    let mut cluster = after_missing(|_| {});
    assert!(has_every_block(&cluster), "the resync never ended");
    cluster.check();
}

#[test]
fn a_full_follower_whose_bytes_differ_stays_behind_until_it_has_room() {
    // A short trim is no write, so the leader still sends hashes. It needs room, so the follower keeps the old sector.
    let mut cluster = after_missing(|cluster| {
        let sector = Range::new(SECTOR_BYTES, SECTOR_BYTES);
        answers(cluster, Request::Zero(sector), "the short trim");
        let mut page = cluster.page(0).to_vec();
        page[sector.offset as usize..sector.end() as usize].fill(0);
        cluster.pages.insert(0, page.into());
    });
    assert_eq!(cluster.counters(0).copies, 0, "the resync ended although the bytes differ");
    assert!(!has_every_block(&cluster) && !cluster.is_whole());

    cluster.kill(FULL);
    cluster.boot(FULL);
    cluster.check();
}
