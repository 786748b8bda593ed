//! A gateway's request, and where its answer goes.

use parvol_consensus::{Asked, ChunkState, Expected, Round};
use parvol_io::Conn;
use parvol_types::freshness::Freshness;
use parvol_types::request::{Applied, Outcome, RequestError};
use parvol_types::version::Level;
use parvol_types::{Epoch, Range, Term, Time};
use parvol_wire::{Payload, RequestBody, Response, ResponseBody};

use super::reads::Read;
use crate::context::Turn;
use crate::schedule::Tenant;

/// Where an answer goes.
#[derive(Clone, Copy)]
pub(crate) struct Client {
    pub conn: Conn,
    pub tag: u64,
    pub asked_at: Time,
    /// The term in which the request was last tried. No request that has started outlives its term.
    pub term: Term,
    /// The count of the replica's clock then, if it served as the leader.
    pub ticks: Option<u64>,
    /// Whether the replica was untrusted then.
    pub is_untrusted: bool,
    /// Whether its program is from before level 4, and so overlooks a rollback's fence for readers.
    pub ignores_readers_fence: bool,
}

impl Client {
    pub fn answer(self, turn: &mut Turn, answer: Result<ResponseBody, RequestError>) {
        parvol_wire::send(turn.net, self.conn, &self.response(answer));
    }

    pub fn response(self, answer: Result<ResponseBody, RequestError>) -> Response {
        Response {
            tag: self.tag,
            term: self.term,
            ticks: self.ticks,
            is_untrusted: self.is_untrusted,
            applied: None,
            answer,
        }
    }

    /// The entry of a repeated command may have come from another copy of the owner, which only the owner can tell.
    pub(super) fn acknowledge(
        self,
        turn: &mut Turn,
        (chunk_state, volume_bytes): (&ChunkState, u64),
        asked: Asked,
        outcome: Outcome,
        is_repeat: bool,
    ) {
        let mut response = self.response(Ok(ResponseBody::Outcome(outcome)));
        if let Asked::Fence(epoch) = asked {
            response.applied = chunk_state.applied_before(epoch);
            if turn.context.store.level() >= Level::FOURTH || !chunk_state.notes.0.is_empty() {
                response.answer = Ok(ResponseBody::Owned(outcome, chunk_state.notes.clone(), volume_bytes));
            }
        } else if let (Asked::Command(epoch, seq), true) = (asked, is_repeat) {
            response.applied = chunk_state.applied(epoch, Some(seq));
            if response.applied.is_none() {
                response.answer = Err(RequestError::Fenced { by: chunk_state.epoch, certain: false });
            }
        }
        parvol_wire::send(turn.net, self.conn, &response);
    }
}

pub(super) struct Request {
    pub client: Client,
    pub tenant: Tenant,
    pub ask: RequestBody,
    pub expected: Expected,
    pub freshness: Option<Freshness>,
    pub payload: Payload,
    /// The round that a command or a reader waits for before it starts, and the term of that.
    pub full_round: Option<(Term, Round)>,
}

impl Request {
    /// What it reads, if a gateway will pass the answer on to its user.
    pub fn users_read(&self) -> Option<(Epoch, Range)> {
        let (RequestBody::Read { epoch, range } | RequestBody::Extents { epoch, range }) = self.ask else {
            return None;
        };
        self.freshness.as_ref().map(|_| (epoch, range))
    }

    /// What goes with the answer to a read: the owner's commands, or the fence for readers.
    pub fn applied(&self, chunk_state: &ChunkState) -> Option<Applied> {
        match self.ask {
            RequestBody::Live(_) => chunk_state.readers_fence(),
            _ => chunk_state.applied(self.ask.epoch()?, None),
        }
    }

    /// The memory that it takes while it waits.
    pub fn held_bytes(&self) -> u64 {
        let named = self.freshness.as_ref().map_or(0, |it| size_of_val(&it.predecessors[..]));
        let disks = self.expected.disks.capacity() * size_of::<parvol_types::lineage::KnownDisk>();
        (size_of::<Read>() + named + self.expected.acked.heap_bytes() + disks + self.payload.len()) as u64
    }
}
