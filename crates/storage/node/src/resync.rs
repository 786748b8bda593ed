//! Resync brings a follower up to date from the leader's blocks, when the log no longer can.
//!
//! A *pass* sends what changed since the follower's applied prefix, in *pieces*, and then a checkpoint. The first
//! pass finds those blocks by the store's coarse stamps, and yields to clients. If the log has moved on by its end,
//! another follows with exactly the blocks written meanwhile, at full speed: they are no more than a follower would
//! have been sent anyway. The log is never pinned.
//!
//! A chunk with snapshots is sent one [layer](crate::layers) at a time, oldest first, and each piece names its layer.
//!
//! | Module | Decides |
//! |---|---|
//! | `sender` | when a leader begins a pass, and what follows its end or its failure |
//! | `pass` | what one pass sends next |
//! | `plan` | which layers a pass has left, and what is known of their blocks |
//! | `source` | which blocks have changed, and how they are described |
//! | `receiver` | which pass a follower takes part in |
//! | `own_changes` | which blocks a follower asks for although the leader may not have changed them |
//! | `sink` | whether a piece fits, and how it is stored |
//! | `window` | how much of a pass may be unacknowledged |
//! | `pacer` | how many passes a node sends at once, and how fast |
//! | `throttle` | how far a chunk's writes are slowed while its passes do not shrink |
//! | `resume` | what need not be sent again after a pass has failed |
//!
//! Only `source` and `sink` know how the store lays out a chunk.

mod own_changes;
mod pacer;
mod pass;
mod plan;
mod receiver;
mod resume;
mod sender;
mod sink;
mod source;
mod throttle;
mod window;

use std::time::Duration;

pub(crate) use self::pacer::ResyncPacer;
pub(crate) use self::receiver::{IncomingPass, ResyncReceiver};
pub(crate) use self::sender::ResyncSender;

/// Either side gives up a pass that gets nowhere for this long.
const STALLED_AFTER: Duration = Duration::from_secs(5);
