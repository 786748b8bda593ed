//! The pre-vote, and the voter's side of an election.

use parvol_types::{Index, ReplicaId, Term};

use super::{Group, Role, send};
use crate::{Action, Body, Canvass, Links, Members, Standing, Vote, Voter};

/// Timeouts enough for another replica to stand and withdraw, and for a third to stand.
pub(super) const TURNS_OF_OTHERS: u8 = 5;

/// A pre-vote under way.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Poll {
    /// Who backs this replica, itself included.
    backers: Vec<(ReplicaId, Voter)>,
    highest_term: Term,
    /// Only a first poll insists on its rank, so a rival is not held up by one that cannot win.
    first: bool,
}

/// Whether the voters that have answered suffice: a majority that cannot have forgotten anything, or all of them.
pub(super) fn is_enough(members: &Members, is_suspect: impl Fn(ReplicaId) -> Option<bool>) -> bool {
    members.majority(|id| is_suspect(id) == Some(false))
        || members.voters.iter().all(|&id| is_suspect(id).is_some())
}

impl Group {
    /// Somebody needs a leader. A follower checks on the one that it knows, or else stands itself.
    pub fn wake(&mut self) {
        let Role::Follower(follower) = &mut self.role else { return };
        match follower.leader {
            Some(leader) if !follower.doubting => {
                follower.doubting = true;
                self.send(leader, Body::Poll(self.standing().0));
            }
            None if follower.poll.is_none() => self.start_poll(),
            _ => {}
        }
    }

    /// Gives way, as a candidate that lacks entries or a leader that cannot read its blocks. The
    /// others may do better, but would back this replica again if it stood at once. Asking with no
    /// standing makes them stand.
    pub fn withdraw(&mut self) {
        // Damage may stop its voter too. Then the third must find both out of the way at once.
        let damaged = matches!(&self.role, Role::Candidate(candidate) if candidate.has_heard_of_damage())
            || self.log.damaged_in(&self.log.accepted.lineage).next().is_some();
        self.withdraw_for(if damaged { TURNS_OF_OTHERS } else { 1 });
    }

    pub(super) fn withdraw_for(&mut self, timeouts: u8) {
        let others: Vec<ReplicaId> = match &self.role {
            Role::Candidate(candidate) => candidate.voters().collect(),
            Role::Leader(leader) => leader.voters().map(|peer| peer.id).collect(),
            Role::Follower(_) => return,
        };
        let none = Standing { lineage: Term(0), prefix: Index(0) };
        self.effects.extend(others.into_iter().map(|to| send(self.term, to, Body::Poll(none))));
        self.step_down();
        self.withdrawn = timeouts;
    }

    /// This replica's standing, and the members by which it would count votes.
    ///
    /// A voter that holds its own removal, not known to be committed, stands as if its log ended
    /// just before. So every candidate is one of its own voters, which `clearing` relies on.
    /// Only the last change can be in doubt, since each waits for the one before it to commit. After an
    /// earlier removal it may have been promoted again, and must answer for all that it has stored since.
    pub(super) fn standing(&self) -> (Standing, &Members) {
        let lineage = self.log.accepted.lineage.term();
        let applied = &self.ledger.members;
        let (before, last) = self.pending_members().fold((applied, applied), |(_, last), next| (last, next));
        if before.has_voter(self.me) && !last.has_voter(self.me) {
            return (Standing { lineage, prefix: Index(last.index.0 - 1) }, self.counted(before));
        }
        (Standing { lineage, prefix: self.log.accepted.known.prefix() }, self.counted(last))
    }

    /// The changes of members that are not applied and have no hole before them.
    pub(super) fn pending_members(&self) -> impl Iterator<Item = &Members> {
        let prefix = self.log.accepted.known.prefix();
        let unapplied =
            self.log.after(self.log.applied.prefix()).take_while(move |entry| entry.id.index <= prefix);
        unapplied.filter_map(|entry| match &entry.action {
            Action::Members(members) => Some(&**members),
            _ => None,
        })
    }

    pub(super) fn could_be_elected(&self, links: &impl Links) -> bool {
        let members = self.standing().1;
        members.has_voter(self.me) && self.reaches_quorum(members, links)
    }

    pub(super) fn reaches_quorum(&self, members: &Members, links: &impl Links) -> bool {
        members.majority(|id| id == self.me || links.is_up(id.node))
    }

    /// Gives up on any leader, and asks who would elect this replica.
    pub(super) fn start_poll(&mut self) {
        let (standing, members) = self.standing();
        let stands = members.has_voter(self.me) && self.withdrawn == 0;
        let voters = if stands { self.electorate(members) } else { Vec::new() };
        let backers = vec![(self.me, self.as_voter())];
        let Role::Follower(follower) = &mut self.role else { return };
        let poll = Poll { backers, highest_term: self.term, first: follower.poll.is_none() };
        (follower.leader, follower.doubting, follower.copy) = (None, false, None);
        follower.poll = (!voters.is_empty()).then(|| Box::new(poll));
        for to in voters {
            self.effects.push(send(self.term, to, Body::Poll(standing)));
        }
    }

    pub(super) fn on_poll(&mut self, from: ReplicaId, theirs: Standing) {
        let insists = match &mut self.role {
            Role::Leader(leader) => {
                if let Some(peer) = leader.follower(from) {
                    peer.asked = false;
                }
                return;
            }
            Role::Candidate(_) => return,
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
        let (mine, members) = self.standing();
        let outranks = members.voters.iter().find(|&&id| id == self.me || id == from) == Some(&self.me);
        if self.would_elect(theirs) && !(theirs == mine && outranks && insists == Some(true)) {
            self.send(from, Body::Backing(self.as_voter()));
        } else if insists.is_none() {
            self.start_poll();
        } else if members.has_voter(from) {
            // It may have ignored the first asking, when it still had a leader.
            self.send(from, Body::Poll(mine));
        }
    }

    pub(super) fn on_backing(&mut self, from: ReplicaId, term: Term, voter: Voter) {
        let members = self.standing().1.clone();
        let Role::Follower(follower) = &mut self.role else { return };
        let Some(poll) = follower.poll.as_mut().filter(|_| members.all().any(|id| id == from)) else {
            return;
        };
        poll.backers.retain(|&(id, _)| id != from);
        poll.backers.push((from, voter));
        poll.backers.sort_unstable_by_key(|&(id, _)| id);
        poll.highest_term = poll.highest_term.max(term);
        let (term, backers) = (poll.highest_term.next(), poll.backers.clone());
        if let Some((vouched, _)) = self.vouched_quorum(&members, &backers) {
            self.campaign(term.max(vouched));
        } else if is_enough(&members, |id| backers.iter().find(|it| it.0 == id).map(|it| it.1.suspect)) {
            self.campaign(term);
        }
    }

    fn would_elect(&self, theirs: Standing) -> bool {
        let mine = self.standing().0;
        theirs >= mine || planted!(self.settings, SkipCheckpointed) && theirs.lineage >= mine.lineage
    }

    /// A vote is given only on entering a term, so there is at most one for each, and none to save.
    pub(super) fn on_canvass(&mut self, from: ReplicaId, term: Term, canvass: Box<Canvass>) {
        self.enter_term(term);
        if !self.would_elect(canvass.standing) {
            return self.start_poll();
        }
        self.save(true);
        if let Role::Follower(follower) = &mut self.role {
            (follower.leader, follower.doubting, follower.owes_vote) =
                (Some(from), true, Some((from, canvass)));
        }
    }

    /// Sends the vote that is owed, and with it every entry that the candidate could want.
    pub(super) fn cast_vote(&mut self) {
        let Role::Follower(follower) = &mut self.role else { return };
        let Some((to, canvass)) = follower.owes_vote.take() else { return };
        assert_eq!(self.unsaved, 0, "a vote follows the save of its term");
        let mut vote = self.vote(canvass.incarnation);
        if planted!(self.settings, NoSeal) {
            vote.lineage = canvass.standing.lineage;
        }
        let same_lineage = vote.lineage == canvass.standing.lineage;
        self.send(to, Body::Vote(Box::new(vote)));

        let lacking = self.log.after(canvass.known.prefix()).map(|entry| entry.id);
        let lacking = lacking.filter(|id| same_lineage && !canvass.known.contains(id.index));
        for entry in lacking.chain(canvass.damaged).filter_map(|id| self.log.sound(id)) {
            self.effects.push(send(self.term, to, Body::Supply(entry.clone())));
        }
    }

    pub(super) fn vote(&self, incarnation: parvol_types::Incarnation) -> Vote {
        let view = &self.log.accepted;
        Vote {
            incarnation,
            voter: self.as_voter(),
            lineage: view.lineage.term(),
            applied: self.applied_provenance(),
            known: view.known.clone(),
            damaged: self.log.damaged_in(&view.lineage).collect(),
        }
    }
}
