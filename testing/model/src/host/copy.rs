//! A streamed copy, one block at a time, while the leader goes on applying.

use std::collections::BTreeSet;

use parvol_consensus::{Checkpoint, EntryHashes, IndexSet};
use parvol_types::limits::{SECTOR_BYTES, space_for_entry};
use parvol_types::{Index, ReplicaId, Term};

use super::{Event, Outbox, Packet, Process};
use crate::disk::{Block, Change, Disk, HEADROOM};
use crate::oracle::WriteId;
use crate::{Sight, sectors};

/// Names a copy. Two attempts with one name may share pieces, since any piece suits both.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Stream {
    term: Term,
    since: Index,
    through: Index,
}

/// Piece 0 begins a copy, piece `n` follows on from place `n - 1`, and the last ends it. A copy goes
/// through the sectors twice, the first time for the trimmed ones only. A place counts both rounds.
#[derive(Clone, Debug, Hash)]
pub enum Piece {
    Begin(EntryHashes),
    /// The flag says that it may use the headroom. The set is of the slots that the leader shows.
    Block(usize, Block, bool, Option<IndexSet<Index>>),
    End(Box<Checkpoint>, WriteId),
    /// Like `End`, but after any piece. The others hold everything through the slot.
    CutShort(Box<Checkpoint>, Index),
}

#[derive(Clone, Debug, Hash)]
pub(super) struct Outgoing {
    to: ReplicaId,
    stream: Stream,
    checkpoint: Checkpoint,
    intent_payload: WriteId,
    stage: Stage,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Sending,
    /// The receiver is said to have no room.
    Paused,
    CutShort,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Incoming {
    stream: Stream,
    next: usize,
}

/// Whether a disk has room for a block of a copy. One that replaces data may always use the headroom.
fn fits(disk: &Disk, place: usize, block: Block, may_use_headroom: bool) -> bool {
    let is_overwrite = disk.live.blocks[place % disk.live.blocks.len()].takes_space;
    !block.takes_space
        || disk.has_room_for(block.write, if is_overwrite || may_use_headroom { 0 } else { HEADROOM })
}

impl Process {
    pub fn is_resyncing(&self) -> bool {
        !self.outgoing.is_empty() || self.group.is_receiving_resync()
    }

    /// Gives up on every copy, as when connections break.
    pub fn break_resyncs(&mut self) {
        self.outgoing.drain(..).for_each(|copy| self.group.handle_resync_ended(copy.to));
        self.incoming = None;
        self.group.abandon_resync();
    }

    /// Whether it sends a copy that is not paused.
    pub fn may_pause_resyncs(&self) -> bool {
        self.outgoing.iter().any(|copy| copy.stage == Stage::Sending)
    }

    /// Takes the receiver of one copy, or of all, to have no room.
    pub fn pause_resyncs(&mut self, only: Option<(ReplicaId, Stream)>) {
        for copy in &mut self.outgoing {
            if copy.stage == Stage::Sending && only.is_none_or(|only| only == (copy.to, copy.stream)) {
                copy.stage = Stage::Paused;
            }
        }
    }

    /// Ends the copies that the group cannot wait for.
    pub(super) fn cut_resyncs_short(&mut self, out: &mut Outbox) {
        for copy in self.outgoing.iter_mut().filter(|copy| copy.stage != Stage::CutShort) {
            let is_full = self.links.rooms.get(copy.to.node.0 as usize).is_some_and(|&room| room <= HEADROOM);
            if self.group.must_cut_resync_short(copy.to, is_full || copy.stage == Stage::Paused, &self.links)
            {
                copy.stage = Stage::CutShort;
                let piece = Piece::CutShort(
                    Box::new(copy.checkpoint.clone()),
                    self.group.held_twice_through(copy.to),
                );
                out.events.push(Event::Send(copy.to, Packet::Piece(copy.stream, 0, piece)));
            }
        }
    }

    pub(super) fn start_resync(&mut self, disk: &Disk, to: ReplicaId, since: Index, out: &mut Outbox) {
        let checkpoint = self.group.checkpoint();
        let mut intent_payload = WriteId::default();
        if let Some(intent) = checkpoint.chunk_state.intent {
            match disk.live.records.get(&intent.entry) {
                Some(record) => intent_payload = record.payload,
                None => out.events.push(Event::Missing(intent.entry)),
            }
        }
        let stream = Stream { term: self.group.term(), since, through: checkpoint.index };
        self.outgoing.push(Outgoing { to, stream, checkpoint, intent_payload, stage: Stage::Sending });
        out.events
            .push(Event::Send(to, Packet::Piece(stream, 0, Piece::Begin(self.group.hashes_for_resync(to)))));
    }

    pub(super) fn on_next(
        &mut self,
        disk: &Disk,
        from: ReplicaId,
        stream: Stream,
        next: Option<(usize, Index, Vec<usize>)>,
        out: &mut Outbox,
    ) {
        let Some(at) = self.outgoing.iter().position(|copy| (copy.to, copy.stream) == (from, stream)) else {
            return;
        };
        let Some((n, since, asked)) = next else {
            self.outgoing.remove(at);
            return self.group.handle_resync_ended(from);
        };
        let (copy, blocks) = (&self.outgoing[at], &disk.live.blocks);
        let places = blocks.iter().chain(blocks).enumerate().skip(n - 1);
        let is_due = |(place, block): &(usize, &Block)| {
            (block.stamp > since || asked.contains(&(place % blocks.len())))
                && (*place >= blocks.len() || !block.takes_space)
        };
        let mut due = places.filter(is_due);
        let payloads: BTreeSet<WriteId> =
            due.clone().filter(|(_, block)| block.takes_space).map(|(_, block)| block.write).collect();
        let bytes_left = payloads.len() as u64 * space_for_entry(SECTOR_BYTES);
        let piece = match due.next() {
            Some((_, block)) if block.takes_space && self.group.resync_must_only_trim(from) => {
                return self.pause_resyncs(Some((from, stream)));
            }
            Some((place, &block)) => Piece::Block(
                place,
                block,
                self.group.resync_may_use_headroom(from, bytes_left, &mut self.links),
                self.group.shown_slots(),
            ),
            None => Piece::End(Box::new(copy.checkpoint.clone()), copy.intent_payload),
        };
        out.events.push(Event::Send(from, Packet::Piece(stream, n, piece)));
    }

    pub(super) fn on_piece(
        &mut self,
        disk: &mut Disk,
        from: ReplicaId,
        stream: Stream,
        n: usize,
        piece: Piece,
        out: &mut Outbox,
    ) {
        let expected = self.incoming == Some(Incoming { stream, next: n });
        let next = match piece {
            Piece::Begin(hashes) => {
                self.group.compare_before_resync(stream.term, &hashes);
                self.group.begin_resync(from, stream.term, stream.since, stream.through).then_some(1)
            }
            Piece::Block(..) | Piece::End(..) if !expected => return,
            // The copy waits until it is cut short or broken off.
            Piece::Block(place, block, may_use_headroom, _)
                if !fits(disk, place, block, may_use_headroom) =>
            {
                return out.events.push(Event::Send(from, Packet::NoRoom(stream)));
            }
            Piece::CutShort(checkpoint, held_twice_through) => {
                if self.incoming.take_if(|incoming| incoming.stream == stream).is_some() {
                    let was_receiving = self.group.is_receiving_resync();
                    let taken = self.group.cut_resync_short(*checkpoint, held_twice_through);
                    out.sights.note(Sight::CutRefused, was_receiving && !taken);
                    out.sights.note(Sight::CutShort, taken);
                }
                None
            }
            Piece::Block(place, block, _, shown) if self.group.is_receiving_resync() => {
                out.sights.note(Sight::CopiedIntoHeadroom, !fits(disk, place, block, false));
                out.sights.note(Sight::FuzzyResync, block.stamp > stream.through);
                self.group.note_copied(block.stamp, shown.as_ref());
                self.carry_out_effects(disk, out);
                disk.write(Change::Put(sectors((place % disk.live.blocks.len()) as u64, 1), block));
                Some(place + 2)
            }
            Piece::End(checkpoint, payload) => {
                let intent = checkpoint.chunk_state.intent;
                self.arrived.extend(intent.map(|intent| (intent.entry, payload)));
                let (was_log_only, was_mending) = (self.group.is_log_only(), self.group.is_mending());
                let taken = self.group.finish_resync(*checkpoint);
                out.sights.note(Sight::Mended, taken && was_mending);
                out.sights.note(Sight::Completed, taken && was_log_only);
                out.sights.note(Sight::Copied, taken);
                out.sights.note(Sight::CopiedIntent, taken && intent.is_some());
                None
            }
            Piece::Block(..) => None,
        };
        if expected || next.is_some() {
            self.incoming = next.map(|next| Incoming { stream, next });
        }
        // No log forks where every peer notices a restore.
        let since = self.links.clock.map_or(stream.since, |_| self.group.resync_since());
        let lists_own = self.links.clock.is_some() && self.group.resyncs_own_changes()
            || self.group.is_mending()
            || self.group.is_log_only();
        let changed = (0..).zip(&disk.live.blocks).filter(|(_, block)| lists_own && block.stamp > since);
        let asked = changed.map(|(place, _)| place).collect();
        out.events.push(Event::Send(from, Packet::Next(stream, next.map(|next| (next, since, asked)))));
    }
}
