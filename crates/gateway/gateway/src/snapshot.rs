//! Finding the snapshot that a gateway is to serve. It takes nothing from anyone, so there is nothing to release.

use std::mem::discriminant;

use parvol_api::remote::{CallError, Managers};
use parvol_api::{Attachment, Rejection, SnapshotState, SnapshotView, WatchCursor};
use tracing::warn;

use crate::{AttachmentId, Config, Error, Loss};

/// Waits for a manager. The attachment has a reader's grant. Gives `None` if told to stop first.
pub(crate) fn find(
    managers: &Managers,
    config: &Config,
    (volume, name): (&str, &str),
    is_stopped: impl Fn() -> bool,
) -> Result<Option<(SnapshotView, Attachment)>, Error> {
    let deleted = || Loss::SnapshotDeleted { name: config.name.clone() };
    let mut warned_of = None;
    while !is_stopped() {
        match (try_to_find(managers, volume, name), config.succeeds) {
            (Err(reason @ (CallError::TooEarly(_) | CallError::Unreachable(_))), _) => {
                if warned_of.replace(discriminant(&reason)) != warned_of {
                    warn!("the attachment waits: {reason}");
                }
            }
            // Its clients must not go on with a later snapshot of the same name.
            (Ok((snapshot, attachment)), Some(last)) if id_of(&snapshot, &attachment) != last => {
                return Err(deleted().into());
            }
            (Err(CallError::NotFound(_)), Some(_)) => return Err(deleted().into()),
            (found, _) => return Ok(Some(found?)),
        }
    }
    Ok(None)
}

pub(crate) fn id_of(snapshot: &SnapshotView, attachment: &Attachment) -> AttachmentId {
    let (cluster, volume) = (attachment.layout.cluster, snapshot.volume_id);
    AttachmentId { cluster, volume, epoch: Default::default(), snapshot: Some(snapshot.id) }
}

fn try_to_find(
    managers: &Managers,
    volume: &str,
    name: &str,
) -> Result<(SnapshotView, Attachment), CallError> {
    let snapshot = managers.snapshot(volume, name)?;
    if snapshot.state != SnapshotState::Ready {
        return Err(CallError::Rejected(Rejection::SnapshotUnderWay(format!("{volume}@{name}")).to_string()));
    }
    let edition = managers.layout(snapshot.volume_id, WatchCursor::default())?;
    let (_, attachment) = edition.ok_or_else(|| CallError::TooEarly("the manager sent no layout".into()))?;
    let grant = managers.read_grant(snapshot.volume_id)?;
    Ok((snapshot, Attachment { grant, ..attachment }))
}
