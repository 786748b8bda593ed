//! How much of a resync may be unacknowledged. It follows what the follower takes in a second.

use std::collections::VecDeque;
use std::time::Duration;

use parvol_types::Time;
use parvol_types::limits::{COPY_WINDOW_BYTES, EXTENT_BYTES, KIB, REPAIR_PIECE_BYTES};
use parvol_types::timing::OVERDUE;

/// It is counted from the sending, so the leader's own disk has no part in it.
const LATE_AFTER: Duration = OVERDUE;
const LEAST_BYTES: u64 = 64 * KIB;

#[derive(Default)]
pub(super) struct SendWindow {
    /// How far it has grown beyond the least.
    extra_bytes: u64,
    /// When each unanswered piece was sent. They are answered in that order.
    sent_at: VecDeque<Time>,
    first_sent_at: Option<Time>,
    has_answer: bool,
}

impl SendWindow {
    pub fn bytes(&self) -> u64 {
        // What a failed pass leaves on a slow link must not keep the next from getting anywhere.
        if self.has_answer { LEAST_BYTES + self.extra_bytes } else { EXTENT_BYTES }
    }

    /// The most payload in one message.
    pub fn piece_bytes(&self) -> u64 {
        (self.bytes() / 8).max(EXTENT_BYTES)
    }

    /// Whether it has only just begun to grow. Its pieces are then so short that they also pass a link that loses
    /// long messages, so they do not show that the resync makes progress.
    pub fn is_opening(&self, now: Time) -> bool {
        self.bytes() < COPY_WINDOW_BYTES && self.first_sent_at.is_none_or(|first| now - first < LATE_AFTER)
    }

    pub fn note_sent(&mut self, now: Time) {
        self.first_sent_at.get_or_insert(now);
        self.sent_at.push_back(now);
    }

    /// The follower has answered a piece that spans this much.
    pub fn note_answer(&mut self, now: Time, bytes: u64) {
        let Some(sent_at) = self.sent_at.pop_front() else { return };
        self.has_answer = true;
        let bytes = bytes.min(REPAIR_PIECE_BYTES);
        self.extra_bytes = if now - sent_at < LATE_AFTER {
            (self.extra_bytes + bytes).min(COPY_WINDOW_BYTES - LEAST_BYTES)
        } else {
            self.extra_bytes.saturating_sub(bytes)
        };
    }
}
