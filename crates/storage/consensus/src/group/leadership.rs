//! What a leader knows, and what it does at each poll and timeout.

use std::collections::VecDeque;

use parvol_types::control::LeaderReport;
use parvol_types::request::CrossChunkId;
use parvol_types::{Epoch, Incarnation, Index, Range, ReplicaId, Seq};

use super::election::TURNS_OF_OTHERS;
use super::full_rounds::Agreement;
use super::in_transit::InTransit;
use super::readmission::Readmission;
use super::reads::Rounds;
use super::transfer::{FailedTransfers, Transfer};
use super::witnesses::Witnesses;
use super::{Group, Role};
use crate::chain::Chain;
use crate::{Holding, IndexSet, Links, Members, Round, Stage, Timer, Voter};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(super) struct Leader {
    /// The latest in the log, committed or not.
    pub members: Members,
    pub followers: Vec<Progress>,
    /// Whether the earlier terms are sealed and applied.
    pub serving: bool,
    pub last: Index,
    /// `last` at the previous timeout.
    pub last_at_timeout: Index,
    pub committed: IndexSet<Index>,
    /// Those of the entries up to `last`, back at least to the applied prefix.
    pub footprints: VecDeque<Range>,
    /// Absent where no log can fork.
    pub chain: Option<Chain>,
    /// Absent too before level 3.
    pub witnesses: Option<Witnesses>,
    /// A follower had released the entries through this slot when it was compared. It may have had another order.
    pub uncompared_through: Index,
    /// The owner as of `last`, and its commands that are applied or in the log.
    pub epoch: Epoch,
    pub admitted: IndexSet<Seq>,
    pub last_prepare: Index,
    /// The last intent that it has resolved in this term.
    pub last_resolved: Option<CrossChunkId>,
    /// Whether an entry has found no majority with room since the last timeout.
    pub was_short: bool,
    pub rounds: Rounds,
    pub transfer: Option<Transfer>,
    pub failed_transfers: FailedTransfers,
}

/// What a leader knows of one follower.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub(super) struct Progress {
    pub id: ReplicaId,
    /// Whose acks the next fields sum up.
    pub incarnation: Option<Incarnation>,
    pub stage: Stage,
    pub untrusted: bool,
    pub stored: IndexSet<Index>,
    /// The last slot that it has acknowledged, even if that does not count.
    pub last_acked: Index,
    pub applied: Index,
    pub synced: Index,
    pub base: Index,
    pub refused_for: Index,
    pub log_only_after: Option<Index>,
    /// The slot of the intent whose payload it keeps.
    pub intent: Option<Index>,
    /// Whether it has answered since messages were last known to be lost.
    pub heard: bool,
    /// Whether it has been asked to.
    pub asked: bool,
    /// Whether a comparison of their logs has been started since then, and since it joined.
    pub is_compared: bool,
    /// The members from which it is to be removed, and when the comparison for that began.
    pub removal_call: Option<(Index, u64)>,
    /// How far the leader's own disk had come when it was last asked.
    pub told_stored: Index,
    /// How far every voter had come then.
    pub told_unforked: Index,
    /// It has room reserved for the entries that it lacks through this slot.
    pub reserved: Index,
    /// Whether its node has refused room for the next one.
    pub is_full: bool,
    /// Whether it has been full since the last timeout, and for how long in a row, in fractions of a timeout.
    pub was_full: bool,
    pub full_for: u8,
    /// Entries through this slot have been sent.
    pub sent: Index,
    pub in_transit: InTransit,
    /// The first slot that was sent and not stored at the last timeout, and for how many it has been.
    pub stuck: Option<(Index, u8)>,
    /// The slot that has been sent again by itself, and how often. The others follow once it is stored.
    pub probe: Option<(Index, u8)>,
    /// Where sending goes on after that slot.
    pub sent_before_probe: Index,
    pub resyncing: bool,
    pub is_paced: bool,
    /// The last round that it confirmed, and the last that it confirmed while not untrusted.
    pub confirmed: Round,
    pub vouched: Round,
    pub agreement: Agreement,
    pub readmission: Option<Readmission>,
    /// The incarnation that needs only to join this leader's term history to be readmitted.
    pub readmitted_on_joining: Option<Incarnation>,
    /// Present from its refusal of the term history until it is told to reset, or a resync has ended.
    pub diverged: Option<(Voter, Holding)>,
    /// Whether such a resync has ended. It has failed if the follower says again that it has diverged.
    pub has_tried_mend: bool,
}

impl Progress {
    /// Whether its acks count.
    pub fn counts(&self) -> bool {
        self.stage == Stage::Joined && !self.untrusted
    }

    /// Whether it counts, follows the log and has all its blocks.
    pub fn is_in_sync(&self, links: &impl Links, base: Index) -> bool {
        self.counts() && self.is_within_log(base, links) && !self.is_short_of_room()
    }

    /// Whether it is in touch, and the log has all that it lacks.
    pub fn is_within_log(&self, base: Index, links: &impl Links) -> bool {
        self.heard && self.stored.prefix() >= base && links.is_up(self.id.node)
    }

    /// Whether it is known to count, and to have every entry through this slot.
    fn holds(&self, last: Index) -> bool {
        self.heard && self.counts() && self.stored.prefix() >= last
    }

    /// Asks where it stands, and then sends again whatever it lacks.
    pub fn start_over(&mut self) {
        (self.heard, self.asked, self.sent, self.stuck) = (false, false, Index(0), None);
        self.is_compared = false;
        (self.probe, self.sent_before_probe) = (None, Index(0));
    }
}

impl Leader {
    pub fn new(me: ReplicaId, members: Members, last: Index, committed: IndexSet<Index>) -> Self {
        let mut leader = Self {
            members: members.clone(),
            followers: Vec::new(),
            serving: false,
            last,
            last_at_timeout: last,
            committed,
            footprints: VecDeque::new(),
            chain: None,
            witnesses: None,
            uncompared_through: Index(0),
            epoch: Epoch::new(0),
            admitted: IndexSet::default(),
            last_prepare: Index(0),
            last_resolved: None,
            was_short: false,
            rounds: Rounds::default(),
            transfer: None,
            failed_transfers: FailedTransfers::default(),
        };
        leader.set_members(me, members);
        leader
    }

    /// The last slot whose entry may be sent and written.
    pub fn last_witnessed(&self) -> Index {
        self.witnesses.as_ref().map_or(self.last, |it| it.agreed.slot)
    }

    pub fn set_members(&mut self, me: ReplicaId, members: Members) {
        self.followers.retain(|peer| members.all().any(|id| id == peer.id));
        for id in members.all().filter(|&id| id != me) {
            if self.follower(id).is_none() {
                self.followers.reserve_exact(1);
                self.followers.push(Progress { id, ..Progress::default() });
            }
        }
        self.members = members;
    }

    pub fn follower(&mut self, id: ReplicaId) -> Option<&mut Progress> {
        self.followers.iter_mut().find(|peer| peer.id == id)
    }

    /// What is known of a member. The leader itself is the only one without.
    pub fn progress(&self, id: ReplicaId) -> Option<&Progress> {
        self.followers.iter().find(|peer| peer.id == id)
    }

    /// Whether a follower has diverged. Its mend or reset may then need resyncs that cannot wait for the seal.
    pub fn has_diverged_follower(&self) -> bool {
        self.followers.iter().any(|peer| peer.diverged.is_some())
    }

    /// The followers that are voters.
    pub fn voters(&self) -> impl Iterator<Item = &Progress> {
        self.followers.iter().filter(|peer| self.members.has_voter(peer.id))
    }
}

impl Group {
    pub(super) fn advance_leader(&mut self, links: &mut impl Links) {
        let Role::Leader(leader) = &self.role else { return };
        // Whoever waits here should look elsewhere.
        if !self.reaches_quorum(&leader.members, links) {
            return self.step_down();
        }
        let before = leader.committed.clone();
        self.readmit_leader();
        self.commit(links);
        self.note_follower_copies();
        // It holds every entry, so only a commit can let it apply more.
        if !matches!(&self.role, Role::Leader(leader) if leader.serving && leader.committed == before) {
            self.apply();
        }
        self.start_serving();
        self.shorten_overgrown_term_history();
        self.advance_membership(links);
        self.advance_deletions();
        self.hand_over_if_log_only(links);
        self.advance_transfer();
        self.reset_diverged_followers(links);
        self.reserve_room(links);
        self.announce_commits_that_end_a_debt(links);
        self.advance_readmission(links);
        if let Role::Leader(leader) = &mut self.role {
            leader.rounds.draw_tag(links);
        }
        self.advance_witnesses(links);
        self.release_readers();
        self.replicate(links);
        self.advance_rounds(links);
        self.checkpoint_if_due();
    }

    fn start_serving(&mut self) {
        let sealed = self.is_sealed();
        if let Role::Leader(leader) = &mut self.role
            && !leader.serving
            && sealed
            && self.log.applied.prefix() == leader.last
        {
            (leader.serving, self.failed_candidacy) = (true, None);
            (leader.epoch, leader.admitted) = (self.chunk_state.epoch, self.chunk_state.done.clone());
        }
    }

    pub(super) fn leader_timer(&self, leader: &Leader, links: &impl Links) -> Option<Timer> {
        if leader.awaits_successor() {
            return Some(Timer::Successor);
        }
        let reachable = || leader.followers.iter().filter(|peer| links.is_up(peer.id.node));
        let lacks = |peer: &Progress| !peer.holds(leader.last) || peer.log_only_after.is_some();
        let is_sent_log = |peer: &Progress| !peer.resyncing || peer.stored.prefix() < peer.reserved;
        let owes = |peer: &Progress| {
            is_sent_log(peer) && lacks(peer)
                || !peer.in_transit.is_empty()
                || leader.awaits_confirmation(peer)
                || self.roll.awaits(peer.id)
        };
        let may_withdraw = || self.is_log_only() || self.holds_unstorable_entries(links);
        if leader.is_timing_transfer()
            || leader.witnesses.as_ref().is_some_and(Witnesses::is_waiting)
            || reachable().any(owes)
            || may_withdraw()
        {
            return Some(Timer::Retransmit);
        }
        let is_untidy = self.can_checkpoint() || reachable().any(|peer| !self.is_settled(leader, peer));
        // Repair waits for a change of members to be applied everywhere. And what a successor does not
        // know to be committed, a follower without room would have to store.
        let is_pressing = leader.members.index > self.log.base || reachable().any(Progress::is_short_of_room);
        is_untidy.then_some(if is_pressing { Timer::Retransmit } else { Timer::IdleCheckpoint(leader.last) })
    }

    /// Whether a follower has nothing left to learn.
    fn is_settled(&self, leader: &Leader, peer: &Progress) -> bool {
        peer.resyncing
            || peer.holds(leader.last)
                && peer.applied >= self.log.applied.prefix()
                && peer.told_unforked >= self.unforked_through
                && peer.told_stored >= leader.stored_here(&self.log)
                && (peer.base >= self.log.base || peer.log_only_after.is_some())
    }

    pub(super) fn on_leader_timeout(&mut self, links: &impl Links) {
        let is_stuck = self.holds_unstorable_entries(links) && !self.is_resyncing_a_voter_with_room(links);
        if is_stuck || self.lacks_a_successor(links) {
            return self.withdraw_for(TURNS_OF_OTHERS);
        }
        let has_rested = matches!(self.timer(links), Some(Timer::IdleCheckpoint(_)));
        let Role::Leader(leader) = &mut self.role else { return };
        // While entries flow they carry the news, and checkpoints come by count.
        let idle = std::mem::replace(&mut leader.last_at_timeout, leader.last) == leader.last || has_rested;
        if idle {
            if self.log.applied.prefix() == leader.last {
                leader.footprints = VecDeque::new();
                leader.witnesses.iter_mut().for_each(Witnesses::shrink);
            }
            self.checkpoint_now();
        }
        let Role::Leader(leader) = &self.role else { return };
        let unsettled: Vec<bool> =
            leader.followers.iter().map(|peer| !self.is_settled(leader, peer)).collect();
        let Role::Leader(leader) = &mut self.role else { return };
        for (peer, unsettled) in leader.followers.iter_mut().zip(unsettled) {
            if unsettled && (idle || !peer.heard || !peer.counts()) {
                peer.asked = false;
            }
            if links.is_drained(peer.id.node) {
                peer.resend_if_stuck(self.settings.timeout);
                peer.in_transit.count_timeout(self.settings.timeout);
            }
            peer.agreement.count_timeout();
            peer.count_full_timeout(self.settings.timeout, leader.was_short);
            if let Some(readmission) = &mut peer.readmission {
                readmission.told = false;
            }
        }
        (leader.rounds.repeat, leader.was_short) = (true, false);
        leader.witnesses.iter_mut().for_each(Witnesses::count_timeout);
        leader.age_transfer(self.settings.timeout);
    }

    /// The group as its leader sees it, if this replica serves.
    pub fn report(&self, links: &impl Links) -> Option<LeaderReport> {
        let leader = self.serving_leader().ok()?;
        let members = &self.chunk_state.members;
        let in_sync = |id: &ReplicaId| {
            *id == self.me
                || leader.followers.iter().any(|peer| peer.id == *id && peer.is_in_sync(links, self.log.base))
        };
        let is_stuck = |peer: &&Progress| {
            !(peer.is_in_sync(links, self.log.base) || peer.is_full && links.is_up(peer.id.node))
        };
        Some(LeaderReport {
            members_index: members.index,
            generation: members.generation,
            voters: members.voters.clone(),
            learners: members.learners.clone(),
            in_sync: members.voters.iter().copied().filter(in_sync).collect(),
            stuck: leader.followers.iter().filter(is_stuck).map(|peer| peer.id).collect(),
            copy_bytes_left: 0,
            snapshots: self.chunk_state.snapshots.held.iter().map(|&(id, _)| (id, 0)).collect(),
            last_deleted_snapshot: self.chunk_state.snapshots.last_deleted,
        })
    }
}
