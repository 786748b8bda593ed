//! A volume's owner vouches for replicas that may have been restored, so that two can elect without the third.
//!
//! This is the owner's side, and `consensus::group::vouching` is the replicas'. The owner knows every command that it was
//! promised. It does not see every election, so it also picks a term above any that a replica may have forgotten.

use serde::{Deserialize, Serialize};

use crate::control::Target;
use crate::limits::{MAX_COUNTER, MAX_INDEX_SET_SPAN, REPLICAS};
use crate::lineage::KnownDisk;
use crate::watermark::Watermark;
use crate::witness::{Agreed, Announcement, OwnerEcho};
use crate::{Epoch, Incarnation, IndexSet, NodeId, ReplicaId, Seq, Term};

/// Terms are divided into *eras* of this many. Each vouch starts one.
const ERA_TERMS: u64 = 1 << 20;
/// Eras are divided into *periods* of this many. The operator's word for a replica starts one, but never the first.
const PERIOD_TERMS: u64 = 1 << 14;
/// The most elections that a replica may have forgotten while neither the owner nor its partner heard of any.
const UNHEARD_TERMS: u64 = ERA_TERMS / 2;
/// The end of an era, from which a trust in each voter can lead into the next. No vouch starts that era.
const LAST_TERMS: u64 = MAX_NAMED as u64 * PERIOD_TERMS;
/// Each epoch number has this many terms to vouch in, above those of all lower numbers.
const EPOCH_TERMS: u64 = 1 << 36;
/// The most replicas that one vouch names: the voters, while one of them is being replaced.
const MAX_NAMED: usize = REPLICAS + 1;
/// The most targets before a chunk's present one that a manager remembers, and a vouch carries.
pub const MAX_EARLIER_TARGETS: usize = 4;

/// The era that a term is in.
pub fn era(term: Term) -> u64 {
    term.0 / ERA_TERMS
}

/// The first term of the period that a term is in. Only an election in a later period can drop a committed entry.
pub fn period(term: Term) -> Term {
    Term(term.0 - term.0 % PERIOD_TERMS)
}

/// Whether a term's period is one that the operator's trust starts, and no vouch does.
pub fn is_operators_period(term: Term) -> bool {
    !period(term).0.is_multiple_of(ERA_TERMS)
}

/// The first term of an operator's period that is later than any election which a replica in this term may have forgotten.
pub fn period_after(term: Term) -> Term {
    skip_start_of_era(period(Term(term.0.saturating_add(PERIOD_TERMS + PERIOD_TERMS / 2))))
}

/// The term of the election that follows one in this term.
pub fn next_term(term: Term) -> Term {
    skip_start_of_era(term.next())
}

/// Nothing but a vouch enters an era's first period, so a term's number tells what began its period.
fn skip_start_of_era(term: Term) -> Term {
    if term.0.is_multiple_of(ERA_TERMS) { Term(term.0 + PERIOD_TERMS) } else { term }
}

/// Whether a vouch may have started an era between a replica's term and a later one. A vouch leaps, so an era that
/// merely follows a used-up one has none.
pub fn may_pass_a_vouch(from: Term, to: Term) -> bool {
    era(to) > era(Term(from.0.saturating_add(LAST_TERMS)))
}

/// The terms in which an epoch's owner may vouch. Half of all terms are left for elections, whatever it does.
pub fn terms_of(epoch: Epoch) -> std::ops::Range<Term> {
    let start = |number: u64| Term(number.saturating_mul(EPOCH_TERMS).min(MAX_COUNTER / 2));
    start(epoch.number)..start(epoch.number.saturating_add(1))
}

/// What a replica tells an owner that may vouch for it.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Identity {
    /// The replica that answered.
    pub replica: ReplicaId,
    /// A vouch holds only while the replica runs under this.
    pub incarnation: Incarnation,
    /// Its term.
    pub term: Term,
    /// Whether it may have forgotten something.
    pub untrusted: bool,
    /// Whether it leads.
    pub is_leader: bool,
    /// The voters whose promotion it knows to be committed, and whose removal it does not know of.
    pub voters: Vec<ReplicaId>,
    /// The nodes that have stored its node's present trust id.
    pub known_to: Vec<NodeId>,
}

/// An owner's permission for some replicas to count as trusted in an election, if they hold all that it was promised.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Vouch {
    /// The owner's. A manager confirmed it after the replicas had named their incarnations.
    pub epoch: Epoch,
    /// The commands that the owner knows to be done.
    pub acked: IndexSet<Seq>,
    /// The highest term in which it was answered.
    pub heard: Term,
    /// The vouch holds for elections in the era that begins with this term.
    pub term: Term,
    /// The replicas that it is for.
    pub replicas: Vec<(ReplicaId, Incarnation)>,
    /// Those of them that were trusted in the era before. Any other replica is untrusted when it enters this one.
    pub trusted: Vec<(ReplicaId, Incarnation)>,
    /// The voters that the same manager wanted the chunk to have.
    pub target: Target,
    /// The targets before that, oldest first, as far as the manager remembers them.
    pub earlier: Vec<Target>,
    /// The members must be of this generation at least. The chunk has logged it, or has had a target of it that the
    /// manager does not confirm.
    pub generation: u64,
}

impl Vouch {
    /// Whether an owner may send it, whatever the state of the chunk.
    pub fn is_well_formed(&self) -> bool {
        let has_three_voters = |Target { voters, .. }: &Target| {
            voters.len() == REPLICAS && (1..REPLICAS).all(|at| !voters[..at].contains(&voters[at]))
        };
        terms_of(self.epoch).contains(&self.term)
            && self.replicas.len().max(self.trusted.len()) <= MAX_NAMED
            && self.earlier.len() <= MAX_EARLIER_TARGETS
            && self.targets().all(has_three_voters)
    }

    /// The earlier targets, and then the present one.
    pub fn targets(&self) -> impl Iterator<Item = &Target> {
        self.earlier.iter().chain([&self.target])
    }

    /// Whether it is for some incarnation of this replica.
    pub fn names(&self, replica: ReplicaId) -> bool {
        self.replicas.iter().any(|it| it.0 == replica)
    }
}

/// What an owner demands of the leader that serves a request.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Expected {
    /// The owner ignores answers from lower terms.
    pub floor: Term,
    /// The commands that it knows to be done.
    pub acked: IndexSet<Seq>,
    /// With an owner's read: another call confirms it, so it needs no round. It travels as the request's kind.
    #[serde(skip)]
    pub is_confirmed_elsewhere: bool,
    /// With a fence or a reader's read: what earlier owners have handed on. It travels in the request's body.
    #[serde(skip)]
    pub watermark: Option<Box<Watermark>>,
    /// The same for what the managers know of the replicas' disks.
    #[serde(skip)]
    pub disks: Vec<KnownDisk>,
}

/// What a leader adds to the answer of a read, for an owner that cannot be sure of its own memory or its manager's.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ChunkStatus {
    /// The owner's commands that are done.
    pub done: IndexSet<Seq>,
    /// The generation of the latest members in the leader's log.
    pub generation: u64,
    /// A later target, which it has been given and has yet to log.
    pub unlogged: Option<Target>,
}

/// What an owner remembers of one chunk's answers within its epoch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Receipts {
    expected: Expected,
    heard: Term,
    /// The latest of the chunk's [statuses](ChunkStatus) say this.
    generation: u64,
    unlogged: Option<Target>,
    /// The replicas of the vouch that set the floor, and those of them that were [trusted](Vouch::trusted).
    named: Vec<(ReplicaId, Incarnation)>,
    trusted: Vec<(ReplicaId, Incarnation)>,
    agreed: Agreed,
}

impl Receipts {
    /// `floor` is the term of the last vouch that the manager has stored for the chunk, by any earlier owner.
    pub fn new(floor: Term) -> Self {
        Self { expected: Expected { floor, ..Expected::default() }, ..Self::default() }
    }

    /// What to send with a request.
    pub fn expected(&self) -> Expected {
        Expected { floor: self.floor(), ..self.expected.clone() }
    }

    /// The term of the last vouch.
    pub fn vouched_term(&self) -> Term {
        self.expected.floor
    }

    fn floor(&self) -> Term {
        self.expected.floor.max(self.agreed.floor)
    }

    /// Answers as a witness. A term that the owner could not demand of the next leader gets no answer.
    pub fn echo(
        &mut self,
        (epoch, has_fenced): (Epoch, bool),
        term: Term,
        it: &Announcement,
    ) -> Option<OwnerEcho> {
        let is_well_formed = !matches!(it, Announcement::Entries(chain, ..) if !chain.is_well_formed());
        let echo = (is_well_formed && term < terms_of(epoch).end).then(|| self.agreed.hear(term, it))?;
        Some(OwnerEcho { epoch, has_fenced, term: self.agreed.term, echo, pledging: Default::default() })
    }

    /// Takes the term of an answer, and returns whether the answer counts. One from below the floor does not,
    /// because an election that the owner has vouched for or witnessed may drop its command.
    /// The owner then asks again.
    #[must_use]
    pub fn accept(&mut self, term: Term) -> bool {
        let counts = term >= self.floor();
        if counts {
            self.heard = self.heard.max(term);
        }
        counts
    }

    /// For a reader, which has no vouch of its own to keep to.
    pub fn raise_floor(&mut self, floor: Term) {
        self.expected.floor = self.expected.floor.max(floor);
    }

    /// Notes a command whose answer was [accepted](Self::accept).
    pub fn acknowledge(&mut self, seq: Seq) {
        assert!(
            self.expected.acked.reaches(seq, MAX_INDEX_SET_SPAN),
            "an owner numbers its commands without gaps"
        );
        self.expected.acked.insert(seq);
    }

    /// Notes a leader's status when it took a read whose answer was [accepted](Self::accept).
    pub fn acknowledge_all(&mut self, status: &ChunkStatus) {
        self.expected.acked.extend(&status.done);
        self.generation = self.generation.max(status.generation);
        let unlogged = [status.unlogged.clone(), self.unlogged.take()].into_iter().flatten();
        self.unlogged = unlogged.filter(|it| it.generation > self.generation).max_by_key(|it| it.generation);
    }

    /// Makes a vouch for these replicas, and raises the floor to its term. There is none if the chunk has never
    /// answered, if a vouch would not help, or if the epoch's terms are used up.
    ///
    /// The caller has collected the identities, and *then* had a manager confirm the epoch and name the target, on a
    /// connection that was already open when the chunk last gave its [status](ChunkStatus). It sends the vouch only
    /// once the manager has stored its term, and has confirmed the epoch and the target again.
    pub fn vouch(
        &mut self,
        epoch: Epoch,
        identities: &[Identity],
        target: &Target,
        earlier: &[Target],
    ) -> Option<Vouch> {
        let identities = choose_helpful(identities, target, earlier).filter(|_| self.heard > Term(0))?;
        let replicas: Vec<_> = identities.iter().map(|it| (it.replica, it.incarnation)).collect();
        let Expected { floor, acked, .. } = self.expected.clone();
        let highest = identities.iter().map(|it| it.term).fold(self.heard.max(self.floor()), Term::max);
        // Those that have run since the last vouch have forgotten no later term. A vouch that names no fourth
        // replica promises that none counts in its era.
        let is_repeat = replicas.iter().all(|it| self.named.contains(it))
            && (replicas.len() == MAX_NAMED || self.named.len() < MAX_NAMED)
            && era(highest) == era(floor);
        let trusted = identities.iter().filter(|it| !it.untrusted && it.term >= floor);
        let trusted = if is_repeat {
            self.trusted.clone()
        } else {
            trusted.map(|it| (it.replica, it.incarnation)).collect()
        };
        let unheard = highest.max(terms_of(epoch).start).0.checked_add(UNHEARD_TERMS + LAST_TERMS)?;
        let term = if is_repeat { floor } else { Term(unheard.checked_next_multiple_of(ERA_TERMS)?) };
        // The metadata may have been restored to before a target that a leader has.
        let unconfirmed = self.unlogged.as_ref().filter(|&it| it != target && !earlier.contains(it));
        let vouch = Vouch {
            epoch,
            acked,
            heard: self.heard,
            term,
            replicas,
            trusted,
            target: target.clone(),
            earlier: if unconfirmed.is_some() { Vec::new() } else { earlier.to_vec() },
            generation: unconfirmed.map_or(self.generation, |it| it.generation),
        };
        if !vouch.is_well_formed() {
            return None;
        }
        if !is_repeat {
            self.expected.floor = term;
            (self.named, self.trusted) = (vouch.replicas.clone(), vouch.trusted.clone());
        }
        Some(vouch)
    }
}

/// The replicas of a vouch that could help. One that answers the owner, and that an untrusted one cannot reach, would keep
/// that from being named. It is then left out, as if it had not answered.
fn choose_helpful<'a>(
    identities: &'a [Identity],
    target: &Target,
    earlier: &[Target],
) -> Option<Vec<&'a Identity>> {
    let left_out = identities.iter().filter(|it| !it.untrusted).map(|it| Some(it.replica));
    let mut choices = [None].into_iter().chain(left_out).map(|left_out| {
        choose_named(identities.iter().filter(|it| Some(it.replica) != left_out).collect(), target, earlier)
    });
    choices.find(|named| {
        let wanted = named.iter().filter(|it| target.voters.contains(&it.replica));
        named.iter().any(|it| it.untrusted) && wanted.count() > REPLICAS / 2
    })
}

/// The replicas that a vouch may name.
///
/// An untrusted one may be a clone. Its original must not regain its vote in the vouch's era, and cannot while some
/// voter has stored the clone's trust id. The voters may be changing, so that takes one that every target keeps, or
/// else all the others that are named, with a voter among them.
fn choose_named<'a>(identities: Vec<&'a Identity>, target: &Target, earlier: &[Target]) -> Vec<&'a Identity> {
    let mut named = identities.clone();
    named.sort_by_key(|it| (!target.voters.contains(&it.replica), it.replica));
    named.truncate(MAX_NAMED);
    let is_voter = |id: &ReplicaId| identities.iter().any(|it| it.voters.contains(id));
    let stays = |id: &&ReplicaId| is_voter(id) && earlier.iter().all(|it| it.voters.contains(id));
    let may_be_named = |it: &Identity, named: &[&Identity]| {
        let knows = |id: &ReplicaId| *id != it.replica && it.known_to.contains(&id.node);
        let others = || named.iter().map(|other| &other.replica).filter(|&&other| other != it.replica);
        !it.untrusted
            || target.voters.iter().filter(stays).any(knows)
            || others().all(knows) && others().any(is_voter)
    };
    while let Some(at) = named.iter().rposition(|it| !may_be_named(it, &named)) {
        named.remove(at);
    }
    named
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A replica may have forgotten elections, or have gone on unheard beside its clone.
    #[test]
    fn a_vouch_leaps_and_a_trust_does_not() {
        let id = |node| ReplicaId { node: NodeId(node), serial: node };
        let (epoch, target) = (Epoch::new(1), Target { generation: 0, voters: [1, 2, 3].map(id).into() });
        for n in 1..=2 * ERA_TERMS / PERIOD_TERMS {
            let term = Term(terms_of(epoch).start.0 + n * PERIOD_TERMS - 1);
            assert!(is_operators_period(period_after(term)));
            assert!(!may_pass_a_vouch(term, period_after(period_after(term))));

            let identity = |node| Identity {
                replica: id(node),
                incarnation: Incarnation(1),
                term,
                untrusted: true,
                is_leader: false,
                voters: target.voters.clone(),
                known_to: [1, 2].map(NodeId).into(),
            };
            let mut receipts = Receipts::new(Term(0));
            assert!(receipts.accept(term));
            let vouch = receipts.vouch(epoch, &[1, 2].map(identity), &target, &[]).unwrap();
            assert!(may_pass_a_vouch(Term(term.0 + UNHEARD_TERMS - 1), vouch.term));
        }
    }

    /// Bug 355. Replica 2 is moving to 7, and 4 has restarted and cannot reach 3.
    #[test]
    fn a_voter_that_cannot_learn_of_an_untrusted_one_is_left_out() {
        let id = |node| ReplicaId { node: NodeId(node), serial: node };
        let identity = |node| Identity {
            replica: id(node),
            incarnation: Incarnation(1),
            term: Term(1),
            untrusted: node == 4,
            is_leader: node == 2,
            voters: [4, 3, 2].map(id).into(),
            known_to: [2, 7].map(NodeId).into(),
        };
        let target = |generation, nodes: [u32; 3]| Target { generation, voters: nodes.map(id).into() };
        let mut receipts = Receipts::new(Term(0));
        assert!(receipts.accept(Term(1)));
        let identities = [2, 3, 4, 7].map(identity);
        let vouch =
            receipts.vouch(Epoch::new(1), &identities, &target(1, [4, 3, 7]), &[target(0, [4, 3, 2])]);
        assert_eq!(Vec::from_iter(vouch.unwrap().replicas.iter().map(|it| it.0)), [4, 7, 2].map(id));
    }
}
