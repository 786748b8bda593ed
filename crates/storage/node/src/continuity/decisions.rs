//! A node writes what it has *decided* only once a peer has confirmed that it still runs without a break.
//!
//! A leader decides which command fills a slot, and a candidate how a term ends. A machine that is set back with its
//! memory may decide otherwise the second time, under the same name. So each decision is followed by a challenge on a
//! proved connection, which a peer echoes. Either the snapshot holds the decision, or only one life gets the echo.
//!
//! A follower's ack does as well as an echo, so a page loses little by waiting for a challenge that it can share. The
//! slower the echoes, the fewer challenges pages cause (`journal/cost-of-peers.md`).

use std::collections::VecDeque;

use parvol_types::timing::{POLL, TICK};
use parvol_types::{ChunkId, NodeId, Time};

/// Pages cause one challenge in this many round trips, or one in each [`POLL`] if that is more.
const ROUND_TRIPS_SHARED: u32 = 4;

/// Decisions are numbered by the challenge that follows them, from 1.
#[derive(Default)]
pub(crate) struct Decisions {
    challenged: u64,
    confirmed: u64,
    /// The chunks with unconfirmed decisions, each with a number and its time. The oldest comes first.
    waiting: VecDeque<(u64, Time, ChunkId)>,
    /// The numbers and times of those that are not pages.
    pressing: VecDeque<(u64, Time)>,
    /// The last peer that was the first to echo.
    quickest: Option<NodeId>,
    asked_others_at: Time,
    challenged_at: Time,
    /// Pages alone cause no challenge before this.
    next_shared: Time,
}

/// What to send at the end of a step.
pub(crate) struct Challenge {
    pub number: u64,
    pub to: Option<NodeId>,
    /// How many peers to challenge if that one is absent or of no use.
    pub peers: usize,
}

impl Decisions {
    /// Returns the number of a decision that a chunk's replica has just made.
    pub fn note(&mut self, chunk: ChunkId, now: Time) -> u64 {
        let number = self.note_page(chunk, now);
        if self.pressing.back().is_none_or(|it| it.0 < number) {
            self.pressing.push_back((number, now));
        }
        number
    }

    /// The same for an entry that may wait for a shared challenge.
    pub fn note_page(&mut self, chunk: ChunkId, now: Time) -> u64 {
        let decision = (self.challenged + 1, now, chunk);
        if self.waiting.back() != Some(&decision) {
            self.waiting.push_back(decision);
        }
        decision.0
    }

    pub(super) fn is_confirmed(&self, number: u64) -> bool {
        number <= self.confirmed
    }

    pub fn poll_challenge(&mut self, now: Time) -> Option<Challenge> {
        let &(number, ..) = self.waiting.back()?;
        let is_due = self.deadline().is_some_and(|due| due <= now);
        if !is_due && self.pressing.back().is_none_or(|it| it.0 <= self.challenged) {
            return None;
        }
        let is_late = is_due && self.confirmed < self.challenged;
        if is_late {
            self.asked_others_at = now;
        }
        (self.challenged, self.challenged_at, self.next_shared) = (number, now, now + POLL);
        let peers = 2 + (now - self.waiting.front()?.1).as_millis().div_ceil(POLL.as_millis()) as usize;
        Some(Challenge { number, peers, to: self.quickest.filter(|_| !is_late) })
    }

    /// One peer is challenged at a time. More are once a decision has waited a tick, or a page a [`POLL`], and more again
    /// as the wait doubles.
    pub fn deadline(&self) -> Option<Time> {
        let doubled = |since: Time| {
            let asked_at = since.max(self.asked_others_at);
            asked_at + TICK.max(asked_at - since)
        };
        let &(oldest, since, _) = self.waiting.front()?;
        Some(match self.pressing.front() {
            Some(&(_, since)) => doubled(since),
            None if oldest <= self.challenged => doubled(since).max(self.next_shared),
            None => since.max(self.next_shared),
        })
    }

    pub(super) fn on_echo(&mut self, from: NodeId, number: u64, now: Time) {
        if self.confirmed < number && number <= self.challenged {
            (self.confirmed, self.quickest) = (number, Some(from));
            self.pressing.retain(|it| it.0 > number);
            if number == self.challenged {
                let shared_for = (now - self.challenged_at) * ROUND_TRIPS_SHARED;
                self.next_shared = self.challenged_at + shared_for.min(POLL);
            }
        }
    }

    /// A chunk whose decision has just been confirmed.
    pub fn poll_confirmed(&mut self) -> Option<ChunkId> {
        self.waiting.front().filter(|it| it.0 <= self.confirmed)?;
        self.waiting.pop_front().map(|it| it.2)
    }

    /// The replicas have stopped, and have dropped what was not confirmed.
    pub fn abandon(&mut self) {
        (self.waiting, self.pressing) = Default::default();
    }
}

#[cfg(test)]
mod tests;
