//! Metadata that is restored from a backup, falls back a commit or is lost, and its recovery (C16).
//!
//! Clients keep writing throughout, and the manager hears only some of the nodes at first. In that time
//! the operator does not know, and goes on attaching, growing, replacing and draining.

use std::time::Duration;

use parvol_api::{NodeState, Rejection};
use parvol_manager::cluster::Survey;
use parvol_types::NodeId;
use parvol_types::control::NodeReport;
use rand::Rng as _;
use rand::seq::IndexedRandom;

use crate::control::Backup;
use crate::plan::one_of;
use crate::recorder::count;
use crate::{Fault, Simulation, Violation};

/// What changes the metadata, or the nodes' copies of it, and loses no data.
const ACTIONS: [Fault; 8] = [
    Fault::KillGateway,
    Fault::TakeOver,
    Fault::TakeOverFromPaused,
    Fault::Grow,
    Fault::ReplaceVolume,
    Fault::Drain,
    Fault::Shutdown,
    Fault::Kill,
];
/// Long enough for every node to report several times.
const REPORTING: Duration = Duration::from_secs(3);
/// A recovery that missed a node may be followed by one that does not, and by one for unmade replicas.
const MOST_RECOVERIES: usize = 3;
/// Far more attempts than a healthy manager needs. It only turns a hang into a failure.
const MOST_CREATIONS: usize = 100;

/// A defence against old metadata that a test switches off, to show that the checks can fail.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MetadataMistake {
    /// Neither the manager nor the nodes compare versions.
    NoComparison,
    /// The same, and timelines are not random, so epochs and volume ids are mere counters.
    CountersOnly,
    /// Gateways are told of growth before the volume's nodes have stored it.
    UnconfirmedGrowth,
    /// The manager lets an owner vouch although it knows of a later one.
    AnyOwnerConfirmed,
}

impl Simulation {
    /// The metadata as it is now.
    pub fn back_up_metadata(&self) -> Backup {
        self.control.backup()
    }

    /// Restarts the manager on a backup.
    pub fn restore_metadata(&mut self, backup: Backup) {
        self.control.restore(self.now(), Some(backup));
    }

    /// Cuts these nodes, and no others, off from the manager alone.
    pub fn hide_from_manager(&mut self, nodes: &[NodeId]) {
        self.control.hidden = nodes.iter().copied().collect();
    }

    /// Keeps gateways from hearing of changes to their layouts, or ends that.
    pub fn withhold_layouts(&mut self, withholds: bool) {
        self.control.withholds_layouts = withholds;
    }

    /// Sets the metadata back in a healed cluster, recovers it, and audits. `backup` is from before a storm.
    pub(crate) fn set_metadata_back(&mut self, mut backup: Backup) -> Result<(), Violation> {
        self.create_a_volume_if_none()?;
        self.hide_some_nodes();
        for _ in 0..self.rng.random_range(1..6) {
            if self.rng.random_ratio(1, 3) {
                backup = self.control.backup();
            }
            self.act()?;
        }
        let (kind, backup) = match self.rng.random_range(0..5) {
            0 => ("metadata lost", None),
            1 => ("metadata that fell back a commit", Some(self.control.backup().without_last_commit())),
            _ => ("metadata restored from a backup", Some(backup)),
        };
        count(kind, 1);
        self.control.restore(self.now(), backup);
        // The nodes that the old manager could not reach are those that would not expose the new one.
        let nodes = (1..=self.plan.nodes as u32).map(NodeId);
        self.control.hidden = nodes.filter(|node| !self.control.hidden.contains(node)).collect();
        if self.rng.random() {
            self.hide_some_nodes();
        }
        let pause = one_of(&mut self.rng, [Duration::ZERO, REPORTING, REPORTING]);
        self.run_for(pause)?;
        for _ in 0..self.rng.random_range(1..6) {
            self.act()?;
        }
        self.cure(Fault::TakeOverFromPaused, NodeId(1));
        let silent =
            self.rng.random_bool(0.5).then(|| NodeId(self.rng.random_range(1..=self.plan.nodes as u32)));
        self.recover_until_current(silent)?;
        self.heal()?;
        // A disk that the storm damaged may have failed to start again, while another node restarted.
        self.recover(self.machines.iter().find(|machine| machine.is_damaged).map(|machine| machine.id))?;
        self.audit()
    }

    fn hide_some_nodes(&mut self) {
        let share = one_of(&mut self.rng, [0.0, 0.3, 0.6]);
        let nodes = (1..=self.plan.nodes as u32).map(NodeId);
        self.control.hidden = nodes.filter(|_| self.rng.random_bool(share)).collect();
    }

    fn act(&mut self) -> Result<(), Violation> {
        let action = *ACTIONS.choose(&mut self.rng).expect("there are some");
        let node = NodeId(self.rng.random_range(1..=self.plan.nodes as u32));
        self.inflict(action, node);
        self.burst(20);
        let pause = one_of(&mut self.rng, [1, 30, 500, 2500]);
        self.run_for(Duration::from_millis(pause))?;
        self.cure(Fault::Kill, node);
        Ok(())
    }

    /// A disk that goes back can bring back a volume whose deletion an earlier recovery lost.
    pub(crate) fn recover_for_unknown_volumes(&mut self) -> Result<(), Violation> {
        let (now, cluster) = (self.now(), self.control.cluster.as_ref().expect("the manager is up"));
        let reports = self.machines.iter().filter_map(|machine| self.report(machine.id));
        let mut volumes = reports.flat_map(|report| report.replicas).map(|replica| replica.chunk.volume);
        let is_any_unknown =
            volumes.any(|volume| cluster.attachment(now, volume) == Err(Rejection::VolumeUnknown));
        if is_any_unknown && self.plan.sets_metadata_back {
            self.recover_until_current(None)?;
        }
        Ok(())
    }

    /// Does what `parvol status` and docs/operate.md tell the operator to do. The first recovery misses `silent`.
    pub fn recover_until_current(&mut self, mut silent: Option<NodeId>) -> Result<(), Violation> {
        for _ in 0..=MOST_RECOVERIES {
            self.control.hidden = silent.into_iter().collect();
            self.run_for(REPORTING + 4 * self.plan.control_pause)?;
            let now = self.now();
            let cluster = self.control.cluster.as_ref().expect("the manager is up");
            let problems = cluster.status(now, String::new()).problems;
            if let Some(advice) = problems.iter().find(|problem| problem.contains("manager recover")) {
                let old = self.control.cluster.take();
                self.run_for(REPORTING)?;
                let mut survey = Survey::default();
                for machine in self.machines.iter().filter(|machine| Some(machine.id) != silent) {
                    let Some(running) = &machine.running else { continue };
                    survey.insert(running.reporter.location().clone(), running.node.inventory());
                }
                count(if silent.is_some() { "recoveries with a silent node" } else { "recoveries" }, 1);
                self.control.recover(
                    self.now(),
                    &survey,
                    old,
                    silent.is_none() && advice.contains("--no-other-nodes"),
                );
            } else if silent.is_none()
                && self.control.has_heard_all(now, self.plan.nodes - self.broken.iter().count())
            {
                return self.forget_unused_volumes();
            }
            if silent.take().is_some() {
                self.run_for(REPORTING)?;
            }
        }
        let state = format!(
            "{:?}",
            self.control.cluster.as_ref().map(|it| it.status(self.now(), String::new()).problems)
        );
        Err(Violation::Stuck { awaited: "the metadata to be current", state })
    }

    /// A creation or a deletion that no node had heard of is lost with the metadata.
    fn forget_unused_volumes(&mut self) -> Result<(), Violation> {
        for volume in self.volumes() {
            if self.control.attachment(self.now(), volume).is_none() {
                let is_held = |report: NodeReport| report.replicas.iter().any(|it| it.chunk.volume == volume);
                let held =
                    (1..=self.plan.nodes as u32).filter_map(|node| self.report(NodeId(node))).any(is_held);
                if held || self.histories[&volume].was_owned() {
                    return Err(Violation::Stuck {
                        awaited: "a volume to be recovered",
                        state: volume.to_string(),
                    });
                }
                self.detach(volume);
                self.histories.remove(&volume);
            }
        }
        let now = self.now();
        let cluster = self.control.cluster.as_ref().expect("the manager is up");
        for unwanted in
            cluster.volume_summaries(now).into_iter().filter(|it| !self.histories.contains_key(&it.id))
        {
            count("deleted volumes that came back", 1);
            self.control.decide(|cluster| cluster.delete(&unwanted.name, true));
        }
        self.create_a_volume_if_none()
    }

    /// The last one may have been lost with the metadata.
    pub(crate) fn create_a_volume_if_none(&mut self) -> Result<(), Violation> {
        for _ in 0..MOST_CREATIONS {
            if !self.histories.is_empty() {
                return Ok(());
            }
            self.end_drains_that_leave_too_few_nodes();
            self.create_volume(self.plan.volumes[0]);
            self.run_for(REPORTING)?;
        }
        Err(Violation::Stuck { awaited: "a volume to be created", state: String::new() })
    }

    /// A node that holds nothing may always be drained, and the manager rightly creates no volume on two nodes.
    fn end_drains_that_leave_too_few_nodes(&mut self) {
        let nodes = self.control.cluster.as_ref().map(|it| it.node_views(self.now())).unwrap_or_default();
        let drained: Vec<_> = nodes.iter().filter(|node| node.state == NodeState::Drained).collect();
        if self.plan.nodes - drained.len() < 3 {
            drained.iter().for_each(|node| self.cure(Fault::Drain, node.id));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Plan;

    #[test]
    fn a_volume_is_created_after_two_of_four_empty_nodes_were_drained() -> Result<(), Violation> {
        let mut cluster = Simulation::start(Plan { nodes: 4, ..Plan::plain(1) })?;
        cluster.delete(cluster.volumes()[0]);
        cluster.inflict(Fault::Drain, NodeId(1));
        cluster.inflict(Fault::Drain, NodeId(2));
        cluster.create_a_volume_if_none()?;
        cluster.audit()
    }
}
