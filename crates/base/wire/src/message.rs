//! What callers say first, and what gateways and nodes say after that. Ranges are relative to the chunk.

use std::net::SocketAddr;

use parvol_types::client_note::ClientNotes;
use parvol_types::freshness::{Freshness, Tick};
use parvol_types::limits::{DISPLACED_TRUST_IDS, HELLO_TRUST_IDS};
use parvol_types::lineage::KnownDisk;
use parvol_types::reader::{Borders, LiveQuery};
use parvol_types::request::{Applied, Command, Outcome, RequestError};
use parvol_types::salvage::{Holdings, Patch, SalvageRequest, SalvageView};
use parvol_types::set_back::Testimony;
use parvol_types::version::{Levels, Unused};
use parvol_types::vouch::{ChunkStatus, Expected, Identity, Vouch};
use parvol_types::watermark::{Handover, Watermark};
use parvol_types::witness::{Announcement, Edge, OwnerEcho};
use parvol_types::{
    ChunkId, ClusterId, DiskId, Epoch, Index, NodeId, Range, ReplicaId, SnapshotId, Term, TrustId, VolumeId,
};
use serde::{Deserialize, Serialize};

/// The first frame of every connection. It has no reply: a node that dislikes it hangs up.
///
/// It is the same at every level, so that any two programs can find out whether they work together.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Hello {
    /// From the cluster's level, as far as the caller knows, to the highest at which its program works.
    pub levels: Levels,
    /// The cluster that the caller means to reach.
    pub cluster: ClusterId,
    /// Who is calling, which decides what the later frames are.
    pub from: Caller,
}

impl Hello {
    /// The hello of a caller that does not know the cluster's level.
    pub fn new(cluster: ClusterId, from: Caller) -> Self {
        Self { levels: Levels::OWN, cluster, from }
    }
}

/// Who opened a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "there is one for each connection")]
pub enum Caller {
    /// Another node.
    Node {
        /// Which one.
        node: NodeId,
        /// Which copy of which disk it runs on.
        disk: DiskIdentity,
    },
    /// A gateway, or a tool such as `volume verify`.
    Client {
        /// The only volume that its requests may name.
        volume: VolumeId,
    },
    /// A client that only reads. Its connections never displace those of the volume's owner.
    Reader {
        /// The only volume that its requests may name.
        volume: VolumeId,
    },
}

/// What lets a node's peers recognise an old copy of its disk (C9).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskIdentity {
    /// The same in every copy.
    pub disk: DiskId,
    /// The trust id under which it runs.
    pub trust: TrustId,
    /// Those under which this copy ran before, newest first.
    pub earlier: [Option<TrustId>; HELLO_TRUST_IDS - 1],
    /// Those of other copies, whose place it has taken at some peer.
    pub displaced: [Option<TrustId>; DISPLACED_TRUST_IDS],
    /// The address at which this copy is called, as it tells the managers.
    pub address: Option<SocketAddr>,
}

/// From a client to a node. It may be repeated at any time, on any connection.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Request {
    /// The client's own name for it, which the response repeats.
    pub tag: u64,
    /// The chunk that it is about.
    pub chunk: ChunkId,
    /// What is wanted.
    pub ask: RequestBody,
    /// What the owner had been promised when it sent this copy. A leader that lacks it does not serve the request.
    pub expected: Expected,
    /// Comes with a gateway's commands, and with the reads whose answers it passes on. A probe has none, since it
    /// may overlap a command that is on its way.
    pub freshness: Option<Freshness>,
}

impl Request {
    /// The request of a client that has been promised nothing.
    pub fn new(tag: u64, chunk: ChunkId, ask: RequestBody) -> Self {
        Self { tag, chunk, ask, expected: Expected::default(), freshness: None }
    }

    /// What to send in its place, if it is of a kind that carries a watermark and known disks, and has either.
    pub fn packed(&self) -> Option<Self> {
        if let (&RequestBody::Read { epoch, range }, true) = (&self.ask, self.expected.is_confirmed_elsewhere)
        {
            return Some(Self { ask: RequestBody::UnconfirmedRead(epoch, range), ..self.clone() });
        }
        let Expected { watermark, disks, .. } = &self.expected;
        if watermark.is_none() && disks.is_empty() {
            return None;
        }
        let ask = match self.ask {
            RequestBody::Fence(epoch) => FenceOrLive::Fence(epoch),
            RequestBody::Live(query) => FenceOrLive::Live(query),
            RequestBody::Echo(ref echo) => FenceOrLive::Echo(**echo),
            RequestBody::Snapshot(id, query) => FenceOrLive::Snapshot(id, query),
            _ => return None,
        };
        Some(Self {
            ask: RequestBody::WithWatermark(Box::new((watermark.clone(), disks.clone(), ask))),
            ..self.clone()
        })
    }

    /// Undoes that. A node calls it before it looks at a request.
    pub fn unpack(&mut self) {
        if let RequestBody::Pledged(packed) = &self.ask {
            self.ask = RequestBody::Command(packed.0.clone());
        }
        if let RequestBody::UnconfirmedRead(epoch, range) = self.ask {
            (self.ask, self.expected.is_confirmed_elsewhere) = (RequestBody::Read { epoch, range }, true);
        }
        if let RequestBody::WithWatermark(packed) = &mut self.ask {
            let (watermark, disks, ask) = &mut **packed;
            (self.expected.watermark, self.expected.disks) = (watermark.take(), std::mem::take(disks));
            self.ask = match *ask {
                FenceOrLive::Snapshot(id, query) => RequestBody::Snapshot(id, query),
                FenceOrLive::Fence(epoch) => RequestBody::Fence(epoch),
                FenceOrLive::Live(query) => RequestBody::Live(query),
                FenceOrLive::Echo(echo) => RequestBody::Echo(Box::new(echo)),
            };
        }
    }
}

/// What a client wants. The chunk's leader serves it, unless it says otherwise.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RequestBody {
    /// Shuts out older epochs. Answered by [`Outcome::Owned`].
    Fence(Epoch),
    /// A change, with its data as the payload. Only its latest copy is answered.
    Command(Command),
    /// The bytes of a range, as they were at one moment. Answered by [`ResponseBody::Data`].
    Read {
        /// The owner's epoch.
        epoch: Epoch,
        /// At most the largest request.
        range: Range,
    },
    /// Which parts of a range are written. Answered by [`ResponseBody::Extents`].
    Extents {
        /// The owner's epoch.
        epoch: Epoch,
        /// Of any length.
        range: Range,
    },
    /// A digest of a range, which any replica makes from its own blocks.
    Digest {
        /// At most the largest request.
        range: Range,
    },
    /// Tells a slow request from a dead node: the event loop answers at once, whatever the chunk.
    /// The answer echoes any payload, for a [`PathCheck`](crate::PathCheck). An echo is
    /// [`RequestError::Busy`] if the node's disk, or a peer's, is behind.
    Ping,
    /// The client cannot reach the leader, though this replica can, and asks it to request the
    /// leadership. Answered by [`RequestError::Busy`], or by [`RequestError::Fenced`] if the caller's grant is for an
    /// earlier owner.
    Lead,
    /// Whether the chunk serves this owner. It is confirmed like a read, and answered by [`ResponseBody::Checked`].
    Check(Epoch),
    /// Any replica answers this at once, by [`ResponseBody::Identity`].
    Identify,
    /// The owner's word that some replicas may elect without the others. Each of them answers at once, by
    /// [`ResponseBody::Identity`].
    Vouch(Box<Vouch>),
    /// Any replica answers this from its own data, which may be old.
    Salvage(SalvageRequest),
    /// A reader's question, which needs no epoch. A read is answered by [`ResponseBody::LiveData`].
    Live(LiveQuery),
    /// A question about a snapshot, which needs no epoch. It may be answered by [`ResponseBody::NoSuchSnapshot`].
    Snapshot(SnapshotId, SnapshotQuery),
    /// From level 3, and only on the wire: see [`Request::packed`].
    WithWatermark(Box<(Option<Box<Watermark>>, Vec<KnownDisk>, FenceOrLive)>),
    /// Since level 3: the owner's answer to a [`ResponseBody::Announcement`]. It gets none itself.
    Echo(Box<OwnerEcho>),
    /// From level 3: for any replica's node to relay to a manager. [`ResponseBody::Pong`] says that the node has it. Once a
    /// manager has, a second answer follows: [`Outcome::Done`], or [`RequestError::Fenced`] if that names a later owner.
    Handover(Box<Handover>),
    /// From level 3, and only on the wire: a [`Self::Read`] that [needs no round](Expected::is_confirmed_elsewhere).
    UnconfirmedRead(Epoch, Range),
    /// Only on the wire: a [`Self::Command`] from an owner of 0.4.0, with a pledge that it gave to a leader of 0.4.0.
    Pledged(Box<(Command, Unused<(Term, Edge)>)>),
    /// From level 4: a [`Self::Salvage`] of another view than the latest.
    SalvageOf(SalvageView, SalvageRequest),
}

/// The requests that carry a watermark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FenceOrLive {
    /// See [`RequestBody::Fence`].
    Fence(Epoch),
    /// See [`RequestBody::Live`].
    Live(LiveQuery),
    /// See [`RequestBody::Echo`].
    Echo(OwnerEcho),
    /// See [`RequestBody::Snapshot`].
    Snapshot(SnapshotId, SnapshotQuery),
}

/// What a client wants of a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SnapshotQuery {
    /// Like [`RequestBody::Read`].
    Read(Range),
    /// Like [`RequestBody::Extents`].
    Extents(Range),
    /// Which parts of a range may differ from an earlier snapshot, also by being trimmed. That is all of it if the
    /// chunk lacks that snapshot. Answered by [`ResponseBody::Extents`].
    Changes(SnapshotId, Range),
    /// Like [`RequestBody::Digest`]. Only what the snapshot before it lacks counts as written.
    Digest(Range),
}

impl RequestBody {
    /// The range whose data it asks for, unless it is a salvage's.
    pub fn data_range(&self) -> Option<Range> {
        match *self {
            Self::Read { range, .. }
            | Self::Snapshot(_, SnapshotQuery::Read(range))
            | Self::Live(LiveQuery::Read { range, .. }) => Some(range),
            _ => None,
        }
    }

    /// Whether it is one that a client with no epoch may make.
    pub fn is_readers(&self) -> bool {
        match self {
            Self::Snapshot(_, query) => !matches!(query, SnapshotQuery::Digest(_)),
            ask => matches!(ask, Self::Live(_)),
        }
    }

    /// The epoch of the owner in whose name it is made.
    pub fn epoch(&self) -> Option<Epoch> {
        match *self {
            Self::Fence(epoch)
            | Self::Check(epoch)
            | Self::Read { epoch, .. }
            | Self::Extents { epoch, .. } => Some(epoch),
            Self::Command(ref command) => Some(command.epoch),
            Self::Vouch(ref vouch) => Some(vouch.epoch),
            Self::Echo(ref echo) => Some(echo.epoch),
            Self::Handover(ref handover) => Some(handover.epoch),
            Self::Digest { .. }
            | Self::Snapshot(..)
            | Self::Salvage(_)
            | Self::SalvageOf(..)
            | Self::Live(_)
            | Self::WithWatermark(..)
            | Self::UnconfirmedRead(..)
            | Self::Pledged(_)
            | Self::Ping
            | Self::Lead
            | Self::Identify => None,
        }
    }
}

/// From a node to a client, on the connection that carried the request.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Response {
    /// The request's tag.
    pub tag: u64,
    /// The term in which a replica took the request, or zero if none did.
    pub term: Term,
    /// The [count](Tick::count) of that replica's clock, if it served as the leader.
    pub ticks: Option<u64>,
    /// Whether that replica was untrusted, which the owner may be able to vouch for. With what a reader has asked for, it
    /// says that some voter was not heard, so a later leader may have been vouched for.
    pub is_untrusted: bool,
    /// Comes with the answer to a read, and to a command whose number the leader already knew. With the answer to a
    /// fence, it is about the previous owner. From level 4, with the answer to a [`RequestBody::Live`], it names the last owner
    /// that has [fenced readers](parvol_types::request::Op::FenceReaders). One that attached earlier must not use the answer.
    pub applied: Option<Applied>,
    /// What became of it.
    pub answer: Result<ResponseBody, RequestError>,
}

impl Response {
    /// The leader's clock once it had taken the request.
    pub fn tick(&self) -> Option<Tick> {
        self.ticks.map(|count| Tick { term: self.term, count })
    }
}

/// What a request was served with.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResponseBody {
    /// A fence or a command has taken effect.
    Outcome(Outcome),
    /// The payload is the range that was read.
    Data,
    /// The written parts of the beginning of a range.
    Extents {
        /// In order, without overlaps, and at most `MAX_EXTENTS`. All else reads as zeroes.
        written: Vec<Range>,
        /// The offset at which the account stops: past the range's start, perhaps short of its end.
        through: u64,
    },
    /// One replica's account of a range.
    Digest {
        /// The replica that made it.
        replica: ReplicaId,
        /// Equal for equal bytes, and as good as never for others.
        digest: u128,
        /// Every entry up to this one is in the blocks that were digested.
        applied: Index,
        /// No entry after this one has touched the range.
        stamp: Index,
        /// The first written offset at or after the range's end.
        next_written: Option<u64>,
    },
    /// The payload is the range that a reader asked for.
    LiveData(Box<Borders>),
    /// What a replica holds, for a salvage.
    Holdings(Box<Holdings>),
    /// Some of its patches, in order. Fewer than `MAX_PATCHES` are the last.
    Patches(Vec<Patch>),
    /// The first parts of a salvage's read that are damaged.
    Damaged(Vec<Range>),
    /// Answers a ping.
    Pong,
    /// The chunk serves this owner.
    Checked(Box<ChunkStatus>),
    /// The replica that answers, and its node's testimony for the manager.
    Identity(Box<Identity>, Box<Testimony>),
    /// The chunk does not hold the snapshot.
    NoSuchSnapshot,
    /// Since level 3. It comes unasked, with tag 0: this node's replica of the chunk of this index wants the owner as a
    /// witness. Another node may pass it on.
    Announcement(NodeId, u32, Box<Announcement>),
    /// Since level 3: these voters have started, perhaps on older copies of their disks, since the reader last asked a
    /// manager. It must ask again, and then repeat the request with these [runs](KnownDisk::run).
    NewRuns(Vec<(NodeId, TrustId)>),
    /// Since level 4: the answer to a fence, with the chunk's notes and the volume's size as far as the leader knows.
    Owned(Outcome, ClientNotes, u64),
}
