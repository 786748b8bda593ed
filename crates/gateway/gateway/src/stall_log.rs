//! Tells the operator which chunks keep the gateway waiting.

use std::time::Duration;

use parvol_client::{State, Volume};
use parvol_types::Time;
use tracing::{info, warn};

/// How long chunks keep the gateway waiting before it names them, and how often it looks.
const COMPLAIN_AFTER: Duration = Duration::from_secs(1);
/// The most chunks that one line names.
const NAMED_CHUNKS: usize = 32;

pub(crate) struct StallLog {
    /// The chunks that the operator was last told of.
    logged: Vec<u32>,
    next_look: Time,
    has_named_manager: bool,
}

impl StallLog {
    pub fn new(now: Time) -> Self {
        Self { logged: Vec::new(), next_look: now + COMPLAIN_AFTER, has_named_manager: false }
    }

    /// An idle gateway is woken only to say that a stall has ended.
    pub fn deadline(&self, is_busy: bool) -> Option<Time> {
        (is_busy || !self.logged.is_empty()).then_some(self.next_look)
    }

    pub fn update(&mut self, now: Time, volume: &Volume) {
        if now < self.next_look {
            return;
        }
        let (mut chunks, what) = match volume.state() {
            State::Attaching => (volume.awaited_chunks(), "the attachment waits"),
            _ => (volume.stalled_chunks(now, COMPLAIN_AFTER), "I/O is stalled, waiting"),
        };
        let awaits_manager = volume.state() == State::Attaching && chunks.is_empty();
        if awaits_manager && !std::mem::replace(&mut self.has_named_manager, true) {
            warn!("every chunk is fenced, and the attachment waits for a manager to confirm its epoch");
        }
        chunks.sort_unstable();
        if chunks != self.logged {
            match chunks.len() {
                0 => info!("every chunk answers again"),
                _ => warn!("{what} for chunks {}; `parvol status` says why", list(&chunks)),
            }
        }
        (self.logged, self.next_look) = (chunks, now + COMPLAIN_AFTER);
    }
}

fn list(chunks: &[u32]) -> String {
    let named = chunks.iter().take(NAMED_CHUNKS).map(u32::to_string).collect::<Vec<_>>().join(",");
    match chunks.len().saturating_sub(NAMED_CHUNKS) {
        0 => named,
        more => format!("{named} and {more} more"),
    }
}
