//! The leader's side of resync: one sequence of passes for each follower that needs it.
//!
//! A pass fails when messages may have been lost. The next one then [goes on](super::resume) where it was.

use bytes::Bytes;
use parvol_consensus::Group;
use parvol_types::request::Op;
use parvol_types::timing::{HANG_UP, POLL, SILENCE};
use parvol_types::{Index, NodeId, Range, ReplicaId, Time};
use parvol_wire::Payload;

use super::pass::{ChangedBlocks, Pass, SharedByPasses};
use super::throttle::{WriteThrottle, cost_bytes};
use super::window::SendWindow;
use super::{CatchUp, STALLED_AFTER};
use crate::blocks::BlockSet;
use crate::context::{NodeContext, Turn};
use crate::peers::Channel;
use crate::replica::ReplicaInfo;
use crate::schedule::{ReadPurpose, Scheduler};
use crate::{GroupMessage, Piece, ResyncMessage};

pub(crate) struct ResyncSender {
    replica: ReplicaInfo,
    resyncs: Vec<Resync>,
    shared: SharedByPasses,
}

/// The resync of one follower.
struct Resync {
    to: ReplicaId,
    stage: Stage,
    /// When the stage ends, if nothing else ends it.
    due: Time,
    /// What has changed since the checkpoint of the last pass, unless that pass failed.
    changed: Option<ChangedBlocks>,
    /// That of the last pass, if it ended well.
    window: SendWindow,
    progressing_until: Time,
}

enum Stage {
    Queued,
    Passing(Box<Pass>),
    /// The group is told after a rest, so that it does not ask again at once.
    Failed,
    /// The group has been told, and may yet ask for another pass.
    Finished,
}

impl ResyncSender {
    pub fn new(replica: ReplicaInfo) -> Self {
        Self { replica, resyncs: Vec::new(), shared: SharedByPasses::default() }
    }

    /// Queues a pass, unless the follower has one.
    pub fn start(&mut self, to: ReplicaId, now: Time) {
        match self.resyncs.iter_mut().find(|resync| resync.to == to) {
            Some(resync) if resync.is_finished() => (resync.stage, resync.due) = (Stage::Queued, now),
            Some(_) => {}
            None => self.resyncs.push(Resync {
                to,
                stage: Stage::Queued,
                due: now,
                changed: None,
                window: SendWindow::default(),
                progressing_until: Time::default(),
            }),
        }
    }

    /// Drops every resync without telling the group. It must be called before the sender is dropped.
    pub fn stop(&mut self, context: &mut NodeContext) {
        (self.shared.interrupted, self.shared.throttle, self.shared.catch_up) = Default::default();
        for pass in std::mem::take(&mut self.resyncs).iter_mut().filter_map(Resync::pass) {
            pass.end(&mut context.resync_slots);
        }
    }

    /// The replica no longer leads. It may be elected again at once, as after a vouch, and then resumes its passes.
    pub fn on_deposed(&mut self, context: &mut NodeContext, group: &Group) {
        (self.shared.throttle, self.shared.catch_up) = Default::default();
        for mut resync in std::mem::take(&mut self.resyncs) {
            resync.interrupt(context, group, &mut self.shared);
        }
    }

    /// Another replica leads, whose resyncs make these records useless.
    pub fn forget_interrupted(&mut self) {
        self.shared.interrupted = Default::default();
    }

    /// Returns whether the group was told that a pass has ended. No piece is read while the leader `is_repairing`
    /// its own blocks.
    pub fn advance(&mut self, turn: &mut Turn, group: &mut Group, is_repairing: bool) -> bool {
        let Self { replica, resyncs, shared } = self;
        let (now, chunk, mut is_told) = (turn.context.now, replica.chunk, false);
        resyncs.retain_mut(|resync| {
            let (to, is_due) = (resync.to, resync.due <= now);
            match &mut resync.stage {
                Stage::Queued if !turn.context.is_up_for(chunk, to.node) => resync.fail(now),
                Stage::Queued
                    if turn.context.resync_slots.has_vacancy()
                        || resync.changed.is_some()
                        || group.waits_for_resync(to, &turn.links(chunk)) =>
                {
                    resync.begin_pass(turn, replica, group, shared)
                }
                Stage::Queued => resync.due = now + POLL,
                Stage::Passing(pass) if pass.is_done() => {
                    (resync.window, _) = pass.end(&mut turn.context.resync_slots);
                    turn.context.meters.counters.copies += 1;
                    shared.catch_up.begin(to, group);
                    (resync.stage, resync.due, is_told) = (Stage::Finished, now + STALLED_AFTER, true);
                    group.handle_resync_ended(to);
                }
                Stage::Passing(pass) if pass.has_failed() || is_due => {
                    tracing::info!(%chunk, %to, "a resync failed, and will start again");
                    turn.context.peers.table.check_path(to.node, now);
                    // It may have a dead connection, whichever side gave up first, unless it waited for this node's disk.
                    let was_silent =
                        resync.due - now <= STALLED_AFTER - HANG_UP && shared.piece_read_bytes == 0;
                    if was_silent && !turn.context.peers.table.health(to.node).is_busy() {
                        turn.context.peers.reconnect(turn.net, now, to.node);
                    }
                    resync.interrupt(turn.context, group, shared);
                    resync.fail(now + SILENCE);
                }
                Stage::Passing(pass) => pass.advance(turn, group, shared, is_repairing),
                Stage::Failed if is_due => {
                    is_told = true;
                    group.handle_resync_ended(to);
                    return false;
                }
                Stage::Failed | Stage::Finished => return !is_due,
            }
            true
        });
        is_told
    }

    pub fn deadline(&self, context: &NodeContext, is_repairing: bool) -> Option<Time> {
        let due = |resync: &Resync| match &resync.stage {
            Stage::Passing(pass) => pass.deadline(context, &self.shared, is_repairing, resync.due),
            _ => resync.due,
        };
        self.resyncs.iter().map(due).min()
    }

    /// What the chunk's writes must pass before they are given to the group.
    pub fn throttle(&mut self) -> &mut WriteThrottle {
        &mut self.shared.throttle
    }

    pub fn catch_up(&mut self) -> &mut CatchUp {
        &mut self.shared.catch_up
    }

    /// A well-formed command has got a slot.
    pub fn note_admitted(&mut self, now: Time, index: Index, op: Op, payload: &Payload) {
        self.shared.catch_up.note_write(cost_bytes(op));
        self.shared.throttle.note_admitted(now, index, op, payload);
    }

    /// Counts what followers have stored from the log. The parked writes must be tried next, in their order.
    pub fn advance_throttle(&mut self, context: &NodeContext, group: &mut Group) {
        let is_resyncing = |to| self.resyncs.iter().any(|resync| resync.to == to && !resync.is_finished());
        self.shared.throttle.advance(&context.peers, group, is_resyncing, context.now);
        self.shared.catch_up.update(group, |to| self.shared.throttle.is_behind(to));
    }

    /// The blocks of a range have changed, so the next pass must send them.
    pub fn note_change(&mut self, range: Range) {
        for changed in self.resyncs.iter_mut().filter_map(|resync| resync.changed.as_mut()) {
            changed.blocks.insert(range);
        }
    }

    /// An entry or a block repair has changed this replica's blocks, so a pass that is resumed must send them.
    pub fn note_own_change(&mut self, range: Range) {
        self.shared.interrupted.note_change(self.replica.clip(range));
    }

    /// A range has been zeroed, which the passes under way tell their followers first.
    pub fn note_trim(&mut self, range: Range) {
        self.resyncs.iter_mut().filter_map(Resync::pass).for_each(|pass| pass.note_trim(range));
    }

    /// The passes under way may name its layer. The next ones tell their followers, which may be waiting for that room.
    pub fn on_snapshot_deleted(&mut self) {
        self.resyncs.iter_mut().filter_map(Resync::pass).for_each(Pass::drain);
    }

    /// Messages to or from a node may have been lost.
    pub fn on_peer_changed(&mut self, node: NodeId) {
        let affected = self.resyncs.iter_mut().filter(|resync| resync.to.node == node);
        affected.filter_map(Resync::pass).for_each(Pass::fail);
    }

    pub fn on_reply(&mut self, context: &mut NodeContext, from: ReplicaId, id: u64, reply: &ResyncMessage) {
        let is_opening = self.pass(id).is_some_and(|pass| pass.is_opening(context.now));
        let Some(resync) = self.resyncs.iter_mut().find(|resync| resync.to == from) else { return };
        // An answer to a pass that has since failed shows progress too.
        if matches!(reply, ResyncMessage::NoRoom(..))
            || matches!(reply, ResyncMessage::Got(_, 1.., _) | ResyncMessage::GotIntentPart(_)) && !is_opening
        {
            resync.progressing_until = context.now + STALLED_AFTER;
            context.resync_slots.note_progress(resync.progressing_until);
        }
        let Stage::Passing(pass) = &mut resync.stage else { return };
        if pass.id() != id || *reply != ResyncMessage::Refused {
            resync.due = context.now + STALLED_AFTER;
        }
        if pass.id() == id {
            pass.on_reply(context, &mut self.shared, reply);
        }
    }

    pub fn on_piece_read(
        &mut self,
        turn: &mut Turn,
        group: &Group,
        id: u64,
        piece: Piece,
        bytes: Option<Bytes>,
    ) {
        self.shared.piece_read_bytes -= piece.range.len;
        if let Some(pass) = self.pass(id) {
            pass.on_piece_read(turn, group, piece, bytes);
        }
    }

    pub fn on_probe_read(
        &mut self,
        turn: &mut Turn,
        group: &Group,
        id: u64,
        piece: Piece,
        bytes: Option<Bytes>,
    ) {
        if let Some(pass) = self.pass(id) {
            pass.on_probe_read(turn, group, piece, bytes);
        }
    }

    pub fn on_intent_read(&mut self, id: u64, bytes: Option<Bytes>) {
        if let Some(pass) = self.pass(id) {
            pass.on_intent_read(bytes);
        }
    }

    fn pass(&mut self, id: u64) -> Option<&mut Pass> {
        self.resyncs.iter_mut().filter_map(Resync::pass).find(|pass| pass.id() == id)
    }

    pub fn is_active(&self) -> bool {
        !self.resyncs.is_empty()
    }

    /// The followers that are being resynced, or have just been.
    pub fn followers(&self) -> impl Iterator<Item = ReplicaId> {
        self.resyncs.iter().map(|resync| resync.to)
    }

    /// Whether a follower's resync makes progress, waits for room, or is queued behind others that do.
    pub fn is_catching_up(&self, context: &NodeContext, follower: ReplicaId) -> bool {
        self.resyncs.iter().filter(|resync| resync.to == follower).any(|resync| {
            let is_queued = matches!(resync.stage, Stage::Queued);
            context.now
                < if is_queued { context.resync_slots.progressing_until() } else { resync.progressing_until }
        })
    }

    /// Whether a follower is catching up, and fast enough to get there under the present load.
    pub fn is_converging(&self, context: &NodeContext, follower: ReplicaId) -> bool {
        self.is_catching_up(context, follower) && !self.shared.throttle.is_outrun(follower)
    }

    /// What the passes under way have yet to send.
    pub fn bytes_left(&self) -> u64 {
        self.passes().map(Pass::bytes_left).sum()
    }

    fn passes(&self) -> impl Iterator<Item = &Pass> {
        self.resyncs.iter().filter_map(|resync| match &resync.stage {
            Stage::Passing(pass) => Some(&**pass),
            _ => None,
        })
    }

    pub fn active_passes(&self) -> usize {
        self.passes().filter(|pass| pass.is_active()).count()
    }

    pub fn check_invariants(&self, scheduler: &Scheduler) {
        let ReplicaInfo { id, chunk, .. } = self.replica;
        let piece_read_bytes = scheduler.read_bytes(|read| {
            matches!(read.purpose, ReadPurpose::Piece { .. }) && (read.chunk, read.replica) == (chunk, id)
        });
        assert_eq!(
            self.shared.piece_read_bytes, piece_read_bytes,
            "{chunk}: the bytes being read for pieces"
        );
        for resync in &self.resyncs {
            assert_eq!(
                self.followers().filter(|&to| to == resync.to).count(),
                1,
                "{chunk}: resyncs of one follower"
            );
            if let Stage::Passing(pass) = &resync.stage {
                pass.check_invariants(resync.changed.as_ref().expect("changes are recorded during a pass"));
            }
        }
    }
}

impl Resync {
    fn is_finished(&self) -> bool {
        matches!(self.stage, Stage::Finished)
    }

    fn pass(&mut self) -> Option<&mut Pass> {
        match &mut self.stage {
            Stage::Passing(pass) => Some(pass),
            _ => None,
        }
    }

    /// Ends its pass, if it has one, and keeps what a later one needs to resume.
    fn interrupt(&mut self, context: &mut NodeContext, group: &Group, shared: &mut SharedByPasses) {
        let record = self.pass().and_then(|pass| pass.end(&mut context.resync_slots).1);
        if let (Some(record), Some(changed)) = (record, &self.changed) {
            shared.interrupted.keep(group, record, &changed.blocks);
        }
    }

    fn fail(&mut self, tell_group_at: Time) {
        (self.stage, self.due, self.changed) = (Stage::Failed, tell_group_at, None);
    }

    fn begin_pass(
        &mut self,
        turn: &mut Turn,
        replica: &ReplicaInfo,
        group: &Group,
        shared: &mut SharedByPasses,
    ) {
        let checkpoint = group.checkpoint();
        let (through, snapshots) = (checkpoint.index, checkpoint.chunk_state.snapshots.slots().collect());
        shared.throttle.note_checkpoint(self.to, through, group, &turn.links(replica.chunk));

        // Entries that were applied past a hole are after the checkpoint too.
        let mut blocks = BlockSet::default();
        group.applied_past_prefix().for_each(|range| blocks.insert(range));
        let earlier = self.changed.replace(ChangedBlocks { after: through, blocks });

        let pass = Pass::new(
            turn.context,
            *replica,
            self.to,
            (checkpoint, group.applied().last()),
            earlier,
            std::mem::take(&mut self.window),
        );
        let begin = ResyncMessage::Begin {
            term: group.term(),
            through,
            resumes: shared.interrupted.resume_point(self.to),
            snapshots,
        };
        let message = match group.hashes_for_resync(self.to) {
            hashes if hashes.is_empty() => GroupMessage::Resync(pass.id(), begin),
            hashes => GroupMessage::ResyncComparing(pass.id(), begin, hashes),
        };
        replica.send(turn, self.to, Channel::Control, message, &Payload::EMPTY);
        (self.stage, self.due) = (Stage::Passing(Box::new(pass)), turn.context.now + STALLED_AFTER);
    }
}
