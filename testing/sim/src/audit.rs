//! After the faults: every request is answered, redundancy returns, replicas agree, and all is quiet.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::time::Duration;

use parvol_client::Request;
use parvol_types::control::ReplicaReport;
use parvol_types::limits::{MIB, REPLICAS};
use parvol_types::{ChunkId, NodeId};
use parvol_wire::{RequestBody, ResponseBody};
use rand::Rng as _;

use crate::recorder::{act_as, count};
use crate::{Fault, Probe, Simulation, Violation};

/// How long anything that is promised may take. Speed is the benchmarks' business.
pub(crate) const TIMEOUT: Duration = Duration::from_secs(60);
/// On top of that for repair, which the manager may do one chunk at a time.
const TIMEOUT_PER_CHUNK: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(10);
/// Longer than any wait that a group keeps no timer for.
const QUIET_FOR: Duration = Duration::from_secs(6);
/// What an empty store may still use, beside the 64th of its file that its journal need not sweep.
const EMPTY_BYTES: u64 = MIB;

impl Simulation {
    /// Runs until a condition holds, or for so long. Returns whether it holds.
    pub fn run_until(
        &mut self,
        most: Duration,
        mut holds: impl FnMut(&mut Self) -> bool,
    ) -> Result<bool, Violation> {
        let start = self.now();
        while !holds(self) {
            let waited = self.now() - start;
            if waited >= most {
                return Ok(false);
            }
            self.run_for(LOOK_EVERY.max(waited / 50))?;
        }
        Ok(true)
    }

    /// Runs until a condition holds, which it must.
    pub fn demand(
        &mut self,
        awaited: &'static str,
        holds: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), Violation> {
        self.demand_with_operator(TIMEOUT, awaited, holds)
    }

    /// The same for what may have to wait until every chunk has moved.
    pub(crate) fn demand_after_moves(
        &mut self,
        awaited: &'static str,
        holds: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), Violation> {
        self.demand_with_operator(self.time_to_move_every_chunk(), awaited, holds)
    }

    pub(crate) fn time_to_move_every_chunk(&self) -> Duration {
        let chunks = self.plan.volumes.len() as u64 * self.plan.volumes.iter().max().unwrap_or(&0);
        TIMEOUT + TIMEOUT_PER_CHUNK * chunks as u32
    }

    pub(crate) fn demand_within(
        &mut self,
        timeout: Duration,
        awaited: &'static str,
        holds: impl FnMut(&mut Self) -> bool,
    ) -> Result<(), Violation> {
        act_as("audit", 0);
        tracing::trace!(awaited, "waits");
        if self.run_until(timeout, holds)? { Ok(()) } else { Err(self.stuck(awaited)) }
    }

    pub(crate) fn stuck(&self, awaited: &'static str) -> Violation {
        Violation::Stuck { awaited, state: self.describe() }
    }

    /// Runs until every request is answered, but for those that a lack of space may stall.
    pub fn demand_answers(&mut self) -> Result<(), Violation> {
        self.demand_answers_to("answers")
    }

    /// Ends every fault.
    pub fn heal(&mut self) -> Result<(), Violation> {
        self.heal_all_but(None)
    }

    pub(crate) fn heal_all_but(&mut self, spared: Option<NodeId>) -> Result<(), Violation> {
        self.world.heal_net();
        self.heal_readers();
        self.cure(Fault::StopManager, NodeId(1));
        self.cure(Fault::TakeOverFromPaused, NodeId(1));
        for node in (1..=self.plan.nodes as u32).map(NodeId) {
            self.cure(Fault::Drain, node);
            if Some(node) != spared {
                self.heal_machine(node);
            }
        }
        self.run_for(Duration::ZERO)
    }

    pub(crate) fn heal_machine(&mut self, node: NodeId) {
        self.machine(node).drive.lose_power_after(None);
        for fault in [
            Fault::FailWrites,
            Fault::SlowDisk,
            Fault::ThrottleDisk,
            Fault::FillFileSystem,
            Fault::Isolate,
            Fault::Pause,
            Fault::Stutter,
            Fault::Kill,
        ] {
            self.cure(fault, node);
        }
    }

    /// Demands all that a healed cluster owes.
    pub fn audit(&mut self) -> Result<(), Violation> {
        self.recover_for_unknown_volumes()?;
        self.demand_answers()?;
        if self.plan.is_short_of_space() && self.rng.random() {
            self.free_space()?;
        }
        self.burst(20);
        self.demand_answers()?;
        self.read_everything()?;
        self.free_space()?;
        // The manager may meanwhile move a replica to a node that has no room for it.
        let mut holders = self.holders();
        while let Err(violation) = self.demand_convergence() {
            let has_moved = std::mem::replace(&mut holders, self.holders()) != holders;
            if !matches!(violation, Violation::Stuck { .. })
                || !has_moved
                || self.occupancy_after_repair().excess_bytes.is_empty()
            {
                return Err(violation);
            }
            count("moves to a node without room", 1);
            self.free_space()?;
        }
        self.demand_answers_to_readers()?;
        self.compare_replicas()?;
        self.demand_verification()?;
        self.audit_snapshots()?;
        self.expect_owners_to_vouch();
        self.copies.note_audit();
        self.restored = None;
        count("audits", 1);
        Ok(())
    }

    /// A stall must not hide a wrong answer, so the faults end and the audit is made all the same.
    pub(crate) fn look_past(&mut self, violation: Violation) -> Violation {
        if !matches!(violation, Violation::Stuck { .. }) {
            return violation;
        }
        self.heal().and_then(|()| self.audit()).err().filter(Violation::is_wrong_answer).unwrap_or(violation)
    }

    /// Runs a cluster without faults until it is whole, and its owners have long been in touch with the manager.
    pub fn settle(&mut self) -> Result<(), Violation> {
        self.demand_convergence()?;
        self.expect_owners_to_vouch();
        Ok(())
    }

    fn demand_convergence(&mut self) -> Result<(), Violation> {
        self.demand("the writes that there is room for", |simulation| simulation.is_idle())?;
        self.demand_after_moves("three trusted voters for every chunk", |simulation| simulation.is_whole())?;
        let mut stirred = self.now();
        self.demand_after_moves("silence", |simulation| {
            if !simulation.is_quiet() {
                stirred = simulation.now();
            }
            simulation.now() - stirred >= QUIET_FOR
        })
    }

    /// Has a new owner read all that may have been written, which settles every outcome.
    pub fn read_everything(&mut self) -> Result<(), Violation> {
        for volume in self.volumes() {
            self.demand("an attachment", |simulation| simulation.attach(volume, None).is_some())?;
            let owner = self.gateways.last_mut().expect("it was just attached");
            owner.script.extend(self.plan.workload.arenas(owner.size_bytes()).map(Request::Read));
        }
        self.demand_answers()?;
        // The earlier owners do not know yet, and must find that they are shut out.
        self.burst(10);
        self.demand_answers()
    }

    /// Deletes every volume. Whatever the faults were, their space must come back.
    pub(crate) fn demand_space_back(&mut self) -> Result<(), Violation> {
        self.volumes().into_iter().for_each(|volume| self.delete(volume));
        self.demand("the space of deleted volumes", |simulation| {
            let nodes = simulation.machines.iter().filter_map(|machine| machine.running.as_ref());
            let mut reports = nodes.map(|running| running.node.report());
            reports.all(|report| report.used_bytes <= EMPTY_BYTES + report.meters.store.file_bytes / 64)
        })
    }

    pub(crate) fn groups(&self) -> BTreeMap<ChunkId, Vec<ReplicaReport>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for running in self.machines.iter().filter_map(|machine| machine.running.as_ref()) {
            for replica in running.node.report().replicas {
                groups.entry(replica.chunk).or_default().push(replica);
            }
        }
        groups
    }

    /// Whether every chunk has three trusted voters in sync, and no other replica is left anywhere (C13).
    pub fn is_whole(&self) -> bool {
        let layouts = self.histories.keys().filter_map(|&volume| self.control.attachment(self.now(), volume));
        let chunks: usize = layouts.map(|attachment| attachment.layout.chunks.len()).sum();
        let groups = self.groups();
        groups.len() == chunks
            && groups
                .iter()
                .all(|(chunk, group)| self.histories.contains_key(&chunk.volume) && is_whole(group))
    }

    fn is_quiet(&self) -> bool {
        self.busy_groups() == 0 && self.is_whole()
    }

    /// The leaders' bytes have been read and judged, so equal replicas are right ones.
    fn compare_replicas(&mut self) -> Result<(), Violation> {
        let groups = self.groups();
        for volume in self.volumes() {
            let mut probe = Probe::new(self, volume);
            for (&chunk, group) in groups.iter().filter(|(chunk, _)| chunk.volume == volume) {
                for range in self.plan.workload.ends_of_a_chunk() {
                    self.compare_digests(&mut probe, chunk, group, &RequestBody::Digest { range })?;
                }
            }
        }
        Ok(())
    }

    pub(crate) fn compare_digests(
        &mut self,
        probe: &mut Probe,
        chunk: ChunkId,
        group: &[ReplicaReport],
        ask: &RequestBody,
    ) -> Result<(), Violation> {
        let mut digests = Vec::new();
        for report in group {
            digests.push((report.replica, self.digest(probe, report.replica.node, chunk, ask)?));
        }
        if digests.iter().any(|(_, digest)| *digest != digests[0].1) {
            return Err(Violation::Diverged(format!("chunk {chunk}, {ask:?}: {digests:?}")));
        }
        Ok(())
    }

    /// A replica that finds damage on the way repairs it, and is asked again.
    fn digest(
        &mut self,
        probe: &mut Probe,
        node: NodeId,
        chunk: ChunkId,
        ask: &RequestBody,
    ) -> Result<u128, Violation> {
        let start = self.now();
        while self.now() - start < TIMEOUT {
            if let Some(Ok(ResponseBody::Digest { digest, .. })) =
                probe.ask(self, node, chunk, ask.clone())?
            {
                return Ok(digest);
            }
            self.run_for(LOOK_EVERY)?;
        }
        let state = format!("node {node}, chunk {chunk}, {ask:?}\n{}", self.describe());
        Err(Violation::Stuck { awaited: "a replica to be repaired", state })
    }

    fn describe(&self) -> String {
        let mut text = self.broken.map(|node| format!("  node {node} is broken\n")).unwrap_or_default();
        self.problems().iter().for_each(|problem| _ = writeln!(text, "  status: {problem}"));
        let occupancy = self.occupancy();
        for gateway in self.gateways.iter().filter(|gateway| !gateway.is_idle()) {
            _ = writeln!(text, "  {}", gateway.describe(self.now()));
            if let Some(owed) = gateway.first_unexcused(|chunk| occupancy.may_stall(chunk)) {
                _ = writeln!(text, "    is owed an answer to {owed}");
            }
        }
        for machine in &self.machines {
            let state = machine.running.as_ref().map(|running| {
                let (report, busy) = (running.node.report(), running.node.busy_groups());
                format!(
                    "{busy} busy groups, {} of {} bytes, full: {}, spare: {}, should have room: {}",
                    report.used_bytes,
                    report.capacity_bytes,
                    report.full,
                    running.node.spare_bytes(),
                    occupancy.has_room(machine.id)
                )
            });
            _ = writeln!(text, "  node {}: {}", machine.id, state.as_deref().unwrap_or("down"));
        }
        for (chunk, group) in self.groups().iter().filter(|(_, group)| !is_whole(group)) {
            for ReplicaReport { replica, term, untrusted, leading, data_bytes, .. } in group {
                tracing::trace!(%chunk, group = ?self.group(replica.node, *chunk), "is stuck");
                let leading = leading.as_ref().map(|it| {
                    format!(
                        "leads {} learners {} in sync {}",
                        list(&it.voters),
                        list(&it.learners),
                        list(&it.in_sync)
                    )
                });
                _ = writeln!(
                    text,
                    "  chunk {chunk}: {replica}, term {term}, {data_bytes} bytes, untrusted: {untrusted} {}",
                    leading.unwrap_or_default()
                );
            }
        }
        text
    }
}

fn is_whole(group: &[ReplicaReport]) -> bool {
    let mut leaders = group.iter().filter_map(|replica| replica.leading.as_ref());
    let is_led = leaders.next().is_some_and(|leader| {
        leader.voters.len() == REPLICAS
            && leader.learners.is_empty()
            && group.iter().all(|report| leader.in_sync.contains(&report.replica) && !report.untrusted)
    });
    group.len() == REPLICAS && is_led && leaders.next().is_none()
}

fn list(items: &[impl ToString]) -> String {
    format!("[{}]", items.iter().map(ToString::to_string).collect::<Vec<_>>().join(" "))
}
