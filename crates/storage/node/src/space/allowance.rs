//! Bounds the entries that no room was reserved for.
//!
//! A fence, a cancellation or a long trim asks for no room, so that it works on a full disk (C11). Yet each takes
//! some of the journal until it is released. The store allows for [`RESERVED_ENTRIES`] of them in every replica.
//! A replica keeps within those and its share of the node's spare room, and so cannot take what another one needs.

use parvol_consensus::{Action, Entry, Group, Intent, IntentKind};
use parvol_types::Index;
use parvol_types::limits::{RESERVED_ENTRIES, space_for_entry};
use parvol_types::request::{Decision, Op, RequestError};

use super::spare_bytes;
use crate::context::{NodeContext, Turn};
use crate::replica::ReplicaInfo;

/// What an entry without a payload adds to the journal's reserve, at most.
const SLOT_RESERVE_BYTES: u64 = 1024;

/// Refuses a leader's next entry if it would exceed the allowance. A leader uses only half of it, which leaves
/// the rest for a follower that learns of commits later.
pub(crate) fn check_next_entry(
    turn: &mut Turn,
    replica: &ReplicaInfo,
    group: &mut Group,
    action: &Action,
) -> Result<(), RequestError> {
    let next = group.held_slots().end;
    let may_hold = action.demand().is_some()
        || !group.is_serving()
        || may_apply(turn.context, replica, group, action)
            && may_hold(turn, replica, group, next, RESERVED_ENTRIES / 2);
    if may_hold { Ok(()) } else { Err(RequestError::Busy) }
}

/// Whether to store an entry that a peer has sent. One that is dropped is sent again.
pub(crate) fn may_accept(turn: &mut Turn, replica: &ReplicaInfo, group: &mut Group, entry: &Entry) -> bool {
    // A replica that has yet to join its leader, or is log-only, cannot release the entries that it has to
    // make room for more. It may use the first part of the journal's reserve instead.
    entry.action.demand().is_some()
        || may_apply(turn.context, replica, group, &entry.action)
            && may_hold(turn, replica, group, entry.id.index, RESERVED_ENTRIES)
        || !group.releases_as_it_applies() && turn.context.store.has_room_for_state()
}

fn may_apply(context: &mut NodeContext, replica: &ReplicaInfo, group: &Group, action: &Action) -> bool {
    let Action::Command(_, op, _) = action else { return true };
    let range = match (op, group.chunk_state().intent) {
        (Op::Zero(range) | Op::PrepareZero(_, range, _) | Op::DecideZero(_, range), _) => range,
        // Its room is kept from the start, unless the intent came with a copy.
        (Op::Resolve(_, Decision::Commit), Some(Intent { kind: IntentKind::Trim(_), range, .. })) => {
            return !context.store.may_hold_data(replica.chunk, range)
                || context.store.reserve_for_hiding(replica.chunk.into(), range);
        }
        _ => return true,
    };
    // The group refuses a malformed range.
    !range.is_sectors_within(replica.chunk_bytes) || context.store.has_room_for_trim(replica.chunk, *range)
}

/// The limit is on slots and not on a count, so that later entries never take the place of the one that
/// would fill a hole.
fn may_hold(turn: &mut Turn, replica: &ReplicaInfo, group: &mut Group, index: Index, slots: u64) -> bool {
    let is_within = |group: &Group| index.0 < group.held_slots().start.0 + slots;
    // The store learns of entries only when their replica advances, so each replica counts on no more than its share.
    let store = &turn.context.store;
    let spare_slots = || spare_bytes(store) / SLOT_RESERVE_BYTES / store.chunk_count().max(1);
    if is_within(group) || index.0 < group.held_slots().start.0 + slots + spare_slots() {
        return true;
    }
    if group.can_compact() {
        group.make_room(&turn.links(replica.chunk));
    }
    is_within(group)
}

/// What a group's entries cost the node. Those without a payload take memory and journal too.
pub(crate) fn retained_bytes(group: &Group) -> u64 {
    let slots = group.held_slots();
    group.retained_bytes().max(slots.end.0.saturating_sub(slots.start.0) * space_for_entry(0))
}
