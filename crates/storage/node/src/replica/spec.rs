//! What the manager last assigned to a replica.

use parvol_consensus::Group;
use parvol_types::control::{Newest, ReplicaInventory, Target};
use parvol_types::limits::REPLICAS;

use crate::saved::MetadataCopy;

pub(super) struct ReplicaSpec {
    target: Option<Target>,
    metadata: MetadataCopy,
    /// Whether that has changed since the replica was last advanced. Any number of changes share one save.
    has_new_metadata: bool,
    /// The revision of the operator's last word that the replica has taken.
    pub trusted_at: Option<u64>,
}

impl ReplicaSpec {
    pub fn new(metadata: MetadataCopy) -> Self {
        Self { target: None, metadata, has_new_metadata: false, trusted_at: None }
    }

    pub fn target(&self) -> Option<&Target> {
        self.target.as_ref()
    }

    pub fn set_target(&mut self, group: &mut Group, target: Target) {
        self.target = Some(target.clone());
        group.set_target(target);
    }

    pub fn metadata(&self) -> &MetadataCopy {
        &self.metadata
    }

    pub fn set_metadata(&mut self, metadata: MetadataCopy) {
        (self.metadata, self.has_new_metadata) = (metadata, true);
    }

    pub fn has_change(&self) -> bool {
        self.has_new_metadata
    }

    /// Whether the caller must save the metadata.
    pub fn take_change(&mut self) -> bool {
        std::mem::take(&mut self.has_new_metadata)
    }

    pub fn inventory(&self, group: &Group) -> ReplicaInventory {
        let (members, record) = (group.latest_members(), self.metadata.record.clone());
        ReplicaInventory { record, generation: members.generation, members: members.all().collect() }
    }

    /// The latest of the managers' decisions that the replica has seen, by which a manager notices old metadata.
    pub fn newest(&self, group: &Group) -> Newest {
        let members = group.latest_members();
        Newest {
            voter_serial: members.voters.iter().map(|voter| voter.serial).fold(0, u32::max),
            is_replacing: members.voters.len() > REPLICAS,
            epoch: group.latest_epoch(),
            generation: members.generation.max(self.target().map_or(0, |target| target.generation)),
            volume_bytes: self.metadata.volume_bytes,
        }
    }
}
