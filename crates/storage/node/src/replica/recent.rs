//! The reads and changes that a leader has taken lately, by which it refuses a command that one has overtaken (C3, C5).
//!
//! A gateway that is restored with its memory forgets commands that may still be on their way. None of those has heard
//! of a tick from after the restore. So a command is admitted only if nothing has touched its range since the tick that
//! it heard, but for the predecessors that it names. A live gateway sends a refused command again, with a later tick.
//! Refusing is therefore always safe, and is what a leader does if it no longer knows.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parvol_types::freshness::{Freshness, Tick};
use parvol_types::limits::MAX_PREDECESSORS;
use parvol_types::request::{Command, Op};
use parvol_types::{Fingerprint, Range, Seq, Term, Time};

#[cfg(test)]
mod tests;

/// A command that more requests than this overtake is sent twice.
const MOST_ACCESSES: usize = 4096;
/// A chunk that has been idle for this long keeps only a few.
const IDLE_AFTER: Duration = Duration::from_secs(5);
const IDLE_ACCESSES: usize = 8;
const MOST_WATCHES: usize = 64;

#[derive(Clone, Copy)]
enum Kind {
    Read,
    Write(Fingerprint),
    Trim(Fingerprint),
}

/// The range of a refused command. Without this, one that takes long to arrive could be refused for ever.
struct Watch {
    range: Range,
    /// No forgotten access after this tick has touched it.
    clear_after: u64,
}

#[derive(Default)]
pub(super) struct RecentAccesses {
    tick: Tick,
    /// One for each of the last ticks, oldest first.
    accesses: VecDeque<(Range, Kind)>,
    /// Those of the oldest refused commands.
    watches: BTreeMap<Seq, Watch>,
    last_at: Time,
}

impl RecentAccesses {
    /// The present tick of the leader that serves in `term`.
    pub fn tick_in(&mut self, term: Term) -> Tick {
        if self.tick.term != term {
            *self = Self { tick: Tick { term, count: 0 }, ..Self::default() };
        }
        self.tick
    }

    /// Whether a command that is new to the leader may be admitted now. If so, `freshness` is brought up to the
    /// present, so that a command that then waits is compared with each access only once.
    pub fn check(&mut self, command: &Command, freshness: &mut Freshness) -> bool {
        let Some((range, kind)) = access_of(command) else { return true };
        let forgotten = self.forgotten();
        let watch = self.watches.get(&command.seq).filter(|watch| watch.range == range);
        let clear_after = watch.map_or(forgotten, |watch| watch.clear_after);
        let conflicts = |&(other_range, other): &(Range, Kind)| {
            other_range.overlaps(range)
                && match (other, kind) {
                    (Kind::Read, _) => true,
                    // Their order changes nothing, so a gateway does not name them all.
                    (Kind::Trim(_), Kind::Trim(_)) => false,
                    (Kind::Write(fingerprint) | Kind::Trim(fingerprint), _) => {
                        !freshness.predecessors.iter().take(MAX_PREDECESSORS).any(|&it| it == fingerprint)
                    }
                }
        };
        let Tick { term, count } = freshness.heard;
        let is_fresh = term == self.tick.term
            && (clear_after..=self.tick.count).contains(&count)
            && !self.accesses.range(count.saturating_sub(forgotten) as usize..).any(conflicts);
        if is_fresh {
            freshness.heard = self.tick;
        } else {
            self.watches.insert(command.seq, Watch { range, clear_after });
            if self.watches.len() > MOST_WATCHES {
                self.watches.pop_last();
            }
        }
        is_fresh
    }

    /// A command has been given a slot. Returns the tick for its answer.
    pub fn note_command(&mut self, now: Time, command: &Command) -> Tick {
        self.watches.remove(&command.seq);
        access_of(command).map_or(self.tick, |access| self.note(now, access))
    }

    /// A read's blocks have been chosen. Returns the tick for its answer.
    pub fn note_read(&mut self, now: Time, range: Range) -> Tick {
        self.note(now, (range, Kind::Read))
    }

    /// The next owner numbers its commands anew.
    pub fn note_fence(&mut self) {
        self.watches.clear();
    }

    /// When there is memory to give back.
    pub fn deadline(&self) -> Option<Time> {
        (self.accesses.len() > IDLE_ACCESSES).then(|| self.last_at + IDLE_AFTER)
    }

    pub fn shrink_if_idle(&mut self, now: Time) {
        if self.deadline().is_some_and(|due| due <= now) {
            self.forget_all_but(IDLE_ACCESSES);
            self.accesses.shrink_to_fit();
        }
    }

    fn note(&mut self, now: Time, access: (Range, Kind)) -> Tick {
        self.forget_all_but(MOST_ACCESSES - 1);
        self.accesses.push_back(access);
        self.tick.count += 1;
        self.last_at = now;
        self.tick
    }

    /// The tick of the last access that is no longer kept.
    fn forgotten(&self) -> u64 {
        self.tick.count - self.accesses.len() as u64
    }

    fn forget_all_but(&mut self, kept: usize) {
        let ticks = self.forgotten() + 1..;
        for (tick, (range, _)) in ticks.zip(self.accesses.drain(..self.accesses.len().saturating_sub(kept))) {
            let touched = self.watches.values_mut().filter(|watch| watch.range.overlaps(range));
            touched.for_each(|watch| watch.clear_after = tick);
        }
    }
}

/// A `Resolve` needs none, since nothing can touch the range of an intent.
fn access_of(command: &Command) -> Option<(Range, Kind)> {
    match command.op {
        Op::Write(range)
        | Op::Prepare(_, range)
        | Op::Decide(_, range)
        | Op::PrepareZero(_, range, _)
        | Op::DecideZero(_, range) => Some((range, Kind::Write(command.fingerprint))),
        Op::Zero(range) => Some((range, Kind::Trim(command.fingerprint))),
        Op::Cancel(_)
        | Op::Abort(_)
        | Op::Resolve(..)
        | Op::Freeze(_)
        | Op::Rollback(_)
        | Op::Note(_)
        | Op::FenceReaders => None,
    }
}
