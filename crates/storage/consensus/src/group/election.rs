//! The pre-vote, and the voter's side of an election.

use parvol_types::{Index, NodeId, ReplicaId, Term};

use super::{Group, Role, send};
use crate::vouch::{era, next_term};
use crate::{Action, Body, Links, LogPosition, Members, RequestVote, Vote, Voter};

/// Timeouts enough for another replica to stand and withdraw, and for a third to stand.
pub(super) const TURNS_OF_OTHERS: u8 = 5;

/// A pre-vote under way.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct PreVote {
    /// Who backs this replica, itself included.
    pre_voters: Vec<(ReplicaId, Voter)>,
    highest_term: Term,
    /// Only a first poll insists on its rank, so a rival is not held up by one that cannot win.
    first: bool,
}

/// Whether the voters that have answered suffice: a majority that cannot have forgotten anything, or all of them.
pub(super) fn is_enough(members: &Members, is_untrusted: impl Fn(ReplicaId) -> Option<bool>) -> bool {
    members.majority(|id| is_untrusted(id) == Some(false))
        || members.voters.iter().all(|&id| is_untrusted(id).is_some())
}

impl Group {
    /// Somebody needs a leader. A follower checks on the one that it knows, or else stands itself.
    pub fn wake(&mut self) {
        let Role::Follower(follower) = &mut self.role else { return };
        match follower.leader {
            Some(leader) if !follower.doubting => {
                follower.doubting = true;
                self.send(leader, Body::PreVote(self.log_position().0));
            }
            None if follower.poll.is_none() => self.start_pre_vote(),
            _ => {}
        }
    }

    /// Gives way, as a candidate that lacks entries or a leader that cannot read its blocks. The
    /// others may do better, but would back this replica again if it stood at once. Asking with no
    /// standing makes them stand.
    pub fn withdraw(&mut self) {
        // Damage or a mistaken trust may stop its voter too. Then the third must find both out of the way at once.
        let needs_third = matches!(&self.role, Role::Candidate(it) if it.has_heard_of_damage() || it.is_outranked)
            || self.log.damaged_in(&self.log.accepted.term_history).next().is_some();
        self.withdraw_for(if needs_third { TURNS_OF_OTHERS } else { 1 });
    }

    pub(super) fn withdraw_for(&mut self, timeouts: u8) {
        let others: Vec<ReplicaId> = match &self.role {
            Role::Candidate(candidate) => candidate.voters().collect(),
            Role::Leader(leader) => leader.voters().map(|peer| peer.id).collect(),
            Role::Follower(_) => return,
        };
        let none = LogPosition { term_history: Term(0), prefix: Index(0) };
        self.effects.extend(others.into_iter().map(|to| send(self.term, to, Body::PreVote(none))));
        self.step_down();
        self.withdrawn = timeouts;
    }

    /// This replica's standing, and the members by which it would count votes.
    ///
    /// A voter that holds its own removal, not known to be committed, stands as if its log ended
    /// just before. So every candidate is one of its own voters, which `readmission` relies on.
    /// Only the last change can be in doubt, since each waits for the one before it to commit. After an
    /// earlier removal it may have been promoted again, and must answer for all that it has stored since.
    pub(super) fn log_position(&self) -> (LogPosition, &Members) {
        let term_history = self.log.accepted.term_history.term();
        let (before, last) = self.last_change();
        if before.has_voter(self.me) && !last.has_voter(self.me) {
            return (LogPosition { term_history, prefix: Index(last.index.0 - 1) }, self.counted(before));
        }
        (LogPosition { term_history, prefix: self.log.accepted.known.prefix() }, self.counted(last))
    }

    /// The members before and after the last pending change. Without one, both are the applied members.
    pub(super) fn last_change(&self) -> (&Members, &Members) {
        let applied = &self.chunk_state.members;
        self.pending_members().fold((applied, applied), |(_, last), next| (last, next))
    }

    /// The changes of members that are not applied and have no hole before them.
    pub(super) fn pending_members(&self) -> impl Iterator<Item = &Members> {
        let prefix = self.log.accepted.known.prefix();
        let unapplied = (!self.log.has_only_commands()).then(|| self.log.after(self.log.applied.prefix()));
        let unapplied = unapplied.into_iter().flatten().take_while(move |entry| entry.id.index <= prefix);
        unapplied.filter_map(|entry| match &entry.action {
            Action::Members(members) => Some(&**members),
            _ => None,
        })
    }

    pub(super) fn could_be_elected(&self, links: &impl Links) -> bool {
        let members = self.log_position().1;
        members.has_voter(self.me) && self.reaches_quorum(members, links)
    }

    pub(super) fn reaches_quorum(&self, members: &Members, links: &impl Links) -> bool {
        members.majority(|id| id == self.me || links.is_up(id.node))
    }

    /// Gives up on any leader, and asks who would elect this replica.
    pub(super) fn start_pre_vote(&mut self) {
        let (log_position, members) = self.log_position();
        let stands = members.has_voter(self.me) && !self.is_set_aside() && self.withdrawn == 0;
        let voters = if stands { self.electorate(members) } else { Vec::new() };
        let pre_voters = vec![(self.me, self.as_voter())];
        let Role::Follower(follower) = &mut self.role else { return };
        let poll = PreVote { pre_voters, highest_term: self.term, first: follower.poll.is_none() };
        (follower.leader, follower.doubting, follower.resync) = (None, false, None);
        follower.poll = (!voters.is_empty()).then(|| Box::new(poll));
        for to in voters {
            self.effects.push(send(self.term, to, Body::PreVote(log_position)));
        }
    }

    pub(super) fn on_pre_vote(&mut self, from: ReplicaId, theirs: LogPosition, links: &impl Links) {
        let is_outranked = self.needs_witnesses_for_period(links) && theirs > self.log_position().0;
        let insists = match &mut self.role {
            Role::Leader(leader) => {
                if let Some(peer) = leader.follower(from) {
                    peer.asked = false;
                }
                return;
            }
            Role::Candidate(candidate) => return candidate.is_outranked |= is_outranked,
            Role::Follower(follower) => {
                // Whoever polls does not lead.
                follower.leader.take_if(|leader| *leader == from);
                if follower.leader.is_some() {
                    // An idle follower would never find out by itself that its leader is gone.
                    return self.wake();
                }
                follower.poll.as_ref().map(|poll| poll.first)
            }
        };
        let (mine, members) = self.log_position();
        let outranks = members.voters.iter().find(|&&id| id == self.me || id == from) == Some(&self.me);
        let backs = self.would_elect(theirs) && !(theirs == mine && outranks && insists == Some(true));
        if backs || self.is_vouched_learner() {
            // It would give up on a winner that is not up at once, and back that one's rival, and so on for ever.
            if links.is_up(from.node) {
                self.send(from, Body::PreVoteReply(self.as_voter()));
            }
        } else if insists.is_none() {
            self.start_pre_vote();
        } else if members.has_voter(from) {
            // It may have ignored the first asking, when it still had a leader.
            self.send(from, Body::PreVote(mine));
        }
    }

    pub(super) fn on_pre_vote_reply(&mut self, from: ReplicaId, term: Term, voter: Voter) {
        let members = self.log_position().1.clone();
        let is_asked = self.electorate(&members).contains(&from);
        let Role::Follower(follower) = &mut self.role else { return };
        let Some(poll) = follower.poll.as_mut().filter(|_| is_asked) else {
            return;
        };
        poll.pre_voters.retain(|&(id, _)| id != from);
        poll.pre_voters.push((from, voter));
        poll.pre_voters.sort_unstable_by_key(|&(id, _)| id);
        poll.highest_term = poll.highest_term.max(term);
        let (term, pre_voters) = (next_term(poll.highest_term), poll.pre_voters.clone());
        if let Some((vouched, _)) = self.vouched_quorum(&members, &pre_voters) {
            // A voter that the manager has just told of the vouch has entered its term, and cannot vote in it.
            self.campaign(term.max(vouched.next()));
        } else if is_enough(&members, |id| pre_voters.iter().find(|it| it.0 == id).map(|it| it.1.untrusted)) {
            self.campaign(term);
        }
    }

    /// A vouch may need a learner's word that it has entered the term. It cannot stand, and the merge ignores
    /// its log, so it gives that word even if its log is the longer.
    fn is_vouched_learner(&self) -> bool {
        self.vouch.is_some() && !self.log_position().1.has_voter(self.me)
    }

    fn would_elect(&self, theirs: LogPosition) -> bool {
        let mine = self.log_position().0;
        theirs >= mine
            || planted!(self.settings, SkipCheckpointed) && theirs.term_history >= mine.term_history
    }

    /// A vote is given only on entering a term, so there is at most one for each, and none to save.
    pub(super) fn on_request_vote(&mut self, from: ReplicaId, term: Term, request_vote: Box<RequestVote>) {
        self.enter_term(term);
        // A removed voter may have been elected with the same vouch, by replicas that this candidate has never known as voters.
        let joined = self.log.accepted.term_history.term();
        let has_rival = era(joined) == era(term) && joined > request_vote.log_position.term_history;
        let ignores_logs = !request_vote.is_to_voter && self.is_vouched_learner() && !has_rival;
        if !ignores_logs && !self.would_elect(request_vote.log_position) {
            return self.start_pre_vote();
        }
        self.save(true);
        if let Role::Follower(follower) = &mut self.role {
            (follower.leader, follower.doubting, follower.owes_vote) =
                (Some(from), true, Some((from, request_vote)));
        }
    }

    /// Sends the vote that is owed, and with it every entry that the candidate could want.
    pub(super) fn cast_vote(&mut self) {
        let Role::Follower(follower) = &mut self.role else { return };
        let Some((to, request_vote)) = follower.owes_vote.take() else { return };
        assert_eq!(self.unsaved, 0, "a vote follows the save of its term");
        let mut vote = self.vote(request_vote.incarnation);
        if planted!(self.settings, NoSeal) {
            vote.term_history = request_vote.log_position.term_history;
        }
        let same_term_history = vote.term_history == request_vote.log_position.term_history;
        self.send(to, Body::Vote(Box::new(vote)));

        let lacking = self.log.after(request_vote.known.prefix()).map(|entry| entry.id);
        let lacking = lacking.filter(|id| same_term_history && !request_vote.known.contains(id.index));
        let entries = Vec::from_iter(lacking.chain(request_vote.damaged));
        entries.iter().for_each(|&id| self.on_fetch(to, id));
        if let Role::Follower(follower) = &mut self.role {
            follower.supplied = (!entries.is_empty()).then(|| Box::new((to, entries)));
        }
    }

    /// Sends the entries of its vote once more if they went to this node, which may not know that a connection was reset.
    pub(super) fn supply_again(&mut self, node: NodeId) {
        let Role::Follower(follower) = &mut self.role else { return };
        if let Some((to, entries)) = follower.supplied.take_if(|it| it.0.node == node).map(|it| *it) {
            entries.into_iter().for_each(|id| self.on_fetch(to, id));
        }
    }

    pub(super) fn vote(&self, incarnation: parvol_types::Incarnation) -> Vote {
        let view = &self.log.accepted;
        Vote {
            incarnation,
            voter: self.as_voter(),
            term_history: view.term_history.term(),
            applied: self.applied_provenance(),
            known: view.known.clone(),
            damaged: self.log.damaged_in(&view.term_history).collect(),
        }
    }
}
