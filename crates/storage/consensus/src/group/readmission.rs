//! A replica whose disk may be old is untrusted: its votes, acks and confirmations count for nothing
//! until it has made up for whatever it may have forgotten.

use std::collections::BTreeSet;

use parvol_types::version::Level;
use parvol_types::{Incarnation, Index, ReplicaId};

use super::leadership::{Leader, Progress};
use super::{Group, Role, send};
use crate::vouch::{period, period_after};
use crate::{Body, Links, Round, Settings, Stage};

/// What an untrusted replica must see happen, fixed once the voters refuse any other copy of its disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct Readmission {
    /// It may have voted in a later term. If so, the candidate will not confirm this round.
    pub round: Round,
    /// It may have acknowledged any entry through this slot, so it must hold them all again.
    through: Index,
    pub told: bool,
}

impl Progress {
    /// Whether it is untrusted that only the word of every other voter can clear.
    pub(super) fn awaits_all_voters(&self) -> bool {
        self.untrusted && self.incarnation != self.readmitted_on_joining
    }
}

impl Leader {
    pub(super) fn readmit_on_joining(&mut self, id: ReplicaId, incarnation: Incarnation) {
        if let Some(peer) = self.follower(id) {
            peer.readmitted_on_joining = Some(incarnation);
        }
    }

    fn may_readmit(&self, untrusted: &Progress, readmission: Readmission, settings: &Settings) -> bool {
        if !untrusted.awaits_all_voters() {
            return untrusted.stage == Stage::Joined;
        }
        let holds = |peer: &Progress, through| peer.stage == Stage::Joined && peer.stored.prefix() >= through;
        let members = self.members.index.min(self.last_witnessed());
        let unrivalled = if self.members.has_voter(untrusted.id) {
            // Every voter must be asked. A candidate that is not among them stands on earlier
            // members, and none that holds the present ones will vote for it.
            let mut others = self.voters().filter(|peer| peer.id != untrusted.id);
            // It may also have been a witness to another life of this leader, and so may the others.
            let has_seen_chain =
                |id| self.witnesses.as_ref().is_none_or(|it| it.has_heard(id, readmission.round));
            // What it echoed before may yet find its second witness, so it must agree to that again.
            (has_seen_chain(untrusted.id) || planted!(settings, ReadmitWithoutItsEcho))
                && others.all(|peer| {
                    peer.confirmed >= readmission.round && has_seen_chain(peer.id) && holds(peer, members)
                })
        } else {
            self.serving && self.rounds.confirmed >= readmission.round
        };
        unrivalled && holds(untrusted, readmission.through)
    }
}

impl Group {
    /// The operator vouches for this replica's disk, and may be wrong. So it votes only in a new period, where a
    /// replica that has applied what this one has forgotten finds that it has diverged.
    ///
    /// That the disk is no older copy says nothing of entries that the replica has dropped. Those need `accepts_loss`.
    pub fn take_operators_word(&mut self, accepts_loss: bool) {
        if !self.untrusted || self.marks.may_have_forgotten && !accepts_loss {
            return;
        }
        if !planted!(self.settings, TrustInSamePeriod) {
            self.raise_term(period_after(self.term));
        }
        self.trust();
        BTreeSet::from_iter(self.peers()).into_iter().for_each(|peer| self.send(peer, Body::Trusted));
    }

    /// Whether its next term history would be the first of a period. Only that can drop a committed entry, on a word that
    /// an owner may know to be wrong. So it needs its witnesses in any mode, and the owner agrees only to a log that has
    /// all it was promised (C9).
    pub(super) fn needs_witnesses_for_period(&self, links: &impl Links) -> bool {
        self.log.accepted.term_history.term() < period(self.term)
            && self.has_witnesses(links)
            && !planted!(self.settings, TrustOverrulesOwner)
    }

    /// Its disk is known to have forgotten nothing that matters.
    pub fn trust(&mut self) {
        if std::mem::take(&mut self.untrusted) {
            self.marks.may_have_forgotten = false;
            self.save(true);
            if let Role::Follower(follower) = &mut self.role {
                follower.owes_ack = true;
            }
        }
    }

    pub(super) fn on_readmit(&mut self, from: ReplicaId, incarnation: Incarnation) {
        let Some(follower) = self.hear_leader(from) else { return };
        follower.owes_ack = true;
        if incarnation == self.incarnation && self.untrusted {
            let members = self.latest_members();
            self.readmitted_as_learner = members.learners.contains(&self.me).then_some(members.generation);
            self.trust();
        }
    }

    /// A learner is readmitted without the voter that is to leave. The next target may keep that one, which could then
    /// elect with another copy of this disk.
    pub(super) fn end_outdated_readmission(&mut self) {
        let Some(generation) = self.readmitted_as_learner else { return };
        let members = self.latest_members();
        if members.generation > generation
            && members.learners.contains(&self.me)
            && !planted!(self.settings, PromoteUnknownCopy)
        {
            (self.untrusted, self.readmitted_as_learner) = (true, None);
            self.retract_acks();
        }
    }

    /// An untrusted replica wins only by hearing from every voter, so it has the entries that it forgot. But it
    /// may also have voted for a candidate outside its members, whom no voter that has joined elects.
    pub(super) fn readmit_leader(&mut self) {
        if let Role::Leader(leader) = &self.role
            && self.untrusted
            && leader.voters().all(|peer| peer.stage == Stage::Joined)
        {
            self.trust();
        }
    }

    /// Whether a member takes the same copy of another's disk for the latest as this leader does. Each has heard the
    /// leader's own hello.
    pub(super) fn agrees_on_copies(
        &self,
        member: ReplicaId,
        other: ReplicaId,
        links: &mut impl Links,
    ) -> bool {
        self.settings.level < Level::THIRD
            || member == other
            || [member.node, other.node].contains(&self.me.node)
            || links.agrees_on_copies(member.node, other.node)
    }

    /// The replica may run on a copy of its disk. Until the voters refuse the original, that can help one of them to
    /// win an election which an earlier round would miss. A learner needs only a majority, which meets the two that
    /// stay at its promotion.
    fn is_original_refused(&self, leader: &Leader, untrusted: &Progress, links: &mut impl Links) -> bool {
        let mut refuses = |voter| self.agrees_on_copies(voter, untrusted.id, links);
        if !untrusted.awaits_all_voters() || planted!(self.settings, ReadmitUnknownCopy) {
            true
        } else if leader.members.has_voter(untrusted.id) {
            leader.members.voters.iter().filter(|&&voter| !refuses(voter)).count() == 0
        } else {
            leader.members.majority(refuses)
        }
    }

    pub(super) fn advance_readmission(&mut self, links: &mut impl Links) {
        let Role::Leader(leader) = &self.role else { return };
        let new = leader.followers.iter().filter(|peer| peer.untrusted && peer.readmission.is_none());
        let must_wait =
            Vec::from_iter(new.filter(|peer| !self.is_original_refused(leader, peer, links)).map(|it| it.id));
        let Role::Leader(leader) = &mut self.role else { return };
        for at in 0..leader.followers.len() {
            let peer = &leader.followers[at];
            leader.followers[at].readmission =
                match (peer.incarnation.filter(|_| peer.untrusted), peer.readmission) {
                    (None, _) => None,
                    (Some(_), None) if must_wait.contains(&peer.id) => None,
                    (Some(_), None) => Some(Readmission {
                        round: leader.rounds.next(),
                        through: leader.last_witnessed(),
                        told: false,
                    }),
                    (Some(incarnation), Some(readmission))
                        if !readmission.told && leader.may_readmit(peer, readmission, &self.settings) =>
                    {
                        self.effects.push(send(self.term, peer.id, Body::Readmit(incarnation)));
                        Some(Readmission { told: true, ..readmission })
                    }
                    (Some(_), waiting) => waiting,
                };
        }
    }
}
