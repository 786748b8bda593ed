//! How many quick copies a gateway may send.
//!
//! A lost packet makes one call late among many prompt ones. A queue makes all late, and each copy lengthens it. So only
//! prompt answers pay for copies.

use std::time::Duration;

use parvol_types::timing::BEAT;

/// How many prompt answers pay for one copy. With 1% of packets lost and a slow follower, one append in 13 needs one.
const ANSWERS_PER_COPY: u32 = 4;
/// How many can be saved up.
const MOST_COPIES: u32 = 16;

#[derive(Debug, Default)]
pub(super) struct CopyBudget {
    /// In answers.
    debt: u32,
}

impl CopyBudget {
    pub fn has_any(&self) -> bool {
        self.debt <= (MOST_COPIES - 1) * ANSWERS_PER_COPY
    }

    pub fn spend(&mut self) {
        self.debt += ANSWERS_PER_COPY;
    }

    /// A call has been answered after this long.
    pub fn earn(&mut self, wait: Duration) {
        self.debt = self.debt.saturating_sub((wait < BEAT).into());
    }
}
