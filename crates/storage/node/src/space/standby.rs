//! Standby room: what a node keeps for writes that it would have to store only if another node failed.
//!
//! Each peer's leaders may run up debts of a fixed *share* of the node's spare room. A share can be smaller than one write,
//! so the node also keeps room for one write of the greatest length, and *lends* that to one peer at a time. The request
//! goes just before a ping and the answer just before its pong. Each replaces the last, so a loss leaves nothing to repair.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use parvol_types::limits::MAX_REQUEST_BYTES;
use parvol_types::timing::{HICCUP, OVERDUE, SILENCE};
use parvol_types::{ChunkId, NodeId, Time};

use super::FAILOVER;
use crate::{CreditGrant, StandbyGrant, StandbyRequest};

/// The side of the node that has the room.
#[derive(Default)]
pub(crate) struct Lender {
    /// The requests whose pings have yet to arrive.
    requests: BTreeMap<NodeId, StandbyRequest>,
    /// Who may still be using the room, and when it was last allowed to.
    borrower: Option<(NodeId, Time)>,
    waiting: WaitQueue<NodeId>,
}

impl Lender {
    pub fn on_request(&mut self, from: NodeId, request: StandbyRequest) {
        self.requests.insert(from, request);
    }

    /// Called for each ping. If that peer may use the room until its next one, returns how much it has asked for.
    pub fn lend(&mut self, to: NodeId, now: Time) -> Option<u64> {
        let StandbyRequest { wanted_bytes, is_in_use } = self.requests.remove(&to).unwrap_or_default();
        self.borrower.take_if(|(peer, since)| *peer == to && !is_in_use || now >= *since + FAILOVER);
        if wanted_bytes == 0 {
            self.waiting.leave(to);
            return None;
        }
        let is_first = self.waiting.join(to, SILENCE, now).next().is_none();
        if !is_first || self.borrower.is_some_and(|(peer, _)| peer != to) {
            return None;
        }
        self.waiting.leave(to);
        self.borrower = Some((to, now));
        Some(wanted_bytes)
    }
}

/// The side of the leaders, for one peer. It outlasts the connection, since a full node is still full when it returns.
#[derive(Default)]
pub(crate) struct Borrower {
    /// Absent until the peer has answered.
    share_bytes: Option<u64>,
    /// The room for writes that the peer had then.
    writable_bytes: u64,
    grant: StandbyGrant,
    /// The grant whose pong has yet to arrive.
    next_grant: StandbyGrant,
    /// The longest write that has exceeded the share since the last ping.
    wanted_bytes: u64,
    /// The most spare room that the peer has lately had, and until when that is remembered.
    recent_spare: (u64, Time),
    /// What went with the last ping.
    sent: StandbyRequest,
    /// The chunk and length of each write that waits, so that short ones do not starve a long one.
    waiting: WaitQueue<(ChunkId, u64)>,
}

impl Borrower {
    pub fn fits_share(&self, debt_bytes: u64) -> bool {
        self.share_bytes.is_none_or(|share_bytes| debt_bytes <= share_bytes)
    }

    /// Whether a peer that is down had room for this much, allocated or not. Its file cannot grow while it is away,
    /// and a young one's share would hold up the writes for all that time.
    pub fn had_room_for(&self, debt_bytes: u64) -> bool {
        debt_bytes <= self.writable_bytes / 2
    }

    /// Whether a write fits the share and the loan, beside the debts of all chunks. Either way the next ping asks for the loan.
    pub fn borrow(&mut self, chunk: ChunkId, debt_bytes: u64, write_bytes: u64, now: Time) -> bool {
        self.wanted_bytes = self.wanted_bytes.max(write_bytes);
        self.take_turn(chunk, debt_bytes, write_bytes, self.grant.lent_bytes, now)
    }

    /// The same for a peer that is down. Other nodes may count on the same room, but each for one long write at most.
    pub fn borrow_unasked(&mut self, chunk: ChunkId, debt_bytes: u64, write_bytes: u64, now: Time) -> bool {
        self.take_turn(chunk, debt_bytes, write_bytes, self.grant.kept_bytes, now)
    }

    fn take_turn(
        &mut self,
        chunk: ChunkId,
        debt_bytes: u64,
        write_bytes: u64,
        lent_bytes: u64,
        now: Time,
    ) -> bool {
        let write = (chunk, write_bytes);
        // A write that has waited a while is refused. A long one keeps its place until its gateway has sent it again.
        let timeout = if write_bytes > MAX_REQUEST_BYTES / 4 { OVERDUE } else { HICCUP };
        let ahead_bytes: u64 = self.waiting.join(write, timeout, now).map(|(_, bytes)| bytes).sum();
        let fits = self.fits_share((debt_bytes + ahead_bytes + write_bytes).saturating_sub(lent_bytes));
        if fits {
            self.waiting.leave(write);
        }
        fits
    }

    /// Whether the peer has the spare room for a write, or had it a moment ago. Room that has just gone was probably used
    /// for a failure that some groups have yet to notice, and their writes would then stay undecided.
    pub fn could_lend(&mut self, spare_bytes: u64, write_bytes: u64, now: Time) -> bool {
        if spare_bytes >= self.recent_spare.0 || now >= self.recent_spare.1 {
            self.recent_spare = (spare_bytes, now + OVERDUE);
        }
        write_bytes <= self.recent_spare.0
    }

    /// Makes the request for a ping, unless there is nothing to say.
    pub fn request(&mut self, debt_bytes: u64) -> Option<StandbyRequest> {
        let wanted_bytes = std::mem::take(&mut self.wanted_bytes);
        if wanted_bytes == 0 {
            self.grant.lent_bytes = 0;
        }
        let is_in_use = self.grant.lent_bytes > 0 || self.sent.is_in_use && !self.fits_share(debt_bytes);
        (self.sent, self.next_grant) = (StandbyRequest { wanted_bytes, is_in_use }, StandbyGrant::default());
        self.is_unsettled().then_some(self.sent)
    }

    pub fn on_grant(&mut self, grant: StandbyGrant) {
        self.next_grant = grant;
    }

    pub fn on_pong(&mut self, credit: CreditGrant) {
        self.writable_bytes = credit.writable_bytes;
        (self.share_bytes, self.grant) = (Some(credit.standby_bytes), std::mem::take(&mut self.next_grant));
    }

    /// The part of the peer's spare room that is kept for lending.
    pub fn kept_bytes(&self) -> u64 {
        self.grant.kept_bytes
    }

    /// Whether the next ping should leave at once.
    pub fn is_urgent(&self) -> bool {
        self.wanted_bytes > 0 && self.sent.wanted_bytes == 0
    }

    /// Whether it should leave soon.
    pub fn is_unsettled(&self) -> bool {
        self.sent != StandbyRequest::default()
    }
}

/// First come, first served, among those that keep asking.
struct WaitQueue<K>(VecDeque<(K, Time)>);

impl<K> Default for WaitQueue<K> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<K: Copy + PartialEq> WaitQueue<K> {
    /// Gives `key` a place, or keeps the one that it has, for `timeout`. Returns those ahead of it.
    fn join(&mut self, key: K, timeout: Duration, now: Time) -> impl Iterator<Item = K> {
        match self.0.iter_mut().find(|(other, _)| *other == key) {
            Some((_, until)) => *until = now + timeout,
            None => self.0.push_back((key, now + timeout)),
        }
        self.0.retain(|&(_, until)| now < until);
        self.0.iter().map(|&(other, _)| other).take_while(move |&other| other != key)
    }

    fn leave(&mut self, key: K) {
        self.0.retain(|&(other, _)| other != key);
    }
}
