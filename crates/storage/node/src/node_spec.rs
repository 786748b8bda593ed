//! The node's side of the control plane: it obeys orders and writes reports.

use std::collections::BTreeMap;

use parvol_consensus::HardState;
use parvol_types::access::CredentialId;
use parvol_types::control::{
    Assignment, Inventory, JournalSpan, Newness, NodeAddress, NodeReport, NodeSpec, ReplicaReport,
    StoreReport,
};
use parvol_types::limits::{MAX_ASSIGNED_MEMBERS, MAX_CHUNK_BYTES, MAX_RECORD_BYTES, MAX_REVOCATIONS};
use parvol_types::set_back::{Cookie, Testimony};
use parvol_types::version::{LaterLevel, Level, Program};
use parvol_types::{ChunkId, ReplicaId, Time};

use crate::Node;
use crate::replica::Replica;
use crate::saved::{self, MetadataCopy, SavedNode, SavedReplica};
use crate::space::{has_room_for_replica, records};

/// Why a node ignored orders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SpecError {
    /// They come from a manager with other metadata.
    #[error("the manager belongs to another cluster than this node's disk; check the list of managers")]
    OtherCluster,
    /// They are for the disk that this one replaced, or their metadata lacks a decision that this
    /// node has obeyed. Old metadata could otherwise make a destroyed replica again, empty (C16).
    #[error("the orders are out of date")]
    Stale,
    /// This program is too old for the cluster.
    #[error(transparent)]
    Level(#[from] LaterLevel),
}

impl Node {
    /// Makes, steers and destroys replicas as the manager says. The next step carries it out.
    pub fn reconcile(&mut self, node_spec: NodeSpec) -> Result<(), SpecError> {
        if self.cluster().is_some_and(|cluster| cluster != node_spec.cluster) {
            return Err(SpecError::OtherCluster);
        }
        let reconciled = self.saved.as_ref().map(|saved| saved.version).unwrap_or_default();
        let follows = reconciled.is_within(node_spec.version) || reconciled.is_within(node_spec.ancestor);
        if node_spec.disk != self.context.disk || !follows {
            return Err(SpecError::Stale);
        }
        LaterLevel::check(node_spec.level)?;

        self.context.store.raise_level(node_spec.level);
        let id = self.context.config.id;
        let kept = self.saved.iter().filter(|_| node_spec.keep_peers).flat_map(|saved| &saved.peers);
        let peers: BTreeMap<_, _> = kept.chain(&node_spec.peers).map(|&peer| (peer.node, peer)).collect();
        let peers = peers.into_values().filter(|peer| peer.node != id).collect();
        let record =
            Some(node_spec.record).filter(|record| record.len() <= MAX_RECORD_BYTES).unwrap_or_default();
        let disks = self.context.stale_disk_detector.history.clone();
        let registered_as = (self.context.config.address, self.context.trust);
        let saved = SavedNode {
            id,
            cluster: node_spec.cluster,
            peers,
            version: node_spec.version,
            record,
            disks,
            registered_as,
            scrub: self.saved.as_ref().map(|saved| saved.scrub).unwrap_or_default(),
            revoked: node_spec.revoked.into_iter().take(MAX_REVOCATIONS).collect(),
            positions: self.saved.as_ref().map(|saved| saved.positions.clone()).unwrap_or_default(),
            marks: self.marks,
        };
        if self.saved.as_ref() != Some(&saved) {
            // The store keeps changes in order, so the version is durable before anything below is.
            self.saving =
                Some(self.context.store.save_node(saved::encode(&saved, self.context.store.level()), true));
            let has_new_peers = self.saved.as_ref().is_none_or(|old| old.peers != saved.peers);
            self.saved = Some(saved);
            if has_new_peers {
                self.configure_peers();
            }
        }
        self.has_reconciled = true;
        self.context.note_node_spec(node_spec.trusted.reached);
        self.context.space.set_reserve_released(node_spec.reserve_released);
        for (chunk, id) in node_spec.removals {
            if self.deferred.get(&chunk).is_some_and(|deferred| deferred.replica == id) {
                self.deferred.remove(&chunk);
            }
            if self.replicas.get(chunk).is_some_and(|replica| replica.id() == id) {
                let first = self.replicas.first_from(ChunkId { index: 0, ..chunk }).map(Replica::chunk);
                let next = self.replicas.first_from(ChunkId { index: chunk.index + 1, ..chunk });
                // This goes first, so that no crash leaves it behind.
                if first == Some(chunk) && next.is_none_or(|it| it.chunk().volume != chunk.volume) {
                    self.context.relays.forget(&mut self.context.store, chunk.volume);
                }
                self.replicas.destroy(&mut self.context, chunk);
                self.report_version += 1;
            }
        }
        if node_spec.is_first && self.replicas.is_empty() && !node_spec.assignments.is_empty() {
            self.context.peers.continuity.note_first_replicas();
        }
        if let Some(contact) = node_spec.contact {
            self.context.peers.continuity.on_contact_echoed(contact, node_spec.is_first);
        }
        let waived =
            Vec::from_iter(node_spec.assignments.iter().filter(|it| is_waived(it)).map(|it| it.chunk));
        for assignment in node_spec.assignments {
            self.assign(assignment);
        }
        let (word, revision) = (node_spec.trusted.word, node_spec.trusted_at);
        if word.is_about(self.context.trust)
            && self.context.positions.take_word(word, revision, self.context.now)
        {
            for (chunk, floor) in node_spec.trusted.floors {
                self.replicas.touch(chunk).into_iter().for_each(|it| it.raise_term(floor));
            }
            for chunk in waived.into_iter().chain(node_spec.trusted.except) {
                self.replicas.touch(chunk).into_iter().for_each(|it| it.ignore_trust(revision));
            }
            self.replicas.touch_where(|it| !it.was_trusted_at(revision), |it| it.take_word(word, revision));
        }
        self.note_if_caught_up();
        Ok(())
    }

    /// Whether the last orders are durable. Each is saved, so a caller that does not wait for this can give
    /// them faster than the disk takes them.
    pub fn is_ready_for_node_spec(&self) -> bool {
        self.saving.is_none()
    }

    pub(crate) fn retry_deferred_assignments(&mut self) {
        let possible = self.deferred.values().filter(|it| match self.replicas.get(it.chunk) {
            Some(_) => records::fits(&self.context.store, it.chunk, &it.record),
            None => self.may_make(it),
        });
        for assignment in possible.cloned().collect::<Vec<_>>() {
            self.assign(assignment);
        }
    }

    /// Whether there is room for a new replica. A founder may use the journal's reserve while another
    /// founder is down, since the chunk's first election then needs it.
    fn may_make(&self, assignment: &Assignment) -> bool {
        let founders = &assignment.initial_config.voters;
        let is_down = |id: &ReplicaId| *id != assignment.replica && !self.context.peers.table.is_up(id.node);
        let is_needed = founders.contains(&assignment.replica) && founders.iter().any(is_down);
        let store = &self.context.store;
        has_room_for_replica(store) && records::fits(store, assignment.chunk, &assignment.record)
            || is_needed && store.has_room_for_state()
    }

    /// If there is no room for an assignment's record, defers that and leaves the rest to be done now.
    fn defer_long_record(&mut self, assignment: &mut Assignment) {
        if let Some(stored) = self.replicas.get(assignment.chunk).map(Replica::metadata)
            && !records::fits(&self.context.store, assignment.chunk, &assignment.record)
        {
            self.deferred.insert(assignment.chunk, assignment.clone());
            // A manager takes the size in a report to mean that the record has it too.
            (assignment.record, assignment.volume_bytes) = (stored.record.clone(), stored.volume_bytes);
        }
    }

    fn assign(&mut self, mut assignment: Assignment) {
        if self.unreadable.contains(&assignment.chunk) {
            return;
        }
        self.deferred.remove(&assignment.chunk);
        if self.replicas.get(assignment.chunk).is_none() && !self.may_make(&assignment) {
            self.deferred.insert(assignment.chunk, assignment);
            return;
        }
        self.defer_long_record(&mut assignment);
        let Assignment {
            chunk,
            chunk_bytes,
            replica: id,
            trust,
            initial_config,
            target,
            preferred_leader,
            ..
        } = assignment;
        let members = [&target.voters[..], &assignment.leaving].concat();
        let metadata =
            MetadataCopy { volume_bytes: assignment.volume_bytes, record: assignment.record, members };
        if metadata.record.len() > MAX_RECORD_BYTES || metadata.members.len() > MAX_ASSIGNED_MEMBERS {
            return tracing::error!(%chunk, "ignoring a malformed assignment");
        }
        if self.replicas.get(chunk).is_none() {
            let mut state = HardState::initial_config(&initial_config);
            // An earlier run may have made it already.
            state.marks.may_have_forgotten = self.marks.may_have_forgotten && trust != self.context.trust;
            let saved = SavedReplica { id, chunk_bytes, trust, state, metadata: metadata.clone() };
            if id.node != self.context.config.id
                || chunk_bytes > MAX_CHUNK_BYTES
                || chunk.index == crate::relays::HANDOVER_INDEX
                || !saved.state.is_well_formed(chunk_bytes)
            {
                return tracing::error!(%chunk, "ignoring a malformed assignment");
            }
            self.context.store.save(chunk, saved::encode(&saved, self.context.store.level()), false);
            let mut replica = Replica::open(&mut self.context, chunk, saved, Vec::new());
            if preferred_leader == Some(id) && target.generation == 0 {
                replica.wake();
            }
            self.replicas.insert(chunk, replica);
            self.report_version += 1;
        }
        // An earlier member on this node stays until the manager names it for removal.
        let Some(replica) = self.replicas.get(chunk).filter(|replica| replica.id() == id) else { return };
        let (is_steered, is_stored) =
            (replica.is_steered(&target, preferred_leader), *replica.metadata() == metadata);
        let has_deletions = replica.group().deleted_snapshots() == assignment.deleted_snapshots;
        self.has_grown |= replica.metadata().volume_bytes < metadata.volume_bytes;
        if replica.group().term() < assignment.floor {
            self.replicas.touch(chunk).expect("it was just seen").raise_term(assignment.floor);
        }
        if !is_steered {
            self.replicas.touch(chunk).expect("it was just seen").steer(target, preferred_leader);
        }
        if let Some(successor) = assignment.vouched_successor {
            self.replicas.touch(chunk).expect("it was just seen").waive_predecessor(successor);
        }
        if !has_deletions {
            self.replicas
                .touch(chunk)
                .expect("it was just seen")
                .delete_snapshots(assignment.deleted_snapshots);
        }
        if !is_stored {
            records::charge(&mut self.context.store, chunk, &metadata.record);
            self.replicas.touch(chunk).expect("it was just seen").set_metadata(metadata);
        }
    }

    /// What the node holds of the metadata.
    pub fn inventory(&self) -> Inventory {
        let (record, mut peers) =
            self.saved.as_ref().map(|saved| (saved.record.clone(), saved.peers.clone())).unwrap_or_default();
        let own = |saved: &SavedNode| Some(NodeAddress { node: saved.id, address: saved.registered_as.0? });
        peers.extend(self.saved.as_ref().and_then(own));
        let replicas = self.replicas.iter().map(Replica::inventory).collect();
        Inventory { report: self.report(), record, peers, revoked: self.revoked().into(), replicas }
    }

    /// The credentials that its transport must refuse, also when it starts without a manager.
    pub fn revoked(&self) -> &[CredentialId] {
        self.saved.as_ref().map_or(&[], |saved| &saved.revoked)
    }

    /// What its first replicas wait for.
    pub fn newness(&self) -> Newness {
        self.context.peers.continuity.newness()
    }

    /// What it can tell a manager about set-backs.
    pub fn testimonies(&self) -> Vec<Testimony> {
        self.context.peers.cookies.testimonies(self.context.now, self.newness() != Newness::None)
    }

    /// Takes the cookie in a manager's reply to a report.
    pub fn keep_cookie(&mut self, now: Time, cookie: Cookie) {
        self.context.peers.cookies.on_managers_cookie(now, cookie);
    }

    /// Changes whenever the report has news other than counters, space used or a copy's progress.
    pub fn report_version(&self) -> u64 {
        self.report_version
    }

    fn report_of(&self, replica: &Replica) -> ReplicaReport {
        let (mut report, store) = (replica.report(&self.context), &self.context.store);
        // Until its first node spec, this run does not know what the last one had deferred.
        let may_be_deferred = || match self.has_reconciled {
            true => self.deferred.contains_key(&report.chunk),
            false => !records::any_fits(store, report.chunk),
        };
        report.marks.may_lack_record =
            report.chunk.index == 0 && (replica.has_unsaved_metadata() || may_be_deferred());
        report
    }

    /// What the node has to say of itself, at most a few hundredths of a second old.
    pub fn report(&self) -> NodeReport {
        let (usage, span) = (self.context.store.usage(), self.context.store.journal_span());
        let journal =
            JournalSpan { opened_at: span.start, durable: span.end, opened_revision: self.opened_revision };
        NodeReport {
            node: self.context.config.id,
            cluster: self.cluster(),
            program: Program::OWN,
            level: self.context.store.level(),
            disk: self.context.disk,
            trust: self.context.trust,
            version: self.durable_version,
            is_saving_node_spec: self.saving.is_some() || self.has_grown,
            store: StoreReport {
                is_volatile: self.context.config.is_volatile,
                journal: Some(journal),
                waiver: self.context.announced_waiver(),
                lineage: (self.context.store.level() >= Level::THIRD)
                    .then(|| self.context.positions.report(&self.context.store)),
                fading_owners: match self.context.store.level() >= Level::THIRD {
                    true => self.inbound.fading_owners(self.context.now),
                    false => Vec::new(),
                },
            },
            capacity_bytes: usage.capacity_bytes,
            used_bytes: usage.used_bytes,
            room_bytes: self.context.space.expected_writable_bytes(&self.context.store),
            reserve_bytes: self.context.space.reserve_bytes(&self.context.store),
            full: self.context.is_full(),
            slowness: self.context.health.slowness(self.context.now),
            replicas: self.replicas.iter().map(|replica| self.report_of(replica)).collect(),
            server: self.context.config.server,
            is_isolated: self.context.peers.continuity.is_isolated() && !self.replicas.is_empty(),
            newness: self.newness(),
            testimonies: self.testimonies(),
            running_owners: self.inbound.running_owners(self.context.now),
            reachable_peers: self.context.peers.table.reachable(self.context.now).collect(),
            counters: self.context.meters.counters,
            meters: self.context.meters.report(&self.context.store, self.context.now),
        }
    }
}

/// Whether the operator has written this member off, for its successor on the node's next disk. The chunk may have
/// served without any majority that it knows of, so no word about its disk makes it a voter again (C9).
fn is_waived(assignment: &Assignment) -> bool {
    let id = assignment.replica;
    assignment.leaving.contains(&id)
        && assignment.vouched_successor.is_some_and(|next| next.node == id.node && next.serial > id.serial)
}
