//! The leader moves the group to its target, one voter at a time: learn, promote, remove.

use parvol_types::control::Target;
use parvol_types::limits::REPLICAS;
use parvol_types::version::Level;
use parvol_types::{Index, ReplicaId};

use super::Group;
use super::leadership::{Leader, Progress};
use crate::{Action, Links, Members, Stage};

enum Step {
    Change(Members),
    HandOver(Vec<ReplicaId>),
}

impl Group {
    /// Says which voters the group should have. It is not saved, and matters only on the leader.
    pub fn set_target(&mut self, target: Target) {
        let as_members = Members {
            voters: target.voters.clone(),
            learners: Vec::new(),
            ..self.chunk_state.members.clone()
        };
        if target.voters.len() == REPLICAS && as_members.is_well_formed() {
            self.target = Some(target);
        }
    }

    /// Whether the target that its log has reached has no place for this voter.
    pub fn is_leaving(&self, voter: ReplicaId) -> bool {
        let logged = self.target.as_ref().filter(|it| it.generation == self.latest_members().generation);
        logged.is_some_and(|target| !target.voters.contains(&voter))
    }

    /// The latest members that this replica knows of, whether or not they are committed.
    pub fn latest_members(&self) -> &Members {
        let pending = self.pending_members().max_by_key(|members| (members.generation, members.index));
        pending.unwrap_or(&self.chunk_state.members)
    }

    /// Asks for an [`Effect::Save`](crate::Effect::Save), for a host that stores something with the state.
    pub fn request_save(&mut self) {
        self.save(false);
    }

    /// Every replica that this one may need to reach.
    pub fn peers(&self) -> impl Iterator<Item = ReplicaId> {
        let members = self.pending_members().chain([&self.chunk_state.members]).flat_map(Members::all);
        members.chain(self.leader()).filter(|&id| id != self.me)
    }

    pub(super) fn advance_membership(&mut self, links: &mut impl Links) {
        let Ok(leader) = self.serving_leader() else { return };
        // The barrier: the last change is applied only once a majority of the new voters holds the
        // whole log up to it. The seal is the same barrier against other terms' changes.
        let passed =
            self.log.applied.contains(leader.members.index) || planted!(self.settings, ChangeBeforeBarrier);
        if !passed || leader.transfer.is_some() {
            return;
        }
        match self.next_step(leader, links) {
            Some(Step::Change(members)) => {
                let members = Members { index: leader.last.next(), ..members };
                if members.voters.len() > leader.members.voters.len()
                    && [
                        self.is_newcomer_informed(&members, links),
                        self.is_newcomer_known(leader, members.seats()[3], links),
                    ] != [true; 2]
                {
                    return;
                }
                let removed = leader.members.voters.iter().copied().find(|&id| !members.has_voter(id));
                if removed.is_some_and(|voter| !self.has_compared_before_removing(voter, links)) {
                    return;
                }
                // With the window full, the next poll tries again.
                let _ = self.propose(Action::Members(Box::new(members)));
            }
            Some(Step::HandOver(successors)) => self.transfer_to_any(&successors),
            None => {}
        }
    }

    /// A voter was readmitted because all the others refuse the old copies of its disk. So must one that joins them, or
    /// it could form a majority with such a copy. The voter that it replaces is never in a group of three with it.
    fn is_newcomer_informed(&self, members: &Members, links: &mut impl Links) -> bool {
        if self.settings.level < Level::THIRD || planted!(self.settings, PromoteUninformed) {
            return true;
        }
        let [first, second, _, new] = members.seats();
        [first, second].map(|voter| links.refuses_old_copies(new.node, voter.node)) == [true; 2]
    }

    /// Whether the voters that stay refuse any other copy of the newcomer's disk that may vote. If this copy was readmitted
    /// under the present target, it has waited for them. If another was, a majority has met that one.
    fn is_newcomer_known(&self, leader: &Leader, new: ReplicaId, links: &mut impl Links) -> bool {
        // One that holds nothing has never been readmitted.
        let may_have_missed_it =
            |it: &Progress| (Index(1)..leader.members.index).contains(&it.stored.prefix());
        let has_target = !leader.progress(new).is_some_and(may_have_missed_it);
        planted!(self.settings, PromoteUnknownCopy)
            || has_target && leader.members.majority(|voter| self.agrees_on_copies(voter, new, links))
    }

    /// Whether a replica with this prefix is too far behind a slot to take another's place.
    pub(super) fn is_far_behind(&self, prefix: Index, slot: Index) -> bool {
        slot.0.saturating_sub(prefix.0) > self.settings.window / 4
    }

    fn next_step(&self, leader: &Leader, links: &impl Links) -> Option<Step> {
        let members = &leader.members;
        let is_close = |peer: &Progress| !self.is_far_behind(peer.stored.prefix(), leader.last);
        let is_ready = |id: ReplicaId| {
            leader.progress(id).is_some_and(|peer| peer.is_in_sync(links, self.log.base) && is_close(peer))
        };
        let hand_over =
            || Some(Step::HandOver(members.voters.iter().copied().filter(|&id| is_ready(id)).collect()));
        if !members.has_voter(self.me) {
            return hand_over();
        }
        if self.is_unlogged(members) {
            return Some(Step::Change(members.clone()));
        }
        let target = self.target.as_ref().filter(|target| target.generation >= members.generation)?;
        if target.generation > members.generation {
            // A target may go back to a voter that was about to be removed. Once it has been, it stays out.
            let is_new = |id: &ReplicaId| members.all().all(|member| member.serial < id.serial);
            let learners = target
                .voters
                .iter()
                .copied()
                .filter(|id| members.learners.contains(id) || is_new(id))
                .collect();
            return Some(Step::Change(Members {
                generation: target.generation,
                learners,
                ..members.clone()
            }));
        }
        // A voter on a rival branch must stay, although the manager takes it for stuck.
        let is_rival = |id| self.roll.is_rival(id, self.chunk_state.epoch);
        // The leader goes last, and a voter that is of no use goes first.
        let first_to_go = |voters: &[ReplicaId]| {
            let unwanted = voters.iter().copied().filter(|id| !target.voters.contains(id));
            unwanted.min_by_key(|&id| (is_rival(id), id == self.me, is_ready(id)))
        };
        if members.voters.len() == REPLICAS {
            // A majority of four is larger by one, so the newcomer needs room for the writes in flight.
            let has_room = |id| leader.progress(id).is_some_and(|peer| peer.can_finish(&self.log, links));
            let promoted = members.learners.iter().copied().find(|&id| is_ready(id) && has_room(id))?;
            let replaced = first_to_go(&members.voters).filter(|&id| !is_rival(id))?;
            let mut next = members.clone();
            next.learners.retain(|&id| id != promoted);
            next.voters.retain(|&id| id != replaced);
            next.voters.extend([replaced, promoted]);
            return Some(Step::Change(next));
        }
        // Without either of the two that stay, majorities of the next voters would not meet these.
        // So if the target has come to want both of the others, the newcomer goes back to learning.
        let [.., old, new] = members.seats();
        let removed = first_to_go(&[old, new]).unwrap_or(new);
        let mut next = members.clone();
        next.learners.extend(target.voters.contains(&removed).then_some(removed));
        if removed == self.me {
            return hand_over();
        }
        next.voters.retain(|&id| id != removed);
        // A second complete replica must stay. An untrusted replica will do, and may be waiting for this removal.
        // A log-only voter can commit the removal, and what the leaving one holds would then be on one disk.
        let is_any_short = leader.voters().any(|peer| peer.id != removed && peer.is_short_of_room());
        let is_complete = |peer: &Progress| {
            peer.stage == Stage::Joined
                && (!is_any_short || peer.stored.prefix() >= self.log.applied.prefix())
                && peer.is_within_log(self.log.base, links)
                && !peer.is_short_of_room()
                && is_close(peer)
        };
        if !is_rival(removed) && next.voters.iter().any(|&id| leader.progress(id).is_some_and(is_complete)) {
            return Some(Step::Change(next));
        }
        // The newcomer has been given up too, and its successor is ready but for a seat. The old three
        // hold two copies of every committed entry, so going back to them removes none that is needed.
        let is_succeeded = !target.voters.contains(&new) && members.learners.iter().any(|&id| is_ready(id));
        (is_succeeded && new != self.me)
            .then(|| Step::Change(Members { voters: members.voters[..REPLICAS].to_vec(), ..members.clone() }))
    }
}
