//! Turns glances at the cluster into rates, a short history, a forecast and events.
//!
//! It is told the time and decides nothing. All of it is in memory, so a new manager starts afresh.

mod event_log;
mod forecast;
mod rates;

use std::collections::{BTreeMap, VecDeque};

use parvol_api::{
    GATEWAY_SILENCE, GatewayReport, NodeRow, NodeView, Overview, Sample, Status, VolumeRow, VolumeSummary,
};
use parvol_types::limits::HISTORY_SECONDS;
use parvol_types::meters::VolumeMeters;
use parvol_types::{NodeId, Time, VolumeId};

use self::event_log::EventLog;
use self::forecast::Forecast;
use self::rates::{Flow, Gauge};
use crate::cluster::{Backlog, ClusterSummary};

/// What one manager has seen in its tenure.
#[derive(Default)]
pub struct Monitor {
    last: ClusterSummary,
    /// Writes, reads, the disk and copies.
    nodes: BTreeMap<NodeId, Gauge<4>>,
    gateways: BTreeMap<VolumeId, Gateway>,
    history: VecDeque<Sample>,
    event_log: EventLog,
    forecast: Forecast,
}

struct Gateway {
    heard: Time,
    report: GatewayReport,
    /// Writes, urgent writes and reads.
    gauge: Gauge<3>,
    /// The most that any earlier owner has reported since this one came.
    fenced_failures: u64,
}

impl Monitor {
    /// Takes in the report of a volume's owner.
    pub fn hear(&mut self, now: Time, volume: VolumeId, report: GatewayReport) {
        let same = self.gateways.remove(&volume).filter(|known| known.report.epoch == report.epoch);
        let fenced_failures = same.as_ref().map_or(0, |known| known.fenced_failures);
        let (mut gauge, meters) = (same.map(|known| known.gauge).unwrap_or_default(), &report.meters);
        let flows = [
            Flow::new(&meters.writes, meters.write_bytes),
            Flow::new(&meters.urgent_writes, meters.urgent_write_bytes),
            Flow::new(&meters.reads, meters.read_bytes),
        ];
        gauge.read(report.uptime, flows);
        self.gateways.insert(volume, Gateway { heard: now, report, gauge, fenced_failures });
    }

    /// Takes in the report of an earlier owner, whose clients may still be getting errors.
    pub fn hear_fenced(&mut self, volume: VolumeId, report: &GatewayReport) {
        if let Some(owner) = self.gateways.get_mut(&volume).filter(|it| it.report.epoch != report.epoch) {
            owner.fenced_failures = owner.fenced_failures.max(report.meters.failures);
        }
    }

    /// Takes in a glance, about once a second. The status need only be as new as the last change.
    pub fn observe(&mut self, now: Time, unix_millis: u64, cluster_summary: ClusterSummary, status: &Status) {
        self.gateways.retain(|id, gateway| {
            now - gateway.heard < GATEWAY_SILENCE && cluster_summary.volumes.contains_key(id)
        });
        for (&id, (_, report)) in &cluster_summary.nodes {
            let Some(report) = report else {
                self.nodes.remove(&id);
                continue;
            };
            let (meters, counters) = (&report.meters, &report.counters);
            let flows = [
                Flow::new(&meters.writes, counters.write_bytes),
                Flow::new(&meters.reads, counters.read_bytes),
                Flow::new(&meters.store.syncs, meters.store.written_bytes),
                Flow::new(&Default::default(), counters.copy_bytes),
            ];
            self.nodes.entry(id).or_default().read(meters.uptime, flows);
        }
        let [writes, urgent_writes, reads] =
            rates::total(self.gateways.values().map(|gateway| &gateway.gauge));
        let [.., copies] = rates::total(self.nodes.values());
        if self.history.len() == HISTORY_SECONDS {
            self.history.pop_front();
        }
        self.history.push_back(Sample {
            unix_millis,
            writes,
            urgent_writes,
            reads,
            copy_bytes_per_second: copies.bytes_per_second,
        });

        let finished = self.forecast.observe(now, cluster_summary.backlog, status, copies.bytes_per_second);
        self.event_log.observe(unix_millis, &self.last, &cluster_summary, status.health, finished);
        self.last = cluster_summary;
    }

    /// Adds what only watching can tell: how long repair will take.
    pub fn annotate(&self, now: Time, backlog: Backlog, status: &mut Status) {
        status.repair = self.forecast.repair(now, backlog, status.copy_bytes_left);
    }

    /// Each gateway's last report, by the name of its volume. The failures include those of earlier owners.
    pub fn gateway_meters(&self) -> impl Iterator<Item = (&str, VolumeMeters)> {
        let gateways = self.gateways.iter();
        gateways.filter_map(|(id, Gateway { report, fenced_failures, .. })| {
            let failures = report.meters.failures.saturating_add(*fenced_failures);
            Some((&*self.last.volumes.get(id)?.name, VolumeMeters { failures, ..report.meters.clone() }))
        })
    }

    /// Puts the rates beside the nodes and volumes.
    pub fn overview(&self, status: Status, nodes: Vec<NodeView>, volumes: Vec<VolumeSummary>) -> Overview {
        let nodes = nodes.into_iter().map(|node| {
            let [writes, reads, disk, copies] = rates::total(self.nodes.get(&node.id));
            NodeRow { node, writes, reads, disk, copy_bytes_per_second: copies.bytes_per_second }
        });
        let volumes = volumes.into_iter().map(|volume| {
            let gateway = self.gateways.get(&volume.id).filter(|_| volume.owner.is_some());
            let [writes, urgent_writes, reads] = rates::total(gateway.map(|gateway| &gateway.gauge));
            let meters = gateway.map(|gateway| &gateway.report.meters);
            let oldest_wait_micros = meters.map_or(0, |meters| meters.oldest_wait.as_micros() as u64);
            VolumeRow {
                volume,
                writes,
                urgent_writes,
                reads,
                in_flight: meters.map(|it| it.in_flight),
                oldest_wait_micros,
            }
        });
        let (history, events) = (self.history.iter().copied().collect(), self.event_log.latest_first());
        Overview { status, nodes: nodes.collect(), volumes: volumes.collect(), history, events }
    }
}
