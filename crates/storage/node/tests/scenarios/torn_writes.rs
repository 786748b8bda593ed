//! Everything loses power under load, one node stays away, and the other two get a plain trust (C1, C9).
//!
//! With `--no-capture` it prints how many cuts need a person. `POWER_CUTS` sets their number.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_client::{Reply, Request};
use parvol_types::Range;
use parvol_types::limits::KIB;
use parvol_types::trust::OperatorsWord;

use crate::SECOND;
use crate::cluster::Cluster;

struct Load {
    bytes: u64,
    in_flight: usize,
    /// After each answer.
    pause: Duration,
}

fn data(nth: u64, bytes: u64) -> bytes::Bytes {
    vec![nth as u8 | 1; bytes as usize].into()
}

/// Gives the writes that were acknowledged.
fn write_for(cluster: &mut Cluster, time: Duration, load: &Load) -> Vec<u64> {
    let (mut pending, mut acknowledged, end) = (BTreeMap::new(), Vec::new(), cluster.world.now() + time);
    while cluster.world.now() < end {
        while pending.len() < load.in_flight {
            let (nth, now) = ((pending.len() + acknowledged.len()) as u64, cluster.gateway_clock());
            let write = Request::Write { offset: nth * load.bytes, data: data(nth, load.bytes) };
            pending.insert(cluster.volume.submit(now, write).unwrap(), nth);
            cluster.volume.step(now, &mut cluster.net);
        }
        cluster.run_within(end - cluster.world.now(), |cluster| {
            let done = cluster.volume.poll().inspect(|it| assert_eq!(it.result, Ok(Reply::Done)));
            done.inspect(|it| acknowledged.extend(pending.remove(&it.id))).is_some()
        });
        cluster.run_within(load.pause.min(end - cluster.world.now()), |_| false);
    }
    acknowledged
}

/// Gives whether the chunk waited for `--accept-loss`, and whether the third node then returned with writes to drop.
fn cut_power(load: &Load, nth: u32, end: fn(&mut Cluster, usize)) -> [bool; 2] {
    let mut cluster = Cluster::start(1, |_| {});
    let time = Duration::from_micros(5000 + u64::from(nth) * 7919 % 20_000);
    let acknowledged = write_for(&mut cluster, time, load);
    (0..3).for_each(|at| end(&mut cluster, at));
    cluster.gateway().lose_power();
    let survivors = [1, 2].map(|it| (nth as usize + it) % 3);
    survivors.into_iter().for_each(|at| cluster.boot_trusted(at));
    cluster.take_over();
    cluster.submit(Request::Read(Range::new(0, load.bytes)));
    let waits = cluster.reply_within(6 * SECOND).is_none();
    let has_mark = survivors.iter().any(|&at| cluster.report(at).replicas[0].marks.may_have_forgotten);
    assert_eq!(waits, has_mark, "cut {nth}: exactly a dropped write makes the chunk wait");
    if waits {
        survivors.into_iter().for_each(|at| cluster.say(at, OperatorsWord::AcceptLoss));
        assert!(cluster.reply_within(6 * SECOND).is_some(), "cut {nth}");
    }
    cluster.pages.extend(acknowledged.iter().map(|&it| (it * load.bytes, data(it, load.bytes))));
    for (offset, data) in std::mem::take(&mut cluster.pages) {
        cluster.submit(Request::Read(Range::new(offset, load.bytes)));
        assert!(
            cluster.reply_within(SECOND) == Some(Reply::Data(data)),
            "cut {nth} lost the write at {offset}"
        );
    }
    let third = nth as usize % 3;
    cluster.boot(third);
    cluster.run_until(|cluster| !cluster.report(third).replicas[0].untrusted);
    [waits, cluster.report(third).replicas[0].marks.has_dropped_writes]
}

#[test]
fn a_power_cut_loses_nothing_and_needs_a_person_only_where_a_write_was_torn() {
    count(Cluster::cut_power);
}

/// A virtual drive tears a killed process's writes too, which a kernel does not.
#[test]
fn so_it_is_when_every_process_is_killed() {
    count(Cluster::kill);
}

fn count(end: fn(&mut Cluster, usize)) {
    let cuts = std::env::var("POWER_CUTS").map_or(12, |it| it.parse().unwrap());
    let loads = [(4, 1, 10), (4, 1, 1), (4, 1, 0), (16, 32, 0)];
    let waits = loads.map(|(kib, in_flight, millis)| {
        let load = Load { bytes: kib * KIB, in_flight, pause: Duration::from_millis(millis) };
        let outcomes = Vec::from_iter((0..cuts).map(|nth| cut_power(&load, nth, end)));
        let [waits, drops] = [0, 1].map(|at| outcomes.iter().filter(|it| it[at]).count());
        println!(
            "{kib} KiB, {in_flight} in flight, pauses of {millis} ms: {waits} of {cuts} cuts need a person, and \
             after {drops} the third node drops writes"
        );
        waits
    });
    assert!(waits[0] < cuts as usize && waits.iter().any(|&it| it > 0), "one outcome was never reached");
}
