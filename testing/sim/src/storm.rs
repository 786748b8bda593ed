//! One round of a run: faults in bursts of traffic, a lasting outage, healing, an audit.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_types::{NodeId, Time};
use rand::Rng as _;
use rand::seq::IndexedRandom;

use crate::plan::one_of;
use crate::recorder::count;
use crate::{Fault, Simulation, Violation};

/// Each of these leaves a majority of every chunk healthy.
pub(crate) const OUTAGES: [Fault; 14] = [
    Fault::Kill,
    Fault::Pause,
    Fault::PowerLoss,
    Fault::Isolate,
    Fault::Deafen,
    Fault::Mute,
    Fault::Cut,
    Fault::DropLargePackets,
    Fault::BlockPort,
    Fault::ExhaustDescriptors,
    Fault::StallDisk,
    Fault::HangReads,
    Fault::FailWrites,
    Fault::FailReads,
];

struct Storm {
    /// The only node that may lose data.
    victim: NodeId,
    /// The victim's replicas are gone for good, which may happen once between two audits.
    is_written_off: bool,
    is_lost: bool,
    is_restored: bool,
    cures: BTreeMap<(Time, u32), (Fault, NodeId)>,
}

impl Simulation {
    /// Plays every round of the plan.
    pub fn play(&mut self) -> Result<(), Violation> {
        self.use_up_eras()?;
        if let Some(failure) = self.plan.partial_failure {
            self.endure(failure)?;
        }
        if let Some(rollback) = self.plan.rollback {
            self.roll_back(rollback)?;
        }
        if self.plan.has_unnoticed_restore {
            self.restore_unnoticed()?;
        }
        if self.plan.fails_over {
            self.fail_over()?;
        } else if self.rng.random_ratio(1, 3) && !self.plan.is_short_of_space() {
            self.settle()?;
        }
        for _ in 0..self.plan.rounds {
            self.create_a_volume_if_none()?;
            self.lengthen_chain()?;
            self.use_up_eras()?;
            // Damage may lie unnoticed, so until it is searched for, no other disk may lose data.
            let damaged = self.machines.iter().find(|machine| machine.is_damaged).map(|machine| machine.id);
            let victim = damaged.unwrap_or_else(|| self.any_node());
            let mut storm = Storm {
                victim,
                is_written_off: false,
                is_lost: false,
                is_restored: false,
                cures: BTreeMap::new(),
            };
            self.inflict(Fault::BackUp, victim);
            self.machine(victim).snapshot = None;
            self.inflict(Fault::SaveMemory, victim);
            self.inflict(Fault::SaveGateways, victim);
            let metadata = self.control.backup();
            if self.plan.is_short_of_space() && self.rng.random() {
                self.fill_volumes()?;
            }
            self.rage(&mut storm)?;
            self.heal_all_but(Some(victim))?;
            (self.broken, self.is_broken_for_good) = (Some(victim), storm.is_lost);
            self.restored = storm.is_restored.then_some(victim);
            self.outlast(&storm)?;
            self.broken = storm.is_lost.then_some(victim);
            self.heal_all_but(self.broken)?;
            let may_need_trust = storm.is_written_off || self.machine(victim).is_damaged;
            self.recover(may_need_trust.then_some(victim))?;
            if self.plan.is_short_of_space() {
                self.demand_service_while_full()?;
            }
            self.audit()?;
            if self.broken.take().is_some() {
                self.heal()?;
                self.audit()?;
            }
            if self.plan.damages_several_disks && self.machine(victim).is_damaged {
                self.search_for_damage(victim)?;
            }
            if self.plan.sets_metadata_back {
                self.set_metadata_back(metadata)?;
            }
        }
        if self.plan.takes_snapshots && !self.plan.is_short_of_space() {
            self.roll_a_volume_back()?;
        }
        if self.plan.trusts_damage && !self.plan.is_short_of_space() {
            self.trust_a_damaged_disk()?;
        }
        let is_sound = !self.plan.is_short_of_space() && self.machines.iter().all(|it| !it.is_damaged);
        if self.plan.restores_two_disks && is_sound && !self.restore_two_disks()? {
            return Ok(());
        }
        self.demand_space_back()
    }

    /// A start reads a node's journal, and an audit its blocks. After that, another disk may fail.
    fn search_for_damage(&mut self, node: NodeId) -> Result<(), Violation> {
        self.inflict(Fault::Kill, node);
        self.heal()?;
        self.recover(Some(node))?;
        self.audit()?;
        self.machine(node).is_damaged = false;
        count("damaged disks that count as sound again", 1);
        Ok(())
    }

    fn rage(&mut self, storm: &mut Storm) -> Result<(), Violation> {
        for number in 0..self.plan.faults_per_round {
            let fault = *self.plan.faults.choose(&mut self.rng).expect("some fault is on");
            let node = if fault.loses_data() { storm.victim } else { self.any_node() };
            if self.plan.restores_gateways() && self.rng.random_ratio(1, 3) {
                self.inflict(Fault::SaveGateways, node);
            }
            // What is late on one connection and not on another is what leaves holes.
            if self.rng.random_bool(self.plan.hold_up_chance) {
                self.inflict(Fault::HoldUp, node);
            }
            if self.plan.has_readers && self.rng.random_ratio(1, 3) {
                self.disturb_a_reader();
            }
            if self.plan.takes_snapshots {
                self.use_snapshots_in_traffic(storm)?;
            }
            // A fault in a quiet cluster finds little, and steady traffic would take too long.
            let requests = one_of(&mut self.rng, [8, 60, 60, 200]) / self.histories.len() as u64;
            self.burst(requests);
            if self.plan.is_short_of_space() && self.rng.random_ratio(2, self.plan.faults_per_round) {
                self.move_data();
            }
            let fuse = self.draw_fuse();
            self.run_with_cures(storm, fuse)?;
            if self.machine(storm.victim).is_damaged && self.rng.random() {
                self.inflict(Fault::Inspect, storm.victim);
            }
            if self.rng.random_ratio(1, 16) {
                self.disconnect_clients();
            }
            if self.plan.restores_memory() && self.rng.random_ratio(1, 6) {
                self.inflict(Fault::SaveMemory, storm.victim);
            }
            if self.admits(storm, fault, node) {
                self.inflict(fault, node);
                storm.is_restored |= matches!(fault, Fault::RollBack | Fault::RestoreMemory);
                let lasts = one_of(&mut self.rng, [20, 500, 500, 2500, 9000]);
                let ends = self.now() + Duration::from_millis(self.rng.random_range(0..lasts));
                storm.cures.extend((fault != Fault::Lose).then_some(((ends, number), (fault, node))));
            }
            if fault == Fault::RollBack && self.rng.random() {
                self.inflict(Fault::BackUp, node);
            }
            if self.rng.random_ratio(3, 4) {
                let gap = self.rng.random_range(Duration::ZERO..=self.plan.fault_gap);
                self.run_with_cures(storm, gap)?;
            }
        }
        Ok(())
    }

    /// The owner hears of a snapshot with its next layout, so there must be requests for as long as that takes.
    fn use_snapshots_in_traffic(&mut self, storm: &mut Storm) -> Result<(), Violation> {
        self.use_snapshots();
        for _ in 0..self.rng.random_range(0..6) {
            self.burst(20 / self.histories.len() as u64);
            self.run_with_cures(storm, self.plan.control_pause / 2)?;
        }
        Ok(())
    }

    /// A time after which the requests of a burst are still under way.
    pub(crate) fn draw_fuse(&mut self) -> Duration {
        let hop = self.plan.net.latency.most + self.plan.drive.latency.most + self.plan.step_time;
        self.rng.random_range(Duration::ZERO..=4 * hop)
    }

    fn admits(&mut self, storm: &mut Storm, fault: Fault, node: NodeId) -> bool {
        if fault == Fault::RestoreMemory {
            return !storm.is_written_off;
        }
        if !matches!(fault, Fault::Wipe | Fault::Lose) {
            return fault != Fault::RollBack
                || !storm.is_written_off && self.machine(node).backup.size_bytes() > 0;
        }
        if storm.is_written_off || fault == Fault::Lose && self.plan.nodes == 3 {
            return false;
        }
        (storm.is_written_off, storm.is_lost) = (true, fault == Fault::Lose);
        true
    }

    fn run_with_cures(&mut self, storm: &mut Storm, duration: Duration) -> Result<(), Violation> {
        let end = self.now() + duration;
        while let Some(entry) = storm.cures.first_entry().filter(|entry| entry.key().0 <= end) {
            let ((due, _), (fault, node)) = entry.remove_entry();
            self.run_for(due - self.now())?;
            self.cure(fault, node);
            if storm.is_lost {
                self.machine(storm.victim).kill();
            }
        }
        self.run_for(end - self.now())
    }

    /// With one node broken all must work, manager or no manager, once the others may vote (C7, C9, C12).
    fn outlast(&mut self, storm: &Storm) -> Result<(), Violation> {
        let victim = storm.victim;
        let outage = if storm.is_lost { Fault::Lose } else { one_of(&mut self.rng, OUTAGES) };
        if !storm.is_lost {
            self.heal_machine(victim);
            self.run_for(Duration::ZERO)?;
            // Replicas that the storm has made untrusted may first regain their votes, though not catch up.
            let most = one_of(&mut self.rng, [Duration::ZERO, Duration::from_secs(5)]);
            self.run_until(most, |simulation| simulation.untrusted_replicas_beside(Some(victim)).is_empty())?;
            self.inflict(outage, victim);
        }
        self.demand_answers_to("answers with one node broken")?;
        if self.rng.random() {
            // A chunk that nobody has asked may still need a vouch or a trust, and so the manager.
            if !self.plan.is_short_of_space() {
                self.demand_node_spec_reconciled(victim)?;
                self.volumes().into_iter().for_each(|volume| self.ask_every_chunk(volume, false));
                self.demand_answers_to("answers with one node broken")?;
                self.demand_answers_to_readers_beside(outage)?;
            }
            self.demand_node_spec_reconciled(victim)?;
            // A restored gateway may have been replaced meanwhile, and a takeover needs the manager.
            if !self.gateways.iter().any(|gateway| gateway.is_attaching()) {
                self.inflict(Fault::StopManager, victim);
            }
        }
        self.burst(100);
        if self.plan.is_short_of_space() {
            self.move_data();
            self.count_if_full("outages", 1);
            self.demand_reads("answers with one node broken")?;
        }
        self.demand_answers()?;
        count("outages that were outlasted", 1);
        Ok(())
    }

    /// Runs until all nodes but one have obeyed their latest orders. That may not be until a repair has ended.
    pub fn demand_node_spec_reconciled(&mut self, but: NodeId) -> Result<(), Violation> {
        let nodes = self.machines.iter_mut().filter_map(|machine| machine.running.as_mut());
        nodes.for_each(|running| running.wants_node_spec = true);
        self.demand_after_moves("the manager's last word to arrive", |simulation| {
            simulation.has_reconciled(but)
        })
    }

    /// A replica that was never made, or that no gateway was told of, is no part of a majority.
    fn has_reconciled(&mut self, but: NodeId) -> bool {
        let now = self.now();
        for gateway in &mut self.gateways {
            if let Some(attachment) = self.control.layout(now, gateway.id) {
                gateway.follow(attachment);
            }
        }
        let mut nodes =
            self.machines.iter().filter(|machine| machine.id != but).map(|machine| &machine.running);
        nodes.all(|running| {
            running.as_ref().is_some_and(|it| {
                it.reported.is_some()
                    && !it.wants_node_spec
                    && it.node_spec.is_none()
                    && !it.has_refused_node_spec
            })
        })
    }

    pub(crate) fn any_node(&mut self) -> NodeId {
        NodeId(self.rng.random_range(1..=self.plan.nodes as u32))
    }
}
