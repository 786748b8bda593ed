//! Keeps the report of one append from being taken for that of a later append of the same entry.
//!
//! An entry can be released and appended again while its first write is in flight. If the first
//! write were reported then, a crash could keep the release and lose the second write.

use std::collections::VecDeque;
use std::collections::hash_map::Entry;

use parvol_types::{ChunkId, EntryId};
use rustc_hash::FxHashMap;

use crate::Event;

#[derive(Default)]
struct Writes {
    started: u32,
    durable: u32,
}

/// The appends that have not been reported.
#[derive(Default)]
pub struct Appends(FxHashMap<(ChunkId, EntryId), Writes>);

impl Appends {
    pub fn started(&mut self, chunk: ChunkId, id: EntryId) {
        self.0.entry((chunk, id)).or_default().started += 1;
    }

    /// Passes an event on, but holds back an append's while another write of its entry is in flight.
    pub fn report(&mut self, event: Event, events: &mut VecDeque<Event>) {
        let Event::Appended { chunk, id } = event else { return events.push_back(event) };
        let Entry::Occupied(mut writes) = self.0.entry((chunk, id)) else {
            unreachable!("every append is counted")
        };
        writes.get_mut().durable += 1;
        if writes.get().durable == writes.get().started {
            events.extend((0..writes.remove().started).map(|_| Event::Appended { chunk, id }));
        }
    }
}
