//! What every role tells Prometheus. A series belongs to a node, a volume or the cluster, never to a chunk.
//!
//! Nothing is registered beforehand: a page is made at each scrape from the reports that exist anyway.

use std::fmt;

use parvol_api::{ControlMember, GatewayState, NodeState, NodeView, Status, VolumeSummary};
use parvol_types::Histogram;
use parvol_types::control::{NodeReport, ReplicaReport};
use parvol_types::meters::VolumeMeters;
use prometheus_client::collector::Collector;
use prometheus_client::encoding::{DescriptorEncoder, NoLabelSet, text};
use prometheus_client::metrics::MetricType;
use prometheus_client::registry::Registry;

use self::Reading::{Counter, Gauge, Seconds};

/// The media type of [`Page::render`].
pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The figures of any number of processes.
#[derive(Debug, Default)]
pub struct Page {
    /// A manager's.
    pub manager: Option<ManagerFigures>,
    /// The active manager's.
    pub cluster: Option<ClusterFigures>,
    /// Nodes'.
    pub nodes: Vec<NodeFigures>,
    /// A server's: whether each node that it should run has answered.
    pub running: Vec<(String, bool)>,
    /// Gateways', by the name of the volume.
    pub gateways: Vec<(String, VolumeMeters)>,
}

/// What every manager knows, a standby too.
#[derive(Debug)]
pub struct ManagerFigures {
    /// Whether it is the active one.
    pub is_active: bool,
    /// Whether it is active and cannot reach or change its metadata.
    pub is_cut_off: bool,
    /// How many requests it has answered.
    pub requests: u64,
    /// When the first of the credentials that it uses or is shown expires, in seconds since 1970.
    pub first_expiry: Option<u64>,
}

/// What only the active manager knows.
#[derive(Debug)]
pub struct ClusterFigures {
    /// The status.
    pub status: Status,
    /// Each node that has not been removed, by its number.
    pub nodes: Vec<(String, NodeView)>,
    /// Each volume, by its name.
    pub volumes: Vec<(String, VolumeSummary)>,
    /// How long the metadata store has taken over each decision.
    pub decisions: Histogram,
}

/// A node's report, with its replicas counted.
#[derive(Debug)]
pub struct NodeFigures {
    pub(crate) report: NodeReport,
    pub(crate) replicas: usize,
    pub(crate) leaders: usize,
    pub(crate) untrusted_replicas: usize,
}

impl NodeFigures {
    /// From a report whose replicas are given apart.
    pub fn new<'a>(report: &NodeReport, replicas: impl IntoIterator<Item = &'a ReplicaReport>) -> Self {
        let mut figures = Self { report: report.clone(), replicas: 0, leaders: 0, untrusted_replicas: 0 };
        for replica in replicas {
            figures.replicas += 1;
            figures.leaders += usize::from(replica.leading.is_some());
            figures.untrusted_replicas += usize::from(replica.untrusted);
        }
        figures
    }
}

enum Reading<T> {
    Counter(fn(&T) -> u64),
    Gauge(fn(&T) -> f64),
    Seconds(fn(&T) -> &Histogram),
}

/// A name, its help, and how it is read. A gauge that reads as NaN is left out.
type Metric<T> = (&'static str, &'static str, Reading<T>);

#[rustfmt::skip]
const NODE: &[Metric<NodeFigures>] = &[
    ("node_uptime_seconds", "How long the node has run", Gauge(|n| n.report.meters.uptime.as_secs_f64())),
    ("node_replicas", "Replicas that it holds", Gauge(|n| n.replicas as f64)),
    ("node_leaders", "Groups that it leads", Gauge(|n| n.leaders as f64)),
    ("node_suspects", "Replicas that may not vote yet", Gauge(|n| n.untrusted_replicas as f64)),
    ("node_write_seconds", "From taking a write as leader to answering it", Seconds(|n| &n.report.meters.writes)),
    ("node_read_seconds", "From taking a read to answering it", Seconds(|n| &n.report.meters.reads)),
    ("node_disk_sync_seconds", "Synced writes to its disk", Seconds(|n| &n.report.meters.store.syncs)),
    ("node_write_bytes", "Data written as leader", Counter(|n| n.report.counters.write_bytes)),
    ("node_read_bytes", "Data read for gateways", Counter(|n| n.report.counters.read_bytes)),
    ("node_entries_past_holes", "Entries synced before an earlier one", Counter(|n| n.report.counters.entries_past_holes)),
    ("node_elections", "Elections won", Counter(|n| n.report.counters.elections)),
    ("node_elections_with_holes", "Elections won with holes in the log", Counter(|n| n.report.counters.elections_with_holes)),
    ("node_holes_filled", "Holes that a merge filled from a voter", Counter(|n| n.report.counters.holes_filled)),
    ("node_holes_skipped", "Holes that a merge made no-ops", Counter(|n| n.report.counters.holes_skipped)),
    ("node_entries_resent", "Entries read back for a lagging replica", Counter(|n| n.report.counters.entries_resent)),
    ("node_copies", "Passes of copies sent", Counter(|n| n.report.counters.copies)),
    ("node_copy_bytes", "Data sent in copies", Counter(|n| n.report.counters.copy_bytes)),
    ("node_damage_found", "Damaged ranges and entries found", Counter(|n| n.report.counters.damage_found)),
    ("node_damage_mended", "Ranges rewritten from another replica", Counter(|n| n.report.counters.damage_repaired)),
    ("node_capacity_bytes", "The most that its store may grow to", Gauge(|n| n.report.capacity_bytes as f64)),
    ("node_used_bytes", "Space that cannot be reused yet", Gauge(|n| n.report.used_bytes as f64)),
    ("node_room_bytes", "How much more writes may add before it is full", Gauge(|n| n.report.room_bytes as f64)),
    ("node_full", "Whether it has no room for new writes", Gauge(|n| n.report.full.into())),
    ("node_slow", "Whether it is so much slower than its peers that it avoids leading", Gauge(|n| n.report.slowness.is_some().into())),
    ("node_file_bytes", "The size of its store's file", Gauge(|n| n.report.meters.store.file_bytes as f64)),
    ("node_waste_bytes", "Used space that compaction could free", Gauge(|n| n.report.meters.store.waste_bytes as f64)),
    ("node_stored_bytes", "Data and index pages written to its disk", Counter(|n| n.report.meters.store.written_bytes)),
    ("node_compacted_bytes", "Data rewritten by compaction", Counter(|n| n.report.meters.store.compacted_bytes)),
    ("node_index_reads", "Index pages read because they were not in memory", Counter(|n| n.report.meters.store.index_reads)),
    ("node_index_writes", "Index pages written", Counter(|n| n.report.meters.store.index_writes)),
];

#[rustfmt::skip]
const SERVER: &[Metric<bool>] = &[
    ("node_running", "Whether the server runs this node of its configuration", Gauge(|&it| it.into())),
];

#[rustfmt::skip]
const GATEWAY: &[Metric<VolumeMeters>] = &[
    ("gateway_write_seconds", "Writes, trims and zeroings that succeeded", Seconds(|g| &g.writes)),
    ("gateway_urgent_write_seconds", "Those writes that were urgent, as a database's log appends are", Seconds(|g| &g.urgent_writes)),
    ("gateway_read_seconds", "Reads that succeeded", Seconds(|g| &g.reads)),
    ("gateway_write_bytes", "Data written", Counter(|g| g.write_bytes)),
    ("gateway_urgent_write_bytes", "Data of urgent writes", Counter(|g| g.urgent_write_bytes)),
    ("gateway_read_bytes", "Data read", Counter(|g| g.read_bytes)),
    ("gateway_failures", "Requests that failed or timed out, also after a takeover", Counter(|g| g.failures)),
    ("gateway_requests_in_flight", "Requests in progress", Gauge(|g| g.in_flight as f64)),
    ("gateway_oldest_wait_seconds", "How long the oldest request, fence or health check has waited", Gauge(|g| g.oldest_wait.as_secs_f64())),
];

#[rustfmt::skip]
const CLUSTER: &[Metric<ClusterFigures>] = &[
    ("cluster_health", "0 is ok, 1 degraded, 2 unavailable and 3 unknown", Gauge(|c| c.status.health.level().into())),
    ("cluster_chunks", "Chunks", Gauge(|c| c.status.chunks.total as f64)),
    ("cluster_chunks_leaderless", "Chunks that do not serve", Gauge(|c| c.status.chunks.leaderless as f64)),
    ("cluster_chunks_unknown", "Chunks whose leader, if any, does not report", Gauge(|c| c.status.chunks.unknown as f64)),
    ("cluster_chunks_degraded", "Chunks with under three replicas in sync", Gauge(|c| c.status.chunks.degraded as f64)),
    ("cluster_chunks_moving", "Chunks having a replica replaced", Gauge(|c| c.status.chunks.moving as f64)),
    ("cluster_capacity_bytes", "The capacity of the nodes that are up", Gauge(|c| c.status.capacity_bytes as f64)),
    ("cluster_used_bytes", "How much of that is used", Gauge(|c| c.status.used_bytes as f64)),
    ("cluster_promised_bytes", "What the volumes would take if written in full", Gauge(|c| c.status.promised_bytes as f64)),
    ("cluster_managers_down", "Managers that are down", Gauge(|c| count_down(&c.status.managers))),
    ("cluster_etcd_members_down", "Members of etcd that do not serve", Gauge(|c| count_down(&c.status.etcd))),
    ("cluster_level", "The level of the messages and stored formats in use", Gauge(|c| c.status.level.0.into())),
    ("cluster_versions", "How many versions of parvol its members run", Gauge(|c| c.status.programs.len() as f64)),
    ("cluster_repair_replicas", "Replicas yet to be placed anew", Gauge(|c| c.status.repair.map_or(0.0, |r| r.replicas_left as f64))),
    ("cluster_repair_bytes", "About how much is left to copy", Gauge(|c| c.status.repair.map_or(0.0, |r| r.bytes_left as f64))),
    ("cluster_repair_seconds", "About how long that will take; absent while it is blocked",
        Gauge(|c| known(c.status.repair.map_or(Some(0), |r| r.seconds_left)))),
    ("manager_decision_seconds", "Transactions of the metadata store", Seconds(|c| &c.decisions)),
];

#[rustfmt::skip]
const MANAGER: &[Metric<ManagerFigures>] = &[
    ("manager_active", "Whether this manager is the active one", Gauge(|m| m.is_active.into())),
    ("manager_cut_off", "Whether it is active and cannot reach or change its metadata", Gauge(|m| m.is_cut_off.into())),
    ("manager_requests", "Requests that it has answered", Counter(|m| m.requests)),
    ("cluster_credential_expiry_timestamp_seconds", "When the first credential in use expires", Gauge(|m| known(m.first_expiry))),
];

#[rustfmt::skip]
const MEMBER: &[Metric<NodeView>] = &[
    ("cluster_node_down", "Whether a node that should hold replicas is down", Gauge(|n| (n.state == NodeState::Down).into())),
    ("cluster_node_failing", "Whether it reports while its replicas stay out of sync", Gauge(|n| (n.state == NodeState::Failing).into())),
    ("cluster_node_unknown", "Whether it does not report and may be running", Gauge(|n| (n.state == NodeState::Unknown).into())),
    ("cluster_node_maintenance", "Whether it is in maintenance", Gauge(|n| n.maintenance_seconds.is_some().into())),
];

#[rustfmt::skip]
const VOLUME: &[Metric<VolumeSummary>] = &[
    ("cluster_volume_health", "0 is ok, 1 degraded, 2 unavailable and 3 unknown", Gauge(|v| v.health.level().into())),
    ("cluster_volume_used_bytes", "About how much space one copy of its data takes", Gauge(|v| v.used_bytes as f64)),
    ("cluster_volume_readers", "Read-only attachments, backups and clones that read it", Gauge(|v| v.readers.len() as f64)),
    ("cluster_volume_standbys", "Standby hosts that wait to take it over", Gauge(|v| v.standbys.len() as f64)),
    ("cluster_volume_unserved", "Whether it has standby hosts and no host runs its database", Gauge(|v| v.is_unserved.into())),
    ("cluster_volume_last_backup_timestamp_seconds", "When the latest snapshot that has been backed up was taken",
        Gauge(|v| known(v.last_backup))),
    ("cluster_volume_filled_ratio", "How much of it is in place, while a command has yet to finish filling it",
        Gauge(|v| v.fill.as_ref().map_or(f64::NAN, |fill| fill.filled_bytes as f64 / v.size as f64))),
    ("cluster_volume_snapshots", "How many snapshots it has", Gauge(|v| v.snapshots as f64)),
    ("cluster_volume_snapshot_bytes", "How much of its space was written before the last one", Gauge(|v| v.snapshot_bytes as f64)),
    ("cluster_volume_owner_silent", "Whether it has an owner that does not report",
        Gauge(|v| (v.gateway == Some(GatewayState::Silent)).into())),
];

fn count_down(members: &[ControlMember]) -> f64 {
    members.iter().filter(|member| !member.up).count() as f64
}

fn known(value: Option<u64>) -> f64 {
    value.map_or(f64::NAN, |value| value as f64)
}

impl Page {
    /// In the OpenMetrics text format.
    pub fn render(self) -> String {
        let (mut registry, mut page) = (Registry::with_prefix("parvol"), String::new());
        registry.register_collector(Box::new(self));
        text::encode(&mut page, &registry).expect("a string takes anything");
        page
    }
}

impl Collector for Page {
    fn encode(&self, mut encoder: DescriptorEncoder) -> fmt::Result {
        encode(&mut encoder, MANAGER, &unlabelled(&self.manager))?;
        encode(&mut encoder, CLUSTER, &unlabelled(&self.cluster))?;
        if let Some(cluster) = &self.cluster {
            encode(&mut encoder, MEMBER, &labelled("node", &cluster.nodes))?;
            encode(&mut encoder, VOLUME, &labelled("volume", &cluster.volumes))?;
        }
        let nodes = self.nodes.iter().map(|node| (Some(("node", node.report.node.to_string())), node));
        encode(&mut encoder, NODE, &nodes.collect::<Vec<_>>())?;
        encode(&mut encoder, SERVER, &labelled("node", &self.running))?;
        encode(&mut encoder, GATEWAY, &labelled("volume", &self.gateways))
    }
}

type Subject<'a, T> = (Option<(&'static str, String)>, &'a T);

fn unlabelled<T>(subject: &Option<T>) -> Vec<Subject<'_, T>> {
    subject.iter().map(|subject| (None, subject)).collect()
}

fn labelled<'a, T>(label: &'static str, subjects: &'a [(String, T)]) -> Vec<Subject<'a, T>> {
    subjects.iter().map(|(name, subject)| (Some((label, name.clone())), subject)).collect()
}

fn encode<T>(encoder: &mut DescriptorEncoder, metrics: &[Metric<T>], subjects: &[Subject<T>]) -> fmt::Result {
    for (name, help, reading) in metrics.iter().filter(|_| !subjects.is_empty()) {
        let kind = match reading {
            Counter(_) => MetricType::Counter,
            Gauge(_) => MetricType::Gauge,
            Seconds(_) => MetricType::Histogram,
        };
        let mut family = encoder.encode_descriptor(name, help, None, kind)?;
        for (label, subject) in subjects {
            let labels = label.as_slice();
            let mut series = family.encode_family(&labels)?;
            match reading {
                Counter(read) => series.encode_counter::<NoLabelSet, _, u64>(&read(subject), None)?,
                Gauge(read) if read(subject).is_nan() => {}
                Gauge(read) => series.encode_gauge(&read(subject))?,
                Seconds(read) => {
                    let (times, mut room) = (read(subject), u64::MAX);
                    // The encoder adds the counts up, and a report that lies must not make that overflow.
                    let buckets = times.by_doubling().map(|(end, count)| {
                        let count = count.min(room);
                        room -= count;
                        (end.map_or(f64::INFINITY, |end| end.as_secs_f64()), count)
                    });
                    let buckets: Vec<_> = buckets.collect();
                    series.encode_histogram::<NoLabelSet>(
                        times.sum().as_secs_f64(),
                        times.count(),
                        &buckets,
                        None,
                    )?;
                }
            }
        }
    }
    Ok(())
}
