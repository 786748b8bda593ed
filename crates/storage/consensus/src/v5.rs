//! Where version 5 of the node's state differs from [version 4](V4): it says exactly which foreign entries the
//! blocks show, and which trusts the term history descends from. It is written from level 3 on.

use parvol_types::format::Codec;
use parvol_types::{Index, Term, layout};

use crate::trusts::Trust;
use crate::{
    Checkpoint, ChunkState, Foreign, HardState, IndexSet, PeerCopies, Provenance, TermHistory, Trusts, V4,
};

/// Version 5 of what a node stores beside payloads.
pub struct V5;

layout!([V5] {
    struct HardState {
        term: Term,
        untrusted: bool,
        term_history: TermHistory,
        base: Index,
        checkpoint: Checkpoint,
        log_only_after: Option<Index>,
        peer_copies: PeerCopies,
        foreign: Option<Foreign>,
        unforked: crate::Unforked,
    } without { marks: Default::default() };
    struct TermHistory { terms: Vec<(Term, Index)>, skipped: Vec<Index>, trusts: Trusts };
    struct Trusts { 0: Vec<Trust> };
    struct Trust { id: u64, before: Index, term: Term };
    struct Foreign { provenance: Provenance, slots: Option<IndexSet<Index>> };
});

impl Codec<V5> for ChunkState {
    fn encode(&self, bytes: &mut Vec<u8>) {
        Codec::<V4>::encode(self, bytes);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        Codec::<V4>::decode(bytes)
    }
}

#[cfg(test)]
mod tests {
    use parvol_types::EntryId;
    use parvol_types::client_note::{ClientFilter, ClientNote, ClientNotes};
    use parvol_types::format::assert_golden;

    use super::*;
    use crate::encoded_state::EncodedDecision;

    /// These bytes must never be edited.
    #[test]
    fn a_rollback() {
        assert_golden(
            V5,
            parvol_types::request::Op::Rollback(Some(parvol_types::SnapshotId(304))),
            "0a01b002",
        );
    }

    /// Nor must these, which are written from level 4 on.
    #[test]
    fn a_note_of_clients() {
        let note = ClientNote { port: 300, serial: 2, writer: 3, replaced: ClientFilter([4, 5, 6, 7]) };
        assert_golden(V5, parvol_types::request::Op::Note(note), "0bac02020304050607");
        let notes = ClientNotes(vec![(parvol_types::Epoch::new(9), note)]);
        assert_golden(V5, EncodedDecision::new(None, notes, None), "0200010900ac02020304050607");
    }

    /// Nor must these, of level 4 too.
    #[test]
    fn a_fence_for_readers() {
        assert_golden(V5, parvol_types::request::Op::FenceReaders, "0c");
        let fenced = EncodedDecision::new(None, ClientNotes::default(), Some(parvol_types::Epoch::new(9)));
        assert_golden(V5, fenced, "0300000900");
    }

    /// Nor must these.
    #[test]
    fn foreign_entries() {
        let provenance =
            Provenance { last: EntryId { index: Index(6), term: Term(7) }, term_history: Term(8) };
        let mut slots = IndexSet::through(Index(2));
        slots.insert(Index(6));
        assert_golden(V5, Foreign { provenance, slots: Some(slots) }, "06070801000123");
        assert_golden(V5, Foreign::from(provenance), "06070800");
    }

    #[test]
    fn a_term_history_after_a_trust() {
        let trusts = Trusts(vec![Trust { id: 9, before: Index(2), term: Term(7) }]);
        let term_history = TermHistory { terms: vec![(Term(7), Index(2))], skipped: Vec::new(), trusts };
        assert_golden(V5, term_history, "0107020001090207");
    }
}
