//! What a caller may say, given what it has proved (C14), and how many connections it may have (C15).

use std::collections::{BTreeMap, BTreeSet, BinaryHeap};

use parvol_io::Conn;
use parvol_types::access::{Principal, VolumeKey};
use parvol_types::limits::{CALLER_CONNECTIONS, READER_BUFFERED_BYTES, READER_CONNECTIONS};
use parvol_types::{Epoch, NodeId, VolumeId};
use parvol_wire::{Caller, Hello, RequestBody, SnapshotQuery};

/// Whether the caller is who it says.
pub(crate) fn may_greet(principal: Principal, hello: &Hello) -> bool {
    match (principal, hello.from) {
        (Principal::Unchecked, _) | (Principal::Admin, Caller::Client { .. }) => true,
        (Principal::Node(proved), Caller::Node { node, .. }) => proved == node,
        (Principal::Owner(proved, _), Caller::Client { volume })
        | (Principal::Reader(proved), Caller::Reader { volume }) => {
            proved == VolumeKey { cluster: hello.cluster, volume }
        }
        _ => false,
    }
}

/// Whether a client may ask this about its volume. A digest or a salvage gives away data and is not
/// fenced, so no owner gets one.
pub(crate) fn may_ask(principal: Principal, ask: &RequestBody) -> bool {
    match (principal, ask) {
        (Principal::Unchecked, _)
        | (
            Principal::Admin,
            RequestBody::Digest { .. } | RequestBody::Snapshot(_, SnapshotQuery::Digest(_)),
        )
        | (Principal::Admin, RequestBody::Salvage(_) | RequestBody::SalvageOf(..) | RequestBody::Check(_))
        | (Principal::Owner(..), RequestBody::Lead | RequestBody::Identify) => true,
        (Principal::Reader(_), ask) => ask.is_readers(),
        (Principal::Owner(_, granted), ask) => ask.epoch() == Some(granted),
        _ => false,
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    Peer(NodeId),
    Users(VolumeId),
    Readers(VolumeId),
    Admin(VolumeId),
}

impl Party {
    fn most_connections(self) -> usize {
        if let Self::Readers(_) = self { READER_CONNECTIONS } else { CALLER_CONNECTIONS }
    }
}

/// Each party's connections. One with too many loses its own oldest, and a volume's earlier owners
/// lose theirs first, so nobody can crowd out another. A volume's readers are many processes, each of which would dial
/// again and evict the next, so there the newcomer is refused.
#[derive(Default)]
pub(crate) struct Quotas {
    parties: BTreeMap<Party, BTreeSet<(Epoch, Conn)>>,
    places: BTreeMap<Conn, (Party, Epoch)>,
}

impl Quotas {
    /// Gives the connection that must now be closed, which may be the new one.
    pub fn enter(&mut self, conn: Conn, principal: Principal, caller: Caller) -> Option<Conn> {
        let (party, rank) = match (caller, principal) {
            (Caller::Node { node, .. }, _) => (Party::Peer(node), Epoch::default()),
            (Caller::Reader { volume }, _) => (Party::Readers(volume), Epoch::default()),
            (Caller::Client { volume }, Principal::Admin) => (Party::Admin(volume), Epoch::default()),
            (Caller::Client { volume }, Principal::Owner(_, epoch)) => (Party::Users(volume), epoch),
            (Caller::Client { volume }, _) => (Party::Users(volume), Epoch::default()),
        };
        self.places.insert(conn, (party, rank));
        let connections = self.parties.entry(party).or_default();
        connections.insert((rank, conn));
        let surplus = if let Party::Readers(_) = party { connections.last() } else { connections.first() };
        surplus.filter(|_| connections.len() > party.most_connections()).map(|&(_, conn)| conn)
    }

    /// The connections to close, the fullest first, so that no volume's readers have too much buffered.
    pub fn overfull_readers(&self, mut buffered_bytes: impl FnMut(Conn) -> u64) -> Vec<Conn> {
        let mut overfull = Vec::new();
        for (_, connections) in self.parties.iter().filter(|(party, _)| matches!(party, Party::Readers(_))) {
            let mut sizes =
                BinaryHeap::from_iter(connections.iter().map(|&(_, conn)| (buffered_bytes(conn), conn)));
            let mut total: u64 = sizes.iter().map(|&(bytes, _)| bytes).sum();
            while total > READER_BUFFERED_BYTES
                && let Some((bytes, conn)) = sizes.pop()
            {
                total -= bytes;
                overfull.push(conn);
            }
        }
        overfull
    }

    pub fn leave(&mut self, conn: Conn) {
        let Some((party, rank)) = self.places.remove(&conn) else { return };
        let connections = self.parties.get_mut(&party).expect("a place has a party");
        connections.remove(&(rank, conn));
        if connections.is_empty() {
            self.parties.remove(&party);
        }
    }

    /// `introduced` are the connections that have had their hello, in order.
    pub fn check_invariants<'a>(&self, introduced: impl Iterator<Item = &'a Conn>) {
        assert!(self.places.keys().eq(introduced), "each connection with a hello counts for a party");
        assert_eq!(self.parties.values().map(BTreeSet::len).sum::<usize>(), self.places.len());
        assert!(
            self.parties.iter().all(|(party, conns)| (1..=party.most_connections()).contains(&conns.len())),
            "a party has no connection, or too many"
        );
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_fullest_readers_of_an_overfull_volume_are_closed() {
        let mut quotas = Quotas::default();
        let (volumes, tenths) = ([1, 1, 1, 1, 2], [4, 7, 5, 6, 9]);
        for (conn, volume) in (0..).zip(volumes) {
            quotas.enter(Conn(conn), Principal::Unchecked, Caller::Reader { volume: VolumeId(volume) });
        }
        let closed = quotas.overfull_readers(|conn| READER_BUFFERED_BYTES / 10 * tenths[conn.0 as usize]);
        assert_eq!(closed, [Conn(1), Conn(3)]);
    }
}
