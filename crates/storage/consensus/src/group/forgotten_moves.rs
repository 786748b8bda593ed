//! A voter that is vouched for may have forgotten changes of members, after which two other replicas are a majority.
//!
//! Every change is a step towards a target, and the vouch carries the manager's. So a candidate can tell who may have
//! become a voter, and who cannot have been removed.

use parvol_types::ReplicaId;
use parvol_types::control::Target;
use parvol_types::limits::REPLICAS;

use super::Group;
use crate::{Members, Voter, Vouch};

impl Group {
    /// Whether one of `named`, which have all answered, is in each majority that the group can have come to have.
    pub(super) fn meets_every_majority(
        &self,
        vouch: &Vouch,
        members: &Members,
        named: &[ReplicaId],
        answers: &[(ReplicaId, Voter)],
    ) -> bool {
        let Some((start, targets)) = self.possible_moves(vouch, members) else { return false };
        let wanted_by = |id| targets.iter().filter(|target| target.voters.contains(&id)).count();
        // A fourth voter goes back to learning if a target wants the one that it was to replace.
        let [.., old, new] = start.seats();
        let stays = |&&id: &&ReplicaId| {
            wanted_by(id) == targets.len()
                && start.has_voter(id)
                && (id != new || old == new || wanted_by(old) == 0)
        };
        let two_stay = named.iter().filter(stays).count() > REPLICAS / 2;

        // Only named replicas count in this era, and all of those have answered. One other is no majority.
        let wanted = targets.iter().flat_map(|target| target.voters.iter().copied());
        let mut absent = start.all().chain(members.all()).chain(wanted).filter(|id| !named.contains(id));
        let has_no_rival = absent.next().is_none_or(|first| {
            absent.all(|id| id == first) && (!vouch.names(first) || planted!(self.settings, VouchForTwoPairs))
        });

        let is_unchanged = targets.iter().all(|target| target.generation == members.generation)
            && self.has_promoted_nobody(members, answers);
        two_stay || has_no_rival || is_unchanged || planted!(self.settings, VouchOutsideTarget)
    }

    /// Members from which all later ones descend, and every target that may have led there.
    fn possible_moves<'a>(
        &'a self,
        vouch: &'a Vouch,
        members: &'a Members,
    ) -> Option<(&'a Members, Vec<&'a Target>)> {
        // Restored metadata may have forgotten a target that the chunk has told the owner of.
        let is_recent = members.generation >= vouch.generation;
        if is_recent && self.has_no_other_target(&vouch.target, members)
            || planted!(self.settings, VouchForAnyGeneration)
        {
            return Some((members, vec![&vouch.target]));
        }
        // Only the last change can be in doubt, and no leader follows a target that is older than its members.
        let (before, last) = self.last_change();
        let targets = Vec::from_iter(vouch.targets().filter(|target| target.generation >= before.generation));
        let is_wanted = |id| targets.iter().any(|target| target.voters.contains(id));
        let is_complete =
            targets.iter().map(|target| target.generation).eq(before.generation..=vouch.target.generation)
                && last.generation <= vouch.target.generation
                && last.learners.iter().all(is_wanted);
        (is_recent && is_complete).then_some((before, targets))
    }

    /// Whether this target is the only one that can have changed these members since. An earlier one may
    /// have removed a voter that the manager then took back.
    fn has_no_other_target(&self, target: &Target, members: &Members) -> bool {
        let mut newcomers = members.voters[REPLICAS..].iter().chain(&members.learners);
        match target.generation.checked_sub(members.generation) {
            Some(0) => members.learners.iter().all(|id| target.voters.contains(id)),
            Some(1) => newcomers.next().is_none() && self.is_start_of_move(members, target),
            _ => false,
        }
    }

    /// Whether the next target's move begins with these voters, even if their entry was never committed.
    ///
    /// Only the last change can be in doubt, and a crash may have undone its apply. If it ended a move, any leader
    /// makes it again, unless the next target takes a voter back. A target changes one voter, so one with a new replica does not.
    fn is_start_of_move(&self, members: &Members, target: &Target) -> bool {
        let (before, last) = self.last_change();
        let is_new = |id: &ReplicaId| before.all().all(|member| member.serial < id.serial);
        *members == self.chunk_state.members
            || members == last && before.generation == last.generation && target.voters.iter().any(is_new)
    }

    /// Whether these are still the voters, whatever one of them has forgotten: a learner is promoted only
    /// once it is close to the end of the log.
    fn has_promoted_nobody(&self, members: &Members, answers: &[(ReplicaId, Voter)]) -> bool {
        let is_behind = |id| {
            answers.iter().any(|(other, it)| other == id && self.is_far_behind(it.prefix, members.index))
        };
        *members == self.chunk_state.members
            && members.voters.len() == REPLICAS
            && members.learners.iter().all(is_behind)
    }
}
