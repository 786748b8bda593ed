//! Rates, forecasts and events, from glances whose truth is known.

mod world;

use std::time::Duration;

use parvol_api::{GatewayReport, Obstacle, Overview, Repair};
use parvol_manager::cluster::Backlog;
use parvol_manager::metrics::Page;
use parvol_manager::monitor::Monitor;
use parvol_types::limits::{GIB, HISTOGRAM_BUCKETS, HISTORY_SECONDS, MIB, RECENT_EVENTS};
use parvol_types::meters::VolumeMeters;
use parvol_types::{Epoch, Histogram, NodeId, VolumeId};
use world::World;

const SECOND: Duration = Duration::from_secs(1);

fn look(world: &mut World, monitor: &mut Monitor) -> Overview {
    world.pass(SECOND);
    let (cluster, now) = (&world.cluster, world.now);
    let mut status = cluster.status(now, String::new());
    monitor.observe(now, now.nanos / 1_000_000, cluster.cluster_summary(now), &status);
    monitor.annotate(now, cluster.backlog(now), &mut status);
    monitor.overview(status, cluster.node_views(now), cluster.volume_summaries(now))
}

fn write(meters: &mut VolumeMeters, count: u64, millis: u64) {
    (0..count).for_each(|_| meters.writes.record(Duration::from_millis(millis)));
    meters.write_bytes += count * 4096;
}

#[test]
fn rates_go_by_the_reporters_clock_and_a_quantile_is_of_all_requests() {
    let (mut world, mut monitor) = (World::new(3), Monitor::default());
    world.create("fast", 1).unwrap();
    world.create("slow", 1).unwrap();
    let ids: Vec<VolumeId> = world.cluster.cluster_summary(world.now).volumes.into_keys().collect();
    let first = GatewayReport { epoch: Epoch::new(1), uptime: SECOND, ..GatewayReport::default() };
    for (&id, (count, millis)) in ids.iter().zip([(2000, 1), (10, 500)]) {
        let mut report = first.clone();
        write(&mut report.meters, 777, 9000);
        monitor.hear(world.now, id, report.clone());
        write(&mut report.meters, count, millis);
        monitor.hear(world.now, id, GatewayReport { uptime: 3 * SECOND, ..report });
    }
    let writes = look(&mut world, &mut monitor).history[0].writes;
    assert_eq!((writes.per_second, writes.bytes_per_second), (1005, 1005 * 4096));
    assert!((900..1250).contains(&writes.p99_micros.unwrap()), "{writes:?}");

    // One has a new owner, whose totals start again, and then both fall silent.
    monitor.hear(world.now, ids[0], GatewayReport { epoch: Epoch::new(2), uptime: 9 * SECOND, ..first });
    assert_eq!(look(&mut world, &mut monitor).history[1].writes.per_second, 5);
    world.pass(4 * SECOND);
    assert_eq!(look(&mut world, &mut monitor).history[2].writes, Default::default());
}

/// Ten replicas of 1 GiB wait, and two are being copied.
struct Copying {
    world: World,
    monitor: Monitor,
    backlog: Backlog,
    sent: u64,
}

impl Copying {
    fn new() -> Self {
        let backlog = Backlog { replicas: 12, unbegun: 10, replica_bytes: GIB, ..Backlog::default() };
        Self { world: World::new(3), monitor: Monitor::default(), backlog, sent: 0 }
    }

    /// `left` gives what the two copies have left, from all that has been sent.
    fn after(&mut self, seconds: u64, bytes_per_second: u64, left: impl Fn(u64) -> u64) -> Repair {
        let Self { world, monitor, backlog, sent } = self;
        let mut status = world.status();
        for _ in 0..seconds {
            world.pass(SECOND);
            *sent += bytes_per_second;
            let mut cluster_summary = world.cluster.cluster_summary(world.now);
            let report = cluster_summary.nodes.get_mut(&NodeId(1)).unwrap().1.as_mut().unwrap();
            (report.counters.copy_bytes, report.meters.uptime) = (*sent, world.now - Default::default());
            (cluster_summary.backlog, status.copy_bytes_left) = (*backlog, left(*sent));
            monitor.observe(world.now, 0, cluster_summary, &status);
        }
        monitor.annotate(world.now, *backlog, &mut status);
        status.repair.unwrap()
    }
}

#[test]
fn the_forecast_counts_replicas_that_wait_and_is_withdrawn_when_copies_stop() {
    let (mut copying, left) = (Copying::new(), |sent| 6 * GIB - sent);
    assert_eq!(copying.after(3, 0, left).seconds_left, None);
    assert_eq!(copying.after(5, 128 * MIB, left).seconds_left, Some(16 * 8 - 5));
    assert_eq!(copying.after(40, 64 * MIB, left).seconds_left, Some(16 * 16 - 10 - 40));
    let stopped = copying.after(15, 0, left);
    assert_eq!((stopped.seconds_left, stopped.blocked), (None, Some(Obstacle::NoProgress)));
}

#[test]
fn copies_that_keep_starting_again_have_no_forecast_until_one_ends() {
    let (mut copying, left) = (Copying::new(), |sent| 2 * GIB - sent % GIB);
    assert!(copying.after(6, 128 * MIB, left).seconds_left.is_some());
    let repeating = copying.after(60, 128 * MIB, left);
    assert_eq!((repeating.seconds_left, repeating.blocked), (None, Some(Obstacle::NoProgress)));
    (copying.backlog.replicas, copying.backlog.moved) = (11, 1);
    assert!(copying.after(1, 128 * MIB, left).seconds_left.is_some());

    copying.backlog.blocked = Some(Obstacle::NoRoom);
    let blocked = copying.after(1, 128 * MIB, left);
    assert_eq!((blocked.seconds_left, blocked.blocked), (None, Some(Obstacle::NoRoom)));
}

#[test]
fn a_failure_and_its_repair_are_told_in_a_few_sentences_and_memory_is_bounded() {
    let (mut world, mut monitor) = (World::in_racks(4, 6), Monitor::default());
    world.create("db", 48).unwrap();
    look(&mut world, &mut monitor);
    (1..=6).for_each(|id| world.node(id).up = false);
    world.copying = false;
    let waiting = (0..70).map(|_| look(&mut world, &mut monitor)).last().unwrap().status.repair.unwrap();
    assert_eq!((waiting.replicas_done, waiting.replicas_left, waiting.seconds_left), (0, 36, None));
    world.copying = true;
    let events = (0..10).map(|_| look(&mut world, &mut monitor)).last().unwrap().events;
    let story: Vec<_> = events.iter().rev().map(|event| event.text.as_str()).collect();
    assert!(story.len() < 8 && story.contains(&"Nodes 1, 2, 3 and 3 more went down."), "{story:?}");
    assert!(story.iter().any(|text| text.starts_with("Placed 36 replicas anew in ")), "{story:?}");

    let flap = |second: usize| {
        world.node(1).up = second.is_multiple_of(6);
        look(&mut world, &mut monitor)
    };
    let last = (0..2 * HISTORY_SECONDS).map(flap).last().unwrap();
    assert_eq!((last.history.len(), last.events.len()), (HISTORY_SECONDS, RECENT_EVENTS));
}

#[test]
fn a_gateway_that_lies_overflows_nothing() {
    let histogram = |buckets: usize| {
        serde_json::from_value::<Histogram>(
            serde_json::json!({ "counts": vec![u64::MAX; buckets], "sum_nanos": u64::MAX }),
        )
    };
    assert!(histogram(HISTOGRAM_BUCKETS + 1).is_err());
    let (mut world, mut monitor) = (World::new(3), Monitor::default());
    world.create("db", 1).unwrap();
    let id = world.cluster.lookup("db").unwrap();
    let writes = histogram(HISTOGRAM_BUCKETS).unwrap();
    let lie =
        VolumeMeters { writes, write_bytes: u64::MAX, oldest_wait: Duration::MAX, ..Default::default() };
    for (uptime, meters) in [(Duration::ZERO, VolumeMeters::default()), (SECOND / 2, lie.clone())] {
        monitor.hear(
            world.now,
            id,
            GatewayReport { epoch: Epoch::new(1), pid: None, program: None, uptime, broken: false, meters },
        );
    }
    assert_eq!(look(&mut world, &mut monitor).history[0].writes.bytes_per_second, u64::MAX);
    assert!(Page { gateways: vec![("db".into(), lie)], ..Page::default() }.render().ends_with("# EOF\n"));
}

#[test]
fn the_backlog_is_what_then_moves_also_where_racks_keep_nodes_uneven() {
    let mut world = World::in_racks(3, 2);
    world.create("db", 8).unwrap();
    let lost = world.cluster.node_view(world.now, NodeId(1)).unwrap().replicas;
    (world.node(1).up, world.copying) = (false, false);
    world.pass(2 * world::REPAIR_WAIT);
    assert_eq!(world.cluster.backlog(world.now).replicas, lost);

    let mut world = World::new(4);
    world.create("db", 100).unwrap();
    world.copying = false;
    world.add(5, world::location(5, None), 4000 * GIB);
    world.pass(SECOND);
    let expected = world.cluster.backlog(world.now).replicas;
    world.copying = true;
    world.pass(SECOND);
    assert!(world.moves.abs_diff(expected) <= 3, "{expected} were expected, and {} moved", world.moves);
}
