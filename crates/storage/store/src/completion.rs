//! The store's share of the event loop: starting writes, and what follows when each ends.

use std::io;

use parvol_io::Disk;
use parvol_types::Time;

use crate::device::{Outcome, Purpose, probe_op};
use crate::layout::SEGMENT_BLOCKS;
use crate::record::{Position, Summary};
use crate::write_queues::JournalNeed;
use crate::{Event, Store};

/// A commit takes space itself, so it is not hurried to free less than this.
const LEAST_HURRIED_BLOCKS: u64 = 64;

impl<D: Disk> Store<D> {
    /// The next piece of news. It can leave work to start, so [`Store::flush`] before sleeping.
    pub fn poll(&mut self) -> Option<Event> {
        while self.events.is_empty() {
            if let Some((id, answer)) = self.answered.pop() {
                self.finish_read(id, answer);
            } else if let Some((purpose, outcome)) = self.device.poll() {
                self.complete(purpose, outcome);
            } else {
                break;
            }
        }
        self.events.pop_front()
    }

    /// Has the disk start on the urgent appends so far, ahead of the rest of the owner's step.
    pub fn start_urgent_writes(&mut self, now: Time) {
        if self.write_queues.has_urgent_batch() && !self.failed {
            self.now = now;
            self.launch(self.journal_need());
            self.device.disk.hurry_writes();
        }
    }

    /// Starts the writes that are due. What was issued since the last call shares them.
    pub fn flush(&mut self, now: Time) {
        if self.failed {
            return;
        }
        self.now = now;
        self.start_urgent_writes(now);
        self.launch(self.journal_need());
        self.space.reclaim(self.journal.durable());
        self.compact();
        self.page_index(now);
        self.advance_recount(now);
        if self.may_sweep() {
            self.checkpoints.sweep(&self.state, &mut self.journal, &self.space);
        }
        self.journal.notice(now, self.needs_released_space());
        self.launch(self.journal_need());
        if self.may_commit() {
            let due = self.journal.due(self.ready()).is_some_and(|due| due <= now)
                || self.checkpoints.wants_commit();
            let refilled = (due || self.write_queues.reserved_space.is_low(self.spare_blocks()))
                && self.refill_reserved_space();
            if due || refilled {
                self.commit(self.journal.commit_end(self.ready()));
            }
        }
        // Zeroing holds a segment for a while, whatever room is left.
        let can_spare_segment = self.promised_blocks() == 0 || self.free_blocks() >= SEGMENT_BLOCKS.into();
        self.growth.turn(
            self.free_blocks(),
            self.reserve_blocks(),
            self.write_queues.may_start_bulk() && can_spare_segment,
            &mut self.space,
            &mut self.device,
            now,
        );
        self.write_queues.pacing.end_turn();
        self.device.waits.note_time(now);
    }

    /// When to [`Store::poll`] and [`Store::flush`] again even if the disk is silent. It may have passed.
    /// An idle store has none.
    pub fn deadline(&self) -> Option<Time> {
        if !self.events.is_empty() || !self.answered.is_empty() {
            return Some(Time::default());
        }
        let chores = self.space.can_reclaim(self.journal.durable())
            || self.can_compact()
            || self.checkpoints.is_behind() && self.may_sweep();
        let deadlines = [
            chores.then(Time::default),
            self.journal.due(self.ready()).filter(|_| self.may_commit()),
            self.journal.lingers_until().filter(|_| self.write_queues.is_holding_index()),
            self.write_queues.pacing.held_until(),
            self.paging_deadline(),
            self.recount_deadline(),
            self.growth.deadline(),
        ];
        deadlines.into_iter().flatten().min().filter(|_| !self.failed)
    }

    fn may_commit(&self) -> bool {
        // Each commit takes a page, however little it holds, and the superblock's write may be slow.
        let waits_for_superblock = self.checkpoints.is_publishing() && self.is_journal_short_of_space();
        !self.journal.is_writing()
            && (self.journal.is_awaited() || self.write_queues.may_start_bulk())
            && !waits_for_superblock
    }

    /// Whether writes would soon wait for the space that the next commit frees.
    fn needs_released_space(&self) -> bool {
        let released_blocks = self.space.released_blocks();
        released_blocks >= LEAST_HURRIED_BLOCKS && released_blocks > self.writable_blocks() / 4
    }

    fn may_sweep(&self) -> bool {
        self.write_queues.may_start_bulk() || self.is_journal_short_of_space()
    }

    /// Whether half of the journal's reserve is gone. Only a finished checkpoint brings it back (C11).
    fn is_journal_short_of_space(&self) -> bool {
        !self.may_borrow(0)
    }

    fn journal_need(&self) -> JournalNeed {
        if self.journal.is_awaited() {
            JournalNeed::Awaited
        } else if self.journal.lingers_until().is_some_and(|due| due <= self.now)
            || self.write_queues.reserved_space.is_low(self.spare_blocks())
        {
            JournalNeed::Now
        } else {
            JournalNeed::Later
        }
    }

    /// Blocks until everything issued is durable, and the journal describes it.
    pub fn stop(mut self) -> io::Result<()> {
        self.settle()?;
        self.write_queues.surrender(&mut self.space);
        self.commit_and_wait()
    }

    pub(crate) fn commit_and_wait(&mut self) -> io::Result<()> {
        self.commit(self.ready());
        self.settle()
    }

    pub(crate) fn settle(&mut self) -> io::Result<()> {
        // Time stands still here, so a wait for the next append would never end.
        self.write_queues.pacing.open();
        while !self.failed {
            self.launch(JournalNeed::Awaited);
            let Some((purpose, outcome)) = self.device.wait() else { return Ok(()) };
            self.complete(purpose, outcome);
        }
        let cause = self.events.drain(..).find_map(|event| match event {
            Event::Failed(error) => Some(error),
            _ => None,
        });
        Err(cause.unwrap_or_else(|| io::Error::other("the disk has failed")))
    }

    fn launch(&mut self, need: JournalNeed) {
        let (session, durable) = (self.session, self.journal.durable());
        self.write_queues.launch(session, durable, need, &mut self.space, &mut self.device, self.now);
        self.checkpoints.publish(&mut self.device, self.now);
    }

    fn ready(&self) -> Position {
        if planted!(JournalPassesPayloads) {
            return self.journal.issued();
        }
        self.write_queues.ready(self.journal.issued())
    }

    fn spare_blocks(&self) -> u64 {
        self.space.free().saturating_sub(self.reserve_blocks())
    }

    /// A commit must follow at once if this is true.
    pub(crate) fn refill_reserved_space(&mut self) -> bool {
        if self.space.free() < self.reserve_blocks() {
            self.write_queues.surrender(&mut self.space);
        }
        let (spare, segments) =
            (self.spare_blocks(), self.write_queues.segments_after(self.journal.durable()).len());
        self.write_queues.reserved_space.refill(spare, segments, &mut self.space)
    }

    fn commit(&mut self, position: Position) {
        let summary = Summary {
            session: self.session,
            trust: self.trust,
            position,
            blocks: self.space.total() as u32,
            written: self.space.written(),
            first_batch: self.write_queues.first_batch_after(position),
            reserved_space: self.write_queues.segments_after(position),
        };
        self.space.note_commit();
        match self.journal.commit(&summary, &mut self.space, &mut self.device, self.now) {
            Ok(()) => self.checkpoints.plan(&self.state, &self.journal, &self.space),
            Err(error) => self.fail(error),
        }
    }

    pub(crate) fn complete(&mut self, purpose: Purpose, outcome: Outcome) {
        match (purpose, outcome) {
            (Purpose::Read(id, run), outcome) => {
                if outcome.is_err() {
                    self.paging.note_read_error(id);
                }
                self.reads.leave_window(id, run);
                let answer =
                    self.reads.done(id, run, outcome.ok().flatten(), &mut self.space, &mut self.device);
                self.reads.resume(&mut self.device);
                answer.into_iter().for_each(|answer| self.finish_read(id, answer));
            }
            (Purpose::Assembly(id), _) => {
                let answer = self.reads.assembled(id, &mut self.device);
                answer.into_iter().for_each(|answer| self.finish_read(id, answer));
            }
            (Purpose::Probe(key, 0), Err(_)) => self.device.submit(probe_op(1), Purpose::Probe(key, 1), None),
            (Purpose::Probe(key, _), outcome) => self.finish_probe(key, outcome.is_ok()),
            _ if self.failed => {}
            (Purpose::Growth, outcome) => {
                if let Err(error) =
                    self.growth.finished(outcome.map(drop), &mut self.space, &mut self.device, self.now)
                {
                    self.fail(error);
                }
            }
            (_, Err(error)) => self.fail(error),
            (Purpose::Superblock, Ok(_)) => self.checkpoints.written(&mut self.journal, &mut self.space),
            (Purpose::Batch(key), Ok(_)) => {
                let entries = self.write_queues.written(key, &mut self.space, &mut self.device, self.now);
                if !entries.is_empty() {
                    self.report(entries.into_iter().map(|(chunk, id)| Event::Appended { chunk, id }));
                }
            }
            (Purpose::Commit, Ok(_)) => {
                if let Some(events) = self.journal.written() {
                    self.write_queues.committed(self.journal.durable(), &mut self.space);
                    self.checkpoints.committed(self.journal.durable());
                    self.report(events);
                }
            }
        }
    }

    /// The only way out for a claim of durability.
    fn report(&mut self, events: impl IntoIterator<Item = Event>) {
        events.into_iter().for_each(|event| self.appends.report(event, &mut self.events));
    }

    /// After a failed sync nothing is known of what the disk holds, so no later success means anything.
    fn fail(&mut self, error: io::Error) {
        self.failed = true;
        self.events.push_back(Event::Failed(error));
    }
}
