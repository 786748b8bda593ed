//! Where version 5 of the node's state differs from [version 4](V4). It is written from level 3 on.

use parvol_types::format::Codec;
use parvol_types::{Index, Term, layout};

use crate::{Checkpoint, ChunkState, HardState, PeerCopies, Provenance, TermHistory, V4};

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
        foreign: Option<Provenance>,
        unforked_through: Option<Index>,
    } without { marks: Default::default() };
});

impl Codec<V5> for ChunkState {
    fn encode(&self, bytes: &mut Vec<u8>) {
        Codec::<V4>::encode(self, bytes);
    }

    fn decode(bytes: &mut &[u8]) -> Option<Self> {
        Codec::<V4>::decode(bytes)
    }
}
