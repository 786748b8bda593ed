//! Keeps a slower follower in sync under a flood, by bounding the writes that it has yet to store.
//!
//! Without this it would fall out of the log as soon as it had caught up, and the chunk would have two current copies
//! for most of the flood (C13). The flood goes at the follower's rate instead, which is twice what the
//! [throttle](super::throttle) would leave it for each resync.
//!
//! Urgent writes wait here only while more are outstanding than a database's log has, and they alone
//! fill the backlog: a gateway calls all small writes urgent if their volume has no log.

use std::collections::VecDeque;

use parvol_consensus::{IndexSet, Settings};
use parvol_types::limits::COPY_WINDOW_BYTES;
use parvol_types::timing::OVERDUE;
use parvol_types::{Index, Time};

/// The backlog may take this fraction of the leader's log. The rest is for urgent writes, and the follower's hiccups.
const SHARE_OF_LOG: u64 = 4;
/// Other writes may have this fraction of the backlog, and of the follower's rate, however many urgent ones there are.
const LEAST_BULK_SHARE: u64 = 8;
/// This many urgent writes at once are a flood.
const FLOOD_DEPTH: usize = 32;

/// The writes that one follower has yet to store.
pub(super) struct Backlog {
    limit_bytes: u64,
    /// What the shortest write counts as, since the log is bounded in entries too.
    least_write_bytes: u64,
    bulk: Writes,
    urgent: Writes,
    /// Once the follower has stored this much more, another bulk write is due even if the backlog is full.
    bulk_due_after_bytes: u64,
    unapplied_urgent: Vec<Index>,
    /// How many urgent writes have asked for a slot since the last [`Self::advance`].
    asking_urgent: usize,
    flooded_until: Time,
}

/// The slot and cost of each of some writes.
#[derive(Default)]
pub(super) struct Writes {
    slots: VecDeque<(Index, u64)>,
    bytes: u64,
}

impl Backlog {
    pub fn new(settings: &Settings) -> Self {
        // A short log would allow too little in flight to keep a disk busy. It also keeps what has been sent, so the
        // backlog may then be whatever fits the window.
        let limit_bytes = (settings.retain_bytes / SHARE_OF_LOG).max(COPY_WINDOW_BYTES);
        let in_log =
            if limit_bytes < settings.retain_bytes { settings.retain_entries / SHARE_OF_LOG } else { 0 };
        let limit_entries = in_log.max(settings.window * 3 / 4).max(1);
        Self {
            limit_bytes,
            least_write_bytes: limit_bytes.div_ceil(limit_entries),
            bulk: Writes::default(),
            urgent: Writes::default(),
            bulk_due_after_bytes: 0,
            unapplied_urgent: Vec::new(),
            asking_urgent: 0,
            flooded_until: Time::default(),
        }
    }

    /// Whether a write that asks for a slot must wait.
    pub fn holds_back(&mut self, now: Time, is_urgent: bool) -> bool {
        if !is_urgent {
            return self.bulk.bytes + self.urgent.bytes >= self.limit_bytes
                && self.bulk.bytes >= self.limit_bytes / LEAST_BULK_SHARE
                && self.bulk_due_after_bytes > 0;
        }
        self.asking_urgent += 1;
        // A gateway that has been refused keeps most of its flood to itself for a while.
        if self.unapplied_urgent.len() + self.asking_urgent >= FLOOD_DEPTH {
            self.flooded_until = now + OVERDUE;
        }
        self.urgent.bytes >= self.limit_bytes && now < self.flooded_until
    }

    pub fn push(&mut self, slot: Index, bytes: u64, is_urgent: bool) {
        let bytes = bytes.max(self.least_write_bytes);
        if is_urgent {
            self.unapplied_urgent.push(slot);
            self.urgent.push(slot, bytes);
        } else {
            self.bulk_due_after_bytes = LEAST_BULK_SHARE * bytes;
            self.bulk.push(slot, bytes);
        }
    }

    /// Takes the follower's stored prefix, and what the leader has applied. Every write that waits asks again next.
    pub fn advance(&mut self, stored: Index, applied: &IndexSet<Index>) {
        let stored_bytes = self.bulk.take_through(stored) + self.urgent.take_through(stored);
        self.bulk_due_after_bytes = self.bulk_due_after_bytes.saturating_sub(stored_bytes);
        self.unapplied_urgent.retain(|&slot| !applied.contains(slot));
        self.asking_urgent = 0;
    }
}

impl Writes {
    pub fn push(&mut self, slot: Index, bytes: u64) {
        assert!(self.slots.back().is_none_or(|&(last, _)| last < slot), "slots are given in order");
        self.slots.push_back((slot, bytes));
        self.bytes += bytes;
    }

    /// Forgets the writes through a slot, and returns their cost.
    pub fn take_through(&mut self, index: Index) -> u64 {
        let count = self.slots.partition_point(|&(slot, _)| slot <= index);
        let bytes = self.slots.drain(..count).map(|(_, bytes)| bytes).sum();
        self.bytes -= bytes;
        bytes
    }
}
