//! Whether a frame is taken now, or stays at the head of its connection.

use parvol_io::Conn;
use parvol_types::limits::CLIENT_UNSENT_BYTES;
use parvol_types::{NodeId, TrafficClass, VolumeId};
use parvol_wire::{Frame, Request, RequestBody, SnapshotQuery};

use crate::context::{NodeContext, Turn};
use crate::replicas::Replicas;
use crate::schedule::{Tenant, Wait};
use crate::{GroupMessage, PeerMessage, access};

pub(super) fn admit_from_peer(
    context: &mut NodeContext,
    replicas: &Replicas,
    from: NodeId,
    frame: &Frame<PeerMessage>,
) -> bool {
    if frame.header.may_change_a_replica() && is_journal_behind(context) {
        return is_admitted(context, Err(Wait::Disk));
    }
    let NodeContext { scheduler, store, now, .. } = context;
    let outcome = match frame.header {
        _ if frame.payload.is_empty() => Ok(()),
        // This also holds a resync that is starting on an idle disk, so the node does not count as behind.
        PeerMessage::Group {
            group_message: GroupMessage::Resync(..) | GroupMessage::ResyncShowing(..),
            ..
        } => {
            return scheduler.admit_piece(store, &frame.payload, *now).is_ok();
        }
        PeerMessage::Group { chunk, .. } if replicas.get(chunk).is_some() => {
            scheduler.admit_entry(store, from, chunk.volume, &frame.payload, *now)
        }
        _ => Ok(()),
    };
    is_admitted(context, outcome)
}

/// It may demote the frame's payload.
pub(super) fn admit_from_client(
    turn: &mut Turn,
    replicas: &Replicas,
    (conn, volume): (Conn, VolumeId),
    Frame { header: Request { chunk, ask, .. }, payload }: &mut Frame<Request>,
) -> bool {
    let may_change = matches!(ask, RequestBody::Command(_) | RequestBody::Fence(_));
    // A leader that has been restored must make no entry. The gateway's old connections to it are dead.
    let continuity = &turn.context.peers.continuity;
    if may_change && !continuity.is_isolated() && !continuity.admits(conn) {
        return false;
    }
    if turn.net.unsent_bytes(conn) as u64 > CLIENT_UNSENT_BYTES
        || may_change && is_journal_behind(turn.context)
    {
        return is_admitted(turn.context, Err(Wait::Disk));
    }
    // What will be refused costs the disk nothing, and must not spend the share of the volume's owner.
    let Some(replica) = replicas.get(*chunk).filter(|_| chunk.volume == volume) else { return true };
    let is_fenced = ask.epoch().is_some_and(|epoch| epoch < replica.group().chunk_state().epoch);
    if is_fenced || !access::may_ask(turn.net.principal(conn), ask) {
        return true;
    }
    let NodeContext { scheduler, store, now, .. } = &mut *turn.context;
    let outcome = match ask {
        RequestBody::Digest { .. } | RequestBody::Snapshot(_, SnapshotQuery::Digest(_)) => {
            scheduler.admit_read(Tenant::Readers(volume), *now)
        }
        _ if !replica.group().is_leader() => Ok(()),
        RequestBody::Command(_) if !payload.is_empty() => {
            if payload.class() == TrafficClass::Urgent && scheduler.demotes(volume) {
                *payload = payload.clone().with_class(TrafficClass::Demoted);
                turn.net.set_class(conn, TrafficClass::Demoted);
            }
            scheduler.admit_write(store, Tenant::Owner(volume), payload, |node| replica.knows(node), *now)
        }
        RequestBody::Read { .. } => scheduler.admit_read(Tenant::Owner(volume), *now),
        _ if ask.data_range().is_some() => scheduler.admit_read(Tenant::Readers(volume), *now),
        _ => Ok(()),
    };
    is_admitted(turn.context, outcome)
}

fn is_admitted(context: &mut NodeContext, outcome: Result<(), Wait>) -> bool {
    if outcome == Err(Wait::Disk) {
        context.health.note_behind(context.now);
    }
    outcome.is_ok()
}

/// Changes without a payload add to the journal too, and only this holds them back.
fn is_journal_behind(context: &NodeContext) -> bool {
    context.store.journal_backlog().is_half_full()
}
