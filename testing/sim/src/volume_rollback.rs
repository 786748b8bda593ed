//! A volume goes back to a snapshot while a node is away, others crash, and the rollback is cut short and repeated (C26).

use parvol_api::{Rollback, RollbackTarget, SnapshotName};
use parvol_client::RollbackStage;
use parvol_manager::cluster::PendingRollback;
use parvol_types::{SnapshotId, VolumeId};
use rand::Rng as _;
use rand::seq::IteratorRandom;

use crate::gateway::Gateway;
use crate::plan::one_of;
use crate::recorder::count;
use crate::{Fault, Simulation, Violation};

impl Simulation {
    /// The cluster must be healthy, and is left so.
    pub(crate) fn roll_a_volume_back(&mut self) -> Result<(), Violation> {
        let Some(volume) = self.volumes().into_iter().choose(&mut self.rng) else { return Ok(()) };
        // A long chain would take minutes to delete.
        let latest = self.snapshots.kept(volume).into_iter().rev().take(4);
        let known = latest.filter(|&it| self.histories[&volume].has_one_cut(it));
        let Some(snapshot) = known.choose(&mut self.rng) else { return Ok(()) };
        self.settle()?;
        self.write_for_a_while()?;
        let absent = self.any_node();
        let fault = one_of(&mut self.rng, [Fault::Kill, Fault::PowerLoss, Fault::Isolate, Fault::Pause]);
        self.inflict(fault, absent);
        self.write_for_a_while()?;
        self.readers.retain(|reader| reader.id != volume);
        self.detach(volume);
        self.control.decide(|it| Ok(it.release(volume, it.latest_epoch(volume).expect("it exists"))));

        let mut rollback = self.begin_rollback(volume, snapshot)?;
        if self.rng.random() {
            let steps = self.rng.random_range(1..12);
            for _ in 0..steps {
                self.advance_rollback(rollback);
                let fuse = self.draw_fuse();
                self.run_for(4 * fuse)?;
            }
            self.detach(volume);
            self.heal()?;
            let crashed = self.any_node();
            self.inflict(Fault::PowerLoss, crashed);
            self.heal()?;
            rollback = self.begin_rollback(volume, snapshot)?;
            count("rollbacks that were repeated", 1);
        }
        self.demand("a rollback", |simulation| simulation.advance_rollback(rollback) == RollbackStage::Done)?;
        self.detach(volume);
        self.control.decide(|it| it.finish_rollbacks(&[rollback])).expect("the manager is up");
        self.histories.get_mut(&volume).expect("it has one").roll_back(snapshot);

        self.demand("an attachment", |simulation| simulation.attach(volume, None).is_some())?;
        self.write_for_a_while()?;
        if self.rng.random() {
            self.delete_snapshot((volume, snapshot));
            self.write_for_a_while()?;
        }
        self.heal()?;
        self.recover(None)?;
        self.audit()
    }

    fn write_for_a_while(&mut self) -> Result<(), Violation> {
        let requests = one_of(&mut self.rng, [8, 60, 200]);
        self.burst(requests);
        self.demand_answers()
    }

    fn begin_rollback(
        &mut self,
        volume: VolumeId,
        snapshot: SnapshotId,
    ) -> Result<PendingRollback, Violation> {
        let (name, token) = (self.snapshots.name(volume, snapshot), self.rng.random());
        let target = SnapshotName { volume: volume.to_string(), name, volume_id: None };
        self.snapshots.forget_later(volume, snapshot);
        self.demand("a rollback to begin", |simulation| {
            let now = simulation.now();
            let begun = simulation.control.decide(|cluster| {
                let epoch = cluster.identify(&target.volume)?.epoch;
                let targets = vec![RollbackTarget { snapshot: target.clone(), snapshot_id: None, epoch }];
                cluster.begin_rollback(
                    now,
                    &Rollback { targets, delete_later_snapshots: true, different_instants: false, token },
                )
            });
            begun.is_some()
        })?;
        let attachment = self.control.attachment(self.now(), volume).expect("the manager is up");
        let host = self.new_host();
        self.gateways.push(Gateway::attach(attachment, None, host, &self.plan, &mut self.rng));
        Ok(self
            .control
            .cluster
            .as_ref()
            .and_then(|it| it.pending_rollback(&target.volume))
            .expect("it has begun"))
    }

    fn advance_rollback(&mut self, rollback: PendingRollback) -> RollbackStage {
        let may_revert = self
            .control
            .cluster
            .as_ref()
            .is_some_and(|it| it.may_roll_back(self.now(), &rollback) == Ok(true));
        self.owner(rollback.volume).roll_back(rollback, may_revert)
    }
}
