//! Judges the requests that a gateway had in flight when its memory was saved, and has again once it is restored (C8).
//!
//! Such a request keeps its turn. But a change that is not known to be in may have been unsent at the save, and the
//! restored gateway then sends it as a new one. So it gets a *repeat*: the same contents at a new turn.
//! A change that is known to be in gets none, and so must never land again on top of a later one.

use parvol_client::{Failure, Reply, Request};
use parvol_types::Range;
use parvol_types::limits::SECTOR_BYTES;

use super::{Change, History, Outcome, Sector, Turn};
use crate::Violation;
use crate::sectors::Content;

impl History {
    /// A restored gateway has this request in flight again. Returns the turn of its repeat.
    pub fn repeat(&mut self, original: Turn) -> Turn {
        let turn = self.issue(original.epoch, &Request::Read(original.range));
        let outcome = turn.is_late.then_some(Outcome::Late);
        let open = self.changes_of(original).filter(|it| !it.outcome.is_some_and(Outcome::is_in));
        let repeats =
            Vec::from_iter(open.map(|it| Change { turn, outcome, original: Some(original), ..*it }));
        let at = self.place_of(turn);
        self.changes.splice(at..at, repeats);
        turn
    }

    /// Such a request has its second answer.
    pub fn answer_again(
        &mut self,
        original: Turn,
        repeat: Turn,
        answer: &Result<Reply, Failure>,
    ) -> Result<(), Violation> {
        let is_of_repeat = match answer {
            // The gateway can speak only for what it remembers.
            Err(_) => true,
            Ok(Reply::Done) => self.changes_of(original).any(Change::is_out),
            Ok(_) => self.clone().answer(original, answer).is_err(),
        };
        self.answer(if is_of_repeat { repeat } else { original }, answer)
    }

    /// Whether a sector shows the contents of an unsettled repeat, which an earlier copy would explain too.
    pub(super) fn may_show_either_copy(&self, sector: Sector, offset: u64, at: usize) -> bool {
        let Change { content, outcome: None, original: Some(original), .. } = self.changes[at] else {
            return false;
        };
        let is_shown = match sector {
            Sector::Shows(shown) => shown == content,
            Sector::Trimmed(_) => content == Content::Zeroes,
            Sector::Explained => false,
        };
        let is_copy = |it: &Change| it.original.unwrap_or(it.turn) == original;
        let earlier = self.changes[self.place_of(original)..at].iter().rev();
        let mut covering =
            earlier.filter(|it| it.range.overlaps(Range::new(offset, SECTOR_BYTES)) && !it.is_out());
        is_shown && covering.find(|it| is_copy(it) || it.outcome.is_some()).is_some_and(is_copy)
    }

    fn changes_of(&self, turn: Turn) -> impl Iterator<Item = &Change> {
        self.changes[self.place_of(turn)..].iter().take_while(move |change| change.turn == turn)
    }
}

impl Change {
    /// Its contents may be seen all the same, if its original has landed.
    pub(super) fn is_void_repeat(&self) -> bool {
        self.original.is_some() && self.is_out()
    }

    fn is_out(&self) -> bool {
        self.outcome.is_some_and(|outcome| !outcome.is_in())
    }
}
