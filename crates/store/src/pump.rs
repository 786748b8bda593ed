//! The store's share of the event loop: starting writes, and what follows when each ends.

use std::io;

use parvol_io::{Disk, Witness};
use parvol_types::Time;

use crate::device::{Outcome, Purpose};
use crate::record::{Position, Summary};
use crate::{CleanMark, Event, Store, trust};

impl<D: Disk, W: Witness> Store<D, W> {
    /// The next piece of news. It can leave work to start, so [`Store::flush`] before sleeping.
    pub fn poll(&mut self) -> Option<Event> {
        while self.events.is_empty()
            && let Some((purpose, outcome)) = self.device.poll()
        {
            self.complete(purpose, outcome);
        }
        self.events.pop_front()
    }

    /// Starts the writes that are due. What was issued since the last call shares them.
    pub fn flush(&mut self, now: Time) {
        if self.failed {
            return;
        }
        self.launch(now);
        self.space.reclaim(self.journal.durable());
        self.compact();
        self.launch(now);
        self.journal.notice(now);
        if !self.journal.is_writing() {
            let due = self.journal.due(self.ready()).is_some_and(|due| due <= now)
                || self.checkpoints.wants_commit();
            let refilled = (due || self.lanes.intake.is_low(self.spare_blocks())) && self.refill_intake();
            if due || refilled {
                self.commit(now);
            }
        }
        if self.lanes.is_appending() {
            self.growth.note_append(now);
        }
        self.growth.turn(self.room_blocks(), &self.space, &mut self.device, now);
    }

    /// When to [`Store::poll`] and [`Store::flush`] again even if the disk is silent. It may have passed.
    /// An idle store has none.
    pub fn deadline(&self) -> Option<Time> {
        if !self.events.is_empty() {
            return Some(Time::default());
        }
        let chores = self.space.can_reclaim(self.journal.durable()) || self.can_compact();
        let deadlines = [chores.then(Time::default), self.journal.due(self.ready()), self.growth.deadline()];
        deadlines.into_iter().flatten().min().filter(|_| !self.failed)
    }

    /// Blocks until everything issued is durable. The witness goes on vouching for the disk.
    pub fn stop(mut self) -> io::Result<()> {
        self.finish()
    }

    /// Like [`Store::stop`], but gives a mark that vouches for the disk in place of the witness. There is
    /// only ever one proof, so of two copies of a closed store only one can keep the trust.
    pub fn close(mut self) -> io::Result<CleanMark> {
        self.finish()?;
        self.checkpoints.note_mark_issued(&mut self.device)?;
        let (session, durable) = (self.identity.session, self.journal.durable());
        self.witness.set(trust::encode_closed(session, durable));
        Ok(trust::clean_mark(session, durable))
    }

    fn finish(&mut self) -> io::Result<()> {
        self.settle()?;
        self.lanes.surrender(&mut self.space);
        self.commit_and_wait()
    }

    pub(crate) fn commit_and_wait(&mut self) -> io::Result<()> {
        self.commit(Time::default());
        self.settle()
    }

    fn settle(&mut self) -> io::Result<()> {
        while !self.failed {
            self.launch(Time::default());
            let Some((purpose, outcome)) = self.device.wait() else { return Ok(()) };
            self.complete(purpose, outcome);
        }
        let cause = self.events.drain(..).find_map(|event| match event {
            Event::Failed(error) => Some(error),
            _ => None,
        });
        Err(cause.unwrap_or_else(|| io::Error::other("the disk has failed")))
    }

    fn launch(&mut self, now: Time) {
        let (session, durable) = (self.identity.session, self.journal.durable());
        self.lanes.launch(session, durable, self.journal.is_awaited(), &mut self.device, now);
        self.checkpoints.publish(&mut self.device, now);
    }

    fn ready(&self) -> Position {
        self.lanes.ready(self.journal.issued())
    }

    fn spare_blocks(&self) -> u64 {
        self.space.free().saturating_sub(self.reserve_blocks())
    }

    /// A commit must follow at once if this is true.
    pub(crate) fn refill_intake(&mut self) -> bool {
        if self.space.free() < self.reserve_blocks() {
            self.lanes.surrender(&mut self.space);
        }
        let (spare, segments) =
            (self.spare_blocks(), self.lanes.segments_after(self.journal.durable()).len());
        self.lanes.intake.refill(spare, segments, &mut self.space)
    }

    fn commit(&mut self, now: Time) {
        let position = self.ready();
        let summary = Summary {
            session: self.identity.session,
            heir_of: self.identity.heir_of,
            trust: self.identity.trust,
            position,
            blocks: self.space.total() as u32,
            first_batch: self.lanes.first_batch_after(position),
            intake: self.lanes.segments_after(position),
        };
        match self.journal.commit(&summary, &mut self.space, &mut self.device, now) {
            Ok(pages) => self.checkpoints.sweep(pages, &self.state, &mut self.journal, &self.space),
            Err(error) => self.fail(error),
        }
    }

    fn complete(&mut self, purpose: Purpose, outcome: Outcome) {
        match (purpose, outcome) {
            (Purpose::Read(id, run), outcome) => {
                let answer =
                    self.reads.done(id, run, outcome.ok().flatten(), &mut self.space, &mut self.device);
                let answer = answer.and_then(|answer| self.offer_to_compaction(id, answer));
                self.events.extend(answer.map(|result| Event::Read { id, result }));
            }
            _ if self.failed => {}
            (Purpose::Growth, outcome) => {
                if let Err(error) = self.growth.written(outcome.map(drop), &mut self.space) {
                    self.fail(error);
                }
            }
            (_, Err(error)) => self.fail(error),
            (Purpose::Superblock, Ok(_)) => self.checkpoints.written(&mut self.journal, &mut self.space),
            (Purpose::Batch(key), Ok(_)) => {
                let entries = self.lanes.written(key, &mut self.space, &mut self.device);
                if !entries.is_empty() {
                    self.report(entries.into_iter().map(|(chunk, id)| Event::Appended { chunk, id }));
                }
            }
            (Purpose::Commit, Ok(_)) => {
                if let Some(events) = self.journal.written() {
                    self.lanes.committed(self.journal.durable(), &mut self.space);
                    self.checkpoints.committed(self.journal.durable());
                    self.report(events);
                }
            }
        }
    }

    /// The only way out for a claim of durability, and the witness hears of it first.
    fn report(&mut self, events: impl IntoIterator<Item = Event>) {
        let (next_batch, in_flight) = self.lanes.progress();
        self.witness.set(trust::encode(self.identity.session, self.journal.durable(), next_batch, in_flight));
        events.into_iter().for_each(|event| self.appends.report(event, &mut self.events));
    }

    /// After a failed sync nothing is known of what the disk holds, so no later success means anything.
    fn fail(&mut self, error: io::Error) {
        self.failed = true;
        self.events.push_back(Event::Failed(error));
    }
}
