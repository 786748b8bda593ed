//! Requests that cannot start yet. They are tried again in their order of arrival.

use std::collections::VecDeque;

use parvol_types::Time;
use parvol_types::limits::{NODE_HELD_BYTES, REPLICA_REQUESTS};
use parvol_types::request::RequestError;
use parvol_types::timing::{POLL, SILENCE};

use super::client::Request;
use crate::context::Turn;
use crate::schedule::Scheduler;

#[derive(Default)]
pub(super) struct ParkedRequests {
    parked: VecDeque<Request>,
}

impl ParkedRequests {
    /// Lets a request wait a while for an election, a predecessor, room or a block repair.
    pub fn park_or_refuse(&mut self, turn: &mut Turn, request: Request, refusal: RequestError) {
        let context = &mut *turn.context;
        // What waits must leave memory for reads, and writes that wait for disk space must leave some for trims.
        let limit_bytes = NODE_HELD_BYTES / 4 * if request.payload.is_empty() { 3 } else { 2 };
        if context.now < request.client.asked_at + SILENCE
            && self.parked.len() < REPLICA_REQUESTS
            && context.scheduler.memory.has_room(request.tenant, limit_bytes)
        {
            context.scheduler.memory.hold(request.tenant, request.held_bytes());
            self.parked.push_back(request);
        } else {
            request.client.answer(turn, Err(refusal));
        }
    }

    /// Parks a write for as long as it is throttled or its round takes, since a refusal would cost it its turn. Such writes leave
    /// places and memory for every other request.
    pub fn hold_or_refuse(&mut self, turn: &mut Turn, request: Request) {
        let context = &mut *turn.context;
        let has_place = self.parked.len() < REPLICA_REQUESTS / 4 * 3
            && context.scheduler.memory.has_room(request.tenant, NODE_HELD_BYTES / 8 * 3);
        if has_place || request.client.asked_at < context.now {
            context.scheduler.memory.hold(request.tenant, request.held_bytes());
            self.parked.push_back(request);
        } else {
            request.client.answer(turn, Err(RequestError::Busy));
        }
    }

    pub fn pop(&mut self, scheduler: &mut Scheduler) -> Option<Request> {
        self.parked
            .pop_front()
            .inspect(|request| scheduler.memory.release(request.tenant, request.held_bytes()))
    }

    pub fn count(&self) -> usize {
        self.parked.len()
    }

    pub fn deadline(&self, now: Time) -> Option<Time> {
        (!self.parked.is_empty()).then(|| now + POLL)
    }

    pub fn shrink(&mut self) {
        self.parked.shrink_to(1);
    }

    pub fn held_bytes(&self) -> u64 {
        self.parked.iter().map(Request::held_bytes).sum()
    }
}
