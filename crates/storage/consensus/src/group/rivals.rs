//! A fork is not repaired. The odd replica is *set aside* with its writes, until the operator discards them (C8).
//!
//! A replica is the odd one if its log has forked from every other voter's, if it has entries of two branches that
//! conflict, if an ordinary election has dropped an entry that it has applied, or if its leader descends from other
//! [trusts](crate::Trusts). It then neither votes, stands nor
//! follows, and its blocks repair nobody's. It still answers comparisons, so the fences and elections of its term history
//! wait for it. Once the operator has discarded its writes they go on, and a leader resets it.

use parvol_types::{Incarnation, Index, ReplicaId, Term};

use super::Group;
use super::divergence::successor;
use crate::trusts::Descent;
use crate::{Body, Comparison, Provenance, Question, Vote, Voter};

impl Group {
    /// The members whose logs had forked from this one when they last answered.
    pub fn rivals(&self) -> impl Iterator<Item = ReplicaId> {
        self.rivals.iter().copied().filter(|&rival| self.peers().any(|peer| peer == rival))
    }

    /// Whether it is on a branch of its own, and takes no part in its group.
    pub fn is_set_aside(&self) -> bool {
        self.foreign.as_ref().is_some_and(|it| it.provenance == Provenance::FORKED)
    }

    /// Whether it is on one side of a trust, and they are on the other although their terms do not say so.
    pub(super) fn has_parted_from(&self, theirs: Descent) -> bool {
        let view = &self.log.accepted;
        // A resync may have filled slots from another term history.
        let filled = if self.unaccepted_foreign().is_none() { view.known.last() } else { Index(0) };
        view.term_history.descent(filled).has_parted_from(theirs)
    }

    /// Takes the outcome of a comparison.
    pub(super) fn note_branch(&mut self, peer: ReplicaId, has_forked: bool) {
        self.rivals.retain(|&rival| rival != peer);
        if !has_forked || self.is_set_aside() {
            return;
        }
        self.rivals.push(peer);
        let mut others = self.log_position().1.voters.clone();
        others.retain(|id| *id != self.me && !self.rivals.contains(id));
        if others.is_empty() {
            self.set_aside();
        }
        others.into_iter().for_each(|voter| self.ask_for_comparison(voter, false));
    }

    pub(super) fn set_aside(&mut self) {
        self.step_down();
        (self.foreign, self.marks.has_lost_writes) = (Some(Provenance::FORKED.into()), true);
        (self.log.offered, self.incarnation) = (None, successor(self.incarnation));
        self.rivals.clear();
        self.save(true);
    }

    /// All that a replica says once it is set aside.
    pub(super) fn answer_from_aside(&mut self, from: ReplicaId, term: Term, body: Body) {
        let is_blank = !self.marks.has_lost_writes;
        let votes = is_blank && term > self.term && matches!(body, Body::RequestVote(_));
        if votes || term > self.term && matches!(body, Body::NewTerm(_) | Body::Commit(_)) {
            self.enter_term(term);
        }
        let is_current = term == self.term;
        match body {
            Body::PreVote(_) if is_blank => self.send(from, Body::PreVoteReply(self.as_blank_voter())),
            Body::RequestVote(request) if votes => self.cast_blank_vote(from, request.incarnation),
            Body::Propose(proposal) if is_blank && is_current => self.on_propose(from, proposal),
            Body::Compare(question, theirs) => self.hold_up(from, question, &theirs),
            Body::NewTerm(_)
            | Body::Append(..)
            | Body::AppendPledged(..)
            | Body::Commit(_)
            | Body::Reset(_)
                if !is_current =>
            {
                self.send(from, Body::Stale)
            }
            Body::NewTerm(_) | Body::Append(..) | Body::AppendPledged(..) | Body::Commit(_) => {
                self.hear_leader(from);
                self.send(from, Body::Diverged(self.as_voter()));
            }
            Body::Reset(reset) => self.on_reset(from, *reset),
            _ => {}
        }
    }

    /// Once its writes are discarded it votes as an empty disk would, so that an untrusted replica can have the votes of all.
    fn as_blank_voter(&self) -> Voter {
        let (latest_epoch, prefix) = Default::default();
        Voter { incarnation: self.incarnation, untrusted: true, is_log_only: true, latest_epoch, prefix }
    }

    /// An untrusted vote may be forgotten, so it waits for no save.
    fn cast_blank_vote(&mut self, to: ReplicaId, incarnation: Incarnation) {
        let (term_history, applied, known, damaged) = Default::default();
        let vote = Vote { incarnation, voter: self.as_blank_voter(), term_history, applied, known, damaged };
        self.send(to, Body::Vote(Box::new(vote)));
    }

    /// It holds nobody up who has already gone on without it.
    fn hold_up(&mut self, to: ReplicaId, question: Question, theirs: &Comparison) {
        let has_forked = self.marks.has_lost_writes
            && !self.has_parted_from(theirs.descent())
            && theirs.summary.position.term_history == self.log.accepted.term_history.term();
        let mine = has_forked.then(|| Box::new(Comparison { has_forked, ..self.compared_with(theirs) }));
        self.send(to, Body::CompareReply(question, mine));
    }
}
