//! One replica: it feeds its group events, and carries out the group's effects.
//!
//! All else is done by components that own their state. None of them knows the replica: each is handed the
//! group, and whatever it needs of another component.

mod assignment;
mod block_repair;
mod client;
mod effects;
mod entry_recheck;
mod info;
mod invariants;
mod live_reads;
mod newcomers;
mod owner_witness;
mod parked;
mod peer_messages;
mod reads;
mod recent;
mod report;
mod requests;
mod spec;
mod timer;
mod unconfirmed;
mod watermarks;

use std::collections::VecDeque;

use bytes::Bytes;
use parvol_consensus::{Checkpoint, Group, Links, Recovered, Settings, planted};
use parvol_io::CpuCache;
use parvol_store::{Damage, ReadId, Ticket};
use parvol_types::control::{ReplicaInventory, ReplicaReport, Target};
use parvol_types::timing::HANG_UP;
use parvol_types::trust::OperatorsWord;
use parvol_types::version::Level;
use parvol_types::vouch::era;
use parvol_types::watermark::Objection;
use parvol_types::{
    ChunkId, EntryId, Incarnation, Index, NodeId, Prefetch, Range, ReplicaId, SnapshotId, Term, Time,
};
use parvol_wire::Payload;
use rand::Rng;

use self::assignment::AssignmentCheck;
use self::block_repair::BlockRepair;
pub(crate) use self::client::Client;
pub(crate) use self::info::ReplicaInfo;
pub(crate) use self::owner_witness::OwnerConnections;
pub(crate) use self::reads::extents_answer;
use self::report::ReportCache;
use self::spec::ReplicaSpec;
use crate::context::{NodeContext, Turn};
use crate::health::{Grade, LeaderChoice, PeerChange, QuorumWatch, Watchdog};
use crate::layers;
use crate::peers::Channel;
use crate::resync::{ResyncReceiver, ResyncSender};
use crate::saved::{self, MetadataCopy, SavedReplica};
use crate::schedule::{PendingRead, ReadPurpose};
use crate::space::records;

pub(crate) struct Replica {
    chunk: ChunkId,
    chunk_bytes: u64,
    group: Group,
    /// The era of the group's term when the replica was last advanced.
    era: u64,
    timer: timer::GroupTimer,
    /// The payloads of the entries made in this step. Any other is read back from the store.
    fresh: Vec<(EntryId, Payload)>,
    unconfirmed: unconfirmed::UnconfirmedEntries,
    urgent_saves: VecDeque<Ticket>,
    requests: requests::Requests,
    spec: ReplicaSpec,
    assignment: AssignmentCheck,
    report: ReportCache,
    resync_sender: ResyncSender,
    resync_receiver: ResyncReceiver,
    repair: BlockRepair,
    recheck: entry_recheck::EntryRecheck,
    quorum: QuorumWatch,
    watchdog: Watchdog,
    leader_choice: LeaderChoice,
    /// When it last refused a request for its watermark.
    fell_short_at: Option<Time>,
    objection: Objection,
}

impl Replica {
    pub fn open(
        context: &mut NodeContext,
        chunk: ChunkId,
        saved: SavedReplica,
        entries: Vec<Recovered>,
    ) -> Self {
        let SavedReplica { id, chunk_bytes, trust, mut state, metadata } = saved;
        let is_forgiven = match context.has_run_replicas {
            true => planted!(context.config.group, TrustAfterIsolation),
            false => planted!(context.config.group, TrustAfterRestart),
        };
        state.untrusted |= trust != context.trust && !is_forgiven;
        drop_deleted_layers(context, chunk, &state.checkpoint);
        records::charge(&mut context.store, chunk, &metadata.record);
        let retain_bytes = context.config.group.retain_bytes.min(context.store.capacity_bytes() / 8);
        let settings =
            Settings { chunk_bytes, retain_bytes, level: context.store.level(), ..context.config.group };
        let mut group = Group::open(settings, id, Incarnation(context.rng.random()), state, entries);
        group.note_highest_stamp(
            context.store.max_stamp(chunk, Range::ALL).max(layers::newest(&context.store, chunk)),
        );
        let (info, spec) = (ReplicaInfo { id, chunk, chunk_bytes }, ReplicaSpec::new(metadata));
        let report = ReportCache::new(chunk, &group, &spec);
        Self {
            chunk,
            chunk_bytes,
            era: era(group.term()),
            group,
            timer: Default::default(),
            fell_short_at: None,
            objection: Objection::default(),
            fresh: Vec::new(),
            unconfirmed: Default::default(),
            urgent_saves: VecDeque::new(),
            requests: Default::default(),
            assignment: AssignmentCheck::new(info),
            spec,
            report,
            resync_sender: ResyncSender::new(info),
            resync_receiver: ResyncReceiver::new(info),
            repair: BlockRepair::new(info),
            recheck: Default::default(),
            quorum: QuorumWatch::default(),
            watchdog: Watchdog::default(),
            leader_choice: LeaderChoice::new(context.now),
        }
    }

    pub fn destroy(mut self, context: &mut NodeContext, abandoned: &mut Vec<Client>) {
        self.release(context, abandoned);
        context.store.remove(self.chunk);
    }

    /// The node is isolated, and so may have been set back.
    pub fn stop(&mut self, turn: &mut Turn, abandoned: &mut Vec<Client>) {
        self.group.resign();
        self.store_payload(turn, &Payload::EMPTY);
        self.release(turn.context, abandoned);
    }

    /// Gives back what it holds of the node's shared state.
    fn release(&mut self, context: &mut NodeContext, abandoned: &mut Vec<Client>) {
        self.unconfirmed.discard(context, |_| true);
        context.reservations.set_debts(self.chunk, Vec::new(), self.group.applied().prefix(), context.now);
        context.health.set_needs_stalled_peers(self.chunk, false);
        self.resync_sender.stop(context);
        std::mem::take(&mut self.requests).abandon(context, abandoned);
    }

    /// Saves a new assignment while the replica is stopped. The rest of its stored state stays as it is.
    pub fn save_metadata(&mut self, context: &mut NodeContext) {
        if self.spec.take_change() {
            let found = context.store.contents(self.chunk).expect("a replica has a chunk in the store");
            let stored = saved::decode(&found.state).expect("it has been read or written by this process");
            let saved = SavedReplica { metadata: self.metadata().clone(), ..stored };
            context.store.save(self.chunk, saved::encode(&saved, context.store.level()), false);
        }
    }

    /// Starts again from what the store holds, all of which must be durable. It keeps only its spec, and what
    /// it knows of damage and of an interrupted resync.
    pub fn reopen(&mut self, context: &mut NodeContext) {
        let found = context.store.contents(self.chunk).expect("a replica has a chunk in the store");
        let entries = found.entries.iter().map(|found| Recovered {
            entry: saved::decode(&found.header).expect("it has been read or written by this process"),
            damaged: self.group.is_damaged(found.id),
            is_applied: found.is_applied,
        });
        let saved = saved::decode(&found.state).expect("it has been read or written by this process");
        let old = std::mem::replace(self, Self::open(context, self.chunk, saved, entries.collect()));
        self.group.recall_unforked_prefix(&old.group);
        if let Some(target) = old.spec.target() {
            self.steer(target.clone(), old.leader_choice.preferred());
        }
        if old.metadata() != self.metadata() {
            self.set_metadata(old.metadata().clone());
        }
        self.delete_snapshots(old.group.deleted_snapshots().to_vec());
        self.resync_receiver = old.resync_receiver.reopened();
    }

    /// Does what the events of this step have made possible. Returns when it next needs a turn.
    pub fn advance(&mut self, turn: &mut Turn) -> Option<Time> {
        if std::mem::replace(&mut self.era, era(self.group.term())) < self.era {
            // The era's vouch may have named a clone of this disk, which a peer has met since it last answered.
            self.group
                .peers()
                .for_each(|peer| turn.context.peers.table.recheck_trust_id(peer.node, turn.context.now));
        }
        self.quorum.update(turn.context, self.chunk, &self.group);
        let is_stuck = self.watchdog.advance(turn, self.chunk, &self.group, &self.resync_sender);
        let grade = if is_stuck { Grade::Stuck } else { turn.context.health.grade() };
        self.leader_choice.advance(turn, self.chunk, &mut self.group, grade, self.resync_sender.is_active());
        let long_ago = turn.context.now.nanos.saturating_sub(HANG_UP.as_nanos() as u64);
        let has_timed_out = self.timer.has_run_out(turn.context.now, self.group.term())
            && !self.leader_choice.has_head_start(turn.context, &self.group)
            // A new term would have the same entries sent again, behind those that it makes useless.
            && !self.group.awaited_suppliers().any(|it| turn.context.peers.is_supplying(it.node, turn.context.now))
            && !self.group.ask_silent_voters_again(long_ago, &mut turn.links(self.chunk));
        if has_timed_out {
            self.timer.note_timeout(&self.group);
            self.group.handle_timeout(&turn.links(self.chunk));
        }
        if self.spec.take_change() {
            self.group.request_save();
        }
        self.repair.advance(turn, &mut self.group);
        loop {
            self.poll(turn);
            self.resync_sender.advance_throttle(turn.context, &mut self.group);
            // A request that is parked again may have made its leader stand in a later term.
            let term = self.group.term();
            let admitted = self.retry_parked(turn) || self.group.term() != term;
            let ended = self.resync_sender.advance(turn, &mut self.group, self.repair.is_active());
            if !admitted && !ended && !self.resync_receiver.expire(turn, &mut self.group) {
                break;
            }
        }
        self.note_debts(turn.context);
        // Memory that is taken anew is in the processor's cache, unlike what a replica keeps from its last write.
        self.fresh = Vec::new();
        self.unconfirmed.shrink();
        if has_timed_out {
            self.recheck.start(turn.context, self.info(), &self.group);
        }
        if self.group.leader().is_some_and(|leader| leader != self.group.id()) {
            self.resync_sender.forget_interrupted();
        }

        let waits_for = self.group.timer(&turn.links(self.chunk));
        self.timer.note_saving(turn.context.now, !self.urgent_saves.is_empty());
        let is_reachable = |peer: &ReplicaId| turn.context.peers.table.is_reachable(peer.node);
        let reachable = self.group.awaits_votes().then(|| self.group.peers().filter(is_reachable).count());
        self.timer.note_reachable_peers(reachable);
        let due = self.timer.set(turn.context, waits_for, self.group.term());
        if due.is_none() {
            self.requests.shrink();
        }
        self.requests.shrink_if_idle(turn.context.now);
        let due = due.or_else(|| self.watchdog.deadline(turn, self.chunk, &self.group));
        let (context, requests) = (&*turn.context, &self.requests);
        Time::earliest([
            due,
            self.unconfirmed.echoes_due().filter(|_| self.group.spares_owner()),
            requests.deadline(context.now),
            self.resync_sender.deadline(context, self.repair.is_active()),
            self.resync_receiver.deadline(),
            self.repair.deadline(),
            self.leader_choice.deadline(context, &self.group),
        ])
    }

    /// Asks for the memory that a write uses, all at once.
    pub fn prefetch(&self) {
        CpuCache.prefetch(self);
        self.group.prefetch(CpuCache);
        CpuCache.prefetch(&self.metadata().members[..]);
    }

    pub fn on_appended(&mut self, context: &mut NodeContext, id: EntryId) {
        context.meters.counters.entries_past_holes += u64::from(self.group.has_hole_before(id.index));
        self.group.handle_appended(id);
    }

    pub fn awaits(&self, ticket: Ticket) -> bool {
        self.urgent_saves.front() == Some(&ticket)
    }

    pub fn on_saved(&mut self) {
        self.urgent_saves.pop_front().expect("a save was awaited");
        self.group.handle_saved();
    }

    pub fn on_read(
        &mut self,
        turn: &mut Turn,
        id: ReadId,
        PendingRead { layer, purpose, .. }: PendingRead,
        result: Result<Bytes, Damage>,
        crc: Option<u32>,
    ) {
        if let Err(Damage(ranges)) = &result
            && !matches!(purpose, ReadPurpose::Recheck(_))
        {
            tracing::warn!(chunk = %self.chunk, ?ranges, "found damage");
            turn.context.meters.counters.damage_found += 1;
            match &purpose {
                ReadPurpose::Entry { message, .. } => {
                    self.group.handle_damaged(message.entry().expect("it was read for one").id)
                }
                ReadPurpose::Intent { entry, .. } | ReadPurpose::ClientIntent(entry) => {
                    self.group.handle_damaged(*entry);
                    self.repair.on_damaged_intent(&mut self.group, turn.context.now);
                }
                _ => self.repair.on_damaged_blocks(turn.context, &mut self.group, layer, ranges),
            }
        }
        match (purpose, result.ok()) {
            (
                ReadPurpose::Owner | ReadPurpose::Reader | ReadPurpose::Digest | ReadPurpose::ClientIntent(_),
                bytes,
            ) => self.requests.on_read(turn, id, bytes, crc),
            (ReadPurpose::Entry { to, message }, Some(bytes)) => {
                turn.context.meters.counters.entries_resent += 1;
                let payload = Payload::with_checksum(bytes, crc);
                self.send(turn, to, Channel::for_payload(&payload), message, &payload);
            }
            (ReadPurpose::Piece { pass, piece }, bytes) => {
                self.resync_sender.on_piece_read(turn, &self.group, pass, piece, bytes)
            }
            (ReadPurpose::Probe { pass, piece }, bytes) => {
                self.resync_sender.on_probe_read(turn, &self.group, pass, piece, bytes)
            }
            (ReadPurpose::Comparison { pass, piece, hash }, bytes) => {
                let is_equal = bytes.is_some_and(|bytes| blake3::hash(&bytes) == hash);
                self.resync_receiver.on_compared(turn, &mut self.group, pass, &piece, is_equal)
            }
            (ReadPurpose::Intent { pass, .. }, bytes) => self.resync_sender.on_intent_read(pass, bytes),
            (ReadPurpose::Repair { to, request, stamp }, bytes) => {
                self.repair.reply(turn, &self.group, to, request, bytes.map(|bytes| (stamp, bytes)))
            }
            (ReadPurpose::Recheck(entry), bytes) => {
                bytes.inspect(|_| self.group.handle_readable(entry));
                self.recheck.read_after(turn.context, self.info(), &self.group, entry);
            }
            (ReadPurpose::Entry { .. }, None)
            | (ReadPurpose::Scrub(_) | ReadPurpose::DiskCheck | ReadPurpose::Salvage(_), _) => {}
        }
    }

    /// Whether news of a node could matter to this replica.
    pub fn knows(&self, node: NodeId) -> bool {
        self.group.peers().any(|peer| peer.node == node)
    }

    /// A peer has gone or come back, or a connection to it has broken.
    pub fn on_peer_changed(&mut self, context: &mut NodeContext, node: NodeId, change: PeerChange) {
        self.group.handle_disconnect(node);
        self.timer.forget_failures();
        // A disk that takes long over each operation stalls and recovers in turns.
        let can_do_without = || self.group.has_quorum(|node| context.peers.table.is_up(node));
        if change == PeerChange::Disrupted || change == PeerChange::Stalled && can_do_without() {
            self.resync_sender.on_peer_changed(node);
        }
        if change != PeerChange::Recovered {
            self.resync_receiver.on_peer_disrupted(context, node);
        }
        self.leader_choice.on_peer_changed(context, node);
    }

    pub fn chunk(&self) -> ChunkId {
        self.chunk
    }

    pub fn info(&self) -> ReplicaInfo {
        ReplicaInfo { id: self.id(), chunk: self.chunk, chunk_bytes: self.chunk_bytes }
    }

    pub fn id(&self) -> ReplicaId {
        self.group.id()
    }

    pub fn group(&self) -> &Group {
        &self.group
    }

    pub fn is_busy(&self) -> bool {
        self.timer.is_set()
            || self.resync_sender.is_active()
            || self.resync_receiver.is_active()
            || self.is_repairing()
    }

    pub fn open_commands(&self) -> usize {
        self.requests.open_commands()
    }

    pub fn is_repairing(&self) -> bool {
        self.repair.is_active()
    }

    pub fn wake(&mut self) {
        self.group.wake();
    }

    pub fn make_room(&mut self, turn: &mut Turn) {
        self.group.make_room(&turn.links(self.chunk));
    }

    pub fn release_unneeded(&mut self) {
        self.group.release_unneeded();
    }

    pub fn compact(&mut self) {
        self.group.compact();
    }

    /// Takes the word that the operator gave at this revision of the metadata. It says nothing of a later reset or vouch.
    pub fn take_word(&mut self, word: OperatorsWord, revision: u64) {
        self.spec.trusted_at = Some(revision);
        match word {
            OperatorsWord::None => {}
            OperatorsWord::Trust(_) => self.quorum.trust(&mut self.group, false),
            OperatorsWord::AcceptLoss(_) => {
                self.objection.give_up();
                self.quorum.trust(&mut self.group, true)
            }
            OperatorsWord::DiscardLostWrites(_) => self.group.discard_lost_writes(),
        }
        self.timer.on_voter_trusted();
    }

    /// Uses up that word without taking it.
    pub fn ignore_trust(&mut self, revision: u64) {
        self.spec.trusted_at = Some(revision);
    }

    pub fn was_trusted_at(&self, revision: u64) -> bool {
        self.spec.trusted_at == Some(revision)
    }

    pub fn set_level(&mut self, level: Level) {
        self.group.set_level(level);
    }

    pub fn raise_term(&mut self, floor: Term) {
        self.group.raise_term(floor);
    }

    pub fn is_steered(&self, target: &Target, preferred_leader: Option<ReplicaId>) -> bool {
        (self.spec.target(), self.leader_choice.preferred()) == (Some(target), preferred_leader)
    }

    pub fn steer(&mut self, target: Target, preferred_leader: Option<ReplicaId>) {
        self.spec.set_target(&mut self.group, target);
        self.report.on_spec_changed();
        self.leader_choice.prefer(preferred_leader);
    }

    pub fn delete_snapshots(&mut self, deleted: Vec<SnapshotId>) {
        self.group.set_deleted_snapshots(deleted);
    }

    pub fn waive_predecessor(&mut self, successor: ReplicaId) {
        self.group.waive_predecessor(successor);
    }

    pub fn metadata(&self) -> &MetadataCopy {
        self.spec.metadata()
    }

    pub fn set_metadata(&mut self, metadata: MetadataCopy) {
        self.spec.set_metadata(metadata);
        self.report.on_spec_changed();
    }

    pub fn has_unsaved_metadata(&self) -> bool {
        self.spec.has_change()
    }

    pub fn inventory(&self) -> ReplicaInventory {
        self.spec.inventory(&self.group)
    }

    pub fn may_have_news(&mut self, links: &impl Links) -> bool {
        let may_be_stale = self.report.may_be_stale(&self.group, &self.watchdog, links);
        debug_assert!(may_be_stale || !self.refresh_report(links), "{} would keep its news", self.chunk);
        may_be_stale
    }

    /// Returns whether the report has changed.
    pub fn refresh_report(&mut self, links: &impl Links) -> bool {
        self.report.refresh(&self.group, &self.spec, &self.watchdog, links)
    }

    pub fn report(&self, context: &NodeContext) -> ReplicaReport {
        self.report.complete(context, &self.resync_sender)
    }
}

/// An entry or a resync has changed a range of the layer of a slot.
fn note_change(sender: &mut ResyncSender, repair: &mut BlockRepair, layer: Index, range: Range) {
    sender.note_change(range);
    repair.note_change(layer, range);
}

/// Follows a save of this checkpoint. Returns whether there were any.
fn drop_deleted_layers(context: &mut NodeContext, chunk: ChunkId, checkpoint: &Checkpoint) -> bool {
    let snapshots: Vec<_> = checkpoint.chunk_state.snapshots.slots().collect();
    layers::keep_only(&mut context.store, chunk, &snapshots, checkpoint.index)
}
