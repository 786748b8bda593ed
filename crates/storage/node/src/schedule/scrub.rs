//! Reads every written block in the background, so that damage is found while other replicas are sound.

use std::time::Duration;

use parvol_types::limits::REPAIR_PIECE_BYTES;
use parvol_types::{ChunkId, Range, Time};

use super::{ReadPurpose, Scheduler};
use crate::context::NodeContext;
use crate::replicas::Replicas;

/// The rest after a step that found nothing to read, or while a block repair is under way.
const BREATH: Duration = Duration::from_millis(2);

pub(crate) struct Scrub {
    chunk: ChunkId,
    offset: u64,
    /// Absent while a read is in flight.
    due: Option<Time>,
}

impl Scrub {
    pub fn new(start: Time) -> Self {
        Self { chunk: ChunkId::default(), offset: 0, due: Some(start) }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.due
    }

    pub fn advance(&mut self, context: &mut NodeContext, replicas: &Replicas) {
        if self.due.is_none_or(|due| context.now < due) {
            return;
        }
        let Some(replica) = replicas.first_from(self.chunk) else {
            context.store.scrub_metadata();
            *self = Self::new(context.now + context.config.scrub_pause);
            return;
        };
        let chunk = replica.chunk();
        if std::mem::replace(&mut self.chunk, chunk) != chunk {
            self.offset = 0;
        }
        self.due = Some(context.now + BREATH);
        if replica.is_repairing() {
            return;
        }

        let rest = Range::new(self.offset, replica.info().chunk_bytes.saturating_sub(self.offset));
        let walk = context.store.extents(chunk, rest);
        match (walk.found.first(), walk.resume) {
            (Some(first), _) => {
                let range = Range::new(first.offset, REPAIR_PIECE_BYTES.min(rest.end() - first.offset));
                replica.info().read_blocks(context, range, ReadPurpose::Scrub(range));
                self.due = None;
            }
            (None, Some(resume)) => self.offset = resume,
            (None, None) => (self.chunk.index, self.offset) = (chunk.index + 1, 0),
        }
    }

    /// The replica repairs what was damaged. If it cannot, the next pass tries again.
    pub fn on_read(&mut self, context: &NodeContext, range: Range) {
        self.offset = range.end();
        self.due = Some(
            context.now
                + Duration::from_nanos(
                    range.len * 1_000_000_000 / context.config.scrub_bytes_per_second.max(1),
                ),
        );
    }

    pub fn check_invariants(&self, scheduler: &Scheduler) {
        let bytes = scheduler.read_bytes(|read| matches!(read.purpose, ReadPurpose::Scrub(_)));
        assert_eq!(self.due.is_none(), bytes > 0, "the scrub waits either for its time or for a read");
        assert!(bytes <= REPAIR_PIECE_BYTES, "the scrub reads one piece at a time");
    }
}
