//! One read of a reader beside the owner. [`parvol_types::reader`] says when it must be repeated.

use std::mem::take;

use bytes::Bytes;
use parvol_types::Range;
use parvol_types::limits::SECTOR_BYTES;
use parvol_types::reader::{Attempts, Borders, LiveQuery};
use parvol_wire::{Payload, RequestBody};

use crate::RequestId;
use crate::router::{CallId, Router};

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
        let mut read = Self { id, lower_chunk, lower_range, upper_range, attempts, sides };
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
        self.sides[chunk - self.lower_chunk] = Side::Answered(borders, data);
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
        let range = self.upper_range.unwrap_or(Range::new(0, SECTOR_BYTES));
        self.sides[1] = self.ask(1, LiveQuery::Read { range, committed: None }, router);
    }

    fn ask(&self, side: usize, query: LiveQuery, router: &mut Router) -> Side {
        Side::Asked(router.call(
            Some(self.id),
            self.lower_chunk + side,
            RequestBody::Live(query),
            Payload::EMPTY,
        ))
    }
}
