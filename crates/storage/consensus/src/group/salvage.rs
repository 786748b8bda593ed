//! What a replica holds, for copying a chunk whose majority is lost.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use parvol_types::EntryId;
use parvol_types::request::Op;
use parvol_types::salvage::{Etag, Holdings, Patch};

use super::Group;
use crate::{Action, ChunkState, Effect, Entry};

impl Group {
    /// Also gives what must be applied to the blocks, in order. A follower hears of a commit only after the owner, and
    /// applies nothing after a restart until it has a leader, so its last acknowledged writes are only there.
    pub fn holdings(&self) -> (Holdings, Vec<Patch>) {
        let (mut state, mut patches) = (self.chunk_state.clone(), Vec::new());
        // A log-only replica's state is ahead of its blocks, so the entries between them are replayed on one that has
        // yet to decide them.
        let mut replayed = ChunkState { intent: None, decision: None, ..state.clone() };
        for entry in self.log.after(self.blocks_through()) {
            let index = entry.id.index;
            let effect = match entry.action {
                _ if index > self.log.applied.prefix() => state.apply(entry),
                Action::Command(_, Op::Freeze(_) | Op::Rollback(_), _) => None,
                Action::Command(_, op, fingerprint) => replayed.apply_op(entry.id, op, fingerprint),
                _ => None,
            };
            let change = match effect {
                Some(Effect::Store { entry, range, .. }) => Some((range, Some(entry))),
                Some(Effect::Zero { range, .. }) => Some((range, None)),
                _ => None,
            };
            patches.extend(change.map(|(range, payload)| Patch { index, range, payload }));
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
            &patches,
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
            has_patches: !patches.is_empty(),
            intent,
            decision: state.decision,
            etag: Etag(BuildHasherDefault::<DefaultHasher>::new().hash_one(data)),
        };
        (holdings, patches)
    }

    /// The length of an entry's payload, if the entry is here and not known to be damaged.
    pub fn payload_bytes_of(&self, id: EntryId) -> Option<u64> {
        self.log.sound(id).map(Entry::payload_bytes)
    }
}
