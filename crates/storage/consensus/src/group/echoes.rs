//! A voter as a witness (`witnesses`). It agrees to one term history and one chain of entries in each term.
//!
//! It remembers them only in memory, since it is untrusted after a restart.

use parvol_types::limits::MAX_COUNTER;
use parvol_types::request::Op;
use parvol_types::witness::{ChainEnd, Echo, Edge};
use parvol_types::{Index, Prefetch, ReplicaId};

use super::following::Follower;
use super::{Group, Role};
use crate::{Action, Body, Entry, Message, Proposal, Round, Stage, TermHistory, VoterEcho};

/// What a follower has agreed to in its present term.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Echoed {
    /// The term history, until it is offered one.
    pub proposal: Option<Box<Proposal>>,
    /// The values of the leader's chain around the entries that have yet to come, in order.
    edges: Vec<Edge>,
    /// It may have agreed to values through this slot that were too far ahead to keep.
    unkept: Index,
}

impl Echoed {
    /// Whether it has agreed to another term history. Only a resumed machine can bring that about.
    fn is_rival_term_history(&self, term_history: &TermHistory) -> bool {
        self.proposal.as_ref().is_some_and(|it| !it.term_history.is_same_as(term_history))
    }

    /// The same for an entry of this term.
    fn is_rival_entry(&self, entry: &Entry) -> bool {
        let at = self.edges.partition_point(|edge| edge.0.next() < entry.id.index);
        matches!(self.edges[at..], [(_, before), (slot, after), ..]
            if slot == entry.id.index && after != chain_after(before, entry))
    }

    /// The same for the part of a chain that has its witnesses. It would refuse every later entry.
    fn is_outvoted_by(&self, chain: &ChainEnd) -> bool {
        self.edges.iter().any(|&(slot, value)| slot == chain.witnessed && chain.at(slot) != Some(value))
    }

    /// Agrees to the end of a chain, unless it knows otherwise. Returns the edge that shows which.
    fn hear(&mut self, chain: &ChainEnd, prefix: Index, window: u64) -> Edge {
        if let Some(rival) = self.rival_of(chain) {
            return rival;
        }
        let last = self.edges.last().map(|edge| edge.0);
        self.edges.extend(chain.edges().filter(|edge| Some(edge.0) > last));
        // It takes no entry outside the window, and the last value stands for all before it.
        let last = *self.edges.last().expect("a chain has a value");
        let unkept = self.edges.iter().rev().nth(1).filter(|edge| edge.0.0 > prefix.0 + window);
        self.unkept = unkept.map_or(self.unkept, |edge| edge.0.max(self.unkept));
        self.edges.retain(|&edge| edge == last || (prefix.0..=prefix.0 + window).contains(&edge.0.0));
        last
    }

    fn rival_of(&self, chain: &ChainEnd) -> Option<Edge> {
        self.edges.iter().copied().find(|it| chain.at(it.0).is_some_and(|value| value != it.1))
    }

    /// Whether it is sure to have agreed to no rival of a chain, in a slot whose entry it has yet to get.
    pub fn allows(&self, chain: &ChainEnd) -> bool {
        self.unkept <= chain.witnessed && self.rival_of(chain).is_none()
    }

    pub fn prefetch(&self, cache: impl Prefetch) {
        cache.prefetch_some(self.edges.last());
    }

    /// Gives back the memory of a busy time.
    pub fn shrink(&mut self, prefix: Index) {
        self.edges.retain(|edge| edge.0 >= prefix);
        self.edges.shrink_to_fit();
    }
}

/// The value of a leader's hash chain after an entry. Unlike that of `crate::chain`, which level 2 has fixed, it tells a
/// command from its cancellation, and any two changes of members apart.
pub(super) fn chain_after(before: u64, entry: &Entry) -> u64 {
    let add = |numbers: &[u64]| numbers.iter().copied().fold(before, mix);
    match &entry.action {
        Action::Command(seq, op, fingerprint) => {
            add(&[0, seq.0, fingerprint.0, matches!(op, Op::Cancel(_) | Op::Abort(_)).into()])
        }
        Action::Fence(epoch) => add(&[1, epoch.number, epoch.timeline.0]),
        Action::Members(members) => {
            let serials = members.all().map(|id| id.serial.into());
            serials.fold(add(&[2, members.generation, members.voters.len() as u64]), mix)
        }
        Action::DeleteSnapshot(id) => add(&[3, id.0]),
    }
}

/// Adds a number to a hash, with the finalizer of SplitMix64.
pub(super) fn mix(hash: u64, number: u64) -> u64 {
    let mut mixed = (hash ^ number).wrapping_add(0x9e37_79b9_7f4a_7c15);
    mixed = (mixed ^ mixed >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    mixed = (mixed ^ mixed >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
    mixed ^ mixed >> 31
}

impl Group {
    pub(super) fn on_announce(&mut self, from: ReplicaId, chain: &ChainEnd, round: Round) {
        if let Role::Candidate(_) = self.role {
            self.step_down();
        }
        let prefix = if self.stage() == Stage::Joined { self.log.accepted.known.prefix() } else { Index(0) };
        let Role::Follower(follower) = &mut self.role else { return };
        if planted!(self.settings, EchoAnything) {
            follower.echoed.edges.clear();
        }
        let edge = follower.echoed.hear(chain, prefix, self.settings.window);
        let echo = VoterEcho { holds_only_announced: self.holds_only(chain), ..self.echo(edge, round) };
        self.send(from, Body::Echo(echo));
    }

    /// Whether these entries wait for an echo that this follower has already given, which may then be held up on its way.
    pub fn has_echoed(&self, chain: &ChainEnd) -> bool {
        let Role::Follower(follower) = &self.role else { return false };
        chain.is_well_formed()
            && chain.values.len() > 1
            && follower.echoed.edges.last().copied() == chain.edges().next_back()
    }

    /// It says nothing if it disagrees, and the candidate then needs the owner or times out.
    pub(super) fn on_propose(&mut self, from: ReplicaId, proposal: Box<Proposal>) {
        if self.stage() != Stage::Unaware || !self.is_kept_by(&proposal) {
            return;
        }
        if let Role::Candidate(_) = self.role {
            self.step_down();
        }
        let Role::Follower(follower) = &mut self.role else { return };
        follower.echoed.proposal.take_if(|_| planted!(self.settings, EchoAnything));
        let hash = follower.echoed.proposal.get_or_insert(proposal).hash;
        self.send(from, Body::Echo(self.echo((Index(0), hash), Round(0))));
    }

    /// Whether the merge has seen all that this replica holds and that may have been answered, or has kept it anyway.
    fn is_kept_by(&self, Proposal { term_history, follows, has_merged_yours, .. }: &Proposal) -> bool {
        let (answerable, applied) = (self.answerable(), self.log.applied.prefix());
        let mut entries = self.log.after(applied).filter(|entry| answerable.contains(entry.id.index));
        let keeps_applied = applied <= term_history.base()
            || term_history.continues(self.log.accepted.term_history.provenance(applied))
            || planted!(self.settings, EchoPastApplied);
        *has_merged_yours
            || self.log.accepted.term_history.term() < *follows
            || applied <= term_history.sealed()
                && keeps_applied
                && entries.all(|it| it.id.index <= term_history.base() || term_history.keeps(it.id))
            || planted!(self.settings, EchoAnyTermHistory)
    }

    /// Leaves the term if its leader sends the rival of something that this replica has agreed to. Either the message or
    /// the announcement is from an earlier life, and only an election can tell which.
    pub(super) fn leaves_term_over(&mut self, from: ReplicaId, body: &Body) -> bool {
        let Role::Follower(Follower { echoed, .. }) = &self.role else { return false };
        let is_rival = match body {
            Body::NewTerm(term_history) => echoed.is_rival_term_history(term_history),
            Body::Append(entry, _) => echoed.is_rival_entry(entry),
            Body::Announce(chain, _) => {
                echoed.is_outvoted_by(chain) && !planted!(self.settings, StayOutvoted)
            }
            Body::AppendPledged(.., chain) => echoed.is_outvoted_by(chain),
            _ => false,
        } && self.term.0 < MAX_COUNTER
            && !planted!(self.settings, TakeRivalOfEcho);
        if is_rival {
            self.enter_term(crate::vouch::next_term(self.term));
            self.send(from, Body::Stale);
        }
        is_rival
    }

    /// The answer of a replica that is stopped or absent, and so cannot remember it. Its maker need not wait until
    /// that replica is lost. There is none for other messages, or if the replica would disagree.
    pub fn abstain(replica: Option<&Self>, Message { term, body }: &Message) -> Option<Message> {
        let (edge, round) = match body {
            Body::Announce(chain, round) if chain.is_well_formed() => (chain.edges().next_back()?, *round),
            Body::Propose(proposal) if proposal.term_history.is_well_formed() => replica
                .is_none_or(|it| it.is_kept_by(proposal))
                .then_some(((Index(0), proposal.hash), Round(0)))?,
            _ => return None,
        };
        let echo = match replica {
            Some(replica) if replica.term >= *term => replica.echo(edge, round),
            _ => VoterEcho { echo: Echo { edge, round: round.0 }, ..Default::default() },
        };
        let holds_only_announced =
            matches!((replica, body), (Some(it), Body::Announce(chain, _)) if it.holds_only(chain));
        let body = Body::Echo(VoterEcho { abstains: true, holds_only_announced, ..echo });
        // A later term deposes the one that has asked, as with any message.
        Some(Message { term: replica.map_or(*term, |it| it.term.max(*term)), body })
    }

    fn echo(&self, edge: Edge, round: Round) -> VoterEcho {
        VoterEcho {
            echo: Echo { edge, round: round.0 },
            held: if self.stage() == Stage::Joined { self.log.accepted.known.last() } else { Index(0) },
            incarnation: self.incarnation,
            untrusted: self.untrusted,
            holds_only_announced: false,
            abstains: false,
        }
    }
}
