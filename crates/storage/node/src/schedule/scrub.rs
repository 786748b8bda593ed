//! Reads every written block in the background, so that damage is found while other replicas are sound.
//!
//! It reads each 4 MiB of a chunk in all layers before it goes on. So an offset says how far it has got, and new
//! snapshots cannot keep it in a chunk.

use std::time::Duration;

use parvol_types::limits::REPAIR_PIECE_BYTES;
use parvol_types::{ChunkId, Index, Range, Time};

use super::{BackgroundWork, ReadPurpose, Scheduler};
use crate::context::NodeContext;
use crate::layers;
use crate::replicas::Replicas;
use crate::saved::{self, SavedNode};

/// The rest after a step that found nothing to read, or while a block repair is under way.
const BREATH: Duration = Duration::from_millis(2);
/// How often the progress of a pass is saved, and so how much of it a restart repeats.
const SAVE_EVERY: Duration = Duration::from_secs(60);
/// The pause between passes is saved about this many times, so that an idle disk is seldom written.
const SAVES_PER_PAUSE: u32 = 8;
/// A long pause is saved this often.
const LONGEST_UNSAVED: Duration = Duration::from_secs(3600);

/// How far the scrub has got. It is part of the node's state, so that a restart goes on from there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum ScrubProgress {
    /// This much of the pause before a pass is over.
    Pausing { seconds: u64 },
    /// The pass has read all that comes before this place.
    Reading { chunk: ChunkId, offset: u64 },
}

impl Default for ScrubProgress {
    fn default() -> Self {
        Self::Pausing { seconds: 0 }
    }
}

pub(crate) struct Scrub {
    chunk: ChunkId,
    /// Where it begins in each layer of the present 4 MiB.
    start: u64,
    /// Whether it reads the top layer, and so is done with all that comes before `offset`.
    is_at_top: bool,
    /// A slot of the layer that is being read. The oldest goes first, so that damage is repaired where it lies.
    layer: Index,
    offset: u64,
    /// The newest frozen layer when it began on these 4 MiB. It ends with the next, however many have come since.
    last_frozen: Index,
    /// Absent while a read is in flight.
    due: Option<Time>,
    /// Whether `due` is the start of a pass.
    is_pausing: bool,
    next_save: Time,
}

impl Scrub {
    pub fn resume(progress: ScrubProgress, pause: Duration, now: Time) -> Self {
        let (chunk, offset, wait) = match progress {
            ScrubProgress::Pausing { seconds } => {
                (ChunkId::default(), 0, pause.saturating_sub(Duration::from_secs(seconds)))
            }
            ScrubProgress::Reading { chunk, offset } => (chunk, offset, Duration::ZERO),
        };
        let is_pausing = !wait.is_zero();
        Self {
            chunk,
            start: offset,
            is_at_top: false,
            layer: Index(0),
            offset,
            last_frozen: layers::TOP,
            due: Some(now + wait),
            is_pausing,
            next_save: now + save_interval(is_pausing, pause),
        }
    }

    pub fn deadline(&self) -> Option<Time> {
        self.due.map(|due| due.min(self.next_save))
    }

    /// Saves the progress with the node's state, if that is due. Nothing waits for the save.
    pub fn save_if_due(&mut self, context: &mut NodeContext, saved: Option<&mut SavedNode>) {
        if context.now < self.next_save {
            return;
        }
        let pause = context.config.scrub_pause;
        self.next_save = context.now + save_interval(self.is_pausing, pause);
        let Some(saved) = saved.filter(|_| !context.store.journal_backlog().is_full()) else { return };
        saved.scrub = match self.due.filter(|_| self.is_pausing) {
            Some(due) => {
                ScrubProgress::Pausing { seconds: pause.saturating_sub(due - context.now).as_secs() }
            }
            None => ScrubProgress::Reading {
                chunk: self.chunk,
                offset: if self.is_at_top { self.offset } else { self.start },
            },
        };
        context.store.save_node(saved::encode(saved, context.store.level()), false);
    }

    pub fn advance(&mut self, context: &mut NodeContext, replicas: &Replicas) {
        if self.due.is_none_or(|due| context.now < due) {
            return;
        }
        if !self.is_pausing && context.now < context.scheduler.background.due(BackgroundWork::Scrub) {
            self.due = Some(context.scheduler.background.due(BackgroundWork::Scrub));
            return;
        }
        self.is_pausing = false;
        self.next_save = self.next_save.min(context.now + SAVE_EVERY);
        let Some(replica) = replicas.first_from(self.chunk) else {
            context.store.scrub_metadata();
            let next_pass = Self::resume(ScrubProgress::default(), context.config.scrub_pause, context.now);
            *self = Self { next_save: self.next_save, ..next_pass };
            return;
        };
        let chunk = replica.chunk();
        if std::mem::replace(&mut self.chunk, chunk) != chunk {
            self.begin_leaf(0);
        }
        self.due = Some(context.now + BREATH);
        if replica.is_repairing() {
            return;
        }

        let from = replica.info().view(&context.store, self.layer);
        let Some((leaf, view)) = context.store.next_leaf(from, self.start) else {
            self.chunk.index += 1;
            return self.begin_leaf(0);
        };
        if leaf.offset > self.start {
            self.begin_leaf(leaf.offset);
        } else if view != from {
            self.offset = self.start;
        }
        let below = layers::end_before(&context.store, chunk, layers::end_of(view));
        (self.layer, self.is_at_top) = (below.next(), view.snapshot.is_none());
        self.last_frozen = self.last_frozen.min(layers::newest(&context.store, chunk));

        let walk = context.store.layer_extents(view, Range::new(self.offset, leaf.end() - self.offset));
        let mut data = walk.found.iter().filter(|extent| !extent.is_zero).map(|extent| extent.range);
        match (data.next(), walk.resume) {
            (Some(first), _) => {
                let mut end = leaf.end().min(first.offset + REPAIR_PIECE_BYTES);
                if below > Index(0) {
                    // What it inherits has just been read.
                    end = end.min(data.take_while(|next| next.offset < end).last().unwrap_or(first).end());
                }
                let range = Range::new(first.offset, end - first.offset);
                replica.info().read_blocks(context, self.layer, range, ReadPurpose::Scrub(range));
                context.scheduler.background.pay(BackgroundWork::Scrub, range.len, context.now);
                self.due = None;
            }
            (None, Some(resume)) => self.offset = resume,
            (None, None) => {
                if view.snapshot.is_some() && self.layer <= self.last_frozen {
                    (self.layer, self.offset) = (layers::end_of(view).next(), self.start);
                } else {
                    self.begin_leaf(leaf.end());
                }
            }
        }
    }

    fn begin_leaf(&mut self, offset: u64) {
        (self.start, self.layer, self.offset, self.last_frozen) = (offset, Index(0), offset, layers::TOP);
        self.is_at_top = false;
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

fn save_interval(is_pausing: bool, pause: Duration) -> Duration {
    if is_pausing { (pause / SAVES_PER_PAUSE).clamp(SAVE_EVERY, LONGEST_UNSAVED) } else { SAVE_EVERY }
}
