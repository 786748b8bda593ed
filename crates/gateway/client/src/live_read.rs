//! One read of a reader beside the owner. [`parvol_types::reader`] says when it must be repeated.

use std::mem::take;

use bytes::Bytes;
use parvol_types::Range;
use parvol_types::limits::SECTOR_BYTES;
use parvol_types::reader::{Attempts, Borders, LiveQuery};
use parvol_types::request::{CrossChunkId, Decision};
use parvol_wire::{Payload, RequestBody};

use crate::RequestId;
use crate::router::{CallId, Router};

const FIRST_SECTOR: Range = Range { offset: 0, len: SECTOR_BYTES };

#[derive(Debug, Default)]
enum Side {
    #[default]
    Unasked,
    Asked(CallId),
    Answered(Borders, Bytes),
}

#[derive(Debug)]
pub(crate) struct LiveRead {
    id: RequestId,
    lower_chunk: usize,
    lower_range: Range,
    /// Absent if the read lies in one chunk.
    upper_range: Option<Range>,
    attempts: Attempts,
    /// The lower chunk's, and the upper one's.
    sides: [Side; 2],
    /// A long trim's intent can overlap the upper range too. This call asks a later chunk for the fate of that intent, or of
    /// another of the same trim.
    inquiry: Option<(CallId, CrossChunkId)>,
    /// The last intent of the upper chunk that was found to be committed.
    upper_committed: Option<CrossChunkId>,
}

impl LiveRead {
    pub fn start(
        id: RequestId,
        lower_chunk: usize,
        ranges: (Range, Option<Range>),
        router: &mut Router,
    ) -> Self {
        let (lower_range, upper_range) = ranges;
        let (attempts, sides) = (Attempts::new(upper_range.is_some()), Default::default());
        let mut read = Self {
            id,
            lower_chunk,
            lower_range,
            upper_range,
            attempts,
            sides,
            inquiry: None,
            upper_committed: None,
        };
        read.attempt(router);
        read
    }

    /// Gives the data once the answers fit together.
    pub fn answered(
        &mut self,
        chunk: usize,
        borders: Borders,
        data: Bytes,
        router: &mut Router,
    ) -> Option<Bytes> {
        if let Some((_, intent)) = self.inquiry.take() {
            return self.inquiry_answered(chunk, intent, borders, router);
        }
        self.sides[chunk - self.lower_chunk] = Side::Answered(borders, data);
        if let Some(intent) = self.upper_intent() {
            self.inquire(self.lower_chunk + 2, intent, router);
            return None;
        }
        self.join(router)
    }

    /// The intent that the upper chunk's answer leaves out, once both have answered.
    fn upper_intent(&self) -> Option<CrossChunkId> {
        let [Side::Answered(..), Side::Answered(upper, _)] = &self.sides else { return None };
        upper.passed
    }

    fn inquire(&mut self, chunk: usize, intent: CrossChunkId, router: &mut Router) {
        if chunk == router.chunks() {
            return self.attempt(router);
        }
        let query = LiveQuery::Read { range: FIRST_SECTOR, committed: None };
        self.inquiry = Some((self.call(chunk, query, router), intent));
    }

    fn inquiry_answered(
        &mut self,
        chunk: usize,
        intent: CrossChunkId,
        borders: Borders,
        router: &mut Router,
    ) -> Option<Bytes> {
        match (borders.decision.filter(|&(last, _)| last >= intent), borders.passed) {
            // The trim covers this chunk too. If that is another trim, the upper chunk's intent has gone.
            (None, Some(next)) => self.inquire(chunk + 1, next, router),
            (None, None) => return self.join(router),
            (Some(decision), _) if decision == (intent, Decision::Abort) => return self.join(router),
            (Some((last, _)), _) => {
                self.upper_committed = self.upper_intent().filter(|_| last == intent);
                self.attempt(router);
            }
        }
        None
    }

    fn join(&mut self, router: &mut Router) -> Option<Bytes> {
        match &mut self.sides {
            [Side::Answered(lower, data), Side::Unasked] if !self.attempts.needs_upper(lower) => {
                return Some(take(data));
            }
            // The owner may have learnt of a resize first. Either this reader hears of it, or the intent is resolved.
            [Side::Answered(..), Side::Unasked] if self.lower_chunk + 1 == router.chunks() => {
                self.attempt(router)
            }
            [Side::Answered(..), Side::Unasked] => self.ask_upper(router),
            [Side::Answered(lower, data), Side::Answered(upper, rest)] => {
                let fits =
                    self.attempts.accept(lower, upper.decision) || planted!(router, ReaderJoinsAnyHalves);
                match (fits, self.upper_range) {
                    (true, Some(_)) => return Some([&data[..], rest].concat().into()),
                    (true, None) => return Some(take(data)),
                    (false, _) => self.attempt(router),
                }
            }
            _ => {}
        }
        None
    }

    /// Its answers are no longer wanted.
    pub fn forget(&mut self, router: &mut Router) {
        if let Some((call, _)) = self.inquiry.take() {
            router.forget(call);
        }
        for side in take(&mut self.sides) {
            if let Side::Asked(call) = side {
                router.forget(call);
            }
        }
    }

    fn attempt(&mut self, router: &mut Router) {
        let committed = self.attempts.committed().filter(|_| !planted!(router, ReaderIgnoresIntents));
        self.sides =
            [self.ask(0, LiveQuery::Read { range: self.lower_range, committed }, router), Side::Unasked];
        if !self.attempts.is_ordered() {
            self.ask_upper(router);
        }
    }

    fn ask_upper(&mut self, router: &mut Router) {
        let range = self.upper_range.unwrap_or(FIRST_SECTOR);
        self.sides[1] = self.ask(1, LiveQuery::Read { range, committed: self.upper_committed }, router);
    }

    fn ask(&self, side: usize, query: LiveQuery, router: &mut Router) -> Side {
        Side::Asked(self.call(self.lower_chunk + side, query, router))
    }

    fn call(&self, chunk: usize, query: LiveQuery, router: &mut Router) -> CallId {
        router.call(Some(self.id), chunk, RequestBody::Live(query), Payload::EMPTY)
    }
}
