//! Volumes, for operators and for gateways.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::{Path, Query, State};
use axum::{Extension, Json};
use parvol_api::standby::IfGone;
use parvol_api::{
    Attach, Attachment, BeginFill, Create, Delete, Edition, FillProgress, GatewayReport, LONG_POLL,
    LayoutSeen, NearNodes, Owner, Purpose, Rejection, Release, Rename, Resize, SetLimits, VolumeIdentity,
    VolumeSeen, VolumeSummary, VolumeView, WatchCursor,
};
use parvol_tls::Grant;
use parvol_types::access::VolumeKey;
use parvol_types::ownership::{OwnerQuery, OwnerReply};
use parvol_types::{Epoch, Time, VolumeId, WrappedKey};
use utoipa_axum::routes;

use super::{Active, Answer, Routes, garbled, json, pack, watermarks};
use crate::cluster::{Change, Cluster, Topic};
use crate::server::Manager;
use crate::server::access::Caller;
use crate::server::active_manager::{ActiveManager, Denial, lock};
use crate::server::packed::Packed;

/// How long an attach or a change waits for the nodes before it is answered with 425. Callers wait 3 s for an answer.
const CONFIRMATION_WAIT: Duration = Duration::from_secs(2);
const POLL: Duration = Duration::from_millis(5);

pub(super) fn routes() -> Routes {
    Routes::new()
        .routes(routes!(list_volumes, create))
        .routes(routes!(show, delete))
        .routes(routes!(identify))
        .routes(routes!(begin_fill))
        .routes(routes!(note_fill))
        .routes(routes!(resize))
        .routes(routes!(rename))
        .routes(routes!(set_limits))
        .routes(routes!(rekey))
        .routes(routes!(attach))
        .routes(routes!(layout))
        .routes(routes!(renew_grant))
        .routes(routes!(release))
        .routes(routes!(report))
        .routes(routes!(near_nodes))
        .routes(routes!(floors))
        .routes(routes!(resumable_session))
}

/// Every volume
#[utoipa::path(get, path = "/v1/volumes", tag = "volumes",
    responses((status = OK, body = Vec<VolumeSummary>)))]
async fn list_volumes(active: Active) -> Answer {
    json(active.current()?.0.read(Cluster::volume_summaries))
}

/// One volume, and where its chunks are
#[utoipa::path(get, path = "/v1/volumes/{name}", tag = "volumes",
    responses((status = OK, body = VolumeView)))]
async fn show(active: Active, Extension(caller): Extension<Caller>, Path(name): Path<String>) -> Answer {
    json(active.current()?.0.read(|cluster, now| {
        caller.check_name(cluster, &name).and_then(|()| cluster.volume_view(now, &name))
    })?)
}

/// Which volume has this name, for the `id` and `epoch` of a request that changes it
#[utoipa::path(get, path = "/v1/volumes/{name}/identity", tag = "volumes", params(("name" = String, Path), Purpose),
    responses((status = OK, body = VolumeIdentity)))]
async fn identify(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Query(purpose): Query<Purpose>,
) -> Answer {
    let identify = move |active_manager: &ActiveManager| {
        active_manager.confirm()?;
        if purpose.to_attach == Some(true) {
            active_manager.check_can_decide()?;
        }
        Ok(active_manager
            .read(|cluster, _| caller.check_name(cluster, &name).and_then(|()| cluster.identify(&name)))?)
    };
    json(active.current()?.block(identify).await?)
}

/// Make a volume
///
/// It can be attached at once, although its chunks show as degraded until their first leaders have reported.
#[utoipa::path(post, path = "/v1/volumes", tag = "volumes", responses((status = OK, body = VolumeView)))]
async fn create(active: Active, Extension(caller): Extension<Caller>, Json(request): Json<Create>) -> Answer {
    let encrypted = if request.wrapped_key.is_some() { ", encrypted" } else { "" };
    let (name, detail) = (request.name.clone(), format!("{} bytes{encrypted}", request.size));
    let create = move |cluster: &Cluster, now, name: &str| {
        Ok(cluster.audited(cluster.create(now, &request)?, caller.did("create", name, &detail)))
    };
    change(active, name, create).await
}

/// Makes a decision about the volume of this name, and answers with the volume as that leaves it.
pub(super) async fn change(
    active: Active,
    name: String,
    decide: impl FnOnce(&Cluster, Time, &str) -> Result<Vec<Change>, Rejection> + Send + 'static,
) -> Answer {
    let change = move |active_manager: &ActiveManager| {
        active_manager.decide(
            |cluster, now| decide(cluster, now, &name),
            |cluster, now| cluster.volume_view(now, &name),
        )
    };
    json(active.informed()?.block(change).await?)
}

/// Succeeds once every change to the volume so far would outlast a loss of the metadata.
async fn await_storing(active_manager: &ActiveManager, volume: VolumeId) -> Result<(), Rejection> {
    let (revision, began) = active_manager.read(|cluster, now| (cluster.revision_to_store(volume), now));
    loop {
        match active_manager.read(|cluster, now| (cluster.check_stored(now, volume, revision), now - began)) {
            (Err(Rejection::NotYetStored), waited) if waited < CONFIRMATION_WAIT => {
                tokio::time::sleep(POLL).await
            }
            (outcome, _) => return outcome,
        }
    }
}

/// Make a volume that only the caller can attach until it has filled it, or resume filling one
#[utoipa::path(post, path = "/v1/fills", tag = "volumes", responses((status = OK, body = VolumeIdentity)))]
async fn begin_fill(
    active: Active,
    Extension(caller): Extension<Caller>,
    Json(request): Json<BeginFill>,
) -> Answer {
    let begin = move |active_manager: &ActiveManager| {
        let (name, detail) = (&request.volume.name, format!("from {}", request.source));
        let begin = |cluster: &Cluster, now| {
            Ok(cluster.audited(cluster.begin_fill(now, &request)?, caller.did("fill", name, &detail)))
        };
        active_manager.decide(begin, |cluster, _| cluster.identify(name))
    };
    json(active.informed()?.block(begin).await?)
}

/// Say how far a fill has come, or end it
#[utoipa::path(post, path = "/v1/fills/{volume}", tag = "volumes", params(("volume" = VolumeId, Path)),
    responses((status = OK, description = "Done.")))]
async fn note_fill(
    active: Active,
    Path(volume): Path<VolumeId>,
    Json(request): Json<FillProgress>,
) -> Answer {
    let answer =
        active.clone().informed()?.decide(move |cluster, _| cluster.note_fill(volume, request)).await?;
    if active.0.read(|cluster, _| cluster.check_readable(volume).is_ok()) {
        await_storing(&active.0, volume).await?;
    }
    Ok(answer)
}

/// Grow a volume
#[utoipa::path(post, path = "/v1/volumes/{name}/resize", tag = "volumes",
    params(VolumeSeen), responses((status = OK, body = VolumeView)))]
async fn resize(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Query(seen): Query<VolumeSeen>,
    Json(request): Json<Resize>,
) -> Answer {
    let resize = move |cluster: &Cluster, now, name: &str| {
        cluster.check_same_volume(name, seen)?;
        let event = caller.did("resize", name, &format!("to {} bytes", request.size));
        Ok(cluster.audited(cluster.resize(now, name, request.size)?, event))
    };
    change(active, name, resize).await
}

/// Give a detached volume another name
#[utoipa::path(post, path = "/v1/volumes/{name}/rename", tag = "volumes",
    params(VolumeSeen), responses((status = OK, body = VolumeView)))]
async fn rename(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Query(seen): Query<VolumeSeen>,
    Json(request): Json<Rename>,
) -> Answer {
    active.confirm_unowned([name.as_str()]).await?;
    let rename = move |cluster: &Cluster, now, new: &str| {
        let mut changes = cluster.rename(now, &name, seen, new)?;
        if request.is_disposable {
            cluster.mark_disposable(&mut changes)?;
        }
        Ok(cluster.audited(changes, caller.did("rename", new, &format!("from {name}"))))
    };
    change(active, request.name, rename).await
}

/// Limit a volume's requests and bytes a second
#[utoipa::path(post, path = "/v1/volumes/{name}/limits", tag = "volumes",
    params(VolumeSeen), responses((status = OK, body = VolumeView)))]
async fn set_limits(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Query(seen): Query<VolumeSeen>,
    Json(request): Json<SetLimits>,
) -> Answer {
    if let Ok(volume) = active.0.read(|cluster, _| cluster.lookup(&name)) {
        await_confirmation(&active.0, volume).await;
    }
    let set_limits = move |cluster: &Cluster, _, name: &str| {
        cluster.check_same_volume(name, seen)?;
        let given = [("iops", request.iops), ("bandwidth", request.bandwidth)];
        let given =
            Vec::from_iter(given.iter().filter_map(|(what, limit)| Some(format!("{what} {}", (*limit)?))));
        Ok(cluster.audited(cluster.set_limits(name, request)?, caller.did("limit", name, &given.join(", "))))
    };
    change(active, name, set_limits).await
}

/// Replace an encrypted volume's wrapped key
///
/// It must have the same `id`, and the next `revision`. A manager cannot tell whether it holds the volume's data key, and
/// nothing opens the volume if it does not. Keep the old user's key until `has_unstored_change` is false.
#[utoipa::path(post, path = "/v1/volumes/{name}/key", tag = "volumes",
    params(VolumeSeen), responses((status = OK, body = VolumeView)))]
async fn rekey(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Query(seen): Query<VolumeSeen>,
    Json(key): Json<WrappedKey>,
) -> Answer {
    if let Ok(volume) = active.0.read(|cluster, _| cluster.lookup(&name)) {
        await_confirmation(&active.0, volume).await;
    }
    let rekey = move |cluster: &Cluster, _, name: &str| {
        cluster.check_same_volume(name, seen)?;
        let event = caller.did("rekey", name, &format!("to revision {}", key.revision));
        Ok(cluster.audited(cluster.rekey(name, &key)?, event))
    };
    change(active, name, rekey).await
}

/// Delete a volume and all its data
#[utoipa::path(delete, path = "/v1/volumes/{name}", tag = "volumes",
    params(Delete, VolumeSeen), responses((status = OK, description = "Done.")))]
async fn delete(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Query(request): Query<Delete>,
    Query(seen): Query<VolumeSeen>,
) -> Answer {
    if !request.force {
        active.confirm_unowned([name.as_str()]).await?;
    }
    let delete = move |cluster: &Cluster, _| {
        let owner = cluster.lookup(&name).ok().and_then(|volume| cluster.owner(volume));
        let detail = owner.map(|(_, owner)| format!("while attached by {owner}")).unwrap_or_default();
        Ok(cluster
            .audited(cluster.delete_seen(&name, seen, request.force)?, caller.did("delete", &name, &detail)))
    };
    active.informed()?.decide(delete).await
}

/// Take a volume's next epoch
///
/// The caller must then fence every chunk, which shuts the last owner out.
#[utoipa::path(post, path = "/v1/volumes/{name}/attach", tag = "gateways",
    params(VolumeSeen, IfGone), responses((status = OK, body = Attachment)))]
async fn attach(
    active: Active,
    State(manager): State<Arc<Manager>>,
    Extension(caller): Extension<Caller>,
    Path(name): Path<String>,
    Query(seen): Query<VolumeSeen>,
    Query(IfGone { gone_for }): Query<IfGone>,
    Json(request): Json<Attach>,
) -> Answer {
    let volume =
        active.0.read(|cluster, _| caller.check_name(cluster, &name).and_then(|()| cluster.lookup(&name)));
    if let Ok(volume) = volume {
        await_confirmation(&active.0, volume).await;
        if !request.force {
            active.confirm_unowned([name.as_str()]).await?;
        }
    }
    let attach = move |active_manager: &ActiveManager| {
        let answer = active_manager.decide(
            |cluster, now| {
                caller.check_name(cluster, &name)?;
                cluster.check_takeover_order(now, &name, &request.owner)?;
                cluster.check_same_epoch(&name, seen, &request.owner)?;
                let id = cluster.lookup(&name)?;
                if let Some(millis) = gone_for {
                    cluster.check_gone(now, id, &request.owner, Duration::from_millis(millis))?;
                }
                let changes = cluster.attach(&name, &request)?;
                let last = cluster
                    .owner(id)
                    .map(|(_, last)| last)
                    .or_else(|| cluster.requested_mount(now, id))
                    .or_else(|| cluster.moved_owner(now, id));
                let Some(last) = last else { return Ok(changes) };
                let detail = format!("from {last} to {}", request.owner.name);
                Ok(cluster.audited(changes, caller.did("takeover", &name, &detail)))
            },
            |cluster, now| {
                let attachment = cluster.attachment(now, cluster.lookup(&name)?)?;
                // The request is the new owner's first sign of life.
                let report = GatewayReport { epoch: attachment.epoch, ..GatewayReport::default() };
                cluster.hear_gateway(now, attachment.layout.volume, &report);
                Ok(attachment)
            },
        );
        if let (Ok(volume), Err(Denial::Rejected(Rejection::Unconfirmed | Rejection::LaterTakeoverWaits))) =
            (&volume, &answer)
        {
            active_manager.decide(
                |cluster, _| Ok(cluster.queue_takeover(*volume, &request)),
                |cluster, now| {
                    cluster.note_waiting_attach(now, *volume, &request);
                    Ok(())
                },
            )?;
        }
        let mut attachment = answer?;
        let volume = VolumeKey { cluster: attachment.layout.cluster, volume: attachment.layout.volume };
        attachment.grant = grant(&manager, &caller, volume, attachment.epoch);
        Ok(attachment)
    };
    let mut attachment = active.clone().informed()?.block(attach).await?;
    watermarks::await_handover(&active, &mut attachment).await;
    json(attachment)
}

/// After a growth or a change of manager, the nodes' next reports usually confirm the volume.
/// Returns once waiting no longer helps: the volume is confirmed or gone, or this manager cannot act.
pub(super) async fn await_confirmation(active_manager: &ActiveManager, volume: VolumeId) {
    // Subscribing comes before the first look, so that no change falls between the two.
    let mut changes = active_manager.follow(Topic::Layout(volume));
    let is_early = |cluster: &Cluster, now| {
        cluster.check_metadata(now).is_ok() && cluster.check_confirmed(volume) == Err(Rejection::Unconfirmed)
    };
    let wait = async { while active_manager.read(is_early) && changes.changed().await.is_ok() {} };
    tokio::time::timeout(CONFIRMATION_WAIT, wait).await.ok();
}

/// A new grant for the caller's credential
///
/// Null without TLS, or if the volume has another owner.
#[utoipa::path(post, path = "/v1/layouts/{volume}/grant", tag = "gateways", params(("volume" = VolumeId, Path)),
    responses((status = OK, body = Option<Object>)))]
async fn renew_grant(
    active: Active,
    State(manager): State<Arc<Manager>>,
    Extension(caller): Extension<Caller>,
    Path(volume): Path<VolumeId>,
    Json(owner): Json<Owner>,
) -> Answer {
    let key = VolumeKey { cluster: active.0.manager_lock.cluster, volume };
    caller.check_volume(&active.0, volume)?;
    let epoch = active.0.read(|cluster, _| cluster.epoch_of(volume, &owner))?;
    json(epoch.and_then(|epoch| grant(&manager, &caller, key, epoch)))
}

pub(super) fn grant(manager: &Manager, caller: &Caller, volume: VolumeKey, epoch: Epoch) -> Option<Grant> {
    Grant::sign(&manager.credential()?, volume, epoch, caller.certificate()?)
}

/// Give a volume up
#[utoipa::path(post, path = "/v1/layouts/{volume}/release", tag = "gateways", params(("volume" = VolumeId, Path)),
    responses((status = OK, description = "Done.")))]
async fn release(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(volume): Path<VolumeId>,
    Json(request): Json<Release>,
) -> Answer {
    caller.check_volume(&active.0, volume)?;
    active.decide(move |cluster, _| Ok(cluster.release(volume, request.epoch))).await
}

/// Wait a few seconds for a layout other than the one seen
///
/// Null if none came.
#[utoipa::path(get, path = "/v1/layouts/{volume}", tag = "gateways", params(("volume" = VolumeId, Path), WatchCursor, LayoutSeen),
    responses((status = OK, body = Option<Edition>)))]
async fn layout(
    active: Active,
    State(manager): State<Arc<Manager>>,
    Extension(caller): Extension<Caller>,
    Path(volume): Path<VolumeId>,
    Query(seen): Query<WatchCursor>,
    Query(kept): Query<LayoutSeen>,
) -> Answer {
    caller.check_volume(&active.0, volume)?;
    let active = active.current()?;
    let (topic, manager_term) = (Topic::Layout(volume), active.0.manager_lock.timeline.0);
    let kept = kept.size.filter(|_| seen.manager_term == manager_term).map(|size| (seen.revision, size));
    let read = |tag| {
        active.0.read(|cluster, now| {
            let (attachment, changed) = cluster.attachment_since(now, volume, kept)?;
            Ok(Edition {
                tag: WatchCursor { revision: cluster.version().revision, ..tag },
                attachment,
                changed,
            })
        })
    };
    if seen == WatchCursor::default() {
        watermarks::store_positions(&active, volume).await;
    }
    let exists = active.0.read(|cluster, _| cluster.has(topic));
    let tag = if exists { active.news(&[(topic, seen)], LONG_POLL).await?[0] } else { Some(seen) };
    let Some(tag) = tag else { return json(()) };
    let mut edition = match read(tag) {
        // A new manager has every gateway waiting for this, and they would keep asking.
        Err(Rejection::Unconfirmed) => {
            read(active.news(&[(topic, tag)], CONFIRMATION_WAIT).await?[0].unwrap_or(tag))
        }
        edition => edition,
    }?;
    edition.attachment.signer = manager.credential().and_then(|own| own.id());
    json(edition)
}

/// Report an attachment's measurements, in postcard
///
/// The answer may name a chunk whose health the gateway should check.
#[utoipa::path(post, path = "/v1/layouts/{volume}/report", tag = "gateways", params(("volume" = VolumeId, Path)),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream")))]
async fn report(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(volume): Path<VolumeId>,
    body: Packed,
) -> Answer {
    caller.check_volume(&active.0, volume)?;
    let Some(report) = body.unpack::<GatewayReport>() else { return Ok(garbled()) };
    pack(hear_report(&active, volume, report))
}

/// Say which nodes are near a volume's owner, so that those lead its chunks
#[utoipa::path(post, path = "/v1/layouts/{volume}/near-nodes", tag = "gateways", params(("volume" = VolumeId, Path)),
    responses((status = OK, description = "Done.")))]
async fn near_nodes(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(volume): Path<VolumeId>,
    Json(near): Json<NearNodes>,
) -> Answer {
    caller.check_volume(&active.0, volume)?;
    active.0.update(|cluster, now| cluster.hear_near_nodes(now, volume, &near));
    json(())
}

/// Gives a chunk whose health the gateway should check.
fn hear_report(active: &Active, volume: VolumeId, report: GatewayReport) -> Option<u32> {
    let (now, is_owner, unseen_chunk) = active.0.update(|cluster, now| {
        (now, cluster.hear_gateway(now, volume, &report), cluster.unseen_chunk(now, volume))
    });
    if is_owner {
        lock(&active.0.watch.monitor).hear(now, volume, report);
    } else {
        lock(&active.0.watch.monitor).hear_fenced(volume, &report);
    }
    unseen_chunk
}

/// Confirm the floors and the watermarks of some chunks, in postcard
///
/// A reader needs them before it uses an answer to which some voter has not agreed.
#[utoipa::path(post, path = "/v1/layouts/{volume}/floors", tag = "gateways", params(("volume" = VolumeId, Path)),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream")))]
async fn floors(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(volume): Path<VolumeId>,
    body: Packed,
) -> Answer {
    caller.check_volume(&active.0, volume)?;
    let Some(chunks) = body.unpack::<Vec<u32>>() else { return Ok(garbled()) };
    watermarks::store_positions(&active, volume).await;
    active.block(ActiveManager::confirm).await?;
    pack(active.0.update(|cluster, now| {
        let floors = cluster.floors(now, volume, &chunks)?;
        Ok::<_, Rejection>((floors, cluster.watermarks(volume, chunks), cluster.positions_under(volume)))
    })?)
}

/// Continue an owner's session, in postcard
///
/// The answer names the latest epoch and the targets of the chunks asked about. An owner needs them to end its
/// takeover and to vouch for replicas. A report may come with the query, which may be repeated.
#[utoipa::path(post, path = "/v1/layouts/{volume}/resumable-session", tag = "gateways", params(("volume" = VolumeId, Path)),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream")))]
async fn resumable_session(
    active: Active,
    State(manager): State<Arc<Manager>>,
    Extension(caller): Extension<Caller>,
    Path(volume): Path<VolumeId>,
    body: Packed,
) -> Answer {
    caller.check_volume(&active.0, volume)?;
    let Some((query, report, nonce, parvol_api::Appended(cut), parvol_api::Appended(has_served))) =
        body.unpack::<(_, Option<_>, _, _, _)>()
    else {
        return Ok(garbled());
    };
    // The query may wait for the metadata, and the gateway sends later reports meanwhile.
    let unseen_chunk = report.and_then(|report| hear_report(&active, volume, report));
    let reply =
        continue_session(&active, &manager, volume, OwnerQuery { nonce, cut, has_served, ..query }).await?;
    pack((&reply, unseen_chunk, reply.clock.map(|clock| clock.nanos), reply.cut))
}

pub(super) async fn continue_session(
    active: &Active,
    manager: &Manager,
    volume: VolumeId,
    query: OwnerQuery,
) -> Result<OwnerReply, Denial> {
    // Another manager may be granting a takeover, which a restore of the metadata could later hide from this one.
    if let Some(reason) = lock(&manager.cut_off).clone() {
        return Err(Denial::Unavailable(reason));
    }
    // From here on no other life of the owner is admitted, however long its outcome takes to be stored.
    let is_finished = active.0.update(|cluster, now| {
        cluster.hear_cut(now, volume, &query);
        !cluster.finish_snapshot(volume, &query).is_empty()
    });
    if is_finished {
        let query = query.clone();
        active.clone().decide(move |cluster, _| Ok(cluster.finish_snapshot(volume, &query))).await?;
    }
    if !query.floors.is_empty() {
        // A decision also proves that this manager is active.
        let query = query.clone();
        active.clone().decide(move |cluster, _| Ok(cluster.raise_floors(volume, &query))).await?;
    } else if query.wants_confirmation {
        active.block(ActiveManager::confirm).await?;
    }
    Ok(active.0.update(|cluster, now| cluster.answer_owner(now, volume, &query))?)
}
