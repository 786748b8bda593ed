//! A node writes what it has *decided* only once a peer has confirmed that it still runs without a break.
//!
//! A leader decides which command fills a slot, and a candidate how a term ends. A machine that is set back with its
//! memory may decide otherwise the second time, under the same name. So each decision is followed by a challenge on a
//! proved connection, which a peer echoes. Either the snapshot holds the decision, or only one life gets the echo.

use std::collections::VecDeque;

use parvol_types::timing::TICK;
use parvol_types::{ChunkId, NodeId, Time};

/// Decisions are numbered by the challenge that follows them, from 1.
#[derive(Default)]
pub(crate) struct Decisions {
    challenged: u64,
    confirmed: u64,
    /// The chunks with unconfirmed decisions, each with a number and its time. The oldest comes first.
    waiting: VecDeque<(u64, Time, ChunkId)>,
    /// The last peer that was the first to echo.
    quickest: Option<NodeId>,
    asked_others_at: Time,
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
        let is_late = self.deadline().is_some_and(|due| due <= now);
        if is_late {
            self.asked_others_at = now;
        }
        let is_new = std::mem::replace(&mut self.challenged, number) < number;
        let peers = 2 + (now - self.waiting.front()?.1).as_millis() as usize;
        (is_new || is_late).then(|| Challenge { number, peers, to: self.quickest.filter(|_| !is_late) })
    }

    /// One peer is challenged at a time. More are once a decision has waited a tick, and more again as the wait doubles.
    pub fn deadline(&self) -> Option<Time> {
        let &(_, since, _) = self.waiting.front()?;
        let asked_at = since.max(self.asked_others_at);
        Some(asked_at + TICK.max(asked_at - since))
    }

    pub(super) fn on_echo(&mut self, from: NodeId, number: u64) {
        if self.confirmed < number && number <= self.challenged {
            (self.confirmed, self.quickest) = (number, Some(from));
        }
    }

    /// A chunk whose decision has just been confirmed.
    pub fn poll_confirmed(&mut self) -> Option<ChunkId> {
        self.waiting.front().filter(|it| it.0 <= self.confirmed)?;
        self.waiting.pop_front().map(|it| it.2)
    }

    /// The replicas have stopped, and have dropped what was not confirmed.
    pub fn abandon(&mut self) {
        self.waiting = VecDeque::new();
    }
}
