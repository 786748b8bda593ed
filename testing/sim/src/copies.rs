//! The cluster's own acts leave every write that its leader keeps on two disks (C1).
//!
//! This is checked whenever a voter gives up its blocks. It goes by owners' commands, and not by slots, so it holds
//! after a vouch too.

use std::collections::BTreeMap;

use parvol_consensus::{Action, Group, IndexSet};
use parvol_node::Node;
use parvol_types::limits::MAX_INDEX_SET_SPAN;
use parvol_types::{ChunkId, Epoch, NodeId, ReplicaId, Seq, Term};

use crate::recorder::count;
use crate::{Plan, Violation};

#[derive(Default)]
pub(crate) struct Copies {
    /// What each replica held after its node's last step.
    held: BTreeMap<(ChunkId, NodeId), Held>,
    /// What faults may have taken since the last audit. It still counts, since the cluster did not give it up.
    taken: Vec<(ChunkId, Held)>,
}

#[derive(Clone)]
struct Held {
    replica: ReplicaId,
    term: Term,
    is_leader: bool,
    is_complete: bool,
    is_voter: bool,
    /// The latest owner, and those of its commands that are in the replica's blocks or its log.
    owner: Epoch,
    commands: IndexSet<Seq>,
}

impl Held {
    fn of(group: &Group) -> Self {
        let state = group.chunk_state();
        let (mut owner, mut commands) = (state.epoch, state.done.clone());
        for entry in group.entries_after(group.applied().prefix()) {
            match entry.action {
                Action::Fence(epoch) => (owner, commands) = (epoch, IndexSet::default()),
                Action::Command(seq, ..) if commands.reaches(seq, MAX_INDEX_SET_SPAN) => commands.insert(seq),
                _ => {}
            }
        }
        Self {
            replica: group.id(),
            term: group.term(),
            is_leader: group.is_leader(),
            is_complete: !group.is_log_only(),
            is_voter: group.latest_members().has_voter(group.id()),
            owner,
            commands,
        }
    }

    fn has(&self, owner: Epoch, seq: Seq) -> bool {
        self.is_complete && (self.owner > owner || self.owner == owner && self.commands.contains(seq))
    }
}

impl Plan {
    /// Any other planted fault is to be caught by the promise that its test names.
    pub(crate) fn counts_copies(&self) -> bool {
        #[cfg(feature = "planted-faults")]
        if self.node.group.planted.is_some_and(|it| it != parvol_consensus::Fault::ResetAnyDiverged)
            || !self.node.group.also_planted.is_empty()
        {
            return false;
        }
        true
    }
}

impl Copies {
    /// A fault is about to destroy some of a node's data.
    pub fn note_loss(&mut self, node: NodeId) {
        let on_node = self.held.iter().filter(|(key, _)| key.1 == node);
        self.taken.extend(on_node.map(|(key, held)| (key.0, held.clone())));
    }

    pub fn note_audit(&mut self) {
        self.taken.clear();
    }

    /// A node has started, perhaps on another disk or from an image.
    pub fn forget(&mut self, node: NodeId) {
        self.held.retain(|key, _| key.1 != node);
    }

    /// Follows each step of a node.
    pub fn check(&mut self, node: &Node) -> Result<(), Violation> {
        for (chunk, group) in node.groups() {
            let id = group.id().node;
            let Some(before) = self.held.insert((chunk, id), Held::of(group)) else { continue };
            if before.replica != group.id() || !before.is_complete || !before.is_voter || !group.is_log_only()
            {
                continue;
            }
            count("voters that gave up their blocks", 1);
            let all = self.held.range((chunk, NodeId(0))..=(chunk, NodeId(u32::MAX)));
            let others = Vec::from_iter(all.map(|it| it.1).filter(|it| it.replica.node != id));
            let Some(leader) = others.iter().find(|it| it.is_leader && it.term == group.term()) else {
                continue;
            };
            let is_logged = |seq| {
                let mut entries = group.entries_after(Default::default());
                entries.any(|it| matches!(it.action, Action::Command(other, ..) if other == seq))
            };
            let given_up = (1..=before.commands.last().0).map(Seq).filter(|&seq| {
                before.commands.contains(seq) && leader.has(before.owner, seq) && !is_logged(seq)
            });
            let taken = self.taken.iter().filter(|it| it.0 == chunk).map(|it| &it.1);
            let thirds = others.iter().copied().chain(taken);
            let thirds = thirds.filter(|it| ![id, leader.replica.node].contains(&it.replica.node));
            for seq in given_up {
                if !thirds.clone().any(|it| it.has(before.owner, seq)) {
                    return Err(Violation::OneCopy { chunk, node: id, seq });
                }
            }
        }
        Ok(())
    }
}
