//! Finding the snapshot or the volume that a gateway is to serve read-only. It takes nothing from anyone, so there is nothing to release.

use std::mem::discriminant;
use std::sync::mpsc::Receiver;

use parvol_api::remote::{CallError, Managers};
use parvol_api::{Attachment, Rejection, SnapshotState, SnapshotView, WatchCursor, split_snapshot_name};
use parvol_io::mailbox::Mailbox;
use parvol_types::VolumeId;
use parvol_types::ownership::OwnerQuery;
use tracing::warn;

use crate::event_loop::Message;
use crate::{AttachmentId, Config, Error, Loss};

/// Waits for a manager. The attachment has a reader's grant, and an epoch from before any rollback that had yet to end.
/// Gives `None` if told to stop first.
pub(crate) fn find(
    managers: &Managers,
    config: &Config,
    is_stopped: impl Fn() -> bool,
) -> Result<Option<(Option<SnapshotView>, Attachment)>, Error> {
    let deleted = || Loss::SnapshotDeleted { name: config.name.clone() };
    let mut warned_of = None;
    while !is_stopped() {
        match (try_to_find(managers, &config.name), config.succeeds) {
            (Err(reason @ (CallError::TooEarly(_) | CallError::Unreachable(_))), _) => {
                if warned_of.replace(discriminant(&reason)) != warned_of {
                    warn!("the attachment waits: {reason}");
                }
            }
            // Its clients must not go on with a later snapshot of the same name.
            (Ok((snapshot, attachment)), Some(last)) if id_of(snapshot.as_ref(), &attachment) != last => {
                return Err(deleted().into());
            }
            (Err(CallError::NotFound(_)), Some(_)) => return Err(deleted().into()),
            (found, _) => return Ok(Some(found?)),
        }
    }
    Ok(None)
}

pub(crate) fn id_of(snapshot: Option<&SnapshotView>, attachment: &Attachment) -> AttachmentId {
    let (cluster, volume) = (attachment.layout.cluster, attachment.layout.volume);
    AttachmentId { cluster, volume, epoch: Default::default(), snapshot: snapshot.map(|it| it.id) }
}

/// How the managers list it.
pub(crate) fn name(config: &Config, snapshot: Option<&SnapshotView>) -> String {
    snapshot.map_or_else(|| config.owner.clone(), |it| format!("{} (@{})", config.owner, it.name))
}

fn try_to_find(managers: &Managers, name: &str) -> Result<(Option<SnapshotView>, Attachment), CallError> {
    let snapshot =
        split_snapshot_name(name).map(|(volume, name)| managers.snapshot(volume, name)).transpose()?;
    let (volume, epoch) = match &snapshot {
        Some(snapshot) if snapshot.state != SnapshotState::Ready => {
            return Err(CallError::TooEarly(Rejection::SnapshotUnderWay(name.into()).to_string()));
        }
        Some(snapshot) => (snapshot.volume_id, Default::default()),
        None => managers.volume(name).map(|it| (it.summary.id, it.summary.epoch))?,
    };
    // This is refused during a rollback. One may begin just after it, so the layout's epoch would not do.
    let grant = managers.read_grant(volume)?;
    let edition = managers.layout(volume, WatchCursor::default())?;
    let (_, attachment) = edition.ok_or_else(|| CallError::TooEarly("the manager sent no layout".into()))?;
    Ok((snapshot, Attachment { grant, epoch, ..attachment }))
}

/// Answers a reader's queries for floors, until the event loop has gone.
pub(crate) fn carry_queries(
    managers: &Managers,
    volume: VolumeId,
    queries: Receiver<OwnerQuery>,
    mailbox: &Mailbox<Message>,
) {
    let mut has_failed = false;
    for query in queries {
        let floors = managers.floors(volume, &query.chunks);
        if let (false, Err(error)) = (std::mem::replace(&mut has_failed, floors.is_err()), &floors) {
            warn!("reads wait for a manager, since a replica does not answer: {error}");
        }
        mailbox.send(Message::ManagerReply(floors.ok()));
    }
}
