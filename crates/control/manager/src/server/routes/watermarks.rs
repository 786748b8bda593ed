//! What owners [hand on](parvol_types::watermark), and what replicas ask about them.

use std::time::{Duration, Instant};

use axum::Extension;
use axum::extract::Path;
use parvol_api::Attachment;
use parvol_types::timing::SILENCE;
use parvol_types::watermark::{Handover, OwnerQuestion};
use parvol_types::{Epoch, NodeId, VolumeId};
use utoipa_axum::routes;

use super::{Active, Answer, Routes, garbled, pack};
use crate::server::access::Caller;
use crate::server::active_manager::{ActiveManager, Denial};
use crate::server::packed::Packed;

const POLL: Duration = Duration::from_millis(2);

pub(super) fn routes() -> Routes {
    Routes::new().routes(routes!(hand_over)).routes(routes!(owner_questions))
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
    caller.check_volume(active.0.manager_lock.cluster, volume)?;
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
        |cluster, _| {
            cluster.note_handover(volume, handover);
            Ok(())
        },
    )
}

/// Gives the owner that has just been replaced a moment to hear of that and to hand over. One that is later still does, and
/// its watermarks then reach the fences that have yet to be admitted.
pub(super) async fn await_handover(
    active_manager: &ActiveManager,
    attachment: &mut Attachment,
    replaced: Epoch,
) {
    let (volume, deadline) = (attachment.layout.volume, Instant::now() + SILENCE);
    while !active_manager.read(|cluster, _| cluster.has_handed_over(volume, replaced))
        && Instant::now() < deadline
    {
        tokio::time::sleep(POLL).await;
    }
    attachment.layout.watermarks = active_manager.read(|cluster, _| cluster.all_watermarks(volume));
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
