//! What a volume's records said a short while ago, which its owner needs in order to vouch (C9).
//!
//! It is not stored. An owner vouches only for a chunk that has served under this manager, and so has left the
//! decisions of earlier ones behind.

use std::collections::{BTreeMap, BTreeSet};

use parvol_types::control::Target;
use parvol_types::vouch::MAX_EARLIER_TARGETS;
use parvol_types::{Epoch, NodeId, Time};

use super::ChunkRecord;
use super::watermarks::{HandedOn, Replaced, Shortfall};

#[derive(Debug, Default)]
pub(super) struct Recent {
    /// The last size that was confirmed, if the volume has grown since.
    pub confirmed_bytes: Option<u64>,
    /// For each moving chunk, the targets before its present one, oldest first.
    pub earlier_targets: BTreeMap<u32, Vec<Target>>,
    /// The revision at which each chunk last changed, if it has under this manager.
    pub changed_chunks: BTreeMap<u32, u64>,
    /// The chunks that, since the owner's last query, readers have read without some voter, or that want it as a witness.
    pub chunks_to_check: BTreeSet<u32>,
    /// The last epoch whose owner has said that it serves.
    pub served_in: Option<Epoch>,
    /// When each waiting takeover last asked this manager, by its token.
    pub takeovers: BTreeMap<u64, Time>,
    /// The last owner that a node has reported to hear, that node, and when it did.
    pub owner_heard: Option<(Epoch, NodeId, Time)>,
    /// When the latest owner last called this manager, directly or through a node.
    pub owner_called_at: Option<Time>,
    pub replaced: Option<Replaced>,
    /// What nodes have relayed from owners that were not leaving.
    pub relayed: HandedOn,
    /// The chunks that an owner has said it cannot reach, and when it last did.
    pub unreached: BTreeMap<u32, (Epoch, Time)>,
    /// Fixed when the first owner that is newer than the metadata is believed.
    pub last_believed_epoch: Option<u64>,
    /// Whether the volume is older than this manager.
    pub was_loaded: bool,
    /// The last owner that has said that it has no more to hand on.
    pub handed_over_by: Option<Epoch>,
    /// The revision at which the watermarks last changed, if they have under this manager.
    pub watermarks_changed: u64,
    pub shortfalls: BTreeMap<u32, Shortfall>,
    /// When the last node will stop listing an owner that has fallen silent. The silence may be older than this manager's clock.
    pub owner_faded: Option<(Epoch, Time)>,
    /// The last to report of those that read the volume itself, and when it did. The list of readers may be full.
    pub last_live_reader: Option<(String, Time)>,
    pub standbys: super::standbys::Standbys,
    pub plain_mount: Option<super::plain_mounts::PlainMount>,
}

impl Recent {
    pub fn note_chunk(&mut self, index: u32, old: &ChunkRecord, new: &ChunkRecord) {
        if new.leaving.is_empty() || old.unverified {
            self.earlier_targets.remove(&index);
        } else if new.generation != old.generation {
            let earlier = self.earlier_targets.entry(index).or_default();
            earlier.push(old.target());
            earlier.drain(..earlier.len().saturating_sub(MAX_EARLIER_TARGETS));
        }
    }
}
