//! An owner that is restored together with a voter has forgotten the same writes, so a majority with that voter in it
//! shows nothing. Its requests wait for a *full* round: one to which every voter has agreed, unless it is lost (C8).
//!
//! A voter agrees by confirming the round, if it holds no slot that the leader lacks. One that is late or is not up is
//! asked to compare logs instead, which its host answers whatever state the replica is in.
//!
//! A reader never knew those writes, wherever it runs. It *watches* an ordinary round until every voter has agreed to
//! it, so that the owner's reads in that round need not wait (C22).

use parvol_types::ReplicaId;
use parvol_types::request::RequestError;

use super::{Group, Role};
use crate::{Effect, Links, Occasion, RollCall, Round};

/// The first may come at once, since a busy leader's timer never stops.
const LATE_AFTER_TIMEOUTS: u8 = 2;

/// One voter's part in the full rounds.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Agreement {
    /// The last round to which it has agreed.
    pub given: Round,
    /// That, as of the last poll at which no comparison with it was open.
    counted: Round,
    /// Since when it has owed a later one, and for how many timeouts.
    owed: Option<(u64, u8)>,
    needs_comparison: bool,
}

impl Agreement {
    /// It has confirmed a round. If it `is_ahead` of the leader, a comparison must tell why.
    pub fn on_confirmed(&mut self, round: Round, is_ahead: bool) {
        self.needs_comparison = is_ahead;
        if !is_ahead {
            self.given = self.given.max(round);
        }
    }

    pub fn count_timeout(&mut self) {
        if let Some((_, timeouts)) = &mut self.owed {
            *timeouts = timeouts.saturating_add(1);
            self.needs_comparison |= *timeouts >= LATE_AFTER_TIMEOUTS;
        }
    }
}

impl Group {
    /// The voters by which this replica counts. There are none unless it serves or stands.
    pub fn counted_voters(&self) -> &[ReplicaId] {
        match &self.role {
            Role::Candidate(candidate) => &candidate.members.voters,
            _ => self.serving_leader().map_or(&[], |leader| &leader.members.voters),
        }
    }

    /// Makes the next round a full one. That is also the round of any read since the last poll.
    pub fn start_full_round(&mut self) -> Result<Round, RequestError> {
        let round = self.start_round()?;
        if let Role::Leader(leader) = &mut self.role {
            leader.rounds.full = round;
        }
        Ok(round)
    }

    /// Asks for word when the next round is [agreed](Effect::Agreed). That is the round of any read since the last poll.
    ///
    /// Unless the wait for witnesses is waived, a reader's read takes its blocks only after that word.
    pub fn watch_round(&mut self) -> Result<Round, RequestError> {
        let round = self.start_round()?;
        if let Role::Leader(leader) = &mut self.role {
            leader.rounds.watched = round;
        }
        Ok(round)
    }

    /// Whether this replica leads, and a round of its present term is confirmed.
    pub fn has_confirmed(&self, round: Round) -> bool {
        matches!(&self.role, Role::Leader(leader) if leader.rounds.confirmed >= round)
    }

    /// Returns the last round that may be confirmed, if a full round waits for some voter.
    pub(super) fn advance_full_rounds(&mut self, links: &mut impl Links) -> Option<Round> {
        let Role::Leader(leader) = &mut self.role else { return None };
        let (full, watched) = (leader.rounds.full, leader.rounds.watched);
        let wanted = Some(full.max(watched)).filter(|&wanted| wanted > Round(0))?;
        let (now, mut limit, mut agreed) = (links.clock()?, None::<Round>, watched);
        for peer in leader.followers.iter_mut().filter(|peer| leader.members.has_voter(peer.id)) {
            let (agreement, is_being_compared) = (&mut peer.agreement, self.roll.awaits(peer.id));
            if agreement.counted < agreement.given && !is_being_compared {
                (agreement.counted, agreement.owed) = (agreement.given, None);
            }
            if agreement.counted >= wanted {
                continue;
            }
            let (began, _) = *agreement.owed.get_or_insert((now, 0));
            let is_suspected = agreement.needs_comparison || !links.is_up(peer.id.node);
            if is_suspected && !is_being_compared {
                self.roll.open_for_round(peer.id, wanted);
            }
            let call = RollCall { began, occasion: Occasion::Request };
            let delays_owner = leader.rounds.confirmed.max(agreement.counted) < full;
            let delays_reader = leader.rounds.agreed.max(agreement.counted) < watched;
            if (delays_owner || delays_reader) && !(is_suspected && links.is_lost(peer.id.node, call)) {
                limit = limit.into_iter().chain(delays_owner.then_some(agreement.counted)).min();
                agreed = agreed.min(agreement.counted);
            }
        }
        if agreed > leader.rounds.agreed {
            leader.rounds.agreed = agreed;
            let by_all = leader.voters().map(|peer| peer.agreement.counted).fold(agreed, Round::min);
            self.effects.push(Effect::Agreed(agreed, by_all));
        }
        self.ask_questions();
        limit
    }
}
