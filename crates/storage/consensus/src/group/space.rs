//! Disk space: a write gets a slot only when a majority has reserved room for it.
//!
//! Fences, seals and changes of members wait for every earlier slot. An entry that no majority could
//! store would therefore block all of them, and with them every means of freeing space.
//!
//! Each follower has room reserved for a *prefix* of the log, and is sent nothing beyond that prefix.
//! So two full followers never take turns and leave each other with holes that neither can fill.
//! None of this affects safety: a reservation that is not honoured is a lost message.

use parvol_types::limits::MAX_COUNTER;
use parvol_types::request::RequestError;
use parvol_types::{Index, NodeId, ReplicaId};

use super::leadership::{Leader, Progress};
use super::{Group, Role};
use crate::log::Log;
use crate::{Body, Demand, Links, Message, Room, Stage};

/// A follower that could be made log-only is caught up from its headroom only if that takes less
/// than this fraction of it. What it stores there stays, and the next failure needs the rest.
const CATCH_UP_DIVISOR: u64 = 8;

/// A full follower is waited for this many times as long while no majority has room either. Going on without it
/// would gain nothing then, but in the end only a resync brings it the trims that follow what it lacks.
const SHORTAGE_PATIENCE: u8 = 8;

impl Progress {
    /// Whether it will come to hold the whole log, and then count.
    pub(super) fn can_finish(&self, log: &Log, links: &impl Links) -> bool {
        self.is_within_log(log.base, links)
            && !self.untrusted
            && log.accepted.known.next_not_in(&self.stored, self.reserved).is_none()
    }

    /// Whether its holes fit its node's headroom. If not, its acks beyond them do not count. It might lose
    /// the room that it has reserved, and two full followers could each hold writes that the other lacks.
    pub(super) fn could_fill_holes(&self, log: &Log, links: &impl Links) -> bool {
        let last = self.stored.last();
        if last == self.stored.prefix() {
            return true;
        }
        let headroom_bytes = links.headroom_bytes(self.id.node);
        let holes = || self.lacks(log, Index(0), MAX_COUNTER).take_while(|&(index, _)| index < last);
        log.payload_bytes() <= headroom_bytes
            || holes().filter_map(|(_, demand)| demand).map(Demand::bytes).sum::<u64>() <= headroom_bytes
    }

    /// Whether it may have no room for what the others have stored.
    pub(super) fn is_short_of_room(&self) -> bool {
        self.is_full || self.resyncing || self.log_only_after.is_some()
    }

    /// Whether its node has refused it room for so long that the group goes on without it.
    pub(super) fn has_stayed_full(&self, timeout: u8) -> bool {
        self.is_full && self.full_for > timeout.saturating_mul(SHORTAGE_PATIENCE)
    }

    /// Counts a timeout. Only a whole one without a refusal starts the count again, or a follower
    /// with room for a few entries would set the pace of the group for good.
    pub(super) fn count_full_timeout(&mut self, timeout: u8, was_majority_short: bool) {
        let was_full = std::mem::take(&mut self.was_full) || self.is_full;
        let step = if was_majority_short { 1 } else { SHORTAGE_PATIENCE };
        let limit = timeout.saturating_mul(SHORTAGE_PATIENCE).saturating_add(1);
        self.full_for = if was_full { self.full_for.saturating_add(step).min(limit) } else { 0 };
    }

    /// Whether a new entry with this demand could commit with its help, if its node has the room.
    fn could_store(&self, demand: Demand, log: &Log, links: &impl Links) -> bool {
        let follows = self.counts() && self.can_finish(log, links);
        match demand {
            Demand::Write(_) => follows && !self.is_short_of_room(),
            // A copy that has no room to finish is cut short once an entry waits for it.
            Demand::Headroom(_) => follows || self.resyncing && !self.untrusted && links.is_up(self.id.node),
        }
    }

    /// The entries that it lacks after a slot and within its window, and the room that each needs.
    pub(super) fn lacks<'a>(
        &'a self,
        log: &'a Log,
        after: Index,
        window: u64,
    ) -> impl Iterator<Item = (Index, Option<Demand>)> + 'a {
        let next = |&after: &Index| log.accepted.known.next_not_in(&self.stored, after);
        std::iter::successors(next(&after), next)
            .take_while(move |&index| self.stored.reaches(index, window))
            .map(|index| (index, log.at(index).and_then(|entry| entry.action.demand())))
    }

    /// The last entry through a slot that it lacks and has no room reserved for, and the room for all of those.
    fn unreserved(&self, log: &Log, through: Index, window: u64) -> (Index, u64) {
        let add = |(_, bytes), (index, demand): (Index, Option<Demand>)| {
            (index, bytes + demand.map_or(0, Demand::bytes))
        };
        self.lacks(log, self.reserved, window)
            .take_while(|&(index, _)| index <= through)
            .fold((self.reserved, 0), add)
    }

    /// Keeps the room of the unacknowledged entries through a slot that it has been sent. Call this before those
    /// entries are released, or their reservation is given up.
    pub(super) fn keep_room_for_sent(&mut self, log: &Log, through: Index) {
        let through = through.min(self.sent).min(self.reserved);
        let after = log.base.max(self.stored.prefix());
        let held = log.after(after).take_while(|entry| entry.id.index <= through);
        let lacking = held.filter(|entry| !self.stored.contains(entry.id.index));
        let sent =
            lacking.filter_map(|entry| Some((entry.id.index, entry.action.demand()?.bytes()))).collect();
        self.in_transit.extend(sent);
    }

    /// Reserves room for what it lacks, in slot order, as far as its node allows.
    fn reserve(&mut self, log: &Log, window: u64, links: &mut impl Links) -> Room {
        let (node, mut reserved) = (self.id.node, self.reserved);
        // Until it has joined it can apply and release nothing, so a part would only take up room.
        if self.stage != Stage::Joined && reserved == Index(0) {
            let bytes = self.unreserved(log, Index(MAX_COUNTER), MAX_COUNTER).1;
            let room = if bytes == 0 { Room::Yes } else { links.room(node, Demand::Write(bytes)) };
            if room != Room::Yes {
                return room;
            }
        }
        let mut room = Room::Yes;
        for (index, demand) in self.lacks(log, reserved, window) {
            room = match demand {
                // It has only to keep up with the log when the group depends on it.
                _ if self.log_only_after.is_some() => Room::No,
                Some(demand) => take_room(links, node, demand),
                None => Room::Yes,
            };
            if room != Room::Yes {
                break;
            }
            reserved = index;
        }
        self.reserved = reserved;
        room
    }

    /// Reserves its node's headroom for all that it lacks through a slot, if there is `times` as much,
    /// or else for none of it: a part would use up the headroom and unblock nothing.
    fn reserve_headroom(
        &mut self,
        log: &Log,
        through: Index,
        window: u64,
        times: u64,
        links: &mut impl Links,
    ) -> Room {
        // Short trims that wait to commit go without. They were admitted against headroom that others
        // have used since, the window bounds them, and a fence may be waiting behind them.
        let waiting = self.lacks(log, self.reserved.max(log.applied.prefix()), window);
        let waiting = waiting.take_while(|&(index, _)| index <= through);
        let trims = waiting.filter_map(|(_, demand)| demand.filter(|it| matches!(it, Demand::Headroom(_))));
        let (last, all_bytes) = self.unreserved(log, through, window);
        let bytes = all_bytes - trims.map(Demand::bytes).sum::<u64>();
        let room = if bytes == 0 { Room::Yes } else { links.room(self.id.node, Demand::Headroom(bytes)) };
        if room == Room::Yes && bytes > 0 && times > 1 && !links.has_spare_room(self.id.node, times * bytes) {
            // One that only waits for credit has room for these entries outside its headroom.
            return if self.is_short_of_room() { Room::No } else { Room::Pending };
        }
        if room == Room::Yes {
            // Those trims do use up what is left, or any number more would be admitted against the same room.
            links.take_room(self.id.node, Demand::Headroom(all_bytes));
            self.reserved = last;
        }
        room
    }
}

fn take_room(links: &mut impl Links, node: NodeId, demand: Demand) -> Room {
    let room = links.room(node, demand);
    if room == Room::Yes {
        links.take_room(node, demand);
    }
    room
}

impl Leader {
    /// Whether a majority holds the whole log, or has room reserved for the rest of it. `is_untrusted`
    /// is about the leader itself.
    pub(super) fn can_finish(&self, is_untrusted: bool, log: &Log, links: &impl Links) -> bool {
        self.members
            .majority(|id| self.progress(id).map_or(!is_untrusted, |peer| peer.can_finish(log, links)))
    }
}

impl Group {
    /// Refuses a new entry unless this replica and a majority have room for it and for all before it.
    /// A leader that is the only one without room hands over.
    pub(super) fn check_room(&mut self, demand: Demand, links: &mut impl Links) -> Result<(), RequestError> {
        let leader = self.serving_leader()?;
        let own = links.room(self.me.node, demand);
        if own == Room::Pending {
            // Two leaders must not each hold the room that the other waits for.
            return Err(RequestError::Busy);
        }
        let mut able = smallvec::SmallVec::<[ReplicaId; 4]>::new();
        let mut is_any_full = own == Room::No;
        for peer in leader.voters() {
            match peer.could_store(demand, &self.log, links).then(|| links.room(peer.id.node, demand)) {
                Some(Room::Yes) => able.push(peer.id),
                Some(room) => is_any_full |= room == Room::No,
                None => is_any_full |= peer.log_only_after.is_some() && !peer.resyncing,
            }
        }
        let is_majority = leader.members.majority(|id| id == self.me || able.contains(&id));
        if own == Room::Yes && planted!(self.settings, AdmitWithoutRoom) {
            return Ok(());
        }
        if own == Room::Yes && is_majority {
            let is_write = matches!(demand, Demand::Write(_));
            let mut unable = leader.voters().filter(|peer| !able.contains(&peer.id));
            let must_wait = is_write
                && unable.any(|peer| {
                    self.awaits_room_on(peer, links) || !self.could_stand_in(leader, peer, demand, links)
                });
            return if must_wait { Err(RequestError::Busy) } else { Ok(()) };
        }
        // A successor may reach a voter that this leader cannot.
        let may_store = |id: ReplicaId| able.contains(&id) || id != self.me && !links.is_up(id.node);
        if own == Room::No && leader.members.majority(may_store) {
            self.transfer_to_any(&able);
        }
        if let Role::Leader(leader) = &mut self.role {
            leader.was_short = true;
        }
        Err(if is_any_full { RequestError::Full } else { RequestError::Busy })
    }

    /// Whether writes still wait for a follower that has just become full. Room often comes back as soon as it has
    /// released its log.
    fn awaits_room_on(&self, peer: &Progress, links: &impl Links) -> bool {
        peer.is_full
            && peer.heard
            && links.is_up(peer.id.node)
            && !(peer.resyncing
                || peer.log_only_after.is_some()
                || peer.has_stayed_full(self.settings.timeout))
    }

    /// Whether a voter has no room yet for some entry, and is still expected to get it from the log.
    pub(super) fn is_waiting_for_room_of_a_voter(&self) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        leader.voters().any(|peer| {
            peer.heard
                && peer.stored.prefix() >= self.log.base
                && !(peer.resyncing || peer.has_stayed_full(self.settings.timeout))
                && peer.unreserved(&self.log, leader.last, self.settings.window).1 > 0
        })
    }

    /// Extends each follower's reservation, and notes which followers are full.
    pub(super) fn reserve_room(&mut self, links: &mut impl Links) {
        let Role::Leader(leader) = &mut self.role else { return };
        let (log, window) = (&self.log, self.settings.window);
        let mut is_any_short = false;
        for peer in &mut leader.followers {
            let reserved = peer.reserved;
            let takes_log = reserved < leader.last && peer.is_within_log(log.base, links) && !peer.resyncing;
            let room = if takes_log { peer.reserve(log, window, links) } else { Room::Yes };
            if leader.was_short && peer.reserved > reserved {
                // The others are as slow to make room, so going on without it would gain nothing.
                peer.full_for = 0;
            }
            // Credit that comes too slowly would cost it a copy just as surely.
            let is_starved = || peer.unreserved(log, leader.last, window).1 > self.settings.retain_bytes / 4;
            let is_full = room == Room::No || room == Room::Pending && is_starved();
            // Writes now wait, so no entry will tell it what it may apply and release.
            peer.asked &= !is_full || peer.is_full || peer.stage != Stage::Joined;
            (peer.is_full, peer.was_full) = (is_full, peer.was_full || is_full);
            is_any_short |= room != Room::Yes || peer.resyncing;
        }
        if !is_any_short {
            return;
        }
        // The majority that had room has failed, or it was another leader's.
        for at in 0..leader.followers.len() {
            let Role::Leader(leader) = &self.role else { return };
            let peer = &leader.followers[at];
            if leader.members.has_voter(peer.id)
                && peer.is_within_log(log.base, links)
                && !leader.can_finish(self.untrusted, log, links)
            {
                let lacks_applied = peer.stored.prefix() < log.applied.prefix();
                let may_cut =
                    lacks_applied && self.log_only_after.is_none() && self.may_skip_blocks(leader, peer);
                let Role::Leader(leader) = &mut self.role else { return };
                let peer = &mut leader.followers[at];
                // The group cannot go on without it, so there is no point in waiting to copy.
                peer.full_for = u8::MAX;
                let room = match (may_cut, peer.log_only_after) {
                    (true, None) => peer.reserve_headroom(log, leader.last, window, CATCH_UP_DIVISOR, links),
                    // It would have no use for the writes that it lacks.
                    (true, Some(_)) if peer.stored.prefix() < self.chunk_state.last_write => Room::No,
                    _ => peer.reserve_headroom(log, leader.last, window, 1, links),
                };
                peer.is_full = room == Room::No;
                if peer.is_full && lacks_applied && !may_cut {
                    // With every applied entry it can be elected, and drop the rest if nobody else has them.
                    peer.reserve_headroom(log, log.applied.prefix(), window, 1, links);
                }
            }
        }
    }

    /// Whether the log ends in entries that no majority has room for, and that the other voters
    /// would drop if they elected a leader among themselves.
    pub(super) fn holds_unstorable_entries(&self, links: &impl Links) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        let may_vote = |peer: &Progress| peer.heard && !peer.untrusted && links.is_up(peer.id.node);
        leader.voters().any(|peer| peer.is_full && peer.stored.prefix() >= self.log.applied.prefix())
            && !leader.can_finish(self.untrusted, &self.log, links)
            && leader.members.majority(|id| leader.progress(id).is_some_and(may_vote))
            && !planted!(self.settings, AdmitWithoutRoom)
    }

    /// Whether a voter with room will store those entries as soon as its resync has ended.
    pub(super) fn is_resyncing_a_voter_with_room(&self, links: &impl Links) -> bool {
        let Role::Leader(leader) = &self.role else { return false };
        leader.voters().any(|peer| {
            let is_resyncing = peer.resyncing && peer.stored.prefix() < self.log.base;
            is_resyncing && !peer.untrusted && links.is_up(peer.id.node) && !links.is_full(peer.id.node)
        })
    }

    /// Whether a follower should drop a write that its leader has sent, because its room would not also fill
    /// the holes before it. `room_entries` is how many entries of that size it has room for: the sizes of the
    /// missing ones are not known here.
    ///
    /// A file system can take back room that was reserved. Two followers that then stored whichever entries
    /// happened to fit would each hold some that the other lacks, and neither could win a merge or join a seal.
    pub fn would_leave_holes(&self, message: &Message, room_entries: u64) -> bool {
        let (Body::Append(entry, _) | Body::AppendPledged(entry, ..)) = &message.body else { return false };
        let known = &self.log.offered.as_deref().unwrap_or(&self.log.accepted).known;
        let (prefix, index) = (known.prefix().0, entry.id.index);
        // The next entry of the prefix may use the last of the room.
        let room_entries = room_entries.max(1);
        let missing = || (prefix + 1..=index.0).filter(|&slot| !known.contains(Index(slot))).count() as u64;
        entry.payload_bytes() > 0
            && index.0.saturating_sub(prefix) > room_entries
            && known.reaches(index, self.settings.window)
            && !known.contains(index)
            && missing() > room_entries
    }

    /// False if all its [reservations](Self::reservations) are zero, which is quicker to tell.
    pub fn may_have_reservations(&self) -> bool {
        let has_any = |peer: &Progress| peer.stored.prefix() < peer.reserved || !peer.in_transit.is_empty();
        matches!(&self.role, Role::Leader(leader) if leader.followers.iter().any(has_any))
    }

    /// For each follower's node, the room that is reserved for entries that it has yet to acknowledge.
    pub fn reservations(&self) -> impl Iterator<Item = (NodeId, u64)> {
        let followers = if let Role::Leader(leader) = &self.role { &leader.followers[..] } else { &[] };
        followers.iter().map(|peer| {
            let lacking = peer.lacks(&self.log, Index(0), self.settings.window);
            let reserved = lacking.take_while(|&(index, _)| index <= peer.reserved);
            let bytes: u64 = reserved.filter_map(|(_, demand)| demand).map(Demand::bytes).sum();
            (peer.id.node, bytes + peer.in_transit.bytes())
        })
    }
}
