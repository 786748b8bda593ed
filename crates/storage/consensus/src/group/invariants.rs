//! What is true of a group between any two calls, whatever its peers and its owners have sent.

use parvol_types::Index;
use parvol_types::limits::MAX_COUNTER;

use super::leadership::Leader;
use super::{Group, Role};
use crate::{IndexSet, Stage};

impl Group {
    /// Panics unless the whole state is consistent. It takes time in proportion to the entries held, so it is
    /// for the model and the simulator.
    pub fn check_invariants(&self) {
        self.log.check_invariants();
        let applied = self.log.applied.prefix();
        assert!(self.state().is_well_formed(self.settings.chunk_bytes), "a save would not open again");
        assert!(self.log.base <= self.saved_index, "entries are released only behind a saved checkpoint");
        assert!(self.synced <= self.saved_index && self.saved_index <= applied, "a save is of applied slots");
        if let Some(offered) = &self.log.offered {
            assert_eq!(offered.term_history.term(), self.term, "an offer ends with its term");
            assert!(matches!(self.role, Role::Follower(_)) && self.stage() == Stage::Joining);
        }
        match &self.role {
            Role::Follower(follower) => {
                assert!(
                    follower.leader.is_none() || follower.poll.is_none(),
                    "it polls only without a leader"
                );
                assert!(
                    !follower.has_diverged || self.stage() == Stage::Unaware || self.is_mending(),
                    "it joins although it has diverged"
                );
            }
            Role::Candidate(_) => assert_eq!(self.stage(), Stage::Unaware, "a term has one term history"),
            Role::Leader(leader) => self.check_leader(leader),
        }
    }

    /// It is cheap enough to come before each save, which would make such a mistake last.
    pub(super) fn check_applied_is_committed(&self) {
        if let Role::Leader(leader) = &self.role
            && leader.serving
        {
            assert!(
                leader.committed.prefix() >= self.log.applied.prefix(),
                "only a committed slot is applied"
            );
        }
    }

    fn check_leader(&self, leader: &Leader) {
        let Leader { last, ref committed, ref members, .. } = *leader;
        assert_eq!(self.stage(), Stage::Joined, "a leader has accepted its own term history");
        assert!((self.log.accepted.term_history.sealed()..=Index(MAX_COUNTER)).contains(&last));
        assert!(self.log.accepted.known.includes(&IndexSet::through(last)), "a leader's log has no hole");
        assert!(committed.last() <= last, "only a filled slot is committed");
        assert!(members.is_well_formed());
        let others = || members.all().filter(|&id| id != self.me);
        assert!(
            others().all(|id| leader.progress(id).is_some()) && others().count() == leader.followers.len()
        );
        leader.rounds.check_invariants();
        for peer in &leader.followers {
            assert!(peer.stored.last() <= last, "a follower is credited only with filled slots");
            assert!(peer.vouched <= peer.confirmed);
            assert!(
                peer.incarnation.is_some() || !peer.counts(),
                "a follower counts only once it has answered"
            );
        }
        if leader.serving {
            assert!(
                self.log.accepted.term_history.sealed() <= self.log.applied.prefix(),
                "it serves before the seal"
            );
            self.check_applied_is_committed();
            assert!(leader.epoch >= self.chunk_state.epoch, "epochs only rise along a log");
            assert!(
                leader.epoch > self.chunk_state.epoch || leader.admitted.includes(&self.chunk_state.done)
            );
            assert!(
                self.log.applied.reaches(last, self.settings.window),
                "the window bounds what is in flight"
            );
        }
    }
}
