//! What fills a slot.

use parvol_types::limits::{MAX_COUNTER, MAX_REQUEST_BYTES, space_for_entry, space_for_trim};
use parvol_types::request::Op;
use parvol_types::{EntryId, Epoch, Fingerprint, Range, Seq, SnapshotId};
use serde::{Deserialize, Serialize};

use crate::{Demand, LookBehind, Members, Preconditions};

/// An entry without its payload. It never changes: elections decide only whether it is kept.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// Its slot and term.
    pub id: EntryId,
    /// What it waits for.
    pub look_behind: LookBehind,
    /// What it does.
    pub action: Action,
    /// What must come before it. An entry of version 3 has none, nor has one that is made again from an intent.
    pub preconditions: Option<Preconditions>,
}

/// What an entry does.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Action {
    /// A command of the owner that the last fence let in.
    Command(Seq, Op, Fingerprint),
    /// Shuts out every earlier epoch.
    Fence(Epoch),
    /// Changes the members.
    Members(Box<Members>),
    /// Drops a snapshot, whether or not it has been made.
    DeleteSnapshot(SnapshotId),
}

impl Entry {
    /// The length of the payload that goes with it.
    pub fn payload_bytes(&self) -> u64 {
        match &self.action {
            Action::Command(_, op, _) => op.payload_bytes(),
            Action::Fence(_) | Action::Members(_) | Action::DeleteSnapshot(_) => 0,
        }
    }

    /// The number of its command, if it is one.
    pub(crate) fn seq(&self) -> Option<Seq> {
        if let Action::Command(seq, ..) = self.action { Some(seq) } else { None }
    }

    /// False if it was made for another owner, whose fence a hole may hide.
    pub(crate) fn may_be_of(&self, owner: Epoch) -> bool {
        self.preconditions.as_ref().is_none_or(|needs| needs.epoch == owner.number)
    }

    /// Whether a group may take it.
    pub fn is_well_formed(&self, chunk_bytes: u64) -> bool {
        let action = match &self.action {
            Action::Command(_, op, _) => is_well_formed(op, chunk_bytes),
            Action::Fence(_) | Action::DeleteSnapshot(_) => true,
            Action::Members(members) => members.is_well_formed() && members.index == self.id.index,
        };
        action
            && self.preconditions.as_ref().is_none_or(Preconditions::is_well_formed)
            && (1..=MAX_COUNTER).contains(&self.id.index.0)
            && (self.action.may_pass_holes() || self.look_behind == LookBehind::BARRIER)
    }
}

impl Action {
    /// The room that it must be given. What adds nothing lasting to a disk needs none, so it works on
    /// a full one.
    pub fn demand(&self) -> Option<Demand> {
        let Self::Command(_, op, _) = self else { return None };
        match (*op, op.payload_bytes()) {
            (Op::Zero(range), _) if space_for_trim(range) > 0 => {
                Some(Demand::Headroom(space_for_trim(range)))
            }
            (_, 0) => None,
            (_, bytes) => Some(Demand::Write(space_for_entry(bytes))),
        }
    }

    /// Only these may be applied out of order, or twice. Everything else changes the chunk state in ways
    /// that a replay could not repeat, so it is applied exactly when the prefix reaches it.
    pub(crate) fn may_pass_holes(&self) -> bool {
        matches!(self, Self::Command(_, Op::Write(_) | Op::Zero(_) | Op::Cancel(_), _))
    }

    /// Later entries wait for this one if they overlap this range.
    pub(crate) fn footprint(&self) -> Range {
        match self {
            Self::Fence(_) | Self::Command(_, Op::Resolve(..) | Op::Freeze(_) | Op::Rollback(_), _) => {
                Range::ALL
            }
            Self::Command(_, op, _) => op.range().unwrap_or_default(),
            Self::Members(_) | Self::DeleteSnapshot(_) => Range::default(),
        }
    }
}

pub(crate) fn is_well_formed(op: &Op, chunk_bytes: u64) -> bool {
    // These need no room because they touch a border, and so split no extent in two.
    let touches_its_border = match *op {
        Op::PrepareZero(_, range, lower) => {
            range.offset.checked_add(range.len) == Some(chunk_bytes) && (lower.is_none() || range.offset == 0)
        }
        Op::DecideZero(_, range) => range.offset == 0,
        _ => true,
    };
    touches_its_border
        && op.payload_bytes() <= MAX_REQUEST_BYTES
        && op.range().is_none_or(|range| range.is_sectors_within(chunk_bytes))
}
