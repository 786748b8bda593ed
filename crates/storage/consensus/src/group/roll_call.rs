//! Two replicas can agree on a past that is too short: one was restored with its memory, and the other has noticed
//! nothing, or was restored too. The third knows better. So before a step that would make that past final, a replica
//! compares its log with *every* other voter's, except those that its host calls [lost](Links::is_lost) (C8).
//!
//! | Step | Without the roll call |
//! |---|---|
//! | A candidate ends a term. | The third voter drops the forgotten entries as orphans. |
//! | A leader admits a fence. | The new owner, who knows of no write, reads the old data. |
//! | A leader removes a voter, and asks that one. | The last copy of the forgotten entries is destroyed. |
//!
//! A leader also compares its log with that of each follower that joins or returns, which finds `forks`.

use parvol_types::{EntryId, Epoch, Incarnation, Index, NodeId, ReplicaId, Term};

use super::leadership::Progress;
use super::{Group, Role, send};
use crate::{
    Body, Comparison, Effect, IndexSet, Links, LogPosition, LogSummary, Occasion, Question, RollCall, Round,
    Stage,
};

/// The comparisons that a candidate or a leader waits for.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Roll {
    /// The fence that it is for, if any, and when it began. That of an election outlasts each candidacy.
    call: Option<(Option<Epoch>, u64)>,
    /// Whether a forked voter has just answered. It does not become lost for as long as it does so.
    must_begin_again: bool,
    open: Vec<Open>,
    last_number: u64,
    /// The last term that this process has led.
    led: Option<Term>,
    /// The last slot that it took over from another leader or a voter. It has admitted all later ones itself.
    pub inherited: Index,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Open {
    peer: ReplicaId,
    /// Answers to earlier questions do not count.
    first_number: u64,
    is_asked: bool,
    /// Whether a leader ignores the peer's acks meanwhile, and so sends it no entry.
    ignores_acks: bool,
    has_forked: bool,
    /// The owner of a forked peer's commands, if this replica lacked some of them at the last answer.
    rival_owner: Option<Epoch>,
    /// The full round in which the answer stands for the peer's confirmation.
    round: Option<Round>,
    /// What a voter has that the candidate lacked when it answered.
    ahead: Option<Box<LogSummary>>,
}

impl Roll {
    pub fn has_led(&self, term: Term) -> bool {
        self.led == Some(term)
    }

    pub fn awaits(&self, peer: ReplicaId) -> bool {
        self.open.iter().any(|open| open.peer == peer)
    }

    /// When the roll call began, if a replica on this node has yet to satisfy it.
    pub fn silent_since(&self, node: NodeId) -> Option<u64> {
        self.call.filter(|_| self.open.iter().any(|open| open.peer.node == node)).map(|(_, began)| began)
    }

    /// Whether the peer's entries may be of another branch.
    pub fn doubts(&self, peer: ReplicaId) -> bool {
        self.open.iter().any(|open| open.peer == peer && open.ahead.is_none())
    }

    pub fn ignores_acks_of(&self, peer: ReplicaId) -> bool {
        self.open.iter().any(|open| open.peer == peer && open.ignores_acks)
    }

    /// Whether the peer may hold the only copy of an answered command, which no owner up to this one has done without.
    pub fn is_rival(&self, peer: ReplicaId, owner: Epoch) -> bool {
        self.rival_owner(peer) >= Some(owner)
    }

    fn rival_owner(&self, peer: ReplicaId) -> Option<Epoch> {
        self.open.iter().find(|open| open.peer == peer)?.rival_owner
    }

    /// Has the questions to one node, or to all, asked again.
    pub fn repeat(&mut self, node: Option<NodeId>) {
        let lost = self.open.iter_mut().filter(|open| node.is_none_or(|node| node == open.peer.node));
        lost.for_each(|open| open.is_asked = false);
    }

    /// The replica has a leader, or has become one.
    pub fn end_call(&mut self) {
        self.call = None;
    }

    /// Its role has changed. The time until it asks again must not count against a forked voter that has answered.
    pub fn drop_comparisons(&mut self) {
        self.call.take_if(|_| self.open.iter().any(|open| open.has_forked));
        self.open = Vec::new();
    }

    pub fn note_elected(&mut self, term: Term, inherited: Index, links: &impl Links) {
        *self = Self { last_number: self.last_number, ..Self::default() };
        if links.clock().is_some() {
            (self.led, self.inherited) = (Some(term), inherited);
        }
    }

    pub fn open(&mut self, peer: ReplicaId, ignores_acks: bool) {
        let (first_number, ignores_acks) = (self.last_number + 1, ignores_acks || self.ignores_acks_of(peer));
        let rival_owner = self.rival_owner(peer);
        self.open.retain(|open| open.peer != peer);
        self.open.push(Open {
            peer,
            first_number,
            is_asked: false,
            ignores_acks,
            has_forked: false,
            rival_owner,
            round: None,
            ahead: None,
        });
    }

    pub fn open_for_round(&mut self, peer: ReplicaId, round: Round) {
        self.open(peer, false);
        self.open.last_mut().expect("it has just been opened").round = Some(round);
    }

    /// Whether each of these voters has been compared, or is lost. The host is asked about every one.
    fn is_settled(&self, is_awaited: impl Fn(&Open) -> bool, links: &mut impl Links) -> bool {
        let Some((fence, began)) = self.call else { return true };
        let call = RollCall { began, occasion: fence.map_or(Occasion::Election, |_| Occasion::Fence) };
        // A candidate asks again only in its next candidacy, which may be further off than the host waits.
        let has_answered = |open: &Open| fence.is_none() && open.has_forked;
        let awaited = self.open.iter().filter(|open| is_awaited(open));
        let in_reach = awaited.filter(|open| {
            let node = open.peer.node;
            !links.is_lost(node, call) || has_answered(open) && (links.is_up(node) || links.is_stalled(node))
        });
        in_reach.count() == 0 && !self.must_begin_again
    }
}

impl Group {
    /// Starts a new candidate's roll call.
    pub(super) fn call_roll_for_election(&mut self, voters: &[ReplicaId], links: &impl Links) {
        let Some(now) = links.clock().filter(|_| !planted!(self.settings, ElectWithoutRollCall)) else {
            return;
        };
        self.roll.call.take_if(|(fence, _)| fence.is_some());
        self.roll.call.get_or_insert((None, now));
        voters.iter().filter(|&&id| id != self.me).for_each(|&id| self.roll.open(id, false));
    }

    /// A candidate gives way to a better one that has what it lacks, since that one would not vote for it.
    /// If that one has withdrawn or is not up, the third voter may supply the entries.
    /// [`Self::may_merge`] waits until it has.
    pub(super) fn give_way_if_outdone(&mut self, links: &mut impl Links) {
        let mine = self.log_position().0;
        let absent: Vec<_> =
            self.roll.open.iter().map(|open| open.peer).filter(|peer| !links.is_up(peer.node)).collect();
        let is_better = |open: &Open| {
            !absent.contains(&open.peer)
                && open.ahead.as_ref().is_some_and(|it| it.position > mine && !it.has_withdrawn)
        };
        if self.roll.open.iter().any(is_better) && !self.roll.is_settled(is_better, links) {
            let none = LogPosition { term_history: Term(0), prefix: Index(0) };
            // A voter whose vote is still on its way must hear of it too, or it would back nobody else.
            let voters = self.log_position().1.voters.clone();
            let others = voters.into_iter().filter(|&id| id != self.me);
            self.effects.extend(others.map(|id| send(self.term, id, Body::PreVote(none))));
            self.step_down();
            self.withdrawn = 1;
        }
    }

    /// Whether a candidate may merge although only some have voted.
    pub(super) fn may_merge(&self, has_voted: impl Fn(ReplicaId) -> bool, links: &mut impl Links) -> bool {
        let is_needed =
            |open: &Open| open.ahead.as_ref().is_none_or(|it| !has_voted(open.peer) && self.is_behind(it));
        self.roll.is_settled(is_needed, links)
    }

    /// If this is a candidate that has its votes, and waits for a voter that is silent and not yet lost, it asks again
    /// and returns true. Its host must then let the candidacy go on, since a rival's roll call would start from nothing.
    /// That holds only for a roll call that had `begun_by` then. Early on a rival gets its turn, since it may hear that voter.
    pub fn ask_silent_voters_again(&mut self, begun_by: u64, links: &mut impl Links) -> bool {
        let Role::Candidate(candidate) = &self.role else { return false };
        let is_silent = |open: &Open| open.ahead.is_none() && candidate.voters().all(|id| id != open.peer);
        let waits = self.has_votes(candidate)
            && self.roll.call.is_some_and(|(_, began)| began <= begun_by)
            && !self.roll.open.iter().any(|open| open.has_forked)
            && !self.roll.is_settled(is_silent, links);
        if waits {
            self.roll.repeat(None);
        }
        waits
    }

    /// Whether a voter has an entry that may have been answered, and that this replica lacks.
    fn is_behind(&self, theirs: &LogSummary) -> bool {
        let view = &self.log.accepted;
        let has_other_term = theirs.position.term_history > view.term_history.term()
            && view
                .term_history
                .term_at(theirs.answerable.last())
                .is_some_and(|it| it < theirs.answerable_term);
        theirs.position.term_history >= view.term_history.term()
            && (has_other_term || !view.known.includes(&theirs.answerable))
    }

    /// Whether a leader may admit this fence. The first call starts the roll call.
    pub(super) fn has_called_roll_for(&mut self, fence: Epoch, links: &mut impl Links) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        let Some(now) = links.clock().filter(|_| !planted!(self.settings, FenceWithoutRollCall)) else {
            return true;
        };
        if self.roll.call.is_none_or(|(called, _)| called < Some(fence)) {
            self.roll.call = Some((Some(fence), now));
            leader.voters().for_each(|peer| self.roll.open(peer.id, false));
        }
        self.roll.is_settled(
            |open| leader.members.has_voter(open.peer) && (open.round.is_none() || open.has_forked),
            links,
        )
    }

    /// Whether a leader may remove this voter. The first call starts the comparison.
    pub(super) fn has_compared_before_removing(&mut self, voter: ReplicaId, links: &mut impl Links) -> bool {
        let now = links.clock().filter(|_| !planted!(self.settings, RemoveWithoutRollCall));
        let (Role::Leader(leader), Some(now)) = (&mut self.role, now) else { return true };
        let members = leader.members.index;
        let Some(peer) = leader.follower(voter) else { return true };
        peer.removal_call.take_if(|call| call.0 != members);
        let (_, began) = *peer.removal_call.get_or_insert_with(|| {
            self.roll.open(voter, false);
            (members, now)
        });
        !self.roll.awaits(voter) || links.is_lost(voter.node, RollCall { began, occasion: Occasion::Request })
    }

    pub(super) fn advance_comparisons(&mut self, links: &impl Links) {
        let Some(now) = links.clock() else { return self.roll.drop_comparisons() };
        if let Role::Leader(leader) = &mut self.role {
            for peer in leader.followers.iter_mut().filter(|peer| !peer.is_compared) {
                if peer.stage == Stage::Joined && links.is_up(peer.id.node) {
                    peer.is_compared = true;
                    self.roll.open(peer.id, !peer.heard);
                }
            }
            self.roll.open.retain(|open| leader.progress(open.peer).is_some());
        }
        if std::mem::take(&mut self.roll.must_begin_again) {
            self.roll.call = self.roll.call.map(|(fence, _)| (fence, now));
        }
        self.ask_questions();
    }

    /// Asks those that are due.
    pub(super) fn ask_questions(&mut self) {
        while let Some(open) = self.roll.open.iter_mut().find(|open| !open.is_asked) {
            open.is_asked = true;
            let (to, has_forked) = (open.peer, open.has_forked);
            self.ask_for_comparison(to, has_forked);
        }
    }

    pub(super) fn ask_for_comparison(&mut self, to: ReplicaId, has_forked: bool) {
        self.roll.last_number += 1;
        let question = Question { incarnation: self.incarnation, number: self.roll.last_number };
        let (summary, acknowledged) = (self.summary(), self.acknowledged_by(to));
        let trusts = self.log.accepted.term_history.trusts.clone();
        let comparison = Comparison { summary, has_forked, shared: None, acknowledged, trusts };
        self.send(to, Body::Compare(question, Box::new(comparison)));
    }

    fn acknowledged_by(&self, follower: ReplicaId) -> Option<(Incarnation, IndexSet<Index>)> {
        let Role::Leader(leader) = &self.role else { return None };
        let peer = leader.progress(follower).filter(|peer| peer.stage == Stage::Joined)?;
        Some((peer.incarnation?, peer.stored.clone()))
    }

    /// Whether this follower has acknowledged more than it has, and so has been restored with its memory.
    fn has_forgotten_acks(&self, theirs: &Comparison) -> bool {
        let (view, term) = (&self.log.accepted, theirs.summary.position.term_history);
        theirs.acknowledged.as_ref().is_some_and(|(incarnation, slots)| {
            *incarnation == self.incarnation
                && !planted!(self.settings, ForgetAcksUnnoticed)
                && (view.term_history.term() < term
                    || view.term_history.term() == term && !view.known.includes(slots))
        })
    }

    /// Whether a peer holds a slot whose entry has yet to leave this leader, and so one of an earlier life. That is no fork.
    fn has_forgotten_entries(&self, theirs: &Comparison) -> bool {
        self.last_witnessed() < self.log.accepted.known.last().min(theirs.summary.known.last())
            && theirs.summary.position.term_history == self.term
            && !self.has_parted_from(theirs.descent())
    }

    /// This replica's side of a comparison. It changes nothing, so a host may give it for a replica that is stopped.
    pub fn compared_with(&self, theirs: &Comparison) -> Comparison {
        let summary = self.summary();
        Comparison {
            has_forked: self.has_parted_from(theirs.descent())
                || self.has_forked_from(&summary, &theirs.summary, theirs.shared.as_ref()),
            shared: Some(self.shared_entries(theirs.summary.base, &theirs.summary.known)),
            acknowledged: None,
            trusts: self.log.accepted.term_history.trusts.clone(),
            summary,
        }
    }

    /// Either side may be the one that sees a fork.
    pub(super) fn on_compare(&mut self, from: ReplicaId, question: Question, theirs: &Comparison) {
        if self.has_forgotten_acks(theirs) || self.has_forgotten_entries(theirs) {
            self.note_own_restore();
        }
        let mine = self.compared_with(theirs);
        let is_news = !self.rivals.contains(&from) && (mine.has_forked || theirs.has_forked);
        self.send(from, Body::CompareReply(question, Some(Box::new(mine))));
        // Only an answer has all that is needed to judge.
        if is_news {
            self.ask_for_comparison(from, false);
        }
    }

    pub(super) fn on_compare_reply(
        &mut self,
        from: ReplicaId,
        question: Question,
        theirs: Option<Comparison>,
    ) {
        if question.incarnation != self.incarnation {
            return;
        }
        if theirs.as_ref().is_some_and(|it| self.has_forgotten_entries(it)) {
            return self.note_own_restore();
        }
        let has_forked = theirs.as_ref().is_some_and(|it| it.has_forked || self.compared_with(it).has_forked);
        // One that is set aside cannot be compared, and is nobody's rival.
        let is_rival = theirs.as_ref().filter(|it| it.summary.is_comparable).is_some_and(|it| {
            has_forked && it.summary.position.term_history == self.log.accepted.term_history.term()
                || self.has_parted_from(it.descent())
        });
        self.note_branch(from, is_rival);
        let is_answer = |open: &Open| open.peer == from && open.first_number <= question.number;
        let Some(at) = self.roll.open.iter().position(is_answer) else { return };
        let Some(theirs) = theirs else { return self.close_comparison(at) };
        if has_forked {
            return self.note_fork(at, &theirs.summary);
        }
        let (theirs, term) = (theirs.summary, self.term);
        if let Role::Leader(leader) = &mut self.role {
            leader.uncompared_through = leader.uncompared_through.max(theirs.base);
        }
        match &self.role {
            _ if theirs.position.term_history > term => self.enter_term(theirs.position.term_history),
            Role::Leader(leader)
                if theirs.position.term_history == term && theirs.known.last() > leader.last =>
            {
                self.note_own_restore()
            }
            // It was lost when this term began. The logs can be compared once it has joined, so it is asked again.
            Role::Leader(leader)
                if theirs.position.term_history < term && self.drops(theirs.applied, leader.last) =>
            {
                self.roll.open[at].ignores_acks = false;
            }
            Role::Candidate(_) if self.is_behind(&theirs) => {
                let open = &mut self.roll.open[at];
                (open.ahead, open.has_forked) = (Some(Box::new(theirs)), false);
            }
            _ => self.close_comparison(at),
        }
    }

    /// Whether this leader's term history leaves out an entry that another replica has applied.
    fn drops(&self, applied: EntryId, last: Index) -> bool {
        let term = self.log.accepted.term_history.term_at(applied.index);
        applied.index > last || applied.term > Term(0) && term.is_some_and(|term| term != applied.term)
    }

    fn close_comparison(&mut self, at: usize) {
        let open = self.roll.open.remove(at);
        self.roll.open.shrink_to_fit();
        if let Role::Leader(leader) = &mut self.role
            && let Some(peer) = leader.follower(open.peer)
        {
            peer.asked &= !open.ignores_acks || peer.heard;
            peer.agreement.given = peer.agreement.given.max(open.round.unwrap_or_default());
        }
    }

    /// The comparison stays open. It is repeated at once, so that the peer hears of the fork, and then at each timeout.
    fn note_fork(&mut self, at: usize, theirs: &LogSummary) {
        let rival_owner = (!self.covers(theirs)).then_some(theirs.held.epoch);
        let open = &mut self.roll.open[at];
        open.rival_owner = rival_owner;
        open.is_asked &= std::mem::replace(&mut open.has_forked, true);
        (open.ignores_acks, open.ahead, self.roll.must_begin_again) = (true, None, true);
        if let Role::Leader(leader) = &mut self.role
            && let Some(peer) = leader.follower(open.peer)
        {
            *peer = Progress { id: peer.id, asked: true, resyncing: peer.resyncing, ..Progress::default() };
            self.has_unsaved_copies |= self.peer_copies.note(open.peer, None);
        }
    }

    /// A peer has shown that this replica was restored with its memory. A leader then steps down.
    pub(super) fn note_own_restore(&mut self) {
        self.untrusted = true;
        self.retract_acks();
        self.effects.push(Effect::SetBack);
    }
}
