//! One pass of a resync, on the leader.
//!
//! A pass frees space before it uses any: it first sends the ranges that are zeroes, and any trim
//! that is applied later goes ahead of the remaining data. If the follower runs out of room all the
//! same, the pass pauses where it is, lets other resyncs have its place, and probes for room.

use std::time::Duration;

use bytes::Bytes;
use parvol_consensus::{Checkpoint, Group, planted};
use parvol_types::IndexSet;
use parvol_types::limits::{COPY_WINDOW_PIECES, EXTENT_BYTES, MIN_CHUNK_BYTES, REPAIR_PIECE_BYTES};
use parvol_types::timing::{BEAT, OVERDUE, TICK};
use parvol_types::version::Level;
use parvol_types::{Index, Range, ReplicaId, Time};
use parvol_wire::Payload;
use rand::Rng;

use super::plan::LayerPlan;
use super::resume::{InterruptedPasses, SentRecord};
use super::source::{self, IndexNotCached};
use super::throttle::WriteThrottle;
use super::window::SendWindow;
use super::{CatchUp, ResyncSlots};
use crate::blocks::{BLOCK_BYTES, BlockSet, nonzero_parts, nonzero_parts_by_block, slice_of};
use crate::context::{NodeContext, Turn};
use crate::peers::Channel;
use crate::replica::ReplicaInfo;
use crate::schedule::ReadPurpose;
use crate::{GroupMessage, Piece, ResumePoint, ResyncMessage};

/// A part of the follower's index that a refused piece made it read is still cached after this long.
const FIRST_PROBE_AFTER: Duration = TICK.saturating_mul(10);
const PROBE_AFTER: Duration = BEAT.saturating_mul(10);

/// What all passes of one leader share. It outlives each of them.
#[derive(Default)]
pub(super) struct SharedByPasses {
    /// What the store is reading for pieces, also for passes that have failed.
    pub piece_read_bytes: u64,
    pub interrupted: InterruptedPasses,
    pub throttle: WriteThrottle,
    pub catch_up: CatchUp,
}

/// Every block that an entry after a slot has changed on the leader.
pub(super) struct ChangedBlocks {
    pub after: Index,
    pub blocks: BlockSet,
}

pub(super) struct Pass {
    replica: ReplicaInfo,
    to: ReplicaId,
    id: u64,
    phase: Phase,
    checkpoint: Checkpoint,
    /// The last slot that the checkpoint shows, perhaps beyond a hole.
    last_applied: Index,
    /// Absent until it is read, and empty if there is no intent.
    intent: Option<Payload>,
    /// How much of it has gone ahead of the end.
    intent_sent_bytes: usize,
    /// What changed during the pass before.
    earlier: Option<ChangedBlocks>,
    is_first: bool,
    /// The slot through which the follower's blocks are current.
    since: Index,
    plan: LayerPlan,
    /// What the follower has changed after `since`, in all the layers that the pass has yet to begin.
    followers_changes: BlockSet,
    /// Whether the follower is asked which of those are in each layer. Otherwise all are sent in every layer.
    asks_by_layer: bool,
    /// The blocks of the present layer in which the follower holds something over inherited parts. That may be only
    /// zeroes from a leader that had holes there, so the inherited zeroes are first sent as zeroes.
    shadowed: BlockSet,
    /// Those for which that was not enough, so that it needs the inherited parts as data.
    shadowed_twice: BlockSet,
    /// What is left of the present layer.
    todo: BlockSet,
    /// About how much the later layers hold.
    later_bytes: u64,
    /// Those of `todo` in which the search for zeroes has found data.
    written: BlockSet,
    /// The blocks that have yet to be searched for zeroes.
    to_trim: BlockSet,
    /// Present once it is sending, or has resumed another.
    record: Option<SentRecord>,
    /// The most that a piece may span. It shrinks when the follower is short of room.
    piece_bytes: u64,
    /// Present while the follower has no room, or needs it for something else.
    pause: Option<Pause>,
    /// It does nothing before this, while the store reads its index.
    waits_until: Time,
    /// When the follower last answered.
    answered_at: Time,
    /// Whether the [`ResyncSlots`] counts it.
    is_active: bool,
    /// Whether it only awaits the answers to what it has sent, and then fails.
    is_draining: bool,
    window: SendWindow,
    pieces_in_flight: usize,
    bytes_in_flight: u64,
}

#[derive(Clone, Copy)]
struct Pause {
    /// Absent while a probe is unanswered.
    probe_at: Option<Time>,
    /// Whether room was still lacking when it was asked for again.
    is_lasting: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    Offered,
    /// It waits for the follower's changes in the present layer.
    Listing,
    Planning {
        offset: u64,
    },
    Sending,
    /// It sends nothing more, and ends without the remaining blocks.
    CuttingShort,
    CutShort,
    Ending,
    Done,
    Failed,
}

impl Pass {
    /// Makes a pass that will end with `checkpoint`. `earlier` and `window` are from the pass before.
    pub fn new(
        context: &mut NodeContext,
        replica: ReplicaInfo,
        to: ReplicaId,
        (checkpoint, last_applied): (Checkpoint, Index),
        earlier: Option<ChangedBlocks>,
        window: SendWindow,
    ) -> Self {
        let id = context.rng.random();
        let with_payload = checkpoint.chunk_state.intent.filter(|it| it.payload_bytes() > 0);
        if let Some(intent) = with_payload {
            let purpose = ReadPurpose::Intent { pass: id, entry: intent.entry };
            replica.read_entry(context, intent.entry, intent.range.len, purpose);
        }
        context.resync_slots.note_activity(false, true);
        Self {
            replica,
            to,
            id,
            phase: Phase::Offered,
            intent: with_payload.is_none().then_some(Payload::EMPTY),
            intent_sent_bytes: 0,
            plan: LayerPlan::new(&checkpoint, Index(0)),
            since: Index(0),
            followers_changes: BlockSet::default(),
            asks_by_layer: false,
            shadowed: BlockSet::default(),
            shadowed_twice: BlockSet::default(),
            later_bytes: 0,
            checkpoint,
            last_applied,
            earlier,
            is_first: true,
            answered_at: context.now,
            todo: BlockSet::default(),
            written: BlockSet::default(),
            to_trim: BlockSet::default(),
            record: None,
            piece_bytes: REPAIR_PIECE_BYTES,
            pause: None,
            waits_until: Time::default(),
            is_active: true,
            is_draining: false,
            window,
            pieces_in_flight: 0,
            bytes_in_flight: 0,
        }
    }

    /// Must be called before the pass is dropped. Returns what the next one can use.
    pub fn end(&mut self, slots: &mut ResyncSlots) -> (SendWindow, Option<SentRecord>) {
        self.set_active(slots, false);
        (std::mem::take(&mut self.window), self.record.take())
    }

    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn is_done(&self) -> bool {
        self.phase == Phase::Done
    }

    pub fn has_failed(&self) -> bool {
        self.phase == Phase::Failed || self.is_draining && !self.awaits_answers()
    }

    /// Sends nothing more, and fails once the pieces on their way are answered, so that the next pass need not repeat them.
    pub fn drain(&mut self) {
        if self.awaits_answers() { self.is_draining = true } else { self.fail() }
    }

    fn awaits_answers(&self) -> bool {
        self.phase == Phase::Sending && self.pieces_in_flight > 0 && self.pause.is_none()
    }

    pub fn fail(&mut self) {
        self.phase = Phase::Failed;
    }

    pub fn bytes_left(&self) -> u64 {
        self.todo.bytes() + self.later_bytes
    }

    pub fn note_trim(&mut self, range: Range) {
        self.to_trim.insert(range);
    }

    /// Sends all that may go now. No piece is read while the leader `is_repairing` its own blocks.
    pub fn advance(
        &mut self,
        turn: &mut Turn,
        group: &Group,
        shared: &mut SharedByPasses,
        is_repairing: bool,
    ) {
        let (now, chunk, to) = (turn.context.now, self.replica.chunk, self.to);
        // Blocks that only overwrite fit on a full node, so a pause may be a whole chunk away.
        let lacks_room =
            self.pause.is_some_and(|pause| pause.is_lasting) || turn.context.peers.table.is_full(to.node);
        if matches!(self.phase, Phase::Planning { .. } | Phase::Sending)
            && group.must_cut_resync_short(to, lacks_room, &turn.links(chunk))
        {
            tracing::info!(%chunk, %to, "cutting a resync short, since the chunk cannot wait for it");
            (self.phase, self.pause) = (Phase::CuttingShort, None);
        }
        if now < self.waits_until || self.is_draining {
            return;
        }
        if let Phase::Planning { offset } = self.phase {
            let (store, since) = (&mut turn.context.store, self.plan.since());
            match source::find_changed(store, &self.replica, self.plan.layer(), since, offset, &mut self.todo)
            {
                Err(IndexNotCached) => return self.wait_for_index(now),
                Ok(Some(offset)) => self.phase = Phase::Planning { offset },
                Ok(None) => self.start_sending(turn.context, &mut shared.throttle),
            }
            self.report_search(turn, group, Vec::new());
        }
        if self.may_trim() {
            self.send_trims(turn, group);
        }
        let has_more = self.phase == Phase::Sending && self.todo.bytes() > 0;
        if has_more && self.pause.is_none() && group.resync_must_only_trim(to) {
            self.pause(&mut turn.context.resync_slots, now + PROBE_AFTER, false);
        }
        if let Some(pause) = self.pause
            && self.probe_at().is_some_and(|due| due <= now)
        {
            self.start_probe(turn.context, group, pause);
        }
        while self.next_piece_at(turn.context, shared, is_repairing).is_some_and(|due| due <= now) {
            self.start_piece(turn, group, shared);
        }
        if self.pieces_in_flight == 0 && self.pause.is_none() {
            while self.phase == Phase::Sending && self.todo.bytes() == 0 && !self.plan.is_at_top() {
                self.plan.advance();
                self.begin_layer(turn.context, &mut shared.throttle);
            }
            if self.phase == Phase::Listing {
                self.ask_for_changes(turn);
            }
        }
        self.send_intent(turn);
        if self.pieces_in_flight == 0 && self.pause.is_none() {
            self.send_end(turn, group);
        }
    }

    /// When it next has something to do, given when it is taken to have stalled.
    pub fn deadline(
        &self,
        context: &NodeContext,
        shared: &SharedByPasses,
        is_repairing: bool,
        stalls_at: Time,
    ) -> Time {
        if self.is_draining {
            if self.has_failed() { context.now } else { stalls_at }
        } else if context.now < self.waits_until {
            self.waits_until
        } else if matches!(self.phase, Phase::Planning { .. } | Phase::Failed)
            || self.phase == Phase::Listing && self.pieces_in_flight == 0
            || self.may_trim()
        {
            context.now
        } else {
            let next = self.next_piece_at(context, shared, is_repairing).or(self.probe_at());
            next.map_or(stalls_at, |next| next.min(stalls_at))
        }
    }

    fn begin_layer(&mut self, context: &NodeContext, throttle: &mut WriteThrottle) {
        (self.todo, self.shadowed, self.shadowed_twice) = Default::default();
        if self.asks_by_layer && self.followers_changes.bytes() > 0 {
            self.phase = Phase::Listing;
        } else {
            self.todo = self.followers_changes.clone();
            self.start_planning(context, throttle);
        }
    }

    fn ask_for_changes(&mut self, turn: &mut Turn) {
        let (since, layer, is_top) = (self.since, self.plan.layer(), self.plan.is_at_top());
        self.pieces_in_flight += 1;
        self.send(turn, ResyncMessage::ListChanges { since, layer, is_top }, &Payload::EMPTY);
    }

    fn on_changes(&mut self, context: &NodeContext, throttle: &mut WriteThrottle, changed: &[Range]) {
        let mut blocks = BlockSet::default();
        changed.iter().for_each(|&range| blocks.insert(range));
        // The layer may have taken in a deleted one, which was sent before the pass was resumed.
        blocks.intersect(&self.followers_changes);
        self.todo.insert_all(&blocks);
        self.note_answered(0);
        self.start_planning(context, throttle);
    }

    /// Adds the leader's changes to the follower's.
    fn start_planning(&mut self, context: &NodeContext, throttle: &mut WriteThrottle) {
        self.phase = Phase::Planning { offset: 0 };
        if let Some(known) = self.plan.take_known() {
            self.todo.insert_all(&known);
            self.start_sending(context, throttle);
        }
    }

    fn start_sending(&mut self, context: &NodeContext, throttle: &mut WriteThrottle) {
        assert!(matches!(self.phase, Phase::Offered | Phase::Planning { .. }), "a layer is planned once");
        let (layer, is_top) = (self.plan.layer(), self.plan.is_at_top());
        // Only the top layer competes with the chunk's writes.
        if is_top {
            let is_resumed = self.record.as_ref().is_some_and(|record| record.is_top);
            throttle.note_pass(context.now, self.to, self.todo.bytes(), is_resumed);
        }
        let acknowledged =
            self.record.as_ref().map_or(ResumePoint { pass: self.id, pieces: 0 }, |it| it.acknowledged);
        let since = self.record.as_ref().map_or(self.since, |record| record.since);
        let (to, left, is_first) = (self.to, self.todo.clone(), self.is_first);
        self.record = Some(SentRecord { acknowledged, to, since, layer, is_top, left, is_first });
        self.later_bytes = if is_top { 0 } else { source::bytes_above(&context.store, &self.replica, layer) };
        self.to_trim.insert_all(&self.todo);
        self.phase = Phase::Sending;
    }

    fn may_trim(&self) -> bool {
        self.phase == Phase::Sending && self.to_trim.bytes() > 0 && self.has_window()
    }

    /// Sends the ranges of zeroes among the first blocks that have yet to be searched.
    fn send_trims(&mut self, turn: &mut Turn, group: &Group) {
        let (store, layer, mut trims) = (&mut turn.context.store, self.plan.layer(), Vec::new());
        let unsearched_bytes = self.to_trim.bytes();
        if source::find_zeroes(store, &self.replica, layer, &mut self.to_trim, &mut self.written, &mut trims)
            .is_err()
        {
            self.wait_for_index(turn.context.now);
        }
        if !trims.is_empty() || self.to_trim.bytes() < unsearched_bytes {
            self.report_search(turn, group, trims);
        }
    }

    /// A search of the index has got further, and has found these zeroes. Both sides give up a pass that is silent, so a
    /// long search reports even if it finds none.
    fn report_search(&mut self, turn: &mut Turn, group: &Group, trims: Vec<(Range, Index)>) {
        let layer = self.plan.layer();
        if !trims.is_empty() || self.pieces_in_flight == 0 && turn.context.now - self.answered_at >= OVERDUE {
            self.pieces_in_flight += 1;
            self.send_blocks(turn, group, ResyncMessage::Trim(layer, trims), &Payload::EMPTY);
        }
    }

    fn next_piece_at(
        &self,
        context: &NodeContext,
        shared: &SharedByPasses,
        is_repairing: bool,
    ) -> Option<Time> {
        let slots = &context.resync_slots;
        let may_send = self.phase == Phase::Sending
            && self.todo.bytes() > 0
            && self.to_trim.bytes() == 0
            && self.pause.is_none()
            && self.has_window()
            && shared.piece_read_bytes
                < context.scheduler.resync_queue_bytes() / slots.active_passes().max(1) as u64
            && !is_repairing;
        may_send
            .then(|| shared.catch_up.due(&context.scheduler.background, self.to.node).max(self.waits_until))
    }

    fn start_piece(&mut self, turn: &mut Turn, group: &Group, shared: &mut SharedByPasses) {
        let context = &mut *turn.context;
        // Neither disk must take so long over a piece that it counts as stalled. The store reads whole extents.
        let bytes = self
            .window
            .piece_bytes()
            .min(context.scheduler.background.piece_bytes())
            .min(context.scheduler.resync_queue_bytes() / 4);
        let most_bytes = self.piece_bytes.min((bytes / EXTENT_BYTES).max(1) * EXTENT_BYTES);
        let mut describe = |bytes| {
            source::describe_first(
                &mut context.store,
                &self.replica,
                self.plan.layer(),
                &mut self.todo,
                bytes,
            )
        };
        let Ok(mut piece) = describe(most_bytes) else { return self.wait_for_index(context.now) };
        let is_zeroes = |piece: &Piece| piece.written.is_empty() && piece.inherited.is_empty();
        if is_zeroes(&piece) {
            // A large trim goes in few pieces.
            piece = describe(MIN_CHUNK_BYTES).ok().filter(is_zeroes).unwrap_or(piece);
        }
        let piece = self.with_shadowed_as_data(piece);
        assert!(piece.range.len > 0, "a pass sends only blocks of its chunk");
        self.todo.remove(piece.range);
        self.written.remove(piece.range);
        self.pieces_in_flight += 1;
        if piece.written.is_empty() && (piece.inherited.is_empty() || !self.shadowed.overlaps(piece.range)) {
            self.window.note_sent(context.now);
            return self.send_blocks(turn, group, ResyncMessage::Piece(piece), &Payload::EMPTY);
        }
        self.bytes_in_flight += piece.written_bytes();
        shared.piece_read_bytes += piece.range.len;
        shared.catch_up.pay(
            &mut context.scheduler.background,
            self.to.node,
            piece.written_bytes(),
            context.now,
        );
        self.replica.read_blocks(
            context,
            piece.layer,
            piece.range,
            ReadPurpose::Piece { pass: self.id, piece },
        );
    }

    fn with_shadowed_as_data(&self, piece: Piece) -> Piece {
        match self.shadowed_twice.overlaps(piece.range) {
            true => Piece { written: piece.data(), inherited: Vec::new(), ..piece },
            false => piece,
        }
    }

    /// Without `bytes` the piece was damaged, and is sent after it has been repaired.
    pub fn on_piece_read(&mut self, turn: &mut Turn, group: &Group, piece: Piece, bytes: Option<Bytes>) {
        let counted_bytes = piece.written_bytes();
        let Some(bytes) = bytes.filter(|_| !self.is_draining) else {
            self.note_answered(counted_bytes);
            return self.put_back(piece.range);
        };
        self.window.note_sent(turn.context.now);
        let piece = self.refine(turn, group, piece, &bytes);
        self.bytes_in_flight = (self.bytes_in_flight + piece.written_bytes()).saturating_sub(counted_bytes);
        let payload = source::pack(&piece, &bytes);
        turn.context.meters.counters.copy_bytes += payload.len() as u64;
        self.send_blocks(turn, group, ResyncMessage::Piece(piece), &payload);
    }

    /// Describes a piece by its bytes. The store may keep zeroes where the follower has nothing, or many
    /// short extents in one block, and either would take room on the follower for no reason.
    fn refine(&self, turn: &mut Turn, group: &Group, piece: Piece, bytes: &Bytes) -> Piece {
        let unstored_bytes = self.written.bytes() + self.bytes_in_flight + self.later_bytes;
        let may_use_headroom =
            group.resync_may_use_headroom(self.to, unstored_bytes, &mut turn.links(self.replica.chunk));
        let own = piece.range.gaps(&piece.inherited);
        let written = own.flat_map(|part| nonzero_parts(part, &slice_of(bytes, piece.range, part))).collect();
        let mut inherited = piece.inherited;
        if self.shadowed.overlaps(piece.range) {
            let without_zeroes = |&part| nonzero_parts_by_block(part, &slice_of(bytes, piece.range, part));
            inherited = inherited.iter().flat_map(without_zeroes).collect();
        }
        Piece { written, inherited, may_use_headroom, is_catching_up: !self.is_first, ..piece }
    }

    /// When to probe. Only one thing is then unanswered, so the answer needs no name.
    fn probe_at(&self) -> Option<Time> {
        self.pause?.probe_at.filter(|_| self.pieces_in_flight == 0)
    }

    /// Asks whether the next piece would fit, as it is now: it may have been trimmed meanwhile.
    fn start_probe(&mut self, context: &mut NodeContext, group: &Group, pause: Pause) {
        if self.todo.bytes() == 0 {
            // Only the intent is left, and the end asks about that. A later checkpoint may do without it.
            self.pause = None;
            if self.checkpoint.chunk_state.intent != group.chunk_state().intent {
                self.fail();
            }
            return;
        }
        let Ok(piece) = source::describe_first(
            &mut context.store,
            &self.replica,
            self.plan.layer(),
            &mut self.todo,
            self.piece_bytes,
        ) else {
            return self.wait_for_index(context.now);
        };
        let piece = self.with_shadowed_as_data(piece);
        (self.pause, self.pieces_in_flight) = (Some(Pause { probe_at: None, ..pause }), 1);
        self.replica.read_blocks(
            context,
            piece.layer,
            piece.range,
            ReadPurpose::Probe { pass: self.id, piece },
        );
    }

    pub fn on_probe_read(&mut self, turn: &mut Turn, group: &Group, piece: Piece, bytes: Option<Bytes>) {
        // Equal bytes would not excuse a follower from a write that it has missed, since it needs that write's stamp.
        let has_every_write = self.since >= group.chunk_state().last_write;
        let hash = bytes.as_ref().filter(|_| has_every_write).map(|bytes| blake3::hash(bytes).into());
        // Damage leaves the store's description, which asks for at least as much room.
        let piece = match bytes {
            Some(bytes) => self.refine(turn, group, piece, &bytes),
            None => piece,
        };
        self.send(turn, ResyncMessage::Probe(piece, hash), &Payload::EMPTY);
    }

    pub fn on_intent_read(&mut self, bytes: Option<Bytes>) {
        match bytes {
            Some(bytes) => self.intent = Some(Payload::new(bytes)),
            None => self.fail(),
        }
    }

    /// Sends all but the last part of the intent, once the follower has every block.
    fn send_intent(&mut self, turn: &mut Turn) {
        let is_stored = |record: &SentRecord| record.is_top && record.left.bytes() == 0;
        if self.phase != Phase::Sending || !self.record.as_ref().is_some_and(is_stored) {
            return;
        }
        let part_bytes = self.window.piece_bytes() as usize;
        while let Some(intent) = &self.intent
            && intent.len() - self.intent_sent_bytes > part_bytes
            && self.has_window()
        {
            let offset = self.intent_sent_bytes;
            let part = Payload::new(intent.bytes().slice(offset..offset + part_bytes));
            self.intent_sent_bytes += part_bytes;
            self.pieces_in_flight += 1;
            self.bytes_in_flight += part_bytes as u64;
            self.window.note_sent(turn.context.now);
            self.send(turn, ResyncMessage::IntentPart(offset as u64), &part);
        }
    }

    /// Sends the checkpoint, if that is all that is left. Nothing may be unanswered.
    fn send_end(&mut self, turn: &mut Turn, group: &Group) {
        let checkpoint = || Box::new(self.checkpoint.clone());
        match (self.phase, &self.intent) {
            (Phase::Sending, Some(intent)) if self.todo.bytes() == 0 => {
                let last_part = Payload::new(intent.bytes().slice(self.intent_sent_bytes..));
                self.send(turn, ResyncMessage::End(checkpoint()), &last_part);
                self.phase = Phase::Ending;
            }
            (Phase::CuttingShort, _) => {
                let message = ResyncMessage::CutShort(
                    checkpoint(),
                    self.last_applied,
                    group.held_twice_through(self.to),
                );
                self.send(turn, message, &Payload::EMPTY);
                self.phase = Phase::CutShort;
            }
            _ => {}
        }
    }

    /// Whether its pieces are still [too short](SendWindow::is_opening) to show progress.
    pub fn is_opening(&self, now: Time) -> bool {
        self.window.is_opening(now)
    }

    pub fn on_reply(
        &mut self,
        context: &mut NodeContext,
        shared: &mut SharedByPasses,
        reply: &ResyncMessage,
    ) {
        let (now, chunk_bytes) = (context.now, self.replica.chunk_bytes);
        self.answered_at = now;
        if let ResyncMessage::Got(range, ..)
        | ResyncMessage::NoRoom(range, _)
        | ResyncMessage::Shadowed(range, _) = reply
            && range.len > 0
        {
            self.window.note_answer(now, range.len);
        }
        let is_list = |ranges: &[Range]| {
            ranges.iter().all(|range| range.is_sectors_within(chunk_bytes))
                && ranges.is_sorted_by(|a, b| a.end() <= b.offset)
        };
        match (reply, self.phase) {
            (ResyncMessage::Ready { since, changed, applied, overwritten }, Phase::Offered)
                if is_list(changed) =>
            {
                changed.iter().for_each(|&range| self.followers_changes.insert(range));
                self.on_ready(context, shared, *since, *applied, overwritten.as_deref())
            }
            (ResyncMessage::Changes(changed), Phase::Listing) if is_list(changed) => {
                self.on_changes(context, &mut shared.throttle, changed)
            }
            (&ResyncMessage::Shadowed(range, bytes), Phase::Sending)
                if range.is_sectors_within(chunk_bytes) =>
            {
                self.note_answered(bytes);
                self.put_back(range);
                if self.shadowed.overlaps(range) {
                    self.shadowed_twice.insert(range);
                }
                self.shadowed.insert(range);
            }
            (&ResyncMessage::Got(range, bytes, pieces), Phase::Sending) => {
                if let Some(record) =
                    self.record.as_mut().filter(|_| range.len > 0 && range.is_sectors_within(chunk_bytes))
                {
                    record.acknowledged = ResumePoint { pass: self.id, pieces };
                    record.left.remove(range);
                }
                self.note_answered(bytes);
                shared.throttle.note_piece(now, self.to, range);
                if bytes > 0 {
                    self.piece_bytes = (self.piece_bytes + EXTENT_BYTES).min(REPAIR_PIECE_BYTES);
                }
                if self.pause.take_if(|pause| pause.probe_at.is_none()).is_some() {
                    if range.len > 0 && range.is_sectors_within(chunk_bytes) {
                        // The follower has these bytes already, and may have the next.
                        self.todo.remove(range);
                        self.written.remove(range);
                        self.piece_bytes = (2 * self.piece_bytes).min(REPAIR_PIECE_BYTES);
                        self.pause(&mut context.resync_slots, now, false);
                    } else if context.resync_slots.has_vacancy() {
                        self.set_active(&mut context.resync_slots, true);
                    } else {
                        self.pause(&mut context.resync_slots, now + PROBE_AFTER, false);
                    }
                }
            }
            (ResyncMessage::Got(..), Phase::Planning { .. }) => self.note_answered(0),
            (&ResyncMessage::GotIntentPart(bytes), Phase::Sending | Phase::CuttingShort) => {
                self.window.note_answer(now, bytes);
                self.note_answered(bytes);
            }
            (&ResyncMessage::NoRoom(range, bytes), Phase::Sending | Phase::Ending)
                if range.end() <= chunk_bytes =>
            {
                self.note_answered(bytes);
                self.put_back(range);
                (self.phase, self.piece_bytes) = (Phase::Sending, BLOCK_BYTES);
                // The pieces before it may free room as soon as they are durable.
                let is_lasting = range.len == 0;
                let wait = if is_lasting { PROBE_AFTER } else { FIRST_PROBE_AFTER };
                self.pause(&mut context.resync_slots, now + wait, is_lasting);
            }
            (
                &ResyncMessage::Got(_, bytes, _)
                | &ResyncMessage::NoRoom(_, bytes)
                | &ResyncMessage::Shadowed(_, bytes),
                Phase::CuttingShort,
            ) => self.note_answered(bytes),
            (ResyncMessage::Done, Phase::Ending | Phase::CutShort) => self.phase = Phase::Done,
            (_, Phase::Failed) => {}
            _ => {
                let (chunk, from) = (self.replica.chunk, self.to);
                tracing::info!(%chunk, %from, "a follower gave up a resync, or no longer needs it");
                self.fail();
            }
        }
    }

    /// The follower has applied everything through `since`, and says so. This decides which blocks it is sent.
    fn on_ready(
        &mut self,
        context: &NodeContext,
        shared: &mut SharedByPasses,
        since: Index,
        applied: Index,
        overwritten: Option<&[Range]>,
    ) {
        (self.since, self.plan) = (since, LayerPlan::new(&self.checkpoint, since));
        if planted!(context.config.group, ResyncIgnoresLayers) {
            self.plan.skip_to(self.checkpoint.index.next());
        }
        self.asks_by_layer = !self.plan.is_at_top();
        let earlier = self.earlier.take().filter(|earlier| earlier.after <= since);
        self.record = shared.interrupted.resume(self.to, since, overwritten, self.replica.chunk_bytes);
        if let Some(record) = &self.record {
            self.is_first = record.is_first;
            self.plan.skip_to(record.layer);
            if record.is_top {
                // The record has what is left of the follower's changes. It may have become several layers since.
                self.followers_changes = BlockSet::default();
                self.plan.set_known(record.left.clone());
            } else if self.plan.layer() == record.layer {
                self.todo = record.left.clone();
                return self.start_sending(context, &mut shared.throttle);
            } else {
                // Its layer has been deleted. On both sides it is now part of the next.
                let left = record.left.clone();
                self.plan.search_after(record.layer);
                self.begin_layer(context, &mut shared.throttle);
                return self.todo.insert_all(&left);
            }
        } else if overwritten.is_some() {
            // The follower has listed only the changes that a resumed pass needs. The next one offers no resumption.
            return self.fail();
        } else if let Some(earlier) = earlier {
            // The last pass left only this leader's blocks there.
            if applied <= since {
                self.followers_changes = BlockSet::default();
            }
            self.plan.set_known(earlier.blocks);
            self.is_first = false;
        }
        self.begin_layer(context, &mut shared.throttle);
    }

    fn send(&self, turn: &mut Turn, message: ResyncMessage, payload: &Payload) {
        self.replica.send(turn, self.to, Channel::Repair, GroupMessage::Resync(self.id, message), payload);
    }

    /// Says with them which slots the leader's blocks show, if it knows.
    fn send_blocks(&self, turn: &mut Turn, group: &Group, message: ResyncMessage, payload: &Payload) {
        // A follower must hear that they reach beyond the leader's own entries, however unsure it is of the rest.
        let last = Some(group.provenance().last.index).filter(|&last| last > group.applied().last());
        let at_most = || last.filter(|_| turn.context.store.level() >= Level::THIRD).map(IndexSet::through);
        let Some(shown) = group.shown_slots().or_else(at_most) else {
            return self.send(turn, message, payload);
        };
        let message = GroupMessage::ResyncShowing(self.id, message, shown);
        self.replica.send(turn, self.to, Channel::Repair, message, payload);
    }

    fn has_window(&self) -> bool {
        self.pieces_in_flight < COPY_WINDOW_PIECES && self.bytes_in_flight < self.window.bytes()
    }

    /// The amounts come from the follower, so they may be wrong.
    fn note_answered(&mut self, bytes: u64) {
        self.pieces_in_flight = self.pieces_in_flight.saturating_sub(1);
        self.bytes_in_flight = self.bytes_in_flight.saturating_sub(bytes);
    }

    /// Has a piece with data sent again.
    fn put_back(&mut self, range: Range) {
        self.todo.insert(range);
        self.written.insert(range);
    }

    fn pause(&mut self, slots: &mut ResyncSlots, probe_at: Time, is_lasting: bool) {
        self.set_active(slots, false);
        self.pause = Some(Pause { probe_at: Some(probe_at), is_lasting });
    }

    fn set_active(&mut self, slots: &mut ResyncSlots, is_active: bool) {
        slots.note_activity(std::mem::replace(&mut self.is_active, is_active), is_active);
    }

    fn wait_for_index(&mut self, now: Time) {
        self.waits_until = now + TICK;
    }

    pub fn is_active(&self) -> bool {
        self.is_active
    }

    /// `changed` is what the next pass would send.
    pub fn check_invariants(&self, changed: &ChangedBlocks) {
        assert_eq!(changed.after, self.checkpoint.index, "the next pass starts where this one ends");
        assert!(self.pause.is_none() || !self.is_active, "a paused pass keeps its place");
        assert!((BLOCK_BYTES..=REPAIR_PIECE_BYTES).contains(&self.piece_bytes));
        match self.phase {
            Phase::Offered | Phase::Listing | Phase::Planning { .. } => {
                // One question, or one empty report of the search, may be on its way.
                assert!(
                    self.pieces_in_flight <= 1 && self.bytes_in_flight == 0,
                    "a layer follows all pieces of the last"
                )
            }
            Phase::Sending => assert!(self.record.is_some(), "a pass sends without a record to resume from"),
            Phase::Ending | Phase::CutShort => {
                assert_eq!(self.pieces_in_flight, 0, "the end follows all pieces")
            }
            Phase::CuttingShort | Phase::Done | Phase::Failed => {}
        }
    }
}
