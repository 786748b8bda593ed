//! What a replica holds, for copying a chunk whose majority is lost.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use parvol_types::request::Op;
use parvol_types::salvage::{Etag, Holdings, Patch, SalvageView};
use parvol_types::{EntryId, Index, Range, SnapshotId};

use super::Group;
use crate::{Action, ChunkState, Effect, Entry};

/// How to make a chunk's data of a replica's blocks.
#[derive(Debug, Default, Hash)]
pub struct Overlay {
    /// The slot of the snapshot whose blocks to take in place of the latest.
    pub layer: Option<Index>,
    /// What must be applied to them, in order.
    pub patches: Vec<Patch>,
}

impl Overlay {
    /// A rollback in slot `index` that the blocks do not show. It goes back to the slot `base`, or to zeroes if that is zero.
    fn roll_back(&mut self, base: Index, index: Index, chunk_bytes: u64) {
        self.patches.retain(|patch| patch.index < base);
        if base == Index(0) {
            self.patches.push(Patch { index, range: Range::new(0, chunk_bytes), payload: None });
        } else {
            self.layer = Some(self.layer.map_or(base, |earlier| earlier.min(base)));
        }
    }
}

impl Group {
    /// A follower hears of a commit only after the owner, and applies nothing after a restart until it has a leader. So its
    /// last acknowledged changes are only in the overlay.
    pub fn holdings(&self, view: SalvageView) -> (Holdings, Overlay) {
        let (mut state, mut overlay) = self.replay_log();
        let snapshots = &state.snapshots;
        let base = match view {
            SalvageView::Snapshot(id) => snapshots.slot_of(id),
            SalvageView::Empty => Some(Index(0)),
            // A rollback is never called off, and may have ended without this replica.
            SalvageView::Latest => snapshots
                .is_newest(Some(SnapshotId::ROLLBACK))
                .then(|| snapshots.held.iter().nth_back(1).map_or(Index(0), |held| held.1)),
        };
        if let Some(base) = base {
            overlay.roll_back(base, self.log.accepted.known.last().next(), self.settings.chunk_bytes);
            state.intent = None;
        }
        let intent = state.intent.map(|intent| {
            (
                intent.border,
                Patch {
                    index: intent.entry.index,
                    range: intent.range,
                    payload: (intent.payload_bytes() > 0).then_some(intent.entry),
                },
            )
        });
        let has_holes = self.log.accepted.known.prefix() < self.log.accepted.known.last();
        let data = (
            state.epoch,
            state.digest.sum.0,
            self.log_only_after,
            has_holes,
            &overlay,
            intent.map(|it| it.1),
        );
        let holdings = Holdings {
            is_serving: self.is_serving(),
            is_log_only: self.is_log_only(),
            has_holes,
            term: self.log.accepted.term_history.term(),
            last: self.log.accepted.known.last(),
            epoch: state.epoch,
            commands: state.digest.sum,
            has_patches: !overlay.patches.is_empty(),
            intent,
            decision: state.decision,
            etag: Etag(BuildHasherDefault::<DefaultHasher>::new().hash_one(data)),
        };
        (holdings, overlay)
    }

    /// The state and the data as they would be if every entry in the log were applied.
    fn replay_log(&self) -> (ChunkState, Overlay) {
        let (mut state, mut overlay) = (self.chunk_state.clone(), Overlay::default());
        // A log-only replica's state is ahead of its blocks, so the entries between them are replayed on one that has
        // yet to decide them.
        let mut replayed = ChunkState { intent: None, decision: None, ..state.clone() };
        let mut freezes = Vec::new();
        for entry in self.log.after(self.blocks_through()) {
            let index = entry.id.index;
            let effect = match entry.action {
                _ if index > self.log.applied.prefix() => state.apply(entry),
                Action::Command(_, Op::Freeze(id), _) => {
                    freezes.push((Some(id), index));
                    None
                }
                // Its blocks show this, but none of the writes before it.
                Action::Command(_, Op::Rollback(id), _) => {
                    let base = freezes.iter().find(|it| it.0 == id).map_or(Index(0), |it| it.1);
                    overlay.patches.retain(|patch| patch.index < base);
                    None
                }
                Action::Command(_, op, fingerprint) => replayed.apply_op(entry.id, op, fingerprint),
                _ => None,
            };
            match effect {
                Some(Effect::Store { entry, range, .. }) => {
                    overlay.patches.push(Patch { index, range, payload: Some(entry) })
                }
                Some(Effect::Zero { range, .. }) => {
                    overlay.patches.push(Patch { index, range, payload: None })
                }
                Some(Effect::Rollback { base, .. }) => {
                    overlay.roll_back(base, index, self.settings.chunk_bytes)
                }
                _ => {}
            }
        }
        (state, overlay)
    }

    /// The length of an entry's payload, if the entry is here and not known to be damaged.
    pub fn payload_bytes_of(&self, id: EntryId) -> Option<u64> {
        self.log.sound(id).map(Entry::payload_bytes)
    }
}
