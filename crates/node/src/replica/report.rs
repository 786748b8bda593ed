//! What a replica tells the manager.

use parvol_consensus::{Group, Links};
use parvol_types::ChunkId;
use parvol_types::control::ReplicaReport;

use super::spec::ReplicaSpec;
use crate::context::NodeContext;
use crate::resync::ResyncSender;

/// The part of the report whose changes a manager must hear of at once.
pub(super) struct ReportCache(ReplicaReport);

impl ReportCache {
    pub fn new(chunk: ChunkId, group: &Group, spec: &ReplicaSpec) -> Self {
        Self(ReplicaReport {
            chunk,
            replica: group.id(),
            term: group.term(),
            suspect: group.is_suspect(),
            data_bytes: 0,
            leading: None,
            newest: spec.newest(group),
        })
    }

    /// Returns whether it has changed.
    pub fn refresh(&mut self, group: &Group, spec: &ReplicaSpec, links: &impl Links) -> bool {
        let old = &mut self.0;
        let new = ReplicaReport {
            term: group.term(),
            suspect: group.is_suspect(),
            leading: group.report(links),
            newest: spec.newest(group),
            ..*old
        };
        if old.suspect && !new.suspect {
            tracing::debug!(chunk = %old.chunk, "cleared to vote again");
        }
        std::mem::replace(old, new) != *old
    }

    /// The whole report, with the figures that change all the time.
    pub fn complete(&self, host: &NodeContext, resyncs: &ResyncSender) -> ReplicaReport {
        let mut report = self.0.clone();
        report.data_bytes = host.store.data_bytes(report.chunk);
        if host.peers.continuity.is_isolated() {
            (report.suspect, report.leading) = (true, None);
        }
        if let Some(leading) = &mut report.leading {
            leading.copy_bytes_left = resyncs.bytes_left();
            leading.stuck.retain(|&member| !resyncs.is_converging(host, member));
        }
        report
    }
}
