//! The replicas' side of an owner's [`Vouch`]: untrusted replicas that it names count in an election, if the merged log
//! holds all that the owner was promised. The winner clears itself, and each of the others as it joins.
//!
//! A named replica may be a clone whose original still runs, beside the voter that seems to be dead. So a replica is
//! untrusted when it enters a new era, unless that era's vouch says otherwise. Those two can then serve only below
//! the floor, where no owner listens.

use parvol_types::control::Target;
use parvol_types::limits::{MAX_COUNTER, REPLICAS};
use parvol_types::request::RequestError;
use parvol_types::{Epoch, ReplicaId, Term};

use super::{Group, Role};
use crate::vouch::{covers, era, terms_of};
use crate::{ChunkStatus, Expected, Identity, Members, TermHistory, Voter, Vouch};

impl Group {
    /// What an owner needs to know to vouch for this replica.
    pub fn identity(&self) -> Identity {
        Identity {
            replica: self.me,
            incarnation: self.incarnation,
            term: self.term,
            untrusted: self.untrusted,
        }
    }

    /// What an owner must have heard before it vouches. It counts only in the answer to a confirmed read.
    pub fn status(&self) -> ChunkStatus {
        let ordered = self.target.as_ref().map_or(0, |target| target.generation);
        ChunkStatus {
            done: self.chunk_state.done.clone(),
            generation: self.latest_members().generation.max(ordered),
        }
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

    /// Whether it holds a vouch that no election has used yet.
    pub fn has_vouch(&self) -> bool {
        self.vouch.is_some()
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
        self.untrusted |= era(term) > era(self.term)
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
        // A voter may have forgotten a change of members, after which two others would be a majority.
        let is_unchanged =
            vouch.target.generation == members.generation && self.has_promoted_nobody(members, answers);
        // Only named replicas count in this era, and any two pairs among three of them meet.
        let named_peers =
            self.electorate(members).into_iter().filter(|id| vouch.replicas.iter().any(|it| it.0 == *id));
        let has_no_rival = covers(&vouch.target, |id| named.contains(&id))
            && (named_peers.count() < REPLICAS || planted!(self.settings, VouchForTwoPairs));
        let meets_every_majority = (covers(&vouch.target, is_named) || is_unchanged || has_no_rival)
            && self.has_no_other_target(vouch, members)
            || planted!(self.settings, VouchOutsideTarget);
        // Otherwise the election could make the only complete replica diverge, with none left to resync it.
        let could_serve = answers.iter().any(|&(id, voter)| is_named(id) && !voter.is_log_only);
        (is_owner_known && could_serve && members.majority(is_named) && meets_every_majority)
            .then_some((vouch.term, named))
    }

    /// Whom a candidate asks. With a vouch that includes every replica that a forgotten entry may have promoted.
    pub(super) fn electorate(&self, members: &Members) -> Vec<ReplicaId> {
        let newcomers = self.vouch.iter().flat_map(|vouch| {
            let unknown = vouch.target.voters.iter().filter(|&&id| members.all().all(|member| member != id));
            members.learners.iter().chain(unknown)
        });
        members.voters.iter().chain(newcomers).copied().filter(|&id| id != self.me).collect()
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

    /// Whether the vouch's target is the only one that can have changed these members since. An earlier target may
    /// have removed a voter that the manager then took back, and restored metadata may have forgotten a later one.
    fn has_no_other_target(&self, vouch: &Vouch, members: &Members) -> bool {
        let mut newcomers = members.voters[REPLICAS..].iter().chain(&members.learners);
        let is_only_target = match vouch.target.generation.checked_sub(members.generation) {
            Some(0) => members.learners.iter().all(|id| vouch.target.voters.contains(id)),
            Some(1) => newcomers.next().is_none() && self.is_start_of_move(members, &vouch.target),
            _ => false,
        };
        is_only_target && members.generation >= vouch.generation
            || planted!(self.settings, VouchForAnyGeneration)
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

    fn keeps_promises(&self, vouch: &Vouch, term_history: &TermHistory) -> bool {
        let mut chunk_state = self.chunk_state.clone();
        for entry in self.log.after(self.log.applied.prefix()).filter(|entry| term_history.keeps(entry.id)) {
            chunk_state.apply(entry);
        }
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
