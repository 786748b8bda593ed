//! What each volume's owners have [handed on](parvol_types::watermark), and the chunks that have not reached it (C8, C18).

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_api::{HEARTBEAT, OwnerProcess, Rejection};
use parvol_types::limits::{REPLICAS, TRANSACTION_BYTES, TRANSACTION_OPS, WATERMARK_BITMAP_BYTES};
use parvol_types::version::Level;
use parvol_types::watermark::{Handover, OwnerGone, OwnerQuestion, Watermark, Watermarks};
use parvol_types::{ChunkId, Epoch, IndexSet, NodeId, Seq, Time, VolumeId};

use super::owner_presence::OwnerPresence;
use super::{Change, ChunkRecord, Cluster, Topic, format};

/// A replica that falls short asks with each heartbeat.
const SHORTFALL_COUNTS: Duration = HEARTBEAT.saturating_mul(3);

/// One volume's record. Nodes keep no copy: without it, the last owner counts as having died.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WatermarkRecord {
    /// For each chunk, the latest owner that has handed it on, and that owner's answered commands.
    pub(super) acked: BTreeMap<u32, (Epoch, IndexSet<Seq>)>,
    /// For each chunk whose loss the operator has accepted, the latest epoch and voter's serial then. No watermark
    /// insists on those or earlier ones.
    pub(super) given_up: BTreeMap<u32, (Epoch, u32)>,
}

/// A replica has said that it is short of its chunk's watermark.
#[derive(Clone, Copy, Debug)]
pub(super) struct Shortfall {
    node: NodeId,
    first_at: Time,
    last_at: Time,
}

impl WatermarkRecord {
    /// Holes come only from stalled commands. If too many chunks have long ones, some keep only what precedes the first.
    fn bound(&mut self) {
        let mut room = WATERMARK_BITMAP_BYTES;
        for (_, acked) in self.acked.values_mut() {
            match room.checked_sub((acked.last().0 - acked.prefix().0).div_ceil(8) as usize) {
                Some(rest) => room = rest,
                None => *acked = IndexSet::through(acked.prefix()),
            }
        }
    }
}

impl ChunkRecord {
    /// A serial that some voter has reached, unless the group has forgotten a move. Its three voters are all members.
    fn least_newest_voter(&self) -> u32 {
        let mut serials = Vec::from_iter(self.members().map(|member| member.replica.serial));
        serials.sort_unstable();
        serials.get(REPLICAS - 1).copied().filter(|&it| it > REPLICAS as u32 && !self.unverified).unwrap_or(0)
    }
}

impl Cluster {
    /// Stores what an owner hands on. [`Self::note_handover`] follows.
    pub fn hand_over(&self, id: VolumeId, handover: &Handover) -> Vec<Change> {
        let is_issued = self.latest_epoch(id).is_some_and(|latest| handover.epoch <= latest);
        let Some(volume) = self.volumes.get(&id).filter(|_| is_issued && self.level >= Level::THIRD) else {
            return Vec::new();
        };
        let mut record = volume.watermarks.clone();
        for (index, acked) in handover.acked.iter().filter(|it| (it.0 as usize) < volume.chunks.len()) {
            let known = record.acked.entry(*index).or_default();
            if known.0 < handover.epoch {
                *known = (handover.epoch, acked.clone());
            } else if known.0 == handover.epoch {
                known.1.extend(acked);
            }
        }
        record.bound();
        Vec::from_iter((record != volume.watermarks).then_some(Change::Watermarks(id, record)))
    }

    /// Notes whether that owner has more to hand on.
    pub fn note_handover(&mut self, id: VolumeId, handover: &Handover) {
        if let Some(volume) = self.volumes.get_mut(&id).filter(|_| handover.is_last) {
            volume.recent.handed_over_by = Some(handover.epoch);
        }
    }

    /// The epoch of the volume's owner, if that will hand on its watermarks as soon as it hears of a takeover by
    /// this process. A mount replaces its own gateway only when that has ended.
    pub fn owner_that_hands_over(
        &self,
        now: Time,
        id: VolumeId,
        successor: Option<OwnerProcess>,
    ) -> Option<Epoch> {
        let record = &self.volumes.get(&id).filter(|_| self.level >= Level::THIRD)?.record;
        let is_other = record.owner.as_ref()?.process.is_some_and(|it| Some(it) != successor);
        (is_other && self.gateway_silence(now, id).is_none()).then_some(record.epoch)
    }

    /// Whether that owner has handed on all that it knows.
    pub fn has_handed_over(&self, id: VolumeId, epoch: Epoch) -> bool {
        self.volumes.get(&id).is_none_or(|volume| volume.recent.handed_over_by == Some(epoch))
    }

    pub(super) fn put_watermarks(&mut self, id: VolumeId, record: WatermarkRecord) {
        let volume = &mut self.volumes[&id];
        (volume.watermarks, volume.recent.watermarks_changed) = (record, self.revision);
        volume.recent.shortfalls.clear();
        self.news.insert(Topic::Layout(id));
    }

    /// How far a chunk that exists is known to have got.
    pub fn watermark(&self, chunk: ChunkId) -> Watermark {
        let record = &self.volumes[&chunk.volume].watermarks;
        let (lost_epoch, lost_serial) = record.given_up.get(&chunk.index).copied().unwrap_or_default();
        let (epoch, acked) =
            record.acked.get(&chunk.index).filter(|it| it.0 > lost_epoch).cloned().unwrap_or_default();
        let voter_serial = Some(self.chunk(chunk).least_newest_voter()).filter(|&it| it > lost_serial);
        Watermark { epoch, acked, voter_serial: voter_serial.unwrap_or(0) }
    }

    /// The same for those of these chunks that exist, if the cluster's level has watermarks.
    pub fn watermarks(&self, volume: VolumeId, indexes: impl IntoIterator<Item = u32>) -> Option<Watermarks> {
        let chunks = indexes.into_iter().map(|index| ChunkId { volume, index });
        let chunks = chunks.filter(|&chunk| self.find_chunk(chunk).is_some());
        (self.level >= Level::THIRD)
            .then(|| chunks.map(|chunk| (chunk.index, self.watermark(chunk))).collect())
    }

    /// The same for all the volume's chunks.
    pub fn all_watermarks(&self, volume: VolumeId) -> Option<Watermarks> {
        self.watermarks(volume, 0..self.volumes.get(&volume)?.chunks.len() as u32)
    }

    /// Answers a node's replicas. The caller has proved, since they asked, that this manager is still active.
    pub fn answer_owner_questions(
        &mut self,
        now: Time,
        node: NodeId,
        questions: &[OwnerQuestion],
    ) -> Result<Vec<OwnerGone>, Rejection> {
        self.check_metadata(now)?;
        let (mut answers, mut presences) = (Vec::new(), BTreeMap::new());
        for &OwnerQuestion { chunk, id, ref reached } in questions {
            if !self.node(node)?.chunks.contains_key(&chunk) {
                continue;
            }
            let watermark = self.watermark(chunk);
            if !reached.reaches(&watermark) {
                let first_at = self.last_shortfall(now, chunk).map_or(now, |it| it.first_at);
                let shortfalls = &mut self.volumes[&chunk.volume].recent.shortfalls;
                shortfalls.retain(|_, it| now - it.last_at < SHORTFALL_COUNTS);
                shortfalls.insert(chunk.index, Shortfall { node, first_at, last_at: now });
            }
            let presence =
                *presences.entry(chunk.volume).or_insert_with(|| self.owner_presence(now, chunk.volume));
            let is_gone = matches!(presence, OwnerPresence::None | OwnerPresence::Gone(_));
            if id.is_some() && !is_gone {
                // The node cannot call the owner, which may be idle.
                self.volumes[&chunk.volume].recent.chunks_to_check.insert(chunk.index);
            }
            answers.extend(id.filter(|_| is_gone).map(|id| OwnerGone { chunk, id, watermark }));
        }
        Ok(answers)
    }

    fn last_shortfall(&self, now: Time, chunk: ChunkId) -> Option<Shortfall> {
        let last = self.volumes[&chunk.volume].recent.shortfalls.get(&chunk.index);
        last.copied().filter(|it| now - it.last_at < SHORTFALL_COUNTS)
    }

    /// The node whose replica keeps the chunk waiting, because it has not reached the watermark. A candidate may be
    /// about to fetch what it lacks.
    pub(super) fn short_of_watermark(&self, now: Time, chunk: ChunkId) -> Option<NodeId> {
        let Shortfall { node, first_at, last_at } = self.last_shortfall(now, chunk)?;
        let leader = self.serving(now, chunk, self.chunk(chunk)).map(|serving| serving.leader);
        leader.map_or(last_at - first_at >= HEARTBEAT, |leader| leader == node).then_some(node)
    }

    /// The chunks of which that may be true.
    pub(super) fn chunks_with_shortfall(&self, volume: VolumeId) -> impl Iterator<Item = ChunkId> {
        self.volumes[&volume].recent.shortfalls.keys().map(move |&index| ChunkId { volume, index })
    }

    /// The first part of [accepting a loss](Self::accept_loss): the node's chunks that do not serve need no longer reach
    /// their watermarks. One transaction may not hold all of them, so it is repeated until it changes nothing.
    pub fn give_up_watermarks(&self, now: Time, id: NodeId) -> Result<Vec<Change>, Rejection> {
        let mut records = BTreeMap::new();
        for &chunk in self.node(id)?.chunks.keys().filter(|_| self.level >= Level::THIRD) {
            let record = self.chunk(chunk);
            let known = &self.volumes[&chunk.volume].watermarks;
            // An owner that is still attached has yet to hand on what it was promised.
            let lost = (self.latest_epoch(chunk.volume).unwrap_or_default(), record.least_newest_voter());
            if known.given_up.get(&chunk.index) != Some(&lost)
                && (self.serving(now, chunk, record).is_none()
                    || self.short_of_watermark(now, chunk).is_some())
            {
                records
                    .entry(chunk.volume)
                    .or_insert_with(|| known.clone())
                    .given_up
                    .insert(chunk.index, lost);
            }
        }
        let mut bytes = 0;
        let fits = |change: &Change| {
            let is_short = bytes <= TRANSACTION_BYTES / 4;
            bytes += format::encode(&[], change).len();
            is_short
        };
        let changes = records.into_iter().map(|(volume, record)| Change::Watermarks(volume, record));
        Ok(changes.take(TRANSACTION_OPS).take_while(fits).collect())
    }
}

#[cfg(test)]
mod tests {
    use parvol_types::TimelineId;
    use parvol_types::limits::{MAX_COUNTER, MAX_VOLUME_CHUNKS};

    use super::*;

    #[test]
    fn the_longest_record_takes_half_a_transaction() {
        let epoch = Epoch { number: 1 << 23, timeline: TimelineId(u64::MAX) };
        let chunks = 0..MAX_VOLUME_CHUNKS as u32;
        let acked = IndexSet::from_words(MAX_COUNTER / 128, [u64::MAX - 1; 2]).unwrap();
        let mut record = WatermarkRecord {
            acked: chunks.clone().map(|chunk| (chunk, (epoch, acked.clone()))).collect(),
            given_up: chunks.map(|chunk| (chunk, (epoch, u32::MAX))).collect(),
        };
        record.bound();
        assert!(
            format::encode(&[], &Change::Watermarks(VolumeId(u64::MAX), record)).len()
                <= TRANSACTION_BYTES / 2
        );
    }
}
