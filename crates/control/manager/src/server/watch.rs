//! Watching the cluster for people's sake, at a cost that does not depend on how many of them look.

use std::sync::Mutex;
use std::thread;
use std::time::{Duration, Instant};

use axum::body::Bytes;
use parvol_api::HEARTBEAT;
use parvol_types::Histogram;

use super::active_manager::{ActiveManager, lock};
use crate::cluster::Cluster;
use crate::monitor::Monitor;

/// A walk over all chunks is not repeated for this many times as long as it took.
const REST: u32 = 10;
/// How soon the watcher notices that the tenure has ended.
const NAP: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Watch {
    pub monitor: Mutex<Monitor>,
    pub decisions: Mutex<Histogram>,
    pub overview: Recent,
}

/// An answer that is given again until it is worth making anew.
#[derive(Default)]
pub(super) struct Recent(Mutex<Option<(Instant, Bytes)>>);

impl Recent {
    /// Blocks.
    pub fn get_or_make(&self, make: impl FnOnce() -> Bytes) -> Bytes {
        let mut kept = lock(&self.0);
        let start = Instant::now();
        kept.take_if(|(expires, _)| *expires <= start);
        let (_, answer) = kept.get_or_insert_with(|| {
            let answer = make();
            (start + (REST * start.elapsed()).min(2 * HEARTBEAT), answer)
        });
        answer.clone()
    }
}

/// Shows the observatory the cluster each second until the tenure ends. A quiet cluster's chunks are not walked.
pub(super) fn keep(active_manager: &ActiveManager) {
    let (mut due, mut walk_after, mut walked) = (Instant::now(), Instant::now(), None);
    while !active_manager.has_ended() {
        thread::sleep(NAP.min(due.saturating_duration_since(Instant::now())));
        if Instant::now() < due {
            continue;
        }
        due = (due + HEARTBEAT).max(Instant::now() + HEARTBEAT / 2);
        if active_manager.read(Cluster::is_warming_up) {
            continue;
        }
        let (now, stirs, cluster_summary) =
            active_manager.read(|cluster, now| (now, cluster.stirs(), cluster.cluster_summary(now)));
        let nodes =
            cluster_summary.nodes.values().map(|(state, report)| (*state, report.as_ref().map(|it| it.full)));
        let gateways = cluster_summary.volumes.values().map(|volume| volume.gateway);
        let edition = (stirs, Vec::from_iter(nodes), Vec::from_iter(gateways));
        let start = Instant::now();
        walked.take_if(|(known, _)| *known != edition && start >= walk_after);
        let (_, status) = walked.get_or_insert_with(|| {
            let status = active_manager.read(|cluster, now| cluster.status(now, String::new()));
            walk_after = start + REST * start.elapsed();
            (edition, status)
        });
        lock(&active_manager.watch.monitor).observe(now, super::unix_millis(), cluster_summary, status);
    }
}
