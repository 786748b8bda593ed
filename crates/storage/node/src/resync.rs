//! Resync brings a follower up to date from the leader's blocks, when the log no longer can.
//!
//! A *pass* sends what changed since the follower's applied prefix, in *pieces*, and then a checkpoint. The first
//! pass finds those blocks by the store's coarse stamps, and goes at the [background pace](crate::schedule::BackgroundPace)
//! of both nodes. If the log has moved on by its end, another follows with exactly the blocks written meanwhile.
//! The log is never pinned.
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
//! | `slots` | how many passes a node sends at once |
//! | `catch_up` | how fast a follower is sent what was written during its first pass |
//! | `throttle` | how far a chunk's writes are slowed while its passes do not shrink |
//! | `flow_control` | how far they may then run ahead of a follower that is slower than they are |
//! | `resume` | what need not be sent again after a pass has failed |
//!
//! Only `source` and `sink` know how the store lays out a chunk.

mod catch_up;
mod flow_control;
mod own_changes;
mod pass;
mod plan;
mod receiver;
mod resume;
mod sender;
mod sink;
mod slots;
mod source;
mod throttle;
mod window;

use std::time::Duration;

use parvol_types::timing::OVERDUE;

pub(crate) use self::catch_up::CatchUp;
pub(crate) use self::receiver::{IncomingPass, ResyncReceiver};
pub(crate) use self::sender::ResyncSender;
pub(crate) use self::slots::ResyncSlots;

/// Either side gives up a pass that gets nowhere for this long.
const STALLED_AFTER: Duration = OVERDUE.saturating_mul(5);
