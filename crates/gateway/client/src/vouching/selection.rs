//! Which members of a moving chunk a vouch names.
//!
//! A vouch for all four needs the two voters that stay, which may not reach each other. So if nobody stands, each of
//! those is left out in turn. To the protocol, that is only a replica whose identity was lost on the way.

use std::time::Duration;

use parvol_types::control::Target;
use parvol_types::limits::REPLICAS;
use parvol_types::vouch::Identity;
use parvol_types::{Term, Time};

/// How long each choice is tried at first. It doubles with each round, so that a slow election can end.
const FIRST_TURN: Duration = Duration::from_secs(3);
const MOST_DOUBLINGS: usize = 12;

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Selection {
    /// Each round has a turn for all four, and then one without each voter that stays.
    turns: usize,
    since: Option<Time>,
}

impl Selection {
    /// Removes the replica that the next vouch leaves out, if any. `floor` is the term of the last vouch.
    pub fn narrow(&mut self, now: Time, identities: &mut Vec<Identity>, target: &Target, floor: Term) {
        if identities.len() <= REPLICAS {
            self.since = None;
            return;
        }
        let (round, turn) = (self.turns / REPLICAS, self.turns % REPLICAS);
        if turn == 0 && identities.iter().any(|it| it.term > floor) {
            self.since = None;
        } else if now - *self.since.get_or_insert(now) >= FIRST_TURN * (1 << round.min(MOST_DOUBLINGS)) {
            *self = Self { turns: self.turns + 1, since: Some(now) };
        }
        let mut oldest_first = target.voters.clone();
        oldest_first.sort_by_key(|id| id.serial);
        let left_out = (self.turns % REPLICAS).checked_sub(1).and_then(|at| oldest_first.get(at));
        identities.retain(|it| Some(&it.replica) != left_out);
    }
}
