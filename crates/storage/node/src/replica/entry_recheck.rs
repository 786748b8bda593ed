//! Reads damaged entries again. A disk's errors may pass, and no other replica within reach may have the entry.

use parvol_consensus::Group;
use parvol_types::EntryId;

use super::ReplicaInfo;
use crate::context::NodeContext;
use crate::schedule::ReadPurpose;

/// A walk over the damaged entries that a group needs, one read at a time.
#[derive(Default)]
pub(super) struct EntryRecheck {
    is_reading: bool,
}

impl EntryRecheck {
    /// Starts a walk, unless one is under way.
    pub fn start(&mut self, context: &mut NodeContext, replica: ReplicaInfo, group: &Group) {
        if !self.is_reading {
            self.read_after(context, replica, group, EntryId::default());
        }
    }

    /// Goes on after the entry that was last read.
    pub fn read_after(
        &mut self,
        context: &mut NodeContext,
        replica: ReplicaInfo,
        group: &Group,
        last: EntryId,
    ) {
        let next = group.next_needed_damage(last);
        self.is_reading = next.is_some();
        if let Some(entry) = next {
            replica.read_entry(context, entry.id, entry.payload_bytes(), ReadPurpose::Recheck(entry.id));
        }
    }
}
