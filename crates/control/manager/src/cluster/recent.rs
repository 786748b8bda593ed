//! What a volume's records said a short while ago, which its owner needs in order to vouch (C9).
//!
//! It is not stored. An owner vouches only for a chunk that has served under this manager, and so has left the
//! decisions of earlier ones behind.

use std::collections::{BTreeMap, BTreeSet};

use parvol_types::Epoch;
use parvol_types::control::Target;
use parvol_types::vouch::MAX_EARLIER_TARGETS;

use super::ChunkRecord;
use super::takeovers::WaitingTakeovers;

#[derive(Debug, Default)]
pub(super) struct Recent {
    /// The last size that was confirmed, if the volume has grown since.
    pub confirmed_bytes: Option<u64>,
    /// For each moving chunk, the targets before its present one, oldest first.
    pub earlier_targets: BTreeMap<u32, Vec<Target>>,
    /// The revision at which each chunk last changed, if it has under this manager.
    pub changed_chunks: BTreeMap<u32, u64>,
    /// The chunks that readers have read without some voter since the owner's last query.
    pub read_without_a_voter: BTreeSet<u32>,
    pub takeovers: WaitingTakeovers,
    /// The epoch before the present one.
    pub earlier_epoch: Option<Epoch>,
    /// The latest epoch that was taken only for a snapshot, and the last before it that may have had an owner.
    snapshot_epoch: Option<(Epoch, Epoch)>,
}

impl Recent {
    /// The present epoch has been taken only for a snapshot.
    pub fn note_snapshot_epoch(&mut self, epoch: Epoch) {
        if self.snapshot_epoch.is_none_or(|(known, _)| known != epoch) {
            self.snapshot_epoch = self.earlier_epoch.map(|earlier| (epoch, self.last_owned(earlier)));
        }
    }

    /// The last epoch up to this one that may have had an owner.
    pub fn last_owned(&self, epoch: Epoch) -> Epoch {
        self.snapshot_epoch.filter(|&(it, _)| it == epoch).map_or(epoch, |(_, owned)| owned)
    }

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
