//! C11 at its hardest, in a copy of the world: any one voter is gone, and no disk has free space.

use parvol_consensus::Group;
use parvol_types::Range;

use super::{HostId, Step, World};
use crate::host::payloads_in;
use crate::{Job, Promise, Violation};

impl World {
    /// Takes each voter away in turn while every disk fills. Wherever the others would serve if they had room, they must
    /// serve a takeover, reads and a trim without it. If they do not, the world is left as that trial ended.
    pub fn try_losing_each_voter_while_full(&mut self) -> Result<(), Violation> {
        for lost in 0..self.hosts.len() {
            if self.hosts[lost].retired || !self.would_be_the_only_failure(lost) {
                continue;
            }
            let mut trial = self.clone();
            trial.fill_disks();
            let Err(Violation { promise, what }) = trial.serve_without(lost) else { continue };
            let mut control = self.clone();
            control.give_room_and_trust()?;
            if promise != Promise::Live || control.serve_without(lost).is_ok() {
                *self = trial;
                return promise.require(false, || format!("with full disks and without host {lost}: {what}"));
            }
        }
        Ok(())
    }

    /// C11's premise. A replica that is stopped, damaged or untrusted counts as down.
    fn would_be_the_only_failure(&self, lost: HostId) -> bool {
        let hosts = self.hosts_of(self.hosts[lost].chunk);
        let members = hosts.iter().filter_map(|&at| self.group(at)).map(Group::latest_members);
        let Some(members) = members.max_by_key(|members| members.index) else { return false };
        let mut others = members.voters.iter().map(|id| id.serial as HostId).filter(|&at| at != lost);
        self.may_destroy_data(lost) && others.all(|at| self.group(at).is_some_and(|it| !it.is_untrusted()))
    }

    /// Leaves each disk its headroom, and the room that leaders have reserved on it.
    fn fill_disks(&mut self) {
        let reservations: Vec<_> = self.groups().flat_map(|group| group.reservations()).collect();
        for host in &mut self.hosts {
            let here = reservations.iter().filter(|(node, _)| *node == host.id.node);
            let reserved = here.map(|&(_, bytes)| payloads_in(bytes)).sum();
            host.disk.shrink(reserved);
        }
    }

    fn serve_without(&mut self, lost: HostId) -> Result<(), Violation> {
        self.go_on_without(lost)?;
        (0..self.hosts.len()).try_for_each(|at| self.trust_if_current(at))?;
        self.take_over_and_read()?;
        let chunk_bytes = self.setup.settings.chunk_bytes;
        let whole = Range::new(self.hosts[lost].chunk as u64 * chunk_bytes, chunk_bytes);
        self.step(Step::Issue(self.owners.latest(), Job::Zero(whole)))?;
        self.run_until(Self::unserved)
    }
}
