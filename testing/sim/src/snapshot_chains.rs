//! An operator's schedule of snapshots: long chains, pruning, and deletions that make room (C11, C21).

use std::time::Duration;

use parvol_types::VolumeId;
use parvol_types::limits::MAX_SNAPSHOTS;
use rand::Rng as _;
use rand::seq::{IndexedRandom, IteratorRandom};

use crate::recorder::count;
use crate::{Simulation, Violation};

/// Long enough for a snapshot, unless something is in its way.
const A_WHILE: Duration = Duration::from_secs(5);

impl Simulation {
    /// Takes a snapshot of a volume that has a manager, an owner and a majority with room, so it must be made.
    pub(crate) fn demand_snapshot(&mut self, volume: VolumeId) -> Result<(), Violation> {
        let before = self.snapshots.kept(volume).len();
        self.ask_for_snapshot(volume);
        self.await_snapshots()?;
        if self.snapshots.kept(volume).len() == MAX_SNAPSHOTS.min(before + 1) {
            count("snapshots that had to be made", 1);
            return Ok(());
        }
        let state = format!("  volume {volume}: {:?}", self.snapshots.last_rejection);
        Err(Violation::Stuck { awaited: "a snapshot", state })
    }

    /// Asks for a snapshot of every volume, which a lack of room may prevent.
    pub(crate) fn try_snapshots(&mut self) -> Result<(), Violation> {
        self.volumes().into_iter().for_each(|volume| self.ask_for_snapshot(volume));
        self.run_until(A_WHILE, |simulation| !simulation.snapshots.is_any_under_way()).map(drop)
    }

    /// Brings the first volume of a healthy cluster to the plan's number of snapshots, with changes between them.
    pub(crate) fn lengthen_chain(&mut self) -> Result<(), Violation> {
        let volume = self.volumes()[0];
        let missing = self.snapshots.kept(volume).len()..self.plan.chain_length;
        if !missing.is_empty() {
            self.settle()?;
        }
        for _ in missing {
            self.burst(4);
            if self.plan.is_short_of_space() { self.try_snapshots() } else { self.demand_snapshot(volume) }?;
        }
        count("chains of the greatest length", (self.snapshots.kept(volume).len() == MAX_SNAPSHOTS).into());
        Ok(())
    }

    /// Deletes up to a quarter of a volume's snapshots at once.
    pub(crate) fn prune_chain(&mut self, volume: VolumeId) {
        let kept = self.snapshots.kept(volume);
        let amount = self.rng.random_range(0..=kept.len() / 4);
        kept.choose_multiple(&mut self.rng, amount).for_each(|&it| self.delete_snapshot((volume, it)));
    }

    /// Deletes a snapshot, and waits until no deleted one takes space. Returns false if none took any.
    pub(crate) fn free_a_snapshot(&mut self) -> Result<bool, Violation> {
        let volumes = self.volumes();
        if volumes.iter().all(|&volume| self.snapshots.taking_space(volume).next().is_none()) {
            return Ok(false);
        }
        self.demand_manager()?;
        self.await_snapshots()?;
        let kept = |volume| self.snapshots.kept(volume).into_iter().map(move |snapshot| (volume, snapshot));
        if let Some(key) = volumes.into_iter().flat_map(kept).choose(&mut self.rng) {
            self.count_if_full("deletions of snapshots", 1);
            self.delete_snapshot(key);
        }
        self.demand("deleted snapshots to go from full disks", |it| it.holds_only_listed_snapshots())?;
        self.run_for(self.plan.control_pause)?;
        self.demand_answers_to("the writes that a snapshot's deletion makes room for").map(|()| true)
    }

    pub(crate) fn await_snapshots(&mut self) -> Result<(), Violation> {
        self.demand("snapshots to be made or given up", |simulation| !simulation.snapshots.is_any_under_way())
    }
}
