//! The waits by which nodes and gateways tell slow from dead. They decide when to act, never what is true.
//!
//! Each is named for what its end means, and is a multiple of one of three bases: [`TICK`], [`BEAT`] and [`OVERDUE`].
//! Code that waits for one of these reasons uses that wait, and defines none of its own.

use std::time::Duration;

/// A sound peer has answered by now, and what was refused is worth trying again.
pub const TICK: Duration = Duration::from_millis(1);
/// How often to look for a change that causes no event.
pub const POLL: Duration = TICK.saturating_mul(5);
/// A link or a disk that keeps taking this long is compared with its peers'.
pub const SLOW: Duration = TICK.saturating_mul(8);

/// How often a node is pinged, or looked after, while anything depends on it.
pub const BEAT: Duration = Duration::from_millis(25);
/// A message of a group is repeated.
pub const RETRANSMIT: Duration = BEAT.saturating_mul(2);
/// The longest that a sound disk, process or connection holds anything up.
pub const HICCUP: Duration = BEAT.saturating_mul(4);
/// Whoever has waited this long for a leader turns to the other replicas.
pub const SILENCE: Duration = BEAT.saturating_mul(8);
/// An election among sound nodes is over.
pub const ELECTION: Duration = BEAT.saturating_mul(12);

/// Work that has not moved for this long has more trouble than a failover.
pub const OVERDUE: Duration = Duration::from_secs(1);
/// A connection that has not answered is given up. TCP has repeated a lost SYN by then, and has backed off so far that
/// a new connection is quicker.
pub const HANG_UP: Duration = OVERDUE.saturating_mul(2);
/// How often an idle peer is pinged, and so how long news of a node stays good.
pub const IDLE_PING: Duration = OVERDUE.saturating_mul(2);
/// A peer that answers pings, and has not done its part for this long, is done without.
pub const STUCK: Duration = OVERDUE.saturating_mul(3);
/// Every check passes and still nothing moves, so connections or a leadership are given up.
pub const GIVE_UP: Duration = OVERDUE.saturating_mul(7);
/// How long a fault is remembered.
pub const MEMORY: Duration = OVERDUE.saturating_mul(60);

/// Between a gateway's attempts at a chunk.
pub const RETRY: Backoff = Backoff { first: TICK, longest: SILENCE.saturating_mul(2) };
/// How long a node that has recovered is handed no leadership.
pub const HOLD_DOWN: Backoff = Backoff { first: IDLE_PING, longest: IDLE_PING.saturating_mul(16) };

/// A wait that grows while attempts fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Backoff {
    /// The shortest.
    pub first: Duration,
    /// No wait is longer, even if `first` is.
    pub longest: Duration,
}

impl Backoff {
    /// One whose longest wait follows this many failures.
    pub const fn doubling(first: Duration, times: u32) -> Self {
        Self { first, longest: first.saturating_mul(2u32.saturating_pow(times)) }
    }

    /// The first wait, doubled for each failure.
    pub fn after(self, failures: u32) -> Duration {
        self.clamp(Self::doubling(self.first, failures).longest)
    }

    /// Bounds a wait that the caller has derived, such as a fraction of the time already waited.
    pub fn clamp(self, wait: Duration) -> Duration {
        wait.max(self.first).min(self.longest)
    }
}
