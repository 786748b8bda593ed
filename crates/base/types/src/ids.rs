//! One newtype for each thing that is counted or named.

use std::fmt;

use serde::{Deserialize, Serialize};

macro_rules! newtypes {
    ($($(#[$doc:meta])* $name:ident($inner:ty);)*) => {$(
        $(#[$doc])*
        #[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        #[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
        pub struct $name(pub $inner);

        impl From<$inner> for $name {
            fn from(value: $inner) -> Self {
                Self(value)
            }
        }

        impl From<$name> for $inner {
            fn from(value: $name) -> Self {
                value.0
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(f)
            }
        }

        impl fmt::Debug for $name {
            fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                write!(f, "{}({})", stringify!($name), self.0)
            }
        }
    )*};
}

macro_rules! counters {
    ($($name:ident),*) => {$(
        impl $name {
            /// The one after this.
            #[must_use]
            pub fn next(self) -> Self {
                Self(self.0 + 1)
            }
        }
    )*};
}

newtypes! {
    /// A period in which a group has at most one leader.
    Term(u64);
    /// A slot in a group's log. The first is 1.
    Index(u64);
    /// Numbers one owner's commands to one chunk: 1, 2, 3 and on, without gaps.
    Seq(u64);
    /// A hash of a command and its payload, or the sum of several. Only the command's owner computes it.
    Fingerprint(u64);
    /// A storage node: one disk, and the thread that runs it.
    NodeId(u32);
    /// Drawn at random by a server's process, and shared by the nodes that it runs.
    ServerId(u64);
    /// One boot of a machine. Its processes share a clock, and a snapshot of it holds them all.
    BootId(u64);
    /// A volume. It is counted from a random [`TimelineId`], so it is not used twice even if the
    /// metadata is restored from a backup.
    VolumeId(u64);
    /// One of a volume's snapshots. Later ones have greater ids, and none is used twice.
    SnapshotId(u64);
    /// Names the decisions that one manager makes between loading the metadata and ceasing to be
    /// active. It is drawn at random, so metadata that is loaded twice continues under two names.
    TimelineId(u64);
    /// Drawn at random when a cluster's metadata is made, so that two clusters never mix.
    ClusterId(u64);
    /// Drawn at random when a disk is formatted. An empty disk is a new identity.
    DiskId(u64);
    /// Names a stretch of a disk's life in which it provably forgot nothing. It is drawn again
    /// whenever that cannot be shown, which voids whatever was vouched for under the old one.
    TrustId(u64);
    /// Drawn at random each time a process starts, so that answers meant for its past are recognised.
    Incarnation(u64);
}

counters!(Term, Index, Seq);

impl Fingerprint {
    /// Adds two, in any order.
    #[must_use]
    pub fn plus(self, other: Self) -> Self {
        Self(self.0.wrapping_add(other.0))
    }
}

/// A period in which a volume has one owner. No two attachments have the same epoch, even if old
/// metadata repeats a number, and any two epochs are ordered. The default precedes every owner's.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Epoch {
    /// Counts the volume's attachments, from 1.
    pub number: u64,
    /// The timeline in which it was issued. A timeline never issues a number twice.
    pub timeline: TimelineId,
}

impl Epoch {
    /// The epoch with this number in the default timeline, for tests that have no manager.
    pub const fn new(number: u64) -> Self {
        Self { number, timeline: TimelineId(0) }
    }

    /// The one after this in the same timeline.
    #[must_use]
    pub fn next(self) -> Self {
        Self { number: self.number + 1, ..self }
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.number.fmt(f)
    }
}

impl fmt::Debug for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Epoch({}.{})", self.number, self.timeline)
    }
}

/// One state of the managers' metadata. The default precedes every other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MetadataVersion {
    /// The timeline of the last decision.
    pub timeline: TimelineId,
    /// Rises with every decision, and goes on rising in the next timeline.
    pub revision: u64,
}

impl MetadataVersion {
    /// Whether `later` certainly includes every decision that this does. Across timelines only the
    /// manager can tell.
    pub fn is_within(self, later: Self) -> bool {
        self == Self::default() || self.timeline == later.timeline && self.revision <= later.revision
    }
}

/// One chunk of one volume, and the group that replicates it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ChunkId {
    /// The volume that it is part of.
    pub volume: VolumeId,
    /// Its position in the volume, from 0.
    pub index: u32,
}

impl fmt::Display for ChunkId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}/{}", self.volume, self.index)
    }
}

/// A member of one group. A node that joins a group a second time is a new member, because it has
/// forgotten what the first one promised.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct ReplicaId {
    /// Where it lives.
    pub node: NodeId,
    /// Rises with every replica that the chunk is given.
    pub serial: u32,
}

impl fmt::Display for ReplicaId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.node, self.serial)
    }
}

/// Names an entry for ever: a term's one leader fills each slot at most once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct EntryId {
    /// The slot.
    pub index: Index,
    /// The term whose leader made it.
    pub term: Term,
}
