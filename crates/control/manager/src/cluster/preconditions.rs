//! A request that arrives late or twice changes only what its sender meant (C8).
//!
//! | Request | What ties it to its object |
//! |---|---|
//! | create | its token, which is remembered after the volume's deletion too |
//! | resize, delete | the volume's id |
//! | limits | the volume's id, and the revision of its limits |
//! | rename, rollback | the volume's id and its epoch |
//! | attach | the volume's id, and the epoch that it replaces |
//! | release, a gateway's report | the volume's id and the owner's epoch |
//! | duty, reserve, trust | the node's revision |
//! | a heartbeat that changes a record | a revision that only a running node can send back |

use parvol_api::{AdminState, NodeSeen, Owner, Rejection, VolumeIdentity, VolumeSeen};
use parvol_types::{ChunkId, NodeId, VolumeId};

use super::{Change, Cluster, NodeRecord};

impl Cluster {
    /// Which volume has this name.
    pub fn identify(&self, name: &str) -> Result<VolumeIdentity, Rejection> {
        let id = self.lookup(name)?;
        Ok(VolumeIdentity { id, epoch: self.with_reported_owner(id).epoch.number })
    }

    /// Fails if the name is no longer that of the volume which the sender saw, or the volume has been attached since.
    pub fn check_same_volume(&self, name: &str, seen: VolumeSeen) -> Result<(), Rejection> {
        let present = self.identify(name)?;
        if seen.id.is_some_and(|id| id != present.id.0) {
            Err(Rejection::VolumeGone)
        } else if seen.epoch.is_some_and(|epoch| epoch != present.epoch) {
            Err(Rejection::EpochChanged)
        } else {
            Ok(())
        }
    }

    /// The same for an attachment. The sender's own does not count, so that it can repeat its request.
    pub fn check_same_epoch(&self, name: &str, seen: VolumeSeen, sender: &Owner) -> Result<(), Rejection> {
        let is_repeat = self.with_reported_owner(self.lookup(name)?).owner.as_ref() == Some(sender);
        self.check_same_volume(name, VolumeSeen { epoch: seen.epoch.filter(|_| !is_repeat), ..seen })
    }

    /// [`Self::delete`], of the volume that the sender saw. A repeat succeeds and changes nothing.
    pub fn delete_seen(&self, name: &str, seen: VolumeSeen, force: bool) -> Result<Vec<Change>, Rejection> {
        if seen.id.is_some_and(|id| self.deleted.contains_key(&VolumeId(id))) {
            return Ok(Vec::new());
        }
        self.check_same_volume(name, seen)?;
        let changes = self.delete(name, force)?;
        self.check_name_is_current(self.lookup(name)?).map(|()| changes)
    }

    /// Fails while a node that has yet to report may know the volume by another name. The sender has read the id from this
    /// metadata too, so that proves nothing (C16).
    ///
    /// A majority of chunk 0 shares a node with the one that stored the last name. Without it, each node that may hold that
    /// chunk must have reported, if only from an empty disk, or be given up.
    fn check_name_is_current(&self, volume: VolumeId) -> Result<(), Rejection> {
        let first = ChunkId { volume, index: 0 };
        let record = self.chunk(first);
        if !self.staleness.unconfirmed.contains_key(&volume)
            || record.leaving.is_empty() && self.is_true_of_most(first, &record.target().voters, |_, _| true)
        {
            return Ok(());
        } else if let Some(node) = self.disputing_nodes().next() {
            return Err(Rejection::Disputed(node));
        }
        let silent = self.nodes.iter().find(|&(id, node)| {
            let may_hold = record.unverified || record.members().any(|it| it.replica.node == *id);
            may_hold && node.heard.is_none() && node.record.admin_state != AdminState::Leave
        });
        silent.map_or(Ok(()), |(&id, _)| Err(Rejection::NameUnconfirmed(id)))
    }

    /// Passes on the `changes` of an operator's command to a node, if nothing has happened to the node since
    /// the sender looked. Even a command that changes nothing gives the node a new revision, so that an
    /// earlier one cannot undo it. A repeat succeeds for as long as its effect stands.
    pub fn command_node(
        &self,
        id: NodeId,
        seen: NodeSeen,
        mut changes: Vec<Change>,
    ) -> Result<Vec<Change>, Rejection> {
        let present = &self.node(id)?.record;
        let at = changes.iter().position(|change| matches!(change, Change::Node(..)));
        let wanted = match at.map(|at| changes.remove(at)) {
            Some(Change::Node(_, record)) => record,
            _ => present.clone(),
        };
        if seen.revision.is_some_and(|seen| seen != present.revision) {
            let NodeRecord { trusted_at, trust_revision, .. } = *present;
            let is_done =
                NodeRecord { trusted_at, trust_revision, ..wanted } == *present && changes.is_empty();
            return if is_done { Ok(changes) } else { Err(Rejection::NodeChanged(id)) };
        }
        changes.push(Change::Node(id, NodeRecord { revision: self.revision + 1, ..wanted }));
        Ok(changes)
    }

    /// The revision that a heartbeat must bring back before its `changes` are stored, unless it has. A late
    /// heartbeat could otherwise make an earlier disk or trust id pass for the latest.
    pub fn heartbeat_challenge(&self, id: NodeId, seen: NodeSeen, changes: &[Change]) -> Option<u64> {
        let changed = self.nodes.get(&id)?.changed;
        let changes_record = changes.iter().any(|change| matches!(change, Change::Node(..)));
        (changes_record && seen.revision != Some(changed)).then_some(changed)
    }
}
