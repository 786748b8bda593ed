//! Becoming the owner of every chunk (C6), and settling the cross-chunk writes that earlier owners left.
//!
//! The takeover is complete only when the manager then still names its epoch. Metadata that had been restored
//! meanwhile would name the old owner, who could vouch for two replicas that lack the fence.

use parvol_types::request::{CrossChunkId, Decision, Op, Outcome};
use parvol_wire::{Payload, RequestBody};
use tracing::debug;

use crate::overlap::Predecessors;
use crate::session::Sessions;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Stage {
    Fencing,
    /// It holds an intent, whose fate is asked of the next chunk once that is owned. Until then, that may
    /// hold an intent of the same trim, whose fate this one shares.
    InDoubt(CrossChunkId),
    /// The next chunk has been told to abort, unless it has committed.
    Aborting,
    Resolving,
    Owned,
}

#[derive(Debug, Default)]
pub(crate) struct Takeover {
    stages: Vec<Stage>,
    unowned: usize,
    /// Whether the manager has confirmed the epoch with every chunk owned. Growth does not undo it.
    complete: bool,
}

impl Takeover {
    /// For a reader, which takes nothing over.
    pub fn needless(chunks: usize, sessions: &mut Sessions) -> Self {
        let mut takeover = Self { complete: true, ..Self::default() };
        takeover.extend_to(chunks, sessions);
        takeover
    }

    /// Takes on the chunks that are new. An owner fences them.
    pub fn extend_to(&mut self, chunks: usize, sessions: &mut Sessions) {
        while self.stages.len() < chunks {
            let is_fenced = !sessions.router.is_read_only();
            self.stages.push(if is_fenced { Stage::Fencing } else { Stage::Owned });
            self.unowned += usize::from(is_fenced);
            sessions.add_chunk();
        }
    }

    pub fn is_complete(&self) -> bool {
        self.complete
    }

    /// Whether it waits only for the manager.
    pub fn awaits_confirmation(&self) -> bool {
        !self.complete && self.unowned == 0
    }

    /// The manager has named the epoch, in reply to a query that was made while that was awaited.
    pub fn confirm(&mut self, sessions: &mut Sessions) {
        self.complete = true;
        let owned = (0..self.stages.len()).filter(|&chunk| self.stages[chunk] == Stage::Owned);
        owned.for_each(|chunk| sessions.open(chunk));
    }

    /// The chunks whose answers are missing.
    pub fn awaited(&self) -> Vec<u32> {
        let awaited = |(chunk, stage): (u32, &Stage)| match stage {
            Stage::Fencing | Stage::Resolving => Some(chunk),
            Stage::InDoubt(_) if (chunk as usize + 1) < self.stages.len() => None,
            Stage::InDoubt(_) | Stage::Aborting => Some(chunk + 1),
            Stage::Owned => None,
        };
        let mut chunks: Vec<u32> = (0..).zip(&self.stages).filter_map(awaited).collect();
        chunks.dedup();
        chunks
    }

    pub fn answered(&mut self, chunk: usize, ask: &RequestBody, outcome: Outcome, sessions: &mut Sessions) {
        match (ask, outcome) {
            (_, Outcome::Owned { intent: Some(border) }) => {
                self.stages[chunk] = Stage::InDoubt(border);
                self.ask_fate(chunk, sessions);
            }
            (RequestBody::Command(command), Outcome::Decided(decision)) => {
                let Op::Abort(border) = command.op else { unreachable!("a takeover only aborts") };
                match decision {
                    Decision::Commit => debug!(chunk, "an earlier owner's cross-chunk write stands"),
                    Decision::Abort => debug!(chunk, "an earlier owner's cross-chunk write is aborted"),
                }
                self.stages[chunk - 1] = Stage::Resolving;
                let resolve = Op::Resolve(border, decision);
                sessions.command(chunk - 1, None, resolve, Predecessors::new(), Payload::EMPTY);
            }
            _ => self.own(chunk, sessions),
        }
    }

    /// The next chunk may be missing: the old owner can have learnt of a resize before we did.
    fn ask_fate(&mut self, lower: usize, sessions: &mut Sessions) {
        if let Stage::InDoubt(border) = self.stages[lower]
            && self.stages.get(lower + 1).is_some_and(|upper| *upper == Stage::Owned)
        {
            self.stages[lower] = Stage::Aborting;
            sessions.command(lower + 1, None, Op::Abort(border), Predecessors::new(), Payload::EMPTY);
        }
    }

    fn own(&mut self, chunk: usize, sessions: &mut Sessions) {
        self.stages[chunk] = Stage::Owned;
        self.unowned -= 1;
        if let Some(lower) = chunk.checked_sub(1) {
            self.ask_fate(lower, sessions);
        }
        if self.complete {
            sessions.open(chunk);
        }
    }
}
