//! A full follower must neither slow its chunks nor use up the headroom that the next failure needs.

use std::time::Duration;

use parvol_client::{Reply, Request};
use parvol_types::Range;
use parvol_types::limits::{KIB, MIB};

use crate::SECOND;
use crate::cluster::{Cluster, PAGE};
use crate::space::pages;

/// Makes 2,000 writes, 32 at a time, and returns the virtual time that they took.
fn time_writes(cluster: &mut Cluster, write: impl Fn(u64) -> Request) -> Duration {
    let start = cluster.world.now();
    (0..32).for_each(|n| cluster.submit(write(n)));
    for n in 32..2032 {
        assert_eq!(cluster.reply_within(60 * SECOND), Some(Reply::Done));
        if n < 2000 {
            cluster.submit(write(n));
        }
    }
    cluster.world.now() - start
}

fn spare_kib(cluster: &Cluster, at: usize) -> u64 {
    cluster.node(at).spare_bytes() / KIB
}

fn overwrite(n: u64) -> Request {
    Request::Write { offset: n * 7 % 500 * PAGE, data: vec![1; PAGE as usize].into() }
}

#[test]
fn a_follower_with_a_little_room_slows_writes_no_more_than_a_full_one() {
    let mut cluster = Cluster::with_capacities(1, [256, 256, 32]);
    cluster.write(0..28160 * KIB / PAGE);
    cluster.run_within(3 * SECOND, |_| false);
    let took = time_writes(&mut cluster, overwrite);
    assert!(took < SECOND, "2,000 overwrites took {took:?}; beside a wholly full follower they take 70 ms");
}

#[test]
fn writes_in_flight_on_many_chunks_fit_the_full_follower() {
    let mut cluster = Cluster::with_capacities(8, [256, 256, 32]);
    cluster.write(pages(0..40));
    (1..8).for_each(|chunk| cluster.write(pages(chunk * 64..chunk * 64 + 1)));
    cluster.run_within(2 * SECOND, |_| false);
    cluster.machines[1].is_paused = true;
    for n in 0..512 {
        cluster.submit(Request::Write {
            offset: (n % 8 * 64 + 50) * MIB + n / 8 * PAGE,
            data: vec![1; PAGE as usize].into(),
        });
    }
    cluster.run_within(SECOND, |_| false);
    cluster.kill(1);
    cluster.take_over();
    cluster.submit(Request::Zero(Range::new(0, 64 * MIB)));
    assert!(cluster.reply_within(60 * SECOND).is_some());
}

#[test]
fn headroom_returns_once_the_absent_replica_is_back() {
    let mut cluster = Cluster::with_capacities(2, [256, 256, 48]);
    cluster.write(pages(0..56));
    cluster.write(pages(64..65));
    cluster.run_within(SECOND, |_| false);
    let second =
        |n: u64| Request::Write { offset: 64 * MIB + n % 64 * PAGE, data: vec![1; PAGE as usize].into() };
    time_writes(&mut cluster, second);
    let before = spare_kib(&cluster, 2);
    cluster.kill(1);
    for _ in 0..20000 {
        cluster.submit(Request::Zero(Range::new(60 * MIB, PAGE)));
        if cluster.reply_within(2 * SECOND).is_none() {
            break;
        }
    }
    cluster.boot(1);
    cluster.reply_within(10 * SECOND).unwrap();
    cluster.run_within(30 * SECOND, |_| false);
    time_writes(&mut cluster, second);
    assert!(spare_kib(&cluster, 2) > before / 2);
    // Another node fails much later, with one page in flight on the other chunk.
    cluster.submit(second(0));
    cluster.reply_within(SECOND).unwrap();
    cluster.kill(0);
    cluster.submit(Request::Read(Range::new(64 * MIB, PAGE)));
    assert!(cluster.reply_within(60 * SECOND).is_some());
}

#[test]
fn one_damaged_page_does_not_stall_the_other_pages_beside_a_full_and_a_failed_replica() {
    let mut cluster = Cluster::with_capacities(1, [256, 256, 32]);
    cluster.write(pages(0..40));
    cluster.run_within(2 * SECOND, |_| false);
    // The first pages are those that the next copy sends first.
    cluster.write(0..8);
    cluster.run_within(2 * SECOND, |_| false);
    cluster.damage(1, 3);
    cluster.kill(0);
    cluster.submit(Request::Read(Range::new(20 * MIB, PAGE)));
    assert!(cluster.reply_within(60 * SECOND).is_some());
}

/// At this rate the chunk's 64 MiB take as long as 10 GiB take at the default.
#[test]
fn a_failover_beside_a_full_follower_does_not_wait_for_blocks_to_be_copied_again() {
    let mut cluster = Cluster::with_capacities(1, [256, 256, 64]);
    cluster.write(pages(0..64));
    cluster.write(pages(0..64));
    cluster.run_within(10 * SECOND, |_| false);
    assert!(cluster.report(2).full);
    cluster.config.copy_bytes_per_second = 128 * MIB / 160;
    cluster.kill(1);
    cluster.boot(1);
    cluster.run_within(10 * SECOND, |_| false);
    let (start, sent) = (cluster.world.now(), cluster.counters(1).copy_bytes);
    cluster.kill(0);
    cluster.submit(Request::Read(Range::new(0, PAGE)));
    assert!(cluster.reply_within(600 * SECOND).is_some());
    let (took, sent_mib) = (cluster.world.now() - start, (cluster.counters(1).copy_bytes - sent) / MIB);
    assert!(took < 5 * SECOND, "the read took {took:?}, while {sent_mib} MiB were copied");
}

/// No node ever fails.
#[test]
fn a_trim_of_everything_works_after_short_trims_beside_two_full_followers() {
    let mut stalled = Vec::new();
    for (capacities, depth) in
        [[256, 16, 8], [256, 8, 16], [256, 32, 16], [256, 16, 32], [256, 64, 48], [256, 48, 64]]
            .into_iter()
            .flat_map(|it| [(it, 1), (it, 32), (it, 128)])
    {
        let mut cluster = Cluster::with_capacities(1, capacities);
        let mut written = 0;
        while written < 64 * MIB {
            cluster.submit(Request::Write { offset: written, data: vec![1; PAGE as usize].into() });
            if cluster.reply_within(5 * SECOND).is_none() {
                break;
            }
            written += PAGE;
        }
        cluster.take_over();
        let mut offsets = (0..written / 1024).map(|n| n * 7919 % (written / 1024) * 1024).take(20000);
        offsets.by_ref().take(depth).for_each(|at| cluster.submit(Request::Zero(Range::new(at, 512))));
        while cluster.reply_within(10 * SECOND).is_some() {
            offsets.next().inspect(|&at| cluster.submit(Request::Zero(Range::new(at, 512))));
        }
        cluster.take_over();
        cluster.submit(Request::Zero(Range::new(0, 64 * MIB)));
        let works = cluster.reply_within(60 * SECOND).is_some();
        stalled.extend((!works).then_some((capacities, depth)));
    }
    assert_eq!(stalled, []);
}

/// The leader keeps few entries here, as one does that is itself short of room.
#[test]
fn a_log_only_replica_keeps_its_log_across_elections() {
    for elections in [0, 10] {
        let mut cluster = Cluster::tuned(1, [256, 256, 32], |config| config.group.retain_entries = 8);
        cluster.write(pages(0..40));
        cluster.run_within(2 * SECOND, |_| false);
        cluster.kill(1);
        for round in 0..10 {
            (0..4).for_each(|_| cluster.trim(pages(60..61)));
            if round < elections {
                cluster.kill(0);
                cluster.boot(0);
                cluster.trim(pages(60..61));
                cluster.run_within(SECOND, |_| false);
            }
        }
        cluster.kill(0);
        cluster.boot(1);
        cluster.submit(Request::Read(Range::new(0, PAGE)));
        assert!(cluster.reply_within(60 * SECOND).is_some(), "after {elections} elections");
    }
}
