//! Destroys each disk in turn, in a copy of the world, and demands every acknowledged write back.
//!
//! `copies` counts the disks that hold an entry. This checks that the survivors can also use what they hold.

use parvol_types::version::Level;

use super::{HostId, Step, World, replica};
use crate::{Link, Promise, Sight, Violation};

impl World {
    /// Whether some replica's copy has been cut short, and no later one has finished.
    pub(crate) fn has_log_only_replica(&self) -> bool {
        self.hosts.iter().any(|host| !host.retired && host.disk.live.state.log_only_after.is_some())
    }

    /// Tries the loss of every disk that would be the only one of its group to have lost data.
    /// If one is fatal, the world is left as that trial ended.
    pub fn try_losing_each_disk(&mut self) -> Result<(), Violation> {
        for lost in 0..self.hosts.len() {
            if self.hosts[lost].retired || !self.may_destroy_data(lost) {
                continue;
            }
            let mut trial = self.clone();
            if let Err(Violation { what, .. }) = trial.recover_without(lost) {
                *self = trial;
                return Promise::Durable
                    .require(false, || format!("with the disk of host {lost} lost: {what}"));
            }
        }
        self.sights.note(Sight::OutlastedLoss, self.has_log_only_replica());
        Ok(())
    }

    /// Whether a host's data may be lost for good. A reset, which a rollback can still cause, is such a loss too.
    pub(crate) fn may_destroy_data(&self, at: HostId) -> bool {
        let mut others = self.hosts_of(self.hosts[at].chunk).into_iter().filter(|&other| other != at);
        self.may_lose_data(at) && !others.any(|other| self.may_have_diverged(other))
    }

    /// A number that changes when a running replica logs or applies a change of members.
    pub(crate) fn membership_progress(&self) -> u64 {
        self.groups().map(|group| group.latest_members().index.0 + group.chunk_state().members.index.0).sum()
    }

    /// Tries the loss of each disk at the worst moment for a change of members.
    pub(crate) fn try_losing_each_disk_in_a_blackout(&mut self) -> Result<(), Violation> {
        let mut trial = self.clone();
        let outcome = trial.black_out().and_then(|()| trial.try_losing_each_disk());
        if outcome.is_err() {
            *self = trial;
        }
        self.sights.note(Sight::LossDuringMove, true);
        outcome
    }

    /// The manager deletes every replica that it may, and begins to move the newest of each group that is on
    /// target. Then all hosts lose power, and with it what they knew to be committed.
    fn black_out(&mut self) -> Result<(), Violation> {
        self.setup.black_box = true;
        self.delete_leavers()?;
        for chunk in 0..self.setup.chunks {
            if self.leaders(chunk).any(|at| self.is_on_target(at)) {
                let newest = self.hosts_of(chunk).pop().expect("a group has members");
                self.step(Step::Replace(newest))?;
            }
        }
        (0..self.hosts.len()).try_for_each(|at| self.step(Step::Crash(at)))?;
        // No connection outlives both of its ends.
        self.network.clear();
        Ok(())
    }

    /// The operator does all that can be done: every other host runs at the newest level, has room, and is vouched for if it may be.
    fn recover_without(&mut self, lost: HostId) -> Result<(), Violation> {
        self.go_on_without(lost)?;
        self.give_room_and_trust()?;
        self.setup.settings.level = Level::NEWEST;
        (0..self.hosts.len())
            .try_for_each(|at| self.on_process(at, |it| it.group.set_level(Level::NEWEST)))?;
        self.take_over_and_read()
    }

    /// Ends all faults but the loss of one host.
    pub(super) fn go_on_without(&mut self, lost: HostId) -> Result<(), Violation> {
        // The copies are no longer counted, since one of them is gone.
        self.setup.black_box = true;
        self.step(Step::Crash(lost))?;
        self.hosts[lost].retired = true;
        self.network.retain(|envelope| envelope.from != lost);
        self.end_faults()?;
        for at in 0..self.hosts.len() {
            self.step(Step::Link(at, lost, Link::Down))?;
            self.on_process(at, |process| process.group.handle_disconnect(replica(lost).node))?;
        }
        Ok(())
    }
}
