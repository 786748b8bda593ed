//! C9: with an owner and a manager, a chunk serves again when one host is dead and the others have restarted.

use parvol_types::ReplicaId;
use parvol_types::limits::REPLICAS;

use super::{HostId, Step, World};
use crate::{Promise, Sight, Violation};

impl World {
    /// In a copy of the world, stops one host for good and restarts others. If the contract covers that,
    /// every request must be answered with no operator. If not, the world is left as the trial ended.
    pub fn try_two_faults(&mut self, dead: HostId, restarted: &[HostId]) -> Result<(), Violation> {
        if !(0..self.setup.chunks).all(|chunk| self.is_owed_service(chunk, dead)) {
            return Ok(());
        }
        let mut trial = self.clone();
        let outcome = restarted
            .iter()
            .try_for_each(|&at| trial.step(Step::Crash(at)))
            .and_then(|()| trial.go_on_without(dead))
            .and_then(|()| trial.run_until(Self::unserved));
        if let Err(Violation { promise, what }) = outcome {
            *self = trial;
            return Promise::require(promise, false, || {
                format!("with {dead} dead and {restarted:?} restarted: {what}")
            });
        }
        self.sights.note(Sight::OutlastedTwoFaults, true);
        Ok(())
    }

    /// Lets the host that a failed trial left dead start again, if its group still wants it.
    pub fn revive_voters(&mut self) {
        for host in &mut self.hosts {
            host.retired &= !self.targets[host.chunk].voters.contains(&host.id);
        }
    }

    /// Whether none of the limits applies that `docs/internals/protocol.md` lists for vouching.
    fn is_owed_service(&self, chunk: usize, dead: HostId) -> bool {
        let (owner, target) = (self.owners.latest(), &self.targets[chunk]);
        let is_sound = |at: HostId| {
            let (host, image) = (&self.hosts[at], &self.hosts[at].disk.durable);
            let members = &image.state.checkpoint.chunk_state.members;
            let may_answer = |id: &ReplicaId| {
                let group = self.group(id.serial as usize).filter(|_| id.serial as usize != dead);
                group.is_some_and(|group| {
                    self.hosts_of(chunk).len() <= REPLICAS + 1
                        || group.held_slots().end.0 + self.setup.settings.window / 4 <= members.index.0
                })
            };
            let is_following = members.generation == target.generation
                && target.voters.iter().all(|&id| members.all().any(|member| member == id))
                && members.learners.iter().all(may_answer)
                && (members.voters.len() == REPLICAS || members.learners.is_empty());
            let is_mid_resync = [image, &host.disk.live].iter().any(|image| image.state.foreign.is_some());
            let is_newcomer = at != dead && members.all().all(|id| id != host.id) && host.is_whole();
            is_newcomer && !is_mid_resync || is_following && (at == dead || host.is_whole() && !is_mid_resync)
        };
        self.may_vouch(owner, chunk)
            && self.cloned.is_none()
            && self.owners.epochs().all(|other| other == owner || other.number < owner.number)
            && !self.setup.is_short_of_space()
            && self.hosts_of(chunk).into_iter().all(is_sound)
            && self.histories[chunk].members.generation == target.generation
    }
}
