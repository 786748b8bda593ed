//! Which messages a replica ignores, so that a peer that fails in part cannot keep the others from electing a leader (C7).
//!
//! | Sender | Ignored | Because |
//! |---|---|---|
//! | is not [up](Links::is_up) | what a leader sends | It would keep its followers from replacing it. |
//! | is also [stalled](Links::is_stalled) | its requests for votes | It would win the election that is held to replace it. |
//! | | its backing, after a candidacy that got no votes | It may back a candidate, and never vote. |
//!
//! The last holds for one attempt. It does not hold beside an untrusted voter, since that election needs all three
//! unless the owner has vouched. A stalled peer's vote is taken, and `merge` does without it if it can.

use parvol_types::ReplicaId;

use super::{Group, Role};
use crate::{Body, Links};

/// What a replica remembers of its candidacies that timed out beside a stalled peer, until the group has a leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct FailedCandidacy {
    /// Whether the very last timeout ended a wait for votes.
    lacked_votes: bool,
    /// A peer that has voted as untrusted, and has given no sign since that it is trusted.
    untrusted_voter: Option<ReplicaId>,
}

impl Group {
    /// Whether [`Self::handle_message`] would ignore this, so that the host need not make room for its entry.
    pub fn ignores(&self, from: ReplicaId, body: &Body, links: &impl Links) -> bool {
        let failed = || {
            self.failed_candidacy
                .filter(|it| it.untrusted_voter.is_none() || self.vouch.is_some())
                .unwrap_or_default()
        };
        let needs_sound_sender = match body {
            Body::NewTerm(_)
            | Body::Append(..)
            | Body::AppendPledged(..)
            | Body::Commit(_)
            | Body::ReadIndex(_) => true,
            Body::PreVote(_) | Body::RequestVote(_) => links.is_stalled(from.node),
            Body::PreVoteReply(_) => failed().lacked_votes && links.is_stalled(from.node),
            _ => false,
        };
        needs_sound_sender && !links.is_up(from.node)
    }

    pub(super) fn note_trust_of_voter(&mut self, from: ReplicaId, body: &Body) {
        let Some(failed) = &mut self.failed_candidacy else { return };
        match body {
            Body::Vote(vote) if vote.voter.untrusted => failed.untrusted_voter = Some(from),
            Body::PreVoteReply(voter) if voter.untrusted => {}
            Body::Vote(_) | Body::PreVoteReply(_) | Body::Trusted => {
                failed.untrusted_voter.take_if(|voter| *voter == from);
            }
            _ => {}
        }
    }

    /// Called at each timeout, before it changes the role.
    pub(super) fn note_failed_candidacy(&mut self, links: &impl Links) {
        let Role::Candidate(candidate) = &self.role else {
            return self.failed_candidacy.iter_mut().for_each(|it| it.lacked_votes = false);
        };
        if self.failed_candidacy.is_some() || self.peers().any(|peer| links.is_stalled(peer.node)) {
            let (has_votes, earlier) = (self.has_votes(candidate), self.failed_candidacy.unwrap_or_default());
            self.failed_candidacy = Some(FailedCandidacy {
                lacked_votes: !has_votes,
                untrusted_voter: candidate.untrusted_voter().or(earlier.untrusted_voter),
            });
        }
    }
}
