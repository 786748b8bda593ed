//! The leader sends entries, counts acks, and commits each entry by itself.

use parvol_types::request::Command;
use parvol_types::{EntryId, Index, ReplicaId};

use super::in_transit::InTransit;
use super::leadership::{Leader, Progress};
use super::{Group, Role, send};
use crate::log::Log;
use crate::{Ack, Action, Body, CommitInfo, Effect, Entry, IndexSet, Links, Ordering, Stage};

/// How often a follower is sent only the first entry that it lacks, before it is sent them all. It may have no room for that one.
const MOST_PROBES: u8 = 4;

impl Group {
    /// Sends each follower what it lacks. New entries and catch-up from the log are one thing.
    pub(super) fn replicate(&mut self, links: &mut impl Links) {
        let Role::Leader(leader) = &mut self.role else { return };
        let (log, term) = (&self.log, self.term);
        let is_complete = self.log_only_after.is_none();
        let seal_lacks_room = !leader.serving && !leader.can_finish(self.untrusted, log, links);
        // Until a follower has been compared, or resynced, its entries may be of another branch.
        let is_unforked = |peer: &Progress| {
            peer.is_compared && !self.roll.awaits(peer.id) && peer.stored.prefix() >= log.base
        };
        let unforked = |peer: &Progress| if is_unforked(peer) { peer.stored.prefix() } else { Index(0) };
        let stored_by_all =
            leader.voters().map(unforked).min().filter(|&slot| slot >= leader.uncompared_through);
        let stored_by_all = links.clock().and(stored_by_all).unwrap_or_default();
        self.unforked_through = self.unforked_through.max(stored_by_all);
        let has_diverged_follower = leader.has_diverged_follower();
        let (witnessed, mut unreadable) = (leader.last_witnessed(), None);
        let stored_here = leader.stored_here(log);
        for at in 0..leader.followers.len() {
            let commit_info = |leader: &Leader| CommitInfo {
                committed: leader.committed.clone(),
                base: log.base,
                epoch: leader.serving.then_some(leader.epoch),
                chain: None,
                stored_by_all,
                forgotten: log.accepted.term_history.base(),
                stored_by_others: leader.stored_by_others(&leader.followers[at], log, &self.peer_copies),
                stored_by_leader: is_complete.then_some(stored_here),
                stored_by_voter: leader.voter_ahead(leader.followers[at].id, log, &self.peer_copies),
            };
            let peer = &mut leader.followers[at];
            let to = peer.id;
            if !links.is_up(to.node) {
                peer.start_over();
                peer.in_transit = InTransit::default();
                continue;
            }
            // A learner on a term history that is never sealed would refuse every candidate that counts
            // it as a voter, and could not stand itself.
            if !leader.serving && !leader.members.has_voter(peer.id) {
                continue;
            }
            if !std::mem::replace(&mut peer.asked, true) {
                let body = match peer.stage {
                    // A follower on another branch would apply and release its own entries in the committed slots.
                    Stage::Joined if !self.roll.ignores_acks_of(peer.id) => {
                        (peer.told_stored, peer.told_unforked) = (stored_here, self.unforked_through);
                        Body::Commit(commit_info(leader))
                    }
                    _ => Body::NewTerm(log.accepted.term_history.clone()),
                };
                self.effects.push(send(term, to, body));
            }
            let peer = &mut leader.followers[at];
            if !peer.heard || peer.stage == Stage::Unaware {
                continue;
            }
            // A later entry may trim what a full follower has no room for. A copy carries the trims first.
            let is_stuck =
                peer.has_stayed_full(self.settings.timeout) && peer.stored.prefix() < log.applied.prefix();
            // A log-only leader can mend nobody, but its entries may end the doubt.
            let is_behind = peer.stored.prefix() < log.base || peer.is_mending() && is_complete;
            // Those trims may free the room that the seal lacks. A follower that has applied more would refuse the copy.
            let is_resync_useful = leader.serving
                || (has_diverged_follower || seal_lacks_room && peer.is_full)
                    && peer.applied <= log.applied.prefix();
            let needs_resync = is_behind || is_stuck || peer.log_only_after.is_some() && is_resync_useful;
            if needs_resync && !peer.resyncing && is_complete {
                peer.resyncing = true;
                if is_behind {
                    peer.keep_room_for_sent(log, peer.reserved);
                    peer.reserved = Index(0);
                }
                // One that is resumed unnoticed may have lost what it had applied and not stored, which no comparison shows.
                let kept = if peer.stage == Stage::Joined { peer.stored.prefix() } else { peer.applied };
                let since = peer.log_only_after.unwrap_or(peer.applied.min(kept));
                // It applies and releases what it holds first, so that the copy does not store that twice.
                self.effects.push(send(term, to, Body::Commit(commit_info(leader))));
                self.effects.push(Effect::Resync { to, since });
            }
            if is_behind {
                continue;
            }
            let peer = &mut leader.followers[at];
            if peer.probe.take_if(|probe| peer.stored.contains(probe.0)).is_some() {
                (peer.sent, peer.sent_before_probe) = Default::default();
            }
            let last = peer.reserved.min(witnessed);
            while let Some(index) = leader.followers[at].next_to_send(log, last) {
                if let Some(id) = log.accepted.term_history.entry_at(index) {
                    let Some(entry) = log.sound(id) else {
                        unreadable = Some(index);
                        break;
                    };
                    if !links.reserve(to.node, entry.payload_bytes()) {
                        break;
                    }
                    let chain = leader.chain.as_ref().and_then(|chain| chain.before(index));
                    let body = Body::Append(entry.clone(), CommitInfo { chain, ..commit_info(leader) });
                    self.effects.push(send(term, to, body));
                }
                let peer = &mut leader.followers[at];
                peer.sent = index.max(std::mem::take(&mut peer.sent_before_probe));
            }
        }
        // The entry is applied, or this replica would have stepped down. Its blocks can be repaired
        // from any replica, so a copy succeeds where the log cannot. A log-only replica sends no copy,
        // and its earlier entries may be on only one other disk.
        if let Some(index) = unreadable.filter(|&index| is_complete && index <= self.log.applied.prefix()) {
            self.checkpoint_and_release(index);
            self.replicate(links);
        }
    }

    /// Sends a command's entry again to the followers that have yet to acknowledge it, without waiting
    /// for a timeout. To them it is a duplicate like any other.
    pub fn repeat(&mut self, command: &Command, links: &mut impl Links) {
        let Ok(leader) = self.serving_leader() else { return };
        let unapplied = (self.log.applied.prefix().0 + 1..=leader.last.0).rev().map(Index);
        let action = Action::Command(command.seq, command.op, command.fingerprint);
        let is_it = |entry: &&Entry| entry.action == action && !self.log.is_damaged(entry.id);
        let Some(entry) = unapplied.filter_map(|index| self.log.at(index)).find(is_it) else {
            return;
        };
        let (index, mut repeats) = (entry.id.index, Vec::new());
        for peer in leader.voters().filter(|peer| index <= peer.sent && !peer.stored.contains(index)) {
            if links.is_up(peer.id.node) && links.reserve(peer.id.node, entry.payload_bytes()) {
                let commit_info = CommitInfo {
                    committed: leader.committed.clone(),
                    base: self.log.base,
                    epoch: Some(leader.epoch),
                    chain: leader.chain.as_ref().and_then(|chain| chain.before(index)),
                    stored_by_all: Index(0),
                    forgotten: self.log.accepted.term_history.base(),
                    stored_by_others: Index(0),
                    stored_by_leader: Some(leader.stored_here(&self.log)),
                    stored_by_voter: None,
                };
                repeats.push(send(self.term, peer.id, Body::Append(entry.clone(), commit_info)));
            }
        }
        self.effects.append(&mut repeats);
        self.repeat_announcement();
    }

    /// Whether this replica has synced the entry.
    pub fn has_stored(&self, id: EntryId) -> bool {
        self.log.accepted.term_history.keeps(id) && self.log.accepted.stored.contains(id.index)
    }

    pub(super) fn on_ack(&mut self, from: ReplicaId, ack: &Ack) {
        let Role::Leader(leader) = &mut self.role else { return };
        // Every slot through this one is filled for good.
        let settled = leader.committed.prefix().max(self.log.accepted.term_history.sealed());
        let can_compare = ack.committed >= self.log.base;
        let can_tell = ack.stage == Stage::Joined && leader.committed.prefix() >= self.log.base;
        leader.witnesses.iter_mut().for_each(|it| it.note_alive(from));
        let is_of_another_life = ack.stored.last() > leader.last_witnessed()
            || leader.chain.as_ref().is_some_and(|chain| chain.contradicts(&ack.edges))
            || (ack.committed.min(ack.stored.last()) > settled
                || can_compare && ack.checksum != self.log.checksum(self.term, &ack.stored, ack.committed))
                && !planted!(self.settings, CountAcksBySlot);
        let Some(peer) = leader.follower(from).filter(|_| !self.roll.ignores_acks_of(from)) else { return };
        if is_of_another_life {
            // Only this replica fills its term's slots. But an untrusted follower may show a history that the operator
            // has given up, which a comparison tells.
            if !ack.untrusted {
                self.note_own_restore();
            } else if ack.stage == Stage::Joined && !self.roll.awaits(from) {
                self.roll.open(from, true);
            }
            return;
        }
        if peer.incarnation != Some(ack.incarnation) {
            *peer = Progress {
                id: from,
                incarnation: Some(ack.incarnation),
                untrusted: true,
                asked: ack.stage != Stage::Unaware,
                resyncing: peer.resyncing,
                readmitted_on_joining: peer.readmitted_on_joining,
                ..Progress::default()
            };
        }
        // No comparison shows that a follower was resumed before it has joined, and nothing rests on its acks until then.
        if !peer.heard
            && peer.stage == Stage::Joining
            && !ack.stored.includes(&peer.stored)
            && !planted!(self.settings, KeepAcksOfJoining)
        {
            peer.stored = IndexSet::default();
        }
        peer.heard = true;
        peer.stage = peer.stage.max(ack.stage);
        if peer.stage == Stage::Joined {
            peer.diverged.take_if(|(voter, _)| voter.incarnation == ack.incarnation);
        }
        let is_newly_trusted = peer.untrusted && !ack.untrusted;
        peer.untrusted &= ack.untrusted;
        if can_compare {
            peer.stored.extend(&ack.stored);
        } else {
            peer.stored.extend(&IndexSet::through(ack.stored.prefix().min(settled)));
            // The rest counts once it knows how much is committed, and no entry may be coming to tell it.
            peer.asked &= !can_tell || peer.stored.includes(&ack.stored);
        }
        peer.last_acked = peer.last_acked.max(ack.stored.last());
        peer.in_transit.remove_stored(&peer.stored);
        // Becoming log-only raises the applied prefix, so no overtaken ack can hide that.
        if ack.applied >= peer.applied {
            (peer.applied, peer.log_only_after, peer.intent) = (ack.applied, ack.log_only_after, ack.intent);
        }
        peer.synced = peer.synced.max(ack.synced);
        peer.base = peer.base.max(ack.base);
        peer.refused_for = peer.refused_for.max(ack.refused_for);
        if is_newly_trusted {
            self.repeat_announcement();
        }
    }

    /// Whether a majority has accepted this leader's term history.
    pub(super) fn is_sealed(&self) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        let counts = |id| leader.progress(id).map_or(self.counts_itself(), Progress::counts);
        leader.serving || leader.members.majority(counts)
    }

    fn counts_itself(&self) -> bool {
        !self.untrusted && self.unsaved == 0
    }

    pub(super) fn commit(&mut self, links: &impl Links) {
        let (sealed, counts_itself) = (self.is_sealed(), self.counts_itself());
        let Role::Leader(leader) = &mut self.role else { return };
        if !leader.serving {
            if sealed {
                leader.committed = IndexSet::through(leader.last);
            }
            // A resync cannot take a follower back. What one has applied of this term history is final, as in a vote.
            let needs_resyncs = leader.has_diverged_follower();
            for peer in leader.followers.iter().filter(|peer| needs_resyncs && peer.stage != Stage::Unaware) {
                leader.committed.extend(&IndexSet::through(peer.applied.min(leader.last)));
            }
            return;
        }
        let (members, committed) = (&leader.members, &mut leader.committed);
        let nothing = IndexSet::default();
        let stored = |id| match leader.followers.iter().find(|peer| peer.id == id) {
            Some(peer) if peer.counts() => &peer.stored,
            None if counts_itself => &self.log.accepted.stored,
            _ => &nothing,
        };

        // A change of members commits only when a majority of the new ones holds all before it.
        let is_parallel = self.settings.ordering == Ordering::Parallel && committed.contains(members.index);
        let has_large_holes = |id| {
            leader.followers.iter().any(|peer| peer.id == id && !peer.could_fill_holes(&self.log, links))
        };
        if !is_parallel {
            committed.extend(&IndexSet::through(members.majority(|id| stored(id).prefix())));
        } else if leader.followers.iter().any(|peer| !peer.could_fill_holes(&self.log, links)) {
            let counted = |id| {
                if has_large_holes(id) { IndexSet::through(stored(id).prefix()) } else { stored(id).clone() }
            };
            committed.extend_by_majority(members.seats().map(counted).each_ref());
        } else {
            let [first, second, old, new] = members.seats();
            committed.extend_by_majority([stored(first), stored(second), stored(old), stored(new)]);
        }
    }
}

impl Progress {
    fn next_to_send(&self, log: &Log, last: Index) -> Option<Index> {
        let next = || log.accepted.known.next_not_in(&self.stored, self.sent);
        (self.sent < last).then(next).flatten().filter(|&index| index <= last)
    }

    /// Sends an entry again if it has gone unacknowledged for more than `timeout` timeouts. Reading the whole backlog
    /// for a follower that has failed would hold up the leader's own writes.
    pub(super) fn resend_if_stuck(&mut self, timeout: u8) {
        let hole = self.stored.prefix().next();
        let waited = self.stuck.filter(|&(stuck, _)| stuck == hole).map_or(0, |(_, waited)| waited + 1);
        self.stuck = (hole <= self.sent).then_some((hole, waited));
        if self.stuck.is_some() && waited >= timeout {
            let probes = self.probe.map_or(0, |probe| probe.1);
            self.probe = (probes < MOST_PROBES).then_some((hole, probes + 1));
            self.sent_before_probe = self.probe.map_or(Index(0), |_| self.sent);
            // It may have lost the room that it reserved, for instance to its file system.
            (self.asked, self.reserved, self.sent, self.stuck) = (false, Index(0), Index(0), None);
        }
    }
}
