//! The volume library: routing, overlap order, retries, cross-chunk writes and fencing.
//!
//! [`Volume`] is one attachment, [`Verifier`] compares replicas, and [`ReplicaCalls`] asks single ones. All are state machines over a
//! [`parvol_wire::Transport`] that are told the time.
//!
//! A write's path, from the top:
//!
//! | Module | What it does |
//! |---|---|
//! | `volume` | admits the request, encrypts it if the volume has a key, and answers it in the end |
//! | `job` | cuts it into one piece for each chunk, and runs the three steps of a cross-chunk write |
//! | `overlap` | holds each piece until the earlier ones that it overlaps allow it to go |
//! | `throttle` | holds it until the volume's limits allow it, if there are any |
//! | `session` | numbers it as a command of this owner |
//! | `router` | repeats it until the chunk's leader has answered |
//! | `issued` | checks that the answer is to this command, and not to one that a restored gateway has forgotten |
//! | `command_record` | notes the command, so that the next gateway of a mount can make that check too |
//! | `links` | picks a connection, and notices nodes that fall silent |
//!
//! A write that a chunk keeps refusing is cancelled if nobody waits for it or a trim covers it (`cover`).
//! A snapshot is a `cut` between two requests. A [`Volume`] can also be opened on one, to read it.
//! A reader beside the owner repeats a read until it shows no part of a write across a border (`live_read`).
//! A chunk whose replicas cannot prove their disks current is helped by `vouching`, with the `manager_session`.

#[macro_use]
mod planted;

mod classifier;
mod command_record;
mod cover;
mod cut;
mod digest;
mod issued;
mod job;
mod layout;
mod links;
mod live_read;
mod manager_session;
mod nonce;
mod overlap;
mod own_machine;
mod patience;
mod replica_calls;
mod request;
mod rollback;
mod router;
mod session;
mod takeover;
mod throttle;
mod verify;
mod volume;
mod vouching;

pub use command_record::{COMMAND_RECORD_BYTES, recorded_handovers};
pub use digest::write_digest;
pub use layout::LayoutError;
#[cfg(feature = "planted-faults")]
pub use planted::Fault;
pub use replica_calls::{CallResult, ReplicaCalls};
pub use request::{Completion, Failure, Reply, Request, RequestId};
pub use rollback::RollbackStage;
pub use verify::{Finding, Progress, Verifier};
pub use volume::{Options, State, Volume};
