//! A follower joins the leader's term history, then stores and acknowledges entries as they come.

use parvol_types::version::Level;
use parvol_types::{EntryId, Epoch, Index, ReplicaId};

use super::echoes::Echoed;
use super::election::PreVote;
use super::{Group, Role};
use crate::chain::Edges;
use crate::{
    Ack, Action, Body, CommitInfo, Effect, Entry, IndexSet, Links, RequestVote, Stage, TermHistory, Timer,
};

/// What a follower knows within one term.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Follower {
    /// The leader, or the candidate that it voted for.
    pub leader: Option<ReplicaId>,
    /// Whether it gives up on that one at the next timeout.
    pub doubting: bool,
    pub poll: Option<Box<PreVote>>,
    /// The request that it grants once its term is saved.
    pub owes_vote: Option<(ReplicaId, Box<RequestVote>)>,
    /// The candidate that it has voted for, and the entries that it sent with the vote.
    pub supplied: Option<Box<(ReplicaId, Vec<EntryId>)>>,
    pub owes_ack: bool,
    pub owes_checkpoint: bool,
    /// Whether it cannot join the leader's term history, and waits to be mended or reset.
    pub has_diverged: bool,
    pub committed: IndexSet<Index>,
    /// The latest fence of this term that it has been sent, and its slot.
    pub fence: (Epoch, Index),
    pub edges: Edges,
    pub echoed: Echoed,
    pub leader_base: Index,
    pub leader_forgot: Index,
    pub stored_by_others: Index,
    /// The last slot for whose sake it has refused to have a copy cut short.
    pub refused_for: Index,
    /// The checkpoint of the copy that it is receiving.
    pub resync: Option<Index>,
}

impl Group {
    pub(super) fn on_new_term(&mut self, from: ReplicaId, term_history: TermHistory) {
        // Its node has yet to hear of the level at which it could store them.
        if self.settings.level < Level::THIRD && !term_history.trusts.is_empty() {
            return;
        }
        let is_news = self.stage() == Stage::Unaware;
        if self.has_parted_from(term_history.descent(term_history.sealed()))
            || is_news && self.is_dropped_within_its_period(&term_history)
        {
            self.set_aside();
            return self.answer_from_aside(from, self.term, Body::NewTerm(term_history));
        }
        let has_diverged = if is_news { self.diverges_from(&term_history) } else { self.is_mending() };
        if is_news && has_diverged {
            self.look_for_lost_writes(&term_history);
        }
        let refuses =
            is_news && has_diverged && (self.marks.has_lost_writes || !self.can_be_mended(&term_history));
        if is_news && !refuses {
            self.name_dropped_writes(&term_history);
        }
        let Some(follower) = self.hear_leader(from) else { return };
        (follower.owes_ack, follower.has_diverged, follower.supplied) = (!refuses, has_diverged, None);
        if refuses {
            self.send(from, self.refusal_of(&term_history));
        } else if is_news {
            follower.echoed.proposal = None;
            self.mended_through = has_diverged.then_some(Index(0));
            if has_diverged {
                // An offer counts every applied slot as held.
                self.log.rewind();
            }
            self.log.offer(term_history);
        }
    }

    pub(super) fn on_append(&mut self, from: ReplicaId, entry: Entry, commit_info: &CommitInfo) {
        let stage = self.stage();
        let view = self.log.offered.as_deref().unwrap_or(&self.log.accepted);
        let index = entry.id.index;
        let wanted = stage != Stage::Unaware
            && view.term_history.keeps(entry.id)
            && view.known.reaches(index, self.settings.window)
            && !view.stored.contains(index);
        let is_fenced = wanted
            && commit_info.epoch.is_some_and(|epoch| epoch < self.epoch_before(index))
            && !planted!(self.settings, AppendPastForgottenFence);
        let is_of_this_term = entry.id.term == self.term;
        let Some(follower) = self.hear_leader(from) else { return };
        let fits = commit_info.chain.is_none_or(|before| follower.edges.fit(&entry, before));
        follower.owes_ack |= !wanted || is_fenced || !fits;
        // The leader has been restored. Its entry would pass for one of a later owner's, or follow others than it should.
        if is_fenced || !fits {
            return;
        }
        if let (Action::Fence(epoch), true) = (&entry.action, wanted && is_of_this_term) {
            follower.fence = follower.fence.max((*epoch, index));
        }
        follower.take_commit_info(commit_info);
        self.note_copies_in(from, commit_info);
        if wanted {
            if let (Role::Follower(follower), Some(before)) = (&mut self.role, commit_info.chain) {
                let view = self.log.offered.as_deref().unwrap_or(&self.log.accepted);
                follower.edges.add(&entry, before, &view.known);
            }
            self.append(entry);
        }
    }

    /// The latest epoch that a follower knows its leader to have admitted before a slot that it has not applied.
    pub(super) fn epoch_before(&self, index: Index) -> Epoch {
        match self.role {
            Role::Follower(Follower { fence: (epoch, slot), .. }) if slot < index => {
                epoch.max(self.chunk_state.epoch)
            }
            _ => self.chunk_state.epoch,
        }
    }

    pub(super) fn on_commit(&mut self, from: ReplicaId, commit_info: &CommitInfo) {
        let prefix = self.log.applied.prefix();
        let Some(follower) = self.hear_leader(from) else { return };
        follower.take_commit_info(commit_info);
        (follower.owes_ack, follower.owes_checkpoint) = (true, true);
        follower.echoed.shrink(prefix);
        self.note_copies_in(from, commit_info);
    }

    /// Notes that `from` leads this term. A rival candidate of the same term has lost.
    pub(super) fn hear_leader(&mut self, from: ReplicaId) -> Option<&mut Follower> {
        if let Role::Candidate(_) = self.role {
            self.step_down();
        }
        let Role::Follower(follower) = &mut self.role else { return None };
        (follower.leader, follower.doubting, follower.poll) = (Some(from), false, None);
        (self.withdrawn, self.failed_candidacy) = (0, None);
        self.roll.end_call();
        Some(follower)
    }

    pub(super) fn stage(&self) -> Stage {
        if self.log.accepted.term_history.term() == self.term {
            Stage::Joined
        } else if self.log.offered.is_some() {
            Stage::Joining
        } else {
            Stage::Unaware
        }
    }

    pub(super) fn advance_follower(&mut self, links: &impl Links) {
        let Role::Follower(follower) = &mut self.role else { return };
        let settle = std::mem::take(&mut follower.owes_checkpoint);
        if let Some(leader) = follower.leader.filter(|leader| !links.is_up(leader.node)) {
            self.start_pre_vote();
            // If it lives after all it would answer, be given up on again, and so on for ever.
            self.effects.retain(|effect| !matches!(effect, Effect::Send { to, .. } if *to == leader));
        }
        self.join();
        self.abandon_needless_resync();
        self.apply();
        self.end_outdated_readmission();
        self.shorten_overgrown_term_history();
        if settle {
            self.checkpoint_now();
        } else {
            self.checkpoint_if_due();
        }
        if self.unsaved == 0 && !self.is_set_aside() {
            self.cast_vote();
            self.acknowledge();
        }
    }

    /// Accepts the offered term history once every entry that it seals is here. They need not be synced
    /// yet, since the save is ordered after them.
    pub(super) fn join(&mut self) {
        let Some(offered) = &self.log.offered else { return };
        if !self.log.holds_all_sealed_by(offered) || self.is_mending() {
            return;
        }
        self.accept(offered.term_history.clone());
        self.vouch.take_if(|vouch| vouch.term <= self.term);
        if let Role::Follower(follower) = &mut self.role {
            follower.owes_ack = true;
        }
    }

    pub(super) fn accept(&mut self, term_history: TermHistory) {
        assert_eq!(term_history.term(), self.term, "a replica accepts only the term history of its term");
        self.carry_over_to(&term_history);
        self.log.accept(term_history);
        self.forget_lost_writes();
        (self.rivals, self.told_successor) = (Vec::new(), None);
        self.save(true);
        self.release();
        self.log.sweep(&mut self.effects);
    }

    fn acknowledge(&mut self) {
        assert_eq!(self.unsaved, 0, "an ack speaks only of saved state");
        let stage = self.stage();
        let Role::Follower(follower) = &mut self.role else { return };
        let Some(leader) = follower.leader.filter(|_| std::mem::take(&mut follower.owes_ack)) else { return };
        let refused_for = follower.refused_for;
        let committed = follower.committed.prefix().max(self.log.applied.prefix());
        let stored = match (stage, &self.log.offered) {
            (Stage::Unaware, _) => IndexSet::default(),
            (_, Some(offered)) => offered.stored.clone(),
            (_, None) => self.log.accepted.stored.clone(),
        };
        let ack = Ack {
            incarnation: self.incarnation,
            stage,
            untrusted: self.untrusted,
            committed,
            checksum: self.log.checksum(self.term, &stored, committed),
            edges: follower.edges.first(),
            stored,
            applied: self.log.applied.prefix(),
            synced: self.synced,
            base: self.log.base,
            refused_for,
            log_only_after: self.log_only_after,
            intent: self.held_intent(),
        };
        self.send(leader, Body::Ack(ack));
        if let Some(offered) = self.log.offered.as_ref().filter(|_| self.is_mending()) {
            self.send(leader, self.refusal_of(&offered.term_history));
        }
    }

    pub(super) fn follower_timer(&self, follower: &Follower, links: &impl Links) -> Option<Timer> {
        if follower.leader.is_none() {
            return self.could_be_elected(links).then_some(Timer::PreVote);
        }
        let needs_help =
            self.untrusted || self.log.damaged_in(&self.log.accepted.term_history).next().is_some();
        (follower.doubting || needs_help).then_some(Timer::LeaderSilence)
    }
}

impl Follower {
    fn take_commit_info(&mut self, commit_info: &CommitInfo) {
        self.committed.extend(&commit_info.committed);
        self.leader_base = self.leader_base.max(commit_info.base);
        self.leader_forgot = self.leader_forgot.max(commit_info.forgotten);
        self.stored_by_others = self.stored_by_others.max(commit_info.stored_by_others);
    }
}
