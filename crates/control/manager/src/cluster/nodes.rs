//! Nodes: who they are, what they last said, and what the operator wants of them.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::time::Duration;

use parvol_api::{AdminState, HEARTBEAT, Heartbeat, HeartbeatReply, Rejection};
use parvol_types::control::{LeaderReport, Newness, NodeReport, ReplicaReport, Slowness};
use parvol_types::limits::{
    MAX_CHUNK_SNAPSHOTS, MAX_NAME_BYTES, NODE_CONNECTIONS, REPLICAS, REPORTED_MEMBERS, REPORTED_REPLICAS,
};
use parvol_types::lineage::LISTED_RUNS;
use parvol_types::trust::OperatorsWord;
use parvol_types::{ChunkId, DiskId, Incarnation, NodeId, ServerId, Time, TrustId};

use super::claims::Claims;
use super::disk_positions::KeptPosition;
use super::older_disks::LastPosition;
use super::periods::TrustRevision;
use super::recovery::NO_TRUST;
use super::registrations::Registration;
use super::replicas::{ReplicaKey, ReportedReplicas};
use super::reserve::needs_reserve;
use super::space::Space;
use super::stuck::StuckMembers;
use super::unproved_moves::{UnprovedMove, WaitingMove};
use super::{Change, Cluster, NodeRecord, Topic};

/// A node that is silent for this long is down. That only stops it being given new replicas.
pub(super) const DOWN_AFTER: Duration = Duration::from_millis(3500);
/// How long a new manager waits to hear from every node before it describes the cluster.
pub(super) const WARM_UP: Duration = Duration::from_secs(2);
/// It waits longer while nodes keep reporting for the first time, with gaps of less than this.
const WARM_UP_GAP: Duration = Duration::from_millis(500);
/// How many changes to a node's chunks are kept in order.
const RECENT_CHANGES: usize = 64;

#[derive(Debug)]
pub(super) struct Node {
    pub record: NodeRecord,
    /// The revision at which its record last changed.
    pub changed: u64,
    /// The numbers of its host and its rack.
    pub host: usize,
    pub rack: usize,
    /// The chunks that have a member here, and the revision at which each last changed.
    pub chunks: BTreeMap<ChunkId, u64>,
    /// The last of those changes, oldest first.
    recent_changes: VecDeque<(ChunkId, u64)>,
    /// How many members of those chunks each other node has.
    pub peers: BTreeMap<NodeId, usize>,
    /// How many targets name each disk that the node has had.
    pub targeted: BTreeMap<DiskId, usize>,
    /// How many chunks it should lead.
    pub preferred: usize,
    pub heard: Option<Hearing>,
    /// When it last reported while its disk had no replica to hold, unless it may have used one since.
    pub unused_at: Option<Time>,
    pub claims: Claims,
    /// When a process last reported under its id from a disk of another cluster.
    pub foreign_at: Option<Time>,
    /// From its last inventories, the latest first.
    pub registrations: Vec<Registration>,
    pub waiting_move: Option<WaitingMove>,
    /// Of each disk that its record names.
    pub positions: BTreeMap<DiskId, LastPosition>,
    pub kept_positions: Vec<KeptPosition>,
    pub stuck: StuckMembers,
    /// When its [maintenance](super::maintenance) ends.
    pub maintenance_until: Option<u64>,
    /// How often a copy of each chunk has been called off while this node's disk was full.
    pub misfits: BTreeMap<ChunkId, u64>,
}

/// What a node last said, from its present disk.
#[derive(Debug)]
pub(super) struct Hearing {
    pub at: Time,
    /// When this manager first heard it from that disk.
    pub first_at: Time,
    edition: (Incarnation, u64),
    /// When it last had the metadata's present version, or was sent it for lacking it.
    synced_at: Time,
    /// Whether this run has said that it is shutting down.
    pub stopped: bool,
    /// Its space when that last made balancing look again.
    noted_space: Space,
    /// Without its replicas.
    pub report: NodeReport,
    pub replicas: ReportedReplicas,
    /// Those of them that the records prove to be finished with.
    pub doomed: BTreeSet<ReplicaKey>,
}

impl Hearing {
    /// The run of the node's process that said it.
    pub fn run(&self) -> Incarnation {
        self.edition.0
    }

    /// From when it no longer shows that the node is up.
    fn expiry(&self) -> Time {
        if self.stopped { Time::default() } else { self.at + DOWN_AFTER }
    }

    /// Whether the heartbeat lists only what has changed since this.
    fn is_continued_by(&self, beat: &Heartbeat) -> bool {
        Some(self.edition) == beat.since.map(|since| (beat.incarnation, since))
    }

    /// Takes in a complete list of replicas, and gives their chunks.
    fn replace(&mut self, replicas: Vec<ReplicaReport>) -> Vec<ChunkId> {
        (self.replicas, self.doomed) = (ReportedReplicas::new(replicas), BTreeSet::new());
        self.replicas.chunks().collect()
    }

    /// Gives the chunks with news. A change of size alone is none: the node's fill stands for all of those.
    fn update(&mut self, gone: &[ReplicaKey], changed: Vec<ReplicaReport>) -> Vec<ChunkId> {
        for key in gone {
            self.replicas.remove(key);
            self.doomed.remove(key);
        }
        changed.into_iter().filter_map(|report| self.replicas.update(report)).collect()
    }
}

impl Node {
    /// Whether it last reported that its store is in memory.
    pub fn is_volatile(&self) -> bool {
        self.heard.as_ref().is_some_and(|heard| heard.report.store.is_volatile)
    }

    pub fn waiver(&self) -> Option<parvol_types::resumes::Waiver> {
        self.heard.as_ref()?.report.store.waiver
    }

    /// Why it avoids leading, if it reports and does.
    pub fn slowness(&self, now: Time) -> Option<Slowness> {
        self.live(now)?.report.slowness
    }

    /// The process that last reported as it.
    pub fn server(&self) -> Option<ServerId> {
        self.heard.as_ref()?.report.server
    }

    /// The number whose echo it last said that it waits for.
    pub fn contact(&self) -> Option<u64> {
        self.heard.as_ref()?.report.newness.contact()
    }

    pub fn new(record: NodeRecord, changed: u64, host: usize, rack: usize) -> Self {
        let (chunks, peers, targeted, stuck, claims, misfits) = Default::default();
        Self {
            record,
            changed,
            host,
            rack,
            chunks,
            recent_changes: VecDeque::new(),
            peers,
            targeted,
            preferred: 0,
            heard: None,
            unused_at: None,
            foreign_at: None,
            maintenance_until: None,
            stuck,
            claims,
            waiting_move: None,
            positions: BTreeMap::new(),
            kept_positions: Vec::new(),
            misfits,
            registrations: Vec::new(),
        }
    }

    /// It may have lost its last replica, and be given new ones before its next report.
    pub fn note_if_unused(&mut self) {
        if self.chunks.is_empty() {
            self.unused_at = self.heard.as_ref().map(|heard| heard.at);
        }
    }

    fn set_heard(&mut self, heard: Hearing) {
        if self.load() == 0 {
            self.unused_at = Some(heard.at);
        }
        self.unused_at.take_if(|_| {
            heard.report.newness == Newness::None
                && heard.replicas.chunks().any(|chunk| self.chunks.contains_key(&chunk))
        });
        self.heard = Some(heard);
        self.waiting_move = None;
    }

    /// Notes that a chunk with a member here has changed.
    pub fn note_chunk(&mut self, chunk: ChunkId, revision: u64) {
        self.chunks.insert(chunk, revision);
        if self.recent_changes.len() == RECENT_CHANGES {
            self.recent_changes.pop_front();
        }
        self.recent_changes.push_back((chunk, revision));
    }

    /// Its chunks that have changed after this revision. Every node is sent a node spec for any decision, so the usual
    /// case does not walk them all.
    pub fn chunks_changed_since(&self, since: u64) -> BTreeSet<ChunkId> {
        if self.recent_changes.front().is_some_and(|&(_, oldest)| oldest > since) {
            return self.chunks.iter().filter(|it| *it.1 > since).map(|it| *it.0).collect();
        }
        let recent = self.recent_changes.iter().rev().take_while(|it| it.1 > since);
        recent.map(|it| it.0).filter(|chunk| self.chunks.contains_key(chunk)).collect()
    }

    /// What it last said, if it is up.
    pub fn live(&self, now: Time) -> Option<&Hearing> {
        self.heard.as_ref().filter(|heard| now < heard.expiry())
    }

    /// From when it is absent, if it holds anything.
    pub fn expiry(&self) -> Option<Time> {
        (!self.chunks.is_empty()).then(|| self.heard.as_ref().map_or(Time::default(), Hearing::expiry))
    }

    pub fn is_full(&self, now: Time) -> bool {
        self.live(now).is_some_and(|heard| heard.report.full)
    }

    /// How many replicas its present disk should hold.
    pub fn load(&self) -> usize {
        self.targeted.get(&self.record.disk).copied().unwrap_or(0)
    }

    /// How many targets still name a disk that it no longer has.
    pub fn lost(&self) -> usize {
        self.targeted.values().sum::<usize>() - self.load()
    }

    /// Whether it has replicas that the operator wants elsewhere.
    pub fn is_draining(&self) -> bool {
        self.record.admin_state != AdminState::Serve && !self.chunks.is_empty()
    }

    /// Whether it has left the cluster. Its record stays, so that its disk is recognised if it returns.
    pub fn is_removed(&self) -> bool {
        self.record.admin_state == AdminState::Leave && self.chunks.is_empty()
    }
}

impl Cluster {
    /// What a heartbeat changes in the records, which is nearly always nothing. [`Self::hear`] follows.
    pub fn admit(&self, now: Time, beat: &Heartbeat) -> Result<Vec<Change>, Rejection> {
        let (report, location) = (&beat.report, &beat.location);
        let id = report.node;
        if report.cluster.is_some_and(|cluster| cluster != self.id) {
            return Err(Rejection::ForeignDisk(id));
        }
        self.check_level()?;
        if !report.program.levels.contains(self.level) {
            return Err(Rejection::OtherLevel { level: self.level, program: report.program });
        }
        let mut names = location.rack.iter().chain([&location.host]);
        if report.capacity_bytes == 0 || names.any(|name| name.is_empty() || name.len() > MAX_NAME_BYTES) {
            return Err(Rejection::BadNode);
        } else if self.is_oversized(beat) {
            return Err(Rejection::OversizedReport(id));
        }
        if self.check_metadata(now).is_err() {
            return Ok(Vec::new());
        } else if self.is_behind(report) {
            return Ok(vec![Change::Outdated(id)]);
        }
        let mut record = NodeRecord::new(location, report);
        let Some(node) = self.nodes.get(&id) else {
            if self.awaits_inventory(report) {
                // The recovery has missed it. It is recorded like a node that was silent, and is not yet admitted.
                (record.trust, record.unproved_move) = (NO_TRUST, UnprovedMove::AFTER_RECOVERY);
            }
            return Ok(self.enrol(id, record));
        };
        if self.refusal(now, beat).is_some() || self.awaits_registration(report) {
            return Ok(Vec::new());
        }
        let old = &node.record;
        record.earlier = old.earlier_than(report.disk, report.trust);
        let is_same = (old.disk, old.trust) == (report.disk, report.trust);
        record.revision = if is_same { old.revision } else { self.revision + 1 };
        record.unproved_move = self.unproved_move(id, &record);
        record.older_copy = self.older_copy(beat);
        (record.trusted_at, record.trust_revision) = (old.trusted_at, old.trust_revision);
        record.trusted = Some(old.trusted).filter(|word| word.is_about(report.trust)).unwrap_or_default();
        if old.disk != report.disk && old.admin_state == AdminState::Leave {
            return Ok(self.enrol(id, record));
        }
        (record.cell, record.admin_state) = (old.cell, old.admin_state);
        if needs_reserve(report) {
            record.reserve = old.reserve;
        }
        Ok(if record == *old { Vec::new() } else { vec![Change::Node(id, record)] })
    }

    /// Whether the manager would have to keep more of this node's reports than any real node sends (C15).
    fn is_oversized(&self, beat: &Heartbeat) -> bool {
        let report = &beat.report;
        let heard = self.nodes.get(&report.node).and_then(|node| node.heard.as_ref());
        let kept = heard.filter(|heard| heard.is_continued_by(beat)).map(|heard| &heard.replicas);
        let is_new =
            |it: &&ReplicaReport| kept.is_none_or(|kept| !kept.contains_key(&(it.chunk, it.replica)));
        let is_long = |LeaderReport { voters, learners, in_sync, stuck, snapshots, .. }: &LeaderReport| {
            snapshots.len() > MAX_CHUNK_SNAPSHOTS
                || [voters, learners, in_sync, stuck].iter().any(|list| list.len() > REPORTED_MEMBERS)
        };
        kept.map_or(0, |kept| kept.len()) + report.replicas.iter().filter(is_new).count() > REPORTED_REPLICAS
            || report.replicas.iter().filter_map(|replica| replica.leading.as_ref()).any(is_long)
            || report.reachable_peers.len().max(report.running_owners.len()) > NODE_CONNECTIONS
            || report.testimonies.len().max(report.store.fading_owners.len()) > NODE_CONNECTIONS
            || report.store.lineage.as_ref().is_some_and(|it| it.0.ended.len() > LISTED_RUNS)
    }

    /// Takes in a heartbeat whose changes have been applied.
    pub fn hear(&mut self, now: Time, beat: Heartbeat) -> HeartbeatReply {
        self.hear_testimonies(now, &beat.report);
        if let Some(refusal) = self.refusal(now, &beat) {
            self.note_claim(now, &beat);
            if matches!(refusal, HeartbeatReply::Wait(_)) {
                self.note_waiting_move(now, &beat);
            }
            return refusal;
        } else if self.awaits_inventory(&beat.report) {
            return HeartbeatReply::SendInventory;
        }
        self.staleness.disputes.remove(&beat.report.node);
        let report = &beat.report;
        let (id, edition) = (report.node, (beat.incarnation, beat.version));
        let (present, served) = (self.version(), self.served_before(now, &beat));
        let Some(node) = self.nodes.get_mut(&id).filter(|node| node.record.disk == report.disk) else {
            return HeartbeatReply::Resend;
        };
        node.note_position(now, &beat);
        node.keep_position(&beat);
        let mut stirred = node.live(now).is_none();
        let has_started = node.live(now).is_none_or(|heard| heard.edition.0 != beat.incarnation);
        if has_started {
            node.misfits.clear();
        }
        // A report may be overtaken by the run's last. One that comes much later is from a resumed image of that run.
        let stopped_at = node.heard.as_ref().filter(|it| it.stopped && it.run() == beat.incarnation);
        let stopped_at =
            stopped_at.map(|heard| heard.at).filter(|&at| !beat.is_last && now < at + DOWN_AFTER);
        let (stopped, at) = (beat.is_last || stopped_at.is_some(), stopped_at.unwrap_or(now));
        let mut synced_at = node.heard.as_ref().map_or(now, |heard| heard.synced_at);
        // Every node is sent every version before long, so that any one of them can expose old metadata.
        if report.version == present || report.cluster.is_none() {
            synced_at = now;
        } else if now - synced_at >= HEARTBEAT / 2
            || has_started && self.timelines.precedes_recovery(report.version)
        {
            synced_at = now;
            self.news.insert(Topic::NodeSpec(id));
        }
        // The echo of its last contact may have reached it, so no other life is told that it is the first.
        if node.contact().is_some_and(|last| report.newness != Newness::Contact(last)) {
            node.unused_at = None;
        }
        if report.newness.contact().is_some() {
            self.news.insert(Topic::NodeSpec(id));
        }
        let space = Space::of(report);
        let noted_space =
            node.heard.as_ref().map(|heard| heard.noted_space).filter(|noted| !space.differs_from(noted));
        stirred |= noted_space.is_none();
        let noted_space = noted_space.unwrap_or(space);
        let is_complete = beat.since.is_none();
        if !is_complete && !node.heard.as_ref().is_some_and(|heard| heard.is_continued_by(&beat)) {
            return HeartbeatReply::Resend;
        }
        // Starts are counted, so neither a report that must be sent again nor a run's last is one.
        if has_started && !stopped {
            node.stuck.note_start(now, report.disk);
        }
        let last = node.heard.take();
        let first_at = last.as_ref().map_or(now, |last| last.first_at);
        // The operator's word has waited for this report.
        if last.is_none() && node.record.trusted != OperatorsWord::None {
            self.news.insert(Topic::NodeSpec(id));
        }
        if last.is_none() && now < self.warm_at {
            self.warm_at = self.warm_at.max(now + WARM_UP_GAP);
        }
        let Heartbeat { mut report, gone, .. } = beat;
        let changed = mem::take(&mut report.replicas);
        let mut touched = Vec::from_iter(gone.iter().map(|key| key.0));
        if let Some(last) = last.as_ref().filter(|last| is_complete || last.stopped != stopped) {
            touched.extend(last.replicas.chunks());
        }
        let (replicas, doomed) = last.map(|last| (last.replicas, last.doomed)).unwrap_or_default();
        let mut heard =
            Hearing { at, first_at, edition, synced_at, stopped, noted_space, report, replicas, doomed };
        self.note_epochs(id, &changed);
        self.note_running_owners(now, &heard.report);
        self.note_periods(&changed);
        self.note_usage(id, &changed);
        let with_news = if is_complete { heard.replace(changed) } else { heard.update(&gone, changed) };
        self.nodes[&id].set_heard(heard);
        touched.extend(&with_news);
        stirred |= !touched.is_empty();
        self.reassess(id, touched);
        self.note_handovers(now, served);
        with_news.into_iter().for_each(|chunk| self.note_stuck_members(now, chunk));
        stirred |= self.judge_work_of(now, id);
        stirred |= self.confirm_volumes(now, id);
        self.note_stored_snapshots(now, id);
        if stirred {
            self.stirs += 1;
            self.cells.stir(self.nodes[&id].record.cell, self.stirs);
        }
        HeartbeatReply::Current(self.owner_sessions.cookie(now, id))
    }

    /// Drains a node, removes it, or puts it back to work.
    pub fn set_admin_state(&self, id: NodeId, admin_state: AdminState) -> Result<Vec<Change>, Rejection> {
        let node = self.node(id)?;
        // An empty node may be the only place for the replicas of one that drains.
        let is_needed = !node.chunks.is_empty()
            || node.record.admin_state == AdminState::Serve && self.nodes.values().any(Node::is_draining);
        // A node that is being repaired away is no place for replicas. Giving one up loses none either.
        let last_report = self.last_report();
        let is_dead = |node: &Node| {
            self.downtime(last_report, node)
                .is_some_and(|down| down >= self.policy.repair_wait.max(DOWN_AFTER))
        };
        // One that this manager has never heard may have been dead for any time.
        let may_be_dead = |other: &Node| is_dead(other) || other.heard.is_none() && node.heard.is_some();
        let is_place = |other: &Node| is_dead(node) || !may_be_dead(other);
        let is_useless = is_dead(node) && node.chunks.is_empty();
        if admin_state != AdminState::Serve && is_needed && !is_useless && !self.can_spare(id, is_place) {
            return Err(Rejection::Indispensable(id));
        }
        if admin_state == AdminState::Leave {
            self.check_no_lost_writes(last_report, id)?;
        }
        Ok(vec![Change::Node(id, NodeRecord { admin_state, ..node.record.clone() })])
    }

    /// Records the operator's word that a node's disk, as the node now reports it, forgot nothing.
    pub fn trust(&self, now: Time, id: NodeId) -> Result<Vec<Change>, Rejection> {
        let changes = self.record_word(now, id, OperatorsWord::Trust)?;
        self.check_plain_trust(now, id).map(|()| changes)
    }

    pub(super) fn record_word(
        &self,
        now: Time,
        id: NodeId,
        word: fn(TrustId) -> OperatorsWord,
    ) -> Result<Vec<Change>, Rejection> {
        let node = self.node(id)?;
        if let Some(disputing) = self.disputing_nodes().next() {
            return Err(Rejection::Disputed(disputing));
        }
        if let Some(chunk) = node.live(now).and_then(|_| self.unannounced_write_off(id)) {
            let volume = self.volumes[&chunk.volume].record.name.clone();
            return Err(Rejection::WrittenOff { node: id, volume, chunk: chunk.index });
        }
        let is_discard = !word(node.record.trust).trusts(node.record.trust);
        let trust = match node.live(now) {
            // A node whose replicas have all been replaced has no peers left, and must still be able to discard them.
            Some(heard)
                if heard.report.is_isolated && !(is_discard && self.check_no_unexamined(id).is_err()) =>
            {
                return Err(Rejection::NodeIsolated(id));
            }
            Some(heard) => heard.report.trust,
            None => node.waiting_move(now).ok_or(Rejection::NodeDown(id))?.trust,
        };
        let mut record =
            NodeRecord { trusted: word(trust), trusted_at: self.revision + 1, ..node.record.clone() };
        if word(trust).trusts(trust) {
            record.trust_revision = TrustRevision(record.trusted_at);
        }
        Ok(vec![Change::Node(id, record)])
    }

    /// Whether this manager is so new that some healthy node may not have found it yet.
    pub fn is_warming_up(&self, now: Time) -> bool {
        now < self.warm_at && self.nodes.values().any(|n| n.heard.is_none() && !n.is_removed())
    }

    /// When any node last reported. It stands for the present in decisions that are given no time.
    pub(super) fn last_report(&self) -> Time {
        self.nodes.values().flat_map(|it| &it.heard).fold(self.started, |last, it| last.max(it.at))
    }

    /// How long the node has been silent, if it is down.
    pub(super) fn downtime(&self, now: Time, node: &Node) -> Option<Duration> {
        node.live(now).is_none().then(|| now - node.heard.as_ref().map_or(self.started, |heard| heard.at))
    }

    /// Whether the serving nodes that pass `usable` could hold a chunk without this one.
    pub(super) fn can_spare(&self, id: NodeId, usable: impl Fn(&Node) -> bool) -> bool {
        let others = self.nodes.iter().filter(|&(&other, node)| {
            other != id && node.record.admin_state == AdminState::Serve && usable(node)
        });
        if self.has_three_hosts() {
            spans_three_hosts(others.map(|(_, node)| node))
        } else {
            others.map(|(&id, node)| node.server().ok_or(id)).collect::<BTreeSet<_>>().len() >= REPLICAS
        }
    }

    /// With fewer, a replica that must be rebuilt may share a host with another.
    pub(super) fn has_three_hosts(&self) -> bool {
        spans_three_hosts(self.nodes.values().filter(|node| !node.is_removed()))
    }

    pub(super) fn node(&self, id: NodeId) -> Result<&Node, Rejection> {
        self.nodes.get(&id).ok_or(Rejection::NoSuchNode(id))
    }
}

fn spans_three_hosts<'a>(mut nodes: impl Iterator<Item = &'a Node>) -> bool {
    let mut hosts = BTreeSet::new();
    nodes.any(|node| hosts.insert(&node.record.location.host) && hosts.len() == REPLICAS)
}
