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

/// Assessing a cluster is slow while much of it is unwell. It is not repeated for this many times as long as it took.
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

/// Shows the monitor the cluster each second until the tenure ends.
pub(super) fn keep(active_manager: &ActiveManager) {
    let (mut due, mut assessed) = (Instant::now(), None);
    while !active_manager.has_ended() {
        thread::sleep(NAP.min(due.saturating_duration_since(Instant::now())));
        if Instant::now() < due {
            continue;
        }
        due = (due + HEARTBEAT).max(Instant::now() + HEARTBEAT / 2);
        if active_manager.read(Cluster::is_warming_up) {
            continue;
        }
        let (now, cluster_summary) = active_manager.read(|cluster, now| (now, cluster.cluster_summary(now)));
        let start = Instant::now();
        assessed.take_if(|(expires, _)| *expires <= start);
        let (_, status) = assessed.get_or_insert_with(|| {
            let status = active_manager.read(|cluster, now| cluster.status(now, String::new()));
            (start + REST * start.elapsed(), status)
        });
        lock(&active_manager.watch.monitor).observe(now, super::unix_millis(), cluster_summary, status);
    }
}
