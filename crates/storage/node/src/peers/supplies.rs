//! Whether the entries that follow a peer's votes are still arriving. A candidate puts its timeout off while they are.
//!
//! Those of all chunks share a few connections, so the record is kept for each connection.

use std::collections::BTreeMap;

use parvol_io::Conn;
use parvol_types::limits::MIB;
use parvol_types::timing::{OVERDUE, STUCK};
use parvol_types::{NodeId, Time};

struct Supply {
    from: NodeId,
    /// Other traffic on the connection must not put an election off for ever.
    next_entry_by: Time,
    /// A connection may be reset without this end hearing of it.
    next_bytes_by: Time,
}

#[derive(Default)]
pub(crate) struct Supplies(BTreeMap<Conn, Supply>);

impl Supplies {
    /// Such an entry has arrived. The next may be as long, and the link slow.
    pub fn on_entry(&mut self, conn: Conn, from: NodeId, payload_bytes: u64, now: Time) {
        let next_entry_by = now + STUCK + OVERDUE * (payload_bytes / MIB) as u32;
        let next_entry_by = self.0.get(&conn).map_or(next_entry_by, |it| it.next_entry_by.max(next_entry_by));
        self.0.insert(conn, Supply { from, next_entry_by, next_bytes_by: now + STUCK });
    }

    /// Some part of any frame has arrived.
    pub fn on_bytes(&mut self, conn: Conn, now: Time) {
        if let Some(supply) = self.0.get_mut(&conn) {
            supply.next_bytes_by = now + STUCK;
        }
    }

    pub fn on_closed(&mut self, conn: Conn) {
        self.0.remove(&conn);
    }

    pub fn are_arriving(&self, from: NodeId, now: Time) -> bool {
        self.0.values().any(|it| it.from == from && now < it.next_entry_by.min(it.next_bytes_by))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Bug 1274.
    #[test]
    fn a_long_entry_is_awaited_only_while_its_bytes_arrive() {
        let (conn, node, at) = (Conn(1), NodeId(1), |seconds| Time::default() + OVERDUE * seconds);
        let mut supplies = Supplies::default();
        supplies.on_entry(conn, node, 32 * MIB, at(0));
        supplies.on_bytes(conn, at(2));
        supplies.on_bytes(Conn(2), at(4));
        assert!(supplies.are_arriving(node, at(4)) && !supplies.are_arriving(node, at(5)));
        supplies.on_bytes(conn, at(34));
        assert!(supplies.are_arriving(node, at(34)) && !supplies.are_arriving(node, at(35)));
        supplies.on_closed(conn);
        assert!(!supplies.are_arriving(node, at(34)));
    }
}
