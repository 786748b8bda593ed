//! What replicas say to each other. Any message may be lost, repeated or overtaken.

use parvol_types::limits::MAX_COUNTER;
use parvol_types::witness::{ChainEnd, Echo};
use parvol_types::{EntryId, Epoch, Incarnation, Index, ReplicaId, Term};
use serde::{Deserialize, Serialize};

use crate::trusts::Descent;
use crate::{
    Checkpoint, Commands, Entry, IndexSet, LogSummary, Provenance, SharedEntries, TermHistory, Trusts,
};

/// One message. The host carries the sender, the receiver and any payload.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Message {
    /// The sender's term.
    pub term: Term,
    /// The rest.
    pub body: Body,
}

/// What a message says.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Body {
    /// The pre-vote: would you elect me? It changes nobody's term. A leader answers with `NewTerm`.
    PreVote(LogPosition),
    /// I would.
    PreVoteReply(Voter),
    /// Elect me, and send what I lack.
    RequestVote(Box<RequestVote>),
    /// I do, and this is what I have.
    Vote(Box<Vote>),
    /// An entry that a candidate lacks, or that was wanted.
    FetchReply(Entry),
    /// From the leader: accept this term history once you hold what it seals.
    NewTerm(TermHistory),
    /// From the leader: store this entry.
    Append(Entry, CommitInfo),
    /// From the leader: this is where things stand. Checkpoint, and answer.
    Commit(CommitInfo),
    /// From a follower: this is where I stand.
    Ack(Ack),
    /// From the leader: is this still the term?
    ReadIndex(Round),
    /// It is.
    ReadIndexReply {
        /// As asked.
        round: Round,
        /// Whether the sender may have forgotten a later term.
        untrusted: bool,
        /// The latest whose fence it has applied, or has been sent in this term.
        epoch: Epoch,
        /// The last slot that it holds, if it has joined.
        last: Index,
    },
    /// From the leader: you have made up for whatever you forgot.
    Readmit(Incarnation),
    /// From a follower: let me lead.
    TransferLeader,
    /// From the leader: stand for election now.
    TimeoutNow,
    /// I do. This is said in the leader's term, since a leader that entered the next could no longer vote in it.
    TimeoutNowReply,
    /// The operator has vouched for me, so a candidate may no longer need the voter that it waits for.
    Trusted,
    /// Any term before this message's is over.
    Stale,
    /// My intent's payload is damaged. Supply this entry if you can.
    Fetch(EntryId),
    /// From a follower: your term history may drop something that I have applied, so I cannot join it.
    Diverged(Voter),
    /// From the leader: then drop all that you have.
    Reset(Box<Reset>),
    /// From a candidate or a leader: this is my log, and what is yours? It changes nobody's term, nor do the next two.
    Compare(Question, Box<Comparison>),
    /// This is mine. A host that does not have the replica answers with none.
    CompareReply(Question, Option<Box<Comparison>>),
    /// From 0.2.0: our logs have forked, so drop yours. It is ignored, since that could leave one copy.
    Supersede(Box<Supersede>),
    /// Since level 2, in place of `Diverged`. If either follows an ack that says `Joining`, a resync would remove the doubt.
    DivergedHolding(Voter, Holding),
    /// From 0.3.0: the log has forked, and yours lacks this command of this owner. It is ignored.
    Adopt(Epoch, Entry),
    /// My host is short of space, so have I been removed? It changes nobody's term, nor does the next.
    AskRemoved,
    /// From the leader: by this slot you have, and a majority of complete voters holds everything through it.
    Removed(Index),
    /// Since level 3, from the leader: be a witness to these entries, and to the reads through this round.
    Announce(ChainEnd, Round),
    /// Since level 3, from a candidate: be a witness to this term history.
    Propose(Box<Proposal>),
    /// The answer to either, and to the next.
    Echo(VoterEcho),
    /// From a leader of 0.4.0: the owner has pledged this chain, so store its last entry if you agree too.
    AppendPledged(Entry, CommitInfo, Box<ChainEnd>),
}

/// A term history that a candidate has yet to save.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Proposal {
    /// Of the candidate's name and the term history.
    pub hash: u64,
    /// The result of its merge.
    pub term_history: TermHistory,
    /// The term of the term history that it has accepted so far.
    pub follows: Term,
    /// Whether the receiver's vote went into the merge.
    pub has_merged_yours: bool,
}

/// A voter's answer as a witness.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct VoterEcho {
    /// What it has agreed to.
    pub echo: Echo,
    /// The last slot that it holds, if it has joined.
    pub held: Index,
    /// For a leader of 0.4.0: whether all that it holds past the chain's witnessed slot is on that chain.
    pub holds_only_announced: bool,
    /// Its own.
    pub incarnation: Incarnation,
    /// Whether it may have forgotten an earlier answer.
    pub untrusted: bool,
    /// Whether it has only no objection, and will not remember this.
    pub abstains: bool,
}

/// What a follower that has diverged holds of its leader's term history.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Holding {
    /// It has synced every entry through this slot.
    pub all_through: Index,
    /// It has none after this slot.
    pub none_after: Index,
}

impl Holding {
    /// What a leader assumes of a follower that has not said.
    pub(crate) const UNKNOWN: Self = Self { all_through: Index(0), none_after: Index(MAX_COUNTER) };
}

/// Names a [`Body::Compare`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Question {
    /// The asker's.
    pub incarnation: Incarnation,
    /// It rises with each.
    pub number: u64,
}

/// One side of a comparison of two logs.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(from = "PackedComparison", into = "PackedComparison")]
pub struct Comparison {
    /// The sender's.
    pub summary: LogSummary,
    /// Whether the sender has seen that the two fill a slot differently. In a question, the other may be a third replica.
    pub has_forked: bool,
    /// In a reply: the entries that both have.
    pub shared: Option<SharedEntries>,
    /// From a leader to a follower that has joined: what this incarnation of it has acknowledged.
    pub acknowledged: Option<(Incarnation, IndexSet<Index>)>,
    /// Those of the sender's term history. Without any, the comparison has the bytes of level 2.
    pub trusts: Trusts,
}

#[derive(Serialize, Deserialize)]
struct PackedComparison(LogSummary, Branch, Option<SharedEntries>, Option<(Incarnation, IndexSet<Index>)>);

/// The first two have the bytes of a `bool`.
#[derive(Serialize, Deserialize)]
enum Branch {
    Shared,
    Forked,
    AfterTrusts { has_forked: bool, trusts: Trusts },
}

impl From<Comparison> for PackedComparison {
    fn from(Comparison { summary, has_forked, shared, acknowledged, trusts }: Comparison) -> Self {
        let branch = match has_forked {
            _ if !trusts.is_empty() => Branch::AfterTrusts { has_forked, trusts },
            false => Branch::Shared,
            true => Branch::Forked,
        };
        Self(summary, branch, shared, acknowledged)
    }
}

impl From<PackedComparison> for Comparison {
    fn from(PackedComparison(summary, branch, shared, acknowledged): PackedComparison) -> Self {
        let (has_forked, trusts) = match branch {
            Branch::Shared => (false, Trusts::default()),
            Branch::Forked => (true, Trusts::default()),
            Branch::AfterTrusts { has_forked, trusts } => (has_forked, trusts),
        };
        Self { summary, has_forked, shared, acknowledged, trusts }
    }
}

impl Comparison {
    pub(crate) fn descent(&self) -> Descent<'_> {
        let filled = if self.summary.is_comparable { self.summary.known.last() } else { Index(0) };
        Descent { trusts: &self.trusts, term: self.summary.position.term_history, filled }
    }
}

/// What 0.2.0 puts in the place of a log that has forked.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Supersede {
    /// Where the receiver starts again.
    pub reset: Reset,
    /// The sender's.
    pub summary: LogSummary,
    /// The receiver's commands, whose contents the sender has checked.
    pub covered: Commands,
}

/// What decides whether a replica's word counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Voter {
    /// Its own, by which an owner vouches for it.
    pub incarnation: Incarnation,
    /// Whether it counts only beside every other voter, or with a vouch.
    pub untrusted: bool,
    /// Whether it lacks blocks.
    pub is_log_only: bool,
    /// The latest epoch that it holds a fence for, even beyond a hole.
    pub latest_epoch: Epoch,
    /// How far its log runs without a hole.
    pub prefix: Index,
}

/// Where a follower that has diverged starts again.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reset {
    /// The follower's.
    pub incarnation: Incarnation,
    /// The leader's checkpoint, which the follower takes without its blocks.
    pub checkpoint: Checkpoint,
    /// What that checkpoint may show.
    pub source: Provenance,
}

/// How good a candidate a replica is. No one votes for a worse one than itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LogPosition {
    /// The term of the term history that it has accepted.
    pub term_history: Term,
    /// How far its log runs without a hole.
    pub prefix: Index,
}

/// A request for a vote.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RequestVote {
    /// Whether the candidate counts the receiver as a voter. Otherwise the answer serves only a vouch.
    pub is_to_voter: bool,
    /// Echoed in the vote, because a rolled-back candidate may stand twice in one term.
    pub incarnation: Incarnation,
    /// The candidate's standing.
    pub log_position: LogPosition,
    /// The slots that it has.
    pub known: IndexSet<Index>,
    /// Those of its entries that need a sound copy.
    pub damaged: Vec<EntryId>,
}

/// A vote, and the voter's part in the merge.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vote {
    /// The candidate's.
    pub incarnation: Incarnation,
    /// Whether the vote counts.
    pub voter: Voter,
    /// The term of its term history. If that is not the candidate's, it never had any entry in question.
    pub term_history: Term,
    /// Slots through this one are applied there, and may be checkpointed.
    pub applied: Provenance,
    /// The slots that it has. It never had the rest.
    pub known: IndexSet<Index>,
    /// Those of them that are damaged.
    pub damaged: Vec<EntryId>,
}

/// The leader's news, which rides on every entry.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CommitInfo {
    /// The committed slots of the term history of the message's term.
    pub committed: IndexSet<Index>,
    /// Entries through this slot need not be kept once they are applied.
    pub base: Index,
    /// The latest epoch that the leader has admitted, if it serves.
    pub epoch: Option<Epoch>,
    /// With an entry of this term: the value of the leader's hash chain before it.
    pub chain: Option<u64>,
    /// Every voter has acknowledged the entries through this slot.
    pub stored_by_all: Index,
    /// No member needs to know the terms of the slots through this one.
    pub forgotten: Index,
    /// For a log-only follower: every other voter holds the entries through this slot.
    pub stored_by_others: Index,
    /// The leader has synced every entry through this committed slot. Absent if it is log-only.
    pub stored_by_leader: Option<Index>,
    /// The same for another voter, if that one is ahead of the leader's own disk.
    pub stored_by_voter: Option<(ReplicaId, Index)>,
}

/// All that a follower holds, so that any later ack makes up for a lost one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Ack {
    /// Within one incarnation and term, the other fields but the checksum, the edges and the last two only move forward.
    pub incarnation: Incarnation,
    /// How far it has come with the leader's term history.
    pub stage: Stage,
    /// Whether it waits to be readmitted.
    pub untrusted: bool,
    /// The slots of that term history that it has synced and sound, or applied.
    pub stored: IndexSet<Index>,
    /// It knows that the slots through this one are committed.
    pub committed: Index,
    /// Of the later entries of this term in `stored`. They may be from before the leader was restored.
    pub checksum: u64,
    /// The values of the leader's hash chain on both sides of its first hole. They cover committed entries too.
    pub edges: Vec<(Index, u64)>,
    /// Its applied prefix.
    pub applied: Index,
    /// An applied prefix that would survive a crash.
    pub synced: Index,
    /// It has released the entries through this slot.
    pub base: Index,
    /// It has refused to have a copy cut short, because it would have given up this slot. Otherwise slot 0.
    pub refused_for: Index,
    /// Present while its blocks may lack the entries after this slot.
    pub log_only_after: Option<Index>,
    /// The slot of the intent whose payload it keeps.
    pub intent: Option<Index>,
}

/// How far a follower has come with the leader's term history.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Stage {
    /// It has not seen it.
    #[default]
    Unaware,
    /// It is collecting the entries that the term history seals.
    Joining,
    /// It has durably accepted it. Only now do its acks count.
    Joined,
}

/// Numbers a leader's requests for confirmation within its term. In a message it has a tag too, which only that leader reads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Round(pub u64);

impl Reset {
    fn is_well_formed(&self, chunk_bytes: u64) -> bool {
        self.checkpoint.is_well_formed(chunk_bytes) && self.source.is_well_formed()
    }
}

impl Message {
    /// The entry whose payload goes with this message.
    pub fn entry(&self) -> Option<&Entry> {
        match &self.body {
            Body::Append(entry, _) | Body::AppendPledged(entry, ..) | Body::FetchReply(entry) => Some(entry),
            _ => None,
        }
    }

    pub(crate) fn is_well_formed(&self, chunk_bytes: u64) -> bool {
        self.term.0 <= MAX_COUNTER
            && self
                .entry()
                .is_none_or(|entry| entry.id.term <= self.term && entry.is_well_formed(chunk_bytes))
            && match &self.body {
                Body::NewTerm(term_history) => {
                    term_history.is_well_formed() && term_history.term() == self.term
                }
                Body::Propose(it) => it.term_history.is_well_formed() && it.term_history.term() == self.term,
                Body::Announce(chain, _) => chain.is_well_formed(),
                Body::AppendPledged(.., chain) => chain.is_well_formed(),
                Body::RequestVote(request_vote) => request_vote.log_position.term_history < self.term,
                Body::Reset(reset) => reset.is_well_formed(chunk_bytes),
                Body::Compare(_, it) | Body::CompareReply(_, Some(it)) => {
                    it.summary.is_well_formed(self.term)
                        && it.trusts.is_well_formed()
                        && it.shared.as_ref().is_none_or(|it| it.base.0 <= MAX_COUNTER)
                }
                _ => true,
            }
    }
}
