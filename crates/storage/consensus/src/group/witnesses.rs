//! Two of three witnesses: what keeps a machine that is resumed from an image of its memory from deciding twice (C8).
//!
//! The *witnesses* of a leader or a candidate are the two other voters and the owner. An entry or a term history leaves
//! its maker, for the disk or for a peer, only once two of them have agreed to it. So does the answer to a read whose
//! request is not itself a witness's word. A witness agrees only to what includes all that it knows (`echoes`). Any two
//! pairs share a witness, so only one life of the maker can act.
//!
//! | These suffice | |
//! |---|---|
//! | all other voters | |
//! | a trusted majority, and the owner | |
//! | a trusted majority, and a *stand-in* | once the other voters are [lost](Links::is_lost), or have abstained |
//!
//! A stand-in is an owner that could have been resumed with a voter, a new owner that has yet to fence the chunk, or a
//! manager which says that the owner is gone.

use parvol_types::version::Level;
use parvol_types::watermark::Watermark;
use parvol_types::witness::{Announcement, ChainEnd, Echo, OwnerEcho};
use parvol_types::{Epoch, Index, NodeId, Prefetch, ReplicaId};

use super::echoes::{chain_after, mix};
use super::leadership::Leader;
use super::{Group, Role, send};
use crate::vouch::terms_of;
use crate::{
    Body, Effect, Entry, Expected, IndexSet, Links, Members, Occasion, Proposal, RollCall, Round,
    TermHistory, VoterEcho,
};

/// How far a witness has agreed: to the entries through a slot, and to the reads through a round.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Reach {
    pub slot: Index,
    pub round: Round,
}

impl Reach {
    /// It also stands for a candidate's term history.
    const ALL: Self = Self { slot: Index(u64::MAX), round: Round(u64::MAX) };

    fn and(self, other: Self) -> Self {
        Self { slot: self.slot.min(other.slot), round: self.round.min(other.round) }
    }

    fn or(self, other: Self) -> Self {
        Self { slot: self.slot.max(other.slot), round: self.round.max(other.round) }
    }

    fn covers(self, other: Self) -> bool {
        self.or(other) == self
    }
}

/// What one voter has said.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Word {
    agreed: Reach,
    /// The part of that which it cannot have said after forgetting another answer.
    trusted: Reach,
    abstained: Reach,
    /// Since when only its silence has held a decision up.
    owed_since: Option<u64>,
    is_late: bool,
}

/// What a manager is asked to stand in for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct OwnerQuestion {
    name: u64,
    reach: Reach,
    timeouts: u8,
}

/// The first may come at once, since a busy leader's timer never stops.
const TIMEOUTS_BEFORE_ASKING: u8 = 2;

/// What the witnesses of a leader or a candidate have said.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Witnesses {
    /// What enough of them have agreed to.
    pub agreed: Reach,
    /// A leader's hash chain, from the last slot that is agreed.
    chain: ChainEnd,
    /// The last round that needed no stand-in.
    unanimous: Round,
    /// A round that is agreed to, and the slot through which entries must be applied before its reads begin.
    read_barrier: Option<Reach>,
    /// What the voters have been asked, and the owner.
    announced: Reach,
    announced_to_owner: Reach,
    /// Whether the owner is not asked yet, since the voters are [expected to suffice](Links::can_await_echo).
    is_owner_spared: bool,
    voters: Vec<(ReplicaId, Word)>,
    owner: Reach,
    stand_in: Reach,
    question: Option<OwnerQuestion>,
    /// Whether an owner has answered, and no manager has since said that it is gone.
    has_owner: bool,
    is_waived: bool,
}

impl Witnesses {
    /// For a leader whose term history ends at this slot.
    pub fn after(slot: Index) -> Self {
        let agreed = Reach { slot, round: Round(0) };
        Self { agreed, chain: ChainEnd { witnessed: slot, values: vec![0] }, ..Self::default() }
    }

    /// The leader has made an entry.
    pub fn push(&mut self, entry: &Entry) {
        self.chain.values.push(chain_after(self.last_value(), entry));
    }

    fn last_value(&self) -> u64 {
        *self.chain.values.last().expect("the value of the last slot is kept")
    }

    /// Gives back the memory of a busy time.
    pub fn shrink(&mut self) {
        self.chain.values.shrink_to_fit();
    }

    pub fn prefetch(&self, cache: impl Prefetch) {
        cache.prefetch(&self.voters[..]);
        cache.prefetch_some(self.chain.values.last());
    }

    /// Whether a voter has seen the leader's chain in this round or a later one, or need not.
    pub fn has_heard(&self, voter: ReplicaId, round: Round) -> bool {
        self.is_waived || self.word(voter).agreed.round >= round
    }

    /// Whether a decision has long lacked both the owner and a voter that is lost.
    pub fn is_overdue(&self) -> bool {
        self.question.is_some_and(|it| it.timeouts >= TIMEOUTS_BEFORE_ASKING)
    }

    /// Whether something that was announced still lacks witnesses.
    pub fn is_waiting(&self) -> bool {
        self.is_owner_spared || !self.agreed.covers(self.announced_to_owner)
    }

    /// Has those that owe an answer asked again.
    pub fn repeat(&mut self) {
        (self.announced, self.announced_to_owner) = Default::default();
    }

    pub fn count_timeout(&mut self) {
        self.voters.iter_mut().for_each(|(_, word)| word.is_late = word.owed_since.is_some());
        self.question.iter_mut().for_each(|it| it.timeouts = it.timeouts.saturating_add(1));
        self.repeat();
    }

    /// A voter has shown that it is not lost.
    pub fn note_alive(&mut self, voter: ReplicaId) {
        for (_, word) in self.voters.iter_mut().filter(|it| it.0 == voter) {
            (word.owed_since, word.is_late) = (None, false);
        }
    }

    fn word(&self, voter: ReplicaId) -> Word {
        self.voters.iter().find(|it| it.0 == voter).map(|it| it.1).unwrap_or_default()
    }

    fn note_echo(&mut self, voter: ReplicaId, reach: Reach, echo: &VoterEcho, is_trusted: bool) {
        self.note_alive(voter);
        let Some((_, word)) = self.voters.iter_mut().find(|it| it.0 == voter) else { return };
        if echo.abstains {
            word.abstained = word.abstained.or(reach);
        } else {
            word.agreed = word.agreed.or(reach);
            word.trusted = if is_trusted { word.trusted.or(reach) } else { word.trusted };
        }
    }

    /// Keeps a word for each of the other voters, and for nobody else.
    fn seat(&mut self, me: ReplicaId, members: &Members) {
        self.voters.retain(|it| members.has_voter(it.0));
        for &id in members.voters.iter().filter(|&&id| id != me) {
            if self.voters.iter().all(|it| it.0 != id) {
                self.voters.reserve_exact(1);
                self.voters.push((id, Word::default()));
                self.announced = Reach::default();
            }
        }
    }

    /// Applies the rule. `name` tells what is `wanted` from anything that another life could want.
    fn count(
        &mut self,
        (me, members): (ReplicaId, &Members),
        (name, wanted): (u64, Reach),
        mut is_lost: impl FnMut(NodeId, &mut Word) -> bool,
    ) {
        let trusted = |id| if id == me { Reach::ALL } else { self.word(id).trusted };
        let majority = Reach {
            slot: members.majority(|id| trusted(id).slot),
            round: members.majority(|id| trusted(id).round),
        };
        let by_all = self.voters.iter().fold(Reach::ALL, |all, it| all.and(it.1.agreed));
        let by_two = by_all.or(majority.and(self.owner)).and(wanted);
        (self.agreed, self.unanimous) = (self.agreed.or(by_two), self.unanimous.max(by_two.round));
        if by_two.covers(wanted) {
            self.question = None;
            return self.voters.iter_mut().for_each(|it| (it.1.owed_since, it.1.is_late) = (None, false));
        }
        let mut by_the_rest = majority.and(wanted);
        for (id, word) in &mut self.voters {
            let said = word.agreed.or(word.abstained);
            if !said.or(self.agreed).covers(by_the_rest) && !is_lost(id.node, word) {
                by_the_rest = by_the_rest.and(said);
            }
        }
        let stand_in = if self.is_waived { Reach::ALL } else { self.stand_in };
        self.agreed = self.agreed.or(by_the_rest.and(stand_in));
        self.question.take_if(|it| self.agreed.covers(it.reach));
        if !self.agreed.covers(by_the_rest) {
            self.question.get_or_insert(OwnerQuestion { name, reach: wanted, timeouts: 0 });
        }
    }
}

/// A term history that a candidate has decided on.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Proposed {
    hash: u64,
    term_history: TermHistory,
    /// The voters whose logs went into it.
    merged: Vec<ReplicaId>,
    pub witnesses: Witnesses,
}

impl Proposed {
    /// Whether a vote has come since the merge, and names an entry that the term history drops. That voter would not agree.
    pub fn leaves_out(&self, voter: ReplicaId, known: &IndexSet<Index>) -> bool {
        let TermHistory { skipped, .. } = &self.term_history;
        !self.merged.contains(&voter)
            && (known.last() > self.term_history.sealed() || skipped.iter().any(|&slot| known.contains(slot)))
    }

    /// Takes the result of a merge with more votes. If that is the same, their voters are asked again.
    pub fn merge_more(&mut self, term_history: &TermHistory, merged: Vec<ReplicaId>) {
        if self.term_history.is_same_as(term_history) {
            self.merged = merged;
            self.witnesses.repeat();
        }
    }
}

impl Leader {
    /// What enough witnesses must agree to, and the round that every voter must agree to for a readmission.
    fn wanted_of_witnesses(&self) -> (Reach, Round) {
        let readmissions = self.followers.iter().filter_map(|peer| peer.readmission);
        let wanted = Reach { slot: self.last, round: self.rounds.full.max(self.rounds.watched) };
        (wanted, readmissions.map(|it| it.round).max().unwrap_or_default())
    }
}

impl Group {
    /// Whether its level has witnesses. Otherwise the host has decisions [confirmed](Links::is_confirmed).
    pub fn uses_witnesses(&self) -> bool {
        self.settings.level >= Level::THIRD && !planted!(self.settings, ChallengesForWitnesses)
    }

    pub(super) fn has_witnesses(&self, links: &impl Links) -> bool {
        self.uses_witnesses() && links.clock().is_some()
    }

    /// The last slot whose entry may leave this replica.
    pub(super) fn last_witnessed(&self) -> Index {
        match &self.role {
            Role::Leader(leader) => leader.last_witnessed(),
            Role::Follower(_) | Role::Candidate(_) => Index(u64::MAX),
        }
    }

    /// Has the witnesses that owe an answer asked again at the next poll. The owner may have just come within reach.
    pub fn repeat_announcement(&mut self) {
        self.witnesses_mut().into_iter().for_each(Witnesses::repeat);
    }

    /// Whether this replica leads, and has entries that wait for witnesses and that this voter has yet to agree to.
    pub fn awaits_echo_of(&self, voter: ReplicaId) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        leader
            .witnesses
            .as_ref()
            .is_some_and(|it| it.agreed.slot.max(it.word(voter).agreed.slot) < leader.last)
    }

    /// Whether its last poll has put off asking the owner, because it [can await](Links::can_await_echo) the voters.
    pub fn spares_owner(&self) -> bool {
        matches!(&self.role, Role::Leader(leader) if leader.witnesses.as_ref().is_some_and(|it| it.is_owner_spared))
    }

    /// Whether the echoes since the last poll need another. Most do not: they come too late, or before the one that decides.
    pub fn has_echoes_to_count(&self) -> bool {
        let Role::Leader(leader) = &self.role else { return matches!(self.role, Role::Candidate(_)) };
        let (wanted, for_readmission) = leader.wanted_of_witnesses();
        leader.witnesses.as_ref().is_none_or(|it| {
            let lacks_one = it.is_owner_spared
                && it.owner.or(it.stand_in).slot <= it.agreed.slot
                && it.voters.iter().any(|(_, word)| word.agreed.slot <= it.agreed.slot);
            for_readmission > Round(0) || !it.agreed.covers(wanted) && !lacks_one
        })
    }

    fn witnesses_mut(&mut self) -> Option<&mut Witnesses> {
        match &mut self.role {
            Role::Leader(leader) => leader.witnesses.as_mut(),
            Role::Candidate(candidate) => candidate.proposed.as_mut().map(|it| &mut it.witnesses),
            Role::Follower(_) => None,
        }
    }

    /// A candidate has merged these voters' logs.
    pub(super) fn propose_term_history(&self, term_history: TermHistory, merged: Vec<ReplicaId>) -> Proposed {
        let maker = [self.me.node.0.into(), self.incarnation.0, term_history.sealed().0];
        let skipped = term_history.skipped.iter().map(|slot| slot.0);
        let terms = term_history.terms.iter().flat_map(|(term, before)| [term.0, before.0]);
        let hash = maker.into_iter().chain(skipped).chain(terms).fold(0, mix);
        Proposed { hash, term_history, merged, witnesses: Witnesses::default() }
    }

    /// Whether a candidate may save the term history that it has proposed. It asks the witnesses if that is due.
    pub(super) fn is_term_history_witnessed(&mut self, links: &mut impl Links) -> bool {
        let (Role::Candidate(candidate), Some(now)) = (&mut self.role, links.clock()) else { return true };
        let Some(Proposed { hash, term_history, merged, witnesses }) = &mut candidate.proposed else {
            return true;
        };
        witnesses.seat(self.me, &candidate.members);
        witnesses.count((self.me, &candidate.members), (*hash, Reach::ALL), |node, word| {
            let began = self.roll.silent_since(node).unwrap_or(*word.owed_since.get_or_insert(now));
            links.is_lost(node, RollCall { began, occasion: Occasion::Election })
        });
        if witnesses.agreed == Reach::ALL || planted!(self.settings, LeadWithoutWitnesses) {
            return true;
        }
        if std::mem::replace(&mut witnesses.announced, Reach::ALL) != Reach::ALL {
            for &(to, _) in witnesses.voters.iter().filter(|it| it.1.trusted != Reach::ALL) {
                let proposal = Proposal {
                    hash: *hash,
                    term_history: term_history.clone(),
                    follows: self.log.accepted.term_history.term(),
                    has_merged_yours: merged.contains(&to),
                };
                self.effects.push(send(self.term, to, Body::Propose(Box::new(proposal))));
            }
            self.effects.push(Effect::AskOwner(self.term, Announcement::TermHistory(*hash)));
        }
        false
    }

    /// A leader lets go what enough witnesses have agreed to, and announces the rest.
    pub(super) fn advance_witnesses(&mut self, links: &mut impl Links) {
        let has_witnesses = self.has_witnesses(links);
        let Role::Leader(leader) = &self.role else { return };
        let (wanted, for_readmission) = leader.wanted_of_witnesses();
        let is_idle = |it: &Witnesses| it.agreed.covers(wanted) && for_readmission == Round(0);
        if !has_witnesses || leader.witnesses.as_ref().is_some_and(is_idle) {
            return;
        }
        let is_waived = links.is_wait_waived(self.peers().map(|peer| peer.node));
        // Two lives could otherwise each change the members to some whose pairs do not meet.
        let is_changing = leader.members.index > leader.last_witnessed() && !is_waived;
        let earlier_members = is_changing.then(|| self.counted(&self.chunk_state.members).clone());
        let (Role::Leader(leader), Some(now)) = (&mut self.role, links.clock()) else { return };
        let witnesses = leader.witnesses.get_or_insert_with(|| Witnesses::after(leader.last));
        witnesses.is_waived = is_waived;
        if is_waived || planted!(self.settings, SendWithoutWitnesses) {
            witnesses.agreed.slot = leader.last;
        }
        if planted!(self.settings, ReadWithoutWitnesses) {
            witnesses.agreed.round = wanted.round;
        }
        let members = earlier_members.as_ref().unwrap_or(&leader.members);
        witnesses.seat(self.me, members);
        let name =
            [self.term.0, leader.rounds.name(wanted.round).0].into_iter().fold(witnesses.last_value(), mix);
        witnesses.count((self.me, members), (name, wanted), |node, word| {
            let call = RollCall { began: *word.owed_since.get_or_insert(now), occasion: Occasion::Request };
            (word.is_late || !links.is_up(node)) && links.is_lost(node, call)
        });
        let chain = &mut witnesses.chain;
        chain.values.drain(..(witnesses.agreed.slot.0 - chain.witnessed.0) as usize);
        chain.witnessed = witnesses.agreed.slot;

        let for_owner = if witnesses.agreed.covers(wanted) { Reach::default() } else { wanted };
        let for_voters = match for_readmission {
            round if round > Round(0) && !is_waived => Reach { round: round.max(wanted.round), ..wanted },
            _ => for_owner,
        };
        if !witnesses.announced.covers(for_voters) {
            witnesses.announced = for_voters;
            for &(to, _) in witnesses.voters.iter().filter(|it| !it.1.trusted.covers(for_voters)) {
                let body = Body::Announce(chain.clone(), leader.rounds.name(for_voters.round));
                self.effects.push(send(self.term, to, body));
            }
        }
        let is_due = !witnesses.announced_to_owner.covers(for_owner);
        witnesses.is_owner_spared = is_due
            && witnesses.agreed.round >= wanted.round
            && witnesses
                .voters
                .iter()
                .all(|(id, word)| word.agreed.covers(wanted) || links.can_await_echo(id.node));
        if is_due && !witnesses.is_owner_spared {
            witnesses.announced_to_owner = for_owner;
            let announcement =
                Announcement::Entries(chain.clone(), leader.rounds.name(wanted.round).0, Default::default());
            self.effects.push(Effect::AskOwner(self.term, announcement));
        }
    }

    /// Lets readers go on. An earlier life may have answered any entry that a witness of their round holds.
    pub(super) fn release_readers(&mut self) {
        let Role::Leader(leader) = &mut self.role else { return };
        let Some(witnesses) = &mut leader.witnesses else { return };
        while witnesses.agreed.round.min(leader.rounds.watched) > leader.rounds.agreed {
            let Reach { slot, round } = *witnesses.read_barrier.get_or_insert(witnesses.agreed);
            if self.log.applied.prefix() < slot
                && !witnesses.is_waived
                && !planted!(self.settings, ReadPastWitnessed)
            {
                return;
            }
            (leader.rounds.agreed, witnesses.read_barrier) = (round, None);
            self.effects.push(Effect::Agreed(round, witnesses.unanimous.min(round)));
        }
    }

    /// How far a witness's answer agrees with this replica. It is an error if it is for another life's entries.
    fn reach_of(&self, Echo { edge, round }: Echo) -> Result<Reach, AnotherLife> {
        match &self.role {
            Role::Candidate(candidate) => {
                let agrees = candidate.proposed.as_ref().is_some_and(|it| edge == (Index(0), it.hash));
                Ok(if agrees { Reach::ALL } else { Reach::default() })
            }
            Role::Leader(leader) => {
                let is_rival =
                    |it: &Witnesses| edge.0 > it.agreed.slot && it.chain.at(edge.0) != Some(edge.1);
                let is_foreign = leader.witnesses.as_ref().is_some_and(is_rival);
                match is_foreign && !planted!(self.settings, CountAnyEcho) {
                    true => Err(AnotherLife),
                    false => Ok(Reach {
                        slot: edge.0,
                        round: leader.rounds.named(Round(round)).unwrap_or_default(),
                    }),
                }
            }
            Role::Follower(_) => Ok(Reach::default()),
        }
    }

    pub(super) fn on_echo(&mut self, from: ReplicaId, echo: &VoterEcho) {
        let holds_more = echo.held > self.last_witnessed() && !planted!(self.settings, IgnoreHeldEntries);
        let (Ok(reach), false) = (self.reach_of(echo.echo), holds_more) else {
            return self.note_own_restore();
        };
        // One that votes in a term has been there, under that incarnation, since it began.
        let has_voted = matches!(&self.role, Role::Candidate(it) if it.has_vote_of(from, echo.incarnation));
        let is_trusted = !echo.untrusted || has_voted || planted!(self.settings, TrustEveryEcho);
        self.witnesses_mut().into_iter().for_each(|it| it.note_echo(from, reach, echo, is_trusted));
    }

    /// Takes an owner's answer to an [`Effect::AskOwner`], with what it `expected` at that moment. It `is_beside_a_voter`
    /// if it could be resumed together with some of the voters.
    pub fn on_owner_echo(&mut self, echo: &OwnerEcho, expected: &Expected, is_beside_a_voter: bool) {
        let Some((kept, latest_epoch)) = self.log_to_be_witnessed() else { return };
        if echo.epoch < kept.epoch {
            return;
        }
        if self.term < expected.floor {
            return if expected.floor < terms_of(kept.epoch).end {
                self.raise_term(expected.floor)
            };
        }
        let knows_more = match echo.epoch == kept.epoch {
            true => !kept.acked.includes(&expected.acked),
            false => echo.has_fenced,
        } || expected.watermark.as_ref().is_some_and(|it| !kept.reaches(it));
        if echo.term != self.term || knows_more && !planted!(self.settings, IgnoreOwnersAnswers) {
            return;
        }
        // The owner's word alone makes no replica untrusted. The next term history needs its agreement too.
        let Ok(reach) = self.reach_of(echo.echo) else { return self.withdraw() };
        let is_witness = echo.has_fenced && echo.epoch == latest_epoch && !is_beside_a_voter
            || planted!(self.settings, AnyOwnerIsAWitness);
        let Some(witnesses) = self.witnesses_mut() else { return };
        (witnesses.stand_in, witnesses.has_owner) = (witnesses.stand_in.or(reach), true);
        if is_witness {
            witnesses.owner = witnesses.owner.or(reach);
        }
    }

    /// How far the log runs that is to be witnessed, and the latest epoch that has a fence in it.
    pub(super) fn log_to_be_witnessed(&self) -> Option<(Watermark, Epoch)> {
        match &self.role {
            Role::Leader(leader) if leader.serving => Some((self.watermark(), leader.epoch)),
            Role::Candidate(candidate) => {
                let state = self.state_after(&candidate.proposed.as_ref()?.term_history);
                Some((self.watermark_at(&state), state.epoch))
            }
            Role::Leader(_) | Role::Follower(_) => None,
        }
    }

    /// Names a decision that waits only for a stand-in. The host then asks a manager whether the owner is gone.
    pub fn owner_question(&self) -> Option<u64> {
        let witnesses = match &self.role {
            Role::Leader(leader) => leader.witnesses.as_ref(),
            Role::Candidate(candidate) => candidate.proposed.as_ref().map(|it| &it.witnesses),
            Role::Follower(_) => None,
        };
        let Witnesses { question, has_owner, .. } = witnesses?;
        question.filter(|it| !has_owner || it.timeouts >= TIMEOUTS_BEFORE_ASKING).map(|it| it.name)
    }

    /// A manager has said so since that question was asked, and how far earlier owners know the chunk to have got.
    pub fn on_owner_gone(&mut self, question: u64, watermark: &Watermark) {
        let is_reached = self.log_to_be_witnessed().is_some_and(|(kept, _)| kept.reaches(watermark));
        let Some(witnesses) = self.witnesses_mut().filter(|_| is_reached) else { return };
        if let Some(asked) = witnesses.question.take_if(|it| it.name == question) {
            (witnesses.stand_in, witnesses.has_owner) = (witnesses.stand_in.or(asked.reach), false);
        }
    }
}

/// A witness has agreed to entries that this leader did not make, so it has been resumed.
struct AnotherLife;
