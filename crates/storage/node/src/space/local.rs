//! How a node divides its free space, and how much of it the leaders on other nodes may count on.
//!
//! Free space has five parts. Each kind of work stops where the next part begins:
//!
//! | Part | Used by |
//! |---|---|
//! | all but the following | clients' writes |
//! | the *reserve* | the same, once the operator releases it |
//! | half of the *headroom* | resync of a replica that is behind |
//! | the *standby room* | writes that were in flight when another node failed |
//! | the other half | short trims, and entries that a chunk cannot go on without. Its last half is kept for elections, new replicas and block repair |
//!
//! A leader gives a write a slot only if it has *credit*: room that a follower's node has set aside
//! for it. Each ping carries a [`CreditRequest`], and its answer a [`CreditGrant`] that replaces the last one. A node
//! with much room gives credit before it is asked, so a write normally waits for neither.
//! A store that has its standby room promises only blocks that its file has, since something else may fill its file system.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_consensus::{Demand, Room};
use parvol_types::limits::{
    HEADROOM_BYTES, HEADROOM_DIVISOR, MAX_REQUEST_BYTES, SECTOR_BYTES, STANDBY_DIVISOR,
    STANDING_CREDIT_BYTES, reserve_bytes, space_for_entry,
};
use parvol_types::{NodeId, Time};

use super::FAILOVER;
use super::standby::Lender;
use super::unused::UnusedPromises;
use crate::context::Store;
use crate::{CreditGrant, CreditRequest, StandbyGrant};

/// How long a node counts as full after it has refused something. Whatever it refused is tried
/// again sooner than this.
const FULL_FOR: Duration = Duration::from_secs(2);
/// All peers together are given this fraction of the room for writes before they ask.
const STANDING_CREDIT_DIVISOR: u64 = 4;

/// The spare room is shared among at least this many peers, since trims need some of it too.
const STANDBY_LEAST_SHARES: usize = 2;

/// What one peer may count on.
#[derive(Clone, Copy, Default)]
struct Promise {
    /// For entries that it has already made.
    reserved_bytes: u64,
    credit_bytes: u64,
    /// The part of that which the last grant named.
    granted_bytes: u64,
    made_at: Time,
}

impl Promise {
    fn bytes(self) -> u64 {
        self.reserved_bytes + self.credit_bytes
    }
}

/// This node's free space.
#[derive(Default)]
pub(crate) struct Space {
    pub lender: Lender,
    /// What it keeps for lending, if the store is large enough.
    standby_bytes: u64,
    /// Whether the file has that room allocated. It is then kept although the file system fills.
    is_standby_allocated: bool,
    is_reserve_released: bool,
    promises: BTreeMap<NodeId, Promise>,
    /// The sum of the promises.
    promised_bytes: u64,
    unused: UnusedPromises,
    full_until: Time,
    /// Whether a write has just had to wait for credit, for the file to grow, or for its turn at a loan.
    pub has_deferred_write: bool,
    /// Until then a peer's credit follows what it uses, because unused credit has kept something waiting.
    contended_until: Time,
}

impl Space {
    pub fn new(standby_bytes: u64) -> Self {
        Self { standby_bytes, ..Self::default() }
    }

    fn standby_of(&self, capacity_bytes: u64) -> u64 {
        let is_kept = self.is_standby_allocated || capacity_bytes / STANDBY_DIVISOR >= self.standby_bytes;
        if is_kept { self.standby_bytes } else { 0 }
    }

    /// Has the file grow ahead of the promises and the standby room. One that starts smaller than that room is meant to
    /// stay thin, and has it only once its ordinary margin is that large.
    pub fn allocate(&mut self, store: &mut Store) {
        self.is_standby_allocated |=
            store.initial_bytes() >= self.standby_bytes && self.standby_of(store.attainable_bytes()) > 0;
        if self.has_standby_room(store) {
            store.keep_allocated(self.standby_bytes + self.promised_bytes);
        }
    }

    /// Whether the operator lets writes use the reserve.
    pub fn set_reserve_released(&mut self, is_released: bool) {
        self.is_reserve_released = is_released;
    }

    /// How much of the reserve is kept from writes.
    pub fn reserve_bytes(&self, store: &Store) -> u64 {
        if self.is_reserve_released { 0 } else { reserve_bytes(store.capacity_bytes()) }
    }

    /// The room that is kept from writes.
    pub fn write_floor_bytes(&self, store: &Store) -> u64 {
        self.write_floor_of(store.capacity_bytes())
    }

    fn write_floor_of(&self, capacity_bytes: u64) -> u64 {
        let reserve_bytes = if self.is_reserve_released { 0 } else { reserve_bytes(capacity_bytes) };
        reserve_bytes + headroom_of(capacity_bytes) + self.standby_of(capacity_bytes)
    }

    /// The room for writes, whether or not it is promised.
    pub fn writable_bytes(&self, store: &Store) -> u64 {
        store.room_bytes().saturating_sub(self.write_floor_bytes(store))
    }

    /// What that would be if the capacity were only as much as the file system has room for.
    pub fn expected_writable_bytes(&self, store: &Store) -> u64 {
        expected_room_bytes(store).saturating_sub(self.write_floor_of(store.attainable_bytes()))
    }

    /// The room for writes that the file has or is likely to get. Only its file system's refusal makes the node full.
    fn likely_writable_bytes(&self, store: &Store) -> u64 {
        self.writable_bytes(store).min(self.expected_writable_bytes(store))
    }

    /// The size of the file that promises rest on, and its room. A file too small or thin to have the standby room could
    /// not stand in anyway if its file system filled, so it counts on growing.
    fn backing_bytes(&self, store: &Store) -> (u64, u64) {
        if self.has_standby_room(store) {
            (store.allocated_bytes(), store.allocated_room_bytes())
        } else {
            (store.attainable_bytes(), expected_room_bytes(store))
        }
    }

    /// Whether the file holds the standby room.
    pub fn has_standby_room(&self, store: &Store) -> bool {
        self.standby_of(store.allocated_bytes()) > 0
    }

    fn promisable_bytes(&self, store: &Store) -> u64 {
        let (size_bytes, room_bytes) = self.backing_bytes(store);
        room_bytes.saturating_sub(self.write_floor_of(size_bytes)).min(self.likely_writable_bytes(store))
    }

    /// Whether the file has the blocks for a write, beside those that back promises. If not, it tries to grow.
    fn has_blocks_for(&self, store: &Store, bytes: u64) -> bool {
        let kept_bytes = self.promised_bytes + self.write_floor_of(store.allocated_bytes());
        store.has_room(bytes + if self.has_standby_room(store) { kept_bytes } else { 0 })
    }

    /// Whether writes or resyncs are being refused.
    pub fn is_full(&self, store: &Store, now: Time) -> bool {
        self.has_lately_refused(now) || self.writable_bytes(store) < space_for_entry(SECTOR_BYTES)
    }

    /// Whether an entry that a peer has reserved room for may yet find none, or only headroom.
    pub fn is_overcommitted(&self, store: &Store) -> bool {
        self.promised_bytes >= self.likely_writable_bytes(store)
    }

    pub fn has_lately_refused(&self, now: Time) -> bool {
        now < self.full_until
    }

    /// Whether credit is being recalled.
    pub fn is_contended(&self, now: Time) -> bool {
        now < self.contended_until
    }

    /// Whether a leader on this node has room for an entry.
    pub fn room(&mut self, store: &Store, demand: Demand, now: Time) -> Room {
        let (free_bytes, promised_bytes) = match demand {
            Demand::Write(_) => (self.writable_bytes(store), self.promised_bytes),
            Demand::Headroom(_) => (spare_bytes(store), 0),
        };
        if demand.bytes() > free_bytes {
            self.refuse(store, demand.bytes(), now);
            Room::No
        } else if demand.bytes() + promised_bytes > free_bytes {
            self.contended_until = now + FULL_FOR;
            Room::Pending
        } else {
            let has_blocks = match demand {
                Demand::Write(bytes) => self.has_blocks_for(store, bytes),
                Demand::Headroom(bytes) => store.has_room(bytes),
            };
            if has_blocks { Room::Yes } else { Room::Pending }
        }
    }

    /// Whether part of a resync fits. One that frees as much as it takes, or that a group waits for,
    /// may use the spare room.
    pub fn has_room_for_resync(&mut self, store: &Store, bytes: u64, may_use_spare: bool, now: Time) -> bool {
        let kept_bytes = headroom_bytes(store) / 2 + self.standby_of(store.capacity_bytes());
        let floor_bytes = self.reserve_bytes(store) + kept_bytes + self.promised_bytes;
        let free_bytes =
            if may_use_spare { spare_bytes(store) } else { store.room_bytes().saturating_sub(floor_bytes) };
        if bytes > free_bytes {
            self.refuse(store, bytes, now);
            self.contended_until = now + FULL_FOR;
        }
        bytes <= free_bytes
    }

    /// Answers the claim of one of `peers` nodes.
    pub fn grant(
        &mut self,
        store: &Store,
        to: NodeId,
        claim: CreditRequest,
        peers: usize,
        now: Time,
    ) -> CreditGrant {
        let claim = if self.unused.has_lapsed(to) { self.limited(store, claim) } else { claim };
        let before = self.promises.remove(&to).unwrap_or_default();
        self.promised_bytes -= before.bytes();
        let writable_bytes = self.writable_bytes(store);
        if claim.refused_bytes > writable_bytes {
            self.refuse(store, claim.refused_bytes, now);
        }
        let reserved_bytes = claim.reserved_bytes.min(store.room_bytes());
        let (likely_bytes, taken_bytes) =
            (self.likely_writable_bytes(store), self.promised_bytes + reserved_bytes);
        let unpromised_bytes = self.promisable_bytes(store).saturating_sub(taken_bytes);
        if claim.wanted_bytes > likely_bytes {
            self.ask_to_grow(store, claim.wanted_bytes);
        }
        // Short writes spend credit while the answer travels. With just enough for a long one, they would starve it.
        let is_roomy = self.has_standby_room(store)
            && STANDING_CREDIT_DIVISOR * claim.wanted_bytes.min(likely_bytes) + taken_bytes <= likely_bytes;
        let ample_bytes = claim.wanted_bytes.saturating_mul(if is_roomy { 2 } else { 1 });
        if claim.wanted_bytes > likely_bytes.saturating_sub(taken_bytes) {
            self.contended_until = now + FULL_FOR;
        } else if ample_bytes > unpromised_bytes {
            // The file grows, and the peer asks again.
            self.has_blocks_for(store, reserved_bytes + ample_bytes);
        }
        let wanted_bytes =
            if claim.wanted_bytes <= unpromised_bytes { ample_bytes.min(unpromised_bytes) } else { 0 };
        let spent_bytes = before.granted_bytes.saturating_sub(claim.credit_bytes);
        let unasked_bytes = self.standing_credit_bytes(store, peers, spent_bytes, now);
        let credit_bytes = unasked_bytes.min(unpromised_bytes).max(wanted_bytes);
        assert!(credit_bytes <= unpromised_bytes, "no room is promised twice");
        // Until the answer arrives, the peer may spend the credit that it had.
        let kept_bytes = claim.credit_bytes.min(before.credit_bytes);
        let promise = Promise {
            reserved_bytes,
            credit_bytes: credit_bytes.max(kept_bytes),
            granted_bytes: credit_bytes,
            made_at: now,
        };
        self.promised_bytes += promise.bytes();
        self.promises.insert(to, promise);
        let (size_bytes, room_bytes) = self.backing_bytes(store);
        let unshared_bytes = self.promised_bytes + self.standby_of(size_bytes) + headroom_of(size_bytes) / 4;
        // Short writes must not all queue for the loan when the standby room is not whole.
        let least_bytes =
            spare_bytes(store).min(headroom_of(size_bytes) / 8).min(self.standby_of(size_bytes));
        let shared_bytes = room_bytes.saturating_sub(unshared_bytes).max(least_bytes);
        CreditGrant {
            credit_bytes,
            writable_bytes,
            spare_bytes: spare_bytes(store),
            standby_bytes: shared_bytes / peers.max(STANDBY_LEAST_SHARES) as u64,
            headroom_bytes: spare_bytes(store).min(headroom_of(store.attainable_bytes()) / 2),
            is_full: self.is_full(store, now),
        }
    }

    /// The most that a peer may hold for long without using it.
    fn unused_limit_bytes(&self, store: &Store) -> u64 {
        self.promisable_bytes(store) / 2
    }

    /// What is believed of a peer whose promise has lapsed. It can still get the room for any one write.
    fn limited(&self, store: &Store, claim: CreditRequest) -> CreditRequest {
        let limit_bytes = self.unused_limit_bytes(store);
        let reserved_bytes = claim.reserved_bytes.min(limit_bytes / 2);
        let credit_limit_bytes = (limit_bytes / 4).max(space_for_entry(MAX_REQUEST_BYTES));
        CreditRequest {
            reserved_bytes,
            credit_bytes: claim.credit_bytes.min(credit_limit_bytes),
            wanted_bytes: claim.wanted_bytes.min(credit_limit_bytes),
            ..claim
        }
    }

    /// An entry from a peer is about to be stored.
    pub fn note_entry(&mut self, from: NodeId, payload_bytes: u64) {
        self.unused.note_entry(from, space_for_entry(payload_bytes));
    }

    /// Answers what a peer has asked of the standby room with its present ping.
    pub fn lend(&mut self, store: &Store, to: NodeId, now: Time) -> StandbyGrant {
        let kept_bytes = self.standby_of(store.capacity_bytes()).min(spare_bytes(store));
        let lent_bytes = self.lender.lend(to, now).map_or(0, |bytes| bytes.max(kept_bytes));
        // Debts that have fallen due are on their way, in room that was reserved beyond the room for writes.
        let due_bytes = self.promised_bytes.saturating_sub(self.writable_bytes(store));
        StandbyGrant { lent_bytes: lent_bytes.min(spare_bytes(store).saturating_sub(due_bytes)), kept_bytes }
    }

    /// Ends the promises to peers that have been down for a while, and large ones that have just been unused for as long.
    /// Such a peer claims again what it still needs.
    pub fn end_idle_promises(&mut self, store: &Store, is_down: impl Fn(NodeId) -> bool, now: Time) {
        let limit_bytes = self.unused_limit_bytes(store);
        let holders = self.promises.iter().filter(|(_, promise)| promise.bytes() > limit_bytes);
        for peer in self.unused.review(holders.map(|(&peer, _)| peer), limit_bytes, now) {
            self.promises.remove(&peer);
        }
        self.promises.retain(|&peer, promise| !is_down(peer) || now < promise.made_at + FAILOVER);
        self.promised_bytes = self.promises.values().map(|promise| promise.bytes()).sum();
    }

    /// The peers that have far more credit than they would be given now if they had spent none.
    pub fn overpromised(&self, store: &Store, peers: usize, now: Time) -> Vec<NodeId> {
        let most_bytes = 2 * self.standing_credit_bytes(store, peers, 0, now);
        let excessive = self.promises.iter().filter(|(_, promise)| promise.credit_bytes > most_bytes);
        excessive.map(|(&peer, _)| peer).collect()
    }

    /// The credit that a peer gets without asking, if it has spent this much of its last grant. A request is for one write, so
    /// a busy peer that got no more would wait a round trip for each.
    fn standing_credit_bytes(&self, store: &Store, peers: usize, spent_bytes: u64, now: Time) -> u64 {
        let most_bytes = if self.is_contended(now) { 2 * spent_bytes } else { u64::MAX };
        (self.promisable_bytes(store) / STANDING_CREDIT_DIVISOR / peers.max(1) as u64)
            .min(STANDING_CREDIT_BYTES.min(most_bytes))
    }

    fn refuse(&mut self, store: &Store, bytes: u64, now: Time) {
        self.full_until = now + FULL_FOR;
        self.ask_to_grow(store, bytes);
    }

    fn ask_to_grow(&self, store: &Store, bytes: u64) {
        // A refused request makes the store try to grow, in case its file system has room again.
        store.has_room(bytes.saturating_add(self.write_floor_bytes(store)).min(store.capacity_bytes()));
    }

    pub fn check_invariants(&self) {
        let promised_bytes: u64 = self.promises.values().map(|promise| promise.bytes()).sum();
        assert_eq!(self.promised_bytes, promised_bytes, "the sum of the promises");
    }
}

/// Whether the journal's reserve for one more replica fits. An election may be waiting for that replica.
pub(crate) fn has_room_for_replica(store: &Store) -> bool {
    let bytes = store.room_bytes_per_chunk();
    store.has_room(bytes) && store.room_bytes() > bytes + headroom_bytes(store) / 8
}

/// The store's room, less what its file system did not have a moment ago.
fn expected_room_bytes(store: &Store) -> u64 {
    store.room_bytes().saturating_sub(store.capacity_bytes() - store.attainable_bytes())
}

fn headroom_bytes(store: &Store) -> u64 {
    headroom_of(store.capacity_bytes())
}

fn headroom_of(capacity_bytes: u64) -> u64 {
    (capacity_bytes / HEADROOM_DIVISOR).min(HEADROOM_BYTES)
}

/// The room for a [`Demand::Headroom`]. It is not set aside for anyone, so leaders that use it at the
/// same moment can overdraw it. The last quarter of the headroom absorbs that.
pub(crate) fn spare_bytes(store: &Store) -> u64 {
    store.room_bytes().saturating_sub(headroom_bytes(store) / 4)
}
