//! A gateway's request, and where its answer goes.

use parvol_consensus::{Asked, ChunkState, Expected};
use parvol_io::Conn;
use parvol_types::request::{Outcome, RequestError};
use parvol_types::{Term, Time};
use parvol_wire::{Payload, RequestBody, Response, ResponseBody};

use super::reads::Read;
use crate::context::Turn;

/// Where an answer goes.
#[derive(Clone, Copy)]
pub(crate) struct Client {
    pub conn: Conn,
    pub tag: u64,
    pub asked_at: Time,
    /// The term in which the request was last tried. No request that has started outlives its term.
    pub term: Term,
    /// Whether the replica was untrusted then.
    pub is_untrusted: bool,
}

impl Client {
    pub fn answer(self, turn: &mut Turn, answer: Result<ResponseBody, RequestError>) {
        parvol_wire::send(turn.net, self.conn, &self.response(answer));
    }

    pub fn response(self, answer: Result<ResponseBody, RequestError>) -> Response {
        Response { tag: self.tag, term: self.term, is_untrusted: self.is_untrusted, applied: None, answer }
    }

    /// The entry of a repeated command may have come from another copy of the owner, which only the owner can tell.
    pub(super) fn acknowledge(
        self,
        turn: &mut Turn,
        chunk_state: &ChunkState,
        asked: Asked,
        outcome: Outcome,
        is_repeat: bool,
    ) {
        let mut response = self.response(Ok(ResponseBody::Outcome(outcome)));
        if let Asked::Fence(epoch) = asked {
            response.applied = chunk_state.applied_before(epoch);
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
    pub ask: RequestBody,
    pub expected: Expected,
    pub payload: Payload,
}

impl Request {
    /// The memory that it takes while it waits.
    pub fn held_bytes(&self) -> u64 {
        (size_of::<Read>() + self.expected.acked.heap_bytes() + self.payload.len()) as u64
    }
}
