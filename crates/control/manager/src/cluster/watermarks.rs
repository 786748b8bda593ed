//! What each volume's owners have [handed on](parvol_types::watermark), and the chunks that have not reached it (C8, C18).

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_api::{HEARTBEAT, OwnerProcess, Rejection};
use parvol_types::limits::{MAX_COUNTER, REPLICAS, TRANSACTION_BYTES, TRANSACTION_OPS, UNRECORDED_EPOCHS};
use parvol_types::version::Level;
use parvol_types::watermark::{
    HANDOVER_WAIT, Handover, OwnerGone, OwnerQuestion, RELAY_EVERY, Watermark, Watermarks, bound_bitmaps,
};
use parvol_types::{ChunkId, Epoch, IndexSet, NodeId, Seq, Time, VolumeId};

use super::owner_presence::OwnerPresence;
use super::{Change, ChunkRecord, Cluster, Topic, Volume, format};

/// A replica that falls short asks with each heartbeat.
const SHORTFALL_COUNTS: Duration = HEARTBEAT.saturating_mul(3);
/// But a candidate asks nothing between two of its attempts.
const UNLED_SHORTFALL_COUNTS: Duration = HEARTBEAT.saturating_mul(15);
const SHORTFALL_LASTS: Duration = HEARTBEAT;
/// An owner that cannot reach a chunk says so after each query.
const UNREACHED_COUNTS: Duration = HEARTBEAT.saturating_mul(2);
/// An owner that has had no manager reaches a new one through the nodes within this time.
const FIRST_RELAYS: Duration = RELAY_EVERY.saturating_mul(2);

/// For each chunk, the latest owner that has handed it on, and that owner's answered commands.
pub(super) type HandedOn = BTreeMap<u32, (Epoch, IndexSet<Seq>)>;

/// The owner that the last takeover replaced.
#[derive(Clone, Copy, Debug)]
pub(super) struct Replaced {
    epoch: Epoch,
    at: Time,
    awaited_until: Time,
}

/// One volume's record. If it is lost, the nodes that relayed the last handover repeat that.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WatermarkRecord {
    pub(super) acked: HandedOn,
    /// For each chunk whose loss the operator has accepted, the epoch and the voter's serial of its watermark then. While
    /// `acked` has no later epoch, it names the commands that were given up.
    pub(super) given_up: BTreeMap<u32, (Epoch, u32)>,
}

impl WatermarkRecord {
    /// The commands that the chunk must have once an owner has `told` of these. An accepted loss ends as soon as an owner
    /// tells of a command that it did not give up.
    fn owed(&self, index: u32, told: Option<(Epoch, &IndexSet<Seq>)>) -> Option<(Epoch, IndexSet<Seq>)> {
        let mut known = self.acked.get(&index).cloned().unwrap_or_default();
        if known.0 > self.given_up.get(&index).map_or_else(Epoch::default, |it| it.0) {
            told.into_iter().for_each(|(epoch, acked)| merge(&mut known, epoch, acked));
            return Some(known);
        }
        let (epoch, acked) = told?;
        (epoch > known.0 || epoch == known.0 && !known.1.includes(acked)).then(|| (epoch, acked.clone()))
    }

    fn add(&mut self, index: u32, told: (Epoch, &IndexSet<Seq>)) {
        if let Some(owed) = self.owed(index, Some(told)) {
            self.acked.insert(index, owed);
            self.given_up.entry(index).and_modify(|it| it.0 = Epoch::default());
        }
    }

    /// The commands are stored without their holes, so that no bound on the record's length forgets any.
    fn give_up(&mut self, index: u32, Watermark { epoch, acked, voter_serial }: Watermark) {
        let given_up = self.given_up.entry(index).or_default();
        given_up.1 = given_up.1.max(voter_serial);
        if epoch > Epoch::default() {
            given_up.0 = epoch;
            self.acked.insert(index, (epoch, IndexSet::through(acked.last())));
        }
    }
}

/// A replica has said that it is short of its chunk's watermark.
#[derive(Clone, Copy, Debug)]
pub(super) struct Shortfall {
    node: NodeId,
    first_at: Time,
    last_at: Time,
}

/// Adds to what is known of one chunk. Only the latest owner's commands are kept.
fn merge(known: &mut (Epoch, IndexSet<Seq>), epoch: Epoch, acked: &IndexSet<Seq>) {
    if known.0 < epoch {
        *known = (epoch, acked.clone());
    } else if known.0 == epoch {
        known.1.extend(acked);
    }
}

/// What a handover says of a volume that has this many chunks.
fn told_by(handover: &Handover, chunks: usize) -> impl Iterator<Item = (u32, (Epoch, &IndexSet<Seq>))> {
    let known = handover.acked.iter().filter(move |it| (it.0 as usize) < chunks);
    known.map(|(index, acked)| (*index, (handover.epoch, acked)))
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
    ///
    /// One that is newer than the metadata becomes the volume's owner by that, as if a replica had reported it (C16).
    pub fn hand_over(&self, id: VolumeId, handover: &Handover) -> Vec<Change> {
        let Some(volume) = self.volumes.get(&id).filter(|_| self.level >= Level::THIRD) else {
            return Vec::new();
        };
        if self.is_newer_owner(id, handover) && handover.epoch.number > self.last_believed_epoch(id) {
            return Vec::new();
        }
        let mut record = volume.watermarks.clone();
        let relayed = volume.recent.relayed.iter().map(|(&index, (epoch, acked))| (index, (*epoch, acked)));
        relayed
            .chain(told_by(handover, volume.chunks.len()))
            .for_each(|(index, told)| record.add(index, told));
        bound_bitmaps(record.acked.values_mut().map(|(_, acked)| acked));
        Vec::from_iter((record != volume.watermarks).then_some(Change::Watermarks(id, record)))
    }

    fn is_newer_owner(&self, id: VolumeId, handover: &Handover) -> bool {
        self.latest_epoch(id).is_some_and(|latest| handover.epoch > latest)
    }

    /// The highest number that this manager takes from an owner of which it knows nothing.
    fn last_believed_epoch(&self, id: VolumeId) -> u64 {
        let Volume { record, recent, .. } = &self.volumes[&id];
        recent.last_believed_epoch.unwrap_or(record.epoch.number + UNRECORDED_EPOCHS).min(MAX_COUNTER)
    }

    /// Notes whether that owner has more to hand on, and where it cannot be a witness.
    pub fn note_handover(&mut self, now: Time, id: VolumeId, handover: &Handover) {
        let Some(latest) = self.latest_epoch(id).filter(|&latest| handover.epoch <= latest) else { return };
        let Volume { chunks, recent, .. } = &mut self.volumes[&id];
        if handover.is_last {
            recent.handed_over_by = recent.handed_over_by.max(Some(handover.epoch));
        }
        recent.unreached.retain(|_, (_, at)| now - *at < UNREACHED_COUNTS);
        let unreached =
            handover.unreached.iter().filter(|&&it| handover.epoch == latest && (it as usize) < chunks.len());
        recent.unreached.extend(unreached.map(|&index| (index, (latest, now))));
    }

    /// Whether the owner has just handed the chunk on because it cannot reach it.
    fn is_out_of_owners_reach(&self, now: Time, chunk: ChunkId) -> bool {
        let said = self.volumes[&chunk.volume].recent.unreached.get(&chunk.index);
        said.is_some_and(|&(epoch, at)| {
            Some(epoch) == self.latest_epoch(chunk.volume) && now - at < UNREACHED_COUNTS
        })
    }

    /// Takes a handover that a node has relayed. Gives whether it must also be [stored](Self::hand_over), or `None` if the
    /// node holds no part of the volume.
    ///
    /// An owner that is cut off sends several a second, and so may all owners at once. So most are kept only in memory.
    pub fn hear_relay(
        &mut self,
        now: Time,
        (node, id): (NodeId, VolumeId),
        handover: &Handover,
    ) -> Result<Option<bool>, Rejection> {
        self.check_metadata(now)?;
        self.node(node)?;
        if !self.volumes.contains_key(&id) || !self.holds_part_of(node, id) || self.level < Level::THIRD {
            return Ok(None);
        }
        self.note_owner_alive(now, id, handover.epoch);
        if handover.is_probe() {
            return Ok(Some(false));
        } else if handover.is_last || self.is_newer_owner(id, handover) {
            return Ok(Some(true));
        }
        let Volume { chunks, recent, .. } = &mut self.volumes[&id];
        let before = recent.relayed.clone();
        for (index, (epoch, acked)) in told_by(handover, chunks.len()) {
            merge(recent.relayed.entry(index).or_default(), epoch, acked);
        }
        bound_bitmaps(recent.relayed.values_mut().map(|(_, acked)| acked));
        if recent.relayed != before {
            // Whoever has seen the present revision has yet to see this.
            recent.watermarks_changed = self.revision + 1;
            self.news.insert(Topic::Layout(id));
        }
        Ok(Some(false))
    }

    /// An owner has called, directly or through a node.
    pub(super) fn note_owner_alive(&mut self, now: Time, id: VolumeId, epoch: Epoch) {
        if self.latest_epoch(id) == Some(epoch) {
            self.volumes[&id].recent.owner_called_at = Some(now);
        } else if let Some(replaced) = self.volumes.get_mut(&id).and_then(|it| it.recent.replaced.as_mut())
            && replaced.epoch == epoch
        {
            replaced.awaited_until = replaced.at + HANDOVER_WAIT;
        }
    }

    /// The epoch of the volume's owner, if that would hand on its watermarks on hearing of a takeover by this process.
    /// A mount replaces its own gateway only when that has ended.
    pub fn owner_that_hands_over(&self, id: VolumeId, successor: Option<OwnerProcess>) -> Option<Epoch> {
        let recorded = self.volumes.get(&id).filter(|_| self.level >= Level::THIRD)?.record.epoch;
        let record = self.with_reported_owner(id);
        let is_other = record.owner?.process.is_some_and(|it| Some(it) != successor);
        (is_other || record.epoch > recorded).then_some(record.epoch)
    }

    /// Goes before each decision is applied. It notes the owners that the decision replaces, whatever it takes their epochs for.
    pub fn note_new_epochs(&mut self, now: Time, changes: &[Change]) {
        for change in changes {
            let Change::Volume(id, record) = change else { continue };
            let replaced = self.owner_that_hands_over(*id, record.owner.as_ref().and_then(|it| it.process));
            if let Some(epoch) = replaced.filter(|&it| it < record.epoch) {
                let recent = &mut self.volumes[id].recent;
                let awaited_until = recent.owner_called_at.unwrap_or(self.started) + HANDOVER_WAIT;
                recent.replaced = Some(Replaced { epoch, at: now, awaited_until });
            }
        }
    }

    /// Whether the volume's new owner must fence nothing yet, because an earlier one may be about to hand over. That is the
    /// one that it has replaced, or one of which the metadata that this manager has just loaded knows nothing.
    pub fn awaits_handover(&self, now: Time, id: VolumeId) -> bool {
        let Some(Volume { recent, .. }) = self.volumes.get(&id) else { return false };
        recent.replaced.is_some_and(|it| now < it.awaited_until && recent.handed_over_by < Some(it.epoch))
            || recent.was_loaded && self.level >= Level::THIRD && now - self.started < FIRST_RELAYS
    }

    pub(super) fn put_watermarks(&mut self, id: VolumeId, record: WatermarkRecord) {
        let newest = record.acked.values().map(|(epoch, _)| *epoch).max();
        let is_newer = newest > self.latest_epoch(id);
        let last_believed = self.last_believed_epoch(id);
        let volume = &mut self.volumes[&id];
        if let Some(epoch) = newest.filter(|_| is_newer) {
            (volume.reported_epoch, volume.recent.last_believed_epoch) = (epoch, Some(last_believed));
        }
        (volume.watermarks, volume.recent.watermarks_changed) = (record, self.revision);
        volume.recent.shortfalls.clear();
        self.news.insert(Topic::Layout(id));
    }

    /// How far a chunk that exists is known to have got.
    pub fn watermark(&self, chunk: ChunkId) -> Watermark {
        let Volume { watermarks: record, recent, .. } = &self.volumes[&chunk.volume];
        let relayed = recent.relayed.get(&chunk.index).map(|(epoch, acked)| (*epoch, acked));
        let (epoch, acked) = record.owed(chunk.index, relayed).unwrap_or_default();
        let lost_serial = record.given_up.get(&chunk.index).map_or(0, |it| it.1);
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
                shortfalls.retain(|_, it| now - it.last_at < UNLED_SHORTFALL_COUNTS);
                shortfalls.insert(chunk.index, Shortfall { node, first_at, last_at: now });
            } else if self.last_shortfall(now, chunk).is_some_and(|it| it.node == node) {
                self.volumes[&chunk.volume].recent.shortfalls.remove(&chunk.index);
            }
            let presence =
                *presences.entry(chunk.volume).or_insert_with(|| self.owner_presence(now, chunk.volume));
            let is_gone = matches!(presence, OwnerPresence::None | OwnerPresence::Gone(_));
            // The node cannot call the owner, which may be idle. One that seems gone may only be paused, and must then object
            // to what was decided without it. One that the chunk refuses then hands on what it was promised.
            self.volumes[&chunk.volume].recent.chunks_to_check.insert(chunk.index);
            let stands_in = is_gone || self.is_out_of_owners_reach(now, chunk);
            answers.extend(id.filter(|_| stands_in).map(|id| OwnerGone { chunk, id, watermark }));
        }
        Ok(answers)
    }

    fn last_shortfall(&self, now: Time, chunk: ChunkId) -> Option<Shortfall> {
        let last = *self.volumes[&chunk.volume].recent.shortfalls.get(&chunk.index)?;
        let is_led = self.serving(now, chunk, self.chunk(chunk)).is_some();
        (now - last.last_at < if is_led { SHORTFALL_COUNTS } else { UNLED_SHORTFALL_COUNTS }).then_some(last)
    }

    /// The node whose replica keeps the chunk waiting, because it has not reached the watermark. One question does not show
    /// that: it may be older than the watermark, or from a candidate that is about to fetch what it lacks.
    pub(super) fn short_of_watermark(&self, now: Time, chunk: ChunkId) -> Option<NodeId> {
        let Shortfall { node, first_at, last_at } = self.last_shortfall(now, chunk)?;
        let leader = self.serving(now, chunk, self.chunk(chunk)).map(|serving| serving.leader);
        (last_at - first_at >= SHORTFALL_LASTS && leader.is_none_or(|leader| leader == node)).then_some(node)
    }

    /// The chunks of which that may be true.
    pub(super) fn chunks_with_shortfall(&self, volume: VolumeId) -> impl Iterator<Item = ChunkId> {
        self.volumes[&volume].recent.shortfalls.keys().map(move |&index| ChunkId { volume, index })
    }

    /// The first part of [accepting a loss](Self::accept_loss): the node's chunks that do not serve need no longer reach
    /// their present watermarks, which an owner that is still attached has handed on when they stalled.
    ///
    /// One transaction may not hold all of them, so it is repeated until it changes nothing.
    pub fn give_up_watermarks(&self, now: Time, id: NodeId) -> Result<Vec<Change>, Rejection> {
        let mut records = BTreeMap::new();
        for &chunk in self.node(id)?.chunks.keys().filter(|_| self.level >= Level::THIRD) {
            let (watermark, known) = (self.watermark(chunk), &self.volumes[&chunk.volume].watermarks);
            if watermark != Watermark::default()
                && self.serving(now, chunk, self.chunk(chunk)).is_none_or(|serving| {
                    self.last_shortfall(now, chunk).is_some_and(|it| it.node == serving.leader)
                })
            {
                records.entry(chunk.volume).or_insert_with(|| known.clone()).give_up(chunk.index, watermark);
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
    use parvol_types::limits::MAX_VOLUME_CHUNKS;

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
        bound_bitmaps(record.acked.values_mut().map(|(_, acked)| acked));
        assert!(
            format::encode(&[], &Change::Watermarks(VolumeId(u64::MAX), record)).len()
                <= TRANSACTION_BYTES / 2
        );
    }
}
