//! Bounds the entries that no room was reserved for.
//!
//! A fence, a cancellation or a long trim asks for no room, so that it works on a full disk (C11). Yet each takes
//! some of the journal until it is released. The store allows for [`RESERVED_ENTRIES`] of them in every replica.
//! While its node has no spare room a replica keeps within those, and so cannot take what another one needs.

use parvol_consensus::{Action, Entry};
use parvol_types::Index;
use parvol_types::limits::{RESERVED_ENTRIES, space_for_entry};
use parvol_types::request::{Op, Refusal};

use super::Replica;
use crate::context::{NodeContext, Turn};
use crate::space::spare_bytes;

impl Replica {
    /// Refuses a leader's next entry if it would exceed the allowance. A leader uses only half of it, which leaves
    /// the rest for a follower that learns of commits later.
    pub(super) fn check_entry_allowance(&mut self, turn: &mut Turn, action: &Action) -> Result<(), Refusal> {
        let next = self.group.held_slots().end;
        let may_hold = action.demand().is_some()
            || !self.group.is_serving()
            || self.may_apply(turn.host, action) && self.may_hold(turn, next, RESERVED_ENTRIES / 2);
        if may_hold { Ok(()) } else { Err(Refusal::Busy) }
    }

    /// Whether to store an entry that a peer has sent. One that is dropped is sent again.
    pub(super) fn may_accept(&mut self, turn: &mut Turn, entry: &Entry) -> bool {
        // A replica that has yet to join its leader, or is incomplete, cannot release the entries that it has to
        // make room for more. It may use the first part of the journal's reserve instead.
        entry.action.demand().is_some()
            || self.may_apply(turn.host, &entry.action)
                && self.may_hold(turn, entry.id.index, RESERVED_ENTRIES)
            || !self.group.releases_as_it_applies() && turn.host.store.has_room_for_state()
    }

    fn may_apply(&self, host: &mut NodeContext, action: &Action) -> bool {
        let Action::Command(_, Op::Zero(range)) = action else { return true };
        // The group refuses a malformed range.
        !range.is_sectors_within(self.chunk_bytes) || host.store.has_room_for_trim(self.chunk, *range)
    }

    /// The limit is on slots and not on a count, so that later entries never take the place of the one that
    /// would fill a hole.
    fn may_hold(&mut self, turn: &mut Turn, index: Index, slots: u64) -> bool {
        let is_within = |replica: &Self| index.0 < replica.group.held_slots().start.0 + slots;
        if is_within(self) || spare_bytes(&turn.host.store) > 0 {
            return true;
        }
        if self.group.can_compact() {
            self.make_room(turn);
        }
        is_within(self)
    }

    /// What its entries cost the node. Those without a payload take memory and journal too.
    pub fn retained_bytes(&self) -> u64 {
        let slots = self.group.held_slots();
        self.group.retained_bytes().max(slots.end.0.saturating_sub(slots.start.0) * space_for_entry(0))
    }
}
