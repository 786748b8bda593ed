//! A resync leaves holes where the other replicas hold written zeroes. That must not cost any of them space later.

use bytes::Bytes;
use parvol_client::Request;
use parvol_types::limits::KIB;

use crate::cluster::{Cluster, PAGE};
use crate::full_and_failed::{answers, group, idle};
use crate::snapshots::{check_on_the_third, data_bytes, take, with_short_log};

const PAGES: u64 = 256;

/// Every page has zeroes in these bytes. Machine 1 got them by a resync, and leads.
fn under_a_leader_with_holes(zeroes: std::ops::Range<u64>) -> Cluster {
    let mut cluster = with_short_log(1 << 30);
    let data = Bytes::from_iter((0..PAGE).map(|at| u8::from(!zeroes.contains(&at))));
    cluster.kill(1);
    for offset in (0..PAGES).map(|page| page * PAGE) {
        cluster.pages.insert(offset, data.clone());
        answers(&mut cluster, Request::Write { offset, data: data.clone() }, "a write");
    }
    cluster.boot(1);
    cluster.settle();
    lead(&mut cluster, 1);
    cluster
}

fn lead(cluster: &mut Cluster, at: usize) {
    cluster.prefer_leader(0, at);
    cluster.run_until(|cluster| group(cluster, at, 0).is_serving());
}

/// Machine 2 misses a change, and enough writes elsewhere to need a resync.
fn resync_the_third_after(cluster: &mut Cluster, change: impl FnOnce(&mut Cluster)) {
    idle(cluster, 2);
    cluster.kill(2);
    change(cluster);
    cluster.write([4 * PAGES; 64]);
    idle(cluster, 2);
    cluster.boot(2);
    idle(cluster, 10);
    assert_eq!(group(cluster, 2, 0).blocks_through(), group(cluster, 0, 0).blocks_through());
}

/// Bug 1701.
#[test]
fn resyncs_from_two_leaders_do_not_store_a_snapshots_data_again() {
    for zeroes in [4 * KIB..8 * KIB, KIB..6 * KIB, 0..512, PAGE - 512..PAGE] {
        let mut cluster = under_a_leader_with_holes(zeroes.clone());
        let snapshot = take(&mut cluster, 1);
        for leader in [1, 0] {
            lead(&mut cluster, leader);
            // A trim's stamp has its whole MiB sent.
            resync_the_third_after(&mut cluster, |cluster| {
                (leader as u64..PAGES).step_by(64).for_each(|page| cluster.trim(page..page + 1))
            });
        }
        assert!(data_bytes(&cluster, 2) <= data_bytes(&cluster, 0), "with zeroes in {zeroes:?}");
        check_on_the_third(&mut cluster, &[snapshot]);
    }
}

/// Bug 1702.
#[test]
#[should_panic(expected = "it keeps the trimmed zeroes")]
fn known_issue_a_follower_that_misses_a_trim_of_written_zeroes_keeps_their_space() {
    let mut cluster = under_a_leader_with_holes(0..PAGE);
    resync_the_third_after(&mut cluster, |cluster| cluster.trim(0..PAGES));
    assert_eq!(data_bytes(&cluster, 0), PAGE);
    assert_eq!(data_bytes(&cluster, 2), PAGE, "it keeps the trimmed zeroes");
}
