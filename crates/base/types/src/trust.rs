//! What a replica knows of lost writes, and what the operator may say about its disk (C9).

use serde::{Deserialize, Serialize};

use crate::format::Codec;
use crate::lineage::DiskPosition;
use crate::{ChunkId, NodeId, Term, TrustId};

/// What the operator last said of a disk, which then had this trust id. The first two have the bytes of an `Option`,
/// and the others need level 2.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum OperatorsWord {
    /// Nothing.
    #[default]
    None,
    /// It is no older copy.
    Trust(TrustId),
    /// The same, and its replicas may vote even if they know that they [may have forgotten](LossMarks::may_have_forgotten).
    AcceptLoss(TrustId),
    /// Its replicas may give up the [writes that their chunks have lost](LossMarks::has_lost_writes). This trusts nothing.
    DiscardLostWrites(TrustId),
}

impl OperatorsWord {
    /// Whether it was said of the disk under this trust id.
    pub fn is_about(self, trust: TrustId) -> bool {
        self.trusts(trust) || self == Self::DiscardLostWrites(trust)
    }

    /// Whether it says that the disk is no older copy under this trust id.
    pub fn trusts(self, trust: TrustId) -> bool {
        [Self::Trust(trust), Self::AcceptLoss(trust)].contains(&self)
    }
}

/// The operator's word as a node is told it. Without exceptions it has the bytes of that word.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "PackedWord", into = "PackedWord")]
pub struct ScopedWord {
    /// What was said of the disk.
    pub word: OperatorsWord,
    /// The chunks whose replicas on it have been written off, and take no word.
    pub except: Vec<ChunkId>,
    /// How far the manager knows the disk to have got. No plain trust covers one that lacks this. It needs level 3.
    pub reached: Option<DiskPosition>,
    /// The floors of chunks whose assignments are withheld, which a trust must start above. They need level 3.
    pub floors: Vec<(ChunkId, Term)>,
}

impl From<OperatorsWord> for ScopedWord {
    fn from(word: OperatorsWord) -> Self {
        Self { word, ..Self::default() }
    }
}

#[derive(Serialize, Deserialize)]
enum PackedWord {
    None,
    Trust(TrustId),
    AcceptLoss(TrustId),
    DiscardLostWrites(TrustId),
    Except(OperatorsWord, Vec<ChunkId>),
    AtThirdLevel(OperatorsWord, Vec<ChunkId>, Option<DiskPosition>, Vec<(ChunkId, Term)>),
}

impl From<ScopedWord> for PackedWord {
    fn from(ScopedWord { word, except, reached, floors }: ScopedWord) -> Self {
        if reached.is_some() || !floors.is_empty() {
            return Self::AtThirdLevel(word, except, reached, floors);
        }
        match word {
            _ if !except.is_empty() => Self::Except(word, except),
            OperatorsWord::None => Self::None,
            OperatorsWord::Trust(trust) => Self::Trust(trust),
            OperatorsWord::AcceptLoss(trust) => Self::AcceptLoss(trust),
            OperatorsWord::DiscardLostWrites(trust) => Self::DiscardLostWrites(trust),
        }
    }
}

impl From<PackedWord> for ScopedWord {
    fn from(packed: PackedWord) -> Self {
        match packed {
            PackedWord::None => Self::default(),
            PackedWord::Trust(trust) => OperatorsWord::Trust(trust).into(),
            PackedWord::AcceptLoss(trust) => OperatorsWord::AcceptLoss(trust).into(),
            PackedWord::DiscardLostWrites(trust) => OperatorsWord::DiscardLostWrites(trust).into(),
            PackedWord::Except(word, except) => Self { word, except, ..Self::default() },
            PackedWord::AtThirdLevel(word, except, reached, floors) => Self { word, except, reached, floors },
        }
    }
}

/// What a replica has found out about lost writes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct LossMarks {
    /// Since it last voted, it has dropped entries that it may have acknowledged.
    pub may_have_forgotten: bool,
    /// It has applied writes that its chunk has lost to a mistaken trust, and keeps them.
    pub has_lost_writes: bool,
    /// A node whose replica is on another branch of a fork of the log. This is only reported, and not stored.
    pub forked_from: Option<NodeId>,
    /// Its copy of the manager's records may be older than its node's version, as for lack of room. This too is only reported.
    pub may_lack_record: bool,
    /// The last term history that it accepted is of an earlier period than its term, so it has yet to find out what that
    /// period kept. It is only reported, from level 3 on, and not as a part of these marks.
    #[serde(skip)]
    pub has_older_history: bool,
    /// Since its node started, it has dropped writes that a trust had left out and that it had not applied. It cannot
    /// tell whether they were acknowledged. This is reported like the last, from level 4 on.
    #[serde(skip)]
    pub has_dropped_writes: bool,
}

impl LossMarks {
    /// Appending this to stored marks sets [`Self::may_have_forgotten`].
    pub const MAY_HAVE_FORGOTTEN: u8 = 1;
    const HAS_LOST_WRITES: u8 = 2;
}

/// A byte for each mark, so it must end a record. Without any, that record has the bytes of level 1.
impl<F> Codec<F> for LossMarks {
    fn encode(&self, bytes: &mut Vec<u8>) {
        bytes.extend(self.may_have_forgotten.then_some(Self::MAY_HAVE_FORGOTTEN));
        bytes.extend(self.has_lost_writes.then_some(Self::HAS_LOST_WRITES));
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        std::mem::take(bytes).iter().try_fold(Self::default(), |marks, &byte| match byte {
            Self::MAY_HAVE_FORGOTTEN => Some(Self { may_have_forgotten: true, ..marks }),
            Self::HAS_LOST_WRITES => Some(Self { has_lost_writes: true, ..marks }),
            _ => None,
        })
    }
}
