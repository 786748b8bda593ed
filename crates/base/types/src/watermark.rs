//! What an owner hands on when it leaves, so that its knowledge outlives it (C8). All of it needs level 3.
//!
//! Three parties know of an answered write: two replicas and the owner. An owner that releases its volume, or hears of a
//! takeover, tells the manager which commands each chunk has answered. From that and the chunk's members the manager makes
//! a [`Watermark`]. The next fence and each reader carry it, and a leader that has not reached it refuses them.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::limits::MAX_API_REQUEST_BYTES;
use crate::{ChunkId, Epoch, IndexSet, Seq};

/// How far a chunk has got. The default is reached by every chunk.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Watermark {
    /// It has this owner's fence.
    pub epoch: Epoch,
    /// It has these commands of that owner.
    pub acked: IndexSet<Seq>,
    /// It has a voter of at least this serial, and so knows of the move that brought that one.
    pub voter_serial: u32,
}

impl Watermark {
    /// Whether a chunk that has got this far has reached `other`. A later fence is admitted only after that.
    pub fn reaches(&self, other: &Self) -> bool {
        self.voter_serial >= other.voter_serial
            && (self.epoch > other.epoch || self.epoch == other.epoch && self.acked.includes(&other.acked))
    }
}

/// The chunks that have answered an owner's fence, each with the commands that it has answered since.
pub type Acked = Vec<(u32, IndexSet<Seq>)>;

/// From an owner that is leaving to the manager. It may be repeated, and adds to earlier ones.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The owner's.
    pub epoch: Epoch,
    /// Some or all of the chunks.
    pub acked: Acked,
    /// Whether the owner has nothing to add.
    pub is_last: bool,
}

impl Handover {
    /// The same in parts that each fit in a request.
    pub fn split(self) -> Vec<Self> {
        let Self { epoch, acked, is_last } = self;
        let batches = in_batches(acked);
        let count = batches.len();
        let part = |(acked, nth)| Self { epoch, acked, is_last: is_last && nth == count };
        batches.into_iter().zip(1..).map(part).collect()
    }
}

/// The watermarks of a volume's chunks. Nearly all have the same epoch, which is given once.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Watermarks {
    owners: Vec<(Epoch, Acked)>,
    voter_serials: Vec<(u32, u32)>,
}

impl FromIterator<(u32, Watermark)> for Watermarks {
    fn from_iter<I: IntoIterator<Item = (u32, Watermark)>>(chunks: I) -> Self {
        let (mut owners, mut voter_serials) = (BTreeMap::<Epoch, Acked>::new(), Vec::new());
        for (chunk, Watermark { epoch, acked, voter_serial }) in chunks {
            if epoch > Epoch::default() {
                owners.entry(epoch).or_default().push((chunk, acked));
            }
            voter_serials.extend((voter_serial > 0).then_some((chunk, voter_serial)));
        }
        Self { owners: owners.into_iter().collect(), voter_serials }
    }
}

impl Watermarks {
    /// Leaves out the chunks that have the default.
    pub fn by_chunk(&self) -> BTreeMap<u32, Watermark> {
        let mut chunks = BTreeMap::<u32, Watermark>::new();
        for (epoch, acked) in &self.owners {
            let watermark =
                |acked: &IndexSet<Seq>| Watermark { epoch: *epoch, acked: acked.clone(), voter_serial: 0 };
            chunks.extend(acked.iter().map(|(chunk, acked)| (*chunk, watermark(acked))));
        }
        for &(chunk, serial) in &self.voter_serials {
            chunks.entry(chunk).or_default().voter_serial = serial;
        }
        chunks
    }
}

/// From a replica to the manager: is the volume's owner gone, and what did it hand on?
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerQuestion {
    /// The replica's.
    pub chunk: ChunkId,
    /// Names what the replica would do without the owner. It is absent if no answer is needed.
    pub id: Option<u64>,
    /// How far the replica has got, from which the manager tells why the chunk waits.
    pub reached: Watermark,
}

/// The answer to a question, if the owner was gone after that had been asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerGone {
    /// From the question.
    pub chunk: ChunkId,
    /// From the question.
    pub id: u64,
    /// It stands in for the owner.
    pub watermark: Watermark,
}

/// Cuts a list into at least one batch, of which each fits in a request with a few other fields.
pub fn in_batches<T: Serialize>(items: Vec<T>) -> Vec<Vec<T>> {
    const BATCH_BYTES: usize = MAX_API_REQUEST_BYTES - 256;
    let (mut batches, mut batch, mut bytes) = (Vec::new(), Vec::new(), 0);
    for item in items {
        let size = postcard::serialize_with_flavor(&item, postcard::ser_flavors::Size::default());
        let size: usize = size.expect("it is plain data");
        if bytes + size > BATCH_BYTES {
            batches.push(std::mem::take(&mut batch));
            bytes = 0;
        }
        batch.push(item);
        bytes += size;
    }
    batches.push(batch);
    batches
}
