//! Block repair: damaged blocks are rewritten from another replica.
//!
//! That replica's blocks will do if it has applied every entry that this one has applied to the
//! range. They may be newer: such entries are final, and will be applied here too. But they must show the chunk
//! at a slot of the damaged [layer](crate::layers): no earlier than its beginning, and no later than its freeze.
//!
//! Failing that, any replica's blocks will do if they match the checksums of the damaged ones.
//!
//! A leader whose damage cannot be repaired, or keeps coming, gives way: reads and resyncs wait for
//! it, and the other two may be sound.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use parvol_consensus::{Foreign, Group};
use parvol_store::View;
use parvol_types::limits::{MAX_COUNTER, NODE_HELD_BYTES, REPAIR_PIECE_BYTES, REPAIR_RANGES, SECTOR_BYTES};
use parvol_types::timing::{OVERDUE, RETRANSMIT};
use parvol_types::{Index, Range, ReplicaId, Time};
use parvol_wire::Payload;
use rand::Rng;

use super::ReplicaInfo;
use crate::blocks::{BLOCK_BYTES, nonzero_parts, slice_of};
use crate::context::{NodeContext, Store, Turn};
use crate::peers::Channel;
use crate::schedule::ReadPurpose;
use crate::{BlockRepairMessage, GroupMessage, layers};

const ATTEMPTS: usize = 6;
/// The attempts after these go by checksums, where the store has them.
const ATTEMPTS_BY_STAMP: usize = 4;
/// More damage this soon after a repair shows a failing disk.
const RELAPSE_WITHIN: Duration = Duration::from_secs(1);

pub(super) struct BlockRepair {
    replica: ReplicaInfo,
    queue: Option<Box<RepairQueue>>,
    last_repair: Option<Time>,
}

/// The ranges that wait to be repaired. One that is dropped is found again by a read or the scrub.
struct RepairQueue {
    /// Each with a slot of its layer.
    ranges: VecDeque<(Index, Range)>,
    /// For the first range: the open request, and how many were made.
    asked: Option<u64>,
    attempts: usize,
    /// The range that the last request asked for, if its answer must match the store's checksums.
    checksummed: Option<Range>,
    /// Where its layer ended when it was last asked for.
    layer_end: Index,
    due: Time,
    /// Whose turn it is to be asked. One that has helped is asked first for the next range.
    source: usize,
}

impl RepairQueue {
    fn drop_first(&mut self) {
        self.ranges.pop_front();
        (self.asked, self.attempts, self.due) = (None, 0, Time::default());
    }
}

impl BlockRepair {
    pub fn new(replica: ReplicaInfo) -> Self {
        Self { replica, queue: None, last_repair: None }
    }

    pub fn is_active(&self) -> bool {
        self.queue.is_some()
    }

    /// Whether some of a range waits to be repaired in the layer of a slot. Another layer may have sound data there.
    pub fn overlaps(&self, store: &Store, layer: Index, range: Range) -> bool {
        let view = |layer| self.replica.view(store, layer);
        let mut damaged = self.queue.iter().flat_map(|queue| &queue.ranges);
        damaged.any(|damaged| damaged.1.overlaps(range) && view(damaged.0) == view(layer))
    }

    pub fn deadline(&self) -> Option<Time> {
        self.queue.as_ref().map(|queue| queue.due)
    }

    pub fn on_damaged_blocks(
        &mut self,
        context: &NodeContext,
        group: &mut Group,
        layer: Index,
        damaged: &[Range],
    ) {
        // The first slot of a layer goes on naming it after a freeze.
        let (now, layer) =
            (context.now, layers::end_before(&context.store, self.replica.chunk, layer).next());
        self.give_way_after_relapse(group, now);
        let new = || {
            Box::new(RepairQueue {
                ranges: VecDeque::new(),
                asked: None,
                attempts: 0,
                checksummed: None,
                layer_end: layers::TOP,
                due: now,
                source: 1,
            })
        };
        let ranges = &mut self.queue.get_or_insert_with(new).ranges;
        for range in damaged {
            let end = range.end().min(self.replica.chunk_bytes);
            for offset in (range.offset..end).step_by(REPAIR_PIECE_BYTES as usize) {
                let piece = Range::new(offset, REPAIR_PIECE_BYTES.min(end - offset));
                if ranges.len() < REPAIR_RANGES
                    && !ranges.iter().any(|known| known.0 == layer && known.1.covers(piece))
                {
                    ranges.push_back((layer, piece));
                }
            }
        }
    }

    /// The group fetches an intent again by itself. No resync can end while this disk keeps losing it.
    pub fn on_damaged_intent(&mut self, group: &mut Group, now: Time) {
        self.give_way_after_relapse(group, now);
        self.last_repair = Some(now);
    }

    fn give_way_after_relapse(&self, group: &mut Group, now: Time) {
        if self.last_repair.is_some_and(|last_repair| now - last_repair < RELAPSE_WITHIN) {
            self.give_way(group);
        }
    }

    fn give_way(&self, group: &mut Group) {
        if group.is_leader() {
            tracing::warn!(chunk = %self.replica.chunk, "giving up the lead, since damage here is not being repaired");
            group.withdraw();
        }
    }

    /// A range has changed in the layer of a slot. An answer that is on its way could be older, so it is not awaited.
    pub fn note_change(&mut self, layer: Index, changed: Range) {
        if let Some(queue) = &mut self.queue
            && queue.asked.is_some()
            && layer <= queue.layer_end
            && queue.ranges.front().is_some_and(|(_, range)| range.overlaps(changed))
        {
            (queue.asked, queue.due) = (None, Time::default());
        }
    }

    /// Asks another replica for the first damaged range, if that is due.
    pub fn advance(&mut self, turn: &mut Turn, group: &mut Group) {
        let (context, chunk) = (&mut *turn.context, self.replica.chunk);
        if let Some(queue) = self.queue.as_ref().filter(|queue| queue.due <= context.now) {
            // The resyncs of a new leader wait for this repair, so no other large message may show that it is cut off.
            let is_held_up = queue.asked.is_some() && group.is_leader() && !group.is_serving();
            let (table, now) = (&mut context.peers.table, context.now);
            if is_held_up {
                group.peers().for_each(|peer| table.check_path(peer.node, now));
            }
            let is_cut_off = is_held_up && group.peers().all(|peer| table.health(peer.node).is_path_down());
            if is_cut_off || queue.attempts >= ATTEMPTS {
                self.give_way(group);
            }
        }
        let Some(queue) = self.queue.as_mut().filter(|queue| queue.due <= context.now) else { return };
        if let Some(&(layer, range)) = queue.ranges.front().filter(|_| queue.attempts >= ATTEMPTS) {
            queue.drop_first();
            // Every other replica may be damaged too, each in another place.
            let half = (range.len / 2).next_multiple_of(8 * SECTOR_BYTES);
            if half < range.len && queue.ranges.len() < REPAIR_RANGES {
                queue.ranges.extend([
                    (layer, Range::new(range.offset, half)),
                    (layer, Range::new(range.offset + half, range.len - half)),
                ]);
            } else {
                tracing::error!(%chunk, ?range, "no replica within reach can repair this range");
            }
        }
        let Some(&(layer, range)) = queue.ranges.front() else {
            self.queue = None;
            return;
        };
        queue.source += usize::from(queue.attempts > 0);
        queue.attempts += 1;
        (queue.asked, queue.due) = (None, context.now + RETRANSMIT);
        let mut sources: Vec<ReplicaId> =
            group.peers().filter(|peer| context.is_up_for(chunk, peer.node)).collect();
        sources.sort_unstable();
        sources.dedup();
        let Some(&source) = sources.get(queue.source % sources.len().max(1)) else { return };

        let id = context.rng.random();
        (queue.asked, queue.due) = (Some(id), context.now + OVERDUE);
        let view = self.replica.view(&context.store, layer);
        queue.layer_end = layers::end_of(view);
        let replayed_after = (!group.is_receiving_resync()).then(|| group.applied().last());
        let through = must_show_through(&context.store, view, range, replayed_after);
        let after = layers::end_before(&context.store, chunk, layer);
        queue.checksummed = (queue.attempts > ATTEMPTS_BY_STAMP)
            .then(|| context.store.checksummed_range(view, range).filter(|it| it.len <= REPAIR_PIECE_BYTES))
            .flatten();
        let (range, through) =
            queue.checksummed.map_or((range, through.max(after)), |range| (range, Index(0)));
        let request = GroupMessage::Repair(id, BlockRepairMessage::Ask(range, through, after));
        self.replica.send(turn, source, Channel::Control, request, &Payload::EMPTY);
    }

    pub fn awaits(&self, id: u64) -> bool {
        self.queue.as_ref().is_some_and(|queue| queue.asked == Some(id))
    }

    /// Takes the answer to a request: the stamp and the bytes of the blocks, or a refusal. Returns the end of the
    /// layer and the range that it has rewritten.
    pub fn on_reply(
        &mut self,
        context: &mut NodeContext,
        from: ReplicaId,
        id: u64,
        data: Option<(Index, &Bytes)>,
    ) -> Option<(Index, Range)> {
        let queue = self.queue.as_mut().filter(|queue| queue.asked == Some(id))?;
        let (chunk, (layer, range)) = (self.replica.chunk, queue.ranges[0]);
        let view = self.replica.view(&context.store, layer);
        let latest = layers::end_of(view).min(Index(MAX_COUNTER));
        (queue.asked, queue.due) = (None, context.now + RETRANSMIT);
        if layers::end_of(view) > queue.layer_end {
            // The layer has been deleted, and the answer would replace the later writes that it was merged with.
            return None;
        }
        let ((stamp, bytes), range) = (data?, queue.checksummed.unwrap_or(range));
        let stamp = match queue.checksummed {
            // The same bytes keep the stamps that they have.
            Some(_) => context.store.is_copy(view, range, bytes).then_some(Index(0))?,
            None => (stamp <= latest && bytes.len() as u64 == range.len).then_some(stamp)?,
        };
        // A store that cannot read a page of its index reports unwritten blocks as damaged too, and
        // repair must not fill it with them.
        let parts = nonzero_parts(range, bytes);
        if !context.store.has_room(parts.iter().map(|part| part.len.next_multiple_of(BLOCK_BYTES)).sum()) {
            return None;
        }
        tracing::info!(%chunk, ?range, source = %from, "repaired damaged blocks");
        range.gaps(&parts).for_each(|gap| context.store.zero(view, gap, stamp));
        for part in parts {
            context.store.install(view, part.offset, slice_of(bytes, range, part), stamp);
        }
        context.meters.counters.damage_repaired += 1;
        self.last_repair = Some(context.now);
        queue.drop_first();
        Some((layers::end_of(view), range))
    }

    /// Another replica asks for blocks, which must show every entry through a slot, in the layer after another.
    pub fn on_request(
        &self,
        turn: &mut Turn,
        group: &Group,
        from: ReplicaId,
        id: u64,
        range: Range,
        (through, after): (Index, Index),
    ) {
        let context = &mut *turn.context;
        let is_fair = range.len <= REPAIR_PIECE_BYTES && range.is_sectors_within(self.replica.chunk_bytes);
        let layer = Index(after.0.saturating_add(1));
        let view = self.replica.view(&context.store, layer);
        if !is_fair
            || !can_show(view, group.blocks_through(), through)
            || context.scheduler.memory.bytes() >= 2 * NODE_HELD_BYTES
        {
            return self.reply(turn, group, from, id, None);
        }
        let stamp = context.store.max_stamp(view, range);
        self.replica.read_blocks(context, layer, range, ReadPurpose::Repair { to: from, request: id, stamp });
    }

    /// Answers another replica's request with the stamp and the bytes of the blocks, or refuses it.
    pub fn reply(
        &self,
        turn: &mut Turn,
        group: &Group,
        to: ReplicaId,
        id: u64,
        data: Option<(Index, Bytes)>,
    ) {
        let (channel, message, payload) = match data {
            Some((stamp, bytes)) => {
                let (provenance, slots) = (group.provenance(), group.shown_slots());
                let message = match slots {
                    Some(_) => BlockRepairMessage::DataShowing(stamp, Foreign { provenance, slots }),
                    None => BlockRepairMessage::Data(stamp, provenance),
                };
                (Channel::Repair, message, Payload::new(bytes))
            }
            None => (Channel::Control, BlockRepairMessage::Refused, Payload::EMPTY),
        };
        self.replica.send(turn, to, channel, GroupMessage::Repair(id, message), &payload);
    }

    pub fn check_invariants(&self) {
        if let Some(queue) = &self.queue {
            assert!(
                queue.asked.is_none() || !queue.ranges.is_empty(),
                "a repair is asked for without damage"
            );
            // A range that is split in two may add one.
            assert!(queue.ranges.len() <= REPAIR_RANGES + 1, "too many ranges wait for repair");
        }
    }
}

/// The slot through which another replica's blocks must show a range. What the damaged ones show after
/// `replayed_after` will be applied again, which is not so of what a resync has brought.
///
/// A stamp beyond the layer's end came from a replica that has deleted the layer. No repair may undo that change, so
/// the damage waits until this replica has deleted it too.
fn must_show_through(store: &Store, view: View, range: Range, replayed_after: Option<Index>) -> Index {
    replayed_after.into_iter().fold(store.max_stamp(view, range), Index::min)
}

/// Whether a layer shows every entry through a slot, on a replica whose blocks do through `blocks_through`.
fn can_show(view: View, blocks_through: Index, through: Index) -> bool {
    through <= blocks_through.min(layers::end_of(view))
}

#[cfg(test)]
mod tests {
    use parvol_io::virt::World;
    use parvol_types::limits::MIB;
    use parvol_types::{ChunkId, VolumeId};

    use super::*;

    /// Bug 301. The log has a write, a freeze, a trim and the snapshot's deletion.
    #[test]
    fn a_frozen_layer_that_a_repair_has_trimmed_is_not_repaired_from_one_that_has_the_old_data() {
        let (chunk, range) = (ChunkId { volume: VolumeId(1), index: 0 }, Range::new(0, BLOCK_BYTES));
        let [write, freeze, trim] = [1, 2, 3].map(Index);
        let disk = Box::new(World::new(1).drive(Default::default()).open());
        let (mut store, _) = Store::open(disk, crate::StoreOptions::new(32 * MIB, 1)).unwrap();
        store.save(chunk, Bytes::from_static(b"state"), false);
        store.install(chunk, 0, vec![1; BLOCK_BYTES as usize].into(), write);
        layers::freeze(&mut store, chunk, &[freeze]);
        let frozen = layers::view(&store, chunk, write);
        let is_repaired =
            |store: &Store| can_show(frozen, trim, must_show_through(store, frozen, range, Some(trim)));
        assert!(is_repaired(&store));
        // A first repair, from a replica that had deleted the snapshot, left this.
        store.zero(frozen, range, trim);
        assert!(!is_repaired(&store), "the trimmed data would come back");
    }
}
