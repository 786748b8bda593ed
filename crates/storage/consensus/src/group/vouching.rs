//! The replicas' side of an owner's [`Vouch`]: untrusted replicas that it names count in an election, if the merged log
//! holds all that the owner was promised. The winner clears itself, and each of the others as it joins.
//!
//! A named replica may be a clone whose original still runs, beside the voter that seems to be dead. So a replica is
//! untrusted when it leaps into a new era, unless that era's vouch says otherwise. Those two can then serve only below
//! the floor, where no owner listens.

use parvol_types::limits::{MAX_COUNTER, REPLICAS};
use parvol_types::request::RequestError;
use parvol_types::{Epoch, ReplicaId, Term};

use super::{Group, Role};
use crate::vouch::{era, may_pass_a_vouch, terms_of};
use crate::{ChunkState, ChunkStatus, Expected, Identity, Members, TermHistory, Voter, Vouch};

impl Group {
    /// What an owner needs to know to vouch for this replica. The host adds whom it is known to.
    pub fn identity(&self) -> Identity {
        // Only the last change can be in doubt, unless the operator has settled it. A fourth voter may yet go back to learning.
        let (before, logged) = self.last_change();
        let last = self.counted(logged);
        let is_settled = |&id: &ReplicaId| before.has_voter(id) || last != logged;
        Identity {
            replica: self.me,
            incarnation: self.incarnation,
            term: self.term,
            untrusted: self.untrusted,
            is_leader: self.is_leader(),
            voters: last.voters[..REPLICAS].iter().copied().filter(is_settled).collect(),
            known_to: Vec::new(),
        }
    }

    /// What an owner must have heard before it vouches. It counts only in the answer to a confirmed read.
    pub fn status(&self) -> ChunkStatus {
        let generation = self.latest_members().generation;
        let unlogged = self.target.as_ref().filter(|target| target.generation > generation).cloned();
        ChunkStatus { done: self.chunk_state.done.clone(), generation, unlogged }
    }

    /// Takes an owner's vouch, and keeps it until an election has made use of it.
    pub fn vouch(&mut self, vouch: Vouch) -> Result<(), RequestError> {
        if !vouch.is_well_formed() {
            return Err(RequestError::Invalid);
        }
        let is_superseded =
            self.vouch.as_ref().is_some_and(|held| held.epoch == vouch.epoch && held.term > vouch.term);
        if is_superseded
            || self.has_expired(&vouch, self.term)
            || !self.is_vouched_for(&vouch, self.me, self.as_voter())
        {
            return Ok(());
        }
        if self.stays_trusted(&vouch, self.term) {
            self.trust();
        }
        let term = if planted!(self.settings, VouchWithoutJump) { Term(0) } else { vouch.term };
        if self.term < term && !matches!(self.role, Role::Follower(_)) {
            self.step_down();
        }
        let is_new =
            self.vouch.replace(Box::new(Vouch { term, ..vouch })).is_none_or(|held| held.term != term);
        // All get it at once. Only a first pre-vote insists on its rank, and so avoids a split vote.
        if is_new && let Role::Follower(follower) = &mut self.role {
            follower.poll = None;
        }
        match self.leader() {
            None => self.start_pre_vote(),
            Some(_) if self.is_leader() => self.lead_with_vouch(),
            Some(_) => self.wake(),
        }
        Ok(())
    }

    /// Checks that this replica, if it serves, is a leader whose answers the owner can use. Call it before each
    /// command, read or fence, and poll after a refusal.
    pub fn check_owner(&mut self, epoch: Epoch, expected: &Expected) -> Result<(), RequestError> {
        // A fenced owner may not force an election, and would ignore for ever what became of its command.
        if self.fenced_read(epoch).is_some() && self.term < expected.floor {
            return Err(RequestError::Fenced { by: self.chunk_state.epoch, certain: false });
        }
        if epoch < self.chunk_state.epoch || !self.is_serving() {
            return Ok(());
        }
        let is_below_floor = self.term < expected.floor && !planted!(self.settings, VouchWithoutJump);
        if is_below_floor && expected.floor < terms_of(self.chunk_state.epoch).end {
            self.raise_term(expected.floor);
            return Err(RequestError::Busy);
        }
        if epoch > self.chunk_state.epoch {
            return Ok(());
        }
        if is_below_floor {
            return Err(RequestError::Invalid);
        }
        // It was deposed without hearing of it, or it was restored with its memory.
        if !self.chunk_state.done.includes(&expected.acked) && !planted!(self.settings, ServeWithoutAcked) {
            return Err(RequestError::NotLeader { leader: None });
        }
        Ok(())
    }

    /// Leaves every term below that of a vouch, which the owner or the manager has named.
    pub fn raise_term(&mut self, floor: Term) {
        if self.term < floor && floor.0 <= MAX_COUNTER && !planted!(self.settings, VouchWithoutJump) {
            self.enter_term(floor);
            self.start_pre_vote();
        }
    }

    /// The replica is about to enter this term.
    pub(super) fn prepare_for_era_of(&mut self, term: Term) {
        self.vouch = self.vouch.take().filter(|vouch| !self.has_expired(vouch, term));
        self.untrusted |= may_pass_a_vouch(self.term, term)
            && !self.vouch.as_ref().is_some_and(|vouch| self.stays_trusted(vouch, term))
            && !planted!(self.settings, TrustedInEveryEra);
    }

    /// A later vouch may have named another copy of one of its replicas.
    fn has_expired(&self, vouch: &Vouch, term: Term) -> bool {
        era(vouch.term) < era(term) && !planted!(self.settings, VouchInLaterEra)
    }

    fn stays_trusted(&self, vouch: &Vouch, term: Term) -> bool {
        era(vouch.term) == era(term) && vouch.trusted.contains(&(self.me, self.incarnation))
    }

    pub(super) fn as_voter(&self) -> Voter {
        Voter {
            incarnation: self.incarnation,
            untrusted: self.untrusted,
            is_log_only: self.is_log_only(),
            latest_epoch: self.latest_epoch(),
            prefix: self.log.accepted.known.prefix(),
        }
    }

    /// A later owner's fence may be applied elsewhere even if it lies beyond a hole here, where a merge would drop it.
    fn is_vouched_for(&self, vouch: &Vouch, id: ReplicaId, voter: Voter) -> bool {
        vouch.replicas.contains(&(id, voter.incarnation))
            && (voter.latest_epoch <= vouch.epoch || planted!(self.settings, VouchDespiteLaterFence))
    }

    /// The held vouch's term, and the members that it names among those that have answered, if they can elect.
    pub(super) fn vouched_quorum(
        &self,
        members: &Members,
        answers: &[(ReplicaId, Voter)],
    ) -> Option<(Term, Vec<ReplicaId>)> {
        let vouch = self.vouch.as_deref()?;
        let (named, voters): (Vec<_>, Vec<_>) =
            answers.iter().copied().filter(|&(id, voter)| self.is_vouched_for(vouch, id, voter)).unzip();
        // Otherwise anyone could take the group into the terms of an epoch that has yet to be issued.
        let is_owner_known = voters.iter().any(|voter| voter.latest_epoch >= vouch.epoch);
        let is_named = |id| named.contains(&id) && members.has_voter(id);
        // Otherwise the election could make the only complete replica diverge, with none left to resync it.
        let could_serve = answers.iter().any(|&(id, voter)| is_named(id) && !voter.is_log_only);
        (is_owner_known
            && could_serve
            && members.majority(is_named)
            && self.meets_every_majority(vouch, members, &named, answers))
        .then_some((vouch.term, named))
    }

    /// Whom a candidate asks. With a vouch that includes every replica that a forgotten entry may have promoted.
    pub(super) fn electorate(&self, members: &Members) -> Vec<ReplicaId> {
        let mut asked = members.voters.clone();
        if let Some(vouch) = &self.vouch {
            let named = vouch.replicas.iter().map(|it| &it.0);
            for &id in members.learners.iter().chain(&vouch.target.voters).chain(named) {
                asked.extend((!asked.contains(&id)).then_some(id));
            }
        }
        asked.retain(|&id| id != self.me);
        asked
    }

    /// Whether a candidate that needs the vouch to win may lead with this term history.
    pub(super) fn honours_vouch(&self, merged: &TermHistory) -> bool {
        self.vouch.as_deref().is_some_and(|vouch| {
            // An earlier term history could bring back an entry that the owner has seen to be absent.
            (self.log.accepted.term_history.term() >= vouch.heard
                || planted!(self.settings, VouchWithoutHeard))
                && self.keeps_promises(vouch, merged)
                && !self.has_merged_away_its_own(merged)
        })
    }

    /// The chunk state once all that a term history keeps is applied.
    pub(super) fn state_after(&self, term_history: &TermHistory) -> ChunkState {
        let mut chunk_state = self.chunk_state.clone();
        for entry in self.log.after(self.log.applied.prefix()).filter(|entry| term_history.keeps(entry.id)) {
            chunk_state.apply(entry);
        }
        chunk_state
    }

    fn keeps_promises(&self, vouch: &Vouch, term_history: &TermHistory) -> bool {
        let chunk_state = self.state_after(term_history);
        // An earlier owner with the same number may have vouched in the same terms.
        let shares_terms =
            chunk_state.previous.is_some_and(|(earlier, _)| earlier.number == vouch.epoch.number);
        chunk_state.epoch == vouch.epoch
            && (chunk_state.done.includes(&vouch.acked) || planted!(self.settings, VouchWithoutAcked))
            && (!shares_terms || planted!(self.settings, VouchInSharedTerms))
    }

    /// The named replicas can have forgotten only terms before the vouch's. Once one has accepted this leader's
    /// term history, it refuses every candidate and leader of those terms, as if it had forgotten nothing.
    pub(super) fn lead_with_vouch(&mut self) {
        let Some(vouch) = self.vouch.take_if(|vouch| vouch.term <= self.term) else { return };
        if self.keeps_promises(&vouch, &self.log.accepted.term_history)
            && let Role::Leader(leader) = &mut self.role
        {
            let is_named = vouch.replicas.contains(&(self.me, self.incarnation));
            vouch
                .replicas
                .into_iter()
                .for_each(|(id, incarnation)| leader.readmit_on_joining(id, incarnation));
            if is_named {
                self.trust();
            }
        }
    }
}
