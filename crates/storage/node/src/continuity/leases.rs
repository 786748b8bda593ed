//! How long the connections that a peer has dialled stay open without a ping from it.
//!
//! Otherwise a peer that was cut off could be restored much later, and find them still working.

use std::collections::BTreeMap;
use std::time::Duration;

use parvol_io::Conn;
use parvol_types::{NodeId, Time};

struct Lease {
    expires: Time,
    /// The connection whose pings renew it. Those of the peer's next run must not.
    renewed_by: Option<Conn>,
}

pub(super) struct Leases {
    length: Duration,
    leases: BTreeMap<(NodeId, Conn), Lease>,
    /// No later than the first expiry.
    next_check: Option<Time>,
}

impl Leases {
    pub fn new(length: Duration) -> Self {
        Self { length, leases: BTreeMap::new(), next_check: None }
    }

    pub fn length(&self) -> Duration {
        self.length
    }

    pub fn begin(&mut self, node: NodeId, conn: Conn, now: Time) {
        self.leases.insert((node, conn), Lease { expires: now + self.length, renewed_by: None });
        self.next_check.get_or_insert(now + self.length);
    }

    pub fn renew(&mut self, node: NodeId, pinged_on: Conn, now: Time) {
        for (&(_, conn), lease) in self.leases.range_mut((node, Conn(0))..=(node, Conn(u64::MAX))) {
            if conn == pinged_on || lease.renewed_by.is_none_or(|it| it == pinged_on) {
                *lease = Lease { expires: now + self.length, renewed_by: Some(pinged_on) };
            }
        }
    }

    pub fn end(&mut self, node: NodeId, conn: Conn) {
        self.leases.remove(&(node, conn));
    }

    /// Makes them all expire now.
    pub fn end_all(&mut self) {
        self.leases.values_mut().for_each(|lease| lease.expires = Time::default());
        self.next_check = Some(Time::default());
    }

    pub fn take_expired(&mut self, now: Time) -> Vec<Conn> {
        let mut expired = Vec::new();
        if self.next_check.is_some_and(|due| due <= now) {
            self.leases.retain(|&(_, conn), lease| {
                expired.extend((lease.expires <= now).then_some(conn));
                lease.expires > now
            });
            self.next_check = self.leases.values().map(|lease| lease.expires).min();
        }
        expired
    }

    pub fn deadline(&self) -> Option<Time> {
        self.next_check
    }
}
