//! What a group asks of its host.

use parvol_types::control::InitialConfig;
use parvol_types::request::Outcome;
use parvol_types::trust::LossMarks;
use parvol_types::witness::Announcement;
use parvol_types::{EntryId, Epoch, Index, NodeId, Numbered, Range, ReplicaId, Seq, Term};
use serde::{Deserialize, Serialize};

use crate::{Checkpoint, ChunkState, Entry, Foreign, Message, PeerCopies, Round, TermHistory};

/// Something that the host must do, in the order given.
///
/// The disk must keep one rule. An `Append` may become durable at any time. `MarkApplied`, `Store`, `Zero`, `Freeze`, `Rollback`, `Erase`,
/// `Release` and `Save` are *ordered*: one survives a crash only if every disk effect before it does.
///
/// The blocks lie in layers, and a change goes to the first layer that was frozen at or after its stamp, or else to
/// the top. After a `Save`, the host drops the layers up to its checkpoint that are no longer among the snapshots.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum Effect {
    /// Send a message, with the payload of its [entry](Message::entry) if it has one.
    Send {
        /// The receiver.
        to: ReplicaId,
        /// The message.
        message: Message,
    },
    /// Write the entry and the payload that came with it, then call
    /// [`handle_appended`](crate::Group::handle_appended). If the same entry is appended again
    /// meanwhile, that call must wait for both writes.
    ///
    /// An entry that this replica has made as leader is written only once it [is witnessed](crate::Group::is_witnessed),
    /// or at level 2 [confirmed](Links::is_confirmed). Other effects may pass it until then, and a `Release` drops it.
    Append(Entry),
    /// Record whether the blocks show an entry, for [`Recovered`](crate::Recovered). It comes before the change that the
    /// entry makes to them. A second `Append` of the entry keeps the mark.
    MarkApplied(EntryId, bool),
    /// Make an entry's payload the contents of a range. Its `Append` may not have finished.
    Store {
        /// The entry.
        entry: EntryId,
        /// The range.
        range: Range,
        /// The slot that makes the change, for [`Effect::Copy`].
        stamp: Index,
    },
    /// Make a range read as zeroes.
    Zero {
        /// The range.
        range: Range,
        /// The slot that makes the change, for [`Effect::Copy`].
        stamp: Index,
    },
    /// Freeze the top layer at this slot, unless a layer has been frozen at this or a later one.
    Freeze(Index),
    /// Empty the layers above a snapshot's, up to the one of this entry, unless that snapshot has no layer.
    Rollback {
        /// The slot of its freeze, or zero for all layers.
        base: Index,
        /// The entry's slot, with which they are stamped.
        stamp: Index,
    },
    /// Drop all blocks, their stamps and their layers.
    Erase,
    /// Forget an entry.
    Release(EntryId),
    /// Replace the saved state.
    Save {
        /// The new state.
        state: Box<HardState>,
        /// If so, call [`handle_saved`](crate::Group::handle_saved) once it is durable.
        urgent: bool,
    },
    /// Answer whoever waits for this.
    Answer {
        /// What was asked.
        asked: Asked,
        /// What came of it.
        outcome: Outcome,
    },
    /// Send this, of this term, to the owner, if it is within reach. Its answer goes to
    /// [`on_owner_echo`](crate::Group::on_owner_echo).
    AskOwner(Term, Announcement),
    /// Reads that were given this round or an earlier one may be answered.
    Confirmed(Round),
    /// Enough witnesses have agreed to this [watched](crate::Group::watch_round) round, and to the earlier ones.
    /// The second is the last of them for which none was missing.
    Agreed(Round, Round),
    /// The log no longer has what a follower needs. Take a [checkpoint](crate::Group::checkpoint),
    /// then send it all blocks whose stamp is after `since` (see
    /// [`begin_resync`](crate::Group::begin_copy)), and call
    /// [`handle_resync_ended`](crate::Group::handle_copy_ended) however that ends.
    Resync {
        /// The follower.
        to: ReplicaId,
        /// The slot through which its blocks are current.
        since: Index,
    },
    /// This replica has won an election and merged the voters' logs.
    Elected {
        /// How many holes in its log the voters filled.
        filled: u64,
        /// How many slots it made no-ops.
        skipped: u64,
    },
    /// This replica no longer leads. Nothing that waits will be answered or confirmed, and its
    /// copies are over.
    Deposed,
    /// A peer has shown that this replica was restored with its memory, and so was whatever else runs on its machine.
    SetBack,
    /// A trust has left out writes to these ranges that this replica had stored. The operator must be told.
    DroppedWrites(Vec<Range>),
}

/// A request that is answered when its entry is applied.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Asked {
    /// A fence.
    Fence(Epoch),
    /// A command.
    Command(Epoch, Seq),
}

impl Numbered for Asked {
    fn number(self) -> u64 {
        if let Self::Command(_, seq) = self { seq.0 } else { 0 }
    }
}

/// What a leader did with a command or a fence.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Admission {
    /// It made this entry, which takes the payload. An [`Effect::Answer`] will follow.
    Appended(EntryId),
    /// It already has an entry for it. An [`Effect::Answer`] will follow.
    Pending,
    /// It had already taken effect.
    Answered(Outcome),
}

/// All that a replica keeps on disk beside its entries and blocks.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct HardState {
    /// It votes only in later terms, and follows no leader of an earlier one.
    pub term: Term,
    /// Whether it may have forgotten something. The host sets this at every start, since nothing on a disk
    /// can prove that the disk is current.
    pub untrusted: bool,
    /// The term history that it has accepted.
    pub term_history: TermHistory,
    /// It has released the entries through this slot.
    pub base: Index,
    /// Where applying starts again.
    pub checkpoint: Checkpoint,
    /// Present if a copy was cut short: its blocks may lack the entries after this slot.
    pub log_only_after: Option<Index>,
    /// What it knows of the other replicas' data.
    pub peer_copies: PeerCopies,
    /// Present while its blocks or its chunk state may show entries that only another replica has applied.
    pub foreign: Option<Foreign>,
    /// Which of the entries that it has released every voter has had.
    pub unforked: crate::Unforked,
    /// What it knows of lost writes.
    pub marks: LossMarks,
}

impl HardState {
    /// The state of a new replica, whether it is a founder or joins later.
    pub fn initial_config(initial_config: &InitialConfig) -> Self {
        Self {
            term: Term(0),
            untrusted: false,
            term_history: TermHistory::initial_config(),
            base: Index(0),
            checkpoint: Checkpoint {
                index: Index(0),
                chunk_state: ChunkState::initial_config(initial_config),
            },
            log_only_after: None,
            peer_copies: PeerCopies::default(),
            foreign: None,
            unforked: Default::default(),
            marks: LossMarks::default(),
        }
    }

    /// Whether a group can be opened from it.
    pub fn is_well_formed(&self, chunk_bytes: u64) -> bool {
        self.term_history.is_well_formed()
            && self.checkpoint.is_well_formed(chunk_bytes)
            && self.log_only_after <= Some(self.checkpoint.index)
            && self.foreign.as_ref().is_none_or(Foreign::is_well_formed)
            && self.term_history.term() <= self.term
            && self.term.0 <= parvol_types::limits::MAX_COUNTER
            && (self.term_history.base()..=self.checkpoint.index).contains(&self.base)
    }
}

/// What a group is waiting for. The host chooses how long, starts again whenever this changes, and
/// calls [`handle_timeout`](crate::Group::handle_timeout). An idle group waits for nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Timer {
    /// For enough backing to stand for election.
    PreVote,
    /// For votes, and the entries that come with them.
    Election,
    /// For a word from the leader.
    LeaderSilence,
    /// As leader, for followers.
    Retransmit,
    /// As leader, for a successor that stands to ask for its vote.
    Successor,
    /// A leader has only to checkpoint and to tell its followers what is committed. The next entry
    /// would tell them for nothing, so this wait is long. It names the last slot, and does not start again
    /// while that stays the same, so that reads, which interrupt it, cannot put it off for ever.
    IdleCheckpoint(Index),
}

/// The room that an entry needs on a disk, in bytes, and the part of the disk that it may use.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Demand {
    /// Room that a node offers to clients' writes.
    Write(u64),
    /// Any free room, including the headroom that a node keeps from writes.
    Headroom(u64),
}

impl Demand {
    /// How much room it is.
    pub fn bytes(self) -> u64 {
        let (Self::Write(bytes) | Self::Headroom(bytes)) = self;
        bytes
    }
}

/// Whether a node has room for a [`Demand`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Room {
    /// It has set the room aside for this node's groups.
    Yes,
    /// It is being asked. The host polls the group again soon.
    Pending,
    /// It is too full.
    No,
}

/// A wait for word from every voter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RollCall {
    /// The host's [clock](Links::clock) at its start.
    pub began: u64,
    /// What waits for it.
    pub occasion: Occasion,
}

/// What a [`RollCall`] is for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Occasion {
    /// An election, which all I/O waits for.
    Election,
    /// A fence.
    Fence,
    /// A [full round](crate::Group::start_full_round), or the removal of a voter. A node that was lost stays so until it is heard again.
    Request,
}

/// What the host knows of other nodes and of the way to them. Only the first five methods affect safety.
pub trait Links {
    /// At level 2, a candidate has decided how a term ends. Returns a number for [`is_confirmed`](Self::is_confirmed).
    fn note_decision(&mut self) -> u64 {
        0
    }

    /// Whether a peer has since shown that the host was not set back with its memory. The host polls the group when
    /// that changes. By default no host is ever set back.
    fn is_confirmed(&self, _decision: u64) -> bool {
        true
    }

    /// Whether no member of a group with these peers can have been resumed unnoticed, and this host was not resumed until
    /// now. What the replica has decided so far then needs no witness.
    fn is_wait_waived(&self, _peers: impl Iterator<Item = NodeId>) -> bool {
        false
    }

    /// Whether the entries that lack witnesses can wait a little longer for this voter's echo, before the owner is asked
    /// for its own. That must end soon, and the host then polls the group.
    fn can_await_echo(&mut self, _node: NodeId) -> bool {
        false
    }

    /// The time, in any unit, for [`is_lost`](Self::is_lost). It is absent on a host whose restores every peer
    /// notices, and replicas there compare no logs.
    fn clock(&self) -> Option<u64> {
        None
    }

    /// A number that depends on the requests so far and on when they came, so that it differs between the lives of a host
    /// that is resumed from an image of its memory.
    fn nonce(&self) -> u64 {
        0
    }

    /// Whether a roll call may end without a node, because a fresh attempt to reach it has failed. That must become
    /// true in the end. Until it does, the host polls the group again soon.
    fn is_lost(&mut self, _node: NodeId, _call: RollCall) -> bool {
        true
    }

    /// Whether the node and its disk seem to work.
    fn is_up(&self, node: NodeId) -> bool;

    /// Whether the node answers, although its disk or the path to it does not work. It is then up only for a group that
    /// has no majority without it.
    fn is_stalled(&self, _node: NodeId) -> bool {
        false
    }

    /// Whether the learner's node has durably stored that it must refuse the old copies of the voter's disk which this
    /// node refuses. Otherwise the host tells it of them, and polls the group again soon.
    fn refuses_old_copies(&mut self, _learner: NodeId, _voter: NodeId) -> bool {
        true
    }

    /// Whether a peer has said, since this replica was elected, that it durably takes the same copy of a third node's
    /// disk for the latest as this node does. Otherwise the host asks it, and polls the group again soon.
    fn agrees_on_copies(&mut self, _peer: NodeId, _third: NodeId) -> bool {
        true
    }

    /// Whether all that was sent to the node has left.
    fn is_drained(&self, node: NodeId) -> bool;

    /// Takes room for one entry in the node's backlog. After a refusal, the host polls the group
    /// again when there is room.
    fn reserve(&mut self, node: NodeId, payload_bytes: u64) -> bool;

    /// Whether a node, which may be this one, has room on its disk. By default disks never fill.
    fn room(&mut self, _node: NodeId, _demand: Demand) -> Room {
        Room::Yes
    }

    /// Whether another node keeps standby room for this group's debt and one more write, beside the
    /// [`debts`](crate::Group::debts) of all other groups. After a refusal, the host polls the group again soon.
    fn has_standby_room(&mut self, _node: NodeId, _debt_bytes: u64, _write_bytes: u64) -> bool {
        true
    }

    /// Whether another node has so little standby room that a long write might have to wait for it.
    fn is_standby_room_scarce(&self, _node: NodeId) -> bool {
        false
    }

    /// Whether another node's spare room, less what it keeps for standing in, is this large.
    /// Unlike [`room`](Self::room), this only asks:
    /// a node that has less is not taken to be full.
    fn has_spare_room(&mut self, node: NodeId, bytes: u64) -> bool {
        self.room(node, Demand::Headroom(bytes)) == Room::Yes
    }

    /// Whether another node was refusing writes or resyncs when it was last heard from.
    fn is_full(&self, _node: NodeId) -> bool {
        false
    }

    /// How much another node will still be able to store for the group once writes have filled it.
    fn headroom_bytes(&self, _node: NodeId) -> u64 {
        u64::MAX
    }

    /// Uses up room on another node that [`room`](Self::room) has just said is there. It stays among
    /// the group's [`reservations`](crate::Group::reservations) until the entry is acknowledged.
    /// Short trims that already have a slot may take more than is left, which leaves none.
    fn take_room(&mut self, _node: NodeId, _demand: Demand) {}
}
