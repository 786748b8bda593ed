//! Plays the manager and the operator.

use std::time::Duration;

use parvol_types::control::{Assignment, InitialConfig, Layout, NodeSpec, Target};
use parvol_types::limits::MIN_CHUNK_BYTES;
use parvol_types::ownership::{CutOrder, OwnerQuery, OwnerReply};
use parvol_types::trust::OperatorsWord;
use parvol_types::version::Level;
use parvol_types::{ChunkId, ClusterId, Epoch, MetadataVersion, ReplicaId, Term, Time, VolumeId};

use super::{AdminState, Cluster, Machine, behind, founder, holders, layout};

impl Cluster {
    /// Begins to move a machine's replicas to a new machine.
    pub fn start_move(&mut self, from: usize) {
        self.generation += 1;
        let to = self.machines.len();
        let mut machine = Machine::new(&self.world, to, self.machines[from].capacity_bytes);
        machine.member.serial = 2 + self.generation as u32;
        self.machines.push(machine);
        self.machines[from].admin_state = AdminState::Leaving;
        self.boot(to);
    }

    /// The move keeps the machine that was to leave, and replaces another.
    pub fn redirect_move(&mut self, stays: usize, leaves: usize) {
        self.machines[stays].admin_state = AdminState::Wanted;
        self.machines[leaves].admin_state = AdminState::Leaving;
        self.generation += 1;
        self.give_node_spec();
    }

    /// Waits until machine 0 has removed a leaving machine from every group, and stops that one for good.
    pub fn finish_move(&mut self, from: usize) {
        self.await_removal(from);
        self.kill(from);
        self.retire(from);
    }

    pub fn await_removal(&mut self, from: usize) {
        let member = self.machines[from].member;
        self.run_until(|cluster| {
            let is_out = |voters: &[ReplicaId]| !voters.contains(&member);
            cluster
                .report(0)
                .replicas
                .iter()
                .all(|it| it.leading.as_ref().is_some_and(|it| is_out(&it.voters)))
        });
    }

    /// Leaves a removed machine out of the assignments.
    pub fn retire(&mut self, from: usize) {
        self.machines[from].admin_state = AdminState::Retired;
        self.give_node_spec();
    }

    /// Does what `parvol node trust` does for a machine that was wiped.
    pub fn trust_successor(&mut self, at: usize) {
        self.vouched_successor = Some(self.machines[at].member);
        self.give_node_spec();
    }

    /// Does the same for a machine that is untrusted. As with the command, the word is for its present trust id.
    pub fn trust(&mut self, at: usize) {
        self.say(at, OperatorsWord::Trust);
    }

    /// Does what `parvol cluster upgrade` does.
    pub fn upgrade(&mut self) {
        self.level = Level::NEWEST;
        self.give_node_spec();
        self.volume.set_layout(self.layout()).unwrap();
    }

    pub fn say(&mut self, at: usize, word: fn(parvol_types::TrustId) -> OperatorsWord) {
        let report = self.report(at);
        self.machines[at].awaits_trust = report.is_isolated;
        self.machines[at].trusted = word(report.trust);
        self.machines[at].trusted_at += 1;
        self.give_node_spec();
    }

    /// Tells the nodes, in a new version of the metadata, that the volume has one more chunk.
    pub fn grow(&mut self) {
        (self.chunks, self.generation) = (self.chunks + 1, self.generation + 1);
        self.give_node_spec();
    }

    pub fn prefer_leader(&mut self, chunk: u32, at: usize) {
        self.preferred.insert(chunk, at);
        self.generation += 1;
        self.give_node_spec();
    }

    /// Does what a manager does before an owner sends vouches of these terms.
    pub fn store_floors(&mut self, floors: &[(u32, Term)]) {
        if floors.iter().any(|(chunk, floor)| self.floors.get(chunk) < Some(floor)) {
            self.floors.extend(floors.iter().copied());
            self.give_node_spec();
        }
    }

    /// Does what a restore of the metadata to before every vouch does.
    pub fn restart_manager_without_floors(&mut self) {
        (self.sessions, self.floors) = Default::default();
    }

    pub fn give_node_spec(&mut self) {
        for at in 0..self.machines.len() {
            if let Some(node_spec) = self
                .node_spec(at, &self.layout())
                .filter(|_| self.has_manager && self.machines[at].gets_node_spec)
            {
                self.reconcile(at, node_spec);
                self.machines[at].is_new = false;
            }
        }
    }

    /// Does what a manager does with a node's report, which comes each second, and at once from a new node that has
    /// reached a peer.
    pub(super) fn hear_report(&mut self, at: usize) {
        let machine = &mut self.machines[at];
        let clock = machine.clock(&self.world);
        let is_heard = self.has_manager && machine.gets_node_spec && !machine.is_paused;
        let Some(node) = machine.running.as_mut().filter(|_| is_heard) else { return };
        let contact = node.newness().contact();
        if contact.is_none() && self.world.now() < machine.report_at {
            return;
        }
        machine.report_at = self.world.now() + Duration::from_secs(1);
        let (now, id) = (behind(&self.world, self.manager_lag), machine.member.node);
        let is_set_back = self.sessions.hear(now, id, &node.testimonies());
        if let Some(cookie) = self.sessions.cookie(now, id) {
            node.call(move |node, _| node.keep_cookie(clock, cookie));
        }
        if is_set_back {
            self.machines.iter_mut().for_each(|machine| machine.first_contact = Some(0));
        }
        let (Some(number), machine) = (contact, &mut self.machines[at]) else { return };
        let is_first = *machine.first_contact.get_or_insert(number) == number;
        let node_spec = self.node_spec(at, &self.layout()).unwrap();
        self.reconcile(
            at,
            NodeSpec { is_first, contact: Some(number), assignments: Vec::new(), ..node_spec },
        );
        self.machines[at].step(&self.world);
    }

    pub fn layout(&self) -> Layout {
        Layout {
            floors: Vec::from_iter(self.floors.clone()),
            watermarks: self.all_watermarks(),
            positions: self.positions.clone(),
            ..layout(&self.machines, self.chunks, self.level)
        }
    }

    /// The orders that make a machine hold a volume, if it runs.
    pub fn node_spec(&self, at: usize, volume: &Layout) -> Option<NodeSpec> {
        let machine = &self.machines[at];
        let node = machine.running.as_ref()?;
        let members = |index, admin_state| -> Vec<_> {
            holders(&self.machines, index)
                .filter(|it| it.admin_state == admin_state)
                .map(|it| it.member)
                .collect()
        };
        let founders = |index| {
            holders(&self.machines, index).take(3).map(|it| founder(it.member.node.0 as usize - 1)).collect()
        };
        let assignment = |index| Assignment {
            chunk: ChunkId { volume: volume.volume, index },
            chunk_bytes: MIN_CHUNK_BYTES,
            replica: machine.member,
            trust: machine.trust.unwrap(),
            initial_config: InitialConfig { voters: founders(index), epoch: Epoch::new(0) },
            target: Target { generation: self.generation, voters: members(index, AdminState::Wanted) },
            floor: volume.floors.iter().find(|it| it.0 == index).map_or(Term(0), |it| it.1),
            leaving: members(index, AdminState::Leaving),
            preferred_leader: Some(
                members(index, AdminState::Wanted)[self.preferred.get(&index).copied().unwrap_or(0)],
            ),
            vouched_successor: self.vouched_successor,
            deleted_snapshots: self.deleted_snapshots.clone(),
            volume_bytes: volume.size_bytes,
            record: Vec::new(),
        };
        Some(NodeSpec {
            level: self.level,
            cluster: ClusterId(1),
            disk: node.report().disk,
            version: MetadataVersion { revision: self.generation, ..Default::default() },
            ancestor: Default::default(),
            record: Vec::new(),
            assignments: (0..volume.chunks.len() as u32)
                .filter(|index| machine.chunks.contains(index))
                .map(assignment)
                .collect(),
            removals: Vec::new(),
            peers: volume.nodes.clone(),
            trusted: machine.trusted.into(),
            trusted_at: machine.trusted_at,
            reserve_released: self.is_reserve_released,
            revoked: Vec::new(),
            keep_peers: false,
            is_first: machine.is_new,
            contact: None,
        })
    }

    pub(super) fn admit_cut(&mut self, now: Time, query: &OwnerQuery) -> Option<CutOrder> {
        let (id, _) = query.cut?;
        let rendezvous = self.rendezvous.entry(id).or_default();
        rendezvous.hear(now, id, VolumeId(1), query);
        rendezvous.order(now, &[VolumeId(1)], VolumeId(1))
    }

    pub fn answer_reader(&self, query: &OwnerQuery) -> OwnerReply {
        let floor = |&chunk| (chunk, self.floors.get(&chunk).copied().unwrap_or_default());
        OwnerReply {
            floors: query.chunks.iter().map(floor).collect(),
            watermarks: self.all_watermarks(),
            positions: self.positions.clone(),
            ..OwnerReply::default()
        }
    }

    /// What a manager that hears every running node tells a gateway.
    pub fn answer_owner(&self, query: &OwnerQuery) -> OwnerReply {
        let target = |&index: &u32| {
            let wanted = holders(&self.machines, index).filter(|it| it.admin_state == AdminState::Wanted);
            (index, Target { generation: self.generation, voters: wanted.map(|it| it.member).collect() })
        };
        let running = self.machines.iter().filter(|it| !it.is_paused).filter_map(|it| it.running.as_ref());
        let questions = running.clone().flat_map(|node| node.owner_questions()).filter(|it| it.id.is_some());
        let untrusted_replicas = running.flat_map(|node| node.report().replicas).filter(|it| it.untrusted);
        OwnerReply {
            epoch: Epoch::new(self.owners),
            targets: query.chunks.iter().map(target).collect(),
            leaderless: untrusted_replicas
                .map(|it| it.chunk.index)
                .chain(questions.map(|it| it.chunk.index))
                .collect(),
            ..OwnerReply::confirming(query)
        }
    }
}
