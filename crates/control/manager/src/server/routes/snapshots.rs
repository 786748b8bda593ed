//! Snapshots.

use std::cell::RefCell;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use parvol_api::{
    Attachment, CreateSnapshot, CreateSnapshots, ReaderReport, Rejection, SnapshotName, SnapshotSeen,
    SnapshotView, VolumeSeen,
};
use parvol_tls::Grant;
use parvol_types::access::VolumeKey;
use parvol_types::ownership::{OwnerQuery, SnapshotFailure};
use parvol_types::{SnapshotId, VolumeId};
use serde::Deserialize;
use tokio::runtime::Handle;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::volumes::{await_confirmation, grant};
use super::{Active, Answer, Routes, json, own_attachment};
use crate::cluster::{Change, Cluster};
use crate::server::Manager;
use crate::server::access::Caller;
use crate::server::active_manager::{ActiveManager, Denial};

const DEFAULT_WAIT_SECONDS: u16 = 60;
const POLL: Duration = Duration::from_millis(5);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(super) struct Wait {
    /// How many seconds to wait before answering with 425. The default is 60.
    wait: Option<u16>,
}

impl Wait {
    pub fn deadline(&self) -> Instant {
        Instant::now() + Duration::from_secs(self.wait.unwrap_or(DEFAULT_WAIT_SECONDS).into())
    }
}

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_all_snapshots, create_snapshots))
        .routes(routes!(list_snapshots, create_snapshot))
        .routes(routes!(show_snapshot, delete_snapshot))
        .routes(routes!(read_grant))
        .routes(routes!(report_reader))
        .routes(routes!(note_backup))
}

/// The snapshots of every volume
#[utoipa::path(get, path = "/v1/snapshots", tag = "snapshots", responses((status = OK, body = Vec<SnapshotView>)))]
async fn list_all_snapshots(active: Active) -> Answer {
    json(active.current()?.0.read(|cluster, _| cluster.all_snapshots()))
}

/// A volume's snapshots, oldest first
#[utoipa::path(get, path = "/v1/volumes/{name}/snapshots", tag = "snapshots",
    responses((status = OK, body = Vec<SnapshotView>)))]
async fn list_snapshots(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
) -> Answer {
    json(
        active.current()?.0.read(|cluster, _| {
            caller.check_name(cluster, &name).and_then(|()| cluster.snapshots_of(&name))
        })?,
    )
}

/// One snapshot
#[utoipa::path(get, path = "/v1/volumes/{name}/snapshots/{snapshot}", tag = "snapshots",
    responses((status = OK, body = SnapshotView)))]
async fn show_snapshot(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path((name, snapshot)): Path<(String, String)>,
) -> Answer {
    // A reader acts on the answer, and a deposed manager may know an earlier snapshot by this name.
    let show = move |active_manager: &ActiveManager| {
        active_manager.confirm()?;
        Ok(active_manager.read(|cluster, _| {
            caller.check_name(cluster, &name).and_then(|()| cluster.snapshot(&name, &snapshot))
        })?)
    };
    json(active.current()?.block(show).await?)
}

/// Take a snapshot
///
/// It holds every write that was answered before this request. After a 425, repeat the call with the same token.
#[utoipa::path(post, path = "/v1/volumes/{name}/snapshots", tag = "snapshots",
    params(Wait, VolumeSeen), responses((status = OK, body = SnapshotView)))]
async fn create_snapshot(
    active: Active,
    State(manager): State<Arc<Manager>>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Query(wait): Query<Wait>,
    Query(seen): Query<VolumeSeen>,
    Json(request): Json<CreateSnapshot>,
) -> Answer {
    let snapshots = vec![SnapshotName { volume: name, name: request.name, volume_id: seen.id }];
    let request = CreateSnapshots { snapshots, token: request.token };
    json(&create(active, manager, caller, (request, seen.epoch), wait.deadline()).await?[0])
}

/// Take snapshots of several volumes, as one instant of them all
///
/// Either all are made or none is. After a 425, repeat the call with the same token.
#[utoipa::path(post, path = "/v1/snapshots", tag = "snapshots",
    params(Wait), responses((status = OK, body = Vec<SnapshotView>)))]
async fn create_snapshots(
    active: Active,
    State(manager): State<Arc<Manager>>,
    Extension(caller): Extension<Caller>,
    Query(wait): Query<Wait>,
    Json(request): Json<CreateSnapshots>,
) -> Answer {
    json(create(active, manager, caller, (request, None), wait.deadline()).await?)
}

async fn create(
    active: Active,
    manager: Arc<Manager>,
    caller: Caller,
    (request, epoch): (CreateSnapshots, Option<u64>),
    deadline: Instant,
) -> Result<Vec<SnapshotView>, Denial> {
    let active = active.current()?;
    let is_new = active.0.read(|it, _| it.created_snapshots(&request)) == Err(Rejection::SnapshotWithdrawn);
    if is_new {
        active.confirm_unowned(request.snapshots.iter().map(|it| it.volume.as_str())).await?;
    }
    let job = Arc::new(Job { active: Active(active.0.clone(), None), manager, caller, epoch, request });
    let mut has_begun = false;
    loop {
        let outcome = match has_begun {
            true => active.0.read(|cluster, _| cluster.created_snapshots(&job.request)),
            false => {
                let job = job.clone();
                match active.block(move |_| job.begin()).await {
                    Ok(()) => {
                        has_begun = true;
                        continue;
                    }
                    Err(Denial::Rejected(rejection)) => Err(rejection),
                    Err(denial) => return Err(denial),
                }
            }
        };
        match outcome {
            Err(Rejection::SnapshotUnderWay(_) | Rejection::Unconfirmed | Rejection::OwnerNotYetHeard)
                if Instant::now() < deadline && !active.0.has_ended() =>
            {
                tokio::time::sleep(if has_begun { POLL } else { 10 * POLL }).await
            }
            outcome => return Ok(outcome?),
        }
    }
}

/// Delete a snapshot
///
/// Its space is freed in the background.
#[utoipa::path(delete, path = "/v1/volumes/{name}/snapshots/{snapshot}", tag = "snapshots",
    params(SnapshotSeen, VolumeSeen), responses((status = OK, description = "Done.")))]
async fn delete_snapshot(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path((name, snapshot)): Path<(String, String)>,
    Query(SnapshotSeen { snapshot_id }): Query<SnapshotSeen>,
    Query(seen): Query<VolumeSeen>,
) -> Answer {
    if let Ok(volume) = active.0.read(|cluster, _| cluster.lookup(&name)) {
        await_confirmation(&active.0, volume).await;
    }
    let delete = move |cluster: &Cluster, _| {
        cluster.check_same_volume(&name, seen)?;
        let changes = cluster.delete_snapshot(&name, &snapshot, snapshot_id.map(SnapshotId))?;
        Ok(cluster.audited(changes, caller.did("snapshot", &format!("{name}@{snapshot}"), "deleted")))
    };
    active.informed()?.decide(delete).await
}

/// A grant that lets the caller's credential read the volume's snapshots
///
/// Null without TLS.
#[utoipa::path(post, path = "/v1/layouts/{volume}/read-grant", tag = "gateways", params(("volume" = VolumeId, Path)),
    responses((status = OK, body = Option<Object>)))]
async fn read_grant(
    active: Active,
    State(manager): State<Arc<Manager>>,
    Extension(caller): Extension<Caller>,
    Path(volume): Path<VolumeId>,
) -> Answer {
    let key = VolumeKey { cluster: active.0.manager_lock.cluster, volume };
    caller.check_volume(&active.0, volume)?;
    // Every reader asks this first, with or without TLS.
    active.0.read(|cluster, _| cluster.check_not_rolled_back(volume))?;
    active.0.read(|cluster, _| cluster.check_readable(volume))?;
    json(grant(&manager, &caller, key, Grant::READER))
}

/// Say each second that the caller reads a volume, so that it is listed
#[utoipa::path(post, path = "/v1/layouts/{volume}/reader", tag = "gateways", params(("volume" = VolumeId, Path)),
    responses((status = OK, description = "Done.")))]
async fn report_reader(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(volume): Path<VolumeId>,
    Json(report): Json<ReaderReport>,
) -> Answer {
    caller.check_volume(&active.0, volume)?;
    active.0.update(|cluster, now| cluster.hear_reader(now, volume, &report));
    json(())
}

/// Say that a snapshot has been backed up
#[utoipa::path(post, path = "/v1/volumes/{name}/snapshots/{snapshot}/backup", tag = "snapshots",
    params(SnapshotSeen, VolumeSeen), responses((status = OK, description = "Done.")))]
async fn note_backup(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path((name, snapshot)): Path<(String, String)>,
    Query(SnapshotSeen { snapshot_id }): Query<SnapshotSeen>,
    Query(seen): Query<VolumeSeen>,
) -> Answer {
    let note = move |cluster: &Cluster, _| {
        caller.check_name(cluster, &name)?;
        cluster.check_same_volume(&name, seen)?;
        let event = caller.did("backup", &format!("{name}@{snapshot}"), "complete");
        Ok(cluster.audited(cluster.note_backup(&name, &snapshot, snapshot_id.map(SnapshotId))?, event))
    };
    active.informed()?.decide(note).await
}

struct Job {
    active: Active,
    manager: Arc<Manager>,
    caller: Caller,
    /// The one that the sender saw, if it is about one volume.
    epoch: Option<u64>,
    request: CreateSnapshots,
}

impl Job {
    /// Blocks.
    fn begin(self: &Arc<Self>) -> Result<(), Denial> {
        let Self { active, caller, epoch, request, .. } = &**self;
        let unowned = RefCell::new(Vec::new());
        let decide = |cluster: &Cluster, now| {
            for snapshot in &request.snapshots {
                caller.check_name(cluster, &snapshot.volume)?;
                cluster
                    .check_same_volume(&snapshot.volume, VolumeSeen { epoch: *epoch, ..snapshot.seen() })?;
            }
            let event = caller.did_to_group("snapshot", &request.snapshots, "asked for");
            let changes = cluster.create_snapshots(now, request, event.unix_millis / 1000)?;
            let with_new_epoch = |change: &Change| match change {
                Change::EpochNotes(volume, _) => Some(*volume),
                _ => None,
            };
            unowned.replace(changes.iter().filter_map(with_new_epoch).collect());
            Ok(cluster.audited(changes, event))
        };
        let attachments: Vec<_> = active.0.decide(decide, |cluster, now| {
            unowned.take().into_iter().map(|volume| cluster.attachment(now, volume)).collect()
        })?;
        for attachment in attachments {
            let (job, runtime, copy) = (self.clone(), Handle::current(), attachment.clone());
            if thread::Builder::new().name("snapshot".into()).spawn(move || job.take(copy, &runtime)).is_err()
            {
                self.give_up(&attachment);
            }
        }
        Ok(())
    }

    /// Takes the snapshot of a volume that has no owner, as its gateway would.
    fn take(&self, attachment: Attachment, runtime: &Handle) {
        let (id, epoch) = (attachment.layout.volume, attachment.epoch);
        let until_taken = |volume: &mut parvol_client::Volume| {
            let wanted = self.active.0.read(|cluster, _| cluster.wanted_snapshot(id, epoch));
            wanted.inspect(|&snapshot| volume.ask_for_snapshot(parvol_io::now(), snapshot)).is_none()
        };
        if let Err(error) =
            own_attachment::run(&self.active, &self.manager, attachment.clone(), runtime, until_taken)
        {
            tracing::warn!("no snapshot of volume {id} was taken: {error}");
            self.give_up(&attachment);
        }
    }

    fn give_up(&self, attachment: &Attachment) {
        let snapshot = attachment.snapshot.map(|id| (id, Err(SnapshotFailure::OwnerLost)));
        let query = OwnerQuery { epoch: attachment.epoch, snapshot, ..OwnerQuery::default() };
        // If this fails, the manager is no longer active, and the next one gives the snapshot up.
        self.active
            .0
            .decide(|cluster, _| Ok(cluster.finish_snapshot(attachment.layout.volume, &query)), |_, _| Ok(()))
            .ok();
    }
}
