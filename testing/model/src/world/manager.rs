//! The manager's part: it sets targets, and deletes the replicas that a group has left behind.

use parvol_types::ReplicaId;
use parvol_types::limits::REPLICAS;

use super::{HostId, Step, World, replica};
use crate::{Link, Violation};

impl World {
    /// Sets the next target of the first host's chunk.
    pub fn set_target(&mut self, voters: &[HostId]) -> Result<(), Violation> {
        let chunk = self.hosts[voters[0]].chunk;
        self.remember_target(chunk);
        let target = &mut self.targets[chunk];
        (target.voters, target.generation) =
            (voters.iter().map(|&at| self.hosts[at].id).collect(), target.generation + 1);
        self.recover_targets();
        self.hosts_of(chunk).into_iter().try_for_each(|at| self.tell_target(at))
    }

    pub(super) fn replace(&mut self, leaving: HostId, on_same_node: bool) -> Result<(), Violation> {
        let (chunk, joining) = (self.hosts[leaving].chunk, self.hosts.len());
        if !self.targets[chunk].voters.contains(&replica(leaving)) {
            return Ok(());
        }
        self.add_host(chunk);
        self.hosts[joining].successor_to = Some(replica(leaving));
        if on_same_node {
            self.hosts[joining].id.node = replica(leaving).node;
            self.hosts[joining].start(self.setup.settings, false);
        }
        self.retarget(leaving, self.hosts[joining].id)
    }

    /// The manager's news is old, so the group may have removed that replica already.
    pub(super) fn reinstate(&mut self, successor: HostId) -> Result<(), Violation> {
        let voters = &self.targets[self.hosts[successor].chunk].voters;
        let old = self.hosts[successor].successor_to.filter(|old| !voters.contains(old));
        old.map_or(Ok(()), |old| self.retarget(successor, old))
    }

    /// Finds a successor for a replica that was reinstated too late.
    pub(super) fn replace_the_refused(&mut self) -> Result<(), Violation> {
        for chunk in 0..self.setup.chunks {
            let target = &self.targets[chunk];
            let refused = self.leaders(chunk).find_map(|at| {
                let members = &self.group(at)?.chunk_state().members;
                let is_out = |id: &&ReplicaId| members.all().all(|member| member != **id);
                target.voters.iter().find(is_out).filter(|_| members.generation == target.generation)
            });
            refused.copied().map_or(Ok(()), |id| self.step(Step::Replace(id.serial as usize)))?;
        }
        Ok(())
    }

    fn retarget(&mut self, leaving: HostId, joining: ReplicaId) -> Result<(), Violation> {
        let voters = &self.targets[self.hosts[leaving].chunk].voters;
        let next = voters.iter().map(|&id| if id == replica(leaving) { joining } else { id });
        let next: Vec<HostId> = next.map(|id| id.serial as usize).collect();
        if voters.contains(&replica(leaving)) { self.set_target(&next) } else { Ok(()) }
    }

    pub(crate) fn tell_target(&mut self, at: HostId) -> Result<(), Violation> {
        let target = self.targets[self.hosts[at].chunk].clone();
        let has_floor = target.generation > 0 && !planted!(self.setup, TargetWithoutFloor);
        let floor = if has_floor { self.stored_floor(self.hosts[at].chunk) } else { Default::default() };
        self.on_process(at, |process| {
            process.group.raise_term(floor);
            process.group.set_target(target);
        })
    }

    pub(super) fn retire(&mut self) -> Result<(), Violation> {
        self.delete_leavers()?;
        self.drain()
    }

    /// Deletes the replicas that a group has left behind, once its leader says so.
    pub(super) fn delete_leavers(&mut self) -> Result<(), Violation> {
        for chunk in 0..self.setup.chunks {
            if self.leaders(chunk).any(|at| self.is_on_target(at)) {
                let target = self.targets[chunk].clone();
                for at in self.hosts_of(chunk) {
                    if !target.voters.contains(&self.hosts[at].id) {
                        self.step(Step::Crash(at))?;
                        self.hosts[at].retired = true;
                        self.hosts_of(chunk)
                            .into_iter()
                            .filter(|_| target.voters.iter().all(|id| id.node != replica(at).node))
                            .try_for_each(|peer| self.step(Step::Link(peer, at, Link::Down)))?;
                    }
                }
            }
        }
        Ok(())
    }

    pub(super) fn is_on_target(&self, at: HostId) -> bool {
        let target = &self.targets[self.hosts[at].chunk];
        self.group(at).map(|group| &group.chunk_state().members).is_some_and(|members| {
            members.generation == target.generation
                && members.all().count() == REPLICAS
                && target.voters.iter().all(|&id| members.has_voter(id))
        })
    }
}
