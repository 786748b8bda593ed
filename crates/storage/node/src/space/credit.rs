//! The room that one peer has set aside for the leaders on this node. `space` is the giving side.

use parvol_consensus::{Demand, Room};

use crate::{CreditGrant, CreditRequest};

#[derive(Default)]
pub(crate) struct Credit {
    /// The last grant, less what has been spent since its ping left.
    left: CreditGrant,
    /// Half of the last grant's credit. Below it, more is asked for.
    low_bytes: u64,
    /// What the next ping will say, but for the credit.
    next: CreditRequest,
    /// What the last ping said, and what has been spent since.
    sent: CreditRequest,
    spent_bytes: u64,
    /// Whether the last grant came after a refusal, and so is recent enough to confirm the next one.
    confirms_refusals: bool,
    /// Whether the last grant gave less than was asked for. Asking again at once would gain nothing.
    was_denied: bool,
}

impl Credit {
    /// Whether the peer has room. If that is not certain, the next ping asks for it.
    pub fn room(&mut self, demand: Demand) -> Room {
        let (granted_bytes, free_bytes) = match demand {
            Demand::Write(_) => (self.left.credit_bytes, self.left.writable_bytes),
            Demand::Headroom(_) => (self.left.spare_bytes, self.left.spare_bytes),
        };
        if demand.bytes() <= granted_bytes {
            Room::Yes
        } else if demand.bytes() <= free_bytes {
            self.next.wanted_bytes = self.next.wanted_bytes.max(demand.bytes());
            Room::Pending
        } else {
            self.next.refused_bytes = self.next.refused_bytes.max(demand.bytes());
            if self.confirms_refusals { Room::No } else { Room::Pending }
        }
    }

    /// Unlike [`room`](Self::room), this tells the peer nothing.
    pub fn spare_bytes(&self) -> u64 {
        self.left.spare_bytes
    }

    pub fn spend(&mut self, demand: Demand) {
        self.spent_bytes += demand.bytes();
        self.left = less(self.left, demand.bytes());
    }

    pub fn headroom_bytes(&self) -> u64 {
        self.left.headroom_bytes
    }

    pub fn is_peer_full(&self) -> bool {
        self.left.is_full
    }

    /// Makes the claim for a ping. `reserved_bytes` is for entries that the peer has yet to acknowledge.
    pub fn claim(&mut self, reserved_bytes: u64) -> CreditRequest {
        self.spent_bytes = 0;
        let credit_bytes = self.left.credit_bytes;
        self.sent = CreditRequest { reserved_bytes, credit_bytes, ..std::mem::take(&mut self.next) };
        self.sent
    }

    /// Takes the answer to the last claim.
    pub fn on_grant(&mut self, grant: CreditGrant) {
        self.left = less(grant, self.spent_bytes);
        self.low_bytes = grant.credit_bytes / 2;
        self.confirms_refusals = self.sent.refused_bytes > 0;
        self.was_denied =
            self.sent.wanted_bytes > grant.credit_bytes || self.sent.refused_bytes > grant.writable_bytes;
        // What was asked for while the ping was away is asked for again if this grant falls short.
        self.next = CreditRequest::default();
    }

    /// Whether the next ping should leave at once.
    pub fn is_urgent(&self) -> bool {
        !self.was_denied && (self.next != CreditRequest::default() || self.left.credit_bytes < self.low_bytes)
    }

    /// Whether the next ping should leave soon, because the peer was asked for room or holds some
    /// that is no longer needed.
    pub fn is_unsettled(&self) -> bool {
        let CreditRequest { reserved_bytes, credit_bytes, wanted_bytes, refused_bytes } = self.sent;
        wanted_bytes > 0
            || refused_bytes > 0
            || reserved_bytes > self.low_bytes
            || credit_bytes / 4 > self.low_bytes
    }
}

fn less(grant: CreditGrant, bytes: u64) -> CreditGrant {
    CreditGrant {
        credit_bytes: grant.credit_bytes.saturating_sub(bytes),
        writable_bytes: grant.writable_bytes.saturating_sub(bytes),
        spare_bytes: grant.spare_bytes.saturating_sub(bytes),
        ..grant
    }
}
