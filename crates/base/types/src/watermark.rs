//! What an owner hands on when it leaves, so that its knowledge outlives it (C8). All of it needs level 3.
//!
//! Three parties know of an answered write: two replicas and the owner. An owner that releases its volume, or hears of a
//! takeover, tells the manager which commands each chunk has answered. From that and the chunk's members the manager makes
//! a [`Watermark`]. The next fence and each reader carry it, and a leader that has not reached it refuses them.
//!
//! An owner that reaches no manager keeps handing over through the nodes, which *relay* that, and which tell it of a
//! takeover. So a takeover need only wait a moment for any owner that can still be heard.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::limits::{MAX_API_REQUEST_BYTES, MAX_VOLUME_CHUNKS, WATERMARK_BITMAP_BYTES};
use crate::{ChunkId, Epoch, IndexSet, Seq};

/// An owner hands over through the nodes once no manager has answered it for this long. It asks one each second.
pub const RELAY_AFTER: Duration = Duration::from_millis(1200);
/// It then does so this often.
pub const RELAY_EVERY: Duration = Duration::from_millis(400);
/// An owner hands on a chunk that a manager has named, if that has left a call unanswered for this long.
pub const HAND_ON_AFTER: Duration = Duration::from_millis(800);
/// How long a takeover waits for the owner that it replaces, and the silence after which it does not. It leaves time for two relays.
pub const HANDOVER_WAIT: Duration = Duration::from_secs(2);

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

/// Holes come only from stalled commands. If too many of a volume's chunks have long ones, some keep only what precedes the first.
pub fn bound_bitmaps<'a>(sets: impl Iterator<Item = &'a mut IndexSet<Seq>>) {
    let mut room = WATERMARK_BITMAP_BYTES;
    for acked in sets {
        match room.checked_sub((acked.last().0 - acked.prefix().0).div_ceil(8) as usize) {
            Some(rest) => room = rest,
            None => *acked = IndexSet::through(acked.prefix()),
        }
    }
}

/// From an owner to the manager. It may be repeated, and adds to earlier ones.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Handover {
    /// The owner's.
    pub epoch: Epoch,
    /// Some or all of the chunks.
    pub acked: Acked,
    /// Whether the owner has nothing to add.
    pub is_last: bool,
    /// The chunks that want it as a witness, and of which it has long reached no majority. The manager stands in for it there.
    pub unreached: Vec<u32>,
}

impl Handover {
    /// One that says only that its owner lives. The answer shows whether a node reaches a manager.
    pub fn probe(&self) -> Self {
        Self { epoch: self.epoch, ..Self::default() }
    }

    /// Whether it is such a one.
    pub fn is_probe(&self) -> bool {
        *self == self.probe()
    }

    /// As much of it as a manager would take from a node, which fits in one frame.
    pub fn bounded(mut self) -> Self {
        self.acked.truncate(MAX_VOLUME_CHUNKS as usize);
        self.acked.shrink_to_fit();
        self.unreached = Vec::new();
        bound_bitmaps(self.acked.iter_mut().map(|(_, acked)| acked));
        self
    }

    /// The same in parts that each fit in a request.
    pub fn split(self) -> Vec<Self> {
        let Self { epoch, acked, is_last, unreached } = self;
        let empty = Self { epoch, ..Self::default() };
        let mut parts =
            Vec::from_iter(in_batches(acked).into_iter().map(|acked| Self { acked, ..empty.clone() }));
        parts.extend((!unreached.is_empty()).then_some(Self { unreached, ..empty }));
        parts.last_mut().expect("there is a batch").is_last = is_last;
        parts
    }
}

/// An owner's word to a replica that the chunk has answered commands which that had not applied. It counts as a watermark for
/// everyone else. Any owner can make it up, so it stands only while that one is connected.
#[derive(Clone, Debug, Default, Hash)]
pub struct Objection {
    watermark: Option<Box<Watermark>>,
    /// The one that stood when the operator last accepted a loss.
    given_up: Option<Box<Watermark>>,
}

impl Objection {
    /// Takes what an owner's request says was answered, given the epoch and the commands that the replica has applied.
    /// It keeps the latest owner's word, and gives whether this request objects.
    pub fn note(
        &mut self,
        (epoch, acked): (Epoch, &IndexSet<Seq>),
        (applied_epoch, done): (Epoch, &IndexSet<Seq>),
        is_connected: impl Fn(Epoch) -> bool,
    ) -> bool {
        let is_met = epoch < applied_epoch
            || *acked == IndexSet::default()
            || epoch == applied_epoch && done.includes(acked);
        if is_met || self.is_given_up(epoch, acked) {
            return false;
        }
        let mut acked = acked.clone();
        match self.watermark.as_deref().filter(|it| is_connected(it.epoch)) {
            Some(known) if known.epoch > epoch => return true,
            Some(known) if known.epoch == epoch => acked.extend(&known.acked),
            _ => {}
        }
        self.watermark = Some(Box::new(Watermark { epoch, acked, voter_serial: 0 }));
        true
    }

    /// The watermark that holds in place of the `carried` one, if an owner other than the `sender` objects.
    pub fn raise(
        &self,
        sender: Option<Epoch>,
        carried: Option<&Watermark>,
        is_connected: impl Fn(Epoch) -> bool,
    ) -> Option<Watermark> {
        let standing =
            self.watermark.as_deref().filter(|it| Some(it.epoch) != sender && is_connected(it.epoch));
        let mut watermark = standing?.clone();
        if let Some(carried) = carried {
            if carried.epoch > watermark.epoch {
                return None;
            } else if carried.epoch == watermark.epoch {
                watermark.acked.extend(&carried.acked);
            }
            watermark.voter_serial = carried.voter_serial;
        }
        Some(watermark)
    }

    /// The operator has accepted the loss of what an owner has so far said that it was promised.
    pub fn give_up(&mut self) {
        self.given_up = self.watermark.take().or(self.given_up.take());
    }

    /// Whether that covers all these commands. It does not cover one that was answered afterwards.
    pub fn is_given_up(&self, epoch: Epoch, acked: &IndexSet<Seq>) -> bool {
        self.given_up.as_ref().is_some_and(|it| it.epoch == epoch && it.acked.includes(acked))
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

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 2681.
    #[test]
    fn an_accepted_loss_silences_no_objection_about_a_later_command() {
        let (epoch, mut objection) = (Epoch::new(1), Objection::default());
        let through = |last| IndexSet::through(Seq(last));
        let objects =
            |it: &mut Objection, last| it.note((epoch, &through(last)), (epoch, &through(3)), |_| true);
        assert!(objects(&mut objection, 5));
        objection.give_up();
        assert!(!objects(&mut objection, 5) && objection.raise(None, None, |_| true).is_none());
        assert!(objects(&mut objection, 6));
        assert_eq!(objection.raise(None, None, |_| true).map(|it| it.acked), Some(through(6)));
    }
}
