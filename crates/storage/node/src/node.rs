//! The event loop's one step, start-up and shutdown.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use parvol_consensus::{Group, V4};
use parvol_io::{Disk, NetEvent};
use parvol_store::{Event, RecoveredChunk, Ticket};
use parvol_types::control::Assignment;
use parvol_types::format::decode_all;
use parvol_types::limits::NODE_RETAIN_BYTES;
use parvol_types::resumes::ResumeWatch;
use parvol_types::timing::BEAT;
use parvol_types::trust::LossMarks;
use parvol_types::version::{Level, Levels};
use parvol_types::{ChunkId, ClusterId, MetadataVersion, NodeId, Time, TrustId};
use parvol_wire::{Caller, Hello, Payload, Transport};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Doubt;
use crate::context::{NodeContext, Store, Turn};
use crate::continuity::resumes::Gate;
use crate::disk_history::{self, StaleDiskDetector};
use crate::health::{DiskEstimate, NodeHealth};
use crate::inbound::Inbound;
use crate::meters::Meters;
use crate::older_copy::PositionKeeper;
use crate::peers::{Channel, Peers};
use crate::relays::{self, HANDOVER_INDEX};
use crate::reopen::Activity;
use crate::replica::Replica;
use crate::replicas::Replicas;
use crate::roll_call;
use crate::saved::{self, SavedNode};
use crate::schedule::{ReadPurpose, Scheduler, Scrub};
use crate::space::{Space, allowance, spare_bytes};
use crate::{Config, PeerMessage, StoreOptions};

/// Why a node did not start.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    /// The store did not open.
    #[error(transparent)]
    Store(#[from] parvol_store::OpenError),
    /// The disk is another node's.
    #[error("this disk belongs to node {0}; give the node that id, or another directory")]
    OtherNode(NodeId),
    /// A later release has stored something.
    #[error("the disk was written by another version of parvol; run that version")]
    LaterVersion,
    /// The store is sound, and the node's own state in it makes no sense.
    #[error(
        "the node's saved state makes no sense to this version; keep the disk as it is, and report this as a bug"
    )]
    Unreadable,
}

/// A storage node.
pub struct Node {
    pub(crate) context: NodeContext,
    pub(crate) replicas: Replicas,
    /// Absent until a new disk first obeys orders.
    pub(crate) saved: Option<SavedNode>,
    pub(crate) is_refused: bool,
    /// The revision of `saved.version` when the store was opened.
    pub(crate) opened_revision: u64,
    /// The last `saved.version` that is known to be durable, and the save of a later one.
    pub(crate) durable_version: MetadataVersion,
    pub(crate) saving: Option<Ticket>,
    /// Whether orders since the last step have given a replica a greater volume size.
    pub(crate) has_grown: bool,
    /// Whether this run has applied a node spec.
    pub(crate) has_reconciled: bool,
    /// [`SavedNode::marks`], also before its first node spec.
    pub(crate) marks: LossMarks,
    pub(crate) report_version: u64,
    /// Assignments that wait for room, to make their replica or to store their record.
    pub(crate) deferred: BTreeMap<ChunkId, Assignment>,
    /// The chunks whose stored replicas make no sense. They are left as they are, since their blocks may yet be needed.
    pub(crate) unreadable: BTreeSet<ChunkId>,
    pub(crate) activity: Activity,
    pub(crate) inbound: Inbound,
    pub(crate) scrub: Scrub,
    /// When the node next looks at its space and its report, which is a beat after any work.
    housekeeping: Option<Time>,
    was_full: bool,
    /// The level that its hello names.
    announced_level: Level,
}

impl Node {
    /// Formats or recovers a disk, and blocks until that is done. All randomness comes from the
    /// options' seed.
    pub fn open(
        config: Config,
        disk: impl Disk + 'static,
        options: StoreOptions,
        now: Time,
    ) -> Result<Self, OpenError> {
        let mut rng = ChaCha8Rng::seed_from_u64(options.seed);
        let options = StoreOptions {
            seed: rng.random(),
            node: config.id,
            loss_mark: &[LossMarks::MAY_HAVE_FORGOTTEN],
            ..options
        };
        let (mut store, found) = Store::open(Box::new(disk), options)?;
        store.set_state_allowance(config.replica_metadata_bytes);
        let state = found.node_state.unwrap_or_default();
        let own_state = state.strip_prefix(saved::REFUSED).unwrap_or(&state);
        if saved::is_later(own_state) || found.chunks.iter().any(|chunk| saved::is_later(&chunk.state)) {
            return Err(OpenError::LaterVersion);
        }
        // A node that has saved nothing yet has at most the store's mark.
        let only_marks = decode_all::<V4, LossMarks>(own_state);
        let saved = Some(own_state)
            .filter(|_| only_marks.is_none())
            .map(|bytes| saved::decode::<SavedNode>(bytes).ok_or(OpenError::Unreadable))
            .transpose()?;
        if let Some(other) = saved.as_ref().filter(|saved| saved.id != config.id) {
            return Err(OpenError::OtherNode(other.id));
        }
        let disks = saved.as_ref().map(|saved| saved.disks.clone()).unwrap_or_default();
        let scrubbed = saved.as_ref().map(|saved| saved.scrub).unwrap_or_default();
        let positions = saved.as_ref().map(|saved| saved.positions.clone());
        let positions = PositionKeeper::new(positions, &store, now);
        let announced_level = store.level();
        let mut node = Self {
            context: NodeContext {
                config,
                now,
                rng,
                request_tags: 0,
                store,
                disk: found.disk,
                trust: found.trust,
                has_run_replicas: false,
                owners: Default::default(),
                relays: Default::default(),
                stale_disk_detector: StaleDiskDetector::new(disks, config.id, found.disk, found.trust),
                positions,
                peers: Peers::new(&config, found.trust, now),
                resumes: ResumeWatch::default(),
                health: NodeHealth::new(config.disk_timeout),
                scheduler: Scheduler::new(config.id, config.copy_bytes_per_second, now),
                precedence: Default::default(),
                space: Space::new(config.standby_bytes),
                reservations: Default::default(),
                resync_slots: Default::default(),
                meters: Meters::new(now),
                has_peers_entry: false,
                effects: Vec::new(),
            },
            replicas: Replicas::default(),
            opened_revision: saved.as_ref().map_or(0, |saved| saved.version.revision),
            durable_version: saved.as_ref().map(|saved| saved.version).unwrap_or_default(),
            saving: None,
            has_grown: false,
            has_reconciled: false,
            marks: saved.as_ref().map(|saved| saved.marks).or(only_marks).unwrap_or_default(),
            saved,
            is_refused: state.starts_with(saved::REFUSED),
            report_version: 0,
            deferred: BTreeMap::new(),
            unreadable: BTreeSet::new(),
            activity: Activity::default(),
            inbound: Inbound::default(),
            scrub: Scrub::resume(scrubbed, config.scrub_pause, now),
            housekeeping: None,
            was_full: false,
            announced_level,
        };
        node.configure_peers();
        found.chunks.into_iter().for_each(|chunk| node.recover(chunk));
        Ok(node)
    }

    fn recover(&mut self, found: RecoveredChunk) {
        if found.chunk.index == HANDOVER_INDEX {
            return self.context.relays.recover(&mut self.context.store, found.chunk.volume, &found.state);
        }
        let Some((saved, entries)) = saved::decode_replica(&found) else {
            tracing::error!(
                chunk = %found.chunk,
                "the stored replica makes no sense, so the node runs without it; report this as a bug, and replace this \
                 disk once `parvol status` shows that every chunk serves without it"
            );
            self.context.meters.counters.damage_found += 1;
            self.unreadable.insert(found.chunk);
            return;
        };
        self.context.meters.counters.damage_found +=
            entries.iter().filter(|found| found.damaged).count() as u64;
        self.replicas.insert(found.chunk, Replica::open(&mut self.context, found.chunk, saved, entries));
    }

    pub(crate) fn configure_peers(&mut self) {
        if let Some(saved) = &self.saved {
            let disk = self.context.stale_disk_detector.history.identity(
                saved.id,
                self.context.disk,
                self.context.config.address,
            );
            let from = Caller::Node { node: saved.id, disk };
            self.context.peers.configure(
                Hello { levels: Levels::own_from(self.announced_level), cluster: saved.cluster, from },
                &saved.peers,
                self.context.now,
            );
        }
    }

    fn announce_level(&mut self) {
        if self.announced_level != self.context.store.level() {
            self.announced_level = self.context.store.level();
            self.replicas.touch_where(|_| true, |replica| replica.set_level(self.announced_level));
            self.configure_peers();
            // A peer that reaches no manager learns the level from a hello, and a path check sends one. New replicas
            // have yet to open their connections.
            if self.replicas.iter().any(|replica| replica.group().applied().prefix().0 > 0) {
                let (table, now) = (&mut self.context.peers.table, self.context.now);
                Vec::from_iter(table.reachable(now)).into_iter().for_each(|peer| table.check_path(peer, now));
            }
            self.report_version += 1;
        }
    }

    /// Its uptime counts from here, since a manager takes that for the time in which an owner could have reached it.
    pub fn note_serving(&mut self, now: Time) {
        self.context.meters.started = now;
    }

    /// Gives it the signals of its machine. Each resume that they show isolates it.
    pub fn watch_resumes(&mut self, watch: ResumeWatch) {
        self.context.resumes = watch;
    }

    /// Does all that can be done now. An error means that a write or a sync failed: the disk is
    /// retired, and the node must be dropped.
    ///
    /// `now` must go on while the machine is suspended. `fresh_seed` is called when the node pings or rejoins its peers,
    /// and must not repeat itself even if the machine has been set back with its memory.
    pub fn step(
        &mut self,
        now: Time,
        net: &mut dyn Transport,
        fresh_seed: impl Fn() -> u64,
    ) -> io::Result<()> {
        self.context.now = now;
        self.context.precedence.begin_step(now);
        let cluster = self.cluster();
        let net = &mut Gate::begin_step(&mut self.context, net, &mut self.inbound, &fresh_seed);
        let turn = &mut Turn { context: &mut self.context, net };

        // The disk comes first, so that no write that has finished is taken for a stalled one.
        while let Some(event) = turn.context.store.poll() {
            if let Event::Saved { chunk: None, ticket } = event
                && self.saving.take_if(|saving| *saving == ticket).is_some()
            {
                if !self.has_grown {
                    self.durable_version = self.saved.as_ref().expect("it has just been saved").version;
                }
                self.report_version += 1;
                turn.context.stale_disk_detector.is_saving = false;
            }
            if let Event::Saved { ticket, .. } = event {
                self.activity.on_saved(ticket);
            }
            on_store_event(turn, &mut self.replicas, &mut self.scrub, event)?;
        }
        for (leader, slowdown) in turn.context.scheduler.advance(&mut turn.context.store, now) {
            let message = PeerMessage::SlowDown(slowdown);
            turn.context.peers.send(turn.net, now, leader, Channel::Control, &message, &Payload::EMPTY);
        }
        self.replicas.answer_abandoned(turn);
        self.inbound.advance(turn, &mut self.replicas, cluster);
        while let Some(event) = turn.net.poll() {
            on_net_event(turn, &mut self.replicas, &mut self.inbound, cluster, event);
        }
        self.inbound.read_deferred(turn, &mut self.replicas, cluster);
        if let Some(ticket) = self.saved.as_mut().and_then(|saved| save_disk_history(turn.context, saved)) {
            self.saving = Some(ticket);
            self.inbound.advance(turn, &mut self.replicas, cluster);
        }
        hurry_own_writes(turn);
        turn.context.peers.own_position = turn.context.positions.own_position(&turn.context.store);
        let reservations =
            || turn.context.reservations.totals(|chunk| self.replicas.get(chunk).map(Replica::group));
        turn.context.peers.advance(
            turn.net,
            now,
            turn.context.health.wanted_measurement(now),
            reservations,
            &fresh_seed,
        );
        self.report_version += u64::from(std::mem::take(&mut turn.context.peers.cookies.has_news));
        if let Some(saved) = &mut self.saved
            && self.activity.advance(turn, &mut self.replicas, saved, fresh_seed)
        {
            self.saving = save_disk_history(turn.context, saved).or(self.saving);
            self.report_version += 1;
        }
        on_peers_changed(turn, &mut self.replicas);
        if turn.context.assess_health() {
            self.report_version += 1;
            self.replicas.touch_where(|replica| replica.group().is_leader(), |_| {});
        }
        for chunk in turn.context.scheduler.take_due_retries(now).into_iter().flatten() {
            self.replicas.touch(chunk);
        }
        while let Some(chunk) = turn.context.peers.continuity.decisions.poll_confirmed() {
            self.replicas.touch(chunk);
        }
        let is_running = self.activity.is_running();
        if is_running {
            self.scrub.advance(turn.context, &self.replicas);
            self.scrub.save_if_due(turn.context, self.saved.as_mut());
            if turn.context.health.wants_disk_check(now) {
                DiskEstimate::check(turn.context, &self.replicas);
            }
        } else {
            self.replicas.save_metadata(turn.context, self.has_grown);
        }
        let worked = is_running && self.replicas.advance(turn, self.has_grown);
        // A manager takes a reported version to mean that the size is durable too, since a recovery reads
        // it from the replicas. They have saved it only now, so the report waits for a later save.
        if let Some(saved) = self.saved.as_ref().filter(|_| std::mem::take(&mut self.has_grown)) {
            self.saving =
                Some(turn.context.store.save_node(saved::encode(saved, turn.context.store.level()), true));
        }

        self.saved.iter_mut().for_each(|saved| save_positions(turn.context, saved));

        // The longer way starts first. For a read that is the disk, and for a write a follower's copy.
        turn.context.store.disk_mut().hurry();
        turn.context.peers.challenge(turn.net, now);
        turn.net.flush();
        turn.context.store.keep_free(turn.context.space.write_floor_bytes(&turn.context.store));
        turn.context.store.flush(now);
        turn.context.space.allocate(&mut turn.context.store);
        turn.context.health.disk.measure(turn.context.store.disk_stats(), now);

        self.announce_level();
        let is_due = self.housekeeping.take_if(|due| *due <= now).is_some();
        if is_due {
            self.keep_house(net);
        }
        if worked && !is_due || self.needs_housekeeping() {
            self.housekeeping.get_or_insert(now + BEAT);
        }
        self.context.scheduler.plan_retry(self.inbound.is_holding(), now);
        self.context.peers.end_step(now);
        Ok(())
    }

    /// When to step again if nothing happens before.
    pub fn deadline(&self) -> Option<Time> {
        let Self { context, replicas, inbound, scrub, housekeeping, .. } = self;
        Time::earliest([
            // The end of the journal's write wakes the loop.
            replicas
                .deadline()
                .filter(|_| self.activity.is_running() && !context.store.journal_backlog().is_full()),
            context.precedence.deadline(),
            context.resumes.has_resumed().then_some(context.now),
            context.store.deadline(),
            context.peers.deadline(),
            context.positions.deadline(&context.store, context.now),
            inbound.deadline(),
            scrub.deadline().filter(|_| self.activity.is_running()),
            *housekeeping,
            context.scheduler.deadline(),
        ])
    }

    /// What a transport with threads should compute of each frame, so that this thread need not read the payload.
    pub fn digester(&self) -> parvol_io::Digester {
        parvol_wire::payload_digester(self.context.store.digester())
    }

    /// Whether all its work is a queue of pages, so that the loop may take long turns.
    pub fn is_streaming(&self) -> bool {
        self.context.scheduler.is_streaming(&self.context.store, self.context.now)
    }

    /// Changes whenever the node starts or rejoins its peers.
    pub fn trust_id(&self) -> TrustId {
        self.context.trust
    }

    /// Finishes the disk's work and stops.
    pub fn stop(mut self) -> io::Result<()> {
        self.context.positions.hurry_save(self.context.now);
        // That save would drop the mark of a refusal.
        if let Some(saved) = self.saved.as_mut().filter(|_| !self.is_refused) {
            save_positions(&mut self.context, saved);
        }
        self.context.store.stop()
    }

    /// How many of its groups wait for something. An idle node has none.
    pub fn busy_groups(&self) -> usize {
        self.replicas.iter().filter(|replica| replica.is_busy()).count()
    }

    /// The room that is left for short trims and for entries that a chunk cannot go on without.
    pub fn spare_bytes(&self) -> u64 {
        spare_bytes(&self.context.store)
    }

    /// Its part in each group.
    pub fn groups(&self) -> impl Iterator<Item = (ChunkId, &Group)> {
        self.replicas.iter().map(|replica| (replica.chunk(), replica.group()))
    }

    /// The state of one group, for finding out why it is stuck.
    pub fn group(&self, chunk: ChunkId) -> Option<&Group> {
        self.replicas.get(chunk).map(Replica::group)
    }

    pub(crate) fn cluster(&self) -> Option<ClusterId> {
        self.saved.as_ref().map(|saved| saved.cluster)
    }

    /// Whether something has changed, or may, without any replica's work.
    fn needs_housekeeping(&self) -> bool {
        let context = &self.context;
        context.is_full() != self.was_full
            || context.space.has_lately_refused(context.now)
            || context.space.is_contended(context.now)
            || !self.deferred.is_empty()
            || context.positions.doubt() == Doubt::Older
    }

    /// An older copy has caught up once it holds all that it should, and all of that votes beside disks in no doubt.
    pub(crate) fn note_if_caught_up(&mut self) {
        if !self.context.positions.is_older_copy()
            || !self.replicas.is_empty()
                && (!self.activity.is_running() || self.context.peers.continuity.is_isolated())
        {
            return;
        }
        let all_vote = self.replicas.iter().all(|replica| !replica.group().is_untrusted());
        let are_sound = self.replicas.iter().all(|replica| self.context.has_sound_sources(replica.group()));
        self.context.positions.note_sources(all_vote, are_sound);
        if self.context.positions.doubt() == Doubt::None && self.has_reconciled && self.deferred.is_empty() {
            self.context.positions.note_caught_up(self.context.now);
            self.report_version += 1;
        }
    }

    fn keep_house(&mut self, net: &mut dyn Transport) {
        self.retry_deferred_assignments();
        self.context.relays.retry_stores(&mut self.context.store);
        self.note_if_caught_up();
        let is_full = self.context.is_full();
        let mut changed = std::mem::replace(&mut self.was_full, is_full) != is_full;
        let turn = &mut Turn { context: &mut self.context, net };
        self.replicas.review(|replica| changed |= replica.refresh_report(&turn.links(replica.chunk())));
        self.report_version += u64::from(changed);
        if !self.activity.is_running() {
            return;
        }

        let NodeContext { space, store, peers, now, .. } = &mut self.context;
        // Doing this only when a peer goes down would miss a ping of its own that arrives later.
        space.end_idle_promises(store, |peer| !peers.table.is_up(peer), *now);
        for peer in space.overpromised(store, peers.table.count(), *now) {
            peers.send(net, *now, peer, Channel::Control, &PeerMessage::RecallCredit, &Payload::EMPTY);
        }
        net.flush();

        if self.context.store.journal_backlog().is_full() {
            // Releasing entries saves state, which must wait too.
            self.housekeeping = Some(self.context.now + BEAT);
        } else if is_full || self.context.space.is_contended(self.context.now) {
            let turn = &mut Turn { context: &mut self.context, net };
            self.replicas
                .touch_where(|replica| replica.group().can_make_room(), |replica| replica.make_room(turn));
        } else if self.replicas.retained_bytes()
            > NODE_RETAIN_BYTES.min(self.context.store.capacity_bytes() / 4)
        {
            let greatest = self
                .replicas
                .iter()
                .filter(|replica| replica.group().can_compact())
                .max_by_key(|replica| allowance::retained_bytes(replica.group()))
                .map(Replica::chunk);
            self.replicas.touch_where(|replica| Some(replica.chunk()) == greatest, Replica::compact);
        }
    }
}

/// A follower starts an urgent write at once. A leader sends first, since a submission takes as long as two sends, and
/// its followers' copies have further to go. At level 2 its write waits for an echo, so the challenge is queued first.
fn hurry_own_writes(Turn { context, net }: &mut Turn) {
    context.peers.challenge(*net, context.now);
    if std::mem::take(&mut context.has_peers_entry) {
        context.store.start_urgent_writes(context.now);
    }
}

/// Starts to save the trust ids that the node has learnt, if any are new.
fn save_disk_history(context: &mut NodeContext, saved: &mut SavedNode) -> Option<Ticket> {
    let NodeContext { stale_disk_detector, peers, store, .. } = context;
    std::mem::take(&mut stale_disk_detector.is_unsaved).then(|| {
        stale_disk_detector.shrink(|node| peers.table.knows(node));
        saved.disks = stale_disk_detector.history.clone();
        stale_disk_detector.is_saving = true;
        store.save_node(saved::encode(saved, store.level()), true)
    })
}

/// Starts to save how far this disk and its peers' have got, if that is due. Nothing waits for it.
fn save_positions(context: &mut NodeContext, saved: &mut SavedNode) {
    let NodeContext { positions, peers, store, now, .. } = context;
    if let Some(due) = positions.take_due(store, |node| peers.table.knows(node), *now) {
        saved.positions = due;
        store.save_node(saved::encode(saved, store.level()), false);
    }
}

/// A replica's entry or vote is durable, and others may now count on it.
fn note_promise(context: &mut NodeContext, replica: &Replica) {
    if !replica.group().is_untrusted() && !context.peers.continuity.is_isolated() {
        context.positions.note_promise(&context.store, context.trust, context.now);
    }
}

fn on_peers_changed(turn: &mut Turn, replicas: &mut Replicas) {
    while let Some((peer, change)) = turn.context.peers.table.changed.pop() {
        if !turn.context.peers.table.is_reachable(peer) {
            turn.context.positions.hurry_save(turn.context.now);
        }
        replicas.touch_where(
            |replica| replica.knows(peer),
            |replica| replica.on_peer_changed(turn.context, peer, change),
        );
    }
}

fn on_net_event(
    turn: &mut Turn,
    replicas: &mut Replicas,
    inbound: &mut Inbound,
    cluster: Option<ClusterId>,
    event: NetEvent,
) {
    let now = turn.context.now;
    match event {
        NetEvent::Accepted(conn) => inbound.on_accepted(turn, conn),
        NetEvent::Received(conn) if turn.context.peers.has_dialled(conn) => {
            let own_wait = turn.context.disk_wait();
            let NodeContext { peers, stale_disk_detector, .. } = &mut *turn.context;
            peers.on_received(turn.net, now, conn, own_wait, |trust| stale_disk_detector.is_own(trust));
            while let Some(position) = turn.context.peers.shown_positions.pop() {
                turn.context.check_position(position);
            }
            disk_history::deliver_delayed(turn, replicas);
            roll_call::deliver_answers(turn, replicas);
        }
        NetEvent::Received(conn) | NetEvent::Drained(conn) => {
            inbound.on_received(turn, replicas, cluster, conn)
        }
        NetEvent::Closed(conn) => {
            turn.context.peers.on_closed(turn.net, now, conn);
            inbound.on_closed(turn, conn);
        }
    }
}

fn on_store_event(
    turn: &mut Turn,
    replicas: &mut Replicas,
    scrub: &mut Scrub,
    event: Event,
) -> io::Result<()> {
    match event {
        Event::Appended { chunk, id } => {
            if let Some(replica) = replicas.touch(chunk) {
                replica.on_appended(turn.context, id);
                note_promise(turn.context, replica);
            }
        }
        Event::Saved { chunk: Some(ChunkId { volume, index: HANDOVER_INDEX }), ticket } => {
            relays::on_saved(turn, volume, ticket)
        }
        Event::Saved { chunk, ticket } => {
            if let Some(chunk) =
                chunk.filter(|&chunk| replicas.get(chunk).is_some_and(|replica| replica.awaits(ticket)))
            {
                let replica = replicas.touch(chunk).expect("it was just seen");
                replica.on_saved();
                note_promise(turn.context, replica);
            }
        }
        Event::Read { id, result, crc } => {
            let reading = turn.context.scheduler.finish_read(id, turn.context.now);
            if let (Ok(bytes), false) = (&result, matches!(reading.purpose, ReadPurpose::Digest)) {
                assert_eq!(bytes.len() as u64, reading.bytes, "a read returns all that it asked for");
            }
            match &reading.purpose {
                ReadPurpose::Entry { to, .. } => turn.context.peers.unreserve(to.node, reading.bytes),
                ReadPurpose::Scrub(range) => scrub.on_read(turn.context, *range),
                ReadPurpose::DiskCheck => turn.context.health.disk.on_checked(turn.context.now),
                ReadPurpose::Salvage(client) => {
                    crate::salvage::on_read(turn, *client, result);
                    return Ok(());
                }
                _ => {}
            }
            // An isolated node refuses its clients when it stops its replicas.
            let is_void = matches!(
                reading.purpose,
                ReadPurpose::Owner | ReadPurpose::Reader | ReadPurpose::Digest | ReadPurpose::ClientIntent(_)
            ) && turn.context.peers.continuity.is_isolated();
            if let Some(replica) =
                replicas.touch(reading.chunk).filter(|replica| replica.id() == reading.replica)
                && !is_void
            {
                replica.on_read(turn, id, reading, result, crc);
            }
        }
        Event::Failed(error) => return Err(error),
    }
    Ok(())
}
