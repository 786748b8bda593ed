//! The entries that a leader has made and may not write yet. They wait for witnesses, or at level 2 for a challenge
//! (`crate::continuity::Decisions`).
//!
//! To the group they are writes that take a little longer. If the node is isolated first, they are lost as in a crash.

use parvol_consensus::{Entry, Group};
use parvol_store::WriteQueue;
use parvol_types::{ChunkId, EntryId};
use parvol_wire::Payload;

use crate::context::NodeContext;
use crate::peers::Channel;
use crate::saved;

struct Unconfirmed {
    /// Present at level 2, where the entry is sent at once.
    decision: Option<u64>,
    entry: Entry,
    payload: Payload,
    /// The store has set its room aside for this queue.
    queue: WriteQueue,
}

#[derive(Default)]
pub(super) struct UnconfirmedEntries(Vec<Unconfirmed>);

impl UnconfirmedEntries {
    /// The store has just said that it has room for the payload.
    pub fn push(
        &mut self,
        context: &mut NodeContext,
        chunk: ChunkId,
        group: &Group,
        entry: Entry,
        payload: &Payload,
    ) {
        let queue = context.store.queue_for(payload.class(), payload.len() as u64);
        context.store.set_aside(queue, payload.len() as u64);
        let decisions = &mut context.peers.continuity.decisions;
        let decision = match Channel::for_payload(payload) {
            _ if group.uses_witnesses() => None,
            Channel::Page => Some(decisions.note_page(chunk, context.now)),
            _ => Some(decisions.note(chunk, context.now)),
        };
        self.0.push(Unconfirmed { decision, entry, payload: payload.clone(), queue });
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn unsent_bytes(&self) -> u64 {
        self.0.iter().filter(|it| it.decision.is_none()).map(|it| it.payload.len() as u64).sum()
    }

    pub fn payload(&self, id: EntryId) -> Option<&Payload> {
        self.0.iter().find(|it| it.entry.id == id).map(|it| &it.payload)
    }

    /// Writes those that are witnessed or confirmed, and leaves their payloads among the `fresh` ones. Call it before the
    /// group's effects are carried out, since they may need such an entry.
    pub fn write_confirmed(
        &mut self,
        context: &mut NodeContext,
        chunk: ChunkId,
        group: &Group,
        fresh: &mut Vec<(EntryId, Payload)>,
    ) {
        self.0.retain(|it| {
            let may_write = it.decision.is_some_and(|number| context.peers.continuity.is_confirmed(number))
                || group.is_witnessed(it.entry.id);
            if may_write {
                context.store.give_back(it.queue, it.payload.len() as u64);
                append(context, chunk, &it.entry, &it.payload);
                if let (None, Err(at)) =
                    (it.decision, fresh.binary_search_by_key(&it.entry.id, |(id, _)| *id))
                {
                    fresh.insert(at, (it.entry.id, it.payload.clone()));
                }
            }
            !may_write
        });
    }

    /// Returns whether any was `unwanted`.
    pub fn discard(&mut self, context: &mut NodeContext, unwanted: impl Fn(EntryId) -> bool) -> bool {
        let before = self.0.len();
        for dropped in self.0.extract_if(.., |it| unwanted(it.entry.id)) {
            context.store.give_back(dropped.queue, dropped.payload.len() as u64);
        }
        self.0.len() < before
    }

    /// Gives back its memory, unless an entry waits.
    pub fn shrink(&mut self) {
        if self.0.is_empty() {
            self.0 = Vec::new();
        }
    }
}

pub(super) fn append(context: &mut NodeContext, chunk: ChunkId, entry: &Entry, payload: &Payload) {
    assert_eq!(entry.payload_bytes(), payload.len() as u64, "an entry is stored with its own payload");
    if Channel::for_payload(payload) == Channel::Urgent {
        context.scheduler.note_awaited(context.now);
    }
    context.store.append_digested(
        payload.class(),
        chunk,
        entry.id,
        saved::encode(entry, context.store.level()),
        payload.bytes(),
        payload.digest(),
    );
}
