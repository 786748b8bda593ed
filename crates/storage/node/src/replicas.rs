//! A node's replicas, and which of them need attention. An idle one costs nothing here.

use std::collections::{BTreeSet, VecDeque};

use parvol_types::request::RequestError;
use parvol_types::timing::TICK;
use parvol_types::{ChunkId, Time};
use rustc_hash::FxHashMap;

use crate::context::{NodeContext, Turn};
use crate::replica::{Client, Replica};
use crate::space::allowance;

/// A longer log has its invariants checked only in the steps that review it, since each check walks all of it.
const SHORT_LOG_SLOTS: u64 = 1024;
const LISTED: &str = "each listed chunk has a replica";

struct Slot {
    replica: Replica,
    is_touched: bool,
    has_news: bool,
    advanced_at: Time,
    /// The count of reviews then.
    advanced_in: u64,
    /// As of then.
    retained_bytes: u64,
    open_commands: usize,
    /// Its place in `wakeups`. Unless it is near it may be earlier than need be, which saves moving it at every step.
    wakeup: Option<Time>,
}

#[derive(Default)]
pub(crate) struct Replicas {
    slots: FxHashMap<ChunkId, Box<Slot>>,
    /// The same chunks, for every walk that needs an order.
    chunks: BTreeSet<ChunkId>,
    touched: VecDeque<ChunkId>,
    /// Those whose reports may have changed since the last review.
    with_news: Vec<ChunkId>,
    reviews: u64,
    retained_bytes: u64,
    open_commands: usize,
    wakeups: BTreeSet<(Time, ChunkId)>,
    /// Clients that waited for a replica that has been destroyed. They are answered in the next step.
    abandoned: Vec<Client>,
}

impl Replicas {
    pub fn insert(&mut self, chunk: ChunkId, replica: Replica) {
        self.slots.insert(
            chunk,
            Box::new(Slot {
                replica,
                is_touched: false,
                has_news: false,
                advanced_in: u64::MAX,
                advanced_at: Time::default(),
                retained_bytes: 0,
                open_commands: 0,
                wakeup: None,
            }),
        );
        self.chunks.insert(chunk);
        self.touch(chunk);
    }

    /// Deletes a replica and its data.
    pub fn destroy(&mut self, context: &mut NodeContext, chunk: ChunkId) {
        if let Some(slot) = self.slots.remove(&chunk) {
            self.chunks.remove(&chunk);
            self.retained_bytes -= slot.retained_bytes;
            self.open_commands -= slot.open_commands;
            slot.replica.destroy(context, &mut self.abandoned);
        }
    }

    /// Makes every replica give up its clients and its resyncs. None may be advanced until it is reopened.
    pub fn stop_all(&mut self, turn: &mut Turn) {
        for chunk in &self.chunks {
            self.slots.get_mut(chunk).expect(LISTED).replica.stop(turn, &mut self.abandoned);
        }
        self.answer_abandoned(turn);
    }

    /// Takes the place of [`Self::advance`] while the replicas are stopped.
    pub fn save_metadata(&mut self, context: &mut NodeContext, must_finish: bool) {
        for chunk in &self.chunks {
            if must_finish || !context.store.journal_backlog().is_full() {
                self.slots.get_mut(chunk).expect(LISTED).replica.save_metadata(context);
            }
        }
    }

    pub fn reopen_all(&mut self, context: &mut NodeContext) {
        self.touch_where(|_| true, |replica| replica.reopen(context));
    }

    pub fn is_empty(&self) -> bool {
        self.slots.is_empty()
    }

    /// Refuses the requests that waited for replicas that have been destroyed or stopped.
    pub fn answer_abandoned(&mut self, turn: &mut Turn) {
        while let Some(client) = self.abandoned.pop() {
            client.answer(turn, Err(RequestError::NotLeader { leader: None }));
        }
    }

    pub fn get(&self, chunk: ChunkId) -> Option<&Replica> {
        self.slots.get(&chunk).map(|slot| &slot.replica)
    }

    /// A replica to change. It is advanced at the end of the step, once however often it is touched.
    pub fn touch(&mut self, chunk: ChunkId) -> Option<&mut Replica> {
        let slot = self.slots.get_mut(&chunk)?;
        if !std::mem::replace(&mut slot.is_touched, true) {
            self.touched.push_back(chunk);
            slot.replica.prefetch();
        }
        Some(&mut slot.replica)
    }

    /// Has a replica `hear` an announcement or an echo. It is touched only if it may then have something to conclude.
    pub fn witness(&mut self, chunk: ChunkId, hear: impl FnOnce(&mut Replica)) {
        let Some(Slot { replica, .. }) = self.slots.get_mut(&chunk).map(Box::as_mut) else { return };
        let role = |replica: &Replica| (replica.group().term(), replica.group().leader());
        let before = role(replica);
        hear(replica);
        if role(replica) != before || replica.group().has_echoes_to_count() {
            self.touch(chunk);
        }
    }

    /// Touches every replica that `wanted` picks, and applies `change` to it.
    pub fn touch_where(&mut self, wanted: impl Fn(&Replica) -> bool, mut change: impl FnMut(&mut Replica)) {
        for chunk in self.iter().filter(|replica| wanted(replica)).map(Replica::chunk).collect::<Vec<_>>() {
            change(self.touch(chunk).expect("it was just seen"));
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Replica> {
        self.chunks.iter().map(|chunk| &self.slots[chunk].replica)
    }

    /// Shows `look` each replica whose report may have changed since the last time.
    pub fn review(&mut self, mut look: impl FnMut(&mut Replica)) {
        self.reviews += 1;
        for chunk in self.with_news.drain(..) {
            let Some(slot) = self.slots.get_mut(&chunk) else { continue };
            slot.has_news = false;
            look(&mut slot.replica);
        }
    }

    /// The payload that all replicas together retain.
    pub fn retained_bytes(&self) -> u64 {
        self.retained_bytes
    }

    /// The commands that they have admitted and not answered.
    pub fn open_commands(&self) -> usize {
        self.open_commands
    }

    /// The first replica from `chunk` on.
    pub fn first_from(&self, chunk: ChunkId) -> Option<&Replica> {
        self.get(*self.chunks.range(chunk..).next()?)
    }

    /// Advances the replicas that were touched or are due. Returns whether there were any.
    ///
    /// Each may save its state. So once the journal's backlog is full the rest wait for a later step, in order,
    /// unless `must_finish`. So do those that an urgent write [passes](crate::schedule::Precedence).
    pub fn advance(&mut self, turn: &mut Turn, must_finish: bool) -> bool {
        while let Some(&(due, chunk)) = self.wakeups.first().filter(|(due, _)| *due <= turn.context.now) {
            self.wakeups.pop_first();
            if let Some(slot) = self.slots.get_mut(&chunk).filter(|slot| slot.wakeup == Some(due)) {
                slot.wakeup = None;
                self.touch(chunk);
            }
        }
        let any = !self.touched.is_empty();
        // An entry keeps its blocks in use after they have been overwritten.
        let NodeContext { space, store, .. } = &*turn.context;
        let is_short_of_room = any && self.retained_bytes > space.writable_bytes(store) / 2;
        let mut deferred = Vec::new();
        while (must_finish || !turn.context.store.journal_backlog().is_full())
            && let Some(chunk) = self.touched.pop_front()
        {
            let precedence = &mut turn.context.precedence;
            if !must_finish && !precedence.has_news_for(chunk) && precedence.defer() {
                deferred.push(chunk);
                continue;
            }
            let Some(slot) = self.slots.get_mut(&chunk) else { continue };
            (slot.is_touched, slot.advanced_at, slot.advanced_in) = (false, turn.context.now, self.reviews);
            if is_short_of_room {
                slot.replica.release_unneeded();
            }
            let due = slot.replica.advance(turn);
            if !slot.has_news && slot.replica.may_have_news(&turn.links(chunk)) {
                slot.has_news = true;
                self.with_news.push(chunk);
            }
            self.retained_bytes -= slot.retained_bytes;
            slot.retained_bytes = allowance::retained_bytes(slot.replica.group());
            self.retained_bytes += slot.retained_bytes;
            if let Some(set) = slot.wakeup.take_if(|set| *set <= turn.context.now + TICK && Some(*set) != due)
            {
                self.wakeups.remove(&(set, chunk));
            }
            self.open_commands -= std::mem::replace(&mut slot.open_commands, slot.replica.open_commands());
            self.open_commands += slot.open_commands;
            if let Some(due) = due.filter(|&due| slot.wakeup.is_none_or(|set| due < set)) {
                if let Some(set) = slot.wakeup.replace(due) {
                    self.wakeups.remove(&(set, chunk));
                }
                self.wakeups.insert((due, chunk));
            }
        }
        deferred.into_iter().rev().for_each(|chunk| self.touched.push_front(chunk));
        any
    }

    pub fn deadline(&self) -> Option<Time> {
        if self.touched.is_empty() {
            self.wakeups.first().map(|&(due, _)| due)
        } else {
            Some(Time::default())
        }
    }

    pub fn check_invariants(&self, context: &NodeContext) {
        let retained_bytes: u64 = self.slots.values().map(|slot| slot.retained_bytes).sum();
        assert_eq!(self.retained_bytes, retained_bytes, "the sum of retained bytes");
        assert_eq!(self.chunks.len(), self.slots.len(), "the list of chunks");
        for (&chunk, slot) in &self.slots {
            assert_eq!((slot.replica.chunk(), slot.replica.id().node), (chunk, context.config.id));
            assert!(!slot.is_touched || self.touched.contains(&chunk), "{chunk} will not be advanced");
            assert!(!slot.has_news || self.with_news.contains(&chunk), "{chunk} will not be reviewed");
            let is_unreviewed = slot.advanced_in == self.reviews;
            assert!(
                slot.wakeup.is_none_or(|due| self.wakeups.contains(&(due, chunk))),
                "{chunk} will not be woken"
            );
            slot.replica.check_invariants(context);
            // No other group has changed in this step.
            let (has_changed, held) =
                (slot.is_touched || slot.advanced_at == context.now, slot.replica.group().held_slots());
            if has_changed && (!is_unreviewed || held.end.0.saturating_sub(held.start.0) <= SHORT_LOG_SLOTS) {
                slot.replica.group().check_invariants();
            }
            if !slot.is_touched {
                slot.replica.check_advanced(context, slot.wakeup);
            }
            // This walks the group's log, so a busy group has it done only once for each review.
            if !slot.is_touched && !is_unreviewed {
                context.reservations.check_group(chunk, slot.replica.group());
            }
        }
    }
}
