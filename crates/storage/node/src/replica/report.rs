//! What a replica tells the manager.

use parvol_consensus::{Group, Links, SteadyState};
use parvol_types::ChunkId;
use parvol_types::control::{LeaderReport, ReplicaReport};

use super::spec::ReplicaSpec;
use crate::context::NodeContext;
use crate::health::Watchdog;
use crate::resync::ResyncSender;

/// The part of the report whose changes a manager must hear of at once, and the same of its question about the owner.
pub(super) struct ReportCache {
    /// The group's when the rest was refreshed, unless the spec has changed since.
    steady_state: Option<SteadyState>,
    report: Box<ReplicaReport>,
    question: Option<u64>,
}

impl ReportCache {
    pub fn new(chunk: ChunkId, group: &Group, spec: &ReplicaSpec) -> Self {
        Self {
            steady_state: None,
            report: Box::new(ReplicaReport {
                chunk,
                replica: group.id(),
                term: group.term(),
                untrusted: group.is_untrusted(),
                marks: group.marks(),
                data_bytes: 0,
                leading: None,
                newest: spec.newest(group),
            }),
            question: None,
        }
    }

    /// Whether a refresh could change it. Writes alone do not.
    pub fn may_be_stale(&self, group: &Group, watchdog: &Watchdog, links: &impl Links) -> bool {
        self.steady_state.is_none()
            || watchdog.has_hung_follower()
            || self.steady_state != group.steady_state(links)
    }

    pub fn on_spec_changed(&mut self) {
        self.steady_state = None;
    }

    /// Returns whether it has changed.
    pub fn refresh(
        &mut self,
        group: &Group,
        spec: &ReplicaSpec,
        watchdog: &Watchdog,
        links: &impl Links,
    ) -> bool {
        let mut leading = group.report(links);
        if let Some(LeaderReport { in_sync, stuck, .. }) = &mut leading {
            stuck.extend(in_sync.extract_if(.., |&mut follower| watchdog.is_hung(group, follower)));
        }
        self.steady_state = group.steady_state(links).filter(|_| !watchdog.has_hung_follower());
        let old = &mut *self.report;
        let new = ReplicaReport {
            term: group.term(),
            untrusted: group.is_untrusted(),
            marks: group.marks(),
            leading,
            newest: spec.newest(group),
            ..*old
        };
        if old.untrusted && !new.untrusted {
            tracing::debug!(chunk = %old.chunk, "cleared to vote again");
        }
        if new.marks.has_lost_writes && !old.marks.has_lost_writes {
            tracing::error!(chunk = %old.chunk, "this replica has writes that its chunk has lost, and keeps them; see `parvol status`");
        }
        let has_new_question = std::mem::replace(&mut self.question, group.owner_question()) != self.question
            && self.question.is_some();
        std::mem::replace(old, new) != *old || has_new_question
    }

    /// The whole report, with the figures that change all the time.
    pub fn complete(&self, context: &NodeContext, resyncs: &ResyncSender) -> ReplicaReport {
        let mut report = (*self.report).clone();
        report.data_bytes = context.store.data_bytes(report.chunk);
        if context.peers.continuity.is_isolated() {
            (report.untrusted, report.leading) = (true, None);
        }
        if let Some(leading) = &mut report.leading {
            leading.copy_bytes_left = resyncs.bytes_left();
            let layers = context.store.snapshots(report.chunk);
            leading
                .snapshots
                .iter_mut()
                .zip(layers.iter().rev())
                .for_each(|(it, layer)| it.1 = layer.data_bytes);
            leading.stuck.retain(|&member| !resyncs.is_converging(context, member));
        }
        report
    }
}
