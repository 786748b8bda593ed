//! One ParallelRaft group. Events in, effects out: no socket, file, clock, thread or payload byte.
//!
//! A host makes a [`Group`] for each replica that it holds, feeds it what happens (`handle_*`,
//! [`Group::submit`], [`Group::read`]), and then carries out, in order, the [`Effect`]s that
//! [`Group::poll`] gives. Several events may share one poll, which is all the batching there is.
//!
//! `docs/internals/protocol.md` explains the protocol and why it is safe.

#[macro_use]
mod planted;

mod applied_ahead;
mod chain;
mod chunk_state;
mod command_digest;
mod effect;
mod encoded_state;
mod entry;
mod entry_hashes;
mod group;
mod intent;
mod log;
mod log_summary;
mod look_behind;
mod members;
mod message;
mod peer_copies;
mod preconditions;
mod provenance;
mod settings;
mod snapshots;
mod stored_commands;
mod term_history;
mod trusts;
mod v3;
mod v4;
mod v5;

pub use applied_ahead::AppliedAhead;
pub use chunk_state::{Checkpoint, ChunkState};
pub use command_digest::CommandDigest;
pub use effect::{Admission, Asked, Demand, Effect, HardState, Links, Occasion, RollCall, Room, Timer};
pub use entry::{Action, Entry};
pub use entry_hashes::{EntryHashes, Unforked};
pub use group::{Group, Overlay, Recovered, SteadyState};
pub use intent::{Intent, IntentKind};
pub use log_summary::{Commands, LogSummary, SharedEntries};
pub use look_behind::LookBehind;
pub use members::Members;
pub use message::{
    Ack, Body, CommitInfo, Comparison, Holding, LogPosition, Message, Proposal, Question, RequestVote, Reset,
    Round, Stage, Supersede, Vote, Voter, VoterEcho,
};
pub use parvol_types::IndexSet;
use parvol_types::vouch;
pub use peer_copies::PeerCopies;
#[cfg(feature = "planted-faults")]
pub use planted::Fault;
pub use preconditions::Preconditions;
pub use provenance::{Foreign, Provenance};
pub use settings::{Ordering, Settings};
pub use snapshots::Snapshots;
pub use term_history::TermHistory;
pub use trusts::Trusts;
pub use v3::V3;
pub use v4::V4;
pub use v5::V5;
pub use vouch::{ChunkStatus, Expected, Identity, Receipts, Vouch};
