//! Which members of a moving chunk a vouch names.
//!
//! A vouch for all four needs the two voters that stay, which may not reach each other. So if nobody stands, nobody
//! wins, or the winner does not serve, each of those is left out in turn. To the protocol, that is only a replica whose identity was lost on the way.

use parvol_types::control::Target;
use parvol_types::limits::REPLICAS;
use parvol_types::timing::{Backoff, GIVE_UP, STUCK};
use parvol_types::vouch::Identity;
use parvol_types::{ReplicaId, Term, Time};

/// The time for which each choice is tried doubles with each round, so that a slow election can end.
const MOST_DOUBLINGS: u32 = 12;
/// An election that is merely slow needs fewer terms, since each is given twice as long.
const MOST_CANDIDACIES: u64 = 8;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Selection {
    /// Each round has a turn for all four, and then one without each voter that stays.
    turns: usize,
    since: Option<Time>,
    /// The last replica that was seen to lead in this turn.
    leader: Option<ReplicaId>,
}

impl Selection {
    /// Removes the replica that the next vouch leaves out, if any. `floor` is the term of the last vouch.
    pub fn narrow(&mut self, now: Time, identities: &mut Vec<Identity>, target: &Target, floor: Term) {
        if identities.len() <= REPLICAS {
            self.since = None;
            return;
        }
        let (round, turn) = (self.turns / REPLICAS, self.turns % REPLICAS);
        let is_promising =
            |it: &Identity| it.term > floor && (it.is_leader || it.term.0 - floor.0 <= MOST_CANDIDACIES);
        let has_election = identities.iter().any(is_promising);
        // An election's roll call waits longer than `STUCK` for the voter that is left out, if that one has more entries.
        let least = if has_election { GIVE_UP } else { STUCK };
        let mut oldest_first = target.voters.clone();
        oldest_first.sort_by_key(|id| id.serial);
        let leader = identities.iter().find(|it| it.is_leader && it.term > floor);
        self.leader = leader.map(|it| it.replica).or(self.leader);
        if turn == 0 && has_election && self.leader.is_none() {
            self.since = None;
        } else if now - *self.since.get_or_insert(now)
            >= Backoff::doubling(STUCK, MOST_DOUBLINGS).after(round as u32).max(least)
        {
            // A leader that has served nothing for so long probably fails in part, so it is the first to be left out.
            let skipped = usize::from(self.turns == 0 && self.leader == oldest_first.get(1).copied());
            *self = Self { turns: self.turns + 1 + skipped, since: Some(now), leader: None };
        }
        let left_out = (self.turns % REPLICAS).checked_sub(1).and_then(|at| oldest_first.get(at));
        identities.retain(|it| Some(&it.replica) != left_out);
    }
}

#[cfg(test)]
mod tests {
    use parvol_types::{Incarnation, NodeId};

    use super::*;

    /// Bug 1033.
    #[test]
    fn a_voter_stays_out_while_the_election_without_it_calls_the_roll() {
        let replicas = [1, 2, 3, 4].map(|serial| ReplicaId { node: NodeId(serial), serial });
        let target = Target { generation: 1, voters: replicas[1..].to_vec() };
        let (start, floor) = (Time::default(), Term(100));
        for (term, waited, left_out) in [(100, STUCK, 2), (101, 2 * STUCK, 1), (101, GIVE_UP, 2)] {
            let mut selection = Selection { turns: 1, since: Some(start), leader: None };
            let mut identities = replicas.map(|replica| identity(replica, Term(term), false)).to_vec();
            selection.narrow(start + waited, &mut identities, &target, floor);
            assert!(identities.iter().all(|it| it.replica != replicas[left_out]), "{term}, {waited:?}");
        }
    }

    fn identity(replica: ReplicaId, term: Term, is_leader: bool) -> Identity {
        let (voters, known_to) = Default::default();
        Identity { replica, incarnation: Incarnation(1), term, untrusted: true, is_leader, voters, known_to }
    }

    /// Bug 2385. It gives the lead up now and then, and wins it again.
    #[test]
    fn a_leader_that_never_serves_is_left_out() {
        let replicas = [1, 2, 3, 4].map(|serial| ReplicaId { node: NodeId(serial), serial });
        let target = Target { generation: 1, voters: replicas[1..].to_vec() };
        for leader in [replicas[1], replicas[2]] {
            let mut selection = Selection::default();
            for (waited, leads) in [(Default::default(), true), (STUCK, false), (GIVE_UP, true)] {
                let mut identities =
                    replicas.map(|it| identity(it, Term(101), leads && it == leader)).to_vec();
                selection.narrow(Time::default() + waited, &mut identities, &target, Term(100));
                assert_eq!(identities.iter().any(|it| it.replica == leader), waited < GIVE_UP);
            }
        }
    }

    /// Bug 294.
    #[test]
    fn a_voter_is_left_out_if_election_after_election_gives_no_leader() {
        let replicas = [1, 2, 3, 4].map(|serial| ReplicaId { node: NodeId(serial), serial });
        let target = Target { generation: 1, voters: replicas[1..].to_vec() };
        for (terms, is_leader, named) in [(0, false, 3), (2, false, 4), (50, true, 4), (50, false, 3)] {
            let identities = replicas.map(|replica| identity(replica, Term(100 + terms), is_leader));
            let (mut selection, mut identities) = (Selection::default(), identities.to_vec());
            for now in [Time::default(), Time::default() + STUCK] {
                selection.narrow(now, &mut identities, &target, Term(100));
            }
            assert_eq!(identities.len(), named, "after {terms} terms");
        }
    }
}
