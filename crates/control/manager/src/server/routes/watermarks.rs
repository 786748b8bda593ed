//! What owners [hand on](parvol_types::watermark), and what replicas ask about them.

use std::time::Duration;

use axum::Extension;
use axum::extract::Path;
use parvol_api::Attachment;
use parvol_types::watermark::{Handover, OwnerQuestion};
use parvol_types::{NodeId, VolumeId};
use utoipa_axum::routes;

use super::{Active, Answer, Routes, garbled, pack};
use crate::cluster::Cluster;
use crate::server::access::Caller;
use crate::server::active_manager::{ActiveManager, Denial};
use crate::server::packed::Packed;

const POLL: Duration = Duration::from_millis(2);

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(hand_over)).routes(routes!(relay)).routes(routes!(owner_questions))
}

/// Hand on which commands the chunks have answered, in postcard
///
/// An owner does this before it releases its volume, and when it hears of a takeover.
#[utoipa::path(post, path = "/v1/layouts/{volume}/handover", tag = "gateways", params(("volume" = VolumeId, Path)),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream")))]
async fn hand_over(
    active: Active,
    Extension(caller): Extension<Caller>,
    Path(volume): Path<VolumeId>,
    body: Packed,
) -> Answer {
    caller.check_volume(&active.0, volume)?;
    let Some(handover) = body.unpack::<Handover>() else { return Ok(garbled()) };
    pack(active.block(move |active_manager| store(active_manager, volume, &handover)).await?)
}

/// Blocks.
pub(super) fn store(
    active_manager: &ActiveManager,
    volume: VolumeId,
    handover: &Handover,
) -> Result<(), Denial> {
    active_manager.decide(
        |cluster, _| Ok(cluster.hand_over(volume, handover)),
        |cluster, now| {
            cluster.note_handover(now, volume, handover);
            Ok(())
        },
    )
}

/// Relay owners' handovers, in postcard
///
/// The answer has each volume's latest epoch, from which an owner that reaches no manager learns of a takeover.
#[utoipa::path(post, path = "/v1/nodes/{id}/handover", tag = "internal", params(("id" = NodeId, Path)),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream")))]
async fn relay(active: Active, Path(id): Path<NodeId>, body: Packed) -> Answer {
    let Some(handovers) = body.unpack::<Vec<(VolumeId, Handover)>>() else { return Ok(garbled()) };
    let mut latest = Vec::new();
    for (volume, handover) in handovers {
        let heard = active.0.update(|cluster, now| cluster.hear_relay(now, (id, volume), &handover))?;
        let Some(must_store) = heard else { continue };
        let is_stored = |cluster: &mut Cluster, now| {
            let is_stored = cluster.hand_over(volume, &handover).is_empty();
            is_stored.then(|| cluster.note_handover(now, volume, &handover)).is_some()
        };
        // Every node repeats the last handovers to a new manager, which must not ask the metadata's store about each.
        if must_store && !active.0.update(is_stored) {
            active.block(move |active_manager| store(active_manager, volume, &handover)).await?;
        }
        latest.extend(active.0.read(|cluster, _| cluster.latest_epoch(volume)).map(|epoch| (volume, epoch)));
    }
    pack(latest)
}

/// Comes between every new epoch and its first fence, whether a gateway or the manager sends that.
///
/// It gives an earlier owner time to hear of the takeover and to hand over. One that is later still does, and its watermarks
/// then reach the fences that have yet to be admitted.
pub(super) async fn await_handover(active: &Active, attachment: &mut Attachment) {
    let Attachment { layout, .. } = attachment;
    while active.0.read(|cluster, now| cluster.awaits_handover(now, layout.volume)) {
        tokio::time::sleep(POLL).await;
    }
    let volume = layout.volume;
    store_positions(active, volume).await;
    (layout.watermarks, layout.positions) =
        active.0.read(|cluster, _| (cluster.all_watermarks(volume), cluster.positions_under(volume)));
}

/// Comes before a gateway is given the positions of a volume's disks for the first time, or because it has asked again.
pub(super) async fn store_positions(active: &Active, volume: VolumeId) {
    let store = move |active_manager: &ActiveManager| {
        active_manager.store_positions(Some(volume));
        Ok(())
    };
    active.block(store).await.ok();
}

/// Ask whether the owners of some chunks are gone, and what they handed on
#[utoipa::path(post, path = "/v1/nodes/{id}/owner-questions", tag = "internal", params(("id" = NodeId, Path)),
    request_body(content_type = "application/octet-stream"),
    responses((status = OK, content_type = "application/octet-stream")))]
async fn owner_questions(active: Active, Path(id): Path<NodeId>, body: Packed) -> Answer {
    let Some(questions) = body.unpack::<Vec<OwnerQuestion>>() else { return Ok(garbled()) };
    active.block(ActiveManager::confirm).await?;
    pack(active.0.update(|cluster, now| cluster.answer_owner_questions(now, id, &questions))?)
}
