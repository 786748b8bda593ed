//! Handing over through the nodes, for an owner that may reach no manager (C8).

use parvol_types::limits::REPLICAS;
use parvol_types::request::RequestError;
use parvol_types::watermark::Handover;
use parvol_types::{Epoch, Time};
use parvol_wire::{Payload, Request, RequestBody, ResponseBody, Transport};

use super::Router;
use crate::links::Channel;

/// Marks the tag of a handover. The other bits count the rounds.
pub(super) const RELAY_TAG: u64 = 1 << 61;

#[derive(Debug, Default)]
pub(crate) struct Relays {
    rounds: u64,
    /// How many nodes have yet to take the last round.
    pub awaited: usize,
    /// What a node has heard from the manager.
    pub later_owner: Option<Epoch>,
}

impl Relays {
    pub(super) fn answered(&mut self, tag: u64, answer: &Result<ResponseBody, RequestError>) {
        match *answer {
            Err(RequestError::Fenced { by, .. }) => self.later_owner = Some(by),
            _ if tag == RELAY_TAG | self.rounds => self.awaited = self.awaited.saturating_sub(1),
            _ => {}
        }
    }
}

impl Router {
    pub fn reaches_majority(&self, now: Time, chunk: u32) -> bool {
        self.routes[chunk as usize].reachable(now, &self.links).len() > REPLICAS / 2
    }

    /// Sends it to the replicas of one chunk. The chunks take turns, since any node may be cut off from either side.
    pub fn relay(&mut self, now: Time, net: &mut impl Transport, handover: Handover) {
        self.relays.rounds += 1;
        let mut chunks =
            (0..self.routes.len()).map(|nth| (self.relays.rounds as usize + nth) % self.routes.len());
        let may_answer = |node: &_| self.links.is_reachable(now, *node) || self.links.may_redial(now, *node);
        let nodes_of = |chunk: usize| Vec::from_iter(self.routes[chunk].replicas().filter(may_answer));
        let found = chunks.find_map(|chunk| Some((chunk, nodes_of(chunk))).filter(|it| !it.1.is_empty()));
        let (chunk, nodes) = found.unwrap_or_default();
        self.relays.awaited = nodes.iter().filter(|&&node| self.links.is_reachable(now, node)).count();
        let ask = RequestBody::Handover(Box::new(handover.bounded()));
        let request = Request::new(RELAY_TAG | self.relays.rounds, self.chunk_id(chunk), ask);
        for node in nodes {
            self.links.send(now, net, (node, Channel::Control), &request, &Payload::EMPTY);
        }
    }
}
