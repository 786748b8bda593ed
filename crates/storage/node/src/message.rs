//! What nodes say to each other.

use std::time::Duration;

use parvol_consensus::{Body, Checkpoint, Foreign, IndexSet, Message, Provenance};
use parvol_types::lineage::{DiskPosition, RunningDisk};
use parvol_types::set_back::{Cookie, Sighting, Testimony};
use parvol_types::{BootId, ChunkId, Index, NodeId, Range, ReplicaId, ServerId, Term, TrustId, VolumeId};
use parvol_wire::DiskIdentity;
use serde::{Deserialize, Serialize};

use crate::Doubt;
use crate::HostId;

/// The header of a frame between nodes. Only a `Pong`, a `StandbyGrant`, a `KeptPosition`, a `Doubt`, a `ViewOfCopies`, a `Proved`, a `KeepAlive`, an `Echo` or the answer to a roll call goes back along the caller's connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(clippy::large_enum_variant, reason = "nearly every message is of the largest kind")]
pub enum PeerMessage {
    /// Are you there?
    Ping {
        /// What the caller needs of the disk.
        claim: CreditRequest,
        /// To keep for the caller.
        cookie: Option<Cookie>,
        /// Whether the caller waits for a manager to confirm that it is new.
        is_new: bool,
        /// Present while the caller compares itself with its peers.
        measure: Option<Measurement>,
    },
    /// I am.
    Pong(Box<Pong>),
    /// You have more credit than I can spare: ping me now.
    RecallCredit,
    /// Admit this volume's writes more slowly for a moment: they make others wait for my disk.
    SlowDown(Slowdown),
    /// From one replica to another.
    Group {
        /// The group.
        chunk: ChunkId,
        /// The sender's serial. Its node is the connection's.
        from: u32,
        /// The receiver.
        to: ReplicaId,
        /// What is said.
        group_message: GroupMessage,
    },
    /// Send this payload back, for a [`PathCheck`](parvol_wire::PathCheck) or a probe. Nothing follows on the connection.
    Echo,
    /// Say when you have proved that this connection was opened to the process that your peers know.
    Prove,
    /// I have, so it may carry group messages.
    Proved,
    /// I have reopened my replicas under a new trust id, or learnt of another copy's. This replaces what my hello said.
    Reopened(Box<DiskIdentity>),
    /// Send this number back, which shows that I have not been set back since I made some decisions.
    Challenge(u64),
    /// Here it is.
    ChallengeReply(u64),
    /// From the caller: does this connection still carry anything? From the other end: it does, or I am holding it back.
    KeepAlive,
    /// Goes with the ping that follows it.
    StandbyRequest(StandbyRequest),
    /// Goes with the pong that follows it.
    StandbyGrant(StandbyGrant),
    /// No resume of my machine can go unnoticed. Goes with the pong that follows it. From level 3.
    NoticesResumes,
    /// My disk has got this far. It goes with the ping that follows it. From level 3.
    Position(DiskPosition),
    /// It goes with the pong that follows it, and a pong without one says neither. From level 3.
    KeptPosition {
        /// How far the caller's disk had got.
        yours: Option<DiskPosition>,
        /// Whether the sender's own disk is an older copy.
        is_older_copy: bool,
        /// That disk, for the caller to compare with what its clients know.
        own: Box<RunningDisk>,
    },
    /// From the node of this chunk's leader to a member's: refuse these too. The answer echoes the number. From level 3.
    OldCopies(ChunkId, Box<OldCopies>, u64),
    /// This is what I have durably stored of them.
    ViewOfCopies(Box<OldCopies>, ViewOfCopies),
    /// Since level 4, after a `KeptPosition`: this speaks against catching up from my disk.
    Doubt(Doubt),
}

/// The copies of a third node's disk that a node refuses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OldCopies {
    /// Whose disk it is.
    pub node: NodeId,
    /// Its latest trust id, and the earlier ones, which are refused.
    pub identity: DiskIdentity,
}

/// What a node makes of another's [`OldCopies`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ViewOfCopies {
    /// The number of the question.
    pub question: u64,
    /// Whether it refuses all the earlier trust ids.
    pub refuses_old: bool,
    /// Whether it takes the same one for the latest.
    pub has_latest: bool,
}

/// The answer to a ping.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Pong {
    /// Who answers, in case the address has changed hands.
    pub node: NodeId,
    /// Its machine.
    pub host: Option<HostId>,
    /// That machine's present boot.
    pub boot: Option<BootId>,
    /// Its process.
    pub server: Option<ServerId>,
    /// How well it works.
    pub condition: Condition,
    /// The answer to the ping's claim.
    pub grant: CreditGrant,
    /// What it knows of the disk that the caller's hello named.
    pub recognition: Recognition,
    /// Whether the caller's present run has pinged on an earlier connection too.
    pub has_called_before: bool,
    /// The latest of that disk's trust ids that it knows and the caller has not named.
    pub unnamed: Option<TrustId>,
    /// The latest cookie that it holds of the caller's.
    pub shown: Option<Sighting>,
    /// For a caller that is new to pass on.
    pub testimony: Option<Box<Testimony>>,
}

/// How far a follower wants one volume's writes slowed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Slowdown {
    /// Whose writes.
    pub volume: VolumeId,
    /// The time from one to the next, as a percentage of the time that the leader's disk needs for it.
    pub percent: u16,
}

/// What a node tells a peer about its ability to work.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Condition {
    /// How long its disk has kept it waiting, if that is more than its `disk_timeout`.
    pub stalled_for: Option<Duration>,
    /// How long its disk keeps an operation waiting, now or as a rule.
    pub disk_wait: Duration,
    /// Whether entries wait for its disk.
    pub is_behind: bool,
    /// Whether its last check of the path to the peer failed.
    pub has_failed_path_check: bool,
    /// Whether it has found itself slower than its peers, and asks not to be handed a leadership.
    pub is_slow: bool,
    /// The usual round trip on its quickest link, if it finds its link to the peer slow.
    pub quickest_link: Option<Duration>,
    /// How its disk has done with its latest reads, if it has just had any.
    pub reads: Option<DiskSpeed>,
    /// The same for writes.
    pub writes: Option<DiskSpeed>,
}

/// How fast a disk has been while it had work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpeed {
    /// The mean time of an operation.
    pub latency: Duration,
    /// How many have ended.
    pub operations_per_minute: u64,
    /// Their length.
    pub bytes_per_second: u64,
}

/// What a node asks its peers to measure of themselves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Measurement {
    /// The round trips to it and to a few others.
    Links,
    /// Also how fast their disks read.
    LinksAndReads,
}

impl PeerMessage {
    /// Whether it is an entry that follows a vote.
    pub(crate) fn is_fetch_reply(&self) -> bool {
        matches!(
            self,
            Self::Group {
                group_message: GroupMessage::Consensus(Message { body: Body::FetchReply(_), .. }),
                ..
            }
        )
    }

    /// The chunk whose entries it announces, if it does.
    pub(crate) fn announced_chunk(&self) -> Option<ChunkId> {
        match self {
            Self::Group {
                chunk,
                group_message: GroupMessage::Consensus(Message { body: Body::Announce(..), .. }),
                ..
            } => Some(*chunk),
            _ => None,
        }
    }

    /// A comparison of logs or a confirmation does not, so a roll call need not wait for a journal.
    pub(crate) fn may_change_a_replica(&self) -> bool {
        let Self::Group { group_message, .. } = self else { return false };
        !matches!(
            group_message,
            GroupMessage::Consensus(Message {
                body: Body::Compare(..)
                    | Body::CompareReply(..)
                    | Body::ReadIndex(_)
                    | Body::Announce(..)
                    | Body::Echo(_),
                ..
            })
        )
    }

    pub(crate) fn is_roll_call_answer(&self) -> bool {
        matches!(
            self,
            Self::Group {
                group_message: GroupMessage::Consensus(Message {
                    body: Body::CompareReply(..) | Body::Echo(_),
                    ..
                }),
                ..
            }
        )
    }

    /// Or another small message that a write waits for.
    pub(crate) fn is_ack(&self) -> bool {
        matches!(
            self,
            Self::Group {
                group_message: GroupMessage::Consensus(Message {
                    body: Body::Ack(_) | Body::Announce(..) | Body::Echo(_),
                    ..
                }),
                ..
            }
        )
    }
}

/// What a node knows of the trust id under which a peer has called it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Recognition {
    /// It is the disk's latest, but a crash could still make the node forget that.
    Saving,
    /// It is durably stored as the disk's latest.
    Stored,
    /// The disk has since run under another, so the caller has an old copy of it (C9).
    Superseded,
}

/// What the leaders on one node need of another node's disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreditRequest {
    /// The room for entries that are made and not yet acknowledged.
    pub reserved_bytes: u64,
    /// The credit that they may still spend until the answer arrives.
    pub credit_bytes: u64,
    /// The largest entry that waits for credit.
    pub wanted_bytes: u64,
    /// The largest entry that did not fit the free space in the last grant.
    pub refused_bytes: u64,
}

/// What a node's disk offers to the leaders on another node. It replaces the last grant.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CreditGrant {
    /// The room that is set aside for writes made after the claim.
    pub credit_bytes: u64,
    /// All room for writes, of which more could be set aside.
    pub writable_bytes: u64,
    /// That, and the usable part of the reserve and the headroom.
    pub spare_bytes: u64,
    /// The share of the spare room for writes that it would have to store only if another node failed.
    pub standby_bytes: u64,
    /// The part of the spare room that no write will take.
    pub headroom_bytes: u64,
    /// Whether it has lately refused anything for lack of room.
    pub is_full: bool,
}

/// What the leaders on one node need beyond their share of another node's standby room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyRequest {
    /// The longest write that has lately exceeded the share.
    pub wanted_bytes: u64,
    /// Whether they use an earlier loan, or may until the answer arrives.
    pub is_in_use: bool,
}

/// It replaces the last one, and a pong without one ends that.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct StandbyGrant {
    /// How far the debts of the caller's leaders may exceed their share.
    pub lent_bytes: u64,
    /// The part of the spare room that is kept for lending.
    pub kept_bytes: u64,
}

/// What one replica says to another.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum GroupMessage {
    /// The protocol proper. The payload is that of its entry.
    Consensus(Message),
    /// Part of the streamed copy with this random name.
    Resync(u64, ResyncMessage),
    /// Part of the repair with this random name.
    Repair(u64, BlockRepairMessage),
    /// About orders that the sender or the receiver may have missed.
    Assignment(AssignmentMessage),
    /// From level 3 on: like `Resync`, for a `Trim` or a `Piece`. The leader's blocks show just these slots.
    ResyncShowing(u64, ResyncMessage, IndexSet<Index>),
    /// From level 4 on: like `Resync`, for a `Begin`. The follower first compares its entries with these.
    ResyncComparing(u64, ResyncMessage, parvol_consensus::EntryHashes),
}

/// What a replica that may have missed orders asks of another member, and the answers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AssignmentMessage {
    /// How large is the volume?
    AskSize,
    /// It has at least this many bytes.
    Size(u64),
    /// Does this node hold the chunk? Only yes is answered.
    AskHolder(NodeId),
    /// It does.
    Holder(NodeId),
}

/// One pass of a streamed copy.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResyncMessage {
    /// From the leader: stop applying, and say how far you are.
    Begin {
        /// The leader's term.
        term: Term,
        /// The index of the checkpoint that will end the pass.
        through: Index,
        /// How far the interrupted pass had come, if the leader could go on with one.
        resumes: Option<ResumePoint>,
        /// The slots of that checkpoint's snapshots, in order. The follower makes its layers match.
        snapshots: Vec<Index>,
    },
    /// From the follower, which agrees.
    Ready {
        /// Send what has changed after this slot.
        since: Index,
        /// Send these ranges too, which have changed after it on the follower. They are in order.
        changed: Vec<Range>,
        /// The last slot that the follower has applied.
        applied: Index,
        /// Present if the follower still has all that it acknowledged in the interrupted pass, except for these.
        overwritten: Option<Vec<Range>>,
    },
    /// From the leader: in the layer of this slot these ranges are zeroes, each with its stamp. Pieces will say so again.
    Trim(Index, Vec<(Range, Index)>),
    /// From the leader: some blocks. The payload is the written parts, end to end.
    Piece(Piece),
    /// The piece with this range and this much payload is installed, which makes so many in this pass. The range is
    /// empty for anything else.
    Got(Range, u64, u64),
    /// There was no room for the piece with this range and this much payload, or for a probe or an end.
    /// An empty range says that asking again soon is of no use.
    NoRoom(Range, u64),
    /// The piece with this range and this much payload is not installed, since the follower's layer holds something
    /// where the leader's inherits. Send those parts as data.
    Shadowed(Range, u64),
    /// From the leader, after `NoRoom`: would this piece fit now? `Got` says yes. It has no payload.
    ///
    /// A follower that has missed no write is also given the hash of the piece's whole range. If its own bytes match,
    /// it needs no room, and its `Got` names the range.
    Probe(Piece, Option<[u8; 32]>),
    /// From the leader: that was all. The payload is the last part of that of the checkpoint's intent.
    End(Box<Checkpoint>),
    /// From the leader: like `End`, but blocks are missing, and so is the intent's payload. The checkpoint shows no
    /// entry after the first slot, which only 0.3.0 reads. Two other replicas hold everything through the second, and the follower refuses
    /// to give up more.
    CutShort(Box<Checkpoint>, Index, Index),
    /// The checkpoint is taken.
    Done,
    /// The pass cannot go on.
    Refused,
    /// From the leader: the payload is the part of the intent's that begins at this offset.
    IntentPart(u64),
    /// The follower keeps a part of this length until the end.
    GotIntentPart(u64),
    /// From the leader: what have you changed in one layer?
    ListChanges {
        /// That of `Ready`.
        since: Index,
        /// A slot of the layer.
        layer: Index,
        /// Whether it is the leader's last, and so stands for any later ones of the follower too.
        is_top: bool,
    },
    /// The answer, in order.
    Changes(Vec<Range>),
}

/// The last piece of a resync that a follower has acknowledged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResumePoint {
    /// The id of its pass.
    pub pass: u64,
    /// How many pieces of that pass were installed then.
    pub pieces: u64,
}

/// The shape of some blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// A slot of the layer that it is for.
    pub layer: Index,
    /// All that it describes.
    pub range: Range,
    /// The parts in which that layer holds data, in order.
    pub written: Vec<Range>,
    /// The parts in which it shows the data of a layer below, in order. The rest is zeroes.
    pub inherited: Vec<Range>,
    /// No later slot has touched the range.
    pub stamp: Index,
    /// Whether the piece may use the follower's headroom.
    pub may_use_headroom: bool,
    /// Whether it was written during an earlier pass. The follower then takes it as fast as it would an entry.
    pub is_catching_up: bool,
}

impl Piece {
    pub(crate) fn written_bytes(&self) -> u64 {
        self.written.iter().map(|part| part.len).sum()
    }

    /// The parts that are not zeroes, in order.
    pub(crate) fn data(&self) -> Vec<Range> {
        let mut parts = [&self.written[..], &self.inherited].concat();
        parts.sort_unstable();
        parts
    }
}

/// The repair of damaged blocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BlockRepairMessage {
    /// Send this range, if you have applied everything through the first slot. It is wanted as the layer that begins
    /// after the second slot shows it.
    Ask(Range, Index, Index),
    /// The payload is the range, and no later slot than this has touched it. It comes from this history.
    Data(Index, Provenance),
    /// Not from here, or not yet.
    Refused,
    /// From level 3 on: like `Data`, and it says which slots of that history the blocks show.
    DataShowing(Index, Foreign),
}
