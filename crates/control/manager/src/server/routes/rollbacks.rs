//! The manager rolls volumes back itself, as their owner (C26).

use std::cell::Cell;
use std::collections::BTreeMap;
use std::error::Error;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::{Duration, Instant};

use axum::extract::{Query, State};
use axum::{Extension, Json};
use parvol_api::{Rejection, Rollback};
use parvol_client::{RollbackStage, Volume};
use tokio::runtime::Handle;
use utoipa_axum::routes;

use super::snapshots::Wait;
use super::{Active, Answer, Routes, json, own_attachment};
use crate::cluster::{Cluster, PendingRollback};
use crate::server::Manager;
use crate::server::access::Caller;
use crate::server::active_manager::{Denial, lock};

const POLL: Duration = Duration::from_millis(5);

/// By their tokens, the rollbacks that run. One that has stopped stays, with the reason, until its sender has been told.
#[derive(Default)]
pub struct Rollbacks(Mutex<BTreeMap<u64, Option<String>>>);

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(roll_back))
}

/// Set detached volumes back to snapshots, in place
///
/// Once it has begun, none of them can be attached until all have gone back. After a 425 or a change of manager, repeat the
/// call with the same token.
#[utoipa::path(post, path = "/v1/rollbacks", tag = "snapshots",
    params(Wait), responses((status = OK, description = "Done.")))]
async fn roll_back(
    active: Active,
    State(manager): State<Arc<Manager>>,
    Extension(caller): Extension<Caller>,
    Query(wait): Query<Wait>,
    Json(request): Json<Rollback>,
) -> Answer {
    let (active, deadline) = (active.informed()?, wait.deadline());
    active.confirm_unowned(request.targets.iter().map(|it| it.snapshot.volume.as_str())).await?;
    let job = Arc::new(Job { active: Active(active.0.clone(), None), manager, caller, request });
    loop {
        let outcome = match job.progress() {
            Err(rejection) => Err(rejection.into()),
            Ok(()) => {
                let job = job.clone();
                active.block(move |_| job.begin()).await
            }
        };
        match outcome {
            Err(Denial::Rejected(early))
                if early.code().is_temporary()
                    && early != Rejection::EpochChanged
                    && Instant::now() < deadline
                    && !active.0.has_ended() =>
            {
                tokio::time::sleep(if early == Rejection::RollbackUnderWay { POLL } else { 10 * POLL }).await
            }
            outcome => return json(outcome?),
        }
    }
}

struct Job {
    active: Active,
    manager: Arc<Manager>,
    caller: Caller,
    request: Rollback,
}

/// What the threads of one rollback share.
#[derive(Default)]
struct Group {
    unmarked_volumes: AtomicUsize,
    has_failed: AtomicBool,
}

impl Job {
    /// Fails while this manager carries the request out, and once if it has given up.
    fn progress(&self) -> Result<(), Rejection> {
        let mut rollbacks = lock(&self.active.0.rollbacks.0);
        match rollbacks.get(&self.request.token).cloned() {
            None => Ok(()),
            Some(None) => Err(Rejection::RollbackUnderWay),
            Some(Some(reason)) => {
                rollbacks.remove(&self.request.token);
                Err(Rejection::RollbackStopped(reason))
            }
        }
    }

    /// Succeeds only if there is nothing left to do. Blocks.
    fn begin(self: &Arc<Self>) -> Result<(), Denial> {
        let snapshots = Vec::from_iter(self.request.targets.iter().map(|it| it.snapshot.clone()));
        let has_begun = Cell::new(false);
        let decide = |cluster: &Cluster, now| {
            self.progress()?;
            let changes = cluster.begin_rollback(now, &self.request)?;
            has_begun.set(!changes.is_empty());
            Ok(cluster.audited(changes, self.caller.did_to_group("rollback", &snapshots, "begun")))
        };
        self.active.0.decide(decide, |cluster, _| {
            if !has_begun.get() {
                return Ok(());
            }
            let pending = snapshots.iter().map(|it| cluster.pending_rollback(&it.volume));
            self.start(pending.collect::<Option<_>>().ok_or(Rejection::EpochChanged)?);
            Err(Rejection::RollbackUnderWay)
        })
    }

    fn start(self: &Arc<Self>, pending: Vec<PendingRollback>) {
        let (job, runtime) = (self.clone(), Handle::current());
        lock(&self.active.0.rollbacks.0).insert(self.request.token, None);
        let run = move || job.end(job.run(&pending, &runtime).err());
        if let Err(error) = thread::Builder::new().name("rollback".into()).spawn(run) {
            self.end(Some(error.to_string()));
        }
    }

    fn end(&self, failure: Option<String>) {
        let mut rollbacks = lock(&self.active.0.rollbacks.0);
        rollbacks.remove(&self.request.token);
        if let Some(reason) = failure {
            tracing::warn!("a rollback has stopped: {reason}");
            rollbacks.insert(self.request.token, Some(reason));
        }
    }

    fn run(&self, pending: &[PendingRollback], runtime: &Handle) -> Result<(), String> {
        let group = Group { unmarked_volumes: pending.len().into(), ..Group::default() };
        let run_one = |rollback| {
            let outcome = self.run_one(rollback, &group, runtime).map_err(|error| error.to_string());
            // The others then stop too, and have nothing to add.
            outcome.err().filter(|_| !group.has_failed.swap(true, Ordering::SeqCst))
        };
        let failures = thread::scope(|scope| {
            let threads =
                Vec::from_iter(pending.iter().map(|rollback| scope.spawn(move || run_one(rollback))));
            Vec::from_iter(threads.into_iter().filter_map(|it| it.join().expect("it does not panic")))
        });
        failures.into_iter().try_for_each(Err)?;
        self.active
            .0
            .decide(|cluster, _| cluster.finish_rollbacks(pending), |_, _| Ok(()))
            .map_err(|it| it.to_string())
    }

    fn run_one(
        &self,
        rollback: &PendingRollback,
        group: &Group,
        runtime: &Handle,
    ) -> Result<(), Box<dyn Error>> {
        const REPLACED: &str = "another command or another manager has taken over";
        let &PendingRollback { volume: id, snapshot, size_bytes, .. } = rollback;
        let is_called_off = || group.has_failed.load(Ordering::SeqCst) || self.active.0.has_ended();
        let attachment = loop {
            let attachment = self.active.0.read(|cluster, now| {
                cluster.may_roll_back(now, rollback)?.then(|| cluster.attachment(now, id)).transpose()
            });
            match attachment? {
                _ if is_called_off() => return Err(REPLACED.into()),
                Some(attachment) => break attachment,
                None => thread::sleep(POLL),
            }
        };
        let mut stage = RollbackStage::Idle;
        let has_ended = |volume: &mut Volume| {
            stage = volume.roll_back(snapshot, size_bytes, false);
            if stage == RollbackStage::Marked {
                // No chunk changes until no reader gets the old bytes of any of the volumes.
                group.unmarked_volumes.fetch_sub(1, Ordering::SeqCst);
                while group.unmarked_volumes.load(Ordering::SeqCst) > 0 && !is_called_off() {
                    thread::sleep(POLL);
                }
                stage = volume.roll_back(snapshot, size_bytes, !is_called_off());
            }
            matches!(stage, RollbackStage::Marked | RollbackStage::Done | RollbackStage::Refused(_))
                || is_called_off()
        };
        own_attachment::run(&self.active, &self.manager, attachment, runtime, has_ended)?;
        match stage {
            RollbackStage::Done => Ok(()),
            RollbackStage::Refused(chunk) => {
                Err(format!("chunk {chunk} of volume {id} has refused it").into())
            }
            _ => Err(REPLACED.into()),
        }
    }
}
