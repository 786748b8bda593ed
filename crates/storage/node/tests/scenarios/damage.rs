//! Damage to one part of a node holds up nothing else (C10).

use parvol_client::{Reply, Request};
use parvol_io::virt::Failure;
use parvol_store::{Options, Store};
use parvol_types::limits::MIN_CHUNK_BYTES;
use parvol_types::{ChunkId, NodeId, Range, VolumeId};

use crate::cluster::{Cluster, PAGE};
use crate::{SECOND, first_page_of_each};

/// Whether a chunk serves with a follower that needs a resync, of a MiB in which the leader has a damaged page.
fn serves_after_damage_beside_a_trim(is_page_cut: bool) -> bool {
    let mut cluster = Cluster::start(1, |config| config.group.retain_entries = 16);
    cluster.write(0..10);
    if is_page_cut {
        cluster.submit(Request::Write { offset: 4 * PAGE - 512, data: vec![1; 512].into() });
        assert_eq!(cluster.reply_within(SECOND), Some(Reply::Done));
    }
    cluster.run_within(5 * SECOND, |_| false);
    cluster.kill(1);
    cluster.trim(8..9);
    cluster.write(1000..1200);
    cluster.run_within(20 * SECOND, |_| false);
    cluster.damage(0, 3);
    cluster.kill(2);
    cluster.boot_trusted(1);
    cluster.submit(Request::Read(Range::new(3 * PAGE, 512)));
    let reply = cluster.reply_within(30 * SECOND);
    reply.inspect(|reply| assert!(*reply == Reply::Data(cluster.page(3).slice(..512)))).is_some()
}

/// Bug 864.
#[test]
fn a_follower_that_is_behind_repairs_a_page_that_has_not_changed() {
    assert!(serves_after_damage_beside_a_trim(false));
}

/// Bug 1324.
#[test]
fn a_follower_that_is_behind_repairs_a_leader_whose_index_has_no_cache() {
    let mut cluster = Cluster::start(1, |config| config.group.retain_entries = 16);
    cluster.kill(0);
    cluster.machines[0].index_memory_bytes = 0;
    cluster.boot(0);
    cluster.settle();
    let damaged = || (0..10).map(|leaf| leaf * 256);
    cluster.write(damaged().flat_map(|page| [page, page + 8]));
    cluster.run_within(5 * SECOND, |_| false);
    cluster.kill(1);
    damaged().for_each(|page| cluster.trim(page + 8..page + 9));
    cluster.write(3000..3200);
    cluster.run_within(20 * SECOND, |_| false);
    damaged().for_each(|page| cluster.damage(0, page));
    cluster.kill(2);
    cluster.boot_trusted(1);
    cluster.submit(Request::Write { offset: 4000 * PAGE, data: vec![1; 512].into() });
    assert_eq!(cluster.reply_within(30 * SECOND), Some(Reply::Done));
    cluster.read_back();
}

/// Bug 732.
#[test]
#[should_panic(expected = "the chunk stalls")]
fn known_issue_a_follower_that_is_behind_cannot_repair_a_partly_overwritten_page() {
    assert!(serves_after_damage_beside_a_trim(true), "the chunk stalls");
}

#[test]
fn a_follower_that_is_behind_never_repairs_a_page_with_its_older_bytes() {
    let mut cluster = Cluster::start(1, |config| config.group.retain_entries = 16);
    cluster.write(0..10);
    cluster.run_within(5 * SECOND, |_| false);
    cluster.kill(1);
    cluster.write([3].into_iter().chain(1000..1200));
    cluster.run_within(20 * SECOND, |_| false);
    cluster.damage(0, 3);
    cluster.kill(2);
    cluster.boot_trusted(1);
    cluster.submit(Request::Read(Range::new(3 * PAGE, PAGE)));
    assert!(cluster.reply_within(20 * SECOND).is_none());
    cluster.boot(2);
    assert!(cluster.reply_within(30 * SECOND) == Some(Reply::Data(cluster.page(3))));
}

/// Bug 730.
#[test]
fn a_node_runs_without_a_replica_whose_state_makes_no_sense_and_keeps_its_data() {
    const BAD: ChunkId = ChunkId { volume: VolumeId(1), index: 0 };
    let mut cluster = Cluster::start(2, |_| {});
    cluster.write(first_page_of_each(2));
    let stop_and_open = |cluster: &mut Cluster| {
        cluster.run_within(5 * SECOND, |_| false);
        cluster.kill(2);
        let options = Options { node: NodeId(3), ..Options::new(cluster.machines[2].capacity_bytes, 0) };
        Store::open(cluster.machines[2].drive.open(), options).unwrap().0
    };
    let mut store = stop_and_open(&mut cluster);
    store.save(BAD, "\x04nonsense".into(), true);
    store.stop().unwrap();

    cluster.boot(2);
    cluster.run_until(|cluster| cluster.report(2).replicas.iter().map(|it| it.untrusted).eq([false]));
    cluster.take_over();
    cluster.write(first_page_of_each(2));
    cluster.read_back();
    cluster.kill(1);
    cluster.write([MIN_CHUNK_BYTES / PAGE]);

    let store = stop_and_open(&mut cluster);
    assert!(store.contents(BAD).unwrap().state == "\x04nonsense" && store.data_bytes(BAD) == PAGE);
}

/// Bug 1320. Only machine 1 is left with the last entries, and it cannot read them when the election asks.
#[test]
fn a_chunk_elects_a_leader_once_a_disk_reads_its_entries_again() {
    let mut cluster = Cluster::start(1, |_| {});
    cluster.write(0..1);
    cluster.machines[0].host.cut_to(&cluster.machines[2].host);
    cluster.write(1..20);
    cluster.run_within(SECOND / 10, |_| false);
    cluster.machines[1].drive.fail(Failure::Reads);
    cluster.cut_power(0);
    cluster.submit(Request::Read(Range::new(3 * PAGE, PAGE)));
    assert!(cluster.reply_within(5 * SECOND).is_none() && cluster.counters(1).damage_found > 0);
    cluster.machines[1].drive.heal();
    assert!(cluster.reply_within(10 * SECOND) == Some(Reply::Data(cluster.page(3))));
    cluster.write(20..21);
    cluster.read_back();
}
