//! The entries that a leader has made and may not write yet. They wait for witnesses, or at level 2 for a challenge
//! (`crate::continuity::Decisions`).
//!
//! To the group they are writes that take a little longer. If the node is isolated first, they are lost as in a crash.

use parvol_consensus::{Entry, Group};
use parvol_store::WriteQueue;
use parvol_types::timing::TICK;
use parvol_types::{ChunkId, EntryId, Index, Time};
use parvol_wire::Payload;

use crate::context::NodeContext;
use crate::peers::Channel;
use crate::saved;

struct Unconfirmed {
    /// Present at level 2, where the entry is sent at once.
    decision: Option<u64>,
    entry: Entry,
    payload: Payload,
    echoes_due: Time,
    /// The store has set its room aside for this queue.
    queue: WriteQueue,
}

#[derive(Default)]
pub(super) struct UnconfirmedEntries {
    waiting: Vec<Unconfirmed>,
    /// The slot of the last that was made, and when its echoes are late.
    newest: (Index, Time),
}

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
        if group.uses_witnesses() && Channel::for_payload(payload) == Channel::Urgent {
            context.precedence.note_news(chunk);
        }
        let decisions = &mut context.peers.continuity.decisions;
        let decision = match Channel::for_payload(payload) {
            _ if group.uses_witnesses() => None,
            Channel::Page => Some(decisions.note_page(chunk, context.now)),
            _ => Some(decisions.note(chunk, context.now)),
        };
        let echoes_due = context.now + TICK;
        self.newest = (entry.id.index, echoes_due);
        self.waiting.push(Unconfirmed { decision, entry, payload: payload.clone(), echoes_due, queue });
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty()
    }

    /// Whether an urgent one waits for witnesses.
    pub fn has_urgent(&self) -> bool {
        self.waiting
            .iter()
            .any(|it| it.decision.is_none() && Channel::for_payload(&it.payload) == Channel::Urgent)
    }

    /// The owner is asked about anything else at once.
    pub fn are_pages(&self) -> bool {
        self.waiting.iter().all(|it| Channel::for_payload(&it.payload) == Channel::Page)
    }

    /// When the followers' echoes of the oldest are late.
    pub fn echoes_due(&self) -> Option<Time> {
        self.waiting.first().map(|oldest| oldest.echoes_due)
    }

    /// Whether an echo of this slot is known to have come in time.
    pub fn is_in_time(&self, slot: Index, now: Time) -> bool {
        slot == self.newest.0 && now < self.newest.1
    }

    pub fn unsent_bytes(&self) -> u64 {
        self.waiting.iter().filter(|it| it.decision.is_none()).map(|it| it.payload.len() as u64).sum()
    }

    pub fn payload(&self, id: EntryId) -> Option<&Payload> {
        self.waiting.iter().find(|it| it.entry.id == id).map(|it| &it.payload)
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
        self.waiting.retain(|it| {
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
        let before = self.waiting.len();
        for dropped in self.waiting.extract_if(.., |it| unwanted(it.entry.id)) {
            context.store.give_back(dropped.queue, dropped.payload.len() as u64);
        }
        self.waiting.len() < before
    }

    /// Gives back its memory, unless an entry waits.
    pub fn shrink(&mut self) {
        if self.waiting.is_empty() {
            self.waiting = Vec::new();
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
