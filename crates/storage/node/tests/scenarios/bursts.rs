//! Writes that are all in flight at once are answered without a timeout, although nothing follows them.
//! Catching a follower up makes no such burst.

use std::time::Duration;

use parvol_client::{Reply, Request};
use parvol_types::limits::MIB;

use crate::cluster::{Cluster, PAGE};

/// Bug 360. With one follower dead and little retention, the leader must release what the other has yet to apply.
#[test]
fn a_checkpoint_during_a_burst_holds_up_none_of_its_writes() {
    const WRITES: u64 = 600;
    const BYTES: usize = 16 << 10;
    for has_lost_follower in [false, true] {
        let mut cluster = Cluster::start(1, |config| {
            if has_lost_follower {
                config.group.retain_entries = 16;
            }
        });
        if has_lost_follower {
            cluster.kill(2);
        }
        cluster.write(0..64);
        cluster.limit_disks([100; 3]);
        for at in 0..WRITES {
            cluster.submit(Request::Write { offset: at * BYTES as u64, data: vec![1; BYTES].into() });
        }
        for at in 0..WRITES {
            let reply = cluster.reply_within(Duration::from_millis(30));
            assert_eq!(reply, Some(Reply::Done), "write {at}, with a lost follower: {has_lost_follower}");
        }
    }
}

/// Bug 541.
#[test]
fn what_a_returning_follower_has_missed_is_read_a_little_in_each_step() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.kill(2);
    cluster.write(0..12 * MIB / PAGE);
    cluster.boot(2);
    let read_bytes = |cluster: &Cluster| cluster.machines[0].drive.counts().read_bytes;
    cluster.machines[0].drive.hang_reads(true);
    cluster.run_until(|cluster| cluster.machines[0].drive.reading_bytes() > 0);
    assert!(cluster.machines[0].drive.reading_bytes() < 2 * MIB);
    cluster.machines[0].drive.hang_reads(false);
    cluster.settle();
    assert!(read_bytes(&cluster) >= 12 * MIB);
    cluster.check();
}
