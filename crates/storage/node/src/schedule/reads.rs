//! The store's reads in flight, and what each is for.

use parvol_consensus::Message;
use parvol_types::{ChunkId, EntryId, Index, Range, ReplicaId};

use super::Tenant;
use crate::Piece;
use crate::replica::Client;
use crate::resync::IncomingPass;

pub(crate) struct PendingRead {
    pub chunk: ChunkId,
    /// The replica that asked. It may have been destroyed, or replaced by another, when the read ends.
    pub replica: ReplicaId,
    pub bytes: u64,
    /// A slot of the layer that is read.
    pub layer: Index,
    pub purpose: ReadPurpose,
}

impl PendingRead {
    /// Whose share it takes. What a group needs in order to go on takes nobody's.
    pub fn tenant(&self) -> Option<Tenant> {
        match self.purpose {
            ReadPurpose::Owner => Some(Tenant::Owner(self.chunk.volume)),
            ReadPurpose::Reader | ReadPurpose::Digest | ReadPurpose::Salvage(_) => {
                Some(Tenant::Readers(self.chunk.volume))
            }
            ReadPurpose::Piece { .. } | ReadPurpose::Scrub(_) => Some(Tenant::Background),
            _ => None,
        }
    }
}

pub(crate) enum ReadPurpose {
    Owner,
    /// Any other client.
    Reader,
    /// For `volume verify`. The store gives the blocks' digest in their place.
    Digest,
    /// The payload of an intent that a reader's read shows.
    ClientIntent(EntryId),
    /// The payload of the entry in a message that waits to be sent.
    Entry {
        to: ReplicaId,
        message: Message,
    },
    /// The payload of an entry that could not be read before.
    Recheck(EntryId),
    /// Blocks that a pass of a resync will send.
    Piece {
        pass: u64,
        piece: Piece,
    },
    /// Blocks that a paused pass will describe, to ask whether they would fit.
    Probe {
        pass: u64,
        piece: Piece,
    },
    /// A follower's blocks, to compare with the hash in a probe.
    Comparison {
        pass: IncomingPass,
        piece: Piece,
        hash: [u8; 32],
    },
    /// The payload of the intent that goes with a pass's checkpoint.
    Intent {
        pass: u64,
        entry: EntryId,
    },
    /// Blocks that another replica has asked for, to repair its own.
    Repair {
        to: ReplicaId,
        request: u64,
        stamp: Index,
    },
    Scrub(Range),
    /// It only times the disk.
    DiskCheck,
    /// The node answers it itself, and the replica hears nothing of it.
    Salvage(Client),
}
