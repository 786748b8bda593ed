//! The candidate's side of an election: it merges the voters' logs and decides how the open term ends.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;

use parvol_types::limits::{MAX_COUNTER, MAX_INDEX_SET_SPAN};
use parvol_types::version::Level;
use parvol_types::{EntryId, Incarnation, Index, NodeId, ReplicaId, Term};

use super::election::is_enough;
use super::leadership::Leader;
use super::transfer::FailedTransfers;
use super::witnesses::Proposed;
use super::{Group, Role, send};
use crate::{
    Body, Effect, Entry, IndexSet, Links, Members, Provenance, RequestVote, TermHistory, Vote, Voter,
};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Candidate {
    /// Fixed at the start, whatever the voters go on to supply.
    pub members: Members,
    has_called_roll: bool,
    asked_to_vote: bool,
    votes: BTreeMap<ReplicaId, Vote>,
    /// What learners and other newcomers have answered, which counts for a vouch alone.
    learners: BTreeMap<ReplicaId, Voter>,
    filled: u64,
    /// The nodes of the voters whose entries may have been lost or dropped.
    lost_supplies: BTreeSet<NodeId>,
    /// A host that is set back with its memory may merge other votes the second time. So the verdict is saved only
    /// once it is witnessed, or at level 2 once the decision of this number is confirmed.
    decided: Option<(Option<u64>, Verdict)>,
    pub proposed: Option<Proposed>,
    /// In a new period, whether a replica with a better log wants to stand. It may have what the owner misses here.
    pub is_outranked: bool,
}

impl Candidate {
    /// Who has voted for it.
    pub fn voters(&self) -> impl Iterator<Item = ReplicaId> {
        self.votes.keys().copied()
    }

    pub fn has_vote_of(&self, voter: ReplicaId, incarnation: Incarnation) -> bool {
        self.votes.get(&voter).is_some_and(|vote| vote.voter.incarnation == incarnation)
    }

    pub fn untrusted_voter(&self) -> Option<ReplicaId> {
        self.votes.iter().find_map(|(&id, vote)| vote.voter.untrusted.then_some(id))
    }

    pub fn has_heard_of_damage(&self) -> bool {
        self.votes.values().any(|vote| !vote.damaged.is_empty())
    }
}

/// How the open term ends.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Verdict {
    /// Some voter has applied everything through this slot.
    applied: Index,
    end: Index,
    skipped: Vec<Index>,
    /// The term history whose open term this is, unless that is the accepted one.
    reopened: Option<TermHistory>,
    /// The other voters whose logs it is made from.
    merged: Vec<ReplicaId>,
}

pub(super) enum Fate {
    Keep,
    Skip,
    Unknown,
}

impl Group {
    pub(super) fn campaign(&mut self, term: Term) {
        let members = self.log_position().1.clone();
        // Only a liar's term is at the limit, and a state saved beyond it would not open again.
        if members.has_voter(self.me) && term.0 <= MAX_COUNTER {
            self.enter_term(term);
            self.save(true);
            self.role = Role::Candidate(Box::new(Candidate {
                members,
                has_called_roll: false,
                asked_to_vote: false,
                votes: BTreeMap::new(),
                learners: BTreeMap::new(),
                filled: 0,
                lost_supplies: BTreeSet::new(),
                decided: None,
                proposed: None,
                is_outranked: false,
            }));
        }
    }

    pub(super) fn on_vote(&mut self, from: ReplicaId, mut vote: Vote) {
        // A voter that has diverged has applied other entries in those slots.
        if self.log.accepted.term_history.may_drop(vote.applied)
            && !planted!(self.settings, BelieveDivergedVoter)
        {
            vote.applied = Provenance::default();
        }
        let known = &self.log.accepted.known;
        let plausible =
            vote.applied.last.index <= known.prefix() || planted!(self.settings, SkipCheckpointed);
        if let Role::Candidate(candidate) = &mut self.role
            && vote.incarnation == self.incarnation
            && (plausible || !candidate.members.has_voter(from))
        {
            if candidate.members.has_voter(from) {
                candidate.votes.insert(from, vote);
            } else if candidate.members.learners.contains(&from)
                || self
                    .vouch
                    .as_ref()
                    .is_some_and(|vouch| vouch.target.voters.contains(&from) || vouch.names(from))
            {
                candidate.learners.insert(from, vote.voter);
            }
        }
    }

    /// Any entry of the accepted term history is welcome, however late.
    pub(super) fn on_fetch_reply(&mut self, mut entry: Entry) {
        if planted!(self.settings, NoSeal) && self.log.at(entry.id.index).is_none() {
            entry.id = self.log.accepted.term_history.entry_at(entry.id.index).unwrap_or(entry.id);
        }
        let (view, id) = (&self.log.accepted, entry.id);
        if let Role::Candidate(candidate) = &mut self.role
            && view.term_history.keeps(id)
            && view.known.reaches(id.index, MAX_INDEX_SET_SPAN)
            && !self.log.applied.contains(id.index)
            && self.log.sound(id).is_none()
        {
            candidate.filled += 1;
            // Only a leader that was restored can lack an entry of its own term, and it may have answered that before.
            self.roll.inherited = self.roll.inherited.max(id.index);
            self.append(entry);
        }
    }

    /// Entries that follow this node's vote may not arrive.
    pub(super) fn note_lost_supply(&mut self, node: NodeId) {
        if let Role::Candidate(candidate) = &mut self.role {
            candidate.lost_supplies.insert(node);
        }
    }

    /// A voter sends its entries only once, so those are asked for, as soon as they would be accepted.
    fn fetch_lost_supplies(&mut self) {
        for voter in Vec::from_iter(self.awaited_suppliers().filter(|&voter| !self.roll.doubts(voter))) {
            if let Role::Candidate(candidate) = &mut self.role
                && candidate.lost_supplies.remove(&voter.node)
            {
                let (view, theirs) = (&self.log.accepted, &candidate.votes[&voter].known);
                let next = |after: &Index| theirs.next_not_in(&view.known, *after);
                // A liar's vote may name any number.
                let lacking =
                    successors(next(&view.known.prefix()), next).take(self.settings.window as usize);
                let ids = lacking.filter_map(|index| view.term_history.entry_at(index));
                self.effects.extend(ids.map(|id| send(self.term, voter, Body::Fetch(id))));
            }
        }
    }

    pub(super) fn advance_candidate(&mut self, links: &mut impl Links) {
        if let Role::Candidate(candidate) = &mut self.role
            && !std::mem::replace(&mut candidate.has_called_roll, true)
        {
            let voters = candidate.members.voters.clone();
            self.call_roll_for_election(&voters, links);
            self.advance_comparisons(links);
        }
        if matches!(self.role, Role::Candidate(_)) {
            self.give_way_if_outdone(links);
            self.fetch_lost_supplies();
        }
        let Role::Candidate(candidate) = &self.role else { return };
        let may_merge = self.may_merge(|id| candidate.votes.contains_key(&id), links);
        if !candidate.asked_to_vote {
            return self.request_vote();
        }
        if candidate.decided.is_none() {
            let verdict = match self.decide(candidate) {
                Some(verdict) => may_merge.then_some(verdict),
                None => self.decide_without_stalled_voters(candidate, links),
            };
            let Some((verdict, needs_vouch)) = verdict else {
                if self.has_votes(candidate) && self.has_conflicting_entries() {
                    self.set_aside();
                }
                return;
            };
            if needs_vouch && !self.honours_vouch(&self.term_history_after(&verdict)) {
                // Something was really forgotten, so the election needs the voter that remembers it.
                self.vouch = None;
            } else {
                let propose =
                    || self.propose_term_history(self.term_history_after(&verdict), verdict.merged.clone());
                let proposed = self.has_witnesses(links).then(propose);
                let Role::Candidate(candidate) = &mut self.role else { return };
                candidate.decided = Some((proposed.is_none().then(|| links.note_decision()), verdict));
                candidate.proposed = proposed;
            }
        } else if let Some(proposed) = &candidate.proposed
            && candidate.votes.iter().any(|(&voter, vote)| proposed.leaves_out(voter, &vote.known))
            && !planted!(self.settings, IgnoreLateVotes)
            && let Some((verdict, false)) = self.decide(candidate)
        {
            let term_history = self.term_history_after(&verdict);
            let Role::Candidate(candidate) = &mut self.role else { return };
            candidate.proposed.as_mut().expect("it was just seen").merge_more(&term_history, verdict.merged);
        }
        self.lead_if_confirmed(links);
    }

    fn term_history_after(&self, verdict: &Verdict) -> TermHistory {
        let names_trusts = self.settings.level >= Level::THIRD && !planted!(self.settings, NamelessTrusts);
        verdict.reopened.as_ref().unwrap_or(&self.log.accepted.term_history).succeeded(
            self.term,
            verdict.end,
            &verdict.skipped,
            names_trusts.then_some(self.incarnation.0),
        )
    }

    fn lead_if_confirmed(&mut self, links: &mut impl Links) {
        let is_waived = !self.needs_witnesses_for_period(links)
            && links.is_wait_waived(self.peers().map(|peer| peer.node));
        let is_witnessed = !is_waived && self.is_term_history_witnessed(links);
        let Role::Candidate(candidate) = &mut self.role else { return };
        let Some((_, verdict)) = candidate
            .decided
            .take_if(|(number, _)| is_waived || number.map_or(is_witnessed, |it| links.is_confirmed(it)))
        else {
            return;
        };
        let skipped = verdict.skipped.len() as u64;
        self.effects.push(Effect::Elected { filled: candidate.filled, skipped });

        let inherited = match self.roll.has_led(self.log.accepted.term_history.term()) {
            true => self.roll.inherited.max(verdict.applied).min(verdict.end),
            false => verdict.end,
        };
        let failed_transfers =
            self.told_successor.map(|it| FailedTransfers::after(it, self.settings.timeout));
        self.accept(self.term_history_after(&verdict));
        let members =
            self.counted(self.pending_members().last().unwrap_or(&self.chunk_state.members)).clone();
        let mut leader = Leader::new(self.me, members, verdict.end, IndexSet::through(verdict.applied));
        leader.failed_transfers = failed_transfers.unwrap_or_default();
        self.role = Role::Leader(Box::new(leader));
        self.roll.note_elected(self.term, inherited, links);
        self.begin_chain();
        self.lead_with_vouch();
    }

    fn request_vote(&mut self) {
        if self.unsaved > 0 {
            return;
        }
        let Vote { incarnation, known, damaged, .. } = self.vote(self.incarnation);
        let log_position = self.log_position().0;
        let Role::Candidate(candidate) = &mut self.role else { return };
        candidate.asked_to_vote = true;
        let members = candidate.members.clone();
        for to in self.electorate(&members) {
            let (is_to_voter, known, damaged) = (members.has_voter(to), known.clone(), damaged.clone());
            let request_vote = RequestVote { is_to_voter, incarnation, log_position, known, damaged };
            self.effects.push(send(self.term, to, Body::RequestVote(Box::new(request_vote))));
        }
    }

    /// Whether it is a candidate with too few votes.
    pub fn awaits_votes(&self) -> bool {
        matches!(&self.role, Role::Candidate(candidate) if !self.has_votes(candidate))
    }

    /// If it is a candidate, the voters whose votes name entries that it lacks. Those are sent with the vote.
    pub fn awaited_suppliers(&self) -> impl Iterator<Item = ReplicaId> {
        let votes = if let Role::Candidate(candidate) = &self.role { Some(&candidate.votes) } else { None };
        let view = &self.log.accepted;
        let has_more =
            |vote: &Vote| vote.term_history == view.term_history.term() && !view.known.includes(&vote.known);
        votes.into_iter().flatten().filter(move |(_, vote)| has_more(vote)).map(|(&id, _)| id)
    }

    pub(super) fn has_votes(&self, candidate: &Candidate) -> bool {
        self.has_votes_without_vouch(candidate) || self.vouched_voters(candidate).is_some()
    }

    fn vouched_voters(&self, candidate: &Candidate) -> Option<Vec<ReplicaId>> {
        self.vouch.as_ref()?;
        let voters = candidate.votes.iter().map(|(&id, vote)| (id, vote.voter));
        let answers: Vec<_> =
            voters.chain(candidate.learners.clone()).chain([(self.me, self.as_voter())]).collect();
        let (term, named) = self.vouched_quorum(&candidate.members, &answers)?;
        (term <= self.term && named.contains(&self.me)).then_some(named)
    }

    fn has_votes_without_vouch(&self, candidate: &Candidate) -> bool {
        let vote = |id| candidate.votes.get(&id).map(|vote| vote.voter.untrusted);
        is_enough(&candidate.members, |id| if id == self.me { Some(self.untrusted) } else { vote(id) })
    }

    /// The verdict, and whether it rests on a vouch. There is none while a vote or an entry is still needed.
    fn decide(&self, candidate: &Candidate) -> Option<(Verdict, bool)> {
        if self.has_votes_without_vouch(candidate)
            && let Some(verdict) = self.merge(candidate, &[], None).or_else(|| self.merge_again(candidate))
        {
            return Some((verdict, false));
        }
        Some((self.merge(candidate, &self.vouched_voters(candidate)?, None)?, true))
    }

    /// Repeats the merge that made its own term history, if an entry that it kept is now damaged. Every other voter must
    /// show that it never accepted a later term history than that entry's. That merge was then never sealed, and can no longer be.
    fn merge_again(&self, candidate: &Candidate) -> Option<Verdict> {
        let accepted = &self.log.accepted.term_history;
        self.log.damaged_in(accepted).next()?;
        let earlier = accepted.predecessor()?;
        let never_joined = |id: &ReplicaId| {
            candidate.votes.get(id).is_some_and(|it| !it.voter.untrusted && it.term_history <= earlier.term())
        };
        let is_unsealed = candidate.members.voters.iter().filter(|&&id| id != self.me).all(never_joined)
            && self.log.accepted.known.last() <= accepted.sealed()
            && self.pending_members().next().is_none();
        is_unsealed.then(|| self.merge(candidate, &[], Some(earlier)))?
    }

    /// A stalled peer may vote, and never supply the entries that its vote names (C7). This is the verdict
    /// that there would be if that vote had been lost.
    fn decide_without_stalled_voters(
        &self,
        candidate: &Candidate,
        links: &mut impl Links,
    ) -> Option<(Verdict, bool)> {
        candidate.voters().find(|voter| links.is_stalled(voter.node))?;
        let mut others = candidate.clone();
        others.votes.retain(|voter, _| !links.is_stalled(voter.node));
        self.decide(&others).filter(|(verdict, needs_vouch)| {
            (!needs_vouch || self.honours_vouch(&self.term_history_after(verdict)))
                && self.may_merge(|id| others.votes.contains_key(&id), links)
        })
    }

    /// Decides every slot of the open term, and takes the word of the `vouched` voters even if they are untrusted.
    fn merge(
        &self,
        candidate: &Candidate,
        vouched: &[ReplicaId],
        reopened: Option<TermHistory>,
    ) -> Option<Verdict> {
        let accepted = &self.log.accepted.term_history;
        let open = reopened.as_ref().unwrap_or(accepted);
        let own = Vote { term_history: open.term(), ..self.vote(self.incarnation) };
        let votes: BTreeMap<ReplicaId, &Vote> =
            candidate.votes.iter().map(|(&id, vote)| (id, vote)).chain([(self.me, &own)]).collect();
        let applied = votes
            .values()
            .map(|vote| vote.applied.last.index)
            .filter(|&index| index <= own.known.prefix())
            .max()?;
        let sealed = open.sealed().max(applied);
        // An earlier merge kept these. They cannot be dropped, so they wait for a sound copy.
        if own.damaged.iter().any(|id| applied < id.index && id.index <= sealed) {
            return None;
        }
        let last = votes
            .values()
            .filter(|vote| vote.term_history == own.term_history)
            .map(|vote| vote.known.last())
            .max()?;
        // What the first merge has dropped stays dropped.
        let last = if reopened.is_some() { accepted.sealed() } else { last };
        if !own.known.reaches(last, MAX_INDEX_SET_SPAN) {
            return None;
        }

        let settled = sealed.max(self.log.applied.prefix().min(last));
        if accepted.skipped.iter().any(|&slot| open.sealed() < slot && slot <= settled) {
            // A no-op is applied only after its seal, so some voter has forgotten that.
            return None;
        }
        let mut verdict = Verdict {
            applied,
            end: settled,
            skipped: Vec::new(),
            reopened,
            merged: candidate.voters().collect(),
        };
        let mut kept = self.kept_through(settled);
        for index in (settled.0 + 1..=last.0).map(Index) {
            let id = EntryId { index, term: own.term_history };
            let entry = self.log.at(index);
            let fate = match (self.fate(id, &votes, &candidate.members, vouched, &verdict.skipped), entry) {
                _ if accepted.skips(index) => Fate::Skip,
                (Fate::Keep, Some(entry)) => self.fate_behind(&kept, entry, &verdict.skipped),
                (fate, _) => fate,
            };
            match fate {
                Fate::Keep => {
                    verdict.end = index;
                    entry.into_iter().for_each(|entry| kept.push(entry));
                }
                Fate::Skip => verdict.skipped.push(index),
                Fate::Unknown => return None,
            }
        }
        Some(verdict)
    }

    fn fate(
        &self,
        id: EntryId,
        votes: &BTreeMap<ReplicaId, &Vote>,
        members: &Members,
        vouched: &[ReplicaId],
        skipped: &[Index],
    ) -> Fate {
        // An entry that waits for a no-op was never applied or answered, even if a majority has it.
        // Keeping it would let the retry of its predecessor land on top of it.
        if let Some(entry) = self.log.at(id.index)
            && (skipped.first().is_some_and(|&first| entry.look_behind.waits_for(id.index, first))
                || entry
                    .look_behind
                    .overlaps(id.index)
                    .any(|earlier| skipped.binary_search(&earlier).is_ok()))
            && !planted!(self.settings, RetryOverSuccessor)
        {
            return Fate::Skip;
        }
        if self.log.sound(id).is_some() || self.log.applied.contains(id.index) {
            return Fate::Keep;
        }
        let has = |vote: &Vote| {
            vote.term_history == id.term
                && vote.known.contains(id.index)
                && !(planted!(self.settings, SkipCheckpointed) && id.index <= vote.applied.last.index)
        };
        if !votes.values().any(|vote| has(vote)) {
            return Fate::Skip;
        }
        // A sound copy is on its way, or there are only damaged ones. Damage is not absence, and
        // neither is the word of an untrusted replica.
        let sound_elsewhere = votes.values().any(|vote| has(vote) && !vote.damaged.contains(&id));
        let never_had = |voter| {
            votes
                .get(&voter)
                .is_some_and(|vote| !has(vote) && (!vote.voter.untrusted || vouched.contains(&voter)))
        };
        if !sound_elsewhere && members.majority(never_had) { Fate::Skip } else { Fate::Unknown }
    }
}
