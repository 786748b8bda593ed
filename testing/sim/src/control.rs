//! The control plane: the manager's own decisions, with a list for a metadata store and late
//! deliveries for HTTP.

use std::collections::{BTreeMap, BTreeSet};

use parvol_api::{Attach, Attachment, Create, HEARTBEAT, Heartbeat, HeartbeatReply, Owner, Rejection};
use parvol_manager::cluster::{Change, Cluster, Policy, STORE_POSITIONS_EVERY, Survey, Topic};
use parvol_types::control::Layout;
use parvol_types::ownership::{OwnerQuery, OwnerReply};
use parvol_types::{
    ChunkId, ClusterId, Incarnation, MetadataVersion, NodeId, Term, Time, TimelineId, VolumeId,
};
use rand::Rng as _;

use crate::gateway::Gateway;
use crate::machine::Machine;
use crate::recorder::{act_as, count};
use crate::{MetadataMistake, Plan, Rng};

pub(crate) const CLUSTER: ClusterId = ClusterId(7);

/// The contents of the metadata store.
#[derive(Clone)]
pub struct Backup {
    cluster: ClusterId,
    /// Each decision, with its revision.
    commits: Vec<(u64, Vec<Change>)>,
}

impl Backup {
    pub(crate) fn without_last_commit(mut self) -> Self {
        let last = self.commits.last().map(|it| it.0);
        self.commits.retain(|it| Some(it.0) != last);
        self
    }
}

pub(crate) struct Control {
    policy: Policy,
    mistake: Option<MetadataMistake>,
    takes_snapshots: bool,
    is_encrypted: bool,
    stored: Backup,
    /// Absent while the manager is down.
    pub cluster: Option<Cluster>,
    /// The nodes that cannot reach the manager, though they reach everyone else.
    pub hidden: BTreeSet<NodeId>,
    /// Whether gateways are told of no change to their layouts, as when their watches lag.
    pub withholds_layouts: bool,
    tenure: u64,
    balanced_at: Option<u64>,
    positions_due: Time,
    /// The time of the last round.
    now: Time,
    attachments: u64,
    /// The greatest size of each volume that a gateway has been told.
    sizes: BTreeMap<VolumeId, u64>,
    /// Whether the operator has trusted any disk in this run.
    has_trusted: bool,
    /// The term of each chunk's last vouch, and the replicas that ran when its owner first named that to a manager.
    pub vouches: BTreeMap<ChunkId, (Term, Vec<Incarnation>)>,
}

impl Control {
    pub fn new(plan: &Plan) -> Self {
        let cluster = Cluster::new(CLUSTER, plan.policy, Time::default());
        // The first volumes then have the ids 1, 2 and so on, which scenarios rely on.
        let changes = cluster.begin_timeline(TimelineId(0));
        let mut control = Self {
            policy: plan.policy,
            mistake: plan.metadata_mistake,
            takes_snapshots: plan.takes_snapshots,
            is_encrypted: plan.is_encrypted,
            stored: Backup { cluster: CLUSTER, commits: Vec::new() },
            cluster: Some(cluster),
            hidden: BTreeSet::new(),
            withholds_layouts: false,
            tenure: 1,
            balanced_at: None,
            positions_due: Time::default(),
            now: Time::default(),
            attachments: 0,
            sizes: BTreeMap::new(),
            has_trusted: false,
            vouches: BTreeMap::new(),
        };
        control.commit(changes);
        control
    }

    /// Starts a manager that knows only what was stored.
    pub fn restart(&mut self, now: Time) {
        if self.cluster.is_none() {
            let mut cluster = Cluster::new(self.stored.cluster, self.policy, now);
            self.stored
                .commits
                .iter()
                .for_each(|(revision, changes)| cluster.apply(*revision, changes.clone()));
            (self.tenure, self.balanced_at, self.now) = (self.tenure + 1, None, now);
            let changes = cluster.begin_timeline(self.timeline(0));
            self.cluster = Some(cluster);
            self.commit(changes);
        }
    }

    pub fn backup(&self) -> Backup {
        self.stored.clone()
    }

    /// Restarts the manager on a backup, or on nothing.
    pub fn restore(&mut self, now: Time, backup: Option<Backup>) {
        self.stored =
            backup.unwrap_or(Backup { cluster: ClusterId(CLUSTER.0 + self.tenure), commits: Vec::new() });
        self.cluster = None;
        self.restart(now);
    }

    /// Restarts the manager on metadata that is rebuilt from the nodes.
    pub fn recover(&mut self, now: Time, survey: &Survey, old: Option<Cluster>, is_complete: bool) {
        let rebuilt = survey.rebuild(self.timeline(1), old.as_ref(), is_complete).expect("nodes reported");
        self.restore(
            now,
            Some(Backup { cluster: rebuilt.cluster, commits: vec![(rebuilt.revision, rebuilt.changes)] }),
        );
    }

    /// Unique, and in no order, as random ones are.
    fn timeline(&self, which: u64) -> TimelineId {
        let scrambled = (2 * self.tenure + which).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 12;
        TimelineId(if self.mistake == Some(MetadataMistake::CountersOnly) { 0 } else { scrambled })
    }

    pub fn has_heard_all(&self, now: Time, nodes: usize) -> bool {
        self.nodes_up(now) == nodes
    }

    /// How many nodes the manager counts as up. None, if it is down itself.
    pub fn nodes_up(&self, now: Time) -> usize {
        self.cluster.as_ref().map_or(0, |cluster| cluster.status(now, String::new()).nodes.up)
    }

    /// Makes a decision and stores it, unless it is rejected or the manager is down.
    pub fn decide(
        &mut self,
        decide: impl FnOnce(&Cluster) -> Result<Vec<Change>, Rejection>,
    ) -> Option<&mut Cluster> {
        let cluster = self.cluster.as_ref()?;
        let changes = cluster.check_metadata(self.now).and_then(|()| decide(cluster)).ok()?;
        Some(self.commit(changes))
    }

    /// Decides on an operator's trust, and returns whether it was given.
    pub fn trust(&mut self, decide: impl FnOnce(&Cluster) -> Result<Vec<Change>, Rejection>) -> bool {
        let is_given = self.decide(decide).is_some();
        self.has_trusted |= is_given;
        is_given
    }

    fn commit(&mut self, changes: Vec<Change>) -> &mut Cluster {
        let cluster = self.cluster.as_mut().expect("the manager is up");
        if !changes.is_empty() {
            act_as("manager", 1);
            tracing::trace!(?changes, "decided");
            let revision = cluster.version().revision + u64::from(changes.iter().any(Change::is_decision));
            self.stored.commits.push((revision, changes.clone()));
            cluster.apply(revision, changes);
        }
        cluster
    }

    /// Stores the positions of a volume's disks, or of all, if the manager is up.
    pub fn store_positions(&mut self, under: Option<VolumeId>) {
        for changes in self.cluster.as_ref().map(|it| it.store_positions(under)).unwrap_or_default() {
            self.decide(|_| Ok(changes));
        }
    }

    /// Notes what a gateway is about to be told.
    fn tell(&mut self, attachment: Attachment) -> Attachment {
        let Layout { volume, size_bytes, .. } = attachment.layout;
        let before = self.sizes.insert(volume, size_bytes).unwrap_or(0);
        assert!(size_bytes >= before, "volume {volume} went back from {before} bytes to {size_bytes}");
        attachment
    }

    /// What a gateway that follows the volume is told.
    pub fn layout(&mut self, now: Time, volume: VolumeId) -> Option<Attachment> {
        let cluster = self.cluster.as_ref()?;
        let attachment = match self.mistake {
            Some(MetadataMistake::UnconfirmedGrowth) if self.has_grown(now, volume) => {
                cluster.attachment(now, volume)
            }
            _ => cluster.confirmed_attachment(now, volume),
        };
        attachment.ok().map(|attachment| self.tell(attachment))
    }

    fn has_grown(&self, now: Time, volume: VolumeId) -> bool {
        self.attachment(now, volume).map(|it| it.layout.size_bytes) > self.sizes.get(&volume).copied()
    }

    /// Volumes are named by their ids.
    pub fn create(&mut self, now: Time, chunks: u64, chunk_bytes: u64) -> Option<VolumeId> {
        let volume = self.cluster.as_ref()?.next_volume_id();
        let request = Create {
            name: volume.to_string(),
            size: chunks * chunk_bytes,
            chunk_size: chunk_bytes,
            token: volume.0,
            wrapped_key: self.is_encrypted.then(|| crate::encryption::new_key(volume)),
        };
        let cluster = self.decide(|cluster| cluster.create(now, &request))?;
        assert_eq!(cluster.lookup(&request.name), Ok(volume));
        self.sizes.remove(&volume);
        Some(volume)
    }

    pub fn attach(&mut self, now: Time, volume: VolumeId) -> Option<Attachment> {
        self.attachments += 1;
        self.store_positions(Some(volume));
        let request = Attach {
            owner: Owner { name: "gateway".into(), token: self.attachments, process: None },
            force: true,
        };
        let attachment =
            self.decide(|cluster| cluster.attach(&volume.to_string(), &request))?.attachment(now, volume);
        attachment.ok().map(|attachment| self.tell(attachment))
    }

    pub fn attachment(&self, now: Time, volume: VolumeId) -> Option<Attachment> {
        self.cluster.as_ref()?.attachment(now, volume).ok()
    }

    /// One round of reports, planning, orders and layouts. Anyone may be left out of it.
    pub fn tick(&mut self, now: Time, machines: &mut [Machine], gateways: &mut [Gateway], rng: &mut Rng) {
        self.now = now;
        for machine in machines.iter_mut().filter(|machine| !machine.is_isolated && rng.random_ratio(3, 4)) {
            if !self.hidden.contains(&machine.id) {
                self.visit(now, machine);
            }
        }
        // The operator trusts no older copy, so a replica that was replaced meanwhile has nothing to keep.
        for (node, _) in Vec::from_iter(self.cluster.iter().flat_map(|it| it.holders_of_unexamined(now))) {
            assert!(self.has_trusted, "node {node} keeps a replaced replica, although no disk was trusted");
            let running = &machines[node.0 as usize - 1].running;
            let mut replicas = running.iter().flat_map(|running| running.node.report().replicas);
            assert!(replicas.all(|it| !it.marks.has_lost_writes), "node {node} reports lost writes");
            self.decide(|cluster| cluster.discard_lost_writes(now, node));
        }
        if self.positions_due <= now {
            self.positions_due = now + STORE_POSITIONS_EVERY;
            self.store_positions(None);
        }
        self.plan(now);
        for topic in self.cluster.as_mut().map(Cluster::take_news).unwrap_or_default() {
            if let Topic::NodeSpec(node) = topic
                && let Some(running) = &mut machines[node.0 as usize - 1].running
            {
                running.wants_node_spec = true;
            }
        }
        for gateway in gateways.iter_mut().filter(|gateway| gateway.is_running()) {
            let volume = gateway.id;
            gateway.query_manager(now, |query| {
                self.note_vouches(volume, query, machines);
                self.answer_owner(now, volume, query)
            });
        }
        for gateway in gateways.iter_mut().filter(|gateway| gateway.is_running() && rng.random_ratio(1, 4)) {
            if !self.withholds_layouts
                && let Some(attachment) = self.layout(now, gateway.id)
            {
                gateway.follow(attachment);
            }
        }
    }

    fn note_vouches(&mut self, volume: VolumeId, query: &OwnerQuery, machines: &[Machine]) {
        for &(index, term) in &query.floors {
            let chunk = ChunkId { volume, index };
            if self.vouches.get(&chunk).is_none_or(|last| last.0 < term) {
                let groups = machines.iter().filter_map(|it| it.running.as_ref()?.node.group(chunk));
                self.vouches.insert(chunk, (term, groups.map(|it| it.identity().incarnation).collect()));
            }
        }
    }

    fn answer_owner(&mut self, now: Time, volume: VolumeId, query: &OwnerQuery) -> Option<OwnerReply> {
        self.decide(|cluster| Ok(cluster.raise_floors(volume, query)))?;
        if self.takes_snapshots {
            let report = parvol_api::GatewayReport { epoch: query.epoch, ..Default::default() };
            self.decide(|cluster| Ok(cluster.finish_snapshot(volume, query)))?
                .hear_gateway(now, volume, &report);
        }
        let cluster = self.cluster.as_mut()?;
        let reply = cluster.answer_owner(now, volume, query).ok()?;
        Some(match self.mistake {
            Some(MetadataMistake::AnyOwnerConfirmed) if reply.epoch != query.epoch => {
                let latest = OwnerQuery { epoch: reply.epoch, ..query.clone() };
                OwnerReply {
                    epoch: query.epoch,
                    is_continued: true,
                    floors: query.floors.clone(),
                    ..cluster.answer_owner(now, volume, &latest).ok()?
                }
            }
            _ => reply,
        })
    }

    fn visit(&mut self, now: Time, machine: &mut Machine) {
        let Some(running) = machine.running.as_mut().filter(|running| !running.process.is_paused) else {
            return;
        };
        act_as("node", machine.id.0.into());
        let compares = self.compares_versions();
        if let Some(mut node_spec) = running.node_spec.take() {
            if !compares {
                node_spec.ancestor = MetadataVersion { revision: u64::MAX, ..running.node.report().version };
            }
            running.has_refused_node_spec = running.node.call(|node, _| node.reconcile(node_spec)).is_err();
            running.process.wake();
        }
        let version = running.node.report_version();
        if running.ordered.0 != self.tenure && self.cluster.is_some() {
            running.wants_node_spec = true;
        }
        if running.reported.is_none_or(|(reported, at)| reported != version || now - at >= HEARTBEAT) {
            let mut report = running.node.report();
            if let Some(cluster) = self.cluster.as_ref().filter(|_| !compares) {
                report.version = cluster.version();
                report.replicas.iter_mut().for_each(|replica| replica.newest = Default::default());
            }
            let beat = running.reporter.next(report);
            count("reports of a full disk", beat.report.full.into());
            let mut heard = self.hear(now, beat.clone());
            if heard == Some(HeartbeatReply::SendInventory) {
                let inventory = running.node.inventory();
                if let Some(cluster) = self.decide(|cluster| cluster.admit_inventory(now, &inventory)) {
                    cluster.hear_inventory(now, &inventory);
                }
            }
            if matches!(heard, Some(HeartbeatReply::Resend | HeartbeatReply::SendInventory)) {
                heard = self.hear(now, running.reporter.complete(beat));
            }
            if let Some(HeartbeatReply::Current(Some(cookie))) = heard {
                let clock = running.process.clock(now);
                running.node.call(move |node, _| node.keep_cookie(clock, cookie));
            }
            let questions = running.node.owner_questions();
            if let Some(Ok(answers)) =
                self.cluster.as_mut().map(|it| it.answer_owner_questions(now, machine.id, &questions))
                && !answers.is_empty()
            {
                running.node.call(move |node, _| node.on_owners_gone(answers));
                running.process.wake();
            }
            running.is_superseded |= heard == Some(HeartbeatReply::Superseded);
            let is_refused = matches!(heard, Some(HeartbeatReply::Duplicate(_) | HeartbeatReply::Wait(_)));
            assert!(!is_refused, "node {} has one address, so it is no duplicate", machine.id);
            running.reported = heard.map(|_| (version, now));
        }
        if let Some(cluster) =
            self.cluster.as_ref().filter(|_| running.wants_node_spec && running.reported.is_some())
        {
            let keeps_cursor = compares || running.ordered.0 == self.tenure;
            let since = if keeps_cursor { cluster.revision_of(running.ordered.1) } else { 0 };
            (running.node_spec, running.wants_node_spec) = (cluster.node_spec(machine.id, since), false);
            running.ordered = (
                self.tenure,
                running.node_spec.as_ref().map(|node_spec| node_spec.version).unwrap_or_default(),
            );
        }
    }

    fn compares_versions(&self) -> bool {
        !matches!(self.mistake, Some(MetadataMistake::NoComparison | MetadataMistake::CountersOnly))
    }

    fn hear(&mut self, now: Time, beat: Heartbeat) -> Option<HeartbeatReply> {
        let cluster = self.cluster.as_mut()?;
        let mut changes =
            cluster.admit(now, &beat).inspect_err(|_| cluster.note_foreign(now, beat.report.node)).ok()?;
        if !self.compares_versions() {
            changes.retain(|change| !matches!(change, Change::Outdated(_)));
        }
        count("old metadata noticed", matches!(changes[..], [Change::Outdated(_)]).into());
        Some(self.commit(changes).hear(now, beat))
    }

    fn plan(&mut self, now: Time) {
        let Some(cluster) = self.cluster.as_ref().filter(|cluster| !cluster.is_warming_up(now)) else {
            return;
        };
        cluster.check_invariants(now);
        let mut changes = cluster.repair(now);
        count("steps of repair", changes.len() as u64);
        if changes.is_empty() && self.balanced_at.replace(cluster.stirs()) != Some(cluster.stirs()) {
            changes = cluster.balance(now);
            count("steps of balancing", changes.len() as u64);
        }
        self.decide(|_| Ok(changes));
    }
}
