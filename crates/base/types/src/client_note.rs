//! What a gateway tells the next one at its port about its NBD clients, by way of a chunk (C3).
//!
//! The managers keep the whole list, but a client must be able to replace another without them (C12). So a new writer's first
//! change waits until some chunk has a note of it. A takeover hears from every chunk, and so finds the latest.

use serde::{Deserialize, Serialize};

use crate::Epoch;

/// For how many ports a chunk keeps a note, and the managers a list.
pub const CLIENT_PORTS: usize = 4;

/// The last few changes of one port's list of clients. Nodes only store it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClientNote {
    /// The port.
    pub port: u16,
    /// Rises with each list that one owner makes.
    pub serial: u32,
    /// The hash of the writer, or 0 if there is none.
    pub writer: u64,
    /// The replaced clients that the managers may not know of.
    pub replaced: ClientFilter,
}

/// A Bloom filter of clients' hashes. It takes a stranger for one of 10 members once in 30,000 times, and for one of 30 once in 50.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClientFilter(pub [u64; 4]);

impl ClientFilter {
    /// The filter with this one member.
    pub fn of(hash: u64) -> Self {
        let mut words = [0; 4];
        hash.to_le_bytes().into_iter().for_each(|bit| words[usize::from(bit / 64)] |= 1 << (bit % 64));
        Self(words)
    }

    /// The members of both.
    #[must_use]
    pub fn union(self, other: Self) -> Self {
        Self(std::array::from_fn(|at| self.0[at] | other.0[at]))
    }

    /// Whether the other's members may all be among this one's.
    pub fn includes(self, other: Self) -> bool {
        self.union(other) == self
    }
}

/// The latest note for each of the last few ports, with the owner that left it. The oldest comes first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ClientNotes(pub Vec<(Epoch, ClientNote)>);

impl ClientNotes {
    /// Keeps a note, unless a later one of that port is here, or so many of other ports that it has no place.
    pub fn add(&mut self, epoch: Epoch, note: ClientNote) {
        let version = |&(epoch, note): &(Epoch, ClientNote)| (epoch, note.serial);
        if self.get(note.port).is_none_or(|known| version(&known) < (epoch, note.serial)) {
            self.0.retain(|it| it.1.port != note.port);
            self.0.push((epoch, note));
            self.0.sort_by_key(version);
            self.0.drain(..self.0.len().saturating_sub(CLIENT_PORTS));
        }
    }

    /// That port's.
    pub fn get(&self, port: u16) -> Option<(Epoch, ClientNote)> {
        self.0.iter().copied().find(|it| it.1.port == port)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_latest_note_of_each_of_the_last_ports_is_kept_in_whatever_order_they_come() {
        let note = |port, serial| ClientNote { port, serial, ..ClientNote::default() };
        let all = [(1, 1, 9), (2, 2, 1), (3, 3, 1), (4, 4, 1), (5, 5, 7), (6, 2, 1), (6, 2, 2)];
        for first in 0..all.len() {
            let mut notes = ClientNotes::default();
            for &(epoch, port, serial) in all.iter().rev().cycle().skip(first).take(all.len()) {
                notes.add(Epoch::new(epoch), note(port, serial));
            }
            let kept = Vec::from_iter(notes.0.iter().map(|(epoch, it)| (epoch.number, it.port, it.serial)));
            assert_eq!(kept, [(3, 3, 1), (4, 4, 1), (5, 5, 7), (6, 2, 2)]);
        }
    }
}
