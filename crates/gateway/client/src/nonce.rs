//! What tells this run of a gateway from another that was resumed from the same snapshot of its memory.
//!
//! The time alone does not, since a restored clock passes the same nanoseconds again.

use std::fmt;

use parvol_types::Time;

/// Gives one number for each step of the volume, and draws it only if the step needs it.
#[derive(Default)]
pub(crate) struct Nonces {
    pub source: Option<Box<dyn Fn() -> u64 + Send>>,
    drawn: Option<u64>,
}

impl Nonces {
    pub fn get(&mut self, now: Time) -> u64 {
        now.nanos ^ self.seed()
    }

    /// The same without the time. It is 0 if there is no source.
    pub fn seed(&mut self) -> u64 {
        *self.drawn.get_or_insert_with(|| self.source.as_ref().map_or(0, |draw| draw()))
    }

    /// For use between two steps.
    pub fn draw(&self, now: Time) -> u64 {
        now.nanos ^ self.source.as_ref().map_or(0, |draw| draw())
    }

    /// A number that outlived its step could be in a snapshot.
    pub fn end_step(&mut self) {
        self.drawn = None;
    }
}

impl fmt::Debug for Nonces {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.debug_struct("Nonces").finish_non_exhaustive()
    }
}
